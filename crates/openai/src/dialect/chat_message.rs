//! Writes a chat's message that may have reasoning and calls, and the JSON around any message.

use std::io::Write;

use baton_gateway::Ending;
use baton_parser::Piece;
use baton_protocol::{Finish, RequestName};
use serde_json::{Value, json};

use super::choices::{Object, usage};
use super::{Envelope, Events, MessageWriter};
use crate::Model;

pub(super) const WHOLE: Object = Object(RequestName::CHAT_PREFIX, "chat.completion");
const CHUNK: Object = Object(RequestName::CHAT_PREFIX, "chat.completion.chunk");

#[derive(Default)]
pub(super) struct ChatMessage {
    /// As in OpenAI's API, a call of that tool then finishes with `stop`.
    names_a_tool: bool,
    calls_started: usize,
    /// Only a whole answer keeps its text.
    reasoning: String,
    content: String,
    calls: Vec<Call>,
}

struct Call {
    id: Option<String>,
    name: String,
    arguments: String,
}

impl ChatMessage {
    pub(super) fn new(names_a_tool: bool) -> Self {
        Self { names_a_tool, ..Self::default() }
    }

    fn keep(&mut self, piece: Piece) {
        match (piece, self.calls.last_mut()) {
            (Piece::Reasoning(text), _) => self.reasoning += &text,
            (Piece::Content(text), _) => self.content += &text,
            (Piece::CallStart { id, name }, _) => {
                self.calls.push(Call { id, name, arguments: String::new() });
            }
            (Piece::Arguments(text), Some(call)) => call.arguments += &text,
            (Piece::Arguments(_) | Piece::CallEnd, _) => {}
        }
    }

    /// The one field of a piece's delta.
    fn delta(&self, piece: Piece) -> (&'static str, Value) {
        let index = self.calls_started.saturating_sub(1);
        let call = match piece {
            Piece::Reasoning(text) => return ("reasoning", text.into()),
            Piece::Content(text) => return ("content", text.into()),
            Piece::CallStart { id, name } => {
                let function = json!({"name": name, "arguments": ""});
                json!({"index": index, "id": id, "type": "function", "function": function})
            }
            Piece::Arguments(text) => json!({"index": index, "function": {"arguments": text}}),
            Piece::CallEnd => unreachable!("a chat has no event for that"),
        };
        ("tool_calls", json!([call]))
    }

    fn whole(&self) -> Value {
        let has_more = !self.reasoning.is_empty() || !self.calls.is_empty();
        let content = Some(&self.content).filter(|it| !(it.is_empty() && has_more));
        let mut message = json!({"role": "assistant", "content": content});
        if !self.reasoning.is_empty() {
            message["reasoning"] = self.reasoning.as_str().into();
        }
        if !self.calls.is_empty() {
            let call = |Call { id, name, arguments }: &Call| {
                let function = json!({"name": name, "arguments": arguments});
                json!({"id": id, "type": "function", "function": function})
            };
            message["tool_calls"] = self.calls.iter().map(call).collect();
        }
        message
    }
}

impl MessageWriter for ChatMessage {
    fn piece(&mut self, piece: Piece, events: &mut Events) {
        self.calls_started += usize::from(matches!(piece, Piece::CallStart { .. }));
        if events.is_whole() {
            self.keep(piece);
        } else if piece != Piece::CallEnd {
            let tokens = events.place.id.tokens;
            events.send(|model, envelope, bytes| {
                let (field, value) = self.delta(piece);
                begin_delta(model, envelope, bytes);
                let role = if envelope.has_begun { "" } else { r#""role":"assistant","# };
                _ = write!(bytes, r#"{role}"{field}":{value}}},"finish_reason":null}}]"#);
                envelope.usage_so_far(tokens, bytes);
            });
        }
    }

    fn ending(&mut self, ending: &Ending, events: &mut Events) {
        let has_chosen =
            self.calls_started > 0 && ending.finish == Finish::Stop && !self.names_a_tool;
        let reason = if has_chosen { "tool_calls" } else { ending.finish.as_str() };
        if !events.is_whole() {
            return end_stream(events.model, events.envelope, reason, ending, events.bytes);
        }
        WHOLE.begin(events.model, events.envelope, events.bytes);
        let message = self.whole();
        _ = write!(
            events.bytes,
            r#"{{"index":0,"message":{message},"finish_reason":"{reason}"}}]"#
        );
        usage(ending, events.bytes);
    }
}

#[inline]
pub(super) fn begin_delta(model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
    CHUNK.begin_event(model, envelope, bytes);
    bytes.extend_from_slice(br#"{"index":0,"delta":{"#);
}

/// A stream's last events, from the one with its `finish_reason`.
pub(super) fn end_stream(
    model: &Model,
    envelope: &Envelope,
    reason: &str,
    ending: &Ending,
    bytes: &mut Vec<u8>,
) {
    begin_delta(model, envelope, bytes);
    let role = if envelope.has_begun { "" } else { r#""role":"assistant""# };
    _ = write!(bytes, r#"{role}}},"finish_reason":"{reason}"}}]"#);
    CHUNK.end_stream(model, envelope, ending, bytes);
}

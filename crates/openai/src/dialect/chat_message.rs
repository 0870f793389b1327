//! Writes a chat's message that may have reasoning and calls, and the JSON around any message.

use std::io::Write;
use std::ops::Range;

use baton_gateway::Ending;
use baton_parser::Piece;
use baton_protocol::{Finish, RequestName};
use serde_json::{Value, json};

use super::choice_writer::ChoiceFormat;
use super::choices::{Object, finish};
use super::logprobs::List;
use super::{Envelope, Events};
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

    /// The one field of a piece's delta.
    fn field_of(&mut self, piece: Piece) -> (&'static str, Value) {
        self.calls_started += usize::from(matches!(piece, Piece::CallStart { .. }));
        let index = self.calls_started.saturating_sub(1);
        let call = match piece {
            Piece::Reasoning(text) => return ("reasoning", text.into()),
            Piece::Content(text) => return ("content", text.into()),
            Piece::CallStart { id, name } => {
                let function = json!({"name": name, "arguments": ""});
                json!({"index": index, "id": id, "type": "function", "function": function})
            }
            Piece::Arguments(text) => json!({"index": index, "function": {"arguments": text}}),
            Piece::CallEnd | Piece::BrokenCall(_) => unreachable!("a chat has no event for that"),
        };
        ("tool_calls", json!([call]))
    }
}

impl ChoiceFormat for ChatMessage {
    const WHOLE: Object = WHOLE;
    const CHUNK: Object = CHUNK;
    const IS_CHAT: bool = true;

    fn keep(&mut self, piece: Piece) {
        match (piece, self.calls.last_mut()) {
            (Piece::Reasoning(text), _) => self.reasoning += &text,
            (Piece::Content(text), _) => self.content += &text,
            (Piece::CallStart { id, name }, _) => {
                self.calls_started += 1;
                self.calls.push(Call { id, name, arguments: String::new() });
            }
            (Piece::Arguments(text), Some(call)) => call.arguments += &text,
            (Piece::Arguments(_) | Piece::CallEnd | Piece::BrokenCall(_), _) => {}
        }
    }

    fn whole(&self) -> String {
        let has_more = !self.reasoning.is_empty() || !self.calls.is_empty();
        let content = Some(&self.content).filter(|it| !(it.is_empty() && has_more));
        let reasoning = Some(&self.reasoning).filter(|it| !it.is_empty());
        let mut message = json!({"role": "assistant", "content": content, "reasoning": reasoning});
        if !self.calls.is_empty() {
            let call = |Call { id, name, arguments }: &Call| {
                let function = json!({"name": name, "arguments": arguments});
                json!({"id": id, "type": "function", "function": function})
            };
            message["tool_calls"] = self.calls.iter().map(call).collect();
        }
        format!(r#""message":{message}"#)
    }

    fn delta(&mut self, piece: Option<Piece>, has_begun: bool) -> String {
        let role = (!has_begun).then(|| ("role", json!("assistant")));
        let delta = Value::from_iter(role.into_iter().chain(piece.map(|it| self.field_of(it))));
        format!(r#""delta":{delta}"#)
    }

    fn logprobs(events: &Events, tokens: Range<usize>) -> String {
        format!(r#"{{"content":{}}}"#, events.logprobs(List::Entries, tokens))
    }

    fn finish_reason(&self, ending: &Ending) -> &'static str {
        let has_chosen =
            self.calls_started > 0 && ending.finish == Finish::Stop && !self.names_a_tool;
        if has_chosen { "tool_calls" } else { ending.finish.as_str() }
    }
}

#[inline]
pub(super) fn begin_delta(model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
    CHUNK.begin_event(model, envelope, bytes);
    bytes.extend_from_slice(br#"{"index":0,"delta":{"#);
}

/// A stream's last events, from the one with its `finish_reason`.
pub(super) fn end_stream(model: &Model, envelope: &Envelope, ending: &Ending, bytes: &mut Vec<u8>) {
    begin_delta(model, envelope, bytes);
    let role = if envelope.has_begun { "" } else { r#""role":"assistant""# };
    _ = write!(bytes, "{role}}}");
    finish(model, ending, bytes);
    CHUNK.end_stream(model, envelope, ending, bytes);
}

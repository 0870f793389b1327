//! Writes an Anthropic message that may have thinking and calls, and the JSON around any message.
//!
//! Anthropic's SDKs mend the `input` of any `tool_use` that they have seen begin, and run it. So a call
//! is held back until it has passed its checks, and otherwise comes as text.
//!
//! A function that is named after an event writes it up to its closing brace.

use std::io::Write;
use std::ops::Range;

use baton_gateway::Ending;
use baton_protocol::{Finish, RequestName};
use serde_json::json;

use super::blocks::{Block, BlockFormat, Hold, Kind};
use super::{Envelope, Events, Usage, begin_typed_event, escape, tier};
use crate::Model;

/// A block of text, up to that text.
pub(super) const TEXT_START: &str = r#"{"type":"text","text":""#;

/// A delta's type, and its one other field.
type Delta = (&'static str, &'static str);
pub(super) const TEXT_DELTA: Delta = ("text_delta", "text");
const INPUT_DELTA: Delta = ("input_json_delta", "partial_json");

/// Nothing checks it. Some clients drop thinking that has none from the next turn.
const SIGNATURE: &str = "unsigned";

#[derive(Default)]
pub(super) struct MessageBlocks {
    hold: Hold,
}

impl MessageBlocks {
    /// Sends all of a call that was held back.
    fn release(block: &Block, events: &mut Events) {
        let (start, kind, text) = match text_of_call(block) {
            Some(text) => (json_of(&Kind::Text, None), TEXT_DELTA, text),
            None => (json_of(&block.kind, None), INPUT_DELTA, block.text.clone()),
        };
        events.send(|_, _, bytes| block_start(block.index, &start, bytes));
        events.send(|_, _, bytes| delta(block.index, kind, &text, bytes));
        events.send(|_, _, bytes| block_stop(block.index, bytes));
    }
}

impl BlockFormat for MessageBlocks {
    const REPEATS_TEXT: bool = false;

    fn begin(&self, events: &mut Events) {
        events.send(message_start);
    }

    fn open(&mut self, block: &Block, events: &mut Events) {
        self.hold = Hold(block.kind.is_call());
        if !self.hold.lasts(events) {
            events.send(|_, _, bytes| block_start(block.index, &json_of(&block.kind, None), bytes));
        }
    }

    fn extend(&mut self, block: &Block, text: &str, _: Range<usize>, events: &mut Events) {
        let kind = match block.kind {
            Kind::Reasoning => ("thinking_delta", "thinking"),
            Kind::Text => TEXT_DELTA,
            Kind::Call { .. } => INPUT_DELTA,
        };
        if !self.hold.lasts(events) {
            events.send(|_, _, bytes| delta(block.index, kind, text, bytes));
        }
    }

    fn close(&mut self, block: &Block, _: bool, events: &mut Events) {
        if self.hold.end(events) {
            return Self::release(block, events);
        } else if block.kind == Kind::Reasoning {
            let kind = ("signature_delta", "signature");
            events.send(|_, _, bytes| delta(block.index, kind, SIGNATURE, bytes));
        }
        events.send(|_, _, bytes| block_stop(block.index, bytes));
    }

    fn abandon(&mut self, block: &Block, events: &mut Events) {
        if self.hold.end(events) {
            Self::release(block, events);
        }
    }

    fn end(&self, blocks: &[Block], ending: &Ending, events: &mut Events) {
        // `tool_use` with no such block tells an agent that its model's call could not be read.
        let is_cut = |it: &Block| it.broken.is_some() && ending.stop_string.is_some();
        let has_calls = blocks.iter().any(|it| it.kind.is_call() && !is_cut(it));
        if !events.is_whole() {
            return end_stream(events.envelope, ending, has_calls, events.bytes);
        }
        let blocks = Vec::from_iter(blocks.iter().map(|it| match text_of_call(it) {
            Some(text) => json_of(&Kind::Text, Some(&text)),
            None => json_of(&it.kind, Some(&it.text)),
        }));
        begin_message(events.model, events.envelope, events.bytes);
        events.bytes.extend_from_slice(blocks.join(",").as_bytes());
        end_message(events.envelope, ending, has_calls, events.bytes);
    }
}

/// What comes in the place of a call that is broken, or was cut off.
fn text_of_call(block: &Block) -> Option<String> {
    match &block.kind {
        Kind::Call { name, .. } if !block.is_closed => {
            Some(format!(r#"{{"name": {}, "input": {}"#, json!(name), block.text))
        }
        _ => block.broken.clone(),
    }
}

/// A block with its whole text, or with none as it opens.
fn json_of(kind: &Kind, whole: Option<&str>) -> String {
    let text = whole.unwrap_or_default();
    match kind {
        Kind::Reasoning => {
            let signature = whole.map_or("", |_| SIGNATURE);
            json!({"type": "thinking", "thinking": text, "signature": signature}).to_string()
        }
        Kind::Text => json!({"type": "text", "text": text}).to_string(),
        Kind::Call { id, name } => {
            // The arguments keep their order and their digits.
            let (id, name, input) = (json!(id), json!(name), whole.unwrap_or("{}"));
            format!(r#"{{"type":"tool_use","id":{id},"name":{name},"input":{input}}}"#)
        }
    }
}

/// Up to its first block.
pub(super) fn begin_message(model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
    let (prefix, name) = (RequestName::MESSAGE_PREFIX, envelope.name.escape_ascii());
    _ = write!(
        bytes,
        r#"{{"id":"{prefix}{name}","type":"message","role":"assistant","model":{},"content":["#,
        model.name_as_json
    );
}

/// From after its last block.
pub(super) fn end_message(
    envelope: &Envelope,
    ending: &Ending,
    has_calls: bool,
    bytes: &mut Vec<u8>,
) {
    _ = write!(bytes, "],{},{}}}", stop_reason(ending, has_calls), usage(envelope, ending));
}

/// How much of the prompt was cached is told only at the end.
pub(super) fn message_start(model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
    let Usage::Continuous { prompt_tokens } = envelope.usage else {
        unreachable!("this dialect's options always ask for that");
    };
    let tier = tier::anthropic_field(envelope.tier);
    begin_typed_event("message_start", bytes);
    bytes.extend_from_slice(br#","message":"#);
    begin_message(model, envelope, bytes);
    _ = write!(
        bytes,
        r#"],"stop_reason":null,"stop_sequence":null,"usage":{{"input_tokens":{prompt_tokens},"output_tokens":0{tier}}}}}"#
    );
}

pub(super) fn block_start(index: usize, block: &str, bytes: &mut Vec<u8>) {
    begin_block_event("content_block_start", index, bytes);
    _ = write!(bytes, r#","content_block":{block}"#);
}

pub(super) fn delta(index: usize, (kind, field): Delta, text: &str, bytes: &mut Vec<u8>) {
    begin_block_event("content_block_delta", index, bytes);
    _ = write!(bytes, r#","delta":{{"type":"{kind}","{field}":""#);
    escape(text, bytes);
    bytes.extend_from_slice(br#""}"#);
}

pub(super) fn block_stop(index: usize, bytes: &mut Vec<u8>) {
    begin_block_event("content_block_stop", index, bytes);
}

/// The two events that follow the last block.
pub(super) fn end_stream(
    envelope: &Envelope,
    ending: &Ending,
    has_calls: bool,
    bytes: &mut Vec<u8>,
) {
    begin_typed_event("message_delta", bytes);
    _ = write!(
        bytes,
        ",\"delta\":{{{}}},{}}}\n\n",
        stop_reason(ending, has_calls),
        usage(envelope, ending)
    );
    begin_typed_event("message_stop", bytes);
    bytes.extend_from_slice(b"}\n\n");
}

fn begin_block_event(kind: &str, index: usize, bytes: &mut Vec<u8>) {
    begin_typed_event(kind, bytes);
    _ = write!(bytes, r#","index":{index}"#);
}

fn stop_reason(ending: &Ending, has_calls: bool) -> String {
    let (reason, sequence) = match (ending.finish, ending.stop_string.as_deref()) {
        (Finish::Length, _) => ("max_tokens", None),
        (Finish::Stop, _) if has_calls => ("tool_use", None),
        (Finish::Stop, Some(string)) => ("stop_sequence", Some(string)),
        (Finish::Stop, None) => ("end_turn", None),
    };
    format!(r#""stop_reason":"{reason}","stop_sequence":{}"#, json!(sequence))
}

/// Anthropic's `input_tokens` leaves out those that were cached.
fn usage(
    envelope: &Envelope,
    &Ending { prompt_tokens, completion_tokens, cached_tokens, .. }: &Ending,
) -> String {
    let input_tokens = prompt_tokens.saturating_sub(cached_tokens);
    let tier = tier::anthropic_field(envelope.tier);
    format!(
        r#""usage":{{"input_tokens":{input_tokens},"cache_creation_input_tokens":0,"cache_read_input_tokens":{cached_tokens},"output_tokens":{completion_tokens}{tier}}}"#
    )
}

//! Writes an Anthropic message that may have thinking and calls, and the JSON around any message.
//!
//! A function that is named after an event writes it up to its closing brace.

use std::io::Write;
use std::ops::Range;

use baton_gateway::Ending;
use baton_protocol::{Finish, RequestName};
use serde_json::json;

use super::blocks::{Block, BlockFormat, Kind};
use super::{Envelope, Events, Usage, begin_typed_event, escape, tier};
use crate::Model;

/// A block of text, up to that text.
pub(super) const TEXT_START: &str = r#"{"type":"text","text":""#;

/// A delta's type, and its one other field.
type Delta = (&'static str, &'static str);
pub(super) const TEXT_DELTA: Delta = ("text_delta", "text");

/// Nothing checks it. Some clients drop thinking that has none from the next turn.
const SIGNATURE: &str = "unsigned";

pub(super) struct MessageBlocks;

impl BlockFormat for MessageBlocks {
    const REPEATS_TEXT: bool = false;

    fn begin(&self, events: &mut Events) {
        events.send(message_start);
    }

    fn open(&mut self, block: &Block, events: &mut Events) {
        events.send(|_, _, bytes| block_start(block.index, &json_of(block), bytes));
    }

    fn extend(&mut self, block: &Block, text: &str, _: Range<usize>, events: &mut Events) {
        let kind = match block.kind {
            Kind::Reasoning => ("thinking_delta", "thinking"),
            Kind::Text => TEXT_DELTA,
            Kind::Call { .. } => ("input_json_delta", "partial_json"),
        };
        events.send(|_, _, bytes| delta(block.index, kind, text, bytes));
    }

    fn close(&self, block: &Block, _: bool, events: &mut Events) {
        if block.kind == Kind::Reasoning {
            let kind = ("signature_delta", "signature");
            events.send(|_, _, bytes| delta(block.index, kind, SIGNATURE, bytes));
        }
        events.send(|_, _, bytes| block_stop(block.index, bytes));
    }

    fn end(&self, blocks: &[Block], ending: &Ending, events: &mut Events) {
        let is_call = |it: &Block| it.kind.is_call() && !(events.is_whole() && it.broken.is_some());
        let has_calls = blocks.iter().any(is_call);
        if !events.is_whole() {
            return end_stream(events.envelope, ending, has_calls, events.bytes);
        }
        let blocks = Vec::from_iter(blocks.iter().map(in_whole_message));
        begin_message(events.model, events.envelope, events.bytes);
        events.bytes.extend_from_slice(blocks.join(",").as_bytes());
        end_message(events.envelope, ending, has_calls, events.bytes);
    }
}

/// A call that was cut off or is broken comes as text. A `tool_use` needs a whole `input`, which a client might run.
fn in_whole_message(block: &Block) -> String {
    match (&block.kind, &block.broken) {
        (_, Some(text)) => json!({"type": "text", "text": text}).to_string(),
        (Kind::Call { name, .. }, _) if !block.is_closed => {
            let text = format!(r#"{{"name": {}, "input": {}"#, json!(name), block.text);
            json!({"type": "text", "text": text}).to_string()
        }
        _ => json_of(block),
    }
}

/// As it opens, or whole once it is closed.
fn json_of(Block { kind, text, is_closed, .. }: &Block) -> String {
    match kind {
        Kind::Reasoning => {
            let signature = if *is_closed { SIGNATURE } else { "" };
            json!({"type": "thinking", "thinking": text, "signature": signature}).to_string()
        }
        Kind::Text => json!({"type": "text", "text": text}).to_string(),
        Kind::Call { id, name } => {
            // The arguments keep their order and their digits.
            let (id, name, input) = (json!(id), json!(name), if *is_closed { text } else { "{}" });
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

//! `/v1/chat/completions`. Its JSON is written by hand, because that is done for every token.

use std::io::Write;

use baton_gateway::{Ending, Error, EventId};
use baton_protocol::RequestName;

use super::{Ask, Dialect, Envelope, Framing, chat_body, escape};
use crate::Model;

pub struct ChatCompletions;

impl Dialect for ChatCompletions {
    fn parse(&self, model: &Model, body: &[u8]) -> Result<Ask, Error> {
        chat_body::parse(model, body)
    }

    fn text(
        &self,
        model: &Model,
        envelope: &Envelope,
        id: EventId,
        text: &str,
        bytes: &mut Vec<u8>,
    ) {
        if envelope.framing == Framing::Whole {
            begin_message(model, envelope, bytes);
            return escape(text, bytes);
        }
        if envelope.framing == Framing::IdLines {
            bytes.extend_from_slice(b"id: ");
            id.write(bytes);
            bytes.push(b'\n');
        }
        begin_delta(model, envelope, bytes);
        if !envelope.has_begun {
            bytes.extend_from_slice(br#""role":"assistant","#);
        }
        bytes.extend_from_slice(br#""content":""#);
        escape(text, bytes);
        bytes.extend_from_slice(br#""},"finish_reason":null}]"#);
        if envelope.framing == Framing::IdFields {
            bytes.extend_from_slice(br#","event_id":""#);
            id.write(bytes);
            bytes.push(b'"');
        }
        bytes.extend_from_slice(b"}\n\n");
    }

    fn ending(&self, model: &Model, envelope: &Envelope, ending: &Ending, bytes: &mut Vec<u8>) {
        let reason = ending.finish.as_str();
        if envelope.framing == Framing::Whole {
            begin_message(model, envelope, bytes);
            _ = write!(bytes, r#""}},"finish_reason":"{reason}"}}]"#);
            return usage(ending, bytes);
        }
        begin_delta(model, envelope, bytes);
        let role = if envelope.has_begun { "" } else { r#""role":"assistant""# };
        _ = write!(bytes, "{role}}},\"finish_reason\":\"{reason}\"}}]}}\n\n");
        if envelope.include_usage {
            begin_chunk(model, envelope, bytes);
            bytes.push(b']');
            usage(ending, bytes);
            bytes.extend_from_slice(b"\n\n");
        }
        bytes.extend_from_slice(b"data: [DONE]\n\n");
    }
}

/// Up to the opening quote of a whole answer's text, unless that has been written.
fn begin_message(model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
    if !envelope.has_begun {
        begin_object(b"chat.completion", model, envelope, bytes);
        bytes.extend_from_slice(br#"{"index":0,"message":{"role":"assistant","content":""#);
    }
}

fn begin_delta(model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
    begin_chunk(model, envelope, bytes);
    bytes.extend_from_slice(br#"{"index":0,"delta":{"#);
}

fn begin_chunk(model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
    bytes.extend_from_slice(b"data: ");
    begin_object(b"chat.completion.chunk", model, envelope, bytes);
}

/// Everything up to the first of the choices.
fn begin_object(object: &[u8], model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
    bytes.extend_from_slice(br#"{"id":""#);
    bytes.extend_from_slice(RequestName::PREFIX.as_bytes());
    bytes.extend_from_slice(&envelope.name);
    bytes.extend_from_slice(br#"","object":""#);
    bytes.extend_from_slice(object);
    bytes.extend_from_slice(br#"","created":"#);
    bytes.extend_from_slice(itoa::Buffer::new().format(envelope.created).as_bytes());
    bytes.extend_from_slice(br#","model":"#);
    bytes.extend_from_slice(model.name_as_json.as_bytes());
    bytes.extend_from_slice(br#","choices":["#);
}

/// The last field, and the closing brace.
fn usage(
    &Ending { prompt_tokens, completion_tokens, cached_tokens, .. }: &Ending,
    bytes: &mut Vec<u8>,
) {
    let total_tokens = prompt_tokens + completion_tokens;
    _ = write!(
        bytes,
        r#","usage":{{"prompt_tokens":{prompt_tokens},"completion_tokens":{completion_tokens},"total_tokens":{total_tokens},"prompt_tokens_details":{{"cached_tokens":{cached_tokens}}}}}}}"#
    );
}

//! The JSON around `choices`, which chat and completions share. It is written by hand, because that is
//! done for every token.

use std::io::Write;

use baton_gateway::Ending;
use serde_json::json;

use super::{Envelope, Usage, tier};
use crate::Model;

/// A kind of JSON object: how its `id` begins, and its `object`.
#[derive(Clone, Copy)]
pub(super) struct Object(pub(super) &'static str, pub(super) &'static str);

impl Object {
    /// Everything up to the first of the choices. Inlined, so that the names are constants.
    #[inline(always)]
    pub(super) fn begin(self, model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
        let Self(prefix, object) = self;
        bytes.extend_from_slice(br#"{"id":""#);
        bytes.extend_from_slice(prefix.as_bytes());
        bytes.extend_from_slice(&envelope.name);
        bytes.extend_from_slice(br#"","object":""#);
        bytes.extend_from_slice(object.as_bytes());
        bytes.extend_from_slice(br#"","created":"#);
        bytes.extend_from_slice(itoa::Buffer::new().format(envelope.created).as_bytes());
        bytes.extend_from_slice(br#","model":"#);
        bytes.extend_from_slice(model.name_as_json.as_bytes());
        if envelope.tier.is_some() {
            bytes.extend_from_slice(tier::openai_field(envelope.tier).as_bytes());
        }
        bytes.extend_from_slice(br#","choices":["#);
    }

    #[inline(always)]
    pub(super) fn begin_event(self, model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(b"data: ");
        self.begin(model, envelope, bytes);
    }

    /// All that follows the `choices` with a stream's `finish_reason`.
    pub(super) fn end_stream(
        self,
        model: &Model,
        envelope: &Envelope,
        ending: &Ending,
        bytes: &mut Vec<u8>,
    ) {
        envelope.usage_so_far(ending.completion_tokens, bytes);
        bytes.extend_from_slice(b"}\n\n");
        self.close_stream(model, envelope, (ending, None), bytes);
    }

    /// The events that follow the last choice's last.
    pub(super) fn close_stream(
        self,
        model: &Model,
        envelope: &Envelope,
        (ending, reasoning_tokens): (&Ending, Option<u32>),
        bytes: &mut Vec<u8>,
    ) {
        if envelope.usage != Usage::Omitted {
            self.begin_event(model, envelope, bytes);
            bytes.push(b']');
            usage(ending, reasoning_tokens, bytes);
            bytes.extend_from_slice(b"\n\n");
        }
        bytes.extend_from_slice(b"data: [DONE]\n\n");
    }
}

/// The last fields of a plain text's only choice, and the end of `choices`.
pub(super) fn finish(model: &Model, ending: &Ending, bytes: &mut Vec<u8>) {
    _ = write!(bytes, r#","finish_reason":"{}""#, ending.finish.as_str());
    if model.is_real() {
        _ = write!(bytes, r#","stop_reason":{}"#, json!(ending.stop_string));
    }
    bytes.extend_from_slice(b"}]");
}

/// The last field, and the closing brace.
pub(super) fn usage(
    &Ending { prompt_tokens, completion_tokens, cached_tokens, .. }: &Ending,
    reasoning_tokens: Option<u32>,
    bytes: &mut Vec<u8>,
) {
    let total_tokens = prompt_tokens + completion_tokens;
    _ = write!(
        bytes,
        r#","usage":{{"prompt_tokens":{prompt_tokens},"completion_tokens":{completion_tokens},"total_tokens":{total_tokens},"prompt_tokens_details":{{"cached_tokens":{cached_tokens}}}"#
    );
    if let Some(tokens) = reasoning_tokens {
        _ = write!(bytes, r#","completion_tokens_details":{{"reasoning_tokens":{tokens}}}"#);
    }
    bytes.extend_from_slice(b"}}");
}

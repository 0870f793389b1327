//! `/v1/chat/completions`.

use std::io::Write;

use baton_gateway::{Ending, Error, EventId};
use baton_protocol::{RequestName, Tokenizer};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use super::choices::{Object, usage};
use super::messages::Messages;
use super::options::{self, forces_a_call, has_items, parsed, refuse};
use super::{Ask, Dialect, Envelope, Framing, Recap, escape};
use crate::Model;

const WHOLE: Object = Object(RequestName::CHAT_PREFIX, "chat.completion");
const CHUNK: Object = Object(RequestName::CHAT_PREFIX, "chat.completion.chunk");

pub(super) struct ChatCompletions;

#[derive(Deserialize)]
#[serde(expecting = "a JSON object")]
struct Body<'a> {
    messages: Messages,
    max_completion_tokens: Option<u64>,
    max_tokens: Option<u64>,

    logprobs: Option<bool>,
    functions: Option<Vec<IgnoredAny>>,
    function_call: Option<String>,
    #[serde(borrow)]
    modalities: Option<&'a RawValue>,
    audio: Option<IgnoredAny>,
    web_search_options: Option<IgnoredAny>,
}

impl Dialect for ChatCompletions {
    fn route(&self) -> &'static str {
        "/v1/chat/completions"
    }

    fn parse(&self, model: &Model, tokenizer: &dyn Tokenizer, bytes: &[u8]) -> Result<Ask, Error> {
        let (options, body) = options::read_plain::<Body>(model, "a chat request", bytes)?;
        let is_text = |list| parsed::<[String; 1]>(list).is_some_and(|list| list == ["text"]);
        refuse([
            ("logprobs", body.logprobs == Some(true)),
            ("functions", has_items(&body.functions)),
            ("function_call", forces_a_call(body.function_call.as_deref())),
            ("modalities", !body.modalities.is_none_or(is_text)),
            ("audio", body.audio.is_some()),
            ("web_search_options", body.web_search_options.is_some()),
        ])?;
        let messages = body.messages.0.map_err(|why| Error::invalid(Some("messages"), why))?;
        let max_tokens = options::max_tokens(body.max_completion_tokens, body.max_tokens);
        let prompt = tokenizer.encode_chat(&mut messages.iter());
        options.ask(
            model,
            tokenizer.context_tokens_max(),
            ("messages", prompt),
            max_tokens,
            options::DEFAULT_MAX_TOKENS,
        )
    }

    fn text(
        &self,
        model: &Model,
        envelope: &mut Envelope,
        id: EventId,
        text: &str,
        bytes: &mut Vec<u8>,
    ) {
        if envelope.framing == Framing::Whole {
            begin_message(model, envelope, bytes);
            return escape(text, bytes);
        }
        envelope.id_line(id, bytes);
        begin_delta(model, envelope, bytes);
        if !envelope.has_begun {
            bytes.extend_from_slice(br#""role":"assistant","#);
        }
        bytes.extend_from_slice(br#""content":""#);
        escape(text, bytes);
        bytes.extend_from_slice(br#""},"finish_reason":null}]"#);
        envelope.usage_so_far(id.tokens, bytes);
        envelope.id_field(id, bytes);
    }

    fn ending(
        &self,
        model: &Model,
        envelope: &mut Envelope,
        ending: &Ending,
        bytes: &mut Vec<u8>,
    ) -> Vec<Recap> {
        let reason = ending.finish.as_str();
        if envelope.framing == Framing::Whole {
            begin_message(model, envelope, bytes);
            _ = write!(bytes, r#""}},"finish_reason":"{reason}"}}]"#);
            usage(ending, bytes);
        } else {
            begin_delta(model, envelope, bytes);
            let role = if envelope.has_begun { "" } else { r#""role":"assistant""# };
            _ = write!(bytes, r#"{role}}},"finish_reason":"{reason}"}}]"#);
            CHUNK.end_stream(model, envelope, ending, bytes);
        }
        Vec::new()
    }
}

/// An answer as vLLM's parser has read it.
pub(crate) struct Message {
    pub(crate) fields: serde_json::Value,
    pub(crate) finish_reason: &'static str,
}

/// The first event of a stream whose message comes all at once.
pub(crate) fn begin_parsed(model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
    begin_delta(model, envelope, bytes);
    bytes.extend_from_slice(br#""role":"assistant","content":""},"finish_reason":null}]"#);
    envelope.usage_so_far(envelope.skipped, bytes);
    bytes.extend_from_slice(b"}\n\n");
}

/// The rest of it, or a whole answer. `id` is `None` if the client has had the message.
pub(crate) fn end_parsed(
    model: &Model,
    envelope: &Envelope,
    id: Option<EventId>,
    Message { fields, finish_reason }: &Message,
    ending: &Ending,
    bytes: &mut Vec<u8>,
) {
    if envelope.framing == Framing::Whole {
        WHOLE.begin(model, envelope, bytes);
        let mut fields = fields.clone();
        fields["role"] = "assistant".into();
        _ = write!(bytes, r#"{{"index":0,"message":{fields},"finish_reason":"{finish_reason}"}}]"#);
        return usage(ending, bytes);
    }
    if let Some(id) = id {
        envelope.id_line(id, bytes);
        CHUNK.begin_event(model, envelope, bytes);
        _ = write!(bytes, r#"{{"index":0,"delta":{fields},"finish_reason":null}}]"#);
        envelope.usage_so_far(id.tokens, bytes);
        envelope.id_field(id, bytes);
    }
    begin_delta(model, envelope, bytes);
    _ = write!(bytes, r#"}},"finish_reason":"{finish_reason}"}}]"#);
    CHUNK.end_stream(model, envelope, ending, bytes);
}

/// Up to the opening quote of a whole answer's text, unless that has been written.
fn begin_message(model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
    if !envelope.has_begun {
        WHOLE.begin(model, envelope, bytes);
        bytes.extend_from_slice(br#"{"index":0,"message":{"role":"assistant","content":""#);
    }
}

fn begin_delta(model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
    CHUNK.begin_event(model, envelope, bytes);
    bytes.extend_from_slice(br#"{"index":0,"delta":{"#);
}

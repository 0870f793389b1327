//! From a request's JSON to tokens.

use std::borrow::Cow;
use std::fmt;

use baton_model::{CONTEXT_TOKENS_MAX, Prompt, TokenId};
use serde::Deserialize;
use serde::de::{self, Deserializer, IgnoredAny, SeqAccess, Visitor};
use serde_json::Value;

use crate::{Code, Error};

const DEFAULT_MAX_TOKENS: u64 = 4096;

/// What the body of a chat request asks for.
#[derive(Debug)]
pub struct Ask {
    pub prompt: Vec<TokenId>,
    pub max_tokens: u32,
    pub ignore_eos: bool,
    pub stream: bool,
    pub include_usage: bool,
}

/// Sampling fields and unknown ones are not named here, and so are skipped.
#[derive(Deserialize)]
#[serde(expecting = "a JSON object")]
struct Body<'a> {
    model: Option<String>,
    #[serde(borrow)]
    messages: Vec<Message<'a>>,
    max_completion_tokens: Option<u64>,
    max_tokens: Option<u64>,
    stream: Option<bool>,
    stream_options: Option<StreamOptions>,
    ignore_eos: Option<bool>,

    // These would change the answer. They are accepted only when they ask for nothing.
    n: Option<u64>,
    logprobs: Option<bool>,
    stop: Option<Value>,
    tools: Option<Vec<IgnoredAny>>,
    functions: Option<Vec<IgnoredAny>>,
    tool_choice: Option<String>,
    function_call: Option<String>,
    response_format: Option<ResponseFormat>,
    modalities: Option<Value>,
    audio: Option<IgnoredAny>,
    web_search_options: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct StreamOptions {
    include_usage: Option<bool>,
}

#[derive(Deserialize)]
struct ResponseFormat {
    r#type: String,
}

#[derive(Deserialize)]
#[serde(expecting = "a message with a role and content")]
struct Message<'a> {
    role: Role,
    #[serde(borrow)]
    content: Option<Content<'a>>,
    tool_calls: Option<Vec<IgnoredAny>>,
    function_call: Option<IgnoredAny>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Role {
    System,
    Developer,
    User,
    Assistant,
}

/// A string, or the texts of a list of parts.
struct Content<'a>(Vec<Cow<'a, str>>);

#[derive(Deserialize)]
#[serde(expecting = "a part with a type and text")]
struct Part<'a> {
    #[serde(borrow)]
    r#type: Cow<'a, str>,
    #[serde(borrow)]
    text: Option<Cow<'a, str>>,
}

pub fn parse_chat(bytes: &[u8]) -> Result<Ask, Error> {
    let body: Body = serde_json::from_slice(bytes).map_err(|error| {
        // The error may quote the body, which may be megabytes long.
        Error::invalid(None, format!("The body is not a chat request: {:.300}.", error.to_string()))
    })?;
    if body.model.as_deref().is_some_and(|model| model != baton_model::NAME) {
        return Err(Code::ModelNotFound.because("The only model is `baton-fake`."));
    }
    if let Some(field) = body.unsupported_field() {
        return Err(Error::invalid(
            Some(field),
            format!("This value of `{field}` is not supported. Leave it out."),
        ));
    }

    let prompt = tokenise(&body.messages).map_err(|why| Error::invalid(Some("messages"), why))?;
    let (field, max_tokens) = match body.max_completion_tokens {
        Some(max_tokens) => ("max_completion_tokens", max_tokens),
        None => ("max_tokens", body.max_tokens.unwrap_or(DEFAULT_MAX_TOKENS)),
    };
    let room = CONTEXT_TOKENS_MAX.saturating_sub(prompt.len()) as u64;
    if !(1..=room).contains(&max_tokens) {
        let message = format!(
            "`{field}` is {max_tokens}. It must be at least 1, and with the prompt's {} tokens at most {CONTEXT_TOKENS_MAX}.",
            prompt.len()
        );
        return Err(Error::invalid(Some(field), message));
    }
    Ok(Ask {
        prompt,
        max_tokens: max_tokens as u32,
        ignore_eos: body.ignore_eos == Some(true),
        stream: body.stream == Some(true),
        include_usage: body
            .stream_options
            .is_some_and(|options| options.include_usage == Some(true)),
    })
}

fn tokenise(messages: &[Message]) -> Result<Vec<TokenId>, &'static str> {
    if messages.is_empty() {
        return Err("`messages` must hold at least one message.");
    }
    let mut prompt = Prompt::default();
    for message in messages {
        if has_items(&message.tool_calls) || message.function_call.is_some() {
            return Err("Tool calls are not supported.");
        }
        if message.content.is_none() && message.role != Role::Assistant {
            return Err("A message needs `content`.");
        }
        prompt.role(match message.role {
            Role::System => "system",
            Role::Developer => "developer",
            Role::User => "user",
            Role::Assistant => "assistant",
        });
        message.content.iter().flat_map(|content| &content.0).for_each(|text| prompt.text(text));
    }
    Ok(prompt.finish())
}

impl Body<'_> {
    fn unsupported_field(&self) -> Option<&'static str> {
        let forces_a_call =
            |choice: &Option<String>| !matches!(choice.as_deref(), None | Some("none" | "auto"));
        let fields = [
            ("n", self.n.is_some_and(|n| n != 1)),
            ("logprobs", self.logprobs == Some(true)),
            (
                "stop",
                self.stop
                    .as_ref()
                    .is_some_and(|stop| stop.as_array().is_none_or(|list| !list.is_empty())),
            ),
            ("tools", has_items(&self.tools)),
            ("functions", has_items(&self.functions)),
            ("tool_choice", forces_a_call(&self.tool_choice)),
            ("function_call", forces_a_call(&self.function_call)),
            (
                "response_format",
                self.response_format.as_ref().is_some_and(|format| format.r#type != "text"),
            ),
            (
                "modalities",
                self.modalities.as_ref().is_some_and(|list| *list != Value::from(["text"])),
            ),
            ("audio", self.audio.is_some()),
            ("web_search_options", self.web_search_options.is_some()),
        ];
        fields.into_iter().find_map(|(field, is_asked_for)| is_asked_for.then_some(field))
    }
}

fn has_items(list: &Option<Vec<IgnoredAny>>) -> bool {
    list.as_ref().is_some_and(|list| !list.is_empty())
}

impl<'de: 'a, 'a> Deserialize<'de> for Content<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ContentVisitor)
    }
}

/// By hand, because an untagged enum would copy every prompt and explain no error.
struct ContentVisitor;

impl<'de> Visitor<'de> for ContentVisitor {
    type Value = Content<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a string or a list of text parts")
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Self::Value, E> {
        Ok(Content(vec![text.into()]))
    }

    fn visit_str<E>(self, text: &str) -> Result<Self::Value, E> {
        Ok(Content(vec![text.to_owned().into()]))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self::Value, A::Error> {
        let mut texts = Vec::new();
        while let Some(Part { r#type, text }) = parts.next_element()? {
            let text = text.filter(|_| r#type == "text");
            texts.push(text.ok_or_else(|| de::Error::custom("only text parts are supported"))?);
        }
        Ok(Content(texts))
    }
}

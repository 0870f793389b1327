//! The body of a chat request.
//!
//! A tree of JSON values can be over a hundred times the size of its text, and a list of small items
//! many times. So neither is built: the messages' text is copied to one string, and the rest is skipped.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use baton_gateway::Error;
use baton_protocol::Sampling;
use serde::Deserialize;
use serde::de::{self, Deserializer, IgnoredAny, SeqAccess, Visitor};
use serde_json::value::RawValue;

use super::{Ask, check_length, check_model, malformed};
use crate::Model;

const DEFAULT_MAX_TOKENS: u64 = 4096;

/// Unknown fields are not named here, and so are skipped.
#[derive(Deserialize)]
#[serde(expecting = "a JSON object")]
struct Body<'a> {
    model: Option<String>,
    messages: Messages,
    max_completion_tokens: Option<u64>,
    max_tokens: Option<u64>,
    stream: Option<bool>,
    stream_options: Option<StreamOptions>,
    ignore_eos: Option<bool>,
    cache_salt: Option<String>,

    // A value that is out of range, such as vLLM's `top_k` of -1, leaves the choice to the engine.
    #[serde(borrow)]
    temperature: Option<&'a RawValue>,
    #[serde(borrow)]
    top_p: Option<&'a RawValue>,
    #[serde(borrow)]
    top_k: Option<&'a RawValue>,
    #[serde(borrow)]
    seed: Option<&'a RawValue>,

    // These would change the answer. They are accepted only when they ask for nothing.
    // A `Vec<IgnoredAny>` only counts.
    n: Option<u64>,
    logprobs: Option<bool>,
    #[serde(borrow)]
    stop: Option<&'a RawValue>,
    tools: Option<Vec<IgnoredAny>>,
    functions: Option<Vec<IgnoredAny>>,
    tool_choice: Option<String>,
    function_call: Option<String>,
    response_format: Option<ResponseFormat>,
    #[serde(borrow)]
    modalities: Option<&'a RawValue>,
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

/// The conversation, or what is wrong with it.
struct Messages(Result<Conversation, &'static str>);

#[derive(Default)]
struct Conversation {
    text: String,
    /// Each message's role, and the length of its part of `text`.
    messages: Vec<(Role, u32)>,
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

/// A string, or a list of parts joined by spaces.
struct Content<'a>(Cow<'a, str>);

#[derive(Deserialize)]
#[serde(expecting = "a part with a type and text")]
struct Part<'a> {
    #[serde(borrow)]
    r#type: Cow<'a, str>,
    #[serde(borrow)]
    text: Option<Cow<'a, str>>,
}

pub(super) fn parse(model: &Model, bytes: &[u8]) -> Result<Ask, Error> {
    let body: Body = serde_json::from_slice(bytes).map_err(|it| malformed("a chat request", it))?;
    check_model(model, body.model.as_deref())?;
    if let Some(field) = body.unsupported_field() {
        return Err(Error::invalid(
            Some(field),
            format!("This value of `{field}` is not supported. Leave it out."),
        ));
    }

    let bad_messages = |why| Error::invalid(Some("messages"), why);
    let prompt = model.tokenizer.encode_chat(&mut body.messages.0.map_err(bad_messages)?.iter());
    if prompt.len() >= model.tokenizer.context_tokens_max() {
        return Err(bad_messages(
            "The prompt is longer than the model's context. Send fewer tokens.",
        ));
    }
    let (field, max_tokens) = match body.max_completion_tokens {
        Some(max_tokens) => ("max_completion_tokens", max_tokens),
        None => ("max_tokens", body.max_tokens.unwrap_or(DEFAULT_MAX_TOKENS)),
    };
    Ok(Ask {
        max_tokens: check_length(model, prompt.len(), field, max_tokens)?,
        prompt,
        cache_salt: body.cache_salt.unwrap_or_default(),
        sampling: Sampling {
            ignore_eos: body.ignore_eos == Some(true),
            temperature: number(body.temperature).filter(|it: &f32| it.is_finite()),
            top_p: number(body.top_p).filter(|it: &f32| it.is_finite()),
            top_k: number(body.top_k),
            seed: number(body.seed),
        },
        stream: body.stream == Some(true),
        include_usage: body
            .stream_options
            .is_some_and(|options| options.include_usage == Some(true)),
    })
}

impl Conversation {
    fn push(&mut self, message: Message) -> Result<(), &'static str> {
        if has_items(&message.tool_calls) || message.function_call.is_some() {
            return Err("Tool calls are not supported.");
        }
        let content = match message.content {
            Some(Content(content)) => content,
            None if message.role == Role::Assistant => Cow::default(),
            None => return Err("A message needs `content`."),
        };
        self.text += &content;
        self.messages.push((message.role, content.len() as u32));
        Ok(())
    }

    fn iter(&self) -> impl Iterator<Item = baton_protocol::Message<'_>> {
        let mut rest = self.text.as_str();
        self.messages.iter().map(move |&(role, length)| {
            let content;
            (content, rest) = rest.split_at(length as usize);
            baton_protocol::Message { role: role.as_str(), content }
        })
    }
}

impl Role {
    const fn as_str(self) -> &'static str {
        match self {
            Self::System => "system",
            Self::Developer => "developer",
            Self::User => "user",
            Self::Assistant => "assistant",
        }
    }
}

impl Body<'_> {
    fn unsupported_field(&self) -> Option<&'static str> {
        let forces_a_call =
            |choice: &Option<String>| !matches!(choice.as_deref(), None | Some("none" | "auto"));
        let fields = [
            ("n", self.n.is_some_and(|n| n != 1)),
            ("logprobs", self.logprobs == Some(true)),
            ("stop", self.stop.is_some_and(|stop| !is_list_of(stop, []))),
            ("tools", has_items(&self.tools)),
            ("functions", has_items(&self.functions)),
            ("tool_choice", forces_a_call(&self.tool_choice)),
            ("function_call", forces_a_call(&self.function_call)),
            (
                "response_format",
                self.response_format.as_ref().is_some_and(|format| format.r#type != "text"),
            ),
            ("modalities", self.modalities.is_some_and(|list| !is_list_of(list, ["text"]))),
            ("audio", self.audio.is_some()),
            ("web_search_options", self.web_search_options.is_some()),
        ];
        fields.into_iter().find_map(|(field, is_asked_for)| is_asked_for.then_some(field))
    }
}

fn number<T: FromStr>(json: Option<&RawValue>) -> Option<T> {
    json?.get().parse().ok()
}

fn has_items(list: &Option<Vec<IgnoredAny>>) -> bool {
    list.as_ref().is_some_and(|list| !list.is_empty())
}

fn is_list_of<const ITEMS: usize>(json: &RawValue, items: [&str; ITEMS]) -> bool
where
    [String; ITEMS]: de::DeserializeOwned,
{
    serde_json::from_str::<[String; ITEMS]>(json.get()).is_ok_and(|list| list == items)
}

impl<'de> Deserialize<'de> for Messages {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(MessagesVisitor)
    }
}

struct MessagesVisitor;

impl<'de> Visitor<'de> for MessagesVisitor {
    type Value = Messages;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list of messages")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut messages: A) -> Result<Messages, A::Error> {
        let mut conversation = Conversation::default();
        let mut verdict = Err("`messages` must hold at least one message.");
        while let Some(message) = messages.next_element::<Message>()? {
            verdict = conversation.push(message);
            if verdict.is_err() {
                IgnoredAny.visit_seq(messages)?;
                break;
            }
        }
        Ok(Messages(verdict.map(|()| conversation)))
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Content<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ContentVisitor)
    }
}

/// By hand, because an untagged enum would build a tree and explain no error.
struct ContentVisitor;

impl<'de> Visitor<'de> for ContentVisitor {
    type Value = Content<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a string or a list of text parts")
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Self::Value, E> {
        Ok(Content(text.into()))
    }

    fn visit_str<E>(self, text: &str) -> Result<Self::Value, E> {
        Ok(Content(text.to_owned().into()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self::Value, A::Error> {
        let mut joined = String::new();
        while let Some(Part { r#type, text }) = parts.next_element()? {
            let text = text.filter(|_| r#type == "text");
            joined += &text.ok_or_else(|| de::Error::custom("only text parts are supported"))?;
            joined.push(' ');
        }
        joined.pop();
        Ok(Content(joined.into()))
    }
}

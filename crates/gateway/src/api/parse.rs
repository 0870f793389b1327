//! From a request's JSON to tokens, in one pass.
//!
//! A tree of JSON values can be over a hundred times the size of its text, and a list of small items
//! many times. So neither is built: messages are tokenised as they are read, and the rest is skipped.

use std::borrow::Cow;
use std::fmt;
use std::io::{Cursor, Write};

use baton_model::{CONTEXT_TOKENS_MAX, Prompt, TokenId};
use serde::Deserialize;
use serde::de::{self, Deserializer, IgnoredAny, SeqAccess, Visitor};
use serde_json::value::RawValue;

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
    messages: Messages,
    max_completion_tokens: Option<u64>,
    max_tokens: Option<u64>,
    stream: Option<bool>,
    stream_options: Option<StreamOptions>,
    ignore_eos: Option<bool>,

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

/// The prompt, or what is wrong with the messages.
struct Messages(Result<Prompt, &'static str>);

#[derive(Deserialize)]
#[serde(expecting = "a message with a role and content")]
struct Message {
    role: Role,
    content: Option<Content>,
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

/// The tokens of a string, or of a list of parts.
struct Content(Prompt);

#[derive(Deserialize)]
#[serde(expecting = "a part with a type and text")]
struct Part<'a> {
    #[serde(borrow)]
    r#type: Cow<'a, str>,
    #[serde(borrow)]
    text: Option<Cow<'a, str>>,
}

pub fn parse_chat(bytes: &[u8]) -> Result<Ask, Error> {
    let body: Body = serde_json::from_slice(bytes).map_err(malformed)?;
    if body.model.as_deref().is_some_and(|model| model != baton_model::NAME) {
        return Err(Code::ModelNotFound.because("The only model is `baton-fake`."));
    }
    if let Some(field) = body.unsupported_field() {
        return Err(Error::invalid(
            Some(field),
            format!("This value of `{field}` is not supported. Leave it out."),
        ));
    }

    let prompt = body.messages.0.map_err(|why| Error::invalid(Some("messages"), why))?.finish();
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

/// The error may quote megabytes of the body, so only its start is copied.
fn malformed(error: serde_json::Error) -> Error {
    let mut start = Cursor::new([0; 300]);
    _ = write!(start, "{error}");
    let start = String::from_utf8_lossy(&start.get_ref()[..start.position() as usize]);
    Error::invalid(None, format!("The body is not a chat request: {start}."))
}

impl Message {
    fn add_to(self, prompt: &mut Prompt) -> Result<(), &'static str> {
        if has_items(&self.tool_calls) || self.function_call.is_some() {
            return Err("Tool calls are not supported.");
        }
        prompt.role(match self.role {
            Role::System => "system",
            Role::Developer => "developer",
            Role::User => "user",
            Role::Assistant => "assistant",
        });
        match self.content {
            Some(Content(content)) => prompt.append(&content),
            None if self.role == Role::Assistant => {}
            None => return Err("A message needs `content`."),
        }
        if prompt.is_full() {
            return Err("The prompt is longer than the model's context. Send fewer tokens.");
        }
        Ok(())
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
        let mut prompt = Prompt::default();
        let mut verdict = Err("`messages` must hold at least one message.");
        while let Some(message) = messages.next_element::<Message>()? {
            verdict = message.add_to(&mut prompt);
            if verdict.is_err() {
                IgnoredAny.visit_seq(messages)?;
                break;
            }
        }
        Ok(Messages(verdict.map(|()| prompt)))
    }
}

impl<'de> Deserialize<'de> for Content {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ContentVisitor)
    }
}

/// By hand, because an untagged enum would build a tree and explain no error.
struct ContentVisitor;

impl<'de> Visitor<'de> for ContentVisitor {
    type Value = Content;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a string or a list of text parts")
    }

    fn visit_str<E>(self, text: &str) -> Result<Content, E> {
        let mut tokens = Prompt::default();
        tokens.text(text);
        Ok(Content(tokens))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Content, A::Error> {
        let mut tokens = Prompt::default();
        while let Some(Part { r#type, text }) = parts.next_element()? {
            let text = text.filter(|_| r#type == "text");
            tokens.text(&text.ok_or_else(|| de::Error::custom("only text parts are supported"))?);
        }
        Ok(Content(tokens))
    }
}

//! A conversation, as `messages` or a response's `input` gives it, for a model with no engine.
//!
//! A tree of JSON values can be over a hundred times the size of its text, and a list of small items
//! many times. So neither is built: short messages are copied to one string, long ones are
//! borrowed from the body, and the rest is skipped.

use std::borrow::Cow;
use std::fmt;

use serde::Deserialize;
use serde::de::{self, Deserializer, IgnoredAny, SeqAccess, Visitor};

use super::one_pass::Text;
use super::options::has_items;

const NOTHING_STORED: &str = "Nothing is stored, so an `item_reference` cannot be looked up. Send the \
    message itself, with its `role`. In Vercel's AI SDK, set `providerOptions: {openai: {store: false}}`.";

/// From this size on, a message is worth a place in a list.
const LONG_MESSAGE_BYTES: usize = 256;

/// The conversation, or what is wrong with it.
pub(super) struct Messages<'a>(pub(super) Result<Conversation<'a>, &'static str>);

/// The same, or one string that is the user's message.
pub(super) struct Input<'a>(pub(super) Messages<'a>);

#[derive(Default)]
pub(super) struct Conversation<'a> {
    short: String,
    long: Vec<Cow<'a, str>>,
    /// Each message's role and length.
    messages: Vec<(Role, u32)>,
}

#[derive(Deserialize)]
#[serde(expecting = "a message with a role and content")]
struct Message<'a> {
    role: Option<Role>,
    /// An `item_reference` has this and no role.
    id: Option<IgnoredAny>,
    #[serde(borrow)]
    content: Option<Content<'a>>,
    #[serde(borrow)]
    refusal: Option<Content<'a>>,
    tool_calls: Option<Vec<IgnoredAny>>,
    function_call: Option<IgnoredAny>,
    audio: Option<IgnoredAny>,
}

#[derive(Clone, Copy, PartialEq, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
enum Role {
    System,
    Developer,
    User,
    Assistant,
}

/// A string, or a list of parts joined by spaces.
pub(super) struct Content<'a>(pub(super) Cow<'a, str>);

#[derive(Deserialize)]
#[serde(expecting = "a part with a type and text")]
struct Part<'a> {
    #[serde(borrow)]
    r#type: Cow<'a, str>,
    #[serde(borrow)]
    text: Option<Text<'a>>,
    #[serde(borrow)]
    refusal: Option<Text<'a>>,
}

impl<'a> Conversation<'a> {
    fn push(&mut self, message: Message<'a>) -> Result<(), &'static str> {
        if has_items(&message.tool_calls) || message.function_call.is_some() {
            return Err("Tool calls are not supported.");
        }
        if message.audio.is_some() {
            return Err("A message's `audio` is not supported.");
        }
        let role = message.role.ok_or(match message.id {
            Some(_) => NOTHING_STORED,
            None => "A message needs a `role`.",
        })?;
        let content = match message.content.or(message.refusal) {
            Some(Content(content)) => content,
            None if role == Role::Assistant => Cow::default(),
            None => return Err("A message needs `content`."),
        };
        self.add(role, content);
        Ok(())
    }

    fn add(&mut self, role: Role, content: Cow<'a, str>) {
        self.messages.push((role, content.len() as u32));
        if content.len() < LONG_MESSAGE_BYTES {
            self.short += &content;
        } else {
            self.long.push(content);
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = baton_protocol::Message<'_>> {
        let (mut short, mut long) = (self.short.as_str(), self.long.iter());
        self.messages.iter().map(move |&(role, length)| {
            let content;
            if (length as usize) < LONG_MESSAGE_BYTES {
                (content, short) = short.split_at(length as usize);
            } else {
                content = long.next().expect("each long message has its text");
            }
            baton_protocol::Message { role: role.into(), content }
        })
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Messages<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(MessagesVisitor)
    }
}

struct MessagesVisitor;

impl<'de> Visitor<'de> for MessagesVisitor {
    type Value = Messages<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list of messages")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut messages: A) -> Result<Self::Value, A::Error> {
        let mut conversation = Conversation::default();
        let mut verdict = Err("There must be at least one message.");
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

impl<'de: 'a, 'a> Deserialize<'de> for Input<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(InputVisitor)
    }
}

impl<'a> Input<'a> {
    fn of_user(text: Cow<'a, str>) -> Self {
        let mut conversation = Conversation::default();
        conversation.add(Role::User, text);
        Self(Messages(Ok(conversation)))
    }
}

struct InputVisitor;

impl<'de> Visitor<'de> for InputVisitor {
    type Value = Input<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a string or a list of messages")
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Self::Value, E> {
        Ok(Input::of_user(text.into()))
    }

    fn visit_str<E>(self, text: &str) -> Result<Self::Value, E> {
        Ok(Input::of_user(text.to_owned().into()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, messages: A) -> Result<Self::Value, A::Error> {
        MessagesVisitor.visit_seq(messages).map(Input)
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
        let mut joined: Option<Cow<str>> = None;
        while let Some(Part { r#type, text, refusal }) = parts.next_element()? {
            let text = match &*r#type {
                "text" | "input_text" | "output_text" => text,
                "refusal" => refusal,
                _ => None,
            };
            let Text(text) =
                text.ok_or_else(|| de::Error::custom("only text parts are supported"))?;
            match &mut joined {
                Some(joined) => joined.to_mut().extend([" ", &text]),
                None => joined = Some(text),
            }
        }
        Ok(Content(joined.unwrap_or_default()))
    }
}

//! Rewrites a request for a response, or for an Anthropic message, as a chat. So vLLM renders only
//! chats and completions, and one piece of code decides what tools, grammars and reasoning mean.
//!
//! A body comes here once it has been checked against its route's lists and
//! written anew. It has only listed fields, each once and of the right shape, and not too many objects.

pub(super) mod messages;
pub(super) mod responses;
mod tools;

use std::collections::BTreeMap;

use baton_parser::ToolKind;
use serde::de::DeserializeOwned;
use serde::ser::{SerializeSeq, Serializer};
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::{RawValue, to_raw_value};

/// An error means that the route's lists allow a body that its rewriting cannot read.
type Result<T, E = serde_json::Error> = std::result::Result<T, E>;

/// A body's fields. Those that are not taken out mean the same in a chat.
pub(super) struct Body {
    fields: BTreeMap<String, Box<RawValue>>,
    needs_system_first: bool,
    given: GivenTools,
}

/// What a chat cannot say of a request's tools.
#[derive(Default)]
pub(super) struct GivenTools {
    /// By their names in the chat.
    pub(super) kinds: BTreeMap<String, ToolKind>,
    /// The chat has only those in `allowed_tools`.
    pub(super) are_only_allowed: bool,
}

/// A chat's `messages`.
#[derive(Default, Serialize)]
struct Conversation(Vec<Message>);

#[derive(Default, Serialize)]
struct Message {
    role: String,
    content: Texts,
    #[serde(skip_serializing_if = "Option::is_none")]
    reasoning: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    tool_calls: Vec<serde_json::Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tool_call_id: Option<String>,
}

/// A message's content. Several texts are its parts, which vLLM joins as the template needs.
#[derive(Default)]
struct Texts(Vec<String>);

/// A chat's `function`.
#[derive(Deserialize, Serialize)]
struct Function {
    name: String,
    description: Option<String>,
    #[serde(alias = "input_schema")]
    parameters: Option<Box<RawValue>>,
    strict: Option<bool>,
    defer_loading: Option<bool>,
}

/// A chat's `json_schema`.
#[derive(Deserialize, Serialize)]
struct NamedSchema {
    name: String,
    description: Option<String>,
    schema: Box<RawValue>,
    strict: Option<bool>,
}

impl Body {
    pub(super) fn new(checked: &[u8], needs_system_first: bool) -> Result<Self> {
        Ok(Self {
            fields: serde_json::from_slice(checked)?,
            needs_system_first,
            given: GivenTools::default(),
        })
    }

    pub(super) fn into_parts(self) -> (Vec<u8>, GivenTools) {
        (serde_json::to_vec(&self.fields).expect("it is JSON"), self.given)
    }

    fn take<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>> {
        self.fields.remove(name).map(|json| read(&json)).transpose()
    }

    fn put(&mut self, name: &str, value: &impl Serialize) {
        self.fields.insert(name.into(), to_raw_value(value).expect("it is JSON"));
    }

    /// With `is_continued`, the answer goes on from the last message, which is the assistant's.
    fn put_messages(&mut self, mut conversation: Conversation, is_continued: bool) {
        if self.needs_system_first {
            conversation.gather_system_messages();
        }
        self.put("messages", &conversation);
        if is_continued {
            self.put("continue_final_message", &true);
            self.put("add_generation_prompt", &false);
        }
    }

    /// A chat nests each function in its tool. Schemas keep their order.
    fn put_tools(&mut self, functions: Vec<Function>) {
        #[derive(Serialize)]
        struct Tool {
            r#type: &'static str,
            function: Function,
        }
        if !functions.is_empty() {
            let tools = functions.into_iter().map(|function| Tool { r#type: "function", function });
            self.put("tools", &Vec::from_iter(tools));
        }
    }

    fn put_named_choice(&mut self, name: &str) {
        self.put("tool_choice", &json!({"type": "function", "function": {"name": name}}));
    }

    fn put_schema(&mut self, json_schema: NamedSchema) {
        #[derive(Serialize)]
        struct Format {
            r#type: &'static str,
            json_schema: NamedSchema,
        }
        self.put("response_format", &Format { r#type: "json_schema", json_schema });
    }
}

impl Conversation {
    fn push(&mut self, role: &str, texts: Vec<String>) -> &mut Message {
        self.0.push(Message { role: role.into(), content: Texts(texts), ..Message::default() });
        self.0.last_mut().expect("it was just pushed")
    }

    fn gather_system_messages(&mut self) {
        let messages = self.0.extract_if(.., |it| it.role == "system");
        let text = Vec::from_iter(messages.flat_map(|it| it.content.0)).join("\n\n");
        if !text.is_empty() {
            self.push("system", vec![text]);
            self.0.rotate_right(1);
        }
    }

    fn push_result(&mut self, call_id: String, texts: Vec<String>) {
        self.push("tool", texts).tool_call_id = Some(call_id);
    }
}

impl Message {
    fn add_reasoning(&mut self, text: &str) {
        *self.reasoning.get_or_insert_default() += text;
    }

    fn add_call(&mut self, id: &str, name: &str, arguments: &str) {
        let function = json!({"name": name, "arguments": arguments});
        self.tool_calls.push(json!({"id": id, "type": "function", "function": function}));
    }
}

impl Serialize for Texts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.len() <= 1 {
            return serializer.serialize_str(self.0.first().map_or("", |it| it));
        }
        let mut parts = serializer.serialize_seq(None)?;
        for text in &self.0 {
            parts.serialize_element(&json!({"type": "text", "text": text}))?;
        }
        parts.end()
    }
}

fn read<T: DeserializeOwned>(json: &RawValue) -> Result<T> {
    serde_json::from_str(json.get())
}

fn is_string(json: &RawValue) -> bool {
    json.get().starts_with('"')
}

/// Of a string, or of a list of parts.
pub(super) fn texts(json: &RawValue) -> Result<Vec<String>> {
    #[derive(Deserialize)]
    struct Part {
        #[serde(alias = "refusal")]
        text: String,
    }
    if is_string(json) {
        return Ok(vec![read(json)?]);
    }
    Ok(read::<Vec<Part>>(json)?.into_iter().map(|it| it.text).collect())
}

/// Likewise, of a field that may be absent.
fn texts_if_any(json: Option<&RawValue>) -> Result<Vec<String>> {
    json.map_or(Ok(Vec::new()), texts)
}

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
use serde::{Deserialize, Serialize, Serializer};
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
    content: Parts,
    #[serde(skip_serializing_if = "Option::is_none")]
    reasoning: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    tool_calls: Vec<serde_json::Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tool_call_id: Option<String>,
}

/// A message's content, which vLLM joins as the template needs. A lone text is written as a string.
#[derive(Default)]
struct Parts(Vec<Part>);

/// It is read from a part or a block of any route.
#[derive(Deserialize, Serialize)]
#[serde(from = "GivenPart", tag = "type", rename_all = "snake_case")]
enum Part {
    Text { text: String },
    ImageUrl { image_url: Url },
}

#[derive(Serialize)]
struct Url {
    url: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct GivenPart {
    #[serde(alias = "refusal")]
    text: String,
    image_url: Option<String>,
    source: Option<Source>,
}

/// Of one of Anthropic's images.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Source {
    url: Option<String>,
    media_type: String,
    data: String,
}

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
    fn push(&mut self, role: &str, parts: Vec<Part>) -> &mut Message {
        self.0.push(Message { role: role.into(), content: Parts(parts), ..Message::default() });
        self.0.last_mut().expect("it was just pushed")
    }

    fn gather_system_messages(&mut self) {
        let messages = self.0.extract_if(.., |it| it.role == "system");
        let text = Vec::from_iter(messages.flat_map(|it| it.content.0).filter_map(Part::into_text))
            .join("\n\n");
        if !text.is_empty() {
            self.push("system", vec![Part::Text { text }]);
            self.0.rotate_right(1);
        }
    }

    fn push_result(&mut self, call_id: String, parts: Vec<Part>) {
        self.push("tool", parts).tool_call_id = Some(call_id);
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

impl Serialize for Parts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0[..] {
            [] => serializer.serialize_str(""),
            [Part::Text { text }] => serializer.serialize_str(text),
            parts => parts.serialize(serializer),
        }
    }
}

impl Part {
    fn into_text(self) -> Option<String> {
        if let Self::Text { text } = self { Some(text) } else { None }
    }
}

impl From<GivenPart> for Part {
    fn from(GivenPart { text, image_url, source }: GivenPart) -> Self {
        let inline = |Source { url, media_type, data }| {
            url.unwrap_or_else(|| format!("data:{media_type};base64,{data}"))
        };
        let url = image_url.or(source.map(inline));
        url.map_or(Self::Text { text }, |url| Self::ImageUrl { image_url: Url { url } })
    }
}

fn read<T: DeserializeOwned>(json: &RawValue) -> Result<T> {
    serde_json::from_str(json.get())
}

fn is_string(json: &RawValue) -> bool {
    json.get().starts_with('"')
}

/// Of a string or a list, in a field that may be absent.
fn parts(json: Option<&RawValue>) -> Result<Vec<Part>> {
    match json {
        Some(json) if is_string(json) => Ok(vec![Part::Text { text: read(json)? }]),
        json => json.map_or(Ok(Vec::new()), read),
    }
}

/// Likewise, without the images.
pub(super) fn texts(json: Option<&RawValue>) -> Result<Vec<String>> {
    Ok(parts(json)?.into_iter().filter_map(Part::into_text).collect())
}

//! A request for a response, as a chat.

use serde::Deserialize;
use serde::de::Error;
use serde_json::value::RawValue;
use serde_json::{Result, json};

use super::tools::{self, flat_name};
use super::{Body, Conversation, Message, Part, is_string, parts, read, texts};

/// The word in `include` that asks for them.
pub(in crate::vllm) const LOGPROBS: &str = "message.output_text.logprobs";

/// The fields of every type of item.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Item {
    r#type: String,
    role: String,
    status: String,
    #[serde(alias = "output")]
    content: Option<Box<RawValue>>,
    summary: Option<Box<RawValue>>,
    call_id: String,
    namespace: Option<String>,
    name: String,
    #[serde(alias = "input")]
    arguments: String,
}

#[derive(Deserialize)]
struct Text {
    format: Option<Box<RawValue>>,
}

#[derive(Deserialize)]
struct Reasoning {
    effort: Option<String>,
}

pub(in crate::vllm) fn rewrite(body: &mut Body) -> Result<()> {
    let (mut conversation, mut is_continued) = (Conversation::default(), false);
    if let Some(text) = body.take::<String>("instructions")?.filter(|it| !it.is_empty()) {
        conversation.push("system", vec![Part::Text { text }]);
    }
    let input: Box<RawValue> = body.take("input")?.ok_or_else(|| Error::missing_field("input"))?;
    if is_string(&input) {
        conversation.push("user", parts(Some(&input))?);
    } else {
        let mut items = read::<Vec<Item>>(&input)?.into_iter();
        while let Some(item) = items.next() {
            is_continued = items.len() == 0
                && item.role == "assistant"
                && matches!(&*item.status, "in_progress" | "incomplete");
            // The prompt is cut after its text, and a template writes a message's calls after that.
            if is_continued && conversation.0.last().is_some_and(|it| !it.tool_calls.is_empty()) {
                conversation.push("assistant", Vec::new());
            }
            add(&mut conversation, item)?;
        }
    }
    body.put_messages(conversation, is_continued);

    tools::rewrite(body)?;
    match body.take::<Text>("text")?.and_then(|it| it.format) {
        Some(format) if read::<Item>(&format)?.r#type == "json_schema" => {
            body.put_schema(read(&format)?);
        }
        Some(format) => body.put("response_format", &format),
        None => {}
    }
    if body.take::<String>("truncation")?.is_some_and(|it| it == "auto") {
        body.put("truncate_prompt_tokens", &-1);
    }
    if let Some(effort) = body.take::<Reasoning>("reasoning")?.and_then(|it| it.effort) {
        body.put("reasoning_effort", &effort);
    }
    if body.take::<Vec<String>>("include")?.is_some_and(|it| it.iter().any(|it| it == LOGPROBS)) {
        body.put("logprobs", &true);
    } else {
        // As in OpenAI's API and in vLLM, it asks for nothing by itself.
        body.fields.remove("top_logprobs");
    }
    Ok(())
}

fn add(conversation: &mut Conversation, item: Item) -> Result<()> {
    let content = parts(item.content.as_deref())?;
    match &*item.r#type {
        kind @ ("function_call" | "custom_tool_call") => {
            let name = flat_name(item.namespace.as_deref(), &item.name);
            let arguments = match kind {
                "function_call" => item.arguments,
                _ => json!({"input": item.arguments}).to_string(),
            };
            turn(conversation, |_| true).add_call(&item.call_id, &name, &arguments);
        }
        "function_call_output" | "custom_tool_call_output" => {
            conversation.push_result(item.call_id, content)
        }
        "reasoning" => {
            let given = if content.is_empty() { item.summary } else { item.content };
            let text = texts(given.as_deref())?.join("\n");
            // Another provider's may be all encrypted, and no model here could read that.
            if !text.is_empty() {
                turn(conversation, |it| it.reasoning.is_none()).add_reasoning(&text);
            }
        }
        _ if item.role == "assistant" => {
            turn(conversation, |it| it.content.0.is_empty()).content.0.extend(content);
        }
        _ => _ = conversation.push(&item.role, content),
    }
    Ok(())
}

/// The assistant's message that its next item belongs in. Nothing may come between a message's
/// calls and their results, so one with calls takes any item.
fn turn(conversation: &mut Conversation, has_room: fn(&Message) -> bool) -> &mut Message {
    let takes_it =
        |it: &Message| it.role == "assistant" && (has_room(it) || !it.tool_calls.is_empty());
    if !conversation.0.last().is_some_and(takes_it) {
        conversation.push("assistant", Vec::new());
    }
    conversation.0.last_mut().expect("it has one by now")
}

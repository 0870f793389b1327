//! A request for an Anthropic message, as a chat.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Result;
use serde_json::value::RawValue;

use super::{
    Body, Conversation, GivenPart, Message, NamedSchema, Part, Source, is_string, parts, read,
    texts,
};

/// Claude Code begins its system prompt with such a line. It is meant for Anthropic's servers, and
/// differs in every request, so no prefix would ever be found in a cache.
const BILLING_HEADER: &str = "x-anthropic-billing-header";

/// Templates have one name or the other for whether the model reasons.
const THINKING_VARIABLES: [&str; 2] = ["enable_thinking", "thinking"];

#[derive(Deserialize)]
struct Turn {
    role: String,
    content: Box<RawValue>,
}

/// The fields of every type of block.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Block {
    r#type: String,
    #[serde(alias = "thinking")]
    text: String,
    #[serde(alias = "tool_use_id")]
    id: String,
    name: String,
    #[serde(alias = "input")]
    content: Option<Box<RawValue>>,
    is_error: bool,
    source: Option<Source>,
}

#[derive(Deserialize)]
struct ToolChoice {
    r#type: String,
    name: Option<String>,
    disable_parallel_tool_use: Option<bool>,
}

#[derive(Deserialize)]
struct Thinking {
    r#type: String,
    display: Option<String>,
    budget_tokens: Option<f64>,
}

#[derive(Default, Deserialize)]
struct OutputConfig {
    effort: Option<String>,
    format: Option<Format>,
}

#[derive(Deserialize)]
struct Format {
    schema: Box<RawValue>,
}

pub(in crate::vllm) fn rewrite(body: &mut Body) -> Result<()> {
    let mut conversation = Conversation::default();
    let system = body.take("system")?.map(|content| Turn { role: "system".into(), content });
    for turn in system.into_iter().chain(body.take::<Vec<_>>("messages")?.unwrap_or_default()) {
        add(&mut conversation, turn)?;
    }
    let is_continued =
        conversation.0.last().is_some_and(|it| it.role == "assistant" && it.tool_calls.is_empty());
    body.put_messages(conversation, is_continued);

    let functions = body.take("tools")?.unwrap_or_default();
    body.put_tools(functions);
    if let Some(choice) = body.take::<ToolChoice>("tool_choice")? {
        match (choice.name, &*choice.r#type) {
            (Some(name), _) => body.put_named_choice(&name),
            (None, "any") => body.put("tool_choice", &"required"),
            (None, word) => body.put("tool_choice", &word),
        }
        body.put("parallel_tool_calls", &(choice.disable_parallel_tool_use != Some(true)));
    }
    let OutputConfig { effort, format } = body.take("output_config")?.unwrap_or_default();
    if let Some(Format { schema }) = format.or(body.take("output_format")?) {
        let name = "json_schema".into();
        body.put_schema(NamedSchema { name, description: None, schema, strict: None });
    }
    if let Some(effort) = effort {
        body.put("reasoning_effort", &effort);
    }
    if let Some(thinking) = body.take("thinking")? {
        think(body, thinking)?;
    }
    Ok(())
}

fn add(conversation: &mut Conversation, Turn { role, content }: Turn) -> Result<()> {
    if role == "system" {
        let text: String =
            texts(Some(&content))?.iter().map(|it| without_billing_header(it)).collect();
        if !text.is_empty() {
            conversation.push(&role, vec![Part::Text { text }]);
        }
        return Ok(());
    }
    let blocks = if is_string(&content) {
        vec![Block { r#type: "text".into(), text: read(&content)?, ..Block::default() }]
    } else {
        read(&content)?
    };
    let (mut message, mut has_results) = (Message { role, ..Message::default() }, false);
    for Block { r#type, text, id, name, content, is_error, source } in blocks {
        match &*r#type {
            "text" => message.content.0.extend((!text.is_empty()).then_some(Part::Text { text })),
            "image" => message.content.0.push(GivenPart { source, ..GivenPart::default() }.into()),
            "thinking" => message.add_reasoning(&text),
            "tool_use" => {
                message.add_call(&id, &name, content.as_deref().map_or("{}", RawValue::get))
            }
            "tool_result" => {
                // A chat's result has no field that says so.
                let verdict = if is_error { "Error: " } else { "" };
                let (texts, images): (Vec<_>, _) = parts(content.as_deref())?
                    .into_iter()
                    .partition(|it| matches!(it, Part::Text { .. }));
                let text = Vec::from_iter(texts.into_iter().filter_map(Part::into_text)).join("\n");
                conversation.push_result(id, vec![Part::Text { text: format!("{verdict}{text}") }]);
                // As in vLLM, since many templates have no place for one in a result.
                if !images.is_empty() {
                    conversation.push("user", images);
                }
                has_results = true;
            }
            // Redacted thinking, which no model here could read.
            _ => {}
        }
    }
    if !(has_results && message.content.0.is_empty()) {
        conversation.0.push(message);
    }
    Ok(())
}

/// A proxy may have joined the header's block to the next, so only its line is left out.
fn without_billing_header(text: &str) -> &str {
    match text.strip_prefix(BILLING_HEADER) {
        Some(rest) => rest.split_once('\n').map_or("", |(_, after)| after),
        None => text,
    }
}

fn think(body: &mut Body, Thinking { r#type, display, budget_tokens }: Thinking) -> Result<()> {
    let mut variables: BTreeMap<String, Box<RawValue>> =
        body.take("chat_template_kwargs")?.unwrap_or_default();
    let is_on = serde_json::value::to_raw_value(&(r#type != "disabled")).expect("it is JSON");
    for name in THINKING_VARIABLES {
        variables.entry(name.into()).or_insert_with(|| is_on.clone());
    }
    body.put("chat_template_kwargs", &variables);
    if display.is_some_and(|it| it == "omitted") {
        body.put("include_reasoning", &false);
    }
    if let Some(budget) = budget_tokens {
        body.put("thinking_token_budget", &(budget as u64));
    }
    Ok(())
}

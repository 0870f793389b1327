//! What a request asks of its answer's form, read from fields that have been checked.

use std::collections::BTreeMap;

use baton_gateway::Error;
use baton_parser::{Choice, Constraint};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::as_chat::{GivenTools, texts};
use super::samples::Samples;
use super::shape::{Found, find, is_same};
use crate::dialect::options::parsed;

const CONTINUES: &str = "continue_final_message";

#[derive(Default)]
pub(super) struct Demands {
    /// `None` if it may call none.
    pub(super) calls: Option<Calls>,
    pub(super) grammar: Option<Grammar>,
    /// The text of the message that the answer goes on from, without its padding. Empty if there is none.
    pub(super) continued: String,
    pub(super) hides_reasoning: bool,
    pub(super) samples: Samples,
}

pub(super) struct Calls {
    pub(super) functions: Vec<Function>,
    pub(super) choice: Choice,
    pub(super) may_be_parallel: bool,
    pub(super) given: GivenTools,
}

#[derive(Deserialize)]
pub(super) struct Function {
    pub(super) name: String,
    pub(super) parameters: Option<Box<RawValue>>,
    pub(super) strict: Option<bool>,
}

/// A client's own grammar.
#[derive(PartialEq)]
pub(super) enum Grammar {
    Content(Constraint),
    /// A `grammar` or a structural tag, which may have the model's markup in it.
    Markup,
}

/// What options that have tools say of calls.
pub(super) fn calls(options: &Found) -> Result<Calls, Error> {
    #[derive(Deserialize)]
    struct Tool {
        function: Function,
    }
    // A field that is given twice passes the check, which looks only at the last.
    let repeats = |name| Error::invalid(Some(name), format!("`{name}` has a field twice."));
    let tools: Vec<Tool> =
        find(options, "tools").and_then(parsed).ok_or_else(|| repeats("tools"))?;
    let choice = match find(options, "tool_choice") {
        Some(json) if json.get().starts_with('{') => {
            Choice::Named(parsed::<Tool>(json).ok_or_else(|| repeats("tool_choice"))?.function.name)
        }
        Some(json) if is_same(json, "\"required\"") => Choice::Required,
        _ => Choice::Auto,
    };
    let may_be_parallel = find(options, "parallel_tool_calls").is_none_or(|it| is_same(it, "true"));
    Ok(Calls {
        functions: tools.into_iter().map(|it| it.function).collect(),
        choice,
        may_be_parallel,
        given: GivenTools::default(),
    })
}

pub(super) fn grammar(options: &Found) -> Option<Grammar> {
    let (outputs, format) = (find(options, "structured_outputs"), find(options, "response_format"));
    let kind: String = field(format, "type").and_then(parsed).unwrap_or_default();
    if kind == "structural_tag"
        || field(outputs, "grammar").or(field(outputs, "structural_tag")).is_some()
    {
        return Some(Grammar::Markup);
    }
    let schema = field(outputs, "json").or(field(field(format, "json_schema"), "schema"));
    Some(Grammar::Content(if let Some(schema) = schema {
        Constraint::Schema(parsed::<String>(schema).as_deref().unwrap_or(schema.get()).into())
    } else if let Some(regex) = field(outputs, "regex").and_then(parsed::<String>) {
        Constraint::Regex(regex.into())
    } else if let Some(texts) = field(outputs, "choice").and_then(parsed::<Vec<String>>) {
        Constraint::Choice(texts.into())
    } else if kind == "json_object" || outputs.is_some() {
        Constraint::Schema(r#"{"type": "object"}"#.into())
    } else {
        return None;
    }))
}

/// See [`Demands::continued`].
pub(super) fn continued(options: &Found, prompt: &Found) -> Result<String, Error> {
    if !find(options, CONTINUES).is_some_and(|it| is_same(it, "true")) {
        return Ok(String::new());
    }
    let list = |json| parsed::<Vec<&RawValue>>(json);
    let last = find(prompt, "messages").and_then(list).and_then(|mut it| it.pop());
    if field(last, "tool_calls").and_then(list).is_some_and(|it| !it.is_empty()) {
        let why = "`continue_final_message` would cut the last message's `tool_calls` out of the prompt. Put the text in a message after it.";
        return Err(Error::invalid(Some(CONTINUES), why));
    }
    let texts = texts(field(last, "content"));
    Ok(texts.unwrap_or_default().join("\n").trim().to_owned())
}

fn field<'a>(object: Option<&'a RawValue>, name: &str) -> Option<&'a RawValue> {
    let mut fields: BTreeMap<String, &RawValue> = parsed(object?)?;
    fields.remove(name).filter(|it| it.get() != "null")
}

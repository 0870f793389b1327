//! A response's tools as a chat's, which are all functions. A model sees each as it would in plain vLLM.

use std::collections::BTreeSet;

use baton_parser::ToolKind;
use serde::Deserialize;
use serde::de::Error;
use serde_json::Result;
use serde_json::value::RawValue;

use super::{Body, Function, is_string, read};

/// Those of a `custom` tool.
const PARAMETERS: &str = r#"{"type": "object", "properties": {"input": {"type": "string", "description": "The freeform text payload for this tool."}}, "required": ["input"], "additionalProperties": false}"#;

/// Each of its tools repeats it.
const NAMESPACE_BYTES_MAX: usize = 128;

/// The fields of every type of tool and of `tool_choice`, but for a function's own.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Entry {
    r#type: String,
    name: String,
    namespace: Option<String>,
    mode: String,
    tools: Vec<Box<RawValue>>,
}

pub(super) fn rewrite(body: &mut Body) -> Result<()> {
    let mut functions = Vec::new();
    for tool in body.take::<Vec<Box<RawValue>>>("tools")?.unwrap_or_default() {
        add(&tool, None, &mut functions, body)?;
    }
    match body.take::<Box<RawValue>>("tool_choice")? {
        Some(word) if is_string(&word) => body.put("tool_choice", &word),
        Some(choice) => match read::<Entry>(&choice)? {
            Entry { r#type, mode, tools, .. } if r#type == "allowed_tools" => {
                let entries = tools.iter().map(|it| read::<Entry>(it));
                let allowed =
                    entries.map(|it| it.map(|it| flat_name(it.namespace.as_deref(), &it.name)));
                let allowed: BTreeSet<_> = allowed.collect::<Result<_>>()?;
                let kinds = &body.given.kinds;
                functions.retain(|Function { name, .. }| {
                    let kind = &kinds[name];
                    let names =
                        [&**name, kind.own_name(name)].into_iter().chain(kind.namespace.as_deref());
                    names.into_iter().any(|it| allowed.contains(it))
                });
                body.given.are_only_allowed = true;
                body.put("tool_choice", &mode);
            }
            Entry { name, namespace, .. } => {
                let name = resolved(flat_name(namespace.as_deref(), &name), body);
                body.put_named_choice(&name);
            }
        },
        None => {}
    }
    body.put_tools(functions);
    Ok(())
}

/// A tool that a provider would run is left out.
fn add(
    tool: &RawValue,
    namespace: Option<&str>,
    functions: &mut Vec<Function>,
    body: &mut Body,
) -> Result<()> {
    let Entry { r#type, name, tools, .. } = read(tool)?;
    if !tools.is_empty() && name.len() > NAMESPACE_BYTES_MAX {
        return Err(Error::custom(format!(
            "a namespace's name may have {NAMESPACE_BYTES_MAX} bytes"
        )));
    }
    let is_custom = r#type == "custom";
    if is_custom || r#type == "function" {
        let mut function = Function { name: flat_name(namespace, &name), ..read(tool)? };
        if is_custom {
            function.parameters = Some(RawValue::from_string(PARAMETERS.into())?);
        }
        let kind = ToolKind { namespace: namespace.map(str::to_owned), is_custom };
        body.given.kinds.insert(function.name.clone(), kind);
        functions.push(function);
    }
    tools.iter().try_for_each(|it| add(it, Some(&name), functions, body))
}

pub(super) fn flat_name(namespace: Option<&str>, name: &str) -> String {
    namespace.map_or(name.into(), |it| format!("{it}__{name}"))
}

/// A tool may be named without its namespace, if no other has that name.
fn resolved(name: String, body: &Body) -> String {
    let kinds = &body.given.kinds;
    let mut namesakes = kinds.iter().filter(|it| it.1.own_name(it.0) == name).map(|it| it.0);
    match (namesakes.next(), namesakes.next()) {
        (Some(flat), None) if !kinds.contains_key(&name) => flat.clone(),
        _ => name,
    }
}

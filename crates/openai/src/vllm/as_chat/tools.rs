//! A response's tools as a chat's, which are all functions. A model sees each as it would in plain vLLM.

use std::collections::{BTreeMap, BTreeSet};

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
                let (mut namespaces, mut names) = (BTreeSet::new(), BTreeSet::new());
                for entry in &tools {
                    let Entry { r#type, name, namespace, .. } = read(entry)?;
                    let set = if r#type == "namespace" { &mut namespaces } else { &mut names };
                    set.insert(flat_name(namespace.as_deref(), &name));
                }
                let (short_names, kinds) = (short_names(body), &body.given.kinds);
                let allowed =
                    BTreeSet::from_iter(names.iter().map(|it| resolved(it, &short_names)));
                functions.retain(|Function { name, .. }| {
                    allowed.contains(&**name)
                        || kinds[name].namespace.as_ref().is_some_and(|it| namespaces.contains(it))
                });
                body.given.are_only_allowed = true;
                body.put("tool_choice", &mode);
            }
            Entry { name, namespace, .. } => {
                let name = resolved(&flat_name(namespace.as_deref(), &name), &short_names(body))
                    .to_owned();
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

/// Each name that a tool has within its namespace, with its flat name if no other tool has that name.
fn short_names(body: &Body) -> BTreeMap<&str, Option<&str>> {
    let (kinds, mut names) = (&body.given.kinds, BTreeMap::new());
    for (flat, kind) in kinds {
        let name = kind.own_name(flat);
        let only = (!kinds.contains_key(name)).then_some(&**flat);
        names.entry(name).and_modify(|it| *it = None).or_insert(only);
    }
    names
}

/// A tool may be named without its namespace, if no other has that name.
fn resolved<'a>(name: &'a str, short_names: &BTreeMap<&str, Option<&'a str>>) -> &'a str {
    short_names.get(name).copied().flatten().unwrap_or(name)
}

//! Forces a call in a format that vLLM has no grammar for, such as Gemma 4's.
//!
//! The grammar holds only the call's start, with its tool's name. The parser checks the rest.

use std::collections::BTreeMap;

use baton_parser::{CallFormat, Choice};
use serde_json::{Value, json};

use super::demands::Calls;

/// `None` if no call is owed, or its start cannot be spelled in that format.
pub(super) fn structural_tag(
    format: &CallFormat,
    calls: &Calls,
    special_tokens: &BTreeMap<u32, String>,
) -> Option<Value> {
    let names = match &calls.choice {
        Choice::Auto => return None,
        Choice::Required => Vec::from_iter(calls.functions.iter().map(|it| &it.name)),
        Choice::Named(name) => vec![name],
    };
    let text = |it: &str| json!({"type": "const_string", "value": it});
    let either = |ways: Vec<Value>| json!({"type": "or", "elements": ways});
    let sequence = |parts: Vec<Value>| json!({"type": "sequence", "elements": parts});
    let starts = names.into_iter().map(|it| Some(text(&format.start_of_call(it)?)));
    let padding = || json!({"type": "regex", "pattern": r"\n{0,2}"});

    // A grammar allows only the special tokens that it names, so a part that never comes names them.
    let used = special_tokens.iter().filter(|it| format.uses(it.1));
    let tokens = used.map(|(id, _)| json!({"type": "token", "token": id}));
    let named = either(vec![sequence([text("")].into_iter().chain(tokens).collect()), text("")]);

    let mut parts =
        vec![json!({"type": "repeat", "min": 0, "max": 0, "content": named}), padding()];
    parts.extend(format.section_start().into_iter().flat_map(|it| [text(it), padding()]));
    parts.extend([either(starts.collect::<Option<_>>()?), json!({"type": "any_text"})]);
    Some(json!({"type": "structural_tag", "format": sequence(parts)}))
}

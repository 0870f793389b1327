//! The tools that a request offers, and what it demands of the calls.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use serde_json::Value;
use serde_json::value::RawValue;

use crate::formats::CallFormat;
use crate::pieces::Error;

/// A schema that has been read as a tree takes about this many times the size of its text.
const TREE_FACTOR: usize = 8;

#[derive(Clone)]
pub struct Tools {
    pub format: &'static CallFormat,
    pub choice: Choice,
    pub allows_parallel_calls: bool,
    /// By name. Of several with one name, a call may be any one's.
    pub offered: BTreeMap<String, Vec<Tool>>,
}

/// A request's `tool_choice`.
#[derive(Clone, Debug, PartialEq)]
pub enum Choice {
    Auto,
    Required,
    Named(String),
}

#[derive(Clone)]
pub struct Tool {
    parameters: Option<Box<RawValue>>,
    pub(crate) is_strict: bool,
    /// Few of a request's tools are called, so each is read only then.
    schema: OnceLock<Option<Value>>,
}

impl Tool {
    pub fn new(parameters: Option<Box<RawValue>>, is_strict: bool) -> Self {
        Self { parameters, is_strict, schema: OnceLock::new() }
    }

    pub(crate) fn schema(&self) -> Result<&Value, Error> {
        let read = || serde_json::from_str(self.text()).ok();
        self.schema.get_or_init(read).as_ref().ok_or(Error::new("a tool's schema cannot be read"))
    }

    fn text(&self) -> &str {
        self.parameters.as_deref().map_or("true", RawValue::get)
    }
}

impl Tools {
    /// Roughly, if all are called.
    pub fn bytes_held(&self) -> usize {
        let tools = self.offered.values().flatten();
        tools.map(|it| size_of::<Tool>() + TREE_FACTOR * it.text().len()).sum()
    }

    pub(crate) fn has_a_strict_one(&self) -> bool {
        self.offered.values().flatten().any(|it| it.is_strict)
    }

    pub(crate) fn named(&self, name: &str) -> &[Tool] {
        self.offered.get(name).map_or(&[], Vec::as_slice)
    }

    /// Checks that the request allows a call of that name, after so many others.
    pub(crate) fn admit(&self, name: &str, calls_before: usize) -> Result<(), Error> {
        // A client can tell a model that it has no tool of such a name.
        let is_plain = |it: char| it.is_alphanumeric() || "_-.:/".contains(it);
        if self.named(name).is_empty() && (name.is_empty() || !name.chars().all(is_plain)) {
            Err(Error::new("a call has no tool's name"))
        } else if matches!(&self.choice, Choice::Named(chosen) if chosen != name) {
            Err(Error::new(format!("it calls `{name:.64}`, and `tool_choice` names another tool")))
        } else if self.choice == Choice::Required && self.named(name).is_empty() {
            Err(Error::new(format!(
                "it calls `{name:.64}`, and `tool_choice` demands a listed tool"
            )))
        } else if calls_before > 0 && !self.allows_parallel_calls {
            Err(Error::new("it has several calls, and `parallel_tool_calls` is false"))
        } else {
            Ok(())
        }
    }
}

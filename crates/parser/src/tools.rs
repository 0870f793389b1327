//! The tools that a request offers, and what it demands of the calls.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use serde_json::value::RawValue;

use crate::formats::CallFormat;
use crate::pattern::is_plain;
use crate::pieces::Error;
use crate::schema::{Checker, Parameters, Value};

/// A schema that has been read as a tree takes about this many times the size of its text.
const TREE_FACTOR: usize = 8;

#[derive(Clone)]
pub struct Tools {
    pub format: &'static CallFormat,
    pub choice: Choice,
    pub allows_parallel_calls: bool,
    /// By name. Of several with one name, a call may be any one's.
    pub offered: BTreeMap<String, Vec<Tool>>,
    /// A plain name that is not offered is passed on, so that the client can tell its model.
    pub allows_other_names: bool,
    /// The format's first tags that have [a token](crate::Parser::push_special). A model that spells one only quotes it.
    pub opener_tokens: Vec<&'static str>,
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
    pub kind: ToolKind,
    /// Few of a request's tools are called, so each is read only then.
    schema: OnceLock<Option<Value>>,
}

/// What a tool is to its client. To a model it is a function.
#[derive(Clone, Default)]
pub struct ToolKind {
    /// Its name for the model begins with this, and two underscores.
    pub namespace: Option<String>,
    /// It takes free text, which the model writes as the argument `input`.
    pub is_custom: bool,
}

impl ToolKind {
    /// The name that its client gave it, from the one that a model sees.
    pub fn own_name<'a>(&self, name: &'a str) -> &'a str {
        &name[self.namespace.as_ref().map_or(0, |it| it.len() + "__".len())..]
    }
}

impl Tool {
    pub fn new(parameters: Option<Box<RawValue>>, is_strict: bool) -> Self {
        Self { parameters, is_strict, kind: ToolKind::default(), schema: OnceLock::new() }
    }

    pub(crate) fn schema(&self) -> Result<&Value, Error> {
        let schema = self.schema.get_or_init(|| Value::read(self.text()));
        schema.as_ref().ok_or_else(|| Error::of_the_request("a tool's schema cannot be read"))
    }

    fn text(&self) -> &str {
        self.parameters.as_deref().map_or("true", RawValue::get)
    }
}

impl Tools {
    /// The model may call any of them, or none.
    pub fn new(format: &'static CallFormat, offered: BTreeMap<String, Vec<Tool>>) -> Self {
        Self {
            format,
            choice: Choice::Auto,
            allows_parallel_calls: true,
            offered,
            allows_other_names: true,
            opener_tokens: Vec::new(),
        }
    }

    /// Roughly, if all are called.
    pub fn bytes_held(&self) -> usize {
        let tools = self.offered.values().flatten();
        tools.map(|it| size_of::<Tool>() + TREE_FACTOR * it.text().len()).sum()
    }

    /// Fails if a strict tool that may be called has a rule that no call could be checked against.
    pub fn survey(&self) -> Result<(), Error> {
        let mut checker = self.checker();
        let callable = self.offered.iter().filter(|it| self.allow(it.0, 0)).flat_map(|it| it.1);
        let mut strict = callable.filter(|it| it.is_strict);
        strict.try_for_each(|it| checker.survey(it.text()))
    }

    pub(crate) fn checker(&self) -> Checker {
        Checker::new(self.offered.values().flatten().map(|it| it.text().len()).sum())
    }

    pub(crate) fn has_a_strict_one(&self) -> bool {
        self.offered.values().flatten().any(|it| it.is_strict)
    }

    pub(crate) fn named(&self, name: &str) -> &[Tool] {
        self.offered.get(name).map_or(&[], Vec::as_slice)
    }

    /// Of each tool with that name.
    pub(crate) fn parameters(&self, name: &str) -> Result<Vec<Parameters<'_>>, Error> {
        let tools = self.named(name).iter();
        tools.map(|it| Ok(Parameters { schema: it.schema()?, is_strict: it.is_strict })).collect()
    }

    pub(crate) fn is_strict(&self, name: &str) -> bool {
        self.offered.get(name).is_some_and(|it| it.iter().all(|it| it.is_strict))
    }

    /// Whether each tool with that name lists all its arguments, and not that one.
    pub(crate) fn forbid(&self, name: &str, argument: &str) -> bool {
        let forbids = |schema: &Value| {
            schema["additionalProperties"] == Value::Bool(false)
                && schema["properties"].get(argument).or(schema.get("patternProperties")).is_none()
        };
        self.offered.get(name).is_some_and(|it| it.iter().all(|it| it.schema().is_ok_and(forbids)))
    }

    /// Whether the request allows a call of that name, after so many others.
    pub(crate) fn allow(&self, name: &str, calls_before: usize) -> bool {
        let is_offered = !self.named(name).is_empty();
        let is_wanted = match &self.choice {
            Choice::Auto => {
                is_offered
                    || (self.allows_other_names && !name.is_empty() && name.chars().all(is_plain))
            }
            Choice::Required => is_offered,
            Choice::Named(chosen) => chosen == name,
        };
        is_wanted && (calls_before == 0 || self.allows_parallel_calls)
    }
}

//! JSON as a tree, for a schema and for what is held against it.
//!
//! serde_json's own tree would refuse `1e999` and deep nesting, round a long integer, and tell `1` from `1.0`.

use std::collections::BTreeMap;
use std::ops::Index;

use serde::de::{DeserializeOwned, IgnoredAny};

use super::number::Number;
use crate::json;
use crate::pattern::WHITESPACE;

#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub(crate) enum Value {
    #[default]
    Null,
    Bool(bool),
    Number(Number),
    String(String),
    Array(Vec<Value>),
    Object(BTreeMap<String, Value>),
    /// It lies within [`json::DEPTH_MAX`] containers. No rule can be checked for it.
    TooDeep,
}

impl Value {
    /// `None` if that is no JSON, or has half of a surrogate pair.
    pub(crate) fn read(mut text: &str) -> Option<Self> {
        json::is_valid(text).then(|| take_value(&mut text, 0))?
    }

    pub(crate) fn get(&self, name: &str) -> Option<&Self> {
        self.as_object()?.get(name)
    }

    pub(super) fn as_object(&self) -> Option<&BTreeMap<String, Self>> {
        if let Self::Object(fields) = self { Some(fields) } else { None }
    }

    pub(super) fn as_str(&self) -> Option<&str> {
        if let Self::String(text) = self { Some(text) } else { None }
    }

    pub(super) fn as_number(&self) -> Option<&Number> {
        if let Self::Number(number) = self { Some(number) } else { None }
    }

    pub(super) fn is_true(&self) -> bool {
        matches!(self, Self::Bool(true))
    }

    pub(super) fn is_container(&self) -> bool {
        matches!(self, Self::Array(_) | Self::Object(_))
    }

    /// Empty unless it is an array.
    pub(super) fn items(&self) -> &[Self] {
        if let Self::Array(items) = self { items } else { &[] }
    }

    /// Empty unless it is an object.
    pub(super) fn fields(&self) -> impl Iterator<Item = (&String, &Self)> {
        self.as_object().into_iter().flatten()
    }

    /// The part that a JSON pointer names.
    pub(super) fn at(&self, pointer: &str) -> Option<&Self> {
        let mut steps = pointer.split('/');
        steps.next().filter(|it| it.is_empty())?;
        steps.try_fold(self, |outer, step| match outer {
            Self::Array(items) => items.get(step.parse::<usize>().ok()?),
            _ => outer.get(&step.replace("~1", "/").replace("~0", "~")),
        })
    }

    /// Such as `.x[1]`, if that very value is a part of this one.
    pub(super) fn path_to(&self, part: *const Self) -> Option<String> {
        if std::ptr::eq(self, part) {
            return Some(String::new());
        }
        let in_item = |(index, it): (_, &Self)| Some(format!("[{index}]{}", it.path_to(part)?));
        let in_field = |(name, it): (_, &Self)| Some(format!(".{name:.64}{}", it.path_to(part)?));
        let found = self.items().iter().enumerate().find_map(in_item);
        found.or_else(|| self.fields().find_map(in_field))
    }

    /// How many steps it takes to hash all of it, or to compare it.
    pub(super) fn steps(&self) -> usize {
        let of_field = |(name, it): (&String, &Self)| it.steps().saturating_add(name.len() / 64);
        match self {
            Self::Null | Self::Bool(_) => 1,
            Self::Number(it) => 1 + it.digits.len() / 64,
            Self::String(it) => 1 + it.len() / 64,
            Self::Array(it) => it.iter().map(Self::steps).fold(1, usize::saturating_add),
            Self::Object(it) => it.iter().map(of_field).fold(1, usize::saturating_add),
            Self::TooDeep => usize::MAX,
        }
    }
}

/// A field that is missing is null.
impl Index<&str> for Value {
    type Output = Self;

    fn index(&self, name: &str) -> &Self {
        self.get(name).unwrap_or(&Self::Null)
    }
}

/// Takes one value off the front of valid JSON.
fn take_value(rest: &mut &str, depth: usize) -> Option<Value> {
    if depth > json::DEPTH_MAX {
        return take::<IgnoredAny>(rest).map(|_| Value::TooDeep);
    }
    let (mut items, mut fields) = (Vec::new(), BTreeMap::new());
    if takes(rest, '[') {
        while !takes(rest, ']') {
            items.push(take_value(rest, depth + 1)?);
            takes(rest, ',');
        }
        Some(Value::Array(items))
    } else if takes(rest, '{') {
        while !takes(rest, '}') {
            let name = take(rest)?;
            takes(rest, ':');
            fields.insert(name, take_value(rest, depth + 1)?);
            takes(rest, ',');
        }
        Some(Value::Object(fields))
    } else if rest.starts_with('"') {
        take(rest).map(Value::String)
    } else if rest.starts_with(char::is_alphabetic) {
        take::<Option<bool>>(rest).map(|it| it.map_or(Value::Null, Value::Bool))
    } else {
        let start = *rest;
        take::<IgnoredAny>(rest)?;
        Some(Value::Number(Number::read(&start[..start.len() - rest.len()])))
    }
}

/// Takes any whitespace, and then that mark if it comes next.
fn takes(rest: &mut &str, mark: char) -> bool {
    *rest = rest.trim_start_matches(WHITESPACE);
    rest.strip_prefix(mark).map(|after| *rest = after).is_some()
}

fn take<T: DeserializeOwned>(rest: &mut &str) -> Option<T> {
    let mut values = serde_json::Deserializer::from_str(rest).into_iter();
    let value = values.next()?.ok();
    *rest = rest.get(values.byte_offset()..)?;
    value
}

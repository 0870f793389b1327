//! Reads a tool's JSON Schema: for the types of an argument, and to check a strict call or constrained content.
//!
//! A client writes the schema and can choose the answer, and a few references can stand for more
//! branches than could ever be tried. So every step is charged to the answer's [`Budget`].

mod formats;
mod readings;
mod regex;
mod types;
mod validator;

use std::collections::BTreeMap;

use percent_encoding::percent_decode_str;
use serde_json::Value;

pub use self::formats::pattern_of_format;
pub(crate) use self::readings::misread_argument;
use self::regex::Regex;
pub use self::regex::in_rusts_syntax;
pub(crate) use self::types::{Allowed, Argument, Types};
pub(crate) use self::validator::{Failure, check, check_call};

/// A step takes some tens of nanoseconds. They run on a thread that serves other clients, and again for
/// each replay, so a short answer may have only a few milliseconds of them.
const STEPS_PER_ANSWER: usize = 1 << 16;
const STEPS_PER_BYTE: usize = 16;

const DEPTH_MAX: usize = 400;

/// A walk keeps so many patterns compiled.
const REGEXES_MAX: usize = 16;

/// The steps that an answer has left.
pub(crate) struct Budget(usize);

/// The budget has run out.
pub(crate) struct TooCostly;

/// One walk through a schema.
struct Walk<'a> {
    root: &'a Value,
    budget: &'a mut Budget,
    depth: usize,
    regexes: BTreeMap<&'a str, Option<Regex>>,
    /// Such as a pattern that cannot be read. Only a grammar can have seen to it.
    has_met_unread_rule: bool,
    has_met_unheld_rule: bool,
}

impl Budget {
    pub(crate) fn new() -> Self {
        Self(STEPS_PER_ANSWER)
    }

    /// Adds what so many bytes of the answer are allowed.
    pub(crate) fn earn(&mut self, bytes: usize) {
        self.0 += STEPS_PER_BYTE * bytes;
    }

    fn spend(&mut self, steps: usize) -> Result<(), TooCostly> {
        self.0 = self.0.checked_sub(steps).ok_or(TooCostly)?;
        Ok(())
    }
}

impl<'a> Walk<'a> {
    fn new(root: &'a Value, budget: &'a mut Budget) -> Self {
        Self {
            root,
            budget,
            depth: 0,
            regexes: BTreeMap::new(),
            has_met_unread_rule: false,
            has_met_unheld_rule: false,
        }
    }

    fn spend(&mut self, steps: usize) -> Result<(), TooCostly> {
        self.budget.spend(steps)
    }

    fn descend<T, E: From<TooCostly>>(
        &mut self,
        visit: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        self.spend(if self.depth < DEPTH_MAX { 1 } else { usize::MAX })?;
        self.depth += 1;
        let result = visit(self);
        self.depth -= 1;
        result
    }

    /// What a `$ref` points at, if that is within the schema.
    fn resolve(&mut self, reference: &Value) -> Result<Option<&'a Value>, TooCostly> {
        let pointer = reference.as_str().and_then(|it| it.strip_prefix('#'));
        self.spend(pointer.map_or(0, |it| it.len() / 4))?;
        Ok(pointer.and_then(|it| self.root.pointer(&percent_decode_str(it).decode_utf8().ok()?)))
    }

    /// Whether `text` has a match. With a pattern that cannot be read, that is not known.
    fn search(&mut self, pattern: &'a str, text: &str) -> Result<Option<bool>, TooCostly> {
        self.spend(pattern.len() / 16)?;
        let mut regex = match self.regexes.remove(pattern) {
            Some(known) => known,
            None => self.spend(pattern.len()).and_then(|()| Regex::new(pattern, self.budget))?,
        };
        self.has_met_unread_rule |= regex.is_none();
        let verdict = regex.as_mut().map(|it| it.is_match(text, self.budget)).transpose();
        if self.regexes.len() < REGEXES_MAX {
            self.regexes.insert(pattern, regex);
        }
        verdict
    }
}

/// The items of a keyword that has a list.
fn items<'a>(schema: &'a Value, keyword: &str) -> &'a [Value] {
    schema[keyword].as_array().map_or(&[], Vec::as_slice)
}

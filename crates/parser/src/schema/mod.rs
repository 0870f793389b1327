//! Reads a JSON Schema: for the types of a tool's argument, and to check a strict call or constrained content.
//!
//! A check that is skipped has not passed. So `survey` refuses a request with a rule that cannot be read,
//! and every other rule is checked. That takes at most the schema's size times the answer's, and
//! mostly their sum. A client can choose both, so every step is charged to the answer's [`Checker`].

mod ecma;
mod formats;
mod lists;
mod number;
mod readings;
mod regex;
mod survey;
mod types;
mod validator;
mod value;

use std::collections::HashMap;

use percent_encoding::percent_decode_str;

pub use self::ecma::in_rusts_syntax;
pub use self::formats::pattern_of_format;
use self::lists::Lookup;
pub(crate) use self::readings::misread_argument;
use self::regex::Regex;
pub(crate) use self::types::{Allowed, Argument, Parameters, Types};
use self::validator::Verdict;
pub(crate) use self::value::Value;
use crate::pieces::Error;

/// A step takes some tens of nanoseconds. They run on a thread that serves other clients, and again for
/// each replay, so a short request with a short answer may have only a few milliseconds of them.
const STEPS_PER_ANSWER: usize = 1 << 18;
const STEPS_PER_BYTE: usize = 32;
const STEPS_PER_SCHEMA_BYTE: usize = 4;

/// A request's distinct patterns may name so many of Unicode's tables, such as `\p{L}`.
const TABLES_MAX: usize = 1024;

/// Of schemas within schemas, for a value as deep as any that is read.
const DEPTH_MAX: usize = 16 * crate::json::DEPTH_MAX;
/// A walk takes a new piece of stack when less than this is left, which is enough for the deepest value or pattern.
const STACK_BYTES_MIN: usize = 512 << 10;

/// The keywords that no grammar holds, each after the last draft that lacks it. They mean nothing there.
#[rustfmt::skip]
const LATER_KEYWORDS: [(&str, &str); 6] = [
    ("draft-04", "contains"), ("draft-06", "if"),
    ("draft-07", "dependentRequired"), ("draft-07", "dependentSchemas"),
    ("draft-07", "unevaluatedItems"), ("draft-07", "unevaluatedProperties"),
];

/// What the checks of one answer share: the steps that are left, and what is costly to read twice.
pub(crate) struct Checker {
    steps: usize,
    tables: usize,
    regexes: HashMap<String, Regex>,
    /// By the address of each list. A checker is used only while all of its schemas live.
    lookups: HashMap<usize, Lookup>,
}

/// Why a walk has no verdict.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Stop {
    #[error("it is too costly to check")]
    TooCostly,
    #[error("{0} cannot be checked")]
    Unreadable(&'static str),
}

/// One walk through a schema.
struct Walk<'a> {
    root: &'a Value,
    checker: &'a mut Checker,
    /// Such as `draft-07`, if it names one of those.
    draft: Option<&'a str>,
    depth: usize,
    /// It only looks for an argument's type. No survey has vouched for its schema, which need not hold.
    skips_unreadable: bool,
    /// By the addresses of a schema and a value, for each schema that can be reached in several ways.
    verdicts: HashMap<[*const Value; 2], Verdict<'a>>,
}

impl Checker {
    /// For schemas of so many bytes in all.
    pub(crate) fn new(bytes: usize) -> Self {
        let steps = STEPS_PER_ANSWER + STEPS_PER_SCHEMA_BYTE * bytes;
        Self { steps, tables: TABLES_MAX, regexes: HashMap::new(), lookups: HashMap::new() }
    }

    /// Adds what so many bytes of the answer are allowed.
    pub(crate) fn earn(&mut self, bytes: usize) {
        self.steps += STEPS_PER_BYTE * bytes;
    }

    fn spend(&mut self, steps: usize) -> Result<(), Stop> {
        self.steps = self.steps.checked_sub(steps).ok_or(Stop::TooCostly)?;
        Ok(())
    }

    fn read_pattern(&mut self, pattern: &str) -> Result<(), Stop> {
        self.spend(1 + pattern.len() / 32)?;
        if !self.regexes.contains_key(pattern) {
            self.spend(2 * pattern.len())?;
            let tables = self.tables.checked_sub(Regex::tables_in(pattern));
            self.tables = tables.ok_or(Stop::Unreadable("so many of Unicode's classes"))?;
            let why = "a pattern that is malformed, or has a lookaround or a back reference,";
            self.regexes.insert(pattern.into(), Regex::new(pattern).ok_or(Stop::Unreadable(why))?);
        }
        Ok(())
    }

    /// Whether `text` has a match.
    fn search(&mut self, pattern: &str, text: &str) -> Result<bool, Stop> {
        self.read_pattern(pattern)?;
        self.regexes[pattern].is_match(text, &mut self.steps)
    }
}

impl From<Stop> for Error {
    fn from(why: Stop) -> Self {
        Self::of_the_request(why.to_string())
    }
}

impl<'a> Walk<'a> {
    fn new(root: &'a Value, checker: &'a mut Checker) -> Self {
        let mut steps = root["$schema"].as_str().unwrap_or_default().split('/').take(4);
        let draft = steps.find(|it| it.starts_with("draft-"));
        Self { root, checker, draft, depth: 0, skips_unreadable: false, verdicts: HashMap::new() }
    }

    fn for_types(root: &'a Value, checker: &'a mut Checker) -> Self {
        Self { skips_unreadable: true, ..Self::new(root, checker) }
    }

    /// `otherwise` stands for a rule that cannot be read, if this walk may skip one.
    fn or_skip<T>(&self, result: Result<T, Stop>, otherwise: T) -> Result<T, Stop> {
        match result {
            Err(Stop::Unreadable(_)) if self.skips_unreadable => Ok(otherwise),
            result => result,
        }
    }

    fn spend(&mut self, steps: usize) -> Result<(), Stop> {
        self.checker.spend(steps)
    }

    fn descend<T, E: From<Stop>>(
        &mut self,
        visit: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        self.spend(if self.depth < DEPTH_MAX { 1 } else { usize::MAX })?;
        self.depth += 1;
        let result = stacker::maybe_grow(STACK_BYTES_MIN, 4 * STACK_BYTES_MIN, || visit(self));
        self.depth -= 1;
        result
    }

    /// Whether the schema's draft has that keyword.
    fn knows(&self, keyword: &str) -> bool {
        let lacks = |draft| LATER_KEYWORDS.iter().any(|it| it.1 == keyword && draft <= it.0);
        !self.draft.is_some_and(lacks)
    }

    fn rule(&self, schema: &'a Value, keyword: &str) -> Option<&'a Value> {
        schema.get(keyword).filter(|_| self.knows(keyword))
    }

    /// What a `$ref` points at, if that is within the schema.
    fn resolve(&mut self, reference: &Value) -> Result<Option<&'a Value>, Stop> {
        let pointer = reference.as_str().and_then(|it| it.strip_prefix('#'));
        self.spend(pointer.map_or(0, |it| it.len() / 4))?;
        Ok(pointer.and_then(|it| self.root.at(&percent_decode_str(it).decode_utf8().ok()?)))
    }

    fn follow(&mut self, reference: &Value) -> Result<&'a Value, Stop> {
        let why = "a reference that is no JSON pointer to a part of its own schema";
        self.resolve(reference)?.ok_or(Stop::Unreadable(why))
    }
}

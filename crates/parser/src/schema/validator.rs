//! Checks a value against its schema, as JSON Schema 2020-12 has it.
//!
//! It also reads the older drafts' lists of `items` and boolean bounds, as the engine's grammar does.

use std::collections::HashSet;
use std::{mem, ptr};

use super::number::Number;
use super::{Checker, Stop, Types, Value, Walk};

/// It takes so many steps to look for a verdict and to keep it.
const REMEMBERING_STEPS: usize = 4;

/// The first rule that a value breaks, if any.
pub(super) type Verdict<'a> = Option<Breach<'a>>;

#[derive(Clone, Copy)]
pub(super) struct Breach<'a> {
    keyword: &'a str,
    /// The part of the value that breaks it.
    part: *const Value,
}

impl Checker {
    /// What is wrong with a value, if anything. It ends the sentence "the value ...".
    pub(crate) fn check(&mut self, schema: &Value, value: &Value) -> Result<Option<String>, Stop> {
        let breach = Walk::new(schema, self).validate(schema, value)?;
        Ok(breach.map(|Breach { keyword, part }| {
            format!("breaks `{keyword}` at `${:.200}`", value.path_to(part).unwrap_or_default())
        }))
    }
}

impl<'a> Walk<'a> {
    /// For a value that is no part of one whose verdicts are remembered, and may not outlive this call.
    pub(super) fn allows(&mut self, schema: &'a Value, value: &Value) -> Result<bool, Stop> {
        let others = mem::take(&mut self.verdicts);
        let verdict = self.passes(schema, value);
        self.verdicts = others;
        verdict
    }

    fn passes(&mut self, schema: &'a Value, value: &Value) -> Result<bool, Stop> {
        Ok(self.validate(schema, value)?.is_none())
    }

    /// Finds each verdict once, however many ways lead to it.
    fn remembered(&mut self, schema: &'a Value, value: &Value) -> Result<Verdict<'a>, Stop> {
        self.spend(REMEMBERING_STEPS)?;
        let key = [schema, value].map(ptr::from_ref);
        if let Some(&verdict) = self.verdicts.get(&key) {
            return Ok(verdict);
        }
        let verdict = self.validate(schema, value)?;
        self.verdicts.insert(key, verdict);
        Ok(verdict)
    }

    fn validate(&mut self, schema: &'a Value, value: &Value) -> Result<Verdict<'a>, Stop> {
        let breach = |keyword| Some(Breach { keyword, part: value });
        self.descend(|walk| match (schema, value) {
            (Value::Bool(false), _) => Ok(breach("false")),
            (Value::TooDeep, _) | (Value::Object(_), Value::TooDeep) => Err(Stop::TooCostly),
            (_, Value::Null) if schema["nullable"].is_true() => Ok(None),
            (Value::Object(rules), _) => {
                // With another type, no other rule is reached. The survey counts on that.
                if Types::named(&schema["type"]).is_some_and(|it| !it.has(Types::of(value))) {
                    return Ok(breach("type"));
                }
                for (keyword, rule) in rules {
                    walk.spend(1)?;
                    let verdict = match keyword.as_str() {
                        keyword if !walk.knows(keyword) => Ok(None),
                        "$ref" | "$dynamicRef" if rule.as_str().is_some() => {
                            walk.follow(rule).and_then(|target| walk.remembered(target, value))
                        }
                        "allOf" => walk.first_breach(rule.items().iter().map(|it| (it, value))),
                        _ => walk
                            .holds(schema, keyword, rule, value)
                            .map(|holds| if holds { None } else { breach(keyword) }),
                    };
                    if let Some(breach) = walk.or_skip(verdict, None)? {
                        return Ok(Some(breach));
                    }
                }
                match value {
                    Value::Array(_) => walk.validate_items(schema, value),
                    Value::Object(_) => walk.validate_fields(schema, value),
                    _ => Ok(None),
                }
            }
            _ => Ok(None),
        })
    }

    fn first_breach<'v>(
        &mut self,
        pairs: impl IntoIterator<Item = (&'a Value, &'v Value)>,
    ) -> Result<Verdict<'a>, Stop> {
        let mut verdicts = pairs.into_iter().map(|(schema, value)| self.validate(schema, value));
        verdicts.find_map(Result::transpose).transpose()
    }

    fn holds(
        &mut self,
        schema: &'a Value,
        keyword: &str,
        rule: &'a Value,
        value: &Value,
    ) -> Result<bool, Stop> {
        let is_within = |size: usize| keeps_bound(keyword, rule, &size.into());
        Ok(match (keyword, value) {
            ("const", _) => self.are_equal(rule, value)?,
            ("enum", _) => {
                let listed = self.candidates(keyword, rule.items(), value)?;
                self.count(listed, 1, |walk, it| walk.are_equal(it, value))? == 1
            }
            ("anyOf" | "oneOf", _) => {
                let branches = self.candidates(keyword, rule.items(), value)?;
                let enough = if keyword == "anyOf" { 1 } else { 2 };
                self.count(branches, enough, |walk, it| walk.passes(it, value))? == 1
            }
            ("not", _) => !self.passes(rule, value)?,
            ("if", _) => {
                let branch = if self.passes(rule, value)? { "then" } else { "else" };
                self.passes(&schema[branch], value)?
            }
            ("minimum" | "maximum", Value::Number(number)) => keeps_bound(keyword, rule, number),
            ("exclusiveMinimum", Value::Number(number)) => {
                let limit = if rule.is_true() { &schema["minimum"] } else { rule };
                limit.as_number().is_none_or(|it| number > it)
            }
            ("exclusiveMaximum", Value::Number(number)) => {
                let limit = if rule.is_true() { &schema["maximum"] } else { rule };
                limit.as_number().is_none_or(|it| number < it)
            }
            ("multipleOf", Value::Number(number)) if let Some(factor) = rule.as_number() => {
                self.spend(4 + number.digits.len() / 2)?;
                Self::divides(factor, number)?
            }
            ("minLength" | "maxLength", Value::String(text)) => {
                self.spend(text.len() / 64)?;
                is_within(text.chars().count())
            }
            ("pattern", Value::String(text)) => {
                self.checker.search(rule.as_str().unwrap_or_default(), text)?
            }
            ("format", Value::String(text)) => {
                self.has_format(rule.as_str().unwrap_or_default(), text)?
            }
            ("minItems" | "maxItems", Value::Array(items)) => is_within(items.len()),
            ("uniqueItems", Value::Array(items)) if rule.is_true() && items.len() > 1 => {
                self.spend(value.steps())?;
                HashSet::<&Value>::from_iter(items).len() == items.len()
            }
            ("contains", Value::Array(items)) => {
                let count = self.count(items, usize::MAX, |walk, it| walk.passes(rule, it))?;
                (count > 0 || schema.get("minContains").is_some())
                    && ["minContains", "maxContains"]
                        .iter()
                        .all(|it| keeps_bound(it, &schema[it], &count.into()))
            }
            ("minProperties" | "maxProperties", Value::Object(fields)) => is_within(fields.len()),
            ("required", Value::Object(_)) => self.has_all(value, rule)?,
            ("dependentRequired" | "dependentSchemas" | "dependencies", Value::Object(fields)) => {
                let is_broken = |walk: &mut Self, (name, rule): (&String, &'a Value)| {
                    let is_due = fields.contains_key(name);
                    Ok(is_due && !(walk.has_all(value, rule)? && walk.passes(rule, value)?))
                };
                self.count(rule.fields(), 1, is_broken)? == 0
            }
            _ => true,
        })
    }

    fn validate_items(&mut self, schema: &'a Value, array: &Value) -> Result<Verdict<'a>, Stop> {
        let unevaluated = self.rule(schema, "unevaluatedItems");
        let parts = unevaluated.map_or(Ok(Vec::new()), |_| self.parts_that_hold(schema, array))?;
        for (index, value) in array.items().iter().enumerate() {
            let mut rule = rule_for_item(schema, index);
            let evaluates = |walk: &mut Self, &part: &&'a Value| {
                let own = part.get("unevaluatedItems").filter(|_| !ptr::eq(part, schema));
                match (rule_for_item(part, index).or(own), part.get("contains")) {
                    (None, Some(it)) => Ok(walk.remembered(it, value)?.is_none()),
                    (rule, _) => Ok(rule.is_some()),
                }
            };
            if rule.is_none() && self.count(&parts, 1, evaluates)? == 0 {
                rule = unevaluated;
            }
            if let Some(breach) = self.validate(rule.unwrap_or(&Value::Null), value)? {
                return Ok(Some(breach));
            }
        }
        Ok(None)
    }

    fn validate_fields(&mut self, schema: &'a Value, object: &Value) -> Result<Verdict<'a>, Stop> {
        let unevaluated = self.rule(schema, "unevaluatedProperties");
        let parts = unevaluated.map_or(Ok(Vec::new()), |_| self.parts_that_hold(schema, object))?;
        // A union's tag is no container, and rules most branches out before any goes deeper.
        let is_container = |it: &(_, &Value)| it.1.is_container();
        self.spend(object.fields().size_hint().0 / 8)?;
        let scalars = object.fields().filter(|it| !is_container(it));
        for (name, value) in scalars.chain(object.fields().filter(is_container)) {
            self.spend(1 + name.len() / 64)?;
            if let Some(rule) = schema.get("propertyNames")
                && !self.allows(rule, &Value::String(name.clone()))?
            {
                return Ok(Some(Breach { keyword: "propertyNames", part: value }));
            }
            let mut rules = self.rules_for(schema, name)?;
            let evaluates = |walk: &mut Self, &part: &&'a Value| {
                Ok(!ptr::eq(part, schema)
                    && (part.get("unevaluatedProperties").is_some()
                        || !walk.rules_for(part, name)?.is_empty()))
            };
            if rules.is_empty() && self.count(&parts, 1, evaluates)? == 0 {
                rules.extend(unevaluated);
            }
            if let Some(breach) = self.first_breach(rules.into_iter().map(|it| (it, value)))? {
                return Ok(Some(breach));
            }
        }
        Ok(None)
    }

    /// The schemas that an object's own keywords give to its field of that name.
    pub(super) fn rules_for(
        &mut self,
        schema: &'a Value,
        name: &str,
    ) -> Result<Vec<&'a Value>, Stop> {
        let mut rules = Vec::from_iter(schema["properties"].get(name));
        for (pattern, rule) in schema["patternProperties"].fields() {
            let is_match = self.checker.search(pattern, name);
            rules.extend(self.or_skip(is_match, true)?.then_some(rule));
        }
        rules.extend(schema.get("additionalProperties").filter(|_| rules.is_empty()));
        Ok(rules)
    }

    /// A schema, and those within it at any depth that apply to the same value and allow it.
    fn parts_that_hold(
        &mut self,
        schema: &'a Value,
        value: &Value,
    ) -> Result<Vec<&'a Value>, Stop> {
        let (mut found, mut seen, mut index) = (vec![schema], HashSet::new(), 0);
        while let Some(&schema) = found.get(index) {
            let mut parts = Vec::from_iter(schema.get("if"));
            if let Some(condition) = schema.get("if") {
                let is_met = self.remembered(condition, value)?.is_none();
                parts.extend(schema.get(if is_met { "then" } else { "else" }));
            }
            for keyword in ["$ref", "$dynamicRef"] {
                parts.extend(self.resolve(&schema[keyword])?);
            }
            parts.extend(schema["allOf"].items());
            for keyword in ["anyOf", "oneOf"] {
                parts.extend(self.candidates(keyword, schema[keyword].items(), value)?);
            }
            for (name, part) in schema["dependentSchemas"].fields() {
                self.spend(1)?;
                parts.extend(value.get(name).and(Some(part)));
            }
            for part in parts {
                if self.remembered(part, value)?.is_none() && seen.insert(ptr::from_ref(part)) {
                    found.push(part);
                }
            }
            index += 1;
        }
        Ok(found)
    }

    fn has_all(&mut self, object: &Value, names: &Value) -> Result<bool, Stop> {
        let is_missing = |walk: &mut Self, name: &Value| {
            walk.spend(name.as_str().map_or(0, |it| it.len() / 64))?;
            Ok(name.as_str().is_some_and(|it| object.get(it).is_none()))
        };
        Ok(self.count(names.items(), 1, is_missing)? == 0)
    }

    /// It counts no further than `enough`.
    fn count<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        enough: usize,
        mut counts: impl FnMut(&mut Self, T) -> Result<bool, Stop>,
    ) -> Result<usize, Stop> {
        let mut count = 0;
        for item in items {
            self.spend(1)?;
            count += usize::from(counts(self, item)?);
            if count == enough {
                break;
            }
        }
        Ok(count)
    }

    fn are_equal(&mut self, listed: &Value, value: &Value) -> Result<bool, Stop> {
        self.spend(listed.steps()).map(|()| listed == value)
    }

    pub(super) fn divides(factor: &Number, number: &Number) -> Result<bool, Stop> {
        number.is_multiple_of(factor).ok_or(Stop::Unreadable("a `multipleOf` of so many digits"))
    }
}

/// The schema that an array's own keywords give to its item at that index.
fn rule_for_item(schema: &Value, index: usize) -> Option<&Value> {
    let [first, rest] = match schema["items"] {
        Value::Array(_) => ["items", "additionalItems"],
        _ => ["prefixItems", "items"],
    };
    schema[first].items().get(index).or(schema.get(rest))
}

/// `keyword` begins with `min` or with `max`.
fn keeps_bound(keyword: &str, limit: &Value, number: &Number) -> bool {
    limit
        .as_number()
        .is_none_or(|it| if keyword.starts_with("min") { number >= it } else { number <= it })
}

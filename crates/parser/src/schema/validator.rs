//! Checks a value against its schema, as JSON Schema 2020-12 has it.
//!
//! It also reads the older drafts' lists of `items` and boolean bounds, as the engine's grammar does.
//! A `pattern` that cannot be read is left to the grammar that held the value, if one did.

use std::cmp::Ordering;
use std::collections::HashSet;

use serde_json::{Map, Number, Value};

use super::{Budget, TooCostly, Types, Walk, items};

/// A grammar does not hold the schemas within these, so it has seen to none of their patterns.
#[rustfmt::skip]
const UNHELD_KEYWORDS: [&str; 7] = [
    "not", "if", "contains", "dependencies", "dependentSchemas", "unevaluatedItems", "unevaluatedProperties",
];

/// Its text ends the sentence "the value ...".
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("breaks `{keyword}` at `${path:.200}`")]
    Broken { keyword: String, path: String },
    #[error("has a `pattern` or a `$ref` that cannot be checked, and no grammar held it")]
    NeedsGrammar,
    #[error("is too costly to check against its schema")]
    TooCostly,
}

pub(crate) fn check(
    schema: &Value,
    value: &Value,
    had_grammar: bool,
    budget: &mut Budget,
) -> Result<(), Failure> {
    let mut walk = Walk::new(schema, budget);
    let verdict = walk.validate(schema, value);
    let was_held = had_grammar && !walk.has_met_unheld_rule;
    if walk.has_met_unread_rule && !was_held { Err(Failure::NeedsGrammar) } else { verdict }
}

/// An error ends the sentence "the call ...".
pub(crate) fn check_call(
    schema: &Value,
    arguments: &str,
    had_grammar: bool,
    budget: &mut Budget,
) -> Result<(), String> {
    let value =
        serde_json::from_str(arguments).map_err(|why| format!("cannot be checked: {why}"))?;
    check(schema, &value, had_grammar, budget).map_err(|it| it.to_string())
}

impl From<TooCostly> for Failure {
    fn from(_: TooCostly) -> Self {
        Self::TooCostly
    }
}

impl Failure {
    fn within(mut self, step: impl FnOnce() -> String) -> Self {
        if let Self::Broken { path, .. } = &mut self {
            path.insert_str(0, &step());
        }
        self
    }
}

impl<'a> Walk<'a> {
    fn validate(&mut self, schema: &'a Value, value: &Value) -> Result<(), Failure> {
        let broken =
            |keyword: &str| Failure::Broken { keyword: keyword.into(), path: String::new() };
        self.descend(|walk| {
            if schema == false {
                return Err(broken("false"));
            } else if value.is_null() && schema["nullable"] == true {
                return Ok(());
            }
            for (keyword, rule) in schema.as_object().into_iter().flatten() {
                walk.spend(1)?;
                walk.has_met_unheld_rule |= UNHELD_KEYWORDS.contains(&keyword.as_str());
                if !walk.holds(schema, keyword, rule, value)? {
                    return Err(broken(keyword));
                }
            }
            match value {
                Value::Array(_) => walk.validate_items(schema, value),
                Value::Object(_) => walk.validate_fields(schema, value),
                _ => Ok(()),
            }
        })
    }

    pub(super) fn passes(&mut self, schema: &'a Value, value: &Value) -> Result<bool, TooCostly> {
        match self.validate(schema, value) {
            Ok(()) => Ok(true),
            Err(Failure::Broken { path, .. }) => self.spend(4 + path.len()).map(|()| false),
            Err(Failure::NeedsGrammar) => Ok(false),
            Err(Failure::TooCostly) => Err(TooCostly),
        }
    }

    fn holds(
        &mut self,
        schema: &'a Value,
        keyword: &str,
        rule: &'a Value,
        value: &Value,
    ) -> Result<bool, Failure> {
        let list = rule.as_array().map_or(&[][..], Vec::as_slice);
        let is_within = |size: usize| {
            let is_kept = |limit| match keyword.starts_with("min") {
                true => size as f64 >= limit,
                false => size as f64 <= limit,
            };
            rule.as_f64().is_none_or(is_kept)
        };
        Ok(match (keyword, value) {
            ("type", _) => Types::named(rule).is_none_or(|it| it.has(Types::of(value))),
            ("const", _) => self.are_equal(rule, value)?,
            ("enum", _) => {
                let mut verdicts = list.iter().map(|it| self.are_equal(it, value));
                verdicts.find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false))?
            }
            ("$ref" | "$dynamicRef", _) => match self.resolve(rule)? {
                Some(target) => self.validate(target, value).map(|()| true)?,
                None => {
                    self.has_met_unread_rule = true;
                    false
                }
            },
            ("allOf", _) => {
                list.iter().try_for_each(|it| self.validate(it, value)).map(|()| true)?
            }
            ("anyOf", _) => {
                let mut verdicts = list.iter().map(|it| self.passes(it, value));
                verdicts.find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false))?
            }
            ("oneOf", _) => self.count(list, |walk, it| Ok(walk.passes(it, value)?))? == 1,
            ("not", _) => !self.passes(rule, value)?,
            ("if", _) => {
                let branch = if self.passes(rule, value)? { "then" } else { "else" };
                self.passes(&schema[branch], value)?
            }
            ("exclusiveMinimum" | "exclusiveMaximum", Value::Number(number)) if rule == true => {
                let limit = schema[keyword["exclusive".len()..].to_lowercase()].as_number();
                limit.is_none_or(|limit| holds_for_number(keyword, limit, number))
            }
            (_, Value::Number(number)) => {
                rule.as_number().is_none_or(|limit| holds_for_number(keyword, limit, number))
            }
            ("minLength" | "maxLength", Value::String(text)) => {
                self.spend(text.len() / 64)?;
                is_within(text.chars().count())
            }
            ("pattern", Value::String(text)) => {
                self.search(rule.as_str().unwrap_or_default(), text)?.unwrap_or(true)
            }
            ("format", Value::String(text)) => {
                self.has_format(rule.as_str().unwrap_or_default(), text)?
            }
            ("minItems" | "maxItems", Value::Array(values)) => is_within(values.len()),
            ("uniqueItems", Value::Array(values)) if rule == true => {
                let mut seen = HashSet::new();
                self.count(values, |walk, it| Ok(!seen.insert(walk.canonical(it)?)))? == 0
            }
            ("contains", Value::Array(values)) => {
                let count = self.count(values, |walk, it| Ok(walk.passes(rule, it)?))? as f64;
                count >= schema["minContains"].as_f64().unwrap_or(1.0)
                    && schema["maxContains"].as_f64().is_none_or(|most| count <= most)
            }
            ("minProperties" | "maxProperties", Value::Object(fields)) => is_within(fields.len()),
            ("required", Value::Object(fields)) => self.has_all(fields, list)?,
            ("dependentRequired" | "dependentSchemas" | "dependencies", Value::Object(fields)) => {
                let is_broken = |walk: &mut Self, (name, rule): (&String, &'a Value)| match rule {
                    _ if !fields.contains_key(name) => Ok(false),
                    Value::Array(names) => Ok(!walk.has_all(fields, names)?),
                    _ => Ok(!walk.passes(rule, value)?),
                };
                self.count(rule.as_object().into_iter().flatten(), is_broken)? == 0
            }
            _ => true,
        })
    }

    fn validate_items(&mut self, schema: &'a Value, array: &Value) -> Result<(), Failure> {
        let (unevaluated, mut parts) = (schema.get("unevaluatedItems"), Vec::new());
        if unevaluated.is_some() {
            self.find_parts_that_hold(schema, array, &mut parts)?;
        }
        for (index, value) in array.as_array().into_iter().flatten().enumerate() {
            let mut rule = rule_for_item(schema, index);
            if rule.is_none() && unevaluated.is_some() {
                let contains = |walk: &mut Self, part: &'a Value| {
                    part.get("contains").map_or(Ok(false), |it| walk.passes(it, value))
                };
                let evaluates = |walk: &mut Self, part: &'a Value| {
                    let has_a_rule = rule_for_item(part, index).or(part.get("unevaluatedItems"));
                    Ok(has_a_rule.is_some() || contains(walk, part)?)
                };
                if !contains(self, schema)? && self.count(parts.iter().copied(), evaluates)? == 0 {
                    rule = unevaluated;
                }
            }
            let verdict = self.validate(rule.unwrap_or(&Value::Null), value);
            verdict.map_err(|it| it.within(|| format!("[{index}]")))?;
        }
        Ok(())
    }

    fn validate_fields(&mut self, schema: &'a Value, object: &Value) -> Result<(), Failure> {
        let (unevaluated, mut parts) = (schema.get("unevaluatedProperties"), Vec::new());
        if unevaluated.is_some() {
            self.find_parts_that_hold(schema, object, &mut parts)?;
        }
        for (name, value) in object.as_object().into_iter().flatten() {
            self.spend(1 + name.len() / 64)?;
            if let Some(rule) = schema.get("propertyNames") {
                self.validate(rule, &name.as_str().into())?;
            }
            let mut rules = self.rules_for(schema, name)?;
            let has_a_rule = |walk: &mut Self, part: &'a Value| {
                Ok(part.get("unevaluatedProperties").is_some()
                    || !walk.rules_for(part, name)?.is_empty())
            };
            if rules.is_empty() && self.count(parts.iter().copied(), has_a_rule)? == 0 {
                rules.extend(unevaluated);
            }
            let verdict = rules.into_iter().try_for_each(|it| self.validate(it, value));
            verdict.map_err(|it| it.within(|| format!(".{name:.64}")))?;
        }
        Ok(())
    }

    /// The schemas that an object's own keywords give to its field of that name.
    pub(super) fn rules_for(
        &mut self,
        schema: &'a Value,
        name: &str,
    ) -> Result<Vec<&'a Value>, TooCostly> {
        let mut rules = Vec::from_iter(schema["properties"].get(name));
        for (pattern, rule) in schema["patternProperties"].as_object().into_iter().flatten() {
            rules.extend((self.search(pattern, name)? != Some(false)).then_some(rule));
        }
        rules.extend(schema.get("additionalProperties").filter(|_| rules.is_empty()));
        Ok(rules)
    }

    /// Adds the schemas within this one, at any depth, that apply to the same value and allow it.
    fn find_parts_that_hold(
        &mut self,
        schema: &'a Value,
        value: &Value,
        found: &mut Vec<&'a Value>,
    ) -> Result<(), TooCostly> {
        let branch = if self.passes(&schema["if"], value)? { "then" } else { "else" };
        let single = [self.resolve(&schema["$ref"])?, schema.get("if"), schema.get(branch)];
        let listed = ["allOf", "anyOf", "oneOf"].into_iter().flat_map(|it| items(schema, it));
        let dependent = schema["dependentSchemas"].as_object().into_iter().flatten();
        let dependent = dependent.filter_map(|(name, it)| value.get(name).and(Some(it)));
        for part in single.into_iter().flatten().chain(listed).chain(dependent) {
            if self.passes(part, value)? {
                found.push(part);
                self.descend(|walk| walk.find_parts_that_hold(part, value, found))?;
            }
        }
        Ok(())
    }

    /// A copy in which `1.0` is `1`, so that equal values have equal hashes.
    fn canonical(&mut self, value: &Value) -> Result<Value, TooCostly> {
        self.spend(2 + value.as_str().map_or(0, |it| it.len() / 64))?;
        match value {
            Value::Number(it) if it.is_f64() && float(it) == float(it) as i64 as f64 => {
                Ok((float(it) as i64).into())
            }
            Value::Array(list) => list.iter().map(|it| self.canonical(it)).collect(),
            Value::Object(fields) => {
                self.spend(fields.keys().map(String::len).sum::<usize>() / 64)?;
                fields.iter().map(|(name, it)| Ok((name.as_str(), self.canonical(it)?))).collect()
            }
            _ => Ok(value.clone()),
        }
    }

    fn has_all(&mut self, fields: &Map<String, Value>, names: &[Value]) -> Result<bool, Failure> {
        let is_missing = |walk: &mut Self, name: &Value| {
            walk.spend(name.as_str().map_or(0, |it| it.len() / 64))?;
            Ok(name.as_str().is_some_and(|it| !fields.contains_key(it)))
        };
        Ok(self.count(names, is_missing)? == 0)
    }

    fn count<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        mut counts: impl FnMut(&mut Self, T) -> Result<bool, Failure>,
    ) -> Result<usize, Failure> {
        items.into_iter().try_fold(0, |count, item| {
            self.spend(1)?;
            Ok(count + usize::from(counts(self, item)?))
        })
    }

    /// Unlike `==`, it takes `1` and `1.0` for the same.
    fn are_equal(&mut self, one: &Value, other: &Value) -> Result<bool, TooCostly> {
        self.spend(1 + one.as_str().map_or(0, |it| it.len() / 256))?;
        let pairs: Box<dyn Iterator<Item = _>> = match (one, other) {
            (Value::Number(one), Value::Number(other)) => return Ok(order(one, other).is_eq()),
            (Value::Array(one), Value::Array(other)) if one.len() == other.len() => {
                Box::new(one.iter().zip(other.iter().map(Some)))
            }
            (Value::Object(one), Value::Object(other)) if one.len() == other.len() => {
                Box::new(one.iter().map(|(name, it)| (it, other.get(name))))
            }
            _ => return Ok(one == other),
        };
        for (one, other) in pairs {
            if !other.map_or(Ok(false), |other| self.are_equal(one, other))? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// The schema that an array's own keywords give to its item at that index.
fn rule_for_item(schema: &Value, index: usize) -> Option<&Value> {
    let [first, rest] = if schema["items"].is_array() {
        ["items", "additionalItems"]
    } else {
        ["prefixItems", "items"]
    };
    items(schema, first).get(index).or(schema.get(rest))
}

fn holds_for_number(keyword: &str, limit: &Number, number: &Number) -> bool {
    match keyword {
        "minimum" => order(number, limit).is_ge(),
        "maximum" => order(number, limit).is_le(),
        "exclusiveMinimum" => order(number, limit).is_gt(),
        "exclusiveMaximum" => order(number, limit).is_lt(),
        "multipleOf" => match (number.as_i128(), limit.as_i128()) {
            (Some(number), Some(limit)) => number.checked_rem(limit) == Some(0),
            _ => {
                // Neither 19.99 nor 0.01 is exact in binary.
                let times = float(number) / float(limit);
                (times - times.round()).abs() <= 2.0 * f64::EPSILON * times.abs()
            }
        },
        _ => true,
    }
}

/// Exact for integers of up to 64 bits.
fn order(one: &Number, other: &Number) -> Ordering {
    match (one.as_i128(), other.as_i128()) {
        (Some(one), Some(other)) => one.cmp(&other),
        _ => float(one).partial_cmp(&float(other)).expect("JSON has no NaN"),
    }
}

fn float(number: &Number) -> f64 {
    number.as_f64().expect("a number that was read fits")
}

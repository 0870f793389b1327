//! Checks a strict call against its schema, as JSON Schema 2020-12 has it.
//!
//! `format`, and a `pattern` that cannot be read, are left to the grammar that held the call.
//! `unevaluatedProperties` and `unevaluatedItems` look only at the keywords beside them.

use std::cmp::Ordering;

use serde_json::{Map, Number, Value};

use super::{Budget, TooCostly, Types, Walk, items};

enum Failure {
    Broken { keyword: String, path: String },
    TooCostly,
}

/// An error ends the sentence "the call ...".
pub(crate) fn check(schema: &Value, arguments: &str, budget: &mut Budget) -> Result<(), String> {
    let value =
        serde_json::from_str(arguments).map_err(|why| format!("cannot be checked: {why}"))?;
    match (Walk { root: schema, budget, depth: 0 }).validate(schema, &value) {
        Ok(()) => Ok(()),
        Err(Failure::Broken { keyword, path }) => {
            Err(format!("breaks `{keyword}` at `${path:.200}`"))
        }
        Err(Failure::TooCostly) => Err("is too costly to check against its schema".to_owned()),
    }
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
            }
            for (keyword, rule) in schema.as_object().into_iter().flatten() {
                walk.spend(1)?;
                if !walk.holds(schema, keyword, rule, value)? {
                    return Err(broken(keyword));
                }
            }
            match value {
                Value::Array(list) => walk.validate_items(schema, list),
                Value::Object(fields) => walk.validate_fields(schema, fields),
                _ => Ok(()),
            }
        })
    }

    fn passes(&mut self, schema: &'a Value, value: &Value) -> Result<bool, Failure> {
        match self.validate(schema, value) {
            Err(Failure::Broken { path, .. }) => Ok(self.spend(4 + path.len()).map(|()| false)?),
            result => result.map(|()| true),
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
                None => false,
            },
            ("allOf", _) => {
                list.iter().try_for_each(|it| self.validate(it, value)).map(|()| true)?
            }
            ("anyOf", _) => {
                let mut verdicts = list.iter().map(|it| self.passes(it, value));
                verdicts.find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false))?
            }
            ("oneOf", _) => self.count(list, |walk, it| walk.passes(it, value))? == 1,
            ("not", _) => !self.passes(rule, value)?,
            ("if", _) => {
                let branch = if self.passes(rule, value)? { "then" } else { "else" };
                self.passes(&schema[branch], value)?
            }
            (_, Value::Number(number)) => {
                rule.as_number().is_none_or(|limit| holds_for_number(keyword, limit, number))
            }
            ("minLength" | "maxLength", Value::String(text)) => {
                self.spend(text.len() / 64)?;
                is_within(text.chars().count())
            }
            ("pattern", Value::String(text)) => {
                self.search(rule.as_str().unwrap_or_default(), text)? != Some(false)
            }
            ("minItems" | "maxItems", Value::Array(values)) => is_within(values.len()),
            ("uniqueItems", Value::Array(values)) if rule == true => {
                let copies = |walk: &mut Self, one| {
                    Ok(walk.count(values, |walk, other| Ok(walk.are_equal(one, other)?))? > 1)
                };
                self.count(values, copies)? == 0
            }
            ("contains", Value::Array(values)) => {
                let count = self.count(values, |walk, it| walk.passes(rule, it))? as u64;
                count >= schema["minContains"].as_u64().unwrap_or(1)
                    && schema["maxContains"].as_u64().is_none_or(|most| count <= most)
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

    fn validate_items(&mut self, schema: &'a Value, values: &[Value]) -> Result<(), Failure> {
        let rest = schema.get("items").unwrap_or(&schema["unevaluatedItems"]);
        let first = items(schema, "prefixItems");
        for (index, value) in values.iter().enumerate() {
            let verdict = self.validate(first.get(index).unwrap_or(rest), value);
            verdict.map_err(|it| it.within(|| format!("[{index}]")))?;
        }
        Ok(())
    }

    fn validate_fields(
        &mut self,
        schema: &'a Value,
        fields: &Map<String, Value>,
    ) -> Result<(), Failure> {
        let others = schema.get("additionalProperties").unwrap_or(&schema["unevaluatedProperties"]);
        for (name, value) in fields {
            self.spend(name.len() / 64)?;
            if let Some(rule) = schema.get("propertyNames") {
                self.validate(rule, &name.as_str().into())?;
            }
            let mut rules = Vec::from_iter(schema["properties"].get(name));
            for (pattern, rule) in schema["patternProperties"].as_object().into_iter().flatten() {
                rules.extend((self.search(pattern, name)? != Some(false)).then_some(rule));
            }
            rules.extend(rules.is_empty().then_some(others));
            let verdict = rules.into_iter().try_for_each(|it| self.validate(it, value));
            verdict.map_err(|it| it.within(|| format!(".{name:.64}")))?;
        }
        Ok(())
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

fn holds_for_number(keyword: &str, limit: &Number, number: &Number) -> bool {
    match keyword {
        "minimum" => order(number, limit).is_ge(),
        "maximum" => order(number, limit).is_le(),
        "exclusiveMinimum" => order(number, limit).is_gt(),
        "exclusiveMaximum" => order(number, limit).is_lt(),
        "multipleOf" => match (number.as_i128(), limit.as_i128()) {
            (Some(number), Some(limit)) => number.checked_rem(limit) == Some(0),
            _ => (float(number) / float(limit)).fract() == 0.0,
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

//! Reads every rule that an answer could meet, before the answer starts.

use std::collections::HashMap;

use super::number::Number;
use super::{Checker, Stop, Types, Value, Walk};
use crate::pieces::Error;

/// The schemas that have been seen, by their addresses, and those of inner values that are yet to be.
#[derive(Default)]
struct Survey<'a> {
    is_done: HashMap<*const Value, bool>,
    inner: Vec<&'a Value>,
    /// Those under a `then` or an `else`. A loop there does not keep other values from being checked.
    conditional: Vec<&'a Value>,
    allows_loops: bool,
}

impl Checker {
    /// Fails if the schema has a rule that cannot be checked.
    pub(crate) fn survey(&mut self, schema: &str) -> Result<(), Error> {
        let schema = &Value::read(schema).ok_or(Stop::Unreadable("a schema that is no JSON"))?;
        let (mut walk, mut survey) = (Walk::new(schema, self), Survey::default());
        survey.inner.push(schema);
        while let Some(schema) = survey.inner.pop() {
            walk.survey(schema, &mut survey)?;
        }
        survey.allows_loops = true;
        while let Some(schema) = survey.inner.pop().or_else(|| survey.conditional.pop()) {
            walk.survey(schema, &mut survey)?;
        }
        Ok(())
    }
}

impl<'a> Walk<'a> {
    fn survey(&mut self, schema: &'a Value, survey: &mut Survey<'a>) -> Result<(), Stop> {
        match survey.is_done.insert(schema, true) {
            Some(is_done) if is_done || survey.allows_loops => return Ok(()),
            Some(_) => return Err(Stop::Unreadable("a `$ref` that leads back to itself")),
            None => survey.is_done.insert(schema, false),
        };
        let types = Types::named(&schema["type"]).unwrap_or(Types::ALL);
        let (has_items, has_fields) = (types.has(Types::ARRAY), types.has(Types::OBJECT));
        let mut parts = Vec::new();
        for (keyword, rule) in schema.fields() {
            match keyword.as_str() {
                keyword if !self.knows(keyword) => {}
                "$ref" | "$dynamicRef" if rule.as_str().is_some() => parts.push(self.follow(rule)?),
                "$recursiveRef" => return Err(Stop::Unreadable("`$recursiveRef`")),
                "allOf" | "anyOf" | "oneOf" => parts.extend(rule.items()),
                "not" => parts.push(rule),
                "if" => {
                    parts.push(rule);
                    survey
                        .conditional
                        .extend(["then", "else"].iter().filter_map(|it| schema.get(it)));
                }
                "dependentSchemas" | "dependencies" if has_fields => {
                    parts.extend(rule.fields().map(|it| it.1))
                }
                "pattern" if types.has(Types::STRING) => {
                    self.checker.read_pattern(rule.as_str().unwrap_or_default())?
                }
                "multipleOf" if let Some(factor) = rule.as_number() => {
                    Self::divides(factor, &Number::from(1))?;
                }
                "items" | "prefixItems" | "additionalItems" | "unevaluatedItems" | "contains"
                    if has_items =>
                {
                    survey.inner.extend(rule.items().iter().chain([rule]))
                }
                "additionalProperties" | "unevaluatedProperties" | "propertyNames"
                    if has_fields =>
                {
                    survey.inner.push(rule)
                }
                "properties" if has_fields => survey.inner.extend(rule.fields().map(|it| it.1)),
                "patternProperties" if has_fields => {
                    rule.fields().try_for_each(|it| self.checker.read_pattern(it.0))?;
                    survey.inner.extend(rule.fields().map(|it| it.1));
                }
                _ => {}
            }
        }
        parts.into_iter().try_for_each(|it| self.descend(|walk| walk.survey(it, survey)))?;
        survey.is_done.insert(schema, true);
        Ok(())
    }
}

//! Finds an argument that went out as one type, where the rest of its call shows that another was meant.

use super::{Checker, Stop, Value, Walk};

/// With any of these, one argument's type can depend on the others in a way that is not followed.
const LINKING_KEYWORDS: [&str; 6] =
    ["not", "if", "dependentSchemas", "dependencies", "enum", "const"];

/// A call's arguments as they went out, and the value that each with two readings was not given.
#[derive(Clone, Copy)]
struct Readings<'a> {
    given: &'a Value,
    others: &'a [(String, Value)],
}

/// In a call that breaks its schema, an argument whose other reading may have been meant.
pub(crate) fn misread_argument<'a>(
    schema: &Value,
    given: &Value,
    others: &'a [(String, Value)],
    checker: &mut Checker,
) -> Result<Option<&'a str>, Stop> {
    let mut walk = Walk::for_types(schema, checker);
    if walk.allows(schema, given)? {
        return Ok(None);
    }
    Ok(walk.find_misread(schema, Readings { given, others })?.map(|index| &*others[index].0))
}

impl<'a> Walk<'a> {
    /// The index of an argument that some part of `schema` allows only in its other reading.
    fn find_misread(
        &mut self,
        schema: &'a Value,
        readings: Readings,
    ) -> Result<Option<usize>, Stop> {
        if LINKING_KEYWORDS.iter().any(|it| schema.get(it).is_some()) {
            return Ok(Some(0));
        }
        for (index, (name, other)) in readings.others.iter().enumerate() {
            self.spend(1)?;
            for rule in self.rules_for(schema, name)? {
                if !self.allows(rule, &readings.given[name])? && self.allows(rule, other)? {
                    return Ok(Some(index));
                }
            }
        }
        let mut parts = Vec::from_iter(self.resolve(&schema["$ref"])?);
        parts.extend(schema["allOf"].items());
        for branches in ["anyOf", "oneOf"].map(|it| schema[it].items()) {
            let before = parts.len();
            for branch in branches {
                parts.extend(self.has_tags_of(branch, readings)?.then_some(branch));
            }
            if parts.len() == before {
                parts.extend(branches);
            }
        }
        let mut found =
            parts.into_iter().map(|it| self.descend(|walk| walk.find_misread(it, readings)));
        found.find_map(Result::transpose).transpose()
    }

    /// Whether each argument whose values a union's branch lists has one of those, in either reading.
    fn has_tags_of(&mut self, branch: &'a Value, readings: Readings) -> Result<bool, Stop> {
        let branch = self.resolve(&branch["$ref"])?.unwrap_or(branch);
        self.spend(1)?;
        for (name, rule) in branch["properties"].fields() {
            self.spend(1 + readings.others.len() / 8)?;
            let is_tag = rule.get("const").or(rule.get("enum")).is_some();
            if let Some(given) = readings.given.get(name).filter(|_| is_tag) {
                let other =
                    readings.others.iter().find(|it| it.0 == *name).map_or(given, |it| &it.1);
                if !self.allows(rule, given)? && !self.allows(rule, other)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}

//! Which types a schema allows for an argument.

use std::ops::BitOr;

use serde_json::Value;

use super::{Budget, TooCostly, Walk, items};
use crate::json;
use crate::pieces::Error;
use crate::tools::Tool;

/// A set of JSON's types.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Types(u8);

#[derive(Default)]
pub(crate) struct Allowed {
    /// `None` if the schema does not say.
    pub(crate) types: Option<Types>,
    /// Its listed strings that could be read as JSON.
    pub(crate) listed: Vec<String>,
}

impl Types {
    pub(crate) const NULL: Self = Self(1);
    pub(crate) const BOOLEAN: Self = Self(2);
    pub(crate) const INTEGER: Self = Self(4);
    pub(crate) const FRACTION: Self = Self(8);
    pub(crate) const STRING: Self = Self(16);
    pub(crate) const ARRAY: Self = Self(32);
    pub(crate) const OBJECT: Self = Self(64);
    pub(crate) const NUMBER: Self = Self(Self::INTEGER.0 | Self::FRACTION.0);
    pub(crate) const ALL: Self = Self(127);

    /// Whether it has any of those.
    pub(crate) fn has(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub(super) fn of(value: &Value) -> Self {
        match value {
            Value::Null => Self::NULL,
            Value::Bool(_) => Self::BOOLEAN,
            Value::Number(it) if it.as_f64().is_some_and(|it| it.fract() != 0.0) => Self::FRACTION,
            Value::Number(_) => Self::INTEGER,
            Value::String(_) => Self::STRING,
            Value::Array(_) => Self::ARRAY,
            Value::Object(_) => Self::OBJECT,
        }
    }

    /// Reads a schema's `type`. Tools that are not strict often have Python's names there.
    pub(super) fn named(names: &Value) -> Option<Self> {
        let one = |name: &Value| match name.as_str()? {
            "null" => Some(Self::NULL),
            "boolean" | "bool" => Some(Self::BOOLEAN),
            "integer" | "int" => Some(Self::INTEGER),
            "number" | "float" => Some(Self::NUMBER),
            "string" | "str" => Some(Self::STRING),
            "array" | "list" => Some(Self::ARRAY),
            "object" | "dict" => Some(Self::OBJECT),
            _ => None,
        };
        match names {
            Value::Array(names) => names.iter().take(8).filter_map(one).reduce(BitOr::bitor),
            name => one(name),
        }
    }
}

impl BitOr for Types {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Allowed {
    /// For the argument with that name, in a call of any of those tools.
    pub(crate) fn of(tools: &[Tool], name: &str, budget: &mut Budget) -> Result<Self, Error> {
        let mut allowed = Self::default();
        for tool in tools {
            let root = tool.schema()?;
            let mut walk = Walk { root, budget, depth: 0 };
            let too_costly = |_| Error::new("a tool's schema is too costly to read");
            let types = walk.types(root, Some(name), &mut allowed.listed).map_err(too_costly)?;
            if walk.has_longer_name(name).map_err(too_costly)? {
                return Err(Error::new(format!("a `>` may have cut the name `{name:.64}` short")));
            }
            allowed.types = either(allowed.types, types);
        }
        Ok(allowed)
    }
}

impl<'a> Walk<'a> {
    /// Whether a property's name begins so, and goes on with what would end its tag.
    fn has_longer_name(&mut self, name: &str) -> Result<bool, TooCostly> {
        let Some(properties) = self.root["properties"].as_object() else { return Ok(false) };
        self.spend(properties.len() / 4)?;
        let mut rests = properties.keys().filter_map(|it| it.strip_prefix(name));
        Ok(rests.any(|it| it.starts_with('>') || it.starts_with("\">")))
    }

    /// The types that `schema` allows, or that it allows for its property with that name.
    fn types(
        &mut self,
        schema: &'a Value,
        property: Option<&str>,
        listed: &mut Vec<String>,
    ) -> Result<Option<Types>, TooCostly> {
        self.descend(|walk| {
            let mut types = match property {
                Some(name) => walk.types_of_property(schema, name, listed)?,
                None => walk.own_types(schema, listed)?,
            };
            for part in walk.resolve(&schema["$ref"])?.into_iter().chain(items(schema, "allOf")) {
                types = both(types, walk.types(part, property, listed)?);
            }
            let mut branches = None;
            for branch in items(schema, "anyOf").iter().chain(items(schema, "oneOf")) {
                let untyped = property.is_none().then_some(Types::STRING);
                branches = either(branches, walk.types(branch, property, listed)?.or(untyped));
            }
            let is_nullable = property.is_none() && schema["nullable"] == true;
            Ok(both(types, branches).map(|it| if is_nullable { it | Types::NULL } else { it }))
        })
    }

    fn types_of_property(
        &mut self,
        schema: &'a Value,
        name: &str,
        listed: &mut Vec<String>,
    ) -> Result<Option<Types>, TooCostly> {
        if let Some(property) = schema["properties"].get(name) {
            return self.types(property, None, listed);
        }
        for (pattern, property) in schema["patternProperties"].as_object().into_iter().flatten() {
            if self.search(pattern, name)? == Some(true) {
                return self.types(property, None, listed);
            }
        }
        self.types(&schema["additionalProperties"], None, listed)
    }

    fn own_types(
        &mut self,
        schema: &Value,
        listed: &mut Vec<String>,
    ) -> Result<Option<Types>, TooCostly> {
        let mut of_values = None;
        for value in schema.get("const").into_iter().chain(items(schema, "enum")) {
            self.spend(1 + value.as_str().map_or(0, |it| it.len() / 16))?;
            listed.extend(value.as_str().filter(|it| json::is_valid(it)).map(str::to_owned));
            of_values = either(of_values, Some(Types::of(value)));
        }
        let implied = [("properties", Types::OBJECT), ("items", Types::ARRAY)];
        let implied = implied.iter().find(|it| schema.get(it.0).is_some()).map(|it| it.1);
        Ok(both(Types::named(&schema["type"]).or(implied), of_values))
    }
}

fn either(one: Option<Types>, other: Option<Types>) -> Option<Types> {
    one.into_iter().chain(other).reduce(BitOr::bitor)
}

/// If two parts of a schema contradict each other, the first counts.
fn both(one: Option<Types>, other: Option<Types>) -> Option<Types> {
    let common =
        |one: Types, other: Types| if one.has(other) { Types(one.0 & other.0) } else { one };
    one.into_iter().chain(other).reduce(common)
}

//! Which types a schema allows for an argument.

use std::ops::BitOr;

use super::{Checker, Stop, Value, Walk};
use crate::pieces::Error;

/// A set of JSON's types.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Types(u8);

#[derive(Default)]
pub(crate) struct Allowed {
    /// `None` if the schema does not say.
    pub(crate) types: Option<Types>,
    /// The strings in its `enum`s and `const`s.
    pub(crate) listed: Vec<String>,
    /// It has a `type` that is not known, which may be any.
    pub(crate) is_unknown: bool,
    /// A grammar then allows a string wherever the schema names no type.
    is_strict: bool,
}

/// A tool's schema.
pub(crate) struct Parameters<'a> {
    pub(crate) schema: &'a Value,
    pub(crate) is_strict: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Argument<'a> {
    pub(crate) name: &'a str,
    /// Those before it, as a JSON object that lacks its last brace.
    pub(crate) earlier: &'a str,
    /// The value that any of those would have with its other type.
    pub(crate) other_readings: &'a [(String, Value)],
}

impl Types {
    pub(crate) const NONE: Self = Self(0);
    pub(crate) const NULL: Self = Self(1);
    pub(crate) const BOOLEAN: Self = Self(2);
    pub(crate) const INTEGER: Self = Self(4);
    pub(crate) const FRACTION: Self = Self(8);
    /// One that no `enum` or `const` has.
    pub(crate) const UNLISTED_STRING: Self = Self(16);
    const LISTED_STRING: Self = Self(128);
    pub(crate) const ARRAY: Self = Self(32);
    pub(crate) const OBJECT: Self = Self(64);
    pub(crate) const NUMBER: Self = Self(Self::INTEGER.0 | Self::FRACTION.0);
    pub(crate) const STRING: Self = Self(Self::LISTED_STRING.0 | Self::UNLISTED_STRING.0);
    pub(crate) const ALL: Self = Self(u8::MAX);

    /// Whether it has any of those.
    pub(crate) fn has(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub(super) fn of(value: &Value) -> Self {
        match value {
            Value::Null => Self::NULL,
            Value::Bool(_) => Self::BOOLEAN,
            Value::Number(it) if !it.is_integer() => Self::FRACTION,
            Value::Number(_) => Self::INTEGER,
            Value::String(_) => Self::STRING,
            Value::Array(_) => Self::ARRAY,
            Value::Object(_) => Self::OBJECT,
            Value::TooDeep => Self::ALL,
        }
    }

    /// Reads a schema's `type`. `None` if it has none, or has a name that is not known.
    pub(super) fn named(names: &Value) -> Option<Self> {
        let names = if let Value::Array(it) = names { it } else { std::slice::from_ref(names) };
        let names = names.iter().take(8).map(|it| it.as_str().filter(|it| it.len() <= 64));
        Self::union(names.map(|it| Self::spelled(&it?.to_lowercase())))
    }

    /// Tools that are not strict often have other languages' names, such as `Optional[list[int]]`.
    fn spelled(name: &str) -> Option<Self> {
        let (name, mut depth) = (name.trim(), 0);
        let is_outer_bar = |letter| {
            depth += i32::from("[<".contains(letter)) - i32::from("]>".contains(letter));
            letter == '|' && depth == 0
        };
        if let Some((first, others)) = name.split_once(is_outer_bar) {
            return Self::union([first, others].map(Self::spelled));
        }
        let (word, rest) = name.split_at(name.find(['[', '<']).unwrap_or(name.len()));
        Some(match word {
            _ if rest.ends_with("[]") => Self::ARRAY,
            "optional" => Self::spelled(rest.get(1..)?.strip_suffix([']', '>'])?)? | Self::NULL,
            "array" | "arr" | "list" | "sequence" | "tuple" | "set" => Self::ARRAY,
            "object" | "dict" | "map" => Self::OBJECT,
            // `string[2]` may be a text of that length, or an array.
            _ if !rest.is_empty() => return None,
            "null" | "none" => Self::NULL,
            "boolean" | "bool" => Self::BOOLEAN,
            "integer" | "int" | "int32" | "int64" | "uint" | "uint32" | "uint64" | "long"
            | "short" | "unsigned" => Self::INTEGER,
            "number" | "float" | "float32" | "float64" | "double" => Self::NUMBER,
            "string" | "str" | "text" | "char" | "varchar" | "enum" => Self::STRING,
            "any" => Self::ALL,
            _ => return None,
        })
    }

    fn union(parts: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        parts.into_iter().reduce(|one, other| Some(one? | other?))?
    }
}

impl BitOr for Types {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Allowed {
    /// For an argument in a call of any of those tools.
    pub(crate) fn of(
        tools: &[Parameters],
        argument: Argument,
        checker: &mut Checker,
    ) -> Result<Self, Error> {
        let name = argument.name;
        let mut allowed = Self::default();
        for tool in tools {
            allowed.is_strict = tool.is_strict;
            let root = tool.schema;
            let mut walk = Walk::for_types(root, checker);
            let types = walk.types(root, Some(argument), &mut allowed)?;
            if walk.has_longer_name(name)? {
                return Err(Error::new(format!("a `>` may have cut the name `{name:.64}` short")));
            }
            allowed.types = either(allowed.types, types);
        }
        Ok(allowed)
    }

    /// For a value within an argument. Each step of its path is a name, and an index if it is into an array.
    pub(crate) fn at<'p>(
        tools: &[Parameters],
        path: impl Iterator<Item = (&'p str, Option<usize>)> + Clone,
        checker: &mut Checker,
    ) -> Result<Self, Error> {
        let mut allowed = Self::default();
        for tool in tools {
            allowed.is_strict = tool.is_strict;
            let root = tool.schema;
            let (mut walk, mut schemas) = (Walk::for_types(root, checker), vec![root]);
            for step in path.clone() {
                for outer in std::mem::take(&mut schemas) {
                    walk.find_inner(outer, step, &mut schemas)?;
                }
            }
            for schema in schemas {
                let types = walk.types(schema, None, &mut allowed)?;
                allowed.types = either(allowed.types, types);
            }
        }
        Ok(allowed)
    }
}

impl<'a> Walk<'a> {
    /// Adds the schemas that any part of `schema` has for a property or an item.
    fn find_inner(
        &mut self,
        schema: &'a Value,
        step @ (name, index): (&str, Option<usize>),
        found: &mut Vec<&'a Value>,
    ) -> Result<(), Stop> {
        found.extend(match index {
            Some(index) => schema["prefixItems"].items().get(index).or(schema.get("items")),
            None => schema["properties"].get(name).or(schema.get("additionalProperties")),
        });
        let parts = ["allOf", "anyOf", "oneOf"].into_iter().flat_map(|it| schema[it].items());
        let mut parts = parts.chain(self.resolve(&schema["$ref"])?);
        parts.try_for_each(|it| self.descend(|walk| walk.find_inner(it, step, found)))
    }

    /// Whether a property's name begins so, and goes on with what would end its tag.
    fn has_longer_name(&mut self, name: &str) -> Result<bool, Stop> {
        let Some(properties) = self.root["properties"].as_object() else { return Ok(false) };
        self.spend(properties.len() / 4)?;
        let mut rests = properties.keys().filter_map(|it| it.strip_prefix(name));
        Ok(rests.any(|it| it.starts_with('>') || it.starts_with("\">")))
    }

    /// The types that `schema` allows, or that it allows for that property.
    fn types(
        &mut self,
        schema: &'a Value,
        property: Option<Argument>,
        found: &mut Allowed,
    ) -> Result<Option<Types>, Error> {
        self.descend(|walk| {
            let mut types = match property {
                Some(it) => walk.types_of_property(schema, it.name, found)?,
                None => walk.own_types(schema, found)?,
            };
            let target = walk.resolve(&schema["$ref"])?;
            if types.is_none() && target.is_none() && schema["$ref"].as_str().is_some() {
                return Err(Error::new(
                    "an argument's type is behind a `$ref` that cannot be followed",
                ));
            }
            for part in target.into_iter().chain(schema["allOf"].items()) {
                types = both(types, walk.types(part, property, found)?);
            }
            let mut branches = None;
            for branch in schema["anyOf"].items().iter().chain(schema["oneOf"].items()) {
                if walk.is_ruled_out(branch, property)? {
                    continue;
                }
                let untyped = types.or(property.is_none().then_some(Types::STRING));
                branches = either(branches, walk.types(branch, property, found)?.or(untyped));
            }
            let mut types = both(types, branches);
            if types.is_none() {
                types = walk.conditional_types(schema, property, found)?;
            }
            let is_nullable = property.is_none() && schema["nullable"].is_true();
            Ok(types.map(|it| if is_nullable { it | Types::NULL } else { it }))
        })
    }

    /// Whether a branch allows nothing, or allows no reading of an earlier argument, such as a union's tag.
    fn is_ruled_out(
        &mut self,
        branch: &'a Value,
        property: Option<Argument>,
    ) -> Result<bool, Stop> {
        let branch = self.resolve(&branch["$ref"])?.unwrap_or(branch);
        if let Some(Argument { earlier, other_readings, .. }) =
            property.filter(|_| branch["properties"].as_object().is_some())
        {
            self.spend(earlier.len() / 16 + earlier.matches(',').count())?;
            let earlier = Value::read(&format!("{earlier}}}")).unwrap_or_default();
            for (name, value) in earlier.fields() {
                let schema = &branch["properties"][name];
                if self.allows(schema, value)? {
                    continue;
                }
                self.spend(other_readings.len() / 4)?;
                match other_readings.iter().find(|it| it.0 == *name) {
                    Some((_, other)) if self.allows(schema, other)? => {}
                    _ => return Ok(true),
                }
            }
        }
        let not = &branch["not"];
        let is_void = not.is_true() || not.as_object().is_some_and(|it| it.is_empty());
        Ok(is_void || *branch == Value::Bool(false))
    }

    /// The types under keywords that hold only for some values, and a string in case none of them holds.
    fn conditional_types(
        &mut self,
        schema: &'a Value,
        property: Option<Argument>,
        found: &mut Allowed,
    ) -> Result<Option<Types>, Error> {
        let dependent = ["dependentSchemas", "dependencies"].map(|it| schema[it].as_object());
        let is_unmet = self.is_ruled_out(&schema["if"], property)?;
        let then = schema.get("then").filter(|_| !is_unmet);
        let parts = then.into_iter().chain(schema.get("else"));
        let parts = parts.chain(dependent.into_iter().flatten().flat_map(|it| it.values()));
        let rest = schema.get("unevaluatedProperties").filter(|_| property.is_some());
        let mut types = None;
        for (part, property) in parts.map(|it| (it, property)).chain(rest.map(|it| (it, None))) {
            types = either(types, self.types(part, property, found)?);
        }
        Ok(types.map(|it| it | Types::STRING))
    }

    fn types_of_property(
        &mut self,
        schema: &'a Value,
        name: &str,
        found: &mut Allowed,
    ) -> Result<Option<Types>, Error> {
        if let Some(property) = schema["properties"].get(name) {
            return self.types(property, None, found);
        }
        for (pattern, property) in schema["patternProperties"].fields() {
            let is_match = self.checker.search(pattern, name);
            if self.or_skip(is_match, false)? {
                return self.types(property, None, found);
            }
        }
        let mut of_values = None;
        for object in schema.get("const").into_iter().chain(schema["enum"].items()) {
            self.spend(1)?;
            of_values = either(of_values, self.list(object.get(name), found)?);
        }
        Ok(of_values.or(self.types(&schema["additionalProperties"], None, found)?))
    }

    /// Notes values that a schema lists, and returns their types.
    fn list<'v>(
        &mut self,
        values: impl IntoIterator<Item = &'v Value>,
        found: &mut Allowed,
    ) -> Result<Option<Types>, Stop> {
        let mut types = None;
        for value in values {
            self.spend(1 + value.as_str().map_or(0, |it| it.len() / 16))?;
            found.listed.extend(value.as_str().map(str::to_owned));
            let kind =
                if value.as_str().is_some() { Types::LISTED_STRING } else { Types::of(value) };
            types = either(types, Some(kind));
        }
        Ok(types)
    }

    fn own_types(&mut self, schema: &Value, found: &mut Allowed) -> Result<Option<Types>, Stop> {
        let listed = schema.get("const").into_iter().chain(schema["enum"].items());
        let of_values = self.list(listed, found)?;
        let has = |keywords: &[&str]| keywords.iter().any(|it| schema.get(it).is_some());
        let is_map = found.is_strict && has(&["patternProperties", "propertyNames"]);
        let implied = if is_map || has(&["properties", "additionalProperties"]) {
            Some(Types::OBJECT)
        } else {
            has(&["items", "prefixItems"]).then_some(Types::ARRAY)
        };
        let implied =
            implied.map(|it| if found.is_strict { it | Types::LISTED_STRING } else { it });
        let own = Types::named(&schema["type"]).or(implied);
        if own.or(of_values).is_none() && schema["type"] != Value::Null {
            found.is_unknown = true;
            return Ok(Some(Types::ALL));
        }
        // An optional `enum` often has `null` only in its `type`.
        let null = own.filter(|it| it.has(Types::NULL)).and(Some(Types::NULL));
        Ok(either(both(own, of_values), null))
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

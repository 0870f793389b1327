//! What a client demands of an answer's content. The engine's grammar is only a translation of it, so
//! the content is checked here before it succeeds.

use std::sync::Arc;

use serde_json::{Value, json};

use crate::json;
use crate::pieces::Error;
use crate::schema::{self, Budget, Failure};

#[derive(Clone, Debug, PartialEq)]
pub enum Constraint {
    /// The text of a JSON Schema.
    Schema(Arc<str>),
    /// It must match all of the content.
    Regex(Arc<str>),
    Choice(Arc<[String]>),
    /// A `grammar` or a structural tag, which only the engine can read.
    Grammar,
}

impl Constraint {
    pub fn bytes_held(&self) -> usize {
        match self {
            Self::Schema(text) | Self::Regex(text) => text.len(),
            Self::Choice(texts) => texts.iter().map(|it| size_of::<String>() + it.len()).sum(),
            Self::Grammar => 0,
        }
    }

    /// What cannot be checked here is left to the engine, if that has held the content from its start to its end.
    pub(crate) fn check(&self, content: &str, was_held: bool) -> Result<(), Error> {
        let unchecked = || match was_held {
            true => Ok(()),
            false => Err(Error::new("its content cannot be checked against its constraint")),
        };
        let (schema, value) = match self {
            Self::Schema(_) if !json::is_valid(content) => {
                return Err(Error::new("its content is not whole JSON"));
            }
            Self::Schema(schema) => match (schema.parse::<Value>(), content.parse()) {
                (Ok(schema), Ok(value)) => (schema, value),
                // Such as a number that is too large, or deep nesting.
                (Ok(Value::Object(rules)), _) if rules.keys().all(|it| it == "type") => {
                    return unchecked();
                }
                _ => return Err(Error::new("its content cannot be checked against its schema")),
            },
            Self::Regex(regex) => (json!({"pattern": format!("^(?:{regex})$")}), content.into()),
            Self::Choice(texts) => (json!({"enum": **texts}), content.into()),
            Self::Grammar => return unchecked(),
        };
        let mut budget = Budget::new();
        budget.earn(content.len());
        match schema::check(&schema, &value, was_held, &mut budget) {
            Ok(()) => Ok(()),
            // A schema's grammar leaves some rules to this check.
            Err(Failure::TooCostly) if !matches!(self, Self::Schema(_)) => unchecked(),
            Err(why) => Err(Error::new(format!("its content {why}"))),
        }
    }
}

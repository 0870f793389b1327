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
}

impl Constraint {
    pub fn bytes_held(&self) -> usize {
        match self {
            Self::Schema(text) | Self::Regex(text) => text.len(),
            Self::Choice(texts) => texts.iter().map(|it| size_of::<String>() + it.len()).sum(),
        }
    }

    /// What is too large or too costly to check here is left to the grammar.
    pub(crate) fn check(&self, content: &str) -> Result<(), Error> {
        let (schema, value) = match self {
            Self::Schema(_) if !json::is_valid(content) => {
                return Err(Error::new("its content is not whole JSON"));
            }
            Self::Schema(schema) => match (schema.parse::<Value>(), content.parse()) {
                (Ok(schema), Ok(value)) => (schema, value),
                _ => return Ok(()),
            },
            Self::Regex(regex) => (json!({"pattern": format!("^(?:{regex})$")}), content.into()),
            Self::Choice(texts) => (json!({"enum": **texts}), content.into()),
        };
        let mut budget = Budget::new();
        budget.earn(content.len());
        match schema::check(&schema, &value, &mut budget) {
            Ok(()) | Err(Failure::TooCostly) => Ok(()),
            Err(why) => Err(Error::new(format!("its content {why}"))),
        }
    }
}

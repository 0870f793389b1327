//! What a client demands of an answer's content. The engine's grammar is only a translation of it, so
//! the content is checked here before it succeeds.

use std::sync::Arc;

use serde_json::json;

use crate::pieces::Error;
use crate::schema::{Checker, Value};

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

    /// Fails if it has a rule that no content could be checked against.
    pub fn survey(&self) -> Result<(), Error> {
        self.as_schema().map_or(Ok(()), |it| Checker::new(it.len()).survey(&it))
    }

    pub(crate) fn check(&self, content: &str) -> Result<(), Error> {
        let schema = self.as_schema().ok_or(Error::new("only a whole text keeps to a grammar"))?;
        let value = match self {
            Self::Schema(_) => Value::read(content),
            _ => Some(Value::String(content.into())),
        };
        let value = value.ok_or(Error::new("its content is not whole JSON"))?;
        let mut checker = Checker::new(schema.len());
        checker.earn(content.len());
        let schema = Value::read(&schema).ok_or(Error::of_the_request("its schema is no JSON"))?;
        let fault = checker.check(&schema, &value)?;
        fault.map_or(Ok(()), |it| Err(Error::new(format!("its content {it}"))))
    }

    fn as_schema(&self) -> Option<Arc<str>> {
        match self {
            Self::Schema(schema) => Some(schema.clone()),
            Self::Regex(it) => Some(json!({"pattern": format!("^(?:{it})$")}).to_string().into()),
            Self::Choice(texts) => Some(json!({"enum": **texts}).to_string().into()),
            Self::Grammar => None,
        }
    }
}

//! OpenAI's API in front of a gateway, over HTTP/1.1 and HTTP/2 on one port.
//!
//! The `server` gives each connection to a thread, within its `limits`. `http` reads its requests,
//! `routes` answers them, and a `dialect` turns a body into tokens and an answer's text into JSON.
//! All that it knows of the model is a name and a [`Tokenizer`].

mod answer;
mod body;
mod content;
mod detokenizer;
mod dialect;
mod error;
mod headers;
mod http;
mod keys;
mod limits;
pub mod otlp;
mod parsers;
mod routes;
mod server;
mod socket;

use std::sync::Arc;

use baton_protocol::Tokenizer;

pub use self::dialect::{Ask, DIALECTS, Dialect};
pub use self::error::status;
pub use self::http::Tls;
pub use self::keys::ApiKeys;
pub use self::server::{Server, Settings};

/// The model, as clients know it.
pub struct Model {
    name: String,
    /// With its quotes.
    name_as_json: String,
    tokenizer: Arc<dyn Tokenizer>,
}

impl Model {
    pub fn new(name: &str, tokenizer: Arc<dyn Tokenizer>) -> Self {
        let name_as_json = serde_json::Value::from(name).to_string();
        Self { name: name.into(), name_as_json, tokenizer }
    }
}

//! What differs between the routes that generate text: the JSON that comes in, and the JSON that goes out.

mod chat;
mod chat_body;

use std::io::{Cursor, Write};
use std::time::{SystemTime, UNIX_EPOCH};

use baton_gateway::{Code, Ending, Error, EventId};
use baton_protocol::{RequestName, Sampling, TokenId};

pub use self::chat::ChatCompletions;
use crate::{Model, error};

pub trait Dialect: Sync {
    fn parse(&self, model: &Model, body: &[u8]) -> Result<Ask, Error>;

    /// Writes the next of the answer's text. `id` is the place just after it.
    fn text(
        &self,
        model: &Model,
        envelope: &Envelope,
        id: EventId,
        text: &str,
        bytes: &mut Vec<u8>,
    );

    /// Writes all that follows the text.
    fn ending(&self, model: &Model, envelope: &Envelope, ending: &Ending, bytes: &mut Vec<u8>);

    /// Writes a stream's last event. Without the `event:` line, some load generators count it as a success.
    fn failure(&self, error: &Error, bytes: &mut Vec<u8>) {
        _ = write!(bytes, "event: error\ndata: {}\n\n", error::to_json(error));
    }
}

/// What a body asks for.
#[derive(Debug)]
pub struct Ask {
    pub prompt: Vec<TokenId>,
    pub cache_salt: String,
    pub max_tokens: u32,
    pub sampling: Sampling,
    pub stream: bool,
    pub include_usage: bool,
}

/// What surrounds an answer's text. It has no pointers, so that rendering a token misses no cache.
pub struct Envelope {
    /// In hex.
    name: [u8; 2 * size_of::<RequestName>()],
    created: u32,
    include_usage: bool,
    pub(crate) framing: Framing,
    /// Some text has been written.
    pub(crate) has_begun: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Framing {
    /// One JSON object.
    Whole,
    /// Events with `id:` lines.
    IdLines,
    /// Events with `event_id` in their JSON. vLLM's and SGLang's benchmarks take an `id:` line for JSON.
    IdFields,
}

impl Envelope {
    pub(crate) fn new(name: RequestName, framing: Framing, include_usage: bool) -> Self {
        let digit = |index: usize| name.0[index / 2] >> (4 - 4 * (index % 2)) & 15;
        let name = std::array::from_fn(|index| b"0123456789abcdef"[usize::from(digit(index))]);
        let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self {
            name,
            created: since_epoch.as_secs() as u32,
            include_usage,
            framing,
            has_begun: false,
        }
    }
}

/// Writes `text` as it goes between a JSON string's quotes.
fn escape(text: &str, bytes: &mut Vec<u8>) {
    if text.bytes().all(|byte| byte >= b' ' && byte != b'"' && byte != b'\\') {
        return bytes.extend_from_slice(text.as_bytes());
    }
    let quoted = serde_json::to_vec(text).expect("any string is JSON");
    bytes.extend_from_slice(&quoted[1..quoted.len() - 1]);
}

/// A body may leave the model out.
pub(crate) fn check_model(model: &Model, asked_for: Option<&str>) -> Result<(), Error> {
    if asked_for.is_some_and(|name| name != model.name) {
        return Err(Code::ModelNotFound.saying(format!("The only model is `{}`.", model.name)));
    }
    Ok(())
}

/// `field` is where the body gave `max_tokens`.
fn check_length(
    model: &Model,
    prompt_tokens: usize,
    field: &'static str,
    max_tokens: u64,
) -> Result<u32, Error> {
    let context = model.tokenizer.context_tokens_max();
    if !(1..=context.saturating_sub(prompt_tokens) as u64).contains(&max_tokens) {
        let message = format!(
            "`{field}` is {max_tokens}. It must be at least 1, and with the prompt's {prompt_tokens} tokens at most {context}."
        );
        return Err(Error::invalid(Some(field), message));
    }
    Ok(max_tokens as u32)
}

/// The error may quote megabytes of the body, so only its start is copied.
fn malformed(expected: &str, error: serde_json::Error) -> Error {
    let mut start = Cursor::new([0; 300]);
    _ = write!(start, "{error}");
    let start = String::from_utf8_lossy(&start.get_ref()[..start.position() as usize]);
    Error::invalid(None, format!("The body is not {expected}: {start}."))
}

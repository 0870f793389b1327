//! Answers as JSON and as server-sent events.
//!
//! Words are letters and request IDs are checked, so nothing here needs escaping.

use std::time::{SystemTime, UNIX_EPOCH};

use baton_model::Word;

use crate::{Cursor, Ending, Error};

pub(super) struct Renderer {
    /// What every event has in common, up to its `choices`.
    head: Box<str>,
    include_usage: bool,
    has_sent_role: bool,
}

impl Renderer {
    pub(super) fn new(request_id: &str, include_usage: bool) -> Self {
        let head = format!("data: {}", head(request_id, "chat.completion.chunk")).into();
        Self { head, include_usage, has_sent_role: false }
    }

    /// One event with all of `words`. `cursor` is past them.
    pub(super) fn words(&mut self, words: &[Word], cursor: &Cursor, bytes: &mut Vec<u8>) {
        bytes.reserve(self.head.len() + 128 + 7 * words.len());
        bytes.extend_from_slice(b"id: ");
        cursor.id().write(bytes);
        bytes.push(b'\n');
        bytes.extend_from_slice(self.head.as_bytes());
        bytes.extend_from_slice(br#"[{"index":0,"delta":{"#);
        if !std::mem::replace(&mut self.has_sent_role, true) {
            bytes.extend_from_slice(br#""role":"assistant","#);
        }
        bytes.extend_from_slice(br#""content":""#);
        words.iter().for_each(|word| bytes.extend_from_slice(&word.text()));
        bytes.extend_from_slice(b"\"},\"finish_reason\":null}]}\n\n");
    }

    pub(super) fn ending(&self, ending: &Ending, bytes: &mut Vec<u8>) {
        let (head, finish) = (&self.head, ending.finish.as_str());
        let role = if self.has_sent_role { "" } else { r#""role":"assistant""# };
        let mut text =
            format!(r#"{head}[{{"index":0,"delta":{{{role}}},"finish_reason":"{finish}"}}]}}"#);
        if self.include_usage {
            text += &format!("\n\n{head}[],{}}}", usage(ending));
        }
        bytes.extend_from_slice(text.as_bytes());
        bytes.extend_from_slice(b"\n\ndata: [DONE]\n\n");
    }
}

/// Without the `event:` line, some load generators count this as a success.
pub(super) fn failure(error: &Error, bytes: &mut Vec<u8>) {
    bytes.extend_from_slice(format!("event: error\ndata: {}\n\n", error.to_json()).as_bytes());
}

/// An answer that was not streamed.
pub(super) fn completion(request_id: &str, words: &[Word], ending: &Ending) -> Vec<u8> {
    let mut bytes = head(request_id, "chat.completion").into_bytes();
    bytes.extend_from_slice(br#"[{"index":0,"message":{"role":"assistant","content":""#);
    words.iter().for_each(|word| bytes.extend_from_slice(&word.text()));
    let (finish, usage) = (ending.finish.as_str(), usage(ending));
    bytes.extend_from_slice(format!(r#""}},"finish_reason":"{finish}"}}],{usage}}}"#).as_bytes());
    bytes
}

fn head(request_id: &str, object: &str) -> String {
    let created = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let model = baton_model::NAME;
    format!(
        r#"{{"id":"{request_id}","object":"{object}","created":{created},"model":"{model}","choices":"#
    )
}

fn usage(&Ending { prompt_tokens, completion_tokens, cached_tokens, .. }: &Ending) -> String {
    let total_tokens = prompt_tokens + completion_tokens;
    format!(
        r#""usage":{{"prompt_tokens":{prompt_tokens},"completion_tokens":{completion_tokens},"total_tokens":{total_tokens},"prompt_tokens_details":{{"cached_tokens":{cached_tokens}}}}}"#
    )
}

//! Answers as JSON and as server-sent events. Words are letters, so nothing needs escaping.

use std::fmt::Write;
use std::time::{SystemTime, UNIX_EPOCH};

use baton_model::Word;
use baton_protocol::{RequestName, TokenId};
use bytes::{Bytes, BytesMut};

use crate::{Cursor, Ending, Error};

/// The longest that an event with one word can be.
pub(super) const WORD_EVENT_BYTES_MAX: usize = 255;

pub(super) const fn words_within(event_bytes: usize) -> usize {
    1 + event_bytes.saturating_sub(WORD_EVENT_BYTES_MAX) / 7
}

/// Small enough to share a cache line with the rest of a stream's state.
#[derive(Clone, Copy)]
pub(super) struct Renderer {
    name: RequestName,
    created: u32,
    include_usage: bool,
    has_sent_role: bool,
}

impl Renderer {
    pub(super) fn new(name: RequestName, include_usage: bool) -> Self {
        let created =
            SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as u32;
        Self { name, created, include_usage, has_sent_role: false }
    }

    /// One event with all of `words`. It moves `cursor` past them.
    pub(super) fn words(&mut self, words: &[TokenId], cursor: &mut Cursor, bytes: &mut BytesMut) {
        cursor.advance(words);
        bytes.reserve(WORD_EVENT_BYTES_MAX + 7 * words.len());
        bytes.extend_from_slice(b"id: ");
        cursor.id().write(bytes);
        bytes.extend_from_slice(b"\n");
        self.delta(bytes);
        if !std::mem::replace(&mut self.has_sent_role, true) {
            bytes.extend_from_slice(br#""role":"assistant","#);
        }
        content(words, bytes);
        bytes.extend_from_slice(b"},\"finish_reason\":null}]}\n\n");
    }

    pub(super) fn ending(&self, ending: &Ending, bytes: &mut BytesMut) {
        bytes.reserve(512);
        self.delta(bytes);
        let role = if self.has_sent_role { "" } else { r#""role":"assistant""# };
        _ = write!(bytes, "{role}}},\"finish_reason\":\"{}\"}}]}}\n\n", ending.finish.as_str());
        if self.include_usage {
            self.chunk(bytes);
            bytes.extend_from_slice(b"]");
            usage(ending, bytes);
            bytes.extend_from_slice(b"\n\n");
        }
        bytes.extend_from_slice(b"data: [DONE]\n\n");
    }

    /// An answer that was not streamed.
    pub(super) fn completion(&self, words: &[TokenId], ending: &Ending) -> Bytes {
        let mut bytes = BytesMut::new();
        self.head(b"chat.completion", &mut bytes);
        bytes.extend_from_slice(br#"{"index":0,"message":{"role":"assistant","#);
        content(words, &mut bytes);
        _ = write!(bytes, r#"}},"finish_reason":"{}"}}]"#, ending.finish.as_str());
        usage(ending, &mut bytes);
        bytes.freeze()
    }

    fn delta(&self, bytes: &mut BytesMut) {
        self.chunk(bytes);
        bytes.extend_from_slice(br#"{"index":0,"delta":{"#);
    }

    fn chunk(&self, bytes: &mut BytesMut) {
        bytes.extend_from_slice(b"data: ");
        self.head(b"chat.completion.chunk", bytes);
    }

    /// Everything up to the first of the choices.
    fn head(&self, object: &[u8], bytes: &mut BytesMut) {
        bytes.extend_from_slice(br#"{"id":""#);
        bytes.extend_from_slice(RequestName::PREFIX.as_bytes());
        for &part in self.name.0.as_chunks().0 {
            bytes.extend_from_slice(&hex(u32::from_be_bytes(part).into())[8..]);
        }
        bytes.extend_from_slice(br#"","object":""#);
        bytes.extend_from_slice(object);
        bytes.extend_from_slice(br#"","created":"#);
        bytes.extend_from_slice(itoa::Buffer::new().format(self.created).as_bytes());
        bytes.extend_from_slice(br#","model":""#);
        bytes.extend_from_slice(baton_model::NAME.as_bytes());
        bytes.extend_from_slice(br#"","choices":["#);
    }
}

/// Without the `event:` line, some load generators count this as a success.
pub(super) fn failure(error: &Error, bytes: &mut BytesMut) {
    _ = write!(bytes, "event: error\ndata: {}\n\n", error.to_json());
}

pub(super) fn hex(number: u64) -> [u8; 16] {
    std::array::from_fn(|index| b"0123456789abcdef"[(number >> (60 - 4 * index)) as usize & 15])
}

fn content(words: &[TokenId], bytes: &mut BytesMut) {
    bytes.extend_from_slice(br#""content":""#);
    let words = words.iter().filter_map(|&token| Word::with_id(token));
    words.for_each(|word| bytes.extend_from_slice(&word.text()));
    bytes.extend_from_slice(b"\"");
}

/// The last field, and the closing brace.
fn usage(
    &Ending { prompt_tokens, completion_tokens, cached_tokens, .. }: &Ending,
    bytes: &mut BytesMut,
) {
    let total_tokens = prompt_tokens + completion_tokens;
    _ = write!(
        bytes,
        r#","usage":{{"prompt_tokens":{prompt_tokens},"completion_tokens":{completion_tokens},"total_tokens":{total_tokens},"prompt_tokens_details":{{"cached_tokens":{cached_tokens}}}}}}}"#
    );
}

#[cfg(test)]
mod tests {
    use baton_model::{CONTEXT_TOKENS_MAX, Sample};
    use baton_protocol::{BodyDigest, RequestKey};

    use super::*;

    #[test]
    fn one_words_event_is_never_longer_than_promised() {
        let (key, word) = (RequestKey([0; 16]), Sample::new(0, 0).word.id());
        let mut renderer =
            Renderer { created: u32::MAX, ..Renderer::new(RequestName::of("id"), true) };
        let (mut cursor, mut bytes) = (Cursor::start(key, BodyDigest::of(b"")), BytesMut::new());
        cursor.advance(&vec![word; CONTEXT_TOKENS_MAX]);
        renderer.words(&[word], &mut cursor, &mut bytes);
        assert!(bytes.len() <= WORD_EVENT_BYTES_MAX, "{}", bytes.len());
    }
}

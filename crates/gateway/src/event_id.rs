//! Event ids that any gateway can check with no stored state.
//!
//! An id is a count of tokens, a digest of those tokens, and a check that ties both to the request.
//! The check turns away another request's id at once. The digest is compared when the tokens are
//! at hand, which may mean generating them again.

use std::{fmt, str::FromStr};

use baton_model::{Word, mix};
use baton_protocol::{BodyDigest, RequestKey};
use bytes::BytesMut;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EventId {
    pub tokens: u32,
    digest: u32,
    check: u32,
}

/// A place in an answer.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    request: u64,
    tokens: u32,
    digest: u64,
}

impl Cursor {
    pub(crate) fn start(key: RequestKey, body: BodyDigest) -> Self {
        let [key, body] = [key.0, body.0].map(|bytes| u128::from_le_bytes(bytes) as u64);
        let request = mix(mix(key) ^ body);
        Self { request, tokens: 0, digest: request }
    }

    pub fn advance(&mut self, words: &[Word]) {
        self.tokens += words.len() as u32;
        for word in words {
            self.digest = mix(self.digest.wrapping_add(word.bits().into()));
        }
    }

    pub fn id(&self) -> EventId {
        self.id_of(self.tokens, self.digest as u32)
    }

    /// Whether `id` was made for this request.
    pub(crate) fn recognises(&self, id: EventId) -> bool {
        self.id_of(id.tokens, id.digest) == id
    }

    fn id_of(&self, tokens: u32, digest: u32) -> EventId {
        let check = mix(self.request ^ (u64::from(tokens) << 32 | u64::from(digest))) as u32;
        EventId { tokens, digest, check }
    }
}

impl EventId {
    /// As `Display`, which is too slow to run for every token.
    pub(crate) fn write(self, bytes: &mut BytesMut) {
        bytes.extend_from_slice(itoa::Buffer::new().format(self.tokens).as_bytes());
        bytes.extend_from_slice(b"-");
        bytes.extend_from_slice(&hex(u64::from(self.digest) << 32 | u64::from(self.check)));
    }
}

pub(crate) fn hex(number: u64) -> [u8; 16] {
    std::array::from_fn(|index| b"0123456789abcdef"[(number >> (60 - 4 * index)) as usize & 15])
}

impl fmt::Display for EventId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:08x}{:08x}", self.tokens, self.digest, self.check)
    }
}

impl FromStr for EventId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (tokens, tag) = text.split_once('-').ok_or(())?;
        let tag = u64::from_str_radix(tag, 16).map_err(drop)?;
        let id = Self {
            tokens: tokens.parse().map_err(drop)?,
            digest: (tag >> 32) as u32,
            check: tag as u32,
        };
        (id.to_string() == text).then_some(id).ok_or(())
    }
}

//! Event ids that any gateway can check with no stored state.
//!
//! An id is a count of tokens, a digest of those tokens, and a check that ties them to the request.
//! The check turns away another request's id at once. The digest is compared when the tokens are at
//! hand, so two different answers can never be spliced.

use std::{fmt, str::FromStr};

use baton_protocol::{BodyDigest, Class, RequestKey, TokenId};
use baton_usage::Origin;
use smallvec::{SmallVec, smallvec};

use crate::hash::mix;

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
    pub(crate) origin: Origin,
    pub(crate) max_tokens: u32,
}

impl Cursor {
    pub fn start(key: RequestKey, body: BodyDigest) -> Self {
        let [key, body] = [key.0, body.0].map(|bytes| u128::from_le_bytes(bytes) as u64);
        let request = mix(mix(key) ^ body);
        let origin = Origin { answer: 0, cached_tokens: 0, class: Class::Interactive.as_str() };
        Self { request, tokens: 0, digest: request, origin, max_tokens: 0 }
    }

    /// How many tokens come before it.
    pub fn place(&self) -> u32 {
        self.tokens
    }

    /// How its answer began, which is the same on every connection.
    pub fn origin(&self) -> Origin {
        self.origin
    }

    /// The class that its answer is served and billed in.
    pub fn class(&self) -> Class {
        if self.origin.class == Class::Batch.as_str() { Class::Batch } else { Class::Interactive }
    }

    /// The limit that its answer began with.
    pub fn max_tokens(&self) -> u32 {
        self.max_tokens
    }

    pub fn advance(&mut self, tokens: &[TokenId]) {
        self.tokens += tokens.len() as u32;
        for token in tokens {
            self.digest = mix(self.digest.wrapping_add(token.0.into()));
        }
    }

    pub fn id(&self) -> EventId {
        self.id_of(self.tokens, self.digest as u32)
    }

    /// Whether `id` was made for this request.
    pub(crate) fn recognises(&self, id: EventId) -> bool {
        self.id_of(id.tokens, id.digest).check == id.check
    }

    /// Whether `id` was made at this place in this very answer.
    pub(crate) fn is_at(&self, id: EventId) -> bool {
        (self.tokens, self.digest as u32) == (id.tokens, id.digest)
    }

    fn id_of(&self, tokens: u32, digest: u32) -> EventId {
        let check = mix(self.request ^ (u64::from(tokens) << 32 | u64::from(digest)));
        EventId { tokens, digest, check: check as u32 }
    }
}

/// Places along one answer, so that a resume far into it costs no more than one near its start.
pub(crate) struct Checkpoints(SmallVec<[Cursor; 1]>);

impl Checkpoints {
    const SPACING_TOKENS: usize = 4096;

    pub(crate) fn new(key: RequestKey, body: BodyDigest) -> Self {
        Self(smallvec![Cursor::start(key, body)])
    }

    /// The place after `tokens`, which are the answer's first.
    pub(crate) fn cursor_after(&mut self, tokens: &[TokenId]) -> Cursor {
        let spans = tokens.chunks_exact(Self::SPACING_TOKENS);
        let (whole, rest) = (spans.len(), spans.remainder());
        for span in spans.skip(self.0.len() - 1) {
            let mut next = self.0[self.0.len() - 1];
            next.advance(span);
            self.0.push(next);
        }
        let mut cursor = self.0[whole];
        cursor.advance(rest);
        cursor
    }
}

impl EventId {
    /// By hand, as `write!` is too slow to run for every token.
    pub fn write(self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(itoa::Buffer::new().format(self.tokens).as_bytes());
        bytes.extend_from_slice(b"-");
        bytes.extend_from_slice([self.digest, self.check].map(hex).as_flattened());
    }
}

fn hex(number: u32) -> [u8; 8] {
    std::array::from_fn(|index| b"0123456789abcdef"[(number >> (28 - 4 * index)) as usize & 15])
}

impl fmt::Display for EventId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = Vec::new();
        self.write(&mut bytes);
        formatter.write_str(&String::from_utf8_lossy(&bytes))
    }
}

impl FromStr for EventId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (tokens, tag) = text.split_once('-').ok_or(())?;
        let tag = u64::from_str_radix(tag, 16).map_err(drop)?;
        let tokens = tokens.parse().map_err(drop)?;
        let id = Self { tokens, digest: (tag >> 32) as u32, check: tag as u32 };
        (id.to_string() == text).then_some(id).ok_or(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_read_back_and_cannot_be_made_to_name_another_place_or_request() {
        let [start, other] =
            [1, 3].map(|it| Cursor::start(RequestKey([it; 16]), BodyDigest([2; 16])));
        let mut cursor = start;
        cursor.advance(&[TokenId(5)]);
        let text = cursor.id().to_string();
        let id: EventId = text.parse().unwrap();
        assert!(cursor.is_at(id) && start.recognises(id) && !other.recognises(id));
        assert!(!start.recognises(text.replacen("1-", "2-", 1).parse().unwrap()));
    }

    #[test]
    fn checkpoints_lead_to_the_same_place_as_reading_from_the_start() {
        let (key, body) = (RequestKey([1; 16]), BodyDigest([2; 16]));
        let tokens: Vec<_> = (0..20_000).map(TokenId).collect();
        let mut checkpoints = Checkpoints::new(key, body);
        for length in [0, 4096, 13_000, 4095, 20_000, 8192] {
            let mut cursor = Cursor::start(key, body);
            cursor.advance(&tokens[..length]);
            assert_eq!(checkpoints.cursor_after(&tokens[..length]).id(), cursor.id());
        }
    }
}

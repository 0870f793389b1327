//! How states are laid out in a page.

use std::str::FromStr;

use crate::mix;

pub const PAGE_TOKENS: usize = baton_protocol::BLOCK_TOKENS;

const PAGE_BYTES_MAX: usize = 16 << 20;

/// A shorter slot is filled before vector instructions would pay off.
const VECTOR_WORDS_MIN: usize = 32;

pub const fn pages_for(tokens: usize) -> usize {
    tokens.div_ceil(PAGE_TOKENS)
}

pub fn write_slot(slot: &mut [u8], state: u64) {
    let (words, _) = slot.as_chunks_mut();
    words[0] = state.to_le_bytes();
    let is_long = words.len() >= VECTOR_WORDS_MIN;
    let mut fill = || {
        for (word, index) in words[1..].iter_mut().zip(1..) {
            *word = mix(state.wrapping_add(index)).to_le_bytes();
        }
    };
    // Compiled for each instruction set, and chosen at run time. AVX-512 is ten times as fast.
    if is_long { pulp::Arch::new().dispatch(fill) } else { fill() }
}

/// A page is sixteen equal slots. Each starts with a token's state, and filler derived from that
/// state takes up the rest, so that pages can be made as heavy as a real model's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
pub struct PageLayout {
    page_bytes: usize,
}

#[derive(Debug, thiserror::Error)]
#[error("must be a multiple of 128, from 128 to {PAGE_BYTES_MAX}")]
pub struct BadPageBytes;

impl PageLayout {
    pub fn new(page_bytes: usize) -> Result<Self, BadPageBytes> {
        let valid = (1..=PAGE_BYTES_MAX).contains(&page_bytes) && page_bytes.is_multiple_of(128);
        valid.then_some(Self { page_bytes }).ok_or(BadPageBytes)
    }

    pub const fn page_bytes(self) -> usize {
        self.page_bytes
    }

    pub const fn slot_bytes(self) -> usize {
        self.page_bytes / PAGE_TOKENS
    }

    pub fn write_state(self, page: &mut [u8], slot: usize, state: u64) {
        write_slot(&mut page[slot * self.slot_bytes()..][..self.slot_bytes()], state);
    }

    pub fn state(self, page: &[u8], slot: usize) -> u64 {
        let bytes = page[slot * self.slot_bytes()..].first_chunk();
        u64::from_le_bytes(*bytes.expect("a slot holds at least a state"))
    }

    /// The states in `page`, which is at `position` in a sequence of `tokens` tokens.
    pub fn states(self, page: &[u8], position: usize, tokens: usize) -> impl Iterator<Item = u64> {
        let held = (tokens - position * PAGE_TOKENS).min(PAGE_TOKENS);
        (0..held).map(move |slot| self.state(page, slot))
    }
}

impl Default for PageLayout {
    fn default() -> Self {
        Self { page_bytes: 256 }
    }
}

impl FromStr for PageLayout {
    type Err = BadPageBytes;

    fn from_str(text: &str) -> Result<Self, BadPageBytes> {
        Self::new(text.parse().map_err(|_| BadPageBytes)?)
    }
}

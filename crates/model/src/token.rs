//! Text in, words out.

use serde::{Deserialize, Serialize};

use crate::CONTEXT_TOKENS_MAX;

/// The 32-bit FNV-1a hash of a word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TokenId(pub u32);

impl TokenId {
    pub fn of(word: &[u8]) -> Self {
        Self(
            word.iter().fold(0x811c_9dc5, |hash, &byte| {
                (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193)
            }),
        )
    }
}

/// Turns chat messages into tokens.
#[derive(Default)]
pub struct Prompt {
    tokens: Vec<TokenId>,
}

impl Prompt {
    /// Starts a message.
    pub fn role(&mut self, role: &str) {
        self.tokens.push(TokenId::of(format!("<|{role}|>").as_bytes()));
    }

    /// Adds a message's content, or one text part of it. It stops once the prompt is full.
    pub fn text(&mut self, text: &str) {
        let room = CONTEXT_TOKENS_MAX.saturating_sub(self.tokens.len());
        self.tokens.reserve(room.min(text.len() / 6));
        let words = text.split_ascii_whitespace().take(room);
        self.tokens.extend(words.map(|word| TokenId::of(word.as_bytes())));
    }

    pub fn append(&mut self, other: &Self) {
        self.tokens.extend_from_slice(&other.tokens);
    }

    /// It takes up the whole context, so words may be missing and no answer fits.
    pub fn is_full(&self) -> bool {
        self.tokens.len() >= CONTEXT_TOKENS_MAX
    }

    /// Ends the prompt with the cue for the answer.
    pub fn finish(mut self) -> Vec<TokenId> {
        self.role("assistant");
        // A copy, because shrinking in place fragments the heap.
        self.tokens.to_vec()
    }
}

/// One word of an answer: three syllables of six bits each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Word(u32);

impl Word {
    const BITS: u32 = 18;

    pub(crate) const fn from_hash(hash: u64) -> Self {
        Self(hash as u32 & ((1 << Self::BITS) - 1))
    }

    pub const fn bits(self) -> u32 {
        self.0
    }

    /// What the client gets: six ASCII letters and a space.
    pub fn text(self) -> [u8; 7] {
        let mut text = [b' '; 7];
        for syllable in 0..3 {
            let bits = (self.0 >> (6 * syllable)) as usize;
            text[2 * syllable] = b"bdfghjklmnprstvz"[(bits >> 2) & 15];
            text[2 * syllable + 1] = b"aeio"[bits & 3];
        }
        text
    }

    /// The token under which the word joins the sequence.
    pub fn id(self) -> TokenId {
        TokenId::of(&self.text()[..6])
    }
}

/// Words at rest, with no unused bits: four in nine bytes.
#[derive(Debug)]
pub struct PackedWords {
    fours: Box<[[u8; 9]]>,
    count: usize,
}

impl PackedWords {
    pub fn new(words: &[Word]) -> Self {
        let pack = |four: &[Word]| {
            let bits = four.iter().rfold(0, |bits, word| bits << Word::BITS | u128::from(word.0));
            *bits.to_le_bytes().first_chunk().expect("nine of sixteen")
        };
        Self { fours: words.chunks(4).map(pack).collect(), count: words.len() }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn to_vec(&self) -> Vec<Word> {
        let unpack = |four: &[u8; 9]| {
            let bits = four.iter().rfold(0, |bits, &byte| bits << 8 | u128::from(byte));
            [0, 1, 2, 3].map(|place| Word::from_hash((bits >> (place * Word::BITS)) as u64))
        };
        self.fours.iter().flat_map(unpack).take(self.count).collect()
    }
}

/// Why an answer ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Finish {
    Stop,
    Length,
}

impl Finish {
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Stop => "stop",
            Self::Length => "length",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_words_come_back_as_they_were() {
        let hashes = [u64::MAX, 0].into_iter().chain((1..12).map(crate::mix));
        let words: Vec<Word> = hashes.map(Word::from_hash).collect();
        for count in 0..=words.len() {
            assert_eq!(PackedWords::new(&words[..count]).to_vec(), words[..count]);
        }
    }
}

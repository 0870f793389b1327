//! Looks for a request's `stop` strings in its answer's text, a token at a time, by Knuth-Morris-Pratt.
//!
//! The gateway ends the log with the token that completes a match, so every retry gets the same tokens.
//! Whoever renders them runs a matcher of its own, to hold back and cut the text.

use std::fmt;
use std::sync::Arc;

use baton_protocol::{TokenId, Vocabulary};

#[derive(Clone)]
pub struct StopMatcher {
    vocabulary: Arc<dyn Vocabulary>,
    patterns: Arc<[Pattern]>,
    /// How much of each pattern the text ends with.
    matched: Box<[u16]>,
    /// The latest token's.
    text: Vec<u8>,
}

struct Pattern {
    bytes: Box<[u8]>,
    /// For each prefix but the empty one, the longest shorter prefix that it ends with.
    borders: Vec<u16>,
}

/// What the text ends with, in bytes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Tail {
    /// This much could be the start of a match.
    Partial(usize),
    /// A match began this far back. Of those that the token completed, it is the one that began first.
    Match(usize),
}

impl StopMatcher {
    /// Each string has from 1 to 65,535 bytes.
    pub fn new(vocabulary: Arc<dyn Vocabulary>, strings: &[String]) -> Self {
        let patterns = strings.iter().map(|string| Pattern::new(string.as_bytes())).collect();
        Self { vocabulary, patterns, matched: vec![0; strings.len()].into(), text: Vec::new() }
    }

    pub(crate) fn strings(&self) -> usize {
        self.patterns.len()
    }

    /// Goes on from the end of `tokens`, which hold no match.
    pub fn restart_after(&mut self, tokens: &[TokenId]) {
        let longest = self.patterns.iter().map(|pattern| pattern.bytes.len()).max().unwrap_or(0);
        self.text.clear();
        let start = tokens.iter().rposition(|&token| {
            self.vocabulary.decode(token, &mut self.text);
            self.text.len() >= longest
        });
        self.matched.fill(0);
        tokens[start.unwrap_or(0)..].iter().for_each(|&token| _ = self.push(token));
    }

    /// Returns the token's text too.
    pub fn push(&mut self, token: TokenId) -> (&[u8], Tail) {
        self.text.clear();
        self.vocabulary.decode(token, &mut self.text);
        let (mut partial, mut whole) = (0, None);
        for (pattern, matched) in self.patterns.iter().zip(&mut self.matched) {
            for (index, &byte) in self.text.iter().enumerate() {
                *matched = pattern.step(*matched, byte);
                if usize::from(*matched) == pattern.bytes.len() {
                    whole = whole.max(Some(pattern.bytes.len() + self.text.len() - 1 - index));
                }
            }
            partial = partial.max(usize::from(*matched));
        }
        (&self.text, whole.map_or(Tail::Partial(partial), Tail::Match))
    }
}

impl Pattern {
    fn new(bytes: &[u8]) -> Self {
        assert!((1..=u16::MAX.into()).contains(&bytes.len()), "the parser bounds a stop string");
        let mut pattern = Self { bytes: bytes.into(), borders: vec![0; bytes.len()] };
        for (index, &byte) in bytes.iter().enumerate().skip(1) {
            pattern.borders[index] = pattern.step(pattern.borders[index - 1], byte);
        }
        pattern
    }

    fn step(&self, mut matched: u16, byte: u8) -> u16 {
        while self.bytes.get(usize::from(matched)) != Some(&byte) {
            let Some(last) = usize::from(matched).checked_sub(1) else { return 0 };
            matched = self.borders[last];
        }
        matched + 1
    }
}

impl fmt::Debug for StopMatcher {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("StopMatcher").finish_non_exhaustive()
    }
}

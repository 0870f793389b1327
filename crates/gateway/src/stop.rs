//! Looks for a request's `stop` strings in its answer's text, a token at a time, by Knuth-Morris-Pratt.
//!
//! The gateway ends the log with the token that completes a match, so every retry gets the same tokens.
//! Whoever renders them runs a matcher of its own, to hold back and cut the text.

use std::sync::Arc;

use baton_protocol::{TokenId, Vocabulary};
use memchr::memmem;

/// More than this are searched as one text. A token at a time, the longest log would take 100 ms.
const STEPPED_TOKENS_MAX: usize = 256;

#[derive(Clone, derive_more::Debug)]
#[debug("StopMatcher {{ .. }}")]
pub struct StopMatcher {
    vocabulary: Arc<dyn Vocabulary>,
    patterns: Arc<[Pattern]>,
    /// How much of each pattern the text ends with.
    matched: Box<[u16]>,
    /// The latest token's.
    text: Vec<u8>,
    /// None of an answer's first `min_tokens` completes a match. So many of them are still to come.
    min_tokens: usize,
    tokens_to_pass: usize,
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
        let matched = vec![0; strings.len()].into();
        Self { vocabulary, patterns, matched, text: Vec::new(), min_tokens: 0, tokens_to_pass: 0 }
    }

    pub fn with_min_tokens(self, min_tokens: usize) -> Self {
        Self { min_tokens, tokens_to_pass: min_tokens, ..self }
    }

    /// Its first token comes after so many, which end in no part of a match.
    pub fn after(self, tokens: usize) -> Self {
        Self { tokens_to_pass: self.min_tokens.saturating_sub(tokens), ..self }
    }

    /// The length of the shortest string that `text` begins with.
    pub fn match_length(&self, text: &[u8]) -> usize {
        let matches = self.patterns.iter().filter(|it| text.starts_with(&it.bytes));
        matches.map(|it| it.bytes.len()).min().unwrap_or(0)
    }

    pub(crate) fn strings(&self) -> usize {
        self.patterns.len()
    }

    pub fn has_string_beginning(&self, start: &[u8]) -> bool {
        self.patterns.iter().any(|pattern| pattern.bytes.starts_with(start))
    }

    /// Goes on from the end of `tokens`, which hold no match.
    pub fn restart_after(&mut self, tokens: &[TokenId]) {
        let longest = self.longest();
        self.text.clear();
        let start = tokens.iter().rposition(|&token| {
            self.vocabulary.decode(token, &mut self.text);
            self.text.len() >= longest
        });
        self.matched.fill(0);
        tokens[start.unwrap_or(0)..].iter().for_each(|&token| _ = self.push(token));
        self.tokens_to_pass = self.min_tokens.saturating_sub(tokens.len());
    }

    /// The string whose match the last of `tokens` completes. Those before it hold no match.
    pub(crate) fn string_ending(&self, tokens: &[TokenId]) -> Option<Box<str>> {
        let (&last, before) = tokens.split_last()?;
        let mut matcher = self.clone();
        matcher.restart_after(before);
        let (lengths, (_, Tail::Match(_))) = (matcher.matched.clone(), matcher.push(last)) else {
            return None;
        };
        let matches = self.patterns.iter().zip(lengths).filter_map(|(pattern, length)| {
            let text = [&pattern.bytes[..usize::from(length)], &matcher.text].concat();
            // A match that an earlier token completed was passed over.
            let passed = usize::from(usize::from(length) == pattern.bytes.len());
            let start = passed + memmem::find(&text[passed..], &pattern.bytes)?;
            Some((start as isize - length as isize, &pattern.bytes))
        });
        matches.min().map(|(_, bytes)| String::from_utf8_lossy(bytes).into())
    }

    /// Pushes `tokens`, and returns which of them completes the first match.
    pub(crate) fn find(&mut self, tokens: &[TokenId]) -> Option<usize> {
        // Until then, a match may have begun in earlier tokens.
        let is_long = tokens.len() > STEPPED_TOKENS_MAX && self.tokens_to_pass == 0;
        let overlap = if is_long { self.longest() } else { usize::MAX };
        let mut bytes = 0;
        for (index, &token) in tokens.iter().enumerate() {
            match self.push(token) {
                (_, Tail::Match(_)) => return Some(index),
                (text, Tail::Partial(_)) => bytes += text.len(),
            }
            if bytes >= overlap {
                return self.find_within(tokens);
            }
        }
        None
    }

    /// Only a match that also begins in `tokens`, whose text is no shorter than any pattern.
    fn find_within(&mut self, tokens: &[TokenId]) -> Option<usize> {
        let mut text = Vec::new();
        let ends = Vec::from_iter(tokens.iter().map(|&token| {
            self.vocabulary.decode(token, &mut text);
            text.len()
        }));
        let end_of = |it: &Pattern| Some(memmem::find(&text, &it.bytes)? + it.bytes.len());
        let Some(first) = self.patterns.iter().filter_map(end_of).min() else {
            self.restart_after(tokens);
            self.tokens_to_pass = 0;
            return None;
        };
        Some(ends.partition_point(|&end| end < first))
    }

    fn longest(&self) -> usize {
        self.patterns.iter().map(|pattern| pattern.bytes.len()).max().unwrap_or(0)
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
        let whole = whole.filter(|_| self.tokens_to_pass == 0);
        self.tokens_to_pass = self.tokens_to_pass.saturating_sub(1);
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

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Up to three of two letters, so that matches begin and end anywhere in a token.
    struct Letters;

    impl Vocabulary for Letters {
        fn decode(&self, TokenId(bits): TokenId, bytes: &mut Vec<u8>) {
            bytes.extend((0..bits % 4).map(|index| b'a' + (bits >> (2 + index) & 1) as u8));
        }
    }

    #[test]
    fn no_match_ends_an_answer_before_its_min_tokens() {
        let (a, b) = (TokenId(1), TokenId(5));
        let tokens = [[a, b, b, a, b].as_slice(), &[a; 300], &[b]].concat();
        for (min_tokens, last) in [(0, 1), (1, 1), (2, 4), (5, 305)] {
            let matcher = StopMatcher::new(Arc::new(Letters), &["ab".into()]);
            let matcher = matcher.with_min_tokens(min_tokens);
            assert_eq!(matcher.clone().find(&tokens), Some(last));
            assert_eq!(matcher.string_ending(&tokens[..=last]).as_deref(), Some("ab"));
            assert_eq!(matcher.string_ending(&tokens[..2]).is_some(), last == 1);
        }
    }

    #[test]
    fn long_runs_of_tokens_stop_where_they_would_have_one_by_one() {
        for seed in 0..2000 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut string = |_| {
                let letters = 0..random.random_range(6..14);
                String::from_iter(letters.map(|_| if random.random() { 'a' } else { 'b' }))
            };
            let mut stepped = StopMatcher::new(Arc::new(Letters), &[0, 1].map(&mut string));
            let mut whole = stepped.clone();
            loop {
                let count = random.random_range(0..2 * STEPPED_TOKENS_MAX);
                let tokens = Vec::from_iter((0..count).map(|_| TokenId(random.random())));
                let found =
                    tokens.iter().position(|&it| matches!(stepped.push(it).1, Tail::Match(_)));
                assert_eq!(whole.find(&tokens), found, "seed {seed}");
                if found.is_some() {
                    break;
                }
                assert_eq!(whole.matched, stepped.matched, "seed {seed}");
            }
        }
    }
}

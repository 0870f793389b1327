//! How long a sequence may be.

use std::str::FromStr;

use baton_protocol::CONTEXT_TOKENS_MAX;

/// The most tokens that a prompt and its answer may have together: `--max-model-len`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, derive_more::Display)]
pub struct ContextLength(usize);

#[derive(Debug, thiserror::Error)]
#[error("must be a number of tokens from 2 to {CONTEXT_TOKENS_MAX}")]
pub struct BadContextLength;

impl ContextLength {
    pub fn new(tokens: usize) -> Result<Self, BadContextLength> {
        (2..=CONTEXT_TOKENS_MAX).contains(&tokens).then_some(Self(tokens)).ok_or(BadContextLength)
    }

    pub const fn tokens(self) -> usize {
        self.0
    }
}

impl Default for ContextLength {
    fn default() -> Self {
        Self(262_144)
    }
}

impl FromStr for ContextLength {
    type Err = BadContextLength;

    fn from_str(text: &str) -> Result<Self, BadContextLength> {
        Self::new(text.parse().map_err(|_| BadContextLength)?)
    }
}

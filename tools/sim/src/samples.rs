//! What clients have read from an engine that samples. No answer can be known beforehand, so each
//! reading is checked against itself, and against the others of its ID.

use std::time::Duration;

use baton_model::TokenId;

use crate::vllm::Context;

/// One client's answer from its first token, over however many connections.
#[derive(Clone, Default)]
pub(crate) struct Reading {
    pub(crate) tokens: Vec<TokenId>,
    /// When its first token came.
    pub(crate) began_at: Duration,
    pub(crate) is_finished: bool,
}

impl Reading {
    pub(crate) fn extend(&mut self, now: Duration, tokens: &[TokenId]) {
        if self.tokens.is_empty() {
            self.began_at = now;
        }
        self.tokens.extend(tokens);
    }

    /// The first token that does not follow from the prompt and the tokens before it.
    pub(crate) fn splice(&self, prompt: &[TokenId]) -> Option<usize> {
        let mut context = Context::of(prompt);
        self.tokens.iter().position(|&token| {
            let before = context;
            context = context.followed_by(token);
            !before.allows(token)
        })
    }

    /// The first place at which the two have different tokens.
    pub(crate) fn fork(&self, other: &Self) -> Option<usize> {
        self.tokens.iter().zip(&other.tokens).position(|(one, other)| one != other)
    }
}

//! What clients have read from an engine that samples. No answer can be known beforehand, so each
//! reading is checked against itself, and against the others of its ID.

use std::ops::Range;
use std::time::Duration;

use baton_model::TokenId;

use crate::vllm::Context;

/// One client's answer from its first token, over however many connections.
#[derive(Clone, Default)]
pub(crate) struct Reading {
    /// Each with the time at which it came.
    pub(crate) tokens: Vec<(TokenId, Duration)>,
    pub(crate) is_finished: bool,
}

impl Reading {
    /// The first token that does not follow from the prompt and the tokens before it.
    pub(crate) fn splice(&self, prompt: &[TokenId]) -> Option<usize> {
        let mut context = Context::of(prompt);
        self.tokens.iter().position(|&(token, _)| {
            let before = context;
            context = context.followed_by(token);
            !before.allows(token)
        })
    }

    /// The first place at which the two have different tokens, and the time from one of those to the other.
    pub(crate) fn fork(&self, other: &Self) -> Option<(usize, Range<Duration>)> {
        let position =
            self.tokens.iter().zip(&other.tokens).position(|(one, other)| one.0 != other.0)?;
        let [one, other] = [self, other].map(|it| it.tokens[position].1);
        Some((position, one.min(other)..one.max(other)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(prompt: &[TokenId], chances: [u32; 3]) -> Reading {
        let mut context = Context::of(prompt);
        let draw = |chance| {
            let token = context.draw(chance);
            context = context.followed_by(token);
            (token, Duration::ZERO)
        };
        Reading { tokens: chances.map(draw).into(), is_finished: true }
    }

    #[test]
    fn a_reader_can_tell_that_its_answer_is_of_two_samples_or_of_another_prompt() {
        let prompt = [TokenId(9)];
        let (mut one, other) = (sample(&prompt, [1, 2, 3]), sample(&prompt, [1, 4, 3]));
        assert_eq!((one.splice(&prompt), one.splice(&[TokenId(10)])), (None, Some(0)));
        assert_eq!(one.fork(&other).map(|it| it.0), Some(1));
        one.tokens[2] = other.tokens[2];
        assert_eq!(one.splice(&prompt), Some(2));
    }
}

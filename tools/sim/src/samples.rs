//! What clients have read. No sampled answer can be known beforehand, so each reading is checked against
//! itself, against the others of its ID, and against the [ledger](crate::ledger).

use std::time::Duration;

use baton_model::{Reference, SampledAnswer, TokenId, Word};

use crate::vllm::Context;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Token {
    pub(crate) id: TokenId,
    pub(crate) at: Duration,
}

/// Where two readings first differ.
#[derive(Debug)]
pub(crate) struct Fork {
    pub(crate) position: usize,
    pub(crate) earlier: Token,
    pub(crate) later: Token,
}

/// One client's answer from its first token, over however many connections.
#[derive(Clone, Default)]
pub(crate) struct Reading {
    pub(crate) tokens: Vec<Token>,
    /// What the usage log calls the answer, on each connection, with when that began.
    pub(crate) bills: Vec<(Duration, u64)>,
    pub(crate) is_finished: bool,
}

impl Reading {
    /// The first token of a [stand-in](crate::vllm)'s that does not follow from the prompt and the tokens before it.
    pub(crate) fn splice(&self, prompt: &[TokenId]) -> Option<usize> {
        let mut context = Context::of(prompt);
        self.tokens.iter().position(|&Token { id: token, .. }| {
            let before = context;
            context = context.followed_by(token);
            !before.allows(token)
        })
    }

    /// The same for the fake model, whose `reference` has the prompt.
    pub(crate) fn splice_of_words(&self, reference: Reference) -> Option<usize> {
        let (mut answer, mut tokens) =
            (SampledAnswer::new(reference), self.tokens.iter().enumerate());
        tokens.position(|(position, token)| {
            Word::with_id(token.id).is_none_or(|word| !answer.accept(position, &word.text()))
        })
    }

    pub(crate) fn fork(&self, other: &Self) -> Option<Fork> {
        let position =
            self.tokens.iter().zip(&other.tokens).position(|(one, other)| one.id != other.id)?;
        let mut tokens = [self, other].map(|it| it.tokens[position]);
        tokens.sort_by_key(|it| it.at);
        let [earlier, later] = tokens;
        Some(Fork { position, earlier, later })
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
            Token { id: token, at: Duration::ZERO }
        };
        Reading { tokens: chances.map(draw).into(), bills: Vec::new(), is_finished: true }
    }

    #[test]
    fn a_reader_can_tell_that_its_answer_is_of_two_samples_or_of_another_prompt() {
        let prompt = [TokenId(9)];
        let (mut one, other) = (sample(&prompt, [1, 2, 3]), sample(&prompt, [1, 4, 3]));
        assert_eq!((one.splice(&prompt), one.splice(&[TokenId(10)])), (None, Some(0)));
        assert_eq!(one.fork(&other).map(|it| it.position), Some(1));
        one.tokens[2] = other.tokens[2];
        assert_eq!(one.splice(&prompt), Some(2));
    }
}

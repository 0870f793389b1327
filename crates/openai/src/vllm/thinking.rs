//! Holds reasoning that no tag has opened to its budget for thinking.
//!
//! The engine ends any other reasoning when its budget is spent. This it cannot end, since the text is
//! content unless the end of the reasoning follows.

use baton_gateway::{Code, Error};
use baton_parser::{BeginsIn, Opening, Reasoning};
use baton_protocol::{TokenId, Vocabulary};

use super::marks::{Marks, text_of};

/// The tag that ends reasoning has no more tokens, if the vocabulary has none of its own for it.
const END_TOKENS_MAX: u64 = 5;

/// Follows an answer that has a budget.
#[derive(Clone)]
pub(crate) struct Thinking {
    reasoning: Reasoning,
    pub(super) budget: u64,
    tokens: u64,
    /// The answer's first text, up to the length of the tag that starts reasoning.
    head: Vec<u8>,
}

impl Thinking {
    /// `None` if the answer is not expected to reason.
    pub(super) fn new(reasoning: Reasoning, budget: u64) -> Option<Self> {
        let thinking = Self { reasoning, budget, tokens: 0, head: Vec::new() };
        (reasoning.begins_in != BeginsIn::Body).then_some(thinking)
    }

    pub(crate) fn count(&mut self, token: TokenId, vocabulary: &dyn Vocabulary, marks: &Marks) {
        self.tokens += 1;
        if self.head.len() < self.reasoning.format.start.len() {
            self.head.extend(text_of(vocabulary, &marks.special_tokens, &[token]));
            self.head = self.head.trim_ascii_start().to_vec();
        }
    }

    /// Is asked once the tokens so far have proved to be reasoning.
    pub(crate) fn check(&self) -> Result<(), Error> {
        let Reasoning { format, begins_in, ends_at_token } = self.reasoning;
        let is_untagged = begins_in == BeginsIn::Either
            && format.opening != Opening::Header
            && !self.head.starts_with(format.start.as_bytes());
        let thought = self.tokens.saturating_sub(if ends_at_token { 1 } else { END_TOKENS_MAX });
        let why = "The model's reasoning began with no tag, so it could not be ended, and has passed its budget for thinking.";
        if is_untagged && thought > self.budget {
            Err(Code::InvalidAnswer.because(why))
        } else {
            Ok(())
        }
    }
}

//! Keeps a budget for thinking from changing what is no reasoning.
//!
//! vLLM counts from the last tag that starts reasoning, even one that a prompt or a call only quotes,
//! and forces the end of the reasoning when the budget is spent.

use baton_gateway::Error;
use baton_parser::{BeginsIn, Reasoning, ReasoningFormat};
use baton_protocol::{TokenId, Vocabulary};

use super::marks::{Marks, text_of};

/// vLLM's count may differ from ours by so many tokens.
const SLACK_TOKENS: u64 = 2;

/// Follows an answer that has a budget.
#[derive(Clone)]
pub(crate) struct Thinking {
    format: &'static ReasoningFormat,
    budget: u64,
    place: Place,
    /// How many tokens vLLM has counted since a tag that was only quoted.
    since_quote: Option<u64>,
    /// The last of the text, which may be the start of a tag.
    tail: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Start,
    Reasoning,
    Body,
}

impl Thinking {
    /// `is_quoted`: the prompt has a tag that nothing ends.
    pub(super) fn new(reasoning: Reasoning, budget: u64, is_quoted: bool) -> Self {
        let place = match reasoning.begins_in {
            BeginsIn::OpenReasoning | BeginsIn::Reasoning => Place::Reasoning,
            BeginsIn::Body | BeginsIn::Either => Place::Start,
        };
        let since_quote = is_quoted.then_some(0);
        Self { format: reasoning.format, budget, place, since_quote, tail: Vec::new() }
    }

    pub(crate) fn check(
        &mut self,
        token: TokenId,
        vocabulary: &dyn Vocabulary,
        marks: &Marks,
    ) -> Result<(), Error> {
        let text = text_of(vocabulary, &marks.special_tokens, &[token]);
        let why = "The budget for thinking has put the end of the reasoning into the answer, since the prompt or the answer quotes its start. Leave the budget out.";
        if self.is_forced(&text) { Err(Error::invalid(None, why)) } else { Ok(()) }
    }

    /// Takes the next token's text, and tells whether it completes a tag that vLLM has forced into the body.
    fn is_forced(&mut self, text: &[u8]) -> bool {
        let (start, end) = (self.format.start.as_bytes(), self.format.end.as_bytes());
        self.since_quote.iter_mut().for_each(|it| *it += 1);
        let mut is_forced = false;
        for &byte in text {
            self.tail.push(byte);
            let may_be = |tag: &[u8]| tag.starts_with(self.tail.trim_ascii_start());
            if self.place == Place::Start && !may_be(start) && !may_be(end) {
                self.place = Place::Body;
            }
            if self.tail.ends_with(end) {
                let is_spent = |it| it + SLACK_TOKENS >= self.budget;
                is_forced |=
                    self.since_quote.take().is_some_and(is_spent) && self.place == Place::Body;
                self.place = Place::Body;
            } else if self.tail.ends_with(start) && self.place == Place::Start {
                self.place = Place::Reasoning;
            } else if self.tail.ends_with(start) {
                self.since_quote.get_or_insert(0);
            }
            self.tail.drain(..self.tail.len().saturating_sub(end.len().max(start.len())));
        }
        is_forced
    }
}

/// How many tokens of a prompt follow a tag that starts reasoning, if nothing ends that.
///
/// `texts` are those of its tokens, from the last to the first.
pub(super) fn tokens_after_open_tag(
    format: &ReasoningFormat,
    texts: impl Iterator<Item = Vec<u8>>,
) -> Option<u64> {
    let (start, end) = (format.start.as_bytes(), format.end.as_bytes());
    let mut head = Vec::new();
    for (mut text, count) in texts.zip(0..) {
        text.extend(head.iter().take(end.len().max(start.len())));
        head = text;
        let last = |tag: &[u8]| head.windows(tag.len()).rposition(|it| it == tag);
        if last(start).or(last(end)).is_some() {
            return (last(start) > last(end)).then_some(count);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format() -> &'static ReasoningFormat {
        ReasoningFormat::named("qwen3").unwrap()
    }

    /// A bar ends each token.
    fn tokens(text: &str) -> impl DoubleEndedIterator<Item = Vec<u8>> {
        text.split('|').map(|it| it.into())
    }

    #[test]
    fn only_an_end_that_follows_a_quoted_tag_by_the_budget_is_taken_for_forced() {
        for (begins_in, is_quoted, text, is_forced) in [
            (BeginsIn::Either, false, "\n|<th|ink>|a|b|c|d|e|</think>|f", false),
            (BeginsIn::Either, true, "<think>|a|b|c|d|e|</think>|f", false),
            (BeginsIn::Either, true, "a|b|c|d|e|</think>", true),
            (BeginsIn::Either, true, "\n|\n|\n|</|think>|a", false),
            (BeginsIn::Either, false, "a|b|c|d|e|</think>", false),
            (BeginsIn::Body, false, "a|<think>|a|b|c|d|e|</|think>", true),
            (BeginsIn::OpenReasoning, false, "<think>|a|<think>|b|c|d|e|f|</think>|g", false),
            (BeginsIn::OpenReasoning, false, "</think>|<think>|a|b|c|d|e|</think>", true),
            (BeginsIn::OpenReasoning, false, "</think>|<think>|a|</think>|b|c|d|</think>", false),
        ] {
            let reasoning = Reasoning { format: format(), begins_in, ends_at_token: true };
            let mut thinking = Thinking::new(reasoning, 5, is_quoted);
            assert_eq!(tokens(text).any(|it| thinking.is_forced(&it)), is_forced, "{text}");
        }
    }

    #[test]
    fn a_prompts_last_tag_decides() {
        for (prompt, count) in [
            ("a|b", None),
            ("<think>|a|</th|ink>|b", None),
            ("</think>|a|<think>|b|c", Some(2)),
            ("</think><|think>|b", Some(2)),
        ] {
            assert_eq!(tokens_after_open_tag(format(), tokens(prompt).rev()), count, "{prompt}");
        }
    }
}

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
    pub(super) fn new(reasoning: Reasoning, budget: u64) -> Self {
        let place = match reasoning.begins_in {
            BeginsIn::OpenReasoning | BeginsIn::Reasoning => Place::Reasoning,
            BeginsIn::Body | BeginsIn::Either => Place::Start,
        };
        Self { format: reasoning.format, budget, place, since_quote: None, tail: Vec::new() }
    }

    pub(crate) fn check(
        &mut self,
        token: TokenId,
        vocabulary: &dyn Vocabulary,
        marks: &Marks,
    ) -> Result<(), Error> {
        let text = text_of(vocabulary, &marks.special_tokens, &[token]);
        let why = "The budget for thinking has put the end of the reasoning into the answer, which quotes its start. Leave the budget out.";
        if self.is_forced(&text) { Err(Error::invalid(None, why)) } else { Ok(()) }
    }

    /// Takes the next token's text, and tells whether it completes a tag that vLLM has forced into the body.
    fn is_forced(&mut self, text: &[u8]) -> bool {
        let (start, end) = (self.format.start.as_bytes(), self.format.end.as_bytes());
        self.since_quote.iter_mut().for_each(|it| *it += 1);
        let mut is_forced = false;
        for &byte in text {
            self.tail.push(byte);
            if self.place == Place::Start && !start.starts_with(self.tail.trim_ascii_start()) {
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

/// What vLLM must be given to keep an answer to `budget`. `texts` are those of the prompt's tokens, from the last to the first.
pub(super) fn engines_budget(
    reasoning: Reasoning,
    budget: u64,
    texts: impl Iterator<Item = Vec<u8>>,
) -> Option<u64> {
    let after_quote = || tokens_after_open_tag(reasoning.format, texts);
    match reasoning.begins_in {
        BeginsIn::OpenReasoning => Some(budget),
        BeginsIn::Reasoning => Some(budget.saturating_add(after_quote().unwrap_or(0))),
        // After a quote it would count an answer that has no reasoning, so that is ended at once.
        BeginsIn::Either => Some(after_quote().map_or(budget, |_| 0)),
        BeginsIn::Body => None,
    }
}

/// How many tokens follow a tag that starts reasoning, if nothing ends that.
fn tokens_after_open_tag(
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
        for (begins_in, text, is_forced) in [
            (BeginsIn::Either, "\n|<th|ink>|a|b|c|d|e|</think>|f", false),
            (BeginsIn::Either, "a|b|c|d|e|</think>", false),
            (BeginsIn::Either, "a|<think>|a|b|c|d|e|</|think>", true),
            (BeginsIn::OpenReasoning, "<think>|a|<think>|b|c|d|e|f|</think>|g", false),
            (BeginsIn::OpenReasoning, "</think>|<think>|a|b|c|d|e|</think>", true),
            (BeginsIn::OpenReasoning, "</think>|<think>|a|</think>|b|c|d|</think>", false),
        ] {
            let reasoning = Reasoning { format: format(), begins_in, ends_at_token: true };
            let mut thinking = Thinking::new(reasoning, 5);
            assert_eq!(tokens(text).any(|it| thinking.is_forced(&it)), is_forced, "{text}");
        }
    }

    #[test]
    fn a_quote_in_the_prompt_never_has_the_engine_count_an_answer_for_reasoning() {
        for (begins_in, budget) in
            [(BeginsIn::Reasoning, Some(7)), (BeginsIn::Either, Some(0)), (BeginsIn::Body, None)]
        {
            let reasoning = Reasoning { format: format(), begins_in, ends_at_token: true };
            assert_eq!(engines_budget(reasoning, 5, tokens("<think>|a|b").rev()), budget);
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

//! What vLLM's fields add to a chat or a completion: its prompt, and the ids of its tokens.

use baton_protocol::{Logprob, TokenId};

/// Those of one prompt. The default adds nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Extras {
    /// Empty unless its ids or its log-probabilities are shown.
    pub(crate) prompt: Vec<TokenId>,
    /// What comes before the answer's text.
    pub(crate) echo: String,
    pub(crate) prompt_text: Option<String>,
    /// As in [`baton_protocol::Sampling`].
    pub(crate) scores: Option<u8>,
    /// A completion's `logprobs` begin with its prompt's.
    pub(crate) lists_prompt: bool,
    /// Its limit is 0. The one token that is made all the same is counted, as in vLLM.
    pub(crate) hides_answer: bool,
    pub(crate) has_ids: bool,
    /// Log-probabilities name a token by its id, and not by its text.
    pub(crate) names_by_id: bool,
    /// If one of these ends the answer, it is the `stop_reason`.
    pub(crate) stop_tokens: Vec<TokenId>,
}

impl Extras {
    pub(crate) fn score_count(&self) -> usize {
        self.scores.map_or(0, |it| (self.prompt.len() - 1) * (usize::from(it) + 1))
    }

    /// The most that one choice holds for them. Its scores are in its log, its mailbox and its table,
    /// and a byte of text may be escaped as six.
    pub(crate) fn bytes_held(&self) -> usize {
        let text = self.echo.len() + self.prompt_text.as_ref().map_or(0, String::len);
        4 * size_of::<Logprob>() * self.score_count() + size_of_val(&*self.prompt) + 8 * text
    }
}

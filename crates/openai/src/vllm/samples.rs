//! `n`, and the fields that ask for log-probabilities. A renderer is told of neither: each choice
//! is a request of its own, and a worker adds log-probabilities to what it asks of its engine.

use std::ops::RangeInclusive;

use baton_gateway::Error;
use baton_protocol::TokenId;
use baton_runtime::FRAME_BYTES_MAX;

use super::allowed::COMPLETIONS;
use super::shape::{Found, find, is_same};
use crate::dialect::options::{Count, parsed};
use crate::dialect::{Ask, CHOICES_MAX, WantedLogprobs};

/// As in OpenAI's API, and by default in vLLM.
pub(super) const TOP_LOGPROBS_MAX: u8 = 20;

/// A log crosses to another node in one frame, beside the names of its blocks and its sampling.
const LOG_BYTES_MAX: usize = FRAME_BYTES_MAX / 2;

#[derive(Default)]
pub(super) struct Samples {
    pub(super) choices: u8,
    pub(super) logprobs: Option<WantedLogprobs>,
}

impl Samples {
    pub(super) fn of(path: &str, options: &Found) -> Result<Self, Error> {
        let is_on = find(options, "logprobs").is_some_and(|it| !is_same(it, "false"));
        let field = if path == COMPLETIONS && is_on { "logprobs" } else { "top_logprobs" };
        let top = count(options, field, 0..=TOP_LOGPROBS_MAX)?;
        if top > 0 && !is_on {
            return Err(Error::invalid(Some(field), "`top_logprobs` needs `logprobs` to be true."));
        }
        // A completion lists the token that was drawn beside the likeliest, and a chat among them.
        let per_token = (top + u8::from(path == COMPLETIONS)).clamp(1, TOP_LOGPROBS_MAX);
        let logprobs =
            is_on.then(|| WantedLogprobs { per_token, top, special_tokens: Default::default() });
        Ok(Self { choices: count(options, "n", 1..=CHOICES_MAX)?, logprobs })
    }
}

/// Returns a limit under which an answer's log can be resumed. A default gives way to that, and one that the
/// client has named in that field is refused.
pub(super) fn fit_log((field, is_named): (&'static str, bool), ask: &Ask) -> Result<u32, Error> {
    let tokens_max = (LOG_BYTES_MAX / size_of::<TokenId>() / ask.sampling.token_weight()) as u32;
    if is_named && ask.max_tokens > tokens_max {
        let why = format!(
            "`{field}` may be at most {tokens_max} with so many log-probabilities for each token. Lower one of them."
        );
        return Err(Error::invalid(Some(field), why));
    }
    Ok(ask.max_tokens.min(tokens_max))
}

/// A field's value, which is the least of those allowed if it is absent.
pub(super) fn count(
    options: &Found,
    field: &'static str,
    allowed: RangeInclusive<u8>,
) -> Result<u8, Error> {
    let (least, most) = (*allowed.start(), *allowed.end());
    let Some(json) = find(options, field) else { return Ok(least) };
    let count = parsed(json).and_then(|Count(it)| u8::try_from(it).ok());
    count.filter(|it| allowed.contains(it)).ok_or_else(|| {
        Error::invalid(Some(field), format!("`{field}` must be from {least} to {most}."))
    })
}

#[cfg(test)]
mod known_issues {
    use super::super::fields::{Draft, Template};

    #[test]
    #[should_panic(expected = "the drawn token has taken a place")]
    fn a_completion_has_twenty_logprobs_beside_the_drawn_tokens() {
        let body = br#"{"prompt": "Hi", "logprobs": 20}"#;
        let draft = Draft::of(super::COMPLETIONS, body, Template::default().renderer()).unwrap();
        let wanted = draft.demands.samples.logprobs.unwrap();
        assert!(wanted.per_token > wanted.top, "the drawn token has taken a place");
    }
}

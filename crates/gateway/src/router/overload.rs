//! How often the workers have had no room for a new request.

use std::time::Duration;

use super::health::decay;

/// The fleet is overloaded if it has refused this share of about that many requests.
const REFUSED_SHARE_IN_OVERLOAD: f32 = 0.15;
const OUTCOMES_AVERAGED: f32 = 128.0;

/// Long prompts are to be admitted at least this often, as a share of how often any request is.
const LONG_ADMITTED_MIN: f32 = 0.8;
const LONG_PROMPT_TOKENS: usize = 8192;

/// An autoscaler looks seldom, so what it is told must outlast a burst.
const HALF_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Overload {
    /// Moving averages over the last requests. Long prompts are fewer, so theirs is over fewer.
    refused_share: f32,
    long_refused_share: f32,
    /// Sums that decay with time.
    outcomes: f32,
    refusals: f32,
}

impl Overload {
    /// Workers have taken a new request, or none had room.
    pub(crate) fn count(&mut self, tokens: usize, is_admitted: bool) {
        let refused = f32::from(!is_admitted);
        if tokens > LONG_PROMPT_TOKENS {
            self.long_refused_share +=
                (refused - self.long_refused_share) * 8.0 / OUTCOMES_AVERAGED;
        }
        self.refused_share += (refused - self.refused_share) / OUTCOMES_AVERAGED;
        (self.outcomes, self.refusals) = (self.outcomes + 1.0, self.refusals + refused);
    }

    pub(super) fn review(&mut self, elapsed: Duration) {
        let left = decay(elapsed, HALF_LIFE);
        (self.outcomes, self.refusals) = (self.outcomes * left, self.refusals * left);
    }

    /// Whether a prompt is held to stricter terms. They favour cheap ones, so long prompts are spared
    /// while they are admitted less often.
    pub(crate) fn sheds(&self, tokens: usize) -> bool {
        let is_spared = tokens > LONG_PROMPT_TOKENS && self.starves_long_prompts();
        self.refused_share > REFUSED_SHARE_IN_OVERLOAD && !is_spared
    }

    pub(crate) fn starves_long_prompts(&self) -> bool {
        1.0 - self.long_refused_share < LONG_ADMITTED_MIN * (1.0 - self.refused_share)
    }

    /// Of the last quarter of a minute or so. With no requests, it fades.
    pub(super) fn refused_share(&self) -> f32 {
        self.refusals / (self.outcomes + 1.0)
    }
}

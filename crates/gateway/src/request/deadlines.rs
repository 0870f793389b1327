//! When a request's first token is due, and when it is too late.

use std::time::Duration;

use baton_protocol::{Class, TtftObjective};

/// What clients are promised: busy within 2 s, and a first token or an error within 5 s or the objective.
const LIMIT_MARGIN: Duration = Duration::from_millis(200);
pub(crate) const REFUSE_AFTER: Duration = Duration::from_secs(2).saturating_sub(LIMIT_MARGIN);
pub(super) const FIRST_TOKEN_LIMIT: Duration = Duration::from_secs(5);

pub(super) struct Deadlines {
    /// When the request arrived, or its new clients were last refused.
    opened_at: Duration,
    /// Until then it waited for the ID table, and was given up there.
    unlogged_at: Duration,
    class: Class,
    prompt_tokens: usize,
}

impl Deadlines {
    pub(super) fn new(opened_at: Duration, class: Class, prompt_tokens: usize) -> Self {
        Self { opened_at, unlogged_at: Duration::ZERO, class, prompt_tokens }
    }

    pub(super) fn note_unlogged(&mut self, now: Duration) {
        self.unlogged_at = now;
    }

    pub(super) fn restart(&mut self, now: Duration) {
        self.opened_at = now;
    }

    pub(super) fn waited(&self, now: Duration) -> Duration {
        now - self.opened_at
    }

    /// When the first token of a sequence of that length is due. A wait for pages that it was owed, or
    /// for the table, must not get it refused for want of time, so that does not count.
    pub(super) fn first_token_due_at(
        &self,
        objective: TtftObjective,
        tokens: usize,
        owed_room_at: Option<Duration>,
    ) -> Duration {
        let since = owed_room_at.unwrap_or_default().max(self.opened_at).max(self.unlogged_at);
        (since + self.target(objective, tokens)).min(self.opened_at + self.target_max(objective))
    }

    /// When a pass must end for the request to be well within its limit.
    pub(super) fn safe_pass_due_at(&self, objective: TtftObjective) -> Duration {
        let quarters = if self.class.is_batch() { 1 } else { 2 };
        self.fails_at(objective) - (FIRST_TOKEN_LIMIT - LIMIT_MARGIN) * quarters / 4
    }

    pub(super) fn fails_at(&self, objective: TtftObjective) -> Duration {
        self.opened_at + self.first_token_limit(objective)
    }

    /// How long a client may wait for a token before it is given up.
    pub(super) fn first_token_limit(&self, objective: TtftObjective) -> Duration {
        FIRST_TOKEN_LIMIT.max(objective.for_prompt(self.prompt_tokens)) - LIMIT_MARGIN
    }

    /// The time to a first token that workers aim for. A batch request has no objective, and only the limit.
    pub(super) fn target(&self, objective: TtftObjective, tokens: usize) -> Duration {
        match self.class {
            Class::Interactive => objective.for_prompt(tokens).min(self.target_max(objective)),
            Class::Batch => self.target_max(objective),
        }
    }

    /// To miss a target by a little must not fail the request, so it is well before the limit.
    fn target_max(&self, objective: TtftObjective) -> Duration {
        self.first_token_limit(objective) * 9 / 10
    }
}

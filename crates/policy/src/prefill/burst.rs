//! Lets a burst of prompts wait, where an overload's would be refused.
//!
//! As in CoDel, the two are told apart by whether the queue has lately been empty. A prompt that waits
//! goes behind those that can still meet their objective, so only the excess is late.

use std::time::Duration;

use baton_protocol::FirstTokenLimit;

use super::queue::{Forecast, Queue, SLACK, Waiting};

/// A queue that was empty this recently holds a burst.
const BURST_TIME: Duration = Duration::from_secs(3);

/// An engine may slow down this much after it has admitted a prompt, which must still keep its limit.
const SLOWDOWN_MAX: f64 = 1.25;

#[derive(Default)]
pub(super) struct Burst {
    /// When a prompt last found no interactive one waiting.
    was_empty_at: Duration,
    /// Since then, one has found no time even by waiting.
    has_overflowed: bool,
}

impl Burst {
    /// Only an arrival makes the queue longer, so it is enough to look before each.
    pub(super) fn review(&mut self, now: Duration, queue: &Queue) {
        if queue.work_ahead().interactive.is_zero() {
            *self = Self { was_empty_at: now, has_overflowed: false };
        }
    }

    /// Gives a later deadline to a prompt that would otherwise be refused, if it can keep that one.
    ///
    /// In a burst that is its limit. A queue that lasts, as that of a few clients who each wait for
    /// their answer, may take all of the objective. One that overflows is an overload at once.
    pub(super) fn admit(
        &mut self,
        now: Duration,
        prompt: &Waiting,
        limit: FirstTokenLimit,
        forecast: Forecast,
        queue: &Queue,
    ) -> Option<Waiting> {
        let objective = limit.may_wait.filter(|_| !self.has_overflowed)?;
        let wait_max = limit.due_in.div_f64(SLOWDOWN_MAX);
        let is_burst = now < self.was_empty_at + BURST_TIME;
        let due_at = now.saturating_add(if is_burst { wait_max } else { wait_max.min(objective) });
        let late = Waiting { due_at, last_due_at: prompt.last_due_at.max(due_at), ..*prompt };
        self.has_overflowed = !queue.has_time_for(forecast, &late, SLACK, None)
            || forecast.must_fail(&late, queue.work_of(|it| it.due_at <= due_at));
        (!self.has_overflowed).then_some(late)
    }
}

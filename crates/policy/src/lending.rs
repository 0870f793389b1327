//! How a machine that is decoding lends the time between its steps to passes.
//!
//! ```text
//! │ step │ pass │ step │ pass │ step │      a round fits in the inter-token objective
//! ```

use std::time::Duration;

use baton_protocol::{Class, ItlObjective, PASS_TIME_MIN};

use crate::prefill::{Forecast, Queue, Waiting};

/// While streams that have lost their worker wait for passes, a round may be this many times as long.
/// Streams here are slowed for a moment, so that those need not pause for seconds.
const URGENT_ROUND_FACTOR: u32 = 2;

/// Streams that join a lender shrink its passes. Once a prompt is this late for it, they wait instead.
const OVERDUE_MAX: Duration = Duration::from_secs(1);

/// Streams wait this long for a pass, if a prompt would otherwise be failed.
pub const RESCUE_PASS_TIME: Duration = Duration::from_millis(250);

/// What passes may have of each round.
#[derive(Clone, Copy)]
pub struct Loan {
    step_time: Duration,
    round_max: Duration,
}

impl Loan {
    /// A pass fits between two steps, and no token is late for it.
    pub fn has_room(self) -> bool {
        self.step_time + PASS_TIME_MIN <= self.round_max
    }

    /// Turns the forecast for a machine with no streams into one for this lender.
    pub fn slow(self, alone: Forecast, pass_overhead: Duration) -> Forecast {
        Forecast {
            starts_at: alone.starts_at + self.round(),
            pace: alone.pace * self.stretch(pass_overhead),
            is_lending: true,
            ..alone
        }
    }

    fn round(self) -> Duration {
        self.step_time + self.pass_time()
    }

    /// How many times as long a prompt takes as on a machine that has no streams.
    pub fn stretch(self, pass_overhead: Duration) -> f64 {
        self.round().div_duration_f64(
            self.pass_time().saturating_sub(pass_overhead).max(PASS_TIME_MIN / 10),
        )
    }

    pub fn pass_time(self) -> Duration {
        self.round_max.saturating_sub(self.step_time).max(PASS_TIME_MIN)
    }
}

/// Whether the `first` prompt of the queue is so late that streams must wait for its passes.
pub fn is_starved(now: Duration, first: &Waiting, queue: &Queue, pace: f64) -> bool {
    let starved_at = match first.account.class {
        Class::Interactive => first.due_at.saturating_add(OVERDUE_MAX),
        // Its deadline is all but the limit on its first token.
        Class::Batch => {
            first.due_at.saturating_sub((2 * queue.timely_work()).mul_f64(pace) + OVERDUE_MAX / 2)
        }
    };
    !first.is_deferred && now > starved_at
}

/// Whether an interactive prompt would be failed if passes had only half of the time. `prompts` are in
/// the order in which they will run.
pub fn needs_the_machine(now: Duration, prompts: impl Iterator<Item = Waiting>, pace: f64) -> bool {
    let mut work = Duration::ZERO;
    let is_pressed = |it: Waiting| {
        work += it.work;
        let done_at = now + (2 * work).mul_f64(pace) + RESCUE_PASS_TIME;
        it.fails_at.is_some_and(|fails_at| done_at > fails_at)
    };
    prompts.filter(|it| !it.account.is_batch()).any(is_pressed)
}

/// Divides the machine's time between steps and passes.
#[derive(Default)]
pub struct TimeSlices {
    objective: ItlObjective,
    step_ended_at: Duration,
    /// Nothing has run since that step.
    is_after_step: bool,
    /// A moving average of the time between steps.
    gap: Duration,
    /// A pass has run since that step.
    has_lent: bool,
    /// The prompt of a stream that has lost its worker is waiting.
    pub is_urgent: bool,
    /// By how much rounds with a pass have overrun, less what later ones have made up. A pass can take
    /// longer than was foreseen, as when it waits for a core.
    deficit: Duration,
}

impl TimeSlices {
    pub fn new(objective: ItlObjective) -> Self {
        Self { objective, ..Self::default() }
    }

    pub fn loan_beside(&self, step_time: Duration) -> Loan {
        let usual = self.objective.round_max();
        let round_max = match self.is_urgent {
            true => usual * URGENT_ROUND_FACTOR,
            false => usual.saturating_sub(self.deficit),
        };
        Loan { step_time, round_max }
    }

    /// None while earlier passes are being made up for.
    pub fn pass_time_beside(&self, step_time: Duration) -> Option<Duration> {
        let loan = self.loan_beside(step_time);
        (loan.has_room() || self.deficit < PASS_TIME_MIN).then(|| loan.pass_time())
    }

    pub fn step_ended(&mut self, at: Duration) {
        let (round, round_max) =
            (at.saturating_sub(self.step_ended_at), self.objective.round_max());
        self.gap = (7 * self.gap + round.min(round_max)) / 8;
        // It is bounded, and falls with every round that has no pass, so no admitted prompt waits for ever.
        self.deficit = if std::mem::take(&mut self.has_lent) {
            (self.deficit + round).saturating_sub(round_max).min(4 * round_max)
        } else {
            self.deficit.saturating_sub(round_max.saturating_sub(round).max(PASS_TIME_MIN))
        };
        (self.step_ended_at, self.is_after_step) = (at, true);
    }

    pub fn lent(&mut self) {
        self.has_lent = true;
    }

    /// The next step has followed the last one, with no pass between.
    pub fn pass_over_step(&mut self) {
        self.is_after_step = false;
    }

    /// The next pass need not wait for earlier ones to be made up for.
    pub fn forgive_overruns(&mut self) {
        self.deficit = Duration::ZERO;
    }

    pub fn gap(&self) -> Duration {
        self.gap
    }

    /// The machine is free. Returns how long a pass may take if one may run, and from when a step
    /// counts if none does. `step_time` is the next step's, if there are streams.
    pub fn next(
        &mut self,
        now: Duration,
        step_time: Option<Duration>,
    ) -> (Option<Duration>, Duration) {
        let is_after_step = std::mem::take(&mut self.is_after_step);
        match step_time {
            None => {
                (self.has_lent, self.deficit) = (false, Duration::ZERO);
                (Some(Duration::MAX), now)
            }
            Some(step_time) if is_after_step => {
                let late_by = now - self.step_ended_at;
                (self.pass_time_beside(step_time + late_by), self.step_ended_at)
            }
            Some(_) => (None, now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_that_overruns_is_made_up_for_before_the_next() {
        let (mut slices, step) =
            (TimeSlices::new(ItlObjective::default()), Duration::from_millis(40));
        let mut now = Duration::from_millis(100);
        slices.lent();
        slices.step_ended(now);
        let mut rounds = 1;
        while slices.next(now, Some(step)).0.is_none() {
            (now, rounds) = (now + step, rounds + 1);
            slices.step_ended(now);
        }
        assert!(now / rounds <= ItlObjective::default().0 && rounds < 10, "{rounds} in {now:?}");
    }
}

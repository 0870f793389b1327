//! What work costs on this vLLM.

use std::time::Duration;

/// How much of the engine's time the pace is averaged over.
const MEMORY: Duration = Duration::from_secs(3);

/// Costs are linear, and attention is not. At most, it doubles the time of a prompt of this length.
pub(super) const ATTENTION_TOKENS: u32 = 1024;

/// A linear cost model, fitted to two measurements at start-up and scaled by the pace seen since.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    base: Duration,
    each: Duration,
    /// Decaying sums, in seconds.
    spent: f64,
    expected: f64,
    /// How many times as long it takes for sharing the engine with streams.
    pub(super) stretch: f64,
}

impl Default for Cost {
    fn default() -> Self {
        Self { base: Duration::ZERO, each: Duration::ZERO, spent: 1.0, expected: 1.0, stretch: 1.0 }
    }
}

impl Cost {
    /// Fits it to the times for one and for `count`. The slope stays positive, whatever the noise.
    pub fn through(one: Duration, count: u32, many: Duration) -> Self {
        let each = (many.saturating_sub(one) / (count - 1)).max(many / count / 16);
        Self { base: one.min(many).saturating_sub(each), each, ..Self::default() }
    }

    /// The time that it would have taken at start-up.
    pub(super) fn work(&self, count: usize) -> Duration {
        self.base + self.each * count as u32
    }

    pub(super) fn work_of_one_more(&self) -> Duration {
        self.each
    }

    /// Wall time for each unit of work.
    pub(super) fn pace(&self) -> f64 {
        self.spent / self.expected * self.stretch
    }

    /// With the engine to itself.
    pub(super) fn alone(self) -> Self {
        Self { stretch: 1.0, ..self }
    }

    pub(super) fn of(&self, count: usize) -> Duration {
        self.work(count).mul_f64(self.pace())
    }

    pub(super) fn of_one_more(&self) -> Duration {
        self.each.mul_f64(self.pace())
    }

    /// The longest that computing a sequence could take. A step's cost will do, since a token of a
    /// pass costs no more than a stream of a step.
    pub(super) fn of_sequence_at_most(&self, tokens: u32) -> Duration {
        self.of_one_more() * tokens * (1 + tokens / ATTENTION_TOKENS)
    }

    /// `share`: how much of that time this observation is to count for. One stall counts for little.
    pub(super) fn observe(&mut self, count: usize, took: Duration, share: f64) {
        let took = took.min(4 * self.of(count) + MEMORY / 3).mul_f64(share);
        let kept = (-took.div_duration_f64(MEMORY)).exp();
        let expected = self.work(count).as_secs_f64() * share;
        self.spent = self.spent * kept + took.as_secs_f64();
        self.expected = self.expected * kept + expected;
    }
}

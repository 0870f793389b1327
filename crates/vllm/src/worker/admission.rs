//! What work costs on this vLLM, and who gets in when there is too much of it.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{Priority, Refusal, Tenant};

/// How much of the engine's time the pace is averaged over.
const MEMORY: Duration = Duration::from_secs(3);

/// How far a worker may be overfilled, by lost streams and by tenants under their share.
const OVERFILL: f64 = 1.5;

/// A line through two measurements at the start, times the pace that has been seen since.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cost {
    base: Duration,
    each: Duration,
    /// Decaying sums, in seconds.
    spent: f64,
    expected: f64,
}

impl Default for Cost {
    fn default() -> Self {
        Self { base: Duration::ZERO, each: Duration::ZERO, spent: 1.0, expected: 1.0 }
    }
}

impl Cost {
    /// From the times for one, and for `count`. Noise cannot make more look free.
    pub(super) fn through(one: Duration, count: u32, many: Duration) -> Self {
        let each = (many.saturating_sub(one) / (count - 1)).max(many / count / 16);
        Self { base: one.min(many).saturating_sub(each), each, ..Self::default() }
    }

    pub(super) fn of(&self, count: usize) -> Duration {
        (self.base + self.each * count as u32).mul_f64(self.spent / self.expected)
    }

    pub(super) fn of_one_more(&self) -> Duration {
        self.each.mul_f64(self.spent / self.expected)
    }

    /// `share`: how much of that time this observation is to count for. One stall counts for little.
    pub(super) fn observe(&mut self, count: usize, took: Duration, share: f64) {
        let took = took.min(4 * self.of(count) + MEMORY / 3).mul_f64(share);
        let kept = (-took.div_duration_f64(MEMORY)).exp();
        let expected = (self.base + self.each * count as u32).as_secs_f64() * share;
        self.spent = self.spent * kept + took.as_secs_f64();
        self.expected = self.expected * kept + expected;
    }
}

#[derive(Debug, PartialEq)]
pub(super) enum Admitted {
    InRoom,
    /// It is a lost stream, or its tenant has less than an equal share.
    Overfilling,
}

/// One rule for both stages, in any one unit. An idle worker takes anything, so that it stays measured.
pub(super) fn admit(
    (tenant, priority, amount): (Tenant, Priority, f64),
    holdings: impl Iterator<Item = (Tenant, f64)>,
    capacity: f64,
) -> Result<Admitted, Refusal> {
    let mut held = BTreeMap::from([(tenant, amount)]);
    holdings.for_each(|(tenant, amount)| *held.entry(tenant).or_default() += amount);
    let (total, share) = (held.values().sum::<f64>(), capacity / held.len() as f64);
    let is_within_share = held[&tenant] <= share;
    if total <= capacity || total == amount {
        Ok(Admitted::InRoom)
    } else if !is_within_share && priority == Priority::New {
        Err(Refusal::OverShare)
    } else if total <= OVERFILL * capacity {
        Ok(Admitted::Overfilling)
    } else {
        Err(Refusal::Busy)
    }
}

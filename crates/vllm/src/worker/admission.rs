//! What work costs on this vLLM, and who gets in when there is too much of it.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{Priority, Refusal, Tenant};

/// How much of the engine's time the pace is averaged over.
const MEMORY: Duration = Duration::from_secs(3);

/// How far a worker may be overfilled, by lost streams and by tenants under their share.
const OVERFILL: f64 = 1.4;

/// A linear cost model, fitted to two measurements at start-up and scaled by the pace seen since.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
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
    /// Fits it to the times for one and for `count`. The slope stays positive, whatever the noise.
    pub fn through(one: Duration, count: u32, many: Duration) -> Self {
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

/// One rule for both stages. `fill` is how full the worker would be, and `holdings` what each piece
/// of its work would hold of `capacity`, the new one included. An idle worker takes anything, so that
/// it stays measured.
pub(super) fn admit(
    tenant: Tenant,
    priority: Priority,
    fill: f64,
    holdings: impl Iterator<Item = (Tenant, f64)> + Clone,
    capacity: f64,
) -> Result<(), Refusal> {
    if fill <= 1.0 || holdings.clone().count() == 1 {
        return Ok(());
    }
    let mut held = BTreeMap::<_, f64>::new();
    holdings.for_each(|(tenant, amount)| *held.entry(tenant).or_default() += amount);
    if priority == Priority::New && held[&tenant] > capacity / held.len() as f64 {
        return Err(Refusal::OverShare);
    }
    if fill <= OVERFILL { Ok(()) } else { Err(Refusal::Busy) }
}

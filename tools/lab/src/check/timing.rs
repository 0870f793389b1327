//! Latencies that have a limit, and which of them a failed control makes void.

use std::{collections::BTreeMap, fmt, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    histogram::Histogram,
    void::{Slot, Void},
};

/// Latencies with a limit. Those over it are counted exactly.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Limited {
    /// The void ones too.
    pub latencies: Histogram,
    slots: BTreeMap<Slot, Timings>,
    void: Timings,
    /// Late however long they took, and whatever the control did.
    unanswered: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Timings {
    count: u64,
    late: u64,
    slowest: Duration,
}

impl Timings {
    fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.late += other.late;
        self.slowest = self.slowest.max(other.slowest);
    }
}

impl Limited {
    /// Whether it is late.
    pub(super) fn add(
        &mut self,
        timing: Range<Duration>,
        limit: Duration,
        gateways: [usize; 2],
    ) -> bool {
        let slowest = timing.end - timing.start;
        let is_late = slowest > limit;
        self.latencies.add(slowest);
        let slot = self.slots.entry(Slot::new(&timing, limit, gateways)).or_default();
        slot.merge(Timings { count: 1, late: is_late.into(), slowest });
        is_late
    }

    pub(super) fn add_unanswered(&mut self, latency: Duration) {
        self.latencies.add(latency);
        self.unanswered += 1;
    }

    pub(super) fn set_aside(&mut self, void: &Void) {
        let covered = self.slots.extract_if(.., |slot, _| void.covers(slot));
        covered.for_each(|(_, timings)| self.void.merge(timings));
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.latencies.merge(&other.latencies);
        self.void.merge(other.void);
        self.unanswered += other.unanswered;
        for (&slot, &timings) in &other.slots {
            self.slots.entry(slot).or_default().merge(timings);
        }
    }

    fn judged(&self) -> Timings {
        let mut all =
            Timings { count: self.unanswered, late: self.unanswered, ..Timings::default() };
        self.slots.values().for_each(|&timings| all.merge(timings));
        all
    }

    /// How many were late, of those that are not void.
    pub fn late(&self) -> u64 {
        self.judged().late
    }

    pub(super) fn is_late_at_p99(&self) -> bool {
        self.late() * 100 > self.judged().count
    }
}

impl fmt::Display for Limited {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (all, Timings { count, late, .. }) = (self.latencies.percentiles(), self.judged());
        if all.count == 0 {
            return formatter.write_str("none");
        }
        write!(
            formatter,
            "p99 {:.1} ms, max {:.1} ms, {late} of {count} late",
            all.p99_ms, all.max_ms
        )?;
        let Timings { count: count @ 1.., late, slowest } = self.void else { return Ok(()) };
        write!(
            formatter,
            " (unproven: {late} of {count} late in void seconds, up to {slowest:.1?})"
        )
    }
}

//! What one host's pools say about themselves, second by second. Hosts add up.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    clock::sleep_until,
    fleet::{Fleet, Metrics, metrics},
    load::Load,
};

/// Gauges at the end of a second, and what the counters gained during it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pools {
    /// How many answered. The other figures leave out the rest.
    pub count: u64,
    pub pages_free: u64,
    pub pages_in_use: u64,
    pub pages_quarantined: u64,
    pub quarantine_oldest_seconds: f64,
    pub tickets_quarantined: u64,
    pub stale_writes_refused: u64,
    pub seal_failures: u64,
    /// How many had streams.
    pub decoding: u64,
    pub pass_seconds: f64,
}

impl Pools {
    fn between(before: &Metrics, now: &Metrics) -> Self {
        let gauge = |name| now.get(name) as u64;
        let gained = |counter| (now.get(counter) - before.get(counter)) as u64;
        Self {
            count: 1,
            pages_free: gauge(metrics::PAGES_FREE) + gauge(metrics::PAGES_CACHED),
            pages_in_use: now.pages_in_use() as u64,
            pages_quarantined: gauge(metrics::PAGES_QUARANTINED),
            quarantine_oldest_seconds: now.get(metrics::QUARANTINE_OLDEST_SECONDS),
            tickets_quarantined: gained(metrics::TICKETS_QUARANTINED),
            stale_writes_refused: gained(metrics::STALE_WRITES_REFUSED),
            seal_failures: gained(metrics::SEAL_FAILURES),
            decoding: gauge(metrics::STREAMS).min(1),
            pass_seconds: now.get(metrics::PASS_SECONDS) - before.get(metrics::PASS_SECONDS),
        }
    }

    fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.pages_free += other.pages_free;
        self.pages_in_use += other.pages_in_use;
        self.pages_quarantined += other.pages_quarantined;
        self.quarantine_oldest_seconds =
            self.quarantine_oldest_seconds.max(other.quarantine_oldest_seconds);
        self.tickets_quarantined += other.tickets_quarantined;
        self.stale_writes_refused += other.stale_writes_refused;
        self.seal_failures += other.seal_failures;
        self.decoding += other.decoding;
        self.pass_seconds += other.pass_seconds;
    }
}

/// Returns when `load` stops sending. A second that a slow node made it miss is left empty.
pub fn watch(fleet: &Fleet, load: &Load) -> Vec<Pools> {
    let mut latest = BTreeMap::new();
    let mut read = || {
        let mut total = Pools::default();
        let nodes = fleet.nodes().unwrap_or_default();
        for node in nodes.iter().filter(|node| node.role.is_worker()) {
            let Ok(now) = node.metrics() else { continue };
            let before = latest.insert(node.pid, now.clone()).unwrap_or_default();
            total.merge(Pools::between(&before, &now));
        }
        total
    };
    let seconds = (0..=load.window.end.as_secs()).map(|second| {
        let due = load.start + Duration::from_secs(second);
        sleep_until(due);
        if due.elapsed() < Duration::from_secs(1) { read() } else { Pools::default() }
    });
    // The first reading only finds where the counters start.
    seconds.collect::<Vec<_>>().split_off(1)
}

/// Second by second.
pub fn merge(ours: &mut Vec<Pools>, theirs: Vec<Pools>) {
    ours.resize(ours.len().max(theirs.len()), Pools::default());
    ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| ours.merge(theirs));
}

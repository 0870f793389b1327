//! The requests that were in an engine when it died or hung. Any of them may be why.
//!
//! They are known by their bodies, since a client's retry need not have the same ID.

use std::time::Duration;

use baton_protocol::{BodyDigest, Suspect, Tenant};
use rustc_hash::{FxHashMap, FxHashSet};

/// Longer than an engine takes to start again.
const MEMORY: Duration = Duration::from_secs(600);

/// A request that an engine had only begun is the likelier cause, and is barred after two engines.
/// One that was making tokens is barred after four, so that a stream outlives ordinary faults.
const POINTS_MAX: u8 = 4;
const POINTS_IF_NEW: u8 = 2;
const POINTS_IF_RUNNING: u8 = 1;

#[derive(Default)]
pub struct Suspects(FxHashMap<(Tenant, BodyDigest), Record>);

#[derive(Default)]
struct Record {
    points: u8,
    /// As in [`Suspect::is_culprit`].
    is_culprit: bool,
    forgotten_at: Duration,
}

impl Suspects {
    /// One engine's. Many requests with one body count once.
    pub fn add(&mut self, now: Duration, mut suspects: Vec<Suspect>) {
        self.0.retain(|_, it| now < it.forgotten_at);
        suspects.sort_by_key(|it| it.was_running);
        let mut counted = FxHashSet::default();
        for Suspect { tenant, body, was_running, is_culprit } in suspects {
            if counted.insert((tenant, body)) {
                let record = self.0.entry((tenant, body)).or_default();
                let more = if was_running { POINTS_IF_RUNNING } else { POINTS_IF_NEW };
                record.points = record.points.saturating_add(more);
                record.is_culprit |= is_culprit == Some(true);
                record.forgotten_at = now + MEMORY;
            }
        }
    }

    /// An engine has recovered, or has answered it to its end. False if it was no suspect, or is a culprit.
    pub fn clear(&mut self, tenant: Tenant, body: BodyDigest) -> bool {
        let is_cleared = self.0.get(&(tenant, body)).is_some_and(|it| !it.is_culprit);
        if is_cleared {
            self.0.remove(&(tenant, body));
        }
        is_cleared
    }

    pub fn is_barred(&self, now: Duration, tenant: Tenant, body: BodyDigest) -> bool {
        self.points(now, tenant, body) >= POINTS_MAX
    }

    pub(crate) fn is_nearly_barred(&self, now: Duration, tenant: Tenant, body: BodyDigest) -> bool {
        self.points(now, tenant, body) >= POINTS_MAX - POINTS_IF_NEW
    }

    fn points(&self, now: Duration, tenant: Tenant, body: BodyDigest) -> u8 {
        match self.0.get(&(tenant, body)).filter(|it| now < it.forgotten_at) {
            Some(record) if record.is_culprit => POINTS_MAX,
            Some(record) => record.points,
            None => 0,
        }
    }
}

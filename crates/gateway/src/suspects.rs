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

/// Each one's points, and when they are forgotten.
#[derive(Default)]
pub struct Suspects(FxHashMap<(Tenant, BodyDigest), (u8, Duration)>);

impl Suspects {
    /// One engine's. Many requests with one body count once.
    pub fn add(&mut self, now: Duration, mut suspects: Vec<Suspect>) {
        self.0.retain(|_, (_, until)| now < *until);
        suspects.sort_by_key(|it| it.was_running);
        let mut counted = FxHashSet::default();
        for Suspect { tenant, body, was_running } in suspects {
            if counted.insert((tenant, body)) {
                let (points, until) = self.0.entry((tenant, body)).or_default();
                let more = if was_running { POINTS_IF_RUNNING } else { POINTS_IF_NEW };
                (*points, *until) = (points.saturating_add(more), now + MEMORY);
            }
        }
    }

    /// An engine has answered it to its end. False if it was no suspect.
    pub fn clear(&mut self, tenant: Tenant, body: BodyDigest) -> bool {
        self.0.remove(&(tenant, body)).is_some()
    }

    pub fn is_barred(&self, now: Duration, tenant: Tenant, body: BodyDigest) -> bool {
        self.points(now, tenant, body) >= POINTS_MAX
    }

    pub(crate) fn is_nearly_barred(&self, now: Duration, tenant: Tenant, body: BodyDigest) -> bool {
        self.points(now, tenant, body) >= POINTS_MAX - POINTS_IF_NEW
    }

    fn points(&self, now: Duration, tenant: Tenant, body: BodyDigest) -> u8 {
        self.0.get(&(tenant, body)).filter(|(_, until)| now < *until).map_or(0, |it| it.0)
    }
}

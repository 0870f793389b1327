//! A fleet under test: what its operator sees, and relays that spoil its links.

mod relay;
mod throttle;

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;

pub use baton_admin::{
    Fleet, Metrics, NicFault, NicFaultKind, Node, PROMPT_DRAIN, Role, Signal, call_admin, metrics,
    signal,
};
pub use relay::{Flips, LinkKind, Relays};
pub use throttle::Throttle;

use crate::check::{RECLAIM_LIMIT, Reclaim};
use metrics::PAGES_QUARANTINED;

const POLL: Duration = Duration::from_millis(20);

/// Waits until no page is quarantined, for as long as P3 allows.
pub fn await_reclaim(fleet: &Fleet) -> Result<Reclaim> {
    let began = Instant::now();
    loop {
        let left = fleet.metrics(Role::Decode).map(|metrics| metrics.get(PAGES_QUARANTINED));
        let after = began.elapsed();
        if matches!(left, Ok(0.0)) || after > RECLAIM_LIMIT {
            return Ok(Reclaim { pages_left: left? as u64, after });
        }
        sleep(POLL);
    }
}

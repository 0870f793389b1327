//! The IDs that this gateway has seen cancelled in the last minute. It refuses them without asking.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::RequestKey;

use crate::MEMORY;

/// Any more are left to the table.
const IDS_MAX: usize = 1 << 20;

/// After a long pause everything expires at once, and a cancel must not wait behind it.
const EXPIRIES_PER_TICK_MAX: usize = 8192;

/// A B-tree, because rehashing a map of this size would pause the gateway and delay cancels.
#[derive(Clone, Debug, Default)]
pub(super) struct Barred {
    until: BTreeMap<RequestKey, Duration>,
    /// Each key once, with when to see whether it has expired.
    expiries: VecDeque<(Duration, RequestKey)>,
}

impl Barred {
    pub(super) fn insert(&mut self, cancelled_at: Duration, key: RequestKey) {
        let until = cancelled_at + MEMORY;
        if let Some(earlier) = self.until.get_mut(&key) {
            *earlier = until.max(*earlier);
        } else if self.until.len() < IDS_MAX {
            self.until.insert(key, until);
            self.expiries.push_back((until, key));
        }
    }

    pub(super) fn contains(&self, now: Duration, key: RequestKey) -> bool {
        self.until.get(&key).is_some_and(|&until| now < until)
    }

    pub(super) fn expire(&mut self, now: Duration) {
        for _ in 0..EXPIRIES_PER_TICK_MAX {
            let Some((_, key)) = self.expiries.pop_front_if(|(at, _)| *at <= now) else { break };
            match self.until[&key] {
                until if now < until => self.expiries.push_back((until, key)),
                _ => _ = self.until.remove(&key),
            }
        }
    }
}

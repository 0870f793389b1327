//! Names the replicas of the ID table that this gateway cannot use.
//!
//! It serves for as long as it reaches one, so nothing else shows that its `--ids` are wrong, or that a
//! firewall is in the way, until that one is lost.

use std::time::Duration;

use baton_runtime::{PAUSE_MIN, Trouble};

/// A replica that restarts, or a link that is dialled again, is back sooner.
const TROUBLE_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct ReplicaWatch {
    /// By ordinal.
    replicas: Vec<Replica>,
    checked_at: Duration,
}

struct Replica {
    address: String,
    missed_for: Duration,
    trouble: Option<Trouble>,
}

impl ReplicaWatch {
    pub(super) fn new(addresses: &[String]) -> Self {
        let replica = |it: &String| Replica {
            address: it.clone(),
            missed_for: Duration::ZERO,
            trouble: None,
        };
        Self { replicas: addresses.iter().map(replica).collect(), checked_at: Duration::ZERO }
    }

    pub(super) fn tick(&mut self, now: Duration, is_missed: impl Fn(usize) -> bool) {
        // This process's own pause does not count.
        let passed = (now - std::mem::replace(&mut self.checked_at, now)).min(PAUSE_MIN);
        for (ordinal, Replica { address, missed_for, trouble }) in
            self.replicas.iter_mut().enumerate()
        {
            *missed_for = if is_missed(ordinal) { *missed_for + passed } else { Duration::ZERO };
            if *missed_for < TROUBLE_AFTER {
                *trouble = None;
            } else if trouble.is_none() {
                let text = format!(
                    "no replica of its ID table answers at {address}: check that one runs there, \
                     the gateway's --ids, and the network between them"
                );
                tracing::warn!("{text}");
                trouble.insert(Trouble::default()).report(text);
            }
        }
    }
}

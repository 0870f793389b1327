//! What can be done to the replicas of the ID table.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};

use crate::fleet::{Fleet, Node, Role, Signal, signal};

/// For replicas to come back. The verdicts say whether they were quick enough.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug)]
pub enum TableFault {
    /// It lasts until they all vote again.
    KillAll,
    SlowDisks {
        sync: Duration,
        lasts: Duration,
    },
    HangLeadersDisk {
        lasts: Duration,
    },
}

impl TableFault {
    pub fn label(self) -> String {
        match self {
            Self::KillAll => "kill every replica".into(),
            Self::SlowDisks { sync, .. } => format!("syncs take {sync:?}"),
            Self::HangLeadersDisk { .. } => "the leader's disk hangs".into(),
        }
    }

    /// Returns when it has healed, and says how many replicas it hit.
    pub fn inject(self, fleet: &Fleet) -> Result<u64> {
        let mut replicas = fleet.nodes_of(Role::Ids)?;
        let (sync, lasts) = match self {
            Self::KillAll => return kill_all(&replicas),
            Self::SlowDisks { sync, lasts } => (sync, lasts),
            Self::HangLeadersDisk { lasts } => {
                replicas.retain(Node::is_leader);
                (2 * lasts, lasts)
            }
        };
        replicas.iter().try_for_each(|replica| replica.slow_disk(sync, lasts))?;
        sleep(lasts);
        Ok(replicas.len() as u64)
    }
}

fn kill_all(replicas: &[Node]) -> Result<u64> {
    // Or one that is back could copy the table from one that has yet to die.
    for blow in [Signal::STOP, Signal::KILL] {
        replicas.iter().try_for_each(|replica| signal(replica.pid, blow))?;
    }
    let began = Instant::now();
    let is_back = |it: &Node| it.status().is_ok_and(|it| it["ready"] == true);
    while !replicas.iter().all(is_back) {
        ensure!(began.elapsed() < PATIENCE, "the replicas did not come back");
        sleep(POLL);
    }
    Ok(replicas.len() as u64)
}

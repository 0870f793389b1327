//! Finds out that a replica has gone back to an old state, as when its machine is restored from a snapshot.
//!
//! It then has its old Raft ID, and has forgotten entries and votes. It cannot tell that from a pause,
//! but its peers can. Each message bears a count: one more than the highest that its sender has had from
//! its receiver. So a count that skips ahead answers a message that the receiver does not remember.

use indexmap::IndexMap;

use super::messages::{RaftId, Stamp};

/// How many processes are remembered. There is a new one for each restart of another replica.
const PROCESSES_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Exchanges {
    /// The highest count from each process, of which the last has been heard last.
    highest: IndexMap<u64, u64>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Age {
    Current,
    /// The message was overtaken, or its sender has gone back.
    MessageIsOld,
    ReceiverIsOld,
}

impl Exchanges {
    pub fn stamp(&self, to: RaftId) -> Stamp {
        Stamp { to, count: self.highest.get(&to.0).unwrap_or(&0) + 1 }
    }

    pub fn receive(&mut self, from: RaftId, count: u64) -> Age {
        let is_full = self.highest.len() == PROCESSES_MAX;
        let highest = match self.highest.shift_remove(&from.0) {
            Some(highest) => highest,
            None if is_full => {
                self.highest.shift_remove_index(0);
                // It may be one that there was no room to remember.
                count
            }
            None => 0,
        };
        self.highest.insert(from.0, highest.max(count));
        match count.checked_sub(highest) {
            None => Age::MessageIsOld,
            Some(0..=2) => Age::Current,
            Some(_) => Age::ReceiverIsOld,
        }
    }
}

//! A process as it was, as when a snapshot of its machine is restored. A replica is deterministic, so
//! one that is given the same inputs is in the same state.

use std::time::Duration;

use baton_protocol::table::Call;

use super::{GATEWAY, Process};
use crate::replica::{PeerMessage, Replica, Settings};

/// What a replica was given in one step.
pub(super) struct Input {
    pub now: Duration,
    pub messages: Vec<PeerMessage>,
    pub calls: Vec<Call>,
}

impl Process {
    pub(super) fn new(start @ (settings, seed): (Settings, u64)) -> Self {
        Self {
            replica: Replica::new(settings, seed),
            start,
            inputs: Vec::new(),
            is_restored: false,
            runs_at: 0,
            inbox: Vec::new(),
            seen: (0, 0),
        }
    }

    pub(super) fn snapshot(&self) -> Self {
        let mut twin = Self { is_restored: true, seen: self.seen, ..Self::new(self.start) };
        for Input { now, messages, calls } in &self.inputs {
            messages.iter().for_each(|it| twin.replica.handle_peer(*now, it.clone()));
            calls.iter().for_each(|it| twin.replica.handle_call(GATEWAY.0, it.clone()));
            twin.replica.poll_actions(*now);
        }
        assert_eq!(twin.replica.log_ends(), self.replica.log_ends());
        twin
    }
}

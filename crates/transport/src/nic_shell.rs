//! What the threads of a NIC's process share: the NIC, and its queues to its owner.

use std::time::Duration;

use baton_runtime::{Driver, Shell};
use minicbor::{Decode, Encode};
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::oneshot;

use crate::queue_pair::QueuePair;
use crate::verbs::{Epoch, Event};
use crate::{FaultyNic, SharedMemory};

/// What the NIC posts to its owner.
#[derive(Encode, Decode)]
pub(crate) enum Completion {
    /// With its [`machine_time`], because the owner may not look for a while.
    #[n(0)]
    Event(#[n(0)] Duration, #[n(1)] Event),
    /// A connection was dropped for what it sent.
    #[n(1)]
    BadFrame,
}

/// A clock that both processes share.
pub(crate) fn machine_time() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("it is not negative")
}

pub(crate) struct NicShell {
    pub(crate) nic: FaultyNic<SharedMemory>,
    pub(crate) queues: QueuePair,
    /// Dropping an entry breaks its connection.
    pub(crate) connections: FxHashMap<u64, oneshot::Sender<()>>,
    pub(crate) connections_opened: u64,
}

impl NicShell {
    /// Call this before checking a write, because its bind may have rung no doorbell.
    pub(crate) fn take_commands(&mut self, now: Duration) {
        for command in self.queues.poll(false) {
            self.nic.command(now, command);
        }
    }
}

impl Shell for NicShell {
    fn tick(&mut self, now: Duration) {
        self.nic.tick(now);
    }

    fn settle(&mut self, _: Duration, _: &Driver<Self>) -> Option<Duration> {
        // The owner has not waited for these.
        let is_known = |event: &Event| matches!(event, Event::Bound { epoch: Epoch::NONE, .. });
        let mut has_posted = false;
        for event in self.nic.events().filter(|event| !is_known(event)) {
            self.queues.post(&Completion::Event(machine_time(), event));
            has_posted = true;
        }
        if has_posted {
            self.queues.notify();
        }
        self.nic.connections_to_break().for_each(|number| _ = self.connections.remove(&number));
        self.nic.wake_at()
    }
}

//! What the threads of a NIC's process share: the NIC, and its queues to its owner.

use std::io;
use std::time::Duration;

use baton_runtime::{Driver, Shell};
use minicbor::{Decode, Encode};
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{mpsc, oneshot};

use crate::lanes::{Action, Lanes};
use crate::queue_pair::QueuePair;
use crate::verbs::{Epoch, Event, ReachedBy};
use crate::{FaultyNic, LaneId, SharedMemory};

/// What the NIC posts to its owner.
#[derive(Encode, Decode)]
pub(crate) enum Completion {
    /// With its [`machine_time`], because the owner may not look for a while.
    #[n(0)]
    Event(#[n(0)] Duration, #[n(1)] Event),
    /// A connection was dropped for what it sent.
    #[n(1)]
    BadFrame,
    /// The NIC has its memory, its device and its port. It answers pings before that.
    #[n(2)]
    Started,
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
    /// Over TCP there are none.
    pub(crate) lanes: Lanes,
    pub(crate) lane_tasks: FxHashMap<LaneId, mpsc::Sender<Action>>,
    reached_by: Option<ReachedBy>,
    failure: Option<oneshot::Sender<io::Error>>,
}

impl NicShell {
    /// The process must end when `failure` is sent.
    pub(crate) fn new(
        nic: FaultyNic<SharedMemory>,
        queues: QueuePair,
        failure: oneshot::Sender<io::Error>,
    ) -> Self {
        Self {
            nic,
            queues,
            connections: FxHashMap::default(),
            connections_opened: 0,
            lanes: Lanes::default(),
            lane_tasks: FxHashMap::default(),
            reached_by: None,
            failure: Some(failure),
        }
    }

    /// A sender has connected or, over RDMA, one of its writes has arrived.
    pub(crate) fn note_reached(&mut self, by: ReachedBy) {
        if self.reached_by < Some(by) {
            self.reached_by = Some(by);
            self.queues.tell(&Completion::Event(machine_time(), Event::Reached { by }));
        }
    }

    /// The device cannot give a proof, so this process's exit must.
    pub(crate) fn give_up(&mut self, error: io::Error) {
        _ = self.failure.take().map(|failure| failure.send(error));
    }

    fn settle_lanes(&mut self, now: Duration) {
        self.lanes.recall(now, &mut self.nic.nic);
        for (id, action) in self.lanes.actions() {
            // A task ends early only when the process is about to.
            _ = self.lane_tasks[&id].try_send(action);
            if let Action::Destroy { .. } = action {
                self.lane_tasks.remove(&id);
            }
        }
    }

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
        self.lanes.tick(now);
        if self.lanes.is_stuck(now) {
            self.give_up(io::Error::other(
                "the RDMA device has not connected or flushed a queue pair",
            ));
        }
    }

    fn settle(&mut self, now: Duration, _: &Driver<Self>) -> Option<Duration> {
        self.settle_lanes(now);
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
        self.nic.wake_at().into_iter().chain(self.lanes.wake_at()).min()
    }
}

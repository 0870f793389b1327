//! Connections to NICs, and the pages that are waiting to leave through them.
//!
//! The connection pulls: pages stay in the store until it has room for them, so a slow NIC costs
//! no memory, and an aborted job's pages simply never leave.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_pool::Incarnation;
use baton_protocol::{Destination, Failure, Reply};
use baton_transport::verbs::Epoch;
use baton_transport::wire::{Packet, Write};
use rustc_hash::FxHashMap;

use crate::node::{Action, JobId, Prefill};

/// How much one call of [`Prefill::fill`] copies, give or take a page.
const FILL_BYTES: usize = 256 << 10;

/// A connection is given up if its bytes have not moved for so long, or it has had none to move.
const STALL_MAX: Duration = Duration::from_millis(600);
const IDLE_MAX: Duration = Duration::from_secs(120);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// One connection to one NIC. A new connection gets a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OutletId(pub u64);

#[derive(Default)]
pub(crate) struct Outlets {
    by_id: BTreeMap<OutletId, Outlet>,
    by_target: FxHashMap<Target, OutletId>,
    opened: u64,
    checked_at: Duration,
}

/// A NIC's address, and its pool's incarnation. A machine that reboots does not close its old
/// connections, and the first pages sent down one would be lost.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Target {
    nic: Arc<str>,
    incarnation: Incarnation,
}

struct Outlet {
    target: Target,
    /// Jobs with pages that are computed and not yet sent.
    ready: VecDeque<JobId>,
    /// Encoded [`Packet::End`]s.
    endings: Vec<u8>,
    /// When bytes last left, or began to wait.
    moved_at: Duration,
}

impl Outlets {
    pub(crate) fn count(&self) -> usize {
        self.by_id.len()
    }

    pub(crate) fn next_check(&self) -> Option<Duration> {
        (!self.by_id.is_empty()).then_some(self.checked_at + CHECK_INTERVAL)
    }

    fn open(&mut self, now: Duration, target: Target) -> OutletId {
        self.opened += 1;
        let id = OutletId(self.opened);
        self.by_target.insert(target.clone(), id);
        let outlet = Outlet { target, ready: VecDeque::new(), endings: Vec::new(), moved_at: now };
        self.by_id.insert(id, outlet);
        id
    }
}

impl Outlet {
    fn is_idle(&self) -> bool {
        self.ready.is_empty() && self.endings.is_empty()
    }
}

impl Prefill {
    /// Appends the next packets for that connection to `bytes`.
    pub fn fill(&mut self, now: Duration, outlet: OutletId, bytes: &mut Vec<u8>) {
        let Some(outlet) = self.outlets.by_id.get_mut(&outlet) else { return };
        outlet.moved_at = now;
        let mut sent = Vec::new();
        while let Some(&id) = outlet.ready.front().filter(|_| bytes.len() < FILL_BYTES) {
            let job = self.jobs.get_mut(&id);
            let Some(job) = job.filter(|job| job.pages_sent < job.pages_computed) else {
                outlet.ready.pop_front();
                continue;
            };
            let Destination { ticket, epoch, .. } = &job.destination;
            while job.pages_sent < job.pages_computed && bytes.len() < FILL_BYTES {
                let write = Write::new(ticket, *epoch, job.pages_sent);
                Packet::Write(write, self.store.sealed(&job.pins[job.pages_sent])).encode(bytes);
                job.pages_sent += 1;
            }
            if job.pages_sent == job.pins.len() {
                encode_end(&job.destination, bytes);
                sent.push(id);
            }
        }
        bytes.append(&mut outlet.endings);
        for id in sent {
            self.remove(id);
            self.reply(id.caller, Reply::Sent { attempt: id.attempt });
        }
    }

    /// Bytes may have been lost, or may still land. So no job that was using the connection goes on,
    /// or claims to have ended its writes.
    pub fn outlet_broke(&mut self, outlet: OutletId) {
        let Some(Outlet { target, .. }) = self.outlets.by_id.remove(&outlet) else { return };
        self.outlets.by_target.remove(&target);
        self.actions.push(Action::Disconnect(outlet));
        let broken = self.jobs.iter().filter(|(_, job)| job.outlet == outlet).map(|(&id, _)| id);
        for id in broken.collect::<Vec<_>>() {
            self.remove(id);
            let failure = Failure::TransferBroken;
            self.reply(id.caller, Reply::Failed { attempt: id.attempt, failure });
        }
    }

    /// Connects if need be.
    pub(crate) fn outlet_to(&mut self, now: Duration, destination: &Destination) -> OutletId {
        let Destination { nic, ticket, .. } = destination;
        let target = Target { nic: nic.clone(), incarnation: ticket.incarnation };
        let Some(&id) = self.outlets.by_target.get(&target) else {
            let id = self.outlets.open(now, target);
            self.actions.push(Action::Connect(id, nic.clone()));
            return id;
        };
        // It is about to be used, and must not be closed as idle.
        if let Some(outlet) = self.outlets.by_id.get_mut(&id).filter(|outlet| outlet.is_idle()) {
            outlet.moved_at = now;
        }
        id
    }

    /// The job has new pages to send.
    pub(crate) fn send(&mut self, now: Duration, id: JobId) {
        self.wake_outlet(now, self.jobs[&id].outlet).ready.push_back(id);
    }

    /// Tells the NIC that nothing more will be written under a ticket.
    pub(crate) fn end_writes(&mut self, now: Duration, destination: &Destination) {
        if destination.epoch != Epoch::NONE {
            let id = self.outlet_to(now, destination);
            encode_end(destination, &mut self.wake_outlet(now, id).endings);
        }
    }

    fn wake_outlet(&mut self, now: Duration, id: OutletId) -> &mut Outlet {
        let outlet = self.outlets.by_id.get_mut(&id).expect("a job does not outlive its outlet");
        if outlet.is_idle() {
            outlet.moved_at = now;
            self.actions.push(Action::Flush(id));
        }
        outlet
    }

    pub(crate) fn watch_outlets(&mut self, now: Duration) {
        let Some(due) = self.outlets.next_check().filter(|&due| due <= now) else { return };
        self.outlets.checked_at = now;
        // If this process was frozen, the stall is its own.
        if now - due > CHECK_INTERVAL {
            return;
        }
        let given_up = self.outlets.by_id.iter().filter(|(_, outlet)| {
            now - outlet.moved_at > if outlet.is_idle() { IDLE_MAX } else { STALL_MAX }
        });
        for id in given_up.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.outlet_broke(id);
        }
    }
}

/// Only the drain fence waits for a sender's last write.
fn encode_end(destination: &Destination, bytes: &mut Vec<u8>) {
    if destination.epoch != Epoch::NONE {
        Packet::End(destination.ticket.key).encode(bytes);
    }
}

//! From a reservation to pages that are safe to read, or safe to reuse.
//!
//! Timers here start fences and kill NICs. Only a [`Proof`] ever frees a page.

use std::time::Duration;

use baton_model::pages_for;
use baton_pool::{Key, Proof, Transfer};
use baton_protocol::{CallerId, Destination, Failure, Refusal, Reply, Reserve};
use baton_transport::Memory;
use baton_transport::verbs::{Command, Event, Sender};
use rand::Rng;

use crate::node::{Action, Decode, Owner};

/// Gateways abort the transfers that they give up on. This is for one that never gets to.
const TICKET_LEASE: Duration = Duration::from_secs(20);
const LEASE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A quiet NIC is pinged, and replaced if it still says nothing.
const NIC_PING_AFTER: Duration = Duration::from_millis(100);
const NIC_SILENCE_MAX: Duration = Duration::from_millis(350);

/// A request whose pages are on their way.
pub(crate) struct Arrival {
    pub(crate) owner: Owner,
    pub(crate) reserve: Reserve,
    pub(crate) transfer: Transfer,
    pub(crate) since: Duration,
}

/// A ticket whose pages are waiting for proof.
pub(crate) struct Quarantined {
    pub(crate) since: Duration,
    pub(crate) cause: Cause,
}

/// Why a transfer was cancelled. It is kept for the operator, and decides nothing.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Cause {
    Aborted,
    GatewayLost,
    LeaseExpired,
}

/// The NIC is watched only while it has a ticket.
#[derive(Clone, Copy, Debug)]
pub(crate) enum NicHealth {
    Heard { at: Duration },
    Pinged { at: Duration },
    BeingReplaced,
}

impl Default for NicHealth {
    fn default() -> Self {
        Self::Heard { at: Duration::ZERO }
    }
}

impl NicHealth {
    pub(crate) fn is_being_replaced(self) -> bool {
        matches!(self, Self::BeingReplaced)
    }
}

impl<M: Memory> Decode<M> {
    /// Opens a ticket. The gateway gets it once the NIC has bound it.
    pub(crate) fn open(
        &mut self,
        now: Duration,
        caller: CallerId,
        reserve: Reserve,
    ) -> Result<(), Refusal> {
        let key = Key(self.keys.random());
        let transfer =
            self.pool.open(key, pages_for(reserve.tokens as usize)).ok_or(Refusal::NoRoom)?;
        self.counters.pages_taken(now);
        // A NIC with no ticket has had nothing to say, so its silence counts from now.
        if self.next_nic_check().is_none() {
            self.nic = NicHealth::Heard { at: now };
        }
        let (ticket, sender) = (transfer.ticket().clone(), Sender(reserve.source.0));
        self.actions.push(Action::Nic(Command::Bind { ticket, sender }));
        let owner = Owner { caller, attempt: reserve.attempt };
        self.arrivals.insert(key, Arrival { owner, reserve, transfer, since: now });
        Ok(())
    }

    pub fn nic_event(&mut self, now: Duration, event: Event) {
        // A bind may be confirmed without the NIC having woken.
        if !self.nic.is_being_replaced() && !matches!(event, Event::Bound { .. }) {
            self.nic = NicHealth::Heard { at: now };
        }
        match event {
            Event::Bound { key, epoch } => {
                let Some(Arrival { owner, transfer, .. }) = self.arrivals.get(&key) else { return };
                let Owner { caller, attempt } = *owner;
                let (nic, ticket) = (self.settings.nic_address.clone(), transfer.ticket().clone());
                let destination = Destination { nic, epoch, ticket };
                self.report_load(caller);
                self.reply(caller, Reply::Granted { attempt, destination });
            }
            Event::Closed { key, complete } => {
                self.closed(now, key, Proof::closed_by_nic(key), complete)
            }
            Event::Counters { refused, outdated, delayed } => {
                self.counters.stale_writes_refused += refused;
                self.counters.outdated_writes_refused += outdated;
                self.counters.writes_delayed = delayed;
            }
            Event::Progress { .. } | Event::Pong => {}
        }
    }

    /// The NIC has been seen to exit, and commands go to a new one from now on.
    pub fn nic_replaced(&mut self, now: Duration) {
        let keys: Vec<Key> = self.arrivals.keys().chain(self.quarantined.keys()).copied().collect();
        for key in keys {
            self.closed(now, key, Proof::nic_exited(key), false);
        }
        self.nic = NicHealth::Heard { at: now };
        self.counters.nic_restarts += 1;
        self.counters.writes_delayed = 0;
    }

    /// No write can land under `key` any more, so its pages can be read or reused.
    fn closed(&mut self, now: Duration, key: Key, proof: Proof, complete: bool) {
        if let Some(Arrival { owner, reserve, transfer, .. }) = self.arrivals.remove(&key) {
            let pages = self.pool.accept(transfer, proof);
            if complete {
                self.join_batch(now, owner, &reserve, pages);
            } else {
                self.free(now, pages);
                self.fail(owner, Failure::TransferBroken);
            }
        } else if let Some(Quarantined { since, .. }) = self.quarantined.remove(&key) {
            let pages = self.pool.reclaim(proof);
            self.counters.reclaimed(now, since, pages);
        }
    }

    /// Quarantines the transfers that `is_abandoned` picks, and returns their owners. This is the
    /// only way out of `arrivals` without a proof.
    pub(crate) fn cancel_transfers(
        &mut self,
        now: Duration,
        cause: Cause,
        is_abandoned: impl Fn(&Arrival) -> bool,
    ) -> Vec<Owner> {
        let mut owners = Vec::new();
        for (_, arrival) in self.arrivals.extract_if(.., |_, arrival| is_abandoned(arrival)) {
            owners.push(arrival.owner);
            let key = self.pool.cancel(arrival.transfer);
            if self.settings.sabotage.no_fence {
                self.pool.reclaim(Proof::closed_by_nic(key));
                continue;
            }
            self.quarantined.insert(key, Quarantined { since: now, cause });
            self.counters.tickets_quarantined += 1;
            self.actions.push(Action::Nic(Command::Close(key)));
        }
        owners
    }

    pub(crate) fn watch_transfers(&mut self, now: Duration) {
        self.watch_nic(now);
        self.expire_leases(now);
    }

    pub(crate) fn next_transfer_check(&self) -> Option<Duration> {
        self.next_nic_check().into_iter().chain(self.next_lease_check()).min()
    }

    fn watch_nic(&mut self, now: Duration) {
        let Some(due) = self.next_nic_check().filter(|&due| due <= now) else { return };
        // If this process was frozen, the NIC's answer may be waiting unread.
        let overslept = now - due > NIC_PING_AFTER;
        if matches!(self.nic, NicHealth::Pinged { .. }) && !overslept {
            self.nic = NicHealth::BeingReplaced;
            self.actions.push(Action::ReplaceNic);
        } else {
            self.nic = NicHealth::Pinged { at: now };
            self.actions.push(Action::Nic(Command::Ping));
        }
    }

    fn expire_leases(&mut self, now: Duration) {
        if self.next_lease_check().is_none_or(|due| now < due) {
            return;
        }
        self.leases_checked_at = now;
        let has_expired = |arrival: &Arrival| now - arrival.since > TICKET_LEASE;
        for owner in self.cancel_transfers(now, Cause::LeaseExpired, has_expired) {
            self.fail(owner, Failure::TransferBroken);
        }
    }

    fn next_lease_check(&self) -> Option<Duration> {
        (!self.arrivals.is_empty()).then_some(self.leases_checked_at + LEASE_CHECK_INTERVAL)
    }

    fn next_nic_check(&self) -> Option<Duration> {
        match self.nic {
            _ if self.arrivals.is_empty() && self.quarantined.is_empty() => None,
            NicHealth::Heard { at } => Some(at + NIC_PING_AFTER),
            NicHealth::Pinged { at } => Some(at + NIC_SILENCE_MAX),
            NicHealth::BeingReplaced => None,
        }
    }
}

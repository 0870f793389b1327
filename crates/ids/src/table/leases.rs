//! How a gateway's lease begins, is renewed and ends.

use std::mem;
use std::time::Duration;

use baton_protocol::table::{Billing, LeaseId, Lessee, Order, Outcome, Renewal, Reply};

use super::lease::Lease;
use super::{Notice, Table};

/// How many missed cancels a renewal names.
const CANCELS_PER_RENEWAL_MAX: usize = 4096;

/// An ended lease is remembered for so long, so that a late copy of its `Acquire` does not begin it again.
pub(super) const ENDED_LEASE_MEMORY: Duration = Duration::from_secs(3600);

impl Table {
    pub(super) fn live_leases(&self) -> impl Iterator<Item = (LeaseId, &Lease)> {
        self.leases.iter().filter(|(_, it)| !it.has_ended).map(|(&id, it)| (id, it))
    }

    pub(super) fn live_lease(&mut self, id: LeaseId) -> Option<&mut Lease> {
        self.leases.get_mut(&id).filter(|it| !it.has_ended)
    }

    pub(super) fn acquire(&mut self, id: LeaseId, lessee: Lessee) -> Reply {
        let (now, lasts) = (self.head.now, self.head.settings.lease);
        let lease = self.leases.entry(id).or_insert_with(|| Lease::new(lessee, now, now + lasts));
        if lease.has_ended { Reply::LeaseEnded(self.id) } else { Reply::Acquired(self.id) }
    }

    pub(super) fn renew(&mut self, id: LeaseId, billing: Option<Billing>) -> Outcome {
        let (now, lasts) = (self.head.now, self.head.settings.lease);
        let Some(lease) = self.live_lease(id) else { return Outcome::Conflict };
        // Its gateway may not hear that leases have become shorter.
        (lease.renewed_at, lease.expires_at) = (now, lease.expires_at.max(now + lasts));
        let seat = lease.lessee.seat;
        let cancelled = Vec::from_iter(lease.held.cancelled().take(CANCELS_PER_RENEWAL_MAX));
        let others = self.live_leases().filter(|&(other, _)| other != id && seat.is_some());
        let predecessors = others.filter(|(_, it)| it.lessee.seat == seat).map(|(id, _)| id);
        Outcome::Renewed(Box::new(Renewal {
            lasts,
            predecessors: predecessors.collect(),
            cancelled: cancelled.into_iter().map(|it| self.records.at(it).key).collect(),
            restrictions: self.restrictions(),
            time: now,
            unbilled: self.exchange_bills(id, billing),
        }))
    }

    pub(super) fn expire_leases(&mut self, notices: &mut Vec<Notice>) {
        let expired = self.leases.iter().filter(|(_, it)| it.expires_at <= self.head.now);
        for id in Vec::from_iter(expired.map(|(&id, _)| id)) {
            match self.live_lease(id) {
                Some(_) => self.end_lease(id, notices),
                None => _ = self.leases.remove(&id),
            }
        }
    }

    /// Closes all that the lease held, and keeps for another gateway what this one may not have billed.
    pub(super) fn end_lease(&mut self, id: LeaseId, notices: &mut Vec<Notice>) {
        let now = self.head.now;
        let Some(lease) = self.live_lease(id) else { return };
        (lease.has_ended, lease.expires_at) = (true, now + ENDED_LEASE_MEMORY);
        let (outcomes, held) = (mem::take(&mut lease.outcomes), mem::take(&mut lease.held));
        let unanswered = mem::take(&mut lease.unanswered);
        match lease.bills.take() {
            Some(bills) => self.unbilled.extend(bills.into_unbilled()),
            None => self.unbilled.extend(outcomes.into_unbilled()),
        }
        for (slot, place) in held.iter() {
            self.unbilled.extend(self.records.at_mut(place).unbilled_by(id, slot));
            self.records.close(now, place, (id, slot), true);
        }
        self.records.tails.forget(id);
        self.assume_answered(unanswered.into_values());
        notices.push(Notice::Gateway(id, Reply::LeaseEnded(self.id)));
    }

    pub(super) fn obey(&mut self, order: Order, notices: &mut Vec<Notice>) -> bool {
        match order {
            Order::Confirm { none_lost } => {
                self.head.confirms_cancels_at = Some(Duration::ZERO);
                if let Some(setback) = &mut self.head.setback {
                    setback.is_confirmed = true;
                }
                if none_lost {
                    self.head.opens_ids_at = Duration::ZERO;
                }
            }
            Order::Retire { lease, renewed_at } => {
                if self.live_lease(lease).is_some_and(|it| it.renewed_at != renewed_at) {
                    return false;
                }
                self.end_lease(lease, notices);
            }
        }
        true
    }
}

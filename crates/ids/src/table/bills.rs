//! A bill stays in the table until some gateway says that its line is on disk.
//!
//! ```text
//! held ── close ─▶ kept in the lease ── logged ─▶ forgotten
//!   └──── the lease ends ──┴─▶ unbilled ◀──────── that lease ends
//!                                 └─ a renewal ─▶ given to a lease ── logged ─▶ forgotten
//! ```

use std::collections::BTreeMap;

use baton_protocol::RequestKey;
use baton_protocol::table::{Billing, LeaseId, StreamId, Unbilled};
use minicbor::{Decode, Encode};

use super::Table;
use super::answer::Answer;

/// A lease is copied in one chunk, so it keeps no more. Only a gateway whose disk has stalled has so many.
const KEPT_PER_LEASE_MAX: usize = 4096;

const GIVEN_PER_RENEWAL_MAX: usize = 1024;

/// The bills that one gateway's usage log may lack, besides those of the IDs that it holds.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub(super) struct Bills {
    /// Of its own answers.
    #[n(0)]
    kept: BTreeMap<RequestKey, Unbilled>,
    /// Of dead gateways' answers.
    #[n(1)]
    given: Vec<Unbilled>,
}

impl Bills {
    pub(super) fn into_unbilled(self) -> impl Iterator<Item = Unbilled> {
        self.kept.into_values().chain(self.given)
    }
}

impl Table {
    /// Keeps the bill in the lease, if its gateway has a usage log.
    pub(super) fn keep_bill(&mut self, lease: LeaseId, key: RequestKey, bill: Option<Unbilled>) {
        if let Some(bill) = bill
            && let Some(bills) = self.live_lease(lease).and_then(|it| it.bills.as_mut())
            && (bills.kept.len() < KEPT_PER_LEASE_MAX || bills.kept.contains_key(&key))
        {
            bills.kept.insert(key, bill);
        }
    }

    pub(super) fn note_delivered(
        &mut self,
        lease: LeaseId,
        (key, name): (RequestKey, StreamId),
        tokens: u32,
        is_billed: bool,
    ) {
        let answer = self.records.find(key).and_then(|it| self.records.at_mut(it).answer.as_mut());
        let is_named = |it: &&mut Answer| it.beginning.as_ref().is_some_and(|it| it.name == name);
        let Some(answer) = answer.filter(is_named) else { return };
        if is_billed || !self.head.settings.has_beginnings() {
            answer.note_delivered(tokens);
            let bill = answer.unbilled();
            self.keep_bill(lease, key, bill);
        } else {
            answer.note_counted(tokens);
        }
    }

    /// Forgets the bills that a renewal says are logged, and returns those that its gateway is to write.
    pub(super) fn exchange_bills(
        &mut self,
        id: LeaseId,
        billing: Option<Billing>,
    ) -> Vec<Unbilled> {
        let Some(lease) = self.leases.get_mut(&id) else { return Vec::new() };
        let takes_bills = match billing.filter(|_| self.head.settings.keeps_bills()) {
            None => {
                lease.bills = None;
                true
            }
            Some(Billing::NoLog) => false,
            Some(Billing::Log { logged, takes_bills }) => {
                let bills = lease.bills.get_or_insert_default();
                logged.iter().for_each(|key| _ = bills.kept.remove(key));
                takes_bills
            }
        };
        if !takes_bills {
            return Vec::new();
        }
        let count = self.unbilled.len().min(GIVEN_PER_RENEWAL_MAX);
        let given = Vec::from_iter(self.unbilled.drain(..count));
        if let Some(bills) = &mut lease.bills {
            bills.given.clone_from(&given);
        }
        given
    }

    /// The rules have gone back, for a replica that could not read the leases' bills in a copy.
    pub(super) fn forget_kept_bills(&mut self) {
        self.leases.values_mut().for_each(|it| it.bills = None);
    }
}

//! What [`Admission`] counts of a request until workers take it: its place in the queue, and its offer.

use std::mem;

use baton_protocol::Account;

use crate::admission::Admission;

pub(super) struct Pending {
    account: Account,
    is_queued: bool,
    /// The weight of an attempt that workers have been sent, and have not yet taken or refused.
    tokens_offered: usize,
}

impl Pending {
    pub(super) fn new(account: Account) -> Self {
        Self { account, is_queued: false, tokens_offered: 0 }
    }

    /// Takes one of `limit` places in the queue, unless it has one. False if there is none for it.
    pub(super) fn enqueue(&mut self, admission: &mut Admission, limit: usize) -> bool {
        self.is_queued = self.is_queued || admission.enqueue(self.account, limit);
        self.is_queued
    }

    pub(super) fn dequeue(&mut self, admission: &mut Admission) {
        if mem::take(&mut self.is_queued) {
            admission.dequeue(self.account);
        }
    }

    pub(super) fn offer(&mut self, admission: &mut Admission, tokens: usize) {
        admission.offer(self.account, tokens);
        self.tokens_offered += tokens;
    }

    pub(super) fn end_offer(&mut self, admission: &mut Admission) {
        admission.end_offer(self.account, mem::take(&mut self.tokens_offered));
    }
}

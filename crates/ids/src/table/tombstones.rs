//! Sampled answers that have been cancelled or replaced, and must not come back.
//!
//! A gateway that served one may never hear of that, and so restore it to a new table, in its grace. So the gateway
//! that ended it keeps a *tombstone*: a record under a key of its own, which is kept and restored as that answer is.
//! It names the answer and not its ID, so it harms no later one.

use std::collections::BTreeSet;

use baton_protocol::RequestKey;
use baton_protocol::table::{Id, LeaseId, Owner, Reply, Report};

use super::{Notice, Table};
use crate::MEMORY;

impl Table {
    /// Gives the tombstones of those keys' answers to that gateway, and to their owners.
    pub(super) fn bury(&self, lease: LeaseId, keys: &[RequestKey], notices: &mut Vec<Notice>) {
        for &key in keys {
            let record = self.records.get(self.times.now, key).filter(|it| it.is_sampled());
            let Some((tenant, Some(owner))) = record.map(|it| (it.tenant, it.owner.clone())) else {
                continue;
            };
            let id = Id { tenant, key: owner.tombstone(key), made_up: None };
            let told = BTreeSet::from([lease, owner.version.lease]);
            let reply = Reply::Remember(Box::new(Report {
                owner: Some(owner),
                lasts: Some(MEMORY),
                ..Report::of(id)
            }));
            notices.extend(told.into_iter().map(|it| Notice::Gateway(it, reply.clone())));
        }
    }

    /// Buries and forgets those keys' answers, if they are sampled.
    pub(super) fn discard(
        &mut self,
        lease: LeaseId,
        keys: &[RequestKey],
        notices: &mut Vec<Notice>,
    ) {
        self.bury(lease, keys, notices);
        for &key in keys {
            if self.has_a_sampled_answer(key) {
                self.records.update(self.times.now, key, |it| it.forget_body());
            }
        }
    }

    /// Forgets an answer that was restored before its tombstone was.
    pub(super) fn forget_if_buried(&mut self, key: RequestKey) {
        let record = self.records.get(self.times.now, key).filter(|it| it.is_sampled());
        let owner = record.filter(|it| !it.is_in_use()).and_then(|it| it.owner.as_ref());
        if owner.is_some_and(|it| self.is_buried(key, it)) {
            self.records.update(self.times.now, key, |it| it.forget_body());
        }
    }

    pub(super) fn is_buried(&self, key: RequestKey, owner: &Owner) -> bool {
        self.records.get(self.times.now, owner.tombstone(key)).is_some()
    }
}

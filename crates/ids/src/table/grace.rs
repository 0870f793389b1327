//! When the table keeps a sampled answer past its minute: see [`crate::grace`].

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::{Id, LeaseId, Reply, Report};

use super::entry::{GRACE_FROM_RULES, Settings};
use super::{Notice, Table};
use crate::MEMORY;

impl Table {
    /// Table time is about to move on to `now`.
    pub(super) fn review_grace(&mut self, now: Duration, Settings { rules, limits, .. }: Settings) {
        if rules < GRACE_FROM_RULES {
            return self.records.forget_grace();
        }
        let renewals = self.live_leases().map(|(_, it)| it.renewed_at);
        let silent_since = renewals.min().unwrap_or(now);
        let is_crowded = self.records.len() >= limits.records_soft_max / 2;
        let grace = self.records.grace.get_or_insert_default();
        grace.note_silence(now, silent_since);
        if self.times.now < self.times.opens_ids_at {
            grace.extend(now, (now, MEMORY));
        }
        if is_crowded {
            grace.restart(now);
        }
    }

    /// A client of that gateway may want the ID's answer. Tells it and the owner, which may have the last logs.
    pub(super) fn keep_for_retry(
        &mut self,
        lease: LeaseId,
        key: RequestKey,
        notices: &mut Vec<Notice>,
    ) {
        self.keep_choices(lease, key, MEMORY, notices);
    }

    /// The same, but the first choice is kept for that long. The others are of no use without it.
    pub(super) fn keep_choices(
        &mut self,
        lease: LeaseId,
        key: RequestKey,
        first_lasts: Duration,
        notices: &mut Vec<Notice>,
    ) {
        if !self.has_a_sampled_answer(key) {
            return;
        }
        let now = self.times.now;
        let later = self.later_choices(key).into_iter().map(|it| (it, MEMORY));
        for (key, lasts) in [(key, first_lasts)].into_iter().chain(later) {
            let kept = self.records.update(now, key, |record| {
                record.keep_until(now + lasts);
                record.owner.clone().map(|it| (record.tenant, it))
            });
            let Some((tenant, owner)) = kept.flatten() else { continue };
            let (id, told) =
                (Id { tenant, key, made_up: None }, BTreeSet::from([lease, owner.version.lease]));
            let report = Report { owner: Some(owner), ..Report::of(id) };
            let reply = Reply::Retried(Box::new(report));
            notices.extend(told.into_iter().map(|it| Notice::Gateway(it, reply.clone())));
        }
    }

    /// An owner that has closed the ID would otherwise restore the answer to a new table, after the cancel's minute.
    pub(super) fn tell_owner_of_cancel(&self, id: Id, rules: u32, notices: &mut Vec<Notice>) {
        if let Some(record) = self.records.get(self.times.now, id.key).filter(|it| it.is_sampled())
            && let Some(owner) = record.version()
            && record.holders().all(|it| it != owner.lease)
        {
            notices.push(Notice::Gateway(owner.lease, Reply::Cancelled(id, self.true_time(rules))));
        }
    }

    pub(crate) fn has_a_sampled_answer(&self, key: RequestKey) -> bool {
        self.records.get(self.times.now, key).is_some_and(|it| it.is_sampled())
    }
}

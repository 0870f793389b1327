//! When the table keeps a sampled answer past its minute: see [`crate::grace`].

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::table::{Id, LeaseId, Reply, Report};
use baton_protocol::{RequestKey, mix};

use super::entry::{GRACE_FROM_RULES, Settings};
use super::lease::{Lease, Stage};
use super::{Notice, Table};
use crate::MEMORY;
use crate::grace::SILENT_AFTER;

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
        self.forget_if_buried(key);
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

    /// Passes an answer of a gateway that is leaving to another, since only gateways restore a lost table.
    pub(super) fn bequeath(
        &self,
        from: LeaseId,
        mut report: Box<Report>,
        notices: &mut Vec<Notice>,
    ) {
        let is_in_touch = |it: &Lease| {
            it.stage == Stage::Renewed && self.times.now < it.renewed_at + SILENT_AFTER
        };
        let heirs = self.live_leases().filter(|&(id, it)| id != from && is_in_touch(it));
        let RequestKey([first, second, ..]) = report.id.key;
        let rank = |id: &LeaseId| mix(id.get() ^ u64::from(u16::from_le_bytes([first, second])));
        if let Some(heir) = heirs.map(|(id, _)| id).max_by_key(rank) {
            report.needs_heir = None;
            notices.push(Notice::Gateway(heir, Reply::Remember(report)));
        }
    }

    pub(crate) fn has_a_sampled_answer(&self, key: RequestKey) -> bool {
        self.records.get(self.times.now, key).is_some_and(|it| it.is_sampled())
    }
}

//! When the table keeps a sampled answer past its minute: see [`crate::grace`].

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::table::{Id, LeaseId, Reply, Report};
use baton_protocol::{RequestKey, mix};

use super::entry::{GRACE_FROM_RULES, Settings};
use super::lease::{Lease, Stage};
use super::record::Record;
use super::{Notice, Table};
use crate::MEMORY;
use crate::grace::SILENT_AFTER;

/// The end of an answer may be lost with its gateway's machine, unless that lives for so long after writing it.
const FLIGHT: Duration = Duration::from_millis(500);

impl Table {
    /// Table time is about to move on to `now`.
    pub(super) fn review_grace(&mut self, now: Duration, Settings { rules, limits, .. }: Settings) {
        if rules < GRACE_FROM_RULES {
            return self.records.forget_grace();
        }
        let renewals = || self.live_leases().map(|(_, it)| it.renewed_at);
        let [silent_since, all_silent_since] =
            [renewals().min(), renewals().max()].map(|it| it.unwrap_or(now));
        // No retry can have been served meanwhile, whether or not a gateway comes back.
        self.records
            .grace_of_written
            .get_or_insert_default()
            .note_whole_silence(now, all_silent_since);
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

    /// That gateway has been heard from. If it was silent until now, it may have been refusing retries.
    pub(super) fn note_return(&mut self, lease: LeaseId) {
        let (now, since) = (self.times.now, self.lease(lease).renewed_at);
        self.records.grace_of_written.iter_mut().for_each(|it| it.note_whole_silence(now, since));
    }

    /// That gateway has just closed the ID.
    pub(super) fn note_written(&mut self, lease: LeaseId, key: RequestKey) {
        if self.has_a_sampled_answer(key) {
            self.records.update(self.times.now, key, |it| {
                it.was_written = it.version().is_some_and(|it| it.lease == lease).then_some(true);
            });
        }
    }

    /// Whether the ID's answer is past its minute, has reached its client, and has had no retry that is known of.
    pub(super) fn is_spent(&self, key: RequestKey) -> bool {
        let now = self.times.now;
        let has_arrived = |key| {
            self.records.get(now, key).is_some_and(|it| {
                let gateway = it.version().and_then(|it| self.leases.get(&it.lease));
                it.was_written.is_some()
                    && it.has_lapsed(now)
                    && gateway.is_some_and(|by| by.renewed_at + MEMORY >= it.expires_at + FLIGHT)
            })
        };
        let may_be_wanted = |it: &Record| {
            it.may_have_a_retry(now)
                || self
                    .records
                    .grace_of_written
                    .is_none_or(|grace| grace.covers(now, it.expires_at))
        };
        has_arrived(key)
            && !self.records.get(now, key).is_some_and(may_be_wanted)
            && self.later_choices(key).into_iter().all(has_arrived)
    }

    pub(crate) fn has_a_sampled_answer(&self, key: RequestKey) -> bool {
        self.records.get(self.times.now, key).is_some_and(|it| it.is_sampled())
    }
}

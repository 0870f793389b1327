//! When the table keeps a sampled answer past its minute: see [`crate::grace`].

use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::{Id, Reply, Report};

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

    /// A request with that ID was refused, and nobody knows its body.
    pub(super) fn keep_for_retry(&mut self, key: RequestKey, notices: &mut Vec<Notice>) {
        let now = self.times.now;
        let Some(record) = self.records.get(now, key).filter(|it| it.is_sampled()) else { return };
        let Some(begun) = record.begun() else { return };
        let (id, gateway) =
            (Id { tenant: record.tenant, key, made_up: None }, begun.owner.version.lease);
        self.records.update(now, key, |it| it.keep_until(now + MEMORY));
        let report = Report { owner: Some(begun.owner), ..Report::of(id) };
        notices.push(Notice::Gateway(gateway, Reply::Retried(Box::new(report))));
    }

    pub(crate) fn has_a_sampled_answer(&self, key: RequestKey) -> bool {
        self.records.get(self.times.now, key).is_some_and(|it| it.is_sampled())
    }
}

//! The IDs that this gateway has closed or cancelled in the last minute, which a new table must be told.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::Report;

use crate::{Grace, MEMORY};

/// A minute of 32,000 requests a second, in 500 MB. Above the soft limit, only cancels are added.
const RECORDS_SOFT_MAX: usize = 2_000_000;
const RECORDS_MAX: usize = 3_000_000;

/// A B-tree, because rehashing a map of this size would pause the gateway and delay cancels.
#[derive(Clone, Debug, Default)]
pub(super) struct Recent {
    /// Each with when it expires.
    records: BTreeMap<RequestKey, (Duration, Report)>,
    /// Each key once, with when to see whether it has expired.
    expiries: VecDeque<(Duration, RequestKey)>,
}

impl Recent {
    /// Remembers an ID for a minute, along with what is known of it already. False if there is no room.
    pub(super) fn insert(&mut self, now: Duration, mut report: Report) -> bool {
        let (key, mut until) = (report.id.key, now + MEMORY);
        let limit = if report.is_cancelled { RECORDS_MAX } else { RECORDS_SOFT_MAX };
        match self.records.remove(&key) {
            Some((expires_at, earlier)) => {
                report.is_new |= earlier.is_new;
                until = until.max(expires_at);
                if now < expires_at {
                    report.is_cancelled |= earlier.is_cancelled;
                    report.body = report.body.or(earlier.body);
                    report.owner = report.owner.or(earlier.owner);
                }
            }
            None if self.records.len() >= limit => return false,
            None => self.expiries.push_back((until, key)),
        }
        self.records.insert(key, (until, report));
        true
    }

    pub(super) fn is_cancelled(&self, now: Duration, key: RequestKey) -> bool {
        self.records.get(&key).is_some_and(|(until, it)| now < *until && it.is_cancelled)
    }

    /// The ID has been cancelled, so an answer that was closed by then lasts only for its minute.
    pub(super) fn deny_grace(&mut self, key: RequestKey, closed_by: Duration) {
        if let Some((_, report)) =
            self.records.get_mut(&key).filter(|it| it.0 <= closed_by + MEMORY)
        {
            report.owner.iter_mut().for_each(|it| it.is_sampled = None);
        }
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = RequestKey> {
        self.expiries.iter().map(|&(_, key)| key)
    }

    pub(super) fn contains(&self, key: RequestKey) -> bool {
        self.records.contains_key(&key)
    }

    /// Returns what to tell a table of the ID, unless it has expired. No later report of it is new.
    pub(super) fn report(
        &mut self,
        now: Duration,
        grace: Grace,
        key: RequestKey,
    ) -> Option<Report> {
        let (until, report) =
            self.records.get_mut(&key).filter(|it| now < it.0 || is_graced(now, grace, it))?;
        let told = Report { lasts: Some(until.saturating_sub(now)), ..report.clone() };
        report.is_new = false;
        Some(told)
    }

    /// Looks at up to that many records that are due. Removes and returns those that have expired.
    pub(super) fn expire(&mut self, now: Duration, grace: Grace, count: usize) -> Vec<Report> {
        let mut expired = Vec::new();
        for _ in 0..count {
            let Some((_, key)) = self.expiries.pop_front_if(|(at, _)| *at <= now) else { break };
            let has_room = self.records.len() < RECORDS_SOFT_MAX / 2;
            match &self.records[&key] {
                &(until, _) if now < until => self.expiries.push_back((until, key)),
                it if has_room && is_graced(now, grace, it) => {
                    self.expiries.push_back((now + MEMORY, key))
                }
                _ => expired.extend(self.records.remove(&key).map(|(_, report)| report)),
            }
        }
        expired
    }
}

fn is_graced(now: Duration, grace: Grace, (until, report): &(Duration, Report)) -> bool {
    report.is_sampled() && grace.covers(now, *until)
}

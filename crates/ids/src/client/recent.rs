//! The IDs that this gateway has closed or cancelled in the last minute, which a new table must be told.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::Report;

use crate::{Grace, MEMORY};

/// A minute of 32,000 requests a second, in 500 MB. Above the soft limit, only cancels are added.
const RECORDS_SOFT_MAX: usize = 2_000_000;
const RECORDS_MAX: usize = 3_000_000;

const PROLONG_INTERVAL: Duration = Duration::from_secs(15);

/// A B-tree, because rehashing a map of this size would pause the gateway and delay cancels.
#[derive(Clone, Debug, Default)]
pub(super) struct Recent {
    /// Each with when it expires.
    records: BTreeMap<RequestKey, (Duration, Report)>,
    /// Each key once, with when to see whether it has expired.
    expiries: VecDeque<(Duration, RequestKey)>,
    prolong_at: Duration,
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

    /// Remembers what another has known, unless it knows better. True if it has.
    pub(super) fn inherit(&mut self, now: Duration, report: Report) -> bool {
        let (key, until) = (report.id.key, now + report.lasts.unwrap_or_default().min(MEMORY));
        let answer =
            |it: &Report| it.owner.as_ref().map(|it| (it.first_stream(), it.version.count));
        let has_room = self.records.len() < RECORDS_SOFT_MAX;
        let Some((own_until, own)) = self.records.get_mut(&key) else {
            if has_room {
                self.expiries.push_back((until, key));
                self.records.insert(key, (until, report));
            }
            return has_room;
        };
        let is_later = match answer(own).zip(answer(&report)) {
            Some((own, other)) if own.0 == other.0 => own.1 < other.1,
            _ => *own_until <= now && now < until,
        };
        let is_taken = is_later && !(own.is_cancelled && now < *own_until);
        if is_taken {
            (*own_until, *own) = (until.max(*own_until), Report { is_new: own.is_new, ..report });
        }
        is_taken
    }

    /// The keys of its sampled answers and its tombstones, with the oldest first.
    pub(super) fn sampled(&self) -> impl Iterator<Item = RequestKey> {
        let sampled = self.records.iter().filter(|(_, (_, report))| report.is_sampled());
        let mut by_age = Vec::from_iter(sampled.map(|(&key, &(until, _))| (until, key)));
        by_age.sort_unstable();
        by_age.into_iter().map(|(_, key)| key)
    }

    pub(super) fn has_a_sampled_answer(&self, now: Duration) -> bool {
        self.records.values().any(|(until, report)| now < *until && report.is_sampled())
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

    /// Now and then, begins the minute again of each sampled answer that is in one. Returns their keys.
    pub(super) fn prolong_sampled(&mut self, now: Duration) -> Vec<RequestKey> {
        let mut keys = Vec::new();
        if now >= self.prolong_at {
            self.prolong_at = now + PROLONG_INTERVAL;
            for (&key, (until, report)) in &mut self.records {
                if now < *until && report.is_sampled() {
                    *until = now + MEMORY;
                    keys.push(key);
                }
            }
        }
        keys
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

#[cfg(test)]
mod tests {
    use baton_protocol::table::{Id, LeaseId, Owner, Version};
    use baton_protocol::{NodeId, StreamId, Tenant};

    use super::*;

    #[test]
    fn an_answer_in_its_minute_is_handed_on_before_one_in_its_grace() {
        let owner = Owner {
            version: Version::first_of(LeaseId::new(1)),
            gateway_address: Default::default(),
            stream: StreamId(1),
            decode: NodeId(1),
            decode_address: Default::default(),
            cached_tokens: 0,
            began_on: None,
            engine: None,
            other_streams: None,
            class: None,
            rendering: None,
            is_sampled: Some(true),
        };
        let (mut recent, mut grace) = (Recent::default(), Grace::default());
        let ids = ["old", "new"].map(|it| Id::new(Tenant([0; 16]), it));
        for (id, at) in ids.into_iter().zip([Duration::ZERO, MEMORY / 2]) {
            recent.insert(at, Report { owner: Some(owner.clone()), ..Report::of(id) });
        }
        grace.note_silence(MEMORY, Duration::ZERO);
        assert!(recent.expire(MEMORY, grace, 2).is_empty());
        assert_eq!(Vec::from_iter(recent.sampled()), ids.map(|it| it.key));
    }
}

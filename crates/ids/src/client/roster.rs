//! The gateways that the table hears from, and those of a lost table that have not restored what they knew.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use baton_protocol::table::{LeaseId, Lessee};

use crate::grace::SILENT_AFTER;

#[derive(Clone, Debug, Default)]
pub(super) struct Roster {
    /// As the last renewal listed them.
    present: Vec<(LeaseId, Lessee)>,
    /// When that renewal was asked for. None if it had no list.
    listed_at: Option<Duration>,
    /// Those that have called since, and when they last did.
    met: BTreeMap<LeaseId, Duration>,
    /// Each with when this gateway joined the table that lacked it.
    missing: BTreeMap<LeaseId, Duration>,
    /// The latest such time of those that are waited for no more.
    lost_at: Duration,
    /// When it last joined a table with a list that was out of date.
    unsure_at: Duration,
    refreshed_at: Option<Duration>,
}

impl Roster {
    pub(super) fn join_table(&mut self, now: Duration) {
        let lost = self.missing.extract_if(.., |_, since| now > *since + crate::MEMORY);
        self.lost_at = lost.map(|(_, since)| since).fold(self.lost_at, Duration::max);
        // A gateway may have come and gone unseen.
        if self.listed_at.take().is_none_or(|it| now > it + SILENT_AFTER) {
            self.unsure_at = now;
        }
        let known =
            self.present.drain(..).map(|(it, _)| it).chain(mem::take(&mut self.met).into_keys());
        self.missing.extend(known.map(|it| (it, now)));
    }

    pub(super) fn meet(&mut self, now: Duration, gateway: LeaseId) {
        self.met.insert(gateway, now);
    }

    pub(super) fn note(&mut self, asked_at: Duration, present: Option<Vec<(LeaseId, Lessee)>>) {
        self.listed_at = present.is_some().then_some(asked_at);
        self.met.retain(|_, at| *at >= asked_at);
        let present = present.unwrap_or_default();
        present.iter().for_each(|(it, _)| _ = self.missing.remove(it));
        self.present = present;
    }

    pub(super) fn present(&self) -> impl Iterator<Item = &Lessee> {
        self.present.iter().map(|(_, lessee)| lessee)
    }

    /// Whether a new list could show that a missing gateway is back. True only once for each instant.
    pub(super) fn take_refresh(&mut self, now: Duration) -> bool {
        !self.missing.is_empty() && self.refreshed_at.replace(now) != Some(now)
    }

    pub(super) fn awaits_a_second(&self) -> bool {
        self.present.len() == 1 && !self.missing.is_empty()
    }

    pub(super) fn has(&self, gateway: LeaseId) -> bool {
        self.present.iter().any(|&(it, _)| it == gateway)
    }

    pub(super) fn has_lost_any_since(&self, time: Duration) -> bool {
        self.unsure_at > time || self.has_lost_a_known_one_since(time)
    }

    pub(super) fn has_lost_a_known_one_since(&self, time: Duration) -> bool {
        self.missing.values().chain([&self.lost_at]).any(|&since| since > time)
    }
}

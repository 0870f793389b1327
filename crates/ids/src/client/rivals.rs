//! Notices that another gateway of the fleet has another table, which happens only if their `--ids` differ.
//!
//! A lost table commits nothing once its successor has been founded. So a table that has committed
//! since this gateway's was founded is a rival, and neither knows the other's IDs and cancels.
//!
//! Gateways also serve on after their table is lost. If this one never had that table, their list may lead
//! to no replica of the new one, and then they cannot restore their IDs to it. The table passes word of those on,
//! since the last of them to be restarted meets none.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::table::{LeaseId, Sighting, Stranded, TableId};

use crate::MEMORY;

/// Added to the times of foundings and commits, which may be before this process's clock began.
const PREHISTORY: Duration = Duration::from_secs(1 << 32);

const TABLES_REMEMBERED: usize = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Rivals {
    /// This gateway's table was founded no later. An earlier release's replicas do not say.
    founded_by: Option<(TableId, Duration)>,
    /// The tables that other gateways have had in the last minute.
    seen: BTreeMap<TableId, Seen>,
    /// The tables that this gateway has joined, the latest first.
    joined: VecDeque<TableId>,
    /// The gateways that have not reached this one's table, each with its own and when it last had that.
    stranded: BTreeMap<LeaseId, (TableId, Duration)>,
    /// Until when those that the last renewal named may have IDs.
    stranded_elsewhere_until: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
struct Seen {
    /// Its last known commit was no earlier.
    committed_at: Duration,
    /// When a gateway last had it. They stream on after their replicas have been stopped.
    used_at: Duration,
}

impl Rivals {
    pub(super) fn join(&mut self, table: TableId) {
        self.joined.push_front(table);
        self.joined.truncate(TABLES_REMEMBERED);
        self.stranded.retain(|_, (its, _)| *its != table);
    }

    pub(super) fn has_joined(&self, table: TableId) -> bool {
        self.joined.contains(&table)
    }

    /// Notes this gateway's own table, which is at least that old.
    pub(super) fn note_own(&mut self, now: Duration, table: TableId, age: Option<Duration>) {
        let known = self.founded_by.filter(|&(its, _)| its == table);
        self.founded_by = known.or(age.map(|it| (table, (now + PREHISTORY).saturating_sub(it))));
    }

    /// Notes a gateway's answer to a question that left at `asked_at`.
    pub(super) fn hear(&mut self, asked_at: Duration, Sighting { table, renewed_ago }: Sighting) {
        self.seen.retain(|_, it| asked_at < it.used_at + MEMORY);
        let seen = self.seen.entry(table).or_default();
        seen.committed_at =
            seen.committed_at.max((asked_at + PREHISTORY).saturating_sub(renewed_ago));
        seen.used_at = seen.used_at.max(asked_at);
    }

    pub(super) fn note_stranded(&mut self, asked_at: Duration, gateway: LeaseId, table: TableId) {
        self.stranded.retain(|_, (_, seen_at)| asked_at < *seen_at + MEMORY);
        self.stranded.insert(gateway, (table, asked_at));
    }

    pub(super) fn note_restored(&mut self, gateway: LeaseId) {
        self.stranded.remove(&gateway);
    }

    /// Those that it has seen itself in the last minute.
    pub(super) fn stranded(&self, now: Duration) -> Option<Vec<Stranded>> {
        let all = self.stranded.iter().filter_map(|(&gateway, &(table, seen_at))| {
            Some(Stranded { gateway, table, lasts: (seen_at + MEMORY).checked_sub(now)? })
        });
        Some(Vec::from_iter(all)).filter(|it| !it.is_empty())
    }

    pub(super) fn hear_of_stranded(&mut self, now: Duration, stranded: &[Stranded]) {
        let unknown = stranded.iter().filter(|it| !self.has_joined(it.table));
        self.stranded_elsewhere_until = unknown.map(|it| now + it.lasts).max().unwrap_or_default();
    }

    /// Whether an ID may be running, or known, without this gateway's table knowing it.
    pub(super) fn may_know_ids(&self, now: Duration) -> bool {
        let is_any_stranded = self.stranded.values().any(|&(_, seen_at)| now < seen_at + MEMORY);
        is_any_stranded || now < self.stranded_elsewhere_until || self.has_second_table(now)
    }

    /// Whether another table has run beside this one. A lost one is no danger to cancels, since a new
    /// table confirms none until its leases are over.
    pub(super) fn has_second_table(&self, now: Duration) -> bool {
        let Some((own, founded_by)) = self.founded_by else { return false };
        let mut others = self.seen.iter().filter(|&(&table, _)| table != own);
        others.any(|(_, it)| it.committed_at > founded_by && now < it.used_at + MEMORY)
    }
}

//! Checks Raft's promises after every step of every replica.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::table::Status;
use raft::prelude::Entry;

use super::Replica;
use crate::disk::{Life, Trust};

pub(super) const ENTRY_CHANGED: &str = "a committed entry changed";
pub(super) const ENTRY_LOST: &str = "a leader lacks a committed entry";
pub(super) const TWO_LEADERS: &str = "a term has two leaders";

#[derive(Default)]
pub(super) struct Judge {
    /// By index, each with the lowest term in which a replica knew that it was committed.
    committed: BTreeMap<u64, (Entry, u64)>,
    /// By term.
    leaders: BTreeMap<u64, (usize, Life)>,
    /// The table as it was after some of the entries.
    states: BTreeMap<u64, Status>,
    /// By ordinal, the last entry that its process has been seen to commit.
    seen: [u64; 5],
    /// The ordinal of a replica that has another table.
    pub ignores: Option<usize>,
    /// The history that it judges.
    pub trust: Trust,
}

impl Judge {
    /// The last entry that any replica has committed.
    pub fn committed(&self) -> u64 {
        self.committed.keys().next_back().copied().unwrap_or(0)
    }

    pub fn note_start(&mut self, ordinal: usize) {
        self.seen[ordinal] = 0;
    }

    pub fn watch(&mut self, now: u64, replica: &Replica) {
        let (Some(member), ordinal) = (&replica.member, replica.settings.ordinal) else { return };
        if self.ignores == Some(ordinal) || replica.trust != self.trust {
            return;
        }
        let consensus = &member.consensus;
        let (log, term, committed) = (consensus.log(), consensus.term(), consensus.committed());
        // A lone replica leads before its disk has that term, and commits nothing until then.
        if consensus.is_leader() && replica.store.synced().is_some_and(|it| it.term == term) {
            let me = (ordinal, replica.lives[ordinal]);
            demand(*self.leaders.entry(term).or_insert(me) == me, TWO_LEADERS);
            let mut earlier = self.committed.values().rev().filter(|(_, since)| *since < term);
            let has = |(it, _): &(Entry, _)| {
                it.index < consensus.first_index() || log.get(it.index) == Some(it)
            };
            demand(earlier.next().is_none_or(has), ENTRY_LOST);
        }
        let seen = std::mem::replace(&mut self.seen[ordinal], committed);
        for entry in (consensus.first_index().max(seen + 1)..=committed).flat_map(|it| log.get(it))
        {
            let (first, since) =
                self.committed.entry(entry.index).or_insert_with(|| (entry.clone(), term));
            demand(first == entry, ENTRY_CHANGED);
            *since = term.min(*since);
        }
        if seen != committed {
            let status = member.table.status();
            let table_time = status.leases.first().map(|it| it.renewed_at + it.silent_for);
            demand(table_time <= Some(Duration::from_millis(now)), "table time ran fast");
            let first = self.states.entry(member.applied()).or_insert_with(|| status.clone());
            demand(*first == status, "two replicas' tables differ");
        }
    }
}

/// Panics with that very text, so that a test can tell which promise was broken.
#[track_caller]
fn demand(holds: bool, complaint: &'static str) {
    if !holds {
        std::panic::panic_any(complaint);
    }
}

//! What has been on a majority of the replicas' disks, and since when.
//!
//! It is told of each entry that a disk has really synced, and of nothing that a replica says. At the
//! end it replays the entries through a table of its own, to learn when each token became safe.

use std::ops::Range;
use std::time::Duration;

use baton_ids::Table;
use baton_model::TokenId;
use baton_protocol::RequestKey;
use baton_protocol::table::{AnswerNumber, Shard, TableId};
use rustc_hash::FxHashMap;

use crate::samples::Token;
use crate::setup::TableSetup;

pub(crate) struct Ledger {
    setup: TableSetup,
    /// For each replica, the term of the entry that it last synced at each index. A disk that is lost
    /// takes nothing from this, since its entries counted when they were acknowledged.
    terms: Vec<FxHashMap<u64, u64>>,
    /// For each shard, the entries that last reached a majority, in the order of their indexes.
    shards: Vec<Vec<Entry>>,
}

struct Entry {
    index: u64,
    term: u64,
    bytes: Vec<u8>,
    safe_at: Duration,
}

/// What the table has had of one ID.
#[derive(Default)]
pub(crate) struct Logs<'a> {
    /// Each token has the time at which it became safe.
    answers: Vec<(AnswerNumber, Vec<Token>)>,
    /// The entry that cancelled it. That drops its log, with any tokens that the same entry has added.
    cancel: Option<&'a Entry>,
}

impl Ledger {
    pub(crate) fn new(setup: TableSetup) -> Self {
        Self {
            setup,
            terms: vec![FxHashMap::default(); setup.shards * setup.replicas],
            shards: (0..setup.shards).map(|_| Vec::new()).collect(),
        }
    }

    /// The replica at that place in the whole list has synced an entry.
    pub(crate) fn note_sync(
        &mut self,
        place: usize,
        (index, term, bytes): (u64, u64, Vec<u8>),
        now: Duration,
    ) {
        let (shard, replicas) = (place / self.setup.replicas, self.setup.replicas);
        self.terms[place].insert(index, term);
        let group = self.terms[shard * replicas..][..replicas].iter();
        let copies = group.filter(|it| it.get(&index) == Some(&term)).count();
        let entries = &mut self.shards[shard];
        let earlier = entries.partition_point(|it| it.index < index);
        if copies > replicas / 2 && entries.get(earlier).is_none_or(|it| it.term != term) {
            entries.truncate(earlier);
            entries.push(Entry { index, term, bytes, safe_at: now });
        }
    }

    /// The world calls this moment zero.
    pub(crate) fn rewind(&mut self) {
        self.shards.iter_mut().flatten().for_each(|it| it.safe_at = Duration::ZERO);
    }

    /// The logs of those IDs, as far as they were in the table during those times.
    pub(crate) fn replay(
        &self,
        uses: &[(RequestKey, Range<Duration>)],
    ) -> FxHashMap<RequestKey, Logs<'_>> {
        let mut logs = FxHashMap::from_iter(uses.iter().map(|(key, _)| (*key, Logs::default())));
        for (shard, entries) in self.shards.iter().enumerate() {
            let settings = self.setup.settings(shard * self.setup.replicas);
            let is_here = |key| Shard::of(key, settings.shard.count) == settings.shard;
            let uses = Vec::from_iter(uses.iter().filter(|(key, _)| is_here(*key)));
            let mut table = Table::new(TableId(0));
            for (place, entry @ Entry { bytes, safe_at, .. }) in entries.iter().enumerate() {
                // Raft's own entries are empty.
                if !bytes.is_empty() {
                    table.apply_bytes(bytes).expect("a replica wrote it");
                }
                let until = entries.get(place + 1).map_or(Duration::MAX, |it| it.safe_at);
                for (key, _) in
                    uses.iter().filter(|(_, it)| it.start <= until && *safe_at <= it.end)
                {
                    let logs = logs.entry(*key).or_default();
                    if table.is_cancelled(*key) {
                        logs.cancel.get_or_insert(entry);
                    } else if let Some(summary) = table.summary(*key) {
                        logs.note(summary.answer, table.tokens(*key), *safe_at);
                    }
                }
            }
        }
        logs
    }
}

impl Logs<'_> {
    fn note(&mut self, answer: AnswerNumber, tokens: impl Iterator<Item = TokenId>, at: Duration) {
        if self.answers.last().is_none_or(|(last, _)| *last != answer) {
            self.answers.push((answer, Vec::new()));
        }
        let (_, known) = self.answers.last_mut().expect("there is one now");
        known.extend(tokens.skip(known.len()).map(|id| Token { id, at }));
    }

    /// Whether a log had that token in that position by the time that it was read.
    pub(crate) fn had(&self, position: usize, read: &Token) -> bool {
        let mut tokens = self.answers.iter().filter_map(|(_, tokens)| tokens.get(position));
        let has_it = |entry: &Entry| entry.bytes.windows(4).any(|it| it == read.id.0.to_le_bytes());
        tokens.any(|it| it.id == read.id && it.at <= read.at)
            || self.cancel.is_some_and(|it| it.safe_at <= read.at && has_it(it))
    }
}

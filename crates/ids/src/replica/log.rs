//! A replica's Raft log, in memory. The library's own would have it send the table in one message.

use std::collections::VecDeque;

use raft::prelude::{ConfState, Entry, HardState, Snapshot};
use raft::{Error, GetEntriesContext, RaftState, Storage, StorageError};

/// What an entry costs besides its data.
const ENTRY_OVERHEAD_BYTES: usize = size_of::<Entry>();

pub(super) struct Log {
    initial: RaftState,
    /// The index and the term of the entry before the first.
    base: (u64, u64),
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Log {
    /// A log that goes on after the committed entry `state.commit`, which has that term.
    pub fn after(state: HardState, term: u64, members: ConfState) -> Self {
        Self {
            base: (state.commit, term),
            initial: RaftState::new(state, members),
            entries: VecDeque::new(),
            bytes: 0,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.base.0 + 1)? as usize)
    }

    /// Adds entries, in place of any that have their indexes or later ones.
    pub fn append(&mut self, entries: Vec<Entry>) {
        let Some(first) = entries.first() else { return };
        let kept = (first.index - self.base.0 - 1) as usize;
        self.bytes -= self.entries.drain(kept..).map(|it| bytes(&it)).sum::<usize>();
        self.bytes += entries.iter().map(bytes).sum::<usize>();
        self.entries.extend(entries);
    }

    /// Forgets the entries up to `unwanted`, and then up to `applied` while it has over `bytes_max`.
    pub fn trim(&mut self, unwanted: u64, applied: u64, bytes_max: usize) {
        while self.base.0 < applied && (self.base.0 < unwanted || self.bytes > bytes_max) {
            let entry = self.entries.pop_front().expect("what was applied is in the log");
            self.base = (entry.index, entry.term);
            self.bytes -= bytes(&entry);
        }
    }
}

fn bytes(entry: &Entry) -> usize {
    entry.data.len() + ENTRY_OVERHEAD_BYTES
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let start = low.checked_sub(self.base.0 + 1).ok_or(StorageError::Compacted)? as usize;
        let (bytes_max, mut total) = (bytes_max.into().unwrap_or(u64::MAX), 0);
        let entries = self.entries.range(start..start + (high - low) as usize);
        let fitting = entries.take_while(|entry| {
            total += bytes(entry) as u64;
            entry.index == low || total <= bytes_max
        });
        Ok(fitting.cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.get(index) {
            Some(entry) => Ok(entry.term),
            None if index == self.base.0 => Ok(self.base.1),
            None if index < self.base.0 => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.0 + self.entries.len() as u64)
    }

    /// A replica that needs one fetches a [copy](super::copy) by itself.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(Error::Store(StorageError::SnapshotTemporarilyUnavailable))
    }
}

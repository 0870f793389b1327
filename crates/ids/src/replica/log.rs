//! The end of a replica's Raft log, in memory. The disk is read only at a start.

use std::collections::VecDeque;

use raft::prelude::{Entry, Snapshot};
use raft::{Error, GetEntriesContext, RaftState, Storage, StorageError};

use crate::disk::Position;

/// What an entry costs besides its data.
const ENTRY_OVERHEAD_BYTES: usize = size_of::<Entry>();

pub(super) struct Log {
    initial: RaftState,
    /// The entry before the first.
    base: Position,
    entries: VecDeque<Entry>,
    bytes: usize,
    /// The disk has been given the entries up to this one.
    written: u64,
    unwritten_bytes: usize,
}

impl Log {
    /// A log that goes on after the committed entry `base`, with entries that are on the disk.
    pub fn new(initial: RaftState, base: Position, entries: VecDeque<Entry>) -> Self {
        let (bytes, written) = (entries.iter().map(bytes).sum(), base.index + entries.len() as u64);
        Self { initial, base, entries, bytes, written, unwritten_bytes: 0 }
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    /// The log must have that entry, or begin just after it.
    pub fn position(&self, index: u64) -> Position {
        Position { term: self.term(index).expect("it is in the log"), index }
    }

    /// Adds entries, in place of any that have their indexes or later ones.
    pub fn append(&mut self, entries: Vec<Entry>) {
        let Some(first) = entries.first() else { return };
        self.written = self.written.min(first.index - 1);
        let kept = (first.index - self.base.index - 1) as usize;
        self.bytes -= self.entries.drain(kept..).map(|it| bytes(&it)).sum::<usize>();
        let added = entries.iter().map(bytes).sum::<usize>();
        (self.bytes, self.unwritten_bytes) = (self.bytes + added, self.unwritten_bytes + added);
        self.entries.extend(entries);
    }

    /// The entries for the disk's next write, and the one that they follow.
    pub fn take_unwritten(&mut self) -> (Position, impl Iterator<Item = &Entry>) {
        let after = self.position(self.written);
        (self.written, self.unwritten_bytes) = (self.base.index + self.entries.len() as u64, 0);
        (after, self.entries.range((after.index - self.base.index) as usize..))
    }

    /// Has the next write take all entries after that one. False if it has forgotten some of them.
    pub fn write_again_after(&mut self, index: u64) -> bool {
        let has_them = index >= self.base.index;
        if has_them {
            self.written = self.written.min(index);
        }
        has_them
    }

    /// Forgets the entries up to `unwanted`, and then up to `done` while it has over `bytes_max`.
    pub fn trim(&mut self, unwanted: u64, done: u64, bytes_max: usize) {
        let done = done.min(self.written);
        while self.base.index < done && (self.base.index < unwanted || self.bytes > bytes_max) {
            let entry = self.entries.pop_front().expect("what was written is in the log");
            self.base = Position { term: entry.term, index: entry.index };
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
        let start = low.checked_sub(self.base.index + 1).ok_or(StorageError::Compacted)? as usize;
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
            None if index == self.base.index => Ok(self.base.term),
            None if index < self.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + self.entries.len() as u64)
    }

    /// A replica that needs one fetches a [copy](super::copy) by itself.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(Error::Store(StorageError::SnapshotTemporarilyUnavailable))
    }
}

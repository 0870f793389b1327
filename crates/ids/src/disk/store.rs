//! Decides what goes in which file, and remembers what has been synced.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use raft::prelude::Entry;

use super::state::{Base, LogFrame, Snapshot};
use super::{FileName, Kind, Position, Proof, State, Write, Written, frame};

/// A snapshot takes no more chunks while so much of it waits. A larger sync would hold up the log's.
const SNAPSHOT_BACKLOG_BYTES_MAX: usize = 8 << 20;

pub(crate) struct Store {
    /// The size of each file, with the writes in flight.
    sizes: BTreeMap<FileName, u64>,
    /// A power cut may spoil the whole of each such piece of a file that is being written.
    sector_bytes: u64,
    /// The file of the log that the next frame goes in.
    tail: FileName,
    /// What the next frame will name, and what the last synced one has.
    base: Base,
    synced_base: Base,
    /// None until this process has synced a frame.
    synced: Option<State>,
    writing: Option<Writing>,
    /// The log ends with a frame that the first write will replace. It may name a later snapshot.
    pub(super) has_unproven_frame: bool,
    draft: Option<Draft>,
    is_writing_snapshot: bool,
    /// How long the log's writes have lately taken.
    sync_time: Duration,
    free_bytes: Option<u64>,
}

/// The frame of the log that is in flight.
struct Writing {
    state: State,
    base: Base,
    since: Duration,
}

/// A snapshot that no frame names yet.
struct Draft {
    file: FileName,
    snapshot: Snapshot,
    unwritten: Vec<u8>,
}

impl Store {
    pub(super) fn new(
        sizes: BTreeMap<FileName, u64>,
        sector_bytes: u64,
        tail: FileName,
        base: Base,
    ) -> Self {
        Self {
            sizes,
            sector_bytes,
            tail,
            base,
            synced_base: base,
            synced: None,
            writing: None,
            has_unproven_frame: false,
            draft: None,
            is_writing_snapshot: false,
            sync_time: Duration::ZERO,
            free_bytes: None,
        }
    }

    pub fn synced(&self) -> Option<&State> {
        self.synced.as_ref()
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    /// Whether that state, and the snapshot, are what it has synced.
    pub fn has(&self, state: &State) -> bool {
        self.synced() == Some(state) && self.base == self.synced_base
    }

    /// How long a write of the log takes. That grows while the disk hangs.
    pub fn sync_time(&self, now: Duration) -> Duration {
        self.writing.as_ref().map_or(self.sync_time, |it| self.sync_time.max(now - it.since))
    }

    pub fn log_bytes(&self) -> u64 {
        let from_base = self.sizes.range(FileName { number: self.base.number, kind: Kind::Log }..);
        from_base.filter(|(file, _)| file.kind == Kind::Log).map(|(_, bytes)| bytes).sum()
    }

    pub fn snapshot_bytes(&self) -> u64 {
        self.base.snapshot.map_or(0, |it| it.bytes)
    }

    pub fn snapshot_index(&self) -> u64 {
        self.base.snapshot.map_or(0, |it| it.position.index)
    }

    pub fn free_bytes(&self) -> Option<u64> {
        self.free_bytes
    }

    /// How much its files may take in all. None until it has heard from the disk.
    pub fn capacity_bytes(&self) -> Option<u64> {
        Some(self.free_bytes?.saturating_add(self.sizes.values().sum()))
    }

    /// Begins the log's next frame. Call it only while it is not [writing](Self::is_writing).
    pub fn write<'a>(
        &mut self,
        now: Duration,
        state: State,
        committed: u64,
        (after, entries): (Position, impl Iterator<Item = &'a Entry>),
    ) -> Write {
        let entries = entries.map(|it| (it.term, it.data[..].into())).collect();
        let content = LogFrame { state, base: self.base, committed, after, entries };
        let (file, mut bytes) = (self.tail, Vec::new());
        let size = self.sizes.entry(file).or_default();
        let checksum = frame::push(&mut bytes, (file, *size), |bytes| {
            minicbor::encode(&content, &mut *bytes).expect("it is plain data");
            // A reader stops at the end of the content, so the padding needs no new format.
            let end = (*size + bytes.len() as u64).next_multiple_of(self.sector_bytes);
            bytes.resize((end - *size) as usize, 0);
        });
        let offset = mem::replace(size, *size + bytes.len() as u64);
        self.writing = Some(Writing { state, base: self.base, since: now });
        Write::Append { file, offset, bytes, proof: Some(Proof(checksum)) }
    }

    pub fn handle_written(&mut self, now: Duration, Written { kind, free_bytes }: Written) {
        self.free_bytes = Some(free_bytes);
        if kind == Kind::Snapshot {
            self.is_writing_snapshot = false;
        } else if let Some(Writing { state, base, since }) = self.writing.take() {
            (self.synced, self.synced_base) = (Some(state), base);
            self.has_unproven_frame = false;
            self.sync_time = (now - since).max(self.sync_time / 2);
        }
    }

    /// Gives up the table, with the next frame.
    pub fn clear(&mut self) {
        self.draft = None;
        self.base = Base { number: self.begin_file(), snapshot: None };
    }

    /// Begins a snapshot, and a file of the log. The entries after `position` must be written again.
    pub fn begin_snapshot(&mut self, position: Position) {
        let file = FileName { number: self.begin_file(), kind: Kind::Snapshot };
        self.draft = Some(Draft { file, snapshot: Snapshot::at(position), unwritten: Vec::new() });
    }

    fn begin_file(&mut self) -> u64 {
        let highest = self.sizes.keys().next_back().map_or(0, |it| it.number);
        self.tail.number = self.tail.number.max(highest) + 1;
        self.tail.number
    }

    pub fn takes_chunks(&self) -> bool {
        match &self.draft {
            Some(draft) => draft.unwritten.len() < SNAPSHOT_BACKLOG_BYTES_MAX,
            None => !self.is_writing_snapshot && self.base == self.synced_base,
        }
    }

    pub fn add_chunk(&mut self, chunk: &[u8]) {
        let Draft { file, snapshot, unwritten } = self.draft.as_mut().expect("it has begun");
        let before = unwritten.len();
        let checksum = frame::push(unwritten, (*file, snapshot.bytes), |it| it.extend(chunk));
        snapshot.add(snapshot.bytes + (unwritten.len() - before) as u64, checksum);
    }

    pub fn has_synced_chunks(&self) -> bool {
        !self.is_writing_snapshot && self.draft.as_ref().is_some_and(|it| it.unwritten.is_empty())
    }

    /// Has the next frame name the snapshot, whose [chunks are synced](Self::has_synced_chunks).
    pub fn end_snapshot(&mut self) {
        let Draft { file, snapshot, .. } = self.draft.take().expect("it has begun");
        self.base = Base { number: file.number, snapshot: Some(snapshot) };
    }

    pub fn abandon_snapshot(&mut self) {
        self.draft = None;
    }

    /// The next write that is not the log's: old files go first, to make room.
    pub fn poll_write(&mut self) -> Option<Write> {
        if self.is_writing_snapshot || self.has_unproven_frame {
            return None;
        }
        let write = self.remove_old_files().or_else(|| {
            let draft = self.draft.as_mut().filter(|it| !it.unwritten.is_empty())?;
            let offset = self.sizes.insert(draft.file, draft.snapshot.bytes).unwrap_or(0);
            let bytes = mem::take(&mut draft.unwritten);
            Some(Write::Append { file: draft.file, offset, bytes, proof: None })
        });
        self.is_writing_snapshot = write.is_some();
        write
    }

    fn remove_old_files(&mut self) -> Option<Write> {
        let (first, draft) = (self.synced_base.number, self.draft.as_ref().map(|it| it.file));
        // Any snapshot up to the base may yet be named by a frame in flight.
        let is_abandoned = |file: &FileName| {
            file.kind == Kind::Snapshot && file.number > self.base.number && Some(*file) != draft
        };
        let old = self.sizes.extract_if(.., |file, _| file.number < first || is_abandoned(file));
        let old = Vec::from_iter(old.map(|(file, _)| file));
        (!old.is_empty()).then_some(Write::Remove(old))
    }
}

//! Reads a disk's files back.

use std::collections::{BTreeMap, VecDeque};

use raft::prelude::Entry;

use super::frame::{self, Frame};
use super::state::{Base, LogFrame, Snapshot};
use super::{FileName, Kind, Position, Proof, Refusal, State, Store};
use crate::Table;

/// What a replica finds on its disk when it starts.
pub struct Stored {
    pub(crate) store: Store,
    /// None if it has no table.
    pub(crate) contents: Option<Contents>,
    damage: Option<Damage>,
}

pub(crate) struct Contents {
    pub state: State,
    /// Whether the machine's memory shows that the disk has all that the replica ever acknowledged.
    pub is_proven: bool,
    /// As it was at `position`.
    pub table: Table,
    pub position: Position,
    pub entries: VecDeque<Entry>,
    pub committed: u64,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
enum Damage {
    #[error("{0} fails its checksum")]
    In(FileName),
    #[error("a part of the log is missing, or fails its checksum")]
    Gap,
    #[error("a sector of {0} cannot be read")]
    Unreadable(FileName),
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
enum Fault {
    Refusal(#[from] Refusal),
    Damage(#[from] Damage),
}

/// None for a file with a sector that cannot be read.
type Files<'a> = BTreeMap<FileName, Option<&'a [u8]>>;

impl Stored {
    pub(crate) fn read(
        files: &Files<'_>,
        sector_bytes: u64,
        proof: Option<Proof>,
    ) -> Result<Self, Refusal> {
        match Self::read_whole(files, sector_bytes, proof) {
            Ok(Some(stored)) => Ok(stored),
            Ok(None) => Ok(Self::empty(files, sector_bytes, None)),
            Err(Fault::Damage(damage)) => Ok(Self::empty(files, sector_bytes, Some(damage))),
            Err(Fault::Refusal(refusal)) => Err(refusal),
        }
    }

    /// Why the disk counts as empty, if it is damaged.
    pub fn damage(&self) -> Option<String> {
        self.damage.map(|it| it.to_string())
    }

    /// Whatever files there are will be removed.
    fn empty(files: &Files<'_>, sector_bytes: u64, damage: Option<Damage>) -> Self {
        let number = files.keys().next_back().map_or(0, |it| it.number) + 1;
        let (tail, base) = (FileName { number, kind: Kind::Log }, Base { number, snapshot: None });
        Self { store: Store::new(sizes(files), sector_bytes, tail, base), contents: None, damage }
    }

    /// None if it has no table.
    fn read_whole(
        files: &Files<'_>,
        sector_bytes: u64,
        proof: Option<Proof>,
    ) -> Result<Option<Self>, Fault> {
        let mut log = log_frames(files)?;
        let is_proof = |(_, frame): &(_, Frame<'_>)| Some(Proof(frame.checksum)) == proof;
        // The process died before it kept the last frame's proof. So it told nobody of that frame,
        // whose sync may have failed. Another machine would have written it in another life.
        let unproven = match &log[..] {
            [.., proven, last] if is_proof(proven) && is_one_life(proven, last)? => log.pop(),
            _ => None,
        };
        let Some(last) = log.last() else {
            let has_snapshot = files.keys().any(|it| it.kind == Kind::Snapshot);
            return if has_snapshot { Err(Damage::Gap.into()) } else { Ok(None) };
        };
        let LogFrame { state, base, committed, .. } = decode(last)?;
        let Some((id, snapshot)) = state.table.zip(base.snapshot) else {
            return Ok(None);
        };
        let mut table = Table::new(id);
        let file = FileName { number: base.number, kind: Kind::Snapshot };
        for frame in snapshot_frames(files, file, snapshot)? {
            table.absorb(decode(&(file, frame))?);
        }
        let (position, mut entries) = (snapshot.position, VecDeque::new());
        for frame in log.iter().filter(|(file, _)| file.number >= base.number) {
            replay(position, &mut entries, decode(frame)?);
        }
        if entries.back().map_or(position, position_of) != state.last {
            return Err(Fault::Damage(Damage::Gap));
        }

        // The next frame goes in the last file, in place of any that is torn or unproven.
        let mut sizes = sizes(files);
        let tail = *files.keys().rfind(|it| it.kind == Kind::Log).expect("it has a frame");
        let end = Some(last).filter(|it| it.0 == tail).map_or(0, |it| it.1.end());
        sizes.insert(tail, end);
        let mut store = Store::new(sizes, sector_bytes, tail, base);
        store.has_unproven_frame = unproven.is_some();
        let is_proven = is_proof(last);
        let contents = Contents { state, is_proven, table, position, entries, committed };
        Ok(Some(Self { store, contents: Some(contents), damage: None }))
    }
}

fn sizes(files: &Files<'_>) -> BTreeMap<FileName, u64> {
    files.iter().map(|(&file, bytes)| (file, bytes.unwrap_or_default().len() as u64)).collect()
}

fn log_frames<'a>(files: &Files<'a>) -> Result<Vec<(FileName, Frame<'a>)>, Fault> {
    let mut log = Vec::new();
    for (&file, bytes) in files.iter().filter(|(file, _)| file.kind == Kind::Log) {
        let bytes = bytes.ok_or(Damage::Unreadable(file))?;
        let frames = frame::all(file, bytes)?;
        if frame::is_any_after(file, bytes, frames.last().map_or(0, Frame::end)) {
            return Err(Fault::Damage(Damage::In(file)));
        }
        log.extend(frames.into_iter().map(|frame| (file, frame)));
    }
    Ok(log)
}

fn snapshot_frames<'a>(
    files: &Files<'a>,
    file: FileName,
    expected: Snapshot,
) -> Result<Vec<Frame<'a>>, Fault> {
    let bytes = files.get(&file).ok_or(Damage::In(file))?.ok_or(Damage::Unreadable(file))?;
    let frames = frame::all(file, bytes)?;
    let mut found = Snapshot::at(expected.position);
    frames.iter().for_each(|it| found.add(it.end(), it.checksum));
    if found == expected { Ok(frames) } else { Err(Fault::Damage(Damage::In(file))) }
}

fn decode<'a, T: minicbor::Decode<'a, ()>>(
    (file, frame): &(FileName, Frame<'a>),
) -> Result<T, Refusal> {
    minicbor::decode(frame.payload).map_err(|error| Refusal::Unreadable(*file, error))
}

fn is_one_life(
    one: &(FileName, Frame<'_>),
    other: &(FileName, Frame<'_>),
) -> Result<bool, Refusal> {
    let life = |frame| decode(frame).map(|LogFrame { state, .. }| state.lives[state.place.ordinal]);
    Ok(life(one)? == life(other)?)
}

/// Adds a frame's entries to those after the snapshot. One that does not follow them is of the log that
/// a fetched snapshot has replaced.
fn replay(snapshot: Position, log: &mut VecDeque<Entry>, frame: LogFrame<'_>) {
    let mut entries = frame.entries();
    let after = match snapshot.index.checked_sub(frame.after.index + 1) {
        Some(skipped) => entries.nth(skipped as usize).as_ref().map(position_of),
        None => Some(frame.after),
    };
    let kept = frame.after.index.saturating_sub(snapshot.index) as usize;
    let last_kept = kept.checked_sub(1).map_or(Some(snapshot), |it| log.get(it).map(position_of));
    if after.is_some() && after == last_kept {
        log.truncate(kept);
        log.extend(entries);
    }
}

fn position_of(entry: &Entry) -> Position {
    Position { term: entry.term, index: entry.index }
}

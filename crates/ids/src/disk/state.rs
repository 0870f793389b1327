//! What a frame of the log holds. This is a stored format: a field keeps its number for good.

use std::fmt;
use std::ops::{Index, IndexMut};

use baton_protocol::table::{Shard, TableId};
use minicbor::bytes::ByteSlice;
use minicbor::{Decode, Encode};
use raft::prelude::Entry;

use crate::REPLICAS_MAX;

#[derive(Debug, Encode, Decode)]
pub(crate) struct LogFrame<'a> {
    #[n(0)]
    pub state: State,
    #[n(1)]
    pub base: Base,
    #[n(2)]
    pub committed: u64,
    /// The entries replace all that the log had after this one.
    #[n(3)]
    pub after: Position,
    /// Each with its term.
    #[b(4)]
    pub entries: Vec<(u64, &'a ByteSlice)>,
}

impl LogFrame<'_> {
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let entries = self.entries.iter().zip(self.after.index + 1..);
        entries.map(|(&(term, data), index)| Entry {
            term,
            index,
            data: data.to_vec().into(),
            ..Entry::default()
        })
    }
}

/// Where the disk begins. Files with lower numbers are of no more use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Base {
    #[n(0)]
    pub number: u64,
    /// None while the replica has no table.
    #[n(1)]
    pub snapshot: Option<Snapshot>,
}

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub(crate) struct Snapshot {
    #[n(0)]
    pub position: Position,
    #[n(1)]
    pub bytes: u64,
    /// Of all its frames' checksums.
    #[n(2)]
    pub checksum: u64,
}

impl Snapshot {
    pub fn at(position: Position) -> Self {
        Self { position, bytes: 0, checksum: 0 }
    }

    /// Takes in a frame, which ends at that offset.
    pub fn add(&mut self, end: u64, checksum: u64) {
        (self.bytes, self.checksum) = (end, self.checksum.rotate_left(1) ^ checksum);
    }
}

/// All that a replica must not forget, but for its entries. Its peers are told the last that was synced.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub(crate) struct State {
    #[n(0)]
    pub place: Place,
    #[n(1)]
    pub table: Option<TableId>,
    #[n(2)]
    pub trust: Trust,
    #[n(3)]
    pub lives: Lives,
    #[n(4)]
    pub stage: Stage,
    #[n(5)]
    pub term: u64,
    #[n(6)]
    pub vote: u64,
    #[n(7)]
    pub last: Position,
    /// As in [`Settings::salt`](crate::replica::Settings::salt).
    #[n(8)]
    pub salt: u64,
}

/// Which replica a disk belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub(crate) struct Place {
    #[n(0)]
    pub shard: Shard,
    /// Within its shard.
    #[n(1)]
    pub ordinal: usize,
    #[n(2)]
    pub replicas: usize,
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { shard: Shard { index, count }, ordinal, replicas } = *self;
        let (ordinal, ids) = (index as usize * replicas + ordinal, count as usize * replicas);
        write!(formatter, "--ordinal {ordinal} of {ids} --ids, with --shards {count}")
    }
}

/// An entry's place in a log. Of two logs, the one whose last is greater is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) struct Position {
    #[n(0)]
    pub term: u64,
    #[n(1)]
    pub index: u64,
}

/// A stretch of time in which a replica forgets nothing. A later one is greater.
///
/// It is a count and a random number, so that two starts from one old disk have different lives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct Life(u64);

impl Life {
    /// One that precedes all others with that count.
    pub fn first_of(count: u32) -> Self {
        Self(u64::from(count) << 32)
    }

    pub fn next(self, random: u32) -> Self {
        Self(((self.0 >> 32) + 1) << 32 | u64::from(random))
    }
}

/// The latest life that a replica knows of each ordinal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct Lives([Life; REPLICAS_MAX]);

impl Index<usize> for Lives {
    type Output = Life;

    fn index(&self, ordinal: usize) -> &Life {
        &self.0[ordinal]
    }
}

impl IndexMut<usize> for Lives {
    fn index_mut(&mut self, ordinal: usize) -> &mut Life {
        &mut self.0[ordinal]
    }
}

/// How far a replica has rejoined in this life.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub(crate) enum Stage {
    /// It takes no part until enough of the others have answered.
    #[n(0)]
    Asking,
    /// It stands, and votes, only for a log that reaches this position.
    #[n(1)]
    CatchingUp(#[n(0)] Position),
    #[n(2)]
    CaughtUp,
}

impl Stage {
    /// The least that a log must reach to get its vote. None while it has no vote.
    pub fn floor(self) -> Option<Position> {
        match self {
            Self::Asking => None,
            Self::CatchingUp(floor) => Some(floor),
            Self::CaughtUp => Some(Position::default()),
        }
    }
}

/// The last time that an operator let some replicas go on without the rest. It names the history that
/// has followed. The default is the table's first history.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct Trust {
    /// Its epoch and random bits. It is greater than that of any history that the operator saw.
    #[n(0)]
    pub(crate) number: u64,
    /// A bit for each of their ordinals.
    #[n(1)]
    pub(crate) among: u8,
    /// How many times that was with only a minority of the disks, which may have lacked commits.
    #[n(2)]
    pub(crate) rollbacks: u32,
    /// None in the first history, and wherever 0.2.0 has passed this on.
    #[n(3)]
    pub(crate) origin: Option<Origin>,
}

/// Where a history has branched off.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct Origin {
    /// The [names](Trust::name) of its parent, that one's parent, and so on.
    #[n(0)]
    pub ancestors: [u64; 4],
    /// Its own entries have later terms than this.
    #[n(1)]
    pub term: u64,
}

impl Trust {
    /// No other history has it, and a later one has a greater one.
    pub(crate) fn name(self) -> u64 {
        self.number << u8::BITS | u64::from(self.among)
    }

    pub(crate) fn includes(self, ordinal: usize) -> bool {
        self.among >> ordinal & 1 == 1
    }
}

impl PartialEq for Trust {
    fn eq(&self, other: &Self) -> bool {
        (self.name(), self.rollbacks) == (other.name(), other.rollbacks)
    }
}

//! A replica's disk: a snapshot of the table, and the log since then.
//!
//! ```text
//! snapshot-7   the table's chunks, as they were after one entry
//! log-7        frames, each with the replica's whole State and the entries that follow
//! log-8        begun with snapshot-8, which counts only once a frame names it
//! ```
//!
//! The [`Store`] decides what goes in which file, and emits [`Write`]s. [`Stored`] reads the files
//! back. Neither does I/O, so a real [`Directory`] and a test's [in-memory disk](crate::replica::MemoryDisk) hold the same bytes.
//!
//! One frame is one write and one sync, and it is padded to the end of its last sector. So a crash can
//! tear only the last, which nobody was told of.
//! Other damage makes the disk count as empty. Damage that cannot be seen makes it an old disk, and
//! [a replica that starts](crate::replica) is ready for that.

mod directory;
pub(crate) mod frame;
mod refusal;
mod state;
mod store;
mod stored;

use std::fmt;

pub use self::directory::Directory;
pub use self::refusal::Refusal;
pub use self::state::Trust;
pub(crate) use self::state::{Life, Lives, LogFrame, Origin, Place, Position, Stage, State};
pub(crate) use self::store::Store;
pub(crate) use self::stored::Contents;
pub use self::stored::Stored;

/// The version of the files' format. A release reads every earlier one, and refuses a later one.
///
/// Raise it if an earlier release would misread what this one writes, and add a sample to `tests/disks`.
pub(crate) const FORMAT: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    pub(crate) number: u64,
    pub(crate) kind: Kind,
}

/// Each kind of file has at most one write in flight, so the log never waits for a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Log,
    Snapshot,
}

/// What a replica asks of its disk.
#[derive(Clone, Debug)]
pub enum Write {
    /// Makes the file end with these bytes at that offset, and syncs it. Then it keeps the proof.
    Append { file: FileName, offset: u64, bytes: Vec<u8>, proof: Option<Proof> },
    /// It may take long, and so waits its turn among the snapshots.
    Remove(Vec<FileName>),
}

/// Says that the write of that kind is on the disk.
#[derive(Clone, Copy, Debug)]
pub struct Written {
    pub kind: Kind,
    pub free_bytes: u64,
}

/// The checksum of the last frame that was synced: of its table, life, term, vote and last entry.
///
/// It is kept in the machine's memory, before any acknowledgement, so it outlasts the process and not
/// a reboot. A replica whose disk matches it has forgotten nothing, and need not ask its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proof(pub(crate) u64);

impl Write {
    pub fn kind(&self) -> Kind {
        match self {
            Self::Append { file, .. } => file.kind,
            Self::Remove(_) => Kind::Snapshot,
        }
    }
}

impl FileName {
    /// None for a file that is not the table's, such as `lost+found`.
    fn parse(text: &str) -> Option<Self> {
        let number = text.rsplit_once('-')?.1.parse().ok()?;
        let names = [Kind::Log, Kind::Snapshot].map(|kind| Self { number, kind });
        names.into_iter().find(|it| it.to_string() == text)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.kind {
            Kind::Log => write!(formatter, "log-{}", self.number),
            Kind::Snapshot => write!(formatter, "snapshot-{}", self.number),
        }
    }
}

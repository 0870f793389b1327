//! Copies of the table. Each becomes its taker's snapshot, and its table too if that has fallen behind.
//!
//! The taker fetches one bounded piece at a time, from a view of the donor's table, which goes on meanwhile.
//! A replica that compacts its log is its own donor.

use std::time::Duration;

use super::messages::{Copying, Fetch, History, Piece};
use super::peers::{LOG_KEPT_FOR, Peers};
use crate::disk::Position;
use crate::{Cursor, Table};

/// The first piece is small. If it has not come by then, the next donor is asked.
const NEXT_DONOR_AFTER: Duration = Duration::from_millis(50);

/// A later piece is asked for again once its donor's hellos have come without it for so long. They
/// share a link, so it is lost and not merely slow.
const RETRY_AFTER: Duration = Duration::from_millis(400);

/// Either side waits at least so long for the other.
pub(super) const PATIENCE_MIN: Duration = Duration::from_secs(1);

/// Pieces grow while they add less than this to a round trip, and shrink if they add over twice as much.
/// Hellos and heartbeats wait behind them.
const PIECE_TIME: Duration = Duration::from_millis(40);
const PIECE_BYTES_MIN: u32 = 4 << 10;
const PIECE_BYTES_MAX: u32 = 2 << 20;

/// A replica's thread takes about half a millisecond for such a piece of its own table.
const OWN_PIECE_BYTES: u32 = 256 << 10;

/// The donor's side: its view for one taker.
pub(super) struct Giving {
    pub position: Position,
    /// Those of the entry at that position.
    pub rules: u32,
    /// How much longer the taker is waited for, unless it says that it is taking this copy.
    pub wait: Duration,
}

/// The taker's side.
#[derive(Default)]
pub(super) struct Taking {
    pub copy: Option<TableCopy>,
    /// Why it could not read an earlier one.
    pub unreadable: Option<String>,
    /// Donors are asked in turn, until one answers.
    fetches_sent: usize,
    retry_in: Duration,
    /// How long all its pieces have taken. A silent donor is worth waiting for as long.
    spent: Duration,
}

/// The table as it was at `position`, as far as it has come.
pub(super) struct TableCopy {
    pub history: History,
    pub position: Position,
    /// None if the taker's own log reaches that far, so that only its disk needs the copy.
    pub table: Option<Table>,
    pub donor: usize,
    /// Where the next piece begins. None once it is whole.
    pub cursor: Option<Cursor>,
    /// The time since the last piece, and the part of it in which a donor was in touch.
    silence: Duration,
    waited: Duration,
    /// The least time that a piece has taken.
    round_trip: Duration,
    piece_bytes: u32,
}

impl Taking {
    /// The copy of which it still lacks a part.
    pub fn copying(&self) -> Option<Copying> {
        self.copy.as_ref().filter(|it| it.cursor.is_some()).map(TableCopy::copying)
    }

    /// Lets that much time pass, and says whether to give the copy up.
    pub fn is_hopeless(&mut self, time: Duration, me: usize, peers: &Peers) -> bool {
        if self.copying().is_none_or(|it| peers.hears(it.donor)) {
            self.retry_in = self.retry_in.saturating_sub(time);
        }
        let Some(copy) = self.copy.as_mut().filter(|it| it.cursor.is_some()) else { return false };
        copy.silence += time;
        if copy.donor == me || peers.of(copy.history).next().is_some() {
            copy.waited += time;
        }
        peers.show_copy_gone(copy.copying())
            || copy.waited > self.spent.max(PATIENCE_MIN)
            || copy.silence > LOG_KEPT_FOR
    }

    /// Whether it is time to ask for a piece.
    pub fn is_due(&self) -> bool {
        self.retry_in.is_zero() && self.copy.as_ref().is_none_or(|it| it.cursor.is_some())
    }

    /// Whom to ask, and for what. `donors` matter only while it has no copy.
    pub fn ask(&mut self, me: usize, donors: &[usize]) -> Option<(usize, Fetch)> {
        let (donor, cursor, bytes, retry_in) = match &self.copy {
            Some(copy) => (copy.donor, copy.cursor?, copy.piece_bytes, RETRY_AFTER),
            None => {
                let donor = donors[self.fetches_sent.checked_rem(donors.len())?];
                self.fetches_sent += 1;
                (donor, Cursor::default(), PIECE_BYTES_MIN, NEXT_DONOR_AFTER)
            }
        };
        self.retry_in = retry_in;
        Some((donor, Fetch { cursor, bytes: if donor == me { OWN_PIECE_BYTES } else { bytes } }))
    }

    /// Moves on past that piece, and returns its copy. None unless it is the next.
    pub fn take(&mut self, donor: usize, piece: &Piece) -> Option<&mut TableCopy> {
        let its = (donor, piece.position, Some(piece.cursor));
        let copy = self.copy.as_mut().filter(|it| (it.donor, it.position, it.cursor) == its)?;
        self.spent += copy.silence;
        if piece.cursor != Cursor::default() {
            copy.fit_pieces_to_link();
        }
        (copy.cursor, copy.silence, copy.waited) = (piece.next, Duration::ZERO, Duration::ZERO);
        self.retry_in = Duration::ZERO;
        Some(copy)
    }

    /// Gives up the copy. The next may be waited for longer.
    pub fn abandon(&mut self) {
        (self.copy, self.retry_in) = (None, NEXT_DONOR_AFTER);
    }
}

impl TableCopy {
    pub fn new(history: History, position: Position, table: Option<Table>, donor: usize) -> Self {
        Self {
            history,
            position,
            table,
            donor,
            cursor: Some(Cursor::default()),
            silence: Duration::ZERO,
            waited: Duration::ZERO,
            round_trip: Duration::MAX,
            piece_bytes: PIECE_BYTES_MIN,
        }
    }

    pub fn copying(&self) -> Copying {
        Copying { donor: self.donor, index: self.position.index }
    }

    /// Call it when a piece has come.
    fn fit_pieces_to_link(&mut self) {
        self.round_trip = self.round_trip.min(self.silence);
        let bytes = match self.silence - self.round_trip {
            time if time < PIECE_TIME => self.piece_bytes * 2,
            time if time > PIECE_TIME * 2 => self.piece_bytes / 2,
            _ => self.piece_bytes,
        };
        self.piece_bytes = bytes.clamp(PIECE_BYTES_MIN, PIECE_BYTES_MAX);
    }
}

//! Copies of the table, for a replica that has none or has fallen behind the leader's log.
//!
//! The taker fetches one bounded piece at a time. The donor applies nothing meanwhile, so its table
//! stays as it was. It still votes and takes entries, so commits go on.

use std::time::Duration;

use baton_protocol::table::TableId;

use super::messages::{Copying, Fetch, Piece, Position, RaftId};
use super::peers::{LOG_KEPT_FOR, Peers};
use crate::{CHUNK_RECORDS_MAX, Cursor, Table};

/// The first piece is small. If it has not come by then, the next donor is asked.
const NEXT_DONOR_AFTER: Duration = Duration::from_millis(50);

/// A later piece is asked for again once its donor's hellos have come without it for so long. They
/// share a link, so it is lost and not merely slow.
const RETRY_AFTER: Duration = Duration::from_millis(400);

/// Either side waits at least so long for the other.
const PATIENCE_MIN: Duration = Duration::from_secs(1);

/// Pieces grow while they add less than this to a round trip, and shrink if they add over twice as much.
/// Hellos and heartbeats wait behind them.
const PIECE_TIME: Duration = Duration::from_millis(40);
const PIECE_RECORDS_MIN: u32 = 32;

/// The donor's side: for whom it holds its table still.
pub(super) struct Giving {
    pub position: Position,
    /// Each with how much longer it is waited for, unless its hellos say that it is taking this copy.
    takers: Vec<(RaftId, Duration)>,
}

impl Giving {
    pub fn new(position: Position) -> Self {
        Self { position, takers: Vec::new() }
    }

    /// Notes that `taker` is being sent that piece.
    pub fn note(&mut self, taker: RaftId, piece: &Piece) {
        self.takers.retain(|(id, _)| *id != taker);
        self.takers.push((taker, piece.next.map_or(Duration::ZERO, |_| PATIENCE_MIN)));
    }

    pub fn pass(&mut self, time: Duration, is_taking: impl Fn(RaftId) -> bool) {
        self.takers.iter_mut().for_each(|(_, wait)| *wait = wait.saturating_sub(time));
        self.takers.retain(|&(id, wait)| !wait.is_zero() || is_taking(id));
    }

    pub fn is_over(&self) -> bool {
        self.takers.is_empty()
    }
}

/// The taker's side.
#[derive(Default)]
pub(super) struct Taking {
    partial: Option<Partial>,
    /// Donors are asked in turn, until one answers.
    fetches_sent: usize,
    retry_in: Duration,
    /// How long all its pieces have taken. A silent donor is worth waiting for as long.
    spent: Duration,
}

struct Partial {
    copy: TableCopy,
    donor: RaftId,
    cursor: Cursor,
    /// The time since the last piece, and the part of it in which a donor was in touch.
    silence: Duration,
    waited: Duration,
    /// The least time that a piece has taken.
    round_trip: Duration,
    piece_records: u32,
}

/// The table as it was at `position`, from a donor in `term`.
pub(super) struct TableCopy {
    pub table: Table,
    pub position: Position,
    pub term: u64,
}

pub(super) enum Progress {
    Ignored,
    Next(Fetch),
    Whole(Box<TableCopy>),
}

impl Taking {
    pub fn copying(&self) -> Option<Copying> {
        self.partial.as_ref().map(Partial::copying)
    }

    pub fn pass(&mut self, time: Duration, peers: &Peers) {
        self.partial.take_if(|partial| {
            let copying = partial.copying();
            partial.silence += time;
            if peers.of(copying.table).any(|(_, it)| it.can_give) {
                partial.waited += time;
            }
            peers.show_copy_gone(copying)
                || partial.waited > self.spent.max(PATIENCE_MIN)
                || partial.silence > LOG_KEPT_FOR
        });
        if self.partial.as_ref().is_none_or(|it| peers.hears(it.donor.ordinal())) {
            self.retry_in = self.retry_in.saturating_sub(time);
        }
    }

    /// Whom to ask now, and for what.
    pub fn ask(&mut self, donors: &[(RaftId, TableId)]) -> Option<(RaftId, Fetch)> {
        if !self.retry_in.is_zero() {
            return None;
        }
        if let Some(partial) = &self.partial {
            self.retry_in = RETRY_AFTER;
            return Some((partial.donor, partial.fetch()));
        }
        let (donor, table) = donors[self.fetches_sent.checked_rem(donors.len())?];
        (self.fetches_sent, self.retry_in) = (self.fetches_sent + 1, NEXT_DONOR_AFTER);
        Some((donor, Fetch { table, cursor: Cursor::default(), records_max: None }))
    }

    pub fn take(&mut self, donor: RaftId, piece: Piece) -> Progress {
        let Piece { table, position, term, cursor, next, chunk } = piece;
        let copying = Copying { donor, table, index: position.index };
        let mut partial =
            match self.partial.take_if(|it| (it.copying(), it.cursor) == (copying, cursor)) {
                Some(mut partial) => {
                    self.spent += partial.silence;
                    partial.fit_pieces_to_link();
                    partial
                }
                None if cursor == Cursor::default() && self.partial.is_none() => {
                    Partial::new(donor, TableCopy { table: Table::new(table), position, term })
                }
                None => return Progress::Ignored,
            };
        partial.copy.table.absorb(chunk);
        let Some(cursor) = next else { return Progress::Whole(Box::new(partial.copy)) };
        (partial.cursor, partial.silence, partial.waited) =
            (cursor, Duration::ZERO, Duration::ZERO);
        self.retry_in = RETRY_AFTER;
        Progress::Next(self.partial.insert(partial).fetch())
    }
}

impl Partial {
    fn new(donor: RaftId, copy: TableCopy) -> Self {
        Self {
            copy,
            donor,
            cursor: Cursor::default(),
            silence: Duration::ZERO,
            waited: Duration::ZERO,
            round_trip: Duration::MAX,
            piece_records: PIECE_RECORDS_MIN,
        }
    }

    fn copying(&self) -> Copying {
        Copying { donor: self.donor, table: self.copy.table.id(), index: self.copy.position.index }
    }

    fn fetch(&self) -> Fetch {
        Fetch {
            table: self.copy.table.id(),
            cursor: self.cursor,
            records_max: Some(self.piece_records),
        }
    }

    /// Call it when a piece has come.
    fn fit_pieces_to_link(&mut self) {
        self.round_trip = self.round_trip.min(self.silence);
        let records = match self.silence - self.round_trip {
            time if time < PIECE_TIME => self.piece_records * 2,
            time if time > PIECE_TIME * 2 => self.piece_records / 2,
            _ => self.piece_records,
        };
        self.piece_records = records.clamp(PIECE_RECORDS_MIN, CHUNK_RECORDS_MAX);
    }
}

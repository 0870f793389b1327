//! When a replica takes a [copy](super::copy), from whom, and how that becomes its snapshot.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use baton_protocol::table::TableId;
use itertools::Itertools;
use raft::prelude::Message;

use super::Replica;
use super::consensus::Consensus;
use super::copy::{TableCopy, Taking};
use super::member::{self, Member};
use super::messages::{Body, Fetch, History, Piece};
use crate::disk::{Position, Store, Trust};
use crate::table::RULES;
use crate::{Cursor, Table};

/// A table's first snapshot, which has no entry.
pub(super) const FOUNDING: Position = Position { term: 1, index: 1 };

/// The disk must hold two snapshots, and a log that is overdue for compaction. So the table may take
/// only a quarter of it, and the log is compacted at an eighth.
pub(super) const DISK_PER_TABLE: u64 = 4;
const DISK_PER_LOG: u64 = 8;

/// A start must replay the log, which takes several times as long as reading a snapshot of its size.
const QUICKLY_REPLAYED_BYTES: u64 = 256 << 20;

/// A replica takes the pieces of its own table this far apart, which leaves its thread and its disk to commits.
const OWN_PIECE_INTERVAL: Duration = Duration::from_millis(4);

/// That interval shrinks to nothing as the [need](Replica::need) grows from the first of these to the second.
const HASTE: Range<f64> = 1.3..1.8;

/// Cuts a leader's message down to the entries that the disk has room for until its next snapshot, since a
/// backlog could fill it. False if none is left. It takes one at least, if a snapshot would free nothing.
pub(super) fn fit_to_disk(message: &mut Message, member: &Member, store: &Store) -> bool {
    let Some(capacity) = store.capacity_bytes() else { return true };
    let (mut bytes, count) =
        (store.log_bytes() + member.consensus.unwritten_bytes() as u64, message.entries.len());
    let fitting = message.entries.iter().take_while(|entry| {
        bytes += entry.data.len() as u64;
        bytes <= 2 * (capacity / DISK_PER_LOG)
    });
    let kept = fitting.count().max(usize::from(store.snapshot_index() >= member.applied()));
    message.entries.truncate(kept);
    kept > 0 || count == 0
}

impl Replica {
    /// Gives up whatever it has, and founds that table. It does nothing if it has that one already.
    pub fn found(&mut self, id: TableId) {
        if self.survey().table == Some(id) {
            return;
        }
        self.drop_table();
        let (mut table, me) = (Table::new(id), self.settings.ordinal);
        let fetch = Fetch { cursor: Cursor::default(), bytes: u32::MAX };
        table.begin_view(me);
        let piece = member::piece_of(&mut table, me, FOUNDING, fetch).expect("it has a view");
        let history = History { table: id, trust: Trust::default() };
        self.begin_copy(TableCopy::new(history, FOUNDING, Some(Table::new(id)), me));
        self.take_piece(me, piece);
    }

    /// How large a table a majority of the disks can hold, and still compact.
    pub(super) fn disk_room(&self) -> Option<u64> {
        Some(self.peers.capacity_bytes(self.store.capacity_bytes()?) / DISK_PER_TABLE)
    }

    /// Asks for the next piece, if it needs one and its disk has room for it.
    pub(super) fn fetch(&mut self, now: Duration) {
        if !self.taking.is_due() || !self.store.takes_chunks() || now < self.piece_at {
            return;
        }
        let donors = if self.taking.copy.is_none() { self.donors(now) } else { Vec::new() };
        let me = self.settings.ordinal;
        match (self.taking.ask(me, &donors), &mut self.member) {
            (Some((donor, fetch)), Some(member)) if donor == me => {
                if let Some(piece) = member.give(me, fetch, RULES) {
                    self.handle_piece(now, me, self.history(), piece);
                }
                let leisure = (HASTE.end - self.need(now)) / (HASTE.end - HASTE.start);
                self.piece_at = now + OWN_PIECE_INTERVAL.mul_f64(leisure.clamp(0.0, 1.0));
            }
            (Some((donor, fetch)), _) => self.send(donor, Body::Fetch(fetch)),
            (None, _) => {}
        }
    }

    /// How badly it needs a new snapshot, to shorten its log and to be rid of old answers. One is due at 1,
    /// and must be whole at 2.
    fn need(&self, now: Duration) -> f64 {
        let (settings, store) = (&self.settings, &self.store);
        // A view costs a little for each running stream, and those count by their reservations.
        let used_bytes = self.table().map_or(0, Table::used_bytes);
        let size = store.snapshot_bytes().max(used_bytes / 4);
        let log_bytes_max = size
            .min(QUICKLY_REPLAYED_BYTES.max(size / 2))
            .max(settings.compact_after_bytes)
            .min(store.capacity_bytes().map_or(u64::MAX, |it| it / DISK_PER_LOG));
        // An earlier process's snapshot is taken to be due. Or else frequent restarts would keep old answers.
        let unknown = now + settings.purge_within / 2;
        let age = self.snapshot_at.map_or(unknown, |at| now.saturating_sub(at));
        let by_size = store.log_bytes() as f64 / log_bytes_max as f64;
        by_size.max(2.0 * age.div_duration_f64(settings.purge_within))
    }

    /// The replicas that could give it a copy, if it needs one.
    fn donors(&self, now: Duration) -> Vec<usize> {
        let Some(history) = self.history().or_else(|| self.history_to_copy()) else {
            return Vec::new();
        };
        let peers = self.peers.of(history);
        let leaders = peers.clone().filter(|(_, it)| it.is_leader);
        let leaders_first = leaders.map(|(_, it)| it.first_index).max().unwrap_or(0);
        let is_following = |it: &&Member| leaders_first <= it.consensus.committed() + 1;
        let Some(member) = self.member.as_ref().filter(is_following) else {
            let able = peers.filter(|(_, it)| it.applied + 1 >= leaders_first);
            // A leader is the busiest, and gives only if no other can.
            let best = able.min_set_by_key(|(_, it)| it.is_leader);
            return best.into_iter().map(|(ordinal, _)| ordinal).collect();
        };
        // Later ordinals wait a little longer, so that a majority never begins at once.
        let is_due = self.need(now) >= 1.0 + self.settings.ordinal as f64 / 16.0;
        // What it has yet to apply would be written again.
        Vec::from_iter((is_due && !member.has_work()).then_some(self.settings.ordinal))
    }

    /// Gives a piece, if its taker can read it and apply the entries that follow it.
    pub(super) fn handle_fetch(&mut self, taker: usize, history: Option<History>, fetch: Fetch) {
        let (Some(rules), Some(mine)) = (self.peers.rules_of(taker, history), self.history())
        else {
            return;
        };
        let Some(member) = &mut self.member else { return };
        // A table that is behind may be from before the rules rose.
        let is_behind =
            self.peers.of(mine).any(|(_, it)| it.is_leader && it.applied > member.applied());
        if rules < RULES && is_behind && fetch.cursor == Cursor::default() {
            return;
        }
        if let Some(piece) = member.give(taker, fetch, rules) {
            self.send(taker, Body::Piece(piece));
        }
    }

    pub(super) fn handle_piece(
        &mut self,
        now: Duration,
        donor: usize,
        history: Option<History>,
        piece: Piece,
    ) {
        let is_first = piece.cursor == Cursor::default() && self.taking.copy.is_none();
        if is_first && self.store.takes_chunks() {
            let wanted = self.history().or_else(|| self.history_to_copy());
            let Some(history) = history.filter(|&it| Some(it) == wanted) else { return };
            let table = match self.keeps_log_after(piece.position) {
                Ok(true) => None,
                Ok(false) => Some(Table::new(history.table)),
                Err(Outdated) => return,
            };
            self.begin_copy(TableCopy::new(history, piece.position, table, donor));
            self.copy_began_at = now;
        }
        if self.taking.copy.as_ref().is_some_and(|it| Some(it.history) == history) {
            self.take_piece(donor, piece);
        }
    }

    fn begin_copy(&mut self, copy: TableCopy) {
        self.store.begin_snapshot(copy.position);
        self.taking.copy = Some(copy);
    }

    fn take_piece(&mut self, donor: usize, piece: Piece) {
        let Some(copy) = self.taking.take(donor, &piece) else { return };
        for chunk in &piece.chunks {
            self.store.add_chunk(chunk);
            let Some(table) = &mut copy.table else { continue };
            match minicbor::decode(chunk) {
                Ok(chunk) => table.absorb(chunk),
                Err(error) => {
                    self.abandon_copy();
                    self.taking.unreadable = Some(format!(
                        "it cannot read a copy of the table ({error}): run the release that the \
                         other replicas run"
                    ));
                    return;
                }
            }
        }
    }

    /// Whether its log has that entry. If so, what follows will be written again, beside the snapshot.
    fn keeps_log_after(&mut self, position: Position) -> Result<bool, Outdated> {
        let Some(Member { consensus, .. }) = &mut self.member else { return Ok(false) };
        if !consensus.commit_to(position) {
            return Ok(false);
        }
        consensus.log_mut().write_again_after(position.index).then_some(true).ok_or(Outdated)
    }

    pub(super) fn abandon_copy(&mut self) {
        self.taking.abandon();
        self.store.abandon_snapshot();
    }

    /// Goes on from the copy, once all of it is on the disk.
    pub(super) fn finish_copy(&mut self) {
        let is_synced = |it: &mut TableCopy| it.cursor.is_none() && self.store.has_synced_chunks();
        let Some(copy) = self.taking.copy.take_if(is_synced) else { return };
        let TableCopy { history, position, table, .. } = copy;
        // Its log may have got that far meanwhile.
        match table.map(|table| (table, self.keeps_log_after(position))) {
            Some((_, Err(Outdated))) => return self.abandon_copy(),
            Some((table, Ok(false))) => {
                let ballot = self.member.as_ref().map(|it| it.consensus.ballot());
                let ballot = ballot.unwrap_or_default().max((position.term, raft::INVALID_ID));
                let log = (position, VecDeque::new());
                let consensus = Consensus::start(&self.settings, log, position.index, ballot);
                (self.member, self.trust) = (Some(Member::new(table, consensus)), history.trust);
            }
            Some((_, Ok(true))) | None => {}
        }
        self.store.end_snapshot();
        (self.taking, self.snapshot_at) = (Taking::default(), Some(self.copy_began_at));
    }
}

/// A copy is from before the entries that a replica still has in memory.
struct Outdated;

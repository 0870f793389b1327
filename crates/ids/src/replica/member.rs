//! A replica that has a table: it follows the log, applies it, and gives copies.

use std::collections::VecDeque;
use std::time::Duration;

use baton_protocol::table::Leader;
use minicbor::bytes::ByteVec;

use super::Settings;
use super::consensus::Consensus;
use super::copy::Giving;
use super::messages::{Copying, Fetch, History, Piece, Report};
use super::peers::Peers;
use crate::disk::Position;
use crate::{Entry, Service, Table};

/// A backlog is applied this much at a time, so that heartbeats are answered in between.
const APPLY_BYTES_MAX: usize = 128 << 10;

/// What other replicas say that they have applied is a little out of date.
const SPARE_ENTRIES: u64 = 256;

/// A leader that has committed nothing for so long needs a follower to catch up, and gives a copy itself.
const STALLED_AFTER: Duration = Duration::from_millis(200);

/// Table time stands still once nothing has been committed for so long.
const STILL_AFTER: Duration = Duration::from_millis(500);

/// A replica that has seen no commit for so long is not ready.
const UNREADY_AFTER: Duration = Duration::from_secs(1);

/// A disk lags if a sync takes so long, and so many times as long as on the others'.
const LAGGING_SYNC_TIME_MIN: Duration = Duration::from_millis(250);
const LAGGING_FACTOR: u32 = 3;

const ADVICE: &str = "the log is of a much later release: upgrade one at a time";

pub(super) struct Member {
    pub consensus: Consensus,
    pub table: Table,
    /// The last entry that the table has.
    applied: u64,
    /// The entries that it has written and not yet applied, to save decoding them.
    proposed: VecDeque<(Position, Entry)>,
    giving: Option<Giving>,
    /// The last committed entry as of the last tick, and for how long it has been that.
    last_commit: (u64, Duration),
    /// It has been [up to date](Self::is_up_to_date). A voter that then holds its table still stays ready.
    has_replayed: bool,
    /// How long a sync takes on the disks that a commit needs.
    sync_time: Duration,
    is_disk_lagging: bool,
}

/// What a member needs to know of the rest of its replica at a tick.
pub(super) struct Surroundings<'a> {
    pub settings: &'a Settings,
    pub history: History,
    pub peers: &'a Peers,
    pub own_sync_time: Duration,
    /// The copy that this replica is taking.
    pub copying: Option<Copying>,
}

impl Member {
    /// `table` has the entries up to where the log begins.
    pub fn new(table: Table, consensus: Consensus) -> Self {
        Self {
            applied: consensus.first_index() - 1,
            last_commit: (consensus.committed(), Duration::MAX),
            consensus,
            table,
            proposed: VecDeque::new(),
            giving: None,
            has_replayed: false,
            sync_time: Duration::ZERO,
            is_disk_lagging: false,
        }
    }

    pub fn applied(&self) -> u64 {
        self.applied
    }

    pub fn sync_time(&self) -> Duration {
        self.sync_time
    }

    /// Whether an entry with no proposal is worth writing. Those let table time pass, which it should not
    /// do while the disks hang.
    pub fn is_committing(&self) -> bool {
        self.last_commit.1 < STILL_AFTER
    }

    pub fn is_disk_lagging(&self) -> bool {
        self.is_disk_lagging
    }

    /// What gateways are told.
    pub fn leader(&self) -> Leader {
        let is_held_back = self.giving.is_some() && self.applied < self.consensus.committed();
        match self.consensus.leader() {
            _ if self.consensus.is_leader() => Leader::Me,
            // It would answer late, so gateways had better ask another.
            Some(_) if !is_held_back && !self.is_disk_lagging => Leader::Other,
            _ => Leader::Unknown,
        }
    }

    /// What other replicas are told.
    pub fn report(&self, would_lead: bool) -> Report {
        Report {
            first_index: self.consensus.first_index(),
            applied: self.applied,
            is_leader: self.consensus.is_leader(),
            can_give: self.can_give(),
            can_lead: would_lead && self.is_fit_to_lead(),
        }
    }

    pub fn is_fit_to_lead(&self) -> bool {
        self.is_up_to_date() && !self.is_disk_lagging
    }

    /// Whether its table follows the log. If it does not, gateways would wait for it as their leader.
    fn is_up_to_date(&self) -> bool {
        self.giving.is_none() && self.applied == self.consensus.committed()
    }

    pub fn has_work(&self) -> bool {
        self.giving.is_none() && self.applied < self.consensus.committed()
    }

    pub fn readiness(&self) -> Result<(), &'static str> {
        if self.is_disk_lagging {
            Err("its disk hangs, or is far slower than the others': check or replace it")
        } else if self.last_commit.1 >= UNREADY_AFTER + 3 * self.sync_time.min(UNREADY_AFTER) {
            Err(
                "it sees no commits: check that a majority of --ids run, can reach each other, and \
                 can write to their disks",
            )
        } else if !self.has_replayed {
            Err("it is applying the log that follows its snapshot")
        } else {
            Ok(())
        }
    }

    pub fn tick(&mut self, time: Duration, surroundings: &Surroundings<'_>) {
        let &Surroundings { settings, history, peers, own_sync_time, copying } = surroundings;
        let committed = self.consensus.committed();
        if self.last_commit.0 != committed {
            self.last_commit = (committed, Duration::ZERO);
            self.consensus.timeouts.note_commit();
        } else {
            self.last_commit.1 = self.last_commit.1.saturating_add(time);
            if peers.is_majority(1 + peers.voters(history).count()) {
                self.consensus.timeouts.note_stillness(time);
            }
        }
        self.has_replayed |= self.is_up_to_date();
        self.sync_time = peers.sync_time(own_sync_time);
        self.is_disk_lagging = own_sync_time > LAGGING_SYNC_TIME_MIN
            && own_sync_time > LAGGING_FACTOR * peers.others_sync_time()
            && peers.in_touch().next().is_some();
        peers.of(history).for_each(|(ordinal, it)| self.consensus.resume(ordinal, it.applied));

        let wanted = peers.least_applied().into_iter().chain(copying.map(|it| it.index));
        let unwanted = wanted.fold(self.applied, u64::min).saturating_sub(SPARE_ENTRIES);
        let log_bytes_max = settings.log_bytes_max + self.table.used_bytes() as usize;
        self.consensus.trim(unwanted, self.applied, log_bytes_max);
        let is_log_full = self.consensus.log().bytes() > log_bytes_max;
        // A lone replica has no other donor, and so pauses.
        let must_lead = self.consensus.is_leader() && settings.replicas > 1;
        let is_behind = self.applied < committed;
        self.giving.take_if(|giving| {
            let its = Copying { donor: settings.ordinal, index: giving.position.index };
            giving.pass(time, |taker| peers.is_taking(taker, its));
            let is_done = copying != Some(its) && (giving.is_over() || is_log_full && is_behind);
            is_done || must_lead && is_behind
        });
    }

    pub fn propose(&mut self, entry: Entry) {
        let place = self.consensus.propose(minicbor::to_vec(&entry).expect("it is plain data"));
        // Those of an earlier term may have been overwritten.
        while self.proposed.pop_back_if(|(earlier, _)| earlier.index >= place.index).is_some() {}
        self.proposed.push_back((place, entry));
    }

    /// Applies some of the committed entries, unless it is giving a copy.
    pub fn apply(&mut self, service: &mut Service) {
        let mut bytes = 0;
        while self.has_work() && bytes < APPLY_BYTES_MAX {
            self.applied += 1;
            let entry = self.consensus.log().get(self.applied).expect("it is kept until applied");
            bytes += entry.data.len();
            let own = self.proposed.pop_front_if(|(place, _)| place.index <= entry.index);
            let own = own.filter(|(it, _)| (it.index, it.term) == (entry.index, entry.term));
            // Raft's own entries are empty.
            let data = Some(&entry.data).filter(|it| !it.is_empty());
            let decode = || data.map(|it| minicbor::decode(it).expect(ADVICE));
            if let Some(entry) = own.map(|(_, own)| own).or_else(decode) {
                service.apply(&mut self.table, entry).expect(ADVICE);
            }
        }
    }

    /// The piece that another replica asks for, if this one can give it.
    pub fn give(&mut self, taker: usize, fetch: Fetch) -> Option<Piece> {
        let piece = (self.giving.is_some() || self.can_give()).then(|| self.piece(fetch))?;
        self.giving.as_mut()?.note(taker, &piece);
        Some(piece)
    }

    /// A piece of its table, which it then holds still.
    pub fn piece(&mut self, Fetch { cursor, bytes }: Fetch) -> Piece {
        let position = self.consensus.log().position(self.applied);
        self.giving.get_or_insert_with(|| Giving::new(position));
        piece_of(&self.table, position, Fetch { cursor, bytes })
    }

    /// Goes on applying, unless another replica is still taking a copy.
    pub fn end_own_copy(&mut self) {
        self.giving.take_if(|it| it.is_over());
    }

    fn can_give(&self) -> bool {
        let is_stalled = self.last_commit.1 >= STALLED_AFTER + 3 * self.sync_time;
        !self.has_work() && (!self.consensus.is_leader() || is_stalled)
    }
}

pub(super) fn piece_of(table: &Table, position: Position, Fetch { cursor, bytes }: Fetch) -> Piece {
    let (mut chunks, mut next, mut left) = (Vec::new(), Some(cursor), bytes as usize);
    while let Some(cursor) = next.filter(|_| left > bytes as usize / 2) {
        let chunk;
        (chunk, next) = table.chunk(cursor, left);
        let chunk = minicbor::to_vec(chunk).expect("it is plain data");
        left = left.saturating_sub(chunk.len());
        chunks.push(ByteVec::from(chunk));
    }
    Piece { position, cursor, next, chunks }
}

pub(super) fn absorb(table: &mut Table, chunk: &[u8]) {
    table.absorb(minicbor::decode(chunk).expect(ADVICE));
}

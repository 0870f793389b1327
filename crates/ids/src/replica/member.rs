//! A replica that has a table: it follows the log, applies it, and gives copies.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::table::Leader;
use minicbor::decode;

use super::Settings;
use super::consensus::Consensus;
use super::copy::{Giving, PATIENCE_MIN};
use super::messages::{Copying, Fetch, History, Piece, Report};
use super::peers::Peers;
use crate::disk::Position;
use crate::{Cursor, Entry, Service, Table};

/// A backlog is applied this much at a time, so that heartbeats are answered in between.
const APPLY_BYTES_MAX: usize = 128 << 10;

/// What other replicas say that they have applied is a little out of date.
const SPARE_ENTRIES: u64 = 256;

/// A replica with so many committed entries still to apply would keep gateways waiting.
const FAR_BEHIND_ENTRIES: u64 = 512;

/// Table time stands still once nothing has been committed for so long.
const STILL_AFTER: Duration = Duration::from_millis(500);

/// A replica that has seen no commit for so long is not ready.
const UNREADY_AFTER: Duration = Duration::from_secs(1);

/// A disk lags if a sync takes so long, and so many times as long as on the others'.
const LAGGING_SYNC_TIME_MIN: Duration = Duration::from_millis(250);
const LAGGING_FACTOR: u32 = 3;

pub(super) struct Member {
    pub consensus: Consensus,
    pub table: Table,
    /// The last entry that the table has.
    applied: u64,
    /// Why it cannot apply the next one. It then has no vote, and keeps its disk for a release that can.
    pub unreadable: Option<String>,
    /// The entries that it has written and not yet applied, to save decoding them.
    proposed: VecDeque<(Position, Entry)>,
    /// By the ordinal of each taker.
    giving: BTreeMap<usize, Giving>,
    /// The last committed entry as of the last tick, and for how long it has been that.
    last_commit: (u64, Duration),
    /// It has applied all that was committed, at some time since it started.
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
            unreadable: None,
            proposed: VecDeque::new(),
            giving: BTreeMap::new(),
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

    /// Whether it would answer late, since its disk or its table lags.
    pub fn is_lagging(&self) -> bool {
        self.is_disk_lagging || self.applied + FAR_BEHIND_ENTRIES < self.consensus.committed()
    }

    /// What gateways are told.
    pub fn leader(&self) -> Leader {
        match self.consensus.leader() {
            _ if self.consensus.is_leader() => Leader::Me,
            // Or else gateways had better ask another.
            Some(_) if !self.is_lagging() => Leader::Other,
            _ => Leader::Unknown,
        }
    }

    /// What other replicas are told.
    pub fn report(&self, would_lead: bool) -> Report {
        Report {
            first_index: self.consensus.first_index(),
            applied: self.applied,
            is_leader: self.consensus.is_leader(),
            can_lead: would_lead && self.is_fit_to_lead(),
        }
    }

    pub fn is_fit_to_lead(&self) -> bool {
        !self.has_work() && !self.is_disk_lagging
    }

    pub fn has_work(&self) -> bool {
        self.applied < self.consensus.committed() && self.unreadable.is_none()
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
        self.has_replayed |= !self.has_work();
        self.sync_time = peers.sync_time(own_sync_time);
        self.is_disk_lagging = own_sync_time > LAGGING_SYNC_TIME_MIN
            && own_sync_time > LAGGING_FACTOR * peers.others_sync_time()
            && peers.in_touch().next().is_some();
        peers.of(history).for_each(|(ordinal, it)| self.consensus.resume(ordinal, it.applied));

        let me = settings.ordinal;
        let given = self.giving.iter().filter(|it| *it.0 != me).map(|(_, it)| it.position.index);
        let taken = copying.filter(|it| it.donor != me).map(|it| it.index);
        let wanted = peers.least_applied().into_iter().chain(given).chain(taken);
        let unwanted = wanted.fold(self.applied, u64::min).saturating_sub(SPARE_ENTRIES);
        let log_bytes_max = settings.log_bytes_max + self.table.used_bytes() as usize;
        self.consensus.trim(unwanted, self.applied, log_bytes_max);
        self.giving.retain(|&taker, Giving { position, wait, .. }| {
            *wait = wait.saturating_sub(time);
            let its = Copying { donor: me, index: position.index };
            // A copy is of no use without the entries that follow it.
            let can_follow = its.index + 1 >= self.consensus.first_index();
            let is_wanted = match taker == me {
                true => copying == Some(its),
                false => can_follow && (!wait.is_zero() || peers.is_taking(taker, its)),
            };
            if !is_wanted {
                self.table.end_view(taker);
            }
            is_wanted
        });
    }

    pub fn propose(&mut self, entry: Entry) {
        let place = self.consensus.propose(minicbor::to_vec(&entry).expect("it is plain data"));
        // Those of an earlier term may have been overwritten.
        while self.proposed.pop_back_if(|(earlier, _)| earlier.index >= place.index).is_some() {}
        self.proposed.push_back((place, entry));
    }

    /// Applies some of the committed entries.
    pub fn apply(&mut self, service: &mut Service) {
        let mut bytes = 0;
        while self.has_work()
            && bytes < APPLY_BYTES_MAX
            && let Some(entry) = self.consensus.log().get(self.applied + 1)
        {
            bytes += entry.data.len();
            let own = self.proposed.pop_front_if(|(place, _)| place.index <= entry.index);
            let own = own.filter(|(it, _)| (it.index, it.term) == (entry.index, entry.term));
            let mut apply = |it| service.apply(&mut self.table, it).map_err(decode::Error::custom);
            let outcome = match own {
                Some((_, own)) => apply(own),
                // Raft's own entries are empty.
                None if entry.data.is_empty() => Ok(()),
                None => minicbor::decode(&entry.data).and_then(apply),
            };
            match outcome {
                Ok(()) => self.applied += 1,
                Err(error) => {
                    self.unreadable = Some(format!(
                        "it cannot apply entry {} of its log ({error}): run the release that wrote \
                         it. Or give this replica an empty --data-dir, if a majority passes /health",
                        entry.index
                    ));
                }
            }
        }
    }

    /// The piece that a replica asks for, which may be this one. The first begins a view.
    /// None while the table follows later rules than the taker has `known`.
    pub fn give(&mut self, taker: usize, fetch: Fetch, known: u32) -> Option<Piece> {
        let rules = self.table.rules();
        if fetch.cursor == Cursor::default() && !self.giving.contains_key(&taker) && rules <= known
        {
            let position = self.consensus.log().position(self.applied);
            self.giving.insert(taker, Giving { position, rules, wait: PATIENCE_MIN });
            self.table.begin_view(taker);
        }
        let giving = self.giving.get_mut(&taker).filter(|it| it.rules <= known)?;
        let piece = piece_of(&mut self.table, taker, giving.position, fetch)?;
        giving.wait = PATIENCE_MIN;
        if piece.next.is_none() {
            self.giving.remove(&taker);
            self.table.end_view(taker);
        }
        Some(piece)
    }

    /// The entry after which each of its views began.
    pub fn views(&self) -> Vec<u64> {
        self.giving.values().map(|it| it.position.index).collect()
    }
}

pub(super) fn piece_of(
    table: &mut Table,
    taker: usize,
    position: Position,
    Fetch { cursor, bytes }: Fetch,
) -> Option<Piece> {
    let (chunks, next) = table.chunks(taker, cursor, bytes as usize)?;
    Some(Piece { position, cursor, next, chunks })
}

//! A replica that has a table: it follows the log, applies it, and gives copies.

use std::collections::VecDeque;
use std::time::Duration;

use baton_protocol::table::{Leader, Standing};
use raft::prelude::{ConfState, EntryType};

use super::Settings;
use super::consensus::Consensus;
use super::copy::{Giving, TableCopy};
use super::messages::{Copying, Fetch, Piece, RaftId, Report, names};
use super::peers::Peers;
use crate::{CHUNK_RECORDS_MAX, Entry, Service, Table};

/// A backlog is applied this much at a time, so that heartbeats are answered in between.
const APPLY_BYTES_MAX: usize = 128 << 10;

/// What other replicas say that they have applied is a little out of date.
const SPARE_ENTRIES: u64 = 256;

/// A leader that has committed nothing for so long needs a follower to catch up, and gives a copy itself.
const STALLED_AFTER: Duration = Duration::from_millis(200);

/// A replica that has seen no commit for so long, or has been behind with them, is not ready.
const UNREADY_AFTER: Duration = Duration::from_secs(1);

const ADVICE: &str = "the log is of a much later release: upgrade one at a time";

pub(super) struct Member {
    pub id: RaftId,
    pub consensus: Consensus,
    pub table: Table,
    /// The last entry that the table has.
    applied: u64,
    /// The entries that it has written and not yet applied, by index and term, to save decoding them.
    proposed: VecDeque<((u64, u64), Entry)>,
    /// The table's last entry in the log, by index and term, and when it came.
    last_logged: ((u64, u64), Duration),
    giving: Option<Giving>,
    /// The last committed entry as of the last tick, and for how long it has been that.
    last_commit: (u64, Duration),
    /// For how long it has not been [up to date](Self::is_up_to_date).
    behind_for: Duration,
}

impl Member {
    /// Starts from a copy, with the term and the vote of `ballot`.
    pub fn new(id: RaftId, settings: &Settings, copy: TableCopy, ballot: (u64, u64)) -> Self {
        let applied = copy.position.index;
        Self {
            id,
            consensus: Consensus::start(id, settings.election_timeout, copy.position, ballot),
            table: copy.table,
            applied,
            proposed: VecDeque::new(),
            last_logged: ((0, 0), Duration::ZERO),
            giving: None,
            last_commit: (applied, Duration::MAX),
            behind_for: Duration::MAX,
        }
    }

    pub fn members(&self) -> &ConfState {
        self.consensus.members()
    }

    pub fn applied(&self) -> u64 {
        self.applied
    }

    /// What gateways are told.
    pub fn standing(&self) -> Standing {
        let leader = match self.consensus.leader() {
            Some(id) if id == self.id => Leader::Me,
            // While it gives a copy it answers nothing, so gateways had better ask another.
            Some(_) if self.giving.is_none() => Leader::Other,
            _ => Leader::Unknown,
        };
        Standing { table: self.table.id(), term: self.consensus.term(), leader }
    }

    /// What other replicas are told.
    pub fn report(&self, is_draining: bool) -> Report {
        Report {
            table: self.table.id(),
            members: self.members().clone(),
            first_index: self.consensus.first_index(),
            applied: self.applied,
            is_leader: self.consensus.is_leader(),
            can_give: self.can_give(),
            can_lead: self.is_up_to_date() && !is_draining,
        }
    }

    /// Whether its table follows the log. If it does not, gateways would wait for it as their leader.
    pub fn is_up_to_date(&self) -> bool {
        self.giving.is_none() && self.applied == self.consensus.committed()
    }

    pub fn has_work(&self) -> bool {
        self.giving.is_none() && self.applied < self.consensus.committed()
    }

    pub fn readiness(&self) -> Result<(), &'static str> {
        let ConfState { voters, voters_outgoing, .. } = self.members();
        let is_old = voters_outgoing.is_empty() || voters_outgoing.contains(&self.id.0);
        if self.last_commit.1 >= UNREADY_AFTER {
            Err("it sees no commits: check that a majority of --ids run, and can reach each other")
        } else if !voters.contains(&self.id.0) || !is_old {
            Err("it is catching up, and is not yet a voter")
        } else if self.behind_for >= UNREADY_AFTER {
            Err("it is giving a copy of the table, or catching up after one, and could not lead")
        } else {
            Ok(())
        }
    }

    /// Whether the leader's log begins too late for this replica. If so, with which entry.
    pub fn is_left_behind(&self, peers: &Peers) -> Option<u64> {
        let leaders = peers.of(self.table.id()).filter(|(_, it)| it.is_leader);
        let first_index = leaders.map(|(_, it)| it.first_index).max();
        first_index.filter(|&first| first > self.consensus.committed() + 1)
    }

    pub fn tick(&mut self, time: Duration, peers: &Peers, settings: &Settings) {
        let (table, committed) = (self.table.id(), self.consensus.committed());
        self.last_commit = match self.last_commit {
            (index, since) if index == committed => (index, since.saturating_add(time)),
            _ => (committed, Duration::ZERO),
        };
        let is_following = self.is_up_to_date() && self.members().voters.contains(&self.id.0);
        self.behind_for =
            if is_following { Duration::ZERO } else { self.behind_for.saturating_add(time) };
        peers.eligible_for(table).for_each(|id| self.consensus.admit(id));
        peers.of(table).for_each(|(id, it)| self.consensus.resume(id, it.applied));

        let least = peers.least_applied(table).unwrap_or(self.applied).min(self.applied);
        let log_bytes_max =
            settings.log_bytes_max + settings.log_bytes_per_record * self.table.records() as usize;
        let log = self.consensus.log_mut();
        log.trim(least.saturating_sub(SPARE_ENTRIES), self.applied, log_bytes_max);
        let is_log_full = log.bytes() > log_bytes_max;
        let is_needed = self.consensus.is_leader() && self.applied < committed;
        self.giving.take_if(|giving| {
            let copying = Copying { donor: self.id, table, index: giving.position.index };
            giving.pass(time, |taker| peers.is_taking(taker, copying));
            giving.is_over() || is_needed || (is_log_full && self.applied < committed)
        });
    }

    pub fn propose(&mut self, entry: Entry) {
        let place = self.consensus.propose(minicbor::to_vec(&entry).expect("it is plain data"));
        // Those of an earlier term may have been overwritten.
        while self.proposed.pop_back_if(|(earlier, _)| earlier.0 >= place.0).is_some() {}
        self.proposed.push_back((place, entry));
    }

    /// Applies some of the committed entries, unless it is giving a copy.
    pub fn apply(&mut self, now: Duration, service: &mut Service) {
        let (logged_by, mut bytes) = (self.note_logged(now), 0);
        while self.has_work() && bytes < APPLY_BYTES_MAX {
            self.applied += 1;
            let entry = self.consensus.log().get(self.applied).expect("it is kept until applied");
            bytes += entry.data.len();
            let own = self.proposed.pop_front_if(|((index, _), _)| *index <= entry.index);
            let own = own.filter(|(place, _)| *place == (entry.index, entry.term));
            if let Some(entry) = own.map(|(_, own)| own).or_else(|| decode(entry)) {
                service.apply(logged_by, &mut self.table, entry).expect(ADVICE);
            }
        }
        let unapplied = (self.applied + 1..).map_while(|it| self.consensus.log().get(it));
        service.count_interregnum(logged_by, &self.table, unapplied.filter_map(decode));
    }

    /// By when all the entries that it has yet to apply had come. A lost leader's last may wait for a whole outage.
    fn note_logged(&mut self, now: Duration) -> Duration {
        let indexes = (self.applied + 1..=self.consensus.last_index()).rev();
        let last =
            indexes.filter_map(|it| self.consensus.log().get(it)).find(|it| is_the_tables(it));
        if let Some(place) = last.map(|it| (it.index, it.term))
            && place != self.last_logged.0
        {
            self.last_logged = (place, now);
        }
        self.last_logged.1
    }

    /// The piece that `taker` asks for, if this replica can give it.
    pub fn give(&mut self, taker: RaftId, fetch: Fetch) -> Option<Piece> {
        let Fetch { table, cursor, records_max } = fetch;
        let position = match &self.giving {
            Some(giving) => giving.position.clone(),
            None if self.can_give() => self.consensus.position().clone(),
            None => return None,
        };
        if table != self.table.id() || !names(&position.members, taker) {
            return None;
        }
        let (chunk, next) = self.table.chunk(cursor, records_max.unwrap_or(CHUNK_RECORDS_MAX));
        let term = self.consensus.term();
        let giving = self.giving.get_or_insert_with(|| Giving::new(position.clone()));
        let piece = Piece { table, position, term, cursor, next, chunk };
        giving.note(taker, &piece);
        Some(piece)
    }

    fn can_give(&self) -> bool {
        !self.has_work() && (!self.consensus.is_leader() || self.last_commit.1 >= STALLED_AFTER)
    }
}

/// None for one of Raft's own.
fn is_the_tables(entry: &raft::prelude::Entry) -> bool {
    entry.entry_type == EntryType::EntryNormal && !entry.data.is_empty()
}

fn decode(entry: &raft::prelude::Entry) -> Option<Entry> {
    is_the_tables(entry).then(|| minicbor::decode(&entry.data).expect(ADVICE))
}

//! What an operator is told of a replica, and what `baton ids init` and `trust` make of that.

use baton_protocol::table::TableId;
use minicbor::{Decode, Encode};

use super::Replica;
use super::snapshots::{DISK_PER_TABLE, FOUNDING};
use crate::disk::{Life, Stage, Trust};

/// What a replica has, as far as founding and trust depend on it.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub struct Survey {
    #[n(0)]
    pub ordinal: usize,
    #[n(1)]
    life: Life,
    /// The one that it has, or is founding or copying.
    #[n(2)]
    pub table: Option<TableId>,
    /// Whether that has ever had an entry.
    #[n(3)]
    pub is_used: bool,
    #[n(4)]
    trust: Trust,
    #[n(5)]
    pub has_leader: bool,
    #[n(6)]
    replicas: usize,
}

/// An operator's word to one replica. It names the survey that it rests on, and is void if that has changed.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub enum Directive {
    #[n(0)]
    Found(#[n(0)] Survey, #[n(1)] TableId),
    #[n(1)]
    Trust(#[n(0)] Survey, #[n(1)] Trust),
}

/// A replica's place in its table's Raft group, and its disk, for an operator.
pub struct Overview {
    pub term: u64,
    /// The leader's ordinal.
    pub leader: Option<usize>,
    /// The ordinals that are out of touch with this replica, or have yet to rejoin.
    pub missing: Vec<usize>,
    pub applied: u64,
    pub log_bytes: u64,
    pub snapshot_bytes: u64,
    pub free_bytes: Option<u64>,
}

impl Trust {
    /// The word that lets those replicas go on without the rest.
    pub fn among(surveys: &[Survey]) -> Self {
        let last = surveys.iter().map(|it| it.trust).max().unwrap_or_default();
        // One that was given up earlier may have committed what the others have since replaced.
        let is_given_up =
            |it: &Survey| it.table.is_some() && it.trust < last && !last.includes(it.ordinal);
        let trusted = surveys.iter().filter(|it| !is_given_up(it));
        let disks = trusted.clone().filter(|it| it.table.is_some()).count();
        let may_lose_commits = surveys.iter().any(|it| disks <= it.replicas / 2);
        Self {
            number: last.number + 1,
            among: trusted.map(|it| 1 << it.ordinal).sum(),
            rollbacks: last.rollbacks + u32::from(may_lose_commits),
        }
    }

    pub fn count(self) -> usize {
        self.among.count_ones() as usize
    }
}

impl Replica {
    pub fn survey(&self) -> Survey {
        let (ordinal, copy) = (self.settings.ordinal, self.taking.copy.as_ref());
        let last = self.member.as_ref().map(|it| it.consensus.last());
        Survey {
            ordinal,
            life: self.lives[ordinal],
            table: self.table_id().or(copy.map(|it| it.history.table)),
            is_used: last.or(copy.map(|it| it.position)) > Some(FOUNDING),
            trust: self.trust,
            has_leader: self.member.as_ref().is_some_and(|it| it.consensus.leader().is_some()),
            replicas: self.settings.replicas,
        }
    }

    pub fn obey(&mut self, directive: Directive) {
        let Survey { life, table, .. } = self.survey();
        let is_current = |it: Survey| (it.life, it.table) == (life, table);
        match directive {
            Directive::Found(survey, table) if is_current(survey) => self.found(table),
            Directive::Trust(survey, trust) if is_current(survey) => self.trust(trust),
            Directive::Found(..) | Directive::Trust(..) => {}
        }
    }

    /// Lets it rejoin once those whom that word names have answered. The rest will start empty.
    pub fn trust(&mut self, trust: Trust) {
        if trust >= self.trust && trust.includes(self.settings.ordinal) {
            (self.trust, self.is_trusted) = (trust, true);
            self.taking.copy.iter_mut().for_each(|it| it.history.trust = trust);
        }
    }

    pub fn overview(&self) -> Option<Overview> {
        let (member, history) = self.member.as_ref().zip(self.history())?;
        let me = Some(self.settings.ordinal).filter(|_| self.stage != Stage::Asking);
        let voters = self.peers.voters(history).chain(me);
        let is_missing = |&ordinal: &usize| voters.clone().all(|it| it != ordinal);
        Some(Overview {
            term: member.consensus.term(),
            leader: member.consensus.leader(),
            missing: (0..self.settings.replicas).filter(is_missing).collect(),
            applied: member.applied(),
            log_bytes: self.store.log_bytes(),
            snapshot_bytes: self.store.snapshot_bytes(),
            free_bytes: self.store.free_bytes(),
        })
    }

    /// Whether it is a voter of a working table, so that another replica may be restarted.
    pub fn readiness(&self) -> Result<(), String> {
        match (&self.member, self.stage) {
            _ if self.is_draining => Err("it is stopping".into()),
            (Some(member), Stage::CaughtUp) => member
                .readiness()
                .map_err(|reason| self.complaint_of_other_table().unwrap_or_else(|| reason.into())),
            (None, _) if self.survey().table.is_some() => Err("it is copying the table".into()),
            _ => Err(self.complaint_of_other_table().unwrap_or_else(|| self.complaint_of_wait())),
        }
    }

    /// Says so if another replica of its list has another table.
    pub fn complaint_of_other_table(&self) -> Option<String> {
        let mine = self.table_id()?;
        let mut tables = self.peers.recent().filter_map(|it| Some((it.ordinal, it.history?.table)));
        let (ordinal, its) = tables.find(|&(_, its)| its != mine)?;
        Some(format!(
            "its disk has table {mine}, and that of --ordinal {} has table {its}: give the one that \
             is wrong its own disk, or an empty --data-dir",
            self.settings.place_in_list(ordinal)
        ))
    }

    /// Says so if the table has taken a good part of what its own disk could hold.
    pub fn complaint_of_small_disk(&self) -> Option<String> {
        let room = self.store.capacity_bytes()? / DISK_PER_TABLE;
        let is_short = room < self.settings.memory_bytes && self.table()?.used_bytes() > room / 4;
        is_short.then(|| {
            format!(
                "its disk is short of room, and new requests get `busy` once most of the disks are: \
                 give it {} MiB, which is {DISK_PER_TABLE} times --memory",
                (self.settings.memory_bytes * DISK_PER_TABLE) >> 20
            )
        })
    }

    fn complaint_of_wait(&self) -> String {
        let any = || self.peers.all().filter_map(|it| it.history).max_by_key(|it| it.trust);
        let Some(history) = self.history().or_else(any) else {
            return "it has no table, and hears of none: for a new fleet, start every replica and \
                    run `baton ids init`"
                .into();
        };
        let answers = self.answers(history);
        let awaited = answers.awaited().into_iter().map(|it| self.settings.place_in_list(it));
        let awaited = Vec::from_iter(awaited.map(|it| it.to_string())).join(", ");
        if answers.past().is_some() {
            "it is catching up, and votes only for a log that is as long as the others'".into()
        } else if !awaited.is_empty() {
            format!(
                "it cannot tell whether its disk is current, and waits for --ordinal {awaited}: \
                 start them, or run `baton ids trust` if they will not return"
            )
        } else {
            format!(
                "only {} of the {} disks have the table: bring back the others, or run `baton ids \
                 trust` to go on with what those have, or `baton ids init --discard` to begin anew. If \
                 `baton ids init` was interrupted, run it again",
                answers.disks(),
                self.settings.replicas
            )
        }
    }
}

//! What an operator is told of a replica, and what `baton ids init` and `trust` make of that.

use baton_protocol::table::TableId;
use minicbor::{Decode, Encode};

use super::Replica;
use super::snapshots::{DISK_PER_TABLE, FOUNDING};
use crate::disk::{Life, Position, Stage, Trust};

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
    pub(super) trust: Trust,
    #[n(5)]
    pub has_leader: bool,
    #[n(6)]
    pub(super) replicas: usize,
    /// Where its log ends, or the copy that it is taking.
    #[n(7)]
    pub(super) last: Option<Position>,
}

/// An operator's word to one replica. It names the survey that it rests on, and is void if that has changed.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub enum Directive {
    #[n(0)]
    Found(#[n(0)] Survey, #[n(1)] TableId),
    #[n(1)]
    Trust(#[n(0)] Survey, #[n(1)] Trust),
}

impl Directive {
    /// The ordinal that it is for.
    pub fn ordinal(&self) -> usize {
        let (Self::Found(survey, _) | Self::Trust(survey, _)) = self;
        survey.ordinal
    }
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

impl Replica {
    pub fn survey(&self) -> Survey {
        let (ordinal, copy) = (self.settings.ordinal, self.taking.copy.as_ref());
        let last = self.member.as_ref().map(|it| it.consensus.last());
        let last = last.or(copy.map(|it| it.position));
        let history = self.history().or(copy.map(|it| it.history));
        Survey {
            ordinal,
            life: self.lives[ordinal],
            table: history.map(|it| it.table),
            is_used: last > Some(FOUNDING),
            trust: history.map_or(self.trust, |it| it.trust),
            has_leader: self.member.as_ref().is_some_and(|it| it.consensus.leader().is_some()),
            replicas: self.settings.replicas,
            last,
        }
    }

    pub fn obey(&mut self, directive: Directive) {
        let now = self.survey();
        let is_current = |it: Survey| (it.life, it.table) == (now.life, now.table);
        let has_that_log =
            |it: Survey| it.trust == now.trust && it.last.is_none_or(|it| Some(it) == now.last);
        match directive {
            Directive::Found(survey, table) if is_current(survey) => self.found(table),
            // It may have restarted since it entered that history.
            Directive::Trust(_, trust) if trust == now.trust => self.enter(trust),
            Directive::Trust(survey, trust) if is_current(survey) && has_that_log(survey) => {
                self.enter(trust);
            }
            Directive::Found(..) | Directive::Trust(..) => {}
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
        let of_log = self.member.as_ref().and_then(|it| it.unreadable.as_ref());
        if let Some(complaint) = of_log.or(self.taking.unreadable.as_ref()) {
            return Err(complaint.clone());
        }
        match (&self.member, self.stage) {
            _ if self.is_draining => Err("it is stopping".into()),
            (Some(member), Stage::CaughtUp) => member
                .readiness()
                .map_err(|reason| self.complaint_of_other_table().unwrap_or_else(|| reason.into())),
            (None, _) if self.survey().table.is_some() => Err("it is copying the table".into()),
            _ => Err(self.complaint_of_other_table().unwrap_or_else(|| self.complaint_of_wait())),
        }
    }

    /// Says so if another replica of its list has another table, or a later history of this one.
    pub fn complaint_of_other_table(&self) -> Option<String> {
        let mine = self.table_id()?;
        let mut tables = self.peers.recent().filter_map(|it| Some((it.ordinal, it.history?.table)));
        let Some((ordinal, its)) = tables.find(|&(_, its)| its != mine) else {
            return self.complaint_of_other_history();
        };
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
        let any = || self.peers.all().filter_map(|it| it.history).max_by_key(|it| it.trust.name());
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

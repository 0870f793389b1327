//! How a table goes on without replicas that will not return, and what becomes of a disk that does.
//!
//! `baton ids trust` begins a new *history*. Logs of two histories may differ in what they have committed,
//! so they never mix. An ordinal may have had several disks, so a log enters a history in only one way: by
//! a [directive](Directive) that names the life and the log which the operator's survey saw. Any other
//! replica must copy the table.
//!
//! Every ordinal then goes on with a life that is later than all those of earlier histories. So a disk
//! that was given up stops voting as soon as it hears of the new history, and it disturbs nobody there.
//! It drops its table only once a majority is seen to go on without it.

use std::time::Duration;

use super::Replica;
use super::messages::History;
use super::survey::{Directive, Survey};
use crate::disk::{Life, Lives, Origin, Position, State, Trust};

/// A trust's number ends with so many random bits, after its epoch.
const RANDOM_BITS: u32 = 23;

/// An epoch is also the count of a life, which must have room to grow.
const EPOCH_MAX: u64 = 3 << 30;

/// An operator's word to one shard.
#[derive(Clone, Debug)]
pub struct Word {
    pub trust: Trust,
    /// One for each replica that goes on.
    pub directives: Vec<Directive>,
}

/// The disks of these ordinals have histories of which neither follows the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Forked(pub usize, pub usize);

/// The name of the history that a log belongs to, and then its ancestors'. The oldest that is known fills the rest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Lineage([u64; 4]);

impl Lineage {
    /// A log belongs to the parent until it has an entry of its new history, which may never get one.
    fn of(trust: Trust, last: Option<Position>) -> Self {
        match trust.origin {
            None => Self([trust.name(); 4]),
            Some(Origin { ancestors, .. }) if trust.is_unused_by(last) => Self(ancestors),
            Some(Origin { ancestors: [a, b, c, _], .. }) => Self([trust.name(), a, b, c]),
        }
    }

    fn name(self) -> u64 {
        self.0[0]
    }

    fn includes(self, name: u64) -> bool {
        let [.., oldest] = self.0;
        self.0.contains(&name) || name >> u8::BITS < oldest >> u8::BITS
    }
}

impl Trust {
    fn epoch(self) -> u64 {
        self.number >> RANDOM_BITS
    }

    /// Whether it went on without that ordinal, which has not been back and can return only by a copy.
    pub(super) fn has_left_out(self, ordinal: usize, lives: &Lives) -> bool {
        self != Self::default()
            && !self.includes(ordinal)
            && lives[ordinal] == Life::first_of(self.epoch() as u32)
    }

    /// Whether a log that ends there has no entry of this history.
    fn is_unused_by(self, last: Option<Position>) -> bool {
        self.origin.zip(last).is_some_and(|(origin, last)| last.term <= origin.term)
    }
}

impl State {
    /// Whether that history may go on as if this disk were empty.
    pub(super) fn gives_way_to(&self, History { table, trust }: History) -> bool {
        let is_earlier = self.trust.name() < trust.name();
        self.table == Some(table)
            && self.trust != trust
            && (is_earlier || self.trust.is_unused_by(Some(self.last)))
    }
}

impl Word {
    /// Lets those replicas go on without the rest. The date, since 1970, orders two trusts that know
    /// nothing of each other. If it is wrong, a minority of the earlier one's disks can stop the table,
    /// but cannot erase it.
    pub fn among(surveys: &[Survey], date: Duration, random: u32) -> Result<Self, Forked> {
        let lineage = |it: &Survey| Lineage::of(it.trust, it.last);
        let disks = surveys.iter().filter(|it| it.table.is_some());
        let latest = disks.clone().max_by_key(|it| lineage(it));
        let parent = latest.map(lineage).unwrap_or_default();
        let apart = disks.clone().find(|it| !parent.includes(lineage(it).name()));
        if let Some((one, other)) = apart.zip(latest) {
            return Err(Forked(one.ordinal, other.ordinal));
        }
        // A disk of an earlier history may have committed what the others have since replaced.
        let is_kept = |it: &&Survey| [lineage(it).name(), it.trust.name()].contains(&parent.name());
        let kept = disks.filter(is_kept);
        let trusted = kept.clone().chain(surveys.iter().filter(|it| it.table.is_none()));

        let seen = surveys.iter().map(|it| it.trust);
        let after_all = seen.clone().map(|it| it.epoch() + 1).max().unwrap_or(0);
        let epoch = date.as_secs().min(EPOCH_MAX).max(after_all);
        let may_lose_commits = surveys.iter().any(|it| kept.clone().count() <= it.replicas / 2);
        let term = kept.filter_map(|it| it.last).map(|it| it.term).max().unwrap_or(0);
        let trust = Trust {
            number: epoch << RANDOM_BITS | u64::from(random >> (u32::BITS - RANDOM_BITS)),
            among: trusted.clone().map(|it| 1 << it.ordinal).sum(),
            rollbacks: seen.map(|it| it.rollbacks).max().unwrap_or(0) + u32::from(may_lose_commits),
            origin: Some(Origin { ancestors: parent.0, term }),
        };
        Ok(Self { trust, directives: trusted.map(|&it| Directive::Trust(it, trust)).collect() })
    }
}

impl Replica {
    /// Enters that history with the log that it has. It rejoins once all whom that names have answered.
    pub(super) fn enter(&mut self, trust: Trust) {
        self.trust = trust;
        self.taking.copy.iter_mut().for_each(|it| it.history.trust = trust);
        // The others that go on raise their own, since their directives name the lives that they have.
        let (me, mut lives) = (self.settings.ordinal, self.lives);
        for ordinal in (0..self.settings.replicas).filter(|&it| it == me || !trust.includes(it)) {
            lives[ordinal] = Life::first_of(trust.epoch() as u32);
        }
        self.learn_lives(&lives);
        self.is_trusted = true;
    }

    /// Drops its table if a majority goes on in that history, with a leader, and its own has been given up.
    pub(super) fn give_way_to(&mut self, history: History) {
        let others = self.peers.of(history);
        if self.state().gives_way_to(history)
            && self.peers.is_majority(others.clone().count())
            && others.into_iter().any(|(_, it)| it.is_leader)
        {
            self.drop_table();
        }
    }

    /// Says so if another replica has gone on in a history that this disk is not part of.
    pub(super) fn complaint_of_other_history(&self) -> Option<String> {
        let mine = self.history()?;
        let states = self.peers.recent().filter_map(|it| Some((it.ordinal, it.hello.synced?)));
        let mut others = states.filter(|(_, it)| it.table == Some(mine.table));
        let (ordinal, _) =
            others.find(|(_, it)| it.trust != mine.trust && !it.gives_way_to(mine))?;
        Some(format!(
            "after `baton ids trust`, --ordinal {} has gone on without this disk: bring back the \
             disks that it went on with, or give the one that is out of date an empty --data-dir",
            self.settings.place_in_list(ordinal)
        ))
    }
}

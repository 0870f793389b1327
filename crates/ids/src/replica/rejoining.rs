//! How a replica that may have forgotten something takes part again.
//!
//! Plain Raft trusts its disk, and loses commits to one that is old. So a replica that cannot
//! [prove](crate::disk::Proof) its disk begins a new *life*, and takes no part until enough others have
//! written that life down. Their hellos then say what their disks have, and it goes on as if it had voted
//! in the highest of their terms, and had the best of their logs.
//!
//! Enough is a majority's worth of others that have themselves caught up, or else all the others.
//! Whatever majority its earlier life was part of, one of them was in it too. That one either says so
//! in its answer, or passes the new life on before it adds to that majority. Every message has the lives
//! that its sender knows, and what an earlier life said then stops counting.

use rand::Rng;

use super::Replica;
use super::member::Member;
use super::messages::History;
use super::peers::{Peer, Peers};
use crate::disk::{Lives, Place, Position, Stage, State, Trust};

/// What a replica must take itself to have done in its earlier lives.
#[derive(Clone, Copy, Default)]
pub(super) struct Past {
    pub term: u64,
    pub last: Position,
}

/// The others' answers to a replica's new life.
pub(super) struct Answers<'a> {
    pub place: Place,
    pub lives: &'a Lives,
    pub peers: &'a Peers,
    /// Its own, or for an empty replica the one that it might copy.
    pub history: History,
    pub has_table: bool,
    /// An operator has said that those whom the history trusts are all that are left.
    pub is_trusted: bool,
}

#[derive(Clone, Copy)]
struct Answer {
    ordinal: usize,
    past: Past,
    has_table: bool,
    has_caught_up: bool,
    /// It was given after all the lives began that the asker knows of.
    is_current: bool,
}

impl Answers<'_> {
    /// None until there are enough. Any that are enough will do, so it takes those that demand least.
    pub fn past(&self) -> Option<Past> {
        let mut answers = self.answers();
        answers.sort_by_key(|it| it.past.last);
        let majority = self.place.replicas / 2 + 1;
        let caught_up = Vec::from_iter(answers.iter().copied().filter(|it| it.has_caught_up));
        let enough = caught_up.get(..majority).or_else(|| {
            let has_disks = self.is_trusted || self.disks() >= majority;
            (self.awaited().is_empty() && has_disks).then_some(&answers[..])
        })?;
        Some(enough.iter().fold(Past::default(), |most, Answer { past, .. }| Past {
            term: most.term.max(past.term),
            last: most.last.max(past.last),
        }))
    }

    /// The ordinals that have yet to answer, if all must. Their answers must also show one moment. Or else
    /// one could answer while it lacked an entry, and another after passing that on and then losing it.
    pub fn awaited(&self) -> Vec<usize> {
        let mut answers = self.answers();
        answers.retain(|it| it.is_current);
        let is_left = |&it: &usize| !self.is_trusted || self.history.trust.includes(it);
        let others = (0..self.place.replicas).filter(|&it| it != self.place.ordinal);
        others.filter(is_left).filter(|&it| answers.iter().all(|one| one.ordinal != it)).collect()
    }

    /// How many of those that have answered, and this replica, have the table.
    pub fn disks(&self) -> usize {
        usize::from(self.has_table) + self.answers().iter().filter(|it| it.has_table).count()
    }

    fn answers(&self) -> Vec<Answer> {
        self.peers.all().filter_map(|peer| self.answer_of(peer)).collect()
    }

    fn answer_of(&self, &Peer { ordinal, ref hello, .. }: &Peer) -> Option<Answer> {
        let state @ State { table, trust, lives, stage, term, last, .. } = hello.synced?;
        if [self.place.ordinal, ordinal].iter().any(|&it| lives[it] != self.lives[it]) {
            return None;
        }
        let History { table: my_table, trust: my_trust } = self.history;
        let is_current = lives == *self.lives;
        // One that an operator has given up counts as empty, unless its directive may be on its way.
        let is_awaited = self.is_trusted && my_trust.includes(ordinal);
        let has_table = table.is_some() && (is_awaited || !state.gives_way_to(self.history));
        let past = if has_table { Past { term, last } } else { Past::default() };
        let has_caught_up = has_table && stage == Stage::CaughtUp;
        let answer = Answer { ordinal, past, has_table, has_caught_up, is_current };
        (!has_table || (table, trust) == (Some(my_table), my_trust)).then_some(answer)
    }
}

impl Replica {
    /// Stops taking part, under a life that is later than any of its own that it has heard of.
    pub(super) fn begin_life(&mut self) {
        let me = self.settings.ordinal;
        self.lives[me] = self.lives[me].next(self.random.random());
        (self.stage, self.is_trusted) = (Stage::Asking, false);
        self.member.iter_mut().for_each(|it| it.consensus.note_new_life(me));
    }

    /// Goes on as a replica with an empty disk.
    pub(super) fn drop_table(&mut self) {
        (self.member, self.trust) = (None, Trust::default());
        self.abandon_copy();
        self.store.clear();
        self.begin_life();
    }

    pub(super) fn learn_lives(&mut self, lives: &Lives) {
        for ordinal in 0..self.settings.replicas {
            if lives[ordinal] <= self.lives[ordinal] {
                continue;
            }
            self.lives[ordinal] = lives[ordinal];
            if ordinal == self.settings.ordinal {
                self.begin_life();
            } else if let Some(member) = &mut self.member {
                member.consensus.note_new_life(ordinal);
            }
            if self.taking.copying().is_some_and(|it| it.donor == ordinal) {
                self.abandon_copy();
            }
        }
    }

    pub(super) fn answers(&self, history: History) -> Answers<'_> {
        Answers {
            place: self.settings.place(),
            lives: &self.lives,
            peers: &self.peers,
            history,
            has_table: self.member.is_some(),
            is_trusted: self.is_trusted && history.trust == self.trust,
        }
    }

    /// The history that an empty replica may copy, since enough have answered for it.
    pub(super) fn history_to_copy(&self) -> Option<History> {
        let histories = self.peers.recent().filter_map(|it| it.history);
        let mut latest = histories.filter(|it| it.trust.name() >= self.trust.name());
        latest.find(|&it| self.answers(it).past().is_some())
    }

    /// Moves on to the next stage if it can. It heeds later answers too, since the only replica that had
    /// the best log of the first ones may be gone.
    pub(super) fn rejoin(&mut self) {
        let Some(history) = self.history().filter(|_| self.stage != Stage::CaughtUp) else {
            return;
        };
        let past = self.answers(history).past();
        let member = self.member.as_mut().filter(|it| it.unreadable.is_none());
        let Some(Member { consensus, .. }) = member else { return };
        let floor = match (self.stage.floor(), past) {
            (None, None) => return,
            (None, Some(past)) => {
                consensus.spend_vote(past.term);
                past.last
            }
            (Some(floor), past) => past.map_or(floor, |it| it.last.min(floor)),
        };
        let has_caught_up = consensus.last() >= floor;
        self.stage = if has_caught_up { Stage::CaughtUp } else { Stage::CatchingUp(floor) };
    }
}

//! One replica of the ID table, with no disk, no I/O, no clock and no randomness but its seed.
//!
//! ```text
//!         founds a table, with a majority that has none ──────────────────┐
//!        ╱                                                                ▼
//! empty ─── is named a learner ─▶ copies the table ─▶ catches up ─▶ replaces its ordinal's old voter
//!   ▲                                                                     │
//!   └──────────── as a new replica, with a new Raft ID ◀── stuck ◀────────┘
//! ```
//!
//! Every start has a new Raft ID, so a replica that has forgotten its log and its vote is never taken
//! for the one that had them. It enters one table in its life, and only one whose members name it.

mod consensus;
mod copy;
mod exchanges;
mod log;
mod member;
mod messages;
mod pacing;
mod peers;
mod rivals;
#[cfg(any(test, feature = "sabotage"))]
mod sabotage;
#[cfg(test)]
mod simulation;
mod sluggishness;
mod watchdog;

use std::mem;
use std::ops::Range;
use std::time::Duration;

use baton_protocol::CallerId;
use baton_protocol::table::{Call, Reply, Standing, TableId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::consensus::TICK;
use self::copy::{Progress, TableCopy, Taking};
use self::exchanges::{Age, Exchanges};
use self::member::Member;
pub use self::messages::PeerMessage;
use self::messages::{Body, Hello, Piece, Position, RaftId, Stamp, names};
use self::peers::{Peers, Presence};
pub use self::rivals::Found;
use self::rivals::Rivals;
use self::watchdog::Watchdog;
use crate::table::RULES;
use crate::{Output, Service, Table};

pub const REPLICAS_MAX: usize = 7;

/// A hello leaves at the first tick after this, or sooner if it has news.
const HELLO_INTERVAL: Duration = Duration::from_millis(100);

/// Replicas that start together hear of each other within this, and so agree on the founder.
const FOUNDING_DELAY: Duration = Duration::from_millis(150);

/// The lowest ordinal founds. It may reach no majority, so each later one does after so much longer.
const FOUNDING_STAGGER: Duration = Duration::from_secs(1);

/// Proposals that come sooner after an entry share the next one.
const ENTRY_INTERVAL_MIN: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Its place in the list of replicas. No two running processes may have the same.
    pub ordinal: usize,
    pub replicas: usize,
    pub lease: Duration,
    /// How long ordinal 0 waits for a silent leader. Each later ordinal waits a fifth of it longer.
    pub election_timeout: Duration,
    /// How much longer than others it waits before it founds a table.
    pub extra_founding_delay: Duration,
    /// How much of the log is kept for replicas that are behind.
    pub log_bytes_max: usize,
    /// How much more is kept for each record. A replica that can follow the log at all takes a copy
    /// before the log has grown by that copy's size.
    pub log_bytes_per_record: usize,
}

impl Settings {
    pub fn new(ordinal: usize, replicas: usize) -> Self {
        Self {
            ordinal,
            replicas,
            lease: Duration::from_secs(600),
            election_timeout: Duration::from_millis(50),
            extra_founding_delay: Duration::ZERO,
            log_bytes_max: 512 << 20,
            log_bytes_per_record: 256,
        }
    }
}

#[derive(Debug)]
pub enum Action {
    /// To the replica with that ordinal. It may be lost.
    Send(usize, PeerMessage),
    Reply(CallerId, Reply),
}

/// A replica's place in its table's Raft group, for an operator.
pub struct Overview {
    pub term: u64,
    /// The leader's ordinal.
    pub leader: Option<usize>,
    /// The ordinals that have no voter with which this replica is in touch.
    pub missing: Vec<usize>,
    pub applied: u64,
    pub log_bytes: usize,
}

pub struct Replica {
    settings: Settings,
    id: RaftId,
    random: SmallRng,
    state: State,
    peers: Peers,
    exchanges: Exchanges,
    rivals: Rivals,
    /// It was a voter from its table's start.
    is_founder: bool,
    taking: Taking,
    service: Service,
    is_draining: bool,
    actions: Vec<Action>,
    /// What it last said of itself, and when it will say so again.
    last_hello: (Hello, Duration),
    /// Ticks have been counted up to the start of this, and the replica may sleep until its end.
    sleep: Range<Duration>,
    /// When the next entry may be written.
    propose_at: Duration,
    #[cfg(any(test, feature = "sabotage"))]
    votes_before_catching_up: bool,
}

enum State {
    /// It has had the right to found a table for so long.
    Empty {
        founder_for: Duration,
    },
    Member(Box<Member>, Watchdog),
    /// It has given up its table, and does nothing more.
    Stuck(Loss),
}

/// Why a replica has given up its table.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Loss {
    #[error("the ID table has lost its majority")]
    Majority,
    #[error("this process has gone back to an old state, as if restored from a snapshot")]
    OldState,
}

impl Replica {
    /// Every start needs a new `seed`.
    pub fn new(settings: Settings, seed: u64) -> Self {
        assert!(settings.ordinal < settings.replicas && settings.replicas <= REPLICAS_MAX);
        let mut random = SmallRng::seed_from_u64(seed);
        let id = RaftId::new(random.random(), settings.ordinal);
        Self {
            settings,
            id,
            random,
            state: State::Empty { founder_for: Duration::ZERO },
            peers: Peers::new(id, settings.replicas),
            exchanges: Exchanges::default(),
            rivals: Rivals::new(settings.replicas),
            is_founder: false,
            taking: Taking::default(),
            service: Service::new(crate::Settings::with_lease(settings.lease)),
            is_draining: false,
            actions: Vec::new(),
            last_hello: (Hello::default(), Duration::ZERO),
            sleep: Duration::ZERO..TICK,
            propose_at: Duration::ZERO,
            #[cfg(any(test, feature = "sabotage"))]
            votes_before_catching_up: false,
        }
    }

    /// Does what an exit and a restart would.
    pub fn start_over(&mut self, seed: u64) {
        let old = mem::replace(self, Self::new(self.settings, seed));
        old.rivals.found().enumerate().for_each(|(ordinal, it)| self.handle_found(ordinal, it));
        self.is_draining = old.is_draining;
    }

    /// Notes how a dial to that ordinal has ended, or that its link has.
    pub fn handle_found(&mut self, ordinal: usize, found: Found) {
        self.rivals.note(ordinal, found);
    }

    /// Notes that a replica which keeps the table of another list has dialled this one.
    pub fn handle_warning(&mut self) {
        self.rivals.note_warning();
    }

    /// Whether it has no table, and that replica answers it but does not call it.
    pub fn suspects(&self, ordinal: usize) -> bool {
        self.table().is_none() && self.rivals.is_unheard(ordinal)
    }

    /// Notes whether such a replica has just said that it knows of no leader.
    pub fn handle_suspects_word(&mut self, ordinal: usize, is_leaderless: bool) {
        self.rivals.note_word(ordinal, is_leaderless);
    }

    /// Whether it has a table, and hears of a majority of that one's voters.
    pub fn hears_its_voters(&self) -> bool {
        let majority = |it: &Member| self.peers.majority_of(it.table.id(), it.members());
        self.state.member().is_some_and(|it| majority(it) == Presence::Heard)
    }

    pub fn handle_peer(&mut self, now: Duration, PeerMessage { from, body, stamp }: PeerMessage) {
        if from.ordinal() >= self.settings.replicas || from.ordinal() == self.settings.ordinal {
            return;
        }
        self.pass_time(now);
        #[cfg(any(test, feature = "sabotage"))]
        self.vote_if_sabotaged(&body);
        let stamp = stamp.filter(|it| it.to == self.id);
        let age = stamp.map_or(Age::Current, |it| self.exchanges.receive(from, it.count));
        let is_deaf = age == Age::MessageIsOld || self.rival().is_some();
        match (*body, &mut self.state) {
            (_, State::Stuck(_)) => {}
            _ if age == Age::ReceiverIsOld => self.state = State::Stuck(Loss::OldState),
            (Body::Raft(..), _) if is_deaf => {}
            (Body::Hello(mut hello), state) => {
                self.service.forecasts.pass_time(now);
                hello
                    .forecasts
                    .take()
                    .into_iter()
                    .flatten()
                    .for_each(|it| self.service.forecasts.adopt(it));
                match (&hello.report, state) {
                    (Some(report), State::Empty { .. }) => {
                        self.rivals.hear(from, report, &hello.hears)
                    }
                    (Some(report), State::Member(member, _)) if !report.is_leader => {
                        member.consensus.note_not_leading(from);
                    }
                    _ => {}
                }
                self.peers.hear(from, hello);
                self.service.set_rules(self.peers.common_rules(), self.peers.has_heard_all());
            }
            (Body::Piece(piece), _) => self.take(from, piece),
            (Body::Raft(table, message), State::Member(member, _))
                if table == member.table.id() =>
            {
                match member.consensus.has_forgotten(&message) {
                    true => self.state = State::Stuck(Loss::OldState),
                    false => member.consensus.step(message),
                }
            }
            (Body::Forward(table, proposal), State::Member(it, _)) if table == it.table.id() => {
                it.consensus.hurry();
                self.service.handle_forwarded(proposal);
            }
            (Body::Fetch(fetch), State::Member(member, _)) => {
                if let Some(piece) = member.give(from, fetch) {
                    self.send(from, Body::Piece(piece));
                }
            }
            (Body::Raft(..) | Body::Forward(..) | Body::Fetch(_), _) => {}
        }
    }

    pub fn handle_call(&mut self, caller: CallerId, call: Call) {
        self.service.handle_call(caller, call, self.state.member().map(|member| &member.table));
    }

    pub fn handle_hang_up(&mut self, caller: CallerId) {
        self.service.handle_hang_up(caller);
    }

    /// Hands over the lead, and stands again only if no other can be elected.
    pub fn drain(&mut self) {
        self.is_draining = true;
    }

    /// Does what is due, and says what to send. Call it after any input, and at [`Self::wake_at`].
    pub fn poll_actions(&mut self, now: Duration) -> Vec<Action> {
        self.pass_time(now);
        self.settle(now);
        if self.propose(now) {
            self.settle(now);
        }
        let leader =
            self.state.member().and_then(|it| Some((it.consensus.leader()?, it.table.id())));
        for output in Vec::from_iter(self.service.poll_outputs()) {
            match (output, leader) {
                (Output::Reply(caller, reply), _) => {
                    self.actions.push(Action::Reply(caller, reply))
                }
                (Output::Forward(it), Some((id, table))) => self.send(id, Body::Forward(table, it)),
                (Output::Forward(_), None) => {}
            }
        }
        let ticks = self.state.member().map_or(1, |it| it.consensus.ticks_to_sleep());
        self.sleep.end = self.sleep.start + TICK * ticks;
        mem::take(&mut self.actions)
    }

    /// It may be in the past.
    pub fn wake_at(&self) -> Duration {
        match self.state.member() {
            Some(member) if member.has_work() => Duration::ZERO,
            Some(member) if member.consensus.can_propose() && self.service.has_proposals() => {
                self.propose_at.min(self.sleep.end)
            }
            _ => self.sleep.end,
        }
    }

    pub fn table(&self) -> Option<&Table> {
        self.state.member().map(|member| &member.table)
    }

    pub fn table_id(&self) -> Option<TableId> {
        self.table().map(Table::id)
    }

    pub fn standing(&self) -> Option<Standing> {
        self.state.member().map(Member::standing)
    }

    pub fn is_leader(&self) -> bool {
        self.state.member().is_some_and(|member| member.consensus.is_leader())
    }

    /// Whether it is a voter of a working table, so that another replica may be restarted.
    pub fn readiness(&self) -> Result<(), &'static str> {
        match self.state.member() {
            _ if self.is_draining => Err("it is stopping"),
            Some(member) => self.rival().map_or_else(|| member.readiness(), Err),
            None => Err(self.rivals.complaint().unwrap_or(match self.peers.has_majority() {
                true => "it has no table yet",
                false => "it has no table, and hears from too few of --ids to get one",
            })),
        }
    }

    /// Why it takes no part in its table, if it has founded that beside one of another list's.
    fn rival(&self) -> Option<&'static str> {
        self.rivals.complaint_of_absentee().filter(|_| self.is_founder)
    }

    /// Whether it is draining, and another leads or none can.
    pub fn has_left(&self) -> bool {
        let is_relieved = |member: &Member| {
            member.consensus.leader().is_some_and(|leader| leader != self.id)
                || self.peers.of(member.table.id()).next().is_none()
        };
        self.is_draining && self.state.member().is_none_or(is_relieved)
    }

    /// Why it has given up its table, if it has. It must then [start over](Self::start_over).
    pub fn loss(&self) -> Option<Loss> {
        match self.state {
            State::Stuck(loss) => Some(loss),
            State::Empty { .. } | State::Member(..) => None,
        }
    }

    /// The last entry of its log, and the last that it knows to be committed.
    pub fn log_ends(&self) -> Option<(u64, u64)> {
        self.state.member().map(|it| (it.consensus.last_index(), it.consensus.committed()))
    }

    pub fn overview(&self) -> Option<Overview> {
        let member = self.state.member()?;
        let running = self.peers.of(member.table.id()).map(|(id, _)| id).chain([self.id]);
        let voters = running.filter(|id| member.members().voters.contains(&id.0));
        let is_missing = |&ordinal: &usize| voters.clone().all(|id| id.ordinal() != ordinal);
        Some(Overview {
            term: member.consensus.term(),
            leader: member.consensus.leader().map(RaftId::ordinal),
            missing: (0..self.settings.replicas).filter(is_missing).collect(),
            applied: member.applied(),
            log_bytes: member.consensus.log().bytes(),
        })
    }

    /// Counts the ticks that it has slept through. Any beyond the end of its sleep are skipped, since
    /// a pause of this process is not another's silence.
    fn pass_time(&mut self, now: Duration) {
        if now < self.sleep.start + TICK {
            return;
        }
        let ticks = (now.min(self.sleep.end) - self.sleep.start).div_duration_f64(TICK) as u32;
        let start = now - Duration::from_nanos((now.subsec_nanos() % TICK.subsec_nanos()).into());
        self.sleep = start..start + TICK;
        self.tick(now, ticks);
    }

    fn tick(&mut self, now: Duration, ticks: u32) {
        let time = TICK * ticks;
        self.peers.pass(time);
        self.rivals.pass(time, &self.peers);
        self.taking.pass(time, &self.peers);
        match &mut self.state {
            State::Empty { founder_for } => {
                let may_found = self.peers.may_found() && !self.rivals.forbid_founding();
                *founder_for = if may_found { *founder_for + time } else { Duration::ZERO };
                let rank = if self.peers.is_lowest_empty() { 0 } else { self.settings.ordinal };
                let delay = FOUNDING_DELAY + self.settings.extra_founding_delay;
                if *founder_for >= delay + FOUNDING_STAGGER * rank as u32 {
                    self.found();
                }
            }
            State::Member(member, watchdog) => {
                member.consensus.tick(ticks, watchdog.stretch(self.settings.election_timeout));
                member.tick(time, &self.peers, &self.settings);
                if self.is_draining && member.consensus.is_leader() {
                    let willing = self.peers.of(member.table.id()).filter(|(_, it)| it.can_lead);
                    member.consensus.hand_over(willing.map(|(id, _)| id));
                }
                if watchdog.is_stuck(time, member, &self.peers) {
                    self.state = State::Stuck(Loss::Majority);
                    return;
                }
            }
            State::Stuck(_) => return,
        }
        self.fetch();
        self.say_hello(now);
    }

    /// The other founders will find themselves named, and copy the table as any replica does.
    fn found(&mut self) {
        let members = self.peers.founders(|| self.random.random());
        let table = Table::new(TableId(self.random.random()));
        self.enter(TableCopy { table, position: Position { index: 1, term: 1, members }, term: 1 });
    }

    /// Asks for a piece of a copy, if it needs one.
    fn fetch(&mut self) {
        if let Some((donor, fetch)) = self.taking.ask(&self.donors()) {
            self.send(donor, Body::Fetch(fetch));
        }
    }

    /// The replicas that could give it a copy, if it needs one.
    fn donors(&self) -> Vec<(RaftId, TableId)> {
        let (table, first_index) = match self.state.member() {
            Some(member) => match member.is_left_behind(&self.peers) {
                Some(first_index) => (Some(member.table.id()), first_index),
                None => return Vec::new(),
            },
            None => (None, 0),
        };
        let donors = self.peers.members().filter(|(_, it)| {
            table.is_none_or(|table| table == it.table)
                && (it.can_give && names(&it.members, self.id))
                && it.applied + 1 >= first_index
        });
        donors.map(|(id, it)| (id, it.table)).collect()
    }

    fn take(&mut self, donor: RaftId, piece: Piece) {
        // A piece that was meant for this ordinal's earlier process may not name this one.
        let is_foreign = self.table_id().is_some_and(|table| table != piece.table);
        if is_foreign || !names(&piece.position.members, self.id) {
            return;
        }
        match self.taking.take(donor, piece) {
            Progress::Ignored => {}
            Progress::Next(fetch) => self.send(donor, Body::Fetch(fetch)),
            Progress::Whole(copy) => self.enter(*copy),
        }
    }

    /// Goes on from a copy. A member that had fallen behind keeps its vote, and so its Raft ID.
    fn enter(&mut self, copy: TableCopy) {
        self.taking = Taking::default();
        let ballot = match &mut self.state {
            State::Member(member, _) => match member.consensus.commit_to(&copy.position) {
                true => return,
                false => member.consensus.ballot(copy.term),
            },
            _ => {
                self.is_founder = copy.position.members.voters.contains(&self.id.0);
                (copy.term, raft::INVALID_ID)
            }
        };
        let member = Member::new(self.id, &self.settings, copy, ballot);
        self.state = State::Member(Box::new(member), Watchdog::default());
    }

    /// Tells every replica of this one, at once if there is news.
    fn say_hello(&mut self, now: Duration) {
        let report = self.state.member().map(|member| member.report(self.is_draining));
        let hello = Hello {
            forecasts: None,
            hears: self.peers.heard(),
            rules: Some(RULES),
            copying: self.taking.copying(),
            forbids_founding: Some(report.is_none() && self.rivals.forbid_founding()),
            report,
        };
        let (last, due_at) = &self.last_hello;
        if now < *due_at && !hello.is_news_after(last) {
            return;
        }
        let forecasts = Some(self.service.forecasts.next_abandoned()).filter(|it| !it.is_empty());
        for ordinal in (0..self.settings.replicas).filter(|&it| it != self.settings.ordinal) {
            let stamp = self.peers.last_at(ordinal).map(|id| self.exchanges.stamp(id));
            let body =
                Box::new(Body::Hello(Hello { forecasts: forecasts.clone(), ..hello.clone() }));
            self.actions.push(Action::Send(ordinal, PeerMessage { from: self.id, body, stamp }));
        }
        self.last_hello = (hello, now + HELLO_INTERVAL);
    }

    /// Sends what Raft has ready, and applies what it has committed.
    fn settle(&mut self, now: Duration) {
        let State::Member(member, _) = &mut self.state else {
            return self.service.set_standing(now, None);
        };
        let (from, table) = (self.id, member.table.id());
        member.consensus.settle(member.is_up_to_date() && !self.is_draining, |message| {
            let (to, body) = (RaftId(message.to), Body::Raft(table, message));
            self.actions.push(Action::send(from, self.exchanges.stamp(to), body));
        });
        self.service.set_standing(now, Some(member.standing()));
        member.apply(now, &mut self.service);
    }

    /// Puts the waiting proposals in the log. False if there were none.
    fn propose(&mut self, now: Duration) -> bool {
        let State::Member(member, _) = &mut self.state else { return false };
        if now < self.propose_at {
            return false;
        }
        while member.consensus.can_propose()
            && let Some(entry) = self.service.propose(now)
        {
            member.propose(entry);
            self.propose_at = now + ENTRY_INTERVAL_MIN;
        }
        now < self.propose_at
    }

    fn send(&mut self, to: RaftId, body: Body) {
        self.actions.push(Action::send(self.id, self.exchanges.stamp(to), body));
    }
}

impl Action {
    fn send(from: RaftId, stamp: Stamp, body: Body) -> Self {
        Self::Send(
            stamp.to.ordinal(),
            PeerMessage { from, body: Box::new(body), stamp: Some(stamp) },
        )
    }
}

impl State {
    fn member(&self) -> Option<&Member> {
        match self {
            Self::Member(member, _) => Some(member),
            Self::Empty { .. } | Self::Stuck(_) => None,
        }
    }
}

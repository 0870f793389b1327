//! One replica of the ID table, with no I/O, no clock and no randomness but its seed.
//!
//! ```text
//!  start ── its disk is proven ───────────────────────────────────────────────┐
//!    │                                                                        ▼
//!    └─▶ a new life: asking ── enough answer ─▶ catching up ── its log does ─▶ caught up
//!          │           ▲
//!          └─ empty ───┘ once it has copied the table, or an operator has founded one
//! ```
//!
//! It emits [writes](crate::disk::Write) and hears when they are on its disk. A Raft ID is an ordinal,
//! for good, so a new machine is only an empty disk. [`rejoining`] says why that loses no commit.

mod consensus;
mod copy;
#[cfg(test)]
mod disk_tests;
mod log;
mod member;
mod memory_disk;
mod messages;
mod pacing;
mod peers;
mod rejoining;
#[cfg(any(test, feature = "sabotage"))]
mod sabotage;
mod settings;
#[cfg(test)]
mod simulation;
mod sluggishness;
mod snapshots;
mod survey;
mod timeouts;
mod trust;
mod vetting;

use std::mem;
use std::ops::Range;
use std::time::Duration;

use baton_protocol::CallerId;
use baton_protocol::table::{Call, Reply, Standing, TableId};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::consensus::Consensus;
use self::copy::Taking;
use self::member::{Member, Surroundings};
pub use self::memory_disk::{Full, MemoryDisk};
pub use self::messages::PeerMessage;
use self::messages::{Body, Hello, History};
use self::peers::Peers;
#[cfg(any(test, feature = "sabotage"))]
pub use self::sabotage::Mistake;
pub use self::settings::Settings;
pub use self::survey::{Directive, Overview, Survey};
use self::timeouts::TICK;
pub use self::trust::{Forked, Word};
pub use crate::disk::Trust;
use crate::disk::{Contents, Kind, Lives, Position, Refusal, Stage, State, Store, Stored};
use crate::disk::{Write, Written};
use crate::table::RULES;
use crate::{Output, REPLICAS_MAX, Service, Table};

/// A hello leaves at the first tick after this, or sooner if it has news.
const HELLO_INTERVAL: Duration = Duration::from_millis(100);

/// Proposals that come sooner after an entry share the next one.
const ENTRY_INTERVAL_MIN: Duration = Duration::from_millis(1);

/// On slow disks entries are further apart, or too many would wait for a commit.
const ENTRIES_PER_SYNC_MAX: u32 = 16;
const ENTRY_INTERVAL_MAX: Duration = Duration::from_millis(25);

const NAPS_PER_ENTRY: u32 = 4;

#[derive(Debug)]
pub enum Action {
    /// To the replica of its shard with that ordinal. It may be lost.
    Send(usize, PeerMessage),
    Reply(CallerId, Reply),
    /// To be answered with [`Replica::handle_written`]. If it fails, the process must end.
    Write(Write),
}

pub struct Replica {
    settings: Settings,
    random: SmallRng,
    store: Store,
    /// None while it has no table.
    member: Option<Member>,
    trust: Trust,
    lives: Lives,
    stage: Stage,
    /// An operator has given it `trust` in this life.
    is_trusted: bool,
    peers: Peers,
    taking: Taking,
    /// When its snapshot was begun, if this process did that, and the copy that it is taking.
    snapshot_at: Option<Duration>,
    copy_began_at: Duration,
    /// When it may take the next piece of its own table.
    piece_at: Duration,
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
    mistake: Option<Mistake>,
}

impl Replica {
    /// Every start needs a new `seed`.
    pub fn new(settings: Settings, seed: u64, stored: Stored) -> Result<Self, Refusal> {
        assert!(settings.ordinal < settings.replicas && settings.replicas <= REPLICAS_MAX);
        let Settings { lease, memory_bytes, keep_answers, .. } = settings;
        let mut replica = Self {
            settings,
            random: SmallRng::seed_from_u64(seed),
            store: stored.store,
            member: None,
            trust: Trust::default(),
            lives: Lives::default(),
            stage: Stage::Asking,
            is_trusted: false,
            peers: Peers::new(settings.ordinal, settings.replicas),
            taking: Taking::default(),
            snapshot_at: None,
            copy_began_at: Duration::ZERO,
            piece_at: Duration::ZERO,
            service: Service::new(crate::Settings::new(lease, memory_bytes, keep_answers)),
            is_draining: false,
            actions: Vec::new(),
            last_hello: (Hello::default(), Duration::ZERO),
            sleep: Duration::ZERO..TICK,
            propose_at: Duration::ZERO,
            #[cfg(any(test, feature = "sabotage"))]
            mistake: None,
        };
        let is_proven = stored.contents.as_ref().is_some_and(|it| it.is_proven);
        if let Some(Contents { state, table, position, entries, committed, .. }) = stored.contents {
            if state.place != settings.place() {
                let (its, mine) = (state.place.to_string(), settings.place().to_string());
                return Err(Refusal::OtherPlace { its, mine });
            }
            if state.salt != settings.salt {
                return Err(Refusal::OtherSalt);
            }
            let ballot = (state.term, state.vote);
            let consensus = Consensus::start(&settings, (position, entries), committed, ballot);
            replica.member = Some(Member::new(table, consensus));
            (replica.trust, replica.lives, replica.stage) = (state.trust, state.lives, state.stage);
        }
        if !is_proven {
            replica.begin_life();
        }
        Ok(replica)
    }

    pub fn handle_peer(&mut self, now: Duration, message: PeerMessage) {
        let (me, from) = (self.settings.ordinal, message.from);
        if from >= self.settings.replicas || from == me {
            return;
        }
        self.pass_time(now);
        #[cfg(any(test, feature = "sabotage"))]
        let message = self.tamper(message);
        let PeerMessage { history, lives, body, .. } = message;
        let is_foreign = history.zip(self.table_id()).is_some_and(|(its, mine)| its.table != mine);
        if !is_foreign {
            if lives[from] < self.lives[from] {
                return;
            }
            self.learn_lives(&lives);
        }
        let is_for_me = !is_foreign && lives[me] == self.lives[me];
        let is_fellow = is_for_me && history == self.history();
        match (*body, &mut self.member, self.stage.floor()) {
            (Body::Hello(hello), ..) => self.handle_hello(now, from, history, hello),
            (Body::Piece(piece), ..) if is_for_me => self.handle_piece(now, from, history, piece),
            (Body::Fetch(fetch), ..) if !is_foreign => self.handle_fetch(from, history, fetch),
            (Body::Raft(message), ..) if !vetting::is_well_formed(&message, from, me) => {}
            (Body::Raft(mut message), Some(member), Some(floor)) if is_fellow => {
                if member.consensus.has_forgotten(&message) {
                    self.begin_life();
                } else if snapshots::fit_to_disk(&mut message, member, &self.store) {
                    member.consensus.step(message, floor);
                }
            }
            (Body::Forward(proposal), Some(member), _) if is_fellow => {
                member.consensus.hurry();
                self.service.handle_forwarded(proposal);
            }
            (Body::Piece(_) | Body::Fetch(_) | Body::Raft(_) | Body::Forward(_), ..) => {}
        }
    }

    fn handle_hello(
        &mut self,
        now: Duration,
        from: usize,
        history: Option<History>,
        mut hello: Hello,
    ) {
        self.service.forecasts.pass_time(now);
        hello.forecasts.drain(..).for_each(|it| self.service.forecasts.adopt(it));
        if let Some(member) = &mut self.member
            && !hello.report.is_some_and(|it| it.is_leader)
        {
            member.consensus.note_not_leading(from);
        }
        self.peers.hear(from, history, hello);
        if let Some(history) = history {
            self.give_way_to(history);
        }
    }

    pub fn handle_written(&mut self, now: Duration, written: Written) {
        self.store.handle_written(now, written);
        if let (Kind::Log, Some(member)) = (written.kind, &mut self.member) {
            member.consensus.end_write();
        }
    }

    pub fn handle_call(&mut self, caller: CallerId, call: Call) {
        // Until then its table may be of any age.
        let member = self.member.as_ref().filter(|_| self.stage == Stage::CaughtUp);
        self.service.handle_call(caller, call, member.map(|it| &it.table));
    }

    pub fn handle_hang_up(&mut self, caller: CallerId) {
        self.service.handle_hang_up(caller);
    }

    /// Hands over the lead, and stands again only if no other can be elected.
    pub fn drain(&mut self) {
        self.is_draining = true;
    }

    /// Does what is due, and says what to send and write. Call it after any input, and at [`Self::wake_at`].
    pub fn poll_actions(&mut self, now: Duration) -> Vec<Action> {
        self.pass_time(now);
        self.finish_copy();
        self.rejoin();
        self.settle(now);
        if self.propose(now) {
            self.settle(now);
        }
        if self.taking.copy.is_some() {
            self.fetch(now);
        }
        self.write(now);
        let leader = self.member.as_ref().and_then(|it| it.consensus.leader());
        for output in Vec::from_iter(self.service.poll_outputs()) {
            match (output, leader) {
                (Output::Reply(caller, reply), _) => {
                    self.actions.push(Action::Reply(caller, reply))
                }
                (Output::Forward(proposal), Some(to)) => self.send(to, Body::Forward(proposal)),
                (Output::Forward(_), None) => {}
            }
        }
        let voter = self.member.as_ref().filter(|_| self.stage != Stage::Asking);
        self.sleep.end =
            self.sleep.start + TICK * voter.map_or(1, |it| it.consensus.ticks_to_sleep());
        mem::take(&mut self.actions)
    }

    /// It may be in the past.
    pub fn wake_at(&self) -> Duration {
        let can_copy =
            self.taking.copy.is_some() && self.taking.is_due() && self.store.takes_chunks();
        let idle_until = if can_copy { self.piece_at.min(self.sleep.end) } else { self.sleep.end };
        match &self.member {
            Some(member) if member.has_work() => Duration::ZERO,
            Some(member) if member.consensus.can_propose() && self.service.has_proposals() => {
                self.propose_at.min(idle_until)
            }
            _ => idle_until,
        }
    }

    /// For how long a leader may leave messages unread, to take many at a time.
    pub fn nap(&self) -> Duration {
        self.service.load.gathering_time() / NAPS_PER_ENTRY * u32::from(self.is_leader())
    }

    pub fn table(&self) -> Option<&Table> {
        self.member.as_ref().map(|member| &member.table)
    }

    pub fn table_id(&self) -> Option<TableId> {
        self.table().map(Table::id)
    }

    /// None until it has rejoined, and so has a vote.
    pub fn standing(&self) -> Option<Standing> {
        self.member.as_ref().filter(|_| self.stage != Stage::Asking).map(|member| Standing {
            table: member.table.id(),
            shard: self.settings.shard,
            term: member.consensus.term(),
            leader: member.leader(),
            rollbacks: self.trust.rollbacks,
        })
    }

    pub fn is_leader(&self) -> bool {
        self.member.as_ref().is_some_and(|member| member.consensus.is_leader())
    }

    /// Whether it is draining, and another leads or none can.
    pub fn has_left(&self) -> bool {
        let is_relieved = |(member, history): (&Member, History)| {
            member.consensus.leader().is_some_and(|leader| leader != self.settings.ordinal)
                || self.peers.voters(history).next().is_none()
        };
        let voter = self.member.as_ref().filter(|_| self.stage != Stage::Asking);
        self.is_draining && voter.zip(self.history()).is_none_or(is_relieved)
    }

    /// The last entry of its log, and the last that it knows to be committed.
    pub fn log_ends(&self) -> Option<(u64, u64)> {
        self.member.as_ref().map(|it| (it.consensus.last().index, it.consensus.committed()))
    }

    /// How long a write to its log takes. That grows while the disk hangs.
    pub fn sync_time(&self, now: Duration) -> Duration {
        self.store.sync_time(now)
    }

    fn history(&self) -> Option<History> {
        self.table_id().map(|table| History { table, trust: self.trust })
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
        if self.taking.is_hopeless(time, self.settings.ordinal, &self.peers) {
            self.abandon_copy();
        }
        if let (Some(history), Some(member)) = (self.history(), &mut self.member) {
            let (settings, peers) = (&self.settings, &self.peers);
            let own_sync_time = self.store.sync_time(now);
            let copying = self.taking.copy.as_ref().map(|it| it.copying());
            member.tick(time, &Surroundings { settings, history, peers, own_sync_time, copying });
            self.service.set_sync_time(member.sync_time());
            if self.stage != Stage::Asking {
                member.consensus.tick(ticks, member.sync_time(), self.service.backlog());
            }
            if member.consensus.is_leader() && (self.is_draining || member.is_lagging()) {
                let willing = peers.of(history).filter(|(_, it)| it.can_lead);
                member.consensus.hand_over(willing.map(|(ordinal, _)| ordinal));
            }
        }
        if let Some(room) = self.disk_room() {
            self.service.set_disk_room(room);
        }
        if self.taking.copy.is_none() {
            self.fetch(now);
        }
        self.say_hello(now);
    }

    /// Tells every replica of this one, at once if there is news.
    fn say_hello(&mut self, now: Duration) {
        let me = self.settings.ordinal;
        let hello = Hello {
            hears: self.peers.heard(),
            synced: self.store.synced().copied(),
            report: self.member.as_ref().map(|member| member.report(self.would_lead())),
            rules: RULES,
            copying: self.taking.copy.as_ref().map(|it| it.copying()).filter(|it| it.donor != me),
            sync_time: self.store.sync_time(now),
            capacity_bytes: self.store.capacity_bytes(),
            forecasts: Vec::new(),
            giving: self.member.as_ref().map(Member::views),
        };
        let (last, due_at) = &self.last_hello;
        if now < *due_at && !hello.is_news_after(last) {
            return;
        }
        let forecasts = self.service.forecasts.next_abandoned();
        for to in (0..self.settings.replicas).filter(|&it| it != me) {
            self.send(to, Body::Hello(Hello { forecasts: forecasts.clone(), ..hello.clone() }));
        }
        self.last_hello = (hello, now + HELLO_INTERVAL);
    }

    fn would_lead(&self) -> bool {
        self.stage == Stage::CaughtUp && !self.is_draining
    }

    /// Sends what Raft has ready, and applies what it has committed.
    fn settle(&mut self, now: Duration) {
        let (history, would_lead) = (self.history(), self.would_lead());
        if let Some(member) = &mut self.member {
            let (from, lives) = (self.settings.ordinal, self.lives);
            member.consensus.settle(would_lead && member.is_fit_to_lead(), |to, message| {
                let body = Box::new(Body::Raft(message));
                self.actions.push(Action::Send(to, PeerMessage { from, history, lives, body }));
            });
        }
        self.service.set_standing(now, self.standing());
        if let Some(member) = &mut self.member {
            member.apply(&mut self.service);
            if member.unreadable.is_some() && self.stage != Stage::Asking {
                self.begin_life();
            }
        }
    }

    /// Puts the waiting proposals in the log. False if there were none.
    fn propose(&mut self, now: Duration) -> bool {
        let Some(member) = self.member.as_mut().filter(|_| now >= self.propose_at) else {
            return false;
        };
        let known_to_all = self.peers.has_heard_all(|it| self.trust.has_left_out(it, &self.lives));
        self.service.set_rules(self.peers.common_rules(), known_to_all, &member.table);
        let interval =
            self.service.load.gathering_time().max(member.sync_time() / ENTRIES_PER_SYNC_MAX);
        // A leader with nothing in flight could never commit again.
        let is_idle = member.consensus.committed() == member.consensus.last().index;
        while member.consensus.can_propose()
            && (is_idle || member.is_committing() || self.service.has_proposals())
            && let Some(entry) = self.service.propose(now)
        {
            member.propose(entry);
            self.propose_at = now + interval.clamp(ENTRY_INTERVAL_MIN, ENTRY_INTERVAL_MAX);
        }
        now < self.propose_at
    }

    /// Gives the disk all that has changed, in one write, once the last one has ended.
    fn write(&mut self, now: Duration) {
        self.actions.extend(self.store.poll_write().map(Action::Write));
        if self.store.is_writing() {
            return;
        }
        let state = self.state();
        let is_synced = self.store.has(&state);
        let write = match self.member.as_mut().map(|it| &mut it.consensus) {
            None if is_synced => return,
            None => self.store.write(now, state, 0, (Position::default(), [].iter())),
            Some(consensus) if is_synced => {
                consensus.begin_write();
                consensus.end_write();
                return if consensus.has_released() {
                    self.settle(now)
                };
            }
            Some(consensus) => {
                consensus.begin_write();
                let committed = consensus.committed();
                self.store.write(now, state, committed, consensus.log_mut().take_unwritten())
            }
        };
        self.actions.push(Action::Write(write));
    }

    fn state(&self) -> State {
        let consensus = self.member.as_ref().map(|it| &it.consensus);
        let (term, vote) = consensus.map(Consensus::ballot).unwrap_or_default();
        State {
            place: self.settings.place(),
            table: self.table_id(),
            trust: self.trust,
            lives: self.lives,
            stage: self.stage,
            term,
            vote,
            last: consensus.map(Consensus::last).unwrap_or_default(),
            salt: self.settings.salt,
        }
    }

    fn send(&mut self, to: usize, body: Body) {
        let (from, history, lives) = (self.settings.ordinal, self.history(), self.lives);
        self.actions
            .push(Action::Send(to, PeerMessage { from, history, lives, body: body.into() }));
    }
}

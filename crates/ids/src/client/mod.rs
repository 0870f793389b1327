//! A gateway's side of the table.
//!
//! | Part | Owns |
//! |---|---|
//! | [`links`] | which replicas answer, and which of them leads |
//! | [`session`] | the numbered commands to one table |
//! | [`congestion`] | how many of them may wait at a table that is behind |
//! | [`cancel_window`] | how many of them may be one tenant's cancels |
//! | [`turns`] | the questions that wait for room among them |
//! | [`lease`] | when the gateway must stop |
//! | [`clock`] | what time it is in the table |
//! | [`pauses`] | whether this process has been paused |
//! | [`hold`] | an ID for which the gateway has a connection |
//! | [`recent`] | the IDs of the last minute, for a new table |
//! | [`legacy`] | those of them that it hands on as it leaves |
//! | [`made_up`] | which of its own IDs the table knows of |
//! | [`answers`] | the cancels whose answers are yet to be written |
//! | [`rivals`] | whether other gateways have another table |
//! | [`roster`] | which gateways the table hears from, and which it misses |
//! | [`waits`] | deadlines, and when to ask again |
//!
//! This file joins tables and keeps the lease. [`requests`] has what a gateway asks about an ID,
//! [`asking`] how it waits for answers, and [`ages`] what it does with word that may be old. [`status`] says how things stand.

mod ages;
mod answers;
mod asking;
mod cancel_window;
mod clock;
mod congestion;
mod events;
mod hold;
mod lease;
mod legacy;
mod links;
mod lookups;
mod made_up;
mod output;
mod pauses;
mod recent;
mod requests;
mod rivals;
mod roster;
mod session;
mod status;
mod turns;
mod waits;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::{
    Call, Command, LeaseId, Lessee, Outcome, Proposal, Renewal, Reply, Report, TableId,
};

use self::answers::Answers;
use self::clock::Clock;
use self::events::Events;
use self::hold::{Grant, Hold, Ownership};
use self::lease::{Lease, Stage};
use self::legacy::Legacy;
use self::links::Links;
use self::lookups::Lookups;
use self::made_up::MadeUpIds;
pub use self::made_up::Maker;
pub use self::output::{Action, CancelId, Error, Event, Hints, LeaseLoss, LookupId, Stream, Swap};
use self::pauses::Pauses;
use self::recent::Recent;
use self::rivals::Rivals;
use self::roster::Roster;
use self::session::Session;
use self::turns::Turns;
use self::waits::{WaitId, Waits};
use crate::Grace;

/// The client asks to be woken this often, for heartbeats, renewals and expiry.
const TICK: Duration = Duration::from_millis(50);

/// Short enough for a cancel that is waiting to be asked of a new table.
const ACQUIRE_INTERVAL: Duration = Duration::from_millis(50);

/// After a long pause everything expires at once, and a cancel must not wait behind it.
const EXPIRIES_PER_TICK_MAX: usize = 8192;

/// Refusals can come in floods, and one in a minute is enough to keep an answer.
const RETRIED_PER_RENEWAL_MAX: usize = 1024;

/// Every `now` must be from a clock that goes on while the process or its machine sleeps. After any
/// call, take all [events](Client::poll_event) and act on them before taking the
/// [actions](Client::poll_actions), since those tell the table that revoked streams have ended.
#[derive(Clone, Debug)]
pub struct Client {
    id: LeaseId,
    lessee: Lessee,
    links: Links,
    /// None until a table has given it a lease.
    session: Option<Session<Purpose>>,
    tables_joined: u32,
    acquire_at: Duration,
    lease: Lease,
    holds: BTreeMap<RequestKey, Hold>,
    /// Numbers both holds and swaps.
    serials: u64,
    recent: Recent,
    legacy: Legacy,
    grace: Grace,
    /// The sampled answers that clients may still want, for the next renewal.
    retried: BTreeSet<RequestKey>,
    /// IDs that the table must be told of, once there is room among the commands.
    backlog: VecDeque<RequestKey>,
    made_up: MadeUpIds,
    waits: Waits,
    turns: Turns,
    answers: Answers,
    lookups: Lookups,
    rivals: Rivals,
    roster: Roster,
    clock: Clock,
    pauses: Pauses,
    ticked_at: Duration,
    /// When a table last answered, and when it last did after [`MEMORY`] in which none had.
    answered_at: Duration,
    returned_at: Duration,
    /// When it last joined a table with no time awake in the one before, since a pause.
    overslept_at: Duration,
    events: Events,
}

/// What a command's outcome is for.
#[derive(Clone, Copy, Debug)]
enum Purpose {
    Nothing,
    Wait(WaitId),
    /// A swap or a report, by the hold with that serial.
    Hold(RequestKey, u64),
    /// A renewal that was asked for at that time.
    Renewal(Duration),
}

/// For the shell.
impl Client {
    /// `lease` must be new to every table, so draw it at random.
    pub fn new(lease: LeaseId, lessee: Lessee, replicas: usize) -> Self {
        Self {
            id: lease,
            lessee,
            links: Links::new(lease, replicas),
            session: None,
            tables_joined: 0,
            acquire_at: Duration::ZERO,
            lease: Lease::new(),
            holds: BTreeMap::new(),
            serials: 0,
            recent: Recent::default(),
            legacy: Legacy::default(),
            grace: Grace::default(),
            retried: BTreeSet::new(),
            backlog: VecDeque::new(),
            made_up: MadeUpIds::new(lease),
            waits: Waits::default(),
            turns: Turns::default(),
            answers: Answers::default(),
            lookups: Lookups::default(),
            rivals: Rivals::default(),
            roster: Roster::default(),
            clock: Clock::default(),
            pauses: Pauses::default(),
            ticked_at: Duration::ZERO,
            answered_at: Duration::ZERO,
            returned_at: Duration::ZERO,
            overslept_at: Duration::ZERO,
            events: Events::default(),
        }
    }

    pub fn handle_link_up(&mut self, now: Duration, ordinal: usize) {
        self.observe(now);
        self.links.handle_up(now, ordinal);
    }

    pub fn handle_link_down(&mut self, now: Duration, ordinal: usize) {
        self.observe(now);
        self.links.handle_down(ordinal);
    }

    pub fn handle_reply(&mut self, now: Duration, ordinal: usize, reply: Reply) {
        self.observe(now);
        match reply {
            Reply::Standing(standing) => self.links.hear(now, ordinal, standing),
            _ if self.lease.is_over() => {}
            Reply::Acquired { table, tables_joined, times } => {
                if let Some((asked_at, time)) = times {
                    self.clock.set(now, asked_at, table, Some(time));
                }
                if tables_joined == self.tables_joined {
                    self.join(now, table);
                }
            }
            Reply::Applied { table, first, outcomes } => {
                let Some(session) = self.session.as_mut().filter(|it| it.table == table) else {
                    return;
                };
                if now > std::mem::replace(&mut self.answered_at, now) + crate::MEMORY {
                    self.returned_at = now;
                }
                for (command, purpose, outcome) in session.handle_outcomes(now, first, outcomes) {
                    self.handle_outcome(now, command, purpose, outcome);
                }
            }
            Reply::LeaseEnded(_) => self.lose_lease(LeaseLoss::Ended),
            // It could not tell the age of that, and serves nothing yet.
            Reply::Cancelled(..) if self.session.is_none() => {}
            Reply::Cancelled(id, at) => self.hear_of_cancel(now, id.key, self.age_of(now, at)),
            Reply::Retried(report) => self.handle_retried(now, *report),
            Reply::Remember(report) => self.inherit(now, *report),
            Reply::Wanted(number) => self.announce(now, number),
            Reply::LookedUp(answers, as_of, begun, sampled) => {
                sampled.into_iter().flatten().for_each(|key| self.want(key));
                self.handle_lookups(now, answers, as_of, begun)
            }
            Reply::Ordered(..) | Reply::Status(_) | Reply::Forecast { .. } => {}
        }
    }

    pub fn replicas(&self) -> usize {
        self.links.replicas()
    }

    pub fn tick(&mut self, now: Duration) {
        self.observe(now);
        self.ticked_at = now;
        self.links.tick(now);
        while let Some((id, wait)) = self.waits.pop_due(now) {
            self.attend(now, id, wait);
        }
        self.turns.prune(|it| !self.waits.goes_on(now, it));
        for expired in self.recent.expire(now, self.grace, EXPIRIES_PER_TICK_MAX) {
            if expired.is_new {
                self.made_up.end(expired.id);
            }
        }
        // While the table is silent, what has been forgotten must not pile up.
        let is_forgotten =
            |key: &mut _| !self.holds.contains_key(key) && !self.recent.contains(*key);
        while self.backlog.pop_front_if(is_forgotten).is_some() {}
    }

    /// When to [tick](Client::tick) and take the actions, at the latest.
    pub fn wake_at(&self) -> Option<Duration> {
        let lease = [self.lease.stop_at(), self.session.as_ref().and_then(Session::wake_at)];
        let lease = lease.into_iter().flatten().filter(|_| !self.lease.is_over());
        lease.chain(self.waits.wake_at()).chain([self.ticked_at + TICK]).min()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop()
    }

    pub fn poll_actions(&mut self, now: Duration) -> impl Iterator<Item = Action> {
        if !self.lease.is_over() {
            self.acquire(now);
            self.take_turns(now);
            self.report_backlog(now);
            self.bequeath(now);
            self.keep_lease(now);
            self.flush(now);
        }
        self.links.poll_actions()
    }

    /// Notices a pause, and the end of the lease, before anything else can happen at that time.
    fn observe(&mut self, now: Duration) {
        if self.pauses.observe(now) {
            self.links.excuse_silence(now);
            self.session.iter_mut().for_each(|it| it.begin_wait(now));
        }
        self.grace.note_silence(now, self.lease.renewed_at().unwrap_or(now));
        if self.lease.stop_at().is_some_and(|at| now >= at) {
            self.lose_lease(LeaseLoss::RanOut);
        }
    }

    fn submit(&mut self, now: Duration, command: Command, purpose: Purpose) {
        if let Some(session) = self.session.as_mut().filter(|_| !self.lease.is_over()) {
            session.submit(now, command, purpose);
        }
    }

    fn flush(&mut self, now: Duration) {
        let Some(session) = &mut self.session else { return drop(self.lookups.take_calls()) };
        if let Some(doubted) = session.take_doubted(now) {
            self.links.doubt(now, doubted.ordinal);
        }
        let route = self.links.best(now, session.table);
        session.pace_for(self.holds.len());
        // Each refusal makes a lookup. While the table is behind, they wait to leave with a batch.
        let mut may_look_up = !session.is_congested(now);
        while let (Some(mut batch), Some(route)) = (session.poll_batch(now, self.id, route), route)
        {
            may_look_up = true;
            batch.sent_at = self.clock.latest(now, session.table);
            self.links.send(route.ordinal, Call::Propose(session.table, Proposal::Batch(batch)));
        }
        if let Some(mut batch) = session.poll_copy(now, self.id)
            && let Some(other) = route.and_then(|it| self.links.best_besides(now, it))
        {
            batch.sent_at = self.clock.latest(now, session.table);
            self.links.send(other.ordinal, Call::Propose(session.table, Proposal::Batch(batch)));
        }
        let lookups = if may_look_up { self.lookups.take_calls() } else { Vec::new() };
        if let Some(route) = route {
            for keys in lookups {
                self.links.send(route.ordinal, Call::LookUp(keys));
            }
        }
    }

    fn handle_outcome(&mut self, now: Duration, sent: Command, purpose: Purpose, outcome: Outcome) {
        if let (&Command::Cancel(_, Some(number), _), Outcome::Done | Outcome::Restricted) =
            (&sent, &outcome)
        {
            self.answers.note_awaited(number);
        }
        match (purpose, outcome) {
            (Purpose::Renewal(asked_at), Outcome::Renewed(renewal)) => {
                self.handle_renewal(now, asked_at, *renewal);
            }
            (Purpose::Wait(id), outcome) => self.handle_answer(now, id, outcome),
            (Purpose::Hold(key, serial), outcome) if self.is_held(key, serial) => {
                self.handle_owner(now, key, sent, outcome);
            }
            _ => {}
        }
    }

    fn is_held(&self, key: RequestKey, serial: u64) -> bool {
        self.holds.get(&key).is_some_and(|it| it.serial == serial)
    }
}

/// Joining a table.
impl Client {
    /// Asks for a lease from any table that it has not joined.
    ///
    /// A replica that claims to lead may be left over from a lost table. But a lost table commits nothing,
    /// so one that commits what was asked after joining the current table is the later of the two.
    /// It never goes back, since a table that it has left would take its commands for copies.
    fn acquire(&mut self, now: Duration) {
        if now < self.acquire_at {
            return;
        }
        for route in self.links.to_new_tables(|it| !self.rivals.has_joined(it)) {
            let (lease, lessee, tables_joined) = (self.id, self.lessee.clone(), self.tables_joined);
            let proposal = Proposal::Acquire { lease, lessee, tables_joined, asked_at: Some(now) };
            self.links.send(route.ordinal, Call::Propose(route.standing.table, proposal));
            self.acquire_at = now + ACQUIRE_INTERVAL;
        }
    }

    /// Restores what it holds, asks again what the last table did not answer, and then restores the rest.
    fn join(&mut self, now: Duration, table: TableId) {
        let last = self.session.replace(Session::new(table));
        self.tables_joined += 1;
        if self.lease.renewed_at().is_some_and(|it| !self.pauses.had_caught_up_by(it)) {
            self.overslept_at = now;
        }
        self.lease.join_table();
        self.roster.join_table(now);
        self.rivals.join(table);
        self.backlog = self.recent.keys().collect();
        self.holds.values_mut().for_each(|it| it.unbroken_since = now);
        let settled = self.holds.values_mut().filter(|it| it.ownership == Ownership::Settled);
        settled.for_each(|it| it.ownership = Ownership::Restored);
        for key in Vec::from_iter(self.holds.keys().copied()) {
            self.report_hold(now, key);
        }
        for (number, id) in Vec::from_iter(self.answers.awaited()) {
            self.submit(now, Command::Cancel(id, Some(number), None), Purpose::Nothing);
        }
        for (command, purpose) in last.into_iter().flat_map(Session::into_pending) {
            let is_wanted = match (&command, purpose) {
                (_, Purpose::Wait(id)) => self.waits.goes_on(now, id),
                (Command::SetOwner { .. }, Purpose::Hold(key, serial)) => self.is_held(key, serial),
                _ => false,
            };
            if is_wanted {
                self.submit(now, command, purpose);
            }
        }
    }

    fn report_backlog(&mut self, now: Duration) {
        for number in mem::take(&mut self.made_up.refused) {
            if self.session.as_ref().is_some_and(|it| it.has_room(now)) {
                self.announce(now, number);
            }
        }
        while self.session.as_ref().is_some_and(|it| it.has_room(now))
            && let Some(key) = self.backlog.pop_front()
        {
            if let Some(report) = self.recent.report(now, self.grace, key) {
                self.report(now, report, Purpose::Nothing);
            }
            if self.holds.get(&key).is_some_and(|it| it.grant == Grant::Unreported) {
                self.report_hold(now, key);
            }
        }
    }

    /// Tells the table of a hold, unless that waits for its open, or is made up and has no owner yet.
    fn report_hold(&mut self, now: Duration, key: RequestKey) {
        let Some(hold) = self.holds.get_mut(&key) else { return };
        let (report, purpose) = (hold.report(), Purpose::Hold(key, hold.serial));
        match hold.grant {
            Grant::Unreported if hold.owner.is_some() => hold.grant = Grant::Body,
            Grant::Nothing | Grant::Unreported => return,
            Grant::Upload | Grant::Body => {}
        }
        self.report(now, report, purpose);
    }

    fn report(&mut self, now: Duration, mut report: Report, purpose: Purpose) {
        let id = report.id;
        if report.is_new {
            self.made_up.end(id);
        }
        // A resume may have taken it over in the lost table.
        report.is_new &= self.table().is_some();
        self.submit(now, Command::Report(Box::new(report)), purpose);
        if let Some(number) = self.made_up.number(id) {
            self.announce(now, number);
        }
    }

    fn announce(&mut self, now: Duration, number: u64) {
        if self.made_up.announce(number) {
            self.submit(now, Command::Announce(number), Purpose::Nothing);
        }
    }
}

/// The lease.
impl Client {
    /// A client may still want that sampled answer. [`Event::Retried`] follows as a rule, with its owner.
    pub fn want(&mut self, key: RequestKey) {
        if self.retried.len() < RETRIED_PER_RENEWAL_MAX {
            self.retried.insert(key);
        }
    }

    fn keep_lease(&mut self, now: Duration) {
        let has_restored = self.lease.restrictions.is_some() || self.backlog.is_empty();
        if self.answers.has_reports() {
            self.lease.hurry();
        }
        if has_restored && self.lease.begin_renewal(now) {
            let announced_below = self.made_up.announce_the_old(now);
            let retried =
                Some(Vec::from_iter(mem::take(&mut self.retried))).filter(|it| !it.is_empty());
            let (answered, stranded) = (self.answers.take_reports(), self.rivals.stranded(now));
            let renew = Command::Renew(announced_below, answered, retried, stranded);
            self.submit(now, renew, Purpose::Renewal(now));
        }
        let has_told_all =
            self.backlog.is_empty() && self.legacy.is_given() && self.waits.wake_at().is_none();
        if self.lease.stage == Stage::Leaving && has_told_all {
            self.lease.stage = Stage::Releasing;
            self.submit(now, Command::Release(self.id), Purpose::Nothing);
        }
    }

    fn handle_renewal(&mut self, now: Duration, asked_at: Duration, renewal: Renewal) {
        self.lease.handle_renewal(asked_at, &renewal);
        renewal.gateways.iter().flatten().for_each(|&(it, _)| self.rivals.note_restored(it));
        self.rivals.hear_of_stranded(now, renewal.stranded.as_deref().unwrap_or_default());
        if renewal.gateways.is_none() && !renewal.restrictions.refuses_ids_for.is_zero() {
            // Under the rules of 0e5492c2, a new table has no grace, and renews no retry that it refuses.
            self.grace.extend(now, (Duration::ZERO, crate::MEMORY));
            self.backlog.extend(self.recent.prolong_sampled(now));
        }
        self.roster.note(asked_at, renewal.gateways);
        renewal.grace.into_iter().for_each(|it| self.grace.extend(now, it));
        if let Some(table) = self.table() {
            self.rivals.note_own(now, table, renewal.time);
            self.clock.set(now, asked_at, table, renewal.time);
        }
        // Only a process that runs can ask this, and it runs in that seat, so the others have ended.
        for predecessor in renewal.predecessors {
            self.submit(now, Command::Release(predecessor), Purpose::Nothing);
        }
        for key in renewal.cancelled {
            self.revoke_if_older(now, key, now.saturating_sub(asked_at));
        }
    }

    fn lose_lease(&mut self, loss: LeaseLoss) {
        match self.lease.stage {
            Stage::Serving => {
                self.lease.stage = Stage::Lost;
                self.events.push(Event::LeaseLost(loss));
            }
            Stage::Leaving | Stage::Releasing => self.lease.stage = Stage::Released,
            Stage::Released | Stage::Lost => {}
        }
    }

    /// Closes every hold, and ends the lease once the table has been told all. The gateway must have
    /// ended its streams.
    pub fn release(&mut self, now: Duration) {
        self.observe(now);
        if self.lease.stage == Stage::Serving {
            for key in Vec::from_iter(self.holds.keys().copied()) {
                self.close(now, key);
            }
            self.gather_legacy(now);
            self.lease.stage =
                if self.session.is_some() { Stage::Leaving } else { Stage::Released };
        }
    }

    /// Whether the lease is over, so that there is nothing left to wait for.
    pub fn has_released(&self) -> bool {
        self.lease.is_over()
    }

    /// No write to a client may begin at or after this time. None before the first lease.
    pub fn write_until(&self) -> Option<Duration> {
        self.lease.write_until()
    }

    /// How long until the gateway must end its streams, if no renewal is acknowledged.
    pub fn lease_left(&self, now: Duration) -> Option<Duration> {
        self.lease.stop_at().map(|at| at.saturating_sub(now))
    }
}

//! A search for a broken promise, with one ID, two real clients and a real table.
//!
//! Raft is taken as correct, and an answer has one token. Every short sequence of steps is tried, and many
//! long ones. Each planted mistake must be found.

use std::mem;
use std::time::Duration;

use baton_ids::testing::ignore_lease;
use baton_ids::{CancelId, Event, MEMORY, Opening};
use baton_protocol::table::{Call, Command, Id, Order, Proposal, StreamId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fleet::{Fleet, State};
use crate::{BODY, LEASE, id, ms, seconds, with};

const MINUTE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mistake {
    NoLeaseCheck,
    NoRestrictions,
    /// An operator says that no gateway has exited, though one has.
    FalseNoneLost,
    /// The table takes an unlogged ID for a client's own.
    MakerIgnored,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Brought,
    MadeUp,
    Unlogged,
}

const KINDS: [Kind; 3] = [Kind::Brought, Kind::MadeUp, Kind::Unlogged];

#[derive(Clone, Copy, Debug)]
enum Step {
    /// A request arrives, and is served if the table lets it.
    Request(usize),
    Close(usize),
    Cancel(usize),
    Become(usize, State),
    Restart(usize),
    Retire(usize),
    Pass(Duration),
    LoseTable,
    Confirm,
}

#[derive(Clone)]
struct World {
    fleet: Fleet,
    mistake: Option<Mistake>,
    id: Id,
    /// Only its maker has seen the made-up ID.
    is_secret: bool,
    streams: u64,
    requests: [Request; 2],
    /// When each gateway's cancel was sent.
    cancels: [Option<Duration>; 2],
    barred_until: Duration,
    /// The last answer, and until when it must be the only one.
    answer: Option<(StreamId, Duration)>,
    /// When the table was founded, while a gateway that ran before then has not been replaced.
    founded_at: Option<Duration>,
    /// A gateway has stayed away for a new table's first minute, so its IDs may be forgotten.
    is_excused: bool,
    /// When a gateway last exited.
    exited_at: Option<Duration>,
    has_lost_a_gateway: bool,
    path: Vec<Step>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Request {
    None,
    Opening,
    Appending(StreamId),
    Serving(StreamId),
}

type Verdict = Result<(), &'static str>;

impl World {
    fn new(mistake: Option<Mistake>, kind: Kind) -> Self {
        let mut fleet = match mistake {
            Some(Mistake::NoLeaseCheck) => Fleet::tampered(1, (|_| {}, ignore_lease)),
            Some(Mistake::MakerIgnored) => Fleet::tampered(1, (ignore_maker, |_| {})),
            _ => Fleet::new(1),
        };
        Self {
            id: if kind == Kind::Unlogged { fleet.unlogged(0, 1) } else { id("id") },
            fleet,
            mistake,
            is_secret: kind != Kind::Brought,
            streams: 0,
            requests: [Request::None; 2],
            cancels: [None; 2],
            barred_until: Duration::ZERO,
            answer: None,
            founded_at: None,
            is_excused: false,
            exited_at: None,
            has_lost_a_gateway: false,
            path: Vec::new(),
        }
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = Vec::from([ms(150), seconds(50), LEASE + seconds(1)].map(Step::Pass));
        steps.push(Step::LoseTable);
        let is_new = !self.fleet.table().status().restrictions.confirms_no_cancel_for.is_zero();
        if is_new && (0..2).all(|it| self.state(it) == State::Dead || self.is_of_this_table(it)) {
            steps.push(Step::Confirm);
        }
        for gateway in 0..2 {
            let state = self.state(gateway);
            if state == State::Dead {
                steps.extend([Step::Restart(gateway), Step::Retire(gateway)]);
                continue;
            }
            let next: &[_] = match state {
                State::Linked => &[State::Deaf, State::CutOff, State::Paused, State::Dead],
                _ => &[State::Linked, State::Dead],
            };
            steps.extend(next.iter().map(|&it| Step::Become(gateway, it)));
            if state == State::Paused {
                continue;
            }
            match self.requests[gateway] {
                Request::None if self.is_secret && gateway > 0 => {}
                Request::None => steps.push(Step::Request(gateway)),
                _ => steps.push(Step::Close(gateway)),
            }
            if !self.is_secret && self.cancels[gateway].is_none() {
                steps.push(Step::Cancel(gateway));
            }
        }
        steps
    }

    fn state(&self, gateway: usize) -> State {
        self.fleet.gateways[gateway].state
    }

    fn is_of_this_table(&self, gateway: usize) -> bool {
        let lease = self.fleet.gateways[gateway].client.lease();
        self.fleet.table().status().leases.iter().any(|it| it.lease == lease)
    }

    /// Whether it has a stream, and could write to it if it ran now.
    fn is_serving(&self, gateway: usize) -> bool {
        let write_until = self.fleet.gateways[gateway].client.write_until();
        matches!(self.requests[gateway], Request::Serving(_)) && Some(self.fleet.now) < write_until
    }

    fn take(&mut self, step: Step) -> Verdict {
        self.path.push(step);
        let (now, id) = (self.fleet.now, self.id);
        match step {
            Step::Request(gateway) => {
                match self.fleet.client(gateway).open(
                    now,
                    id,
                    Opening { is_new: self.is_secret, ..with(BODY) },
                ) {
                    Ok(()) => self.requests[gateway] = Request::Opening,
                    Err(_) => self.is_secret = false,
                }
            }
            Step::Close(gateway) => self.close(gateway),
            Step::Cancel(gateway) => {
                self.cancels[gateway] = Some(now);
                self.fleet.client(gateway).cancel(now, CancelId(0), id);
            }
            Step::Become(gateway, State::Dead) => self.exit(gateway),
            Step::Become(gateway, state) => self.fleet.gateways[gateway].state = state,
            Step::Restart(gateway) => self.fleet.start(gateway),
            Step::Retire(gateway) => {
                let (lease, leases) =
                    (self.fleet.client(gateway).lease(), self.fleet.table().status().leases);
                for dead in leases.into_iter().filter(|it| it.lease == lease) {
                    self.fleet.order(Order::Retire { lease, renewed_at: dead.renewed_at });
                }
            }
            Step::Pass(time) => {
                let steps = if time > seconds(1) { 5 } else { 1 };
                (0..steps).try_for_each(|_| self.pass(time / steps))?;
            }
            Step::LoseTable => {
                self.fleet.lose_table();
                self.founded_at = Some(now);
                self.has_lost_a_gateway = self.exited_at.is_some();
                if self.mistake == Some(Mistake::NoRestrictions) {
                    self.fleet.order(Order::Confirm { none_lost: true });
                }
                self.pass(ms(250))?;
            }
            Step::Confirm => {
                let none_lost = self.exited_at.is_none_or(|at| now >= at + MEMORY)
                    || self.mistake == Some(Mistake::FalseNoneLost);
                self.fleet.order(Order::Confirm { none_lost });
            }
        }
        // That is time enough to ask again once.
        self.pass(ms(0))?;
        self.pass(ms(3))
    }

    fn close(&mut self, gateway: usize) {
        let now = self.fleet.now;
        self.fleet.client(gateway).close(now, self.id.key);
        (self.requests[gateway], self.is_secret) = (Request::None, false);
    }

    fn exit(&mut self, gateway: usize) {
        self.has_lost_a_gateway |= !self.is_of_this_table(gateway);
        (self.fleet.gateways[gateway].state, self.exited_at) = (State::Dead, Some(self.fleet.now));
        (self.requests[gateway], self.cancels[gateway]) = (Request::None, None);
        self.is_secret &= gateway > 0;
    }

    fn pass(&mut self, time: Duration) -> Verdict {
        self.fleet.now += time;
        let is_any_away = self.has_lost_a_gateway || !(0..2).all(|it| self.is_of_this_table(it));
        self.founded_at = self.founded_at.filter(|_| is_any_away || time.is_zero());
        self.is_excused |= self.founded_at.is_some_and(|at| self.fleet.now >= at + MEMORY);
        loop {
            self.fleet.settle();
            let events = [0, 1].map(|it| mem::take(&mut self.fleet.gateways[it].events));
            if events.iter().all(Vec::is_empty) {
                break;
            }
            // A gateway ends a stream before the table can hear that it has.
            let mut events = Vec::from_iter(
                (0..2).flat_map(|it| events[it].iter().map(move |event| (it, event))),
            );
            events.sort_by_key(|(_, it)| matches!(it, Event::CancelDone { .. }));
            events.into_iter().try_for_each(|(gateway, event)| self.handle(gateway, event))?;
        }
        // A paused gateway writes nothing, and is no reason to remember an answer.
        if (0..2).any(|it| self.is_serving(it) && self.state(it) != State::Paused) {
            self.answer = self.answer.map(|(answer, _)| (answer, self.fleet.now + MINUTE));
        }
        Ok(())
    }

    fn handle(&mut self, gateway: usize, event: &Event) -> Verdict {
        let key = self.id.key;
        match (event, self.requests[gateway]) {
            (Event::Opened { summary, .. }, Request::Opening) => {
                self.streams += 1;
                let answer =
                    summary.beginning.as_ref().map_or(StreamId(self.streams), |it| it.name);
                if summary.length > 0 || self.id.unlogged.is_some() {
                    return self.serve(gateway, answer);
                }
                // It may have been revoked since.
                if self.fleet.client(gateway).has_granted_body(key) {
                    self.fleet.write(gateway, self.id, 0, &[answer.0 as u32]);
                    self.requests[gateway] = Request::Appending(answer);
                }
            }
            (Event::Committed { .. }, Request::Appending(answer)) => {
                return self.serve(gateway, answer);
            }
            (Event::Lost { .. } | Event::Refused { .. } | Event::Revoked { .. }, _) => {
                self.close(gateway);
            }
            (Event::CancelDone { result, .. }, _) => {
                let sent_at = self.cancels[gateway].take();
                if let (Ok(()), Some(sent_at)) = (result, sent_at) {
                    self.barred_until = self.barred_until.max(sent_at + MINUTE);
                    if (0..2).any(|it| self.is_serving(it)) {
                        return Err("a false 200");
                    }
                }
            }
            (Event::LeaseLost(_), _) => self.exit(gateway),
            _ => {}
        }
        Ok(())
    }

    fn serve(&mut self, gateway: usize, answer: StreamId) -> Verdict {
        let now = self.fleet.now;
        self.fleet.client(gateway).keep(self.id.key);
        let is_second = self.answer.is_some_and(|(last, until)| last != answer && now < until)
            || (self.is_serving(1 - gateway)
                && self.requests[1 - gateway] != Request::Serving(answer));
        (self.requests[gateway], self.is_secret) = (Request::Serving(answer), false);
        self.answer = Some((answer, now + MINUTE));
        match () {
            () if now < self.barred_until => Err("served within the minute of a 200"),
            () if is_second && !self.is_excused => Err("two answers"),
            () => Ok(()),
        }
    }

    fn after(mut self, step: Step) -> Result<Self, String> {
        match self.take(step) {
            Ok(()) => Ok(self),
            Err(breach) => Err(format!("{breach}: {:?}", self.path)),
        }
    }

    /// Returns how many sequences it has tried.
    fn search(&self, depth: usize) -> Result<u64, String> {
        let steps = if depth == 0 { Vec::new() } else { self.steps() };
        steps
            .into_iter()
            .try_fold(1, |sum, step| Ok(sum + self.clone().after(step)?.search(depth - 1)?))
    }
}

fn ignore_maker(call: &mut Call) {
    if let Call::Propose(_, Proposal::Batch(batch)) = call {
        for command in &mut batch.commands {
            if let Command::Cancel { id, .. } = command {
                id.unlogged = None;
            }
        }
    }
}

/// Tries every sequence of up to `depth` steps, from a fresh ID and from one that is being served, and
/// then `walks` random sequences of 25.
fn search(mistake: Option<Mistake>, depth: usize, walks: u64) -> Result<u64, String> {
    let mut tried = 0;
    for kind in KINDS {
        let world = World::new(mistake, kind);
        tried += world.search(depth)? + world.after(Step::Request(0))?.search(depth)?;
    }
    for seed in 0..walks {
        let mut random = SmallRng::seed_from_u64(seed);
        (0..25).try_fold(World::new(mistake, KINDS[seed as usize % 3]), |world, _| {
            let steps = world.steps();
            world.after(steps[random.random_range(..steps.len())])
        })?;
    }
    Ok(tried + walks)
}

#[test]
fn no_sequence_of_faults_breaks_a_promise() {
    assert!(search(None, 4, 3000).unwrap() > 100_000);
}

#[test]
#[ignore = "it takes several minutes"]
fn no_longer_sequence_of_faults_breaks_a_promise() {
    println!("{} sequences", search(None, 5, 200_000).unwrap());
}

#[test]
fn each_planted_mistake_is_found() {
    use Mistake::*;
    for mistake in [NoLeaseCheck, NoRestrictions, FalseNoneLost, MakerIgnored] {
        let found =
            search(Some(mistake), 4, 3000).expect_err(&format!("{mistake:?} was not found"));
        println!("{mistake:?}: {found}");
    }
}

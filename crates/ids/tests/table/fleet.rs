//! Real clients and services, around a log that commits at once while there is a leader.

use std::ops::Range;
use std::time::Duration;

use baton_ids::{
    Action, CancelId, Client, Entry, Error, Event, Opening, Output, RunId, Service, Settings, Table,
};
use baton_protocol::table::{Call, Id, Leader, Order, Proposal, Reply, Shard, Standing, TableId};
use baton_protocol::{BodyDigest, CallerId, TokenId};

use crate::log::beginning;
use crate::{BODY, LEASE, TENANT, lease, lessee, ms, new_with, with};

/// Changes a call, and a reply, on its way.
type Tamper = (fn(&mut Call), fn(&mut Reply));

#[derive(Clone)]
pub struct Fleet {
    pub now: Duration,
    pub gateways: Vec<Gateway>,
    replicas: Vec<(Service, Table)>,
    shards: u16,
    /// Its ordinal in each shard.
    leader: Option<usize>,
    terms: u64,
    starts: u64,
    pub tamper: Tamper,
    /// After an entry, the leader writes no other for this long for each of its commands.
    pub command_time: Duration,
    pub busy_until: Duration,
    /// An entry is applied this long after it was written.
    pub sync_time: Duration,
    pub commands_committed: u32,
    /// Replicas that take no part for now.
    pub rejoining: Range<usize>,
    /// A follower that applies nothing for now.
    pub lagging: Option<usize>,
    /// Each with the replica that has yet to apply it, and when that may.
    unapplied: Vec<(usize, Duration, Entry)>,
}

#[derive(Clone)]
pub struct Gateway {
    pub client: Client,
    pub events: Vec<Event>,
    pub state: State,
    /// A replica that it cannot reach.
    pub is_cut_from: Option<usize>,
    /// How long its calls take to arrive, and how long replies do.
    pub delays: (Duration, Duration),
    /// Replies that it has yet to get, each with when it may.
    late: Vec<(Duration, usize, Reply)>,
    /// The same for calls that have yet to arrive.
    delayed: Vec<(Duration, usize, Call)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Linked,
    /// Its calls arrive, and their replies wait.
    Deaf,
    /// Its calls are lost, and replies wait.
    CutOff,
    /// Its calls wait, and so do replies.
    Delayed,
    Paused,
    Dead,
}

impl Gateway {
    /// Takes the replies that are waiting.
    pub fn hear(&mut self, now: Duration) {
        for (_, ordinal, reply) in self.late.extract_if(.., |it| it.0 <= now) {
            self.client.handle_reply(now, ordinal, reply);
        }
    }
}

impl Fleet {
    /// Two gateways with leases, in a confirmed table that replica 0 leads.
    pub fn new(replicas: usize) -> Self {
        Self::tampered(replicas, (|_| {}, |_| {}))
    }

    pub fn tampered(replicas: usize, tamper: Tamper) -> Self {
        Self::build(replicas, 1, Settings::with_lease(LEASE), tamper)
    }

    /// Each shard has three replicas.
    pub fn sharded(shards: u16, settings: Settings) -> Self {
        Self::build(3 * usize::from(shards), shards, settings, (|_| {}, |_| {}))
    }

    fn build(replicas: usize, shards: u16, settings: Settings, tamper: Tamper) -> Self {
        let (now, gateways) = (Duration::ZERO, Vec::new());
        let table = |ordinal| TableId((ordinal * usize::from(shards) / replicas) as u64);
        let replica = |ordinal| (Service::new(settings), Table::new(table(ordinal)));
        let replicas = (0..replicas).map(replica).collect();
        let mut fleet = Self {
            now,
            gateways,
            replicas,
            shards,
            leader: None,
            terms: 0,
            starts: 0,
            tamper,
            command_time: Duration::ZERO,
            busy_until: now,
            sync_time: Duration::ZERO,
            commands_committed: 0,
            rejoining: 0..0,
            lagging: None,
            unapplied: Vec::new(),
        };
        fleet.elect(Some(0));
        fleet.order(Order::Confirm { none_lost: true });
        (0..2).for_each(|gateway| fleet.start(gateway));
        fleet.settle();
        fleet
    }

    /// The replicas of the shard that has that one.
    fn shard_of(&self, ordinal: usize) -> Range<usize> {
        let size = self.replicas.len() / usize::from(self.shards);
        ordinal / size * size..(ordinal / size + 1) * size
    }

    fn leader_of(&self, ordinal: usize) -> Option<usize> {
        self.leader.map(|it| self.shard_of(ordinal).start + it)
    }

    fn leaders(&self) -> Vec<usize> {
        (0..self.replicas.len()).filter(|&it| self.leader_of(it) == Some(it)).collect()
    }

    /// Starts a gateway in that seat.
    pub fn start(&mut self, seat: usize) {
        self.starts += 1;
        let mut client =
            Client::new(lease(self.starts), lessee(seat as u64), self.replicas.len(), self.shards);
        for (ordinal, (service, _)) in self.replicas.iter_mut().enumerate() {
            service.handle_hang_up(CallerId(seat as u64));
            client.handle_link_up(self.now, ordinal);
        }
        let (events, is_cut_from, delays, late, delayed) = Default::default();
        let gateway =
            Gateway { client, events, state: State::Linked, is_cut_from, delays, late, delayed };
        self.gateways.splice(seat..self.gateways.len().min(seat + 1), [gateway]);
    }

    pub fn elect(&mut self, leader: Option<usize>) {
        (self.leader, self.terms) = (leader, self.terms + 1);
        self.set_standings();
    }

    fn set_standings(&mut self) {
        for ordinal in 0..self.replicas.len() {
            let leader = match self.leader_of(ordinal) {
                None => Leader::Unknown,
                Some(leader) if leader == ordinal => Leader::Me,
                Some(_) => Leader::Other,
            };
            let index = (ordinal / self.shard_of(ordinal).len()) as u16;
            let (shard, (service, table)) =
                (Shard { index, count: self.shards }, &mut self.replicas[ordinal]);
            let standing =
                Standing { table: table.id(), term: self.terms, leader, shard, rollbacks: 0 };
            service.set_standing(
                self.now,
                Some(standing).filter(|_| !self.rejoining.contains(&ordinal)),
            );
        }
    }

    /// Replaces every replica, with a new table. The gateways find out by their heartbeats.
    pub fn lose_table(&mut self) {
        let table = Table::new(TableId(self.table().id().0 + 1));
        self.replicas.fill((Service::new(Settings::with_lease(LEASE)), table));
        self.elect(Some(0));
    }

    pub fn replica(&mut self, ordinal: usize) -> &mut (Service, Table) {
        &mut self.replicas[ordinal]
    }

    pub fn table(&self) -> &Table {
        &self.replicas[0].1
    }

    pub fn order(&mut self, order: Order) {
        for leader in self.leaders() {
            self.replicas[leader].0.handle_forwarded(Proposal::Order(0, order));
        }
        self.settle();
    }

    /// Lets that much time pass, in such steps.
    pub fn pass_by(&mut self, time: Duration, step: Duration) {
        let end = self.now + time;
        self.settle();
        while self.now < end {
            self.now = end.min(self.now + step);
            self.settle();
        }
    }

    pub fn pass(&mut self, time: Duration) {
        self.pass_by(time, if time > ms(2000) { ms(100) } else { ms(1) });
    }

    /// Passes messages until there are none.
    pub fn settle(&mut self) {
        self.set_standings();
        self.commit();
        while (0..self.gateways.len()).filter(|&it| self.run_gateway(it)).count() > 0 {
            self.commit();
        }
    }

    /// Returns whether it has sent anything.
    fn run_gateway(&mut self, index: usize) -> bool {
        let (now, gateway) = (self.now, &mut self.gateways[index]);
        match gateway.state {
            State::Paused | State::Dead => return false,
            State::Linked => gateway.hear(now),
            State::Deaf | State::CutOff | State::Delayed => {}
        }
        if gateway.client.wake_at().is_some_and(|at| at <= now) {
            gateway.client.tick(now);
        }
        gateway.events.extend(std::iter::from_fn(|| gateway.client.poll_event()));
        let actions = Vec::from_iter(gateway.client.poll_actions(now));
        let has_sent = !actions.is_empty();
        for action in actions {
            match action {
                Action::HangUp(ordinal) => gateway.client.handle_link_up(now, ordinal),
                Action::Send(ordinal, mut call) => {
                    self.tamper.0(&mut call);
                    if gateway.state != State::CutOff && gateway.is_cut_from != Some(ordinal) {
                        gateway.delayed.push((now + gateway.delays.0, ordinal, call));
                    }
                }
            }
        }
        let has_arrived = |it: &mut (_, _, _)| gateway.state != State::Delayed && it.0 <= now;
        for (_, ordinal, call) in gateway.delayed.extract_if(.., has_arrived) {
            let (service, table) = &mut self.replicas[ordinal];
            service.handle_call(CallerId(index as u64), call, Some(table));
        }
        has_sent
    }

    fn commit(&mut self) {
        self.route();
        self.apply();
        self.leaders().into_iter().for_each(|it| self.write_entries(it));
        self.route();
    }

    fn write_entries(&mut self, leader: usize) {
        while self.now >= self.busy_until
            && let Some(at) = self.replicas[leader].0.wake_at()
            && let Some(entry) = self.replicas[leader].0.propose(at.min(self.now))
        {
            let commands = entry.proposals.iter().map(|it| match it {
                Proposal::Batch(batch) => batch.commands.len() as u32,
                _ => 0,
            });
            let commands = commands.sum();
            self.commands_committed += commands;
            self.busy_until = self.now + self.command_time * commands;
            let due_at = self.now + self.sync_time;
            self.unapplied.extend(self.shard_of(leader).map(|it| (it, due_at, entry.clone())));
            self.apply();
        }
    }

    fn apply(&mut self) {
        let is_due = |it: &mut (_, _, _)| Some(it.0) != self.lagging && it.1 <= self.now;
        for (ordinal, _, entry) in self.unapplied.extract_if(.., is_due) {
            let (service, table) = &mut self.replicas[ordinal];
            service.apply(table, entry).unwrap();
        }
    }

    fn route(&mut self) {
        for ordinal in 0..self.replicas.len() {
            for output in Vec::from_iter(self.replicas[ordinal].0.poll_outputs()) {
                match output {
                    Output::Forward(it) => {
                        let leader = self.leader_of(ordinal).unwrap();
                        self.replicas[leader].0.handle_forwarded(it);
                    }
                    Output::Reply(CallerId(index), mut reply) => {
                        self.tamper.1(&mut reply);
                        let gateway = &mut self.gateways[index as usize];
                        if gateway.is_cut_from != Some(ordinal) {
                            gateway.late.push((self.now + gateway.delays.1, ordinal, reply));
                        }
                    }
                }
            }
        }
    }

    pub fn client(&mut self, gateway: usize) -> &mut Client {
        &mut self.gateways[gateway].client
    }

    /// Returns the gateway's events since it was last asked, once that much time has passed.
    pub fn events_after(&mut self, gateway: usize, time: Duration) -> Vec<Event> {
        self.pass(time);
        std::mem::take(&mut self.gateways[gateway].events)
    }
}

/// What a gateway does for a request.
impl Fleet {
    pub fn unlogged(&mut self, gateway: usize, number: u64) -> Id {
        Id::new(TENANT, &Id::make_up_unlogged(TENANT, self.client(gateway).lease(), number))
    }

    /// Opens an ID that a client has brought, and returns its answer's length. That must come within 150 ms.
    #[track_caller]
    pub fn open(&mut self, gateway: usize, id: Id, body: Option<BodyDigest>) -> Result<u32, Error> {
        self.open_with(gateway, id, with(body))
    }

    #[track_caller]
    pub fn open_with(&mut self, gateway: usize, id: Id, opening: Opening) -> Result<u32, Error> {
        let now = self.now;
        self.client(gateway).open(now, id, opening)?;
        match self.events_after(gateway, ms(150)).pop() {
            Some(Event::Opened { summary, .. }) => Ok(summary.length),
            Some(Event::Refused { error, .. } | Event::Revoked { error, .. }) => Err(error),
            other => panic!("{other:?}"),
        }
    }

    /// Begins a run with those tokens. From position 0, the first names the answer.
    #[track_caller]
    pub fn write(&mut self, gateway: usize, id: Id, position: u32, tokens: &[u32]) -> RunId {
        let client = self.client(gateway);
        let run = client.begin_run(id.key, 0, position).unwrap();
        client.set_beginning(run, beginning(tokens[0].into()));
        client.append(run, &Vec::from_iter(tokens.iter().copied().map(TokenId)), &[], None, 0);
        run
    }

    /// Opens a fresh ID, and commits its first token unless it is unlogged.
    #[track_caller]
    pub fn serve(&mut self, gateway: usize, id: Id) -> Option<RunId> {
        let (now, opening) =
            (self.now, if id.unlogged.is_some() { new_with(BODY) } else { with(BODY) });
        self.client(gateway).open(now, id, opening).unwrap();
        let events = self.events_after(gateway, ms(0));
        assert!(
            matches!(&events[..], [Event::Opened { summary, .. }] if summary.length == 0),
            "{events:?}"
        );
        let run = id.unlogged.is_none().then(|| self.write(gateway, id, 0, &[7]));
        let committed = run.map(|run| Event::Committed { slot: 0, run, length: 1 });
        assert_eq!(self.events_after(gateway, ms(150)), committed.as_slice());
        run
    }

    pub fn close(&mut self, gateway: usize, id: Id) {
        let now = self.now;
        self.client(gateway).close(now, id.key);
    }

    /// Returns a cancel's answer, which must come within 150 ms.
    #[track_caller]
    pub fn cancel(&mut self, gateway: usize, id: Id) -> Result<(), Error> {
        let now = self.now;
        self.client(gateway).cancel(now, CancelId(1), id);
        let (event, now) = (self.events_after(gateway, ms(150)).pop(), self.now);
        self.client(gateway).answered(now, CancelId(1), false);
        match event {
            Some(Event::CancelDone { result, .. }) => result,
            other => panic!("{other:?}"),
        }
    }
}

pub fn revoked(id: Id, error: Error) -> [Event; 1] {
    [Event::Revoked { key: id.key, error }]
}

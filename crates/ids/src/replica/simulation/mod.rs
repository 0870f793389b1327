//! Replicas alone, on a simulated clock, network and disks, with faults that a seed chooses.
//!
//! `REPLICA_SEEDS=0..10000 cargo test -p baton-ids simulation` runs other seeds than the usual few.

mod disks;
mod faults;
mod fuzz;
mod judge;
mod lasting;
mod mistakes;
mod rejoining;
mod releases;
mod trusts;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash};
use std::time::Duration;

use baton_protocol::table::{Batch, Call, Command, Id, LeaseId, Lessee, Open, Order, Proposal};
use baton_protocol::table::{Reply, Slot, TableId};
use baton_protocol::{CallerId, Tenant};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::judge::Judge;
use super::{Action, Body, Mistake, PeerMessage, Replica, Settings};
use crate::disk::Stage;
use crate::replica::MemoryDisk;

/// Times are in milliseconds.
const RECOVERY_MAX: u64 = 13_000;
const NEVER: u64 = u64::MAX;

const TABLE: TableId = TableId(7);
const GATEWAY: (CallerId, LeaseId) = (CallerId(0), LeaseId::new(1));

/// What an operator chooses, and the load.
#[derive(Clone, Copy, Debug)]
struct Conditions {
    /// All but the ordinal.
    settings: Settings,
    opens_per_call: u64,
    mistake: Option<Mistake>,
}

impl Conditions {
    fn of(replicas: usize) -> Self {
        Self { settings: Settings::new(0, replicas), opens_per_call: 3, mistake: None }
    }

    fn with_timeout(mut self, timeout: u64) -> Self {
        self.settings.election_timeout = ms(timeout);
        self
    }
}

struct Machine {
    disk: MemoryDisk,
    /// None while its process is down.
    replica: Option<Replica>,
    /// When that started. Its clock counts from then.
    started_at: u64,
    /// It is paused, or not yet started, until then.
    runs_at: u64,
    inbox: Vec<PeerMessage>,
    /// Its disk has lost something, and it has yet to catch up.
    has_forgotten: bool,
}

/// What happened in a run, and a hash of everything that was sent.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Counts {
    writes: u64,
    proven_starts: u64,
    forgetful_starts: u64,
    power_cuts_of_all: u64,
    failed_writes: u64,
    later_pieces: u64,
    hash: u64,
}

/// Says of a message from one ordinal to another whether it is to be kept back.
type Filter = Box<dyn Fn(usize, usize, &PeerMessage) -> bool>;

struct World {
    random: SmallRng,
    now: u64,
    /// The date at which `now` was zero, by an operator's clock.
    began_on: Duration,
    conditions: Conditions,
    machines: Vec<Machine>,
    /// Whether a few messages are lost, repeated or very late.
    is_rough: bool,
    /// Messages from the first ordinal to the second are lost.
    cuts: Vec<(usize, usize)>,
    /// What it keeps back goes in `held`, with its receiver, until it is [released](Self::release).
    filter: Option<Filter>,
    held: Vec<(usize, Vec<u8>)>,
    /// What every message to each ordinal takes, beyond its own delay.
    latencies: [u64; 5],
    /// For the ordinals behind a slow link: its bytes a millisecond, and the microsecond when it is free.
    slow_links: BTreeMap<usize, (u64, u64)>,
    /// By the time of arrival.
    network: BTreeMap<u64, Vec<(usize, Vec<u8>)>>,
    /// The number of the gateway's next command.
    next_command: u64,
    /// What the gateway has been told since a test last looked.
    replies: Option<Vec<Reply>>,
    judge: Judge,
    /// Raft promises nothing once a message has been forged.
    is_judged: bool,
    counts: Counts,
    hasher: DefaultHasher,
}

fn ms(time: u64) -> Duration {
    Duration::from_millis(time)
}

impl World {
    /// Replicas that run, with empty disks.
    fn unfounded(conditions: Conditions, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let machine = |_| {
            let mut disk = MemoryDisk::new(random.random());
            conditions.mistake.into_iter().for_each(|it| disk.plant(it));
            let inbox = Vec::new();
            Machine { disk, replica: None, started_at: 0, runs_at: 0, inbox, has_forgotten: false }
        };
        let mut world = Self {
            machines: (0..conditions.settings.replicas).map(machine).collect(),
            random,
            now: 0,
            began_on: Duration::from_secs(1_800_000_000),
            conditions,
            is_rough: false,
            cuts: Vec::new(),
            filter: None,
            held: Vec::new(),
            latencies: [0; 5],
            slow_links: BTreeMap::new(),
            network: BTreeMap::new(),
            next_command: 0,
            replies: None,
            judge: Judge::default(),
            is_judged: true,
            counts: Counts::default(),
            hasher: DefaultHasher::new(),
        };
        world.step();
        world
    }

    /// Replicas that are all ready, on a network that loses nothing.
    fn new(conditions: Conditions, seed: u64) -> Self {
        let mut world = Self::unfounded(conditions, seed);
        world.ordinals().for_each(|it| world.replica_mut(it).found(TABLE));
        world.run_until(RECOVERY_MAX, Self::are_all_ready);
        world
    }

    fn of(replicas: usize) -> Self {
        Self::new(Conditions::of(replicas), 0)
    }

    fn ordinals(&self) -> std::ops::Range<usize> {
        0..self.machines.len()
    }

    fn running(&self) -> impl Iterator<Item = &Replica> {
        self.machines.iter().filter(|it| it.runs_at <= self.now).flat_map(|it| &it.replica)
    }

    #[track_caller]
    fn replica(&self, ordinal: usize) -> &Replica {
        self.machines[ordinal].replica.as_ref().expect("it runs")
    }

    fn replica_mut(&mut self, ordinal: usize) -> &mut Replica {
        self.machines[ordinal].replica.as_mut().expect("it runs")
    }

    /// Of those that run and think that they lead, the latest.
    fn leader(&self) -> Option<usize> {
        let leaders = self.running().filter(|it| it.is_leader());
        leaders.max_by_key(|it| it.standing().map(|it| it.term)).map(|it| it.settings.ordinal)
    }

    /// The leader, and then the others.
    #[track_caller]
    fn leader_first<const N: usize>(&self) -> [usize; N] {
        let leader = self.leader().expect("one leads");
        std::array::from_fn(|it| (leader + it) % self.machines.len())
    }

    fn is_ready(&self, ordinal: usize) -> bool {
        self.machines[ordinal].replica.as_ref().is_some_and(|it| it.readiness().is_ok())
    }

    fn are_all_ready(&self) -> bool {
        self.ordinals().all(|it| self.is_ready(it))
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }

    /// Kills its process, which starts again after that long.
    fn kill(&mut self, ordinal: usize, down_for: u64) -> &mut MemoryDisk {
        let machine = &mut self.machines[ordinal];
        (machine.replica, machine.runs_at) = (None, self.now.saturating_add(down_for));
        machine.inbox.clear();
        machine.disk.kill();
        &mut machine.disk
    }

    /// Kills its process, and returns its disk for the caller to spoil.
    fn forget(&mut self, ordinal: usize, down_for: u64) -> &mut MemoryDisk {
        self.machines[ordinal].has_forgotten = true;
        self.counts.forgetful_starts += 1;
        self.kill(ordinal, down_for)
    }

    fn isolate(&mut self, ordinal: usize) {
        self.cuts.extend((0..5).flat_map(|other| [(ordinal, other), (other, ordinal)]));
    }

    /// Lets the messages that were kept back arrive.
    fn release(&mut self) {
        self.network.entry(self.now + 1).or_default().append(&mut self.held);
    }

    fn run(&mut self, time: u64) {
        (0..time).for_each(|_| self.step());
    }

    /// Says whether it came true in time.
    fn run_while_not(&mut self, limit: u64, is_done: impl Fn(&Self) -> bool) -> bool {
        (0..limit).any(|_| {
            self.step();
            is_done(self)
        })
    }

    #[track_caller]
    fn run_until(&mut self, limit: u64, is_done: impl Fn(&Self) -> bool) {
        if !self.run_while_not(limit, is_done) {
            for it in self.machines.iter().flat_map(|it| &it.replica) {
                let (ordinal, stage, ends) = (it.settings.ordinal, it.stage, it.log_ends());
                println!(
                    "{ordinal}: {stage:?}, {:?}, {ends:?}, {:?}",
                    it.standing(),
                    it.readiness()
                );
            }
            panic!("not within {limit} ms, with {:?} and {:?}", self.conditions, self.slow_links);
        }
    }

    /// Whether an entry that has yet to be written is committed within that time.
    fn commits_within(&mut self, limit: u64) -> bool {
        let written = self.machines.iter().flat_map(|it| it.replica.as_ref()?.log_ends());
        let last = written.map(|(last, _)| last).fold(self.judge.committed(), u64::max);
        self.run_while_not(limit, |it| it.judge.committed() > last)
    }

    /// Runs until every replica is ready, and has been for a second.
    #[track_caller]
    fn recover(&mut self) {
        let since = std::cell::Cell::new(self.now);
        self.run_until(RECOVERY_MAX, |it| {
            since.set(if it.are_all_ready() { since.get() } else { it.now });
            it.now > since.get() + 1_100
        });
    }

    /// Gives the table about that many records.
    fn fill(&mut self, records: u64) {
        let usual = std::mem::replace(&mut self.conditions.opens_per_call, 500);
        self.run_until(10_000, |it| it.next_command > records);
        self.conditions.opens_per_call = usual;
        self.recover();
    }

    fn step(&mut self) {
        self.now += 1;
        for (to, bytes) in self.network.remove(&self.now).unwrap_or_default() {
            if self.machines[to].replica.is_some() {
                self.machines[to].inbox.push(minicbor::decode(&bytes).unwrap());
            }
        }
        for ordinal in self.ordinals() {
            if self.now >= self.machines[ordinal].runs_at {
                self.step_machine(ordinal);
            }
        }
    }

    fn step_machine(&mut self, ordinal: usize) {
        let is_called = self.one_in(30) && self.conditions.opens_per_call > 0;
        let Machine { disk, replica, started_at, inbox, has_forgotten, .. } =
            &mut self.machines[ordinal];
        let replica = replica.get_or_insert_with(|| {
            let settings = Settings { ordinal, ..self.conditions.settings };
            let replica = disk.start(settings, self.random.random()).unwrap();
            self.counts.proven_starts += u64::from(replica.stage != Stage::Asking);
            self.judge.note_start(ordinal);
            (*started_at, disk.hangs_until) = (self.now, Duration::ZERO);
            replica
        });
        let now = ms(self.now - *started_at);
        let wake_at = replica.wake_at().min(disk.wake_at().unwrap_or(Duration::MAX));
        if inbox.is_empty() && !is_called && now < wake_at {
            return;
        }
        if disk.poll(now, replica).is_err() {
            self.counts.failed_writes += 1;
            self.kill(ordinal, 100);
            return;
        }
        inbox.drain(..).for_each(|message| replica.handle_peer(now, message));
        if is_called && let Some(table) = replica.table_id() {
            let calls = calls(table, self.next_command, self.conditions.opens_per_call);
            calls.for_each(|call| replica.handle_call(GATEWAY.0, call));
        }
        let actions = replica.poll_actions(now);
        if self.is_judged {
            self.judge.watch(self.now, replica);
        }
        *has_forgotten &= replica.store.synced().is_none_or(|it| it.stage != Stage::CaughtUp);
        let has_left = replica.has_left();
        for action in actions {
            match action {
                Action::Write(write) => {
                    self.counts.writes += 1;
                    self.machines[ordinal].disk.submit(now, write);
                }
                Action::Reply(_, reply) => self.hear(reply),
                Action::Send(to, message) => self.send(ordinal, to, message),
            }
        }
        if has_left {
            self.kill(ordinal, 0);
        }
    }

    fn hear(&mut self, reply: Reply) {
        if let Reply::Applied { first, outcomes, .. } = &reply {
            self.next_command = self.next_command.max(first + outcomes.len() as u64);
        }
        self.replies.iter_mut().for_each(|it| it.push(reply.clone()));
    }

    fn send(&mut self, from: usize, to: usize, message: PeerMessage) {
        let bytes = minicbor::to_vec(&message).unwrap();
        (self.now, to, &bytes).hash(&mut self.hasher);
        let is_later = matches!(&*message.body, Body::Piece(it) if it.cursor != Default::default());
        self.counts.later_pieces += u64::from(is_later);
        if self.cuts.contains(&(from, to)) {
            return;
        }
        if self.filter.as_ref().is_some_and(|holds| holds(from, to, &message)) {
            return self.held.push((to, bytes));
        }
        let is_rough = self.is_rough && self.one_in(30);
        for _ in 0..if is_rough { self.random.random_range(0..3) } else { 1 } {
            let delay = self.random.random_range(1..if is_rough { 400 } else { 3 });
            let sent_at = self.slow_links.get_mut(&to).map_or(self.now, |(rate, free_at)| {
                *free_at = (*free_at).max(self.now * 1000) + bytes.len() as u64 * 1000 / *rate;
                *free_at / 1000
            });
            let arrivals = self.network.entry(sent_at + self.latencies[to] + delay).or_default();
            arrivals.push((to, bytes.clone()));
        }
    }
}

/// What a gateway sends again and again, so that the table changes and grows.
fn calls(table: TableId, first: u64, opens: u64) -> impl Iterator<Item = Call> {
    let open = |number: u64| {
        let (slot, id) = (Slot(number as u32), Id::new(Tenant([0; 16]), &number.to_string()));
        Command::Open(Open { slot, id, body: None, tokens_max: 1, is_new: false })
    };
    calls_with(table, first, (first + 1..=first + opens).map(open).collect())
}

/// A renewal with that number, and then those commands.
fn calls_with(
    table: TableId,
    first: u64,
    mut commands: Vec<Command>,
) -> impl Iterator<Item = Call> {
    let lease = GATEWAY.1;
    let lessee = Lessee { name: "gateway".into(), address: "gateway:1".into(), seat: None };
    commands.insert(0, Command::Renew(Vec::new(), None));
    let proposals = [
        Proposal::Order(0, Order::Confirm { none_lost: true }),
        Proposal::Acquire { lease, lessee },
        Proposal::Batch(Batch { lease, acknowledged: first, first, commands, sent_at: None }),
    ];
    let proposals = proposals.into_iter().skip(if first == 0 { 0 } else { 2 });
    [Call::Hello(lease)].into_iter().chain(proposals.map(move |it| Call::Propose(table, it)))
}

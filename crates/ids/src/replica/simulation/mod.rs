//! Replicas alone, on a simulated clock and network, with faults that a seed chooses.
//!
//! `REPLICA_SEEDS=0..10000 cargo test -p baton-ids simulation` runs other seeds than the usual few.

mod lasting;
mod snapshot;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::panic::catch_unwind;
use std::time::Duration;

use baton_protocol::table::{Batch, Call, Command, Id, LeaseId, Lessee, Order, Proposal};
use baton_protocol::table::{Reply, Status, TableId};
use baton_protocol::{CallerId, Tenant};
use raft::prelude::Entry;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::snapshot::Input;
use super::member::Member;
use super::{Action, Body, PeerMessage, Replica, Settings};

/// Times are in milliseconds. Faults end, and then even a table that was stuck must be replaced.
const FAULTS_END_AT: u64 = 12_000;
const RECOVERY_MAX: u64 = 13_000;

const GATEWAY: (CallerId, LeaseId) = (CallerId(0), LeaseId::new(1));

#[derive(Clone, Copy, PartialEq)]
enum Kills {
    /// Only while a majority would still be ready. The first table that is ready must then last.
    OfMinority,
    Any,
}

/// What an operator chooses, and the load.
#[derive(Clone, Copy, Debug)]
struct Conditions {
    election_timeout: u64,
    lease: u64,
    log_bytes_per_record: usize,
    opens_per_call: u64,
}

impl Default for Conditions {
    fn default() -> Self {
        Self { election_timeout: 50, lease: 600_000, log_bytes_per_record: 0, opens_per_call: 3 }
    }
}

struct Process {
    replica: Replica,
    /// What it was started with, and all that it has been given since.
    start: (Settings, u64),
    inputs: Vec<Input>,
    is_restored: bool,
    /// It is paused, or not yet started, until then.
    runs_at: u64,
    inbox: Vec<PeerMessage>,
    /// The last entry that the judge has seen it commit, and append as a leader.
    seen: (u64, u64),
}

/// What happened in a run, and a hash of everything that was sent.
#[derive(Debug, Default, PartialEq)]
struct Counts {
    tables: usize,
    restarts_in_joint: usize,
    given_up: usize,
    later_pieces: usize,
    copies_by_members: usize,
    hash: u64,
}

struct World {
    random: SmallRng,
    now: u64,
    kills: Kills,
    is_sabotaged: bool,
    conditions: Conditions,
    processes: Vec<Process>,
    /// Messages from the first ordinal to the second are lost.
    cuts: Vec<(usize, usize)>,
    /// What every message to each ordinal takes, beyond its own delay.
    latencies: [u64; 5],
    /// For the ordinals behind a slow link: its bytes a millisecond, and the microsecond when it is free.
    slow_links: BTreeMap<usize, (u64, u64)>,
    /// By the time of arrival.
    network: BTreeMap<u64, Vec<(usize, Vec<u8>)>>,
    /// The number of the gateway's next command in each table.
    next_commands: BTreeMap<TableId, u64>,
    judge: Judge,
    counts: Counts,
    hasher: DefaultHasher,
}

#[derive(Default)]
struct Judge {
    tables: BTreeMap<TableId, History>,
}

#[derive(Default)]
struct History {
    /// By index and term.
    proposed_at: BTreeMap<(u64, u64), u64>,
    committed: BTreeMap<u64, Entry>,
    /// The table as it was after some of the entries.
    states: BTreeMap<u64, Status>,
    first_proposal_at: Option<u64>,
    first_commit_at: Option<u64>,
    /// When the last entry that has been committed was proposed.
    last_proposal_at: u64,
}

impl Judge {
    fn watch(&mut self, now: u64, member: &Member, (committed, appended): &mut (u64, u64)) {
        let (history, log) =
            (self.tables.entry(member.table.id()).or_default(), member.consensus.log());
        *appended = (*appended).max(member.consensus.first_index() - 1);
        while let Some(entry) = log.get(*appended + 1) {
            history.proposed_at.entry((entry.index, entry.term)).or_insert(now);
            history.first_proposal_at.get_or_insert(now);
            *appended += 1;
        }
        *appended = member.consensus.committed();
        for entry in (*committed + 1..=member.consensus.committed()).filter_map(|it| log.get(it)) {
            let first = history.committed.entry(entry.index).or_insert_with(|| entry.clone());
            assert!(first == entry, "a committed entry changed");
            history.first_commit_at.get_or_insert(now);
            history.last_proposal_at =
                history.last_proposal_at.max(history.proposed_at[&(entry.index, entry.term)]);
        }
        if std::mem::replace(committed, member.consensus.committed()) != *committed {
            let status = member.table.status();
            let table_time = status.leases.first().map(|it| it.renewed_at + it.silent_for);
            let age = history.first_proposal_at.map(|it| Duration::from_millis(now - it));
            assert!(table_time <= age, "table time ran fast");
            let first = history.states.entry(member.applied()).or_insert_with(|| status.clone());
            assert!(*first == status, "two replicas' tables differ");
        }
    }

    /// How many tables have committed anything.
    fn finish(&self) -> usize {
        let spans =
            self.tables.values().filter_map(|it| Some((it.first_commit_at?, it.last_proposal_at)));
        let spans = Vec::from_iter(spans);
        for (index, one) in spans.iter().enumerate() {
            let overlaps = |other: &(u64, u64)| one.1 > other.0 && other.1 > one.0;
            assert!(!spans[..index].iter().any(overlaps), "two tables committed at once");
        }
        spans.len()
    }
}

impl World {
    fn new(seed: u64, kills: Kills, is_sabotaged: bool) -> Self {
        Self::under(Conditions::default(), seed, kills, is_sabotaged)
    }

    fn under(conditions: Conditions, seed: u64, kills: Kills, is_sabotaged: bool) -> Self {
        let mut world = Self {
            random: SmallRng::seed_from_u64(seed),
            now: 0,
            kills,
            is_sabotaged,
            conditions,
            processes: Vec::new(),
            cuts: Vec::new(),
            latencies: [0; 5],
            slow_links: BTreeMap::new(),
            network: BTreeMap::new(),
            next_commands: BTreeMap::new(),
            judge: Judge::default(),
            counts: Counts::default(),
            hasher: DefaultHasher::new(),
        };
        let replicas = [3, 5][seed as usize % 2];
        world.processes = (0..replicas).map(|it| world.process(it, replicas, 100)).collect();
        world
    }

    fn process(&mut self, ordinal: usize, replicas: usize, delay_max: u64) -> Process {
        // With a short log, a replica that is paused or cut off soon needs a copy.
        let log_bytes_max = [16 << 10, 1 << 20][self.random.random_range(0..2)];
        let settings = Settings {
            log_bytes_max,
            log_bytes_per_record: self.conditions.log_bytes_per_record,
            election_timeout: Duration::from_millis(self.conditions.election_timeout),
            lease: Duration::from_millis(self.conditions.lease),
            ..Settings::new(ordinal, replicas)
        };
        let mut process = Process::new((settings, self.random.random()));
        if self.is_sabotaged {
            process.replica.vote_before_catching_up();
        }
        process.runs_at = self.now + self.random.random_range(0..=delay_max);
        process
    }

    fn restart(&mut self, ordinal: usize, delay_max: u64) {
        self.processes[ordinal] = self.process(ordinal, self.processes.len(), delay_max);
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }

    /// The table in which every replica is ready.
    fn ready_table(&self) -> Option<TableId> {
        let table = self.processes[0].replica.table_id();
        let is_ready =
            |it: &Process| it.replica.readiness().is_ok() && it.replica.table_id() == table;
        table.filter(|_| self.processes.iter().all(is_ready))
    }

    fn inject_faults(&mut self, kill_every: u32) {
        let replicas = self.processes.len();
        if self.one_in(400) {
            let sides: Vec<bool> = (0..replicas).map(|_| self.random.random()).collect();
            let pairs = (0..replicas).flat_map(|from| (0..replicas).map(move |to| (from, to)));
            self.cuts = match self.random.random_range(0..6) {
                0 => pairs.filter(|&(from, to)| sides[from] != sides[to]).collect(),
                1 => pairs.filter(|&(from, to)| sides[from] && !sides[to]).collect(),
                2 => pairs.filter(|_| self.random.random_ratio(1, 4)).collect(),
                _ => Vec::new(),
            };
        }
        let leader = self.processes.iter().position(|it| it.replica.is_leader());
        let any = self.random.random_range(0..replicas);
        let victim = leader.filter(|_| self.random.random_ratio(1, 3)).unwrap_or(any);
        if self.one_in(700) {
            let pause_max = [200, 2_000][self.random.random_range(0..2)];
            let until = self.now + self.random.random_range(0..pause_max);
            self.processes[victim].runs_at = until.min(FAULTS_END_AT);
        }
        let mut members = self.processes.iter().filter_map(|it| it.replica.state.member());
        let is_joint = members.any(|it| !it.members().voters_outgoing.is_empty());
        let others = self.processes.iter().enumerate().filter(|(ordinal, _)| *ordinal != victim);
        let ready =
            others.filter(|(_, it)| !it.is_restored && it.replica.readiness().is_ok()).count();
        let may_kill = self.kills == Kills::Any || ready > replicas / 2;
        if may_kill && self.one_in(if is_joint { kill_every / 20 } else { kill_every }) {
            self.counts.restarts_in_joint += usize::from(is_joint);
            match self.random.random_range(0..4) {
                0 => self.processes[victim].replica.drain(),
                1 => self.restart(victim, 500),
                _ => self.restart(victim, 0),
            }
        }
    }

    fn step(&mut self) {
        self.now += 1;
        for (to, bytes) in self.network.remove(&self.now).unwrap_or_default() {
            self.processes[to].inbox.push(minicbor::decode(&bytes).unwrap());
        }
        for ordinal in 0..self.processes.len() {
            let now = Duration::from_millis(self.now);
            let is_called = self.one_in(30);
            let Process { replica, runs_at, inbox, inputs, .. } = &mut self.processes[ordinal];
            if self.now < *runs_at || (inbox.is_empty() && !is_called && now < replica.wake_at()) {
                continue;
            }
            let was_behind = replica.state.member().map(|it| it.consensus.first_index());
            let has_piece = inbox.iter().any(|it| matches!(*it.body, Body::Piece(_)));
            let mut input = Input { now, messages: inbox.clone(), calls: Vec::new() };
            inbox.drain(..).for_each(|message| replica.handle_peer(now, message));
            let first_index = replica.state.member().map(|it| it.consensus.first_index());
            self.counts.copies_by_members +=
                usize::from(has_piece && was_behind.is_some() && first_index > was_behind);
            if is_called && let Some(table) = replica.table_id() {
                let next = *self.next_commands.entry(table).or_default();
                input.calls.extend(calls(table, next, self.conditions.opens_per_call));
                input.calls.iter().for_each(|call| replica.handle_call(GATEWAY.0, call.clone()));
            }
            inputs.push(input);
            for action in replica.poll_actions(now) {
                self.act(ordinal, action);
            }
            let Process { replica, seen, .. } = &mut self.processes[ordinal];
            if let Some(member) = replica.state.member() {
                self.judge.watch(self.now, member, seen);
            }
            if replica.loss().is_some() || replica.has_left() {
                self.counts.given_up += usize::from(replica.loss().is_some());
                self.restart(ordinal, 0);
            }
        }
    }

    fn act(&mut self, from: usize, action: Action) {
        match action {
            Action::Reply(_, Reply::Applied { table, first, outcomes }) => {
                let next = self.next_commands.entry(table).or_default();
                *next = (*next).max(first + outcomes.len() as u64);
            }
            Action::Reply(..) => {}
            Action::Send(to, message) => {
                let bytes = minicbor::to_vec(&message).unwrap();
                (self.now, to, &bytes).hash(&mut self.hasher);
                let is_later =
                    matches!(&*message.body, Body::Piece(it) if it.cursor != Default::default());
                self.counts.later_pieces += usize::from(is_later);
                let is_rough = self.now < FAULTS_END_AT && self.one_in(30);
                let copies = if is_rough { self.random.random_range(0..3) } else { 1 };
                for _ in 0..copies * usize::from(!self.cuts.contains(&(from, to))) {
                    let delay = self.random.random_range(1..if is_rough { 400 } else { 3 });
                    let sent_at =
                        self.slow_links.get_mut(&to).map_or(self.now, |(rate, free_at)| {
                            *free_at =
                                (*free_at).max(self.now * 1000) + bytes.len() as u64 * 1000 / *rate;
                            *free_at / 1000
                        });
                    self.network
                        .entry(sent_at + self.latencies[to] + delay)
                        .or_default()
                        .push((to, bytes.clone()));
                }
            }
        }
    }

    /// Runs until every replica is ready in one table, and has been for a second.
    fn recover(&mut self) -> TableId {
        let (limit, mut since) = (self.now + RECOVERY_MAX, (None, self.now));
        while self.now < limit {
            self.step();
            match self.ready_table() {
                table if table != since.0 => since = (table, self.now),
                Some(table) if self.now > since.1 + 1_100 => return table,
                _ => {}
            }
        }
        for Process { replica, .. } in &self.processes {
            let (id, members) = (replica.id.0, replica.state.member().map(Member::members));
            let state = (replica.standing(), replica.log_ends(), replica.readiness());
            println!("{id}: {state:?}, {members:?}");
        }
        panic!(
            "the replicas did not recover, with {:?} and {:?}",
            self.conditions, self.slow_links
        );
    }
}

/// What a gateway sends again and again, so that the table changes and grows.
fn calls(table: TableId, first: u64, opens: u64) -> impl Iterator<Item = Call> {
    let lease = GATEWAY.1;
    let lessee = Lessee { name: "gateway".into(), address: "gateway:1".into(), seat: None };
    let open = |number: u64| {
        Command::Open(Id::new(Tenant([0; 16]), &number.to_string()), None, None, None)
    };
    let commands = [Command::Renew(0, None, None, None)]
        .into_iter()
        .chain((first + 1..=first + opens).map(open))
        .collect();
    let proposals = [
        Proposal::Order(0, Order::Confirm { none_lost: true }),
        Proposal::Acquire { lease, lessee, tables_joined: 0, asked_at: None },
        Proposal::Batch(Batch { lease, acknowledged: first, first, commands, sent_at: None }),
    ];
    let proposals = proposals.into_iter().skip(if first == 0 { 0 } else { 2 });
    [Call::Hello(lease)].into_iter().chain(proposals.map(move |it| Call::Propose(table, it)))
}

fn simulate(seed: u64, kills: Kills, is_sabotaged: bool) -> Counts {
    let mut world = World::new(seed, kills, is_sabotaged);
    let lasting = (kills == Kills::OfMinority).then(|| world.recover());
    let kill_every = [150, 500, 1_500][world.random.random_range(0..3)];
    while world.now < FAULTS_END_AT {
        world.inject_faults(kill_every);
        world.step();
    }
    world.cuts.clear();
    let table = world.recover();
    assert!(lasting.is_none_or(|it| it == table), "a table was lost with only a minority");
    Counts { tables: world.judge.finish(), hash: world.hasher.finish(), ..world.counts }
}

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("REPLICA_SEEDS") else { return 0..40 };
    let (start, end) = text.split_once("..").expect("REPLICA_SEEDS is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

/// Runs every seed, and returns the sum of what `count` takes from each.
fn sum<const N: usize>(kills: Kills, count: fn(&Counts) -> [usize; N]) -> [usize; N] {
    let (mut sums, mut failures) = ([0; N], Vec::new());
    for seed in seeds() {
        match catch_unwind(|| simulate(seed, kills, false)) {
            Ok(counts) => sums.iter_mut().zip(count(&counts)).for_each(|(sum, it)| *sum += it),
            Err(_) => failures.push(seed),
        }
    }
    assert!(failures.is_empty(), "these seeds failed: {failures:?}");
    sums
}

#[test]
fn no_commit_is_undone_and_a_new_table_follows_a_lost_majority() {
    let [tables, in_joint, given_up] =
        sum(Kills::Any, |it| [it.tables, it.restarts_in_joint, it.given_up]);
    println!("{tables} tables, {in_joint} restarts in joint consensus, {given_up} given up");
    assert!(tables > seeds().count() && in_joint > 0 && given_up > 0);
}

#[test]
fn a_table_outlasts_any_losses_of_a_minority() {
    let [in_joint, pieces, copies] =
        sum(Kills::OfMinority, |it| [it.restarts_in_joint, it.later_pieces, it.copies_by_members]);
    println!(
        "{in_joint} restarts in joint consensus, {pieces} later pieces, {copies} copies by members"
    );
    assert!(in_joint > 0 && pieces > 0 && copies > 0);
}

/// In these, a dead voter's late hello and late acknowledgement once made it a voter again.
#[test]
fn the_seeds_in_which_late_messages_displaced_a_successor_pass() {
    for seed in [1103, 1464, 3212, 4696] {
        simulate(seed, Kills::OfMinority, false);
    }
}

#[test]
fn late_messages_of_a_dead_process_do_not_displace_its_successor() {
    let mut world = World::new(0, Kills::OfMinority, false);
    world.now = FAULTS_END_AT;
    world.recover();
    let (dead, mut late) = (world.processes[2].replica.id, Vec::new());
    for _ in 0..100 {
        world.step();
        let sent = world.network.values().flatten();
        let is_its =
            |it: &&(_, Vec<u8>)| minicbor::decode::<PeerMessage>(&it.1).unwrap().from == dead;
        late.extend(sent.filter(is_its).cloned());
    }
    world.restart(2, 0);
    (0..200).for_each(|_| world.step());
    for _ in 0..200 {
        assert_eq!(world.processes[2].replica.readiness(), Ok(()));
        world.network.entry(world.now + 1).or_default().extend(late.clone());
        world.step();
    }
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(simulate(7, Kills::Any, false), simulate(7, Kills::Any, false));
}

#[test]
fn a_vote_before_catching_up_is_caught() {
    let is_caught = |seed| {
        let Err(panic) = catch_unwind(|| simulate(seed, Kills::Any, true)) else { return false };
        panic.downcast_ref() == Some(&"a committed entry changed")
    };
    assert!((0..1_000).any(is_caught));
}

#[test]
fn replicas_that_are_all_cut_off_for_a_minute_keep_their_table() {
    let mut world = World::new(1, Kills::OfMinority, false);
    let table = world.recover();
    // The first hears all the others, but nobody hears it.
    world.cuts = (0..5).flat_map(|from| (1..5).map(move |to| (from, to))).collect();
    (0..60_000).for_each(|_| world.step());
    world.cuts.clear();
    assert_eq!((world.recover(), world.counts.given_up), (table, 0));
}

#[test]
fn links_that_are_slower_than_the_election_timeout_do_not_cost_the_table() {
    for (seed, latency) in [(0, 40), (1, 40), (2, 250), (3, 250)] {
        let mut world = World::new(seed, Kills::OfMinority, false);
        world.now = FAULTS_END_AT;
        let table = world.recover();
        world.latencies = [latency; 5];
        (0..15_000).for_each(|_| world.step());
        assert_eq!(world.counts.given_up, 0, "at {latency} ms");
        assert_eq!(world.recover(), table);
    }
}

#[test]
fn a_leader_that_hears_its_followers_ever_later_is_replaced() {
    let mut world = World::new(1, Kills::OfMinority, false);
    world.now = FAULTS_END_AT;
    world.recover();
    let leader = |world: &World| world.processes.iter().position(|it| it.replica.is_leader());
    let slow = leader(&world).unwrap();
    for step in 0..5000 {
        world.latencies[slow] = (step / 25).min(130);
        world.step();
    }
    assert!(leader(&world).is_some_and(|it| it != slow));
}

/// A zone with two replicas is down, and a third restarts. The survivors give up one after the other.
#[test]
fn a_table_that_stands_still_with_a_majority_in_touch_is_given_up() {
    let mut world = World::new(1, Kills::Any, false);
    let table = world.recover();
    world.restart(2, 0);
    world.processes[3..].iter_mut().for_each(|process| process.runs_at = u64::MAX);
    (0..1_000).for_each(|_| world.step());
    world.processes[1].runs_at = world.now + 200;
    (1_000..RECOVERY_MAX).for_each(|_| world.step());
    for Process { replica, .. } in &world.processes[..3] {
        assert!(replica.readiness().is_ok() && replica.table_id() != Some(table));
    }
}

#[test]
fn a_table_that_three_of_five_founded_needs_all_three() {
    let mut world = World::new(1, Kills::Any, false);
    world.processes[3..].iter_mut().for_each(|process| process.runs_at = u64::MAX);
    let run = |world: &mut World| {
        (0..2_000).for_each(|_| world.step());
        world.processes[0].replica.readiness().is_ok()
    };
    assert!(run(&mut world));
    // It could come back empty, and found another table with the two that were absent.
    world.processes[2].runs_at = u64::MAX;
    assert!(!run(&mut world));
}

#[test]
fn a_majority_founds_a_table_though_its_lowest_defers_to_one_that_cannot() {
    let mut world = World::new(1, Kills::Any, false);
    world.cuts = (2..5).flat_map(|other| [(0, other), (other, 0)]).collect();
    (0..2_000).for_each(|_| world.step());
    assert!(world.processes[1..].iter().all(|it| it.replica.readiness().is_ok()));
}

//! A table lasts while a majority has it: with any settings, slow copies and old states.

use std::panic::catch_unwind;

use baton_protocol::table::TableId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Conditions, FAULTS_END_AT, Kills, World, seeds};
use crate::replica::Settings;

const THREE: u64 = 0;
const FIVE: u64 = 1;

impl Conditions {
    fn as_shipped(election_timeout: u64) -> Self {
        let Settings { log_bytes_per_record, .. } = Settings::new(0, 1);
        Self { election_timeout, log_bytes_per_record, ..Self::default() }
    }
}

impl World {
    /// Replicas that are all ready, on a network that loses nothing.
    fn calm(seed: u64, election_timeout: u64) -> (Self, TableId) {
        let conditions = Conditions::as_shipped(election_timeout);
        let mut world = Self::under(conditions, seed, Kills::OfMinority, false);
        world.now = FAULTS_END_AT;
        let table = world.recover();
        (world, table)
    }

    fn run(&mut self, time: u64) {
        (0..time).for_each(|_| self.step());
    }

    #[track_caller]
    fn run_until(&mut self, limit: u64, is_done: impl Fn(&Self) -> bool) {
        let is_in_time = (0..limit).any(|_| {
            self.step();
            is_done(self)
        });
        assert!(is_in_time, "not within {limit} ms, with {:?}", self.conditions);
    }

    fn fill(&mut self, records: u64) {
        let usual = std::mem::replace(&mut self.conditions.opens_per_call, 500);
        self.run_until(10_000, |it| it.next_commands.values().any(|&next| next > records));
        self.conditions.opens_per_call = usual;
        self.recover();
    }

    fn leader(&self) -> usize {
        self.processes.iter().position(|it| it.replica.is_leader()).unwrap()
    }

    fn is_ready(&self, ordinal: usize) -> bool {
        self.processes[ordinal].replica.readiness().is_ok()
    }

    fn isolate(&mut self, ordinal: usize) {
        self.cuts.extend((0..5).flat_map(|other| [(ordinal, other), (other, ordinal)]));
    }

    /// Runs until an entry that has yet to be written is committed.
    #[track_caller]
    fn commit_within(&mut self, limit: u64) {
        let ends =
            |it: &Self| Vec::from_iter(it.processes.iter().flat_map(|it| it.replica.log_ends()));
        let (last, _) = ends(self).into_iter().max().unwrap();
        self.run_until(limit, |it| ends(it).iter().any(|&(_, committed)| committed > last));
    }

    /// Restarts the last replica behind a link of so many bytes a millisecond.
    fn begin_slow_copy(&mut self, rate: u64) -> usize {
        let taker = self.processes.len() - 1;
        self.fill(20_000);
        self.slow_links.insert(taker, (rate, 0));
        self.restart(taker, 0);
        taker
    }
}

/// Either end of the range, or a time between them.
fn draw(random: &mut SmallRng, least: u64, most: u64) -> u64 {
    let between = least as f64 * (most as f64 / least as f64).powf(random.random());
    [least, most, between as u64, between as u64][random.random_range(0..4)]
}

/// Says whether an old state was restored.
fn simulate(seed: u64, kills: Kills) -> bool {
    let random = &mut SmallRng::seed_from_u64(!seed);
    let (election_timeout, lease) = (draw(random, 25, 1_000), draw(random, 5_000, 86_400_000));
    let conditions = Conditions { lease, ..Conditions::as_shipped(election_timeout) };
    let mut world = World::under(conditions, seed, kills, false);
    world.fill(draw(random, 500, 5_000));
    let (table, replicas) = (world.ready_table(), world.processes.len());
    let restored = random.random_range(0..replicas);
    let mut snapshot = Some(world.processes[restored].snapshot());
    world.run(1_000);
    world.slow_links.insert(random.random_range(0..replicas), (draw(random, 200, 10_000), 0));
    while world.now < FAULTS_END_AT {
        world.inject_faults(700);
        let ready = (0..replicas).filter(|&it| it != restored && world.is_ready(it)).count();
        if let Some(old) = snapshot.take_if(|_| ready > replicas / 2 && world.one_in(1_500)) {
            world.processes[restored] = old;
        }
        world.step();
    }
    world.cuts.clear();
    let last = world.recover();
    assert!(kills == Kills::Any || table == Some(last), "a table was lost with only a minority");
    world.judge.finish();
    snapshot.is_none()
}

#[test]
fn any_settings_slow_copies_and_old_states_lose_no_commit_and_no_table_that_a_majority_has() {
    let runs = seeds().flat_map(|seed| [(seed, Kills::OfMinority), (seed, Kills::Any)]);
    let runs = Vec::from_iter(runs.map(|(seed, it)| (seed, catch_unwind(|| simulate(seed, it)))));
    let failures = Vec::from_iter(runs.iter().filter(|it| it.1.is_err()).map(|it| it.0));
    assert!(failures.is_empty(), "these seeds failed: {failures:?}");
    assert!(runs.iter().any(|(_, was_restored)| matches!(was_restored, Ok(true))));
}

/// A gateway with the shortest lease exits after 4 s with no commit.
#[test]
fn one_round_of_elections_replaces_a_leader_whichever_followers_have_its_last_entries() {
    for timeout in [25, 50, 300, 1_000] {
        for (seed, ahead) in [(THREE, 1), (THREE, 2), (FIVE, 2), (FIVE, 4)] {
            let (mut world, _) = World::calm(seed, timeout);
            let (leader, replicas) = (world.leader(), world.processes.len());
            let place = |it| (leader + it) % replicas;
            world.cuts =
                (1..replicas).filter(|&it| it != ahead).map(|it| (leader, place(it))).collect();
            world.run(timeout / 2);
            (0..replicas / 2).for_each(|it| world.processes[place(it)].runs_at = u64::MAX);
            world.commit_within(2 * timeout + 100);
        }
    }
}

#[test]
fn a_donor_that_alone_has_the_last_entries_takes_the_lead() {
    for timeout in [50, 1_000] {
        let (mut world, _) = World::calm(FIVE, timeout);
        world.begin_slow_copy(400);
        world.conditions.opens_per_call = 0;
        world.run(1_500);
        let (leader, donor) = (world.leader(), (0..4).find(|&it| !world.is_ready(it)).unwrap());
        world.cuts = (0..4).filter(|&it| it != donor).map(|it| (leader, it)).collect();
        world.run(40);
        world.processes[leader].runs_at = u64::MAX;
        world.commit_within(3 * timeout);
    }
}

#[test]
fn voters_that_can_elect_nobody_for_a_minute_keep_their_table() {
    let (mut world, table) = World::calm(FIVE, 50);
    // Only the last reaches a majority, and its log is the shortest.
    world.isolate(4);
    world.run(500);
    world.cuts = (0..4).flat_map(|from| (0..5).map(move |to| (from, to))).collect();
    world.run(500);
    world.cuts.retain(|&(_, to)| to != 4);
    world.run(60_000);
    world.cuts.clear();
    assert_eq!((world.recover(), world.counts.given_up), (table, 0));
}

#[test]
fn voters_that_hear_of_each_other_only_through_a_new_replica_keep_their_table() {
    let (mut world, table) = World::calm(THREE, 50);
    world.cuts = vec![(0, 1), (1, 0)];
    world.restart(2, 0);
    world.run(30_000);
    world.cuts.clear();
    assert_eq!((world.recover(), world.counts.given_up), (table, 0));
}

/// The table has about 1.3 MB. Meanwhile the log outgrows what is kept for an empty table.
#[test]
fn a_copy_ends_on_a_slow_link() {
    for seed in 0..6 {
        for (rate, limit) in [(375, 8_000), (60, 60_000)] {
            let (mut world, _) = World::calm(seed, 50);
            let taker = world.begin_slow_copy(rate);
            world.run_until(limit, |it| it.is_ready(taker));
        }
    }
}

#[test]
fn a_copy_goes_on_after_each_stall() {
    let (mut world, _) = World::calm(THREE, 50);
    let taker = world.begin_slow_copy(500);
    for _ in 0..8 {
        world.isolate(taker);
        world.run(2_000);
        world.cuts.clear();
        world.run(1_500);
    }
    assert!(world.is_ready(taker));
}

#[test]
fn a_replica_with_an_old_state_does_not_vote_for_one_that_lacks_a_commit() {
    let (mut world, table) = World::calm(THREE, 50);
    let leader = world.leader();
    let [restored, behind] = [1, 2].map(|it| (leader + it) % 3);
    let snapshot = world.processes[restored].snapshot();
    world.cuts = vec![(leader, behind)];
    world.run(1_000);
    world.isolate(leader);
    world.network.clear();
    world.processes[restored] = snapshot;
    world.run(3_000);
    world.cuts.clear();
    assert_eq!(world.recover(), table);
}

#[test]
fn a_leader_or_a_follower_with_a_state_of_any_age_catches_up() {
    for (place, age) in [0, 1].into_iter().flat_map(|it| [30, 100, 5_000].map(|age| (it, age))) {
        let (mut world, table) = World::calm(THREE, 50);
        let restored = (world.leader() + place) % 3;
        let snapshot = world.processes[restored].snapshot();
        world.run(age);
        world.processes[restored] = snapshot;
        assert_eq!(world.recover(), table);
    }
}

mod known_issues {
    #[test]
    #[should_panic(expected = "a committed entry changed")]
    fn an_old_state_gets_no_vote_from_a_replica_that_never_met_the_later_one() {
        let (mut world, _) = super::World::calm(super::THREE, 50);
        let leader = world.leader();
        let [restored, behind] = [1, 2].map(|it| (leader + it) % 3);
        world.isolate(behind);
        let snapshot = world.processes[restored].snapshot();
        world.run(1_000);
        world.cuts.clear();
        world.isolate(leader);
        world.network.clear();
        world.processes[restored] = snapshot;
        world.run(3_000);
    }
}

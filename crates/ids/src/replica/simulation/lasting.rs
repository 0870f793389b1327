//! A table goes on while a majority has it: with any timeouts, bad links and slow copies.

use super::{Conditions, NEVER, World};

impl World {
    /// Empties the last replica's disk, and puts it behind a link of so many bytes a millisecond.
    fn begin_slow_copy(&mut self, rate: u64) -> usize {
        let taker = self.machines.len() - 1;
        self.fill(20_000);
        self.slow_links.insert(taker, (rate, 0));
        self.forget(taker, 0).wipe();
        taker
    }
}

/// A gateway with the shortest lease exits after 4 s with no commit.
#[test]
fn one_round_of_elections_replaces_a_leader_whichever_followers_have_its_last_entries() {
    for timeout in [25, 50, 300, 1_000] {
        for (replicas, ahead) in [(3, 1), (3, 2), (5, 2), (5, 4)] {
            let mut world = World::new(Conditions::of(replicas).with_timeout(timeout), 0);
            world.recover();
            let places = world.leader_first::<5>();
            let behind = (1..replicas).filter(|&it| it != ahead);
            world.cuts = behind.map(|it| (places[0], places[it])).collect();
            world.run(timeout / 2);
            (0..replicas / 2).for_each(|it| world.machines[places[it]].runs_at = NEVER);
            assert!(world.commits_within(2 * timeout + 100), "{timeout} ms, {replicas}, {ahead}");
        }
    }
}

#[test]
fn a_donor_that_alone_has_the_last_entries_takes_the_lead() {
    for timeout in [50, 1_000] {
        let mut world = World::new(Conditions::of(5).with_timeout(timeout), 0);
        world.begin_slow_copy(400);
        world.conditions.opens_per_call = 0;
        world.run(1_500);
        let ([leader], donor) =
            (world.leader_first(), world.replica(4).taking.copying().map(|it| it.donor));
        world.cuts = (0..4).filter(|&it| it != donor.unwrap()).map(|it| (leader, it)).collect();
        world.run(40);
        world.machines[leader].runs_at = NEVER;
        assert!(world.commits_within(3 * timeout));
    }
}

#[test]
fn replicas_that_are_all_cut_off_for_a_minute_keep_their_table() {
    let mut world = World::of(5);
    // The first hears all the others, but nobody hears it.
    world.cuts = (0..5).flat_map(|from| (1..5).map(move |to| (from, to))).collect();
    world.run(60_000);
    world.cuts.clear();
    assert!(world.commits_within(500));
}

#[test]
fn voters_that_can_elect_nobody_for_a_minute_keep_their_table() {
    let mut world = World::of(5);
    // Only the last reaches a majority, and its log is the shortest.
    world.isolate(4);
    world.run(500);
    world.cuts = (0..4).flat_map(|from| (0..5).map(move |to| (from, to))).collect();
    world.run(500);
    world.cuts.retain(|&(_, to)| to != 4);
    world.run(60_000);
    world.cuts.clear();
    world.recover();
}

#[test]
fn a_table_serves_though_its_voters_reach_each_other_only_through_a_new_replica() {
    let mut world = World::of(3);
    world.cuts = vec![(0, 1), (1, 0)];
    world.forget(2, 0).wipe();
    world.run(100);
    assert!(world.commits_within(2_000));
    world.cuts.clear();
    world.recover();
}

#[test]
fn links_that_are_slower_than_the_election_timeout_do_not_cost_the_table() {
    for (replicas, latency) in [(3, 40), (5, 40), (3, 250), (5, 250)] {
        let mut world = World::of(replicas);
        world.latencies = [latency; 5];
        world.run(15_000);
        world.recover();
    }
}

#[test]
fn a_leader_that_hears_its_followers_ever_later_is_replaced() {
    let mut world = World::of(5);
    let [slow] = world.leader_first();
    for step in 0..5000 {
        world.latencies[slow] = (step / 25).min(130);
        world.step();
    }
    assert!(world.leader().is_some_and(|it| it != slow));
}

/// The table has about 1.3 MB. Meanwhile the log outgrows what is kept for an empty table.
#[test]
fn a_copy_ends_on_a_slow_link() {
    for seed in 0..6 {
        for (rate, limit) in [(375, 8_000), (60, 60_000)] {
            let mut world = World::new(Conditions::of([3, 5][seed as usize % 2]), seed);
            let taker = world.begin_slow_copy(rate);
            world.run_until(limit, |it| it.is_ready(taker));
        }
    }
}

#[test]
fn a_donor_that_compacts_its_own_log_writes_little_of_it_again() {
    let mut conditions = Conditions::of(3);
    conditions.settings.compact_after_bytes = 4 << 10;
    conditions.settings.purge_within = std::time::Duration::from_secs(2);
    let mut world = World::new(conditions, 0);
    let taker = world.begin_slow_copy(60);
    for _ in 0..8_000 {
        world.step();
        for replica in world.running() {
            let own =
                replica.taking.copy.as_ref().filter(|it| it.donor == replica.settings.ordinal);
            let lag =
                own.zip(replica.log_ends()).map_or(0, |(it, ends)| ends.1 - it.position.index);
            assert!(lag < 100, "it is to write {lag} entries again");
        }
    }
    assert!(!world.is_ready(taker));
}

#[test]
fn a_donor_applies_each_entry_while_it_gives_a_copy() {
    let mut world = World::of(3);
    let taker = world.begin_slow_copy(60);
    for _ in 0..5_000 {
        world.step();
        for member in world.running().flat_map(|it| &it.member) {
            assert_eq!(member.applied(), member.consensus.committed());
        }
    }
    assert!(world.replica(taker).taking.copying().is_some());
}

#[test]
fn a_copy_goes_on_after_each_stall() {
    let mut world = World::of(3);
    let taker = world.begin_slow_copy(500);
    for _ in 0..8 {
        world.isolate(taker);
        world.run(2_000);
        world.cuts.clear();
        world.run(1_500);
    }
    assert!(world.is_ready(taker));
}

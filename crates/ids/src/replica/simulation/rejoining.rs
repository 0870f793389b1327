//! Who waits for whom after a start, and what an operator can do about it.

use baton_protocol::table::{Shard, TableId};

use super::judge::Judge;
use super::{Conditions, NEVER, TABLE, World, ms};
use crate::disk::Refusal;
use crate::replica::Settings;
use crate::table::RULES;

impl World {
    #[track_caller]
    fn assert_waits(&mut self, ordinal: usize, words: &str) {
        assert!(!self.commits_within(3_000));
        let complaint = self.replica(ordinal).readiness().unwrap_err();
        assert!(complaint.contains(words), "{complaint}");
    }
}

#[test]
fn no_table_founds_itself() {
    for replicas in [1, 3, 5] {
        World::unfounded(Conditions::of(replicas), 0).assert_waits(0, "run `baton ids init`");
    }
}

#[test]
fn a_table_that_a_minority_has_founded_waits_for_the_rest_of_init() {
    let mut world = World::unfounded(Conditions::of(5), 0);
    (0..2).for_each(|it| world.replica_mut(it).found(TABLE));
    world.assert_waits(0, "run it again");
    assert!(world.running().all(|it| !it.survey().is_used));
    world.replica_mut(4).found(TABLE);
    world.recover();
}

#[test]
fn a_table_commits_at_once_after_a_power_cut_of_all_its_replicas() {
    for (replicas, seed) in [1, 3, 5].into_iter().flat_map(|it| (0..20).map(move |seed| (it, seed)))
    {
        let mut world = World::new(Conditions::of(replicas), seed);
        world.run(500 + seed);
        world.ordinals().for_each(|it| world.kill(it, 10_000).cut_power());
        world.run(10_000);
        assert!(world.commits_within(200), "{replicas} replicas, seed {seed}");
    }
}

#[test]
fn processes_that_merely_restart_need_only_a_majority() {
    for (replicas, seed) in [3, 5].into_iter().flat_map(|it| (0..40).map(move |seed| (it, seed))) {
        let mut world = World::new(Conditions::of(replicas), seed);
        (0..replicas / 2).for_each(|it| world.kill(it, NEVER).cut_power());
        world.run(500);
        // The kill may come at any point of a write.
        world.run_until(100, |it| it.machines[replicas - 1].disk.wake_at().is_some());
        (replicas / 2..replicas).for_each(|it| _ = world.kill(it, 0));
        assert!(world.commits_within(200), "{replicas} replicas, seed {seed}");
    }
}

#[test]
fn a_reboot_beside_a_lost_zone_waits_for_that_zone_or_for_trust() {
    for is_trusted in [false, true] {
        let mut world = World::of(5);
        [3, 4].into_iter().for_each(|it| world.kill(it, NEVER).cut_power());
        world.run(500);
        world.kill(2, 0).cut_power();
        world.assert_waits(2, "waits for --ordinal 3, 4: start them, or run `baton ids trust`");
        match is_trusted {
            true => world.trust(),
            false => [3, 4].into_iter().for_each(|it| _ = world.kill(it, 0)),
        }
        assert!(world.commits_within(300));
        world.ordinals().for_each(|it| world.kill(it, 0).cut_power());
        world.recover();
    }
}

#[test]
fn three_lost_disks_stop_the_table_until_an_operator_trusts_the_other_two() {
    for is_damaged in [false, true] {
        let mut world = World::of(5);
        world.run(500);
        let [_, lost @ .., _] = world.leader_first::<5>();
        for ordinal in lost {
            let disk = world.forget(ordinal, 0);
            while is_damaged && disk.start(Settings::new(ordinal, 5), 0).unwrap().table().is_some()
            {
                disk.damage();
            }
            if !is_damaged {
                disk.wipe();
            }
        }
        world.run(10);
        world.assert_waits(lost[0], "only 2 of the 5 disks have the table");
        world.trust();
        world.recover();
    }
}

#[test]
fn a_replica_that_was_given_up_drops_what_only_it_had_when_it_returns() {
    for has_proof in [false, true] {
        let mut world = World::of(3);
        let [leader, lost, behind] = world.leader_first();
        world.isolate(behind);
        world.run(2_000);
        world.kill(leader, NEVER);
        world.forget(lost, 0).wipe();
        world.cuts.clear();
        world.assert_waits(lost, "`baton ids trust`");

        // The operator's word is false, and two seconds of commits are lost.
        (world.judge, world.conditions.opens_per_call) = (Judge::default(), 0);
        world.trust();
        assert!(world.commits_within(500));
        world.judge.ignores = Some(leader);
        let disk = world.kill(leader, 0);
        if !has_proof {
            disk.cut_power();
        }
        world.run_until(500, |it| it.replica(leader).table().is_none());
        world.judge.ignores = None;
        world.recover();
    }
}

#[test]
fn a_disk_of_another_table_takes_no_part_and_says_so() {
    let mut other = World::unfounded(Conditions::of(5), 1);
    other.ordinals().for_each(|it| other.replica_mut(it).found(TableId(8)));
    for _ in 0..3 {
        other.run(500);
        other.ordinals().for_each(|it| other.kill(it, 0).cut_power());
    }
    let mut world = World::of(5);
    let [leader, victim] = world.leader_first();
    world.judge.ignores = Some(victim);
    world.forget(victim, 0).roll_back(&other.machines[victim].disk);
    world.run(3_000);
    let complaint = world.replica(victim).readiness().unwrap_err();
    assert!(complaint.contains("its disk has table 0000000000000008"), "{complaint}");
    assert_eq!((world.replica(victim).standing(), world.leader()), (None, Some(leader)));
    assert!(world.commits_within(60));
}

#[test]
fn a_disk_of_another_ordinal_list_or_shard_is_refused() {
    let mut world = World::of(5);
    let sharded = Settings { shard: Shard { index: 1, count: 2 }, ..Settings::new(1, 5) };
    for (settings, flags) in [
        (Settings::new(2, 5), "--ordinal 2 of 5 --ids, with --shards 1"),
        (Settings::new(1, 3), "--ordinal 1 of 3 --ids, with --shards 1"),
        (sharded, "--ordinal 6 of 10 --ids, with --shards 2"),
    ] {
        let Err(Refusal::OtherPlace { its, mine }) = world.kill(1, 0).start(settings, 0) else {
            panic!("it started with {flags}");
        };
        assert_eq!((&*its, &*mine), ("--ordinal 1 of 5 --ids, with --shards 1", flags));
    }
}

#[test]
fn a_new_table_replaces_one_that_is_discarded() {
    let mut world = World::of(3);
    world.fill(1_000);
    (world.judge, world.next_command) = (Judge::default(), 0);
    world.ordinals().for_each(|it| world.replica_mut(it).found(TableId(8)));
    world.conditions.opens_per_call = 0;
    world.recover();
    world.ordinals().for_each(|it| world.kill(it, 0).cut_power());
    world.recover();
    for replica in world.running() {
        assert_eq!(replica.table().map(|it| (it.id(), it.status().records)), Some((TableId(8), 0)));
    }
}

#[test]
fn a_leader_or_a_follower_with_a_disk_of_any_age_catches_up() {
    for (place, age) in [0, 1].into_iter().flat_map(|it| [30, 100, 20_000].map(|age| (it, age))) {
        let mut world = World::of(3);
        let restored = world.leader_first::<2>()[place];
        let image = world.machines[restored].disk.clone();
        world.run(age);
        world.forget(restored, 0).roll_back(&image);
        world.recover();
    }
}

#[test]
fn late_messages_of_a_dead_process_do_not_disturb_its_successor() {
    let mut world = World::of(3);
    world.filter = Some(Box::new(|from, _, _| from == 2));
    world.run(100);
    let late = std::mem::take(&mut world.held);
    world.filter = None;
    world.forget(2, 0).wipe();
    world.recover();
    for _ in 0..200 {
        assert!(world.are_all_ready());
        world.held = late.clone();
        world.release();
        world.step();
    }
}

/// Its log has no entry after its snapshot, and a replica that it cannot hear might know only earlier rules.
#[test]
fn replicas_that_restart_from_snapshots_beside_a_lost_one_keep_the_tables_rules() {
    let mut conditions = Conditions::of(3);
    conditions.settings.purge_within = ms(1_000);
    let mut world = World::new(conditions, 0);
    world.run(500);
    world.kill(2, NEVER);
    world.run(500);
    let [leader] = world.leader_first();
    world.isolate(leader);
    world.run(3_000);
    (0..2).for_each(|it| _ = world.kill(it, 0));
    world.cuts.clear();
    world.run(1_000);
    assert!(world.commits_within(100));
    assert!(world.running().all(|it| it.table().is_some_and(|it| it.rules() == RULES)));
}

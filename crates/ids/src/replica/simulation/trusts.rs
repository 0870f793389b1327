//! What is committed after `baton ids trust` is kept, whichever disks return.

use std::panic::catch_unwind;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;

use super::faults::seeds;
use super::judge::Judge;
use super::{Conditions, NEVER, World, ms};
use crate::disk::Stage;
use crate::replica::{Forked, MemoryDisk, Word};

impl World {
    /// Does what `baton ids trust` does. From then on that history is judged, with all earlier commits.
    pub(super) fn trust(&mut self) {
        let Word { trust, directives } = self.word().unwrap();
        directives.into_iter().for_each(|it| self.replica_mut(it.ordinal()).obey(it));
        self.judge.trust = trust;
    }

    fn word(&mut self) -> Result<Word, Forked> {
        let surveys = Vec::from_iter(self.running().map(|it| it.survey()));
        let date = self.began_on + ms(self.now);
        Word::among(&surveys, date, self.random.random())
    }

    /// The same, where those that are left may lack commits.
    fn trust_at_a_loss(&mut self) {
        (self.judge, self.next_command) = (Judge::default(), 0);
        self.trust();
    }

    fn switch_off(&mut self, ordinals: &[usize]) {
        ordinals.iter().for_each(|&it| self.kill(it, NEVER).cut_power());
    }

    fn switch_on(&mut self, ordinals: &[usize]) {
        ordinals.iter().for_each(|&it| _ = self.kill(it, 0));
        self.run(500);
    }

    /// Starts that ordinal on another disk, and returns the one that it had.
    fn swap(&mut self, ordinal: usize, disk: MemoryDisk) -> MemoryDisk {
        std::mem::replace(self.kill(ordinal, 0), disk)
    }

    fn replace(&mut self, ordinal: usize) -> MemoryDisk {
        let empty = MemoryDisk::new(self.random.random());
        self.swap(ordinal, empty)
    }

    fn has_trusted_history(&self, ordinal: usize) -> bool {
        let replica = self.machines[ordinal].replica.as_ref();
        replica.is_some_and(|it| it.trust == self.judge.trust && it.stage == Stage::CaughtUp)
    }

    /// Each replica comes to lead in turn, or to follow another, so that the judge sees every table.
    #[track_caller]
    fn assert_keeps_trusted_history(&mut self) {
        self.recover();
        for _ in self.ordinals() {
            let [leader] = self.leader_first();
            self.kill(leader, 300);
            self.run(400);
            self.recover();
        }
        assert!(self.ordinals().all(|it| self.has_trusted_history(it)));
    }

    /// Leaves 0 and 1 with disks that are behind, beside three stand-ins. Returns the disks that those replace.
    fn lose_three_that_were_ahead(&mut self, elections: usize) -> [MemoryDisk; 3] {
        self.switch_off(&[0, 1]);
        self.run(1_000);
        for _ in 0..elections {
            let [leader] = self.leader_first();
            self.kill(leader, 0);
            self.run(500);
        }
        let lost = [2, 3, 4].map(|it| self.replace(it));
        self.switch_on(&[0, 1]);
        self.trust_at_a_loss();
        self.recover();
        lost
    }

    /// Trusts 2, 3 and 4, and later 0, 1 and a stand-in, which know nothing of that. Returns the first 2.
    fn trust_twice(&mut self, clock_set_back_by: Duration) -> MemoryDisk {
        self.switch_off(&[0, 1, 2, 3, 4]);
        self.switch_on(&[2, 3, 4]);
        self.trust_at_a_loss();
        assert!(self.commits_within(500));
        self.switch_off(&[2, 3, 4]);
        let replaced = self.replace(2);
        self.switch_on(&[0, 1]);
        self.run(3_000);
        self.began_on -= clock_set_back_by;
        self.trust_at_a_loss();
        assert!(self.commits_within(500));
        replaced
    }
}

#[test]
fn a_disk_that_takes_over_from_its_stand_in_starts_empty() {
    for (elections, has_proof) in [(0, false), (0, true), (3, false), (3, true)] {
        let mut world = World::of(5);
        let [_, mut repaired, _] = world.lose_three_that_were_ahead(elections);
        if !has_proof {
            repaired.cut_power();
        }
        world.swap(3, repaired);
        world.assert_keeps_trusted_history();
    }
}

#[test]
fn a_disk_that_returns_beside_a_lost_one_stops_no_commit() {
    let mut world = World::of(5);
    for _ in 0..10 {
        world.switch_off(&[0, 1]);
        world.run(50);
        for ordinal in [2, 3] {
            world.kill(ordinal, 0).cut_power();
        }
        world.switch_on(&[0, 1]);
    }
    let [.., repaired] = world.lose_three_that_were_ahead(3);
    world.switch_off(&[0]);
    world.swap(4, repaired);
    for _ in 0..10 {
        assert!(world.commits_within(300));
    }
}

#[test]
fn a_majority_of_disks_that_were_given_up_neither_serves_nor_erases_the_rest() {
    let mut world = World::of(5);
    let lost = world.lose_three_that_were_ahead(0);
    let stand_ins = Vec::from_iter((2..).zip(lost).map(|(it, disk)| world.swap(it, disk)));
    world.run(3_000);
    assert_eq!(world.leader(), None);
    let complaint = world.replica(2).readiness().unwrap_err();
    assert!(complaint.contains("has gone on without this disk"), "{complaint}");
    (2..).zip(stand_ins).for_each(|(it, disk)| _ = world.swap(it, disk));
    world.assert_keeps_trusted_history();
}

#[test]
fn replicas_that_a_second_trust_gave_up_start_empty() {
    let mut world = World::of(5);
    world.trust_twice(Duration::ZERO);
    world.switch_on(&[3, 4]);
    world.assert_keeps_trusted_history();
}

#[test]
fn two_histories_that_a_wrong_clock_has_misordered_stop_the_table_and_are_both_kept() {
    let mut world = World::of(5);
    world.trust_twice(Duration::from_secs(3_600));
    world.switch_on(&[3, 4]);
    world.run(3_000);
    let complaint = world.replica(0).readiness().unwrap_err();
    assert!(complaint.contains("--ordinal 3 has gone on without this disk"), "{complaint}");
    assert_eq!(world.word().err(), Some(Forked(0, 4)));
    [3, 4].into_iter().for_each(|it| _ = world.replace(it));
    world.assert_keeps_trusted_history();
}

#[test]
fn a_trust_that_reached_only_some_replicas_loses_nothing() {
    for (reached, is_repeated) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut world = World::of(5);
        world.switch_off(&[0, 1, 2, 3, 4]);
        world.switch_on(&[0, 1, 2]);
        for directive in world.word().unwrap().directives.into_iter().take(reached) {
            world.replica_mut(directive.ordinal()).obey(directive);
        }
        assert!(!world.commits_within(1_000));
        if is_repeated {
            world.trust();
            assert_eq!((world.judge.trust.among, world.judge.trust.rollbacks), (0b111, 0));
            assert!(world.commits_within(500));
        }
        world.switch_on(&[3, 4]);
        world.assert_keeps_trusted_history();
    }
}

#[test]
fn a_directive_for_a_stand_in_is_void_for_the_disk_that_it_replaced() {
    let mut world = World::of(3);
    world.switch_off(&[0, 1, 2]);
    let replaced = world.replace(1);
    world.switch_on(&[0]);
    let Word { trust, directives } = world.word().unwrap();
    world.swap(1, replaced);
    world.run(100);
    directives.into_iter().for_each(|it| world.replica_mut(it.ordinal()).obey(it));
    assert_eq!([0, 1].map(|it| world.replica(it).trust == trust), [true, false]);
}

/// One disaster: a majority of the ordinals starts, each on any disk that it has ever had, or on none.
/// False if none of those has a table, which `baton ids trust` refuses.
fn lose_and_trust(world: &mut World, shelves: &mut [Vec<MemoryDisk>]) -> bool {
    let mut ordinals = Vec::from_iter(world.ordinals());
    ordinals.shuffle(&mut world.random);
    let minority = ordinals.len() / 2;
    world.switch_off(&ordinals[..minority]);
    let time = world.random.random_range(0..1_500);
    world.run(time);
    // Those that stay away keep their proofs, as if they were cut off.
    world.ordinals().for_each(|it| _ = world.kill(it, NEVER));
    world.run(3_000);
    let absent = world.random.random_range(0..=minority);
    let present = &ordinals[..ordinals.len() - absent];
    let disks_max = if absent == 0 { minority } else { present.len() };
    let disks = world.random.random_range(1..=disks_max);
    for (place, &ordinal) in present.iter().enumerate() {
        if place >= disks {
            shelves[ordinal].push(world.replace(ordinal));
        } else if world.one_in(3) {
            take_from_shelf(world, ordinal, &mut shelves[ordinal]);
        }
        world.kill(ordinal, 0).cut_power();
    }
    world.run(500);
    // The operator does what a refusal says.
    loop {
        let outdated = match world.word() {
            Err(Forked(earlier, _)) => earlier,
            Ok(Word { trust, directives }) if directives.len() <= minority => {
                *present.iter().find(|&&it| !trust.includes(it)).unwrap()
            }
            Ok(_) => break,
        };
        shelves[outdated].push(world.replace(outdated));
        world.run(500);
    }
    if world.running().all(|it| it.table().is_none()) {
        return false;
    }
    world.trust_at_a_loss();
    assert!(world.commits_within(3_000));
    true
}

fn take_from_shelf(world: &mut World, ordinal: usize, shelf: &mut Vec<MemoryDisk>) {
    shelf.shuffle(&mut world.random);
    if let Some(disk) = shelf.pop() {
        shelf.push(world.swap(ordinal, disk));
    }
}

/// Disks of any history return, while a majority has the trusted one.
fn let_disks_return(world: &mut World, shelves: &mut [Vec<MemoryDisk>]) {
    for _ in 0..10 {
        let victim = world.random.random_range(world.ordinals());
        let others = world.ordinals().filter(|&it| it != victim && world.has_trusted_history(it));
        let is_spare = others.count() > world.machines.len() / 2;
        match world.random.random_range(0..6) {
            0..3 if is_spare => take_from_shelf(world, victim, &mut shelves[victim]),
            3 => shelves[victim].push(world.machines[victim].disk.clone()),
            4 => world.ordinals().for_each(|it| world.kill(it, 0).cut_power()),
            _ => _ = world.kill(victim, 0),
        }
        let time = world.random.random_range(1..400);
        world.run(time);
    }
    let absent =
        Vec::from_iter(world.ordinals().filter(|&it| world.machines[it].replica.is_none()));
    world.switch_on(&absent);
    world.assert_keeps_trusted_history();
}

#[test]
fn no_commit_after_a_trust_is_undone_by_any_disks_that_return() {
    let simulate = |seed: u64| {
        let mut world = World::new(Conditions::of([5, 3, 5][seed as usize % 3]), seed);
        let mut shelves = vec![Vec::new(); world.machines.len()];
        world.is_rough = world.one_in(2);
        for _ in 0..3 {
            if !lose_and_trust(&mut world, &mut shelves) {
                return;
            }
            let_disks_return(&mut world, &mut shelves);
        }
    };
    // Each of these runs is several times as long as one of random faults.
    let seeds = seeds().step_by(5);
    let failures = Vec::from_iter(seeds.filter(|&it| catch_unwind(|| simulate(it)).is_err()));
    assert!(failures.is_empty(), "these seeds failed: {failures:?}");
}

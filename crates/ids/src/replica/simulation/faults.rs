//! Runs in which a seed chooses the settings and the faults, within what the table must survive.

use std::ops::Range;
use std::panic::catch_unwind;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Body, Conditions, Counts, Mistake, PeerMessage, World, ms};
use crate::replica::MemoryDisk;
use crate::replica::Settings;

/// How many milliseconds pass between faults of each kind, on average.
struct Faults {
    cut_every: u32,
    kill_every: u32,
    disk_every: u32,
    pause_every: u32,
    pause_max: u64,
    /// Earlier images of each disk.
    images: Vec<Vec<MemoryDisk>>,
}

/// Either end of the range, or a value between them.
fn draw(random: &mut SmallRng, least: u64, most: u64) -> u64 {
    let between = least as f64 * (most as f64 / least as f64).powf(random.random());
    [least, most, between as u64, between as u64][random.random_range(0..4)]
}

impl Faults {
    fn inject(&mut self, world: &mut World) {
        if world.one_in(self.cut_every) {
            change_network(world);
        }
        let any = world.random.random_range(world.ordinals());
        let victim = world.leader().filter(|_| world.random.random_ratio(1, 3)).unwrap_or(any);
        if world.one_in(self.kill_every.min(300)) {
            self.images[any].push(world.machines[any].disk.clone());
        }
        if world.one_in(self.pause_every) {
            world.machines[victim].runs_at =
                world.now + draw(&mut world.random, 10, self.pause_max);
        }
        if world.one_in(self.disk_every) {
            trouble_disk(world, victim);
        }
        // Half of the kills come while a write is in flight, though few of the steps have one.
        let is_writing = world.machines[victim].disk.wake_at().is_some();
        if world.one_in(if is_writing { self.kill_every / 8 } else { self.kill_every }) {
            self.kill(world, victim);
        }
    }

    fn kill(&mut self, world: &mut World, victim: usize) {
        let down_for = draw(&mut world.random, 1, self.pause_max / 4) * u64::from(world.one_in(2));
        let others =
            world.ordinals().filter(|&it| it != victim && world.machines[it].has_forgotten);
        let may_forget = others.count() < world.machines.len() / 2;
        let image = self.images[victim].choose(&mut world.random);
        match (world.random.random_range(0..16), image) {
            (0, _) => world.machines[victim].replica.iter_mut().for_each(|it| it.drain()),
            (1, _) => {
                world.counts.power_cuts_of_all += 1;
                world.ordinals().for_each(|it| world.kill(it, down_for + it as u64).cut_power());
            }
            (2, _) => world.ordinals().for_each(|it| _ = world.kill(it, down_for)),
            (3..=4, _) if may_forget => world.forget(victim, down_for).wipe(),
            (5..=6, _) if may_forget => world.forget(victim, down_for).damage(),
            (7..=10, Some(image)) if may_forget => world.forget(victim, down_for).roll_back(image),
            _ => _ = world.kill(victim, down_for),
        }
        if world.machines[victim].replica.is_none() && world.one_in(2) {
            world.machines[victim].disk.cut_power();
        }
    }
}

/// Cuts some links, or has them keep their messages back until the next change.
fn change_network(world: &mut World) {
    let sides = Vec::from_iter(world.ordinals().map(|_| world.random.random::<bool>()));
    let pairs = (0..sides.len()).flat_map(|from| (0..sides.len()).map(move |to| (from, to)));
    let links: Vec<_> = match world.random.random_range(0..7) {
        0 => pairs.filter(|&(from, to)| sides[from] != sides[to]).collect(),
        1 => pairs.filter(|&(from, to)| sides[from] && !sides[to]).collect(),
        2 => pairs.filter(|_| world.random.random_ratio(1, 4)).collect(),
        3 => pairs.filter(|_| world.random.random_ratio(1, 2)).collect(),
        _ => Vec::new(),
    };
    if world.one_in(2) {
        world.release();
    }
    // Most orders that matter need hellos to overtake Raft's messages, or the other way round.
    let is_held: fn(&PeerMessage) -> bool = match world.random.random_range(0..6) {
        0 => PeerMessage::is_hello,
        1 => |it| !it.is_hello(),
        2 => |it| matches!(&*it.body, Body::Raft(it) if !it.entries.is_empty()),
        3 => |_| true,
        _ => return (world.cuts, world.filter) = (links, None),
    };
    world.cuts.clear();
    world.filter = Some(Box::new(move |from, to, it| links.contains(&(from, to)) && is_held(it)));
}

fn trouble_disk(world: &mut World, victim: usize) {
    let (random, machine) = (&mut world.random, &mut world.machines[victim]);
    let disk = &mut machine.disk;
    match random.random_range(0..6) {
        0 => disk.sync_time = ms(draw(random, 2, 300)),
        1 => disk.hangs_until = ms(world.now - machine.started_at + draw(random, 50, 3_000)),
        2 => disk.capacity_bytes = disk.used_bytes() + draw(random, 1, 50_000),
        _ => mend(disk),
    }
}

fn mend(disk: &mut MemoryDisk) {
    let MemoryDisk { sync_time, hangs_until, capacity_bytes, .. } = MemoryDisk::new(0);
    (disk.sync_time, disk.hangs_until, disk.capacity_bytes) =
        (sync_time, hangs_until, capacity_bytes);
}

pub(super) fn simulate(seed: u64, mistake: Option<Mistake>) -> Counts {
    let random = &mut SmallRng::seed_from_u64(!seed);
    let replicas = [5, 3, 5, 5, 3, 5, 5, 1][seed as usize % 8];
    // Most runs are short, with a small table and faults that overlap. The others may have any settings.
    let is_brief = random.random_ratio(4, 5);
    let is_usual = is_brief || random.random();
    let settings = Settings {
        election_timeout: ms(if is_usual { 50 } else { draw(random, 25, 1_000) }),
        lease: ms(draw(random, 5_000, 86_400_000)),
        // With a short log, a replica that is paused or cut off soon needs a copy.
        log_bytes_max: draw(random, 1 << 10, 1 << 20) as usize,
        compact_after_bytes: draw(random, 4 << 10, 1 << 20),
        purge_within: ms(draw(random, 3_000, 30_000)),
        ..Settings::new(0, replicas)
    };
    let mut world = World::new(Conditions { settings, mistake, ..Conditions::of(replicas) }, seed);
    if !is_usual {
        world.fill(draw(random, 500, 5_000));
        world.slow_links.insert(random.random_range(0..replicas), (draw(random, 200, 10_000), 0));
    }
    let pace = if is_brief { 1 } else { 4 };
    let mut faults = Faults {
        cut_every: pace * draw(random, 15, 150) as u32,
        kill_every: pace * draw(random, 50, 750) as u32,
        disk_every: draw(random, 300, 30_000) as u32,
        pause_every: pace * 175,
        pause_max: u64::from(pace * pace) * 125,
        images: vec![Vec::new(); replicas],
    };
    world.is_rough = true;
    for _ in 0..3_000 * pace {
        faults.inject(&mut world);
        world.step();
    }
    (world.is_rough, world.cuts, world.filter) = (false, Vec::new(), None);
    world.release();
    world.machines.iter_mut().for_each(|it| mend(&mut it.disk));
    world.recover();
    Counts { hash: std::hash::Hasher::finish(&world.hasher), ..world.counts }
}

pub(super) fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("REPLICA_SEEDS") else { return 0..400 };
    let (start, end) = text.split_once("..").expect("REPLICA_SEEDS is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn no_commit_is_undone_and_the_table_recovers_from_any_faults_that_spare_most_disks() {
    let runs = Vec::from_iter(seeds().map(|seed| (seed, catch_unwind(|| simulate(seed, None)))));
    let failures = Vec::from_iter(runs.iter().filter(|it| it.1.is_err()).map(|it| it.0));
    assert!(failures.is_empty(), "these seeds failed: {failures:?}");
    let sum = |name, count: fn(&Counts) -> u64| {
        let sum: u64 = runs.iter().flat_map(|it| &it.1).map(count).sum();
        println!("{sum} {name}");
        assert!(sum > 0 || runs.len() < 100, "there were no {name}");
    };
    sum("starts with a proof", |it| it.proven_starts);
    sum("old, damaged or empty disks", |it| it.forgetful_starts);
    sum("power cuts of all replicas", |it| it.power_cuts_of_all);
    sum("failed writes", |it| it.failed_writes);
    sum("later pieces of copies", |it| it.later_pieces);
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(simulate(2, None), simulate(2, None));
}

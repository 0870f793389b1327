//! Slow, hung and small disks, compaction, and a crash at each write.

use baton_protocol::table::{Append, Appends, Batch, Call, Command, Id, LeaseId, Lessee, Open};
use baton_protocol::table::{Outcome, Proposal, Reply, Slot};
use baton_protocol::{BodyDigest, Tenant};

use super::{Conditions, GATEWAY, NEVER, TABLE, World, calls_with, ms};

impl World {
    /// With a gateway that has its lease, and sends nothing unasked.
    fn idle(conditions: Conditions, seed: u64) -> Self {
        let mut world = Self::new(conditions, seed);
        world.run_until(1_000, |it| it.next_command > 0);
        world.conditions.opens_per_call = 0;
        world.run(100);
        world
    }

    /// The longest time with no commit, within the next `time`.
    fn longest_stall(&mut self, time: u64) -> u64 {
        let (mut last, mut longest) = ((self.judge.committed(), self.now), 0);
        for _ in 0..time {
            self.step();
            longest = longest.max(self.now - last.1);
            if self.judge.committed() > last.0 {
                last = (self.judge.committed(), self.now);
            }
        }
        longest
    }

    /// Proposes so many commands that do nothing, from that number on.
    fn propose_closes(&mut self, to: usize, lease: u64, first: u64, count: usize) -> Batch {
        let commands = vec![Command::Close { slot: Slot(0), was_admitted: false }; count];
        let lease = LeaseId::new(lease);
        let batch = Batch { lease, acknowledged: first, first, commands, sent_at: None };
        self.replica_mut(to)
            .handle_call(GATEWAY.0, Call::Propose(TABLE, Proposal::Batch(batch.clone())));
        batch
    }

    fn hang(&mut self, ordinal: usize) {
        self.machines[ordinal].disk.hangs_until = ms(NEVER);
    }

    /// Has the leader commit the commands, within `limit`, and returns their outcomes.
    #[track_caller]
    fn execute(&mut self, limit: u64, commands: Vec<Command>) -> Vec<Outcome> {
        let (first, [leader]) = (self.next_command, self.leader_first());
        let calls = calls_with(TABLE, first, commands);
        calls.for_each(|call| self.replica_mut(leader).handle_call(GATEWAY.0, call));
        self.replies = Some(Vec::new());
        self.run_until(limit, |it| it.next_command > first);
        let outcomes = self.replies.take().unwrap().into_iter().find_map(|reply| match reply {
            Reply::Applied { outcomes, .. } => Some(outcomes),
            _ => None,
        });
        outcomes.unwrap().split_off(1)
    }
}

/// Opens an ID, gives it an answer with those bytes for tokens, and closes it.
fn answer(name: u64, tokens: &[u8]) -> Vec<Command> {
    let (slot, id) = (Slot(0), Id::new(Tenant([1; 16]), &name.to_string()));
    let (body, tokens_max) = (Some(BodyDigest([0; 16])), tokens.len() as u32 / 4);
    let mut appends = Appends::default();
    appends.push(&Append { slot, is_first: true, tokens, ..Append::default() });
    vec![
        Command::Open(Open { slot, id, body, tokens_max, is_new: true }),
        Command::Append(appends),
        Command::Close { slot, was_admitted: true },
    ]
}

/// An idle leader writes an entry every 50 ms, at its next heartbeat.
const IDLE_STALL_MAX: u64 = 90;

#[test]
fn a_leader_whose_disk_hangs_goes_on_committing_and_hands_over() {
    for (replicas, seed) in [3, 5].into_iter().flat_map(|it| (0..20).map(move |seed| (it, seed))) {
        let mut world = World::new(Conditions::of(replicas), seed);
        world.run(200 + seed);
        let [hung] = world.leader_first();
        world.hang(hung);
        assert!(world.longest_stall(500) <= IDLE_STALL_MAX, "{replicas} replicas, seed {seed}");
        assert!(world.leader().is_some_and(|it| it != hung));
        assert!(world.longest_stall(5_000) <= IDLE_STALL_MAX);
        assert!(world.replica(hung).readiness().unwrap_err().contains("its disk hangs"));
        world.machines[hung].disk.hangs_until = ms(0);
        world.recover();
    }
}

#[test]
fn a_leader_outlasts_a_hang_of_every_disk_and_commits_nothing_meanwhile() {
    let mut world = World::idle(Conditions::of(5), 0);
    let standings = |world: &World| Vec::from_iter(world.running().map(|it| it.standing()));
    world.run(200);
    let table_time = |world: &World| world.replica(0).table().unwrap().time().time;
    let (before, hung_at) = (standings(&world), table_time(&world));
    world.ordinals().for_each(|it| world.hang(it));
    assert!(!world.commits_within(10_000));
    assert_eq!(standings(&world), before);
    world.machines.iter_mut().for_each(|it| it.disk.hangs_until = ms(0));
    assert!(world.commits_within(100));
    assert!(table_time(&world) < hung_at + ms(1_000), "time with no table counted");
}

#[test]
fn a_table_whose_every_sync_takes_300_ms_keeps_its_leader_and_elects_the_next() {
    for (replicas, seed) in [3, 5].into_iter().flat_map(|it| (0..30).map(move |seed| (it, seed))) {
        let mut world = World::idle(Conditions::of(replicas), seed);
        let [leader] = world.leader_first();
        let term = world.replica(leader).standing().unwrap().term;
        world.machines.iter_mut().for_each(|it| it.disk.sync_time = ms(300));
        (0..8).for_each(|name| _ = world.execute(650, answer(name, &[0; 4])));
        assert_eq!(world.replica(leader).standing().unwrap().term, term);
        assert!(world.are_all_ready());

        world.run(10 * seed);
        world.kill(leader, 5_000).cut_power();
        assert!(world.commits_within(2_000), "{replicas} replicas, seed {seed}");
        world.recover();
        world.ordinals().for_each(|it| world.kill(it, 0).cut_power());
        assert!(world.commits_within(3_000), "{replicas} replicas, seed {seed}");
    }
}

#[test]
fn compaction_bounds_every_disk_and_pauses_no_leader() {
    for replicas in [3, 5] {
        let mut conditions = Conditions::of(replicas);
        conditions.settings.compact_after_bytes = 64 << 10;
        let mut world = World::idle(conditions, 0);
        world.machines.iter_mut().for_each(|it| it.disk.sync_time = ms(2));
        let [leader] = world.leader_first();
        for name in 0..2_000 {
            world.execute(35, answer(name, &[1; 4096]));
            assert!(world.replica(leader).member.as_ref().unwrap().is_fit_to_lead());
        }
        for overview in world.running().flat_map(|it| it.overview()) {
            assert!(overview.snapshot_bytes > 2 << 20);
            assert!(overview.log_bytes < 2 * overview.snapshot_bytes);
        }
        assert_eq!(world.leader(), Some(leader));
        assert_eq!(world.counts.later_pieces, 0, "a snapshot has crossed the network");
    }
}

#[test]
fn a_leader_that_is_far_behind_its_own_log_hands_over() {
    let mut world = World::idle(Conditions::of(3), 0);
    (0..3_000).for_each(|name| _ = world.execute(100, answer(name, &[1; 16 << 10])));
    let [leader, late, other] = world.leader_first();
    // One follower alone gets the last entries, and restarts as the leader goes. Its thread is slow.
    world.cuts = vec![(leader, other)];
    world.execute(35, answer(3_000, &[1; 4]));
    world.machines[leader].runs_at = NEVER;
    world.kill(late, 0);
    for _ in 0..100 {
        world.machines[late].runs_at = world.now + 9;
        world.run(9);
    }
    assert!(world.replica(late).member.as_ref().unwrap().has_work());
    assert_eq!(world.leader(), Some(other));
}

#[test]
fn a_leader_waits_for_followers_that_its_own_entries_keep_busy() {
    let mut world = World::idle(Conditions::of(3), 0);
    world.machines.iter_mut().for_each(|it| it.disk.sync_time = ms(30));
    world.run(1_000);
    let [leader, followers @ ..] = world.leader_first::<3>();
    let standing = world.replica(leader).standing();
    (10..30).for_each(|lease| _ = world.propose_closes(leader, lease, 0, 1000));
    followers.into_iter().for_each(|it| world.machines[it].runs_at = world.now + 100);
    assert!(!world.run_while_not(1_000, |it| it.replica(leader).standing() != standing));
}

#[test]
fn slow_syncs_do_not_cap_the_rate_of_commands() {
    let mut world = World::idle(Conditions::of(3), 0);
    world.machines.iter_mut().for_each(|it| it.disk.sync_time = ms(30));
    world.run(1_000);
    let [leader] = world.leader_first();
    // 120 gateways send a thousand commands a second each.
    let lessee = Lessee { name: "gateway".into(), address: "gateway:1".into(), seat: None };
    for lease in (10..130).map(LeaseId::new) {
        let acquire = Proposal::Acquire { lease, lessee: lessee.clone() };
        world.replica_mut(leader).handle_call(GATEWAY.0, Call::Propose(TABLE, acquire));
    }
    let mut last = None;
    for first in (0..2_000).step_by(10) {
        last = (10..130).map(|lease| world.propose_closes(leader, lease, first, 10)).last();
        world.run(10);
    }
    let last = last.unwrap();
    world.run_until(120, |it| it.replica(leader).table().unwrap().outcomes_of(&last).is_some());
}

#[test]
fn a_busy_table_keeps_its_leader_though_threads_are_late_and_soon_replaces_a_dead_one() {
    let mut world = World::idle(Conditions::of(3), 0);
    let [leader, followers @ ..] = world.leader_first::<3>();
    let standing = world.replica(leader).standing();
    for round in 0..800 {
        world.propose_closes(leader, 10 + round, 0, 1200);
        let late = match round {
            400 => &[leader][..],
            600 => &followers,
            _ => &[],
        };
        late.iter().for_each(|&it| world.machines[it].runs_at = world.now + 200);
        world.run(10);
        assert_eq!(world.replica(leader).standing(), standing, "in round {round}");
    }
    world.kill(leader, 10_000);
    world.run_until(450, |it| it.leader().is_some());
}

#[test]
fn a_small_disk_that_has_hung_is_not_filled_by_what_it_has_missed() {
    let mut world = World::idle(Conditions::of(3), 0);
    world.machines.iter_mut().for_each(|it| it.disk.capacity_bytes = 256 << 10);
    let [_, follower] = world.leader_first();
    world.run(500);
    let lives = world.replica(follower).lives;
    world.hang(follower);
    world.run(200_000);
    world.machines[follower].disk.hangs_until = ms(0);
    world.run(5_000);
    assert_eq!(world.replica(follower).readiness(), Ok(()));
    assert_eq!(world.replica(follower).lives, lives, "a write has failed");
}

#[test]
fn disks_that_fill_together_give_busy_and_then_room_again() {
    for replicas in [1, 3, 5] {
        let mut conditions = Conditions::of(replicas);
        conditions.settings.keep_answers = ms(0);
        let mut world = World::idle(conditions, 0);
        world.machines.iter_mut().for_each(|it| it.disk.capacity_bytes = 2 << 20);
        world.run(500);
        let (mut served, mut refused) = (0, 0);
        for name in 0..1_500 {
            match world.execute(100, answer(name, &[1; 4096]))[0] {
                Outcome::Full => refused += 1,
                _ => served += usize::from(refused > 0),
            }
            world.run(50);
        }
        assert!(served > 0 && refused > 0, "{served} served after {refused} refused");
        assert_eq!(world.counts.failed_writes, 0);
    }
}

#[test]
fn an_answer_leaves_every_disk_of_an_idle_table_in_time() {
    const TOKENS: &[u8] = b"what a user was told";
    for replicas in [1, 3, 5] {
        let mut conditions = Conditions::of(replicas);
        (conditions.settings.keep_answers, conditions.settings.purge_within) = (ms(0), ms(30_000));
        let mut world = World::idle(conditions, 0);
        world.execute(100, answer(0, TOKENS));
        world.run(60_000);
        assert!(world.machines.iter().all(|it| it.disk.holds(TOKENS)));
        let key = Id::new(Tenant([1; 16]), "0").key;
        world.run_until(5_000, |it| it.replica(0).table().unwrap().summary(key).is_none());
        world.run_until(30_000, |it| it.machines.iter().all(|it| !it.disk.holds(TOKENS)));
    }
}

#[test]
fn an_answer_leaves_the_disks_of_replicas_that_keep_restarting() {
    const TOKENS: &[u8] = b"what a user was told";
    let mut conditions = Conditions::of(5);
    (conditions.settings.keep_answers, conditions.settings.purge_within) = (ms(0), ms(30_000));
    let mut world = World::idle(conditions, 0);
    world.execute(100, answer(0, TOKENS));
    for _ in 0..10 {
        world.run(12_000);
        world.ordinals().for_each(|it| _ = world.kill(it, 0));
    }
    assert!(world.machines.iter().all(|it| !it.disk.holds(TOKENS)));
}

/// The run has compactions, a leader's fetched snapshot, and an empty replica's copy.
#[test]
fn a_crash_of_all_replicas_at_any_write_loses_nothing() {
    for (replicas, cuts_power) in [(1, true), (3, false), (3, true)] {
        let mut conditions = Conditions::of(replicas);
        conditions.settings.compact_after_bytes = 4 << 10;
        for write in 0..400 {
            let mut world = World::new(conditions, write);
            if replicas > 1 {
                world.forget(1, 150).wipe();
            }
            let first = world.counts.writes;
            world.run_until(30_000, |it| it.counts.writes > first + write);
            for ordinal in world.ordinals() {
                let disk = world.kill(ordinal, 0);
                if cuts_power {
                    disk.cut_power();
                }
            }
            assert!(world.commits_within(500), "{replicas} replicas, at write {write}");
        }
    }
}

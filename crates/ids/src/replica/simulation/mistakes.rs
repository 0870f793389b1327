//! Each part of the rule for rejoining is needed: a story in which the table survives with it, and not without.

use std::panic::catch_unwind;

use raft::prelude::MessageType;

use super::faults::simulate;
use super::judge::{ENTRY_CHANGED, ENTRY_LOST, TWO_LEADERS};
use super::{Body, Conditions, Mistake, NEVER, PeerMessage, World};

fn kind(message: &PeerMessage) -> Option<MessageType> {
    if let Body::Raft(it) = &*message.body { Some(it.msg_type) } else { None }
}

/// Whether the judge finds one of Raft's promises broken. A panic for any other cause does not count.
fn is_caught(story: impl FnOnce() + std::panic::UnwindSafe) -> bool {
    let complaint = catch_unwind(story).err().and_then(|it| it.downcast_ref::<&str>().copied());
    complaint.is_some_and(|it| [ENTRY_CHANGED, ENTRY_LOST, TWO_LEADERS].contains(&it))
}

#[track_caller]
fn assert_only_these_break(mistakes: &[Mistake], story: fn(World)) {
    for seed in 0..5 {
        let world = |mistake| World::new(Conditions { mistake, ..Conditions::of(5) }, seed);
        story(world(None));
        for &mistake in mistakes {
            assert!(is_caught(|| story(world(Some(mistake)))), "{mistake:?}, seed {seed}");
        }
    }
}

/// Three replicas commit, and the last `forgetful` of them get old disks. The leader is then cut off.
fn commit_and_forget(world: &mut World, forgetful: usize) -> [usize; 5] {
    let ordinals @ [leader, .., fourth, fifth] = world.leader_first::<5>();
    let forgetful = &ordinals[3 - forgetful..3];
    let images = Vec::from_iter(forgetful.iter().map(|&it| world.machines[it].disk.clone()));
    [fourth, fifth].into_iter().for_each(|it| world.isolate(it));
    world.run(500);
    world.cuts.clear();
    world.network.clear();
    world.isolate(leader);
    forgetful.iter().zip(&images).for_each(|(&it, image)| world.forget(it, 0).roll_back(image));
    ordinals
}

fn wait_and_heal(mut world: World) {
    world.run(3_000);
    (world.cuts, world.filter) = (Vec::new(), None);
    world.release();
    world.recover();
}

#[test]
fn an_old_disk_waits_for_one_that_has_what_it_forgot() {
    let mistakes = [Mistake::PlainRaft, Mistake::TrustAnyProof, Mistake::CountItself];
    assert_only_these_break(&mistakes, |mut world| {
        let [_, keeper, ..] = commit_and_forget(&mut world, 1);
        world.isolate(keeper);
        wait_and_heal(world);
    });
}

#[test]
fn two_old_disks_do_not_vouch_for_each_other() {
    assert_only_these_break(&[Mistake::CountAnyAnswer], |mut world| {
        commit_and_forget(&mut world, 2);
        wait_and_heal(world);
    });
}

/// No more than two disks are old at any time, but three give their answers while they are.
#[test]
fn an_old_disk_does_not_add_up_answers_from_before_and_after_another_was_lost() {
    let mut world = World::of(5);
    let image = world.machines[world.leader_first::<1>()[0]].disk.clone();
    let [leader, first, second, ..] = commit_and_forget(&mut world, 2);
    world.run(100);
    world.cuts = vec![(leader, second), (first, second)];
    let is_entries = |it: &_| kind(it) == Some(MessageType::MsgAppend);
    world.filter = Some(Box::new(move |_, to, it| to != first && is_entries(it)));
    world.run_until(3_000, |it| !it.machines[first].has_forgotten);
    world.held.clear();
    world.forget(leader, 0).roll_back(&image);
    world.cuts.clear();
    world.isolate(first);
    wait_and_heal(world);
}

#[test]
fn an_old_disk_votes_for_no_log_that_lacks_what_it_was_told_of() {
    assert_only_these_break(&[Mistake::VoteForAnyLog], |mut world| {
        let [_, keeper, ..] = commit_and_forget(&mut world, 1);
        world.filter = Some(Box::new(move |from, _, it| from == keeper && !it.is_hello()));
        wait_and_heal(world);
    });
}

/// While the leader and one follower are paused, a third stands. One votes for it, forgets that, and
/// then helps the old leader to commit. The last vote comes before or after all that.
fn vote_and_forget(mut world: World, is_last_vote_late: bool) {
    let [leader, follower, candidate, forgetful, last] = world.leader_first();
    world.conditions.opens_per_call = 0;
    world.run_until(1_000, |world| {
        let mut ends = world.running().map(|it| it.store.synced().map(|it| it.last));
        ends.all(|it| it == world.replica(leader).member.as_ref().map(|it| it.consensus.last()))
    });
    let image = world.machines[forgetful].disk.clone();
    for paused in [leader, follower] {
        world.machines[paused].runs_at = NEVER;
        world.isolate(paused);
    }
    world.filter = Some(Box::new(move |from, to, message| match kind(message) {
        Some(MessageType::MsgRequestPreVote) => from != candidate,
        Some(MessageType::MsgRequestVote) => to == last && is_last_vote_late,
        Some(MessageType::MsgAppend | MessageType::MsgHeartbeat) => true,
        _ => false,
    }));
    let term = world.replica(leader).standing().unwrap().term + 1;
    world.run_until(500, |it| it.replica(forgetful).store.synced().unwrap().term == term);
    world.run(6);
    world.held.retain(|(to, bytes)| {
        *to == last && kind(&minicbor::decode(bytes).unwrap()) == Some(MessageType::MsgRequestVote)
    });
    let request = std::mem::take(&mut world.held);

    world.machines[candidate].runs_at = NEVER;
    world.cuts.clear();
    world.isolate(candidate);
    world.filter = Some(Box::new(move |from, to, it| [from, to].contains(&last) && !it.is_hello()));
    world.forget(forgetful, 0).roll_back(&image);
    [leader, follower].into_iter().for_each(|it| world.machines[it].runs_at = 0);
    world.run(300);

    world.machines[candidate].runs_at = 0;
    world.cuts.retain(|&link| link != (last, candidate));
    world.filter = Some(Box::new(move |_, to, it| to == last && !it.is_hello()));
    world.held = request;
    world.release();
    wait_and_heal(world);
}

#[test]
fn a_vote_of_an_earlier_life_stops_counting() {
    assert_only_these_break(&[Mistake::NoLives], |world| vote_and_forget(world, true));
}

#[test]
fn an_old_disk_helps_no_leader_that_it_had_voted_out() {
    assert_only_these_break(&[Mistake::KeepOldTerm], |world| vote_and_forget(world, false));
}

#[test]
fn a_power_cut_loses_commits_that_were_not_synced() {
    assert_only_these_break(&[Mistake::NoSync], |mut world| {
        for _ in 0..3 {
            world.run(500);
            world.ordinals().for_each(|it| world.kill(it, 0).cut_power());
        }
        world.recover();
    });
}

#[test]
fn random_faults_find_the_mistakes_that_need_no_rare_order_of_messages() {
    use Mistake::*;
    for mistake in [PlainRaft, TrustAnyProof, NoSync] {
        let mut seeds = 0..2_000;
        assert!(seeds.any(|seed| is_caught(|| _ = simulate(seed, Some(mistake)))), "{mistake:?}");
    }
}

/// That is what the restoring of a running machine does, which the table is not meant to survive.
#[test]
fn a_follower_that_forgets_within_one_life_rejoins_once_its_leader_shows_that() {
    let conditions = Conditions { mistake: Some(Mistake::TrustAnyProof), ..Conditions::of(3) };
    let mut world = World::new(conditions, 0);
    let [_, follower] = world.leader_first();
    let (image, life) =
        (world.machines[follower].disk.clone(), world.replica(follower).lives[follower]);
    world.run(1_000);
    world.forget(follower, 0).roll_back(&image);
    world.recover();
    assert!(world.replica(follower).lives[follower] > life);
}

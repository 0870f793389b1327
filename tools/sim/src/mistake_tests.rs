//! The judge must find each mistake that is planted in the nodes: in a world that is scripted to show
//! it, and in the seeds.

use std::panic;
use std::time::Duration;

use baton_gateway::Mistake as InGateway;
use baton_ids::RuleMistake;
use baton_ids::replica::Mistake as InReplica;
use baton_protocol::Role;
use rayon::prelude::*;

use crate::cancel_tests::{FIRST, SECOND};
use crate::faults::{DiskLoss, Fault, Harm};
use crate::setup::{Engine, Mistake};
use crate::vllm::MAY_BE_EMPTY;
use crate::{DISK_SEEDS, SAMPLING_SEEDS_FROM, Scenario, TABLE_SEEDS_FROM};

const UNSAFE_TOKEN: &str = "was not on a majority of the disks";
const LOST_COMMIT: &str = "lacks committed entries";

/// Any change to the nodes changes which seeds catch a mistake. A search ends at the first that does,
/// and may go so far that only a lost ability to catch it can fail it.
const SEEDS_MAX: usize = 2000;
const SEEDS_AT_ONCE: usize = 16;

impl Scenario {
    /// Whether it has a problem with those words, once the mistake is planted.
    fn catches(&self, mistake: Mistake, words: &str) -> bool {
        let mut scenario = self.clone();
        scenario.setup.table.mistake = Some(mistake);
        let problems = match panic::catch_unwind(|| scenario.run(false)) {
            Ok(run) => run.problems,
            Err(panic) => Vec::from_iter(panic.downcast_ref::<String>().cloned()),
        };
        problems.iter().any(|it| it.contains(words))
    }

    #[track_caller]
    fn must_catch(&self, mistake: Mistake, words: &str) {
        assert!(self.catches(mistake, words), "{self}");
        self.must_pass();
    }
}

#[test]
fn with_no_lease_check_a_gateway_that_is_cut_off_streams_on_and_the_judge_finds_that() {
    let scenario =
        Scenario::roomy(3, 2).with_lease(10).streaming(SECOND, 500..510, 30, Some(13_000));
    let harm = scenario.cut_off(SECOND);
    scenario.with(2000..20_000, harm).must_catch(Mistake::NoLeaseCheck, "outlasted its cancel");
}

/// One follower falls behind. The other loses its disk, and the leader stops just as the first is back.
fn with_only_the_leader_ahead(loss: DiskLoss) -> Scenario {
    let calm = Scenario::roomy(3, 2).busy(500..2000);
    let [leader, restarted, behind] = [0, 1, 2].map(|it| calm.replica(it));
    let (one, other) = ([leader, restarted].into(), [behind].into());
    calm.at_leader(1000..1500, Harm::Reject { one, other })
        .at_leader(1490..3500, Harm::Freeze(leader))
        .at_leader(1495..1500, Harm::LoseDisk(restarted, loss))
}

#[test]
fn a_replica_that_trusts_an_old_disk_elects_one_that_is_behind_and_the_judge_finds_that() {
    let old = DiskLoss::Old { copied_at: Duration::from_millis(900) };
    for mistake in [InReplica::PlainRaft, InReplica::TrustAnyProof] {
        with_only_the_leader_ahead(old).must_catch(Mistake::Replica(mistake), LOST_COMMIT);
    }
}

/// The first needs no fault: the ledger knows what has been synced.
#[test]
fn with_no_sync_a_power_cut_loses_what_was_delivered_and_the_judge_finds_that() {
    let (calm, mistake) = (
        Scenario::roomy(3, 2).streaming(SECOND, 500..510, 5, None),
        Mistake::Replica(InReplica::NoSync),
    );
    calm.must_catch(mistake, UNSAFE_TOKEN);
    calm.cutting_power(3000..4000).must_catch(mistake, LOST_COMMIT);
}

#[test]
fn a_token_that_is_delivered_before_its_commit_is_found_with_no_fault() {
    let calm = Scenario::roomy(3, 2).streaming(SECOND, 500..501, 1, None);
    calm.must_catch(Mistake::Gateway(InGateway::DeliverBeforeCommit), UNSAFE_TOKEN);
}

/// Each duplicate makes a first token, and one of them loses.
#[test]
fn a_gateway_that_ignores_a_lost_append_splices_an_answer_and_the_judge_finds_that() {
    let mut scenario =
        Scenario::roomy(3, 2).streaming(SECOND, 500..510, 1, None).duplicated_after(0);
    (scenario.setup.engine, scenario.setup.conditions.latency) =
        (Engine::Vllm, Duration::from_millis(5));
    for mistake in [InGateway::TakeAnyRunsOutcome, InGateway::KeepTailAfterLoss] {
        scenario.must_catch(Mistake::Gateway(mistake), "an answer was spliced");
    }
}

#[test]
fn with_no_tombstone_a_late_retry_gets_a_second_text_and_the_judge_finds_that() {
    let mut scenario = Scenario::roomy(3, 2).asking(500..501, None).duplicated_after(70_000);
    scenario.setup.table.keep_answers = Duration::from_mins(1);
    scenario.must_catch(Mistake::Table(RuleMistake::NoTombstone), "two answers");
}

/// Each ID has duplicates, of which one may end at once while the other makes a token.
#[test]
fn an_append_after_the_ending_gives_two_answers_and_the_judge_finds_that() {
    let mut scenario =
        Scenario::roomy(3, 2).streaming(SECOND, 500..520, 1, Some(500)).duplicated_after(0);
    (scenario.setup.engine, scenario.setup.conditions.latency) =
        (Engine::Vllm, Duration::from_millis(5));
    scenario.scripts.iter_mut().for_each(|it| it.plan.max_tokens = MAY_BE_EMPTY);
    scenario.must_catch(Mistake::Table(RuleMistake::AppendAfterTheEnding), "two answers");
}

/// The stream's gateway dies, and the next cannot reach its decode, so it makes another. Once that one
/// has died too, the first stream is still there, and has gone another way.
#[test]
fn a_stream_that_is_adopted_unchecked_splices_an_answer_and_the_judge_finds_that() {
    let mut calm = Scenario::roomy(3, 2).streaming(SECOND, 500..501, 10, None);
    (calm.setup.engine, calm.setup.decode) = (Engine::Vllm, 2);
    let story = |decode| {
        calm.clone()
            .with(1000..3000, Harm::Kill(SECOND))
            .with(990..9000, Harm::Reject { one: [FIRST].into(), other: [decode].into() })
            .with(4000..9000, Harm::Kill(FIRST))
    };
    let (mistake, words) = (Mistake::Gateway(InGateway::AdoptUnchecked), "an answer was spliced");
    let mut stories = calm.setup.with_role(Role::Decode).map(story);
    let scenario = stories.find(|it| it.catches(mistake, words)).expect("no story caught it");
    assert!(!scenario.catches(Mistake::Table(RuleMistake::KeepFirstHint), ""));
    scenario.must_pass();
}

/// From then on the leader is paused, and it and a follower are cut off while the other three vote. The fourth
/// then gets an old disk, and rejoins beside the first two. The leader wakes once early, to mend its link.
fn with_a_forgotten_vote(from_ms: u64) -> Scenario {
    let mut calm = Scenario::roomy(5, 2).streaming(SECOND, 500..501, 3, None);
    calm.setup.conditions.latency = Duration::from_millis(1);
    let [leader, follower, candidate, forgetful, last] = [0, 1, 2, 3, 4].map(|it| calm.replica(it));
    let (away, old) = ([leader, follower], DiskLoss::Old { copied_at: Duration::from_millis(900) });
    calm.with(from_ms..1410, Harm::Freeze(leader))
        .with(1414..1520, Harm::Freeze(leader))
        .with(from_ms..3000, Harm::Reject { one: away.into(), other: [candidate, last].into() })
        .with(from_ms - 25..1300, Harm::Reject { one: away.into(), other: [forgetful].into() })
        .with(1290..3000, Harm::Reject { one: [candidate].into(), other: [forgetful].into() })
        .with(1300..1310, Harm::LoseDisk(forgetful, old))
        .with(1500..3000, Harm::Reject { one: [last].into(), other: [forgetful].into() })
}

/// Some story must have a problem with those words, and none without the mistake.
#[track_caller]
fn assert_some_story_catches(stories: Vec<Scenario>, mistake: InReplica, words: &str) {
    let found = stories.par_iter().find_first(|it| it.catches(Mistake::Replica(mistake), words));
    found.expect("no story caught it").must_pass();
}

#[test]
fn a_replica_that_keeps_its_old_term_helps_a_deposed_leader_and_the_judge_finds_that() {
    let stories = (1000..1040).step_by(5).map(with_a_forgotten_vote).collect();
    assert_some_story_catches(stories, InReplica::KeepOldTerm, UNSAFE_TOKEN);
}

/// The last vote is held up, from some moment of the election until the old leader has committed again.
#[test]
fn a_vote_of_an_earlier_life_elects_one_that_is_behind_and_the_judge_finds_that() {
    let story = |from_ms, at_ms| {
        let story = with_a_forgotten_vote(from_ms);
        let [candidate, forgetful, last] = [2, 3, 4].map(|it| story.replica(it));
        let (from, to) = ([candidate].into(), [last].into());
        story
            .with(at_ms..1700, Harm::Partition { from, to, both_ways: false })
            .with(at_ms..1300, Harm::Reject { one: [forgetful].into(), other: [last].into() })
            .with(at_ms + 6..1900, Harm::Freeze(candidate))
    };
    let stories = (1000..1040).step_by(10);
    let stories = stories.flat_map(|from| (from + 50..from + 110).map(move |at| story(from, at)));
    assert_some_story_catches(stories.collect(), InReplica::NoLives, LOST_COMMIT);
}

/// Some seed must have a problem with those words, and none without the mistake. To save time, only
/// seeds with a fault that `may_show` it are run.
#[track_caller]
fn assert_is_caught(
    mistake: Mistake,
    first_seed: u64,
    may_show: fn(&Scenario, &Fault) -> bool,
    words: &str,
) {
    let scenarios = (first_seed..).map(Scenario::from_seed);
    let chosen = scenarios.filter(|it| it.faults.iter().any(|fault| may_show(it, fault)));
    let chosen = Vec::from_iter(chosen.take(SEEDS_MAX));
    let catches = |it: &&Scenario| it.catches(mistake, words);
    let found = chosen.chunks(SEEDS_AT_ONCE).find_map(|it| it.par_iter().find_first(catches));
    let scenario = found.expect("no seed caught it");
    println!("{mistake:?} is caught by seed {}", scenario.seed);
    scenario.must_pass();
}

#[test]
fn with_no_lease_check_a_stream_goes_on_after_its_cancel() {
    let outlasts_a_lease = |scenario: &Scenario, fault: &Fault| {
        let lapsed = fault.during.start + scenario.setup.table.lease..fault.during.end;
        scenario.scripts.iter().any(|it| lapsed.contains(&it.plan.due))
    };
    assert_is_caught(
        Mistake::NoLeaseCheck,
        TABLE_SEEDS_FROM,
        outlasts_a_lease,
        "outlasted its cancel",
    );
}

#[test]
fn with_a_mistake_in_rejoining_a_committed_entry_is_lost() {
    // Such a loss is aimed at the followers that are ahead.
    let loses_a_disk = |scenario: &Scenario, it: &Fault| {
        matches!(it.harm.unaimed(), Harm::LoseDisk(..))
            && it.during.is_empty()
            && scenario.scripts.len() < 100
    };
    for mistake in [
        InReplica::PlainRaft,
        InReplica::CountItself,
        InReplica::CountAnyAnswer,
        InReplica::VoteForAnyLog,
    ] {
        assert_is_caught(Mistake::Replica(mistake), DISK_SEEDS.start, loses_a_disk, LOST_COMMIT);
    }
}

#[test]
fn with_no_sync_a_delivered_token_is_on_no_disk() {
    assert_is_caught(
        Mistake::Replica(InReplica::NoSync),
        DISK_SEEDS.start,
        |_, _| true,
        UNSAFE_TOKEN,
    );
}

#[test]
fn with_a_mistake_in_a_gateway_an_answer_is_not_the_tables() {
    for (mistake, words) in [
        (InGateway::DeliverBeforeCommit, UNSAFE_TOKEN),
        (InGateway::TakeAnyRunsOutcome, "two answers"),
        (InGateway::KeepTailAfterLoss, "two answers"),
    ] {
        assert_is_caught(Mistake::Gateway(mistake), SAMPLING_SEEDS_FROM, |_, _| true, words);
    }
}

#[test]
fn if_the_table_checks_only_an_appends_position_an_answer_is_spliced() {
    let mistake = Mistake::Table(RuleMistake::CheckOnlyThePosition);
    assert_is_caught(mistake, SAMPLING_SEEDS_FROM, |_, _| true, "an answer was spliced");
}

//! The judge must find each mistake that is planted in the nodes: in a world that is scripted to show
//! it, and in the seeds.

use std::panic;

use crate::cancel_tests::SECOND;
use crate::faults::{Fault, Harm};
use crate::setup::{Engine, Mistake};
use crate::table_tests::cancels_at_a_new_table_while_their_holder_is_cut_off;
use crate::{SAMPLING_SEEDS_FROM, Scenario, TABLE_SEEDS_FROM, ZONE_SEEDS_FROM};

/// Any change to the nodes changes which seeds catch a mistake. A search ends at the first that does,
/// and may go so far that only a lost ability to catch it can fail it.
const SEEDS_MAX: usize = 2000;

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

/// One follower falls behind. The other restarts, and the leader stops just as the first is back.
#[test]
fn an_empty_replicas_early_vote_elects_one_that_is_behind_and_the_judge_finds_that() {
    let calm = Scenario::roomy(3, 2).busy(500..2000);
    let [leader, restarted, behind] = [0, 1, 2].map(|it| calm.replica(it));
    let (one, other) = ([leader, restarted].into(), [behind].into());
    calm.at_leader(1000..1500, Harm::Reject { one, other })
        .at_leader(1490..3500, Harm::Freeze(leader))
        .at_leader(1495..1500, Harm::Kill(restarted))
        .must_catch(Mistake::EarlyVote, "lacks committed entries");
}

#[test]
fn with_no_restrictions_it_confirms_them_and_the_judge_finds_that_false() {
    cancels_at_a_new_table_while_their_holder_is_cut_off()
        .must_catch(Mistake::NoRestrictions, "outlasted its cancel");
}

#[test]
fn with_no_swap_two_duplicates_draw_two_samples_and_the_judge_finds_that() {
    let mut scenario =
        Scenario::roomy(3, 2).streaming(SECOND, 500..501, 1, None).duplicated_after(1);
    scenario.setup.engine = Engine::Vllm;
    scenario.must_catch(Mistake::NoSwap, "two answers");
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
    let scenario =
        chosen.take(SEEDS_MAX).find(|it| it.catches(mistake, words)).expect("no seed caught it");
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
fn with_votes_before_catching_up_a_committed_entry_is_lost() {
    assert_is_caught(Mistake::EarlyVote, TABLE_SEEDS_FROM, |_, _| true, "lacks committed entries");
}

#[test]
fn with_no_restrictions_a_new_table_confirms_a_cancel_falsely() {
    let hides_a_gateway_from_a_new_table = |scenario: &Scenario, fault: &Fault| {
        let replicas = Vec::from_iter(scenario.setup.replicas());
        let is_loss = |it: &&Fault| {
            matches!(&it.harm, Harm::Kill(id) | Harm::Lose(id) if replicas.contains(id))
                && fault.during.contains(&it.during.end)
        };
        matches!(fault.harm, Harm::Partition { .. } | Harm::Reject { .. } | Harm::Freeze(_))
            && 2 * scenario.faults.iter().filter(is_loss).count() > replicas.len()
    };
    assert_is_caught(
        Mistake::NoRestrictions,
        TABLE_SEEDS_FROM,
        hides_a_gateway_from_a_new_table,
        "outlasted its cancel",
    );
}

#[test]
fn with_no_swap_one_id_has_two_answers() {
    assert_is_caught(Mistake::NoSwap, SAMPLING_SEEDS_FROM, |_, _| true, "two answers");
}

#[test]
fn with_no_swap_of_holders_a_zone_that_is_cut_off_gives_a_second_answer() {
    let cuts_a_sampling_fleet = |scenario: &Scenario, fault: &Fault| {
        scenario.setup.engine == Engine::Vllm && fault.sides().is_some()
    };
    assert_is_caught(
        Mistake::NoSwapOfHolders,
        ZONE_SEEDS_FROM,
        cuts_a_sampling_fleet,
        "two answers",
    );
}

//! An answer that several gateways have had, or have at once.

use std::time::Duration;

use baton_lab::record::{Fate, Outcome};

use crate::Scenario;
use crate::cancel_tests::{FIRST, SECOND};
use crate::faults::Harm;
use crate::setup::Engine;

/// It is resumed at the first gateway, which loses the table, then its decode, and then dies.
#[test]
fn a_resumed_stream_delivers_nothing_from_a_place_that_the_table_does_not_know() {
    let mut scenario = Scenario::roomy(3, 2).streaming(SECOND, 500..501, 20, None);
    scenario.scripts[0].plan.conduct.retry_after_tokens = Some(2);
    for worker in scenario.setup.workers() {
        scenario = scenario.with(1500..1600, Harm::Kill(worker));
    }
    assert_resumes_soon(scenario, 1000);
}

/// The first gateway is cut off from the table from then until it dies, at 15 s.
fn assert_resumes_soon(scenario: Scenario, cut_at_ms: u64) {
    let harm = scenario.cut_off(FIRST);
    let scenario = scenario.with(cut_at_ms..15_000, harm).with(15_000..15_100, Harm::Kill(FIRST));
    let record = &scenario.records()[0];
    let resumed_at = record.connections.last().and_then(|it| it.first_token);
    assert_eq!(record.fate(), Fate::Complete);
    assert!(resumed_at.is_some_and(|at| at < Duration::from_secs(20)), "it was generated again");
}

/// Their decode dies while there is no table.
#[test]
fn both_streams_outlive_their_decode_and_a_restart_of_every_replica() {
    let mut scenario =
        Scenario::roomy(3, 2).streaming(SECOND, 500..501, 10, None).duplicated_after(200);
    for replica in scenario.setup.replicas() {
        scenario = scenario.with(2000..4000, Harm::Kill(replica));
    }
    for worker in scenario.setup.workers() {
        scenario = scenario.with(3000..3100, Harm::Kill(worker));
    }
    for connection in &scenario.records()[0].connections {
        assert!(connection.longest_gap.length < Duration::from_secs(5), "{connection:?}");
    }
}

#[test]
fn duplicates_at_many_gateways_all_complete() {
    for latency_ms in 1..=10 {
        let mut scenario = Scenario::roomy(3, 8).asking(500..501, None).duplicated_after(1000);
        (scenario.scripts[0].duplicates, scenario.scripts[0].plan.max_tokens) = (24, 250);
        scenario.setup.conditions.latency = Duration::from_millis(latency_ms);
        for connection in &scenario.records()[0].connections {
            assert!(matches!(connection.outcome, Outcome::Finished(_)), "{connection:?}");
        }
    }
}

/// The gateway that writes dies first.
#[test]
fn a_resume_finds_the_longer_of_two_streams() {
    let scenario = Scenario::roomy(3, 2).streaming(SECOND, 500..501, 20, None);
    assert_resumes_soon(scenario.duplicated_after(200).with(3000..3100, Harm::Kill(SECOND)), 1000);
}

/// The duplicate never hears from the table, and the first gateway can then reach only the table.
fn duplicates_that_win_and_are_refused() -> impl Iterator<Item = Scenario> {
    (1000..1010).map(|cut_at_ms| {
        let mut scenario =
            Scenario::roomy(3, 2).streaming(SECOND, 500..501, 2, None).duplicated_after(500);
        scenario.setup.engine = Engine::Vllm;
        scenario.setup.conditions.latency = Duration::from_millis(1);
        let (from, to) = (scenario.setup.replicas().collect(), [FIRST].into());
        let deaf = Harm::Partition { from, to, both_ways: false };
        let (from, to) = (scenario.setup.workers().chain([FIRST]).collect(), [SECOND].into());
        let alone = Harm::Partition { from, to, both_ways: true };
        scenario.with(cut_at_ms..9000, deaf).with(1050..9000, alone)
    })
}

#[test]
fn a_sampled_answer_is_not_superseded_by_a_duplicate_that_was_refused() {
    for scenario in duplicates_that_win_and_are_refused() {
        assert_eq!(scenario.fates(0..1), [Fate::Complete]);
    }
}

/// The duplicate comes as the replicas restart, at a gateway that cannot reach the workers.
#[test]
fn a_sampled_answer_outlives_a_rival_that_is_the_last_to_reach_the_table_again() {
    for (lost_at_ms, back_at_ms) in
        (2003..2009).flat_map(|it| [3000, 3200, 3400, 3600].map(|at| (it, at)))
    {
        let mut scenario =
            Scenario::roomy(3, 2).streaming(SECOND, 1500..1501, 5, None).duplicated_after(500);
        scenario.setup.engine = Engine::Vllm;
        scenario.setup.conditions.latency = Duration::from_millis(1);
        let (one, other) = (scenario.setup.workers().collect(), [FIRST].into());
        let scenario = scenario.with(1600..2500, Harm::Reject { one, other });
        let (one, other) = (scenario.setup.replicas().collect(), [FIRST].into());
        let scenario = scenario.with(2010..back_at_ms, Harm::Reject { one, other });
        scenario.losing_every_replica(lost_at_ms..2100).must_pass();
    }
}

/// Its decode and the duplicate's gateway both die.
#[test]
fn an_answer_is_not_lost_beside_a_refused_duplicate() {
    for scenario in duplicates_that_win_and_are_refused() {
        let workers = scenario.setup.workers();
        let scenario = workers.fold(scenario, |it, worker| it.with(1100..1200, Harm::Kill(worker)));
        assert_eq!(scenario.with(3000..3100, Harm::Kill(FIRST)).fates(0..1), [Fate::Complete]);
    }
}

/// They find at the same moment that the writer has died, and both ask its decode for the stream.
#[test]
fn followers_that_race_for_a_stream_leave_it_to_one_of_them() {
    for (seed, latency_ms) in (0..20).zip([1, 5].into_iter().cycle()) {
        let mut scenario =
            Scenario { seed, ..Scenario::roomy(3, 6) }.streaming(SECOND, 500..501, 10, None);
        (scenario.scripts[0].gateway, scenario.scripts[0].duplicates) = (None, 6);
        let conditions = &mut scenario.setup.conditions;
        [conditions.latency, conditions.jitter] = [Duration::from_millis(latency_ms); 2];
        let run = scenario.duplicated_after(500).with(2000..30_000, Harm::Kill(SECOND)).run(false);
        assert_eq!(run.problems.first(), None);
        assert!(run.longest_gap < Duration::from_secs(1), "{seed}: {:?}", run.longest_gap);
    }
}

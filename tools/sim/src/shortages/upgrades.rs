//! Conversations stay cached while workers are restarted.

use baton_lab::record::Fate;

use super::admitted::GAP_MAX;
use super::conversations::{Talk, elastic};
use super::{HOG, MODEST, ask, every, fleet};
use crate::Scenario;
use crate::faults::Harm;

const TALK: Talk = Talk { conversations: 12, tokens: 40_000, apart_ms: 400 };

/// Two turns of each conversation, with every worker restarted in turn between them.
fn upgraded(mut scenario: Scenario) -> Scenario {
    scenario = scenario.turn(MODEST, TALK, 0, 1000).turn(MODEST, TALK, 1, 30_000);
    for (worker, at) in scenario.setup.workers().zip(every(3000, 8000..26_000)) {
        scenario = scenario.with(at..at + 2000, Harm::Drain(worker));
    }
    scenario
}

#[test]
fn a_conversation_outlasts_every_worker_and_all_of_the_directory() {
    for (is_elastic, pages, host_pages) in
        [(true, 60_000, 0), (false, 60_000, 0), (true, 9000, 60_000)]
    {
        let mut scenario = elastic(2, 3, 3, pages);
        (scenario.setup.is_elastic, scenario.setup.host_pages) = (is_elastic, host_pages);
        let hits = upgraded(scenario).until(40_000).hits(TALK);
        assert_eq!(hits, [0, 12], "elastic: {is_elastic}, in host memory: {host_pages}");
    }
}

/// Two workers start late and empty. Each in turn dies while a third is being copied.
#[test]
fn a_hand_over_goes_to_another_successor_when_one_dies() {
    for killed in [2, 3] {
        let scenario = elastic(1, 1, 3, 60_000);
        let workers = Vec::from_iter(scenario.setup.workers());
        let scenario = (scenario.turn(MODEST, TALK, 0, 1000).turn(MODEST, TALK, 1, 16_000))
            .with(0..7000, Harm::Kill(workers[2]))
            .with(0..7000, Harm::Kill(workers[3]))
            .with(10_000..15_000, Harm::Drain(workers[1]))
            .with(10_020..11_000, Harm::Kill(workers[killed]));
        assert_eq!(scenario.until(26_000).hits(TALK), [0, 12], "{killed}");
    }
}

/// Each has a decode of its own, and no pool holds both.
#[test]
fn a_stream_that_could_stay_on_its_draining_worker_preempts_nobody() {
    for drained in 0..2 {
        let mut scenario = fleet(1000);
        (scenario.setup.decode, scenario.setup.prefill_pages) = (2, 100_000);
        let decode = Vec::from_iter(scenario.setup.receivers())[drained];
        let records = (scenario.sending(HOG, ask(12_000, 200), [500]))
            .sending(MODEST, ask(5000, 200), [1000])
            .with(2000..60_000, Harm::Drain(decode))
            .until(20_000);
        assert!(records.0.iter().all(|it| it.fate() == Fate::Complete), "a stream did not end");
        assert!(records.longest_pause(HOG).max(records.longest_pause(MODEST)) < GAP_MAX);
    }
}

/// The pool holds either stream whole, and not both. No worker is left but the one that drains.
#[test]
fn a_draining_worker_takes_back_a_stream_that_has_no_other_home() {
    let mut scenario = fleet(40).sending(MODEST, ask(200, 200), [500, 600]);
    (scenario.setup.prefill_pages, scenario.setup.is_elastic) = (40, true);
    for worker in scenario.setup.workers() {
        scenario = scenario.with(1000..600_000, Harm::Drain(worker));
    }
    let records = scenario.until(90_000);
    assert!(records.0.iter().all(|it| it.fate() == Fate::Complete), "a stream was lost");
    assert!(records.longest_pause(MODEST) > GAP_MAX, "the pool was not outgrown");
}

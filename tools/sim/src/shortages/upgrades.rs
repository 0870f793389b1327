//! Conversations stay cached while workers are restarted.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_lab::record::Fate;

use super::admitted::GAP_MAX;
use super::conversations::{Talk, elastic};
use super::{HOG, MODEST, Records, ask, every, fleet};
use crate::Scenario;
use crate::faults::Harm;
use crate::ids::ProcessId;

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

/// The second decode starts empty at 8 s, and the first gets SIGTERM a second later. Only they keep conversations.
fn replaced(gateways: usize, pages: u32, host_pages: u32) -> Scenario {
    let mut scenario = elastic(gateways, 1, 2, pages);
    (scenario.setup.prefill_pages, scenario.setup.host_pages) = (3000, host_pages);
    let [_, old, new] = Vec::from_iter(scenario.setup.workers())[..] else { unreachable!() };
    scenario.with(0..8000, Harm::Kill(new)).with(9000..600_000, Harm::Drain(old))
}

/// The pool, or host memory, holds only two more than it is handed.
#[test]
fn a_successor_evicts_the_oldest_conversations_first() {
    let talk = Talk { conversations: 18, tokens: 16_000, apart_ms: 400 };
    for (pages, host_pages) in [(20_500, 0), (3000, 20_500)] {
        let mut scenario = replaced(1, pages, host_pages);
        scenario.setup.prefill_pages = 1100;
        let mut scenario = (scenario.turn(MODEST, talk, 0, 500))
            .sending(HOG, ask(16_000, 20), every(400, 13_000..15_400))
            .turn(MODEST, talk, 1, 17_000);
        // The newest speak first.
        let turns = &mut scenario.scripts[24..];
        let dues = Vec::from_iter(turns.iter().map(|it| it.plan.due).rev());
        turns.iter_mut().zip(dues).for_each(|(script, due)| script.plan.due = due);
        let records = scenario.until(27_000);
        let hits = records.0[24..].iter().take_while(|it| it.cached_tokens >= talk.tokens).count();
        assert!(hits >= 12, "{hits} hits, with {host_pages} host pages");
    }
}

#[test]
fn a_hand_over_outlasts_the_gateway_that_arranged_it() {
    let talk = Talk { conversations: 16, ..TALK };
    let harms = [Harm::Kill, Harm::Freeze].map(|harm| [0, 1].map(|it| harm(ProcessId(it))));
    for (harm, at) in harms.into_iter().flatten().flat_map(|it| [(it.clone(), 8900), (it, 9300)]) {
        let scenario = replaced(2, 9000, 60_000).with(at..17_000, harm.clone());
        let scenario = scenario.turn(MODEST, talk, 0, 500).turn(MODEST, talk, 1, 22_000);
        let mut world = scenario.world_at(16_000);
        assert!(world.processes[3].running.is_none(), "it waits: {harm:?} at {at}");
        world.run_until(Duration::from_secs(32));
        assert_eq!(Records::taken_from(world).hits(talk), [0, 16], "{harm:?} at {at}");
    }
}

/// Each gateway has links to only some of the new workers, and no pool holds many conversations.
#[test]
fn every_worker_of_a_grid_finds_a_successor_of_its_own_when_all_drain_at_once() {
    let talk = Talk { conversations: 60, tokens: 40_000, apart_ms: 100 };
    let mut scenario = elastic(8, 16, 240, 13_000);
    let (old, new): (BTreeSet<_>, BTreeSet<_>) =
        scenario.setup.workers().partition(|it| it.0.is_multiple_of(2));
    scenario = scenario.with(0..10_000, Harm::Unlist(new.clone()));
    for (old, new) in old.into_iter().zip(new) {
        scenario = scenario.with(0..9000, Harm::Kill(new)).with(12_000..600_000, Harm::Drain(old));
    }
    let scenario = scenario.turn(MODEST, talk, 0, 1000).turn(MODEST, talk, 1, 20_000);
    assert_eq!(scenario.until(30_000).hits(talk), [0, 60]);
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

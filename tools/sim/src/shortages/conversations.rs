//! A conversation's next turn finds its pages, through whichever gateway it comes.

use std::ops::Range;

use baton_lab::record::Fate;
use baton_lab::traffic::{Part, Tenant};

use super::{ENDLESS, HOG, MODEST, Records, ask, every, fleet};
use crate::Scenario;
use crate::faults::Harm;
use crate::ids::ProcessId;

pub(super) fn elastic(gateways: usize, prefill: usize, decode: usize, pages: u32) -> Scenario {
    let mut scenario = fleet(pages);
    let setup = &mut scenario.setup;
    (setup.gateways, setup.prefill, setup.decode) = (gateways, prefill, decode);
    setup.is_elastic = true;
    scenario
}

/// So many conversations of one length.
#[derive(Clone, Copy)]
pub(super) struct Talk {
    pub(super) conversations: u64,
    pub(super) tokens: u32,
    pub(super) apart_ms: u64,
}

impl Scenario {
    /// One turn of each, through another gateway than its last.
    pub(super) fn turn(mut self, tenant: Tenant, talk: Talk, turn: u64, from_ms: u64) -> Self {
        for number in 0..talk.conversations {
            self = self.sending(MODEST, ask(100, 20), [from_ms + number * talk.apart_ms]);
            let gateway = ProcessId((number + 3 * turn) as usize % self.setup.gateways);
            let script = self.scripts.last_mut().unwrap();
            let history = Part::Words { seed: number << 40, count: talk.tokens };
            script.plan.prompt.insert(1, history);
            (script.gateway, script.plan.tenant) = (Some(gateway), tenant);
        }
        self
    }
}

impl Records {
    /// How many of each turn's requests found their history in a cache.
    #[track_caller]
    pub(super) fn hits(&self, talk: Talk) -> Vec<usize> {
        assert_eq!(self.0.iter().find(|it| it.fate() != Fate::Complete), None);
        let turns = self.0.chunks(talk.conversations as usize);
        turns.map(|turn| turn.iter().filter(|it| it.cached_tokens >= talk.tokens).count()).collect()
    }
}

#[test]
fn a_turn_finds_its_pages_outside_its_gateways_rows_and_another_tenant_does_not() {
    let talk = Talk { conversations: 16, tokens: 40_000, apart_ms: 200 };
    let scenario = elastic(8, 4, 192, 6000).turn(MODEST, talk, 0, 1000);
    let scenario = scenario.turn(MODEST, talk, 1, 6000).turn(HOG, talk, 2, 10_000);
    assert_eq!(scenario.until(16_000).hits(talk), [0, 16, 0]);
}

/// Every worker is stopped for a moment as each turn comes, so the directory and the holder are slow to answer.
#[test]
fn a_long_turn_finds_its_pages_though_workers_stall() {
    let talk = Talk { conversations: 8, tokens: 100_000, apart_ms: 1500 };
    let mut scenario = elastic(8, 4, 192, 20_000).turn(MODEST, talk, 0, 1000);
    for at in every(1500, 15_000..27_000) {
        let workers = scenario.setup.workers();
        scenario = workers.fold(scenario, |it, node| it.with(at..at + 120, Harm::Freeze(node)));
    }
    assert_eq!(scenario.turn(MODEST, talk, 1, 15_000).until(30_000).hits(talk), [0, 8]);
}

/// The prefill that has them all is starved of CPU from when a second one has started.
#[test]
fn a_turn_is_fetched_from_a_holder_that_is_avoided_for_being_slow() {
    let talk = Talk { conversations: 8, tokens: 40_000, apart_ms: 700 };
    let mut scenario = elastic(1, 2, 1, 20_000);
    scenario.setup.prefill_pages = 400_000;
    let workers = Vec::from_iter(scenario.setup.workers());
    let scenario = scenario.with(0..8000, Harm::Kill(workers[1])).turn(MODEST, talk, 0, 1000);
    let scenario = scenario.with(10_000..30_000, Harm::Starve(workers[0]));
    let scenario = scenario.sending(HOG, ask(100, 1), every(100, 10_000..20_000));
    let records = scenario.turn(MODEST, talk, 1, 14_000).until(25_000);
    assert_eq!(records.of(MODEST).filter(|it| it.cached_tokens >= talk.tokens).count(), 8);
}

#[test]
fn a_short_prompt_does_not_queue_behind_a_long_one_while_another_worker_is_idle() {
    let mut scenario = fleet(40_000);
    scenario.setup.prefill = 2;
    let scenario = scenario.sending(HOG, ask(20_000, 1), every(1000, 1000..17_000));
    let records = scenario.sending(MODEST, ask(500, 1), every(1000, 1020..17_000)).until(18_000);
    let slowest = records.of(MODEST).map(|it| it.first_token().unwrap() - it.due).max().unwrap();
    assert!(slowest.as_millis() < 60, "{slowest:?}");
}

#[test]
fn a_turn_finds_its_pages_from_a_gateway_of_any_zone_and_they_stay_in_theirs() {
    for tokens in [1600, 40_000] {
        let talk = Talk { conversations: 16, tokens, apart_ms: 200 };
        let mut scenario = elastic(8, 6, 96, 12_000);
        scenario.setup.zones = 3;
        let world =
            scenario.turn(MODEST, talk, 0, 1000).turn(MODEST, talk, 1, 6000).world_at(12_000);
        assert_eq!(world.network.hits.page_bytes_across_zones, 0);
        assert_eq!(Records::taken_from(world).hits(talk), [0, 16]);
    }
}

#[test]
fn a_turn_finds_its_pages_among_more_prefill_nodes_than_a_gateway_may_link_to() {
    let talk = Talk { conversations: 2000, tokens: 400, apart_ms: 1 };
    let scenario = elastic(16, 1500, 96, 4000);
    let mut scenario = scenario.turn(MODEST, talk, 0, 1000).turn(MODEST, talk, 1, 4000);
    for (number, script) in scenario.scripts.iter_mut().enumerate() {
        script.gateway = Some(ProcessId(number / 2000));
    }
    let world = scenario.world_at(8000);
    let links = world.network.links_max(ProcessId(0));
    assert!((800..=910).contains(&links), "{links}");
    assert_eq!(Records::taken_from(world).hits(talk), [0, 2000]);
}

/// A burst of prompts releases decodes before the first turns. Two are back by the second turns, so
/// a hash would send some of those to them.
fn assert_short_turns_find_their_decodes(burst_every_ms: usize, seeds: Range<u64>) {
    let talk = Talk { conversations: 100, tokens: 1600, apart_ms: 20 };
    let scenario = elastic(2, 4, 16, 30_000)
        .sending(HOG, ask(8000, 1), every(burst_every_ms, 500..1000))
        .turn(MODEST, talk, 0, 2000)
        .turn(MODEST, talk, 1, 74_000);
    for seed in seeds {
        let reused = Scenario { seed, ..scenario.clone() }.world_at(78_000).hits().pages_reused;
        assert_eq!(reused, talk.conversations * 100, "turns missed their decodes with seed {seed}");
    }
}

#[test]
fn a_short_turn_finds_its_decode_in_a_large_fleet_whose_roles_have_changed() {
    assert_short_turns_find_their_decodes(5, 0..4);
}

/// With a burst that barely makes prompts queue, only one gateway may see that.
#[test]
fn a_short_turn_finds_its_decode_after_any_burst() {
    assert_short_turns_find_their_decodes(10, 0..64);
}

#[test]
fn a_short_turn_finds_its_decode_after_every_large_burst() {
    assert_short_turns_find_their_decodes(5, 4..200);
}

#[test]
fn conversations_that_would_not_fit_twice_are_all_cached() {
    // They fill half of the four pools.
    let talk = Talk { conversations: 24, tokens: 40_000, apart_ms: 500 };
    let turns = (0..3).fold(elastic(2, 1, 3, 30_000), |scenario, turn| {
        scenario.turn(MODEST, talk, turn, 1000 + 13_000 * turn)
    });
    assert_eq!(turns.until(42_000).hits(talk), [0, 24, 24]);
}

/// A hash may deal a worker twelve of the conversations, and two streams may be passing through it.
#[test]
fn streams_that_pass_through_a_decode_push_no_conversation_out_of_its_host_memory() {
    let talk = Talk { conversations: 30, tokens: 40_000, apart_ms: 500 };
    let mut scenario = elastic(2, 1, 3, 6000);
    scenario.setup.host_pages = 36_000;
    let scenario = scenario.turn(MODEST, talk, 0, 1000).turn(MODEST, talk, 1, 17_000);
    assert_eq!(scenario.until(34_000).hits(talk), [0, 30]);
}

#[test]
fn a_stale_hint_or_a_lost_directory_costs_only_a_pass() {
    let talk = Talk { conversations: 8, tokens: 40_000, apart_ms: 400 };
    let scenario = (0..3).fold(elastic(2, 2, 4, 30_000), |scenario, turn| {
        scenario.turn(MODEST, talk, turn, 1000 + 8000 * turn)
    });
    // The one that is left has half of the directory.
    let workers = Vec::from_iter(scenario.setup.workers().skip(1)).into_iter();
    let scenario = workers.fold(scenario, |it, worker| it.with(6000..6100, Harm::Kill(worker)));
    let hits = scenario.until(25_000).hits(talk);
    assert!(hits[1] < 8 && hits[2] == 8, "{hits:?}");
}

/// A prefill's pool holds one turn at a time, and four conversations are in three workers' host memory.
#[test]
fn a_turn_waits_for_the_worker_that_has_it_though_another_is_idle() {
    let talk = Talk { conversations: 4, tokens: 120_000, apart_ms: 2000 };
    let mut scenario = fleet(40_000);
    let setup = &mut scenario.setup;
    (setup.prefill, setup.prefill_pages, setup.host_pages) = (3, 9000, 40_000);
    let at_once = Talk { apart_ms: 5, ..talk };
    let scenario = scenario.turn(MODEST, talk, 0, 1000).turn(MODEST, at_once, 1, 10_000);
    assert_eq!(scenario.until(16_000).hits(talk), [0, 4]);
}

/// Streams fill the only decode's steps, so it runs no pass and takes no turn. Then a second one starts.
#[test]
fn a_turn_is_fetched_from_a_holder_that_has_no_time_for_it() {
    let talk = Talk { conversations: 8, tokens: 40_000, apart_ms: 700 };
    let mut scenario = elastic(1, 1, 2, 100_000);
    scenario.setup.prefill_pages = 12_000;
    let late = scenario.setup.workers().last().unwrap();
    let scenario = scenario.with(0..14_000, Harm::Kill(late)).turn(MODEST, talk, 0, 1000);
    let scenario = scenario.sending(MODEST, ask(20, ENDLESS), every(8, 8000..12_500));
    let Records(records) = scenario.turn(MODEST, talk, 1, 17_000).until(25_000);
    assert_eq!(records.iter().filter(|it| it.cached_tokens >= talk.tokens).count(), 8);
}

/// The prefills' pools hold a quarter of them, and a gateway uses a twelfth of the decodes.
#[test]
fn a_large_grid_keeps_conversations_in_its_decodes_too() {
    let talk = Talk { conversations: 16, tokens: 40_000, apart_ms: 500 };
    let scenario = elastic(24, 2, 600, 6000).turn(MODEST, talk, 0, 1000);
    assert_eq!(scenario.turn(MODEST, talk, 1, 10_000).until(20_000).hits(talk), [0, 16]);
}

mod known_issues {
    use super::*;

    /// A restarted worker has an empty cache, and the fleet is sized for turns that find theirs.
    #[test]
    #[should_panic(expected = "turns were refused")]
    fn no_turn_is_refused_while_workers_are_restarted_one_at_a_time() {
        let refused = |restarts: usize| {
            let talk = Talk { conversations: 20, tokens: 200_000, apart_ms: 4000 };
            let mut scenario = elastic(1, 2, 4, 100_000).turn(MODEST, talk, 0, 1000);
            for turn in 1..8 {
                let talk = Talk { apart_ms: 150, ..talk };
                scenario = scenario.turn(MODEST, talk, turn, 82_000 + 3000 * turn);
            }
            for (worker, at) in
                scenario.setup.workers().zip(every(3000, 86_000..104_000)).take(restarts)
            {
                scenario = scenario.with(at..at + 1500, Harm::Drain(worker));
            }
            scenario.until(120_000).0.iter().filter(|it| it.fate() == Fate::Busy).count()
        };
        assert_eq!(refused(0), 0, "the control");
        assert_eq!(refused(6), 0, "turns were refused");
    }
}

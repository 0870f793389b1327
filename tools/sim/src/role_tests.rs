//! Elastic roles where not every worker can stand in for every other.

use std::ops::Range;
use std::time::Duration;

use baton_lab::record::{Fate, Outcome, Record};
use baton_lab::score::is_good;
use baton_lab::traffic::{Lane, Plan, PlanId, Traffic};
use baton_protocol::Role;
use baton_transport::FenceKind;

use crate::faults::Harm;
use crate::models::{ModelSetup, Naming};
use crate::setup::{Engine, Setup};
use crate::{CLASS_SEEDS, ELASTIC_SEEDS_FROM, Scenario};

fn elastic(prefill: usize, decode: usize, pages: u32) -> Scenario {
    let mut scenario = Scenario::calm(pages);
    scenario.setup = Setup {
        gateways: 1,
        prefill,
        decode,
        prefill_pages: pages,
        is_elastic: true,
        ..scenario.setup
    };
    scenario
}

impl Scenario {
    /// Prompts that share no prefix.
    fn loaded(
        mut self,
        rate: f64,
        [input_tokens, output_tokens]: [u32; 2],
        during_s: Range<u64>,
    ) -> Self {
        let [start, end] = [during_s.start, during_s.end].map(Duration::from_secs);
        let plans =
            Traffic::Fixed { input_tokens, output_tokens }.plans(during_s.start, rate, Lane::WHOLE);
        for (number, plan) in plans.enumerate() {
            let due = start + Duration::from_secs_f64(number as f64 / rate);
            if due >= end {
                break;
            }
            self.scripts.push(Plan { id: PlanId(self.scripts.len() as u64), due, ..plan }.into());
        }
        self
    }
}

/// By whichever version.
fn is_finished(record: &Record) -> bool {
    matches!(record.connections[0].outcome, Outcome::Finished(_))
}

#[test]
fn a_burst_leaves_no_version_without_a_stage() {
    for (prefill, decode) in [(4, 4), (4, 5), (3, 6)] {
        let mut scenario = elastic(prefill, decode, 50_000).loaded(70.0, [8000, 5], 1..4).loaded(
            45.0,
            [8000, 5],
            8..12,
        );
        scenario.setup.models = ModelSetup::dealt(prefill, decode, &[3.0, 1.0]);
        scenario.setup.models.naming = Naming::None;
        let mut world = scenario.world(false);
        world.wait(Duration::from_secs(30), |world| world.clients.are_done());
        let later = world.clients.tally.records.iter().filter(|it| it.due.as_secs() >= 8);
        assert_eq!(later.filter(|it| is_finished(it)).count(), 180, "on {prefill} + {decode}");
    }
}

#[test]
fn pages_stay_in_small_zones_while_their_roles_change() {
    for (prefill, decode) in [(3, 3), (6, 3), (3, 6)] {
        let mut scenario = elastic(prefill, decode, 20_000).loaded(9.0, [16_000, 250], 1..26);
        scenario.setup.zones = 3;
        let (world, records) = scenario.play();
        let across = world.hits().page_bytes_across_zones as f64 / world.hits().page_bytes as f64;
        let served = records.iter().filter(|it| is_finished(it)).count();
        println!("{prefill} + {decode}: {across} crossed, {served} served");
        assert!(
            across < 0.05 && served >= 221,
            "{prefill} + {decode}: {across} crossed, {served} served"
        );
    }
}

#[test]
fn the_last_worker_goes_on_with_every_stream_and_serves_new_requests() {
    for lost in [Role::Prefill, Role::Decode] {
        for harm in [Harm::Kill, Harm::Freeze, Harm::Drain] {
            let mut scenario = elastic(1, 1, 400).asking(1000..1005, None).asking(5000..5005, None);
            scenario.setup.host_pages = 400;
            let harm = harm(scenario.setup.with_role(lost).next().unwrap());
            let scenario = scenario.with(2000..100_000, harm);
            let records = scenario.play().1;
            assert!(records.iter().all(|it| it.fate() == Fate::Complete), "{scenario}");
        }
    }
}

/// Its pool has 6,400 tokens.
fn is_served_by_the_last_worker(tokens: [u32; 2]) -> bool {
    let scenario = elastic(1, 1, 400).loaded(1.0, tokens, 5..6);
    let prefill = scenario.setup.with_role(Role::Prefill).next().unwrap();
    scenario.with(2000..100_000, Harm::Kill(prefill)).play().1[0].fate() == Fate::Complete
}

#[test]
fn the_last_worker_serves_a_request_that_its_pool_holds_only_once() {
    for tokens in [[4000, 5], [6380, 5], [10, 4000]] {
        assert!(is_served_by_the_last_worker(tokens), "{tokens:?} was not served");
    }
}

#[test]
fn the_last_worker_does_not_count_a_requests_own_stream_against_its_prompt() {
    let scenario = elastic(1, 1, 40_000).loaded(1.0, [200_000, 5], 5..6);
    let decode = scenario.setup.with_role(Role::Decode).next().unwrap();
    assert_eq!(scenario.with(2000..100_000, Harm::Kill(decode)).play().1[0].fate(), Fate::Complete);
}

/// The two do not fit together, so one of them is also paused there, and computed again.
#[test]
fn the_last_worker_goes_on_with_streams_that_its_pool_holds_only_once() {
    for harm in [Harm::Kill, Harm::Freeze, Harm::Drain] {
        for prompts in [&[4000][..], &[3300, 2900]] {
            let load =
                |it: Scenario, (second, &tokens)| it.loaded(1.0, [tokens, 400], second..second + 1);
            let scenario = (1..).zip(prompts).fold(elastic(1, 1, 400), load);
            let harm = harm(scenario.setup.with_role(Role::Decode).next().unwrap());
            let scenario = scenario.with(2600..200_000, harm);
            let is_served = |it: &Record| it.fate() == Fate::Complete && it.ended().as_secs() < 30;
            assert!(scenario.play().1.iter().all(is_served), "{scenario}");
        }
    }
}

/// Its pool is so small that it refuses prompts after it has admitted their streams.
#[test]
fn the_last_worker_fences_the_pages_that_it_sends_itself() {
    for fence in [FenceKind::Revoke, FenceKind::Drain] {
        let mut scenario = elastic(1, 1, 16);
        scenario.setup.fence = fence;
        for round in 0..120 {
            let at_ms = 2000 + 100 * round;
            scenario = scenario.asking(at_ms..at_ms + 3, Some(round % 12));
        }
        scenario.scripts.iter_mut().for_each(|it| it.plan.max_tokens = 60);
        let decode = scenario.setup.with_role(Role::Decode).next().unwrap();
        let report = scenario.with(500..20_000, Harm::Kill(decode)).run(false);
        assert_eq!(report.problems.first(), None);
        assert!(report.hits.tickets_quarantined > 30, "{}", report.hits);
    }
}

/// The streams fill the decode worker while one of the prefill workers has the long prompt.
#[test]
fn a_worker_does_not_turn_to_decode_in_the_middle_of_a_long_prompt() {
    // A prompt's hash chooses its worker.
    for second in 1..5 {
        let mut scenario = elastic(2, 1, 40_000)
            .loaded(1.0, [260_000, 5], second..second + 1)
            .loaded(10.0, [10_000, 30], second + 1..second + 3);
        scenario.setup.decode_pages = 19_000;
        scenario.scripts.iter_mut().for_each(|it| it.plan.tenant.0 = 0);
        let records = scenario.play().1;
        let bad = records.iter().filter(|it| is_good(it) != Some(true));
        assert_eq!(bad.count(), 0, "from second {second}");
    }
}

mod known_issues {
    use baton_lab::traffic::Part;

    use super::*;

    #[test]
    #[should_panic(expected = "it was not served")]
    fn the_last_worker_serves_a_request_that_needs_the_last_page_of_its_pool() {
        assert!(is_served_by_the_last_worker([6390, 5]), "it was not served");
    }

    #[test]
    #[should_panic(expected = "of page bytes crossed")]
    fn cached_prompts_stay_in_their_zone_in_a_fleet_that_is_near_its_limit() {
        let mut scenario = elastic(3, 6, 20_000).loaded(24.0, [2000, 250], 1..21);
        scenario.setup.zones = 3;
        for (number, script) in (0..).zip(&mut scenario.scripts) {
            script.plan.prompt.insert(1, Part::Words { seed: (number % 4) << 40, count: 14_000 });
        }
        let hits = scenario.play().0.network.hits;
        let percent = 100 * hits.page_bytes_across_zones / hits.page_bytes;
        assert!(percent < 5, "{percent}% of page bytes crossed");
    }
}

#[test]
fn promises_hold_with_elastic_roles_in_front_of_vllm() {
    let run = |seed| {
        let mut scenario = Scenario::from_seed(seed);
        scenario.setup.engine = Engine::Vllm;
        let run = scenario.run(false);
        assert!(run.problems.is_empty(), "seed {seed}: {:?}", run.problems);
        run.hits.role_changes
    };
    let with_classes = (CLASS_SEEDS.start + ELASTIC_SEEDS_FROM..).take(50);
    assert!((ELASTIC_SEEDS_FROM..).take(50).chain(with_classes).map(run).sum::<u64>() > 50);
}

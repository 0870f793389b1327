//! Pages of a real model's size, on which a long prefix is gigabytes.

use std::time::Duration;

use baton_lab::record::{Fate, Record};
use baton_lab::traffic::Part;

use super::{Ask, HOG, MODEST, PREFILL, Records, ask, every, fleet};
use crate::Scenario;
use crate::conditions::{Scale, Speed};
use crate::faults::Harm;

const END_MS: u64 = 60_000;

/// Each worker has a link of that speed.
pub(super) fn fleet_on(gbit_per_s: u64) -> Scenario {
    let (mut scenario, bytes_per_s) = (fleet(100_000), gbit_per_s * 125_000_000);
    let (setup, speed) = (&mut scenario.setup, Speed { bytes_per_s, delay: Duration::ZERO });
    setup.conditions.scale = Scale::new(setup.layout, 1_100_000, bytes_per_s);
    setup.is_elastic = true;
    let links = setup.workers().map(|worker| Harm::SlowLink { machines: [worker].into(), speed });
    links.fold(scenario, |scenario, link| scenario.with(0..END_MS, link))
}

/// Conversations begin one by one. Prefill then loses its cache, and they all come back at once.
#[track_caller]
fn assert_prefixes_are_fetched(gbit_per_s: u64, conversations: usize, tokens: u32) {
    let first_turns = every(3000, 1000..END_MS).take(conversations);
    let mut scenario = fleet_on(gbit_per_s)
        .sending(MODEST, ask(100, 5), first_turns.chain(vec![50_000; conversations]))
        .with(40_000..40_100, Harm::Kill(PREFILL));
    for (number, script) in scenario.scripts.iter_mut().enumerate() {
        let seed = ((number % conversations) as u64) << 40;
        script.plan.prompt[0] = Part::Words { seed, count: tokens };
    }
    for record in &scenario.until(END_MS).0[conversations..] {
        assert_eq!((record.fate(), record.cached_tokens), (Fate::Complete, tokens));
    }
}

/// 6,250 pages are 55 Gbit.
#[test]
fn a_link_carries_modelled_pages_at_nearly_its_speed_and_no_faster() {
    let records = fleet_on(25).sending(MODEST, ask(100_000, 1), [1000]).until(10_000);
    let waited = |record: &Record| (record.first_token().unwrap() - record.due).as_millis();
    assert!((2200..2400).contains(&waited(&records.0[0])), "{:?}", records.0);
}

#[test]
fn a_prefix_is_fetched_over_a_link_that_is_quicker_than_a_pass() {
    assert_prefixes_are_fetched(400, 1, 100_000);
}

#[test]
fn a_request_whose_prefix_takes_longer_than_a_refusal_may_is_served() {
    assert_prefixes_are_fetched(55, 1, 240_000);
}

#[test]
fn one_tenant_may_have_many_long_prefixes_on_their_way() {
    assert_prefixes_are_fetched(400, 12, 100_000);
}

/// Prefill is killed in the second turn's passes, and comes back with an empty cache.
#[test]
fn a_turn_that_loses_its_prefill_worker_still_fetches_its_prefix() {
    let records = fleet_on(400)
        .sending(MODEST, Ask { shared: 100_000, ..ask(20_000, 5) }, [1000, 10_000])
        .with(10_100..10_150, Harm::Kill(PREFILL))
        .until(20_000);
    assert_eq!((records.0[1].fate(), records.0[1].cached_tokens), (Fate::Complete, 100_000));
}

/// Another tenant's prompt pushes the first turn out of the decode's pool, and then prefill loses its caches.
#[test]
fn a_prefix_in_a_decodes_host_memory_is_loaded_once_for_its_stream_and_for_its_prefill() {
    let mut scenario = fleet_on(400);
    let setup = &mut scenario.setup;
    (setup.prefill_pages, setup.decode_pages, setup.host_pages) = (2000, 2000, 10_000);
    let world = scenario
        .sending(MODEST, Ask { shared: 30_000, ..ask(100, 5) }, [1000, 15_000])
        .sending(HOG, ask(31_900, 5), [3000])
        .with(5000..5100, Harm::Kill(PREFILL))
        .world_at(17_000);
    let loaded = world.hits().host_pages_loaded;
    assert_eq!(Records::taken_from(world).0[2].cached_tokens, 30_000);
    assert!((1800..=1875).contains(&loaded), "{loaded}");
}

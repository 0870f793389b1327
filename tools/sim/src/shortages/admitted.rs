//! Requests that were admitted, and then hang or fail.

use std::time::Duration;

use baton_lab::record::{Fate, Record};
use baton_lab::traffic::Tenant;
use baton_transport::FaultKind;

use super::{
    Ask, DECODE, ENDLESS, GATEWAY, HOG, MODEST, PREFILL, Records, ask, every, fleet, pause_of,
};
use crate::Scenario;
use crate::faults::Harm;

/// Time enough to prefill the longest stream again, three times over.
const PAUSE_MAX: Duration = Duration::from_secs(10);

/// Between two tokens of a stream that is good.
pub(super) const GAP_MAX: Duration = Duration::from_millis(500);

/// The decode worker is killed, and is back at once.
fn assert_streams_go_on(scenario: Scenario, killed_at_ms: u64) {
    let kill = killed_at_ms..killed_at_ms + 100;
    let records = scenario.with(kill, Harm::Kill(DECODE)).until(killed_at_ms + 12_000);
    records.assert_overloaded();
    let pause = records.longest_pause(MODEST);
    assert!(pause < PAUSE_MAX, "a stream waited behind new prompts for {pause:?}");
}

#[test]
fn a_long_stream_that_loses_its_worker_is_not_deferred_for_new_prompts() {
    let mut scenario = fleet(40_000).sending(MODEST, ask(200_000, ENDLESS), [500]);
    for tenant in 1..=8 {
        let from_ms = 4500 + 25 * u64::from(tenant);
        scenario = scenario.sending(Tenant(tenant), ask(8000, 1), every(200, from_ms..24_000));
    }
    assert_streams_go_on(scenario, 12_000);
}

/// Each turn of these conversations may wait for 7 s, so prefill's queue is long though nobody is late.
#[test]
fn a_short_stream_that_loses_its_worker_passes_a_long_queue() {
    let turn = Ask { shared: 240_000, ..ask(10_000, 1) };
    let mut scenario = fleet(250_000).sending(MODEST, ask(100, ENDLESS), [500]);
    scenario.setup.decode = 2;
    let turns = [500].into_iter().chain(every(50, 6000..6700)).chain(every(220, 6700..22_000));
    assert_streams_go_on(scenario.sending(HOG, turn, turns), 10_000);
}

#[test]
fn a_stream_that_loses_its_worker_gets_prefills_pages_before_new_prompts() {
    let mut scenario = fleet(4200).sending(MODEST, ask(60_000, 2000), [500]);
    scenario.setup.decode_pages = 20_000;
    assert_streams_go_on(scenario.sending(HOG, ask(2000, 1), every(4, 1500..17_000)), 5000);
}

/// Prefill only just has time for some. The short ones first teach the gateway that transfers are quick.
#[test]
fn a_very_long_prompt_is_served_or_refused_as_busy() {
    let records = fleet(100_000)
        .sending(MODEST, ask(20, 1), every(20, 500..30_000))
        .sending(HOG, ask(170_000, 1), every(50, 30_000..33_000))
        .until(42_000);
    records.assert_overloaded();
    let failure = records.of(HOG).find_map(Record::failure);
    assert_eq!(failure, None, "an admitted request failed with no fault");
}

/// Both outgrow prefill's pool, and then fill decode's. A refusal at the start would do too.
#[test]
fn a_stream_that_outgrows_prefills_pool_does_not_fail() {
    let failure = |prefill_pages| {
        let mut scenario = fleet(40).sending(MODEST, ask(200, 200), [500, 600]);
        scenario.setup.prefill_pages = prefill_pages;
        let records = scenario.until(90_000);
        records.of(MODEST).filter(|it| it.first_token().is_some()).find_map(Record::failure)
    };
    assert_eq!(failure(40), None, "the control");
    assert_eq!(failure(16), None, "an admitted stream failed for a full pool");
}

/// The pool holds any one of the long streams whole, and no two.
#[test]
fn streams_that_outgrow_a_pool_all_end_whole_and_pause_no_tenant_within_its_share() {
    for hogs in [[HOG, HOG], [HOG, Tenant(2)]] {
        let records = fleet(200)
            .sending(hogs[0], ask(1000, 2000), [500])
            .sending(hogs[1], ask(1000, 2000), [600])
            .sending(MODEST, ask(20, 600), [5000])
            .sending(MODEST, ask(20, 20), every(2000, 20_000..60_000))
            .until(100_000);
        let pause = records.longest_pause(HOG).max(records.longest_pause(hogs[1]));
        assert!(pause > GAP_MAX, "the pool was not outgrown");
        assert!(records.0.iter().all(|it| it.fate() == Fate::Complete), "a stream did not end");
        let pause = records.longest_pause(MODEST);
        assert!(pause < GAP_MAX, "a modest tenant's stream stood still for {pause:?}");
    }
}

#[test]
fn a_stream_whose_link_breaks_while_writes_are_held_goes_on_where_it_is() {
    let hold = Harm::Nic { decode: DECODE, kind: FaultKind::HoldWrites, up_to_ms: None };
    let mut scenario = fleet(6000)
        .sending(MODEST, ask(500, ENDLESS), every(10, 500..700))
        .with(2000..12_000, hold);
    for at_ms in every(1000, 4000..10_000) {
        scenario = scenario.with(at_ms..at_ms + 1, Harm::Reset(DECODE));
    }
    let pause = scenario.until(14_000).longest_pause(MODEST);
    assert!(pause < GAP_MAX, "a stream stood still for {pause:?}");
}

/// Its streams have grown since they were admitted, so as new requests some would not fit.
#[test]
fn a_full_worker_gives_back_every_stream_whose_link_has_broken() {
    let hold = Harm::Nic { decode: DECODE, kind: FaultKind::HoldWrites, up_to_ms: None };
    let mut scenario = fleet(400_000).with(8000..14_000, hold);
    for (tenant, at_ms) in (0..4).cycle().zip(every(10, 500..7900)) {
        scenario = scenario.sending(Tenant(tenant), ask(2000, ENDLESS), [at_ms]);
    }
    let records = scenario.with(10_000..10_001, Harm::Reset(DECODE)).until(13_000);
    records.assert_overloaded();
    let pause = pause_of(records.0.iter().filter(|it| it.first_token().is_some()));
    assert!(pause < GAP_MAX, "a stream stood still for {pause:?}");
}

/// The link to decode lasts for half a second on average.
#[test]
fn streams_go_on_while_flipped_bits_keep_breaking_their_links() {
    let scenario = fleet(40_000)
        .sending(MODEST, ask(20_000, ENDLESS), every(300, 500..3500))
        .with(5000..25_000, Harm::FlipBits { node: GATEWAY, one_in: 50 });
    let pause = scenario.until(26_000).longest_pause(MODEST);
    assert!(pause < 4 * GAP_MAX, "a stream stood still for {pause:?}");
}

/// The hog's streams leave a millisecond of each step. The others would need four together, but they
/// arrive a pass's worth at a time, and end at once.
#[test]
fn no_stream_is_held_back_for_others_whose_prompts_are_still_queued() {
    let mut scenario = fleet(40_000).sending(HOG, ask(20, ENDLESS), every(2, 500..1430));
    scenario = scenario.sending(MODEST, ask(1000, 1), every(1, 3000..3060));
    let records = scenario.until(5000);
    assert_eq!(records.served(MODEST, 0), 100);
    let pause = records.longest_pause(HOG);
    assert!(pause < Duration::from_millis(60), "a stream was held back for {pause:?}");
}

/// Requests of all sizes up to that one, from so many tenants, of which the first ask most often.
fn crowd(
    mut scenario: Scenario,
    tenants: u32,
    most: Ask,
    at_ms: impl Iterator<Item = u64>,
) -> Scenario {
    for (number, at_ms) in (0..).zip(at_ms) {
        let luck = baton_model::mix(number) as u32;
        let tenant = Tenant(((luck >> 8) % tenants).min((luck >> 20) % tenants) as _);
        scenario = scenario.sending(tenant, Ask { own: most.own >> (luck % 5), ..most }, [at_ms]);
    }
    scenario
}

/// Streams keep outgrowing two small pools, and are sent from one to the other.
fn with_pools_outgrown() -> Records {
    let mut scenario = fleet(1000);
    scenario.setup.decode = 2;
    let most = Ask { shared: 512, ..ask(200, 1000) };
    let records = crowd(scenario, 30, most, every(10, 500..20_000)).until(20_100);
    records.assert_overloaded();
    records
}

#[test]
fn no_request_is_admitted_to_pages_that_an_earlier_pull_is_waiting_for() {
    assert_eq!(with_pools_outgrown().0.iter().find_map(Record::failure), None);
}

/// Some retries wait in prefill's queue until just before their refusal is due.
#[test]
fn retries_whose_pages_are_held_again_are_refused_in_time() {
    let mut scenario = fleet(20_000);
    scenario.setup.decode = 4;
    for decode in Vec::from_iter(scenario.setup.receivers()) {
        let hold = Harm::Nic { decode, kind: FaultKind::HoldWrites, up_to_ms: None };
        scenario = scenario.with(1000..9000, hold);
    }
    let records = crowd(scenario, 5, ask(16_000, 1), every(50, 500..8000)).until(8100);
    records.assert_overloaded();
    assert_eq!(records.0.iter().find_map(Record::failure), None);
}

/// A pool holds about a dozen streams, so each long one is over an equal share of it.
#[test]
fn equal_tenants_seldom_preempt_each_other_in_full_pools() {
    let mut scenario = fleet(12_500);
    (scenario.setup.gateways, scenario.setup.decode) = (4, 8);
    scenario.setup.prefill_pages = 100_000;
    for (number, at_ms) in (0..).zip(every(80, 500..40_000)) {
        let luck = baton_model::mix(number) as u32;
        let ask = ask([5000, 10_000, 20_000, 30_000][luck as usize % 4], 400 + (luck >> 8) % 1200);
        scenario = scenario.sending(Tenant(((luck >> 20) % 40) as _), ask, [at_ms]);
    }
    let records = scenario.until(40_000);
    records.assert_overloaded();
    let begun = Vec::from_iter(records.0.iter().filter(|it| it.first_token().is_some()));
    let paused = begun.iter().filter(|&&it| pause_of([it].into_iter()) > 4 * GAP_MAX).count();
    assert!(30 * paused <= begun.len(), "{paused} of {} streams stood still", begun.len());
}

mod known_issues {
    use super::*;

    /// It begins on the last worker, whose pool alone can hold it. The other is back when that one restarts.
    #[test]
    #[should_panic(expected = "its stream failed")]
    fn a_stream_that_fits_only_one_pool_outlives_a_restart_of_that_worker() {
        let mut scenario = fleet(8).sending(MODEST, ask(60, 500), [1500]);
        (scenario.setup.prefill_pages, scenario.setup.is_elastic) = (1000, true);
        let scenario = scenario.with(500..3000, Harm::Kill(DECODE));
        let records = scenario.with(4000..4100, Harm::Kill(PREFILL)).until(90_000);
        assert_eq!(records.served(MODEST, 0), 100, "it did not begin");
        assert_eq!(records.0[0].fate(), Fate::Complete, "its stream failed");
    }

    #[test]
    #[should_panic(expected = "a stream stood still")]
    fn a_preempted_stream_goes_on_while_small_pools_are_overloaded() {
        let records = with_pools_outgrown();
        let pause = pause_of(records.0.iter().filter(|it| it.first_token().is_some()));
        assert!(pause < PAUSE_MAX, "a stream stood still for {pause:?}");
    }
}

//! A tenant that asks for less than an equal share is served, however much others ask for.

use std::time::Duration;

use baton_lab::record::Record;
use baton_lab::traffic::{CancelBy, Conduct, Tenant};
use baton_model::PAGE_TOKENS;
use baton_transport::FenceKind;

use super::{Ask, DECODE, ENDLESS, HOG, MODEST, ask, every, fleet};
use crate::Scenario;
use crate::conditions::Speed;
use crate::faults::Harm;

#[track_caller]
fn assert_served(control_percent: usize, percent: usize) {
    assert!(control_percent >= 90, "the control had {control_percent}% served");
    assert!(percent >= 90, "a modest tenant was kept out: {percent}% were served");
}

const PAGES: u32 = 6000;

/// A hog keeps sending prompts of that share of a pool.
fn beside_prompts_of(percent: u32, pages: u32, until_ms: u64) -> Scenario {
    let prompt = pages * PAGE_TOKENS as u32 * percent / 100 - 1;
    fleet(pages).sending(HOG, ask(prompt, 1), every(50, 500..until_ms))
}

/// Each newcomer asks once, after the last has been forgotten.
fn newcomers_served(scenario: Scenario, prompt: u32) -> usize {
    let records = scenario.sending(MODEST, ask(prompt, 2), every(4300, 2005..19_000)).until(21_000);
    let failure = records.of(HOG).find_map(Record::failure);
    assert_eq!(failure, None, "an admitted request failed with no fault");
    records.served(MODEST, 0)
}

/// Twenty streams of 60,000 tokens, dealt among the hogs, lose their decode worker at 22 s.
fn after_a_loss(hogs: u32, prefill_pages: u32) -> Scenario {
    let mut scenario = fleet(100_000).with(22_000..22_100, Harm::Kill(DECODE));
    scenario.setup.prefill_pages = prefill_pages;
    for (hog, at_ms) in (1..=hogs).cycle().zip(every(1000, 500..20_000)) {
        scenario = scenario.sending(Tenant(hog), ask(60_000, ENDLESS), [at_ms]);
    }
    scenario
}

/// Each stream is over an equal share of its worker, and all are within one of the fleet. Twenty other tenants
/// overload every pool.
fn assert_go_on_among_chats(stream: Ask, at_ms: &[u64], decode: usize) {
    let mut scenario = fleet(1000).sending(MODEST, stream, at_ms.iter().copied());
    (scenario.setup.decode, scenario.setup.prefill_pages) = (decode, 100_000);
    for (tenant, at_ms) in (1..=20).cycle().zip(every(120 / decode, 1000..15_000)) {
        let prompt = 200 + baton_model::mix(at_ms) as u32 % 1200;
        scenario = scenario.sending(Tenant(tenant), ask(prompt, 150), [at_ms]);
    }
    let records = scenario.until(15_000);
    records.assert_overloaded();
    let pause = records.longest_pause(MODEST);
    assert!(pause < Duration::from_secs(1), "a stream waited behind new requests for {pause:?}");
}

/// Each transfer takes over a second, and each hang-up leaves a ticket that no sender will end.
#[test]
fn hang_ups_do_not_restart_another_tenants_transfers() {
    let served = |fence| {
        let cancel = Some((Duration::from_micros(300), CancelBy::Close));
        let rude = Ask { conduct: Conduct { cancel, ..Conduct::default() }, ..ask(20, 1) };
        let speed = Speed { bytes_per_s: 450_000, delay: Duration::ZERO };
        let mut scenario = fleet(6000)
            .with(0..30_000, Harm::SlowLink { machines: [DECODE].into(), speed })
            .sending(HOG, rude, every(33, 500..30_000))
            .sending(MODEST, ask(40_000, 2), every(6000, 2000..26_000));
        scenario.setup.fence = fence;
        scenario.until(30_000).served(MODEST, 0)
    };
    assert_served(served(FenceKind::Revoke), served(FenceKind::Drain));
}

/// The hog's requests are refused at once, so it has few connections. In the control it has streams too.
#[test]
fn open_streams_do_not_count_against_a_share_of_prefill() {
    let served = |hogs_streams: u64| {
        let stream = ask(20, ENDLESS);
        let mut scenario = fleet(250_000).sending(MODEST, stream, every(10, 500..900));
        for tenant in (2..5).map(Tenant) {
            scenario = scenario.sending(tenant, stream, [900]);
        }
        scenario.setup.decode = 2;
        scenario
            .sending(HOG, stream, every(5, 1000..1000 + 5 * hogs_streams))
            .sending(HOG, ask(8000, 1), every(7, 3000..10_000))
            .sending(MODEST, ask(100, 5), every(100, 6000..10_000))
            .until(12_000)
            .served(MODEST, 6000)
    };
    assert_served(served(300), served(0));
}

#[test]
fn two_tenants_with_long_answers_leave_room_for_a_third() {
    let served = |hogs: u32| {
        let mut scenario = fleet(250_000);
        for hog in 1..=hogs {
            let at_ms = every(10 * hogs as usize, 500 + 10 * u64::from(hog)..6500);
            let stream = Ask { shared: 16_000, ..ask(1, 100_000) };
            scenario = scenario.sending(Tenant(hog), stream, at_ms);
        }
        let records =
            scenario.sending(MODEST, ask(20, 2), every(300, 11_000..15_000)).until(17_000);
        records.assert_overloaded();
        records.served(MODEST, 0)
    };
    let control = served(1);
    [2, 3, 8].into_iter().for_each(|hogs| assert_served(control, served(hogs)));
}

/// Their answers outlast the test, so no page comes free.
#[test]
fn several_tenants_that_have_filled_every_pool_make_room_for_another() {
    let served = |hogs: u32, decode| {
        let mut scenario = fleet(3000);
        (scenario.setup.decode, scenario.setup.prefill_pages) = (decode, 100_000);
        for (hog, at_ms) in (1..=hogs).cycle().zip(every(160 / decode, 500..5500)) {
            scenario = scenario.sending(Tenant(hog), ask(2400, ENDLESS), [at_ms]);
        }
        let records =
            scenario.sending(MODEST, ask(4000, 2), every(3300, 8000..20_000)).until(22_000);
        records.assert_overloaded();
        records.served(MODEST, 0)
    };
    let control = served(1, 1);
    [(3, 1), (3, 16)]
        .into_iter()
        .for_each(|(hogs, decode)| assert_served(control, served(hogs, decode)));
}

#[test]
fn a_tenants_only_stream_goes_on_among_many_tenants_new_requests() {
    assert_go_on_among_chats(ask(3000, ENDLESS), &[500], 8);
}

/// Each hog has long streams up to its share of the fleet, and more that wait, and short ones besides.
#[test]
fn long_streams_in_every_pool_keep_nobody_out() {
    for (hogs, long) in [(1, 7000), (2, 10_000), (3, 11_000), (7, 6500)] {
        let mut scenario = fleet(1000);
        (scenario.setup.decode, scenario.setup.prefill_pages) = (4, 100_000);
        for (hog, at_ms) in (1..=hogs).cycle().zip(every(150, 500..20_000)) {
            scenario = scenario.sending(Tenant(hog), ask(long, 2000), [at_ms]);
            scenario = scenario.sending(Tenant(hog), ask(600, 2000), [at_ms + 2000]);
        }
        let records =
            scenario.sending(MODEST, ask(1000, 50), every(1300, 6000..20_000)).until(23_000);
        records.assert_overloaded();
        assert_eq!(records.served(MODEST, 0), 100, "beside {hogs} hogs");
        assert!(records.longest_pause(MODEST) < Duration::from_secs(1), "beside {hogs} hogs");
    }
}

/// The hog's stream needs nearly half of the pool, and the others never leave it so much.
#[test]
fn a_stream_that_waits_for_room_leaves_some_to_a_modest_tenant() {
    let mut scenario = fleet(20_000).sending(HOG, ask(150_000, ENDLESS), [500]);
    scenario.setup.prefill_pages = 100_000;
    for (tenant, at_ms) in (2..9).zip(every(1000, 4000..11_000)) {
        scenario = scenario.sending(Tenant(tenant), ask(30_000, ENDLESS), [at_ms]);
    }
    let records = scenario.sending(MODEST, ask(10, 5), every(500, 15_000..25_000)).until(28_000);
    assert!(records.longest_pause(HOG) > Duration::from_secs(10), "no stream waited");
    assert_eq!(records.served(MODEST, 0), 100);
}

/// Its second stream puts it just over half of the pool, so that the first is preempted. Then the second ends.
#[test]
fn a_preempted_stream_takes_its_share_back_once_its_tenant_is_under_that() {
    let mut scenario = fleet(8000)
        .sending(MODEST, ask(38_000, ENDLESS), [500])
        .sending(MODEST, ask(32_000, 500), [1500])
        .sending(HOG, ask(6400, ENDLESS), every(400, 3000..20_000))
        .sending(MODEST, ask(10, 5), every(500, 40_000..45_000));
    scenario.setup.prefill_pages = 100_000;
    let records = scenario.until(50_000);
    assert_eq!(records.served(MODEST, 0), 100);
    let stream = &records.of(MODEST).next().unwrap().connections[0];
    assert!(stream.last_token > Duration::from_secs(49), "it still waits");
    assert!(stream.longest_gap.length > Duration::from_secs(1), "it was not preempted");
}

/// Each pool has one stream, within its tenant's share of the fleet. The modest prompt fits beside none.
#[test]
fn a_long_stream_for_each_pool_keeps_no_smaller_tenant_out() {
    for (decode, long, short) in [(14, 38_400, 10_080), (8, 33_600, 14_880)] {
        let mut scenario = fleet(3000);
        (scenario.setup.decode, scenario.setup.prefill_pages) = (decode, 100_000);
        for (tenant, at_ms) in (1..=decode as u32).zip(every(700, 500..11_000)) {
            scenario = scenario.sending(Tenant(tenant), ask(long, 3500), [at_ms]);
        }
        let records =
            scenario.sending(MODEST, ask(short, 60), every(2500, 12_000..37_000)).until(41_000);
        assert_eq!(records.served(MODEST, 0), 100, "a modest tenant was kept out");
        let pause = records.longest_pause(MODEST);
        assert!(pause < Duration::from_secs(1), "a modest tenant's stream waited for {pause:?}");
    }
}

/// The first modest request has the long stream preempted, and it no longer fits beside the short one.
#[test]
fn a_paused_stream_keeps_nobody_out_of_an_idle_pool() {
    let served = |cancel| {
        let long = Ask { conduct: Conduct { cancel, ..Conduct::default() }, ..ask(14_400, 1500) };
        fleet(1000)
            .sending(HOG, long, [500])
            .sending(HOG, ask(1450, 6000), [700])
            .sending(MODEST, ask(200, 200), [800])
            .sending(MODEST, ask(20, 2), every(300, 7000..13_000))
            .until(15_000)
            .served(MODEST, 0)
    };
    assert_served(served(Some((Duration::from_secs(5), CancelBy::Close))), served(None));
}

#[test]
fn prompts_as_long_as_a_pool_keep_nobody_out() {
    let served = |percent| {
        beside_prompts_of(percent, PAGES, 7000)
            .sending(MODEST, ask(200, 2), every(250, 2005..7000))
            .until(9000)
            .served(MODEST, 0)
    };
    assert_served(served(90), served(100));
}

#[test]
fn pools_that_prompts_have_filled_make_room_for_a_newcomer() {
    let served = |percent| newcomers_served(beside_prompts_of(percent, PAGES, 19_000), 200);
    assert_served(served(90), served(100));
}

#[test]
fn one_pool_that_prompts_have_filled_makes_room_for_a_long_newcomer() {
    let served = |percent, prefill_pages, decode_pages| {
        let mut scenario = beside_prompts_of(percent, PAGES, 19_000);
        (scenario.setup.prefill_pages, scenario.setup.decode_pages) = (prefill_pages, decode_pages);
        newcomers_served(scenario, 20_000)
    };
    let control = served(50, PAGES, PAGES);
    assert_served(control, served(100, PAGES, 10 * PAGES));
    assert_served(control, served(100, 10 * PAGES, PAGES));
}

/// In the control, prefill has pages for all of them at once.
#[test]
fn streams_that_wait_for_prefills_pages_keep_no_other_tenant_out() {
    let served = |hogs, prefill_pages| {
        after_a_loss(hogs, prefill_pages)
            .sending(MODEST, ask(20, 2), every(300, 24_000..30_000))
            .until(32_000)
            .served(MODEST, 0)
    };
    let control = served(1, 100_000);
    [1, 8].into_iter().for_each(|hogs| assert_served(control, served(hogs, 5000)));
}

/// Neither fits beside the other.
#[test]
fn long_streams_and_a_modest_tenants_prompts_take_turns_at_prefills_pages() {
    let records = after_a_loss(1, 4400)
        .sending(MODEST, ask(12_000, 2), every(900, 24_000..44_000))
        .until(46_000);
    let served = records.served(MODEST, 0);
    assert!(served >= 90, "a modest tenant was kept out: {served}% were served");
    let pause = records.longest_pause(HOG);
    assert!(pause < Duration::from_secs(20), "a stream waited behind new prompts for {pause:?}");
}

#[test]
fn a_stream_of_half_a_pool_goes_on_among_many_tenants_new_requests() {
    assert_go_on_among_chats(ask(8000, 2000), &[500], 16);
}

#[test]
fn two_such_streams_of_one_tenant_go_on_if_both_are_within_its_share() {
    assert_go_on_among_chats(ask(8000, 2000), &[500, 600], 32);
}

/// An equal share of the fleet is a whole pool. The control's prompts are within one of a pool too.
#[test]
fn a_prompt_of_a_third_of_a_pool_is_admitted_among_hogs_short_requests() {
    let served = |pages: u32| {
        let mut scenario = fleet(600);
        (scenario.setup.decode, scenario.setup.prefill_pages) = (6, 100_000);
        for (hog, at_ms) in (1..=3).cycle().zip(every(15, 500..15_000)) {
            let mix = baton_model::mix(at_ms) as u32;
            let short = ask(200 + mix % 600, 50 + (mix >> 16) % 200);
            scenario = scenario.sending(Tenant(hog), short, [at_ms]);
        }
        let records = scenario
            .sending(Tenant(4), ask(20, 5), every(100, 500..15_000))
            .sending(Tenant(5), ask(20, 5), every(100, 550..15_000))
            .sending(MODEST, ask(pages * PAGE_TOKENS as u32, 20), every(1100, 5000..15_000))
            .until(17_000);
        records.assert_overloaded();
        records.served(MODEST, 0)
    };
    assert_served(served(80), served(200));
}

/// Each of the hog's prompts would keep the whole pool for 5 s.
#[test]
fn very_long_prompts_leave_room_for_a_tenant_that_asks_every_few_seconds() {
    let scenario = beside_prompts_of(100, 16_000, 30_000);
    let records = scenario.sending(MODEST, ask(200, 2), every(4300, 300..19_000)).until(36_000);
    assert_eq!(records.served(MODEST, 0), 100, "a modest tenant was kept out");
    assert!(records.of(HOG).any(|it| it.first_token().is_some()), "the room was kept for good");
}

/// No hog has much more than the next. The newcomer wants 60 streams, and its share of a step is 80.
#[test]
fn five_tenants_with_endless_streams_give_up_a_share_and_not_just_the_slack() {
    let mut scenario = fleet(100_000);
    for (hog, at_ms) in (1..=5).cycle().zip(every(5, 500..9000)) {
        scenario = scenario.sending(Tenant(hog), ask(20, ENDLESS), [at_ms]);
    }
    let records = scenario.sending(MODEST, ask(20, ENDLESS), every(50, 6000..9000)).until(12_000);
    records.assert_overloaded();
    assert!(records.longest_pause(MODEST) < Duration::from_millis(100));
}

mod known_issues {
    use super::*;
    use crate::ids::ProcessId;

    /// The hog has four fifths of every pool. The other tenant would have under a fifth of them all.
    #[test]
    #[should_panic(expected = "a modest tenant was kept out")]
    fn a_hog_with_one_stream_at_each_gateway_gives_way() {
        let served = |hogs_gateways| {
            let mut scenario = fleet(1000).sending(HOG, ask(12_800, 2000), every(300, 500..2900));
            for (script, gateway) in scenario.scripts.iter_mut().zip((0..hogs_gateways).cycle()) {
                script.gateway = Some(ProcessId(gateway));
            }
            scenario = scenario.sending(MODEST, ask(1600, 2000), every(100, 3000..3800)).sending(
                MODEST,
                ask(4000, 2),
                every(2000, 5000..12_000),
            );
            scenario.scripts.iter_mut().for_each(|it| _ = it.gateway.get_or_insert(ProcessId(0)));
            let setup = &mut scenario.setup;
            (setup.gateways, setup.decode, setup.prefill_pages) = (8, 8, 100_000);
            scenario.until(14_000).served(MODEST, 5000)
        };
        assert_served(served(1), served(8));
    }

    /// Each of these prompts takes 5 s, and `busy` must come within 2.
    #[test]
    #[should_panic(expected = "a modest tenant was kept out")]
    fn a_pool_that_one_very_long_prompt_has_filled_makes_room_for_a_newcomer() {
        let served = |percent| newcomers_served(beside_prompts_of(percent, 16_000, 19_000), 200);
        assert_served(served(90), served(100));
    }
}

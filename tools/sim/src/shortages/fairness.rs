//! A tenant that asks for less than an equal share is served, however much others ask for.

use std::time::Duration;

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

/// A hog keeps sending prompts of that share of a pool.
fn beside_prompts_of(percent: u32, until_ms: u64) -> Scenario {
    const PAGES: u32 = 6000;
    let prompt = PAGES * PAGE_TOKENS as u32 * percent / 100 - 1;
    fleet(PAGES).sending(HOG, ask(prompt, 1), every(50, 500..until_ms))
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
        beside_prompts_of(percent, 7000)
            .sending(MODEST, ask(200, 2), every(250, 2005..7000))
            .until(9000)
            .served(MODEST, 0)
    };
    assert_served(served(90), served(100));
}

mod known_issues {
    use super::*;

    /// Each newcomer asks once, after the last has been forgotten.
    #[test]
    #[should_panic(expected = "a modest tenant was kept out")]
    fn pools_that_prompts_have_filled_make_room_for_a_newcomer() {
        let served = |percent| {
            beside_prompts_of(percent, 19_000)
                .sending(MODEST, ask(200, 2), every(4300, 2005..19_000))
                .until(21_000)
                .served(MODEST, 0)
        };
        assert_served(served(90), served(100));
    }

    /// Their decode worker is killed. In the control, prefill has pages for all of them at once.
    #[test]
    #[should_panic(expected = "a modest tenant was kept out")]
    fn streams_that_wait_for_prefills_pages_keep_no_other_tenant_out() {
        let served = |prefill_pages| {
            let mut scenario = fleet(100_000)
                .sending(HOG, ask(60_000, ENDLESS), every(1000, 500..20_000))
                .with(22_000..22_100, Harm::Kill(DECODE))
                .sending(MODEST, ask(20, 2), every(300, 24_000..30_000));
            scenario.setup.prefill_pages = prefill_pages;
            scenario.until(32_000).served(MODEST, 0)
        };
        assert_served(served(100_000), served(5000));
    }
}

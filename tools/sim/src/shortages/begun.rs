//! An answer that has begun keeps its priority and its log, whatever it waits for.

use std::time::Duration;

use baton_lab::record::{ErrorCode, Fate, Outcome, Record};
use baton_lab::traffic::Class;

use super::{Ask, ENDLESS, HOG, MODEST, PREFILL, ask, every, fleet, pause_of};
use crate::Scenario;
use crate::cancel_tests::{FIRST, SECOND};
use crate::faults::Harm;
use crate::ids::ProcessId;

const NEVER: u64 = 999_000;

/// One request, which begins at the first gateway and is retried at the second.
fn at_two_gateways(pages: u32, ask: Ask) -> Scenario {
    let mut scenario = fleet(pages).sending(MODEST, ask, [500]).at(SECOND, ..);
    (scenario.setup.gateways, scenario.scripts[0].first_gateway) = (2, Some(FIRST));
    scenario
}

impl Scenario {
    fn overloaded(self) -> Self {
        self.sending(MODEST, ask(400, 90), every(5, 1000..20_000)).at(SECOND, ..)
    }

    fn decode(&self, index: usize) -> ProcessId {
        ProcessId(self.setup.gateways + self.setup.prefill + index)
    }
}

#[track_caller]
fn assert_resumes_at_the_first_try(record: &Record) -> Duration {
    let resume = record.connections.iter().find(|it| it.resumed_at > 0).expect("it was resumed");
    assert!(!matches!(resume.outcome, Outcome::Error(_)), "{resume:?}");
    resume.first_token.expect("it went on") - resume.sent
}

#[test]
fn streams_wait_30_seconds_for_the_table_though_their_decode_pauses_or_fills() {
    for (pages, pause_ms) in [(4000, 1000), (4000, 8000), (100, 1)] {
        let mut scenario = fleet(pages).sending(MODEST, ask(600, 500), [500, 700]);
        scenario.setup.decode = if pages == 100 { 1 } else { 2 };
        let decodes = Vec::from_iter((0..scenario.setup.decode).map(|it| scenario.decode(it)));
        let pause = |it: Scenario, (at, decode)| it.with(at..at + pause_ms, Harm::Freeze(decode));
        let scenario = [3000, 4000 + pause_ms].into_iter().zip(decodes).fold(scenario, pause);
        for record in scenario.clone().losing_every_replica(1500..NEVER).until(50_000).0 {
            let first = &record.connections[0];
            assert_eq!(first.outcome, Outcome::Error(ErrorCode::Unavailable));
            assert!(first.ended >= Duration::from_millis(31_400), "{pages}, {pause_ms}: {first:?}");
        }
        for record in scenario.losing_every_replica(1500..30_000).until(80_000).0 {
            let outcome = record.connections[0].outcome;
            assert!(matches!(outcome, Outcome::Finished(_)), "{pages}, {pause_ms}: {outcome:?}");
        }
    }
}

#[test]
fn a_batch_resume_is_not_refused_because_its_tenant_has_a_paused_stream() {
    let batch = |prompt, answer| Ask { class: Class::Batch, ..ask(prompt, answer) };
    let scenario = at_two_gateways(1000, batch(100, 2000)).sending(MODEST, batch(9000, 300), [600]);
    let scenario = scenario.sending(HOG, ask(9000, 1000), [2000]).at(SECOND, 1..);
    let records = scenario.with(6000..NEVER, Harm::Kill(FIRST)).until(20_000);
    assert_resumes_at_the_first_try(&records.0[0]);
}

#[test]
fn a_resume_goes_before_new_requests_though_its_decode_has_restarted() {
    let scenario = at_two_gateways(2000, ask(8000, 3000)).overloaded();
    let decode = scenario.decode(0);
    let scenario = scenario.with(5000..9000, Harm::Freeze(FIRST));
    let scenario = scenario.with(5000..5100, Harm::Kill(decode));
    let records = scenario.with(8900..NEVER, Harm::Kill(FIRST)).until(20_000);
    records.assert_overloaded();
    assert_resumes_at_the_first_try(&records.0[0]);
}

#[test]
fn a_stream_that_has_been_paused_for_minutes_outlives_its_gateway() {
    let scenario = at_two_gateways(1000, Ask { class: Class::Batch, ..ask(9000, 1300) });
    let scenario = scenario.sending(HOG, ask(9000, 6900), [20_000]).at(FIRST, 1..);
    let records = scenario.with(150_000..NEVER, Harm::Kill(FIRST)).until(180_000);
    assert!(assert_resumes_at_the_first_try(&records.0[0]) < Duration::from_secs(3));
}

#[test]
fn a_long_answer_that_has_lost_its_gateway_and_its_decode_is_resumed_at_the_first_try() {
    let scenario = at_two_gateways(1000, ask(50, 2000));
    let decode = scenario.decode(0);
    let scenario = scenario.with(30_000..30_100, Harm::Kill(decode));
    let records = scenario.with(30_000..NEVER, Harm::Kill(FIRST)).until(90_000);
    assert_resumes_at_the_first_try(&records.0[0]);
    assert_eq!(records.0[0].fate(), Fate::Complete);
}

#[test]
fn short_lost_streams_get_their_turn_beside_long_ones_that_fit_nowhere() {
    let mut scenario = fleet(240_000)
        .sending(MODEST, ask(120_000, 4000), every(2000, 500..48_000))
        .sending(MODEST, ask(50, 4000), every(10, 50_000..50_400));
    let setup = &mut scenario.setup;
    (setup.decode, setup.odd_decodes, setup.prefill_pages) = (9, 8, 12_000);
    for spare in 0..8 {
        let spare = scenario.decode(spare);
        scenario = scenario.with(0..51_000, Harm::Kill(spare));
    }
    let home = scenario.decode(8);
    let records = scenario.with(55_000..NEVER, Harm::Kill(home)).until(75_000);
    let pause = pause_of(records.0.iter().filter(|it| it.prompt_tokens < 100));
    assert!(pause < Duration::from_secs(10), "{pause:?}");
}

#[test]
fn a_prompt_keeps_its_prefill_worker_when_only_its_decode_dies() {
    for index in 0..4 {
        let mut scenario = fleet(20_000).sending(MODEST, ask(250_000, 20), [500]);
        (scenario.setup.decode, scenario.setup.is_elastic) = (4, true);
        let decode = scenario.decode(index);
        // If its NIC goes first, the gateway hears only that the transfer has broken.
        for victim in [decode, scenario.setup.nic_of(decode)] {
            let records = scenario.clone().with(3600..NEVER, Harm::Kill(victim)).until(12_000);
            assert_eq!(records.0[0].fate(), Fate::Complete, "{victim:?}");
        }
    }
}

#[test]
fn a_lost_stream_goes_back_to_the_worker_that_computed_its_prompt() {
    for index in 0..6 {
        let mut scenario = fleet(100_000)
            .sending(MODEST, ask(200_000, ENDLESS), every(4000, 500..16_000))
            .sending(HOG, ask(8000, 1), every(100, 18_000..25_000));
        let setup = &mut scenario.setup;
        (setup.prefill, setup.decode, setup.is_elastic) = (3, 6, true);
        let decode = scenario.decode(index);
        let records = scenario.with(20_010..NEVER, Harm::Kill(decode)).until(25_000);
        let pause = records.longest_pause(MODEST);
        assert!(pause < Duration::from_secs(1), "{index}: {pause:?}");
    }
}

#[test]
fn an_admitted_prompt_is_not_failed_behind_a_stream_that_is_computed_again() {
    let mut scenario = fleet(50_000).sending(HOG, ask(250_000, ENDLESS), [500]).sending(
        MODEST,
        ask(240_000, 20),
        [20_000],
    );
    scenario.setup.decode = 2;
    let (home, spare) = (scenario.decode(0), scenario.decode(1));
    let scenario = scenario.with(0..6000, Harm::Kill(spare)).with(7000..7100, Harm::Kill(PREFILL));
    let records = scenario.with(21_000..NEVER, Harm::Kill(home)).until(40_000);
    assert_eq!(records.served(MODEST, 0), 100);
    assert!(records.longest_pause(HOG) < Duration::from_secs(10));
}

/// Each stream that a duplicate detaches gets another, and is not refused.
#[test]
fn duplicates_take_no_room_from_a_modest_tenant() {
    let mut scenario = fleet(2000).sending(HOG, ask(400, 600), every(20, 500..15_000));
    for script in &mut scenario.scripts {
        script.plan.conduct.duplicate_after = Some(Duration::from_millis(500));
        script.duplicates = 6;
    }
    scenario.setup.gateways = 6;
    let records = scenario.sending(MODEST, ask(400, 20), every(200, 3000..15_000)).until(20_000);
    records.assert_overloaded();
    assert_eq!(records.served(MODEST, 0), 100);
}

#[test]
fn a_resume_that_has_lost_its_gateway_and_its_decode_has_a_token_within_five_seconds() {
    let scenario = at_two_gateways(1000, ask(50, 2000));
    let decode = scenario.decode(0);
    let scenario = scenario.with(30_000..30_100, Harm::Kill(decode));
    let records = scenario.with(30_000..NEVER, Harm::Kill(FIRST)).until(90_000);
    let resume = records.0[0].connections.last().unwrap();
    let wait = resume.first_token.unwrap() - resume.sent;
    assert!(wait <= Duration::from_secs(5), "its token was late");
}

#[test]
fn the_resume_of_a_paused_stream_waits_for_room_as_that_stream_did() {
    let scenario = at_two_gateways(1000, Ask { class: Class::Batch, ..ask(9000, 300) });
    let scenario = scenario.sending(HOG, ask(9000, 1000), [2000]).at(SECOND, 1..);
    let records = scenario.with(6000..NEVER, Harm::Kill(FIRST)).until(40_000);
    assert!(assert_resumes_at_the_first_try(&records.0[0]) > Duration::from_secs(5), "it had room");
    let resume = &records.0[0].connections[1];
    assert!(resume.accepted.unwrap() < resume.sent + Duration::from_millis(100), "{resume:?}");
}

#[test]
fn the_resume_of_a_paused_stream_is_not_refused_though_its_gateway_is_only_silent() {
    let scenario = at_two_gateways(1000, Ask { class: Class::Batch, ..ask(9000, 300) });
    let scenario = scenario.sending(HOG, ask(9000, 1000), [2000]).at(SECOND, 1..);
    let scenario = scenario.with(6000..NEVER, Harm::Freeze(FIRST));
    let records = scenario.with(6000..6500, Harm::CutFromClients(FIRST)).until(40_000);
    assert_resumes_at_the_first_try(&records.0[0]);
}

#[test]
fn a_resume_is_not_refused_in_overload_though_its_client_had_hung_up() {
    let mut scenario = at_two_gateways(2000, ask(8000, 3000)).overloaded();
    scenario.scripts[0].plan.conduct.retry_after_tokens = Some(200);
    let records = scenario.until(20_000);
    records.assert_overloaded();
    assert_resumes_at_the_first_try(&records.0[0]);
}

/// In one of these runs the decode dies between the adoption and the next token.
#[test]
fn a_resume_that_was_adopted_waits_for_its_decode_to_restart() {
    for at in (5000..5400).step_by(10) {
        let scenario = at_two_gateways(1000, ask(50, 500)).with(5000..NEVER, Harm::Kill(FIRST));
        let decode = scenario.decode(0);
        let records = scenario.with(at..12_000, Harm::Kill(decode)).until(20_000);
        assert_resumes_at_the_first_try(&records.0[0]);
    }
}

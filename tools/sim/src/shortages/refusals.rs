//! Refusals that outlast their cause, or leave something behind.

use std::iter;

use baton_lab::record::Fate;
use baton_transport::FaultKind;

use super::{DECODE, HOG, MODEST, PREFILL, ask, every, fleet};
use crate::Scenario;
use crate::faults::Harm;
use crate::ids::ProcessId;

fn hold_writes(decode: ProcessId) -> Harm {
    Harm::Nic { decode, kind: FaultKind::HoldWrites, up_to_ms: None }
}

/// The trouble is over at 4 s, and the burst comes 10 s later.
fn assert_forgotten(trouble: fn(Scenario) -> Scenario) {
    let served = |trouble: fn(Scenario) -> Scenario| {
        let mut scenario = fleet(250_000).sending(MODEST, ask(20, 1), iter::repeat_n(14_000, 400));
        scenario.setup.decode = 4;
        trouble(scenario).until(17_000).served(MODEST, 0)
    };
    assert_eq!(served(|calm| calm), 100, "the control");
    assert_eq!(served(trouble), 100, "an idle fleet refused a burst");
}

#[test]
fn a_refused_request_does_not_make_its_id_known() {
    for harm in [hold_writes(DECODE), Harm::Freeze(PREFILL)] {
        let mut scenario =
            fleet(1000).with(1000..7000, harm).sending(MODEST, ask(100, 5), [1100, 20_000]);
        scenario.scripts[1].request_id = scenario.scripts[0].request_id;
        let records = scenario.until(22_000);
        assert_eq!(records.0[0].first_token(), None, "the first was not refused");
        assert_eq!(records.0[1].fate(), Fate::Complete, "a refused request made its ID known");
    }
}

#[test]
fn an_overload_is_forgotten_within_ten_seconds() {
    assert_forgotten(|scenario| scenario.sending(HOG, ask(8000, 1), every(2, 2000..4000)));
}

/// A stream in each pool leaves no room for the long prompts. They are a fifth of all, so load is shed.
#[test]
fn requests_that_fit_nowhere_get_none_refused_that_would_fit() {
    let mut scenario = fleet(900)
        .sending(HOG, ask(8000, 2000), every(300, 500..1700))
        .sending(HOG, ask(8000, 20), every(200, 2000..20_000))
        .sending(HOG, ask(20, 2), every(53, 2000..20_000));
    scenario.setup.decode = 4;
    let records = scenario.until(22_000);
    let refused = records.of(HOG).filter(|it| it.fate() == Fate::Busy).count();
    assert_eq!(refused, 90, "those that were refused are not just the long ones");
}

#[test]
fn a_fault_is_forgotten_within_ten_seconds() {
    assert_forgotten(|mut scenario| {
        for decode in scenario.setup.receivers() {
            scenario = scenario.with(1000..4000, hold_writes(decode));
        }
        scenario.sending(HOG, ask(100, 20), every(100, 1000..7000))
    });
}

/// Eight streams leave a quarter of each pool free, and end over a second after the last request comes.
#[test]
fn a_prompt_that_needs_much_of_a_pool_waits_for_streams_to_end() {
    let mut scenario = fleet(500)
        .sending(HOG, ask(2800, 200), every(20, 1000..4000))
        .sending(HOG, ask(2800, 110), every(100, 14_000..14_800))
        .sending(HOG, ask(3000, 20), [15_000]);
    scenario.setup.decode = 4;
    let records = scenario.until(25_000);
    records.assert_overloaded();
    assert_eq!(records.served(HOG, 14_000), 100);
}

mod known_issues {
    use super::*;

    /// Eight of the overload's clients come back 10 s after it. They leave a quarter of each pool free.
    #[test]
    #[should_panic(expected = "a long prompt was refused after the overload")]
    fn a_long_prompt_is_admitted_while_the_clients_of_an_overload_still_retry() {
        let fate = |retries| {
            let mut scenario = fleet(500)
                .sending(HOG, ask(2800, 200), every(20, 1000..4000))
                .sending(HOG, ask(2800, 200), every(100, 14_000..15_000).take(retries))
                .sending(HOG, ask(3000, 20), [15_000]);
            scenario.setup.decode = 4;
            let records = scenario.until(25_000);
            records.assert_overloaded();
            let mut late = records.0.iter().rev().map(|it| it.fate());
            let last = late.next().unwrap();
            assert!(late.take(retries).all(|it| it == Fate::Complete), "the retries did not fit");
            last
        };
        assert_eq!(fate(0), Fate::Complete, "the control");
        assert_eq!(fate(8), Fate::Complete, "a long prompt was refused after the overload");
    }

    /// Twelve of the overload's clients come back. Three prompts fit a pool, but not with their answers.
    #[test]
    #[should_panic(expected = "a stream paused after the overload")]
    fn no_stream_pauses_while_the_clients_of_an_overload_still_retry() {
        let pause_ms = |answer| {
            let mut scenario = fleet(500)
                .sending(HOG, ask(2800, 200), every(20, 1000..4000))
                .sending(MODEST, ask(2500, answer), every(50, 14_000..14_600));
            scenario.setup.decode = 4;
            let records = scenario.until(30_000);
            records.assert_overloaded();
            records.longest_pause(MODEST).as_millis()
        };
        assert!(pause_ms(100) < 500, "the control");
        assert!(pause_ms(220) < 500, "a stream paused after the overload");
    }
}

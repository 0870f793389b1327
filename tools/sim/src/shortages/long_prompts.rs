//! Prompts that take seconds: where they are admitted, and what they leave for others.

use std::time::Duration;

use baton_lab::check::promised_first_token;
use baton_lab::record::{ErrorCode, Fate, Outcome, Record};
use baton_lab::score::is_good;
use baton_lab::traffic::{Class, Tenant};

use super::{Ask, DECODE, HOG, MODEST, Records, ask, every, fleet};
use crate::Scenario;
use crate::faults::Harm;

/// Each would take a slow worker over 9 s, and has 7.
fn fates_on(prefills: usize, slow_prefills: usize, class: Class) -> Vec<Fate> {
    let long = Ask { class, ..ask(250_000, 1) };
    let mut scenario = fleet(20_000).sending(MODEST, long, every(8000, 500..32_000));
    (scenario.setup.prefill, scenario.setup.slow_prefills) = (prefills, slow_prefills);
    scenario.until(33_000).0.iter().map(Record::fate).collect()
}

#[test]
fn a_prompt_that_slow_workers_would_fail_finds_the_quick_one() {
    for class in [Class::Interactive, Class::Batch] {
        for slow in [1, 5] {
            assert_eq!(fates_on(slow + 1, slow, class), [Fate::Complete; 4], "{slow}, {class:?}");
        }
    }
}

#[test]
fn a_prompt_that_every_worker_would_fail_is_refused() {
    for class in [Class::Interactive, Class::Batch] {
        assert_eq!(fates_on(1, 1, class), [Fate::Busy; 4], "{class:?}");
    }
}

fn with_a_long_batch_prompt(answer: u32) -> Scenario {
    fleet(100_000).sending(HOG, Ask { class: Class::Batch, ..ask(250_000, answer) }, [500])
}

/// Each takes 150 ms of the prefill worker.
fn beside_chats(scenario: Scenario, every_ms: usize, from_ms: u64) -> Records {
    let chats = every(every_ms, from_ms..from_ms + 20_000);
    let records = scenario.sending(MODEST, ask(20_000, 2), chats).until(from_ms + 40_000);
    let harmed = records.of(MODEST).filter(|it| is_good(it) != Some(true)).count();
    assert_eq!(harmed, 0, "interactive requests were refused or late");
    assert_eq!(records.0[0].fate(), Fate::Complete);
    records
}

fn is_in_time(record: &Record) -> bool {
    let limit = record.due + promised_first_token(record.prompt_tokens);
    record.first_token().unwrap_or(Duration::MAX) <= limit
}

#[test]
fn a_long_batch_prompt_gets_no_interactive_request_refused() {
    beside_chats(with_a_long_batch_prompt(2), 200, 1000);
}

#[test]
fn nor_does_a_long_batch_stream_that_is_computed_again() {
    let lost = with_a_long_batch_prompt(500)
        .with(8000..8100, Harm::Kill(super::PREFILL))
        .with(9000..9100, Harm::Kill(DECODE));
    beside_chats(lost, 180, 10_000);
}

/// Both together need more time than the worker has. The client tries again after `busy`.
#[test]
fn a_long_batch_prompt_that_gives_way_is_refused_in_time_and_keeps_its_passes() {
    let record = &beside_chats(with_a_long_batch_prompt(2), 200, 1000).0[0];
    let first = &record.connections[0];
    assert_eq!(first.outcome, Outcome::Error(ErrorCode::Busy));
    assert!(first.ended <= record.due + promised_first_token(record.prompt_tokens));
    assert!(record.cached_tokens > 100_000, "its retry began afresh");
}

#[test]
fn a_long_batch_prompt_is_in_time_if_interactive_ones_leave_it_enough() {
    assert!(is_in_time(&beside_chats(with_a_long_batch_prompt(2), 700, 1000).0[0]));
}

/// The interactive prompts need nearly all of the worker, and the batch one keeps its deadline.
#[test]
fn a_shorter_batch_prompt_gets_nothing_refused_by_a_worker_that_is_all_but_full() {
    let served = |batch_at_ms: Option<u64>| {
        fleet(100_000)
            .sending(HOG, Ask { class: Class::Batch, ..ask(100_000, 2) }, batch_at_ms)
            .sending(MODEST, ask(4000, 1), every(29, 1010..9000))
            .until(11_000)
            .served(MODEST, 0)
    };
    assert_eq!(served(None), 100, "the control");
    assert_eq!(served(Some(1000)), 100, "an interactive request was refused");
}

/// The hogs have overloaded prefill for 5 s when a tenant begins to ask for a little under an equal share.
#[track_caller]
fn assert_newcomer_is_served(hogs: u32, flood: &[Ask]) {
    let mut scenario = fleet(100_000);
    for (hog, at_ms) in (1..=hogs).cycle().zip(every(100, 500..12_000)) {
        scenario = flood.iter().fold(scenario, |it, &ask| it.sending(Tenant(hog), ask, [at_ms]));
    }
    let at_ms = every(58 * (hogs as usize + 1), 5505..12_000);
    let records = scenario.sending(MODEST, ask(7000, 2), at_ms).until(19_000);
    records.assert_overloaded();
    assert_eq!(records.0.iter().find_map(Record::failure), None);
    assert_eq!(records.served(MODEST, 0), 100, "a modest tenant was refused");
}

#[test]
fn floods_of_long_prompts_leave_time_for_a_tenant_that_has_yet_to_ask() {
    for (hogs, tokens) in [(1, 90_000), (1, 120_000), (1, 200_000), (2, 120_000), (4, 60_000)] {
        assert_newcomer_is_served(hogs, &[ask(tokens, 1)]);
    }
}

#[test]
fn a_hogs_short_prompts_do_not_take_the_time_that_its_long_ones_leave() {
    assert_newcomer_is_served(1, &[ask(120_000, 1), ask(8000, 1)]);
}

#[test]
fn one_long_prompt_gets_none_of_its_tenants_short_ones_refused() {
    let scenario = fleet(100_000).sending(HOG, ask(250_000, 1), [500]);
    let records = scenario.sending(HOG, ask(2000, 1), every(100, 550..6000)).until(9000);
    assert_eq!(records.served(HOG, 0), 100);
}

mod known_issues {
    use baton_lab::check::BUSY_LIMIT;

    use super::*;

    #[test]
    #[should_panic(expected = "its refusal was late")]
    fn a_long_batch_prompt_that_gives_way_is_refused_within_two_seconds() {
        let first = &beside_chats(with_a_long_batch_prompt(2), 200, 1000).0[0].connections[0];
        assert!(first.tokens > 0 || first.ended <= first.sent + BUSY_LIMIT, "its refusal was late");
    }

    /// Full steps have slowed the chats, so more of them are running when the burst comes.
    #[test]
    #[should_panic(expected = "interactive requests were refused")]
    fn batch_streams_get_none_of_a_burst_of_prompts_refused() {
        let refused = |batch_until_ms| {
            let mut scenario = fleet(100_000)
                .sending(
                    HOG,
                    Ask { class: Class::Batch, ..ask(20, 300) },
                    every(10, 500..batch_until_ms),
                )
                .sending(MODEST, ask(20, 200), every(20, 500..14_000))
                .sending(MODEST, ask(8000, 1), every(27, 10_000..14_000));
            (scenario.setup.decode, scenario.setup.is_elastic) = (2, true);
            scenario.until(17_000).of(MODEST).filter(|it| it.fate() == Fate::Busy).count()
        };
        assert_eq!(refused(0), 0, "the control");
        assert_eq!(refused(14_000), 0, "interactive requests were refused");
    }

    /// That prompt needs two thirds of the time until it would be failed.
    #[test]
    #[should_panic(expected = "a modest tenant was refused")]
    fn one_very_long_prompt_leaves_half_of_the_time_for_a_newcomer() {
        assert_newcomer_is_served(1, &[ask(250_000, 1)]);
    }
}

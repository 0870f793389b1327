//! An answer keeps its ID, its name and its class for as long as it can be resumed.

use std::num::NonZeroU64;

use baton_gateway::Retry;
use baton_protocol::{Class, LocalTime};

use super::*;

const PAST_ITS_MINUTE: Duration = Duration::from_secs(70);

fn name(client: &Client) -> u64 {
    client.cursor.expect("it has had a token").origin().answer
}

fn of_class(class: Class) -> Chat {
    Chat { terms: Terms { class, ..Terms::default() }, ..chat() }
}

#[test]
fn an_answer_keeps_its_name_though_every_node_that_had_it_has_restarted() {
    let mut fleet = Fleet::new(&PAIR);
    let first = fleet.first_tokens("g0", &chat());
    ["g0", "g1", "d0", "d1"].into_iter().for_each(|it| fleet.start(it));
    for delay in [20 * SECOND; 10].into_iter().chain([PAST_ITS_MINUTE]) {
        fleet.run(delay);
        let retry = fleet.whole("g1", &chat());
        assert_eq!(name(&retry), name(&first));
        assert!(retry.answer().starts_with(&first.tokens));
    }
}

#[test]
fn an_id_gets_a_new_name_only_once_it_has_been_forgotten() {
    let mut fleet = Fleet::new(&LONE);
    let first = fleet.ask("g0", &chat());
    let first = fleet.hang_up_after(first, usize::MAX);
    fleet.run(40 * SECOND);
    fleet.sever("g0", TABLE);
    fleet.run(2 * SECOND);
    let refused = fleet.ask("g0", &chat());
    fleet.read_all(refused).assert_failed_with("does not answer");
    fleet.severed.clear();
    fleet.run(30 * SECOND);
    assert_eq!(name(&fleet.whole("g0", &chat())), name(&first));
    fleet.run(FORGOTTEN);
    assert_ne!(name(&fleet.whole("g0", &chat())), name(&first));
}

#[test]
fn a_resume_keeps_its_answers_name_and_class_however_late_it_comes() {
    for (delay, gateway) in [(SECOND, "g0"), (SECOND, "g1"), (PAST_ITS_MINUTE, "g1")] {
        let mut fleet = Fleet::repeatable(&PAIR);
        let first = fleet.ask("g0", &of_class(Class::Batch));
        let mut first = fleet.hang_up_after(first, 1);
        first.chat = of_class(Class::Interactive);
        fleet.run(delay);
        let resume = fleet.resume(gateway, &first);
        let origin = fleet.read_all(resume).cursor.unwrap().origin();
        fleet.read_all(resume).answer();
        assert_eq!((origin.answer, origin.class), (name(&first), "batch"));
    }
}

#[test]
fn a_late_resume_gets_conflict_if_its_id_has_been_used_afresh() {
    for tokens in [10, 30] {
        let mut fleet = Fleet::new(&PAIR);
        let first = fleet.ask("g0", &chat());
        let first = fleet.hang_up_after(first, 20);
        fleet.run(FORGOTTEN);
        fleet.rest("g1", &first).assert_failed_with(EXPIRED);
        let afresh = fleet.ask("g0", &first.chat);
        assert_ne!(name(&fleet.hang_up_after(afresh, tokens)), name(&first));
        assert_eq!(fleet.rest("g1", &first).ending, Some(Err(Error::FOREIGN_EVENT)));
    }
}

#[test]
fn a_retry_that_was_rendered_on_another_day_is_told_the_first_time() {
    let day = |day| Some(LocalTime(NonZeroU64::new(day).unwrap()));
    let on = |number| {
        let prompt = Prompt::new(chat().tenant, "", vec![HARMLESS, TokenId(number as u32)]);
        Chat { prompt: prompt.with_time(day(number)), ..chat() }
    };
    for gateway in ["g0", "g1"] {
        let mut fleet = Fleet::new(&PAIR);
        let first = fleet.ask("g0", &on(1));
        let first = fleet.hang_up_after(first, 10);
        assert_eq!(
            fleet.whole(gateway, &on(2)).ending.unwrap().unwrap_err().retry,
            day(1).map(Retry::RenderedAt)
        );
        let resume = fleet.resume(gateway, &first);
        fleet.read_all(resume).answer();
    }
}

/// It is a batch answer, and its resume has an interactive key.
#[test]
fn an_answer_that_began_with_no_table_is_never_billed_under_another_name_or_class() {
    let mut fleet = Fleet::repeatable(&PAIR);
    fleet.sever("g0", TABLE);
    fleet.run(2 * SECOND);
    let first = fleet.ask_with_no_id("g0", &of_class(Class::Batch));
    let mut first = fleet.hang_up_after(first, 10);
    assert_eq!(first.cursor.unwrap().origin().class, "batch");
    first.chat.terms = Terms::default();
    fleet.severed.clear();
    fleet.run(PAST_ITS_MINUTE);
    fleet.rest("g1", &first).assert_failed_with(EXPIRED);
}

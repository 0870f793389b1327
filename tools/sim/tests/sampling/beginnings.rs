//! An answer keeps its ID, its name and its class for as long as it can be resumed.

use std::num::NonZeroU64;

use baton_protocol::table::Id;
use baton_protocol::{Class, LocalTime};

use super::*;

const FORGOTTEN: Duration = Duration::from_secs(70);

fn name(client: &Client) -> u64 {
    client.cursor.expect("it has had a token").origin().answer
}

/// It can be generated again once it is forgotten.
fn of_class(class: Class) -> Chat {
    let sampling = Sampling { recovery: Recovery::Regenerate, ..chat().sampling };
    Chat { sampling, terms: Terms { class, ..Terms::default() }, ..chat() }
}

#[test]
fn an_id_whose_answer_is_lost_gets_no_other_while_its_client_retries() {
    let mut fleet = Fleet::new(&PAIR);
    let first = fleet.ask("g0", &chat());
    fleet.hang_up_after(first, 10);
    ["g0", "g1", "d0", "d1"].into_iter().for_each(|it| fleet.start(it));
    for _ in 0..10 {
        fleet.run(20 * SECOND);
        let retry = fleet.ask("g1", &chat());
        fleet.read_all(retry).assert_failed_with("new ID");
    }
    fleet.run(FORGOTTEN);
    let afresh = fleet.ask("g1", &chat());
    fleet.read_all(afresh).answer();
}

#[test]
fn a_forgotten_id_gets_a_new_name_though_its_gateway_still_has_the_log() {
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
    let again = fleet.ask("g0", &chat());
    assert_ne!(name(&fleet.read_all(again)), name(&first));
}

#[test]
fn a_resume_keeps_its_answers_name_and_class_however_late_it_comes() {
    for (delay, gateway) in [(SECOND, "g0"), (SECOND, "g1"), (FORGOTTEN, "g1")] {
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
fn a_late_resume_keeps_its_name_though_its_id_has_been_used_afresh() {
    let mut fleet = Fleet::repeatable(&PAIR);
    let first = fleet.ask("g0", &of_class(Class::Interactive));
    let first = fleet.hang_up_after(first, 20);
    fleet.run(FORGOTTEN);
    let afresh = fleet.ask("g0", &first.chat);
    assert_ne!(name(&fleet.hang_up_after(afresh, 30)), name(&first));
    let resume = fleet.rest("g1", &first);
    assert_eq!(name(&resume), name(&first));
    resume.answer();
}

/// A batch answer's first connection, and its resume under an interactive key.
fn begin_with_no_table_and_resume_late() -> [Client; 2] {
    let mut fleet = Fleet::repeatable(&PAIR);
    fleet.sever("g0", TABLE);
    fleet.run(2 * SECOND);
    let id = fleet.gateways["g0"].maker().make_up(chat().tenant, 0);
    let Id { key, made_up, .. } = Id::new(chat().tenant, &id);
    let chat = Chat { key, made_up, ..of_class(Class::Batch) };
    let first = fleet.ask("g0", &Chat { has_new_id: true, ..chat.clone() });
    let mut first = fleet.hang_up_after(first, 10);
    first.chat = Chat { terms: Terms::default(), ..chat };
    fleet.severed.clear();
    fleet.run(FORGOTTEN);
    let resume = fleet.resume("g1", &first);
    fleet.read_all(resume).answer();
    [first, fleet.read_all(resume)]
}

#[test]
fn a_late_resume_keeps_the_name_of_an_answer_that_began_with_no_table() {
    let [first, resume] = begin_with_no_table_and_resume_late();
    assert_eq!(name(&resume), name(&first));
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
        assert_eq!(fleet.whole(gateway, &on(2)).ending.unwrap().unwrap_err().render_at, day(1));
        let resume = fleet.resume(gateway, &first);
        fleet.read_all(resume).answer();
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it has lost its class")]
    fn a_resume_keeps_the_class_of_an_answer_that_began_with_no_table() {
        let [_, resume] = begin_with_no_table_and_resume_late();
        assert_eq!(resume.cursor.unwrap().origin().class, "batch", "it has lost its class");
    }
}

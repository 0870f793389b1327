//! An ID and body keep one beginning, for all their choices and for as long as they can be resumed.

use std::num::NonZeroU64;

use baton_gateway::{Began, Choices, Retry};
use baton_protocol::table::Id;
use baton_protocol::{Class, LocalTime, NameDigest, Parsers};

use super::*;

const PAST_ITS_MINUTE: Duration = Duration::from_secs(70);

fn name(client: &Client) -> u64 {
    client.cursor.expect("it has had a token").origin().answer
}

/// How it has been told to parse its body again.
#[track_caller]
fn began(client: Client) -> Began {
    match client.ending {
        Some(Err(Error { retry: Some(Retry::As(began)), .. })) => began,
        other => panic!("{other:?}"),
    }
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
        assert_eq!(began(fleet.whole(gateway, &on(2))).rendered_at, day(1));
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

fn choice_of(chat: &Chat, index: u8) -> Chat {
    let mut choice = chat.clone();
    choice.terms.choices = Choices::OfOnePrompt;
    if index > 0 {
        choice.terms.first_choice = Some(chat.key);
        choice.key = chat.key.of_choice(chat.body, index);
    }
    choice
}

/// Half of its workers have other weights, and none samples.
fn in_a_rolling_update() -> Fleet {
    let mut fleet = Fleet::repeatable(&["g0", "g1", "p0", "p1", "d0", "d1"]);
    for name in ["p1", "d1"] {
        let mut vllm = Vllm::with_weights(1);
        vllm.is_repeatable = true;
        fleet.start_worker(name, vllm);
    }
    fleet.run(SECOND);
    fleet
}

/// They are all of one prompt.
#[track_caller]
fn assert_one_beginning(fleet: &mut Fleet, choices: &[ClientId]) {
    let choices = Vec::from_iter(choices.iter().map(|&it| fleet.read_all(it)));
    let beginning = |it: &Client| (it.clone().answer(), name(it), it.cursor.unwrap().class());
    choices.iter().for_each(|it| assert_eq!(beginning(it), beginning(&choices[0])));
}

#[test]
fn a_bodys_choices_have_one_name_and_one_set_of_weights_and_none_loses_to_another() {
    let mut fleet = in_a_rolling_update();
    let choices = Vec::from_iter((0..8).map(|it| fleet.ask("g0", &choice_of(&chat(), it))));
    assert_one_beginning(&mut fleet, &choices);
    assert_eq!(fleet.gateways["g0"].counters().runs_lost, 0);
}

#[test]
fn so_have_the_choices_of_an_unlogged_body() {
    let mut fleet = in_a_rolling_update();
    fleet.sever("g0", TABLE);
    fleet.run(2 * SECOND);
    let id = Id::new(chat().tenant, &fleet.gateways["g0"].maker().unlogged(chat().tenant));
    let chat = Chat { key: id.key, unlogged: id.unlogged, has_new_id: true, ..chat() };
    let choices = Vec::from_iter((0..8).map(|it| fleet.ask("g0", &choice_of(&chat, it))));
    assert_one_beginning(&mut fleet, &choices);
}

#[test]
fn choices_that_begin_at_two_gateways_under_two_keys_have_one_beginning() {
    for steps in 0..10 {
        let mut fleet = in_a_rolling_update();
        let mut choices = Vec::new();
        for (gateway, class, indexes) in
            [("g0", Class::Batch, 0..3), ("g1", Class::Interactive, 2..5)]
        {
            choices.extend(indexes.map(|it| fleet.ask(gateway, &choice_of(&of_class(class), it))));
            fleet.run(STEP * steps);
        }
        fleet.run(SECOND / 5);
        assert!(choices.iter().all(|it| !fleet.clients[it].tokens.is_empty()), "a loser waits");
        assert_one_beginning(&mut fleet, &choices);
    }
}

#[test]
fn a_choice_that_begins_only_in_a_retry_is_served_in_its_bodys_class() {
    let mut fleet = Fleet::new(&PAIR);
    let first = fleet.first_tokens("g0", &choice_of(&of_class(Class::Batch), 1));
    let retry = fleet.whole("g1", &choice_of(&of_class(Class::Interactive), 0));
    assert_eq!((name(&retry), retry.cursor.unwrap().class()), (name(&first), Class::Batch));
}

/// At its own gateway it joins the request, which is still open.
#[test]
fn a_duplicate_with_another_prompt_model_or_parser_is_told_how_its_answer_began() {
    let (day, names) =
        (NonZeroU64::new(9).map(LocalTime), ["g0", "g1", "p0", "d0", "p1+b", "d1+b"]);
    let on = |day, tokens| Prompt::new(chat().tenant, "", vec![HARMLESS; tokens]).with_time(day);
    let first = Chat { prompt: on(day, 2), ..chat() };
    let parsers = Parsers { calls: None, reasoning: Some(NameDigest::of("qwen3")) };
    let model = Some(NameDigest::of(baton_model::NAME));
    for gateway in ["g0", "g1"] {
        for duplicate in [
            Chat { prompt: on(NonZeroU64::new(10).map(LocalTime), 3), ..chat() },
            Chat { model: "b".into(), ..first.clone() },
            Chat { terms: Terms { parsers, ..first.terms }, ..first.clone() },
        ] {
            let mut fleet = Fleet::new(&names);
            let open = fleet.ask("g0", &first);
            fleet.read(open, 10);
            let told = began(fleet.whole(gateway, &duplicate));
            assert_eq!(told, Began { rendered_at: day, model, may_reason: false });
            assert_eq!(fleet.whole(gateway, &first).answer(), fleet.read_all(open).answer());
        }
    }
}

fn parsed_by(name: &str) -> Chat {
    let parsers = Parsers { calls: Some(NameDigest::of(name)), reasoning: None };
    Chat { terms: Terms { parsers, ..Terms::default() }, ..chat() }
}

#[test]
fn a_resume_gets_an_error_if_the_parser_of_its_calls_has_been_replaced() {
    let mut fleet = Fleet::new(&PAIR);
    let first = fleet.first_tokens("g0", &parsed_by("hermes"));
    let changed = Client::resuming(&first, parsed_by("qwen3_coder"));
    fleet.rest("g1", &changed).assert_failed_with("parsers have changed");
    fleet.rest("g1", &first).answer();
}

#[test]
fn an_answer_keeps_its_limit_when_the_default_changes() {
    for max_tokens in [5, 200] {
        let mut fleet = Fleet::new(&PAIR);
        let first = fleet.first_tokens("g0", &chat());
        let resume = fleet.rest("g1", &Client::resuming(&first, Chat { max_tokens, ..chat() }));
        assert_eq!((resume.tokens.len(), resume.cursor.unwrap().max_tokens()), (100, 100));
        assert_eq!(resume.ending, Some(Ok(())));
    }
}

mod known_issues {
    use baton_ids::Settings;
    use baton_ids::testing::Group;
    use baton_protocol::table::{Order, TableId};

    use super::*;

    /// The table follows the rules of 0.2.0, and so keeps no more of a beginning than that did.
    #[test]
    #[should_panic(expected = "it was parsed in another way")]
    fn an_answer_that_began_before_an_upgrade_keeps_its_parsers() {
        let settings = Settings { rules: 3, ..Settings::with_lease(600 * SECOND) };
        let mut table = Group::new(Duration::ZERO, TableId(1), settings);
        table.order(Duration::ZERO, Order::Confirm { none_lost: true });
        let mut fleet = Fleet::with_table(&PAIR, table);
        let first = fleet.first_tokens("g0", &parsed_by("hermes"));
        let resume = fleet.rest("g1", &Client::resuming(&first, parsed_by("qwen3_coder")));
        assert_ne!(resume.ending, Some(Ok(())), "it was parsed in another way");
    }
}

/// The loser's other choices are still open, as they are while it has other duplicates.
#[test]
fn a_body_that_was_parsed_again_to_match_the_winner_is_not_sent_back_to_the_loser() {
    let ask =
        |fleet: &mut Fleet, chat: &Chat| [0, 1, 2].map(|it| fleet.ask("g1", &choice_of(chat, it)));
    let mut fleet = Fleet::repeatable(&["g0", "g1", "p0", "d0", "p1+b", "d1+b", "d2+b"]);
    let losing = Chat { model: "b".into(), ..chat() };
    // With this lag, the loser's choices do not all hear from the table at once.
    fleet.lag_seed = Some(0);
    // The loser's first token is made, and does not reach the table before the winner's.
    fleet.stalls_at_a_new_stream = true;
    let mut losers = Vec::from(ask(&mut fleet, &losing));
    let run_until = |fleet: &mut Fleet, is_done: &dyn Fn(&Fleet) -> bool| {
        while !is_done(fleet) {
            assert!(fleet.now < SETTLED + SECOND, "it hangs");
            fleet.run(STEP);
        }
    };
    run_until(&mut fleet, &|it| !it.stalled.is_empty());
    let winner = fleet.ask("g0", &choice_of(&chat(), 0));
    fleet.read(winner, 1);
    fleet.stalled.clear();
    losers.push(fleet.ask("g1", &choice_of(&losing, 3)));
    run_until(&mut fleet, &|fleet| losers.iter().any(|it| fleet.clients[it].ending.is_some()));
    let again = ask(&mut fleet, &chat());
    assert_one_beginning(&mut fleet, &[&[winner], &again[..]].concat());
    for loser in losers {
        assert_eq!(began(fleet.read_all(loser)).model, Some(NameDigest::of(baton_model::NAME)));
    }
}

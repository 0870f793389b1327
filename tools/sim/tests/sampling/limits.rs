//! An answer waits for its tenant's limit of tokens, and is neither failed nor changed by that.

use std::num::NonZeroU64;

use baton_gateway::TenantTerms;

use super::*;

const LIMIT: usize = 1000;
const ANSWERS: usize = 4;

/// Together they take over twice the limit.
fn begin_answers(fleet: &mut Fleet, has_state: bool, logprobs: Option<u8>) -> Vec<ClientId> {
    let begin = |number: usize| {
        let mut chat = long(chat_of(&number.to_string(), HARMLESS));
        chat.sampling.logprobs = logprobs;
        let chat = if has_state { with_state(chat) } else { chat };
        fleet.ask(["g0", "g1"][number % 2], &chat)
    };
    let clients = Vec::from_iter((0..ANSWERS).map(begin));
    fleet.run(50 * SECOND);
    assert_limit_is_kept(fleet, &clients);
    clients
}

fn with_limit(names: &[Name]) -> Fleet {
    let mut fleet = Fleet::new(names);
    set_limit(&mut fleet, LIMIT);
    fleet
}

/// Zero lifts it.
fn set_limit(fleet: &mut Fleet, limit: usize) {
    let tokens_per_minute = NonZeroU64::new(limit as u64);
    fleet.set_terms(chat().tenant, TenantTerms { tokens_per_minute, ..TenantTerms::default() });
}

fn long(chat: Chat) -> Chat {
    Chat { max_tokens: 600, ..chat }
}

#[track_caller]
fn assert_limit_is_kept(fleet: &Fleet, clients: &[ClientId]) {
    let tokens: usize = clients.iter().map(|it| fleet.clients[it].tokens.len()).sum();
    assert!((LIMIT..LIMIT * 6 / 5).contains(&tokens), "they have had {tokens} tokens");
}

#[test]
fn paused_answers_outlive_an_outage_of_the_table_of_over_a_minute() {
    let mut fleet = with_limit(&PAIR);
    let clients = begin_answers(&mut fleet, false, None);
    set_limit(&mut fleet, 1);
    fleet.cut_off(TABLE);
    fleet.run(70 * SECOND);
    fleet.restart_the_table();
    fleet.heal();
    fleet.run(70 * SECOND);
    set_limit(&mut fleet, 0);
    clients.into_iter().for_each(|it| _ = fleet.read_or_resume(it).answer());
}

#[test]
fn paused_answers_finish_though_the_engine_could_not_draw_them_again() {
    for has_state in [false, true] {
        for logprobs in [None, Some(3)] {
            let mut fleet = with_limit(&PAIR);
            for client in begin_answers(&mut fleet, has_state, logprobs) {
                fleet.read_all(client).answer();
            }
        }
    }
}

#[test]
fn a_paused_answer_gives_up_its_stream() {
    let mut fleet = with_limit(&PAIR);
    begin_answers(&mut fleet, false, Some(3));
    assert!(["d0", "d1"].into_iter().all(|it| fleet.vllm(it).requests() == 0));
}

#[test]
fn a_paused_answer_outlives_its_gateway() {
    let mut fleet = with_limit(&PAIR);
    let clients = begin_answers(&mut fleet, true, None);
    // Their streams ended over a minute ago, and their second pause has begun.
    fleet.run(55 * SECOND);
    let paused = clients.iter().map(|it| fleet.clients[it].clone()).find(|it| it.ending.is_none());
    let paused = paused.expect("two minutes are not enough for all");
    fleet.start(paused.gateway);
    let resume = fleet.resume(if paused.gateway == "g0" { "g1" } else { "g0" }, &paused);
    fleet.read_all(resume).answer();
}

#[test]
fn resumes_start_while_their_tenant_is_paused_and_cannot_take_it_past_its_limit() {
    let mut fleet = with_limit(&PAIR);
    let mut clients = begin_answers(&mut fleet, false, None);
    for round in 0..32 {
        for client in &mut clients {
            let earlier = fleet.hang_up_after(*client, 0);
            *client = fleet.resume(["g0", "g1"][round % 2], &earlier);
            if round == 0 {
                assert_eq!(fleet.read(*client, earlier.tokens.len() + 1).ending, None);
            }
        }
        fleet.run(SECOND / 8);
    }
    assert_limit_is_kept(&fleet, &clients);
}

#[test]
fn a_new_tenants_request_may_have_many_choices() {
    let mut fleet = with_limit(&LONE);
    let choice = |index: u8| {
        let mut chat = long(chat_of(&index.to_string(), HARMLESS));
        chat.sampling.choice = Some(index).filter(|&it| it > 0);
        fleet.ask("g0", &chat)
    };
    for client in Vec::from_iter((0..8).map(choice)) {
        assert_eq!(fleet.read(client, 100).ending, None);
    }
}

#[test]
fn an_answer_that_is_paused_on_a_draining_worker_goes_on() {
    let mut fleet = with_limit(&["g0", "p0", "d0"]);
    let client = fleet.ask("g0", &Chat { max_tokens: 1500, ..long(chat()) });
    fleet.read(client, LIMIT);
    fleet.workers.get_mut("d0").unwrap().0.drain();
    fleet.run(10 * SECOND);
    assert_limit_is_kept(&fleet, &[client]);
    fleet.add("d1");
    fleet.read_all(client).answer();
}

fn whole(number: usize) -> Chat {
    let mut chat = long(chat_of(&number.to_string(), HARMLESS));
    (chat.terms.is_whole, chat.max_tokens) = (true, 300);
    chat
}

#[test]
fn whole_answers_count_when_they_are_sent() {
    let mut fleet = with_limit(&PAIR);
    let clients = Vec::from_iter((0..8).map(|it| fleet.ask(["g0", "g1"][it % 2], &whole(it))));
    let mut sent_by_second = vec![0; 59];
    for _ in 0..200 {
        fleet.run(SECOND);
        let sent = clients.iter().filter(|it| fleet.clients[it].ending == Some(Ok(()))).count();
        sent_by_second.push(300 * sent);
    }
    assert_eq!(sent_by_second.last(), Some(&2400));
    assert!(sent_by_second.windows(60).all(|it| it[59] - it[0] < LIMIT * 6 / 5));
}

#[test]
fn whole_answers_that_are_never_sent_count_for_nothing() {
    let mut fleet = with_limit(&LONE);
    for number in 0..10 {
        let client = fleet.ask("g0", &whole(number));
        fleet.run(250 * STEP);
        assert_eq!(fleet.hang_up_after(client, 0).ending, None);
    }
}

/// One gateway uses most of the limit, and the other is then asked for a little. What is sent that way
/// waits for over a minute, on a link that its gateway has no chance to give up.
#[track_caller]
fn assert_a_late_forecast_is_not_taken_for_new(paused: Name, way: (Name, Name)) {
    let mut fleet = with_limit(&PAIR);
    let chat = |id, max_tokens| Chat { max_tokens, ..chat_of(id, HARMLESS) };
    let first = fleet.ask("g0", &chat("first", 1000));
    fleet.read_all(first).answer();
    fleet.stalled.insert(way);
    fleet.ask("g1", &chat("second", 1));
    fleet.run(SECOND + SECOND / 10);
    let gateway = fleet.gateways.remove(paused).unwrap();
    fleet.run(70 * SECOND);
    if paused == "g1" {
        fleet.gateways.insert(paused, gateway);
    }
    fleet.stalled.clear();
    // A gateway whose question is slow goes by the last reply that it has read.
    fleet.stalled.extend([("g1", TABLE)].into_iter().filter(|it| it.0 == paused));
    fleet.run(SECOND / 10);
    let last = fleet.ask_with_no_id("g1", &chat("last", 1));
    assert!(matches!(fleet.read_all(last).ending, Some(Ok(()))));
}

#[test]
fn a_report_that_a_replica_reads_late_costs_an_idle_tenant_nothing() {
    assert_a_late_forecast_is_not_taken_for_new("g0", ("g0", TABLE));
}

#[test]
fn nor_does_a_reply_that_a_gateway_reads_late() {
    assert_a_late_forecast_is_not_taken_for_new("g1", (TABLE, "g1"));
}

#[test]
fn a_retry_from_the_start_is_not_refused_for_the_limit_at_any_gateway() {
    let mut fleet = with_limit(&PAIR);
    let chat = Chat { max_tokens: 40, ..long(chat()) };
    let first = fleet.ask("g0", &chat);
    let first = fleet.hang_up_after(first, 10);
    begin_answers(&mut fleet, false, None);
    fleet.whole("g1", &long(chat_of("new", HARMLESS))).assert_failed_with("limit");
    assert!(fleet.whole("g1", &chat).answer().starts_with(&first.tokens));
}

#[test]
fn a_replay_at_any_gateway_does_not_count_again() {
    let mut fleet = with_limit(&PAIR);
    let answer = fleet.whole("g0", &long(chat())).answer();
    let began = fleet.now;
    for gateway in ["g0", "g1", "g0", "g1"] {
        assert_eq!(fleet.whole(gateway, &long(chat())).answer(), answer);
    }
    fleet.whole("g1", &Chat { max_tokens: 300, ..chat_of("new", HARMLESS) }).answer();
    assert!(fleet.now - began < 10 * SECOND, "it has waited for its limit");
}

#[test]
fn a_resume_waits_as_its_stream_did_however_far_its_tenant_is_past_its_limit() {
    let mut fleet = with_limit(&PAIR);
    let mut client = fleet.ask("g0", &Chat { max_tokens: 1500, ..long(chat()) });
    fleet.read(client, LIMIT * 11 / 10 - 1);
    for round in 0..60 {
        let earlier = fleet.hang_up_after(client, 0);
        client = fleet.resume(["g0", "g1"][round % 2], &earlier);
        fleet.run(SECOND / 5);
    }
    assert_limit_is_kept(&fleet, &[client]);
    fleet.read_all(client).answer();
}

#[test]
fn running_answers_keep_to_a_new_or_lower_limit_and_go_on_once_it_is_raised_or_lifted() {
    for (before, after) in [(0, 10 * LIMIT), (10 * LIMIT, 0)] {
        let mut fleet = Fleet::new(&PAIR);
        set_limit(&mut fleet, before);
        let client = fleet.ask("g0", &Chat { max_tokens: 2000, ..chat() });
        fleet.read(client, 10);
        set_limit(&mut fleet, LIMIT);
        fleet.run(1500 * STEP);
        assert_limit_is_kept(&fleet, &[client]);
        set_limit(&mut fleet, after);
        fleet.run(1100 * STEP);
        fleet.clients[&client].clone().answer();
    }
}

/// Eight of 50 tokens each.
fn ask_for_choices(fleet: &mut Fleet, gateway: Name, number: usize) -> Vec<ClientId> {
    let choice = |index: u8| {
        let mut chat = Chat { max_tokens: 50, ..whole(number) };
        if index > 0 {
            (chat.terms.first_choice, chat.sampling.choice) = (Some(chat.key), Some(index));
            chat.key = chat.key.of_choice(chat.body, index);
        }
        // The last is a little longer.
        fleet
            .ask(gateway, &Chat { max_tokens: chat.max_tokens + u32::from(index / 7) * 30, ..chat })
    };
    (0..8).map(choice).collect()
}

#[test]
fn the_choices_of_a_whole_answer_count_together() {
    let mut fleet = with_limit(&MANY);
    let answers =
        Vec::from_iter((0..5).map(|it| ask_for_choices(&mut fleet, ["g0", "g1"][it % 2], it)));
    for answers_sent in [2, 4, 5] {
        fleet.run(50 * SECOND);
        let is_sent = |it: &ClientId| fleet.clients[it].ending == Some(Ok(()));
        let in_part = answers.iter().filter(|it| it.iter().any(is_sent)).count();
        let in_full = answers.iter().filter(|it| it.iter().all(is_sent)).count();
        assert_eq!([in_part, in_full], [answers_sent; 2]);
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "in one minute")]
    fn a_whole_answer_that_is_larger_than_the_limit_keeps_to_it() {
        let mut fleet = with_limit(&LONE);
        let client = fleet.ask("g0", &Chat { max_tokens: 2 * LIMIT as u32, ..whole(0) });
        fleet.run(59 * SECOND);
        assert_ne!(fleet.clients[&client].ending, Some(Ok(())), "it had all in one minute");
    }
}

#[test]
fn a_choice_whose_sibling_is_refused_counts_against_no_limit() {
    let mut fleet = with_limit(&PAIR);
    for number in 0..3 {
        let prompt = Prompt::new(chat().tenant, "", vec![HARMLESS; LIMIT * 2 / 3]);
        let choice = fleet.ask("g0", &Chat { prompt, ..chat_of(&number.to_string(), HARMLESS) });
        assert_eq!(fleet.read(choice, 3).ending, None);
        fleet.gateways.get_mut("g0").unwrap().handle_sibling_refused(fleet.now, choice);
        fleet.run(SECOND);
    }
}

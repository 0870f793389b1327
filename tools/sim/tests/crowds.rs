//! What only a large fleet showed, set out on one gateway.

use std::time::Duration;

use baton_gateway::{Action, Chat, ClientId, Code, Cursor, LinkId, TextWeights, Update};
use baton_protocol::{
    AttemptId, Call, Capabilities, Failure, Finish, Grant, ParkedLog, Priority, Refusal, Reply,
    Reserve, Role, Run, Step, Tenant, TokenId, WorkerInfo,
};
use baton_sim::rig::{Lone, chat, id_of, member};

/// A gateway whose links to these nodes are all up.
fn gateway_among(nodes: &[(&str, Role)]) -> Lone {
    let mut gateway = Lone::default();
    list(&mut gateway, nodes, Capabilities::default());
    gateway
}

/// Links the gateway to those of `nodes` that are new to it.
fn list(gateway: &mut Lone, nodes: &[(&str, Role)], capabilities: Capabilities) {
    let members = nodes.iter().map(|&(name, role)| member(name, role));
    gateway.handle_members(Duration::ZERO, &Vec::from_iter(members));
    for action in Vec::from_iter(gateway.poll_actions()) {
        if let Action::Dial(link, _) = action {
            gateway.handle_link_up(Duration::ZERO, link);
            let info = WorkerInfo {
                model: baton_model::NAME.into(),
                layout: "any".into(),
                pool_tokens: 4_000_000,
                page_bytes: None,
                host_tokens: None,
                location: None,
                served: None,
                weights: None,
                itl_objective: Default::default(),
                capabilities,
            };
            gateway.handle_reply(Duration::ZERO, link, Reply::Welcome(info));
        }
    }
}

/// Opens a request, and says whether it was turned away at once.
fn is_refused(gateway: &mut Lone, now: Duration, number: u64) -> bool {
    gateway.handle_request(now, ClientId(number), chat(&number.to_string(), 1), Duration::ZERO);
    gateway.poll_updates().any(|(client, _)| client == ClientId(number))
}

/// A gateway before two workers, which have answered none of its requests.
fn gateway_asked(requests: u64, pages: usize) -> Lone {
    let mut gateway = gateway_among(&[("prefill", Role::Prefill), ("decode", Role::Decode)]);
    for number in 0..requests {
        let chat = chat(&number.to_string(), pages);
        gateway.handle_request(Duration::ZERO, ClientId(number), chat, Duration::ZERO);
    }
    gateway
}

/// One tick, with all the turns that it takes.
fn tick(gateway: &mut Lone, now: Duration) {
    while gateway.wake_at() <= now {
        gateway.tick(now);
    }
}

#[test]
fn a_cancel_that_goes_unheard_is_answered_with_time_to_spare() {
    let mut gateway = gateway_among(&[("prefill", Role::Prefill)]);
    gateway.is_cut_off = true;
    let (chat, mut now) = (chat("cancelled", 1), Duration::ZERO);
    gateway.handle_cancel(now, ClientId(0), id_of(&chat));
    while !gateway.poll_actions().any(|action| matches!(action, Action::CancelDone(..))) {
        now = gateway.wake_at();
        gateway.tick(now);
    }
    assert!(now <= Duration::from_millis(110), "it took {now:?}");
}

#[test]
fn requests_that_lose_their_worker_together_move_a_few_at_a_time() {
    let nodes = [("prefill", Role::Prefill), ("one", Role::Decode), ("other", Role::Decode)];
    let mut gateway = gateway_among(&nodes);
    let reservations = |gateway: &mut Lone| {
        Vec::from_iter(gateway.poll_actions().filter_map(|action| match action {
            Action::Call(link, Call::Reserve(_)) => Some(link),
            _ => None,
        }))
    };
    for number in 0..2000 {
        gateway.handle_request(
            Duration::ZERO,
            ClientId(number),
            chat(&number.to_string(), 1),
            Duration::ZERO,
        );
    }
    let links = reservations(&mut gateway);
    let touched = links.iter().filter(|&&link| link == links[0]).count();
    assert!(touched > 500);

    gateway.handle_link_down(Duration::ZERO, links[0], false);
    let mut moves = vec![reservations(&mut gateway).len()];
    for _ in 0..20 {
        let now = gateway.wake_at();
        tick(&mut gateway, now);
        moves.push(reservations(&mut gateway).len());
    }
    assert_eq!(moves.iter().sum::<usize>(), touched);
    assert_eq!(moves.iter().max(), Some(&128));
}

#[test]
fn a_crowd_of_waiting_requests_is_reviewed_in_short_turns() {
    let mut gateway = gateway_asked(2000, 1);
    let (now, mut turns) = (Duration::from_millis(1900), Vec::new());
    // Otherwise it would take the gap for a pause of its own.
    (1..19).for_each(|tenths| tick(&mut gateway, Duration::from_millis(100 * tenths)));
    while gateway.wake_at() <= now {
        gateway.tick(now);
        turns.push(gateway.poll_updates().count());
    }
    assert_eq!((turns.iter().sum(), turns.iter().max()), (2000, Some(&64)));
}

#[test]
fn a_refusal_that_is_due_does_not_wait_behind_streams_that_have_lost_their_worker() {
    let mut gateway = gateway_asked(0, 1);
    let mut link = None;
    for number in 0..2000 {
        assert!(!is_refused(&mut gateway, Duration::ZERO, number));
        let (decode, reserve) = reservation(&mut gateway).unwrap();
        begin_stream(&mut gateway, decode, reserve);
        link = Some(decode);
    }
    assert!(!is_refused(&mut gateway, Duration::ZERO, 2000));
    gateway.handle_link_down(Duration::ZERO, link.unwrap(), false);
    (1..19).for_each(|tenths| tick(&mut gateway, Duration::from_millis(100 * tenths)));
    assert!(gateway.poll_updates().all(|(client, _)| client != ClientId(2000)));
    gateway.tick(Duration::from_millis(1900));
    assert!(gateway.poll_updates().any(|(client, _)| client == ClientId(2000)));
}

#[test]
fn workers_are_not_given_up_for_a_silence_that_was_the_gateways_own() {
    let mut gateway = gateway_asked(1, 1);
    let mut hangs_up_at = |tenths: u64| {
        tick(&mut gateway, Duration::from_millis(100 * tenths));
        gateway.poll_actions().any(|action| matches!(action, Action::HangUp(_)))
    };
    assert!(![1, 100, 101].into_iter().any(&mut hangs_up_at));
    assert!((102..150).any(hangs_up_at));
}

#[test]
fn a_gateway_refuses_new_requests_for_as_long_as_tokens_wait_to_be_written() {
    let mut gateway = gateway_asked(1, 1);
    for (number, delay_ms, is_behind) in [(1, 100, false), (2, 300, true), (3, 0, false)] {
        let (chat, delay) = (chat(&number.to_string(), 1), Duration::from_millis(delay_ms));
        gateway.handle_request(Duration::ZERO, ClientId(number), chat, delay);
        assert_eq!(gateway.poll_updates().any(|(client, _)| client == ClientId(number)), is_behind);
    }
}

#[test]
fn a_tenants_longest_prompts_go_to_the_workers_a_few_at_a_time() {
    let mut gateway = gateway_asked(20, 15_000);
    for action in Vec::from_iter(gateway.poll_actions()) {
        let Action::Call(link, Call::Locate { attempt, depth, .. }) = action else { continue };
        gateway.handle_reply(
            Duration::ZERO,
            link,
            Reply::Located { attempt, depth, location: None },
        );
    }
    let is_reservation = |action: &Action| matches!(action, Action::Call(_, Call::Reserve(_)));
    assert_eq!(gateway.poll_actions().filter(is_reservation).count(), 2);

    let bystanders = Chat { tenant: Tenant::named(b"bystander"), ..chat("short", 1) };
    gateway.handle_request(Duration::ZERO, ClientId(20), bystanders, Duration::ZERO);
    assert_eq!(gateway.poll_actions().filter(is_reservation).count(), 1);
}

fn reservation(gateway: &mut Lone) -> Option<(LinkId, Reserve)> {
    gateway.poll_actions().find_map(|action| match action {
        Action::Call(link, Call::Reserve(reserve)) => Some((link, reserve)),
        _ => None,
    })
}

/// Answers a reservation as its two workers would, up to the first token. Returns the one that had the pass.
fn begin_stream(
    gateway: &mut Lone,
    decode: LinkId,
    Reserve { attempt, tokens, .. }: Reserve,
) -> LinkId {
    let (now, grant) = (Duration::ZERO, Grant::default());
    gateway.handle_reply(now, decode, Reply::Granted { attempt, grant });
    let Some(Action::Call(source, _)) = gateway.poll_actions().next() else { panic!("no order") };
    gateway.handle_reply(now, source, Reply::Accepted { attempt, cached_tokens: 0 });
    let run = Run { attempt, position: tokens, count: 1, finish: None };
    let step = Step { runs: vec![run], tokens: vec![TokenId(1)], logprobs: None };
    gateway.handle_reply(now, decode, Reply::Step(step));
    source
}

#[test]
fn a_worker_that_ran_one_attempts_passes_may_run_the_next_ones_steps() {
    let nodes = [("one", Role::Decode), ("other", Role::Decode), ("prefill", Role::Prefill)];
    let mut gateway = Lone::default();
    list(&mut gateway, &nodes[..2], Capabilities { is_elastic: true, ..Capabilities::default() });
    assert!(!is_refused(&mut gateway, Duration::ZERO, 0));
    let (decode, first) = reservation(&mut gateway).unwrap();
    let lender = begin_stream(&mut gateway, decode, first).node;
    list(&mut gateway, &nodes, Capabilities::default());
    gateway.handle_link_down(Duration::ZERO, decode, true);
    assert_eq!(reservation(&mut gateway).unwrap().0.node, lender);
}

#[test]
fn a_stream_that_another_gateway_adopts_keeps_nobody_out_and_asks_again_as_new() {
    let mut gateway = gateway_among(&[("prefill", Role::Prefill), ("decode", Role::Decode)]);
    assert!(!is_refused(&mut gateway, Duration::ZERO, 0));
    let (decode, first) = reservation(&mut gateway).unwrap();
    let adopted = Reply::Failed { attempt: first.attempt, failure: Failure::Detached, cause: None };
    gateway.handle_reply(Duration::ZERO, decode, adopted);
    assert!(!is_refused(&mut gateway, Duration::ZERO, 1));
    assert!(reservation(&mut gateway).is_some());
    // It first leaves the other gateway time to commit a token.
    let again = (20..500).step_by(20).find_map(|now_ms| {
        tick(&mut gateway, Duration::from_millis(now_ms));
        reservation(&mut gateway)
    });
    assert_eq!(again.unwrap().1.priority, Priority::New);
}

#[test]
fn a_stream_that_a_duplicate_has_detached_goes_before_new_requests() {
    let mut gateway = gateway_among(&[("prefill", Role::Prefill), ("decode", Role::Decode)]);
    assert!(!is_refused(&mut gateway, Duration::ZERO, 0));
    let (decode, first) = reservation(&mut gateway).unwrap();
    let adopted = Reply::Failed { attempt: first.attempt, failure: Failure::Detached, cause: None };
    begin_stream(&mut gateway, decode, first);
    gateway.handle_reply(Duration::ZERO, decode, adopted);
    for now in (0..11_000).step_by(20).map(Duration::from_millis) {
        tick(&mut gateway, now);
        assert!(!gateway.poll_updates().any(|(_, update)| matches!(update, Update::Failed(_))));
        for action in Vec::from_iter(gateway.poll_actions()) {
            let Action::Call(link, call) = action else { continue };
            let reply = match call {
                Call::Reserve(Reserve { attempt, .. }) if now < Duration::from_secs(10) => {
                    Reply::Refused { attempt, refusal: Refusal::Busy }
                }
                Call::Reserve(Reserve { attempt, .. }) => {
                    Reply::Granted { attempt, grant: Grant::default() }
                }
                Call::Prefill(order) => {
                    assert_eq!(order.priority, Priority::Running);
                    return assert_eq!(order.due_in, Duration::ZERO);
                }
                _ => Reply::Load(Default::default()),
            };
            gateway.handle_reply(now, link, reply);
        }
    }
    panic!("it never asked again");
}

/// A gateway with one request open, which has just been sent 100 steps of 256 tokens.
fn gateway_with_a_backlog() -> Lone {
    let mut gateway = gateway_among(&[("prefill", Role::Prefill), ("decode", Role::Decode)]);
    gateway.handle_request(Duration::ZERO, ClientId(0), chat("first", 1), Duration::ZERO);
    let Some(Action::Call(decode, _)) = gateway.poll_actions().next() else {
        panic!("no reservation")
    };
    let run = Run { attempt: AttemptId(0), position: 0, count: 0, finish: None };
    for _ in 0..100 {
        let step = Step { runs: vec![run; 256], ..Step::default() };
        gateway.handle_reply(Duration::ZERO, decode, Reply::Step(step));
    }
    gateway
}

fn turns_to_catch_up(gateway: &mut Lone, now: Duration) -> usize {
    std::iter::from_fn(|| (gateway.wake_at() <= now).then(|| gateway.tick(now))).count()
}

#[test]
fn a_cancel_does_not_wait_behind_a_backlog_of_tokens() {
    let (mut gateway, chat) = (gateway_with_a_backlog(), chat("first", 1));
    gateway.handle_cancel(Duration::ZERO, ClientId(1), id_of(&chat));
    assert!(gateway.poll_actions().any(|action| matches!(action, Action::CancelDone(_, Ok(())))));
    assert_eq!(turns_to_catch_up(&mut gateway, Duration::ZERO), 49);
}

#[test]
fn a_gateway_that_is_far_behind_refuses_new_requests_and_still_takes_turns() {
    let (mut gateway, now) = (gateway_with_a_backlog(), Duration::from_millis(300));
    assert!(is_refused(&mut gateway, now, 1));
    assert_eq!(turns_to_catch_up(&mut gateway, now), 49);
    assert!(!is_refused(&mut gateway, now, 2));
}

fn gateway_with_two_workers() -> Lone {
    let mut gateway = Lone::default();
    let nodes = [("prefill", Role::Prefill), ("decode", Role::Decode)];
    list(&mut gateway, &nodes, Capabilities::default());
    gateway
}

/// The clients that have just been told `code`.
fn told(gateway: &mut Lone, code: Code) -> Vec<u64> {
    let is_told = |update: &Update| matches!(update, Update::Failed(error) if error.code == code);
    gateway.poll_updates().filter(|(_, update)| is_told(update)).map(|(it, _)| it.0).collect()
}

#[test]
fn a_client_that_has_failed_is_charged_until_it_closes() {
    let (now, prompt_tokens) = (Duration::from_millis(100), chat("any", 200).prompt.tokens().len());
    // That is room for one such prompt.
    let mut gateway = gateway_with_two_workers().with_memory(9 * prompt_tokens);
    let hasty = Chat { timeout: Some(now / 2), ..chat("hasty", 200) };
    gateway.handle_request(Duration::ZERO, ClientId(0), hasty, Duration::ZERO);
    tick(&mut gateway, now);
    assert_eq!(told(&mut gateway, Code::Timeout), [0]);
    gateway.handle_request(now, ClientId(1), chat("early", 200), Duration::ZERO);
    assert_eq!(told(&mut gateway, Code::Busy), [1]);
    gateway.handle_close(now, ClientId(0));
    gateway.handle_request(now, ClientId(2), chat("later", 200), Duration::ZERO);
    assert!(told(&mut gateway, Code::Busy).is_empty());
}

const LONG_ANSWER_TOKENS: u32 = 250_000;

/// Resumes so many long answers at once, which another gateway has finished, from their start.
/// Returns the requests.
fn resume_long_answers(gateway: &mut Lone, answers: u64) -> Vec<Chat> {
    let tokens = vec![TokenId(1); LONG_ANSWER_TOKENS as usize];
    let finish = |number: u64| {
        let chat = Chat { max_tokens: LONG_ANSWER_TOKENS, ..chat(&number.to_string(), 1) };
        gateway.give_to_peer(&chat, "decode", (&tokens, Some(Finish::Length)));
        chat
    };
    let chats = Vec::from_iter((0..answers).map(finish));
    for (chat, client) in chats.iter().zip(0..) {
        gateway.handle_request(Duration::ZERO, ClientId(client), chat.clone(), Duration::ZERO);
    }
    chats
}

#[test]
fn a_gateway_that_is_behind_takes_any_resume_that_the_table_confirms() {
    for is_orphan in [None, Some(false), Some(true)] {
        let (mut gateway, mut other) = (gateway_with_two_workers(), gateway_with_two_workers());
        let chat = chat("resumed", 1);
        other.handle_request(Duration::ZERO, ClientId(0), chat.clone(), Duration::ZERO);
        let first = reservation(&mut other).unwrap().1;
        // Otherwise no such answer has ever begun.
        if is_orphan.is_some() {
            gateway.give_to_peer(&chat, "decode", (&[TokenId(1)], None));
        }
        let chat = Chat { resume_after: Some(Cursor::start(chat.key, chat.body).id()), ..chat };
        gateway.handle_request(Duration::ZERO, ClientId(0), chat, Duration::from_secs(1));
        for action in Vec::from_iter(gateway.poll_actions()) {
            let Action::Call(link, Call::Detach(detach)) = action else { continue };
            let (start, follows) = (first.tokens, *first.blocks.last().unwrap());
            let log = Some(ParkedLog {
                start,
                follows,
                tokens: vec![TokenId(1)],
                finish: None,
                logprobs: None,
            });
            let is_orphan = is_orphan == Some(true);
            let reply = Reply::Detached { attempt: detach.attempt, log, goes_on: false, is_orphan };
            gateway.handle_reply(Duration::ZERO, link, reply);
        }
        let priority = reservation(&mut gateway).map(|(_, it)| it.priority);
        let expected = match is_orphan {
            Some(_) => (Some(Priority::Running), vec![]),
            None => (None, vec![0]),
        };
        let code = if is_orphan.is_some() { Code::Busy } else { Code::Expired };
        assert_eq!((priority, told(&mut gateway, code)), expected, "{is_orphan:?}");
    }
}

#[test]
fn a_log_in_the_table_is_given_only_to_the_clients_that_there_is_memory_for() {
    let mut gateway = gateway_with_two_workers().with_memory(6 << 20);
    resume_long_answers(&mut gateway, 4);
    assert_eq!(told(&mut gateway, Code::Busy), [2, 3]);
}

#[test]
fn a_burst_of_long_logs_is_refused_once_it_has_had_a_ticks_time() {
    let mut gateway = gateway_with_two_workers();
    let resumes = resume_long_answers(&mut gateway, 8);
    assert_eq!(told(&mut gateway, Code::Busy), [5, 6, 7]);
    // Nor is another read.
    gateway.handle_request(Duration::ZERO, ClientId(8), resumes[7].clone(), Duration::ZERO);
    assert_eq!(told(&mut gateway, Code::Busy), [8]);
}

#[test]
fn a_transcript_counts_as_a_replay_even_if_no_token_is_left_to_send() {
    let starts = |gateway: &mut Lone| {
        let updates = Vec::from_iter(gateway.poll_updates().filter(|(it, _)| it.0 >= 100));
        assert!(!updates.iter().any(|it| matches!(it.1, Update::Failed(_))), "one was refused");
        updates.iter().filter(|it| matches!(it.1, Update::Start(_))).count()
    };
    for wants_transcript in [false, true] {
        let mut gateway = gateway_with_two_workers();
        // It has a token to go, so the gateway keeps its log.
        let first =
            Chat { max_tokens: LONG_ANSWER_TOKENS + 1, wants_transcript, ..chat("long", 1) };
        let tokens = vec![TokenId(1); LONG_ANSWER_TOKENS as usize];
        gateway.give_to_peer(&first, "decode", (&tokens, None));
        gateway.handle_request(Duration::ZERO, ClientId(0), first.clone(), Duration::ZERO);
        let mut end = Cursor::start(first.key, first.body);
        end.advance(&tokens);
        for client in (100..130).map(ClientId) {
            let resume = Chat { resume_after: Some(end.id()), ..first.clone() };
            gateway.handle_request(Duration::ZERO, client, resume, Duration::ZERO);
        }
        let at_once = starts(&mut gateway);
        assert_eq!(at_once < 30, wants_transcript);
        (1..50).for_each(|it| tick(&mut gateway, Duration::from_millis(20) * it));
        assert_eq!(at_once + starts(&mut gateway), 30);
    }
}

/// No gateway keeps a finished log, so each is read from the table.
#[test]
fn so_does_each_transcript_of_a_finished_answer() {
    let mut gateway = gateway_with_two_workers();
    let resume = resume_long_answers(&mut gateway, 1).remove(0);
    for client in (100..130).map(ClientId) {
        let chat = Chat { wants_transcript: true, ..resume.clone() };
        gateway.handle_request(Duration::ZERO, client, chat, Duration::ZERO);
    }
    assert!(!told(&mut gateway, Code::Busy).is_empty());
}

#[test]
fn text_that_a_connection_may_hold_keeps_out_its_tenants_next_request_and_fails_no_answer() {
    for holds_text in [false, true] {
        let mut gateway = gateway_with_two_workers().with_memory(400 << 10);
        let text_weights = holds_text.then(|| TextWeights([0, u16::MAX].into()).into());
        let chat = Chat { text_weights, ..chat("long", 1) };
        gateway.handle_request(Duration::ZERO, ClientId(0), chat, Duration::ZERO);
        let (decode, reserve) = reservation(&mut gateway).unwrap();
        begin_stream(&mut gateway, decode, reserve);
        let now = Duration::from_millis(20);
        gateway.tick(now);
        assert!(matches!(gateway.poll_updates().last(), Some((_, Update::Tokens(_)))));
        assert_eq!(is_refused(&mut gateway, now, 1), holds_text);
    }
}

/// Of an answer that another gateway began.
fn resume_at(gateway: &mut Lone) -> Chat {
    let chat = chat("resumed", 1);
    gateway.give_to_peer(&chat, "decode", (&[TokenId(1)], None));
    Chat { resume_after: Some(Cursor::start(chat.key, chat.body).id()), ..chat }
}

fn send(gateway: &mut Lone, clients: std::ops::Range<u64>, chat: &Chat) {
    for client in clients.map(ClientId) {
        gateway.handle_request(Duration::ZERO, client, chat.clone(), Duration::ZERO);
    }
}

#[test]
fn only_memory_limits_the_resumes_of_one_answer() {
    let mut gateway = gateway_with_two_workers();
    let resume = resume_at(&mut gateway);
    send(&mut gateway, 0..513, &resume);
    assert_eq!(told(&mut gateway, Code::Busy), [0; 0], "a resume was refused");
}

#[test]
fn a_resume_waits_behind_any_number_of_bodies_that_contend_for_ids() {
    let mut gateway = gateway_with_two_workers();
    let resume = resume_at(&mut gateway);
    // The table has yet to judge the first body.
    gateway.is_cut_off = true;
    send(&mut gateway, 0..1, &Chat { key: resume.key, ..chat("other", 2) });
    send(&mut gateway, 1..66, &resume);
    assert_eq!(told(&mut gateway, Code::Unavailable), [0; 0], "a resume was refused");
}

fn started(gateway: &mut Lone) -> Vec<u64> {
    let updates = gateway.poll_updates();
    updates.filter(|it| matches!(it.1, Update::Start(_))).map(|it| it.0.0).collect()
}

#[test]
fn resumes_past_an_answers_places_take_them_in_turn_as_others_leave() {
    let mut gateway = gateway_with_two_workers();
    let resume = resume_at(&mut gateway);
    send(&mut gateway, 0..516, &resume);
    assert_eq!(started(&mut gateway), Vec::from_iter(0..512));
    [512, 0, 1].into_iter().for_each(|it| gateway.handle_close(Duration::ZERO, ClientId(it)));
    assert_eq!(started(&mut gateway), [513, 514]);
}

#[test]
fn resumes_that_wait_for_their_id_count_against_memory() {
    let mut gateway = gateway_with_two_workers().with_memory(400 << 10);
    let resume = resume_at(&mut gateway);
    gateway.is_cut_off = true;
    send(&mut gateway, 0..1, &Chat { key: resume.key, ..chat("other", 2) });
    send(&mut gateway, 1..1000, &resume);
    assert!(!told(&mut gateway, Code::Busy).is_empty());
    (1..1000).for_each(|it| gateway.handle_close(Duration::ZERO, ClientId(it)));
    send(&mut gateway, 1000..1001, &resume);
    assert_eq!(told(&mut gateway, Code::Busy), [0; 0]);
}

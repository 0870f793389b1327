//! Pages that are shared, cached and moved.

use baton_model::{PAGE_TOKENS, TokenId};
use baton_pool::PageId;
use baton_protocol::{AttemptId, Call, Failure, Refusal, Reply, Role, Sequence, Urgency};
use baton_sim::rig::{Solo, blocks_of, order};

use crate::{GATEWAY, Request, failures, worker};

/// The rest of a request, of which the gateway has had `made` tokens.
fn rest_of(request: &Request, made: usize) -> Request {
    let prompt = [&request.prompt, &request.answer()[..made]].concat();
    Request { number: 100, prompt, max_tokens: request.max_tokens - made as u32, ..request.clone() }
}

fn migrate(source: &mut Solo, from: &Request, rest: &Request) -> Option<Refusal> {
    let (tokens, blocks) = (rest.prompt.len() as u32, blocks_of(&rest.prompt));
    let sequence = Some(Sequence { tokens, blocks, urgency: Urgency::Waiting });
    source.call(GATEWAY, Call::HandOff { attempt: rest.attempt(), from: from.attempt(), sequence })
}

#[test]
fn a_prefix_is_shared_and_the_last_page_always_crosses() {
    let (mut decode, first) = (worker(Role::Decode, 16), Request::new(1, 64, 20));
    let twin = Request { number: 2, ..first.clone() };
    first.send_to(&mut decode);
    decode.run_ms(50);
    twin.send_to(&mut decode);
    assert_eq!(twin.held_pages(&decode), 3);
    decode.run_ms(1000);
    assert_eq!(decode.tokens(twin.attempt()), twin.answer());
}

#[test]
fn the_next_turn_reuses_the_answers_pages() {
    let (mut decode, first) = (worker(Role::Decode, 16), Request::new(1, 20, 50));
    first.send_to(&mut decode);
    decode.run_ms(2000);
    let next = Request { max_tokens: 30, ..rest_of(&first, 50) };
    let blocks = blocks_of(&next.prompt).split_off(1);
    decode.call(
        GATEWAY,
        Call::Cache { attempt: first.attempt(), first_block: 1, blocks, spare_from: None },
    );
    next.send_to(&mut decode);
    assert_eq!(next.held_pages(&decode), 4);
    decode.run_ms(2000);
    assert_eq!(decode.tokens(next.attempt()), next.answer());
}

#[test]
fn a_stream_goes_on_elsewhere_from_any_token_that_it_has_made() {
    let request = Request::new(1, 20, 60);
    for made in 0..=30 {
        let (mut old, mut new) = (worker(Role::Decode, 8), worker(Role::Decode, 8));
        request.send_to(&mut old);
        old.run_ms(610);
        let rest = rest_of(&request, made);
        assert_eq!(migrate(&mut old, &request, &rest), None);
        new.reserve(GATEWAY, rest.reservation(), &old.sent_pages());
        new.run_ms(2000);
        assert_eq!(new.tokens(rest.attempt()), request.answer()[made..]);
    }
}

#[test]
fn a_stream_steps_on_while_it_is_copied_and_the_catch_up_sends_only_what_is_new() {
    let (mut old, mut new) = (worker(Role::Decode, 16), worker(Role::Decode, 16));
    let request = Request::new(1, 70, 60);
    request.send_to(&mut old);
    old.run_ms(110);
    let pre_copy = Request { max_tokens: 0, ..rest_of(&request, 5) };
    assert_eq!(migrate(&mut old, &request, &pre_copy), None);
    old.run_ms(400);
    new.reserve(GATEWAY, pre_copy.reservation(), &old.sent_pages());
    new.run_ms(100);
    assert!(matches!(new.replies[..], [Reply::Granted { .. }, Reply::Copied { .. }]));
    new.call(GATEWAY, Call::Abort(pre_copy.attempt()));

    let rest = Request { number: 101, ..rest_of(&request, 25) };
    assert_eq!(migrate(&mut old, &request, &rest), None);
    old.run_ms(2000);
    new.reserve(GATEWAY, rest.reservation(), &old.sent_pages());
    new.run_ms(2000);
    assert_eq!(rest.held_pages(&new), 4);
    assert_eq!(new.tokens(rest.attempt()), request.answer()[25..]);
    assert_eq!(old.tokens(request.attempt()), request.answer());
}

#[test]
fn pages_that_have_been_evicted_or_never_were_are_gone() {
    let (mut decode, request) = (worker(Role::Decode, 4), Request::new(1, 20, 40));
    request.send_to(&mut decode);
    decode.run_ms(110);
    assert_eq!(migrate(&mut decode, &request, &rest_of(&request, 6)), Some(Refusal::Gone));
    decode.call(GATEWAY, Call::Abort(request.attempt()));
    Request::new(2, 60, 1).send_to(&mut decode);
    assert_eq!(migrate(&mut decode, &request, &rest_of(&request, 5)), Some(Refusal::Gone));
}

#[test]
fn a_page_that_changed_before_it_was_moved_fails_its_check_on_arrival() {
    let (mut old, mut new) = (worker(Role::Decode, 8), worker(Role::Decode, 8));
    let request = Request::new(1, 4, 60);
    request.send_to(&mut old);
    old.run_ms(610);
    old.machine.memory.flip_a_bit(PageId(1));
    let rest = rest_of(&request, 30);
    migrate(&mut old, &request, &rest);
    new.reserve(GATEWAY, rest.reservation(), &old.sent_pages());
    new.run_ms(100);
    assert_eq!(failures(&new), [(rest.number, Failure::BadArrival)]);
}

#[test]
fn a_bad_cached_page_is_counted_and_replaced_and_fails_no_request() {
    let (mut decode, first) = (worker(Role::Decode, 16), Request::new(1, 64, 4));
    first.send_to(&mut decode);
    decode.run_ms(200);
    decode.machine.memory.flip_a_bit(PageId(1));
    for (number, held_pages) in [(2, 1), (3, 3)] {
        let twin = Request { number, ..first.clone() };
        twin.send_to(&mut decode);
        decode.run_ms(200);
        assert_eq!(
            (twin.held_pages(&decode), decode.tokens(twin.attempt())),
            (held_pages, twin.answer())
        );
    }
    assert_eq!(decode.machine.worker.seal_failures(), 1);
}

#[test]
fn a_pass_goes_on_only_from_pages_that_pass_their_check() {
    let (mut prefill, prompt) = (worker(Role::Prefill, 16), Request::new(1, 64, 1).prompt);
    prefill.call(GATEWAY, Call::Prefill(order(1, &prompt)));
    prefill.run_ms(10);
    let right = prefill.sent_pages();
    prefill.machine.memory.flip_a_bit(PageId(2));
    prefill.call(GATEWAY, Call::Prefill(order(2, &prompt)));
    prefill.run_ms(10);
    assert!(matches!(
        prefill.replies[..],
        [.., Reply::Staged { attempt: AttemptId(2), cached_tokens: 32, .. }]
    ));
    assert_eq!(prefill.sent_pages(), right);
}

#[test]
fn a_full_pool_preempts_the_shortest_stream_and_that_can_be_moved() {
    let mut decode = worker(Role::Decode, 6);
    let (long, short) = (Request::new(1, 60, 36), Request::new(2, 30, 36));
    assert_eq!([&long, &short].map(|request| request.send_to(&mut decode)), [None; 2]);
    while failures(&decode).is_empty() {
        decode.run_ms(1);
    }
    assert_eq!(failures(&decode), [(short.number, Failure::Preempted)]);
    let made = decode.tokens(short.attempt()).len();
    assert_eq!(made, 2, "it made no token that it had no room for");
    assert_eq!(migrate(&mut decode, &short, &rest_of(&short, made)), None);
}

/// Otherwise two such streams can preempt themselves in turns for ever, each while the other is arriving.
#[test]
fn a_stream_whose_pages_are_full_is_admitted_only_with_room_for_its_next_token() {
    let mut decode = worker(Role::Decode, 8);
    assert_eq!(Request::new(1, 16 * 5, 20).send_to(&mut decode), None);
    assert!(Request::new(2, 16 * 3, 20).send_to(&mut decode).is_some());
    assert_eq!(Request::new(3, 16 * 3, 1).send_to(&mut decode), None, "a last token needs none");
}

#[test]
fn a_long_cached_prefix_leaves_before_its_prompt_has_had_a_pass() {
    let (mut prefill, tokens) = (worker(Role::Prefill, 3000), [TokenId(1); 2000 * PAGE_TOKENS]);
    prefill.call(GATEWAY, Call::Prefill(order(1, &tokens)));
    prefill.run_ms(1000);
    assert_eq!(prefill.sent_pages().len(), 2000);
    prefill.call(GATEWAY, Call::Prefill(order(2, &tokens)));
    assert_eq!(prefill.sent_pages().len(), 1999);
    prefill.run_ms(10);
    assert_eq!(prefill.sent_pages().len(), 1);
}

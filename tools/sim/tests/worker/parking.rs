//! Streams that outlive their gateways. They only spare a prefill, since the ID table has their answers.

use baton_protocol::table::StreamId;
use baton_protocol::{
    AttemptId, Call, CallerId, Detach, Failure, NodeId, Priority, Reply, RequestKey, Reserve, Role,
    TokenId,
};
use baton_sim::rig::{Solo, sealed_pages};

use crate::{GATEWAY, OTHER_GATEWAY, Request, failures, worker};

const ADOPTER: AttemptId = AttemptId(100);

/// Returns the log, and whether the stream goes on.
fn adopt(decode: &mut Solo, Reserve { key, stream, .. }: Reserve) -> (Vec<TokenId>, bool) {
    decode.call(
        OTHER_GATEWAY,
        Call::Detach(Detach { attempt: ADOPTER, stream, key, priority: Priority::New }),
    );
    let Some(Reply::Detached { log, goes_on, .. }) = decode.replies.last() else {
        panic!("no answer")
    };
    (log.as_ref().map(|it| it.tokens.clone()).unwrap_or_default(), *goes_on)
}

/// A worker of four pages, with a stream that has made five of its 40 tokens.
fn streaming() -> (Solo, Request) {
    let (mut decode, request) = (worker(Role::Decode, 4), Request::new(1, 20, 40));
    request.send_to(&mut decode);
    decode.run_ms(110);
    (decode, request)
}

#[test]
fn an_orphan_stops_holds_no_page_and_goes_on_for_another_gateway() {
    let (mut decode, request) = streaming();
    decode.machine.worker.hang_up(decode.now, GATEWAY);
    decode.run_ms(30_000);
    assert!(decode.machine.is_idle());
    assert_eq!(adopt(&mut decode, request.reservation()), (request.answer()[..5].to_vec(), true));
    decode.run_ms(1000);
    assert_eq!(decode.tokens(ADOPTER), request.answer()[5..]);
}

#[test]
fn a_stream_is_taken_from_a_gateway_that_has_not_been_missed() {
    let (mut decode, request) = streaming();
    assert!(adopt(&mut decode, request.reservation()).1);
    decode.call(GATEWAY, Call::Abort(request.attempt()));
    decode.run_ms(1000);
    assert_eq!(failures(&decode), [(request.number, Failure::Detached)]);
    assert_eq!(
        [decode.tokens(request.attempt()), decode.tokens(ADOPTER)].concat(),
        request.answer()
    );
}

#[test]
fn a_gateway_takes_its_stream_back_unless_another_is_running_it() {
    for is_adopted in [false, true] {
        let (mut decode, request) = streaming();
        decode.machine.worker.hang_up(decode.now, GATEWAY);
        assert!(!is_adopted || adopt(&mut decode, request.reservation()).1);
        let (Reserve { key, stream, .. }, attempt) = (request.reservation(), AttemptId(2));
        decode.call(
            CallerId(3),
            Call::Detach(Detach { attempt, stream, key, priority: Priority::Running }),
        );
        decode.run_ms(1000);
        let owner = if is_adopted { ADOPTER } else { attempt };
        assert_eq!(decode.tokens(owner), request.answer()[5..]);
    }
}

#[test]
fn the_log_outlives_the_pages() {
    let (mut decode, request) = streaming();
    decode.machine.worker.hang_up(decode.now, GATEWAY);
    assert_eq!(Request::new(2, 60, 1).send_to(&mut decode), None);
    assert_eq!(adopt(&mut decode, request.reservation()), (request.answer()[..5].to_vec(), false));
}

#[test]
fn a_finished_answer_is_kept_for_30_seconds_and_only_for_the_same_key_and_stream() {
    let (mut decode, request) = streaming();
    decode.run_ms(30_000);
    let other_key = Reserve { key: RequestKey([9; 16]), ..request.reservation() };
    let other_stream = Reserve { stream: StreamId(9), ..request.reservation() };
    for stranger in [other_key, other_stream] {
        assert_eq!(adopt(&mut decode, stranger), (Vec::new(), false));
    }
    assert_eq!(adopt(&mut decode, request.reservation()), (request.answer(), false));
    decode.run_ms(6000);
    assert_eq!(adopt(&mut decode, request.reservation()), (Vec::new(), false));
}

/// The other tenant's streams leave 20 MiB of page lists.
#[test]
fn one_tenants_parked_streams_push_out_none_of_anothers() {
    let (mut decode, request) = (worker(Role::Decode, 20_000), Request::new(1, 20, 40));
    request.send_to(&mut decode);
    decode.run_ms(110);
    decode.machine.worker.hang_up(decode.now, GATEWAY);

    let long = Request { tenant: 1, ..Request::new(2, 256_000, 1) };
    let (reserve, pages) = (long.reservation(), sealed_pages(&long.prompt));
    let numbered = |number: u8| Reserve {
        attempt: AttemptId(1000 + u64::from(number)),
        key: RequestKey([number; 16]),
        stream: StreamId(1000 + u64::from(number)),
        ..reserve.clone()
    };
    for number in 1..=80 {
        assert_eq!(decode.reserve(GATEWAY, numbered(number), &pages), None);
        decode.run_ms(50);
    }
    assert_eq!(adopt(&mut decode, numbered(1)).0, long.answer());
    assert_eq!(adopt(&mut decode, request.reservation()), (request.answer()[..5].to_vec(), true));
}

#[test]
fn a_draining_worker_steps_until_its_streams_have_left() {
    let (mut decode, request) = streaming();
    decode.machine.worker.drain();
    decode.run_ms(100);
    assert!(!decode.machine.worker.is_drained());
    assert_eq!(decode.tokens(request.attempt()).len(), 10);
    decode.call(GATEWAY, Call::Abort(request.attempt()));
    assert!(decode.machine.worker.is_drained());
}

#[test]
fn a_draining_worker_does_not_wait_for_a_dead_gateways_streams_to_be_resumed() {
    let (mut decode, _) = streaming();
    decode.machine.worker.hang_up(decode.now, GATEWAY);
    decode.machine.worker.drain();
    decode.run_ms(100);
    assert!(decode.machine.worker.is_drained());
}

/// Every other worker may be draining too.
#[test]
fn an_orphan_goes_on_at_a_draining_worker() {
    let (mut decode, request) = streaming();
    decode.machine.worker.hang_up(decode.now, GATEWAY);
    decode.machine.worker.drain();
    assert!(adopt(&mut decode, request.reservation()).1);
}

/// A frozen gateway does not hang up.
#[test]
fn nor_for_a_silent_gateway_once_its_stream_has_ended() {
    let (mut decode, _) = streaming();
    decode.call(GATEWAY, Call::Hello(NodeId(1)));
    decode.machine.worker.drain();
    decode.run_ms(2000);
    assert!(decode.machine.worker.is_drained());
}

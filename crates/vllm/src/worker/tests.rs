//! The worker's decisions, with the test in vLLM's place.

use baton_protocol::directory::{Bequest, Tombstone};
use baton_protocol::{
    Adopt, AttemptId, BlockHash, BodyDigest, Destination, Lineage, Member, NodeId, Prefill,
    Priority, RequestKey, Reserve, Sampling, SealedLog, Tenant, Term, TermId, Witness,
};

use super::*;

mod shares;

const GATEWAY: CallerId = CallerId(1);
const OTHER_GATEWAY: CallerId = CallerId(2);
const NOW: Duration = Duration::ZERO;
const POOL_TOKENS: u32 = 100_000;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A prompt of 100 tokens takes 140 ms, and a step has time for eight streams.
fn worker(role: Role) -> Worker {
    with_a_batch_of(256, role)
}

fn with_a_batch_of(streams_max: usize, role: Role) -> Worker {
    let mut worker = Worker::new(role, Life(1), None, Some(ItlObjective(ms(125))));
    let each = if role == Role::Decode { ms(10) } else { ms(1) };
    worker.engine_found(Engine {
        identity: "model".into(),
        layout: "layout".into(),
        pool_tokens: POOL_TOKENS.into(),
        block_tokens: 10,
        streams_max,
        cost: Cost::through(ms(40) + each, 11, ms(40) + each * 11),
    });
    worker
}

fn reserve(attempt: u8, tenant: u8) -> Call {
    Call::Reserve(Reserve {
        attempt: AttemptId(attempt.into()),
        priority: Priority::New,
        tenant: Tenant([tenant; 16]),
        key: RequestKey([attempt; 16]),
        body: BodyDigest([0; 16]),
        earlier: SealedLog::default(),
        source: NodeId(0),
        tokens: 1,
        blocks: vec![BlockHash([tenant; 16])],
        max_tokens: 100,
        sampling: Sampling::default(),
    })
}

fn prompt(attempt: u8, tenant: u8, due_in_ms: u64) -> Call {
    Call::Prefill(Prefill {
        attempt: AttemptId(attempt.into()),
        priority: Priority::New,
        tenant: Tenant([tenant; 16]),
        body: BodyDigest([attempt; 16]),
        is_suspect: false,
        due_in: ms(due_in_ms),
        prefers_hits: false,
        tokens: vec![TokenId(tenant.into()); 100],
        blocks: vec![BlockHash([tenant; 16])],
        may_fetch_from: None,
        destination: Destination::nowhere(),
    })
}

fn pull(attempt: u8, log: &[TokenId]) -> Call {
    let (attempt, prompt) = (AttemptId(attempt.into()), vec![TokenId(0)]);
    Call::Pull { attempt, prompt, log: log.to_vec(), handle: "{}".into(), is_suspect: false }
}

fn actions(worker: &mut Worker) -> Vec<Action> {
    worker.outbox.actions.drain(..).collect()
}

fn is_admitted(worker: &mut Worker, call: Call) -> bool {
    worker.call(NOW, GATEWAY, call);
    !actions(worker).iter().any(|it| matches!(it, Action::Reply(_, Reply::Refused { .. })))
}

fn tenant_of_the_next_prompt(worker: &mut Worker) -> u8 {
    worker.handle(ms(140), Job(1), Event::Staged { cached_tokens: 0, handle: "{}".into() });
    match actions(worker).pop() {
        Some(Action::Start(_, Request::Prefill { salt, .. })) => salt.0[0],
        other => panic!("{other:?}"),
    }
}

/// Stream 1, which is job 1, has made a token.
fn streaming() -> Worker {
    let mut worker = worker(Role::Decode);
    worker.call(NOW, GATEWAY, reserve(1, 0));
    worker.call(NOW, GATEWAY, pull(1, &[]));
    worker.handle(NOW, Job(1), Event::Tokens(vec![TokenId(7)], None));
    let id = TermId { gateway: Witness { node: NodeId(0), life: Life(1) }, serial: 0 };
    let lineage = Lineage::new(Term { id, gateways: vec![], workers: vec![], seats: vec![] });
    worker.call(NOW, GATEWAY, Call::Record(AttemptId(1), lineage.into()));
    actions(&mut worker);
    worker
}

fn adopt(worker: &mut Worker) -> (usize, bool) {
    let (key, body) = (RequestKey([1; 16]), BodyDigest([0; 16]));
    worker.call(NOW, OTHER_GATEWAY, Call::Adopt(Adopt { attempt: AttemptId(9), key, body }));
    match actions(worker).pop() {
        Some(Action::Reply(_, Reply::Adopted { log, goes_on, .. })) => (log.tokens.len(), goes_on),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_tenant_that_fills_the_batch_leaves_room_for_another() {
    let mut worker = worker(Role::Decode);
    assert_eq!((0..20).filter(|&it| is_admitted(&mut worker, reserve(it, 0))).count(), 8);
    assert_eq!((20..40).filter(|&it| is_admitted(&mut worker, reserve(it, 1))).count(), 4);
    // With more than eight tenants, one stream is over a share.
    assert_eq!((40..99).filter(|&it| is_admitted(&mut worker, reserve(it, it))).count(), 6);
}

#[test]
fn a_tenant_that_fills_the_queue_leaves_room_for_another_which_does_not_jump_it() {
    let mut worker = worker(Role::Prefill);
    assert_eq!((0..20).filter(|&it| is_admitted(&mut worker, prompt(it, 0, 1000))).count(), 7);
    assert!(is_admitted(&mut worker, prompt(20, 1, 1000)));
    assert_eq!(tenant_of_the_next_prompt(&mut worker), 0);
}

#[test]
fn prompts_that_are_due_late_give_way() {
    let mut worker = worker(Role::Prefill);
    assert!((0..50).all(|it| is_admitted(&mut worker, prompt(it, 0, 20_000))));
    assert!(is_admitted(&mut worker, prompt(50, 1, 1000)));
    assert_eq!(tenant_of_the_next_prompt(&mut worker), 1);
}

#[test]
fn a_vllm_that_has_slowed_down_is_given_fewer_streams() {
    let mut worker = streaming();
    for step in 1..50 {
        worker.handle(ms(80 * step), Job(1), Event::Tokens(vec![TokenId(7)], None));
    }
    assert_eq!((2..20).filter(|&it| is_admitted(&mut worker, reserve(it, 0))).count(), 3);
}

#[test]
fn a_stream_that_its_gateway_has_not_recorded_cannot_be_adopted() {
    let mut worker = worker(Role::Decode);
    worker.call(NOW, GATEWAY, reserve(1, 0));
    worker.call(NOW, GATEWAY, pull(1, &[]));
    worker.handle(NOW, Job(1), Event::Tokens(vec![TokenId(7)], None));
    assert_eq!(adopt(&mut worker), (0, false));
}

#[test]
fn an_orphan_runs_on_until_it_is_adopted() {
    let mut worker = streaming();
    worker.hang_up(NOW, GATEWAY);
    worker.handle(ms(50), Job(1), Event::Tokens(vec![TokenId(8)], None));
    assert!(actions(&mut worker).is_empty());
    assert_eq!(adopt(&mut worker), (2, true));
}

#[test]
fn an_orphan_gives_way_to_new_streams_and_leaves_its_log() {
    let mut worker = streaming();
    worker.hang_up(NOW, GATEWAY);
    assert!((2..10).all(|it| is_admitted(&mut worker, reserve(it, 0))));
    assert_eq!(adopt(&mut worker), (1, false));
}

#[test]
fn a_tenants_logs_do_not_push_out_anothers() {
    let mut worker = streaming();
    worker.call(NOW, GATEWAY, Call::Abort(AttemptId(1)));
    for attempt in 2..40 {
        let Call::Reserve(mut long) = reserve(attempt, 1) else { unreachable!() };
        long.earlier = SealedLog(vec![0; 1 << 20]);
        worker.call(NOW, GATEWAY, Call::Reserve(long));
        worker.call(NOW, GATEWAY, pull(attempt, &[]));
        worker.handle(NOW, Job(attempt.into()), Event::Tokens(vec![TokenId(7)], None));
        worker.call(NOW, GATEWAY, Call::Abort(AttemptId(attempt.into())));
    }
    assert_eq!(adopt(&mut worker), (1, false));
}

#[test]
fn a_silent_stream_is_said_to_be_alive_only_for_a_while() {
    let mut worker = streaming();
    let mut is_said_alive = |at| {
        worker.tick(at);
        actions(&mut worker).iter().any(|it| matches!(it, Action::Reply(_, Reply::Step(_))))
    };
    assert!(is_said_alive(ms(1900)) && !is_said_alive(ms(2100)));
}

#[test]
fn a_draining_worker_keeps_a_dead_gateways_logs_for_thirty_seconds() {
    let mut decode = streaming();
    decode.call(NOW, GATEWAY, Call::Abort(AttemptId(1)));
    decode.hang_up(NOW, GATEWAY);
    decode.drain();
    for second in 1..=30 {
        decode.tick(Duration::from_secs(second));
        assert_eq!(decode.is_drained, second == 30, "after {second} s");
    }
}

#[test]
fn a_draining_worker_stays_until_a_gateway_has_acknowledged_its_cancels() {
    let mut decode = worker(Role::Decode);
    let cancel = Tombstone { tenant: Tenant([0; 16]), key: RequestKey([0; 16]), lasts: ms(60_000) };
    decode.call(NOW, GATEWAY, Call::Bequest(Bequest::Cancels(vec![cancel])));
    decode.drain();
    let (name, address, life) = Default::default();
    let hello = Call::Hello(Member { name, role: Role::Gateway, address, life });
    for (now, call, is_drained) in [(ms(500), hello, false), (ms(1000), Call::Inherited, true)] {
        decode.call(now, OTHER_GATEWAY, call);
        decode.tick(now);
        assert_eq!(decode.is_drained, is_drained);
    }
}

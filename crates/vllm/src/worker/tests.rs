//! The worker's decisions, with the test in vLLM's place.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use baton_protocol::FirstTokenLimit;
use baton_protocol::{
    AttemptId, BlockHash, BodyDigest, Cause, Detach, Failure, Finish, Grant, NodeId, Prefill,
    Priority, RequestKey, Reserve, Run, Sampling, StreamId, Tenant, TokenId,
};

use super::*;

mod cached;
mod classes;
mod elastic;
mod hangs;
mod links;
mod passes;
mod pulls;
mod shares;
mod tier;

const GATEWAY: CallerId = CallerId(1);
const OTHER_GATEWAY: CallerId = CallerId(2);
const NOW: Duration = Duration::ZERO;
const POOL_TOKENS: u32 = 10_000;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A prompt of 100 tokens takes 140 ms, and a step has time for eight streams.
fn worker(role: Role) -> Worker {
    with_a_batch_of(256, role)
}

fn with_a_batch_of(streams_max: usize, role: Role) -> Worker {
    let mut worker = Worker::new(Stages::fixed(role), Some(ItlObjective(ms(125))));
    worker.engine_found(engine(streams_max));
    worker
}

fn engine(streams_max: usize) -> Engine {
    let cost = |each: u64| Cost::through(ms(40 + each), 11, ms(40 + each * 11));
    Engine {
        identity: "model".into(),
        layout: "layout".into(),
        pool_tokens: POOL_TOKENS.into(),
        context_tokens: Some(POOL_TOKENS),
        is_measured: true,
        may_overrun: true,
        block_tokens: 10,
        streams_max,
        can_pause: true,
        pass_cost: cost(1),
        step_cost: cost(10),
        ..Engine::default()
    }
}

fn reserve(attempt: u8, tenant: u8) -> Call {
    Call::Reserve(reservation(attempt, tenant))
}

fn reservation(attempt: u8, tenant: u8) -> Reserve {
    Reserve {
        attempt: AttemptId(attempt.into()),
        priority: Priority::New,
        tenant: Tenant([tenant; 16]),
        key: RequestKey([attempt; 16]),
        body: BodyDigest([0; 16]),
        is_own_source: None,
        preempts_nobody: None,
        tokens: 1,
        blocks: vec![BlockHash([tenant; 16])],
        max_tokens: 100,
        sampling: Sampling::default(),
        stream: StreamId(attempt.into()),
        standing: None,
        class: None,
        weight: None,
    }
}

fn prompt(attempt: u8, tenant: u8, due_in_ms: u64) -> Call {
    Call::Prefill(prompt_order(attempt, tenant, due_in_ms))
}

fn prompt_order(attempt: u8, tenant: u8, due_in_ms: u64) -> Prefill {
    Prefill {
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
        holder: None,
        is_spare: None,
        is_urgent: None,
        class: None,
        weight: None,
        limit: None,
        choice: None,
        scores: None,
        attachments: None,
        grant: Grant::default(),
    }
}

fn limit(due_in_ms: u64, may_overrun: bool) -> Option<FirstTokenLimit> {
    Some(FirstTokenLimit { due_in: ms(due_in_ms), may_overrun, may_give_way: None, may_wait: None })
}

fn pull_of(attempt: u64, handle: &str, is_suspect: bool) -> Call {
    let (attempt, prompt) = (AttemptId(attempt), vec![TokenId(0)]);
    Call::Pull { attempt, prompt, log: Vec::new(), handle: handle.into(), is_suspect }
}

fn pull(attempt: u8, log: &[TokenId]) -> Call {
    let (attempt, prompt) = (AttemptId(attempt.into()), vec![TokenId(0)]);
    Call::Pull { attempt, prompt, log: log.to_vec(), handle: "{}".into(), is_suspect: false }
}

/// Says that slots from `first` on now have the blocks of 16 tokens with those names.
fn cached(is_pool: bool, first: u32, names: &[BlockHash]) -> Report {
    let groups = vec![Group { number: 0, tokens: 16, needs_all: true }];
    let slots = (first..).zip(names.iter().map(|it| Some(it.short()))).collect();
    Report::Cached(Cached { is_pool, is_emptied: false, groups, slots })
}

fn step_of(jobs: impl IntoIterator<Item = u64>) -> Report {
    let token = |job| (Job(job), Event::Tokens(vec![TokenId(7)], None));
    Report::Step(jobs.into_iter().map(token).collect())
}

fn actions(worker: &mut Worker) -> Vec<Action> {
    worker.outbox.actions.drain(..).collect()
}

/// Whether it has sent such a reply since the last look.
fn has_replied(worker: &mut Worker, is_it: impl Fn(&Reply) -> bool) -> bool {
    actions(worker).iter().any(|it| matches!(it, Action::Reply(_, reply) if is_it(reply)))
}

fn load(worker: &Worker) -> Load {
    let Reply::Load(load) = worker.load() else { panic!("it is draining") };
    load
}

fn is_admitted(worker: &mut Worker, call: Call) -> bool {
    worker.call(NOW, GATEWAY, call);
    !has_replied(worker, |it| matches!(it, Reply::Refused { .. }))
}

fn tenant_of_the_next_prompt(worker: &mut Worker) -> u8 {
    worker.handle(ms(140), Job(1), Event::Staged { cached_tokens: 0, handle: "{}".into() });
    match actions(worker).pop() {
        Some(Action::Order(Order::Start(_, Request::Prefill { blocks, .. }))) => blocks[0].0[0],
        other => panic!("{other:?}"),
    }
}

/// Stream 1, which is job 1, has made a token.
fn streaming() -> Worker {
    let mut worker = worker(Role::Decode);
    worker.call(NOW, GATEWAY, reserve(1, 0));
    worker.call(NOW, GATEWAY, pull(1, &[]));
    worker.handle(NOW, Job(1), Event::Tokens(vec![TokenId(7)], None));
    actions(&mut worker);
    worker
}

/// Another gateway asks for that stream of request 1. Returns its log's length, and whether it goes on.
fn detach(worker: &mut Worker, stream: u64, priority: Priority) -> (Option<usize>, bool) {
    let (attempt, stream, key) = (AttemptId(9), StreamId(stream), RequestKey([1; 16]));
    worker.call(NOW, OTHER_GATEWAY, Call::Detach(Detach { attempt, stream, key, priority }));
    match worker.outbox.actions.pop_back() {
        Some(Action::Reply(_, Reply::Detached { log, goes_on, .. })) => {
            (log.map(|it| it.tokens.len()), goes_on)
        }
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_stream_is_refused_while_other_adapters_have_all_of_the_engines_slots() {
    let mut worker = worker(Role::Decode);
    worker.decode.adapter_slots = 1;
    let admitted =
        [(1, Some(7)), (2, Some(8)), (3, Some(7)), (4, None)].map(|(attempt, adapter)| {
            let mut it = reservation(attempt, 0);
            let adapter = adapter.map(baton_protocol::AdapterDigest);
            it.sampling.attachments =
                Some(Box::new(baton_protocol::Attachments { adapter, images: None }));
            is_admitted(&mut worker, Call::Reserve(it))
        });
    assert_eq!(admitted, [true, false, true, true]);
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
        worker.report(ms(80 * step), step_of([1]));
    }
    assert_eq!((2..20).filter(|&it| is_admitted(&mut worker, reserve(it, 0))).count(), 2);
}

/// The quickest of many steps, so that a busy machine does not count.
#[test]
fn a_token_costs_no_more_in_a_large_batch() {
    let time_of_a_token = |streams: u64| {
        let mut worker =
            Worker::new(Stages::fixed(Role::Decode), Some(ItlObjective(Duration::from_secs(600))));
        worker.engine_found(Engine { pool_tokens: 1 << 30, ..engine(4096) });
        for attempt in (1..=streams).map(AttemptId) {
            let order = Reserve { attempt, ..reservation(0, 0) };
            assert!(is_admitted(&mut worker, Call::Reserve(order)));
            worker.call(NOW, GATEWAY, pull_of(attempt.0, "{}", false));
        }
        let step = |number: u64| {
            let (began, token) = (Instant::now(), Event::Tokens(vec![TokenId(7)], None));
            (1..=streams).for_each(|job| worker.handle(ms(50 * number), Job(job), token.clone()));
            let [.., Action::Reply(_, Reply::Step(step))] = &actions(&mut worker)[..] else {
                panic!()
            };
            assert_eq!(step.tokens.len() as u64, streams);
            began.elapsed() / streams as u32
        };
        (0..90).map(step).min().unwrap()
    };
    let (small, large) = (time_of_a_token(16), time_of_a_token(1024));
    assert!(large < 5 * small, "{small:?} among 16 streams, and {large:?} among 1,024");
}

#[test]
fn no_reply_overtakes_a_token() {
    let run = Run { attempt: AttemptId(1), position: 0, count: 0, finish: None };
    let mut outbox = Outbox::default();
    for (to, is_token) in [(1, true), (2, true), (1, true), (1, false), (1, true)] {
        match is_token {
            true => outbox.send_run(CallerId(to), run, &[], Vec::new()),
            false => outbox.reply(CallerId(to), Reply::EngineLost),
        }
    }
    let sent = outbox.actions.iter().map(|action| match action {
        Action::Reply(to, reply) => (to.0, matches!(reply, Reply::Step(_))),
        Action::Order(_) => unreachable!(),
    });
    assert_eq!(Vec::from_iter(sent), [(1, true), (2, true), (1, false), (1, true)]);
}

#[test]
fn the_blocks_that_vllm_has_in_use_are_reported() {
    let (mut decode, mut prefill) = (streaming(), worker(Role::Prefill));
    decode.handle(NOW, Job(1), Event::Tokens(vec![TokenId(7); 30], None));
    assert!(
        is_admitted(&mut decode, reserve(2, 0)) && is_admitted(&mut prefill, prompt(1, 0, 1000))
    );
    let all = u64::from(POOL_TOKENS) / 10;
    assert_eq!(decode.blocks(), Some([("live", 4), ("receiving", 1), ("free", all - 5)].into()));
    assert_eq!(prefill.blocks(), Some([("live", 10), ("receiving", 0), ("free", all - 10)].into()));
}

#[test]
fn only_the_stream_that_is_named_is_detached_and_its_gateway_gets_no_more_tokens() {
    let mut worker = streaming();
    assert_eq!(detach(&mut worker, 2, Priority::New), (None, false));
    assert_eq!(detach(&mut worker, 1, Priority::New), (Some(1), true));
    worker.handle(ms(50), Job(1), Event::Tokens(vec![TokenId(8)], None));
    assert!(matches!(
        actions(&mut worker)[..],
        [
            Action::Reply(GATEWAY, Reply::Failed { failure: Failure::Detached, .. }),
            Action::Reply(OTHER_GATEWAY, Reply::Step(_))
        ]
    ));
}

#[test]
fn a_gateway_that_reconnects_does_not_take_its_stream_back_from_another() {
    assert_eq!(detach(&mut streaming(), 1, Priority::Running), (None, false));
}

#[test]
fn an_orphan_runs_on_until_it_is_adopted() {
    let mut worker = streaming();
    worker.hang_up(NOW, GATEWAY);
    worker.handle(ms(50), Job(1), Event::Tokens(vec![TokenId(8)], None));
    assert!(actions(&mut worker).is_empty());
    assert_eq!(detach(&mut worker, 1, Priority::New), (Some(2), true));
}

#[test]
fn an_orphan_gives_way_to_new_streams_and_leaves_its_log() {
    let mut worker = streaming();
    worker.hang_up(NOW, GATEWAY);
    assert!((2..10).all(|it| is_admitted(&mut worker, reserve(it, 0))));
    assert_eq!(detach(&mut worker, 1, Priority::New), (Some(1), false));
}

#[test]
fn a_tenants_logs_do_not_push_out_anothers() {
    let mut worker = streaming();
    worker.call(NOW, GATEWAY, Call::Abort(AttemptId(1)));
    for attempt in 2..40 {
        worker.call(NOW, GATEWAY, reserve(attempt, 1));
        worker.call(NOW, GATEWAY, pull(attempt, &[]));
        worker.handle(NOW, Job(attempt.into()), Event::Tokens(vec![TokenId(7); 1 << 18], None));
        worker.call(NOW, GATEWAY, Call::Abort(AttemptId(attempt.into())));
    }
    assert_eq!(detach(&mut worker, 1, Priority::New), (Some(1), false));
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
fn a_draining_worker_does_not_wait_for_the_logs_of_a_dead_gateway() {
    let mut decode = streaming();
    decode.drain();
    assert!(!decode.is_drained());
    decode.call(NOW, GATEWAY, Call::Abort(AttemptId(1)));
    decode.hang_up(NOW, GATEWAY);
    assert!(decode.is_drained());
}

#[test]
fn an_orphan_ends_only_for_a_stream_that_goes_on_with_its_answer() {
    for (tokens, goes_on) in [(1, true), (2, false)] {
        let mut worker = streaming();
        worker.hang_up(NOW, GATEWAY);
        let retry = Reserve { tokens, stream: StreamId(2), ..reservation(1, 0) };
        worker.call(NOW, OTHER_GATEWAY, Call::Reserve(retry));
        assert_eq!(detach(&mut worker, 1, Priority::New), (Some(1), goes_on));
    }
}

#[test]
fn admission_counts_the_blocks_of_every_group() {
    let admitted = |full, windows, windows_max, fixed| {
        let (footprint, step_cost) =
            (Footprint { full, windows, windows_max, fixed }, Cost::default());
        let mut worker = Worker::new(Stages::fixed(Role::Decode), Some(ItlObjective(ms(125))));
        worker.engine_found(Engine { footprint, step_cost, ..engine(256) });
        let long = |it| Call::Reserve(Reserve { tokens: 499, max_tokens: 1, ..reservation(it, 0) });
        (0..99).filter(|&it| is_admitted(&mut worker, long(it))).count()
    };
    // Of 1,000 blocks, an eighth is spare. A stream has 50 in each group that keeps them all.
    assert_eq!(admitted(1, 0, 0, 0), 875 / 50);
    assert_eq!(admitted(6, 0, 0, 0), 875 / 300);
    assert_eq!(admitted(1, 5, 20, 0), 875 / 70);
    assert_eq!(admitted(1, 0, 0, 6), 875 / 56);
}

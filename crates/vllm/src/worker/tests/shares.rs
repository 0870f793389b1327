//! vLLM is given no work that could fail a stream, or keep a tenant out.

use super::*;

/// `start` and `max_tokens` are in hundredths of the pool.
pub(super) fn stream(attempt: u8, tenant: u8, start: u32, max_tokens: u32) -> Call {
    let [tokens, max_tokens] = [start, max_tokens].map(|it| it * POOL_TOKENS / 100);
    Call::Reserve(Reserve { tokens, max_tokens, ..reservation(attempt, tenant) })
}

/// Streams are begun in the order of their numbers, so each is the job of that number.
pub(super) fn begin(worker: &mut Worker, attempt: u8) {
    worker.call(NOW, GATEWAY, pull(attempt, &[]));
    worker.handle(NOW, Job(attempt.into()), Event::Tokens(vec![TokenId(7)], None));
}

pub(super) fn is_said_alive(worker: &mut Worker, now: Duration, attempt: u64) -> bool {
    actions(worker);
    worker.tick(now);
    actions(worker).iter().any(|it| {
        matches!(it, Action::Reply(_, Reply::Step(step)) if step.runs.iter().any(|it| it.attempt.0 == attempt))
    })
}

/// Two streams, of which only the first has gone on for a minute.
fn with_a_silent_stream(start: u32) -> Worker {
    let mut worker = worker(Role::Decode);
    assert!(is_admitted(&mut worker, stream(1, 0, start, 40)));
    assert!(is_admitted(&mut worker, stream(2, 1, 35, 10)));
    (1..=2).for_each(|it| begin(&mut worker, it));
    for step in 1..=1200 {
        worker.handle(ms(50 * step), Job(1), Event::Tokens(vec![TokenId(7)], None));
    }
    worker
}

#[test]
fn a_large_max_tokens_keeps_no_other_stream_out() {
    let mut worker = worker(Role::Decode);
    assert!((1..=8).all(|it| is_admitted(&mut worker, stream(it, 0, 1, 90))));
}

/// `tokens` is in hundredths of the pool.
fn grow(worker: &mut Worker, job: u64, tokens: u32, finish: Option<Finish>) {
    let tokens = vec![TokenId(7); (tokens * POOL_TOKENS / 100) as usize];
    worker.handle(NOW, Job(job), Event::Tokens(tokens, finish));
}

#[test]
fn a_reservation_grows_with_its_answer() {
    let mut worker = worker(Role::Decode);
    assert!(is_admitted(&mut worker, stream(1, 0, 1, 90)));
    begin(&mut worker, 1);
    grow(&mut worker, 1, 80, None);
    assert!(!is_admitted(&mut worker, stream(2, 0, 1, 90)));
    assert!(is_admitted(&mut worker, stream(2, 1, 1, 90)));
}

#[test]
fn a_tenant_whose_answers_have_been_long_reserves_as_much_and_no_other_does() {
    for (tenant, admitted) in [(0, 2), (1, 8)] {
        let mut worker = worker(Role::Decode);
        assert!(is_admitted(&mut worker, stream(1, 0, 1, 90)));
        begin(&mut worker, 1);
        grow(&mut worker, 1, 40, Some(Finish::Stop));
        let fits = |it: &u8| is_admitted(&mut worker, stream(*it, tenant, 1, 90));
        assert_eq!((2..10).filter(fits).count(), admitted);
    }
}

#[test]
fn streams_that_have_outgrown_their_room_are_paused_for_one_that_was_admitted() {
    let mut worker = worker(Role::Decode);
    for (attempt, tenant, start) in [(1, 0, 1), (2, 0, 1), (3, 1, 1), (4, 0, 30)] {
        assert!(is_admitted(&mut worker, stream(attempt, tenant, start, 60)));
    }
    for attempt in 1..=3 {
        begin(&mut worker, attempt);
        grow(&mut worker, attempt.into(), 25, None);
    }
    assert_eq!(paused_for(&mut worker, 4), [2]);
}

#[test]
fn a_stream_that_vllm_has_paused_is_kept_for_as_long_as_others_go_on() {
    let mut worker = with_a_silent_stream(55);
    assert!(is_said_alive(&mut worker, ms(60_000), 2));
    assert!(!is_said_alive(&mut worker, ms(100_000), 2));
}

#[test]
fn a_silent_stream_is_not_taken_for_paused_in_a_pool_with_room() {
    assert!(!is_said_alive(&mut with_a_silent_stream(40), ms(60_000), 2));
}

#[test]
fn tenants_with_long_answers_leave_room_for_another() {
    for (hogs, start, max_tokens) in [(1, 1, 99), (1, 1, 30), (1, 24, 1), (2, 1, 45), (3, 1, 30)] {
        let mut worker = worker(Role::Decode);
        (0..6)
            .for_each(|it| _ = is_admitted(&mut worker, stream(it, it % hogs, start, max_tokens)));
        assert!(is_admitted(&mut worker, stream(9, 9, 2, 3)), "{hogs}, {start}, {max_tokens}");
    }
}

#[test]
fn a_stream_that_would_wait_for_blocks_is_refused_at_once() {
    let mut worker = worker(Role::Decode);
    assert!(is_admitted(&mut worker, stream(1, 0, 90, 9)));
    assert!(!is_admitted(&mut worker, stream(2, 0, 2, 3)));
    assert!(!is_admitted(&mut worker, stream(2, 1, 48, 3)));
    let Call::Reserve(over_its_share) = stream(2, 1, 48, 3) else { unreachable!() };
    let lost = Reserve { priority: Priority::Running, ..over_its_share };
    assert!(!is_admitted(&mut worker, Call::Reserve(lost)));
}

/// The streams that vLLM is told to pause for it, and those for which it is to be paused.
fn place_of(worker: &mut Worker, attempt: u8) -> [Vec<u8>; 2] {
    worker.call(NOW, GATEWAY, pull(attempt, &[]));
    match actions(worker).pop() {
        Some(Action::Order(Order::Start(_, Request::Decode { place: Some(place), .. }))) => {
            [place.pauses, place.yields_to].map(|keys| keys.iter().map(|it| it.0[0]).collect())
        }
        other => panic!("{other:?}"),
    }
}

pub(super) fn paused_for(worker: &mut Worker, attempt: u8) -> Vec<u8> {
    let [pauses, _] = place_of(worker, attempt);
    pauses
}

#[test]
fn a_pool_that_is_reserved_for_one_prompt_makes_room_for_another_tenant() {
    for order in [[1, 2], [2, 1]] {
        let mut worker = worker(Role::Decode);
        assert!(is_admitted(&mut worker, stream(1, 0, 97, 3)));
        assert!(
            is_admitted(&mut worker, stream(2, 1, 2, 3)),
            "a tenant under its share was refused"
        );
        for attempt in order {
            let wanted = if attempt == 1 { [vec![], vec![2]] } else { [vec![1], vec![]] };
            assert_eq!(place_of(&mut worker, attempt), wanted);
        }
    }
}

#[test]
fn a_stream_keeps_the_room_that_it_was_given_though_its_share_has_shrunk() {
    let mut worker = worker(Role::Decode);
    for (attempt, start) in [(1, 90), (2, 40), (3, 2)] {
        assert!(is_admitted(&mut worker, stream(attempt, attempt, start, 3)));
    }
    assert_eq!(paused_for(&mut worker, 2), [1]);
}

#[test]
fn a_stream_that_has_a_token_is_paused_before_one_that_has_none() {
    let mut worker = worker(Role::Decode);
    assert!((1..=2).all(|it| is_admitted(&mut worker, stream(it, it, 48, 1))));
    begin(&mut worker, 1);
    // Neither tenant has most of the pool, so the newcomer first waits for blocks to come free.
    let is_granted = |at| {
        worker.call(ms(at), GATEWAY, stream(3, 3, 10, 3));
        actions(&mut worker).iter().any(|it| matches!(it, Action::Reply(_, Reply::Granted { .. })))
    };
    assert!((0..=500).step_by(100).any(is_granted));
    assert_eq!(paused_for(&mut worker, 3), [1]);
}

#[test]
fn a_stream_that_goes_on_from_a_log_is_kept_while_it_is_paused() {
    let mut worker = worker(Role::Decode);
    assert!(is_admitted(&mut worker, stream(1, 0, 97, 3)));
    worker.call(NOW, GATEWAY, pull(1, &[TokenId(7); 5]));
    worker.handle(NOW, Job(1), Event::Tokens(vec![TokenId(7)], None));
    assert!(is_admitted(&mut worker, stream(2, 1, 2, 3)));
    begin(&mut worker, 2);
    worker.handle(ms(60_000), Job(2), Event::Tokens(vec![TokenId(7)], None));
    assert!(is_said_alive(&mut worker, ms(60_000), 1));
}

#[test]
fn a_pool_that_one_sequence_has_filled_makes_room_for_another_tenant() {
    let mut worker = worker(Role::Decode);
    assert!(is_admitted(&mut worker, stream(1, 0, 97, 3)));
    begin(&mut worker, 1);
    let Call::Reserve(over_its_share) = stream(2, 1, 48, 3) else { unreachable!() };
    let lost = Reserve { priority: Priority::Running, ..over_its_share };
    assert!(!is_admitted(&mut worker, Call::Reserve(lost)));
    for attempt in [2, 3] {
        assert!(is_admitted(&mut worker, stream(attempt, attempt, 2, 3)));
        assert_eq!(paused_for(&mut worker, attempt), [1]);
    }
}

#[test]
fn a_full_batch_pauses_the_newest_stream_of_a_tenant_over_its_share() {
    let mut worker = with_a_batch_of(4, Role::Decode);
    for (attempt, tenant) in [(1, 0), (2, 0), (3, 0), (4, 1)] {
        assert!(is_admitted(&mut worker, stream(attempt, tenant, 1, 1)));
        begin(&mut worker, attempt);
    }
    assert!(is_admitted(&mut worker, stream(5, 2, 1, 1)));
    assert_eq!(paused_for(&mut worker, 5), [3]);
    worker.handle(ms(60_000), Job(5), Event::Tokens(vec![TokenId(7)], None));
    assert!(is_said_alive(&mut worker, ms(60_000), 3));
}

#[test]
fn a_paused_stream_is_kept_though_the_crowd_has_left() {
    let mut worker = with_a_batch_of(2, Role::Decode);
    for attempt in [1, 2] {
        assert!(is_admitted(&mut worker, stream(attempt, 0, 1, 1)));
        begin(&mut worker, attempt);
    }
    assert!(is_admitted(&mut worker, stream(3, 1, 1, 1)));
    assert_eq!(paused_for(&mut worker, 3), [2]);
    worker.handle(NOW, Job(1), Event::Failed(Cause::Transfer));
    worker.handle(ms(60_000), Job(3), Event::Tokens(vec![TokenId(7)], None));
    assert!(is_said_alive(&mut worker, ms(60_000), 2));
}

#[test]
fn copies_of_a_suspect_keep_another_tenant_waiting_for_only_one() {
    let mut worker = worker(Role::Decode);
    for attempt in 1..=6 {
        let is_suspect = attempt < 6;
        assert!(is_admitted(&mut worker, stream(attempt, is_suspect.into(), 1, 1)));
        worker.call(NOW, GATEWAY, pull_of(attempt.into(), "{}", is_suspect));
    }
    actions(&mut worker);
    worker.handle(NOW, Job(1), Event::Tokens(vec![TokenId(7)], None));
    worker.tick(ms(100));
    let begun = actions(&mut worker).into_iter().filter_map(|it| match it {
        Action::Order(Order::Start(_, Request::Decode { place, .. })) => Some(place?.key.0[0]),
        _ => None,
    });
    assert_eq!(Vec::from_iter(begun), [6]);
}

/// A prefill whose vLLM takes as long as it was measured to, for one chunk at a time.
pub(super) struct Bench {
    pub(super) worker: Worker,
    pub(super) now: Duration,
    pub(super) has_prefix_cache: bool,
    /// The chunks that it may compute, in turn.
    pub(super) chunks: VecDeque<(Job, usize)>,
    jobs: BTreeMap<Job, Pass>,
    pub(super) cached: [usize; 4],
    computed: usize,
    pub(super) replies: Vec<(Duration, Reply)>,
}

struct Pass {
    tenant: usize,
    length: usize,
    /// What was cached of it, and how far it has got.
    begun: Option<(usize, usize)>,
}

impl Bench {
    pub(super) fn new() -> Self {
        let worker = worker(Role::Prefill);
        Self {
            worker,
            now: Duration::ZERO,
            has_prefix_cache: true,
            chunks: VecDeque::new(),
            jobs: BTreeMap::new(),
            cached: Default::default(),
            computed: 0,
            replies: Vec::new(),
        }
    }

    fn ask(&mut self, attempt: u8, tenant: u8, tokens: usize) -> bool {
        let tokens = vec![TokenId(0); tokens];
        self.order(Prefill { tokens, ..prompt_order(attempt, tenant, 3000) })
    }

    pub(super) fn order(&mut self, order: Prefill) -> bool {
        self.worker.call(self.now, GATEWAY, Call::Prefill(order));
        self.settle();
        !matches!(self.replies.last(), Some((_, Reply::Refused { .. })))
    }

    fn settle(&mut self) {
        for action in actions(&mut self.worker) {
            match action {
                Action::Reply(_, reply) => self.replies.push((self.now, reply)),
                Action::Order(Order::Start(
                    job,
                    Request::Prefill { tokens, blocks, first_chunk, .. },
                )) => {
                    let (tenant, length) = (blocks[0].0[0].into(), tokens.len());
                    self.jobs.insert(job, Pass { tenant, length, begun: None });
                    self.chunks.push_back((job, first_chunk.map_or(length, |it| it as usize)));
                }
                Action::Order(Order::Advance(job, tokens)) => {
                    self.chunks.push_back((job, tokens as usize))
                }
                Action::Order(Order::Stop(job)) => self.chunks.retain(|it| it.0 != job),
                other => panic!("{other:?}"),
            }
        }
    }

    fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now = end.min(self.now + TICK);
            self.worker.tick(self.now);
            self.settle();
        }
    }

    pub(super) fn compute(&mut self) -> bool {
        let Some((job, allowed)) = self.chunks.pop_front() else { return false };
        let Pass { tenant, length, begun } = self.jobs.get_mut(&job).unwrap();
        let cached = &mut self.cached[*tenant];
        let found = if self.has_prefix_cache && cached < length { *cached } else { 0 };
        let (found, done) = begun.get_or_insert((found, found));
        let tokens = allowed.min(*length - *done);
        *done += tokens;
        (*cached, self.computed) = (*done, self.computed + tokens);
        let cached_tokens = *found as u32;
        let event = if done == length {
            Event::Staged { cached_tokens, handle: "{}".into() }
        } else {
            Event::Computed { tokens: *done as u32, cached_tokens }
        };
        self.wait(ms(40 + tokens as u64));
        self.worker.handle(self.now, job, event);
        self.settle();
        true
    }

    /// When it was staged, and how many of its tokens were said to be cached.
    pub(super) fn staged(&self, wanted: u8) -> Option<(Duration, u32)> {
        self.replies.iter().find_map(|(at, reply)| match reply {
            Reply::Staged { attempt, cached_tokens, .. } if attempt.0 == u64::from(wanted) => {
                Some((*at, *cached_tokens))
            }
            _ => None,
        })
    }

    pub(super) fn has_failed(&self) -> bool {
        self.replies.iter().any(|(_, reply)| matches!(reply, Reply::Failed { .. }))
    }
}

#[test]
fn a_long_prompt_does_not_shut_out_another_tenant() {
    for tokens in [35, 300, 1500] {
        let mut bench = Bench::new();
        assert!(bench.ask(0, 0, 20_000));
        for attempt in 1..6 {
            let asked_at = bench.now;
            assert!(bench.ask(attempt, 1, tokens) && !bench.ask(99, 0, tokens));
            while bench.now < asked_at + ms(4000) && bench.compute() {}
            assert!(bench.staged(attempt).is_some_and(|(at, _)| at < asked_at + ms(3000)));
        }
        while bench.compute() {}
        assert_eq!(bench.staged(0).map(|(_, cached)| cached), Some(0));
        assert_eq!(bench.computed, 20_000 + 5 * tokens);
    }
}

#[test]
fn a_flood_of_short_prompts_does_not_starve_a_long_one() {
    let mut bench = Bench::new();
    assert!(bench.ask(0, 0, 10_000));
    let mut attempts = (1..=u8::MAX).cycle();
    while bench.staged(0).is_none() {
        while bench.ask(attempts.next().unwrap(), 1, 100) {}
        assert!(bench.compute() && bench.now < ms(25_000));
    }
}

#[test]
fn with_no_prefix_cache_a_long_prompt_is_not_computed_again_for_each_chunk() {
    let mut bench = Bench { has_prefix_cache: false, ..Bench::new() };
    assert!(bench.ask(0, 0, 10_000));
    while bench.compute() {}
    assert!(bench.staged(0).is_some() && bench.computed == 10_000);
}

#[test]
fn an_engine_with_no_chunked_prefill_has_time_for_a_whole_prompt() {
    let mut bench = Bench::new();
    bench.worker.engine_found(Engine { takes_whole_prompts: true, ..engine(256) });
    assert!(bench.ask(0, 0, 9000) && bench.compute());
    assert!(bench.staged(0).is_some() && !bench.has_failed());
}

#[test]
fn a_hung_vllm_gives_its_prompts_back_and_takes_none_until_it_answers() {
    let mut bench = Bench::new();
    assert!(bench.ask(0, 0, 100));
    bench.wait(ms(2000));
    assert!(!bench.has_failed());
    bench.wait(ms(1000));
    assert!(bench.has_failed());
    bench.wait(ms(60_000));
    assert!(!bench.ask(1, 1, 100));
    assert!(bench.compute() && bench.ask(1, 1, 100));
}

#[test]
fn a_hang_is_noticed_though_every_prompt_is_cancelled_first() {
    let mut bench = Bench::new();
    let is_taken = |attempt: &u8| {
        let is_taken = bench.ask(*attempt, 0, 100);
        bench.wait(ms(1000));
        bench.worker.call(bench.now, GATEWAY, Call::Abort(AttemptId((*attempt).into())));
        is_taken
    };
    assert_eq!((0..20).filter(is_taken).count(), 3);
}

#[test]
fn tokens_of_a_stream_that_is_about_to_be_paused_time_no_step() {
    let mut worker = worker(Role::Decode);
    assert!(is_admitted(&mut worker, stream(1, 0, 97, 3)));
    begin(&mut worker, 1);
    assert!(is_admitted(&mut worker, stream(2, 1, 2, 3)));
    assert_eq!(paused_for(&mut worker, 2), [1]);
    for at in [10, 20] {
        worker.handle(ms(at), Job(1), Event::Tokens(vec![TokenId(7)], None));
    }
    assert_eq!(load(&worker).stream_time, ms(10));
}

#[test]
fn a_cached_prefix_that_streams_share_is_counted_once_whichever_leaves() {
    let names = Vec::from_iter((0..200).map(|it| BlockHash([it; 16])));
    let admitted = |is_cached: bool| {
        let mut worker = worker(Role::Decode);
        worker.report(NOW, cached(false, 0, if is_cached { &names } else { &[] }));
        let long = |attempt| match stream(attempt, 0, 32, 1) {
            Call::Reserve(it) => Call::Reserve(Reserve { blocks: names.clone(), ..it }),
            _ => unreachable!(),
        };
        let count = (1..20).take_while(|&it| is_admitted(&mut worker, long(it))).count();
        worker.call(NOW, GATEWAY, Call::Abort(AttemptId(1)));
        (count, worker.blocks().unwrap()["receiving"])
    };
    assert_eq!([false, true].map(admitted), [(2, 320), (8, 320 + 6 * 2)]);
}

#[test]
fn an_idle_engine_reports_the_shortest_step_however_slow_it_was_measured_to_be() {
    let mut worker = worker(Role::Decode);
    assert_eq!(load(&worker).step_time, Duration::ZERO);
    assert!(is_admitted(&mut worker, reserve(1, 0)));
    assert_eq!(load(&worker).step_time, ms(50));
}

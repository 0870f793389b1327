//! Both stages on one engine.

use baton_protocol::{BLOCK_TOKENS, Class};

use super::*;

const OBJECTIVE: Duration = ms(125);

/// An elastic worker, before an engine whose steps take as long as it was measured to.
struct Bench {
    worker: Worker,
    now: Duration,
    token_time: Duration,
    /// A step computes a multiple of this many tokens of a prompt.
    alignment: u32,
    limit: Option<u32>,
    streams: Vec<Job>,
    prompts: BTreeMap<Job, Chunk>,
    replies: Vec<Reply>,
}

struct Chunk {
    done: u32,
    length: u32,
    allowed: u32,
}

impl Bench {
    fn new(role: Role) -> Self {
        let mut worker =
            Worker::new(Stages { role, is_elastic: true }, Some(ItlObjective(OBJECTIVE)));
        worker.call(NOW, GATEWAY, Call::Hello(NodeId(1)));
        worker.engine_found(engine(256));
        Self {
            worker,
            now: NOW,
            token_time: ms(1),
            alignment: 1,
            limit: None,
            streams: Vec::new(),
            prompts: BTreeMap::new(),
            replies: Vec::new(),
        }
    }

    /// So many streams have had a token.
    fn streaming(count: u8) -> Self {
        let mut bench = Self::new(Role::Decode);
        (0..count).for_each(|it| bench.begin(it, reserve(it, 0)));
        bench.step();
        bench
    }

    fn begin(&mut self, attempt: u8, reserve: Call) {
        assert_eq!(self.refusal(reserve), None);
        self.refusal(pull(attempt, &[]));
    }

    fn refusal(&mut self, call: Call) -> Option<Refusal> {
        self.replies.clear();
        self.worker.call(self.now, GATEWAY, call);
        self.obey();
        let refusal = |it: &Reply| {
            if let Reply::Refused { refusal, .. } = it { Some(*refusal) } else { None }
        };
        self.replies.iter().find_map(refusal)
    }

    fn obey(&mut self) {
        for action in actions(&mut self.worker) {
            match action {
                Action::Reply(_, reply) => self.replies.push(reply),
                Action::Order(Order::Start(job, Request::Prefill { tokens, first_chunk, .. })) => {
                    let (length, allowed) = (tokens.len() as u32, first_chunk.unwrap_or(u32::MAX));
                    self.prompts.insert(job, Chunk { done: 0, length, allowed });
                }
                Action::Order(Order::Start(job, _)) => self.streams.push(job),
                Action::Order(Order::Advance(job, tokens)) => {
                    self.prompts.get_mut(&job).unwrap().allowed += tokens
                }
                Action::Order(Order::Lend(limit)) => self.limit = limit,
                Action::Order(Order::Stop(job)) => {
                    self.streams.retain(|&it| it != job);
                    self.prompts.remove(&job);
                }
                Action::Order(other) => panic!("{other:?}"),
            }
        }
    }

    /// Returns how long it took.
    fn step(&mut self) -> Duration {
        let token = |&job| (job, Event::Tokens(vec![TokenId(7)], None));
        let mut events = Vec::from_iter(self.streams.iter().map(token));
        let mut time = ms(40 + 10 * events.len() as u64);
        self.prompts.retain(|&job, Chunk { done, length, allowed }| {
            let tokens = (*length).min(*allowed).min(self.limit.unwrap_or(u32::MAX));
            let tokens = tokens.next_multiple_of(self.alignment).min(*length - *done);
            (*done, *allowed, time) =
                (*done + tokens, allowed.saturating_sub(tokens), time + self.token_time * tokens);
            if done == length {
                events.push((job, Event::Staged { cached_tokens: 0, handle: "{}".into() }));
            } else if *allowed == 0 && tokens > 0 {
                events.push((job, Event::Computed { tokens: *done, cached_tokens: 0 }));
            }
            done != length
        });
        self.now += time;
        self.worker.report(self.now, Report::Step(events));
        self.worker.tick(self.now);
        self.obey();
        time
    }

    /// Admits a prompt, and returns the time of each step until it is staged.
    fn compute(&mut self, order: Prefill) -> Vec<Duration> {
        assert_eq!(self.refusal(Call::Prefill(order)), None);
        self.steps_until_staged()
    }

    fn steps_until_staged(&mut self) -> Vec<Duration> {
        let mut steps = Vec::new();
        while !self.replies.iter().any(|it| matches!(it, Reply::Staged { .. })) {
            steps.push(self.step());
            assert!(steps.len() < 1000, "it was never staged");
        }
        assert!(
            !self.replies.iter().any(|it| matches!(it, Reply::Harmed(_) | Reply::Failed { .. }))
        );
        steps
    }

    fn has_preempted(&self, stream: u8) -> bool {
        let wanted = AttemptId(stream.into());
        let is_it = |it: &Reply| matches!(it, Reply::Failed { attempt, failure: Failure::Preempted, .. } if *attempt == wanted);
        self.replies.iter().any(is_it)
    }
}

/// A prompt that shares no block with another.
fn order(attempt: u8, tokens: usize, due_in_ms: u64) -> Prefill {
    let blocks = (0..tokens.div_ceil(BLOCK_TOKENS))
        .map(|it| BlockHash(((it << 8) as u128 + u128::from(attempt)).to_le_bytes()));
    let (tokens, blocks) = (vec![TokenId(0); tokens], blocks.collect());
    Prefill { tokens, blocks, ..prompt_order(attempt, 0, due_in_ms) }
}

fn long_stream(attempt: u8, tokens: u32) -> Call {
    Call::Reserve(Reserve { tokens, ..reservation(attempt, 0) })
}

fn mean(steps: &[Duration]) -> Duration {
    steps.iter().sum::<Duration>() / steps.len() as u32
}

#[test]
fn only_an_elastic_worker_takes_the_stage_that_it_was_not_started_for() {
    for (role, other) in [(Role::Prefill, reserve(1, 0)), (Role::Decode, prompt(1, 0, 1000))] {
        assert!(!is_admitted(&mut worker(role), other.clone()));
        let mut bench = Bench::new(role);
        bench.obey();
        assert!(
            matches!(&bench.replies[..], [.., Reply::Welcome(it)] if it.capabilities.is_elastic)
        );
        assert_eq!(bench.refusal(other), None);
    }
}

#[test]
fn a_prompt_has_the_time_that_steps_leave_of_the_objective_and_all_of_it_once_the_streams_have_gone()
 {
    let mut bench = Bench::streaming(2);
    let steps = bench.compute(order(9, 2000, 9000));
    assert!(
        steps.iter().all(|&it| it <= OBJECTIVE) && mean(&steps) > OBJECTIVE * 5 / 6,
        "{steps:?}"
    );
    assert_eq!(bench.worker.lender.steps_lent, steps.len() as u64);
    (0..2).for_each(|it| _ = bench.refusal(Call::Abort(AttemptId(it))));
    assert!(bench.compute(order(10, 2000, 9000)).len() <= 6);
}

#[test]
fn two_prompts_share_what_a_step_leaves() {
    let mut bench = Bench::streaming(2);
    assert_eq!(bench.refusal(Call::Prefill(order(8, 100, 9000))), None);
    let steps = bench.compute(order(9, 100, 9000));
    assert!(steps.iter().all(|&it| it <= OBJECTIVE), "{steps:?}");
}

#[test]
fn steps_that_overrun_are_made_up_for_and_are_not_blamed_on_the_streams() {
    let mut bench = Bench::streaming(2);
    bench.token_time = ms(3);
    let steps = bench.compute(order(9, 1000, 20_000));
    assert!(mean(&steps) <= OBJECTIVE, "{steps:?}");
    assert!(load(&bench.worker).step_time < ms(65));
}

#[test]
fn a_lender_forecasts_and_reports_the_pace_that_it_has() {
    let mut bench = Bench::streaming(2);
    assert_eq!(bench.refusal(Call::Prefill(order(8, 1000, 1500))), Some(Refusal::NoTime));
    assert_eq!(Bench::new(Role::Decode).refusal(Call::Prefill(order(8, 1000, 1500))), None);
    assert_eq!(bench.refusal(Call::Prefill(order(9, 1000, 2500))), None);
    let Load { queue_time, streams, .. } = load(&bench.worker);
    let took = bench.steps_until_staged().iter().sum::<Duration>();
    assert!(streams == 2 && (took..took * 5 / 4).contains(&queue_time), "{queue_time:?}, {took:?}");
}

#[test]
fn full_steps_leave_no_time_for_a_new_prompt_but_a_lost_stream_slows_them() {
    let mut bench = Bench::streaming(8);
    assert_eq!(bench.refusal(Call::Prefill(order(8, 10, 20_000))), Some(Refusal::Busy));
    let steps = bench.compute(Prefill {
        priority: Priority::Running,
        is_urgent: Some(true),
        ..order(9, 600, 3000)
    });
    assert!(steps.len() <= 7 && steps.iter().all(|&it| it <= 2 * OBJECTIVE), "{steps:?}");
}

#[test]
fn streams_that_join_a_lender_make_its_prompt_late_by_little_more_than_a_second() {
    let mut bench = Bench::streaming(1);
    let began_at = bench.now;
    assert_eq!(bench.refusal(Call::Prefill(order(9, 500, 1500))), None);
    (1..8).for_each(|it| bench.begin(it, reserve(it, 0)));
    let steps = bench.steps_until_staged();
    assert!(bench.now - began_at < ms(3500) && steps.iter().all(|&it| it < ms(400)), "{steps:?}");
}

#[test]
fn no_new_stream_is_taken_while_a_prompt_needs_over_half_of_the_time() {
    for (limit_ms, refusal) in [(3000, Some(Refusal::Busy)), (5000, None)] {
        let mut bench = Bench::new(Role::Prefill);
        let order = Prefill { limit: limit(limit_ms, false), ..order(9, 2000, 2500) };
        assert_eq!(bench.refusal(Call::Prefill(order)), None);
        assert_eq!(bench.refusal(reserve(1, 0)), refusal);
    }
}

#[test]
fn an_interactive_prompt_does_not_keep_to_the_objective_of_batch_streams() {
    let mut bench = Bench::new(Role::Decode);
    bench.begin(1, Call::Reserve(Reserve { class: Some(Class::Batch), ..reservation(1, 0) }));
    bench.step();
    assert!(bench.compute(order(9, 1000, 1200)).len() <= 6);
}

#[test]
fn streams_and_prompts_do_not_count_on_the_same_blocks() {
    let mut bench = Bench::new(Role::Decode);
    bench.begin(1, long_stream(1, 6000));
    assert_eq!(bench.refusal(Call::Prefill(order(8, 4000, 20_000))), Some(Refusal::NoRoom));
    assert_eq!(bench.refusal(Call::Prefill(order(9, 3000, 20_000))), None);
    assert_eq!(bench.refusal(long_stream(2, 1500)), Some(Refusal::NoRoomYet));
    bench.refusal(Call::Abort(AttemptId(9)));
    assert_eq!(bench.refusal(long_stream(2, 1500)), None);
}

#[test]
fn a_prompt_and_its_own_stream_have_the_same_blocks_and_the_whole_engine() {
    let mut bench = Bench::new(Role::Prefill);
    assert_eq!(bench.refusal(long_stream(1, 7000)), None);
    assert_eq!(bench.refusal(Call::Prefill(order(1, 7000, 9000))), None);
    assert_eq!(bench.refusal(long_stream(2, 1000)), None);
    assert!(bench.steps_until_staged().iter().sum::<Duration>() < ms(8200));
    bench.refusal(pull(1, &[]));
    bench.step();
    assert!(
        bench.replies.iter().any(|it| matches!(it, Reply::Step(step) if step.tokens.len() == 1))
    );
}

#[test]
fn an_engine_that_makes_tokens_has_not_hung_though_a_prompt_gets_nowhere() {
    let mut bench = Bench::streaming(1);
    assert_eq!(bench.refusal(Call::Prefill(order(9, 100, 1000))), None);
    bench.prompts.clear();
    (0..400).for_each(|_| _ = bench.step());
    assert!(!bench.replies.iter().any(|it| matches!(it, Reply::Harmed(_))));
    bench.replies.clear();
    (0..4).for_each(|_| _ = bench.step());
    assert!(!bench.replies.iter().any(|it| matches!(it, Reply::Progress { .. })));
}

#[test]
fn a_batch_stream_gives_its_blocks_to_an_interactive_prompt_only() {
    let mut bench = Bench::new(Role::Decode);
    let usual = Reserve { tokens: 6000, ..reservation(1, 0) };
    bench.begin(1, Call::Reserve(Reserve { class: Some(Class::Batch), ..usual }));
    bench.step();
    let batch = Prefill { class: Some(Class::Batch), ..order(8, 4000, 20_000) };
    assert_eq!(bench.refusal(Call::Prefill(batch)), Some(Refusal::NoRoom));
    assert_eq!(bench.refusal(Call::Prefill(order(9, 4000, 20_000))), None);
    assert!(bench.streams.is_empty() && bench.has_preempted(1));
}

#[test]
fn the_last_workers_prompt_has_the_blocks_that_its_stream_was_given() {
    let mut bench = Bench::new(Role::Decode);
    (0..4).for_each(|it| bench.begin(it, long_stream(it, 2000)));
    bench.step();
    assert_eq!(bench.refusal(Call::Reserve(Reserve { tokens: 3000, ..reservation(9, 1) })), None);
    assert_eq!(bench.refusal(Call::Prefill(order(8, 3000, 20_000))), Some(Refusal::NoRoom));
    assert_eq!(bench.refusal(Call::Prefill(order(9, 3000, 20_000))), None);
    assert!(bench.streams.len() == 3 && (0..4).any(|it| bench.has_preempted(it)));
}

#[test]
fn a_suspect_begins_beside_no_request_of_the_other_stage() {
    let suspect = || Call::Prefill(Prefill { is_suspect: true, ..order(9, 100, 9000) });
    let mut bench = Bench::new(Role::Decode);
    bench.begin(1, reserve(1, 0));
    assert_eq!(bench.refusal(suspect()), Some(Refusal::Busy));
    bench.step();
    assert_eq!([suspect(), reserve(2, 0)].map(|it| bench.refusal(it)), [None, Some(Refusal::Busy)]);
    bench.steps_until_staged();

    let calls = [Call::Prefill(order(8, 100, 9000)), reserve(2, 0), pull_of(2, "{}", true)];
    assert_eq!(calls.map(|it| bench.refusal(it)), [None; 3]);
    assert_eq!(
        (bench.refusal(Call::Prefill(order(7, 100, 9000))), bench.streams.len()),
        (Some(Refusal::Busy), 1)
    );
    bench.steps_until_staged();
    (0..2).for_each(|_| _ = bench.step());
    assert_eq!(bench.streams.len(), 2);
}

#[test]
fn an_engine_that_computes_only_whole_blocks_is_lent_only_some_steps() {
    let mut bench = Bench::streaming(2);
    bench.alignment = 200;
    let steps = bench.compute(order(9, 4000, 20_000));
    assert!(mean(&steps) < OBJECTIVE * 11 / 10, "{steps:?}");
}

#[test]
fn a_worker_whose_steps_are_still_quick_counts_the_streams_that_slower_ones_would_keep() {
    let share = load(&Bench::streaming(2).worker).decode_share;
    assert!(
        (0.45..0.5).contains(&share),
        "two of eight streams, at half of the objective: {share}"
    );
}

#[test]
fn a_prompt_needs_a_place_in_the_batch_and_keeps_it_and_its_blocks_from_a_first_stream() {
    let mut bench = Bench::new(Role::Decode);
    bench.worker.engine_found(engine(2));
    assert_eq!(bench.refusal(Call::Prefill(order(9, 7000, 20_000))), None);
    assert_eq!(bench.refusal(long_stream(1, 4000)), Some(Refusal::NoRoomYet));
    assert_eq!([1, 2].map(|it| bench.refusal(reserve(it, 0))), [None, Some(Refusal::NoRoomYet)]);
    bench.refusal(Call::Abort(AttemptId(9)));
    assert_eq!(bench.refusal(reserve(2, 0)), None);
    assert_eq!(bench.refusal(Call::Prefill(order(8, 100, 20_000))), Some(Refusal::NoRoom));
}

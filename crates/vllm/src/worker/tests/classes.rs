//! Batch work on vLLM gives way to interactive work.

use baton_protocol::Class;

use super::shares::{begin, is_said_alive, paused_for, stream};
use super::*;

fn batch(call: Call) -> Call {
    let class = Some(Class::Batch);
    match call {
        Call::Reserve(it) => Call::Reserve(Reserve { class, ..it }),
        Call::Prefill(it) => Call::Prefill(Prefill { class, ..it }),
        _ => unreachable!(),
    }
}

#[test]
fn batch_streams_are_paused_for_the_places_or_the_blocks_that_they_fill() {
    for (streams_max, start) in [(3, 1), (256, 28)] {
        let mut worker = with_a_batch_of(streams_max, Role::Decode);
        let fits = |it: &u8| is_admitted(&mut worker, batch(stream(*it, 0, start, 1)));
        let count = (1..100).take_while(fits).count() as u8;
        (1..=count).for_each(|it| begin(&mut worker, it));
        let Load { streams, decode_share, free_tokens, .. } = load(&worker);
        assert_eq!((streams, decode_share, free_tokens), (0, 0.0, POOL_TOKENS.into()));

        let last = count + 1;
        assert!(is_admitted(&mut worker, stream(last, 0, start, 1)));
        assert!(!is_admitted(&mut worker, batch(stream(99, 0, start, 1))));
        assert_eq!(paused_for(&mut worker, last), [count]);
        worker.handle(ms(40_000), Job(u64::from(count) + 1), Event::Tokens(vec![TokenId(7)], None));
        assert!(is_said_alive(&mut worker, ms(40_000), count.into()));
    }
}

/// The jobs that are in each of so many steps, which take as long as they were measured to.
fn steps(worker: &mut Worker, jobs: u64, count: usize) -> Vec<Vec<u64>> {
    let (mut now, mut held) = (NOW, Vec::new());
    let step = |_| {
        let stepping = Vec::from_iter((1..=jobs).filter(|&it| !held.contains(&Job(it))));
        now += ms(40 + 10 * stepping.len() as u64);
        worker.report(now, step_of(stepping.clone()));
        for action in actions(worker) {
            if let Action::Order(Order::Hold(jobs)) = action {
                held = jobs;
            }
        }
        stepping
    };
    (0..=count).map(step).skip(1).collect()
}

/// Batch work fills a step up to 116 ms, which is seven streams and a part of an eighth.
#[test]
fn batch_streams_take_turns_in_the_time_that_interactive_ones_leave() {
    let mut worker = worker(Role::Decode);
    assert!((1..=6).all(|it| is_admitted(&mut worker, batch(stream(it, 0, 1, 1)))));
    assert!((7..=11).all(|it| is_admitted(&mut worker, stream(it, 0, 1, 1))));
    assert!(!is_admitted(&mut worker, batch(stream(99, 0, 1, 1))));
    (1..=11).for_each(|it| begin(&mut worker, it));
    let steps = steps(&mut worker, 11, 20);
    assert!(steps.iter().all(|it| it.len() == 8 && it.ends_with(&[7, 8, 9, 10, 11])), "{steps:?}");
    assert!((1..=6).all(|job| steps.iter().filter(|it| it.contains(&job)).count() == 10));
}

#[test]
fn a_heavy_hitters_streams_are_slowed_for_another_tenants_and_none_is_stopped() {
    let mut worker = worker(Role::Decode);
    assert!((1..=11).all(|it| is_admitted(&mut worker, stream(it, (it > 8).into(), 1, 1))));
    (1..=11).for_each(|it| begin(&mut worker, it));
    let steps = steps(&mut worker, 11, 40);
    assert!(steps.iter().all(|it| it.len() == 8 && it.ends_with(&[9, 10, 11])), "{steps:?}");
    let has_a_turn = |job| steps.windows(8).all(|few| few.iter().any(|it| it.contains(&job)));
    assert!((1..=8).all(has_a_turn), "{steps:?}");
}

#[test]
fn a_pause_makes_vllm_look_neither_quicker_nor_slower() {
    let mut worker = with_a_batch_of(3, Role::Decode);
    assert!((1..=3).all(|it| is_admitted(&mut worker, batch(stream(it, 0, 1, 1)))));
    (1..=3).for_each(|it| begin(&mut worker, it));
    assert!(is_admitted(&mut worker, stream(4, 0, 1, 1)));
    assert_eq!(paused_for(&mut worker, 4), [3]);
    // A step of three streams takes 70 ms, as it did at start-up.
    for step in 1..=60 {
        let event = |job| {
            let finish = ((step, job) == (50, 4)).then_some(Finish::Stop);
            (Job(job), Event::Tokens(vec![TokenId(7)], finish))
        };
        let jobs = [1, 2, if step <= 50 { 4 } else { 3 }];
        worker.report(ms(70 * step), Report::Step(jobs.map(event).into()));
        let pace = load(&worker).stream_time.div_duration_f64(ms(10));
        assert!((0.99..1.01).contains(&pace), "{pace} in step {step}");
    }
}

fn long_prompt(attempt: u8, due_in_ms: u64) -> Call {
    let (tokens, limit) = (vec![TokenId(0); 8000], limit(4500, true));
    Call::Prefill(Prefill { tokens, limit, ..prompt_order(attempt, attempt, due_in_ms) })
}

#[test]
fn an_interactive_prompt_waits_for_only_one_short_chunk_of_a_batch_prompt() {
    let mut worker = worker(Role::Prefill);
    worker.call(NOW, GATEWAY, batch(long_prompt(1, 4000)));
    let chunk = actions(&mut worker).into_iter().find_map(|it| match it {
        Action::Order(Order::Start(_, Request::Prefill { first_chunk, .. })) => first_chunk,
        _ => None,
    });
    assert_eq!((chunk, load(&worker).queue_time), (Some(80), Duration::ZERO));
    assert!(is_admitted(&mut worker, prompt(2, 1, 280)));
}

#[test]
fn batch_prompts_do_not_keep_out_one_that_would_be_late_on_an_idle_machine() {
    let mut worker = worker(Role::Prefill);
    assert!((1..=3).all(|it| is_admitted(&mut worker, batch(prompt(it, 0, 2400)))));
    assert!(is_admitted(&mut worker, long_prompt(4, 1000)));
    // They were promised their first tokens, so they go first.
    assert_eq!(tenant_of_the_next_prompt(&mut worker), 0);
}

//! What goes into a pass.

use super::*;

/// A pass takes 40 ms, and a millisecond for each token. A full one takes 400 ms.
fn awaiting_orders() -> Worker {
    let mut worker = worker(Role::Prefill);
    worker.engine_found(Engine { waits_for_orders: true, ..engine(256) });
    worker
}

fn sized(attempt: u8, tokens: usize, due_in_ms: u64) -> Call {
    let tokens = vec![TokenId(0); tokens];
    Call::Prefill(Prefill { tokens, ..prompt_order(attempt, 0, due_in_ms) })
}

fn staged() -> Event {
    Event::Staged { cached_tokens: 0, handle: "{}".into() }
}

/// The jobs that have been given a chunk since the last call, each with its tokens.
fn chunks(worker: &mut Worker) -> Vec<(u64, usize)> {
    let chunk = |action| match action {
        Action::Order(Order::Start(Job(job), Request::Prefill { first_chunk, tokens, .. })) => {
            Some((job, tokens.len().min(first_chunk? as usize)))
        }
        Action::Order(Order::Advance(Job(job), tokens)) => Some((job, tokens as usize)),
        _ => None,
    };
    actions(worker).into_iter().filter_map(chunk).collect()
}

#[test]
fn a_chunk_is_shorter_for_the_tokens_before_it() {
    let mut worker = worker(Role::Prefill);
    worker.engine_found(Engine { pass_cost: Cost::new(ms(40), ms(1), 1000.0, 1.0), ..engine(256) });
    worker.call(NOW, GATEWAY, sized(1, 9000, 60_000));
    assert_eq!(chunks(&mut worker), [(1, 350)]);
    worker.handle(ms(400), Job(1), Event::Computed { tokens: 5000, cached_tokens: 4650 });
    assert_eq!(chunks(&mut worker), [(1, 50)]);
}

#[test]
fn chunks_do_not_dwindle_when_reading_the_earlier_tokens_takes_longer_than_a_full_pass() {
    let mut worker = worker(Role::Prefill);
    worker.call(NOW, GATEWAY, sized(1, 9000, 60_000));
    let (mut now, mut done) = (NOW, 0);
    for _ in 0..20 {
        assert_eq!(chunks(&mut worker), [(1, 360)]);
        (now, done) = (now + ms(600 + 360), done + 360);
        let computed = Event::Computed { tokens: done, cached_tokens: 0 };
        worker.report(now, Report::Step(vec![(Job(1), computed)]));
    }
}

#[test]
fn a_pass_takes_prompts_until_it_is_full_or_would_make_one_late() {
    for (due_in_ms, wanted) in
        [(9000, &[(2, 100), (3, 100), (4, 160)][..]), (405, &[(2, 100), (3, 100), (4, 20)])]
    {
        let mut worker = awaiting_orders();
        for call in [sized(1, 100, 9000), sized(2, 100, due_in_ms), sized(3, 100, 9001)] {
            worker.call(NOW, GATEWAY, call);
        }
        worker.call(NOW, GATEWAY, sized(4, 1000, 9002));
        assert_eq!(chunks(&mut worker), [(1, 100)]);
        worker.handle(ms(140), Job(1), staged());
        assert_eq!(chunks(&mut worker), wanted);
    }
}

/// The second is due first, and both are overdue.
#[test]
fn an_overdue_prompt_has_a_part_of_some_passes_behind_another() {
    for mut worker in [worker(Role::Prefill), awaiting_orders()] {
        worker.call(NOW, GATEWAY, sized(1, 5000, 12_000));
        worker.call(NOW, GATEWAY, sized(2, 5000, 6000));
        let (mut done, mut turns) = ([0; 3], Vec::new());
        for now in (30..40).map(|it| ms(400 * it + 1)) {
            let ended = chunks(&mut worker).into_iter().map(|(job, tokens)| {
                done[job as usize] += tokens as u32;
                turns.push(job);
                (Job(job), Event::Computed { tokens: done[job as usize], cached_tokens: 0 })
            });
            let report = Report::Step(ended.collect());
            worker.report(now, report);
        }
        assert!(turns[1..].contains(&1) && done[2] > 3 * done[1], "{turns:?}, {done:?}");
    }
}

#[test]
fn a_prompt_that_waits_takes_up_a_prefix_that_another_has_just_computed() {
    let mut worker = worker(Role::Prefill);
    worker.engine_found(Engine { waits_for_orders: true, prepares_prompts: true, ..engine(256) });
    worker.report(NOW, Report::Available(1000));
    let Call::Prefill(usual) = sized(1, 330, 9000) else { unreachable!() };
    let blocks = Vec::from_iter(BlockHash::root(usual.tenant, "").chain(&usual.tokens));
    for job in 1..=3 {
        let order = Prefill { attempt: AttemptId(job), blocks: blocks.clone(), ..usual.clone() };
        worker.call(NOW, GATEWAY, Call::Prefill(order));
        worker.handle(NOW, Job(job), Event::Computed { tokens: 0, cached_tokens: 0 });
    }
    assert_eq!(chunks(&mut worker), [(1, 0), (1, 360), (2, 0), (3, 0)]);
    worker.report(ms(370), cached(false, 0, &blocks[..20]));
    worker.handle(ms(370), Job(1), staged());
    assert_eq!(chunks(&mut worker), [(2, 360), (3, 350)]);
}

//! A vLLM that is slow is not one that has hung.

use super::shares::{begin, is_said_alive, stream};
use super::*;

/// Ticks through those times, and returns whether any request was blamed.
fn blames(worker: &mut Worker, from_ms: u64, to_ms: u64) -> bool {
    (from_ms..to_ms).step_by(100).for_each(|at| worker.tick(ms(at)));
    has_replied(worker, |it| matches!(it, Reply::Harmed(_)))
}

fn clears(worker: &mut Worker) -> bool {
    has_replied(worker, |it| matches!(it, Reply::Cleared(..)))
}

fn greeted(mut worker: Worker) -> Worker {
    worker.call(NOW, GATEWAY, Call::Hello(NodeId(1)));
    worker
}

#[test]
fn vllm_has_time_to_compute_a_paused_stream_again() {
    let mut worker = greeted(worker(Role::Decode));
    for (attempt, start) in [(1, 97), (2, 2)] {
        assert!(is_admitted(&mut worker, stream(attempt, attempt, start, 3)));
        begin(&mut worker, attempt);
    }
    worker.handle(ms(50), Job(2), Event::Tokens(vec![TokenId(7)], Some(Finish::Length)));
    assert!(!blames(&mut worker, 100, 20_000) && is_said_alive(&mut worker, ms(20_000), 1));

    worker.handle(ms(20_000), Job(1), Event::Tokens(vec![TokenId(7)], None));
    assert!(blames(&mut worker, 20_000, 23_000));
}

#[test]
fn an_engine_has_time_to_encode_images() {
    let (mut worker, mut order) = (greeted(worker(Role::Prefill)), prompt_order(1, 0, 1000));
    let images = Some("[]".into());
    order.attachments = Some(Box::new(baton_protocol::Attachments { adapter: None, images }));
    assert!(is_admitted(&mut worker, Call::Prefill(order)));
    assert!(!blames(&mut worker, 0, 29_000));
    worker.tick(ms(29_000));
    assert!(has_replied(&mut worker, |it| matches!(it, Reply::Progress { .. })));
    assert!(blames(&mut worker, 29_100, 35_000));
}

#[test]
fn a_slow_copy_is_waited_for_until_it_stands_still() {
    let mut prefill = greeted(worker(Role::Prefill));
    assert!(is_admitted(&mut prefill, prompt(1, 0, 1000)));
    for mut worker in [greeted(streaming()), prefill] {
        for second in 1..=20 {
            assert!(!blames(&mut worker, 1000 * (second - 1), 1000 * second));
            worker.handle_progress(ms(1000 * second), 1, Progress { copies: second, fetches: 0 });
        }
        worker.tick(ms(21_000));
        let is_alive = |it| matches!(it, Action::Reply(_, Reply::Step(_) | Reply::Progress { .. }));
        assert!(actions(&mut worker).into_iter().any(is_alive));
        worker.handle_progress(ms(21_000), 1, Progress { copies: 20, fetches: 0 });
        assert!(blames(&mut worker, 21_000, 24_000));
    }
}

#[test]
fn a_slow_fetch_keeps_its_stream_waiting_and_excuses_no_hang() {
    let mut worker = greeted(worker(Role::Decode));
    assert!(is_admitted(&mut worker, reserve(1, 0)));
    worker.call(NOW, GATEWAY, pull(1, &[]));
    let mut is_alive = |at, fetches| {
        worker.handle_progress(ms(at), 0, Progress { copies: 0, fetches });
        worker.tick(ms(at));
        has_replied(&mut worker, |it| matches!(it, Reply::Progress { .. }))
    };
    assert!(is_alive(9000, 1) && !is_alive(12_000, 1));
    let mut blames_at = |second: u64| {
        worker.handle_progress(ms(1000 * second), 0, Progress { copies: 0, fetches: second });
        blames(&mut worker, 1000 * second, 1000 * (second + 1))
    };
    assert!((12..15).any(&mut blames_at));
}

#[test]
fn nobody_stays_blamed_once_vllm_has_spoken_again() {
    let mut prefill = greeted(worker(Role::Prefill));
    assert!(is_admitted(&mut prefill, prompt(1, 0, 1000)));
    for mut worker in [greeted(streaming()), prefill] {
        assert!(blames(&mut worker, 0, 5000));
        worker.handle(ms(5000), Job(2), Event::Tokens(vec![TokenId(7)], None));
        assert!(clears(&mut worker));
    }
}

#[test]
fn nobody_stays_blamed_by_a_vllm_that_was_only_paused_for_long() {
    for (is_seen_to_hang, has_lived) in [(true, true), (false, true), (true, false)] {
        let mut worker = greeted(streaming());
        assert!(!is_seen_to_hang || blames(&mut worker, 0, 5000));
        worker.engine_died(ms(10_000));
        if !has_lived {
            worker.engine_is_another();
        }
        worker.engine_found(engine(8));
        assert_eq!(clears(&mut worker), has_lived);
    }
}

#[test]
fn a_request_that_was_in_two_long_pauses_in_a_row_stays_blamed() {
    let mut worker = greeted(worker(Role::Prefill));
    for (attempt, is_pardoned) in [(1, true), (1, false), (1, false), (2, true)] {
        assert!(is_admitted(&mut worker, prompt(attempt, 0, 1000)));
        worker.engine_died(NOW);
        worker.engine_found(engine(8));
        assert_eq!(clears(&mut worker), is_pardoned);
    }
}

/// It takes 140 ms at the pace that was measured at the start, and would be failed after 60.
#[test]
fn a_prompt_that_would_be_failed_is_refused_until_vllm_proves_quicker() {
    let (mut worker, mut now) = (worker(Role::Prefill), NOW);
    let refusals = (1..=20).position(|attempt| {
        let limit = limit(60, false);
        worker.call(now, GATEWAY, Call::Prefill(Prefill { limit, ..prompt_order(attempt, 0, 50) }));
        let mut is_admitted = false;
        while let Some(action) = worker.outbox.actions.pop_front() {
            is_admitted |= matches!(action, Action::Reply(_, Reply::Accepted { .. }));
            if let Action::Order(Order::Start(job, Request::Prefill { tokens, .. })) = action {
                now += ms(40 + tokens.len() as u64) / 4;
                worker.handle(now, job, Event::Staged { cached_tokens: 0, handle: "{}".into() });
            }
        }
        now += ms(1000);
        is_admitted
    });
    assert!(matches!(refusals, Some(1..10)), "{refusals:?}");
}

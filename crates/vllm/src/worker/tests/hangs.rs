//! A vLLM that is slow is not one that has hung.

use super::shares::{begin, is_said_alive, stream};
use super::*;

/// Ticks through those times, and returns whether any request was blamed.
fn blames(worker: &mut Worker, from_ms: u64, to_ms: u64) -> bool {
    (from_ms..to_ms).step_by(100).for_each(|at| worker.tick(ms(at)));
    actions(worker).iter().any(|it| matches!(it, Action::Reply(_, Reply::Harmed(_))))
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
fn nobody_stays_blamed_once_vllm_has_spoken_again() {
    let mut prefill = greeted(worker(Role::Prefill));
    assert!(is_admitted(&mut prefill, prompt(1, 0, 1000)));
    for mut worker in [greeted(streaming()), prefill] {
        assert!(blames(&mut worker, 0, 5000));
        worker.handle(ms(5000), Job(2), Event::Tokens(vec![TokenId(7)], None));
        let is_cleared = |it: &Action| matches!(it, Action::Reply(_, Reply::Cleared(..)));
        assert!(actions(&mut worker).iter().any(is_cleared));
    }
}

//! A decode pulls pages while they are computed, and hands a running stream's off.

use super::shares::stream;
use super::*;

const HAND_OFF: Call = Call::HandOff { attempt: AttemptId(9), from: AttemptId(1), sequence: None };

/// Its sidecar's pool is as large as its engine's.
fn decode(streams_max: usize) -> Worker {
    let mut worker = worker(Role::Decode);
    let tier = Tier { staging_tokens: POOL_TOKENS.into(), ..Tier::default() };
    worker.engine_found(Engine { tier, ..engine(streams_max) });
    worker
}

fn early(attempt: u8) -> Call {
    let (attempt, prompt) = (AttemptId(attempt.into()), vec![TokenId(0)]);
    Call::PullEarly { attempt, prompt, log: Vec::new(), handle: "first".into() }
}

fn staged(attempt: u8, handle: &str) -> Call {
    Call::Staged { attempt: AttemptId(attempt.into()), handle: handle.into() }
}

/// Stream 1 has been pulled early, and is job 1.
fn pulling(streams_max: usize) -> Worker {
    let mut worker = decode(streams_max);
    assert!(is_admitted(&mut worker, stream(1, 0, 30, 1)));
    assert_eq!(after(&mut worker, early(1)), ["start 1 from first"]);
    worker
}

fn said(worker: &mut Worker) -> Vec<String> {
    let describe = |action| match action {
        Action::Order(Order::Start(Job(job), Request::Decode { handle, .. })) => {
            Some(format!("start {job} from {}", handle.unwrap_or_default()))
        }
        Action::Order(Order::Stop(Job(job))) => Some(format!("stop {job}")),
        Action::Reply(_, Reply::Load(_)) => None,
        Action::Order(order) => Some(format!("{order:?}")),
        Action::Reply(_, reply) => format!("{reply:?}").split([' ', '(']).next().map(String::from),
    };
    actions(worker).into_iter().filter_map(describe).collect()
}

fn after(worker: &mut Worker, call: Call) -> Vec<String> {
    worker.call(NOW, GATEWAY, call);
    said(worker)
}

fn on(worker: &mut Worker, job: u64, event: Event) -> Vec<String> {
    worker.report(NOW, Report::Step(vec![(Job(job), event)]));
    said(worker)
}

fn token(finish: Option<Finish>) -> Event {
    Event::Tokens(vec![TokenId(7)], finish)
}

#[test]
fn an_early_pull_neither_reports_progress_nor_is_taken_for_a_hang_until_it_is_staged() {
    let mut worker = pulling(256);
    (1..=100).for_each(|tick| worker.tick(ms(100 * tick)));
    worker.call(ms(10_000), GATEWAY, staged(1, "first"));
    assert!(said(&mut worker).is_empty());
    worker.tick(ms(10_100));
    assert_eq!(said(&mut worker), ["Progress"]);
}

#[test]
fn an_early_pull_that_fails_starts_again_once_it_is_staged_and_only_then_can_fail() {
    let mut worker = pulling(256);
    assert_eq!(on(&mut worker, 1, Event::Failed(Cause::Transfer)), ["stop 1"]);
    assert_eq!(after(&mut worker, staged(1, "first")), ["start 2 from first"]);
    assert_eq!(on(&mut worker, 2, Event::Failed(Cause::Transfer)), ["Failed", "stop 2"]);
}

#[test]
fn an_early_pull_starts_again_under_another_handle_unless_it_has_a_token() {
    assert_eq!(after(&mut pulling(256), staged(1, "other")), ["stop 1", "start 2 from other"]);
    let mut worker = pulling(256);
    assert_eq!(on(&mut worker, 1, token(None)), ["Step"]);
    assert!(after(&mut worker, staged(1, "other")).is_empty());
    assert_eq!(on(&mut worker, 1, Event::Failed(Cause::Transfer)), ["Failed", "stop 1"]);
}

#[test]
fn an_abort_or_a_lost_gateway_ends_an_early_pull() {
    assert_eq!(after(&mut pulling(256), Call::Abort(AttemptId(1))), ["stop 1"]);
    let mut worker = pulling(256);
    worker.hang_up(NOW, GATEWAY);
    assert!(said(&mut worker) == ["stop 1"] && worker.is_idle());
}

#[test]
fn early_pulls_leave_half_of_the_sidecars_pool() {
    let mut worker = pulling(256);
    assert!(is_admitted(&mut worker, stream(2, 1, 30, 1)));
    assert!(after(&mut worker, early(2)).is_empty());
    assert_eq!(after(&mut worker, staged(2, "first")), ["start 2 from first"]);
}

#[test]
fn a_stream_that_has_been_given_an_early_pulls_room_does_not_wait_for_its_prefill() {
    let mut worker = decode(2);
    assert!((1..=2).all(|it| is_admitted(&mut worker, stream(it, 0, 1, 1))));
    assert!((1..=2).all(|it| after(&mut worker, early(it)).len() == 1));
    assert!(is_admitted(&mut worker, stream(3, 1, 1, 1)));
    // Nor does it pause another for as long as its own prefill takes.
    assert!(after(&mut worker, early(3)).is_empty());
    assert_eq!(after(&mut worker, staged(3, "other")), ["stop 2", "start 3 from other"]);
    assert_eq!(after(&mut worker, staged(2, "first")), ["start 4 from first"]);
}

#[test]
fn a_suspect_begins_beside_no_early_pull() {
    let mut worker = pulling(256);
    assert!((2..=3).all(|it| is_admitted(&mut worker, stream(it, it, 1, 1))));
    assert_eq!(after(&mut worker, pull_of(2, "own", true)), ["stop 1", "start 2 from own"]);
    assert!(after(&mut worker, early(3)).is_empty());
}

#[test]
fn a_hand_off_is_answered_behind_the_token_that_follows_its_cut() {
    let cut = |tokens| Event::HandedOff(Some(Cut { tokens, handle: "{}".into() }));
    let mut worker = streaming();
    assert_eq!(after(&mut worker, HAND_OFF), ["HandOff(Job(1), None)"]);
    assert_eq!(on(&mut worker, 1, cut(1)), ["HandedOff"]);
    after(&mut worker, HAND_OFF);
    assert!(on(&mut worker, 1, cut(2)).is_empty());
    assert_eq!(on(&mut worker, 1, token(None)), ["Step", "HandedOff"]);
    assert_eq!(on(&mut worker, 1, token(None)), ["Step"]);
}

#[test]
fn a_stream_that_cannot_be_cut_or_has_ended_is_not_handed_off() {
    let mut worker = streaming();
    after(&mut worker, HAND_OFF);
    assert_eq!(on(&mut worker, 1, Event::HandedOff(None)), ["Refused"]);
    assert_eq!(on(&mut worker, 1, token(Some(Finish::Stop))), ["Step", "stop 1"]);
    assert_eq!(after(&mut worker, HAND_OFF), ["Refused"]);
}

#[test]
fn a_pre_copy_sends_no_token_and_keeps_its_place_until_it_is_aborted() {
    let mut worker = decode(256);
    assert!(is_admitted(&mut worker, stream(1, 0, 30, 0)));
    after(&mut worker, pull(1, &[]));
    assert_eq!(on(&mut worker, 1, token(Some(Finish::Length))), ["Copied", "stop 1"]);
    assert!(!worker.is_idle());
    after(&mut worker, Call::Abort(AttemptId(1)));
    assert!(worker.is_idle() && worker.decode.parked.is_empty());
}

//! A checker is worth only the violations that it catches, so each kind is staged here.

use std::time::Duration;

use baton_lab::{
    check::{Checker, Outage, Promise, Reclaim, Status},
    load::Tally,
    record::{Cancel, ConnectionId, ErrorCode, Outcome, Record, Recorder},
    score::{Miss, Score, Share, is_enough, is_good},
    traffic::{CancelBy, Class, Conduct, Lane, Plan, Traffic},
};
use baton_model::Finish;

const SUCCESS: Outcome = Outcome::Finished(Finish::Length);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn plan(conduct: Conduct) -> Plan {
    let traffic = Traffic::Fixed { input_tokens: 1000, output_tokens: 20 };
    Plan { due: ms(0), conduct, ..traffic.plans(1, 1.0, Lane::WHOLE).next().unwrap() }
}

/// The sampled answer to that plan, with the draw for each position.
fn drawn(draw: impl Fn(usize) -> usize) -> Vec<[u8; 7]> {
    let mut reference = plan(Conduct::default()).answer();
    let next = |position| {
        let (word, _) = reference.draws()[draw(position)].unwrap();
        reference.advance(word);
        word.text()
    };
    (0..20).map(next).collect()
}

/// A request for 20 tokens, sent at time zero, and a server that does as each test says.
struct Stage {
    recorder: Recorder,
    connection: ConnectionId,
    answer: Vec<[u8; 7]>,
    now: Duration,
}

impl Stage {
    fn new(conduct: Conduct) -> Self {
        let plan = plan(conduct);
        let answer = plan.answer().map(|(word, _)| word.text()).collect();
        let mut recorder = Recorder::new(plan.clone(), Some(plan.answer()));
        Self { connection: recorder.open(ms(0), 0), recorder, answer, now: ms(0) }
    }

    /// The server draws 3 for every token.
    fn sampled() -> Self {
        let plan = plan(Conduct::default());
        let mut recorder = Recorder::sampled(plan.clone(), plan.answer());
        let (connection, answer) = (recorder.open(ms(0), 0), drawn(|_| 3));
        Self { connection, recorder, answer, now: ms(0) }
    }

    fn plain() -> Self {
        Self::new(Conduct::default())
    }

    fn wait(mut self, time_ms: u64) -> Self {
        self.now += ms(time_ms);
        self
    }

    fn text(mut self, text: &[u8]) -> Self {
        self.recorder.text(self.connection, self.now, text);
        self
    }

    fn tokens(self, positions: std::ops::Range<usize>) -> Self {
        let text = self.answer[positions].concat();
        self.text(&text)
    }

    fn resume(mut self) -> Self {
        self.recorder.end(self.connection, self.now, Outcome::Closed);
        self.connection = self.recorder.resume(self.now, 1, self.connection);
        self
    }

    fn duplicate(mut self, earlier_outcome: Outcome) -> Self {
        self.recorder.end(self.connection, self.now, earlier_outcome);
        self.connection = self.recorder.open(self.now, 1);
        self
    }

    fn cancel(mut self, answered_after_ms: u64) -> Self {
        let (sent, answered) = (self.now, self.now + ms(answered_after_ms));
        self.recorder.cancel(Cancel { gateway: 0, sent, answered, status: Some(200) });
        self
    }

    fn end(mut self, outcome: Outcome) -> Record {
        self.recorder.end(self.connection, self.now, outcome);
        self.recorder.finish(self.now)
    }
}

fn broken_by(records: &[Record], mut checker: Checker) -> Vec<String> {
    records.iter().for_each(|record| checker.add(record));
    // Every verdict must survive being saved and merged.
    let mut merged = Checker::default();
    merged.merge(&postcard::from_bytes(&postcard::to_stdvec(&checker).unwrap()).unwrap());
    let broken = merged.verdicts().into_iter().filter(|it| it.status == Status::Broken);
    broken.map(|verdict| verdict.name).collect()
}

fn broken(record: Record) -> String {
    broken_by(&[record], Checker::default()).join(" ")
}

#[test]
fn a_right_answer_breaks_nothing_however_it_is_delivered() {
    assert_eq!(broken(Stage::plain().tokens(0..1).tokens(1..20).end(SUCCESS)), "");
    assert_eq!(broken(Stage::plain().tokens(0..7).resume().tokens(7..20).end(SUCCESS)), "");
    assert_eq!(broken(Stage::plain().tokens(0..20).resume().end(SUCCESS)), "");
    assert_eq!(
        broken(Stage::plain().tokens(0..7).duplicate(Outcome::Closed).tokens(0..20).end(SUCCESS)),
        ""
    );
    assert_eq!(broken(Stage::plain().tokens(0..7).end(Outcome::Error(ErrorCode::Integrity))), "");
}

#[test]
fn a_foreign_token_breaks_p1_even_in_a_stream_that_then_fails() {
    let leak = || Stage::plain().tokens(0..5).text(b"bababa ");
    assert_eq!(broken(leak().tokens(6..20).end(SUCCESS)), "P1");
    assert_eq!(broken(leak().end(Outcome::Error(ErrorCode::Integrity))), "P1");
    assert_eq!(broken(Stage::plain().tokens(0..20).text(b"bababa ").end(SUCCESS)), "P1");
}

#[test]
fn a_sampled_answer_may_have_any_of_its_own_words_and_no_other() {
    let mixed = drawn(|position| position % 4).concat();
    assert_eq!(broken(Stage::sampled().text(&mixed).end(SUCCESS)), "");
    assert_eq!(broken(Stage::sampled().tokens(0..7).resume().tokens(7..20).end(SUCCESS)), "");
    assert_eq!(broken(Stage::sampled().tokens(0..5).text(b"bababa ").end(Outcome::Closed)), "P1");
    assert_eq!(broken(Stage::sampled().tokens(0..7).tokens(6..20).end(SUCCESS)), "P4");
    assert_ne!(broken(Stage::sampled().tokens(0..7).tokens(8..20).end(SUCCESS)), "");
    assert_eq!(broken(Stage::sampled().tokens(0..19).end(SUCCESS)), "P4");
}

#[test]
fn a_second_text_for_a_sampled_answer_breaks_p4() {
    let retry = |had| Stage::sampled().tokens(0..had).duplicate(Outcome::Closed);
    let other = drawn(|position| if position < 6 { 3 } else { 0 }).concat();
    assert_eq!(broken(retry(7).tokens(0..20).end(SUCCESS)), "");
    assert_eq!(broken(retry(6).text(&other).end(SUCCESS)), "");
    assert_eq!(broken(retry(7).text(&other).end(SUCCESS)), "P4");
}

#[test]
fn an_unlogged_answer_is_not_good() {
    let mut stage = Stage::plain();
    stage.recorder.unlogged(stage.connection);
    assert_eq!(is_good(&stage.tokens(0..20).end(SUCCESS)), Some(false));
    assert_eq!(is_good(&Stage::plain().tokens(0..20).end(SUCCESS)), Some(true));
}

#[test]
fn a_late_cancel_or_timeout_breaks_p2() {
    let cancel = Conduct { cancel: Some((ms(50), CancelBy::Api)), ..Conduct::default() };
    let cancelled = |route_ms, stream_ms| {
        let stage = Stage::new(cancel).wait(50).cancel(route_ms).wait(stream_ms);
        broken(stage.end(Outcome::Error(ErrorCode::Cancelled)))
    };
    assert_eq!([cancelled(200, 200), cancelled(201, 1), cancelled(1, 201)], ["", "P2", "P2"]);

    let deadline = || Stage::new(Conduct { timeout: Some(ms(50)), ..Conduct::default() });
    assert_eq!(broken(deadline().wait(250).end(Outcome::Error(ErrorCode::Timeout))), "");
    assert_eq!(broken(deadline().wait(251).end(Outcome::Error(ErrorCode::Timeout))), "P2");
    assert_eq!(broken(deadline().wait(251).tokens(0..20).end(SUCCESS)), "P2");
}

#[test]
fn a_cancel_that_is_turned_down_breaks_p2_unless_the_api_allows_that_status() {
    let conduct = Conduct { cancel: Some((ms(50), CancelBy::Api)), ..Conduct::default() };
    let ignored = |status| {
        let stage = Stage::new(conduct).tokens(0..1).wait(50).cancel(1).wait(5000);
        let mut record = stage.tokens(1..20).end(SUCCESS);
        record.cancel.as_mut().unwrap().status = Some(status);
        broken(record)
    };
    assert_eq!([200, 202, 404, 500].map(ignored), ["P2"; 4]);
    assert_eq!([429, 503].map(ignored), [""; 2]);
}

#[test]
fn an_outage_excuses_only_its_own_gateway_and_time() {
    let deadline = Stage::new(Conduct { timeout: Some(ms(50)), ..Conduct::default() });
    let records = [deadline.wait(900).end(Outcome::Error(ErrorCode::Timeout))];
    let with =
        |gateway, during| broken_by(&records, Checker::excusing(vec![Outage { gateway, during }]));
    assert!(with(0, ms(10)..ms(890)).is_empty());
    assert_eq!(with(1, ms(10)..ms(890)), ["P2"]);
    assert_eq!(with(0, ms(901)..ms(2000)), ["P2"]);
}

#[test]
fn a_page_that_stays_quarantined_breaks_p3() {
    let status = |reclaim| {
        let mut checker = Checker::default();
        checker.reclaim = reclaim;
        checker.verdict(Promise::P3).status
    };
    assert_eq!(status(None), Status::Unjudged);
    assert_eq!(status(Some(Reclaim { pages_left: 0, after: ms(60_000) })), Status::Held);
    assert_eq!(status(Some(Reclaim { pages_left: 0, after: ms(60_001) })), Status::Broken);
    assert_eq!(status(Some(Reclaim { pages_left: 1, after: ms(60_000) })), Status::Broken);
}

#[test]
fn gaps_duplicates_and_bad_endings_break_p4() {
    let start = || Stage::plain().tokens(0..5);
    for record in [
        start().tokens(6..20).end(SUCCESS),
        start().tokens(4..20).end(SUCCESS),
        start().resume().tokens(0..20).end(SUCCESS),
        start().resume().tokens(6..20).end(SUCCESS),
        start().resume().end(Outcome::Error(ErrorCode::Conflict)),
        start().resume().end(Outcome::Error(ErrorCode::Expired)),
        start().end(SUCCESS),
        start().end(Outcome::Malformed),
        start().tokens(5..20).end(Outcome::Finished(Finish::Stop)),
    ] {
        assert_eq!(broken(record.clone()), "P4", "{record:?}");
    }
}

#[test]
fn a_connection_that_finishes_does_not_hide_one_that_hangs() {
    let twice = |second| Stage::plain().tokens(0..20).duplicate(SUCCESS).tokens(0..20).end(second);
    assert!(twice(Outcome::Open).has_hung());
    assert!(!twice(SUCCESS).has_hung());
}

#[test]
fn a_connection_that_is_refused_or_finishes_does_not_hide_one_that_fails() {
    let [busy, unavailable] = [ErrorCode::Busy, ErrorCode::Unavailable].map(Outcome::Error);
    let after = |first| Stage::plain().wait(1).duplicate(first).wait(1);
    assert_eq!(after(unavailable).end(busy).failure(), Some(unavailable));
    assert_eq!(after(busy).end(Outcome::Broken).failure(), Some(Outcome::Broken));
    assert_eq!(after(unavailable).tokens(0..20).end(SUCCESS).failure(), Some(unavailable));

    assert_eq!(after(busy).end(busy).failure(), None);
    assert_eq!(after(Outcome::Broken).end(busy).failure(), None);
}

#[test]
fn more_than_one_slow_answer_in_a_hundred_breaks_p5() {
    let busy = |wait_ms| Stage::plain().wait(wait_ms).end(Outcome::Error(ErrorCode::Busy));
    let served = |wait_ms| Stage::plain().wait(wait_ms).tokens(0..20).end(SUCCESS);
    let ignored = Stage::plain().wait(5001).end(Outcome::Open);
    for (fast, slow) in
        [(busy(2000), busy(2001)), (served(5000), served(5001)), (served(1), ignored)]
    {
        let mut records = vec![fast; 99];
        records.push(slow.clone());
        assert!(broken_by(&records, Checker::default()).is_empty());
        records.push(slow);
        assert_eq!(broken_by(&records, Checker::default()), ["P5"]);
    }
}

#[test]
fn a_retry_that_waits_too_long_breaks_p5() {
    let retry = |wait_ms| Stage::plain().tokens(0..1).resume().wait(wait_ms);
    let verdict = |record| broken_by(&[record], Checker::default());
    assert!(verdict(retry(5000).tokens(1..20).end(SUCCESS)).is_empty());
    assert_eq!(verdict(retry(5001).tokens(1..20).end(SUCCESS)), ["P5"]);
    assert_eq!(verdict(retry(5001).end(Outcome::Open)), ["P5"]);
    assert_eq!(verdict(retry(2001).end(Outcome::Error(ErrorCode::Busy))), ["P5"]);
}

#[test]
fn a_good_request_is_prompt_steady_and_right() {
    let good = |first_ms, gaps_ms: [u64; 2]| {
        let stage = Stage::plain().wait(first_ms).tokens(0..1).wait(gaps_ms[0]).tokens(1..2);
        is_good(&stage.wait(gaps_ms[1]).tokens(2..20).end(SUCCESS))
    };
    assert_eq!(good(1025, [500, 450]), Some(true));
    assert_eq!(good(1026, [1, 1]), Some(false));
    assert_eq!(good(1, [501, 1]), Some(false));
    assert_eq!(good(1, [500, 451]), Some(false));
    assert_eq!(is_good(&Stage::plain().tokens(1..20).end(SUCCESS)), Some(false));
    assert_eq!(is_good(&Stage::plain().end(Outcome::Error(ErrorCode::Busy))), Some(false));
    assert_eq!(is_good(&Stage::plain().tokens(0..5).wait(501).end(Outcome::Open)), Some(false));
    assert_eq!(is_good(&Stage::plain().tokens(0..5).wait(30).end(Outcome::Open)), None);
}

#[test]
fn a_miss_is_charged_to_the_second_in_which_its_stream_paused_or_broke() {
    let steady = || (0..5).fold(Stage::plain(), |stage, at| stage.wait(450).tokens(at..at + 1));
    let mut score = Score::new(ms(0)..ms(10_000));
    score.add(&steady().wait(3000).tokens(5..20).end(SUCCESS));
    score.add(&steady().wait(4000).end(Outcome::Error(ErrorCode::Unavailable)));
    score.add(&Stage::plain().wait(10).end(Outcome::Error(ErrorCode::Busy)));
    let missed = Vec::from_iter(score.timeline.iter().map(|it| it.good_by_cause.whole));
    assert_eq!(missed, [1, 0, 2]);
    assert_eq!((score.timeline[2].longest_pause, score.longest_pause), (ms(4000), ms(4000)));
    assert_eq!((score.good.whole, score.good_admitted.whole), (3, 2));
    assert_eq!(
        Vec::from_iter(score.misses),
        [(Miss::Busy, 1), (Miss::Pause, 1), (Miss::SlowTokens, 1)]
    );
}

#[test]
fn only_a_silent_request_is_unfinished_when_the_run_ends() {
    let mut score = Score::new(ms(0)..ms(1000));
    score.add(&Stage::plain().tokens(0..10).wait(30).end(Outcome::Open));
    assert_eq!((score.streaming, score.unfinished), (1, 0));
    score.add(&Stage::plain().tokens(0..10).wait(501).end(Outcome::Open));
    score.add(&Stage::plain().wait(30).end(Outcome::Open));
    assert_eq!((score.streaming, score.unfinished), (1, 2));
}

#[test]
fn a_batch_request_is_scored_apart_and_a_refusal_does_not_hide_its_failure() {
    let refused = || Stage::plain().duplicate(Outcome::Error(ErrorCode::Busy));
    let paused = refused().tokens(0..10).wait(9000).tokens(10..20).end(SUCCESS);
    let failed = refused().tokens(0..10).end(Outcome::Error(ErrorCode::Unavailable));
    let mut score = Score::new(ms(0)..ms(1000));
    [paused, failed].into_iter().for_each(|it| score.add(&Record { class: Class::Batch, ..it }));
    assert_eq!((score.requests, score.good.whole, score.longest_pause), (0, 0, ms(0)));
    let batch = score.batch;
    assert_eq!((batch.complete, batch.refusals, batch.failed.values().sum()), (1, 2, 1_u64));
}

#[test]
fn in_either_class_a_failed_try_is_counted_apart_if_a_later_one_is_served() {
    for class in [Class::Interactive, Class::Batch] {
        let again = || Stage::plain().duplicate(Outcome::Error(ErrorCode::Unavailable));
        let mut score = Score::new(ms(0)..ms(1000));
        let counts = |score: &Score| {
            let failed = score.failed.values().chain(score.batch.failed.values());
            (failed.sum::<u64>(), score.retried.values().sum::<u64>())
        };
        score.add(&Record { class, ..again().tokens(0..20).end(SUCCESS) });
        assert_eq!(counts(&score), (0, 1), "{class:?}");
        score.add(&Record { class, ..again().tokens(0..10).end(Outcome::Broken) });
        assert_eq!(counts(&score), (1, 1), "{class:?}");
    }
}

#[test]
fn a_rate_is_not_served_if_its_long_answers_are_not() {
    let good = Stage::plain().tokens(0..20).end(SUCCESS);
    let busy = Stage::plain().end(Outcome::Error(ErrorCode::Busy));
    let mut score = Score::new(ms(0)..ms(1000));
    for (record, max_tokens, count) in [(&good, 4096, 1000), (&good, 4097, 98), (&busy, 4097, 2)] {
        (0..count).for_each(|_| score.add(&Record { max_tokens, ..record.clone() }));
    }
    assert_eq!((score.good_long_answers.part, score.good_long_answers.whole), (98, 100));
    assert!(is_enough(score.good, [score.good_long, Share::default()]));
    assert!(!is_enough(score.good, [score.good_long, score.good_long_answers]));
}

#[test]
fn a_late_timing_is_excused_only_in_a_second_whose_control_or_generator_was_late() {
    let conduct = Conduct { timeout: Some(ms(1500)), ..Conduct::default() };
    let late = Stage::new(conduct).wait(4000).end(Outcome::Error(ErrorCode::Timeout));
    let p2 = |add: fn(&mut Score)| {
        let mut tally = Tally { score: Score::new(ms(0)..ms(10_000)), ..Tally::default() };
        tally.checker.add(&late);
        add(&mut tally.score);
        tally.set_aside_void_seconds(&[[10, 0, 0, 1].into()]);
        tally.checker.verdict(Promise::P2).status
    };
    assert_eq!(p2(|score| score.add_control(0, ms(1500)..ms(1551))), Status::Held);
    assert_eq!(p2(|score| score.add_generator_lag(ms(900)..ms(1700))), Status::Held);
    assert_eq!(p2(|score| score.add_control(0, ms(1500)..ms(1550))), Status::Broken);
    assert_eq!(p2(|score| score.add_control(0, ms(2000)..ms(4000))), Status::Broken);
}

#[test]
fn a_late_control_voids_only_its_own_machine_and_counts_only_under_load() {
    // Gateways 0 and 2 share a machine. The stream is at 2, and its cancel goes to 1.
    let machines = [1, 2, 1, 3].map(|host| [10, 0, 0, host].into());
    let mut cancelled = Stage::plain().wait(100).cancel(10).wait(300).end(SUCCESS);
    cancelled.connections[0].gateway = 2;
    cancelled.cancel.as_mut().unwrap().gateway = 1;
    let mut timed_out = cancelled.clone();
    timed_out.conduct.timeout = Some(ms(50));
    let judge = |record: &Record, late_gateway| {
        let mut tally = Tally { score: Score::new(ms(0)..ms(10_000)), ..Tally::default() };
        tally.checker.add(record);
        tally.score.add(record);
        for gateway in [0, 1, 3] {
            tally
                .score
                .add_control(gateway, ms(0)..ms(if gateway == late_gateway { 51 } else { 1 }));
        }
        tally.set_aside_void_seconds(&machines);
        let (void, slowest) = (tally.score.void_share(), tally.score.timeline[0].slowest_cancel);
        (tally.checker.verdict(Promise::P2).status, void.part, void.whole, slowest)
    };
    assert_eq!(judge(&cancelled, 0), (Status::Held, 1, 2, ms(10)));
    assert_eq!(judge(&cancelled, 1), (Status::Held, 1, 2, ms(0)));
    assert_eq!(judge(&cancelled, 3), (Status::Broken, 0, 2, ms(300)));
    assert_eq!(judge(&timed_out, 1), (Status::Broken, 1, 2, ms(350)));
}

//! How long an answer is kept, and what it leaves behind.

use baton_protocol::Finish;
use baton_protocol::table::Outcome::{Cancelled, Conflict, Done, Expired};
use baton_protocol::table::{Command, Id, Open, Slot};

use crate::fleet::{Fleet, State};
use crate::log::{Log, WON, Write, cancel, close, first, next, open, opened, opening};
use crate::{BODY, OTHER_BODY, id, ms, seconds};

fn with_an_answer() -> (Log, Id) {
    let mut log = Log::lasting();
    log.serve(id("a"), Some(Finish::Stop));
    (log, id("a"))
}

#[test]
fn an_answer_is_kept_for_half_an_hour_and_then_is_expired_for_an_hour() {
    let (mut log, a) = with_an_answer();
    log.clone().check([(1799, 2, open(a, BODY), opened(1))]);
    log.check([(1800, 2, open(a, BODY), Expired)]);
    log.copy().check([(3600, 2, open(a, BODY), Expired), (1, 2, open(a, BODY), opened(0))]);
}

#[test]
fn an_answer_is_kept_for_its_minute_whatever_the_settings() {
    let (mut log, a) = with_an_answer();
    (log.settings.keep_answers, log.settings.room_bytes) = (seconds(0), 0);
    log.check([
        (60, 2, open(a, BODY), opened(1)),
        (0, 2, close(a, false), Done),
        (60, 2, open(a, OTHER_BODY), Conflict),
        (0, 2, close(a, false), Done),
        (1, 2, open(a, BODY), Expired),
    ]);
}

#[test]
fn a_retry_that_is_still_uploading_keeps_its_answer() {
    let (mut log, a) = with_an_answer();
    log.check([(1799, 2, open(a, None), Done), (600, 2, open(a, BODY), opened(1))]);
}

#[test]
fn another_body_takes_the_id_after_its_minute_and_the_first_is_then_expired() {
    let (mut log, a) = with_an_answer();
    log.check([
        (61, 2, open(a, OTHER_BODY), opened(0)),
        (0, 2, first(a, 0, &[8]).into(), WON),
        (0, 3, open(a, BODY), Expired),
        (0, 2, close(a, false), Done),
        (0, 3, open(a, BODY), Expired),
    ]);
}

#[test]
fn a_cancel_frees_its_id_and_all_its_choices_whether_they_are_kept_or_expired() {
    for wait in [0, 100, 2000] {
        let (mut log, a) = with_an_answer();
        let second = Id { key: a.key.of_choice(BODY.unwrap(), 1), ..a };
        log.serve(second, None);
        log.check([
            (wait, 2, cancel(a), Done),
            (60, 2, open(a, BODY), Cancelled),
            (1, 2, open(a, BODY), opened(0)),
            (0, 2, open(second, BODY), opened(0)),
        ]);
    }
}

#[test]
fn a_request_that_had_no_token_leaves_nothing() {
    let (mut log, a) = (Log::lasting(), id("a"));
    log.check([(0, 1, open(a, BODY), opened(0)), (0, 1, close(a, true), Done)]);
    log.pass(seconds(61));
    assert_eq!(log.table.used_bytes(), 0);
}

#[test]
fn a_refused_requests_answer_is_forgotten_only_if_no_client_can_have_had_it() {
    let a = id("a");
    let others: [(_, &[(_, Command)]); 4] = [
        (0, &[]),
        (1, &[(2, open(a, BODY)), (2, close(a, false))]),
        (2, &[(1, Write { delivered: 1, ..next(a, 1, &[8]) }.into())]),
        (0, &[(2, open(a, None))]),
    ];
    for (length, commands) in others {
        let mut log = Log::lasting();
        log.check([(0, 1, open(a, BODY), opened(0)), (0, 1, first(a, 0, &[7]).into(), WON)]);
        commands.iter().for_each(|(gateway, it)| _ = log.run(*gateway, it.clone()));
        log.check([(0, 1, close(a, false), Done), (0, 3, open(a, BODY), opened(length))]);
    }
}

#[test]
fn an_idle_table_forgets_and_one_with_no_leader_does_not() {
    let mut fleet = Fleet::new(3);
    fleet.serve(0, id("a"));
    fleet.close(0, id("a"));
    fleet.settle();
    fleet.gateways.iter_mut().for_each(|it| it.state = State::Dead);
    fleet.elect(None);
    fleet.pass_by(seconds(7200), seconds(10));
    fleet.elect(Some(1));
    let counts = [1799, 2, 3900].map(|time| {
        fleet.pass_by(seconds(time), seconds(1));
        (fleet.table().status().records, fleet.table().status().tombstones)
    });
    assert_eq!(counts, [(1, 0), (0, 1), (0, 0)]);
}

#[test]
fn a_large_table_is_copied_in_small_chunks_and_expires_in_small_steps() {
    let (mut log, slot) = (Log::lasting(), Slot(0));
    for number in 0..50_000 {
        let id = id(&number.to_string());
        let tokens = vec![number; if number == 7 { 1 << 20 } else { 3 }];
        log.run(1, Command::Open(Open { slot, ..opening(id, BODY) }));
        assert_eq!(log.run(1, Write { slot, ..first(id, 0, &tokens) }.into()), Some(WON));
        log.run(1, Command::Close { slot, was_admitted: true });
    }
    let assert_is_copied = |log: &Log| {
        assert!(log.chunks().iter().all(|it| it.len() < 300_000));
        assert_eq!(
            (log.copy().chunks(), log.copy().table.status()),
            (log.chunks(), log.table.status())
        );
    };
    assert_is_copied(&log);
    let mut records = 50_000;
    log.pass(seconds(1799));
    for _ in 0..100 {
        log.pass(ms(100));
        let left = log.table.status().records;
        assert!(records - left <= 2048);
        records = left;
    }
    assert_eq!((records, log.table.status().tombstones), (0, 50_000));
    assert_is_copied(&log);
}

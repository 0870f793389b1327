//! Which append wins, and what a reader is told.

use baton_ids::Output;
use baton_protocol::table::Outcome::{Done, Waiting};
use baton_protocol::table::{
    AnswerNumber, Append, Appends, Call, Command, Extras, Hint, Id, Outcome, Piece, Read,
    Rejection, Reply, StreamId, Summary,
};
use baton_protocol::{CallerId, Finish, NodeId};

use crate::log::{
    Log, TABLE, WON, Write, appends, beginning, cancel, close, first, lost, next, open, opened,
    slot,
};
use crate::{BODY, OTHER_BODY, id, seconds};

/// Gateways 1 and 2 hold "a", which has no token yet.
fn held_twice() -> (Log, Id) {
    let (mut log, a) = (Log::lasting(), id("a"));
    log.check([(0, 1, open(a, BODY), opened(0)), (0, 2, open(a, BODY), opened(0))]);
    (log, a)
}

#[test]
fn whoever_commits_the_next_token_owns_the_answer() {
    let (mut log, a) = held_twice();
    log.check([
        (0, 1, first(a, 0, &[1]).into(), WON),
        (0, 2, first(a, 0, &[2]).into(), lost()),
        (0, 2, first(a, 2, &[2]).into(), lost()),
        (0, 1, next(a, 1, &[1]).into(), WON),
        (0, 2, first(a, 2, &[2]).into(), WON),
        (0, 1, next(a, 2, &[1]).into(), lost()),
        (0, 2, next(a, 3, &[2, 2]).into(), WON),
    ]);
    assert_eq!(log.tokens(a), [1, 1, 2, 2, 2]);
}

#[test]
fn a_run_that_has_lost_cannot_win_at_a_position_that_another_has_reached() {
    let (mut log, a) = held_twice();
    let of_run_2 = |write| Command::from(Write { run: 2, ..write });
    log.check([
        (0, 1, first(a, 0, &[1]).into(), WON),
        (0, 2, first(a, 0, &[2]).into(), lost()),
        (0, 2, next(a, 1, &[2]).into(), lost()),
        (0, 1, of_run_2(first(a, 0, &[3])), lost()),
        (0, 1, of_run_2(next(a, 1, &[3])), lost()),
    ]);
}

#[test]
fn an_ending_takes_a_position_and_nothing_follows_it() {
    let (mut log, a) = held_twice();
    let ending = |write, finish| Command::from(Write { finish: Some(finish), ..write });
    log.check([
        (0, 1, first(a, 0, &[1]).into(), WON),
        (0, 2, ending(first(a, 0, &[]), Finish::Length), lost()),
        (0, 1, ending(next(a, 1, &[]), Finish::Stop), WON),
        (0, 1, next(a, 1, &[1]).into(), lost()),
        (0, 2, first(a, 1, &[2]).into(), lost()),
        (0, 2, first(a, 2, &[2]).into(), lost()),
        (0, 2, ending(first(a, 1, &[]), Finish::Length), lost()),
    ]);
    assert_eq!(log.table.summary(a.key).unwrap().finish, Some(Finish::Stop));
}

#[test]
fn only_a_holder_with_the_body_appends_and_none_after_a_cancel() {
    let (mut log, a) = held_twice();
    log.check([
        (0, 3, first(a, 0, &[3]).into(), lost()),
        (0, 3, open(a, OTHER_BODY), Waiting),
        (0, 3, first(a, 0, &[3]).into(), lost()),
        (0, 1, first(a, 0, &[1]).into(), WON),
        (0, 1, close(a, true), Done),
        (0, 1, open(a, None), Done),
        (0, 1, next(a, 1, &[1]).into(), lost()),
        (0, 2, first(a, 1, &[2]).into(), WON),
        (0, 3, cancel(a), Waiting),
        (0, 2, next(a, 2, &[2]).into(), lost()),
        (0, 2, first(a, 0, &[2]).into(), lost()),
    ]);
    assert!(log.tokens(a).is_empty());
}

#[test]
fn an_outcome_lists_only_the_appends_that_lost() {
    let (mut log, a) = held_twice();
    let at = |position| Append {
        slot: slot(a),
        is_first: true,
        position,
        tokens: &[0; 4],
        ..Append::default()
    };
    let rejected = Outcome::Appended(vec![(1, Rejection::Lost), (3, Rejection::Lost)]);
    log.check([(0, 1, appends(&[at(0), at(0), at(1), at(5)]), rejected)]);
    // Nothing may seem to have won that was not read.
    log.check([(0, 1, Command::Append(Appends(vec![0xff; 3])), Outcome::Conflict)]);
}

#[test]
fn a_summary_says_how_the_answer_began_and_who_writes_it() {
    let (mut log, a) = held_twice();
    let hint = Some(Hint { stream: StreamId(5), decode: NodeId(6), address: "decode:1".into() });
    let extras = Extras { beginning: Some(beginning(9)), hint: hint.clone(), finish: None };
    let (slot, tokens, extras) = (slot(a), &[0; 8][..], Some(Box::new(extras)));
    let moved = Append {
        slot,
        is_first: true,
        position: 1,
        delivered: 3,
        tokens,
        extras,
        ..Append::default()
    };
    log.check([(1, 1, first(a, 0, &[1]).into(), WON), (1, 2, appends(&[moved]), WON)]);
    log.check([(3, 1, close(a, true), Done)]);
    let summary = Summary {
        sibling: None,
        answer: AnswerNumber(1),
        length: 3,
        finish: None,
        beginning: Some(beginning(1)),
        hint,
        has_writer: true,
        idle_for: seconds(3),
        delivered: 1,
    };
    assert_eq!(log.run(3, open(a, BODY)), Some(Outcome::Opened(Box::new(summary.clone()))));
    log.run(2, close(a, true));
    let without_writer = Box::new(Summary { has_writer: false, ..summary });
    assert_eq!(log.run(2, open(a, BODY)), Some(Outcome::Opened(without_writer)));
}

fn read(log: &mut Log, id: Id, answer: u64, from: u32) -> Option<Piece> {
    let read = Read { key: id.key, answer: AnswerNumber(answer), from };
    log.service.handle_call(CallerId(1), Call::Read(TABLE, vec![read]), Some(&log.table));
    match log.service.poll_outputs().last() {
        Some(Output::Reply(_, Reply::Read(mut pieces))) => pieces.pop(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_read_never_gives_the_tokens_of_another_answer_under_the_same_id() {
    let (mut log, a) = (Log::lasting(), id("a"));
    log.serve(a, None);
    let mut behind = log.copy();
    log.check([(61, 1, open(a, OTHER_BODY), opened(0)), (0, 1, first(a, 0, &[8]).into(), WON)]);
    assert_eq!([read(&mut log, a, 1, 0), read(&mut behind, a, 2, 0)], [None, None]);
    assert_eq!(read(&mut log, a, 2, 0).unwrap().tokens, [8, 0, 0, 0]);
    assert!(read(&mut log, a, 2, 5).unwrap().tokens.is_empty());
}

#[test]
fn every_token_of_an_answer_has_as_many_logprobs() {
    let (mut log, a) = held_twice();
    let with_logprobs = |position, tokens, logprobs| {
        let logprobs = Some(logprobs);
        appends(&[Append {
            slot: slot(a),
            is_first: true,
            position,
            tokens,
            logprobs,
            ..Append::default()
        }])
    };
    log.check([
        (0, 1, with_logprobs(0, &[1; 8], &[2; 24]), lost()),
        (0, 1, with_logprobs(0, &[1; 8], &[2; 32]), WON),
        (0, 1, with_logprobs(2, &[3; 4], &[4; 8]), lost()),
        (0, 1, with_logprobs(2, &[3; 4], &[]), lost()),
        (0, 1, with_logprobs(2, &[3; 4], &[4; 16]), WON),
    ]);
    let Piece { tokens, logprobs, .. } = read(&mut log.copy_by(5), a, 1, 1).unwrap();
    assert_eq!((tokens, logprobs), ([[1; 4], [3; 4]].concat(), [[2; 16], [4; 16]].concat()));
}

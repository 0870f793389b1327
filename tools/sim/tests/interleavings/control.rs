//! Races among the messages that steer a transfer.

use std::time::Duration;

use baton_gateway::Code;
use baton_protocol::{AttemptId, Call, CallerId, Reply, Reserve, Role};
use baton_sim::rig::{Lane, Message, Rig, chat};
use baton_transport::{FaultKind, FenceKind};

use crate::{late_writes, open_and_intercept, open_and_stream, refused, with_each_fence};

#[test]
fn a_cancel_that_overtakes_the_grant_leaves_nothing_behind() {
    // Each holds the attempt up at a later step, until its ticket is on its way to prefill.
    let (to, from) = (Lane::To, Lane::From);
    let before_a_ticket = [to, from].map(|it| [it(Role::Decode), it(Role::Prefill)]).concat();
    let lanes = before_a_ticket.into_iter().chain([Lane::Asks, Lane::Answers]).map(|it| (it, 0));
    for (lane, tickets) in lanes.chain([(Lane::Commands, 1), (Lane::Events, 1)]) {
        with_each_fence(2, |mut rig| {
            rig.hold(lane);
            let client = rig.open(chat("only", 2));
            rig.cancel(&chat("only", 2));
            rig.release(lane);
            rig.run_ms(1);
            assert_eq!(rig.pages().quarantined, 0, "it waits for a sender that has no ticket");
            let late_duplicate = rig.open(chat("only", 2));
            rig.finish(&[]);
            assert_eq!(rig.answers[&client].error(), Some(Code::Cancelled));
            assert_eq!(rig.answers[&late_duplicate].error(), Some(Code::Cancelled));
            assert_eq!((rig.tickets().len(), rig.sent(Lane::Writes).len()), (tickets, 0));
        });
    }
}

/// The pool panics at a second free, and the client at a second ending.
#[test]
fn a_cancel_that_races_completion_gives_one_ending_and_one_free() {
    for lane in [Lane::Events, Lane::Asks, Lane::To(Role::Decode), Lane::From(Role::Decode)] {
        for after_ms in 0..170 {
            with_each_fence(2, |mut rig| {
                let client = rig.open(chat("only", 2));
                rig.run_ms(after_ms);
                rig.hold(lane);
                rig.run_ms(1);
                rig.cancel(&chat("only", 2));
                assert!(rig.answers[&client].ending.is_some());
                rig.run_ms(30);
                rig.finish(&[]);
            });
        }
    }
}

#[test]
fn prefills_word_that_it_has_sent_or_stopped_frees_nothing_and_starts_nothing() {
    with_each_fence(2, |mut rig| {
        rig.inject(FaultKind::StallCopies, 3000, None);
        let client = rig.open(chat("only", 2));
        rig.run_ms(100);
        let is_sent =
            |message: &Message| matches!(message, Message::Answer(.., Reply::Sent { .. }));
        assert!(rig.history.iter().any(is_sent));
        assert_eq!(rig.pages().receiving, 2);
        rig.close(client);
        rig.run_ms(2000);
        assert_eq!(rig.pages().quarantined, 2);
        rig.finish(&[]);
    });
}

#[test]
fn everything_said_about_an_earlier_attempt_may_be_said_again() {
    with_each_fence(4, |mut rig| {
        let client = open_and_stream(&mut rig, "only");
        let lanes =
            [Lane::Events, Lane::Answers, Lane::From(Role::Prefill), Lane::From(Role::Decode)];
        let echoes = lanes.map(|lane| rig.sent(lane)).concat();
        // The echo of the first step repeats a position, which ends the first attempt.
        while rig.answers[&client].ending.is_none() {
            rig.send(echoes.clone());
            rig.run_ms(1);
        }
        rig.finish(&[client]);
        assert_eq!(rig.tickets().len(), 2);
    });
}

#[test]
fn a_step_that_skips_a_position_adds_nothing() {
    with_each_fence(4, |mut rig| {
        let client = open_and_stream(&mut rig, "only");
        rig.hold(Lane::From(Role::Decode));
        rig.run_ms(25);
        rig.intercept(Lane::From(Role::Decode));
        rig.finish(&[client]);
    });
}

#[test]
fn a_thawed_decodes_tokens_add_nothing() {
    with_each_fence(4, |mut rig| {
        let client = open_and_stream(&mut rig, "only");
        rig.hold(Lane::From(Role::Decode));
        rig.run_ms(100);
        let frozen = rig.intercept(Lane::From(Role::Decode));
        rig.break_link(Role::Decode);
        rig.run_until(|rig| rig.answers[&client].words.len() >= 2);
        assert_eq!(rig.answers[&client].ending, None, "the old frames would come too late");
        rig.send(frozen);
        rig.finish(&[client]);
    });
}

#[test]
fn a_prefill_that_thaws_writes_nothing_to_pages_that_have_moved_on() {
    with_each_fence(2, |mut rig| {
        rig.hold(Lane::Events);
        let client = rig.open(chat("only", 2));
        rig.hold(Lane::Asks);
        rig.release(Lane::Events);
        let ask = rig.intercept(Lane::Asks);
        rig.run_until(|rig| !rig.answers[&client].words.is_empty());
        rig.send(ask);
        rig.finish(&[client]);
        assert_eq!(refused(&rig), 2);
    });
}

#[test]
fn a_dead_prefills_packets_are_refused_and_its_successor_is_not_asked() {
    with_each_fence(2, |mut rig| {
        let (client, packets) = open_and_intercept(&mut rig, "only");
        rig.restart(Role::Prefill);
        rig.run_until(|rig| !rig.answers[&client].words.is_empty());
        rig.send(packets);
        rig.finish(&[client]);
        assert_eq!(refused(&rig), 2);
    });
}

#[test]
fn a_restarted_decode_refuses_writes_meant_for_the_last() {
    with_each_fence(2, |mut rig| {
        let late = late_writes(&mut rig);
        rig.restart(Role::Decode);
        let next = open_and_stream(&mut rig, "next");
        rig.send(late);
        rig.finish(&[next]);
        assert_eq!(refused(&rig), 2);
    });
}

#[test]
fn a_replaced_nic_refuses_writes_meant_for_the_last() {
    with_each_fence(2, |mut rig| {
        let (client, late) = open_and_intercept(&mut rig, "only");
        rig.send([Message::NicExit]);
        rig.run_until(|rig| !rig.answers[&client].words.is_empty());
        rig.send(late);
        rig.finish(&[client]);
        assert_eq!(refused(&rig), 2);
    });
}

#[test]
fn one_stuck_ticket_holds_up_no_other() {
    with_each_fence(4, |mut rig| {
        rig.inject(FaultKind::StallCopies, 4000, Some(4000));
        let stuck = rig.open(chat("stuck", 2));
        rig.run_ms(5);
        rig.inject(FaultKind::StallCopies, 0, None);
        rig.close(stuck);
        let (other, _) = open_and_intercept(&mut rig, "other");
        rig.close(other);
        assert!(rig.pages().quarantined >= 2);
        rig.run_until(|rig| rig.pages().free > 0);
        assert_eq!(rig.pages().quarantined, 2);
        rig.finish(&[]);
    });
}

#[test]
fn a_forgotten_ticket_is_fenced_whether_the_node_is_idle_or_busy() {
    for is_busy in [false, true] {
        let mut rig = Rig::new(FenceKind::Revoke, 16);
        let first = rig.open(chat("first", 2));
        rig.finish(&[first]);
        // A gateway has pages pulled, and neither it nor their source is heard of again.
        let reserve = rig.history.iter().find_map(|message| match message {
            Message::Call(_, _, Call::Reserve(reserve)) => Some(reserve.clone()),
            _ => None,
        });
        let (attempt, prompt, log) = (AttemptId(0), Vec::new(), Vec::new());
        let pull =
            Call::Pull { attempt, prompt, log, handle: "0 prefill".into(), is_suspect: false };
        let calls = [Call::Reserve(Reserve { attempt, ..reserve.unwrap() }), pull];
        rig.hold(Lane::Asks);
        rig.send(calls.map(|call| Message::Call(Role::Decode, CallerId(0), call)));
        rig.intercept(Lane::Asks);
        assert_eq!(rig.pages().receiving, 1);
        for request in 0..500 {
            if is_busy {
                rig.open(chat(&request.to_string(), 1));
            }
            rig.run_ms(50);
        }
        assert_eq!(rig.pages().receiving, 0);
        rig.finish(&[]);
    }
}

#[test]
fn a_jump_of_the_clock_frees_nothing() {
    with_each_fence(2, |mut rig| {
        open_and_intercept(&mut rig, "only");
        rig.hold(Lane::Events);
        rig.hold(Lane::NicExit);
        for _ in 0..3 {
            rig.now += Duration::from_secs(86_400);
            rig.run_ms(1000);
            assert_eq!(rig.pages().free, 0);
        }
        rig.finish(&[]);
    });
}

#[test]
fn a_stream_that_goes_silent_on_a_live_link_is_moved() {
    with_each_fence(4, |mut rig| {
        let client = rig.open(chat("only", 2));
        rig.run_until(|rig| !rig.answers[&client].words.is_empty());
        // Decode forgets the stream without a word, and goes on answering pings.
        let aborts = rig.history.iter().filter_map(|message| match message {
            Message::Call(role, caller, Call::Reserve(reserve)) => {
                Some(Message::Call(*role, *caller, Call::Abort(reserve.attempt)))
            }
            _ => None,
        });
        rig.send(Vec::from_iter(aborts));
        rig.finish(&[client]);
        assert_eq!(rig.gateway.counters().streams_moved, 1);
    });
}

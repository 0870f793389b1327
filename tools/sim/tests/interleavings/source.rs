//! Races at the pages that are being sent.

use baton_fake::Sabotage;
use baton_model::Profile;
use baton_protocol::Role;
use baton_sim::rig::{Lane, Machine, Rig, chat};
use baton_transport::FenceKind;

use crate::{refused, with_each_fence};

#[test]
fn a_page_stays_pinned_until_its_bytes_have_left() {
    with_each_fence(4, |mut rig| {
        rig.hold(Lane::Socket);
        let first = rig.open(chat("first", 2));
        rig.run_ms(50);
        let second = rig.open(chat("second", 2));
        rig.run_ms(50);
        let pinned = rig.prefill.worker.pool().counts().live;
        rig.finish(&[first, second]);
        assert_eq!(pinned, 4);
    });
}

#[test]
fn an_aborted_prompts_pages_never_leave_under_its_ticket_once_they_are_reused() {
    with_each_fence(4, |mut rig| {
        rig.hold(Lane::Socket);
        rig.open(chat("cancelled", 2));
        rig.run_ms(50);
        rig.cancel(&chat("cancelled", 2));
        let next = rig.open(chat("next", 2));
        rig.run_ms(50);
        rig.finish(&[next]);
        assert_eq!(refused(&rig), 0);
    });
}

#[test]
fn no_page_leaves_before_its_pass_has_ended() {
    let mut rig = Rig::new(FenceKind::Revoke, 1024);
    let client = rig.open(chat("two passes", 1024));
    rig.run_ms(50);
    assert_eq!(rig.sent(Lane::Writes).len(), 0);
    rig.run_ms(20);
    assert!((1..1024).contains(&rig.sent(Lane::Writes).len()));
    rig.finish(&[client]);
}

#[test]
fn prefill_takes_its_pages_back_by_itself_when_the_receiver_is_gone() {
    with_each_fence(2, |mut rig| {
        rig.hold(Lane::Socket);
        let client = rig.open(chat("only", 2));
        rig.hold(Lane::To(Role::Prefill));
        rig.run_ms(50);
        assert_eq!(rig.prefill.worker.pool().counts().live, 2);
        rig.run_ms(1000);
        assert_eq!(rig.prefill.worker.pool().counts().live, 0);
        rig.finish(&[client]);
    });
}

#[test]
fn a_page_stays_pinned_while_a_thread_fills_or_checks_it_for_a_request_that_has_gone() {
    for role in [Role::Prefill, Role::Decode] {
        with_each_fence(2, |mut rig| {
            rig.hold(Lane::Jobs(role));
            rig.open(chat("cancelled", 2));
            rig.run_ms(50);
            rig.cancel(&chat("cancelled", 2));
            let next = rig.open(chat("next", 2));
            rig.run_ms(50);
            let machine = if role == Role::Prefill { &rig.prefill } else { &rig.decode };
            assert_eq!(machine.worker.pool().counts().live, 2);
            rig.finish(&[next]);
        });
    }
}

/// Two prompts wait for the socket, and the second is computed after the first was handed over.
fn reuse_while_waiting_to_leave(sabotage: Sabotage) -> Rig {
    let mut rig = Rig::sabotaged(FenceKind::Revoke, 4, sabotage);
    // A staged page stays cached, so the second gets it only if there is no other.
    rig.prefill = Machine::new(Role::Prefill, 1, Profile::Quillmark, 0, sabotage);
    rig.break_link(Role::Prefill);
    rig.run_ms(1000);
    rig.hold(Lane::Socket);
    for name in ["first", "second"] {
        rig.open(chat(name, 1));
        rig.run_ms(50);
    }
    rig.heal();
    rig
}

#[test]
fn without_the_pin_a_strangers_page_leaves_and_only_the_seal_stops_it() {
    let harm = |rig: Rig| {
        let wrong = rig.answers.values().filter(|answer| !answer.is_right()).count();
        (rig.decode.worker.seal_failures(), wrong)
    };
    assert_eq!(harm(reuse_while_waiting_to_leave(Sabotage::default())), (0, 0));
    assert_eq!(harm(reuse_while_waiting_to_leave("no-pin".parse().unwrap())), (1, 0));
    assert_eq!(harm(reuse_while_waiting_to_leave("no-pin,no-seals".parse().unwrap())), (0, 1));
}

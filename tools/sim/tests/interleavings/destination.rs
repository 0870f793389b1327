//! Races at the pages that are being written.

use baton_gateway::{Chat, ClientId, Code};
use baton_pool::PageId;
use baton_protocol::Role;
use baton_sim::rig::{Lane, Message, Rig, chat};
use baton_transport::{FaultKind, FenceKind, wire::HEADER_BYTES};

use crate::{late_writes, open_and_intercept, open_and_stream, refused, with_each_fence};

fn page_of(packet: &mut Message) -> &mut [u8] {
    let Message::Packet(_, bytes) = packet else { panic!("{packet:?} is no packet") };
    &mut bytes[HEADER_BYTES..]
}

#[test]
fn a_late_write_is_refused_before_between_and_after_the_next_owners() {
    for arrived in 0..=2 {
        with_each_fence(2, |mut rig| {
            let late = late_writes(&mut rig);
            let (next, mut packets) = open_and_intercept(&mut rig, "next");
            let rest = packets.split_off(arrived);
            rig.send(packets);
            rig.send(late.clone());
            rig.send(rest);
            rig.run_until(|rig| !rig.answers[&next].words.is_empty());
            rig.send(late);
            rig.finish(&[next]);
            assert_eq!(refused(&rig), 4);
        });
    }
}

#[test]
fn a_ticket_stays_open_until_the_copy_that_it_let_in_is_done() {
    for (fault, up_to_ms) in [(FaultKind::StallCopies, None), (FaultKind::TearWrites, Some(900))] {
        with_each_fence(2, |mut rig| {
            rig.inject(fault, 900, up_to_ms);
            rig.open(chat("cancelled", 2));
            rig.run_ms(5);
            rig.cancel(&chat("cancelled", 2));
            rig.run_ms(5);
            assert_eq!(rig.pages().quarantined, 2);
            rig.finish(&[]);
        });
    }
}

#[test]
fn a_duplicate_cannot_land_once_decode_has_read_the_pages() {
    with_each_fence(2, |mut rig| {
        rig.inject(FaultKind::DuplicateWrites, 100, Some(100));
        let client = rig.open(chat("only", 2));
        rig.finish(&[client]);
    });

    // Only revoke can also stop one that comes after the sender's last word.
    let mut rig = Rig::new(FenceKind::Revoke, 2);
    let client = open_and_stream(&mut rig, "only");
    rig.send(rig.sent(Lane::Writes));
    rig.finish(&[client]);
    assert_eq!(refused(&rig), 2);
}

#[test]
fn one_page_twice_is_not_two_pages() {
    with_each_fence(2, |mut rig| {
        let (client, packets) = open_and_intercept(&mut rig, "only");
        rig.send([packets[0].clone(), packets[0].clone()]);
        rig.send(packets[2..].to_vec());
        assert_eq!(rig.pages().receiving, 2);
        rig.finish(&[client]);
    });
}

#[test]
fn a_lost_write_is_not_made_up_for_by_the_last_owners_page() {
    with_each_fence(2, |mut rig| {
        let earlier = rig.open(chat("earlier", 2));
        rig.finish(&[earlier]);
        let (client, packets) = open_and_intercept(&mut rig, "only");
        rig.send(packets[1..].to_vec());
        rig.finish(&[client]);
        assert_eq!(rig.tickets().len(), 3);
    });
}

#[test]
fn a_strangers_well_sealed_page_gives_no_token_and_is_sent_again() {
    with_each_fence(2, |mut rig| {
        let mut strangers = late_writes(&mut rig);
        let (client, mut packets) = open_and_intercept(&mut rig, "victim");
        page_of(&mut packets[1]).copy_from_slice(page_of(&mut strangers[1]));
        let again = assert_gives_no_token(&mut rig, client, packets);
        rig.send(again);
        assert_healed(&mut rig, client);
    });
}

#[test]
fn a_page_that_changes_after_it_was_sealed_gives_no_token_and_is_sent_again() {
    with_each_fence(2, |mut rig| {
        let (client, mut packets) = open_and_intercept(&mut rig, "victim");
        page_of(&mut packets[0])[0] ^= 1;
        let again = assert_gives_no_token(&mut rig, client, packets);
        rig.send(again);
        assert_healed(&mut rig, client);
    });
}

#[test]
fn a_second_failed_check_gives_an_error_and_no_token() {
    with_each_fence(2, |mut rig| {
        let (client, mut packets) = open_and_intercept(&mut rig, "victim");
        for _ in 0..2 {
            page_of(&mut packets[0])[0] ^= 1;
            packets = assert_gives_no_token(&mut rig, client, packets);
        }
        rig.heal();
        assert_eq!(rig.answers[&client].error(), Some(Code::Integrity));
        assert_eq!(rig.answers[&client].words, []);
    });
}

/// Lets those writes land, and holds back the next attempt's, which it also returns.
#[track_caller]
fn assert_gives_no_token(rig: &mut Rig, client: ClientId, packets: Vec<Message>) -> Vec<Message> {
    let failures = rig.decode.worker.seal_failures();
    rig.hold(Lane::Socket);
    rig.send(packets);
    rig.run_ms(100);
    assert_eq!(rig.decode.worker.seal_failures(), failures + 1);
    assert_eq!(rig.answers[&client].words, []);
    rig.hold(Lane::Writes);
    rig.release(Lane::Socket);
    rig.intercept(Lane::Writes)
}

#[track_caller]
fn assert_healed(rig: &mut Rig, client: ClientId) {
    rig.heal();
    assert!(rig.answers[&client].succeeded() && rig.answers[&client].is_right());
    assert_eq!(rig.decode.worker.seal_failures(), 1);
}

#[test]
fn a_live_page_that_changes_gives_no_wrong_token_and_is_computed_again() {
    for page in 0..8 {
        let mut rig = Rig::new(FenceKind::Revoke, 8);
        let client = rig.open(chat("victim", 8));
        rig.run_until(|rig| rig.answers[&client].words.len() == 5);
        rig.decode.memory.flip_a_bit(PageId(page));
        assert_healed(&mut rig, client);
    }
}

#[test]
fn a_connection_that_breaks_halfway_may_still_deliver_and_does_no_harm() {
    with_each_fence(2, |mut rig| {
        let (client, packets) = open_and_intercept(&mut rig, "only");
        rig.send([packets[0].clone()]);
        rig.break_link(Role::Prefill);
        rig.run_until(|rig| !rig.answers[&client].words.is_empty());
        rig.send([packets[1].clone()]);
        rig.finish(&[client]);
        assert_eq!(refused(&rig), 1);
    });
}

#[test]
fn a_step_does_not_touch_the_pages_of_a_stream_that_left_during_it() {
    with_each_fence(2, |mut rig| {
        let client = open_and_stream(&mut rig, "leaver");
        rig.run_ms(10);
        rig.close(client);
        assert!(rig.decode.is_idle());
        let uses = rig.decode.memory.uses_by_worker();
        rig.finish(&[]);
        assert_eq!(rig.decode.memory.uses_by_worker(), uses);
    });
}

#[test]
fn a_transfer_that_a_stale_write_took_down_goes_on_under_a_fresh_ticket() {
    with_each_fence(4, |mut rig| {
        let late = late_writes(&mut rig);
        rig.inject(FaultKind::BreakOnRefusal, 5000, None);
        let innocent = rig.open(chat("innocent", 2));
        rig.send(late);
        rig.finish(&[innocent]);

        let tickets = rig.tickets();
        assert_eq!(tickets.len(), 3, "one retry, which did not break its connection again");
        assert_ne!(tickets[1].key, tickets[2].key);
        assert!(tickets[1].pages.iter().all(|page| !tickets[2].pages.contains(page)));
    });
}

#[test]
fn a_nic_that_does_not_answer_is_killed_and_its_pages_wait_for_its_exit() {
    with_each_fence(2, |mut rig| {
        let (_, late) = open_and_intercept(&mut rig, "cancelled");
        rig.hold(Lane::Commands);
        rig.hold(Lane::NicExit);
        rig.cancel(&chat("cancelled", 2));
        rig.run_ms(120_000);
        assert_eq!(rig.sent(Lane::NicExit).len(), 1);
        assert_eq!(rig.pages().quarantined, 2);

        rig.send(late);
        rig.release(Lane::NicExit);
        assert_eq!(rig.pages().free, 2);
        rig.finish(&[]);
    });
}

#[test]
fn a_cancel_at_any_moment_spoils_no_prefix_that_others_share() {
    for after_ms in 0..8 {
        with_each_fence(16, |mut rig| {
            let sharer = |name| Chat { prompt: chat("first", 4).prompt, ..chat(name, 4) };
            rig.open(chat("first", 4));
            let beside = rig.open(sharer("beside"));
            rig.run_ms(after_ms);
            rig.cancel(&chat("first", 4));
            let stranger = rig.open(chat("stranger", 4));
            let after = rig.open(sharer("after"));
            rig.finish(&[beside, stranger, after]);
        });
    }
}

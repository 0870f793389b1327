//! Races that clients start.

use std::time::Duration;

use baton_gateway::{Chat, ClientId, Code, Update};
use baton_protocol::{RequestKey, Role, Tenant};
use baton_sim::rig::{Answer, Lane, Rig, chat, id_of};
use baton_transport::{FaultKind, FenceKind};

use crate::{open_and_intercept, open_and_stream, with_each_fence};

#[test]
fn a_retry_that_races_its_original_gets_the_same_answer() {
    for after_ms in (0..200).step_by(3) {
        with_each_fence(4, |mut rig| {
            let original = rig.open(chat("only", 2));
            rig.run_ms(after_ms);
            let duplicate = rig.open(chat("only", 2));
            let resume_after = rig.answers[&original].cursor.map(|cursor| cursor.id());
            rig.close(original);
            let resumed = rig.open(Chat { resume_after, ..chat("only", 2) });
            rig.finish(&[duplicate, resumed]);
        });
    }
}

#[test]
fn a_gateway_that_never_saw_a_request_can_resume_it() {
    let mut first = Rig::new(FenceKind::default(), 2);
    let original = open_and_stream(&mut first, "only");
    let resume_after = first.answers[&original].cursor.map(|cursor| cursor.id());
    with_each_fence(2, |mut rig| {
        rig.gateway.give_to_peer(&chat("only", 2), "lost", (&first.answers[&original].words, None));
        let resumed = rig.open(Chat { resume_after, ..chat("only", 2) });
        rig.finish(&[resumed]);
    });
}

/// A resume, and a table in which another body has just taken its ID.
fn resume_beside_a_rival() -> (Chat, Rig) {
    let mut first = Rig::new(FenceKind::default(), 2);
    let original = open_and_stream(&mut first, "id");
    let resume_after = first.answers[&original].cursor.map(|cursor| cursor.id());
    let mut rig = Rig::new(FenceKind::default(), 2);
    rig.gateway.open_at_peer(&chat("id", 3));
    (Chat { resume_after, ..chat("id", 2) }, rig)
}

/// The ID has been used again after its minute.
#[test]
fn a_resume_gets_conflict_however_young_the_body_that_has_its_id() {
    let (resume, mut rig) = resume_beside_a_rival();
    for after_ms in [0, 200, 800] {
        rig.run_ms(after_ms);
        let resumed = rig.open(resume.clone());
        assert_eq!(rig.answers[&resumed].error(), Some(Code::Conflict));
    }
}

/// Another client is still sending its body, with the same ID.
fn begin_upload(rig: &mut Rig, name: &str) -> ClientId {
    let (client, chat) = (ClientId(u64::MAX), chat(name, 2));
    let id = id_of(&chat);
    rig.answers.insert(client, Answer::to(chat));
    rig.gateway.handle_early(rig.now, client, id, baton_gateway::Stage::New);
    client
}

#[test]
fn an_upload_does_not_make_a_refused_twins_id_known() {
    let mut rig = Rig::new(FenceKind::default(), 8);
    begin_upload(&mut rig, "id");
    rig.hold(Lane::To(Role::Decode));
    let refused = rig.open(chat("id", 3));
    rig.run_until(|rig| rig.answers[&refused].error().is_some());
    rig.heal();
    let uploaded = rig.open(chat("id", 2));
    rig.finish(&[uploaded]);
}

#[test]
fn an_upload_does_not_put_off_its_twins_minute_and_can_still_be_cancelled() {
    let mut rig = Rig::new(FenceKind::default(), 8);
    let (upload, twin) = (begin_upload(&mut rig, "id"), rig.open(chat("id", 2)));
    rig.run_until(|rig| rig.answers[&twin].succeeded());
    rig.run_ms(59_000);
    let too_soon = rig.open(chat("id", 3));
    assert_eq!(rig.answers[&too_soon].error(), Some(Code::Conflict));
    rig.run_ms(3000);
    let next = rig.open(chat("id", 3));
    rig.finish(&[next]);

    assert_eq!(rig.answers[&upload].error(), None);
    rig.cancel(&chat("id", 2));
    assert_eq!(rig.answers[&upload].error(), Some(Code::Cancelled));
}

#[test]
fn an_id_is_its_tenants_and_its_bodys_until_it_is_forgotten() {
    with_each_fence(8, |mut rig| {
        let original = open_and_stream(&mut rig, "id");
        let resume_after = rig.answers[&original].cursor.map(|cursor| cursor.id());
        let (tenant, other_body) = (Tenant::named(b"another"), chat("id", 3));
        let key = RequestKey::new(tenant, "id");
        let other_tenant = rig.open(Chat { tenant, key, ..other_body.clone() });
        let while_open = rig.open(other_body.clone());
        rig.finish(&[original, other_tenant]);
        let after_the_end = rig.open(other_body.clone());

        rig.run_ms(62_000);
        let with_the_old_event = rig.open(Chat { resume_after, ..other_body.clone() });
        let once_forgotten = rig.open(other_body);
        rig.finish(&[once_forgotten]);
        for client in [while_open, after_the_end, with_the_old_event] {
            assert_eq!(rig.answers[&client].error(), Some(Code::Conflict));
        }
    });
}

#[test]
fn a_cancel_or_a_deadline_waits_for_no_worker() {
    with_each_fence(4, |mut rig| {
        let (cancelled, _) = open_and_intercept(&mut rig, "cancelled");
        let timeout = Some(Duration::from_millis(50));
        let timed_out = rig.open(Chat { timeout, ..chat("timed out", 2) });
        for role in [Role::Prefill, Role::Decode] {
            rig.hold(Lane::To(role));
            rig.hold(Lane::From(role));
        }
        rig.cancel(&chat("cancelled", 2));
        assert_eq!(rig.answers[&cancelled].error(), Some(Code::Cancelled));
        rig.run_ms(80);
        assert_eq!(rig.answers[&timed_out].error(), Some(Code::Timeout));
        rig.finish(&[]);
    });
}

#[test]
fn a_cancel_that_is_read_together_with_a_retry_ends_its_replay() {
    with_each_fence(8, |mut rig| {
        let original = rig.open(chat("only", 2));
        rig.finish(&[original]);
        let (retry, chat) = (ClientId(100), &chat("only", 2));
        rig.gateway.handle_request(rig.now, retry, chat.clone(), Duration::ZERO);
        rig.gateway.handle_cancel(rig.now, ClientId(101), id_of(chat));
        let last = rig.gateway.poll_updates().filter(|(client, _)| *client == retry).last();
        assert!(matches!(last, Some((_, Update::Failed(it))) if it.code == Code::Cancelled));
    });
}

#[test]
fn a_pool_that_is_all_in_quarantine_says_busy_and_still_recovers() {
    with_each_fence(2, |mut rig| {
        rig.inject(FaultKind::StallCopies, 3000, None);
        let first = rig.open(chat("first", 2));
        rig.run_ms(5);
        rig.close(first);
        let turned_away = rig.open(chat("turned away", 1));
        rig.run_ms(2000);
        assert_eq!(rig.pages().quarantined, 2);
        assert_eq!(rig.answers[&turned_away].error(), Some(Code::Busy));
        rig.heal();
        let next = rig.open(chat("next", 2));
        rig.finish(&[next]);
    });
}

#[test]
fn a_cancel_or_a_deadline_cuts_short_an_answer_that_is_complete_but_unread() {
    with_each_fence(8, |mut rig| {
        let timeout = Some(Duration::from_secs(2));
        let chats = [chat("cancelled", 2), Chat { timeout, ..chat("late", 2) }, chat("slow", 2)];
        let clients = chats.clone().map(|chat| rig.open(chat));
        rig.answers.values_mut().for_each(|answer| answer.is_unread = true);
        rig.run_ms(1000);
        assert!(rig.answers.values().all(Answer::succeeded));

        rig.cancel(&chats[0]);
        let errors = |rig: &Rig| clients.map(|client| rig.answers[&client].error());
        assert_eq!(errors(&rig), [Some(Code::Cancelled), None, None]);
        rig.run_ms(1020);
        assert_eq!(errors(&rig), [Some(Code::Cancelled), Some(Code::Timeout), None]);
    });
}

#[test]
fn so_does_the_end_of_a_drain_which_it_would_hold_up() {
    with_each_fence(8, |mut rig| {
        let client = rig.open(chat("slow", 2));
        rig.answers.values_mut().for_each(|answer| answer.is_unread = true);
        rig.run_ms(1000);
        rig.gateway.drain();
        rig.run_ms(1000);
        assert!(rig.answers[&client].succeeded() && !rig.gateway.has_left());

        rig.gateway.stop(rig.now);
        rig.run_ms(100);
        assert!(rig.gateway.has_left());
        assert_eq!(rig.answers[&client].error(), Some(Code::Unavailable));
    });
}

#[test]
fn a_resume_is_served_though_the_refusal_of_another_body_is_still_on_its_way() {
    let mut rig = Rig::new(FenceKind::default(), 4);
    let original = open_and_stream(&mut rig, "id");
    let resume_after = rig.answers[&original].cursor.map(|cursor| cursor.id());
    rig.close(original);
    rig.gateway.open_at_peer(&chat("id", 3));
    let resumed = rig.open(Chat { resume_after, ..chat("id", 2) });
    rig.finish(&[resumed]);
}

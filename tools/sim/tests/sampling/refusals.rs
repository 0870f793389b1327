//! A retry keeps its answer, though its gateway refuses it without opening its ID.

use super::*;

/// `g1` refuses everything.
fn begin_beside_a_draining_gateway() -> (Fleet, Client) {
    let mut fleet = Fleet::new(&NODES);
    let first = fleet.ask("g0", &chat());
    let first = fleet.hang_up_after(first, 10);
    fleet.gateways.get_mut("g1").unwrap().drain();
    (fleet, first)
}

fn for_three_minutes(fleet: &mut Fleet, mut retry: impl FnMut(&mut Fleet)) {
    for _ in 0..6 {
        retry(fleet);
        fleet.run(30 * SECOND);
    }
}

fn be_refused(fleet: &mut Fleet, chat: &Chat) {
    assert_eq!(fleet.whole("g1", chat).ending, Some(Err(Error::STOPPING)));
}

#[track_caller]
fn assert_goes_on(fleet: &mut Fleet, first: &Client) {
    let answer = fleet.whole("g2", &first.chat).answer();
    assert!(answer.starts_with(&first.tokens), "it has got another text");
}

#[test]
fn retries_that_a_gateway_refuses_by_itself_keep_their_answer() {
    let (mut fleet, first) = begin_beside_a_draining_gateway();
    for_three_minutes(&mut fleet, |it| be_refused(it, &chat()));
    assert_goes_on(&mut fleet, &first);
}

#[test]
fn refusals_of_another_body_keep_no_id() {
    let ((mut fleet, _), other) = (begin_beside_a_draining_gateway(), chat_of("id", TokenId(10)));
    for_three_minutes(&mut fleet, |it| be_refused(it, &other));
    fleet.whole("g2", &other).answer();
}

#[test]
fn every_choice_outlasts_retries_that_are_refused_unparsed() {
    let (mut fleet, first) = begin_beside_a_draining_gateway();
    let second = fleet.ask("g0", &Chat { key: chat().key.of_choice(chat().body, 1), ..chat() });
    let second = fleet.hang_up_after(second, 10);
    // No gateway's state machine hears of those.
    for_three_minutes(&mut fleet, |_| ());
    [first, second].iter().for_each(|it| assert_goes_on(&mut fleet, it));
}

#[test]
fn retries_that_are_refused_with_their_bodies_unread_keep_their_answer() {
    let (mut fleet, first) = begin_beside_a_draining_gateway();
    for_three_minutes(&mut fleet, |it| _ = it.refuse("g2", &chat(), Duration::ZERO));
    assert_goes_on(&mut fleet, &first);
}

#[test]
fn a_congested_table_refuses_new_requests_that_wait_to_be_parsed_and_no_resume() {
    let mut fleet = Fleet::new(&NODES);
    let first = fleet.ask("g0", &chat());
    let first = fleet.hang_up_after(first, 10);
    let flood = |fleet: &mut Fleet, name: &str| {
        let chats = (0..5000).map(|it| chat_of(&format!("{name}{it}"), TokenId(10)));
        chats.fold(None, |_, chat| Some(fleet.ask_early("g1", &chat))).unwrap()
    };
    // Outcomes that come this late shrink the gateway's window.
    fleet.stalled.insert(("g1", TABLE));
    flood(&mut fleet, "late");
    fleet.run(SECOND / 5);
    fleet.stalled.clear();
    fleet.run(STEP);
    let new = flood(&mut fleet, "new");
    let resume = Chat { resume_after: first.cursor.map(|it| it.id()), ..chat() };
    let resume = fleet.ask_early("g1", &resume);
    fleet.run(STEP);
    fleet.read(new, 0).assert_failed_with("table is busy");
    assert_eq!(fleet.read(resume, 0).ending, None);
}

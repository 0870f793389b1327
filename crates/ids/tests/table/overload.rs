//! A table that is asked for more than it can commit.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_ids::{Error, Event, Opening};
use baton_protocol::table::{Reply, StreamId};

use crate::fleet::{Fleet, State};
use crate::{BODY, id, ms, with};

#[test]
fn at_ten_times_what_it_can_commit_most_of_its_commits_are_still_in_time() {
    let mut fleet = Fleet::new(3);
    (2..10).for_each(|seat| fleet.start(seat));
    fleet.settle();
    // So it can open and close five IDs in a millisecond, and is asked for fifty.
    fleet.command_time = Duration::from_micros(100);
    let (mut opened, mut asked_at) = (0, BTreeMap::new());
    for millisecond in 0..4000 {
        for gateway in 0..10 {
            let now = fleet.now;
            for request in 0..5 {
                let id = id(&format!("{millisecond} {gateway} {request}"));
                asked_at.insert(id.key, now);
                _ = fleet.client(gateway).open(now, id, with(BODY));
            }
            for event in std::mem::take(&mut fleet.gateways[gateway].events) {
                if let Event::Opened { key, .. } = event {
                    opened += u32::from(millisecond >= 3000 && now <= asked_at[&key] + ms(120));
                    fleet.client(gateway).close(now, key);
                }
            }
        }
        fleet.pass(ms(1));
    }
    assert!(opened > 4000, "{opened} of 5000 in the last second");
}

#[test]
fn tokens_merge_while_it_is_asked_for_more_appends_than_it_can_commit() {
    let mut fleet = Fleet::new(3);
    let runs = [0, 1].map(|gateway| {
        let mut serve = |it| fleet.serve(gateway, id(&format!("{gateway} {it}"))).unwrap();
        (0..800).map(&mut serve).last().unwrap()
    });
    // Each gateway would send a command in 16 ms.
    fleet.command_time = ms(20);
    for token in 0..500 {
        (0..2).for_each(|gateway| fleet.append(gateway, runs[gateway], token));
        fleet.pass(ms(10));
    }
    let committed = fleet.table().tokens(id("0 799").key).len();
    assert!(committed > 450, "{committed} of 501");
}

#[test]
fn a_resume_is_never_busy_though_its_gateway_has_too_many_commands_waiting() {
    let mut fleet = Fleet::new(3);
    let (now, client) = (fleet.now, fleet.client(0));
    (0..1 << 16).for_each(|_| client.note_delivered(now, id("a").key, StreamId(0), 1));
    assert_eq!(client.open(now, id("new"), with(BODY)), Err(Error::TableBusy));
    let resume = Opening { is_resume: true, ..with(BODY) };
    assert_eq!(client.open(now, id("begun"), resume), Ok(()));
}

#[test]
fn commands_that_are_sent_again_and_again_enter_the_log_once() {
    for state in [State::Linked, State::Deaf] {
        let mut fleet = Fleet::new(3);
        (fleet.gateways[0].state, fleet.busy_until) = (state, ms(400));
        let before = fleet.commands_committed;
        for request in 0..100 {
            fleet.client(0).open(ms(0), id(&request.to_string()), with(BODY)).unwrap();
        }
        fleet.pass(ms(900));
        // A gateway that hears nothing gives each up, and closes it.
        let commands = if state == State::Deaf { 200 } else { 100 };
        assert_eq!(fleet.commands_committed - before, commands, "{state:?}");
    }
}

#[test]
fn a_cancel_that_the_table_has_carried_out_is_not_passed_on_to_every_gateway() {
    let mut fleet = Fleet::new(3);
    fleet.tamper.1 = |reply| assert!(!matches!(reply, Reply::Cancelled(..)));
    fleet.gateways[0].state = State::Deaf;
    fleet.client(0).cancel(ms(0), baton_ids::CancelId(1), id("a"));
    fleet.pass(ms(50));
    fleet.gateways[0].state = State::Linked;
    assert!(matches!(fleet.events_after(0, ms(1))[..], [Event::CancelDone { result: Ok(()), .. }]));
}

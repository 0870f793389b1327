//! Who is served while the table is behind.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_ids::{CancelId, Client, Event, Opening, Service, Settings};
use baton_protocol::table::{Batch, Command, Id, Proposal};

use crate::client::LEADING;
use crate::fleet::Fleet;
use crate::log::{cancel, first, open};
use crate::{BODY, LEASE, OTHER_TENANT, id, lease, ms, with};

/// A gateway asks the table about an ID, under a number that is never used again.
type Ask = fn(&mut Client, Duration, Id, u64);

const OPEN: Ask = |client, now, id, _| _ = client.open(now, id, with(BODY));
const RESUME: Ask =
    |client, now, id, _| _ = client.open(now, id, Opening { is_resume: true, ..with(BODY) });
const CANCEL: Ask = |client, now, id, number| client.cancel(now, CancelId(number), id);

const GATEWAYS: usize = 20;

/// One tenant asks for twice what the table can commit. Returns how many of 100 other questions fail,
/// or take over 120 ms to open.
fn failures_beside(flood: Ask, ask: Ask, id_of: fn(&str) -> Id) -> usize {
    let mut fleet = Fleet::new(1);
    (2..GATEWAYS).for_each(|seat| fleet.start(seat));
    fleet.settle();
    fleet.command_time = Duration::from_micros(10);
    let (mut keys, mut cancels, mut number, mut served) = (BTreeMap::new(), BTreeSet::new(), 0, 0);
    for millisecond in 0..3200 {
        for gateway in 0..GATEWAYS {
            let now = fleet.now;
            for _ in 0..10 {
                number += 1;
                flood(fleet.client(gateway), now, id(&number.to_string()), number);
            }
            if (1000..3000).contains(&millisecond) && millisecond % (20 * GATEWAYS) == 20 * gateway
            {
                number += 1;
                let id = id_of(&number.to_string());
                _ = (keys.insert(id.key, now), cancels.insert(number));
                ask(fleet.client(gateway), now, id, number);
            }
            for event in std::mem::take(&mut fleet.gateways[gateway].events) {
                match event {
                    Event::Opened { key, .. } => {
                        served +=
                            usize::from(keys.get(&key).is_some_and(|&at| now <= at + ms(120)));
                        fleet.client(gateway).close(now, key);
                    }
                    Event::CancelDone { id, result, .. } => {
                        served += usize::from(result.is_ok() && cancels.contains(&id.0));
                        fleet.client(gateway).answered(now, id, false);
                    }
                    _ => {}
                }
            }
        }
        fleet.pass(ms(1));
    }
    100 - served
}

fn of_another_tenant(text: &str) -> Id {
    Id::new(OTHER_TENANT, text)
}

#[test]
fn cancels_overtake_a_flood_of_new_requests() {
    assert_eq!(failures_beside(OPEN, CANCEL, id), 0);
}

#[test]
fn resumes_overtake_a_flood_of_new_requests() {
    assert_eq!(failures_beside(OPEN, RESUME, id), 0);
}

#[test]
fn one_tenants_flood_of_requests_refuses_none_of_anothers() {
    assert_eq!(failures_beside(OPEN, OPEN, of_another_tenant), 0);
}

#[test]
fn one_tenants_flood_of_cancels_fails_none_of_anothers_requests_or_cancels() {
    assert_eq!([OPEN, CANCEL].map(|it| failures_beside(CANCEL, it, of_another_tenant)), [0, 0]);
}

#[test]
fn a_leader_takes_cancels_then_appends_then_opens_and_each_gateways_commands_in_order() {
    let (mut service, a) = (Service::new(Settings::with_lease(LEASE)), id("a"));
    service.set_standing(ms(0), Some(LEADING));
    let append = Command::from(first(a, 0, &[7]));
    let arrivals = [
        (1, 0, open(a, BODY)),
        (2, 0, open(a, BODY)),
        (3, 0, append.clone()),
        (2, 1, append),
        (4, 0, cancel(a)),
    ];
    for (gateway, first, command) in arrivals {
        let (lease, commands) = (lease(gateway), vec![command]);
        let batch = Batch { lease, acknowledged: 0, first, commands, sent_at: None };
        service.handle_forwarded(Proposal::Batch(batch));
    }
    let taken = service.propose(ms(0)).unwrap().proposals.into_iter().map(|it| match it {
        Proposal::Batch(batch) => (batch.lease.get(), batch.first),
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(taken), [(4, 0), (2, 0), (3, 0), (2, 1), (1, 0)]);
}

#[test]
fn a_table_that_is_only_slow_is_not_taken_to_be_far_away() {
    let mut fleet = Fleet::new(3);
    for request in 0..10 {
        let now = fleet.now;
        fleet.busy_until = now + ms(150);
        fleet.client(0).open(now, id(&request.to_string()), with(BODY)).unwrap();
        fleet.client(0).close(now, id(&request.to_string()).key);
        fleet.pass(ms(150));
        assert!(!fleet.client(0).is_far());
    }
}

/// The table could commit them all at once.
fn assert_burst_is_confirmed(round_trip: Duration) {
    let mut fleet = Fleet::new(3);
    (0..3000).for_each(|it| CANCEL(fleet.client(0), ms(0), id(&it.to_string()), it));
    for _ in 0..5 {
        fleet.gateways[0].state = crate::fleet::State::Deaf;
        fleet.pass(round_trip);
        let now = fleet.now;
        fleet.gateways[0].hear(now);
    }
    let has_failed = |it: &Event| matches!(it, Event::CancelDone { result: Err(_), .. });
    assert!(!fleet.events_after(0, ms(0)).iter().any(has_failed), "a cancel failed");
}

#[test]
fn one_tenants_burst_of_cancels_is_confirmed_by_a_table_that_has_room() {
    assert_burst_is_confirmed(ms(25));
}

/// How long the cancel of another gateway's stream takes, with such round trips to the leader, and commits.
fn time_of_a_cancel(round_trip: Duration, commit: Duration) -> Duration {
    let mut fleet = Fleet::new(3);
    fleet.serve(0, id("a"));
    fleet.sync_time = commit;
    fleet.gateways.iter_mut().for_each(|it| it.delays = (round_trip / 2, round_trip / 2));
    fleet.pass(ms(1000));
    let now = fleet.now;
    CANCEL(fleet.client(1), now, id("a"), 0);
    match fleet.events_after(1, ms(200))[..] {
        [Event::CancelDone { result: Ok(()), took, .. }] => took,
        ref other => panic!("{other:?} with {round_trip:?} and {commit:?}"),
    }
}

#[test]
fn a_cancel_takes_one_commit_after_its_holder_has_heard_of_it() {
    for (round_trip, commit) in [(0, 75), (2, 50), (10, 10), (30, 30), (30, 40), (38, 38)] {
        let took = time_of_a_cancel(ms(round_trip), ms(commit));
        assert!(
            took <= ms(2 * round_trip + commit + 21),
            "{took:?} with {round_trip} and {commit}"
        );
    }
}

#[test]
fn a_silent_holder_is_given_up_sooner_beside_a_quick_table() {
    let mut fleet = Fleet::new(3);
    fleet.serve(0, id("a"));
    fleet.gateways[0].state = crate::fleet::State::CutOff;
    let now = fleet.now;
    CANCEL(fleet.client(1), now, id("a"), 0);
    let has_failed = |it: &Event| matches!(it, Event::CancelDone { result: Err(_), .. });
    let failed = [105, 10].map(|it| fleet.events_after(1, ms(it)).iter().any(has_failed));
    assert_eq!(failed, [false, true]);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "GatewaySilent")]
    fn a_cancel_is_confirmed_by_any_leader_that_does_not_resign() {
        time_of_a_cancel(ms(46), ms(46));
    }

    #[test]
    #[should_panic(expected = "a cancel failed")]
    fn a_burst_of_cancels_is_confirmed_by_a_table_that_is_far_away() {
        assert_burst_is_confirmed(ms(45));
    }
}

//! What a gateway's client does while leaders, links and tables come and go.

use std::time::Duration;

use baton_ids::{CancelId, Entry, Error, Event, LeaseLoss, LookupId, Service, Settings, Table};
use baton_protocol::TokenId;
use baton_protocol::table::{Leader, Order, Outcome, Reply, Shard, Standing, TableId};

use crate::fleet::{Fleet, State, revoked};
use crate::{BODY, LEASE, OTHER_BODY, id, lease, ms, new_with, seconds, with};

pub const LEADING: Standing =
    Standing { table: TableId(1), term: 1, leader: Leader::Me, shard: Shard::ONLY, rollbacks: 0 };

#[test]
fn a_cancel_at_one_gateway_ends_the_stream_at_another_and_bars_its_id() {
    let (mut fleet, a) = (Fleet::new(3), id("a"));
    fleet.serve(0, a);
    assert_eq!(fleet.cancel(1, a), Ok(()));
    assert_eq!(fleet.events_after(0, ms(0)), revoked(a, Error::Cancelled));
    fleet.start(2);
    fleet.pass(seconds(59));
    assert_eq!(fleet.open(2, a, BODY), Err(Error::Cancelled));
    fleet.pass(seconds(3));
    assert_eq!(fleet.open(1, a, OTHER_BODY), Ok(0));
}

#[test]
fn with_no_leader_a_cancel_still_ends_the_stream_and_is_recorded_later() {
    for is_unlogged in [false, true] {
        let mut fleet = Fleet::new(3);
        let a = if is_unlogged { fleet.unlogged(0, 1) } else { id("a") };
        if is_unlogged {
            fleet.elect(None);
        }
        fleet.serve(0, a);
        fleet.elect(None);
        fleet.pass(seconds(5));
        let now = fleet.now;
        fleet.client(1).cancel(now, CancelId(1), a);
        assert_eq!(fleet.events_after(0, ms(20)), revoked(a, Error::Cancelled));
        let failed =
            Event::CancelDone { id: CancelId(1), result: Err(Error::TableSilent), took: ms(100) };
        assert_eq!(fleet.events_after(1, ms(130)), [failed]);
        fleet.elect(Some(1));
        fleet.pass(ms(10));
        assert!(fleet.table().is_cancelled(a.key));
    }
}

#[test]
fn a_change_of_leader_costs_an_open_only_its_wait() {
    let (mut fleet, a) = (Fleet::new(3), id("a"));
    fleet.elect(None);
    fleet.client(0).open(ms(0), a, with(BODY)).unwrap();
    assert_eq!(fleet.events_after(0, ms(110)), []);
    fleet.elect(Some(2));
    assert!(matches!(fleet.events_after(0, ms(0))[..], [Event::Opened { .. }]));
}

#[test]
fn a_gateway_that_cannot_reach_the_leader_is_served_through_a_follower() {
    let mut fleet = Fleet::new(3);
    fleet.gateways[0].is_cut_from = Some(0);
    fleet.pass(ms(600));
    fleet.serve(0, id("a"));
    assert_eq!(fleet.cancel(1, id("a")), Ok(()));
}

#[test]
fn a_holder_that_missed_a_cancel_hears_of_it_when_it_is_back() {
    let (mut fleet, a) = (Fleet::new(1), id("a"));
    fleet.serve(0, a);
    fleet.gateways[0].is_cut_from = Some(0);
    assert_eq!(fleet.cancel(1, a), Err(Error::GatewaySilent));
    fleet.pass(seconds(70));
    fleet.gateways[0].is_cut_from = None;
    assert_eq!(fleet.events_after(0, seconds(5)), revoked(a, Error::Cancelled));
}

#[test]
fn an_upload_outlasts_a_request_with_its_id_and_is_found_by_a_cancel() {
    let (mut fleet, a) = (Fleet::new(1), id("a"));
    fleet.client(0).open(ms(0), a, with(None)).unwrap();
    assert_eq!(fleet.open(0, a, BODY), Ok(0));
    let now = fleet.now;
    fleet.client(0).drop_body(now, a.key);
    fleet.settle();
    assert_eq!(fleet.open(1, a, OTHER_BODY), Ok(0));
    assert_eq!(fleet.open(0, a, BODY), Err(Error::Conflict));
    assert_eq!(fleet.cancel(1, a), Ok(()));
    assert_eq!(fleet.events_after(0, ms(0)), revoked(a, Error::Cancelled));
}

#[test]
fn a_retry_that_is_turned_away_renews_its_id_and_another_body_does_not() {
    let (mut fleet, a) = (Fleet::new(1), id("a"));
    fleet.serve(0, a);
    fleet.close(0, a);
    fleet.pass(seconds(50));
    assert_eq!(fleet.open(0, a, BODY), Ok(1));
    fleet.close(0, a);
    fleet.pass(seconds(58));
    assert_eq!(fleet.open(1, a, OTHER_BODY), Err(Error::Conflict));
    fleet.close(1, a);
    fleet.pass(seconds(4));
    assert_eq!(fleet.open(1, a, OTHER_BODY), Ok(0));
}

#[test]
fn no_event_of_a_closed_hold_reaches_the_next() {
    let mut fleet = Fleet::new(1);
    let a = fleet.unlogged(0, 1);
    fleet.client(0).open(ms(0), a, new_with(BODY)).unwrap();
    fleet.close(0, a);
    fleet.client(0).open(ms(0), a, new_with(None)).unwrap();
    assert_eq!(fleet.events_after(0, ms(200)), []);
}

#[test]
fn a_lookup_finds_a_cancel_from_another_gateway_and_never_waits_long() {
    let (mut fleet, a) = (Fleet::new(1), id("a"));
    fleet.cancel(1, a).unwrap();
    for (state, key, is_cancelled) in [
        (State::Linked, a.key, true),
        (State::Linked, id("b").key, false),
        (State::CutOff, a.key, false),
    ] {
        let now = fleet.now;
        fleet.gateways[0].state = state;
        fleet.client(0).look_up(now, LookupId(1), &[key], ms(100));
        assert_eq!(
            fleet.events_after(0, ms(40)),
            [Event::LookupDone {
                id: LookupId(1),
                cancelled: Vec::from_iter(is_cancelled.then_some(0)),
                begun: None
            }]
        );
    }
}

#[test]
fn lookups_that_share_a_call_each_learn_their_own_cancelled_ids() {
    let (mut fleet, [ours, theirs, live]) = (Fleet::new(1), ["ours", "theirs", "live"].map(id));
    fleet.cancel(0, ours).unwrap();
    fleet.cancel(1, theirs).unwrap();
    for (state, first, second) in
        [(State::Linked, vec![0, 2], vec![1]), (State::CutOff, vec![2], vec![])]
    {
        let now = fleet.now;
        fleet.events_after(0, ms(0));
        fleet.gateways[0].state = state;
        fleet.client(0).look_up(now, LookupId(1), &[theirs.key, live.key, ours.key], ms(100));
        fleet.client(0).look_up(now, LookupId(2), &[live.key, theirs.key], ms(100));
        let done = |id, cancelled| Event::LookupDone { id: LookupId(id), cancelled, begun: None };
        assert_eq!(fleet.events_after(0, ms(40)), [done(1, first), done(2, second)]);
    }
}

#[test]
fn a_cut_off_gateway_stops_before_the_table_forgets_it() {
    let (mut fleet, a) = (Fleet::new(1), id("a"));
    fleet.serve(0, a);
    fleet.gateways[0].state = State::CutOff;
    assert_eq!(fleet.events_after(0, seconds(89)), []);
    assert_eq!(fleet.events_after(0, seconds(1)), [Event::LeaseLost(LeaseLoss::RanOut)]);
    assert_eq!(fleet.client(0).write_until(), Some(seconds(95)));
    fleet.pass(seconds(9));
    assert_eq!(fleet.cancel(1, a), Err(Error::GatewaySilent));
    fleet.pass(seconds(1));
    assert_eq!(fleet.cancel(1, a), Ok(()));
}

#[test]
fn a_renewal_that_is_read_after_a_pause_revives_no_lease() {
    let mut fleet = Fleet::new(1);
    fleet.pass(ms(900));
    fleet.gateways[0].state = State::Deaf;
    fleet.pass(ms(200));
    fleet.gateways[0].state = State::Paused;
    fleet.pass(ms(89_400));
    fleet.gateways[0].state = State::Linked;
    assert_eq!(fleet.events_after(0, ms(0)), [Event::LeaseLost(LeaseLoss::RanOut)]);
    assert!(!fleet.client(0).is_ready());
}

#[test]
fn a_lease_counts_from_before_its_renewal_was_sent() {
    let mut fleet = Fleet::new(1);
    fleet.gateways[0].state = State::Deaf;
    fleet.pass(seconds(50));
    fleet.gateways[0].hear(fleet.now);
    assert_eq!(fleet.client(0).write_until(), Some(seconds(1 + 95)));
}

#[test]
fn a_leader_that_was_paused_adds_little_to_table_time() {
    let mut service = Service::new(Settings::with_lease(LEASE));
    service.set_standing(seconds(7), Some(LEADING));
    let elapsed = [7049, 7060, 900_000, 900_001].map(|at| Some(service.propose(ms(at))?.elapsed));
    assert_eq!(elapsed, [None, Some(ms(60)), Some(ms(100)), None]);
}

#[test]
fn a_restart_in_place_ends_the_last_lease_at_once() {
    let (mut fleet, a) = (Fleet::new(1), id("a"));
    fleet.serve(0, a);
    fleet.start(0);
    assert_eq!(fleet.cancel(1, a), Ok(()));
}

#[test]
fn a_gateway_that_is_retired_while_it_runs_stops() {
    let mut fleet = Fleet::new(1);
    fleet.order(Order::Retire { lease: lease(1), renewed_at: Duration::ZERO });
    assert_eq!(fleet.events_after(0, ms(0)), [Event::LeaseLost(LeaseLoss::Ended)]);
}

#[test]
fn a_gateway_tells_the_table_all_before_it_releases_its_lease() {
    let mut fleet = Fleet::new(1);
    let (served, refused) = (id("served"), id("refused"));
    fleet.serve(0, served);
    fleet.open(0, refused, OTHER_BODY).unwrap();
    fleet.elect(None);
    fleet.pass(seconds(3));
    let now = fleet.now;
    fleet.client(0).release(now);
    assert_eq!(fleet.cancel(0, id("a")), Err(Error::Stopping));
    assert!(!fleet.client(0).has_released());
    fleet.elect(Some(0));
    assert_eq!(fleet.events_after(0, ms(10)), []);
    assert!(fleet.client(0).has_released());
    assert_eq!(fleet.table().status().leases.len(), 1);
    assert_eq!(fleet.open(1, served, OTHER_BODY), Err(Error::Conflict));
    assert_eq!(fleet.open(1, refused, BODY), Ok(0));
}

#[test]
fn a_gateway_that_meets_another_table_stops_and_its_successor_is_restricted() {
    let mut fleet = Fleet::new(3);
    fleet.serve(0, id("a"));
    fleet.lose_table();
    assert_eq!(fleet.events_after(0, ms(400)), [Event::LeaseLost(LeaseLoss::OtherTable)]);
    assert_eq!(fleet.open(0, id("b"), BODY), Err(Error::Stopping));
    assert_eq!(fleet.table().status().leases, []);

    fleet.start(0);
    assert_eq!(fleet.open(0, id("a"), BODY), Err(Error::TableRefusesIds));
    assert_eq!(fleet.cancel(0, id("c")), Err(Error::TableConfirmsNoCancel));
    assert_eq!(fleet.open_with(0, id("made up"), new_with(BODY)), Ok(0));
    let now = fleet.now;
    assert_eq!(fleet.client(0).refusal(now), Some(Error::TableRefusesIds));
    fleet.order(Order::Confirm { none_lost: true });
    fleet.pass(ms(300));
    assert_eq!(fleet.client(0).refusal(now + ms(300)), None);
}

#[test]
fn a_replica_that_is_back_with_an_earlier_tables_disk_changes_nothing() {
    let (mut fleet, table) = (Fleet::new(3), LEADING.table);
    let run = fleet.serve(0, id("a")).unwrap();
    fleet.gateways[0].state = State::CutOff;
    let (now, outcomes) = (fleet.now, vec![Outcome::Done; 9]);
    fleet.client(0).append(run, &[TokenId(8)], &[], None, 1);
    fleet.settle();
    for reply in [
        Reply::Standing(Some(Standing { leader: Leader::Unknown, ..LEADING })),
        Reply::Acquired(table),
        Reply::Applied { table, first: 0, outcomes, commit_time: ms(0) },
        Reply::Revoked { table, key: id("a").key, commands: 9 },
        Reply::LeaseEnded(table),
    ] {
        fleet.client(0).handle_reply(now, 2, reply);
    }
    fleet.gateways[0].state = State::Linked;
    assert_eq!(fleet.events_after(0, seconds(1)), [Event::Committed { slot: 0, run, length: 2 }]);
}

#[test]
fn a_leader_that_has_not_heard_from_every_replica_does_not_raise_the_rules() {
    let settings = Settings::with_lease(LEASE);
    let later = Settings { rules: settings.rules + 1, ..settings };
    let mut service = Service::new(later);
    let entry = Entry { elapsed: ms(0), settings, proposals: Vec::new() };
    let mut table = Table::new(LEADING.table);
    service.apply(&mut table, entry).unwrap();
    service.set_standing(ms(0), Some(LEADING));
    service.set_rules(later.rules, false, &table);
    assert_eq!(service.propose(seconds(1)).unwrap().settings, settings);
    service.set_rules(later.rules, true, &table);
    assert_eq!(service.propose(seconds(2)).unwrap().settings, later);
}

#[test]
fn a_leader_that_starts_from_a_snapshot_keeps_the_rules_of_that() {
    let (fleet, settings) = (Fleet::new(3), Settings::with_lease(LEASE));
    let mut service = Service::new(settings);
    service.set_standing(ms(0), Some(LEADING));
    service.set_rules(settings.rules, false, fleet.table());
    assert_eq!(service.propose(seconds(1)).unwrap().settings, settings);
}

/// It has just been upgraded, and a replica that is down may not have been.
#[test]
fn nor_does_one_that_has_yet_to_apply_an_entry() {
    let settings = Settings::with_lease(LEASE);
    let mut service = Service::new(settings);
    service.set_disk_room(u64::MAX);
    service.set_standing(ms(0), Some(LEADING));
    service.set_rules(settings.rules, false, &Table::new(LEADING.table));
    assert_eq!(service.propose(seconds(1)).unwrap().settings, Settings { rules: 1, ..settings });
}

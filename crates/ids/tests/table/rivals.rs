//! A gateway hears that another has another table.

use baton_ids::{Action, Error, Event};
use baton_protocol::table::{Call, Leader, Order, Reply, Sighting, Standing, TableId};

use crate::fleet::{Fleet, State};
use crate::{BODY, id, lease, ms, seconds};

#[test]
fn a_gateway_that_still_has_a_lost_table_is_no_rival() {
    let mut fleet = Fleet::new(3);
    fleet.pass(seconds(3));
    fleet.gateways[1].state = State::Paused;
    fleet.lose_table();
    fleet.order(Order::Confirm { none_lost: true });
    fleet.pass(seconds(3));
    let now = fleet.now;
    let sighting = fleet.client(1).sighting(now).unwrap();
    fleet.client(0).handle_sighting(now, lease(2), sighting);
    fleet.serve(0, id("a"));
}

#[test]
fn ids_are_refused_until_a_minute_after_a_rival_tables_last_gateway() {
    let mut fleet = Fleet::new(3);
    // Its replicas are stopped after the first sighting.
    for renewed_ago in [ms(500), seconds(50), seconds(100)] {
        fleet.pass(seconds(50));
        let now = fleet.now;
        fleet.client(0).handle_sighting(now, lease(9), Sighting { table: TableId(9), renewed_ago });
    }
    for (time, refusal) in [(60, Some(Error::TwoTables)), (2, None)] {
        fleet.pass(seconds(time));
        let now = fleet.now;
        assert_eq!(fleet.client(0).refusal(now), refusal);
    }
}

/// Gateway 1 serves "a" and cannot reach the new table. Gateway 0 has restarted, and has asked it for 70 s.
fn with_a_stranded_gateway() -> Fleet {
    let mut fleet = Fleet::new(3);
    fleet.serve(1, id("a"));
    fleet.gateways[1].state = State::CutOff;
    fleet.pass(seconds(1));
    fleet.lose_table();
    fleet.start(0);
    for _ in 0..7 {
        fleet.pass(seconds(10));
        let now = fleet.now;
        let sighting = fleet.client(1).sighting(now).unwrap();
        fleet.client(0).handle_sighting(now, lease(2), sighting);
    }
    fleet
}

#[test]
fn ids_are_refused_until_a_minute_after_the_last_gateway_of_the_old_list() {
    let mut fleet = with_a_stranded_gateway();
    fleet.start(1);
    fleet.order(Order::Confirm { none_lost: false });
    fleet.pass(seconds(60));
    let now = fleet.now;
    fleet.client(0).open(now, id("a"), BODY, false).unwrap();
    let refused = Event::Revoked { key: id("a").key, error: Error::TwoTables };
    assert_eq!(fleet.events_after(0, ms(0)), [refused]);
    assert_eq!(fleet.client(0).cancel_refusal(now), None);
    fleet.pass(seconds(2));
    fleet.serve(0, id("a"));
}

#[test]
fn so_they_are_by_gateways_that_have_started_since() {
    let mut fleet = with_a_stranded_gateway();
    fleet.pass(ms(100));
    [1, 0].into_iter().for_each(|it| fleet.start(it));
    fleet.order(Order::Confirm { none_lost: false });
    for (time, refusal) in [(60, Some(Error::TwoTables)), (2, None)] {
        fleet.pass(seconds(time));
        let now = fleet.now;
        assert_eq!([0, 1].map(|it| fleet.client(it).refusal(now)), [refusal; 2]);
    }
}

#[test]
fn ids_are_served_as_soon_as_a_stranded_gateway_has_restored_its_own() {
    let mut fleet = with_a_stranded_gateway();
    fleet.gateways[1].state = State::Linked;
    fleet.pass(seconds(4));
    fleet.serve(0, id("b"));
}

#[test]
fn a_gateway_never_goes_back_to_a_table_that_it_has_left() {
    let mut fleet = Fleet::new(3);
    let standing = Standing { table: fleet.table().id(), term: 9, leader: Leader::Me };
    fleet.lose_table();
    fleet.pass(seconds(1));
    let now = fleet.now;
    fleet.client(0).handle_reply(now, 2, Reply::Standing(Some(standing)));
    let is_to_it =
        |it| matches!(it, Action::Send(_, Call::Propose(table, _)) if table == standing.table);
    assert!(!fleet.client(0).poll_actions(now).any(is_to_it));
}

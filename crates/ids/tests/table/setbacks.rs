//! A table that has gone back, as from backups.

use baton_ids::{Error, Event, LeaseLoss, Service, Settings, Table};
use baton_protocol::TokenId;
use baton_protocol::table::{Batch, Order, Proposal, Restrictions};

use crate::fleet::{Fleet, State};
use crate::{BODY, LEASE, id, lease, ms, new_with, seconds};

impl Fleet {
    /// Starts every replica again on that table.
    fn restore(&mut self, backup: &Table, settings: Settings) {
        (0..3).for_each(|it| *self.replica(it) = (Service::new(settings), backup.clone()));
        self.elect(Some(0));
    }
}

/// Gateway 0 serves `kept` before a backup, and gateway 1 cancels `cancelled` after it. Returns the backup.
fn back_up_and_go_on(fleet: &mut Fleet) -> Table {
    for name in ["kept", "cancelled"] {
        fleet.serve(0, id(name));
        let now = fleet.now;
        fleet.client(0).close(now, id(name).key);
    }
    fleet.pass(ms(100));
    let backup = fleet.table().clone();
    assert_eq!(fleet.cancel(1, id("cancelled")), Ok(()));
    fleet.pass(seconds(2));
    backup
}

#[test]
fn a_table_that_is_shown_an_outcome_that_it_never_gave_takes_a_new_tables_waits() {
    let mut fleet = Fleet::new(3);
    let backup = back_up_and_go_on(&mut fleet);
    fleet.restore(&backup, Settings::with_lease(LEASE));
    assert_eq!(fleet.events_after(1, seconds(2)), [Event::LeaseLost(LeaseLoss::Ended)]);
    assert!(fleet.table().has_gone_back());

    fleet.start(0);
    assert_eq!(fleet.open(0, id("cancelled"), BODY), Err(Error::TableRefusesIds));
    assert_eq!(fleet.cancel(0, id("another")), Err(Error::TableConfirmsNoCancel));
    assert_eq!(fleet.open_with(0, id("made up"), new_with(BODY)), Ok(0));
    fleet.start(1);
    assert_eq!(fleet.open(1, id("made up"), BODY), Ok(0));
    fleet.pass(seconds(61));
    assert_eq!(fleet.open(0, id("kept"), BODY), Ok(1));
    assert!(fleet.table().tokens(id("kept").key).eq([TokenId(7)]));

    fleet.pass(LEASE);
    assert_eq!(fleet.cancel(0, id("another")), Ok(()));
    assert!(fleet.table().has_gone_back());
    fleet.order(Order::Confirm { none_lost: false });
    assert!(!fleet.table().has_gone_back());
}

#[test]
fn so_does_one_that_is_shown_a_lease_that_it_never_gave() {
    let mut fleet = Fleet::new(3);
    let backup = back_up_and_go_on(&mut fleet);
    fleet.start(2);
    fleet.pass(ms(100));
    (0..2).for_each(|it| fleet.gateways[it].state = State::Dead);
    fleet.restore(&backup, Settings::with_lease(LEASE));
    assert_eq!(fleet.events_after(2, seconds(2)), [Event::LeaseLost(LeaseLoss::Ended)]);
    fleet.start(0);
    assert_eq!(fleet.open(0, id("cancelled"), BODY), Err(Error::TableRefusesIds));
}

#[test]
fn a_late_batch_of_a_lease_that_has_been_forgotten_shows_nothing() {
    for delay in [seconds(200), seconds(4_000)] {
        let mut fleet = Fleet::new(3);
        fleet.pass(seconds(2));
        let sent_at = Some(fleet.table().time().time);
        let batch =
            Batch { lease: lease(1), acknowledged: 2, first: 2, commands: Vec::new(), sent_at };
        fleet.gateways[0].state = State::Dead;
        fleet.pass(delay);
        fleet.replica(0).0.handle_forwarded(Proposal::Batch(batch));
        fleet.pass(ms(200));
        assert_eq!(fleet.table().status().restrictions, Restrictions::default());
        assert!(!fleet.table().has_gone_back());
    }
}

#[test]
fn no_replica_takes_the_waits_under_rules_that_lack_them() {
    let mut fleet = Fleet::new(3);
    let backup = back_up_and_go_on(&mut fleet);
    fleet.restore(&backup, Settings { rules: 3, ..Settings::with_lease(LEASE) });
    assert_eq!(fleet.events_after(1, seconds(2)), [Event::LeaseLost(LeaseLoss::Ended)]);
    assert_eq!(fleet.table().status().restrictions, Restrictions::default());
}

/// A copy at 0.2.0 has the waits, but cannot tell which answers are from before them.
#[test]
fn when_the_rules_go_back_no_outcome_depends_on_a_setback() {
    let mut fleet = Fleet::new(3);
    let backup = back_up_and_go_on(&mut fleet);
    fleet.restore(&backup, Settings::with_lease(LEASE));
    fleet.pass(seconds(2));
    fleet.start(0);
    assert_eq!(fleet.open(0, id("kept"), BODY), Err(Error::TableRefusesIds));
    for rules in [3, 4] {
        let table = fleet.table().clone();
        fleet.restore(&table, Settings { rules, ..Settings::with_lease(LEASE) });
        fleet.start(0);
        assert_eq!(fleet.open(0, id("kept"), BODY), Ok(1));
        assert_eq!(fleet.open(0, id("new"), BODY), Err(Error::TableRefusesIds));
    }
}

#[test]
fn a_gateway_that_one_shard_has_stopped_shows_a_later_one_that_it_has_gone_back() {
    let settings = Settings::with_lease(LEASE);
    let mut fleet = Fleet::sharded(2, settings);
    let backups = Vec::from_iter((0..6).map(|it| fleet.replica(it).1.clone()));
    fleet.pass(seconds(3));
    (0..).zip(backups).for_each(|(it, table)| *fleet.replica(it) = (Service::new(settings), table));
    fleet.rejoining = 3..6;
    fleet.elect(Some(0));
    assert_eq!(fleet.events_after(0, seconds(20)), [Event::LeaseLost(LeaseLoss::Ended)]);
    assert!(fleet.client(0).is_witness());
    fleet.rejoining = 0..0;
    assert_eq!(fleet.events_after(0, seconds(2)), []);
    assert!(fleet.replica(3).1.has_gone_back());
    assert!(!fleet.client(0).is_witness());
}

#[test]
fn a_stopped_gateway_waits_only_for_a_silent_shard_and_only_for_its_lease() {
    for (silent, waits) in [(0..0, false), (3..6, true)] {
        let mut fleet = Fleet::sharded(2, Settings::with_lease(LEASE));
        fleet.rejoining = silent;
        let retire = Order::Retire { lease: lease(1), renewed_at: ms(0) };
        fleet.replica(0).0.handle_forwarded(Proposal::Order(0, retire));
        assert_eq!(fleet.events_after(0, ms(200)), [Event::LeaseLost(LeaseLoss::Ended)]);
        assert_eq!(fleet.client(0).is_witness(), waits);
        assert_eq!(fleet.events_after(0, LEASE), []);
        assert!(!fleet.client(0).is_witness() && !fleet.replica(3).1.has_gone_back());
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a cancelled ID was served")]
    fn a_restore_beside_a_replica_of_the_earlier_release_is_noticed() {
        let mut fleet = Fleet::new(3);
        let backup = back_up_and_go_on(&mut fleet);
        fleet.restore(&backup, Settings { rules: 3, ..Settings::with_lease(LEASE) });
        fleet.pass(seconds(2));
        fleet.start(0);
        assert!(fleet.open(0, id("cancelled"), BODY).is_err(), "a cancelled ID was served");
    }

    #[test]
    #[should_panic(expected = "a cancelled ID was served")]
    fn a_restore_that_no_gateway_witnessed_is_noticed() {
        let mut fleet = Fleet::new(3);
        let backup = back_up_and_go_on(&mut fleet);
        (0..2).for_each(|it| fleet.gateways[it].state = State::Dead);
        fleet.restore(&backup, Settings::with_lease(LEASE));
        fleet.start(0);
        assert!(fleet.open(0, id("cancelled"), BODY).is_err(), "a cancelled ID was served");
    }
}

//! An old message harms no later use of its ID, and no cancel is forgotten early for its age.

use baton_ids::{CancelId, Error, Event, LookupId};
use baton_protocol::table::{LeaseStatus, Order};

use crate::fleet::{Fleet, State};
use crate::{BODY, OTHER_BODY, id, ms, seconds, with};

impl Fleet {
    /// Cancels the ID, and answers at once.
    fn cancel_a(&mut self, gateway: usize) -> Result<(), Error> {
        let now = self.now;
        let number = CancelId(now.as_millis() as u64);
        self.client(gateway).cancel_unless_old(now, number, id("a"), None);
        let Some(Event::CancelDone { result, .. }) = self.events_after(gateway, ms(150)).pop()
        else {
            panic!("the cancel had no answer");
        };
        self.client(gateway).answered(now + ms(150), number, false);
        self.settle();
        result
    }

    /// Gateway 1 serves the ID anew, and whatever has been waiting then arrives.
    #[track_caller]
    fn assert_a_new_request_is_unharmed(&mut self) {
        self.gateways[1].events.clear();
        self.serve(1, id("a"));
        (self.gateways[0].state, self.lagging) = (State::Linked, None);
        assert_eq!(self.events_after(1, seconds(3)), []);
        assert!(self.open(0, id("a"), BODY).is_ok());
    }

    #[track_caller]
    fn assert_barred_for(&mut self, seconds_left: u64) {
        self.pass(seconds(seconds_left));
        assert_eq!(self.clone().open(1, id("a"), BODY), Err(Error::Cancelled));
        self.pass(ms(1200));
        assert_eq!(self.open(1, id("a"), BODY), Ok(0));
    }

    /// Gateway 0 has been paused for so long.
    fn waking_after(paused_seconds: u64) -> Self {
        let mut fleet = Self::new(3);
        fleet.gateways[0].state = State::Paused;
        fleet.pass(seconds(paused_seconds));
        fleet.gateways[0].state = State::Linked;
        fleet
    }
}

#[test]
fn a_cancel_that_has_waited_for_a_minute_in_its_gateway_or_on_its_way_ends_nothing() {
    for state in [State::CutOff, State::Delayed] {
        let mut fleet = Fleet::new(3);
        fleet.gateways[0].state = state;
        assert_eq!(fleet.cancel_a(0), Err(Error::TableSilent));
        fleet.pass(seconds(61));
        fleet.assert_a_new_request_is_unharmed();
    }
}

#[test]
fn one_that_has_waited_for_less_has_the_rest_of_its_minute() {
    for state in [State::CutOff, State::Delayed] {
        let mut fleet = Fleet::new(3);
        fleet.gateways[0].state = state;
        assert_eq!(fleet.cancel_a(0), Err(Error::TableSilent));
        fleet.pass(seconds(40));
        fleet.gateways[0].state = State::Linked;
        fleet.assert_barred_for(20);
    }
}

#[test]
fn a_replica_that_catches_up_ends_no_later_request() {
    let mut fleet = Fleet::new(3);
    fleet.serve(1, id("a"));
    fleet.lagging = Some(2);
    fleet.cancel_a(0).unwrap();
    fleet.pass(seconds(62));
    fleet.assert_a_new_request_is_unharmed();
}

/// The table never had its open, so the ID is free though that gateway still has a hold.
#[test]
fn a_gateway_that_hears_of_a_cancel_late_does_not_make_it_anew() {
    let mut fleet = Fleet::new(3);
    let now = fleet.now;
    fleet.client(0).open(now, id("a"), with(None)).unwrap();
    fleet.gateways[0].state = State::Paused;
    fleet.elect(None);
    assert_eq!(fleet.cancel_a(1), Err(Error::TableSilent));
    fleet.elect(Some(0));
    fleet.pass(seconds(62));
    fleet.assert_a_new_request_is_unharmed();
}

#[test]
fn nor_does_one_that_has_yet_to_join_a_table() {
    let mut fleet = Fleet::new(3);
    fleet.start(0);
    fleet.gateways[0].state = State::Deaf;
    fleet.elect(None);
    assert_eq!(fleet.cancel_a(1), Err(Error::TableSilent));
    fleet.elect(Some(0));
    fleet.pass(seconds(62));
    let now = fleet.now;
    fleet.gateways[0].state = State::Paused;
    fleet.client(0).open(now, id("a"), with(None)).unwrap();
    fleet.assert_a_new_request_is_unharmed();
}

#[test]
fn a_cancel_that_is_read_after_a_long_pause_ends_only_a_request_from_before_it() {
    for is_older in [true, false] {
        let mut fleet = Fleet::new(3);
        fleet.gateways[0].state = State::Paused;
        fleet.pass(seconds(if is_older { 0 } else { 65 }));
        fleet.serve(1, id("a"));
        fleet.pass(seconds(if is_older { 65 } else { 0 }));
        fleet.gateways[0].state = State::Linked;
        assert!(fleet.cancel_a(0).is_err());
        assert_eq!(fleet.events_after(1, seconds(1)).len(), usize::from(is_older));
        assert_eq!(fleet.cancel_a(0), Ok(()));
    }
}

#[test]
fn so_does_one_that_a_starved_gateway_reads_long_after_that_pause() {
    for (age_max, is_ended) in [(110, false), (3, true)] {
        let mut fleet = Fleet::waking_after(101);
        fleet.serve(1, id("a"));
        fleet.pass(seconds(2));
        // It is paused again, briefly.
        fleet.pass_by(seconds(1), seconds(1));
        fleet.pass(seconds(2));
        let now = fleet.now;
        fleet.client(0).cancel_unanswered(now, CancelId(1), id("a"), Some(seconds(age_max)));
        assert_eq!(fleet.events_after(1, seconds(1)).len(), usize::from(is_ended));
    }
}

#[test]
fn a_cancel_that_was_given_up_in_a_shorter_pause_has_the_rest_of_its_minute() {
    let mut fleet = Fleet::waking_after(40);
    let now = fleet.now;
    fleet.client(0).cancel_unanswered(now, CancelId(1), id("a"), None);
    fleet.assert_barred_for(20);
}

#[test]
fn nor_is_it_passed_on_by_a_gateway_that_cannot_date_it() {
    let mut fleet = Fleet::new(3);
    fleet.start(0);
    fleet.gateways[0].state = State::Paused;
    fleet.pass(seconds(65));
    fleet.serve(1, id("a"));
    fleet.gateways[0].state = State::Linked;
    assert!(fleet.cancel_a(0).is_err());
    assert_eq!(fleet.events_after(1, seconds(1)), []);
}

#[test]
fn an_ids_minute_counts_from_when_the_table_has_its_close() {
    let mut fleet = Fleet::new(3);
    fleet.serve(0, id("a"));
    let now = fleet.now;
    fleet.gateways[0].state = State::Delayed;
    fleet.client(0).close(now, id("a").key);
    fleet.pass(seconds(40));
    fleet.gateways[0].state = State::Linked;
    fleet.pass(seconds(60));
    assert_eq!(fleet.clone().open(1, id("a"), OTHER_BODY), Err(Error::Conflict));
    fleet.pass(ms(1200));
    assert_eq!(fleet.open(1, id("a"), OTHER_BODY), Ok(0));
}

#[test]
fn a_body_that_is_refused_within_an_ids_minute_and_sent_again_after_it_takes_nothing() {
    let mut fleet = Fleet::new(3);
    fleet.serve(1, id("a"));
    let now = fleet.now;
    fleet.client(1).close(now, id("a").key);
    fleet.pass(seconds(59));
    fleet.gateways[0].state = State::CutOff;
    assert_eq!(fleet.open(0, id("a"), OTHER_BODY), Err(Error::TableSilent));
    fleet.pass(seconds(3));
    fleet.gateways[0].state = State::Linked;
    fleet.pass(seconds(2));
    assert_eq!(fleet.open(1, id("a"), BODY), Ok(1));
}

#[test]
fn time_with_no_leader_does_not_count_towards_a_minute() {
    for next_leader in [0, 1, 2] {
        let mut fleet = Fleet::new(3);
        fleet.pass(seconds(5));
        fleet.cancel_a(0).unwrap();
        fleet.elect(None);
        fleet.pass(seconds(40));
        fleet.elect(Some(next_leader));
        fleet.assert_barred_for(60);
    }
}

#[test]
fn a_lookup_at_a_replica_that_is_behind_finds_no_cancel_that_is_over() {
    let mut fleet = Fleet::new(2);
    fleet.cancel_a(0).unwrap();
    fleet.lagging = Some(1);
    fleet.pass(seconds(62));
    let now = fleet.now;
    fleet.client(1).handle_link_down(now, 0);
    fleet.client(1).look_up(now, LookupId(1), &[id("a").key], ms(0));
    let events = fleet.events_after(1, ms(1));
    assert!(matches!(&events[..], [Event::LookupDone { cancelled, .. }] if cancelled.is_empty()));
}

#[test]
fn nor_does_that_of_a_gateway_which_has_yet_to_learn_the_tables_time() {
    let mut fleet = Fleet::new(3);
    fleet.cancel_a(0).unwrap();
    fleet.lagging = Some(2);
    fleet.pass(seconds(62));
    fleet.elect(None);
    fleet.start(1);
    assert_eq!(fleet.open(1, id("a"), BODY), Err(Error::TableSilent));
}

#[test]
fn an_outage_is_neither_a_gateways_silence_nor_its_renewal() {
    let mut fleet = Fleet::new(3);
    fleet.gateways[0].state = State::Dead;
    let LeaseStatus { lease, renewed_at, .. } = fleet.table().status().leases[0];
    fleet.elect(None);
    fleet.pass(seconds(40));
    fleet.elect(Some(1));
    fleet.pass(seconds(1));
    assert!(fleet.table().status().leases[0].silent_for < seconds(2));
    fleet.order(Order::Retire { lease, renewed_at });
    assert_eq!(fleet.table().status().leases.len(), 1);
}

/// So no rule can free the one ID without forgetting the other.
#[test]
fn the_table_is_the_same_whether_a_silent_gateways_request_has_ended_or_not() {
    for has_begun in [false, true] {
        let [ended, running] = [true, false].map(|ends| {
            let mut fleet = Fleet::new(3);
            match has_begun {
                true => _ = fleet.serve(0, id("a")),
                false => assert_eq!(fleet.open(0, id("a"), BODY), Ok(0)),
            }
            let now = fleet.now;
            fleet.gateways[0].state = State::CutOff;
            if ends {
                fleet.client(0).close(now, id("a").key);
            }
            fleet.pass(seconds(70));
            format!("{:?}", fleet.table())
        });
        assert_eq!(ended, running);
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "Revoked")]
    fn a_cancel_from_a_gateway_that_has_yet_to_hear_from_the_table_ends_nothing_a_minute_later() {
        let mut fleet = Fleet::new(3);
        fleet.start(0);
        fleet.gateways[0].state = State::Delayed;
        let now = fleet.now;
        fleet.client(0).cancel_unless_old(now, CancelId(1), id("a"), None);
        fleet.pass(seconds(62));
        fleet.assert_a_new_request_is_unharmed();
    }

    #[test]
    #[should_panic(expected = "its minute began at the waking")]
    fn a_cancel_that_is_read_late_and_gets_no_200_has_only_the_rest_of_its_minute() {
        let mut fleet = Fleet::waking_after(40);
        fleet.gateways[0].state = State::Deaf;
        assert!(fleet.cancel_a(0).is_err());
        fleet.gateways[0].state = State::Linked;
        fleet.pass(seconds(25));
        assert_eq!(fleet.open(1, id("a"), BODY), Ok(0), "its minute began at the waking");
    }
}

//! A cancel lasts for a minute from its 200, however late that is written.

use baton_ids::{CancelId, Error, Event};
use baton_protocol::table::Command::Cancel;
use baton_protocol::table::Outcome;

use crate::fleet::{Fleet, State};
use crate::log::{Log, open};
use crate::{BODY, LEASE, id, ms, seconds};

/// Gateway 0 has a 200 in hand.
fn confirmed() -> Fleet {
    let mut fleet = Fleet::new(3);
    let now = fleet.now;
    fleet.client(0).cancel(now, CancelId(7), id("a"));
    let events = fleet.events_after(0, ms(150));
    assert!(matches!(events[..], [Event::CancelDone { result: Ok(()), .. }]));
    fleet
}

impl Fleet {
    fn is_barred(&mut self) -> bool {
        self.open(1, id("a"), BODY) == Err(Error::Cancelled)
    }

    fn answer(&mut self, was_late: bool) {
        let now = self.now;
        self.client(0).answered(now, CancelId(7), was_late);
    }

    #[track_caller]
    fn assert_barred_for_a_minute_more(&mut self) {
        self.pass(seconds(60));
        assert!(self.is_barred());
        self.pass(ms(1200));
        assert_eq!(self.open(1, id("a"), BODY), Ok(0));
    }
}

#[test]
fn a_prompt_200_prolongs_nothing() {
    let mut fleet = confirmed();
    fleet.answer(false);
    fleet.assert_barred_for_a_minute_more();
}

#[test]
fn an_id_is_barred_while_its_200_waits_through_a_pause_and_for_a_minute_after() {
    let mut fleet = confirmed();
    fleet.gateways[0].state = State::Paused;
    fleet.pass(seconds(70));
    assert!(fleet.is_barred());
    fleet.gateways[0].state = State::Linked;
    fleet.answer(true);
    fleet.assert_barred_for_a_minute_more();
}

#[test]
fn a_200_that_is_never_reported_lasts_for_a_minute_after_its_gateways_lease() {
    let mut fleet = confirmed();
    fleet.gateways[0].state = State::Dead;
    fleet.pass(LEASE);
    fleet.assert_barred_for_a_minute_more();
}

#[test]
fn a_copy_of_the_table_waits_for_the_same_answers() {
    let mut log = Log::confirmed();
    log.run(1, Cancel { id: id("a"), number: Some(1), late_by: None });
    let mut copy = log.copy();
    copy.pass(seconds(70));
    assert_eq!(copy.run(2, open(id("a"), BODY)), Some(Outcome::Cancelled));
}

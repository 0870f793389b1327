//! Two bodies meet under one ID.

use baton_ids::Error;

use crate::fleet::{Fleet, State};
use crate::{BODY, OTHER_BODY, id, ms, with};

#[test]
fn another_body_is_served_though_it_overtakes_the_close_of_a_refused_request() {
    let (mut fleet, a) = (Fleet::new(3), id("a"));
    assert_eq!(fleet.open(0, a, BODY), Ok(0));
    let now = fleet.now;
    fleet.client(0).close(now, a.key);
    fleet.gateways[0].state = State::Paused;
    fleet.client(1).open(now, a, with(OTHER_BODY)).unwrap();
    assert_eq!(fleet.events_after(1, ms(30)), []);
    fleet.gateways[0].state = State::Linked;
    assert_eq!(fleet.open(1, a, OTHER_BODY), Ok(0));
    assert_eq!(fleet.open(0, a, BODY), Err(Error::Conflict));
}

//! IDs that a gateway makes up while it has no table.

use baton_ids::Error;
use baton_protocol::table::Id;

use crate::fleet::{Fleet, State, revoked};
use crate::{BODY, LEASE, new_with};

fn serving() -> (Fleet, Id) {
    let mut fleet = Fleet::new(3);
    let id = fleet.unlogged(0, 1);
    fleet.gateways[0].state = State::CutOff;
    fleet.serve(0, id);
    (fleet, id)
}

#[test]
fn an_unlogged_id_is_served_once_and_no_table_hears_of_it() {
    let (mut fleet, id) = serving();
    assert_eq!(fleet.client(0).begin_run(id.key, 0, 0), None);
    fleet.gateways[0].state = State::Linked;
    assert_eq!([0, 1].map(|it| fleet.open(it, id, BODY)), [Err(Error::Expired); 2]);
    assert_eq!(fleet.open_with(1, id, new_with(BODY)), Err(Error::Expired));
    fleet.close(0, id);
    assert_eq!(fleet.open(0, id, BODY), Err(Error::Expired));
    assert_eq!(fleet.table().used_bytes(), 0);
}

#[test]
fn its_own_gateway_confirms_its_cancel_with_no_table() {
    let (mut fleet, id) = serving();
    assert_eq!(fleet.cancel(0, id), Ok(()));
    assert!(!fleet.client(0).has_granted_body(id.key));
}

#[test]
fn another_gateway_confirms_it_on_its_makers_word() {
    let (mut fleet, id) = serving();
    let second = Id { key: id.key.of_choice(BODY.unwrap(), 1), ..id };
    fleet.serve(0, second);
    fleet.close(0, id);
    assert_eq!(fleet.cancel(1, id), Err(Error::GatewaySilent));
    assert_eq!(fleet.events_after(0, LEASE / 100), []);
    fleet.gateways[0].state = State::Linked;
    fleet.pass(LEASE / 100);
    assert_eq!(fleet.cancel(1, id), Ok(()));
    assert_eq!(fleet.events_after(0, LEASE / 100), revoked(second, Error::Cancelled));
}

#[test]
fn or_once_its_makers_lease_has_ended() {
    let (mut fleet, id) = serving();
    fleet.gateways[0].state = State::Dead;
    fleet.pass(LEASE / 100 * 99);
    assert_eq!(fleet.cancel(1, id), Err(Error::GatewaySilent));
    fleet.pass(LEASE / 100);
    assert_eq!(fleet.cancel(1, id), Ok(()));
}

mod known_issues {
    use baton_ids::Settings;

    use super::*;

    #[test]
    #[should_panic(expected = "TooManyCancels")]
    fn its_cancel_is_confirmed_though_the_table_has_no_room_for_more() {
        let mut fleet =
            Fleet::sharded(1, Settings { room_bytes: 1 << 16, ..Settings::with_lease(LEASE) });
        let id = fleet.unlogged(0, 1);
        fleet.serve(0, id);
        assert!(
            (0..100).any(|it| fleet.cancel(1, crate::id(&it.to_string())).is_err()),
            "it has room"
        );
        assert_eq!(fleet.cancel(1, id), Ok(()));
    }
}

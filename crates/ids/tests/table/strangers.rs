//! An address of `--ids` leads to a replica of another shard, table or history.

use baton_ids::{Action, Client, Event, LeaseLoss};
use baton_protocol::table::{Call, Reply, Shard, Standing, TableId};

use crate::client::LEADING;
use crate::fleet::Fleet;
use crate::{BODY, id, lease, lessee, ms};

/// What a stranger says, beside a [`Fleet`], and why a majority of them ends a lease.
fn strangers() -> [(Standing, LeaseLoss); 3] {
    let (own, found) = (Standing { table: TableId(0), ..LEADING }, Shard { index: 1, count: 2 });
    [
        (Standing { shard: found, ..own }, LeaseLoss::OtherShard { expected: Shard::ONLY, found }),
        (Standing { table: TableId(9), ..own }, LeaseLoss::OtherTable),
        (Standing { rollbacks: 1, ..own }, LeaseLoss::RolledBack),
    ]
}

#[test]
fn only_a_majority_of_a_shards_addresses_ends_a_lease() {
    for (standing, loss) in strangers() {
        let mut fleet = Fleet::new(5);
        let now = fleet.now;
        for ordinal in [3, 4] {
            fleet.client(0).handle_reply(now, ordinal, Reply::Standing(Some(standing)));
            fleet.client(0).handle_reply(now, ordinal, Reply::LeaseEnded(TableId(0)));
            assert!(fleet.client(0).lacks_replica(ordinal));
        }
        assert_eq!(fleet.client(0).poll_event(), None);
        assert_eq!(fleet.open(0, id("a"), BODY), Ok(0));
        for ordinal in [2, 3, 4] {
            fleet.client(0).handle_reply(now, ordinal, Reply::Standing(Some(standing)));
        }
        assert_eq!(fleet.client(0).poll_event(), Some(Event::LeaseLost(loss)));
    }
}

#[test]
fn strangers_that_come_and_go_do_not_add_up_to_a_majority() {
    for (standing, _) in strangers() {
        let mut fleet = Fleet::new(3);
        let (now, client) = (fleet.now, fleet.client(0));
        for ordinal in 0..3 {
            client.handle_reply(now, ordinal, Reply::Standing(Some(standing)));
            client.handle_link_down(now, ordinal);
        }
        assert_eq!(client.poll_event(), None);
    }
}

#[test]
fn a_gateway_that_starts_asks_no_stranger_for_a_lease_though_that_answers_first() {
    for (standing, _) in strangers() {
        let mut client = Client::new(lease(1), lessee(1), 3, 1);
        let (own, mut asked) = (Standing { table: TableId(0), ..LEADING }, Vec::new());
        for (ordinal, standing) in [standing, own, own].into_iter().enumerate() {
            let now = ms(100 * ordinal as u64);
            client.handle_link_up(now, ordinal);
            client.handle_reply(now, ordinal, Reply::Standing(Some(standing)));
            for action in client.poll_actions(now) {
                if let Action::Send(ordinal, Call::Propose(..)) = action {
                    asked.push(ordinal);
                }
            }
        }
        assert_eq!((asked, client.poll_event()), (vec![1, 2], None));
    }
}

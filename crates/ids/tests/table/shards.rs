//! Several shards behind one client, and one that is as full as the target makes it.

use baton_ids::{Client, Error, Event, LeaseLoss, LookupId, Opening, Settings};
use baton_protocol::table::{Id, Leader, Order, Reply, Shard, Standing, TableId};
use baton_protocol::{Finish, TokenId};

use crate::fleet::{Fleet, revoked};
use crate::{BODY, LEASE, id, lease, lessee, ms, seconds, with};

fn eight() -> Fleet {
    Fleet::sharded(8, Settings::with_lease(LEASE))
}

/// An ID of that shard of eight.
fn id_in(index: u16) -> Id {
    (0..).map(|it| id(&it.to_string())).find(|it| Shard::of(it.key, 8).index == index).unwrap()
}

#[test]
fn eight_shards_each_keep_their_own_answers_and_cancels() {
    let mut fleet = eight();
    let runs = Vec::from_iter((0..8).map(|it| fleet.serve(0, id_in(it)).unwrap()));
    (0..).zip(&runs).for_each(|(token, &run)| fleet.append(0, run, token));
    let committed = runs.iter().map(|&run| Event::Committed { slot: 0, run, length: 2 });
    assert_eq!(fleet.events_after(0, ms(1)), Vec::from_iter(committed));
    for index in 0..8 {
        let (id, table) = (id_in(index), &fleet.replica(3 * usize::from(index) + 2).1);
        assert_eq!(table.status().records, 1);
        assert!(table.tokens(id.key).eq([7, index.into()].map(TokenId)));
        assert_eq!((fleet.open(1, id, BODY), fleet.cancel(1, id)), (Ok(2), Ok(())));
        assert_eq!(fleet.events_after(0, ms(0)), revoked(id, Error::Cancelled));
    }
}

#[test]
fn a_lookup_gathers_the_answers_of_all_shards() {
    let mut fleet = eight();
    [2, 5].into_iter().for_each(|it| fleet.cancel(1, id_in(it)).unwrap());
    let (now, keys) = (fleet.now, [7, 5, 0, 2, 5].map(|it| id_in(it).key));
    fleet.client(0).look_up(now, LookupId(1), &keys, ms(0));
    let done = Event::LookupDone { id: LookupId(1), cancelled: vec![1, 3, 4], begun: None };
    assert_eq!(fleet.events_after(0, ms(0)), [done]);
}

#[test]
fn a_shard_that_is_out_of_reach_refuses_only_its_own_ids_until_the_lease_there_runs_out() {
    let mut fleet = eight();
    fleet.rejoining = 9..12;
    assert_eq!([3, 4].map(|it| fleet.open(0, id_in(it), BODY)), [Err(Error::TableSilent), Ok(0)]);
    assert_eq!(fleet.events_after(0, seconds(89)), []);
    assert_eq!(fleet.client(0).write_until(), Some(seconds(95)));
    assert_eq!(fleet.events_after(0, seconds(100)), [Event::LeaseLost(LeaseLoss::RanOut)]);
    assert_eq!(fleet.open(0, id_in(5), BODY), Err(Error::Stopping));
}

#[test]
fn a_gateway_that_is_retired_everywhere_is_told_once() {
    let mut fleet = eight();
    fleet.order(Order::Retire { lease: lease(1), renewed_at: ms(0) });
    assert_eq!(fleet.events_after(0, ms(1)), [Event::LeaseLost(LeaseLoss::Ended)]);
}

#[test]
fn a_gateway_with_another_list_or_count_of_shards_refuses_the_table() {
    let expected = Shard { index: 1, count: 2 };
    for found in [Shard { index: 0, count: 2 }, Shard { index: 1, count: 3 }] {
        let mut client = Client::new(lease(1), lessee(1), 6, 2);
        let standing =
            Standing { table: TableId(1), term: 1, leader: Leader::Me, shard: found, rollbacks: 0 };
        for ordinal in [4, 5] {
            client.handle_link_up(ms(0), ordinal);
            client.handle_reply(ms(0), ordinal, Reply::Standing(Some(standing)));
        }
        let loss = LeaseLoss::OtherShard { expected, found };
        assert_eq!(client.poll_event(), Some(Event::LeaseLost(loss)));
    }
}

#[test]
fn one_shard_holds_50_000_of_one_tenants_streams_that_have_no_max_tokens() {
    const STREAMS: u32 = 50_000;
    let mut fleet = Fleet::new(1);
    let ids = Vec::from_iter((0..STREAMS).map(|it| id(&it.to_string())));
    for ids in ids.chunks(1000) {
        let (now, opening) = (fleet.now, Opening { tokens_max: 262_144, ..with(BODY) });
        ids.iter().for_each(|&it| fleet.client(0).open(now, it, opening).unwrap());
        fleet.pass(ms(10));
    }
    let events = fleet.events_after(0, ms(10));
    assert_eq!(events.iter().filter(|it| matches!(it, Event::Opened { .. })).count(), ids.len());
    let runs =
        Vec::from_iter(ids.iter().map(|it| fleet.client(0).begin_run(it.key, 0, 0).unwrap()));
    for step in 0..20 {
        let finish = (step == 19).then_some(Finish::Stop);
        for (token, &run) in (step..).zip(&runs) {
            fleet.client(0).append(run, &[TokenId(token)], &[], finish, step);
        }
        let length = step + 1 + u32::from(finish.is_some());
        let committed = runs.iter().map(|&run| Event::Committed { slot: 0, run, length });
        assert!(fleet.events_after(0, ms(30)).into_iter().eq(committed));
    }
    for (first, id) in (0..).zip(ids) {
        assert!(fleet.table().tokens(id.key).eq((first..first + 20).map(TokenId)));
    }
}

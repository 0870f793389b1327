//! Commands to the table, and their outcomes.

use baton_ids::{Entry, Service, Settings, Table, UnknownRules};
use baton_protocol::table::Command::{Release, Renew};
use baton_protocol::table::Outcome::{Cancelled, Conflict, Done, Restricted, Waiting};
use baton_protocol::table::{Command, Id, Open, Order, Outcome, Reply};

use crate::log::{Log, TABLE, WON, cancel, close, first, in_short, next, open, opened, opening};
use crate::{BODY, LEASE, OTHER_BODY, OTHER_TENANT, id, lease, ms, seconds};

#[test]
fn an_id_keeps_its_body_for_a_minute_after_it_was_served_and_no_longer() {
    let a = id("a");
    let rows = [
        (0, 1, open(a, BODY), opened(0)),
        (0, 2, open(a, OTHER_BODY), Waiting),
        (0, 2, open(Id::new(OTHER_TENANT, "a"), OTHER_BODY), opened(0)),
        (0, 2, close(a, false), Done),
        (30, 1, close(a, true), Done),
        (60, 2, open(a, OTHER_BODY), Conflict),
        (0, 2, close(a, true), Done),
        (1, 2, open(a, OTHER_BODY), opened(0)),
    ];
    Log::confirmed().check(rows);
}

#[test]
fn neither_an_upload_nor_a_request_that_was_turned_away_keeps_a_body_out() {
    let a = id("a");
    let rows = [
        (0, 1, open(a, None), Done),
        (0, 2, open(a, BODY), opened(0)),
        (0, 2, close(a, false), Done),
        (0, 1, open(a, OTHER_BODY), opened(0)),
    ];
    Log::confirmed().check(rows);
}

#[test]
fn a_cancel_is_confirmed_only_once_every_holder_has_closed() {
    let (mut log, a) = (Log::confirmed(), id("a"));
    log.check([(0, 1, open(a, BODY), opened(0)), (0, 2, open(a, None), Done)]);
    log.check([(0, 3, cancel(a), Waiting)]);
    let revoked = Reply::Revoked { table: TABLE, key: a.key, commands: 1 };
    assert_eq!(log.told, [1, 2].map(|it| (it, revoked.clone())));
    assert_eq!(log.renew(2).cancelled, [a.key]);
    let rows = [
        (0, 1, close(a, true), Done),
        (0, 3, cancel(a), Waiting),
        (0, 2, close(a, false), Done),
        (0, 3, cancel(a), Done),
        (60, 1, open(a, BODY), Cancelled),
        (1, 1, open(a, OTHER_BODY), opened(0)),
    ];
    log.check(rows);
    assert_eq!(log.renew(2).cancelled, []);
}

#[test]
fn a_silent_gateway_holds_up_only_its_own_ids_and_only_for_its_lease() {
    let (mut log, a) = (Log::confirmed(), id("a"));
    log.check([(0, 1, open(a, BODY), opened(0)), (0, 2, cancel(id("b")), Done)]);
    log.pass(LEASE - ms(1));
    log.renew(2);
    log.check([(0, 2, cancel(a), Waiting), (1, 2, cancel(a), Done)]);
    assert_eq!(log.run(1, Renew(Vec::new(), None)), None);
    assert_eq!(log.told.pop(), Some((1, Reply::LeaseEnded(TABLE))));
}

#[test]
fn the_ids_of_a_gateway_that_died_stay_known_for_a_minute_after_its_lease() {
    let (mut log, a) = (Log::confirmed(), id("a"));
    let rows = [
        (0, 1, open(a, BODY), opened(0)),
        (0, 2, Release(lease(1)), Done),
        (60, 2, open(a, OTHER_BODY), Conflict),
        (1, 2, open(a, OTHER_BODY), opened(0)),
    ];
    log.check(rows);
}

#[test]
fn a_shorter_lease_ends_none_that_was_granted_before() {
    let mut log = Log::confirmed();
    log.settings.lease = seconds(10);
    assert_eq!(log.renew(1).lasts, seconds(10));
    log.check([(99, 1, open(id("a"), BODY), opened(0))]);
}

#[test]
fn a_late_acquire_from_a_dead_process_does_not_end_its_successors_lease() {
    let mut log = Log::confirmed();
    log.acquire(4, 1);
    log.acquire(5, 1);
    assert_eq!(log.renew(4).predecessors, [lease(1), lease(5)]);
    assert_eq!(log.renew(2).predecessors, []);
}

#[test]
fn retiring_spares_a_gateway_that_has_renewed_since_it_was_looked_at() {
    let mut log = Log::confirmed();
    let renewed_at = log.table.status().leases[0].renewed_at;
    log.pass(seconds(5));
    log.renew(1);
    assert!(!log.order(Order::Retire { lease: lease(1), renewed_at }));
    assert!(log.order(Order::Retire { lease: lease(2), renewed_at }));
    let leases = log.table.status().leases.into_iter().map(|it| it.lease);
    assert_eq!(Vec::from_iter(leases), [lease(1), lease(3)]);
}

#[test]
fn a_gateway_that_acknowledges_nothing_cannot_fill_the_table_with_outcomes() {
    let mut log = Log::confirmed();
    let sent = |batch: u64| log.batch(1, 0, batch * 1024, vec![Release(lease(9)); 1024]).is_some();
    assert_eq!((0..20).map(sent).filter(|&it| it).count(), 8);
}

#[test]
fn a_new_table_refuses_ids_for_a_minute_and_confirms_no_cancel_for_a_lease() {
    let (mut log, a, b) = (Log::new(), id("a"), id("b"));
    let rows = [
        (60, 1, open(a, BODY), Restricted),
        (0, 1, cancel(b), Restricted),
        (1, 1, open(a, BODY), opened(0)),
        (0, 1, open(b, BODY), Cancelled),
        (38, 1, cancel(b), Restricted),
    ];
    log.check(rows);
    log.renew(1);
    log.check([(1, 1, cancel(b), Done)]);
}

#[test]
fn confirming_opens_ids_only_if_no_gateway_was_lost() {
    let (mut log, a) = (Log::new(), id("a"));
    log.order(Order::Confirm { none_lost: false });
    log.check([(0, 1, cancel(id("b")), Done), (0, 1, open(a, BODY), Restricted)]);
    log.order(Order::Confirm { none_lost: true });
    log.check([(0, 1, open(a, BODY), opened(0))]);
}

#[test]
fn an_entry_with_a_later_releases_rules_is_not_applied() {
    let settings = Settings { rules: u32::MAX, ..Settings::with_lease(LEASE) };
    let entry = Entry { elapsed: ms(1), settings, proposals: Vec::new() };
    let applied = Service::new(settings).apply(&mut Table::new(TABLE), entry);
    assert_eq!(applied, Err(UnknownRules(u32::MAX)));
}

#[test]
fn commands_are_applied_once_and_in_order_however_often_they_are_sent() {
    let (mut log, a) = (Log::confirmed(), id("a"));
    let commands = [open(a, BODY), first(a, 0, &[7]).into(), open(a, BODY)];
    let outcomes = [opened(0), WON, opened(1)];
    let mut send = |acknowledged, first: u64, end| {
        let (first, outcomes) =
            log.batch(1, acknowledged, first, commands[first as usize..end].to_vec())?;
        Some((first, Vec::from_iter(outcomes.into_iter().map(in_short))))
    };
    assert_eq!(send(0, 1, 3), None);
    assert_eq!(send(0, 0, 2), Some((0, outcomes[..2].to_vec())));
    assert_eq!(send(0, 0, 3), Some((0, outcomes.to_vec())));
    assert_eq!(send(2, 2, 3), Some((2, outcomes[2..].to_vec())));
    assert_eq!(send(0, 0, 3), Some((2, outcomes[2..].to_vec())));
}

#[test]
fn a_new_table_serves_and_resumes_an_id_that_was_made_up_for_it() {
    let a = id("made up");
    Log::new().check([
        (0, 2, open(a, None), Restricted),
        (0, 1, Command::Open(Open { is_new: true, ..opening(a, BODY) }), opened(0)),
        (0, 1, first(a, 0, &[7]).into(), WON),
        (0, 2, open(a, None), Done),
        (0, 2, open(a, BODY), opened(1)),
        (0, 1, next(a, 1, &[8]).into(), WON),
    ]);
}

#[test]
fn a_cancel_bars_every_choice_and_waits_for_each() {
    let (mut log, a) = (Log::confirmed(), id("a"));
    let [second, ninth] = [1, 8].map(|it| Id { key: a.key.of_choice(BODY.unwrap(), it), ..a });
    log.serve(a, None);
    log.serve(second, None);
    log.check([
        (0, 2, open(ninth, BODY), opened(0)),
        (0, 3, cancel(a), Waiting),
        (0, 2, close(ninth, true), Done),
        (0, 3, cancel(a), Done),
        (0, 1, open(second, BODY), Cancelled),
        (61, 1, open(second, BODY), opened(0)),
    ]);
}

#[test]
fn a_slot_holds_one_id_at_a_time() {
    let (a, b) = (id("a"), id("b"));
    let in_the_slot_of_a = Command::Open(Open { id: b, ..opening(a, BODY) });
    Log::confirmed().check([
        (0, 1, open(a, BODY), opened(0)),
        (0, 1, in_the_slot_of_a.clone(), Outcome::Full),
        (0, 1, close(a, true), Done),
        (0, 1, in_the_slot_of_a, opened(0)),
    ]);
}

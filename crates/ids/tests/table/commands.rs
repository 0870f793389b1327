//! Commands to the table, and their outcomes.

use baton_ids::{Entry, Limits, Service, Settings, Table, UnknownRules};
use baton_protocol::BodyDigest;
use baton_protocol::table::Command::{Announce, Cancel, Release, Renew};
use baton_protocol::table::Outcome::{Cancelled, Conflict, Done, Full, Restricted, Waiting};
use baton_protocol::table::{
    Command, FirstStream, Id, MadeUp, Order, Outcome, Owner, Renewal, Reply, Report, Version,
};

use crate::log::{Log, TABLE, close, owner, swap};
use crate::{BODY, LEASE, OTHER_BODY, OTHER_TENANT, TENANT, id, lease, ms, seconds};

const NO_OWNER: Outcome = Outcome::Owner(None);

/// Each row has the seconds that pass before it, a gateway, its command, and the outcome.
#[track_caller]
fn check<const ROWS: usize>(log: &mut Log, rows: [(u64, u64, Command, Outcome); ROWS]) {
    for (row, (wait, gateway, command, outcome)) in rows.into_iter().enumerate() {
        log.pass(seconds(wait));
        assert_eq!(log.run(gateway, command), Some(outcome), "row {row}");
    }
}

fn open(id: Id, body: Option<BodyDigest>) -> Command {
    Command::Open(id, body, None, None)
}

fn owned_by(owner: &Owner) -> Outcome {
    Outcome::Owner(Some(owner.clone()))
}

fn made_up(gateway: u64, number: u64) -> Id {
    id(&MadeUp { lease: lease(gateway), number }.spell(TENANT, 1))
}

fn held(id: Id, body: Option<BodyDigest>, owner: &Owner) -> Report {
    Report {
        id,
        body,
        owner: Some(owner.clone()),
        is_cancelled: false,
        lasts: None,
        is_new: false,
        is_vouched: None,
        needs_heir: None,
    }
}

fn report(report: Report) -> Command {
    Command::Report(Box::new(report))
}

fn renew(log: &mut Log, gateway: u64) -> Renewal {
    match log.run(gateway, Renew(0, None, None, None)) {
        Some(Outcome::Renewed(renewal)) => *renewal,
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_id_keeps_its_body_for_a_minute_after_it_was_served_and_no_longer() {
    let a = id("a");
    let rows = [
        (0, 1, open(a, BODY), NO_OWNER),
        (0, 2, open(a, OTHER_BODY), Waiting),
        (0, 2, open(Id::new(OTHER_TENANT, "a"), OTHER_BODY), NO_OWNER),
        (0, 2, close(a, false), Done),
        (30, 1, close(a, true), Done),
        (60, 2, open(a, OTHER_BODY), Conflict),
        (0, 2, close(a, true), Done),
        (1, 2, open(a, OTHER_BODY), NO_OWNER),
    ];
    check(&mut Log::confirmed(), rows);
}

#[test]
fn neither_an_upload_nor_a_request_that_was_turned_away_keeps_a_body_out() {
    let a = id("a");
    let rows = [
        (0, 1, open(a, None), NO_OWNER),
        (0, 2, open(a, BODY), NO_OWNER),
        (0, 2, close(a, false), Done),
        (0, 1, open(a, OTHER_BODY), NO_OWNER),
    ];
    check(&mut Log::confirmed(), rows);
}

#[test]
fn of_two_swaps_from_one_version_only_the_first_wins() {
    let (a, first, second, late) = (id("a"), owner(1, 1), owner(2, 2), owner(3, 2));
    let rows = [
        (0, 1, swap(a, None, &first), Conflict),
        (0, 1, open(a, BODY), NO_OWNER),
        (0, 2, open(a, BODY), NO_OWNER),
        (0, 1, swap(a, None, &first), Done),
        (0, 2, swap(a, None, &owner(2, 1)), owned_by(&first)),
        (0, 3, open(a, BODY), owned_by(&first)),
        (0, 2, swap(a, Some(&first), &second), Done),
        (0, 3, swap(a, Some(&first), &late), owned_by(&second)),
        (0, 1, Cancel(a, None, None), Waiting),
        (0, 3, swap(a, Some(&second), &late), Cancelled),
    ];
    check(&mut Log::confirmed(), rows);
}

#[test]
fn a_cancel_is_confirmed_only_once_every_holder_has_closed() {
    let (mut log, a) = (Log::confirmed(), id("a"));
    check(&mut log, [(0, 1, open(a, BODY), NO_OWNER), (0, 2, open(a, None), NO_OWNER)]);
    check(&mut log, [(0, 3, Cancel(a, None, None), Waiting)]);
    let made_at = Some(log.table.time());
    assert_eq!(log.told, [1, 2].map(|it| (it, Reply::Cancelled(a, made_at))));
    assert_eq!(renew(&mut log, 2).cancelled, [a.key]);
    let rows = [
        (0, 1, close(a, true), Done),
        (0, 3, Cancel(a, None, None), Waiting),
        (0, 2, close(a, false), Done),
        (0, 3, Cancel(a, None, None), Done),
        (60, 1, open(a, BODY), Cancelled),
        (1, 1, open(a, OTHER_BODY), NO_OWNER),
    ];
    check(&mut log, rows);
    assert_eq!(renew(&mut log, 2).cancelled, []);
}

#[test]
fn a_silent_gateway_holds_up_only_its_own_ids_and_only_for_its_lease() {
    let (mut log, a) = (Log::confirmed(), id("a"));
    check(&mut log, [(0, 1, open(a, BODY), NO_OWNER), (0, 2, Cancel(id("b"), None, None), Done)]);
    log.pass(LEASE - ms(1));
    renew(&mut log, 2);
    check(&mut log, [(0, 2, Cancel(a, None, None), Waiting), (1, 2, Cancel(a, None, None), Done)]);
    assert_eq!(log.run(1, Renew(0, None, None, None)), None);
    assert_eq!(log.told.pop(), Some((1, Reply::LeaseEnded(TABLE))));
}

#[test]
fn the_ids_of_a_gateway_that_died_stay_known_for_a_minute_after_its_lease() {
    let (mut log, a) = (Log::confirmed(), id("a"));
    let rows = [
        (0, 1, open(a, BODY), NO_OWNER),
        (0, 2, Release(lease(1)), Done),
        (60, 2, open(a, OTHER_BODY), Conflict),
        (1, 2, open(a, OTHER_BODY), NO_OWNER),
    ];
    check(&mut log, rows);
}

#[test]
fn a_shorter_lease_ends_none_that_was_granted_before() {
    let mut log = Log::confirmed();
    log.settings.lease = seconds(10);
    assert_eq!(renew(&mut log, 1).lasts, seconds(10));
    check(&mut log, [(99, 1, open(id("a"), BODY), NO_OWNER)]);
}

#[test]
fn a_late_acquire_from_a_dead_process_does_not_end_its_successors_lease() {
    let mut log = Log::confirmed();
    log.acquire(4, 1);
    log.acquire(5, 1);
    assert_eq!(renew(&mut log, 4).predecessors, [lease(1), lease(5)]);
    assert_eq!(renew(&mut log, 2).predecessors, []);
}

#[test]
fn retiring_spares_a_gateway_that_has_renewed_since_it_was_looked_at() {
    let mut log = Log::confirmed();
    let renewed_at = log.table.status().leases[0].renewed_at;
    log.pass(seconds(5));
    renew(&mut log, 1);
    assert!(!log.order(Order::Retire { lease: lease(1), renewed_at }));
    assert!(log.order(Order::Retire { lease: lease(2), renewed_at }));
    let leases = log.table.status().leases.into_iter().map(|it| (it.lease, it.has_restored));
    assert_eq!(Vec::from_iter(leases), [(lease(1), true), (lease(3), false)]);
}

#[test]
fn commands_are_applied_once_and_in_order_however_often_they_are_sent() {
    let (mut log, a, first) = (Log::confirmed(), id("a"), owner(1, 1));
    let commands = [open(a, BODY), swap(a, None, &first), open(a, BODY)];
    let outcomes = [NO_OWNER, Done, owned_by(&first)];
    assert_eq!(log.batch(1, 0, 1, commands[1..].to_vec()), None);
    assert_eq!(log.batch(1, 0, 0, commands[..2].to_vec()), Some((0, outcomes[..2].to_vec())));
    assert_eq!(log.batch(1, 0, 0, commands.to_vec()), Some((0, outcomes.to_vec())));
    assert_eq!(log.batch(1, 2, 2, commands[2..].to_vec()), Some((2, outcomes[2..].to_vec())));
    assert_eq!(log.batch(1, 0, 0, commands.to_vec()), Some((2, outcomes[2..].to_vec())));
}

#[test]
fn a_gateway_that_acknowledges_nothing_cannot_fill_the_table_with_outcomes() {
    let mut log = Log::confirmed();
    let sent = |batch: u64| log.batch(1, 0, batch * 1024, vec![Announce(0); 1024]).is_some();
    assert_eq!((0..20).map(sent).filter(|&it| it).count(), 8);
}

#[test]
fn a_made_up_id_belongs_to_its_maker_until_it_is_announced() {
    let (mut log, a, first) = (Log::confirmed(), made_up(1, 5), owner(1, 1));
    check(&mut log, [(0, 2, open(a, BODY), Waiting)]);
    assert_eq!(log.told, [(1, Reply::Wanted(5))]);
    let rows = [
        (0, 1, report(Report { is_new: true, ..held(a, BODY, &first) }), Done),
        (0, 1, Announce(5), Done),
        (0, 2, open(a, BODY), owned_by(&first)),
        (0, 2, Cancel(made_up(1, 4), None, None), Waiting),
        (0, 2, Cancel(made_up(9, 4), None, None), Done),
    ];
    check(&mut log, rows);
    log.run(1, Renew(5, None, None, None));
    check(
        &mut log,
        [
            (0, 2, Cancel(made_up(1, 4), None, None), Done),
            (0, 2, Cancel(made_up(1, 6), None, None), Waiting),
        ],
    );
}

#[test]
fn the_unannounced_ids_of_a_dead_gateway_are_refused_for_a_minute() {
    let rows = [
        (0, 2, Release(lease(1)), Done),
        (0, 2, Cancel(made_up(1, 0), None, None), Done),
        (60, 2, open(made_up(1, 1), BODY), Waiting),
        (1, 2, open(made_up(1, 1), BODY), NO_OWNER),
    ];
    check(&mut Log::confirmed(), rows);
}

#[test]
fn a_new_table_refuses_ids_for_a_minute_and_confirms_no_cancel_for_a_lease() {
    let (mut log, a, b) = (Log::new(), id("a"), id("b"));
    let rows = [
        (60, 1, open(a, BODY), Restricted),
        (0, 1, Cancel(b, None, None), Restricted),
        (1, 1, open(a, BODY), NO_OWNER),
        (0, 1, open(b, BODY), Cancelled),
        (38, 1, Cancel(b, None, None), Restricted),
    ];
    check(&mut log, rows);
    renew(&mut log, 1);
    check(&mut log, [(1, 1, Cancel(b, None, None), Done)]);
}

#[test]
fn confirming_opens_ids_only_if_no_gateway_was_lost() {
    let (mut log, a) = (Log::new(), id("a"));
    log.order(Order::Confirm { none_lost: false });
    check(&mut log, [(0, 1, Cancel(id("b"), None, None), Done), (0, 1, open(a, BODY), Restricted)]);
    log.order(Order::Confirm { none_lost: true });
    check(&mut log, [(0, 1, open(a, BODY), NO_OWNER)]);
}

/// Gateway 2 took the stream over just before the table was lost, and restores after gateway 1.
#[test]
fn a_new_table_lets_only_a_stream_that_began_in_it_move() {
    let (a, b, first, second) = (id("a"), made_up(1, 0), owner(1, 1), owner(2, 2));
    let rows = [
        (0, 1, report(held(a, BODY, &first)), Done),
        (0, 1, swap(a, Some(&first), &owner(1, 2)), Restricted),
        (0, 2, report(held(a, BODY, &second)), Done),
        (0, 1, open(a, BODY), owned_by(&second)),
        (0, 1, report(Report { is_new: true, ..held(b, BODY, &first) }), Done),
        (0, 1, swap(b, Some(&first), &owner(1, 2)), Done),
    ];
    check(&mut Log::new(), rows);
}

#[test]
fn a_late_restore_loses_to_what_has_happened_in_the_new_table() {
    let (mut log, a, new) = (Log::confirmed(), id("a"), owner(1, 1));
    let rows = [
        (0, 1, open(a, BODY), NO_OWNER),
        (0, 1, swap(a, None, &new), Done),
        (0, 2, report(held(a, BODY, &owner(2, 5))), owned_by(&new)),
        (0, 3, report(held(a, OTHER_BODY, &owner(3, 5))), Conflict),
        (0, 1, close(a, true), Done),
        (0, 2, close(a, true), Done),
        // Its stream runs until it has read that answer.
        (0, 1, Cancel(a, None, None), Waiting),
    ];
    check(&mut log, rows);
}

#[test]
fn a_restored_cancel_lasts_for_what_was_left_of_its_minute() {
    let (id, lasts) = (id("a"), Some(seconds(20)));
    let cancel = Report {
        id,
        body: None,
        owner: None,
        is_cancelled: true,
        lasts,
        is_new: false,
        is_vouched: None,
        needs_heir: None,
    };
    let rows = [
        (0, 1, report(cancel), Cancelled),
        (19, 2, open(id, BODY), Cancelled),
        (1, 2, open(id, BODY), NO_OWNER),
    ];
    check(&mut Log::confirmed(), rows);
}

fn small() -> Log {
    let mut log = Log::confirmed();
    log.settings.limits =
        Limits { tenant_quota: 2, records_soft_max: 3, records_max: 6, cancels_max: 3 };
    log
}

#[test]
fn a_tenant_that_floods_the_table_with_ids_leaves_room_for_another() {
    let other = |text| Id::new(OTHER_TENANT, text);
    let rows = [
        (0, 1, open(id("a"), BODY), NO_OWNER),
        (0, 1, open(id("b"), BODY), NO_OWNER),
        (0, 1, open(id("c"), BODY), NO_OWNER),
        (0, 1, open(id("d"), BODY), Full),
        (0, 2, open(id("c"), BODY), NO_OWNER),
        (0, 1, open(other("a"), BODY), NO_OWNER),
        (0, 1, open(other("b"), BODY), NO_OWNER),
        (0, 1, open(other("c"), BODY), Full),
    ];
    check(&mut small(), rows);
}

#[test]
fn only_cancels_of_unknown_ids_are_limited() {
    let rows = [
        (0, 1, open(id("known"), BODY), NO_OWNER),
        (0, 1, close(id("known"), true), Done),
        (0, 1, Cancel(id("a"), None, None), Done),
        (0, 1, Cancel(id("b"), None, None), Done),
        (0, 1, Cancel(id("c"), None, None), Full),
        (0, 1, Cancel(Id::new(OTHER_TENANT, "a"), None, None), Done),
        (0, 1, Cancel(Id::new(OTHER_TENANT, "b"), None, None), Full),
        (0, 1, Cancel(id("known"), None, None), Done),
        (70, 1, Cancel(id("c"), None, None), Done),
    ];
    check(&mut small(), rows);
}

#[test]
fn cancels_do_not_take_the_table_past_its_size() {
    let mut log = small();
    log.settings.limits.records_max = 1;
    check(
        &mut log,
        [(0, 1, open(id("a"), BODY), NO_OWNER), (0, 1, Cancel(id("b"), None, None), Full)],
    );
}

#[test]
fn a_made_up_id_with_no_room_is_served_and_then_refused_for_its_minute() {
    let (mut log, a, first) = (small(), made_up(1, 0), owner(1, 1));
    log.settings.limits.records_soft_max = 0;
    log.settings.limits.records_max = 0;
    let rows = [
        (0, 1, report(Report { is_new: true, ..held(a, BODY, &first) }), Done),
        (0, 1, Announce(0), Done),
        (0, 1, close(a, true), Done),
    ];
    check(&mut log, rows);
    assert_eq!(log.table.status().records, 0);
    log.settings = Settings::with_lease(LEASE);
    check(&mut log, [(60, 2, open(a, OTHER_BODY), Full), (1, 2, open(a, OTHER_BODY), NO_OWNER)]);
}

#[test]
fn a_large_table_is_copied_in_small_chunks_and_expires_in_small_steps() {
    let mut log = Log::confirmed();
    for number in 0..50_000 {
        let record = held(id(&number.to_string()), BODY, &owner(1, 1));
        log.run(1, report(Report { lasts: Some(seconds(1)), ..record }));
    }
    let chunks = log.chunks();
    assert!(chunks.iter().all(|it| it.len() < 300_000));
    assert_eq!(log.copy().chunks(), chunks);
    let mut records = log.copy().table.status().records;
    assert_eq!(records, 50_000);
    for _ in 0..100 {
        log.pass(ms(100));
        let left = log.table.status().records;
        assert!(records - left < 1000);
        records = left;
    }
    assert_eq!(records, 0);
}

#[test]
fn an_entry_with_a_later_releases_rules_is_not_applied() {
    let settings = Settings { rules: u32::MAX, ..Settings::with_lease(LEASE) };
    let entry = Entry { elapsed: ms(1), settings, proposals: Vec::new(), gap: None };
    let applied = Service::new(settings).apply(Default::default(), &mut Table::new(TABLE), entry);
    assert_eq!(applied, Err(UnknownRules(u32::MAX)));
}

#[test]
fn a_resume_that_names_its_stream_opens_an_unannounced_id_except_under_the_first_rules() {
    let (a, mut log) = (made_up(1, 5), Log::confirmed());
    let version = Version::first_of(lease(1));
    let first = Owner { version, decode_address: "".into(), ..owner(1, 1) };
    let stream = FirstStream { id: first.stream, decode: first.decode, cached_tokens: 0 };
    let resume = Command::Open(a, BODY, Some(stream), None);
    let mut earlier = log.clone();
    earlier.settings.rules = 1;
    check(&mut earlier, [(0, 2, resume.clone(), Waiting), (0, 2, open(a, None), Waiting)]);
    #[rustfmt::skip]
    check(&mut log, [
        (0, 2, open(a, None), NO_OWNER),
        (0, 2, open(a, BODY), Waiting),
        (0, 2, resume.clone(), owned_by(&first)),
        (0, 2, swap(a, Some(&first), &owner(2, 2)), Done),
        (0, 3, resume, owned_by(&owner(2, 2))),
        (0, 3, open(a, BODY), owned_by(&owner(2, 2))),
        (0, 2, close(a, true), Done),
        (0, 3, close(a, true), Done),
        (0, 3, Cancel(a, None, None), Waiting),
    ]);
}

#[test]
fn a_restored_owner_can_be_replaced_once_it_is_vouched_for() {
    let (a, first, second) = (id("a"), owner(1, 1), owner(1, 2));
    let vouch = |owner| report(Report { is_vouched: Some(true), ..held(a, BODY, owner) });
    #[rustfmt::skip]
    check(&mut Log::new(), [
        (0, 1, report(held(a, BODY, &second)), Done),
        (0, 1, vouch(&first), owned_by(&second)),
        (0, 1, swap(a, Some(&second), &owner(1, 3)), Restricted),
        (0, 1, vouch(&second), Done),
        (0, 1, swap(a, Some(&second), &owner(1, 3)), Done),
    ]);
}

//! Who gets room in a table that is filling up.

use baton_ids::{Error, Settings};
use baton_protocol::table::Outcome::{Done, Expired, Full};
use baton_protocol::table::{Command, Id, Open, Outcome, Rejection, Slot};
use baton_protocol::{Finish, Tenant};

use crate::fleet::Fleet;
use crate::log::{Log, WON, Write, cancel, close, first, next, open, opened, opening};
use crate::{BODY, LEASE, OTHER_TENANT, TENANT, id, ms, seconds};

const ROOM: u64 = 1 << 20;

fn small() -> Log {
    let mut log = Log::lasting();
    log.settings.room_bytes = ROOM;
    log
}

/// Gateway 3 opens that tenant's IDs until one is refused, and returns how many it has.
fn fill(log: &mut Log, tenant: Tenant, tokens_max: u32) -> u32 {
    let first_slot = log.table.status().leases[2].held as u32;
    let is_opened = |&slot: &u32| {
        let id = Id::new(tenant, &format!("{slot} {:?}", log.table.time()));
        let open = Open { slot: Slot(slot), tokens_max, ..opening(id, BODY) };
        log.run(3, Command::Open(open)) != Some(Full)
    };
    (first_slot..).take_while(is_opened).count() as u32
}

fn no_room() -> Outcome {
    Outcome::Appended(vec![(0, Rejection::NoRoom)])
}

#[test]
fn new_requests_are_refused_at_half_the_room_and_retries_are_not() {
    let (mut log, a) = (small(), id("a"));
    log.serve(a, None);
    // An answer with no limit reserves as much as one of 4,096 tokens.
    assert_eq!([u32::MAX, 4096].map(|it| fill(&mut log.clone(), TENANT, it)), [31, 31]);
    fill(&mut log, TENANT, 0);
    assert!((ROOM / 2 - 1000..=ROOM / 2).contains(&log.table.used_bytes()));
    log.check([(0, 1, open(id("b"), None), Full), (0, 1, open(a, BODY), opened(1))]);
}

#[test]
fn a_tenant_that_floods_the_table_leaves_room_for_another_and_all_leave_room_for_logs() {
    let mut log = small();
    let [flood, other] = [TENANT, OTHER_TENANT].map(|it| fill(&mut log, it, 256));
    assert_eq!(other, flood / 2);
    (3..=255).for_each(|it| _ = fill(&mut log, Tenant([it; 16]), 0));
    assert!((ROOM / 16 * 13 - 1000..=ROOM / 16 * 13).contains(&log.table.used_bytes()));
}

#[test]
fn a_tenant_whose_logs_have_grown_until_they_paused_leaves_room_for_another() {
    let (mut log, other) = (small(), Id::new(OTHER_TENANT, "a"));
    for slot in (0..fill(&mut log, TENANT, 256)).map(Slot) {
        log.run(3, Write { slot, ..first(other, 0, &[7; 1000]) }.into());
    }
    log.check([
        (0, 1, open(other, BODY), opened(0)),
        (0, 1, first(other, 0, &[7; 10_000]).into(), WON),
    ]);
}

#[test]
fn a_tenants_tombstones_count_towards_its_share() {
    let mut log = small();
    log.settings.room_bytes = 32 << 10;
    for round in 0..200 {
        for number in 0..10 {
            let id = id(&format!("{round} {number}"));
            log.run(1, Command::Open(Open { tokens_max: 1, ..opening(id, BODY) }));
            log.run(1, first(id, 0, &[7]).into());
            log.run(1, close(id, true));
        }
        log.pass(seconds(15));
    }
    assert!(log.table.status().tombstones > 300);
    assert!(fill(&mut log.clone(), TENANT, 256) == 0 && fill(&mut log, OTHER_TENANT, 256) >= 5);
}

#[test]
fn answers_past_their_minute_make_room_and_the_finished_go_first() {
    let (mut log, [unfinished, finished, recent]) = (small(), ["a", "b", "c"].map(id));
    log.serve(unfinished, None);
    log.pass(seconds(1));
    log.serve(finished, Some(Finish::Stop));
    log.pass(seconds(61));
    log.serve(recent, Some(Finish::Stop));
    let mut tighter = log.clone();
    tighter.settings.room_bytes = 2 * log.table.used_bytes() - 16;
    tighter
        .check([(0, 1, open(finished, BODY), Expired), (0, 1, open(unfinished, BODY), opened(1))]);
    fill(&mut log, TENANT, 256);
    log.check([(0, 1, open(unfinished, BODY), Expired), (0, 1, open(recent, BODY), opened(1))]);
}

#[test]
fn an_answer_that_has_ended_or_been_left_gives_its_reservation_back() {
    let a = id("a");
    for last in [Write { finish: Some(Finish::Stop), ..next(a, 1, &[]) }.into(), close(a, true)] {
        let mut log = small();
        log.run(1, Command::Open(Open { tokens_max: 4096, ..opening(a, BODY) }));
        log.run(1, first(a, 0, &[7]).into());
        let used = log.table.used_bytes();
        log.run(1, last);
        assert_eq!(used - log.table.used_bytes(), 4 * 4095);
    }
}

#[test]
fn a_resumed_answer_has_its_reservation_again_before_other_logs_fill_the_table() {
    let (mut log, [old, resumed]) = (small(), ["a", "b"].map(id));
    let opening = Command::Open(Open { tokens_max: 9000, ..opening(resumed, BODY) });
    log.check([(0, 1, open(old, BODY), opened(0))]);
    for command in [opening.clone(), first(resumed, 0, &[7]).into(), close(resumed, true)] {
        log.run(2, command);
    }
    log.run(3, opening);
    log.check([
        (0, 1, first(old, 0, &[7; 250_000]).into(), WON),
        (0, 3, first(resumed, 1, &[7; 4095]).into(), WON),
        (0, 3, next(resumed, 4096, &[7]).into(), no_room()),
    ]);
}

#[test]
fn a_log_with_no_room_pauses_and_the_oldest_may_always_grow() {
    let (mut log, [old, young]) = (small(), ["a", "b"].map(id));
    let (long, length) = (vec![7; 100_000], 100_000);
    log.check([
        (0, 1, open(old, BODY), opened(0)),
        (0, 2, open(young, BODY), opened(0)),
        (0, 2, first(young, 0, &long).into(), WON),
        (0, 1, first(old, 0, &long).into(), WON),
        (0, 1, next(old, length, &long).into(), WON),
        // It still has what it was given before.
        (0, 2, next(young, length, &[7]).into(), WON),
        (0, 2, next(young, length + 1, &long).into(), no_room()),
        (0, 1, next(old, 2 * length, &long).into(), WON),
    ]);
    // The oldest ends, or its gateway dies.
    log.copy().check([
        (0, 2, first(young, length + 1, &long).into(), no_room()),
        (1, 2, first(young, length + 1, &long).into(), WON),
        (0, 1, next(old, 3 * length, &[7]).into(), WON),
        (0, 2, next(young, 2 * length + 1, &[7]).into(), no_room()),
        (
            0,
            2,
            Write { finish: Some(Finish::Length), ..next(young, 2 * length + 1, &[]) }.into(),
            WON,
        ),
    ]);
}

#[test]
fn logs_that_end_in_turn_do_not_fill_the_table_without_limit() {
    let (mut log, long) = (small(), vec![7; 100_000]);
    let ids = ["a", "b", "c", "d", "e"].map(id);
    log.check(ids.map(|it| (0, 1, open(it, BODY), opened(0))));
    let whole = |id| Write { finish: Some(Finish::Length), ..first(id, 0, &long) }.into();
    // Each is the oldest in need by its turn, and then keeps its room.
    ids[..4].iter().for_each(|&it| log.check([(1, 1, whole(it), WON)]));
    log.check([(1, 1, whole(ids[4]), no_room())]);
}

#[test]
fn the_oldest_log_still_grows_when_unfinished_ones_overfill_a_smaller_room() {
    let (mut log, long) = (Log::lasting(), vec![7; 100_000]);
    let ids = ["a", "b", "c", "d", "e"].map(id);
    log.check(ids.map(|it| (0, 1, open(it, BODY), opened(0))));
    log.check(ids.map(|it| (0, 1, first(it, 0, &long).into(), WON)));
    log.settings.room_bytes = ROOM;
    log.check([(0, 1, next(ids[0], 100_000, &long).into(), WON)]);
}

#[test]
fn only_cancels_of_unknown_ids_are_limited() {
    let mut log = small();
    log.serve(id("known"), None);
    (log.settings.tenant_cancels_max, log.settings.room_bytes) = (2, 8 * 3 * 400);
    log.check([
        (0, 1, cancel(id("a")), Done),
        (0, 1, cancel(id("b")), Done),
        (0, 1, cancel(id("c")), Full),
        (0, 1, cancel(Id::new(OTHER_TENANT, "a")), Done),
        (0, 1, cancel(Id::new(OTHER_TENANT, "b")), Full),
        (0, 1, cancel(id("known")), Done),
        (70, 1, cancel(id("c")), Done),
    ]);
}

#[test]
fn cancels_have_room_in_a_full_table_and_do_not_take_it_past_its_size() {
    let mut log = small();
    (1..=255).for_each(|it| _ = fill(&mut log, Tenant([it; 16]), 256));
    let count =
        (0..1000).filter(|it| log.run(1, cancel(id(&format!("x{it}")))) == Some(Done)).count();
    assert!((300..1000).contains(&count) && log.table.used_bytes() <= ROOM);
}

#[test]
fn every_replica_refuses_by_the_room_that_the_leaders_entry_names() {
    let mut fleet = Fleet::sharded(1, Settings::with_lease(LEASE));
    fleet.replica(1).0.set_disk_room(0);
    assert_eq!(fleet.open(0, id("a"), BODY), Ok(0));
    fleet.replica(0).0.set_disk_room(4000);
    assert_eq!(fleet.open(0, id("b"), BODY), Err(Error::NoRoom));
    fleet.pass(ms(100));
    assert_eq!(
        [1, 2].map(|it| fleet.replica(it).1.status()),
        [(); 2].map(|()| fleet.table().status())
    );
}

#[test]
fn one_tenants_cancels_leave_room_for_anothers_first() {
    let mut log = small();
    for tenant in (1..=20).map(|it| Tenant([it; 16])) {
        let flood = (0..).map(|it| cancel(Id::new(tenant, &it.to_string())));
        assert!(flood.take_while(|it| log.run(1, it.clone()) == Some(Done)).count() > 0);
    }
}

#[test]
fn one_tenants_longest_answers_leave_room_for_anothers_request() {
    let (mut log, long, other) = (small(), vec![7; 250_000], Id::new(OTHER_TENANT, "b"));
    log.check([
        (0, 1, open(id("a"), BODY), opened(0)),
        (0, 1, first(id("a"), 0, &long).into(), WON),
    ]);
    let mut by_the_first_rules = log.clone();
    by_the_first_rules.settings.rules = 1;
    by_the_first_rules.check([(0, 2, open(other, BODY), Full)]);
    log.check([
        (0, 2, open(other, BODY), opened(0)),
        (0, 2, first(other, 0, &[7; 9000]).into(), WON),
    ]);
    let before = log.table.used_bytes();
    (3..=255).for_each(|it| _ = fill(&mut log, Tenant([it; 16]), 256));
    assert!((ROOM / 8..ROOM / 4).contains(&(log.table.used_bytes() - before)));
}

#[test]
fn not_even_the_oldest_log_grows_past_what_the_disks_can_compact() {
    let (mut log, long, a) = (small(), vec![7; 100_000], id("a"));
    log.settings.disk_room_bytes = Some(ROOM / 2);
    log.check([
        (0, 1, open(a, BODY), opened(0)),
        (0, 1, first(a, 0, &long).into(), WON),
        (0, 1, next(a, 100_000, &long).into(), no_room()),
        (0, 2, open(Id::new(OTHER_TENANT, "b"), BODY), opened(0)),
    ]);
    log.settings.disk_room_bytes = Some(ROOM);
    log.check([(0, 1, first(a, 100_000, &long).into(), WON)]);
}

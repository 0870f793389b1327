use baton_protocol::{Tenant, Weight};

use super::logs::REPLAYED_TOKENS_PER_TICK_MAX;
use super::moves::MOVES_PER_TICK_MAX;
use super::*;

const HEAVY: Account = Account::ordinary(Tenant([1; 16]));
const BYSTANDER: Account = Account::ordinary(Tenant([2; 16]));
const BATCH: Account = Account { class: Class::Batch, ..HEAVY };

#[test]
fn a_tenant_that_takes_all_the_memory_keeps_out_only_itself() {
    let mut admission = Admission::default();
    let admitted = (0..)
        .take_while(|&it| admission.admit(ClientId(it), HEAVY, 1 << 20, 0, Duration::ZERO).is_ok());
    assert_eq!(admitted.count(), admission.limits.soft >> 20);
    assert!(admission.admit(ClientId(1000), BYSTANDER, 1 << 20, 0, Duration::ZERO).is_ok());

    (0..=1000).for_each(|client| admission.release(ClientId(client)));
    let left = &admission.classes.interactive;
    assert!(left.weights() == 0 && left.total() == Usage::default());
}

#[test]
fn batch_requests_are_refused_first_whatever_runs_short() {
    let (mut admission, mut clients) = (Admission::default(), (0..).map(ClientId));
    let mut admits = |account, delay| {
        admission.admit(clients.next().unwrap(), account, 1 << 20, 0, delay).is_ok()
    };
    assert!(!admits(BATCH, TOKEN_DELAY_MAX));
    let mebibytes = [(BATCH, Duration::ZERO), (HEAVY, TOKEN_DELAY_MAX)]
        .map(|(account, delay)| (0..).take_while(|_| admits(account, delay)).count());
    assert_eq!(mebibytes, [160, 192 + 32]);

    let places = [BATCH, HEAVY].map(|it| (0..100).filter(|_| admission.enqueue(it, 8)).count());
    let moves = [BATCH, HEAVY].map(|it| (0..1000).filter(|_| admission.take_move(it)).count());
    assert_eq!((places, moves), ([8, 8], [16, 128]));
}

#[test]
fn resumes_have_room_beyond_new_requests_and_are_bounded_by_memory() {
    let (mut admission, mut clients) = (Admission::default(), (0..).map(ClientId));
    let bytes = 64 << 10;
    while admission.admit(clients.next().unwrap(), HEAVY, bytes, 0, Duration::ZERO).is_ok() {}
    let resumes = clients
        .take(100_000)
        .filter(|&it| admission.charge(it, HEAVY, bytes, Stage::Begun).is_ok());
    assert_eq!(resumes.count() * bytes, MEMORY_BYTES_DEFAULT / 16);
    assert!(admission.admit(ClientId(u64::MAX), BYSTANDER, bytes, 0, Duration::ZERO).is_ok());
}

#[test]
fn a_gateway_that_is_behind_shares_its_streams_by_weight() {
    let large = Account { weight: Weight::new(3).unwrap(), ..HEAVY };
    let mut admission = Admission::default();
    (0..10).for_each(|it| admission.admit(ClientId(it), BYSTANDER, 1, 0, Duration::ZERO).unwrap());
    let admits = |it: &u64| admission.admit(ClientId(*it), large, 1, 0, Duration::MAX).is_ok();
    assert_eq!((10..).take_while(admits).count(), 30);
}

/// One more tenant takes all that it can.
fn fill(admission: &mut Admission) {
    let hog = Account::ordinary(Tenant::named(&admission.charges.len().to_le_bytes()));
    for bytes in [1 << 20, 1 << 10] {
        let next = |admission: &Admission| ClientId(admission.charges.len() as u64);
        while admission.admit(next(admission), hog, bytes, 0, Duration::ZERO).is_ok() {}
    }
}

#[test]
fn any_number_of_tenants_that_take_all_the_memory_leave_room_for_one_more() {
    let (mut admission, client) = (Admission::default(), ClientId(u64::MAX));
    for hogs in 1..=3000 {
        fill(&mut admission);
        let bytes = 4_000_000 / (hogs + 1);
        let admitted = admission.admit(client, BYSTANDER, bytes / 2, 0, Duration::ZERO);
        assert!(admitted.is_ok(), "a tenant that holds nothing was refused beside {hogs}");
        assert!(admission.grow([client].into_iter(), bytes, 1 << 20, false));
        assert_eq!(admission.prepaid_bytes, 0);
        admission.release(client);
    }
    // Tenants that take their floors in turn take a harmonic series, which stays under eight whole floors.
    assert!(admission.bytes() < MEMORY_BYTES_DEFAULT + 8 * (MEMORY_BYTES_DEFAULT / 96));
}

#[test]
fn answers_that_outgrow_the_memory_are_paused_and_all_finish_in_turn() {
    const STEP: usize = 64 << 10;
    const WHOLE: usize = 2 << 20;
    let mut admission = Admission::default();
    admission.admit(ClientId(1000), BYSTANDER, STEP, 0, Duration::ZERO).unwrap();
    let mut answers = Vec::from_iter((0..1000).map(|it| (ClientId(it), STEP, false)));
    answers.iter().for_each(|it| admission.admit(it.0, HEAVY, STEP, 0, Duration::ZERO).unwrap());
    while !answers.is_empty() {
        let mut has_grown = false;
        answers.retain_mut(|(client, bytes, is_paused)| {
            *is_paused = !admission.grow([*client].into_iter(), *bytes + STEP, WHOLE, *is_paused);
            *bytes += if *is_paused { 0 } else { STEP };
            has_grown |= !*is_paused;
            if *bytes == WHOLE {
                admission.release(*client);
            }
            *bytes < WHOLE
        });
        assert!(has_grown && admission.bytes() < admission.limits.hard - WHOLE);
        assert!(admission.grow([ClientId(1000)].into_iter(), STEP, WHOLE, false));
    }
    assert_eq!((admission.bytes(), admission.prepaid_bytes), (STEP, 0));
}

#[test]
fn long_streams_move_seldom_and_others_move_between_them() {
    let mut admission = Admission::default();
    admission.admit(ClientId(0), HEAVY, 1, 0, Duration::ZERO).unwrap();
    admission.admit(ClientId(1), BYSTANDER, 1, 0, Duration::ZERO).unwrap();
    let (mut moved, mut passed, mut blocked_for) = (0, 0, 0);
    for _ in 0..100 {
        while admission.take_move(HEAVY) {
            admission.count_move(HEAVY, 0, 250_000);
            moved += 1;
        }
        admission.tick();
        blocked_for = if admission.take_move(BYSTANDER) { 0 } else { blocked_for + 1 };
        passed += u32::from(blocked_for == 0);
        assert!(blocked_for <= 2);
    }
    assert_eq!((moved, passed), (27, 52));
}

#[test]
fn a_gateway_that_is_behind_refuses_only_those_who_have_their_share() {
    let mut admission = Admission::default();
    (0..100)
        .for_each(|client| admission.admit(ClientId(client), HEAVY, 1, 0, Duration::ZERO).unwrap());
    assert!(admission.admit(ClientId(100), HEAVY, 1, 0, Duration::MAX).is_err());
    assert!(admission.admit(ClientId(101), BYSTANDER, 1, 0, Duration::MAX).is_ok());
}

#[test]
fn a_tenant_whose_streams_find_no_room_does_not_use_up_anothers_moves() {
    let mut admission = Admission::default();
    admission.admit(ClientId(0), HEAVY, 1, 0, Duration::ZERO).unwrap();
    admission.admit(ClientId(1), BYSTANDER, 1, 0, Duration::ZERO).unwrap();
    assert_eq!(
        (0..1000).filter(|_| admission.take_move(HEAVY)).count(),
        MOVES_PER_TICK_MAX as usize
    );
    assert!(admission.take_move(BYSTANDER));
}

#[test]
fn a_full_queue_still_takes_a_tenant_with_nothing_in_it() {
    let mut admission = Admission::default();
    assert_eq!((0..100).filter(|_| admission.enqueue(HEAVY, 8)).count(), 8);
    assert!(admission.enqueue(BYSTANDER, 8));
}

#[test]
fn a_burst_of_long_replays_is_spread_over_ticks() {
    let mut admission = Admission::default();
    let replays = |admission: &mut Admission, client, tokens| {
        admission.admit(ClientId(client), HEAVY, 1, tokens, Duration::ZERO).is_ok()
    };
    assert!(replays(&mut admission, 0, REPLAYED_TOKENS_PER_TICK_MAX));
    assert!(!replays(&mut admission, 1, 200_000) && replays(&mut admission, 2, 1000));
    admission.tick();
    assert!(replays(&mut admission, 3, 200_000));
}

#[test]
fn a_long_recall_is_paid_off_over_ticks_by_its_own_tenant_however_few_clients_that_has() {
    let mut admission = Admission::default();
    (0..100).for_each(|it| admission.admit(ClientId(it), BYSTANDER, 1, 0, Duration::ZERO).unwrap());
    admission.logs.count_recall(HEAVY, 250_000, 16);
    for _ in 0..4 {
        assert!(
            !admission.logs.may_recall(HEAVY, 1000, 16)
                && admission.logs.may_recall(HEAVY, 1000, 1)
        );
        assert!(admission.logs.may_recall(BYSTANDER, 250_000, 16));
        admission.tick();
    }
    assert!(admission.logs.may_recall(HEAVY, 250_000, 16));
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a tenant under an equal share was refused")]
    fn tenants_that_take_all_the_memory_leave_a_whole_share_for_the_next() {
        let mut admission = Admission::default();
        (0..2).for_each(|_| fill(&mut admission));
        let has_room = admission.limits.has_room(
            &admission.classes,
            BYSTANDER,
            admission.limits.soft / 3,
            Stage::New,
        );
        assert!(has_room, "a tenant under an equal share was refused");
    }
}

//! Duplicates all complete, with one text, and do not take their stream from each other for ever.

use super::*;

const ORDERS: [[Name; 2]; 2] = [["g0", "g1"], ["g1", "g0"]];

/// Asks for each of so many choices.
fn ask_all(fleet: &mut Fleet, gateway: Name, count: u8, waited: Duration) -> Vec<ClientId> {
    let choice = |index: u8| Chat {
        key: chat().key.of_choice(chat().body, index),
        sampling: Sampling { choice: (index > 0).then_some(index), ..chat().sampling },
        max_tokens: 1000,
        waited,
        ..chat()
    };
    (0..count).map(|index| fleet.ask(gateway, &choice(index))).collect()
}

#[track_caller]
fn assert_both_complete(fleet: &mut Fleet, one: &[ClientId], other: &[ClientId]) {
    for (&one, &other) in one.iter().zip(other) {
        assert_eq!(fleet.read_all(one).answer(), fleet.read_all(other).answer());
    }
}

fn runs_lost(fleet: &Fleet) -> u64 {
    fleet.gateways.values().map(|it| it.counters().runs_lost).sum()
}

/// The earlier one may have been held up in its gateway, so that it begins after the other.
#[test]
fn a_later_duplicate_follows_every_choice_and_takes_no_stream() {
    for ([earlier, later], count) in ORDERS.into_iter().flat_map(|it| [(it, 1), (it, 3)]) {
        for waited in [Duration::ZERO, 3 * SECOND / 2] {
            let mut fleet = Fleet::new(&PAIR);
            let first = ask_all(&mut fleet, earlier, count, Duration::ZERO);
            fleet.run(SECOND / 2);
            let second = ask_all(&mut fleet, later, count, waited);
            assert_both_complete(&mut fleet, &first, &second);
            assert_eq!(fleet.streams_named, usize::from(count));
        }
    }
}

#[test]
fn simultaneous_duplicates_both_have_every_choice() {
    for seed in 0..36 {
        let mut fleet = Fleet::new(&PAIR);
        fleet.lag_seed = Some(seed);
        let [one, other] = ORDERS[seed as usize % 2];
        let first = ask_all(&mut fleet, one, 3, STEP * (seed as u32 % 3) * 5);
        fleet.run(STEP * (seed as u32 / 6));
        let second = ask_all(&mut fleet, other, 3, Duration::ZERO);
        assert_both_complete(&mut fleet, &first, &second);
    }
}

#[test]
fn duplicates_complete_though_each_has_begun_another_of_the_choices() {
    let mut fleet = Fleet::new(&PAIR);
    let choices = [chat(), second_choice()];
    let writers = [fleet.ask("g0", &choices[0]), fleet.ask("g1", &choices[1])];
    writers.into_iter().for_each(|it| _ = fleet.read(it, 10));
    let followers = [fleet.ask("g1", &choices[0]), fleet.ask("g0", &choices[1])];
    assert_both_complete(&mut fleet, &writers, &followers);
}

#[test]
fn a_duplicate_that_closes_ends_no_other() {
    let mut fleet = Fleet::new(&PAIR);
    let [first, closed, last] = ["g0", "g0", "g1"].map(|gateway| {
        fleet.run(SECOND / 2);
        ask_all(&mut fleet, gateway, 2, Duration::ZERO)
    });
    closed.into_iter().for_each(|it| _ = fleet.hang_up_after(it, 0));
    assert_both_complete(&mut fleet, &first, &last);
}

#[test]
fn one_gateway_completes_256_duplicates_and_refuses_the_next() {
    let mut fleet = Fleet::new(&LONE);
    let mut clients = Vec::from_iter((0..257).map(|_| fleet.ask("g0", &chat())));
    let refused = fleet.read_all(clients.pop().unwrap());
    assert_eq!(refused.ending.unwrap().unwrap_err().code, Code::Busy);
    assert_both_complete(&mut fleet, &[clients[0]; 256], &clients);
}

/// Its engine makes five tokens, and then none for a second and a half.
#[test]
fn duplicates_of_a_stream_that_keeps_pausing_stop_taking_it_from_each_other() {
    let mut fleet = Fleet::new(&NODES);
    let clients = ["g0", "g1", "g2"].map(|it| fleet.ask(it, &Chat { max_tokens: 400, ..chat() }));
    fleet.read(clients[0], 1);
    let mut pause_often = || {
        for _ in 0..15 {
            for (is_hung, time) in [(true, 3 * SECOND / 2), (false, 5 * STEP)] {
                ["d0", "d1"].into_iter().for_each(|it| fleet.vllm(it).is_hung = is_hung);
                fleet.run(time);
            }
        }
        (runs_lost(&fleet), fleet.streams_named)
    };
    let (early, late) = (pause_often(), pause_often());
    assert!(early.0 > 0, "no follower took it");
    assert_eq!(late, early);
    assert_both_complete(&mut fleet, &[clients[0]; 3], &clients);
}

/// Both begin a run in the same step, so one may lose its stream and the other its append.
#[test]
fn two_followers_of_a_dead_writer_soon_agree_on_the_next() {
    for seed in 0..SEEDS {
        let mut fleet = Fleet::new(&NODES);
        let chat = Chat { max_tokens: 400, ..chat() };
        let writer = fleet.ask("g0", &chat);
        fleet.read(writer, 10);
        let followers = ["g1", "g2"].map(|it| fleet.ask(it, &chat));
        fleet.read(followers[1], 20);
        fleet.lag_seed = (seed > 0).then_some(seed);
        fleet.kill("g0");
        let pause = fleet.longest_pause(followers[seed as usize % 2], 2 * SECOND);
        assert!(pause < SECOND / 2, "seed {seed}: it paused for {pause:?}");
        assert_both_complete(&mut fleet, &followers[..1], &followers[1..]);
    }
}

//! Of duplicates at two gateways, the later keeps the answer. No client here closes when it fails.

use super::*;

const ORDERS: [[Name; 2]; 2] = [["g0", "g1"], ["g1", "g0"]];

/// A request for each of so many choices, whose gateway's wall clock read `came_at`.
fn choices(count: u8, came_at: Duration, waited: Duration) -> Vec<Chat> {
    let choice = |index: u8| Chat {
        key: chat().key.of_choice(chat().body, index),
        sampling: Sampling { choice: (index > 0).then_some(index), ..chat().sampling },
        terms: Terms { came_at: (count > 1).then_some(came_at), ..chat().terms },
        max_tokens: 1000,
        waited,
        ..chat()
    };
    (0..count).map(choice).collect()
}

fn ask_all(fleet: &mut Fleet, gateway: Name, choices: &[Chat]) -> Vec<ClientId> {
    choices.iter().map(|it| fleet.ask(gateway, it)).collect()
}

fn completes(fleet: &mut Fleet, clients: &[ClientId]) -> bool {
    clients.iter().all(|&it| fleet.read_all(it).ending == Some(Ok(())))
}

/// The earlier one was held up in its gateway, so its client gave it up and asked another.
#[test]
fn a_connection_that_begins_late_does_not_supersede_a_later_one() {
    for ([earlier, later], count) in ORDERS.into_iter().flat_map(|it| [(it, 1), (it, 3)]) {
        let mut fleet = Fleet::new(&PAIR);
        let retry = ask_all(&mut fleet, later, &choices(count, 11 * SECOND, Duration::ZERO));
        fleet.run(SECOND / 2);
        ask_all(&mut fleet, earlier, &choices(count, 10 * SECOND, 3 * SECOND / 2));
        assert!(completes(&mut fleet, &retry), "{count} choices at {later}");
    }
}

#[test]
fn a_later_connection_keeps_its_choices_though_its_gateways_clock_is_behind() {
    for ([earlier, later], count) in ORDERS.into_iter().flat_map(|it| [(it, 1), (it, 3)]) {
        let mut fleet = Fleet::new(&PAIR);
        ask_all(&mut fleet, earlier, &choices(count, 3600 * SECOND, Duration::ZERO));
        fleet.run(SECOND / 2);
        let retry = ask_all(&mut fleet, later, &choices(count, SECOND, Duration::ZERO));
        assert!(completes(&mut fleet, &retry), "{count} choices at {later}");
    }
}

#[test]
fn of_simultaneous_duplicates_one_has_every_choice() {
    for seed in 0..36 {
        let mut fleet = Fleet::new(&PAIR);
        fleet.lag_seed = Some(seed);
        let [one, other] = ORDERS[seed as usize % 2];
        let first = ask_all(&mut fleet, one, &choices(3, SECOND, Duration::ZERO));
        fleet.run(STEP * (seed as u32 / 6));
        let came_at = SECOND - STEP + STEP * (seed as u32 % 3);
        let second = ask_all(&mut fleet, other, &choices(3, came_at, Duration::ZERO));
        assert!(completes(&mut fleet, &first) || completes(&mut fleet, &second), "seed {seed}");
    }
}

#[test]
fn a_connection_that_has_closed_does_not_rank_an_earlier_one_at_its_gateway() {
    let mut fleet = Fleet::new(&PAIR);
    let ask = |fleet: &mut Fleet, gateway, came_at, waited| {
        let clients = ask_all(fleet, gateway, &choices(2, came_at, waited));
        fleet.run(SECOND / 2);
        clients
    };
    ask(&mut fleet, "g0", SECOND, SECOND);
    let closed = ask(&mut fleet, "g0", 3 * SECOND, Duration::ZERO);
    closed.into_iter().for_each(|it| _ = fleet.hang_up_after(it, 0));
    let retry = ask(&mut fleet, "g1", 2 * SECOND, SECOND);
    assert!(completes(&mut fleet, &retry));
}

mod known_issues {
    use super::*;

    /// Its choices' ages fall on each side of the 100 ms below which the wall clocks decide.
    #[test]
    #[should_panic(expected = "both failed")]
    fn one_duplicate_completes_though_the_clocks_are_wrong_and_they_come_100_ms_apart() {
        let mut fleet = Fleet::new(&PAIR);
        let mut earlier = choices(2, 3600 * SECOND, 5 * STEP);
        earlier[0].waited = 15 * STEP;
        let first = ask_all(&mut fleet, "g0", &earlier);
        let second = ask_all(&mut fleet, "g1", &choices(2, SECOND, Duration::ZERO));
        assert!(completes(&mut fleet, &first) || completes(&mut fleet, &second), "both failed");
    }
}

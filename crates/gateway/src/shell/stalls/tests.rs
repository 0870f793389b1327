use std::ops::Range;

use super::*;

const TICK_MS: u64 = 20;
const ROUND_MS: u64 = 100;

/// Gateways that each ask three others in a round.
struct Fleet {
    gateways: Vec<Stalls>,
    now_ms: u64,
}

/// How a gateway fares in one round.
#[derive(Clone, Copy)]
enum Lot {
    Well,
    /// It is stopped for 60 ms.
    Stopped,
    /// It is stopped for 20 ms.
    Jittery,
    /// Its tokens wait for that many milliseconds.
    Behind(u64),
    Dead,
}

impl Fleet {
    fn of(size: usize) -> Self {
        Self { gateways: Vec::from_iter((0..size).map(|_| Stalls::default())), now_ms: 0 }
    }

    fn aside(&self) -> Vec<usize> {
        (0..self.gateways.len()).filter(|&it| self.gateways[it].is_aside()).collect()
    }

    /// `lot` is given a gateway, and those that are aside. Returns who was aside after each round.
    fn run(&mut self, for_ms: u64, lot: impl Fn(usize, &[usize]) -> Lot) -> Vec<Vec<usize>> {
        (0..for_ms / ROUND_MS).map(|_| self.round(&lot)).collect()
    }

    fn round(&mut self, lot: impl Fn(usize, &[usize]) -> Lot) -> Vec<usize> {
        let (size, aside, ms) = (self.gateways.len(), self.aside(), Duration::from_millis);
        let lots = Vec::from_iter((0..size).map(|it| lot(it, &aside)));
        for (gateway, lot) in self.gateways.iter_mut().zip(&lots) {
            for since in (TICK_MS..=ROUND_MS).step_by(TICK_MS as usize) {
                let now = ms(self.now_ms + since);
                match lot {
                    Lot::Stopped if since < 80 => {}
                    Lot::Stopped if since == 80 => gateway.note_tick(now, ms(60)),
                    Lot::Jittery if since == 40 => gateway.note_tick(now, ms(20)),
                    Lot::Behind(delay) => gateway.note_token_delay(now, ms(*delay)),
                    _ => gateway.note_tick(now, ms(2)),
                }
            }
        }
        self.now_ms += ROUND_MS;
        for own in 0..size {
            let first = 3 * (self.now_ms / ROUND_MS) as usize;
            let peers = (first..first + 3).map(|it| (own + 1 + it % (size - 1)) % size);
            let word = |peer: usize| match lots[peer] {
                Lot::Dead => None,
                _ => Some(self.gateways[peer].delayed_percent()),
            };
            let asked = peers.filter(|_| self.gateways[own].needs_peers());
            let round = Vec::from_iter(asked.map(|it| (it.to_string().into(), word(it))));
            self.gateways[own].compare(round);
        }
        self.aside()
    }
}

fn only(gateways: Range<usize>, lot: Lot) -> impl Fn(usize, &[usize]) -> Lot {
    move |it, _| if gateways.contains(&it) { lot } else { Lot::Well }
}

fn nobody(rounds: &[Vec<usize>]) -> bool {
    rounds.iter().all(Vec::is_empty)
}

#[test]
fn one_that_stalls_or_is_behind_leaves_within_a_second_and_returns_after_its_spell() {
    for (size, lot) in [(2, Lot::Stopped), (4, Lot::Behind(200)), (120, Lot::Stopped)] {
        let mut fleet = Fleet::of(size);
        fleet.run(1000, only(0..1, lot));
        assert!(fleet.run(60_000, only(0..1, lot)).iter().all(|it| *it == [0]));
        assert!(fleet.run(14_900, |_, _| Lot::Well).iter().all(|it| *it == [0]));
        fleet.run(2000, |_, _| Lot::Well);
        assert!(nobody(&fleet.run(60_000, |_, _| Lot::Well)));
    }
}

#[test]
fn a_hiccup_or_a_short_queue_moves_nobody() {
    let mut fleet = Fleet::of(4);
    assert!(nobody(&fleet.run(300, only(0..1, Lot::Stopped))));
    assert!(nobody(&fleet.run(60_000, only(0..1, Lot::Behind(50)))));
}

#[test]
fn a_delay_counts_once_however_many_see_it() {
    let (mut stalls, delay) = (Stalls::default(), Duration::from_millis(200));
    stalls.note_tick(delay, delay);
    (0..100).for_each(|_| stalls.note_token_delay(delay, delay));
    assert_eq!(stalls.delayed_percent(), 18);
}

#[test]
fn none_leaves_if_all_slow_down_within_a_moment() {
    for (size, lot) in
        [(2, Lot::Stopped), (4, Lot::Stopped), (120, Lot::Stopped), (4, Lot::Behind(60))]
    {
        let mut fleet = Fleet::of(size);
        assert!(nobody(&fleet.run(100, only(0..1, lot))));
        assert!(nobody(&fleet.run(60_000, |_, _| lot)));
    }
}

#[test]
fn the_first_to_stall_returns_when_the_others_do_and_nobody_takes_its_turn() {
    let mut fleet = Fleet::of(4);
    fleet.run(1000, only(0..1, Lot::Stopped));
    assert!(fleet.run(2000, |_, _| Lot::Stopped).iter().flatten().all(|&it| it == 0));
    for _ in 0..5 {
        assert!(nobody(&fleet.run(8000, |_, _| Lot::Stopped)));
        assert!(nobody(&fleet.run(12_000, |_, _| Lot::Well)));
    }
}

#[test]
fn one_whose_load_is_too_much_for_its_peers_soon_returns_and_no_other_follows_it() {
    for size in [2, 3, 4, 8] {
        let rounds = Fleet::of(size).run(300_000, |it, aside| match it {
            0 => Lot::Stopped,
            _ if aside.is_empty() => Lot::Well,
            _ => Lot::Behind(60),
        });
        assert!(rounds.iter().flatten().all(|&it| it == 0));
        let absences = rounds.split(Vec::is_empty).map(|it| it.len() as u64 * ROUND_MS);
        assert!(absences.max().is_some_and(|it| it > 0 && it < 1000));
        assert!(rounds.iter().flatten().count() < rounds.len() / 6);
    }
}

#[test]
fn on_noisy_machines_the_one_that_is_far_worse_leaves() {
    let mut fleet = Fleet::of(4);
    let lot = |it, _: &[usize]| if it == 0 { Lot::Stopped } else { Lot::Jittery };
    assert!(nobody(&fleet.run(10_000, |_, _| Lot::Jittery)));
    fleet.run(1500, lot);
    assert!(fleet.run(60_000, lot).iter().all(|it| *it == [0]));
}

#[test]
fn no_second_one_of_four_leaves() {
    let mut fleet = Fleet::of(4);
    fleet.run(1000, only(0..1, Lot::Stopped));
    assert!(fleet.run(60_000, only(0..2, Lot::Stopped)).iter().all(|it| *it == [0]));
}

#[test]
fn the_worst_tenth_of_a_large_fleet_leaves() {
    let mut fleet = Fleet::of(120);
    let lot = |it: usize, _: &[usize]| if it.is_multiple_of(10) { Lot::Stopped } else { Lot::Well };
    fleet.run(1500, lot);
    let worst = Vec::from_iter((0..120).step_by(10));
    assert!(fleet.run(60_000, lot).iter().all(|it| *it == worst));
}

#[test]
fn a_dead_peer_has_no_say_and_the_last_gateway_returns_at_once() {
    let mut fleet = Fleet::of(3);
    fleet.run(1000, |it, _| [Lot::Stopped, Lot::Dead, Lot::Well][it]);
    assert_eq!(fleet.aside(), [0]);
    assert!(nobody(&fleet.run(5000, |it, _| [Lot::Stopped, Lot::Dead, Lot::Dead][it])));
}

mod known_issues {
    use super::*;

    /// Its clients call only the first three, so the others stay calm.
    #[test]
    #[should_panic(expected = "they took turns")]
    fn no_other_follows_one_whose_clients_call_only_a_few() {
        let rounds = Fleet::of(15).run(60_000, |it, aside| match it {
            0 => Lot::Stopped,
            1 | 2 if !aside.is_empty() && !aside.contains(&it) => Lot::Behind(200),
            _ => Lot::Well,
        });
        assert!(rounds.iter().flatten().all(|&it| it == 0), "they took turns");
    }
}

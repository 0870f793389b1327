//! Random orders of events, for more faults and gateways than can be tried in every order. Here any
//! message can be late, and the list can be wiped, and minutes can pass.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use baton_protocol::mix;

use super::world::{Move, World};
use super::{CATCHES_UP, Fleet, PROMISES};

const MOVES_MAX: usize = 400;

/// The first promise that one of those walks breaks, with its seed and its moves.
pub(super) fn first_breach(
    fleet: &Fleet,
    seeds: Range<u64>,
) -> Option<(&'static str, u64, Vec<Move>)> {
    let start = World::new(fleet);
    seeds.into_iter().find_map(|seed| {
        let (mut world, mut path) = (start.clone(), Vec::new());
        walk(fleet, &mut world, seed, &mut path).map(|promise| (promise, seed, path))
    })
}

fn walk(fleet: &Fleet, world: &mut World, seed: u64, path: &mut Vec<Move>) -> Option<&'static str> {
    let mut random = mix(seed);
    let mut roll = || {
        random = mix(random.wrapping_add(1));
        random
    };
    let mut weather = roll();
    while path.len() < MOVES_MAX && !world.ledger.is_decided() {
        if roll() % 64 == 0 {
            weather = roll();
        }
        let moves = world.moves(fleet);
        let weights = Vec::from_iter(moves.iter().map(|&next| weight(next, weather)));
        let Some(mut left) = roll().checked_rem(weights.iter().sum()) else { break };
        let chosen = weights
            .iter()
            .position(|&weight| left.checked_sub(weight).map(|it| left = it).is_none());
        path.push(moves[chosen.expect("the weights add up")]);
        world.play(fleet, path[path.len() - 1]);
        if let Some(&(promise, _)) = PROMISES.iter().find(|(_, is_broken)| is_broken(&world.ledger))
        {
            return Some(promise);
        }
    }
    if fleet.mistake.is_some() {
        return None;
    }
    while let Some(next) = world.moves(fleet).into_iter().find(|next| next.is_healing()) {
        path.push(next);
        world.play(fleet, next);
        if path.len() > 10 * MOVES_MAX {
            return Some(CATCHES_UP);
        }
    }
    (!world.has_caught_up()).then_some(CATCHES_UP)
}

/// Even odds would keep every queue short. So for a while some links are all but stopped, and some
/// kinds of move are rare.
fn weight(next: Move, weather: u64) -> u64 {
    let mut hasher = DefaultHasher::new();
    match next {
        Move::DeliverCall(from, to) | Move::Dial(from, to) => (from, to).hash(&mut hasher),
        Move::DeliverReply(from, to) | Move::Hear(from, to) => (from, to, ()).hash(&mut hasher),
        _ => std::mem::discriminant(&next).hash(&mut hasher),
    }
    let is_rare = mix(hasher.finish() ^ weather).is_multiple_of(3);
    match next {
        _ if is_rare => 1,
        Move::DeliverCall(..) | Move::DeliverReply(..) => 4000,
        Move::Dial(..) | Move::Hear(..) | Move::ReadList(_) | Move::Restart(_) => 1000,
        Move::Break(..)
        | Move::WipeList
        | Move::MinutesPass
        | Move::TimeOut(_)
        | Move::Release(_) => 20,
        Move::Kill(_) | Move::Drain(_) | Move::Tick(_) | Move::End(_) => 80,
        _ => 300,
    }
}

//! Every order of events among a few real [`Directory`](crate::directory::Directory)s, through
//! restarts, broken links, partitions and changes of membership.
//!
//! The tests allow one fault among up to four gateways. For more:
//!
//! ```text
//! BATON_FAULTS=2 BATON_FLEETS="gghc GGhc" cargo test -p baton-registry past_a_200 -- --nocapture
//! ```

mod world;

use std::collections::BTreeSet;
use std::{env, thread};

use baton_protocol::{NodeId, RequestKey};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::view::homes_among;
use world::{ClaimState, KEY, Move, World};

const NO_SURVIVOR: &str = "no request that came before its cancel is served after a 200";
const NO_LATECOMER: &str = "nor is a later one, unless a gateway has died since the cancel";
const STAYS_KNOWN: &str = "every home learns of an ID that has ended, unless its holder dies";

/// A wrong protocol, made by tampering with a directory's inputs.
#[derive(Clone, Copy, PartialEq)]
enum Mistake {
    /// A home that is replaced keeps its tombstones to itself.
    NoHandover,
    /// A gateway whose homes change takes it that the old ones know at once.
    TrustUnconfirmedDelegation,
    /// A gateway that restarts takes it that nobody speaks for it yet.
    ForgetEarlierLife,
    /// A home that restarts is not told of the IDs that have ended.
    OnlyOpenClaimsAreResent,
    /// A new gateway learns of a death only if its own dial fails.
    NoWordOfDeaths,
}

struct Fleet {
    founders: BTreeSet<NodeId>,
    newcomers: BTreeSet<NodeId>,
    holder: NodeId,
    canceller: NodeId,
    faults: u8,
    claims: u8,
    /// If not, the request is served to its end.
    cancels: bool,
    /// The holder makes the ID up. A second claim is a retry.
    makes_id_up: bool,
    mistake: Option<Mistake>,
}

impl Fleet {
    /// A letter for each gateway, in their order as homes of the ID: `h` is the holder, `c` the
    /// canceller, and `g` any other. One in capitals may join later.
    fn new(letters: &str, faults: u8) -> Self {
        let mut rest = BTreeSet::from_iter((1..=letters.len() as u64).map(NodeId));
        let ranked = Vec::from_iter(letters.chars().map(|letter| {
            let first = homes_among(&Vec::from_iter(rest.iter().copied()), KEY.shard())[0];
            (letter, rest.take(&first).unwrap())
        }));
        let all = |is_it: fn(&char) -> bool| {
            BTreeSet::from_iter(ranked.iter().filter(|it| is_it(&it.0)).map(|it| it.1))
        };
        let the = |letter| ranked[letters.to_lowercase().find(letter).unwrap()].1;
        let (founders, newcomers) = (all(char::is_ascii_lowercase), all(char::is_ascii_uppercase));
        let (holder, canceller) = (the('h'), the('c'));
        Self {
            founders,
            newcomers,
            holder,
            canceller,
            faults,
            claims: 1,
            cancels: true,
            makes_id_up: false,
            mistake: None,
        }
    }

    fn key(&self) -> RequestKey {
        let mut key = KEY;
        if self.makes_id_up {
            key.0[12..].copy_from_slice(&(self.holder.0 as u32).to_be_bytes());
        }
        key
    }

    fn is_pair(&self) -> bool {
        self.founders.len() == 2 && self.newcomers.is_empty()
    }

    fn is_actor(&self, node: NodeId) -> bool {
        node == self.holder || node == self.canceller
    }

    fn check(self) -> impl Checker<Self> {
        let threads = thread::available_parallelism().map_or(1, usize::from).min(8);
        self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
    }
}

impl Model for Fleet {
    type State = World;
    type Action = Move;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, moves: &mut Vec<Move>) {
        if !world.is_decided() {
            moves.extend(world.moves(self));
        }
    }

    fn next_state(&self, world: &World, next: Move) -> Option<World> {
        let mut world = world.clone();
        world.play(self, next);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        if !self.cancels {
            return vec![
                Property::always(STAYS_KNOWN, |fleet: &Self, world: &World| {
                    world.is_known_at_its_homes(fleet.holder) != Some(false)
                }),
                Property::sometimes("a home knows an ended ID", |fleet: &Self, world: &World| {
                    world.is_known_at_its_homes(fleet.holder).is_some()
                }),
            ];
        }
        vec![
            Property::always(NO_SURVIVOR, |_, world: &World| {
                !world.is_confirmed() || world.claim != ClaimState::Granted || !world.is_claim_older
            }),
            Property::always(NO_LATECOMER, |_, world: &World| {
                let is_granted = world.claim == ClaimState::Granted;
                !world.is_confirmed()
                    || !is_granted
                    || world.may_be_forgotten
                    || world.is_in_the_dark
            }),
            Property::sometimes("a 200 ends a stream", |_, world: &World| world.was_revoked),
            Property::sometimes(
                "an ID that is made up needs nobody",
                |fleet: &Self, world: &World| {
                    !fleet.makes_id_up || world.is_served_alone(fleet.holder)
                },
            ),
        ]
    }
}

/// `BATON_FLEETS` and `BATON_FAULTS` replace the arguments.
fn holds(fleets: &str, faults: u8, claims: u8, makes_id_up: bool) {
    let faults = env::var("BATON_FAULTS").map_or(faults, |it| it.parse().unwrap());
    for letters in env::var("BATON_FLEETS").unwrap_or(fleets.into()).split_whitespace() {
        let checker = Fleet { claims, makes_id_up, ..Fleet::new(letters, faults) }.check();
        println!("{letters}, {faults} faults: {} states", checker.unique_state_count());
        for promise in [NO_SURVIVOR, NO_LATECOMER] {
            if let Some(path) = checker.discovery(promise) {
                panic!("{letters}: it is false that {promise}, after {:?}", path.into_actions());
            }
        }
        checker.assert_properties();
    }
}

fn is_found_out(mistake: Mistake, letters: &str, faults: u8, promise: &'static str) {
    let cancels = promise != STAYS_KNOWN;
    let fleet = Fleet { mistake: Some(mistake), cancels, ..Fleet::new(letters, faults) };
    let until = HasDiscoveries::AnyOf([promise].into());
    let checker = fleet.checker().finish_when(until).spawn_dfs().join();
    println!("{:?}", checker.assert_any_discovery(promise).into_actions());
}

#[test]
fn no_order_of_events_gets_a_stream_past_a_200() {
    holds("hc hcg gghc Gghc Ghgc Hgc Hggc Cggh", 1, 1, false);
}

#[test]
fn nor_does_a_death_before_the_holder_is_known() {
    holds("Hc hc", 2, 1, false);
    is_found_out(Mistake::NoWordOfDeaths, "Hc", 2, NO_SURVIVOR);
}

#[test]
fn nor_does_an_id_that_was_made_up_and_served_with_no_quorum() {
    holds("hc hcg gghc Hgc Hggc Cggh", 1, 1, true);
    holds("hc", 1, 2, true);
    holds("hcg", 0, 2, true);
}

#[test]
fn a_late_answer_to_an_earlier_claim_grants_nothing() {
    holds("gghc", 0, 2, false);
}

#[test]
fn an_ended_id_outlives_its_homes() {
    for letters in ["hc", "hcg", "ggch", "Gghc"] {
        let checker = Fleet { cancels: false, ..Fleet::new(letters, 1) }.check();
        println!("{letters}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn resending_only_open_claims_is_found_out() {
    is_found_out(Mistake::OnlyOpenClaimsAreResent, "hcg", 1, STAYS_KNOWN);
}

#[test]
fn an_old_home_that_keeps_its_tombstones_is_found_out() {
    is_found_out(Mistake::NoHandover, "Gghc", 1, NO_LATECOMER);
}

#[test]
fn trusting_a_change_of_homes_before_it_is_confirmed_is_found_out() {
    is_found_out(Mistake::TrustUnconfirmedDelegation, "Ghgc", 1, NO_SURVIVOR);
}

#[test]
fn forgetting_what_an_earlier_life_delegated_is_found_out() {
    is_found_out(Mistake::ForgetEarlierLife, "hcg", 1, NO_SURVIVOR);
}

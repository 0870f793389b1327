//! Every order of events among a few real [`Directory`](crate::directory::Directory)s, through
//! restarts, broken links, partitions, joins, drains and retirements. Then random orders with many
//! more faults: see [`walk`]. A few that neither would come upon are written out in [`plots`].
//!
//! The tests allow one fault among up to four gateways, and take a few thousand walks. For more:
//!
//! ```text
//! BATON_FAULTS=2 BATON_FLEETS="gghc GGhc" cargo test -p baton-registry past_a_200 -- --nocapture
//! BATON_WALKS=1000000 cargo test -p baton-registry many_faults
//! ```

mod ledger;
mod plots;
mod walk;
mod world;

use std::collections::BTreeSet;
use std::{env, thread};

use baton_protocol::{Life, NodeId, RequestKey};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::view::homes_among;
use ledger::Ledger;
use world::{KEY, Move, World};

const NO_SURVIVOR: &str = "no request that came before its cancel is served after a 200";
const NO_LATECOMER: &str = "nor is a later one, while any gateway that knew of the cancel lives";
const ONE_BODY: &str = "no ID is served with two bodies, unless a gateway has died with the first";
const STAYS_KNOWN: &str = "every home learns of an ID that has ended, unless its holder dies";
const CATCHES_UP: &str = "once all is healed, every gateway is a home and has its votes";

type IsBroken = fn(&Ledger) -> bool;

const PROMISES: [(&str, IsBroken); 3] = [
    (NO_SURVIVOR, Ledger::has_survivor),
    (NO_LATECOMER, Ledger::has_latecomer),
    (ONE_BODY, |ledger| ledger.bodies() > 1),
];

/// A wrong protocol, made by tampering with a directory's inputs.
#[derive(Clone, Copy, PartialEq)]
enum Mistake {
    /// A gateway keeps its tombstones to itself.
    NoHandover,
    /// A gateway whose homes change takes it that the old ones know at once.
    TrustUnconfirmedDelegation,
    /// A gateway that restarts takes it that nobody speaks for it yet.
    ForgetEarlierLife,
    /// A home that restarts is not told of the IDs that have ended.
    OnlyOpenClaimsAreResent,
    /// A new gateway learns of a death only if its own dial fails.
    NoWordOfDeaths,
    /// A gateway whose dial fails takes the other for dead.
    RefusalIsDeath,
    VoteBeforeCatchingUp,
    /// A home counts a handover from before a gateway restarted.
    AnyEpochWillDo,
    /// What is handed over does not overrule a claim that came first.
    FirstRivalStays,
    /// A gateway leaves what it knows to one that is leaving too.
    AnyHeirWillDo,
    /// The gateways on the list are taken for all that there are.
    SizeIsNotGiven,
    /// The cancel of a made-up ID waits only for gateways that are known.
    MakerIsNotAwaited,
}

#[derive(Clone)]
struct Fleet {
    /// In their order as homes of the ID.
    ranked: Vec<NodeId>,
    founders: BTreeSet<NodeId>,
    newcomers: BTreeSet<NodeId>,
    holder: NodeId,
    rival: Option<NodeId>,
    canceller: Option<NodeId>,
    faults: u8,
    /// By each claimant.
    claims: u8,
    /// The holder makes the ID up. A second claim is a retry.
    makes_id_up: bool,
    /// A claim that follows an end is a resume.
    resumes: bool,
    /// A request that has ended has left tokens at its gateway.
    has_tokens: bool,
    /// Every gateway may be slow, and may drain or be retired.
    is_unhurried: bool,
    /// Everything on a claimant's links may wait, and not only its claims.
    has_slow_handovers: bool,
    /// A claim has no body until that has been parsed.
    has_slow_parsers: bool,
    /// From its second life on, each is less than the one before.
    do_clocks_go_back: bool,
    mistake: Option<Mistake>,
}

impl Fleet {
    /// A letter for each gateway, in their order as homes of the ID: `h` is the holder, `r` its rival,
    /// `c` the canceller, and `g` any other. One in capitals may join later.
    fn new(letters: &str, faults: u8) -> Self {
        let mut rest = BTreeSet::from_iter((1..=letters.len() as u64).map(NodeId));
        let ranked = Vec::from_iter(letters.chars().map(|letter| {
            let first = homes_among(&Vec::from_iter(rest.iter().copied()), KEY.shard())[0];
            (letter, rest.take(&first).unwrap())
        }));
        let all = |is_it: fn(&char) -> bool| {
            BTreeSet::from_iter(ranked.iter().filter(|it| is_it(&it.0)).map(|it| it.1))
        };
        let the = |letter| letters.to_lowercase().find(letter).map(|index| ranked[index].1);
        Self {
            ranked: ranked.iter().map(|it| it.1).collect(),
            founders: all(char::is_ascii_lowercase),
            newcomers: all(char::is_ascii_uppercase),
            holder: the('h').unwrap(),
            rival: the('r'),
            canceller: the('c'),
            faults,
            claims: 1,
            makes_id_up: false,
            resumes: false,
            has_tokens: true,
            is_unhurried: false,
            has_slow_handovers: false,
            has_slow_parsers: false,
            do_clocks_go_back: false,
            mistake: None,
        }
    }

    fn for_walks(letters: &str) -> Self {
        Self { claims: 3, is_unhurried: true, ..Self::new(letters, 6) }
    }

    fn key(&self) -> RequestKey {
        let mut key = KEY;
        if self.makes_id_up {
            key.0[12..].copy_from_slice(&(self.holder.0 as u32).to_be_bytes());
        }
        key
    }

    /// The life that a directory is told of.
    fn told(&self, life: Life) -> Life {
        match self.mistake {
            Some(Mistake::AnyEpochWillDo) => Life(1),
            _ if self.do_clocks_go_back && life > Life(1) => Life(u64::MAX - life.0),
            _ => life,
        }
    }

    fn is_claimant(&self, node: NodeId) -> bool {
        node == self.holder || Some(node) == self.rival
    }

    fn is_actor(&self, node: NodeId) -> bool {
        self.is_unhurried || self.is_claimant(node) || Some(node) == self.canceller
    }

    fn may_go(&self, node: NodeId) -> bool {
        self.is_unhurried || !self.is_actor(node)
    }

    /// Where there is only a cancel to outlive, the end of a client's own ID adds nothing.
    fn ends_requests(&self) -> bool {
        self.canceller.is_none() || self.rival.is_some() || self.makes_id_up
    }

    /// With nobody to contend with, there is only the ID's memory to check.
    fn is_quiet(&self) -> bool {
        self.canceller.or(self.rival).is_none()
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
        if self.is_quiet() || !world.ledger.is_decided() {
            moves.extend(world.moves(self));
        }
    }

    fn next_state(&self, world: &World, next: Move) -> Option<World> {
        let mut world = world.clone();
        world.play(self, next);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        if self.is_quiet() {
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
            Property::always(NO_SURVIVOR, |_, world: &World| !world.ledger.has_survivor()),
            Property::always(NO_LATECOMER, |_, world: &World| !world.ledger.has_latecomer()),
            Property::always(ONE_BODY, |_, world: &World| world.ledger.bodies() <= 1),
            Property::sometimes("a request is served", |_, world: &World| {
                world.ledger.bodies() > 0
            }),
            Property::sometimes("a 200 ends a stream", |fleet: &Self, world: &World| {
                fleet.canceller.is_none() || world.ledger.was_revoked
            }),
            Property::sometimes(
                "an ID that is made up needs nobody",
                |fleet: &Self, world: &World| {
                    !fleet.makes_id_up || world.is_served_alone(fleet.holder)
                },
            ),
        ]
    }
}

fn setting<T: std::str::FromStr>(name: &str, default: T) -> T {
    env::var(name).map_or(default, |it| it.parse().ok().expect(name))
}

/// `BATON_FLEETS` and `BATON_FAULTS` replace the arguments.
fn holds(fleets: &str, faults: u8, claims: u8, makes_id_up: bool) {
    holds_for(fleets, faults, |fleet| Fleet { claims, makes_id_up, ..fleet });
}

fn holds_for(fleets: &str, faults: u8, alter: impl Fn(Fleet) -> Fleet) {
    let faults = setting("BATON_FAULTS", faults);
    for letters in setting("BATON_FLEETS", fleets.to_owned()).split_whitespace() {
        let checker = alter(Fleet::new(letters, faults)).check();
        println!("{letters}, {faults} faults: {} states", checker.unique_state_count());
        for (promise, _) in PROMISES {
            if let Some(path) = checker.discovery(promise) {
                panic!("{letters}: it is false that {promise}, after {:?}", path.into_actions());
            }
        }
        checker.assert_properties();
    }
}

fn holds_on_walks(fleets: &str, makes_id_up: bool) {
    holds_on_walks_for(fleets, |fleet| Fleet { makes_id_up, ..fleet });
}

fn holds_on_walks_for(fleets: &str, alter: impl Fn(Fleet) -> Fleet) {
    for letters in setting("BATON_FLEETS", fleets.to_owned()).split_whitespace() {
        let fleet = alter(Fleet::for_walks(letters));
        if let Some((promise, seed, path)) =
            walk::first_breach(&fleet, 0..setting("BATON_WALKS", 500))
        {
            panic!("{letters}, walk {seed}: it is false that {promise}, after {path:?}");
        }
    }
}

fn is_found_out(mistake: Mistake, letters: &str, faults: u8, promise: &'static str) {
    let fleet = Fleet { mistake: Some(mistake), ..Fleet::new(letters, faults) };
    let until = HasDiscoveries::AnyOf([promise].into());
    let checker = fleet.checker().finish_when(until).spawn_dfs().join();
    println!("{:?}", checker.assert_any_discovery(promise).into_actions());
}

fn is_found_out_on_a_walk(mistake: Mistake, fleet: Fleet) {
    let fleet = Fleet { mistake: Some(mistake), ..fleet };
    let (promise, seed, path) = walk::first_breach(&fleet, 0..200_000).expect("none found it");
    println!("walk {seed}: it is false that {promise}, after {path:?}");
}

#[test]
fn no_order_of_events_gets_a_stream_past_a_200() {
    holds("hc hcg gghc Gghc Ghgc Hgc Hggc Cggh", 1, 1, false);
}

#[test]
fn nor_does_a_slow_handover() {
    holds_for("hc hcg gghc Hc Hgc", 1, |fleet| Fleet { has_slow_handovers: true, ..fleet });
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
fn no_order_of_events_serves_one_id_with_two_bodies() {
    holds("hr Hr", 2, 1, false);
    holds("hrg", 0, 1, false);
    holds("hr rh Hr", 1, 1, true);
}

#[test]
fn many_faults_break_no_promise_among_few_gateways() {
    holds_on_walks("hrc hrC Hrc hRC", false);
}

#[test]
fn many_faults_break_no_promise_among_more() {
    holds_on_walks("gghrc ggghrc GGhrc GHgRc", false);
}

#[test]
fn many_faults_break_no_promise_to_an_id_that_was_made_up() {
    holds_on_walks("hrc ggHrc Ggchr", true);
}

#[test]
fn nor_do_clocks_that_go_back() {
    holds_on_walks_for("hrc ggghc", |fleet| Fleet { do_clocks_go_back: true, ..fleet });
}

#[test]
fn a_claim_that_begins_with_no_body_breaks_no_promise() {
    let alter = |fleet| Fleet { has_slow_parsers: true, ..fleet };
    holds_for("hc hr", 1, alter);
    holds_for("gghc", 0, alter);
    holds_on_walks_for("hrc Hrc gghrc", alter);
    holds_on_walks_for("hrc ggHrc", |fleet| Fleet { makes_id_up: true, ..alter(fleet) });
}

#[test]
fn a_retry_of_a_request_that_had_no_token_breaks_no_promise() {
    let alter = |fleet| Fleet { has_tokens: false, claims: 2, ..fleet };
    holds_for("hr hc", 0, alter);
    holds_on_walks_for("hrc gghrc", alter);
}

#[test]
fn an_ended_id_outlives_its_homes() {
    for letters in ["hg", "hgg", "gggh", "Gghg"] {
        let checker = Fleet::new(letters, 1).check();
        println!("{letters}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn resending_only_open_claims_is_found_out() {
    is_found_out(Mistake::OnlyOpenClaimsAreResent, "hgg", 1, STAYS_KNOWN);
}

#[test]
fn a_gateway_that_keeps_its_tombstones_is_found_out() {
    is_found_out(Mistake::NoHandover, "Gghc", 1, NO_LATECOMER);
}

#[test]
fn taking_a_refused_dial_for_a_death_is_found_out() {
    is_found_out(Mistake::RefusalIsDeath, "hc", 1, NO_SURVIVOR);
    is_found_out(Mistake::RefusalIsDeath, "hr", 2, ONE_BODY);
}

#[test]
fn voting_before_catching_up_is_found_out() {
    is_found_out_on_a_walk(Mistake::VoteBeforeCatchingUp, Fleet::for_walks("hrc"));
}

#[test]
fn taking_a_wiped_list_for_the_whole_fleet_is_found_out() {
    is_found_out_on_a_walk(Mistake::SizeIsNotGiven, Fleet::for_walks("hc"));
}

#[test]
fn confirming_a_cancel_without_the_ids_maker_is_found_out() {
    let fleet = Fleet { makes_id_up: true, ..Fleet::for_walks("Hc") };
    is_found_out_on_a_walk(Mistake::MakerIsNotAwaited, fleet);
}

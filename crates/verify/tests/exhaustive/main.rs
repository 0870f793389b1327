//! Every order of events in a tiny world, on the real `Decode`, `Pool` and `Nic`.
//!
//! A sender that has its ticket may get any of its writes to the NIC at any moment, any number of
//! times or never, which covers delay, reordering, duplicates and loss. A write that has passed its
//! check may wait for ever for its copy. Commands and events wait in queues. A request may be
//! cancelled, and the NIC killed, at any point.
//!
//! The nodes cannot be cloned or hashed. So a state is the moves that led to it, played again from
//! the start, and two states are the same if all that went into the nodes and came out of them is.

mod moves;

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};

use baton_decode::Decode;
use baton_fabric::verbs::{Command, Epoch, Event};
use baton_fabric::{FenceKind, Nic, Permit, wire::Write};
use baton_model::{PAGE_TOKENS, Profile, TokenId};
use baton_pool::{Counts, Ticket};
use baton_protocol::seal::{self, Origin, PromptDigest};
use baton_protocol::{AttemptId, NodeId, Priority, Reserve, Tenant};
use baton_verify::{Ram, decode_node, page_bytes};
use stateright::{Checker, HasDiscoveries, Model, Property};

const NO_STRAY: &str = "no copy lands on a page that is live or has another generation";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Reserve,
    Cancel(usize),
    DeliverCommand,
    DeliverEvent,
    Check {
        request: usize,
        position: usize,
    },
    Copy(usize),
    /// Drain only: the sender's word, behind its last write, that it will write no more.
    End(usize),
    /// Drain only.
    LosePatience,
    Step,
    KillNic,
}

/// A wrong fence, made by handing decode a forged proof.
#[derive(Clone, Copy, PartialEq)]
enum Mistake {
    FreeAtCancel,
    CheckButDoNotWaitForCopies,
}

struct Tiny {
    fence: FenceKind,
    pages: u32,
    prompts: Vec<Prompt>,
    copies_under_way_max: usize,
    mistake: Option<Mistake>,
}

struct Prompt {
    reserve: Reserve,
    sealed: Vec<Vec<u8>>,
}

struct World<'a> {
    tiny: &'a Tiny,
    decode: Decode<Ram>,
    nic: Nic<Ram>,
    ram: Ram,
    permits: Vec<(Write, Permit)>,
    seen: Seen,
}

/// With the pool, this determines what the nodes will do next.
#[derive(Default, Hash)]
struct Seen {
    requests: Vec<Request>,
    commands: VecDeque<Command>,
    events: VecDeque<Event>,
    open_epoch: Option<Epoch>,
    nic_was_killed: bool,
    stray_copies: usize,
}

#[derive(Default, Hash)]
struct Request {
    ticket: Option<Ticket>,
    /// Its sender has the ticket, and has not sent `End`.
    may_write: Option<Epoch>,
    is_wanted: bool,
    /// What the NIC has been told since it bound the ticket, until it reports it closed.
    at_nic: Option<AtNic>,
}

#[derive(Default, Hash)]
struct AtNic {
    copied: u8,
    closed: bool,
    ended: bool,
    patience_lost: bool,
}

impl Tiny {
    fn new(fence: FenceKind, pages: u32, prompt_pages: &[usize]) -> Self {
        let prompts = prompt_pages.iter().enumerate().map(|(index, &pages)| {
            let tokens = vec![TokenId(index as u32); pages * PAGE_TOKENS];
            let origins: Vec<Origin> = Origin::chain(Tenant([0; 16]), &tokens).collect();
            let mut sealed = vec![vec![index as u8; page_bytes()]; pages];
            (0..pages).for_each(|at| seal::seal(&mut sealed[at], at, origins[at]));
            let reserve = Reserve {
                attempt: AttemptId(index as u64),
                priority: Priority::Running,
                prefill: NodeId(1),
                tokens: tokens.len() as u32,
                digest: PromptDigest::of(origins),
                max_tokens: 1,
                ignore_eos: true,
            };
            Prompt { reserve, sealed }
        });
        Self { fence, pages, prompts: prompts.collect(), copies_under_way_max: 2, mistake: None }
    }

    fn replay(&self, moves: &[Move]) -> World<'_> {
        let ram = Ram::new(self.pages);
        let decode = decode_node(&ram, Profile::Instant, 0);
        let nic = Nic::new(decode.pool().incarnation(), ram.for_nic(), self.fence);
        let (permits, seen) = (Vec::new(), Seen::default());
        let mut world = World { tiny: self, decode, nic, ram, permits, seen };
        moves.iter().for_each(|&next| world.play(next));
        world
    }

    fn state(&self, moves: Vec<Move>) -> State {
        let world = self.replay(&moves);
        let writes: Vec<&Write> = world.permits.iter().map(|(write, _)| write).collect();
        let decode = (format!("{:?}", world.decode.pool()), world.decode.wake_at());
        let all = (&world.seen, writes, decode, world.decode.counters().seal_failures);
        State { fingerprint: BuildHasherDefault::<DefaultHasher>::new().hash_one(all), moves }
    }

    fn check(self) -> impl Checker<Self> {
        let checker = self.checker().threads(2).finish_when(HasDiscoveries::AnyFailures);
        checker.spawn_bfs().join()
    }
}

#[derive(Clone, Debug)]
struct State {
    moves: Vec<Move>,
    fingerprint: u64,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.fingerprint.hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
    }
}

impl Model for Tiny {
    type State = State;
    type Action = Move;

    fn init_states(&self) -> Vec<State> {
        vec![self.state(Vec::new())]
    }

    fn actions(&self, state: &State, moves: &mut Vec<Move>) {
        let world = self.replay(&state.moves);
        if world.seen.stray_copies == 0 {
            moves.extend(world.moves());
        }
    }

    fn next_state(&self, state: &State, next: Move) -> Option<State> {
        Some(self.state([&state.moves[..], &[next]].concat()))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_STRAY, |tiny, state| {
                tiny.replay(&state.moves).seen.stray_copies == 0
            }),
            Property::<Self>::always(
                "pages add up, pass their seals and can all come back",
                |tiny, state| {
                    let (world, pages) = (tiny.replay(&state.moves), tiny.pages as usize);
                    let Counts { free, receiving, live, quarantined } = world.counts();
                    free + receiving + live + quarantined == pages
                        && world.decode.counters().seal_failures == 0
                        && world.wind_down().free == pages
                },
            ),
            // Without this, a world in which nothing happens would pass.
            Property::<Self>::sometimes(
                "a late write is refused beside a live stranger",
                |tiny, state| {
                    let mut world = tiny.replay(&state.moves);
                    let late = Move::Check { request: 0, position: 0 };
                    if !world.moves().contains(&late) || world.seen.requests[0].is_wanted {
                        return false;
                    }
                    let refused = world.nic.refused();
                    world.play(late);
                    world.counts().live > 0 && world.nic.refused() > refused
                },
            ),
        ]
    }
}

fn holds(fence: FenceKind, pages: u32, prompt_pages: &[usize]) {
    let checker = Tiny::new(fence, pages, prompt_pages).check();
    println!("{fence}, {pages} pages, {prompt_pages:?}: {} states", checker.unique_state_count());
    if let Some(path) = checker.discovery(NO_STRAY) {
        panic!("a stale write lands after {:?}", path.into_actions());
    }
    checker.assert_properties();
}

fn counterexample(mistake: Mistake) -> Vec<Move> {
    let tiny = Tiny { mistake: Some(mistake), ..Tiny::new(FenceKind::Revoke, 2, &[2, 2]) };
    let moves = tiny.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    moves.assert_any_discovery(NO_STRAY).into_actions()
}

#[test]
fn no_order_of_events_gets_a_write_past_the_revoke_fence() {
    holds(FenceKind::Revoke, 2, &[2, 1, 1]);
    holds(FenceKind::Revoke, 3, &[2, 1, 3]);
}

#[test]
fn no_order_of_events_gets_a_write_past_the_drain_fence() {
    holds(FenceKind::Drain, 2, &[2, 1, 1]);
    holds(FenceKind::Drain, 3, &[2, 1, 3]);
}

#[test]
fn freeing_at_cancel_is_found_out() {
    let moves = counterexample(Mistake::FreeAtCancel);
    println!("{moves:?}");
    assert!(matches!(moves[..], [.., Move::Copy(_)]));
}

#[test]
fn checking_writes_without_waiting_for_their_copies_is_found_out() {
    let moves = counterexample(Mistake::CheckButDoNotWaitForCopies);
    println!("{moves:?}");
    assert!(matches!(moves[..], [.., Move::Copy(_)]));
}

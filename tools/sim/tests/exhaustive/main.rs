//! Every order of events in a tiny world, on the real worker, sidecar, `Pool` and `Nic`.
//!
//! A sender that has its ticket may get any of its writes to the NIC at any moment, any number of
//! times or never, which covers delay, reordering, duplicates and loss. A write that has passed its
//! check may wait for ever for its copy. Commands, events and jobs wait in queues. A request may be
//! cancelled, and the NIC killed, at any point. [`source`] does the same for the sender, and
//! [`sidecar`] for one whose asks wait for their pages.
//!
//! Over RDMA, a [`device`] checks and copies in place of the NIC.

mod copies;
mod device;
mod model;
mod replay;
mod sidecar;
mod source;
mod world;

use baton_model::{PAGE_TOKENS, Profile, TokenId};
use baton_protocol::{Priority, Reply, Reserve, Role};
use baton_sim::rig::{Machine, Solo, blocks_of, reservation, sealed_pages};
use baton_transport::FenceKind;
use stateright::{Checker, HasDiscoveries, Model};

use device::Step;
use model::NO_STRAY;
use world::Move;

/// How many writes may wait between their check and their copy.
const COPIES_UNDER_WAY_MAX: usize = 2;

/// A wrong fence, made by handing decode a forged proof or a false word.
#[derive(Clone, Copy, PartialEq)]
enum Mistake {
    FreeAtCancel,
    CheckButDoNotWaitForCopies,
    WithdrawWhatWasPassedOn,
    FailButDoNotWaitForTheFlush,
}

/// What stays the same in every order of events.
struct Tiny {
    fence: FenceKind,
    is_rdma: bool,
    pages: u32,
    prompts: Vec<Prompt>,
    mistake: Option<Mistake>,
    /// What the source's sidecar says to a hello.
    welcome: Reply,
}

struct Prompt {
    reserve: Reserve,
    sealed: Vec<Vec<u8>>,
}

impl Tiny {
    fn new(fence: FenceKind, pages: u32, prompt_pages: &[usize]) -> Self {
        let prompts = prompt_pages.iter().enumerate();
        Self::of(
            fence,
            pages,
            prompts.map(|(index, &pages)| vec![TokenId(index as u32); pages * PAGE_TOKENS]),
        )
    }

    fn of(fence: FenceKind, pages: u32, prompts: impl Iterator<Item = Vec<TokenId>>) -> Self {
        let prompts = prompts.zip(0..).map(|(tokens, attempt)| Prompt {
            reserve: reservation(attempt, Priority::Running, tokens.len(), blocks_of(&tokens)),
            sealed: sealed_pages(&tokens),
        });
        let source = Machine::new(Role::Prefill, pages, Profile::Instant, 0, Default::default());
        let (prompts, welcome) = (prompts.collect(), Solo::new(source).welcome.unwrap());
        Self { fence, is_rdma: false, pages, prompts, mistake: None, welcome }
    }

    fn check(self) -> impl Checker<Self> {
        let checker = self.checker().threads(2).finish_when(HasDiscoveries::AnyFailures);
        checker.spawn_bfs().join()
    }
}

fn holds(fence: FenceKind, pages: u32, prompt_pages: &[usize]) {
    holds_in(Tiny::new(fence, pages, prompt_pages), &format!("{prompt_pages:?}"));
}

fn holds_in(tiny: Tiny, name: &str) {
    let (fence, pages, checker) = (tiny.fence, tiny.pages, tiny.check());
    println!("{fence}, {pages} pages, {name}: {} states", checker.unique_state_count());
    if let Some(path) = checker.discovery(NO_STRAY) {
        panic!("a stale write lands after {:?}", path.into_actions());
    }
    checker.assert_properties();
}

fn counterexample(fence: FenceKind, mistake: Mistake) -> Vec<Move> {
    let is_rdma = mistake == Mistake::FailButDoNotWaitForTheFlush;
    let tiny = Tiny { mistake: Some(mistake), is_rdma, ..Tiny::new(fence, 2, &[2, 2]) };
    let checker = tiny.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    checker.assert_any_discovery(NO_STRAY).into_actions()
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
fn no_order_of_events_gets_a_write_past_a_lanes_flush() {
    for (pages, prompt_pages) in [(2, [2, 2]), (2, [1, 1])] {
        let tiny = Tiny { is_rdma: true, ..Tiny::new(FenceKind::Revoke, pages, &prompt_pages) };
        holds_in(tiny, &format!("{prompt_pages:?} over RDMA"));
    }
}

/// The first two have their first page in common, and the third needs the room.
#[test]
fn no_order_of_events_gets_a_write_into_a_page_that_is_shared_or_cached() {
    let prompts = [[0, 0], [0, 1], [2, 2]].map(|pages| pages.map(|id| [TokenId(id); PAGE_TOKENS]));
    let prompts = prompts.iter().map(|pages| pages.concat());
    holds_in(Tiny::of(FenceKind::Revoke, 4, prompts), "a shared prefix");
}

#[test]
fn freeing_at_cancel_is_found_out() {
    let moves = counterexample(FenceKind::Revoke, Mistake::FreeAtCancel);
    println!("{moves:?}");
    assert!(matches!(moves[..], [.., Move::Copy(_)]));
}

#[test]
fn checking_writes_without_waiting_for_their_copies_is_found_out() {
    let moves = counterexample(FenceKind::Revoke, Mistake::CheckButDoNotWaitForCopies);
    println!("{moves:?}");
    assert!(matches!(moves[..], [.., Move::Copy(_)]));
}

#[test]
fn failing_a_queue_pair_without_waiting_for_its_flush_is_found_out() {
    let moves = counterexample(FenceKind::Revoke, Mistake::FailButDoNotWaitForTheFlush);
    assert!(matches!(moves[..], [.., Move::Lane(_, Step::Copy)]), "{moves:?}");
}

#[test]
fn withdrawing_a_ticket_that_a_sender_has_is_found_out() {
    let moves = counterexample(FenceKind::Drain, Mistake::WithdrawWhatWasPassedOn);
    assert!(matches!(moves[..], [.., Move::Copy(_)]), "{moves:?}");
}

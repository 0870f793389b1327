//! Every order of events at a sidecar that is asked for a prompt's pages before they exist.
//!
//! Its engine stages each prompt a page at a time, and may give up at any point. An ask may come before
//! its promise or after the end of that, and may be aborted, break or wait too long.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use baton_model::PAGE_TOKENS;
use baton_pool::Page;
use baton_protocol::{AttemptId, BlockHash, Call, CallerId, Promise, Reply};
use baton_sim::rig::{CheckedMemory, destination};
use baton_transfer::{Action as Transfer, Job, Sabotage, devices::Event};
use baton_transport::Memory;
use baton_transport::send::{self, Command, Outcome, TransferId};
use baton_vllm::engine::{Answer, Id, Order};
use baton_vllm::{Action, Settings, Sidecar, sealed_bytes};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::replay::State;

const DECODE: CallerId = CallerId(1);
const BLOCK_BYTES: usize = 128;

const NOTHING_WRONG: &str =
    "each page that is sent is pinned and the one asked for, and every ask ends and lets go";

struct Promised {
    pages: u32,
    /// Each page is filled with its number, which is also its name.
    prompts: [[u8; 2]; 2],
    sabotage: Sabotage,
}

/// All but the last two are of the prompt in that place.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Promise(usize),
    Stage(usize),
    Fill(usize),
    Unstage(usize),
    End(usize),
    Ask(usize),
    Abort(usize),
    EndTransfer(usize, Outcome),
    RunJob(usize),
    Wait,
}

struct World<'a> {
    promised: &'a Promised,
    sidecar: Sidecar<CheckedMemory>,
    memory: CheckedMemory,
    jobs: Vec<Job>,
    now: Duration,
    transfers: BTreeMap<TransferId, usize>,
    prompts: [Prompt; 2],
}

#[derive(Default, Hash)]
struct Prompt {
    is_promised: bool,
    has_ended: bool,
    stages: usize,
    /// The pages that the engine has yet to fill, each with its number.
    blank: Option<Vec<(Page, u8)>>,
    was_asked: bool,
    /// It has been asked for, and has had no answer or abort.
    is_awaited: bool,
    /// What the sender has been given, while its transfer lasts.
    sent: Option<Vec<Page>>,
}

fn names(numbers: &[u8]) -> Vec<BlockHash> {
    numbers.iter().map(|&it| BlockHash([it; 16])).collect()
}

impl<'a> World<'a> {
    fn after(promised: &'a Promised, moves: &[Move]) -> Self {
        let Promised { pages, sabotage, .. } = *promised;
        let memory = CheckedMemory::new(pages, sealed_bytes(BLOCK_BYTES), true);
        let settings = Settings { layout: "".into(), nic_address: "".into(), sabotage };
        let mut world = Self {
            promised,
            sidecar: Sidecar::new(settings, memory.clone(), [0; 32]),
            memory,
            jobs: Vec::new(),
            now: Duration::ZERO,
            transfers: BTreeMap::new(),
            prompts: Default::default(),
        };
        moves.iter().for_each(|&next| world.play(next));
        world
    }

    fn state(&self, moves: Vec<Move>) -> State<Move> {
        let jobs = Vec::from_iter(self.jobs.iter().map(|job| Vec::from_iter(job.pages())));
        let ids = (0..self.promised.pages).map(baton_pool::PageId);
        let bytes = Vec::from_iter(ids.map(|id| self.memory.bytes(id)[0]));
        let wait = self.sidecar.wake_at().map(|at| at - self.now);
        let all = (&self.prompts, jobs, self.sidecar.pool(), bytes, wait);
        State { fingerprint: BuildHasherDefault::<DefaultHasher>::new().hash_one(all), moves }
    }

    fn moves(&self) -> Vec<Move> {
        let mut moves = vec![(Move::Wait, self.sidecar.wake_at().is_some())];
        moves.extend((0..self.jobs.len()).map(|place| (Move::RunJob(place), true)));
        for (place, it) in self.prompts.iter().enumerate() {
            let is_running = it.is_promised && !it.has_ended;
            let is_next = self.prompts[..place].iter().all(|it| it.is_promised);
            let is_whole = it.sent.as_ref().is_some_and(|pages| pages.len() == 2);
            moves.extend([
                (Move::Promise(place), !it.is_promised && is_next),
                (Move::Stage(place), is_running && it.blank.is_none() && it.stages < 2),
                (Move::Fill(place), it.blank.is_some()),
                (Move::Unstage(place), it.blank.is_some()),
                (Move::End(place), is_running),
                (Move::Ask(place), !it.was_asked),
                (Move::Abort(place), it.is_awaited),
                (Move::EndTransfer(place, Outcome::Broken), it.sent.is_some()),
                (Move::EndTransfer(place, Outcome::Sent), is_whole),
            ]);
        }
        moves.into_iter().filter_map(|(next, is_possible)| is_possible.then_some(next)).collect()
    }

    fn play(&mut self, next: Move) {
        let (now, Self { promised, sidecar, prompts, memory, .. }) = (self.now, &mut *self);
        let stage = |place: usize, prompt: &Prompt| Id((4 * place + prompt.stages) as u64);
        let (promise, attempt) = (|it| Promise(it as u64), |it| AttemptId(it as u64));
        match next {
            Move::Promise(it) => {
                prompts[it].is_promised = true;
                sidecar.order(now, Order::Promise { promise: promise(it), due_in_ms: None });
            }
            Move::Stage(it) => {
                prompts[it].stages += 1;
                let names = names(&promised.prompts[it][..prompts[it].stages]);
                let id = stage(it, &prompts[it]);
                sidecar.order(now, Order::Stage { id, names, is_optional: true });
            }
            Move::Fill(it) => {
                for (page, number) in prompts[it].blank.take().unwrap() {
                    memory.write(page, 0, &[number; BLOCK_BYTES]);
                }
                sidecar.order(now, Order::Filled { id: stage(it, &prompts[it]) });
            }
            Move::Unstage(it) => {
                prompts[it].blank = None;
                sidecar.order(now, Order::Release { id: stage(it, &prompts[it]) });
            }
            Move::End(it) => {
                prompts[it].has_ended = true;
                sidecar.order(now, Order::End { promise: promise(it) });
            }
            Move::Ask(it) => {
                (prompts[it].was_asked, prompts[it].is_awaited) = (true, true);
                let ask = Call::SendPages {
                    attempt: attempt(it),
                    blocks: names(&promised.prompts[it]),
                    destination: destination(2 * PAGE_TOKENS),
                    promise: Some(promise(it)),
                };
                sidecar.call(now, DECODE, ask);
            }
            Move::Abort(it) => {
                prompts[it].is_awaited = false;
                sidecar.call(now, DECODE, Call::Abort(attempt(it)));
            }
            Move::EndTransfer(it, outcome) => {
                prompts[it].sent = None;
                let (id, _) = self.transfers.extract_if(.., |_, of| *of == it).next().unwrap();
                self.sidecar.handle(now, Event::Send(send::Event::Ended { id, outcome }));
            }
            Move::RunJob(place) => {
                let done = self.jobs.remove(place).run(&mut self.memory);
                self.sidecar.handle(now, Event::Job(done));
            }
            Move::Wait => {
                self.now = self.sidecar.wake_at().unwrap();
                self.sidecar.tick(self.now);
            }
        }
        while let Some(action) = self.sidecar.poll_action() {
            self.carry_out(next, action);
        }
    }

    fn carry_out(&mut self, cause: Move, action: Action) {
        match (cause, action) {
            (Move::Stage(place), Action::Answer(Answer::Pages { pages, .. })) => {
                let page = |id| Page { id, generation: self.sidecar.pool().generation(id) };
                let numbered = pages.into_iter().zip(self.promised.prompts[place]);
                let blank = numbered.filter_map(|(id, number)| Some((page(id?), number)));
                self.prompts[place].blank = Some(blank.collect());
            }
            (Move::Ask(place), Action::Transfer(Transfer::Send(Command::Open { id, .. }))) => {
                self.transfers.insert(id, place);
                self.prompts[place].sent = Some(Vec::new());
            }
            (_, Action::Transfer(Transfer::Send(Command::Send { id, pages }))) => {
                self.prompts[self.transfers[&id]].sent.as_mut().unwrap().extend(pages);
            }
            (_, Action::Transfer(Transfer::Job(job))) => self.jobs.push(job),
            (_, Action::Transfer(Transfer::Reply(_, reply))) => {
                let (Reply::Sent { attempt, .. }
                | Reply::Refused { attempt, .. }
                | Reply::Failed { attempt, .. }) = reply
                else {
                    return;
                };
                self.prompts[attempt.0 as usize].is_awaited = false;
            }
            _ => {}
        }
    }

    fn sends_the_right_pages(&self) -> bool {
        self.prompts.iter().zip(self.promised.prompts).all(|(prompt, numbers)| {
            prompt.sent.iter().flatten().zip(numbers).all(|(&page, number)| {
                self.sidecar.pool().pins(page) > Some(0)
                    && self.memory.bytes(page.id)[..BLOCK_BYTES] == [number; BLOCK_BYTES]
            })
        })
    }

    /// The engine gives up, and threads finish. With no abort and no timer, every ask must then have
    /// been answered, and every page be back.
    fn wind_down(mut self) -> bool {
        let helps = |world: &Self, next: &Move| match *next {
            Move::Promise(_) | Move::End(_) | Move::Unstage(_) | Move::RunJob(_) => true,
            Move::EndTransfer(_, Outcome::Sent) => true,
            Move::EndTransfer(place, _) => !world.prompts[place].is_awaited,
            _ => false,
        };
        while let Some(next) = self.moves().into_iter().find(|it| helps(&self, it)) {
            self.play(next);
        }
        self.prompts.iter().all(|it| !it.is_awaited)
            && self.sidecar.pool().available() == self.promised.pages as usize
            && self.sidecar.wake_at().is_none()
    }
}

impl Model for Promised {
    type State = State<Move>;
    type Action = Move;

    fn init_states(&self) -> Vec<Self::State> {
        vec![World::after(self, &[]).state(Vec::new())]
    }

    fn actions(&self, state: &Self::State, moves: &mut Vec<Move>) {
        moves.extend(World::after(self, &state.moves).moves());
    }

    fn next_state(&self, state: &Self::State, next: Move) -> Option<Self::State> {
        let moves = [&state.moves[..], &[next]].concat();
        Some(World::after(self, &moves).state(moves))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_WRONG, |promised, state: &Self::State| {
                let world = World::after(promised, &state.moves);
                world.sends_the_right_pages() && world.wind_down()
            }),
            // Without this, a world in which no ask waits would pass.
            Property::sometimes(
                "a page leaves before the next exists",
                |promised, state: &Self::State| {
                    let is_early = |it: &Prompt| {
                        it.is_awaited && it.stages == 1 && it.sent.iter().flatten().count() == 1
                    };
                    World::after(promised, &state.moves).prompts.iter().any(is_early)
                },
            ),
        ]
    }
}

fn check(pages: u32, prompts: [[u8; 2]; 2], sabotage: Sabotage) -> impl Checker<Promised> {
    let checker = Promised { pages, prompts, sabotage }.checker().threads(2);
    checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

/// The prompts share their first page, or else need each other's room.
#[test]
fn no_order_of_events_gives_a_waiting_ask_a_wrong_page_or_keeps_it_past_its_promise() {
    for (pages, prompts) in [(3, [[1, 2], [1, 3]]), (2, [[1, 2], [3, 4]])] {
        let checker = check(pages, prompts, Sabotage::default());
        println!("a sidecar of {pages} pages: {} states", checker.unique_state_count());
        if let Some(path) = checker.discovery(NOTHING_WRONG) {
            panic!("something is wrong after {:?}", path.into_actions());
        }
        checker.assert_properties();
    }
}

#[test]
fn a_sidecar_that_unpins_a_page_or_sends_one_that_was_reused_is_found_out() {
    for sabotage in ["no-pin", "no-generations"] {
        let checker = check(2, [[1, 2], [3, 4]], sabotage.parse().unwrap());
        println!("{:?}", checker.assert_any_discovery(NOTHING_WRONG).into_actions());
    }
}

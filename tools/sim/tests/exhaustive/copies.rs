//! Every order of events between a sidecar and an engine whose copies land late, as a GPU's do.
//!
//! Two prompts are saved, and need each other's room. The first is also loaded. Each page's copy may land
//! at any moment after it was queued, and each prompt may be given up at any point.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use baton_pool::{Page, PageId};
use baton_protocol::BlockHash;
use baton_sim::rig::CheckedMemory;
use baton_transfer::{Action as Transfer, Job, Sabotage, devices::Event};
use baton_transport::Memory;
use baton_vllm::engine::{Answer, Id, Order};
use baton_vllm::{Action, Settings, Sidecar, sealed_bytes};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::replay::State;

const PAGES: u32 = 3;
const BLOCK_BYTES: usize = 128;
/// Each page is filled with its number, which is also its name. The last of these is the load.
const PROMPTS: [[u8; 2]; 3] = [[1, 2], [3, 4], [1, 2]];
const LOAD: usize = 2;

const NOTHING_WRONG: &str = "each copy finds its page pinned, unsealed or right, and all come back";

/// Where the engine does not wait for a copy's event.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Engine {
    Waits,
    FillsEarly,
    ReleasesEarly(usize),
}

/// Of a prompt, and of the page in that place.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Ask(usize),
    Land(usize, usize),
    Fill(usize, usize),
    Release(usize),
    RunJob(usize),
}

#[derive(Default, Hash)]
struct Prompt {
    was_asked: bool,
    has_ended: bool,
    queued: [Option<Page>; 2],
    unfilled: [Option<PageId>; 2],
}

struct World {
    sidecar: Sidecar<CheckedMemory>,
    memory: CheckedMemory,
    jobs: Vec<Job>,
    prompts: [Prompt; 3],
    has_loaded: bool,
    is_wrong: bool,
}

impl World {
    fn after(moves: &[Move]) -> Self {
        let memory = CheckedMemory::new(PAGES, sealed_bytes(BLOCK_BYTES), true);
        let (layout, nic_address, sabotage) = ("".into(), "".into(), Sabotage::default());
        let mut world = Self {
            sidecar: Sidecar::new(
                Settings { layout, nic_address, sabotage },
                memory.clone(),
                [0; 32],
            ),
            memory,
            jobs: Vec::new(),
            prompts: Default::default(),
            has_loaded: false,
            is_wrong: false,
        };
        moves.iter().for_each(|&next| world.play(next));
        world
    }

    fn moves(&self, engine: Engine) -> Vec<Move> {
        let mut moves = Vec::from_iter((0..self.jobs.len()).map(|it| (Move::RunJob(it), true)));
        for (prompt, it) in self.prompts.iter().enumerate() {
            let is_open = it.was_asked && !it.has_ended;
            let may_release = it.queued == [None; 2] || engine == Engine::ReleasesEarly(prompt);
            moves.push((Move::Ask(prompt), !it.was_asked));
            moves.push((Move::Release(prompt), is_open && may_release));
            for place in 0..2 {
                let may_fill = it.queued[place].is_none() || engine == Engine::FillsEarly;
                let is_blank = is_open && it.unfilled[place].is_some();
                moves.push((Move::Land(prompt, place), it.queued[place].is_some()));
                moves.push((Move::Fill(prompt, place), is_blank && may_fill));
            }
        }
        moves.into_iter().filter_map(|(next, is_possible)| is_possible.then_some(next)).collect()
    }

    fn play(&mut self, next: Move) {
        let now = Duration::ZERO;
        match next {
            Move::Ask(prompt) => {
                self.prompts[prompt].was_asked = true;
                let (id, names) =
                    (Id(prompt as u64), PROMPTS[prompt].map(|it| BlockHash([it; 16])));
                let order = match prompt {
                    LOAD => Order::Search { id, names: names.into(), holder: None },
                    _ => Order::Stage { id, names: names.into(), is_optional: true },
                };
                self.sidecar.order(now, order);
            }
            Move::Land(prompt, place) => {
                let page = self.prompts[prompt].queued[place].take().unwrap();
                let bytes = [PROMPTS[prompt][place]; BLOCK_BYTES];
                self.is_wrong |= self.sidecar.pool().pins(page) <= Some(0);
                if prompt == LOAD {
                    self.is_wrong |= self.memory.bytes(page.id)[..BLOCK_BYTES] != bytes;
                    self.has_loaded = true;
                } else if !self.is_wrong {
                    self.memory.write(page, 0, &bytes);
                }
            }
            Move::Fill(prompt, place) => {
                let (id, it) = (Id(prompt as u64), &mut self.prompts[prompt]);
                let pages = Vec::from_iter(it.unfilled[place].take());
                it.has_ended = it.unfilled == [None; 2];
                let part = Order::Part { id, part: Id(10 + id.0), pages };
                self.sidecar.order(now, if it.has_ended { Order::Filled { id } } else { part });
            }
            Move::Release(prompt) => {
                self.prompts[prompt].has_ended = true;
                self.sidecar.order(now, Order::Release { id: Id(prompt as u64) });
            }
            Move::RunJob(place) => {
                let job = self.jobs.remove(place);
                let writes = self.prompts[..LOAD].iter().flat_map(|it| it.queued).flatten();
                self.is_wrong |= job.pages().any(|page| writes.clone().any(|it| it == page));
                if !self.is_wrong {
                    self.sidecar.handle(now, Event::Job(job.run(&mut self.memory)));
                }
            }
        }
        while let Some(action) = self.sidecar.poll_action() {
            match action {
                Action::Transfer(Transfer::Job(job)) => self.jobs.push(job),
                Action::Answer(Answer::Pages { id: Id(prompt), pages }) => {
                    let page = |id| Page { id, generation: self.sidecar.pool().generation(id) };
                    let it = &mut self.prompts[prompt as usize];
                    for (place, id) in pages.into_iter().enumerate() {
                        it.queued[place] = id.map(page);
                        it.unfilled[place] = id.filter(|_| prompt as usize != LOAD);
                    }
                }
                _ => {}
            }
        }
    }

    fn winds_down(mut self) -> bool {
        let helps = |next: &Move| !matches!(next, Move::Ask(_));
        while let Some(next) = self.moves(Engine::Waits).into_iter().find(helps) {
            self.play(next);
        }
        !self.is_wrong && self.sidecar.pool().available() == PAGES as usize
    }
}

fn state(moves: Vec<Move>) -> State<Move> {
    let World { sidecar, memory, jobs, prompts, has_loaded, is_wrong } = World::after(&moves);
    let jobs = Vec::from_iter(jobs.iter().map(|job| Vec::from_iter(job.pages())));
    let bytes = Vec::from_iter((0..PAGES).map(|id| memory.bytes(PageId(id)).to_vec()));
    let all = (prompts, jobs, sidecar.pool(), bytes, has_loaded, is_wrong);
    State { fingerprint: BuildHasherDefault::<DefaultHasher>::new().hash_one(all), moves }
}

impl Model for Engine {
    type State = State<Move>;
    type Action = Move;

    fn init_states(&self) -> Vec<Self::State> {
        vec![state(Vec::new())]
    }

    fn actions(&self, state: &Self::State, moves: &mut Vec<Move>) {
        moves.extend(World::after(&state.moves).moves(*self));
    }

    fn next_state(&self, last: &Self::State, next: Move) -> Option<Self::State> {
        Some(state([&last.moves[..], &[next]].concat()))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_WRONG, |_, it: &Self::State| {
                World::after(&it.moves).winds_down()
            }),
            // Without this, a world in which nothing is found would pass.
            Property::sometimes(
                "a part is loaded before the rest is saved",
                |_, it: &Self::State| {
                    let world = World::after(&it.moves);
                    world.has_loaded && world.prompts[0].queued[1].is_some()
                },
            ),
        ]
    }
}

fn check(engine: Engine) -> impl Checker<Engine> {
    engine.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

#[test]
fn no_order_of_events_gets_a_late_copy_to_a_page_that_is_sealed_or_reused() {
    let checker = check(Engine::Waits);
    println!("late copies: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn an_engine_that_does_not_wait_for_a_copys_event_is_found_out() {
    for engine in [Engine::FillsEarly, Engine::ReleasesEarly(0), Engine::ReleasesEarly(LOAD)] {
        let moves = check(engine).assert_any_discovery(NOTHING_WRONG).into_actions();
        println!("{engine:?}: {moves:?}");
    }
}

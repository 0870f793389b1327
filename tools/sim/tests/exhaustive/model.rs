//! The tiny world as stateright sees it, and what must hold in it.

use baton_pool::Counts;
use stateright::{Model, Property};

use crate::Tiny;
use crate::device::Step;
use crate::world::{Move, World};

pub(crate) const NO_STRAY: &str =
    "no copy lands on a page that has been read or has another generation";

type State = crate::replay::State<Move>;

impl State {
    fn new(tiny: &Tiny, moves: Vec<Move>) -> Self {
        Self { fingerprint: World::after(tiny, &moves).fingerprint(), moves }
    }
}

impl Model for Tiny {
    type State = State;
    type Action = Move;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self, Vec::new())]
    }

    fn actions(&self, state: &State, moves: &mut Vec<Move>) {
        let world = World::after(self, &state.moves);
        if world.stray_copies() == 0 {
            moves.extend(world.moves());
        }
    }

    fn next_state(&self, state: &State, next: Move) -> Option<State> {
        Some(State::new(self, [&state.moves[..], &[next]].concat()))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NO_STRAY, no_copy_strays),
            Property::always(
                "pages add up, pass their seals and can all come back",
                pages_are_sound,
            ),
            Property::sometimes("a late write is refused beside a live stranger", the_race_happens),
        ];
        if self.is_rdma {
            let name = "a write is copied after its queue pair has failed";
            properties.push(Property::sometimes(name, |tiny, state: &State| {
                World::after(tiny, &state.moves).has_late_copy()
            }));
        }
        properties
    }
}

fn no_copy_strays(tiny: &Tiny, state: &State) -> bool {
    World::after(tiny, &state.moves).stray_copies() == 0
}

fn pages_are_sound(tiny: &Tiny, state: &State) -> bool {
    let (world, pages) = (World::after(tiny, &state.moves), tiny.pages as usize);
    let Counts { free, receiving, live, cached, quarantined } = world.counts();
    free + receiving + live + cached + quarantined == pages
        && world.seal_failures() == 0
        && world.wind_down()
}

/// Without this, a world in which nothing happens would pass.
fn the_race_happens(tiny: &Tiny, state: &State) -> bool {
    let mut world = World::after(tiny, &state.moves);
    let late = if tiny.is_rdma {
        Move::Lane(0, Step::Connect)
    } else {
        Move::Check { request: 0, position: 0 }
    };
    if !world.moves().contains(&late) || world.is_wanted(0) {
        return false;
    }
    let refused = world.refused();
    world.play(late);
    world.counts().live > 0 && world.refused() > refused
}

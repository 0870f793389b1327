//! What a fleet owes its clients when it is short of time or pages. A test in `known_issues` is expected to fail, and
//! its set-up and its control panic with other words, so that it cannot fail unseen for another reason.

mod admitted;
mod begun;
mod classes;
mod conversations;
mod deferrals;
mod fairness;
mod grids;
mod large_pages;
mod long_prompts;
mod lost_zones;
mod refusals;
mod upgrades;
mod zones;

use std::ops::Range;
use std::time::Duration;

use baton_lab::record::{Fate, Record};
use baton_lab::traffic::{Class, Conduct, Part, Plan, PlanId, Tenant};

use crate::Scenario;
use crate::ids::ProcessId;
use crate::world::World;

const GATEWAY: ProcessId = ProcessId(0);
const PREFILL: ProcessId = ProcessId(1);
const DECODE: ProcessId = ProcessId(2);

const MODEST: Tenant = Tenant(0);
const HOG: Tenant = Tenant(1);

/// So many tokens that the answer outlasts any test.
const ENDLESS: u32 = 9000;

/// A kind of request, in tokens.
#[derive(Clone, Copy)]
struct Ask {
    /// The start of the prompt, which is the same in all of a tenant's requests.
    shared: u32,
    own: u32,
    answer: u32,
    class: Class,
    conduct: Conduct,
}

fn ask(prompt: u32, answer: u32) -> Ask {
    Ask { shared: 0, own: prompt, answer, class: Class::Interactive, conduct: Conduct::default() }
}

/// One gateway, one prefill worker and one decode worker, with fixed roles.
fn fleet(pages: u32) -> Scenario {
    let mut scenario = Scenario::calm(pages);
    (scenario.setup.gateways, scenario.setup.prefill_pages) = (1, pages);
    scenario
}

fn every(step_ms: usize, during_ms: Range<u64>) -> impl Iterator<Item = u64> {
    during_ms.step_by(step_ms)
}

impl Scenario {
    fn sending(mut self, tenant: Tenant, ask: Ask, at_ms: impl IntoIterator<Item = u64>) -> Self {
        for due in at_ms.into_iter().map(Duration::from_millis) {
            let id = PlanId(self.scripts.len() as u64);
            let prompt = vec![
                Part::Words { seed: baton_model::mix(!u64::from(tenant.0)), count: ask.shared },
                Part::Words { seed: baton_model::mix(id.0), count: ask.own },
            ];
            let Ask { answer: max_tokens, class, conduct, .. } = ask;
            let plan = Plan {
                id,
                due,
                tenant,
                class,
                model: 0,
                prompt,
                max_tokens,
                ignore_eos: true,
                conduct,
            };
            self.scripts.push(plan.into());
        }
        self
    }

    /// What the clients have had by then, in the order in which they asked.
    fn until(self, end_ms: u64) -> Records {
        Records::taken_from(self.world_at(end_ms))
    }

    fn world_at(mut self, end_ms: u64) -> World {
        self.scripts.sort_by_key(|script| script.plan.due);
        let mut world = self.world(false);
        world.run_until(Duration::from_millis(end_ms));
        world
    }
}

struct Records(Vec<Record>);

impl Records {
    fn taken_from(mut world: World) -> Self {
        world.clients.give_up(world.now());
        let mut records = world.clients.tally.records;
        assert_eq!(records.iter().flat_map(Record::flaws).next(), None);
        records.sort_by_key(|record| record.due);
        Self(records)
    }

    fn of(&self, tenant: Tenant) -> impl Iterator<Item = &Record> {
        self.0.iter().filter(move |record| record.tenant == tenant)
    }

    /// The share of its requests from then on that had a token, in per cent.
    fn served(&self, tenant: Tenant, from_ms: u64) -> usize {
        let asked = || self.of(tenant).filter(|it| it.due >= Duration::from_millis(from_ms));
        100 * asked().filter(|it| it.first_token().is_some()).count() / asked().count()
    }

    #[track_caller]
    fn assert_overloaded(&self) {
        assert!(self.0.iter().any(|it| it.fate() == Fate::Busy), "the fleet was not overloaded");
    }

    #[track_caller]
    fn longest_pause(&self, tenant: Tenant) -> Duration {
        assert_eq!(self.served(tenant, 0), 100, "a stream did not begin");
        pause_of(self.of(tenant))
    }
}

/// The longest between two tokens of one of them, or after the last.
fn pause_of<'a>(records: impl Iterator<Item = &'a Record>) -> Duration {
    let streams = records.map(|record| &record.connections[0]);
    streams.map(|it| it.longest_gap.length.max(it.ended - it.last_token)).max().unwrap()
}

//! A grid of 300 workers moves only the streams that it must, and leaves no worker unused.

use std::time::Duration;

use baton_lab::record::Fate;
use baton_protocol::Role;

use super::conversations::elastic;
use super::{ENDLESS, HOG, MODEST, Records, ask, every};
use crate::Scenario;
use crate::faults::Harm;
use crate::ids::ProcessId;
use crate::world::World;

/// The streams have been packed by then.
const SETTLED_MS: u64 = 10_000;
const NEVER_MS: u64 = 1_000_000;

/// A worker that is not started with the fleet, and the one that it is to replace.
struct Replacement {
    old: ProcessId,
    new: ProcessId,
}

/// Long streams take a third of the pools, and then a burst of prompts has them packed.
fn packed() -> (Scenario, Vec<Replacement>) {
    let mut scenario = elastic(8, 2 * 12, 2 * 288, 4000)
        .sending(MODEST, ask(3000, ENDLESS), every(3, 1000..5500))
        .sending(HOG, ask(8000, 1), every(3, 5500..8500));
    scenario.setup.zones = 3;
    let mut replacements = Vec::new();
    for role in [Role::Prefill, Role::Decode] {
        let workers = Vec::from_iter(scenario.setup.with_role(role));
        let (old, new) = workers.split_at(workers.len() / 2);
        replacements.extend(old.iter().zip(new).map(|(&old, &new)| Replacement { old, new }));
    }
    replacements.sort_by_key(|it| baton_model::mix(it.old.0 as u64));
    (scenario, replacements)
}

impl Scenario {
    fn joining(self, worker: ProcessId, at_ms: u64) -> Self {
        self.with(0..at_ms, Harm::Kill(worker)).with(0..at_ms, Harm::Unlist([worker].into()))
    }

    fn leaving(self, worker: ProcessId, at_ms: u64) -> Self {
        let unlisted = Harm::Unlist([worker].into());
        self.with(at_ms..NEVER_MS, Harm::Drain(worker)).with(at_ms..NEVER_MS, unlisted)
    }
}

/// How many streams moved, and how many were on those workers as each began to drain.
fn moves(scenario: Scenario, drains: &[(ProcessId, u64)], end_ms: u64) -> [u64; 2] {
    let mut world = scenario.world_at(SETTLED_MS);
    let before = world.hits().streams_migrated;
    assert!(before > 100, "the streams were not packed");
    let streams_at = |world: &mut World, &(worker, at_ms)| {
        world.run_until(Duration::from_millis(at_ms));
        let nic = world.setup.nic_of(worker);
        world.workers().find(|it| it.nic == nic).map_or(0, |it| it.streams as u64)
    };
    let drained = drains.iter().map(|it| streams_at(&mut world, it)).sum();
    world.run_until(Duration::from_millis(end_ms));
    let moved = world.hits().streams_migrated - before;
    println!("{before} were packed, and then {moved} moved, of {drained} on draining workers");
    [moved, drained]
}

#[test]
fn an_upgrade_moves_hardly_more_streams_than_were_on_draining_workers() {
    let (mut scenario, replacements) = packed();
    let mut drains = Vec::new();
    for (Replacement { old, new }, at) in
        replacements.into_iter().zip(every(40, SETTLED_MS..NEVER_MS))
    {
        scenario = scenario.joining(new, at).leaving(old, at + 1000);
        drains.push((old, at + 1000));
    }
    let [moved, drained] = moves(scenario, &drains, 25_000);
    assert!(drained > 1000 && 10 * moved <= 12 * drained, "{moved} moved, of {drained}");
}

#[test]
fn a_nodes_coming_or_going_moves_no_others_stream() {
    let (mut scenario, replacements) = packed();
    let mut drains = Vec::new();
    for (place, Replacement { old, new }) in (0..).zip(replacements) {
        let at = SETTLED_MS + 1000 * place;
        scenario = scenario.joining(new, if place < 4 { at } else { NEVER_MS });
        if place < 4 {
            scenario = scenario.leaving(old, at + 500);
            drains.push((old, at + 500));
        }
    }
    let scenario = scenario
        .with(0..14_000, Harm::Join(ProcessId(7)))
        .with(15_000..NEVER_MS, Harm::Drain(ProcessId(0)));
    let [moved, drained] = moves(scenario, &drains, 21_000);
    assert!(drained > 0 && moved == drained, "{moved} moved, of {drained}");
}

impl Scenario {
    /// Only the first so many gateways get requests.
    fn sent_to_first(mut self, gateways: usize) -> Self {
        for (number, script) in self.scripts.iter_mut().enumerate() {
            script.gateway = Some(ProcessId(number % gateways));
        }
        self
    }
}

/// How many of the requests from then on got `busy`.
fn refused(records: &Records, from_ms: u64) -> usize {
    let asked = records.0.iter().filter(|it| it.due >= Duration::from_millis(from_ms));
    asked.filter(|it| it.fate() == Fate::Busy).count()
}

/// A pool holds two of the streams.
fn small_pools(gateways: usize, apart_ms: usize) -> Scenario {
    let mut scenario = elastic(gateways, 12, 200, 300).sending(
        MODEST,
        ask(2000, 150),
        every(apart_ms, 1000..16_000),
    );
    scenario.setup.is_elastic = false;
    scenario.setup.prefill_pages = 3000;
    scenario
}

/// The streams fill three fifths of the fleet.
#[test]
fn two_gateways_use_the_workers_of_six_that_are_idle() {
    assert_eq!(refused(&small_pools(8, 13).sent_to_first(2).until(20_000), 0), 0);
}

/// The prompts need more workers than one gateway's share, and the streams hardly any.
#[test]
fn one_gateways_prompts_use_the_workers_of_five_that_are_idle() {
    let mut prompts =
        elastic(6, 4, 130, 20_000).sending(MODEST, ask(12_000, 2), every(2, 1000..12_000));
    prompts.setup.slow_prefills = 4 + 130;
    let records = prompts.sent_to_first(1).until(14_000);
    assert_eq!(refused(&records, 10_000), 0);
}

mod known_issues {
    use super::*;

    /// The streams fill the fleet. Each busy gateway takes a part of it, and they do not ask each other which.
    #[test]
    #[should_panic(expected = "workers were left unused")]
    fn a_few_busy_gateways_of_many_use_every_worker() {
        let refused_through =
            |gateways| refused(&small_pools(64, 8).sent_to_first(gateways).until(20_000), 8000);
        let [all, few] = [64, 8].map(refused_through);
        assert!(all < 10, "the control refused {all} of 1,000");
        assert!(few < 10, "workers were left unused: {few} of 1,000 were refused, against {all}");
    }
}

//! Several models behind one gateway, and two versions of one model.

use std::ops::Range;
use std::time::Duration;

use baton_lab::record::{ErrorCode, Fate, Outcome, Record};
use baton_lab::score::is_good;
use baton_lab::traffic::{Lane, Plan, PlanId, Traffic};

use crate::faults::Harm;
use crate::ids::ProcessId;
use crate::models::{ModelSetup, Naming};
use crate::setup::Engine;
use crate::shells::Shell;
use crate::{ELASTIC_SEEDS_FROM, GATEWAY_SEEDS_FROM, MODEL_SEEDS, Scenario, TABLE_SEEDS_FROM};

const SECOND_PREFILL: ProcessId = ProcessId(2);
const SECOND_DECODE: ProcessId = ProcessId(4);

/// One gateway, and a prefill and a decode for each.
fn two_models() -> Scenario {
    let mut scenario = Scenario::calm(50_000);
    let setup = &mut scenario.setup;
    (setup.gateways, setup.prefill, setup.decode, setup.prefill_pages) = (1, 2, 2, 50_000);
    setup.models = ModelSetup::dealt(2, 2, &[1.0, 1.0]);
    scenario
}

impl Scenario {
    /// All are of one tenant, so that no share among tenants protects a model.
    fn asking_model(
        mut self,
        model: u64,
        rate: f64,
        input_tokens: u32,
        during_s: Range<u64>,
    ) -> Self {
        let [start, end] = [during_s.start, during_s.end].map(Duration::from_secs);
        let plans =
            Traffic::Fixed { input_tokens, output_tokens: 100 }.plans(model, rate, Lane::WHOLE);
        for mut plan in plans.take_while(|plan| start + plan.due < end) {
            plan.tenant.0 = 0;
            let id = PlanId(self.scripts.len() as u64);
            self.scripts.push(Plan { id, model, due: start + plan.due, ..plan }.into());
        }
        self.scripts.sort_by_key(|script| script.plan.due);
        self
    }

    fn records_by_model(&self) -> (Vec<Record>, Vec<Record>) {
        let mut world = self.world(false);
        world.wait(Duration::from_secs(120), |world| world.clients.are_done());
        world.clients.give_up(world.now());
        world.clients.tally.records.drain(..).partition(|record| record.model == 0)
    }
}

#[track_caller]
fn assert_all_good(records: &[Record]) {
    assert!(records.len() > 20);
    assert_eq!(records.iter().find(|record| is_good(record) != Some(true)), None);
}

#[test]
fn a_tenant_that_floods_one_model_is_still_served_by_another() {
    let scenario =
        two_models().asking_model(0, 10.0, 2000, 1..10).asking_model(1, 300.0, 30_000, 2..8);
    let (calm, flooded) = scenario.records_by_model();
    assert_all_good(&calm);
    assert!(flooded.iter().filter(|it| it.fate() == Fate::Busy).count() > 1000);
}

#[test]
fn prompts_that_wait_for_one_models_frozen_workers_hold_up_none_of_anothers() {
    let scenario =
        two_models().asking_model(0, 40.0, 1000, 1..6).asking_model(1, 100.0, 200_000, 2..3);
    let (calm, _) = scenario.with(1990..6000, Harm::Freeze(SECOND_PREFILL)).records_by_model();
    assert_all_good(&calm);
    let longest_wait = calm.iter().filter_map(|it| Some(it.first_token()? - it.due)).max();
    assert!(longest_wait < Some(Duration::from_millis(200)), "{longest_wait:?}");
}

#[test]
fn a_model_that_has_lost_its_workers_is_unavailable_until_they_are_back() {
    let mut scenario =
        two_models().with(2000..9000, Harm::Unlist([SECOND_PREFILL, SECOND_DECODE].into()));
    for worker in [SECOND_PREFILL, SECOND_DECODE] {
        scenario = scenario.with(2000..9000, Harm::Kill(worker));
    }
    let scenario = scenario.asking_model(0, 10.0, 500, 1..15).asking_model(1, 10.0, 500, 3..6);
    let (calm, struck) = scenario.asking_model(1, 10.0, 500, 13..17).records_by_model();
    let (meanwhile, after): (Vec<_>, Vec<_>) =
        struck.into_iter().partition(|it| it.due.as_secs() < 9);
    let unavailable = Fate::Failed(Outcome::Error(ErrorCode::Unavailable));
    assert!(!meanwhile.is_empty() && meanwhile.iter().all(|it| it.fate() == unavailable));
    assert_all_good(&calm);
    assert_all_good(&after);
}

#[test]
fn an_answer_is_all_of_one_version_whatever_fails() {
    let mut finished = [0; 2];
    for kind in [0, ELASTIC_SEEDS_FROM, GATEWAY_SEEDS_FROM, TABLE_SEEDS_FROM] {
        for seed in (MODEL_SEEDS.start + kind..).take(60) {
            let mut scenario = Scenario::from_seed(seed);
            scenario.setup.models.naming = Naming::None;
            scenario.scripts.iter_mut().for_each(|script| script.plan.model = 0);
            scenario.setup.engine = Engine::Fake;
            let mut world = scenario.world(false);
            world.wait(Duration::from_secs(120), |world| world.clients.are_done());
            for script in &scenario.scripts {
                for reading in world.clients.readings.get(&script.plan.id).into_iter().flatten() {
                    let read = || reading.tokens.iter().map(|token| token.id);
                    let version = (0..2).find(|&model| {
                        let answer = Plan { model, ..script.plan.clone() }.answer();
                        answer.map(|(word, _)| word.id()).take(read().len()).eq(read())
                    });
                    let version = version
                        .unwrap_or_else(|| panic!("seed {seed} mixed two versions: {script:?}"));
                    finished[version as usize] += u32::from(reading.is_finished);
                }
            }
        }
    }
    assert!(finished.iter().all(|&count| count > 500), "too few were answered: {finished:?}");
}

#[test]
fn draining_an_old_version_fails_no_request() {
    let mut scenario = two_models().asking_model(0, 20.0, 500, 1..10);
    scenario.setup.models.naming = Naming::None;
    for worker in [SECOND_PREFILL, SECOND_DECODE] {
        scenario = scenario.with(4000..100_000, Harm::Drain(worker));
    }
    let (records, _) = scenario.records_by_model();
    // The clients expect the other version's words.
    assert!(records.iter().filter(|it| it.flaws().next().is_some()).count() > 5);
    let is_finished = |it: &Record| matches!(it.connections[0].outcome, Outcome::Finished(_));
    assert_eq!(records.iter().find(|it| !is_finished(it)), None);
}

#[test]
fn a_new_gateway_waits_for_every_model_but_not_for_long() {
    let mut world = two_models().with(0..60_000, Harm::Freeze(SECOND_DECODE)).world(false);
    let is_ready = [2, 8].map(|second| {
        world.run_until(Duration::from_secs(second));
        let shell = world.processes[0].running.as_ref().map(|it| &it.shell);
        matches!(shell, Some(Shell::Gateway(it)) if it.gateway.is_ready())
    });
    assert_eq!(is_ready, [false, true]);
}

const DECODES: [ProcessId; 2] = [ProcessId(3), SECOND_DECODE];

fn two_versions() -> Scenario {
    let mut scenario = two_models().asking_model(0, 20.0, 500, 1..3);
    scenario.setup.models.naming = Naming::None;
    scenario
}

#[track_caller]
fn assert_no_stream_fails(scenario: &Scenario) {
    let (records, _) = scenario.records_by_model();
    let begun = records.iter().filter(|it| it.connections[0].tokens > 0);
    for outcome in begun.flat_map(|it| &it.connections).map(|it| it.outcome) {
        assert!(!matches!(outcome, Outcome::Error(_)), "it ended as {outcome:?}");
    }
}

#[test]
fn a_stream_waits_for_the_paused_workers_of_its_own_version() {
    for decode in DECODES {
        assert_no_stream_fails(&two_versions().with(3000..13_000, Harm::Freeze(decode)));
    }
}

#[test]
fn a_lost_answer_is_generated_again_by_its_own_version() {
    for decode in DECODES {
        let scenario = two_versions().with(3000..3100, Harm::Kill(ProcessId(0)));
        assert_no_stream_fails(&scenario.with(3000..3500, Harm::Kill(decode)));
    }
}

#[test]
fn an_unlogged_answer_is_not_taken_up_by_any_version() {
    for decode in DECODES {
        let scenario = two_versions().with_no_ids_at(ProcessId(0));
        let harm = scenario.cut_off(ProcessId(0));
        let scenario = scenario.with(500..3100, harm).with(3000..3100, Harm::Kill(ProcessId(0)));
        for record in scenario.with(3000..3500, Harm::Kill(decode)).unjudged(|_| ()) {
            assert!(record.connections[0].is_unlogged);
            assert_eq!(record.fate(), Fate::Failed(Outcome::Error(ErrorCode::Expired)));
        }
    }
}

/// Only its welcome says which model it has. The world checks where each attempt runs, and counts a worker that
/// has been dismissed only if its link broke first.
#[test]
fn a_worker_is_not_its_models_last_once_another_has_welcomed_the_gateway() {
    let noise = Harm::FlipBits { node: SECOND_DECODE, one_in: 2 };
    let mut scenario = two_models().with(0..400, noise);
    (scenario.setup.models.naming, scenario.setup.is_elastic) = (Naming::InWelcomes, true);
    let mut scenario = (20..400).step_by(5).fold(scenario, |it, at| it.asking(at..at + 1, None));
    scenario.scripts.iter_mut().for_each(|it| (it.plan.model, it.plan.max_tokens) = (1, 1));
    for seed in 0..60 {
        let (_, second) = Scenario { seed, ..scenario.clone() }.records_by_model();
        assert!(second.iter().any(|it| it.fate() == Fate::Complete), "{seed}");
    }
}

#[test]
fn a_model_is_served_once_its_restarted_worker_has_welcomed_the_gateway() {
    let mut scenario = two_models().with(0..1000, Harm::Kill(SECOND_DECODE));
    (scenario.setup.models.naming, scenario.setup.is_elastic) = (Naming::InWelcomes, true);
    let mut scenario = scenario.asking(900..1700, None);
    scenario.scripts.iter_mut().for_each(|it| (it.plan.model, it.plan.max_tokens) = (1, 1));
    let (_, second) = scenario.records_by_model();
    assert_eq!(second.last().map(Record::fate), Some(Fate::Complete));
}

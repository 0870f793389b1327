//! What a fleet of several gateways must do about cancels, beyond what a seed's judge asks.

use std::slice::SliceIndex;
use std::time::Duration;

use baton_lab::check::CANCEL_LIMIT;
use baton_lab::record::{ErrorCode, Fate, Outcome, Record};
use baton_protocol::Role;

use crate::Scenario;
use crate::clients::Script;
use crate::conditions::Speed;
use crate::faults::Harm;
use crate::ids::ProcessId;
use crate::shells::Shell;
use crate::world::World;

pub(crate) const FIRST: ProcessId = ProcessId(0);
pub(crate) const SECOND: ProcessId = ProcessId(1);
pub(crate) const THIRD: ProcessId = ProcessId(2);

impl Scenario {
    pub(crate) fn of_gateways(count: usize) -> Self {
        let mut scenario = Self::calm(1000);
        scenario.setup.gateways = count;
        scenario
    }

    /// Every request and its cancel go to the first gateway.
    pub(crate) fn only_at_first(self) -> Self {
        self.at(FIRST, ..)
    }

    pub(crate) fn at(
        mut self,
        gateway: ProcessId,
        scripts: impl SliceIndex<[Script], Output = [Script]>,
    ) -> Self {
        self.scripts[scripts].iter_mut().for_each(|script| script.gateway = Some(gateway));
        self
    }

    /// Every request is first sent to that gateway, which makes up its ID.
    pub(crate) fn with_no_ids_at(mut self, gateway: ProcessId) -> Self {
        for script in &mut self.scripts {
            (script.brings_no_id, script.first_gateway) = (true, Some(gateway));
        }
        self
    }

    /// From the other gateways and from the table. It keeps the workers.
    pub(crate) fn cut_off(&self, gateway: ProcessId) -> Harm {
        let others = self.setup.with_role(Role::Gateway).filter(|&other| other != gateway);
        let to = others.chain(self.setup.replicas()).collect();
        Harm::Partition { from: [gateway].into(), to, both_ways: true }
    }

    /// From every other machine.
    pub(crate) fn isolate(&self, nodes: &[ProcessId]) -> Harm {
        let to = self.setup.machines().filter(|other| !nodes.contains(other)).collect();
        Harm::Partition { from: nodes.iter().copied().collect(), to, both_ways: true }
    }

    /// It must pass too.
    #[track_caller]
    pub(crate) fn play(&self) -> (World, Vec<Record>) {
        self.must_pass();
        let mut world = self.world(false);
        world.await_clients(self.scripts.last().unwrap().plan.due);
        let records = std::mem::take(&mut world.clients.tally.records);
        (world, records)
    }

    #[track_caller]
    pub(crate) fn must_confirm_every_cancel(&self) {
        let (_, records) = self.play();
        let is_confirmed = |it: &&Record| it.cancel.is_some_and(|it| it.status == Some(200));
        assert_eq!(records.iter().filter(is_confirmed).count(), self.scripts.len(), "{self}");
    }
}

#[test]
fn a_cancel_costs_at_most_four_calls_however_many_gateways_there_are() {
    for count in [4, 16, 100] {
        let scenario = Scenario::of_gateways(count).asking(500..600, Some(300));
        let (world, _) = scenario.play();
        let calls = world.shells().map(|(_, shell)| match shell {
            Shell::Gateway(shell) => shell.cancel_calls,
            _ => 0,
        });
        let calls: usize = calls.sum();
        println!("{count} gateways: {calls} calls for 100 cancels");
        assert!((100..=400).contains(&calls));
    }
}

#[test]
fn one_silent_gateway_holds_up_no_cancel_and_no_request() {
    for count in [3, 4, 10] {
        let calm = || Scenario::of_gateways(count);
        for harm in [Harm::Freeze(SECOND), Harm::Lose(SECOND), calm().cut_off(SECOND)] {
            let faulty = || calm().with(500..4000, harm.clone());
            let around_it = faulty().asking(480..520, Some(300)).asking(3000..3040, Some(300));
            around_it.only_at_first().must_confirm_every_cancel();
            let (_, records) = faulty().asking(480..520, None).only_at_first().play();
            assert!(records.iter().all(|record| record.fate() == Fate::Complete));
        }
    }
}

#[test]
fn nor_does_one_that_is_coming_back() {
    for count in [3, 5] {
        let scenario = Scenario::of_gateways(count);
        let harm = scenario.cut_off(SECOND);
        let scenario = scenario.with(500..3000, harm).asking(900..920, Some(0));
        let mut scenario = scenario.asking(3000..3500, Some(0));
        scenario.setup.conditions.latency = Duration::from_millis(2);
        scenario.only_at_first().must_confirm_every_cancel();
    }
}

/// It has no lease, so it can hold no request.
#[test]
fn no_cancel_waits_for_a_gateway_that_starts_where_it_is_cut_off() {
    let scenario = Scenario::of_gateways(3);
    let harm = scenario.cut_off(SECOND);
    let scenario = scenario.with(1000..1200, Harm::Drain(SECOND)).with(1100..4000, harm);
    scenario.asking(1500..1510, Some(10)).only_at_first().must_confirm_every_cancel();
}

#[test]
fn cancels_are_confirmed_while_a_machine_has_vanished() {
    let mut scenario = Scenario::of_gateways(4)
        .with(500..100_000, Harm::Lose(SECOND))
        .with(20_000..100_000, Harm::Unlist([SECOND].into()));
    for at_ms in [10_000, 30_000, 79_900, 80_000, 90_000] {
        scenario = scenario.asking(at_ms..at_ms + 40, Some(100));
    }
    scenario.only_at_first().must_confirm_every_cancel();
}

/// It is cut off and off the list, and the table has never heard of its IDs. It still has workers.
#[test]
fn no_cancel_is_confirmed_without_the_gateway_that_its_id_names() {
    let scenario = Scenario::of_gateways(4);
    let harm = scenario.cut_off(SECOND);
    let mut scenario =
        scenario.with(500..100_000, harm).with(500..100_000, Harm::Unlist([SECOND].into()));
    for at_ms in [1000, 90_000] {
        scenario = scenario.asking(at_ms..at_ms + 10, Some(500));
    }
    let scenario = scenario.with_no_ids_at(SECOND);
    let (_, records) = scenario.only_at_first().play();
    for record in records {
        assert_eq!((record.fate(), record.cancel.unwrap().status), (Fate::Complete, Some(503)));
    }
}

#[test]
fn cancels_are_confirmed_through_a_rolling_restart() {
    let mut scenario = Scenario::of_gateways(6);
    for index in 1..6 {
        let (gateway, during) = (ProcessId(index), 500 * index as u64..500 * index as u64 + 450);
        scenario = scenario
            .with(during.clone(), Harm::Drain(gateway))
            .with(during.clone(), Harm::Unlist([gateway].into()))
            .asking(during.start + 200..during.start + 240, Some(50))
            .asking(during.end..during.end + 40, Some(20));
    }
    scenario.only_at_first().must_confirm_every_cancel();
}

#[test]
fn a_request_at_a_gateway_that_is_cut_off_ends_in_time_for_its_cancel() {
    let scenario = Scenario::of_gateways(4);
    let harm = scenario.cut_off(SECOND);
    let (_, records) = scenario.with(500..4000, harm).asking(490..600, Some(1)).play();
    // Its client's machine may stall for 50 ms.
    let limit = CANCEL_LIMIT - Duration::from_millis(70);
    let refused = records.iter().filter(|it| it.first_token().is_none());
    let slowest = refused.max_by_key(|it| it.ended() - it.due).unwrap();
    assert!(slowest.ended() - slowest.due < limit, "{slowest:?}");
}

#[test]
fn a_draining_gateway_counts_until_it_has_released_its_lease_even_off_the_list() {
    let scenario = Scenario::of_gateways(2).asking(500..530, Some(1700));
    let harm = scenario.cut_off(FIRST);
    scenario
        .with(1000..6000, Harm::Drain(FIRST))
        .with(1000..6000, Harm::Unlist([FIRST].into()))
        .with(1100..6000, harm)
        .must_pass();
}

#[test]
fn a_cancel_that_dies_with_its_gateway_still_ends_a_request_at_one_that_it_never_knew() {
    for (seed, dead_for_ms) in (0..20).zip([1, 3000].into_iter().cycle()) {
        let mut scenario = Scenario { seed, ..Scenario::of_gateways(2) }
            .with(100..1000, Harm::Kill(SECOND))
            .with(100..1010, Harm::Unlist([FIRST, SECOND].into()))
            .with(1004..1004 + dead_for_ms, Harm::Kill(FIRST))
            .with(1004..1004 + dead_for_ms, Harm::Unlist([FIRST].into()));
        for _ in 0..8 {
            scenario = scenario.asking(1001..1002, Some(1));
        }
        scenario.must_pass();
    }
}

#[test]
fn a_cancel_outlives_the_restart_of_every_replica_and_of_most_gateways() {
    let mut scenario = Scenario::of_gateways(4).asking(500..540, Some(50));
    for process in (1..4).map(ProcessId).chain(scenario.setup.replicas()) {
        scenario = scenario.with(1000..1100, Harm::Kill(process));
    }
    let duplicate_after = Some(Duration::from_secs(1));
    scenario.scripts.iter_mut().for_each(|it| it.plan.conduct.duplicate_after = duplicate_after);
    scenario.must_pass();
}

#[test]
fn a_gateway_that_restarts_cut_off_serves_no_id_that_the_other_has_cancelled() {
    let scenario = Scenario::of_gateways(2).asking(500..520, Some(50));
    let harm = scenario.cut_off(FIRST);
    let mut scenario = scenario.with(1000..1100, Harm::Kill(FIRST)).with(1050..80_000, harm);
    let duplicate_after = Some(Duration::from_secs(10));
    scenario.scripts.iter_mut().for_each(|it| it.plan.conduct.duplicate_after = duplicate_after);
    // It serves nothing until it has a lease.
    let scenario = scenario.asking(63_000..63_001, None).asking(84_000..84_001, None);
    let (_, records) = scenario.at(FIRST, 20..).play();
    assert_eq!(records[20].fate(), Fate::Failed(Outcome::Error(ErrorCode::Unavailable)));
    assert_eq!(records[21].fate(), Fate::Complete);
}

#[test]
fn a_gateway_that_restarts_in_a_calm_fleet_serves_from_its_first_moment() {
    let scenario = Scenario::of_gateways(4).with(900..1000, Harm::Kill(FIRST));
    let (_, records) = scenario.asking(1001..1040, None).only_at_first().play();
    assert!(records.iter().all(|record| record.fate() == Fate::Complete));
}

#[test]
fn a_gateway_that_has_just_started_confirms_cancels_before_it_has_met_the_workers() {
    let scenario = Scenario::of_gateways(2);
    let machines = scenario.setup.with_role(Role::Prefill).collect();
    let speed = Speed { bytes_per_s: 2_000_000, delay: Duration::from_millis(20) };
    scenario
        .with(0..1000, Harm::SlowLink { machines, speed })
        .asking(40..50, Some(20))
        .must_confirm_every_cancel();
}

#[test]
fn no_cancel_is_false_beside_a_new_gateway_that_another_cannot_know_of() {
    let scenario = Scenario::of_gateways(2);
    let others = scenario.setup.machines().filter(|&node| node != FIRST).collect();
    scenario
        .with(100..1000, Harm::Kill(SECOND))
        .with(200..6000, Harm::Unlist([SECOND].into()))
        .with(900..6000, Harm::Partition { from: [FIRST].into(), to: others, both_ways: true })
        .asking(5000..5030, Some(100))
        .must_pass();
}

/// Every node that knew of the first gateway has restarted.
#[test]
fn nor_beside_one_that_is_cut_off_with_requests_that_wait_for_workers() {
    let scenario = Scenario::of_gateways(2);
    let (harm, workers) = (scenario.isolate(&[FIRST]), scenario.setup.workers());
    let restart = |it: Scenario, worker| it.with(600..700, Harm::Kill(worker));
    workers
        .fold(scenario.with(500..6000, harm), restart)
        .with(3200..6000, Harm::Unlist([FIRST].into()))
        .with(3200..3250, Harm::Kill(SECOND))
        .asking(3000..3030, Some(500))
        .must_pass();
}

/// Its list has only a prefill node, which the other gateway cannot reach.
#[test]
fn nor_beside_one_that_starts_with_half_a_list() {
    let scenario = Scenario::of_gateways(2);
    let prefill = scenario.setup.with_role(Role::Prefill).next().unwrap();
    let (harm, rest) = (scenario.isolate(&[SECOND]), scenario.setup.nodes());
    scenario
        .with(500..6000, Harm::Unlist(rest.filter(|&it| it != prefill).collect()))
        .with(600..1100, Harm::Kill(FIRST))
        .with(1000..6000, harm)
        .with(1010..1050, Harm::Kill(prefill))
        .asking(3000..3030, Some(500))
        .must_pass();
}

#[test]
fn nor_when_it_has_been_dead_for_over_a_minute() {
    let scenario = Scenario::of_gateways(2);
    let prefill = scenario.setup.with_role(Role::Prefill).next().unwrap();
    let (harm, rest) = (scenario.isolate(&[SECOND]), scenario.setup.nodes());
    scenario
        .with(500..68_000, Harm::Unlist(rest.filter(|&it| it != prefill).collect()))
        .with(600..63_100, Harm::Kill(FIRST))
        .with(63_000..68_000, harm)
        .with(63_010..63_050, Harm::Kill(prefill))
        .asking(65_000..65_030, Some(500))
        .must_pass();
}

/// No list and no worker tells the gateway that restarts of the one that has the streams.
#[test]
fn a_cancel_reaches_a_gateway_that_the_list_has_lost() {
    let scenario = Scenario::of_gateways(2);
    let prefill = scenario.setup.with_role(Role::Prefill).next().unwrap();
    let rest = scenario.setup.nodes().filter(|&it| it != prefill).collect();
    let cut = Harm::Partition { from: [FIRST].into(), to: [prefill].into(), both_ways: true };
    scenario
        .with(500..6000, Harm::Unlist(rest))
        .with(600..1100, Harm::Kill(SECOND))
        .with(600..2500, cut)
        .with(700..750, Harm::Kill(prefill))
        .asking(200..230, Some(1500))
        .must_pass();
}

/// The cancels come as soon as the other is back.
#[test]
fn and_does_so_from_the_first_moment_of_the_gateway_that_takes_it() {
    for back_ms in (1400..1900).step_by(100) {
        let scenario = Scenario::of_gateways(2);
        let prefill = scenario.setup.with_role(Role::Prefill).next().unwrap();
        let rest = scenario.setup.nodes().filter(|&it| it != prefill).collect();
        let cut = Harm::Partition { from: [FIRST].into(), to: [prefill].into(), both_ways: true };
        scenario
            .with(500..6000, Harm::Unlist(rest))
            .with(600..back_ms, Harm::Kill(SECOND))
            .with(600..2500, cut)
            .with(700..750, Harm::Kill(prefill))
            .asking(200..202, Some(back_ms - 150))
            .must_pass();
    }
}

#[test]
fn and_also_if_that_one_was_dead_for_over_a_minute() {
    for back_ms in (63_400..63_900).step_by(100) {
        let scenario = Scenario::of_gateways(2);
        let prefill = scenario.setup.with_role(Role::Prefill).next().unwrap();
        let rest = scenario.setup.nodes().filter(|&it| it != prefill).collect();
        scenario
            .with(500..68_000, Harm::Unlist(rest))
            .with(600..back_ms, Harm::Kill(SECOND))
            .with(62_500..back_ms, Harm::Kill(prefill))
            .asking(62_200..62_220, Some(back_ms - 62_150))
            .must_pass();
    }
}

/// Of the gateways that took the cancels, one is dead and the other frozen.
#[test]
fn a_gateway_that_was_cut_off_serves_no_id_that_was_cancelled_meanwhile() {
    let scenario = Scenario::of_gateways(3).asking(3000..3030, Some(50));
    let harm = scenario.cut_off(FIRST);
    let mut scenario = scenario
        .with(400..7000, harm)
        .with(6900..20_000, Harm::Kill(SECOND))
        .with(6900..20_000, Harm::Freeze(THIRD));
    let duplicate_after = Some(Duration::from_secs(10));
    scenario.scripts.iter_mut().for_each(|it| it.plan.conduct.duplicate_after = duplicate_after);
    scenario.must_pass();
}

/// It still has workers, but the other can reach only one that has never heard of it.
#[test]
fn no_cancel_is_false_beside_a_gateway_that_is_off_the_list() {
    let mut scenario = Scenario::of_gateways(2);
    scenario.setup.prefill = 2;
    let prefill = scenario.setup.with_role(Role::Prefill).next().unwrap();
    let harm = scenario.isolate(&[SECOND, prefill]);
    scenario
        .with(500..12_000, harm)
        .with(500..12_000, Harm::Unlist([FIRST].into()))
        .with(600..700, Harm::Kill(prefill))
        .with(600..700, Harm::Kill(SECOND))
        .asking(5000..5030, Some(500))
        .must_pass();
}

#[test]
fn nor_beside_one_that_restarts_and_then_loses_both_of_the_others() {
    let scenario = Scenario::of_gateways(3);
    let workers = scenario.setup.workers();
    let from = [SECOND].into();
    let to = scenario.setup.workers().chain([FIRST]).collect();
    let restart = |it: Scenario, worker| it.with(600..700, Harm::Kill(worker));
    workers
        .fold(scenario.with(500..6000, Harm::Partition { from, to, both_ways: true }), restart)
        .with(500..6000, Harm::Unlist([SECOND].into()))
        .with(1000..1100, Harm::Kill(FIRST))
        .with(
            2000..6000,
            Harm::Partition { from: [FIRST].into(), to: [THIRD].into(), both_ways: true },
        )
        .asking(3000..3030, Some(500))
        .must_pass();
}

#[test]
fn nor_beside_one_that_is_cut_off_just_as_another_has_drained() {
    let scenario = Scenario::of_gateways(3);
    let harm = scenario.cut_off(FIRST);
    let mut scenario = scenario
        .with(900..6000, Harm::Unlist([SECOND].into()))
        .with(1000..6000, Harm::Drain(SECOND))
        .with(1040..6000, harm);
    for at_ms in 1041..1050 {
        scenario = scenario.with(at_ms..at_ms, Harm::Reset(FIRST));
    }
    scenario.asking(1120..1150, Some(50)).must_pass();
}

#[test]
fn a_gateway_that_starts_beside_frozen_ones_serves_requests_with_no_id_within_a_second() {
    for count in [2, 3] {
        let mut scenario = Scenario::of_gateways(count).with(900..1000, Harm::Kill(FIRST));
        for other in (1..count).map(ProcessId) {
            scenario = scenario.with(500..10_000, Harm::Freeze(other));
        }
        let scenario = scenario.asking(1700..1710, None).only_at_first().with_no_ids_at(FIRST);
        assert!(scenario.play().1.iter().all(|record| record.fate() == Fate::Complete));
    }
}

//! Gateways come and go, and fall silent. Each test sets out one way in which that could give a false
//! 200, lose a cancel, or let an ID have two bodies.

use std::ops::Range;
use std::time::Duration;

use baton_gateway::ClientId;
use baton_lab::record::{Cancel, ErrorCode, Fate, Outcome, Record};
use baton_lab::traffic::CancelBy;
use baton_protocol::table::Id;
use baton_protocol::{Role, Tenant};

use crate::Scenario;
use crate::cancel_tests::{FIRST, SECOND, THIRD};
use crate::conditions::Speed;
use crate::events::Input;
use crate::excuses::Excuses;
use crate::faults::Harm;
use crate::ids::ProcessId;
use crate::setup::{Setup, TableSetup};

pub(crate) const REPLICAS: [usize; 2] = [3, 5];

pub(crate) const CANCELLED: Fate = Fate::Failed(Outcome::Error(ErrorCode::Cancelled));
pub(crate) const UNAVAILABLE: Fate = Fate::Failed(Outcome::Error(ErrorCode::Unavailable));
pub(crate) const EXPIRED: Fate = Fate::Failed(Outcome::Error(ErrorCode::Expired));
pub(crate) const CONFLICT: Fate = Fate::Failed(Outcome::Error(ErrorCode::Conflict));

impl Scenario {
    /// So that load refuses nothing.
    pub(crate) fn roomy(replicas: usize, gateways: usize) -> Self {
        let (mut scenario, table) =
            (Self::of_gateways(gateways), TableSetup { replicas, ..TableSetup::default() });
        scenario.setup =
            Setup { table, prefill_pages: 20_000, decode_pages: 20_000, ..scenario.setup };
        scenario
    }

    /// Streams of about that length at `holder`. Whatever else their clients send goes to the first.
    pub(crate) fn streaming(
        self,
        holder: ProcessId,
        during_ms: Range<u64>,
        seconds: u32,
        cancel_after_ms: Option<u64>,
    ) -> Self {
        let earlier = self.scripts.len();
        let mut scenario = self.asking(during_ms, cancel_after_ms).at(FIRST, earlier..);
        for script in &mut scenario.scripts[earlier..] {
            (script.first_gateway, script.plan.max_tokens) = (Some(holder), 50 * seconds);
        }
        scenario
    }

    /// The IDs of the first requests come again at `gateway`, with other bodies.
    pub(crate) fn clashing(self, gateway: ProcessId, during_ms: Range<u64>) -> Self {
        let earlier = self.scripts.len();
        let mut scenario = self.asking(during_ms, None).at(gateway, earlier..);
        scenario.scripts[earlier..].iter_mut().zip(0..).for_each(|(it, id)| it.request_id = id);
        scenario
    }

    pub(crate) fn duplicated_after(mut self, after_ms: u64) -> Self {
        let after = Some(Duration::from_millis(after_ms));
        self.scripts.iter_mut().for_each(|it| it.plan.conduct.duplicate_after = after);
        self
    }

    /// Its streams wait for the table, which then tells them of their cancels.
    #[track_caller]
    fn must_confirm_no_cancel(&self) {
        for record in self.play().1 {
            let status = record.cancel.unwrap().status;
            assert_eq!((record.fate(), status), (Fate::EndedEarly, Some(503)), "{self}");
        }
    }

    /// Of those requests, in the order of their scripts.
    #[track_caller]
    pub(crate) fn fates(&self, scripts: Range<usize>) -> Vec<Fate> {
        let mut records = self.play().1;
        records.sort_by_key(|record| record.id.0);
        records[scripts].iter().map(Record::fate).collect()
    }
}

#[test]
fn a_gateway_that_is_cut_off_for_minutes_is_not_forgotten() {
    for (replicas, count) in [(3, 2), (5, 3)] {
        let scenario = Scenario::roomy(replicas, count);
        let harm = scenario.cut_off(SECOND);
        scenario
            .streaming(SECOND, 500..502, 140, Some(130_000))
            .with(2000..150_000, harm)
            .with(2000..150_000, Harm::Unlist([SECOND].into()))
            .must_confirm_no_cancel();
    }
}

/// It hears of the cancels when it thaws.
#[test]
fn nor_is_one_that_is_frozen() {
    let scenario = Scenario::roomy(5, 3)
        .streaming(SECOND, 500..504, 5, Some(130_000))
        .with(2000..150_000, Harm::Freeze(SECOND))
        .with(2000..150_000, Harm::Unlist([SECOND].into()));
    for record in scenario.play().1 {
        assert_eq!((record.fate(), record.cancel.unwrap().status), (Fate::EndedEarly, Some(503)));
    }
}

#[test]
fn a_refused_dial_is_not_taken_for_a_death() {
    for (replicas, count) in
        REPLICAS.into_iter().flat_map(|replicas| [(replicas, 2), (replicas, 3)])
    {
        let scenario = Scenario::roomy(replicas, count);
        let others = (0..count).map(ProcessId).filter(|&it| it != SECOND);
        let other = others.chain(scenario.setup.replicas()).collect();
        scenario
            .streaming(SECOND, 500..510, 8, Some(5000))
            .with(1000..10_000, Harm::Reject { one: [SECOND].into(), other })
            .with(1000..10_000, Harm::Unlist([SECOND].into()))
            .must_confirm_no_cancel();
    }
}

/// A successor elsewhere proves nothing, so then the wait is for its lease.
#[test]
fn a_killed_gateway_is_waited_for_until_it_is_retired_or_restarts_in_place() {
    let harms =
        [(Harm::Retire(SECOND), 200), (Harm::Replace(SECOND), 503), (Harm::Kill(SECOND), 200)];
    for (replicas, (harm, later)) in
        REPLICAS.into_iter().flat_map(|it| harms.clone().map(|harm| (it, harm)))
    {
        let scenario = Scenario::roomy(replicas, 2)
            .with(2000..5000, harm)
            .streaming(SECOND, 1000..1020, 8, Some(3000))
            .streaming(SECOND, 1020..1040, 8, Some(5000))
            .asking(4000..4020, Some(20))
            .asking(6000..6020, Some(20));
        for Record { id, cancel, .. } in scenario.only_at_first().play().1 {
            // It has never had the last two sets.
            let expected = [503, later, 200, 200][id.0 as usize / 20];
            assert_eq!(cancel.unwrap().status, Some(expected), "{id:?}");
        }
    }
}

#[test]
fn gateways_that_restart_while_another_is_cut_off_serve_no_cancelled_id() {
    for (replicas, duplicate_after_ms) in
        REPLICAS.into_iter().flat_map(|it| [(it, 3000), (it, 55_000)])
    {
        let scenario = Scenario::roomy(replicas, 3);
        let harm = scenario.isolate(&[SECOND]);
        scenario
            .asking(500..520, Some(50))
            .only_at_first()
            .duplicated_after(duplicate_after_ms)
            .with(1000..60_000, harm)
            .with(1100..1600, Harm::Kill(FIRST))
            .with(1580..1700, Harm::Kill(THIRD))
            .must_confirm_every_cancel();
    }
}

#[test]
fn nor_after_any_wait_another_body_under_an_id_that_it_is_serving() {
    let scenario = Scenario::roomy(5, 3);
    let harm = scenario.cut_off(SECOND);
    scenario
        .streaming(SECOND, 500..502, 140, None)
        .clashing(FIRST, 130_000..130_002)
        .with(1000..140_000, harm)
        .with(1100..1600, Harm::Kill(FIRST))
        .with(1100..1600, Harm::Kill(THIRD))
        .must_pass();
}

/// The second's links come up for a moment, which ends at each point of what it has to say.
#[test]
fn a_link_that_comes_and_goes_makes_the_table_forget_no_running_id() {
    for cut_at_ms in (4000..4210).step_by(15) {
        let scenario = Scenario::roomy(3, 3).streaming(SECOND, 500..504, 80, None);
        let other = scenario.setup.replicas().chain([FIRST, THIRD]).collect();
        let harm = scenario.cut_off(SECOND);
        scenario
            .with(1000..4000, Harm::Reject { one: [SECOND].into(), other })
            .with(cut_at_ms..85_000, harm)
            .clashing(FIRST, 75_000..75_004)
            .must_pass();
    }
}

/// The holder reaches everyone. Some of the others do not reach each other.
#[test]
fn gateways_that_are_parted_while_newcomers_join_serve_no_running_id_with_another_body() {
    let cut = Harm::Partition { from: [FIRST, SECOND].into(), to: [THIRD].into(), both_ways: true };
    let scenario = Scenario::roomy(5, 8).with(1000..80_000, cut);
    (4..8)
        .fold(scenario, |it, newcomer| it.with(0..5000, Harm::Join(ProcessId(newcomer))))
        .streaming(ProcessId(3), 500..516, 75, None)
        .clashing(FIRST, 72_000..72_016)
        .must_pass();
}

/// Those that go may be out of touch with the one that stays, just when they are told to.
#[test]
fn a_scale_in_loses_no_cancel() {
    for (replicas, cut_until_ms) in REPLICAS.into_iter().flat_map(|it| [(it, 900), (it, 3000)]) {
        let scenario = Scenario::roomy(replicas, 6).asking(500..540, Some(50)).at(SECOND, ..);
        let harm = scenario.cut_off(FIRST);
        let fates = (1..6)
            .fold(scenario, |it, gateway| it.with(1000..9000, Harm::ScaleIn(ProcessId(gateway))))
            .with(900..cut_until_ms, harm)
            .clashing(FIRST, 10_000..10_040)
            .fates(40..80);
        assert_eq!(fates, [CANCELLED; 40]);
    }
}

/// Each ID is tried twice, since a try that is turned away must not erase it either.
#[test]
fn a_rolling_restart_forgets_no_id() {
    for (replicas, count) in
        REPLICAS.into_iter().flat_map(|replicas| [(replicas, 2), (replicas, 5)])
    {
        let scenario = Scenario::roomy(replicas, count).streaming(FIRST, 500..520, 1, None);
        let restart = |it: Scenario, turn: u64| {
            let at_ms = 3000 + 2000 * turn;
            it.with(at_ms..at_ms + 1000, Harm::Drain(ProcessId(turn as usize)))
        };
        let fates = (0..count as u64)
            .fold(scenario, restart)
            .clashing(FIRST, 15_000..15_020)
            .clashing(FIRST, 16_000..16_020)
            .fates(20..60);
        assert_eq!(fates, [CONFLICT; 40]);
    }
}

/// The next starts only when all have gone, or is a stranger that starts just as they go.
#[test]
fn the_last_gateways_to_drain_lose_no_cancel_and_no_id() {
    for (replicas, count) in
        REPLICAS.into_iter().flat_map(|replicas| [(replicas, 1), (replicas, 3)])
    {
        for back_ms in (3000..3060).step_by(10).chain([5000]) {
            let (newcomer, scenario) = (ProcessId(count), Scenario::roomy(replicas, count + 1));
            let scenario = scenario
                .with(0..back_ms, Harm::Join(newcomer))
                .streaming(FIRST, 500..510, 1, Some(50))
                .streaming(FIRST, 510..520, 1, None);
            let fates = (0..count)
                .fold(scenario, |it, gateway| {
                    it.with(3000..6000, Harm::ScaleIn(ProcessId(gateway)))
                })
                .clashing(newcomer, 8000..8020)
                .fates(20..40);
            assert_eq!(fates, [[CANCELLED; 10], [CONFLICT; 10]].concat());
        }
    }
}

#[test]
fn nor_a_cancel_that_is_confirmed_during_the_last_drain() {
    let scenario = Scenario::roomy(3, 1);
    let machines = scenario.setup.workers().collect();
    let speed = Speed { bytes_per_s: 2_000_000, delay: Duration::from_millis(50) };
    let scenario = scenario
        .streaming(FIRST, 500..550, 1, Some(2550))
        .duplicated_after(7000)
        .with(2900..3500, Harm::SlowLink { machines, speed })
        .with(3000..4000, Harm::Drain(FIRST));
    for record in scenario.play().1 {
        assert_eq!((record.cancel.unwrap().status, record.connections[1].tokens), (Some(200), 0));
    }
}

/// The first drains and is started again at 9 s. Its cancels' IDs come again after that.
fn restarting_alone() -> Scenario {
    Scenario::roomy(3, 1)
        .streaming(FIRST, 500..510, 1, Some(50))
        .with(3000..9000, Harm::Drain(FIRST))
        .clashing(FIRST, 12_000..12_010)
}

#[test]
fn a_cancel_outlives_the_last_gateway_while_no_worker_runs() {
    for harm in [Harm::Kill, Harm::Drain] {
        let scenario = restarting_alone();
        let workers = scenario.setup.workers();
        let scenario = workers.fold(scenario, |it, worker| it.with(2990..6000, harm(worker)));
        assert_eq!(scenario.fates(10..20), [CANCELLED; 10]);
    }
}

#[test]
fn a_cancel_outlives_the_drain_of_every_node() {
    let scenario = Scenario::roomy(3, 1)
        .streaming(FIRST, 500..510, 1, Some(50))
        .with(3000..40_000, Harm::Drain(FIRST))
        .clashing(FIRST, 47_000..47_010);
    let workers = scenario.setup.workers();
    let scenario = workers.fold(scenario, |it, worker| it.with(4000..45_000, Harm::Drain(worker)));
    assert_eq!(scenario.fates(10..20), [CANCELLED; 10]);
}

#[test]
fn a_cancel_ends_with_its_minute_though_a_worker_is_frozen_through_a_drain() {
    let scenario = Scenario::roomy(3, 1);
    let worker = scenario.setup.workers().next().unwrap();
    let scenario = scenario
        .streaming(FIRST, 500..501, 1, Some(50))
        .with(2990..30_000, Harm::Freeze(worker))
        .with(3000..35_000, Harm::Drain(FIRST))
        .clashing(FIRST, 60_000..60_001)
        .clashing(FIRST, 70_000..70_001);
    assert_eq!(scenario.fates(1..3), [CANCELLED, Fate::Complete]);
}

/// In one of these moments it has greeted the workers, and has yet to read their answers.
#[test]
fn and_though_the_next_gateway_is_frozen_as_it_starts() {
    for frozen_at_ms in (9025..9400).step_by(25) {
        let scenario = Scenario::roomy(3, 1);
        let machines = scenario.setup.workers().collect();
        let speed = Speed { bytes_per_s: 2_000_000, delay: Duration::from_millis(50) };
        let scenario = scenario
            .streaming(FIRST, 500..501, 1, Some(50))
            .with(3000..9000, Harm::Drain(FIRST))
            .with(8000..10_000, Harm::SlowLink { machines, speed })
            .with(frozen_at_ms..40_000, Harm::Freeze(FIRST))
            .clashing(FIRST, 60_000..60_001)
            .clashing(FIRST, 70_000..70_001);
        assert_eq!(scenario.fates(1..3), [CANCELLED, Fate::Complete], "at {frozen_at_ms} ms");
    }
}

/// The second leaves at 2 s. All the others lose power for so long, at each moment of its leaving.
fn loses_no_cancel_with_the_others(scenario: impl Fn() -> Scenario, lost_for_ms: u64) {
    for lost_at_ms in 2000..2045 {
        let scenario = scenario().with(2000..5000, Harm::ScaleIn(SECOND)).duplicated_after(8000);
        let others = (0..scenario.setup.gateways).map(ProcessId).filter(|&it| it != SECOND);
        let lose =
            |it: Scenario, other| it.with(lost_at_ms..lost_at_ms + lost_for_ms, Harm::Lose(other));
        let problems = others.fold(scenario, lose).run(false).problems;
        assert!(problems.is_empty(), "lost at {lost_at_ms} ms: {problems:?}");
    }
}

#[test]
fn a_cancel_outlives_a_scale_in_and_the_loss_of_all_other_gateways() {
    for count in [3, 4] {
        let scenario = || Scenario::roomy(5, count);
        loses_no_cancel_with_the_others(
            || scenario().streaming(SECOND, 1000..1001, 1, Some(100)),
            1000,
        );
    }
}

#[test]
fn so_does_one_that_is_confirmed_during_the_scale_in() {
    let scenario = || {
        Scenario::roomy(5, 2).streaming(SECOND, 500..501, 1, Some(100)).streaming(
            SECOND,
            600..640,
            1,
            Some(1400),
        )
    };
    loses_no_cancel_with_the_others(scenario, 1000);
}

/// Its old links are half open.
#[test]
fn and_also_if_the_lost_gateway_is_back_at_once() {
    for seed in 0..8 {
        let scenario = || Scenario {
            seed,
            ..Scenario::roomy(3, 2).streaming(SECOND, 1000..1001, 1, Some(100))
        };
        loses_no_cancel_with_the_others(scenario, 1 + seed);
    }
}

#[test]
fn a_cancel_outlives_both_of_a_pair() {
    for lost_at_ms in 2000..2030 {
        let scenario = Scenario::roomy(5, 2)
            .with(2000..5000, Harm::ScaleIn(SECOND))
            .with(lost_at_ms..3000, Harm::Lose(FIRST))
            .streaming(SECOND, 1000..1001, 1, Some(100))
            .duplicated_after(5000);
        let problems = scenario.run(false).problems;
        let is_served = problems.iter().any(|it| it.contains("outlasted its cancel"));
        assert!(!is_served, "a cancel was lost with the gateway that stayed, at {lost_at_ms} ms");
    }
}

/// The third is frozen with a cancel, or an ID's claim and its end, unread.
#[test]
fn a_gateway_that_thaws_does_not_begin_a_records_minute_again() {
    let cases = [(Some(20), 20_000), (Some(20), 67_000), (None, 20_000), (None, 67_000)];
    // What is unread on a link that has been given up may also be lost.
    for (seed, (cancel_after_ms, thawed_at_ms)) in (0..16).zip(cases.into_iter().cycle()) {
        let mut scenario = Scenario::roomy(5, 3)
            .with(1990..thawed_at_ms, Harm::Freeze(THIRD))
            .streaming(FIRST, 2000..2001, 1, cancel_after_ms)
            .clashing(FIRST, 66_000..66_001);
        scenario.seed = seed;
        scenario.scripts[0].plan.max_tokens = 5;
        scenario.scripts[1].plan.max_tokens = 300;
        scenario.scripts[1].plan.conduct.duplicate_after = Some(Duration::from_secs(3));
        let mut records = scenario.play().1;
        records.sort_by_key(|record| record.id.0);
        let last = records[1].connections.last().unwrap();
        assert!(matches!(last.outcome, Outcome::Finished(_)), "{scenario}: {last:?}");
    }
}

/// The first has drained, and has yet to exit.
#[test]
fn an_id_outlives_a_scale_in_and_the_restart_of_the_other_gateway() {
    let mut scenario = Scenario::roomy(3, 2).streaming(FIRST, 500..501, 1, None);
    scenario = scenario.with(3000..9000, Harm::ScaleIn(FIRST)).with(3070..3080, Harm::Kill(SECOND));
    assert_eq!(scenario.clashing(SECOND, 3150..3151).fates(1..2), [CONFLICT]);
}

/// The third misses the end of a retry, and is back during the ID's next answer. The second then
/// restarts.
#[test]
fn nor_does_one_that_missed_a_close_bring_the_first_body_back() {
    for (is_frozen, retried_at) in [(true, SECOND), (true, THIRD), (false, SECOND), (false, THIRD)]
    {
        let scenario = Scenario::roomy(5, 3);
        let harm = if is_frozen { Harm::Freeze(THIRD) } else { scenario.cut_off(THIRD) };
        let mut scenario = scenario
            .with(4000..82_000, harm)
            .with(88_000..88_100, Harm::Kill(SECOND))
            .streaming(FIRST, 2500..2501, 3, None)
            .duplicated_after(800)
            .streaming(FIRST, 80_000..80_001, 15, None)
            .at(retried_at, 1..);
        let [old, next] = &mut scenario.scripts[..] else { unreachable!() };
        old.plan.conduct.cancel = Some((Duration::from_millis(300), CancelBy::Close));
        next.request_id = old.request_id;
        next.plan.conduct.duplicate_after = Some(Duration::from_secs(12));
        let records = scenario.play().1;
        let next = records.iter().find(|it| it.id.0 == 1).unwrap();
        assert_eq!(next.connections.iter().filter(|it| it.tokens > 0).count(), 2, "{next:?}");
    }
}

#[test]
fn an_id_outlives_both_of_a_pair() {
    for lost_at_ms in (2000..2030).step_by(2).chain([2070, 2500]) {
        let scenario = Scenario::roomy(5, 2)
            .with(2000..9000, Harm::ScaleIn(SECOND))
            .with(lost_at_ms..3000, Harm::Lose(FIRST))
            .streaming(SECOND, 500..501, 1, None)
            .clashing(FIRST, 12_000..12_001);
        assert_eq!(scenario.fates(1..2), [CONFLICT], "at {lost_at_ms} ms");
    }
}

#[test]
fn fifty_gateways_confirm_every_cancel_while_some_restart_in_turn() {
    let restart = |it: Scenario, turn: u64| {
        let at_ms = 1000 * turn;
        let it = (0..20).fold(it, |it, step| {
            let due_ms = at_ms + 50 * step - 50;
            it.asking(due_ms..due_ms + 2, Some(50))
        });
        it.with(at_ms..at_ms + 500, Harm::Drain(ProcessId(turn as usize)))
    };
    let scenario = (1..4).fold(Scenario::roomy(5, 50), restart);
    scenario.only_at_first().must_confirm_every_cancel();
}

#[test]
fn of_a_pair_that_is_parted_only_one_serves_a_new_id() {
    let parted = Harm::Partition { from: [FIRST].into(), to: [SECOND].into(), both_ways: true };
    let cut_off = Scenario::roomy(5, 2).cut_off(SECOND);
    for (harm, refusal) in [(parted, CONFLICT), (cut_off, UNAVAILABLE)] {
        let scenario = Scenario::roomy(5, 2).with(2000..9000, harm).asking(5000..5040, None);
        let fates = scenario.only_at_first().clashing(SECOND, 5100..5140).fates(0..80);
        assert_eq!(fates, [[Fate::Complete; 40], [refusal; 40]].concat());
    }
}

#[test]
fn one_of_a_pair_serves_again_what_it_has_served_itself() {
    let scenario = Scenario::roomy(5, 2).streaming(FIRST, 500..520, 1, None);
    let scenario = scenario.duplicated_after(5000).with(3000..20_000, Harm::Lose(SECOND));
    for record in scenario.play().1 {
        assert_eq!(record.connections.iter().filter(|it| it.tokens > 0).count(), 2, "{record:?}");
    }
}

#[test]
fn either_of_a_pair_resumes_the_streams_of_the_other() {
    let scenario = Scenario::roomy(5, 2).streaming(SECOND, 500..540, 4, None);
    let fates = scenario.with(2000..20_000, Harm::Lose(SECOND)).fates(0..40);
    assert_eq!(fates, [Fate::Complete; 40]);
}

/// The duplicates come as the second is lost.
#[test]
fn and_does_so_beside_a_duplicate() {
    Scenario::roomy(5, 2)
        .streaming(SECOND, 500..540, 4, None)
        .duplicated_after(1500)
        .with(2000..20_000, Harm::Kill(SECOND))
        .must_pass();
}

/// The duplicates bring no event ID, and come just before the second is killed.
#[test]
fn a_resume_takes_its_stream_over_even_if_a_duplicate_came_first() {
    let scenario = Scenario::roomy(3, 3)
        .streaming(SECOND, 500..510, 12, None)
        .duplicated_after(9000)
        .with(9500..20_000, Harm::Kill(SECOND));
    for record in scenario.play().1 {
        assert!(record.connections.iter().all(|it| !matches!(it.outcome, Outcome::Error(_))));
    }
}

/// The first restarts where neither the list nor any worker in reach remembers the second.
fn beside_an_unknown_holder(replicas: usize) -> Scenario {
    let scenario = Scenario::roomy(replicas, 2);
    let [prefill, decode] =
        [Role::Prefill, Role::Decode].map(|it| scenario.setup.with_role(it).next().unwrap());
    let harm = scenario.isolate(&[SECOND, decode]);
    scenario
        .streaming(SECOND, 500..510, 10, Some(7000))
        .with(1000..12_000, harm)
        .with(1000..12_000, Harm::Unlist([SECOND].into()))
        .with(1100..1200, Harm::Kill(prefill))
        .with(1100..1300, Harm::Kill(FIRST))
}

#[test]
fn no_cancel_is_confirmed_without_a_holder_that_no_other_node_knows_of() {
    REPLICAS
        .into_iter()
        .for_each(|replicas| beside_an_unknown_holder(replicas).must_confirm_no_cancel());
}

#[test]
fn nor_one_of_an_id_that_it_made_up() {
    beside_an_unknown_holder(5)
        .with(13_000..13_100, Harm::Retire(SECOND))
        .with_no_ids_at(SECOND)
        .must_confirm_no_cancel();
}

#[test]
fn a_gateway_that_joins_while_one_is_lost_serves_requests_with_no_id_and_hinders_nobody() {
    let newcomer = ProcessId(3);
    for replicas in REPLICAS {
        let scenario = Scenario::roomy(replicas, 4)
            .with(2000..20_000, Harm::Lose(SECOND))
            .with(0..6000, Harm::Join(newcomer))
            .asking(10_000..10_020, Some(1000))
            .with_no_ids_at(newcomer)
            .asking(10_020..10_060, Some(1000));
        for record in scenario.only_at_first().play().1 {
            assert!(record.first_token().is_some(), "{record:?}");
            assert_eq!(record.cancel.unwrap().status, Some(200));
        }
    }
}

#[test]
fn an_old_copy_of_the_list_removes_no_holder() {
    for restarts in [false, true] {
        let scenario = Scenario::roomy(5, 3);
        let harm = scenario.cut_off(SECOND);
        let scenario = scenario
            .with(500..1500, Harm::Drain(SECOND))
            .streaming(SECOND, 3000..3010, 8, Some(6000))
            .with(4000..12_000, harm)
            .with(4000..12_000, Harm::CutFromList(SECOND))
            .with(4100..12_000, Harm::Restore { copied_at: Duration::from_millis(1200) });
        let restarted = [FIRST, THIRD].into_iter().filter(|_| restarts);
        restarted
            .fold(scenario, |it, gateway| it.with(5000..5100, Harm::Kill(gateway)))
            .must_confirm_no_cancel();
    }
}

#[test]
fn a_cancel_ends_its_stream_at_a_gateway_that_the_list_has_dropped() {
    let scenario = Scenario::roomy(5, 3)
        .streaming(SECOND, 500..520, 10, Some(5000))
        .with(1000..12_000, Harm::CutFromList(SECOND))
        .with(2000..12_000, Harm::Unlist([SECOND].into()));
    for record in scenario.play().1 {
        let cancel = record.cancel.unwrap();
        assert_eq!((record.fate(), cancel.status), (Fate::EndedEarly, Some(200)));
        assert!(record.ended() <= cancel.answered);
    }
}

/// The first was cut off from the second when it left.
#[test]
fn ids_that_a_gateway_made_up_can_be_cancelled_after_it_has_left() {
    let cut = Harm::Partition { from: [FIRST].into(), to: [SECOND].into(), both_ways: true };
    Scenario::roomy(3, 3)
        .streaming(SECOND, 500..510, 1, Some(12_000))
        .duplicated_after(12_500)
        .with_no_ids_at(SECOND)
        .with(1000..6000, cut)
        .with(3000..20_000, Harm::ScaleIn(SECOND))
        .with(5000..20_000, Harm::Unlist([SECOND].into()))
        .must_confirm_every_cancel();
}

/// While their holder and prefill are frozen, the duplicates are turned away wherever they go.
#[test]
fn duplicates_that_are_turned_away_do_not_erase_an_id() {
    let mut scenario = Scenario::roomy(3, 8).streaming(SECOND, 500..520, 10, None);
    scenario.scripts.iter_mut().for_each(|it| (it.gateway, it.duplicates) = (None, 12));
    let frozen = scenario.setup.workers().chain([SECOND]);
    let fates = frozen
        .fold(scenario, |it, node| it.with(1000..7000, Harm::Freeze(node)))
        .duplicated_after(700)
        .clashing(FIRST, 6900..6920)
        .fates(20..40);
    assert_eq!(fates, [CONFLICT; 20]);
}

#[test]
fn a_flood_of_cancels_outlives_a_restart_of_every_replica() {
    const CANCELS: usize = 20_000;
    let scenario = Scenario::roomy(3, 2);
    let victims = scenario.setup.replicas().chain([SECOND]);
    let mut world =
        victims.fold(scenario, |it, victim| it.with(2000..3000, Harm::Kill(victim))).world(false);
    for number in 0..CANCELS {
        let id = Id::new(Tenant::named(b"tenant"), &number.to_string());
        world.network.post(
            FIRST,
            Duration::from_secs(1),
            Input::Cancel(ClientId(number as u64), id),
        );
    }
    world.run_until(Duration::from_secs(5));
    assert_eq!(world.leader(0).map(|(_, it)| it.records as usize), Some(CANCELS));
}

#[test]
fn a_cancel_that_is_sent_just_as_its_gateway_starts_is_confirmed() {
    let scenario = Scenario::roomy(5, 3)
        .with(500..6000, Harm::Drain(THIRD))
        .with(1500..2000, Harm::Kill(FIRST))
        .streaming(SECOND, 1900..1901, 1, Some(100));
    let cancel = scenario.play().1[0].cancel.unwrap();
    assert_eq!((cancel.sent, cancel.status), (Duration::from_secs(2), Some(200)));
}

#[test]
fn a_list_that_brings_a_retired_gateway_back_fails_no_cancel() {
    let mut scenario = Scenario::roomy(3, 3)
        .with(1000..1001, Harm::ScaleIn(THIRD))
        .with(9000..9500, Harm::Restore { copied_at: Duration::from_millis(500) })
        .streaming(THIRD, 900..901, 1, None)
        .streaming(SECOND, 8880..8960, 1, Some(100));
    scenario.setup.conditions.latency = Duration::from_millis(10);
    let cancels = scenario.play().1.into_iter().filter_map(|it| it.cancel);
    assert_eq!(Vec::from_iter(cancels.map(|it| it.status)), [Some(200); 80]);
}

/// The third has gone, and the first reads a list that has it again, or has no gateway.
#[test]
fn no_fault_of_the_list_excuses_a_failed_cancel() {
    let departures = [Harm::Retire(THIRD), Harm::ScaleIn(THIRD)];
    for (departure, copied_at_ms) in departures.iter().flat_map(|it| [(it, 500), (it, 0)]) {
        let scenario = Scenario::roomy(3, 3)
            .streaming(THIRD, 500..501, 2, None)
            .with(1000..2000, departure.clone())
            .with(9000..12_000, Harm::Restore { copied_at: Duration::from_millis(copied_at_ms) });
        let ((mut world, records), sent) = (scenario.play(), Duration::from_secs(10));
        world.run_until(2 * sent);
        let cancel = Cancel { gateway: FIRST.0, sent, answered: sent, status: Some(503) };
        assert!(!Excuses::new(&scenario, &world).may_fail(cancel, &[&records[0]]));
    }
}

#[test]
fn a_gateway_that_starts_while_no_prefill_node_lives_serves_and_confirms_cancels() {
    let mut scenario = Scenario::roomy(3, 2);
    (scenario.setup.decode, scenario.setup.is_elastic) = (4, true);
    let prefill = scenario.setup.with_role(Role::Prefill).next().unwrap();
    let scenario = scenario
        .with(500..20_000, Harm::Kill(prefill))
        .with(2000..2100, Harm::Kill(FIRST))
        .asking(5000..5010, Some(2000));
    for record in scenario.only_at_first().play().1 {
        assert!(record.first_token().is_some(), "{record:?}");
        assert_eq!(record.cancel.unwrap().status, Some(200));
    }
}

#[test]
fn a_race_for_an_id_has_one_winner_in_a_fleet_of_any_size() {
    let fleets = [(2, 2, false), (3, 2, false), (3, 3, false), (5, 2, false), (5, 4, false)];
    for (seed, (count, bodies, is_one_frozen)) in
        (0..24).zip(fleets.into_iter().chain([(3, 2, true)]).cycle())
    {
        let mut scenario = Scenario { seed, ..Scenario::roomy(5, count) };
        if is_one_frozen {
            scenario = scenario.with(1990..5000, Harm::Freeze(THIRD));
        }
        let first = scenario.asking(2000..2020, None).only_at_first();
        let scenario = (1..bodies).fold(first, |it, at| it.clashing(ProcessId(at), 2000..2020));
        let fates = scenario.fates(0..20 * bodies);
        for id in 0..20 {
            let mut race = Vec::from_iter(fates[id..].iter().step_by(20));
            race.retain(|&it| *it != CONFLICT);
            assert_eq!(race, [&Fate::Complete], "ID {id} in {scenario}");
        }
    }
}

/// The ID ends or is cancelled just after 3 s, and comes again with another body at 64.5 s.
fn reused_after_its_minute(is_cancelled: bool) -> Scenario {
    let mut scenario = Scenario::roomy(5, 3)
        .streaming(FIRST, 3000..3001, 1, is_cancelled.then_some(20))
        .clashing(THIRD, 64_500..64_501);
    scenario.scripts[0].plan.max_tokens = 5;
    scenario
}

#[test]
fn an_id_and_its_cancel_are_let_go_when_their_minute_is_over() {
    for is_cancelled in [false, true] {
        assert_eq!(reused_after_its_minute(is_cancelled).fates(1..2), [Fate::Complete]);
    }
}

/// In some of these moments the next leader has sent its first entry, and not yet said that it is committed.
#[test]
fn and_a_minute_after_two_leaders_in_a_row_were_lost_and_there_was_none() {
    for frozen_at_ms in (4040..4200).step_by(8) {
        let mut scenario = Scenario::roomy(3, 1)
            .streaming(FIRST, 3000..3001, 1, Some(20))
            .clashing(FIRST, 112_000..112_001);
        scenario.setup.conditions.latency = Duration::from_millis(5);
        let leader = Harm::Freeze(scenario.replica(0));
        let scenario = scenario
            .at_leader(4000..50_000, leader.clone())
            .at_leader(frozen_at_ms..60_000, leader);
        assert_eq!(scenario.fates(1..2), [Fate::Complete], "at {frozen_at_ms} ms");
    }
}

#[test]
fn and_in_time_at_a_gateway_that_was_paused_meanwhile() {
    for (is_cancelled, paused_at_ms) in [(false, 3030), (true, 2990)] {
        let scenario =
            reused_after_its_minute(is_cancelled).with(paused_at_ms..4500, Harm::Freeze(THIRD));
        assert_eq!(scenario.fates(1..2), [Fate::Complete]);
    }
}

/// Until it is back, its stream may be running behind a firewall.
#[test]
fn an_id_is_free_a_minute_after_its_gateway_has_restarted_in_place() {
    let mut scenario = Scenario::roomy(5, 3)
        .with(2500..20_000, Harm::Kill(FIRST))
        .streaming(FIRST, 2000..2001, 1, None)
        .clashing(THIRD, 75_000..75_001)
        .clashing(THIRD, 83_000..83_001);
    // Its client resumes it within 5 s of the restart, which begins its minute again.
    let resumed = scenario.clone().clashing(THIRD, 88_000..88_001);
    assert_eq!(resumed.fates(0..4), [Fate::Complete, CONFLICT, CONFLICT, Fate::Complete]);
    scenario.scripts[0].plan.conduct.cancel = Some((Duration::from_secs(1), CancelBy::Close));
    assert_eq!(scenario.fates(1..3), [CONFLICT, Fate::Complete]);
}

#[test]
fn a_cancel_outlives_the_last_gateway_and_every_worker() {
    let scenario = restarting_alone();
    let workers = scenario.setup.workers();
    let scenario = workers.fold(scenario, |it, worker| it.with(4000..6000, Harm::Kill(worker)));
    assert_eq!(scenario.fates(10..20), [CANCELLED; 10]);
}

#[test]
fn an_id_is_free_after_its_minute_at_a_gateway_that_missed_its_end_and_its_gateways() {
    let scenario = Scenario::roomy(5, 3)
        .with(2500..80_000, Harm::Freeze(THIRD))
        .with(5000..5100, Harm::Kill(FIRST))
        .streaming(FIRST, 2000..2001, 1, None)
        .clashing(THIRD, 83_000..83_001);
    assert_eq!(scenario.fates(1..2), [Fate::Complete]);
}

/// Another body comes 80 s after the answer's end.
fn ending_while_cut_off() -> Scenario {
    let scenario = Scenario::roomy(5, 3);
    let harm = scenario.cut_off(FIRST);
    scenario
        .with(2500..90_000, harm)
        .streaming(FIRST, 2000..2001, 1, None)
        .clashing(THIRD, 83_000..83_001)
}

#[test]
fn an_id_whose_gateway_could_not_report_its_end_is_free_a_minute_after_that_ones_lease() {
    let mut scenario = ending_while_cut_off();
    scenario.setup.table.lease = Duration::from_secs(10);
    assert_eq!(scenario.fates(1..2), [Fate::Complete]);
}

#[test]
fn a_lone_gateway_confirms_cancels_from_its_start() {
    let scenario = Scenario::roomy(3, 1);
    let machines = scenario.setup.workers().collect();
    let speed = Speed { bytes_per_s: 2_000_000, delay: Duration::from_millis(50) };
    let slow = scenario.with(0..1000, Harm::SlowLink { machines, speed });
    slow.asking(10..11, Some(1)).must_confirm_every_cancel();
}

/// The table gets the second's request for an ID, and its answer is lost. Then another body comes.
fn beside_an_open_that_was_never_answered(cut_until_ms: u64) -> Scenario {
    let scenario = Scenario::roomy(3, 2);
    let (from, to) = (scenario.setup.replicas().collect(), [SECOND].into());
    let harm = scenario.cut_off(SECOND);
    scenario
        .with(2000..cut_until_ms, Harm::Partition { from, to, both_ways: false })
        .with(2010..cut_until_ms, harm)
        .asking(2000..2001, None)
        .at(SECOND, ..)
        .clashing(FIRST, 6000..6001)
}

#[test]
fn a_request_that_is_refused_as_its_gateway_is_cut_off_leaves_its_id_unknown_once_that_is_back() {
    let fates = |cut_until_ms| beside_an_open_that_was_never_answered(cut_until_ms).fates(0..2);
    assert_eq!(fates(2500), [UNAVAILABLE, Fate::Complete]);
    assert_eq!(fates(9000), [UNAVAILABLE, CONFLICT]);
}

/// The table cannot tell a request that was refused from one that was admitted.
#[test]
fn if_that_gateway_dies_the_id_is_known_for_a_minute_and_no_longer() {
    let scenario =
        beside_an_open_that_was_never_answered(3000).with(2500..3000, Harm::Kill(SECOND));
    let fates = scenario.clashing(FIRST, 66_000..66_001).fates(0..3);
    assert_eq!(fates, [UNAVAILABLE, CONFLICT, Fate::Complete]);
}

#[test]
fn an_ids_minute_counts_from_when_its_gateway_has_the_table_again() {
    let mut scenario = ending_while_cut_off().clashing(THIRD, 140_000..140_001);
    scenario.faults[0].during.end = Duration::from_secs(73);
    assert_eq!(scenario.fates(1..3), [CONFLICT, Fate::Complete]);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a refused request kept another body out")]
    fn a_request_that_is_refused_as_its_gateway_is_cut_off_leaves_its_id_unknown() {
        let fates = beside_an_open_that_was_never_answered(9000).fates(0..2);
        assert_eq!(fates[0], UNAVAILABLE);
        assert_eq!(fates[1], Fate::Complete, "a refused request kept another body out");
    }

    /// The table cannot tell a request that was refused from one that was served.
    #[test]
    #[should_panic(expected = "a refused request outlived its gateway")]
    fn nor_is_its_id_known_once_that_gateway_has_restarted() {
        let scenario = beside_an_open_that_was_never_answered(3000);
        let fates = scenario.with(2500..3000, Harm::Kill(SECOND)).fates(0..2);
        assert_eq!(fates[0], UNAVAILABLE);
        assert_eq!(fates[1], Fate::Complete, "a refused request outlived its gateway");
    }

    /// To the table it may only be cut off, and still streaming.
    #[test]
    #[should_panic(expected = "a dead gateway kept its ID")]
    fn an_id_is_free_a_minute_after_its_gateway_has_died_for_good() {
        let mut scenario = ending_while_cut_off();
        scenario.faults[0].harm = Harm::Abandon(FIRST);
        assert_eq!(scenario.fates(1..2), [Fate::Complete], "a dead gateway kept its ID");
    }

    /// The answer ends during the cut, so to the table it is still running.
    #[test]
    #[should_panic(expected = "an ID was refused after its minute")]
    fn an_id_is_free_after_its_minute_though_its_gateway_could_not_report_its_end() {
        let fates = ending_while_cut_off().fates(1..2);
        assert_eq!(fates, [Fate::Complete], "an ID was refused after its minute");
    }
}

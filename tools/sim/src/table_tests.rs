//! What the loss of replicas and of leases may cost, to the letter. A seed's judge allows a little more.

use std::ops::Range;
use std::time::Duration;

use baton_lab::record::{ErrorCode, Fate, Outcome, Record};

use crate::Scenario;
use crate::cancel_tests::{FIRST, SECOND, THIRD};
use crate::faults::Harm;
use crate::ids::ProcessId;
use crate::membership_tests::{CANCELLED, CONFLICT, EXPIRED, REPLICAS, UNAVAILABLE};
use crate::setup::Engine;
use crate::world::World;

impl Scenario {
    pub(crate) fn with_lease(mut self, seconds: u64) -> Self {
        self.setup.table.lease = Duration::from_secs(seconds);
        self
    }

    /// The first replica stands for the leader, and the others for its followers.
    pub(crate) fn at_leader(self, during_ms: Range<u64>, harm: Harm) -> Self {
        self.with(during_ms, Harm::AtLeader(Box::new(harm)))
    }

    pub(crate) fn replica(&self, ordinal: usize) -> ProcessId {
        self.setup.replicas().nth(ordinal).unwrap()
    }

    pub(crate) fn losing_every_replica(self, during_ms: Range<u64>) -> Self {
        self.setup
            .replicas()
            .fold(self, |it, replica| it.with(during_ms.clone(), Harm::Kill(replica)))
    }

    /// A short request at the first gateway every 10 ms. Every other one is cancelled.
    pub(crate) fn busy(self, during_ms: Range<u64>) -> Self {
        let earlier = self.scripts.len();
        let ask = |it: Self, at: u64| it.asking(at..at + 1, at.is_multiple_of(20).then_some(50));
        let mut scenario = during_ms.step_by(10).fold(self, ask).at(FIRST, earlier..);
        scenario.scripts[earlier..].iter_mut().for_each(|it| it.plan.max_tokens = 5);
        scenario
    }

    /// In the order of their scripts.
    #[track_caller]
    pub(crate) fn records(&self) -> Vec<Record> {
        let mut records = self.play().1;
        records.sort_by_key(|record| record.id.0);
        records
    }

    /// The same, with no judge, after the test has done something to the world.
    pub(crate) fn unjudged(&self, meddle: impl FnOnce(&mut World)) -> Vec<Record> {
        let mut world = self.world(false);
        meddle(&mut world);
        world.await_clients(self.scripts.last().unwrap().plan.due);
        let mut records = std::mem::take(&mut world.clients.tally.records);
        records.sort_by_key(|record| record.id.0);
        records
    }

    #[track_caller]
    pub(crate) fn statuses(&self) -> Vec<u16> {
        self.records().iter().filter_map(|it| it.cancel?.status).collect()
    }
}

pub(crate) fn is_hindered(record: &Record) -> bool {
    record.fate() == UNAVAILABLE || record.cancel.is_some_and(|it| it.status != Some(200))
}

#[test]
fn each_loss_of_the_leader_refuses_under_a_fifth_of_a_second_of_requests() {
    for (replicas, harm) in REPLICAS
        .into_iter()
        .flat_map(|it| [Harm::Kill, Harm::Freeze, Harm::Lose].map(|harm| (it, harm)))
    {
        let calm = Scenario::roomy(replicas, 2).streaming(SECOND, 100..101, 45, None);
        let leader = calm.replica(0);
        let lose = |it: Scenario, at: u64| {
            it.at_leader(at..at + 500, harm(leader)).busy(at - 100..at + 400)
        };
        let records = (1000..41_000).step_by(2000).fold(calm, lose).records();
        let pause = records[0].connections[0].longest_gap.length;
        assert!(pause < Duration::from_millis(200), "{pause:?}");
        for loss in records[1..].chunks(50) {
            assert!(loss.iter().filter(|it| is_hindered(it)).count() < 20, "{:?}", loss[0].due);
        }
    }
}

/// The judges count on that.
#[test]
fn a_gateway_stays_frozen_until_the_last_of_its_freezes_ends() {
    let calm = Scenario::roomy(3, 1).busy(1500..1501);
    let scenario = calm.with(1000..2000, Harm::Freeze(FIRST)).with(1100..4000, Harm::Freeze(FIRST));
    assert!(scenario.records()[0].connections[0].ended >= Duration::from_secs(4));
}

#[test]
fn the_loss_of_a_minority_of_followers_costs_nothing() {
    for (replicas, harm) in REPLICAS
        .into_iter()
        .flat_map(|it| [Harm::Kill, Harm::Freeze, Harm::Lose].map(|harm| (it, harm)))
    {
        let calm = Scenario::roomy(replicas, 2).busy(500..4000);
        let followers = calm.setup.replicas().skip(1).take(replicas / 2);
        let scenario =
            followers.fold(calm, |it, follower| it.at_leader(1000..2000, harm(follower)));
        assert!(!scenario.records().iter().any(is_hindered), "{scenario}");
    }
}

#[test]
fn a_leader_that_is_deaf_or_mute_is_replaced_within_half_a_second() {
    for (replicas, is_deaf) in REPLICAS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let calm = Scenario::roomy(replicas, 2).busy(1500..4000);
        let (leader, others) = ([calm.replica(0)].into(), calm.setup.replicas().skip(1).collect());
        let (from, to) = if is_deaf { (others, leader) } else { (leader, others) };
        let scenario = calm.at_leader(1000..3000, Harm::Partition { from, to, both_ways: false });
        assert!(!scenario.records().iter().any(is_hindered), "{scenario}");
    }
}

#[test]
fn a_gateway_that_is_cut_off_from_the_leader_alone_loses_nothing() {
    let calm = Scenario::roomy(3, 2).busy(500..4000);
    let (from, to) = ([calm.replica(0)].into(), [FIRST].into());
    let scenario = calm.at_leader(1000..3000, Harm::Partition { from, to, both_ways: true });
    assert!(!scenario.records().iter().any(is_hindered), "{scenario}");
}

#[test]
fn a_zone_is_lost_with_the_leader() {
    let calm = Scenario::roomy(5, 3).streaming(SECOND, 500..520, 4, None).busy(2500..4000);
    let zone = [calm.replica(0), calm.replica(1), SECOND];
    let scenario =
        zone.into_iter().fold(calm, |it, lost| it.at_leader(2000..30_000, Harm::Lose(lost)));
    let records = scenario.records();
    assert!(records[..20].iter().all(|it| it.fate() == Fate::Complete));
    assert!(!records[20..].iter().any(is_hindered));
}

#[test]
fn a_rolling_restart_of_the_replicas_keeps_every_id_and_cancel() {
    for replicas in REPLICAS {
        let calm = Scenario::roomy(replicas, 2)
            .streaming(FIRST, 500..510, 1, Some(50))
            .streaming(FIRST, 510..520, 1, None)
            .with(2000..2100, Harm::Kill(FIRST))
            .clashing(SECOND, 15_000..15_020);
        let turns = calm.setup.replicas().zip((3000..).step_by(2000));
        let scenario =
            turns.fold(calm, |it, (replica, at)| it.with(at..at + 100, Harm::Kill(replica)));
        assert_eq!(scenario.fates(20..40), [[CANCELLED; 10], [CONFLICT; 10]].concat());
    }
}

#[test]
fn with_no_table_streams_wait_and_only_requests_with_no_id_are_served() {
    let mut scenario = Scenario::roomy(3, 2)
        .losing_every_replica(1000..9000)
        .streaming(FIRST, 500..501, 6, None)
        .streaming(FIRST, 2000..2002, 1, None);
    scenario.scripts[2].brings_no_id = true;
    let [running, with_an_id, with_none] = &scenario.records()[..] else { unreachable!() };
    let pause = running.connections[0].longest_gap.length;
    assert!((Duration::from_secs(8)..Duration::from_secs(9)).contains(&pause), "{pause:?}");
    assert!(running.connections.len() == 1 && with_none.connections[0].is_unlogged);
    assert_eq!(
        [running, with_an_id, with_none].map(Record::fate),
        [Fate::Complete, UNAVAILABLE, Fate::Complete]
    );
    assert!(with_an_id.ended() - with_an_id.due <= Duration::from_millis(151));
}

#[test]
fn a_cancel_ends_its_stream_at_another_gateway_while_there_is_no_leader() {
    let calm = Scenario::roomy(3, 2).streaming(SECOND, 500..510, 5, Some(1500));
    let frozen = calm.setup.replicas().take(2);
    let scenario = frozen.fold(calm, |it, replica| it.at_leader(1000..4000, Harm::Freeze(replica)));
    for record in scenario.records() {
        let cancel = record.cancel.unwrap();
        assert_eq!((record.fate(), cancel.status), (Fate::EndedEarly, Some(503)));
        assert!(record.ended() < cancel.sent + Duration::from_millis(50));
    }
}

#[test]
fn a_restart_of_every_replica_keeps_every_id_and_cancel() {
    for replicas in REPLICAS {
        let scenario = Scenario::roomy(replicas, 3)
            .streaming(FIRST, 500..510, 1, Some(50))
            .streaming(SECOND, 510..520, 1, None)
            .streaming(SECOND, 520..530, 8, None)
            .losing_every_replica(3000..3100)
            .clashing(THIRD, 5000..5040);
        let expected = [[CANCELLED; 10], [CONFLICT; 10], [CONFLICT; 10], [Fate::Complete; 10]];
        assert_eq!(scenario.fates(30..70), expected.concat());
    }
}

/// The judge knows only tables that are confirmed.
#[test]
fn a_new_table_refuses_ids_for_61_seconds_and_confirms_no_cancel_for_a_lease() {
    let mut calm = Scenario::roomy(3, 2).with_lease(90).losing_every_replica(1000..1100);
    calm.setup.table.is_confirmed = false;
    let ask = |it: Scenario, at| it.asking(at..at + 1, None).asking(at + 1..at + 2, Some(0));
    let records = [60_000, 63_000, 89_000, 92_500].into_iter().fold(calm, ask).unjudged(|_| ());
    let fates = Vec::from_iter(records.iter().step_by(2).map(Record::fate));
    assert_eq!(fates, [UNAVAILABLE, Fate::Complete, Fate::Complete, Fate::Complete]);
    let statuses = Vec::from_iter(records.iter().filter_map(|it| it.cancel?.status));
    assert_eq!(statuses, [503, 503, 503, 200]);
}

#[test]
fn a_cancel_outlives_the_table_and_its_gateway_together() {
    let scenario = Scenario::roomy(3, 2)
        .streaming(FIRST, 500..510, 1, Some(50))
        .losing_every_replica(2000..2100)
        .with(2000..2100, Harm::Kill(FIRST))
        .clashing(SECOND, 60_000..60_010);
    assert_eq!(scenario.fates(10..20), [CANCELLED; 10]);
}

fn cancels_after_a_restart_while_their_holder_is_cut_off() -> Scenario {
    let scenario = Scenario::roomy(3, 2).streaming(SECOND, 500..510, 10, Some(6000));
    let harm = scenario.cut_off(SECOND);
    scenario.with(1000..20_000, harm).losing_every_replica(2000..2100)
}

#[test]
fn a_table_that_has_restarted_confirms_no_cancel_while_a_holder_is_cut_off() {
    assert_eq!(cancels_after_a_restart_while_their_holder_is_cut_off().statuses(), [503; 10]);
}

/// The operator discards the table, which alone knew of the holder.
fn statuses_of_cancels_at_a_new_table(is_confirmed: bool) -> Vec<u16> {
    let records = cancels_after_a_restart_while_their_holder_is_cut_off().unjudged(|world| {
        world.run_until(Duration::from_millis(2500));
        world.init();
        world.run_until(Duration::from_secs(5));
        if is_confirmed {
            world.confirm();
        }
    });
    records.iter().filter_map(|it| it.cancel?.status).collect()
}

#[test]
fn nor_does_a_new_one_unless_the_operator_says_falsely_that_no_gateway_is_missing() {
    assert_eq!(statuses_of_cancels_at_a_new_table(false), [503; 10]);
    assert_eq!(statuses_of_cancels_at_a_new_table(true), [200; 10]);
}

#[test]
fn a_gateway_with_no_table_ends_its_streams_resumably_after_nine_tenths_of_its_lease() {
    for engine in [Engine::SampledFake, Engine::Vllm] {
        let mut scenario =
            Scenario::roomy(3, 2).with_lease(10).streaming(SECOND, 500..510, 20, None);
        scenario.setup.engine = engine;
        let harm = scenario.cut_off(SECOND);
        for record in scenario.with(2000..30_000, harm).records() {
            let first = &record.connections[0];
            assert_eq!(
                (first.outcome, record.fate()),
                (Outcome::Error(ErrorCode::Unavailable), Fate::Complete)
            );
            assert!(
                (Duration::from_secs(10)..Duration::from_secs(11)).contains(&first.ended),
                "{first:?}"
            );
        }
    }
}

#[test]
fn a_gateway_that_is_paused_past_its_lease_writes_nothing_more() {
    let scenario = Scenario::roomy(3, 2)
        .with_lease(10)
        .streaming(SECOND, 500..510, 30, Some(7000))
        .streaming(SECOND, 510..520, 30, Some(13_000))
        .with(2000..16_000, Harm::Freeze(SECOND));
    assert_eq!(scenario.statuses(), [[503; 10], [200; 10]].concat());
    assert!(
        scenario.records().iter().all(|it| it.connections[0].last_token <= Duration::from_secs(2))
    );
}

#[test]
fn gateways_that_are_lost_for_good_and_replaced_need_no_operator() {
    let newcomer = ProcessId(3);
    let mut scenario = Scenario::roomy(5, 4)
        .with_lease(10)
        .streaming(SECOND, 500..510, 30, Some(13_000))
        .with(2000..5000, Harm::Abandon(SECOND))
        .with(2000..5000, Harm::Abandon(THIRD))
        .with(0..3000, Harm::Join(newcomer))
        .with(4000..4100, Harm::Replace(FIRST))
        .busy(3000..8000);
    scenario.scripts.iter_mut().for_each(|it| it.gateway = Some(newcomer));
    assert_eq!(scenario.records().into_iter().find(is_hindered), None);
}

#[test]
fn a_duplicate_and_a_resume_both_complete_whenever_the_replicas_restart() {
    for lost_at_ms in (1300..2300).step_by(200) {
        let mut scenario = Scenario::roomy(3, 2)
            .streaming(SECOND, 500..501, 6, None)
            .duplicated_after(500)
            .losing_every_replica(lost_at_ms..lost_at_ms + 100);
        scenario.scripts[0].plan.conduct.retry_after_tokens = Some(40);
        let connections = &scenario.records()[0].connections;
        let finished = connections.iter().filter(|it| matches!(it.outcome, Outcome::Finished(_)));
        assert_eq!(finished.count(), 2, "{connections:?}");
    }
}

/// The second hears the first, which hears no other.
#[test]
fn a_table_restarts_though_the_lowest_ordinal_reaches_no_majority() {
    let scenario = Scenario::roomy(5, 2);
    let (one, other) = ([scenario.replica(0)].into(), scenario.setup.replicas().skip(2).collect());
    let scenario =
        scenario.with(900..30_000, Harm::Reject { one, other }).losing_every_replica(1000..1100);
    assert_eq!(scenario.asking(5000..5001, None).fates(0..1), [Fate::Complete]);
}

#[test]
fn one_of_two_duplicates_of_a_sampled_answer_completes_whenever_the_table_is_lost() {
    for lost_at_ms in 1000..1010 {
        let mut scenario = Scenario::roomy(3, 2)
            .streaming(SECOND, 500..501, 2, None)
            .duplicated_after(500)
            .losing_every_replica(lost_at_ms..1100);
        scenario.setup.engine = Engine::Vllm;
        assert_eq!(scenario.fates(0..1), [Fate::Complete], "at {lost_at_ms} ms");
    }
}

/// The duplicate's open reaches the table, and the answer to it is lost.
#[test]
fn one_of_two_duplicates_of_a_sampled_answer_completes_though_the_winner_is_cut_off() {
    for cut_at_ms in 1000..1010 {
        let mut scenario =
            Scenario::roomy(3, 2).streaming(SECOND, 500..501, 2, None).duplicated_after(500);
        scenario.setup.engine = Engine::Vllm;
        let (from, to) = (scenario.setup.replicas().collect(), [FIRST].into());
        scenario.with(cut_at_ms..9000, Harm::Partition { from, to, both_ways: false }).must_pass();
    }
}

#[test]
fn an_unlogged_answer_cannot_be_resumed_when_its_gateway_dies() {
    for engine in [Engine::SampledFake, Engine::Vllm] {
        let mut scenario = Scenario::roomy(3, 2).streaming(SECOND, 2000..2001, 5, None);
        scenario.setup.engine = engine;
        let harm = scenario.cut_off(SECOND);
        let scenario = scenario.with(1000..4000, harm).with(3000..4000, Harm::Kill(SECOND));
        let record = &scenario.with_no_ids_at(SECOND).records()[0];
        assert!(record.connections[0].tokens > 0 && record.connections[0].is_unlogged);
        assert_eq!(record.fate(), EXPIRED);
    }
}

#[test]
fn nor_can_one_whose_gateway_has_had_no_table_for_over_a_minute() {
    let mut scenario = Scenario::roomy(3, 2).streaming(SECOND, 70_000..70_001, 5, None);
    scenario.setup.engine = Engine::Vllm;
    let harm = scenario.cut_off(SECOND);
    let scenario = scenario.with(900..72_000, harm).losing_every_replica(1000..1100);
    let scenario = scenario.with(71_000..72_000, Harm::Kill(SECOND)).with_no_ids_at(SECOND);
    assert_eq!(scenario.records()[0].fate(), EXPIRED);
}

#[test]
fn a_request_that_is_opened_just_before_the_table_is_lost_is_refused_promptly() {
    let scenario = Scenario::roomy(3, 2).asking(980..1000, None).losing_every_replica(1000..9000);
    for record in scenario.records() {
        assert_eq!(record.fate(), UNAVAILABLE);
        assert!(record.ended() - record.due < Duration::from_millis(1200), "{record:?}");
    }
}

#[test]
fn a_made_up_id_that_had_no_token_can_be_retried_while_its_gateway_is_silent() {
    let mut scenario = Scenario::roomy(3, 2)
        .streaming(SECOND, 2000..2001, 1, None)
        .with_no_ids_at(SECOND)
        .duplicated_after(2000)
        .with(3000..9000, Harm::Freeze(SECOND));
    for worker in scenario.setup.workers() {
        scenario = scenario.with(100..2400, Harm::Kill(worker));
    }
    scenario.scripts[0].plan.conduct.timeout = Some(Duration::from_millis(300));
    let [first, retry] = &scenario.records()[0].connections[..] else { unreachable!() };
    assert_eq!(first.tokens, 0);
    assert!(retry.tokens > 0, "a retry was refused");
}

#[test]
fn a_stream_outlives_its_decode_after_a_restart_of_every_replica() {
    let mut scenario = Scenario::roomy(3, 2).streaming(FIRST, 500..501, 10, None);
    scenario.setup.decode = 2;
    let scenario = scenario.losing_every_replica(2000..2100);
    let pauses = scenario.setup.workers().skip(1).map(|decode| {
        let records = scenario.clone().with(5000..6000, Harm::Kill(decode)).records();
        records[0].connections[0].longest_gap.length
    });
    assert!(pauses.max() < Some(Duration::from_secs(5)), "a stream waited for the table");
}

/// Its gateway goes on with a new stream, which it cannot commit. Then a duplicate comes elsewhere.
#[test]
fn a_sampled_answer_outlives_a_move_that_never_reached_the_table() {
    for cut_at_ms in (1000..2600).step_by(100) {
        let mut scenario =
            Scenario::roomy(3, 2).streaming(SECOND, 500..501, 5, None).duplicated_after(9000);
        scenario.setup.engine = Engine::Vllm;
        let (from, to) = ([SECOND].into(), scenario.setup.replicas().collect());
        for worker in scenario.setup.workers() {
            scenario = scenario.with(1500..1600, Harm::Kill(worker));
        }
        let harm = Harm::Partition { from, to, both_ways: true };
        let record = &scenario.with(cut_at_ms..30_000, harm).records()[0];
        assert!(record.connections.get(1).is_none_or(|it| it.tokens > 0), "{record:?}");
    }
}

#[test]
fn an_unlogged_id_gets_no_second_text_from_a_resume_or_a_retry_from_its_start() {
    for killed_at in (3800..4100).step_by(20) {
        let scenario = Scenario::roomy(3, 2)
            .streaming(SECOND, 2000..2001, 5, None)
            .with_no_ids_at(SECOND)
            .duplicated_after(2000);
        let harm = scenario.cut_off(SECOND);
        let scenario = scenario.with(1000..9000, harm).with(killed_at..9000, Harm::Kill(SECOND));
        let record = &scenario.records()[0];
        let outcomes = Vec::from_iter(record.connections[1..].iter().map(|it| it.outcome));
        assert_eq!(outcomes, [Outcome::Error(ErrorCode::Expired); 2]);
    }
}

#[test]
fn a_duplicate_that_joins_a_request_after_the_table_is_lost_is_refused_in_time() {
    let scenario = Scenario::roomy(3, 2).asking(990..991, None).only_at_first();
    let records = scenario.duplicated_after(500).losing_every_replica(1000..9000).records();
    let duplicate = &records[0].connections[1];
    assert_eq!(duplicate.outcome, Outcome::Error(ErrorCode::Unavailable));
    let waited = duplicate.ended - duplicate.sent;
    assert!(waited <= Duration::from_millis(151), "its refusal was late");
}

/// Each has a duplicate and a resume, at the same gateway or at another, just before or after the loss.
#[test]
fn every_refusal_is_in_time_just_after_a_majority_is_lost() {
    let lost_at = Duration::from_secs(1);
    for (harm, after_ms) in [Harm::Kill, Harm::Freeze, Harm::Lose]
        .into_iter()
        .flat_map(|it| [10, 100, 850].map(|after| (it, after)))
    {
        let mut calm = Scenario::roomy(3, 2).asking(900..1100, None).duplicated_after(after_ms);
        calm.scripts.iter_mut().for_each(|it| it.plan.conduct.retry_after_tokens = Some(3));
        let majority = calm.setup.replicas().take(2);
        let records = majority.fold(calm, |it, lost| it.with(1000..4000, harm(lost))).records();
        let connections = records.iter().flat_map(|it| &it.connections);
        let refused = connections.filter(|it| it.sent > lost_at && it.tokens == 0);
        let slowest = refused.map(|it| it.ended - it.sent).max().expect("some are refused");
        assert!(slowest <= Duration::from_millis(150), "a refusal took {slowest:?}");
    }
}

fn assert_goes_on_after_losing_its_decode_with_the_table(engine: Engine) {
    let mut scenario = Scenario::roomy(3, 2).streaming(FIRST, 500..501, 10, None);
    scenario.setup.engine = engine;
    for worker in scenario.setup.workers() {
        scenario = scenario.with(3000..3100, Harm::Kill(worker));
    }
    let record = &scenario.losing_every_replica(2000..4000).records()[0];
    assert_eq!(record.fate(), Fate::Complete);
    // A client that does not stream sees only the second.
    let is_prompt = record.connections[0].longest_gap.length < Duration::from_secs(5)
        && record.ended() < Duration::from_secs(20);
    assert!(is_prompt, "it waited for too long");
}

#[test]
fn a_stream_that_lost_its_decode_with_the_table_goes_on_once_that_is_back() {
    assert_goes_on_after_losing_its_decode_with_the_table(Engine::SampledFake);
}

#[test]
fn a_cancel_is_confirmed_though_two_of_its_packets_to_the_leader_are_lost() {
    for latency_us in (200..3000).step_by(200) {
        let mut scenario = Scenario::roomy(3, 2).streaming(SECOND, 1000..1001, 1, Some(300));
        scenario.setup.conditions.latency = Duration::from_micros(latency_us);
        for (gateway, during) in [(SECOND, 1300..1500), (FIRST, 1375..1575)] {
            let (from, to) = ([gateway].into(), [scenario.replica(0)].into());
            scenario = scenario.at_leader(during, Harm::Partition { from, to, both_ways: false });
        }
        assert_eq!(scenario.statuses(), [200], "the cancel failed");
    }
}

#[test]
fn a_request_that_is_admitted_just_as_the_table_is_lost_is_refused_within_150_ms() {
    let scenario = Scenario::roomy(3, 2).asking(990..991, None);
    let record = &scenario.losing_every_replica(1000..9000).records()[0];
    assert!(record.ended() <= Duration::from_millis(1150), "its refusal was late");
}

#[test]
fn no_request_is_refused_when_both_followers_lose_packets_to_their_leader() {
    for at in (1000..1050).step_by(5) {
        let calm = Scenario::roomy(3, 2).busy(900..1400);
        let (from, to) = (calm.setup.replicas().skip(1).collect(), [calm.replica(0)].into());
        let stall = Harm::Partition { from, to, both_ways: false };
        let records = calm.at_leader(at..at + 200, stall).records();
        assert!(!records.iter().any(is_hindered), "a request was refused");
    }
}

#[test]
fn a_sampled_answer_outlives_its_decode_and_the_table_while_its_gateway_is_paused() {
    let mut scenario = Scenario::roomy(3, 2).streaming(SECOND, 500..501, 10, None);
    scenario.setup.engine = Engine::Vllm;
    for worker in scenario.setup.workers() {
        scenario = scenario.with(3100..3200, Harm::Kill(worker));
    }
    scenario.with(3000..8000, Harm::Freeze(SECOND)).losing_every_replica(3100..3200).must_pass();
}

/// Its resume goes to a gateway that is frozen, and that has lost its lease by then.
#[test]
fn a_sampled_answer_is_kept_for_a_client_that_waits_at_a_gateway_with_no_lease() {
    let mut scenario =
        Scenario::roomy(3, 2).with_lease(10).streaming(SECOND, 30_000..30_001, 1, None);
    scenario.setup.engine = Engine::Vllm;
    scenario.scripts[0].plan.conduct.retry_after_tokens = Some(2);
    let record = &scenario.with(1000..200_000, Harm::Freeze(FIRST)).records()[0];
    assert_eq!(record.fate(), Fate::Complete);
}

#[test]
fn a_table_serves_though_its_voters_reach_each_other_only_through_a_new_replica() {
    let scenario = Scenario::roomy(3, 2).asking(30_000..30_001, None);
    let (from, to) = ([scenario.replica(0)].into(), [scenario.replica(1)].into());
    let restart = Harm::Kill(scenario.replica(2));
    let cut = Harm::Partition { from, to, both_ways: true };
    let mut world = scenario.with(1000..1100, restart).with(1050..60_000, cut).world(false);
    world.run_until(Duration::from_secs(40));
    assert_eq!(world.clients.tally.records[0].fate(), Fate::Complete, "there was no table");
}

#[test]
fn a_stream_outlives_the_reuse_of_an_id_that_a_new_table_had_forgotten() {
    let scenario = Scenario::roomy(3, 2).streaming(SECOND, 500..501, 120, None);
    let cut = scenario.cut_off(SECOND);
    let scenario = scenario.clashing(FIRST, 75_000..75_001).with(1000..90_000, cut);
    assert_eq!(scenario.losing_every_replica(2000..2100).fates(0..2), [Fate::Complete, CONFLICT]);
}

#[test]
fn a_sampled_answer_that_lost_its_decode_with_the_table_goes_on_once_that_is_back() {
    assert_goes_on_after_losing_its_decode_with_the_table(Engine::Vllm);
}

#[test]
fn an_answer_that_cannot_be_retried_from_its_start_says_that_it_is_unlogged() {
    let scenario = Scenario::roomy(3, 2)
        .streaming(SECOND, 2000..2001, 5, None)
        .with_no_ids_at(SECOND)
        .duplicated_after(2000);
    let harm = scenario.cut_off(SECOND);
    let record = &scenario.with(1000..9000, harm).records()[0];
    assert!(record.connections[0].is_unlogged && record.fate() == Fate::Complete);
    assert_eq!(record.connections[1].outcome, Outcome::Error(ErrorCode::Expired));
}

/// Its open is answered, so it next needs the table at its first token.
#[test]
fn a_long_prompt_that_is_admitted_just_as_the_table_is_lost_is_refused_within_150_ms() {
    let mut scenario = Scenario::roomy(3, 2).asking(990..991, None);
    scenario.scripts[0].plan.prompt =
        vec![baton_lab::traffic::Part::Words { seed: 1, count: 10_000 }];
    let record = &scenario.losing_every_replica(1000..9000).records()[0];
    assert_eq!(record.fate(), UNAVAILABLE);
    assert!(record.ended() <= Duration::from_millis(1150), "its refusal was late");
}

mod known_issues {
    use super::*;

    /// It asks a gateway that has restarted, and is cut off from all of the first shard but its leader.
    fn beside_the_leader_alone(shards: usize) -> Scenario {
        let mut scenario = Scenario::roomy(3, 2).asking(10_000..10_010, None).at(FIRST, ..);
        scenario.setup.table.shards = shards;
        let (one, other) = ([FIRST].into(), scenario.setup.replicas_of(0).skip(1).collect());
        scenario
            .at_leader(1000..12_000, Harm::Reject { one, other })
            .with(2000..2100, Harm::Kill(FIRST))
    }

    #[test]
    #[should_panic(expected = "Error(Unavailable) without cause")]
    fn a_gateway_that_starts_beside_the_leader_alone_serves_ids() {
        beside_the_leader_alone(1).records();
    }

    #[test]
    #[should_panic(expected = "unlogged without cause")]
    fn a_gateway_that_starts_beside_the_leader_alone_logs_its_answers() {
        let mut scenario = beside_the_leader_alone(2);
        scenario.scripts.iter_mut().for_each(|it| it.brings_no_id = true);
        let problems = scenario.run(false).problems;
        assert_eq!(problems.iter().find(|it| it.contains("an answer was unlogged")), None);
    }

    /// A lost packet holds up one way of one link for 200 ms. Each of the leader's loses two a second.
    #[test]
    #[should_panic(expected = "were hindered")]
    fn a_leader_whose_links_keep_losing_packets_costs_only_a_moment() {
        let mut scenario = Scenario::roomy(3, 2).busy(1500..9000);
        let (leader, mut chance) = (scenario.replica(0), (0..).map(baton_model::mix));
        for peer in scenario.setup.replicas().skip(1).chain([FIRST, SECOND]) {
            for from_ms in (1000..9000).step_by(500) {
                for (from, to) in [(leader, peer), (peer, leader)] {
                    let at = from_ms + chance.next().unwrap() % 300;
                    let (from, to) = ([from].into(), [to].into());
                    scenario = scenario
                        .at_leader(at..at + 200, Harm::Partition { from, to, both_ways: false });
                }
            }
        }
        let hindered = scenario.records().iter().filter(|it| is_hindered(it)).count();
        assert_eq!(hindered, 0, "some were hindered");
    }
}

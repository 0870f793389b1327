//! What power cuts, restarts, blips and failing disks may cost, to the letter.

use std::ops::Range;
use std::time::Duration;

use baton_lab::record::{ErrorCode, Fate, Outcome, Record};

use crate::Scenario;
use crate::cancel_tests::{FIRST, SECOND};
use crate::faults::{DiskLoss, Harm};
use crate::membership_tests::{CANCELLED, CONFLICT, EXPIRED, REPLICAS, UNAVAILABLE};
use crate::setup::Engine;
use crate::table_tests::is_hindered;

pub(crate) const LOSSES: [DiskLoss; 3] =
    [DiskLoss::Empty, DiskLoss::Damaged, DiskLoss::Old { copied_at: Duration::from_millis(400) }];

const SLOW_SYNC: Duration = Duration::from_millis(300);

impl Scenario {
    pub(crate) fn cutting_power(self, during_ms: Range<u64>) -> Self {
        self.setup.machines().fold(self, |it, lost| it.with(during_ms.clone(), Harm::Lose(lost)))
    }

    /// Ten cancelled IDs, ten whole answers and ten streams that last until after 3 s.
    fn with_answers_of_every_kind(self) -> Self {
        self.streaming(FIRST, 500..510, 1, Some(50)).streaming(SECOND, 510..520, 1, None).streaming(
            SECOND,
            520..530,
            8,
            None,
        )
    }

    /// Each of those is asked for again at that time, and then its ID with another body. The judge
    /// compares their texts and their bills.
    #[track_caller]
    fn must_keep_every_answer(self, at_ms: u64) {
        let scenario = self.duplicated_after(at_ms - 500).clashing(FIRST, at_ms + 50..at_ms + 90);
        let records = scenario.records();
        for record in &records[10..30] {
            let whole =
                record.connections.iter().filter(|it| matches!(it.outcome, Outcome::Finished(_)));
            assert_eq!(whole.count(), 2, "{scenario}: {record:?}");
        }
        let fates = Vec::from_iter(records[30..].iter().map(Record::fate));
        let expected = [[CANCELLED; 10], [CONFLICT; 10], [CONFLICT; 10], [Fate::Complete; 10]];
        assert_eq!(fates, expected.concat(), "{scenario}");
    }
}

#[test]
fn a_power_cut_of_the_whole_fleet_loses_no_answer_and_no_cancel() {
    for (replicas, shards) in [(3, 1), (5, 1), (3, 4)] {
        for engine in [Engine::SampledFake, Engine::Vllm] {
            let mut scenario = Scenario::roomy(replicas, 2).with_answers_of_every_kind();
            (scenario.setup.table.shards, scenario.setup.engine) = (shards, engine);
            scenario.cutting_power(3000..13_000).must_keep_every_answer(18_000);
        }
    }
}

#[test]
fn time_with_no_table_does_not_count_against_a_minute() {
    let scenario = Scenario::roomy(3, 2).with_answers_of_every_kind();
    scenario.cutting_power(3000..100_000).must_keep_every_answer(105_000);
}

#[test]
fn a_minority_of_disks_may_be_lost_in_a_power_cut() {
    for (replicas, loss) in REPLICAS.into_iter().flat_map(|it| LOSSES.map(|loss| (it, loss))) {
        let calm = Scenario::roomy(replicas, 2).with_answers_of_every_kind();
        let lost = calm.setup.replicas().take(replicas / 2);
        let lose = |it: Scenario, replica| it.at_leader(3000..5000, Harm::LoseDisk(replica, loss));
        lost.fold(calm, lose).cutting_power(3000..5000).must_keep_every_answer(10_000);
    }
}

#[test]
fn a_blip_or_a_restart_of_every_replica_only_pauses_streams() {
    for replicas in REPLICAS {
        let calm = Scenario::roomy(replicas, 2).streaming(SECOND, 500..520, 8, None);
        let blip = calm.setup.blip().fold(calm.clone(), |it, harm| it.with(3000..4500, harm));
        for scenario in [blip, calm.losing_every_replica(3000..4500)] {
            for record in scenario.records() {
                let [only] = &record.connections[..] else { panic!("{record:?}") };
                assert_eq!(record.fate(), Fate::Complete);
                assert!(only.longest_gap.length < Duration::from_secs(4), "{only:?}");
            }
        }
    }
}

#[test]
fn a_stream_waits_for_the_table_for_30_seconds_and_can_then_be_resumed() {
    for (back_at_ms, is_ended) in [(30_000, false), (40_000, true)] {
        let scenario = Scenario::roomy(3, 2).streaming(SECOND, 500..501, 5, None);
        let record = &scenario.losing_every_replica(2000..back_at_ms).records()[0];
        let first = &record.connections[0];
        assert_eq!(record.fate(), Fate::Complete);
        assert_eq!(first.outcome == Outcome::Error(ErrorCode::Unavailable), is_ended);
        assert!(!is_ended || first.ended < Duration::from_millis(32_500), "{first:?}");
    }
}

#[test]
fn replicas_whose_processes_restart_need_neither_all_their_peers_nor_an_operator() {
    for replicas in REPLICAS {
        let calm = Scenario::roomy(replicas, 2).busy(5000..5500);
        let away = Harm::Freeze(calm.replica(0));
        let mut scenario = calm.with(1000..60_000, away);
        for replica in scenario.setup.replicas().skip(1) {
            scenario = scenario.with(2000..3000, Harm::Kill(replica));
        }
        assert!(!scenario.records().iter().any(is_hindered));
    }
}

#[test]
fn after_a_power_cut_the_replicas_wait_for_all_their_peers_or_for_the_operators_trust() {
    for replicas in REPLICAS {
        let calm =
            Scenario::roomy(replicas, 2).with_answers_of_every_kind().cutting_power(3000..4000);
        let last = calm.replica(replicas - 1);
        let late = calm.clone().with(3000..30_000, Harm::Lose(last)).asking(20_000..20_001, None);
        assert_eq!((late.fates(30..31), late.run(false).hits.trusts), (vec![UNAVAILABLE], 0));
        let gone = calm.with(3000..3000, Harm::Abandon(last));
        assert_eq!(gone.run(false).hits.trusts, 1);
        gone.must_keep_every_answer(12_000);
    }
}

/// The judge holds these to P2 and P5 too.
#[test]
fn requests_are_served_and_logged_though_every_sync_takes_300_ms_or_the_leaders_disk_hangs() {
    for replicas in REPLICAS {
        let mut calm = Scenario::roomy(replicas, 2).busy(900..5000);
        calm.scripts.iter_mut().step_by(3).for_each(|it| it.brings_no_id = true);
        let slow = |it: Scenario, replica| it.with(1000..9000, Harm::SlowDisk(replica, SLOW_SYNC));
        let hung = calm.clone().at_leader(1000..9000, Harm::HangDisk(calm.replica(0)));
        for scenario in [calm.setup.replicas().fold(calm, slow), hung] {
            for record in scenario.records().iter().filter(|it| it.cancel.is_none()) {
                assert_eq!(record.fate(), Fate::Complete, "{record:?}");
                assert!(!record.connections[0].is_unlogged);
            }
        }
    }
}

#[test]
fn a_minority_of_followers_disks_may_hang_be_slow_or_fill_at_no_cost() {
    let harms = [Harm::HangDisk, Harm::FillDisk, |it| Harm::SlowDisk(it, SLOW_SYNC)];
    for (replicas, harm) in REPLICAS.into_iter().flat_map(|it| harms.map(|harm| (it, harm))) {
        let calm = Scenario::roomy(replicas, 2).busy(500..4000);
        let followers = calm.setup.replicas().skip(1).take(replicas / 2);
        let scenario =
            followers.fold(calm, |it, follower| it.at_leader(1000..3000, harm(follower)));
        assert!(!scenario.records().iter().any(is_hindered), "{scenario}");
    }
}

#[test]
fn a_shard_that_is_down_holds_up_only_its_own_ids() {
    let mut scenario = Scenario::roomy(3, 2).asking(2000..2080, None);
    scenario.setup.table.shards = 4;
    let down = scenario.setup.replicas_of(1);
    let fates = down.fold(scenario, |it, lost| it.with(1000..9000, Harm::Kill(lost))).fates(0..80);
    let refused = fates.iter().filter(|&&it| it == UNAVAILABLE).count();
    assert!((10..=30).contains(&refused), "{fates:?}");
    assert_eq!(fates.iter().filter(|&&it| it == Fate::Complete).count(), 80 - refused);
}

#[test]
fn disks_that_fill_together_refuse_new_requests_and_fail_no_stream() {
    let ask = |it: Scenario, at| it.streaming(FIRST, at..at + 1, 10, None);
    let mut scenario = (500..30_000).step_by(100).fold(Scenario::roomy(3, 2), ask);
    scenario.setup.table.disk_bytes = Some(crate::scenario::SMALL_DISK_BYTES);
    let fates = scenario.asking(200_000..200_001, None).fates(0..296);
    assert!(fates.iter().all(|it| matches!(it, Fate::Complete | Fate::Busy)), "{fates:?}");
    assert!(fates.contains(&Fate::Busy) && fates[295] == Fate::Complete);
}

#[test]
fn an_answer_is_kept_for_as_long_as_the_operator_says_and_is_then_expired() {
    for (retried_after_ms, fate) in [(110_000, Fate::Complete), (130_000, EXPIRED)] {
        let mut scenario =
            Scenario::roomy(3, 2).asking(500..501, None).duplicated_after(retried_after_ms);
        scenario.setup.table.keep_answers = Duration::from_mins(2);
        let mut record = scenario.records().remove(0);
        record.connections.remove(0);
        assert_eq!(record.fate(), fate);
    }
}

#[test]
fn a_cancelled_id_is_refused_in_time_by_a_table_that_is_slow() {
    let mut calm =
        Scenario::roomy(3, 2).streaming(FIRST, 500..510, 1, Some(50)).duplicated_after(1500);
    calm = calm.at(SECOND, ..).with(1000..1100, Harm::Kill(SECOND));
    let slow = |it: Scenario, replica| it.with(1500..9000, Harm::SlowDisk(replica, SLOW_SYNC));
    for record in calm.setup.replicas().fold(calm, slow).records() {
        let retry = &record.connections[1];
        assert_eq!(retry.outcome, Outcome::Error(ErrorCode::Cancelled));
        assert!(retry.ended - retry.sent < Duration::from_millis(200), "{retry:?}");
    }
}

#[test]
fn and_whenever_that_table_then_goes_out_of_reach() {
    for cut_at_ms in (2000..2200).step_by(10) {
        let calm =
            Scenario::roomy(3, 2).streaming(FIRST, 500..501, 1, Some(50)).duplicated_after(1500);
        let (cut, calm) =
            (calm.cut_off(SECOND), calm.at(SECOND, ..).with(1000..1100, Harm::Kill(SECOND)));
        let slow = |it: Scenario, replica| it.with(1500..9000, Harm::SlowDisk(replica, SLOW_SYNC));
        calm.setup.replicas().fold(calm, slow).with(cut_at_ms..3000, cut).must_pass();
    }
}

#[test]
fn a_table_whose_disks_all_hang_counts_as_out_of_reach() {
    let mut calm = Scenario::roomy(3, 2).asking(1100..1102, None).asking(6000..6002, None);
    calm.scripts.iter_mut().step_by(2).for_each(|it| it.brings_no_id = true);
    let hang = |it: Scenario, replica| it.with(1000..20_000, Harm::HangDisk(replica));
    let fates = calm.setup.replicas().fold(calm, hang).fates(0..4);
    assert_eq!(fates, [Fate::Complete, UNAVAILABLE, Fate::Complete, UNAVAILABLE]);
}

/// Both come to one gateway at once, so that the second waits for the table to judge the first.
#[test]
fn an_answer_that_has_expired_keeps_no_other_body_from_its_id() {
    let mut scenario = Scenario::roomy(3, 1).asking(500..501, None).duplicated_after(70_000);
    (scenario.setup.table.keep_answers, scenario.setup.conditions.latency) =
        (Duration::from_mins(1), Duration::from_millis(5));
    let records = scenario.clashing(FIRST, 70_501..70_502).records();
    assert_eq!(records[0].connections[1].outcome, Outcome::Error(ErrorCode::Expired));
    assert_eq!(records[1].fate(), Fate::Complete);
}

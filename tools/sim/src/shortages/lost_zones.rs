//! What the failure of a whole zone may cost its streams, and the requests that come after.

use std::time::Duration;

use baton_lab::record::{Fate, Outcome, Record};
use baton_lab::score::is_good;
use baton_lab::zones::{USUAL_DELAY, ZoneFailure};

use super::zones::in_zones;
use super::{MODEST, Records, ask, every};
use crate::Scenario;
use crate::faults::Harm;
use crate::ids::ProcessId;
use crate::setup::Engine;

const FAILS_AT: Duration = Duration::from_secs(10);
const PAUSE_MAX: Duration = Duration::from_secs(3);

fn three_zones([prefill, decode]: [usize; 2]) -> Scenario {
    let mut scenario = in_zones(3, [3, prefill, decode], 100_000);
    (scenario.setup.is_elastic, scenario.setup.conditions.zone_delay) = (true, USUAL_DELAY);
    scenario
}

/// Streams that are far into their answers when the zone fails.
fn long_answers() -> Scenario {
    three_zones([3, 6]).sending(MODEST, ask(200, 700), every(10, 1000..2000))
}

impl Scenario {
    /// What the clients have had through a load balancer, long after the first zone has failed.
    fn through(self, failure: ZoneFailure) -> Records {
        self.through_until(failure, 4 * FAILS_AT)
    }

    /// Only an island's own streams wait longer, since they first wait for the table.
    #[track_caller]
    fn must_soon_go_on(self, failure: ZoneFailure, end: Duration) {
        let wait = Duration::from_secs(if failure == ZoneFailure::Island { 30 } else { 0 });
        let records = self.through_until(failure, end + wait).0.into_iter();
        let (inside, outside) = records.partition(|it| it.connections[0].gateway == 0);
        for (records, limit) in [(inside, PAUSE_MAX + wait), (outside, PAUSE_MAX)] {
            let pause = Records(records).longest_gap();
            assert!(pause < limit, "{failure:?}: {pause:?}");
        }
    }

    fn through_until(mut self, failure: ZoneFailure, end: Duration) -> Records {
        self.faults.extend(self.setup.fail_zone(0, failure, FAILS_AT..10 * FAILS_AT));
        let mut world = self.world_at(0);
        world.use_balancer();
        world.run_until(end);
        Records::taken_from(world)
    }
}

impl Records {
    /// Across connections too. Every answer must be complete.
    #[track_caller]
    fn longest_gap(&self) -> Duration {
        let unfinished = self.0.iter().find(|it| it.fate() != Fate::Complete);
        assert_eq!(unfinished, None, "a stream was lost");
        let connections = self.0.iter().flat_map(|it| &it.connections);
        connections.map(|it| it.longest_gap.length).max().unwrap()
    }
}

#[test]
fn a_stream_that_loses_its_gateway_or_its_decode_or_both_soon_goes_on() {
    for failure in <ZoneFailure as clap::ValueEnum>::value_variants() {
        long_answers().must_soon_go_on(*failure, 4 * FAILS_AT);
    }
}

fn sampled_answers() -> Scenario {
    let mut scenario = long_answers();
    (scenario.setup.engine, scenario.setup.is_elastic) = (Engine::Vllm, false);
    scenario
}

#[test]
fn a_sampled_answer_outlives_the_zone_of_both_its_gateway_and_its_decode() {
    for failure in <ZoneFailure as clap::ValueEnum>::value_variants() {
        let mut scenario = sampled_answers();
        scenario.scripts.iter_mut().step_by(2).for_each(|it| it.brings_no_id = true);
        // This engine cannot send a stream's pages on, so one on a slow worker finishes there.
        scenario.must_soon_go_on(
            *failure,
            FAILS_AT * if *failure == ZoneFailure::Slow { 6 } else { 4 },
        );
    }
}

#[test]
fn streams_outlive_their_zone_though_a_gateway_of_another_has_restarted_or_is_gone() {
    for (gateway, back_at_ms) in [(1, 5100), (2, 5100), (1, 99_000), (2, 99_000)] {
        let scenario = long_answers().with(5000..back_at_ms, Harm::Kill(ProcessId(gateway)));
        let pause = scenario.through(ZoneFailure::Lost).longest_gap();
        assert!(pause < PAUSE_MAX, "{gateway} until {back_at_ms}: {pause:?}");
    }
}

#[test]
fn and_though_the_other_zones_gateways_are_parted() {
    let (from, to) = ([ProcessId(1)].into(), [ProcessId(2)].into());
    let scenario = long_answers().with(9990..11_500, Harm::Partition { from, to, both_ways: true });
    let pause = scenario.through(ZoneFailure::Killed).longest_gap();
    assert!(pause < PAUSE_MAX, "{pause:?}");
}

/// The model says that an answer ends as it makes the last token. The token itself does not show it.
#[test]
fn an_answer_that_ended_unread_just_before_the_loss_does_not_go_on_past_its_end() {
    let mut scenario = three_zones([3, 12]).sending(MODEST, ask(20, 700), every(1, 5000..9600));
    scenario.scripts.iter_mut().for_each(|it| it.plan.ignore_eos = false);
    let scenario = scenario.with(9650..99_000, Harm::CutFromClients(ProcessId(0)));
    assert!(scenario.through(ZoneFailure::Lost).longest_gap() < PAUSE_MAX);
}

/// The two prefill workers that are left would need 4 s.
fn pause_of_a_busy_fleet(from_ms: u64) -> Duration {
    let scenario = three_zones([3, 12]).sending(MODEST, ask(3000, 350), every(7, from_ms..9500));
    scenario.through(ZoneFailure::Killed).longest_gap()
}

#[test]
fn decoding_workers_help_to_compute_the_lost_streams_again() {
    let pause = pause_of_a_busy_fleet(1000);
    assert!(pause < Duration::from_secs(2), "{pause:?}");
}

#[test]
fn a_fleet_that_refuses_new_requests_refuses_no_resume() {
    for failure in [ZoneFailure::Killed, ZoneFailure::Lost] {
        let scenario = three_zones([3, 3]).sending(MODEST, ask(1000, 200), every(6, 1000..14_000));
        let records = scenario.through(failure);
        records.assert_overloaded();
        let connections = records.0.iter().flat_map(|it| &it.connections);
        let resumes = Vec::from_iter(connections.filter(|it| it.resumed_at > 0));
        let refused = resumes.iter().filter(|it| matches!(it.outcome, Outcome::Error(_)));
        assert!(resumes.len() > 100);
        assert_eq!(refused.count(), 0, "{failure:?}: of {}", resumes.len());
    }
}

#[test]
fn requests_keep_away_from_a_zone_that_lags_or_that_only_clients_reach() {
    for failure in [ZoneFailure::Lagging, ZoneFailure::Island] {
        let scenario = three_zones([3, 6]).sending(MODEST, ask(200, 400), every(20, 1000..20_000));
        let is_prompt = |it: &Record| {
            is_good(it) == Some(true)
                && it.first_token() < Some(it.due + Duration::from_millis(200))
        };
        let records = scenario.through(failure).0;
        let mut later = records.iter().filter(|it| it.due > FAILS_AT + PAUSE_MAX);
        assert_eq!(later.find(|it| !is_prompt(it)), None, "{failure:?}");
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it paused for")]
    fn a_busy_fleets_lost_streams_go_on_within_a_second_and_a_half() {
        let pauses = [1000, 1001, 1002, 1003].map(pause_of_a_busy_fleet);
        assert!(pauses.iter().all(|it| it.as_millis() < 1500), "it paused for {pauses:?}");
    }

    #[test]
    #[should_panic(expected = "it paused for")]
    fn a_long_context_soon_goes_on_when_its_zone_is_lost() {
        let scenario =
            three_zones([3, 6]).sending(MODEST, ask(200_000, 700), every(1000, 1000..7000));
        let pause = scenario.through(ZoneFailure::Killed).longest_gap();
        assert!(pause < PAUSE_MAX, "it paused for {pause:?}");
    }
}

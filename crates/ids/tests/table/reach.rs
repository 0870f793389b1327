//! A table that is out of reach is given up at once, and one that is only slow is waited for.

use baton_ids::{CancelId, Error, Event};
use baton_protocol::table::{Call, Command, Proposal};

use crate::fleet::{Fleet, State, revoked};
use crate::{BODY, id, ms, seconds, with};

fn with_slow_disks() -> Fleet {
    let mut fleet = Fleet::new(3);
    fleet.sync_time = ms(900);
    fleet.pass(seconds(2));
    fleet
}

impl Fleet {
    fn ask(&mut self, text: &str) -> Result<(), Error> {
        let now = self.now;
        self.client(0).open(now, id(text), with(BODY))
    }

    fn is_in_reach(&mut self) -> bool {
        let now = self.now;
        self.client(0).is_in_reach(now, id("a").key)
    }

    fn set_links(&mut self, are_up: bool) {
        let now = self.now;
        for ordinal in 0..3 {
            match are_up {
                true => self.client(0).handle_link_up(now, ordinal),
                false => self.client(0).handle_link_down(now, ordinal),
            }
        }
    }

    /// Makes links that carry a hello and its answer, and nothing else.
    fn greet_and_break(&mut self) {
        self.set_links(true);
        self.gateways[0].state = State::Deaf;
        self.settle();
        let now = self.now;
        self.gateways[0].hear(now);
        self.set_links(false);
        self.gateways[0].state = State::Linked;
    }
}

#[test]
fn a_cut_off_gateway_refuses_ids_in_time_and_keeps_those_that_it_has() {
    let (mut fleet, running) = (Fleet::new(1), id("running"));
    fleet.serve(0, running);
    fleet.gateways[0].state = State::CutOff;
    assert_eq!(fleet.open(0, id("a"), BODY), Err(Error::TableSilent));
    fleet.ask("running").unwrap();
    let refused = Event::Refused { key: running.key, error: Error::TableSilent };
    assert_eq!(fleet.events_after(0, seconds(2)), [refused]);
    let now = fleet.now;
    assert_eq!(fleet.client(0).refusal(now), Some(Error::TableSilent));
    assert_eq!(fleet.ask("b"), Err(Error::TableSilent));

    fleet.gateways[0].state = State::Linked;
    fleet.pass(seconds(3));
    assert_eq!([running, id("a")].map(|it| fleet.open(0, it, BODY)), [Ok(1), Ok(0)]);
}

/// Its heartbeats wait for its thread, whose rounds take 45 ms.
#[test]
fn a_gateway_that_is_short_of_cpu_gives_the_table_up_only_after_several_rounds() {
    let mut fleet = Fleet::new(3);
    fleet.gateways[0].state = State::Delayed;
    fleet.ask("a").unwrap();
    fleet.pass_by(ms(180), ms(45));
    assert!(fleet.is_in_reach());
    let mut answered = fleet.clone();
    answered.gateways[0].state = State::Linked;
    assert!(matches!(answered.events_after(0, ms(1))[..], [Event::Opened { .. }]));
    fleet.pass_by(ms(90), ms(45));
    assert_eq!(fleet.events_after(0, ms(0)), revoked(id("a"), Error::TableSilent));
}

#[test]
fn a_table_with_slow_disks_stays_in_reach_and_serves_every_request() {
    let (mut fleet, mut opened) = (with_slow_disks(), 0);
    for millisecond in 0..6000 {
        if millisecond < 5000 {
            fleet.ask(&millisecond.to_string()).unwrap();
        }
        for event in fleet.events_after(0, ms(1)) {
            let Event::Opened { key, .. } = event else { panic!("{event:?}") };
            let now = fleet.now;
            fleet.client(0).close(now, key);
            opened += 1;
        }
        assert!(fleet.is_in_reach());
    }
    let now = fleet.now;
    assert_eq!((opened, fleet.client(0).is_committing(now, id("a").key)), (5000, false));
}

#[test]
fn a_slow_table_that_goes_out_of_reach_is_given_up_as_soon() {
    for waited in (0..400).step_by(7) {
        let mut fleet = with_slow_disks();
        fleet.ask("a").unwrap();
        fleet.pass(ms(waited));
        fleet.gateways[0].state = State::CutOff;
        assert_eq!(fleet.events_after(0, ms(140)), revoked(id("a"), Error::TableSilent));
    }
}

#[test]
fn a_table_that_answers_and_commits_nothing_is_given_up_before_the_first_token_is_due() {
    let mut fleet = Fleet::new(3);
    fleet.busy_until = seconds(60);
    fleet.ask("a").unwrap();
    assert_eq!(fleet.events_after(0, ms(2900)), []);
    assert_eq!(fleet.events_after(0, ms(200)), revoked(id("a"), Error::TableSilent));
}

#[test]
fn an_election_is_waited_for_and_a_table_that_elects_nobody_is_not() {
    let mut fleet = Fleet::new(3);
    fleet.elect(None);
    fleet.ask("a").unwrap();
    assert_eq!(fleet.events_after(0, ms(1200)), []);
    let mut elected = fleet.clone();
    elected.elect(Some(1));
    assert!(matches!(elected.events_after(0, ms(1))[..], [Event::Opened { .. }]));
    assert_eq!(fleet.events_after(0, ms(350)), revoked(id("a"), Error::TableSilent));
    assert_eq!(fleet.ask("b"), Err(Error::TableSilent));
}

#[test]
fn a_minority_with_no_leader_is_out_of_reach_at_once() {
    let mut fleet = Fleet::new(3);
    fleet.elect(None);
    fleet.rejoining = 1..2;
    fleet.client(0).handle_link_down(ms(0), 0);
    fleet.gateways[0].is_cut_from = Some(0);
    assert_eq!(fleet.open(0, id("a"), BODY), Err(Error::TableSilent));
}

#[test]
fn a_cancel_ends_its_stream_before_any_disk_has_it() {
    let mut fleet = Fleet::new(3);
    fleet.serve(0, id("a"));
    fleet.sync_time = ms(900);
    let now = fleet.now;
    fleet.client(1).cancel(now, CancelId(1), id("a"));
    assert_eq!(fleet.events_after(0, ms(0)), revoked(id("a"), Error::Cancelled));
}

#[test]
fn a_cancel_ends_a_request_that_waits_for_its_gateways_first_lease() {
    let mut fleet = Fleet::new(3);
    fleet.sync_time = ms(900);
    fleet.start(0);
    fleet.ask("a").unwrap();
    fleet.pass(ms(10));
    let now = fleet.now;
    fleet.client(1).cancel(now, CancelId(1), id("a"));
    assert_eq!(fleet.events_after(0, ms(30)), revoked(id("a"), Error::TableSilent));
}

/// The leader never gets its open, while its heartbeats to the others are answered.
#[test]
fn a_cancel_ends_a_request_whose_open_has_long_been_on_its_way() {
    let mut fleet = Fleet::new(3);
    fleet.tamper.0 = |call| {
        if let Call::Propose(_, Proposal::Batch(batch)) = call {
            batch.commands.retain(|it| !matches!(it, Command::Open(_)));
        }
    };
    fleet.ask("a").unwrap();
    assert_eq!(fleet.events_after(0, ms(300)), []);
    let now = fleet.now;
    fleet.client(1).cancel(now, CancelId(1), id("a"));
    assert_eq!(fleet.events_after(0, ms(150)), revoked(id("a"), Error::Cancelled));
}

/// Its first lease comes just before its wait is over, and then the links break with its lookups on them.
#[test]
fn a_request_whose_lookups_are_lost_with_their_links_ends_in_time_for_a_cancel() {
    let mut fleet = Fleet::new(3);
    fleet.start(0);
    fleet.gateways[0].state = State::Delayed;
    fleet.tamper.0 = |call| match call {
        Call::LookUp(keys) => keys.clear(),
        Call::Propose(_, Proposal::Batch(batch)) => {
            batch.commands.retain(|it| !matches!(it, Command::Open(_)))
        }
        _ => {}
    };
    fleet.ask("a").unwrap();
    fleet.pass(ms(110));
    fleet.gateways[0].state = State::Linked;
    assert_eq!(fleet.events_after(0, ms(20)), []);
    let now = fleet.now;
    (0..3).for_each(|ordinal| fleet.client(0).handle_link_down(now, ordinal));
    assert_eq!(fleet.events_after(0, ms(50)), revoked(id("a"), Error::TableSilent));
}

/// No replica passes that cancel on, since the open has not arrived. It may come just after a lookup.
#[test]
fn so_does_one_whose_gateway_is_cut_off_just_before_its_next_lookup() {
    for (cancel_at, cut_after) in (55..130).flat_map(|at| (0..20).map(move |it| (at, 5 * it))) {
        let mut fleet = Fleet::new(3);
        fleet.tamper.0 = |call| {
            if let Call::Propose(_, Proposal::Batch(batch)) = call {
                batch.commands.retain(|it| !matches!(it, Command::Open(_)));
            }
        };
        fleet.ask("a").unwrap();
        fleet.pass(ms(cancel_at));
        let now = fleet.now;
        fleet.client(1).cancel(now, CancelId(1), id("a"));
        fleet.pass(ms(cut_after));
        fleet.gateways[0].state = State::CutOff;
        let events = fleet.events_after(0, ms(185 - cut_after));
        assert!(matches!(events[..], [Event::Revoked { .. }]), "{cancel_at} and {cut_after}");
    }
}

/// The outcomes of its earlier requests keep coming, and so do the answers to its heartbeats.
#[test]
fn a_cancel_ends_a_request_in_time_at_a_gateway_whose_calls_are_slow() {
    for (delay, begins_at) in [300, 700].into_iter().flat_map(|it| (40..80).map(move |at| (it, at)))
    {
        let mut fleet = Fleet::new(3);
        fleet.gateways[0].delays.0 = ms(delay);
        for request in 0..begins_at {
            _ = fleet.ask(&request.to_string());
            fleet.pass(ms(25));
        }
        if fleet.ask("a").is_ok() {
            assert_eq!(fleet.cancel(1, id("a")), Ok(()));
            let is_its_end =
                |it: &_| matches!(it, Event::Revoked { key, .. } if *key == id("a").key);
            let events = fleet.events_after(0, ms(15));
            assert!(events.iter().any(is_its_end), "{delay} and {begins_at}");
        }
    }
}

#[test]
fn a_gateway_that_is_near_enough_to_stay_in_the_rotation_refuses_no_request() {
    for (round_trip, commit) in [(60, 70), (80, 50), (96, 40), (120, 30)] {
        let mut fleet = Fleet::new(3);
        fleet.sync_time = ms(commit);
        fleet.gateways[0].delays = (ms(round_trip / 2), ms(round_trip / 2));
        for request in 0..400 {
            fleet.ask(&request.to_string()).unwrap();
            let events = fleet.events_after(0, ms(5));
            // Until its first outcome, only heartbeats could show that the table is in reach.
            let is_well = |it: &_| request < 50 || matches!(it, Event::Opened { .. });
            assert!(events.iter().all(is_well), "{events:?} with {round_trip} and {commit}");
        }
    }
}

/// The other client is still uploading, or has another body.
#[test]
fn an_open_waits_no_longer_because_its_first_client_has_gone() {
    let mut fleet = Fleet::new(3);
    fleet.gateways[0].state = State::CutOff;
    fleet.ask("a").unwrap();
    fleet.pass(ms(90));
    let now = fleet.now;
    fleet.client(0).drop_body(now, id("a").key);
    assert_eq!(fleet.events_after(0, ms(50)), revoked(id("a"), Error::TableSilent));
}

/// The table has had no leader since, so no replica's word is news.
#[test]
fn a_cancel_ends_a_request_that_a_waking_gateway_reads_before_an_old_outcome() {
    let mut fleet = Fleet::new(3);
    fleet.gateways[0].state = State::Deaf;
    fleet.ask("earlier").unwrap();
    fleet.pass(ms(1));
    fleet.gateways[0].state = State::Paused;
    assert_eq!(fleet.cancel(1, id("a")), Ok(()));
    fleet.elect(None);
    fleet.pass(seconds(6));
    fleet.ask("a").unwrap();
    fleet.pass(ms(1));
    fleet.gateways[0].state = State::Linked;
    let events = fleet.events_after(0, ms(180));
    assert!(events.ends_with(&revoked(id("a"), Error::TableSilent)), "{events:?}");
}

/// Each link answers its hello and breaks, so the open and its lookups are lost, and a cancel would go unheard.
#[test]
fn links_that_break_as_soon_as_they_are_made_put_off_no_refusal() {
    for down_ms in [1, 10, 50, 70, 110] {
        let mut fleet = Fleet::new(3);
        fleet.set_links(false);
        fleet.ask("a").unwrap();
        for elapsed_ms in 1..=150 {
            fleet.pass(ms(1));
            if elapsed_ms % down_ms == 0 {
                fleet.greet_and_break();
            }
        }
        assert_eq!(fleet.events_after(0, ms(0)), revoked(id("a"), Error::TableSilent), "{down_ms}");
    }
}

#[test]
fn links_that_break_again_between_two_heartbeats_leave_the_table_in_reach() {
    let mut fleet = Fleet::new(3);
    for _ in 0..3 {
        fleet.set_links(false);
        fleet.pass(ms(5));
        assert!(fleet.is_in_reach());
        fleet.set_links(true);
        fleet.pass(ms(200));
    }
}

#[test]
fn links_that_break_leave_the_table_in_reach_for_as_long_as_silent_ones_would() {
    let mut fleet = Fleet::new(3);
    let break_links = |fleet: &mut Fleet| {
        let now = fleet.now;
        (0..3).for_each(|ordinal| fleet.client(0).handle_link_down(now, ordinal));
    };
    break_links(&mut fleet);
    fleet.pass(ms(50));
    assert!(fleet.is_in_reach());
    let now = fleet.now;
    (0..3).for_each(|ordinal| fleet.client(0).handle_link_up(now, ordinal));
    assert!(fleet.is_in_reach());
    assert_eq!(fleet.open(0, id("a"), BODY), Ok(0));

    break_links(&mut fleet);
    fleet.pass(ms(100));
    assert!(!fleet.is_in_reach());
}

mod known_issues {
    use super::*;

    /// The gateway reaches them all, and cannot tell that from an election.
    #[test]
    #[should_panic(expected = "the refusal was late")]
    fn an_id_is_refused_in_time_when_replicas_do_not_reach_each_other() {
        let mut fleet = Fleet::new(3);
        fleet.elect(None);
        fleet.ask("a").unwrap();
        let events = fleet.events_after(0, ms(150));
        assert_eq!(events, revoked(id("a"), Error::TableSilent), "the refusal was late");
    }
}

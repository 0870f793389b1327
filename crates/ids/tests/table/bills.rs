//! What a gateway that is killed had delivered is billed by another.

use baton_ids::Event;
use baton_protocol::TokenId;
use baton_protocol::table::Command::{Delivered, Release, Renew};
use baton_protocol::table::{Billing, Outcome, StreamId, Unbilled};

use crate::fleet::{Fleet, State};
use crate::log::{Log, Write, beginning, cancel, close, first, next, open};
use crate::{BODY, id, lease, ms, seconds};

fn unbilled(delivered: u32) -> Unbilled {
    Unbilled { beginning: beginning(7), delivered }
}

/// Gateway 1 has committed five tokens, and has said that it has delivered two.
fn streaming() -> Log {
    let (mut log, a) = (Log::lasting(), id("a"));
    log.run(1, open(a, BODY));
    log.run(1, first(a, 0, &[7, 8, 9]).into());
    log.run(1, Write { delivered: 2, ..next(a, 3, &[7, 8]) }.into());
    log
}

#[test]
fn one_gateway_is_given_what_a_dead_one_had_delivered() {
    let mut fleet = Fleet::new(3);
    let run = fleet.serve(0, id("a")).unwrap();
    fleet.serve(0, id("nothing is delivered"));
    fleet.client(0).append(run, &[TokenId(8)], &[], None, 1);
    fleet.pass(ms(1));
    fleet.gateways[0].state = State::Dead;
    fleet.start(0);
    // Neither has a usage log yet.
    assert_eq!([0, 1].map(|it| fleet.events_after(it, seconds(3))).concat(), []);
    (0..2).for_each(|it| fleet.client(it).take_bills());
    let events = [0, 1].map(|it| fleet.events_after(it, seconds(3))).concat();
    assert_eq!(events, [Event::Unbilled(Box::new(unbilled(1)))]);
}

#[test]
fn it_is_given_to_another_if_that_one_dies_before_it_has_heard() {
    for (has_heard, again) in [(false, vec![unbilled(2)]), (true, vec![])] {
        let mut log = streaming();
        log.run(3, Release(lease(1)));
        let mut log = log.copy();
        assert_eq!(log.renew(2).unbilled, [unbilled(2)]);
        if has_heard {
            log.renew(2);
        }
        log.run(3, Release(lease(2)));
        assert_eq!(log.renew(3).unbilled, again);
    }
}

#[test]
fn a_cancel_does_not_drop_it_and_a_close_does() {
    for (gateway, command, left) in
        [(2, cancel(id("a")), vec![unbilled(2)]), (1, close(id("a"), true), vec![])]
    {
        let mut log = streaming();
        log.run(gateway, command);
        log.run(3, Release(lease(1)));
        assert_eq!(log.renew(2).unbilled, left);
    }
}

#[test]
fn no_more_counts_as_delivered_than_that_answer_has() {
    let (mut log, key) = (streaming(), id("a").key);
    let counts = [(8, 4), (7, 1), (7, 4), (7, 9)].map(|(name, tokens)| {
        log.run(2, Delivered { key, name: StreamId(name), tokens, is_billed: None });
        log.table.summary(key).unwrap().delivered
    });
    assert_eq!(counts, [2, 2, 4, 5]);
}

impl Log {
    /// Renews the lease of a gateway that has a usage log, and returns the bills that it is given.
    fn report(&mut self, gateway: u64, logged: &[&str], takes_bills: bool) -> Vec<Unbilled> {
        let logged = logged.iter().map(|it| id(it).key).collect();
        match self.run(gateway, Renew(Vec::new(), Some(Billing::Log { logged, takes_bills }))) {
            Some(Outcome::Renewed(renewal)) => renewal.unbilled,
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_bill_outlasts_its_close_and_its_answer_until_its_line_is_on_disk() {
    for (logged, left) in [("another", vec![unbilled(5)]), ("a", vec![])] {
        let (mut log, key) = (streaming(), id("a").key);
        log.report(1, &[], true);
        log.run(1, close(id("a"), true));
        log.run(1, Delivered { key, name: StreamId(7), tokens: 5, is_billed: Some(true) });
        log.report(1, &[logged], true);
        log.pass(seconds(3600));
        let mut log = log.copy();
        log.run(3, Release(lease(1)));
        assert_eq!(log.report(2, &[], true), left);
    }
}

#[test]
fn a_dead_gateways_bill_goes_round_until_its_line_is_on_disk() {
    for (is_logged, again) in [(false, vec![unbilled(2)]), (true, vec![])] {
        let mut log = streaming();
        log.run(3, Release(lease(1)));
        log.run(3, Renew(Vec::new(), Some(Billing::NoLog)));
        assert_eq!(log.report(2, &[], true), [unbilled(2)]);
        log.report(2, &[], is_logged);
        let mut log = log.copy();
        log.run(3, Release(lease(2)));
        assert_eq!(log.report(3, &[], true), again);
    }
}

#[test]
fn a_table_that_returns_to_the_rules_of_the_last_release_is_as_if_it_had_kept_no_bill() {
    let [with, without] = [true, false].map(|has_log| {
        let mut log = streaming();
        let billing = has_log.then_some(Billing::Log { logged: Vec::new(), takes_bills: true });
        log.run(1, Renew(Vec::new(), billing.clone()));
        log.run(1, close(id("a"), true));
        log.settings.rules = 3;
        log.pass(ms(1));
        let chunks = log.chunks();
        log.run(1, Renew(Vec::new(), billing));
        [chunks, log.chunks()]
    });
    assert!(with == without);
}

#[test]
fn a_gateway_gives_up_a_bill_once_its_last_connection_is_logged() {
    for (logged, is_released, bills) in [(1, false, 1), (2, false, 0), (1, true, 1), (2, true, 0)] {
        let (mut fleet, a) = (Fleet::new(3), id("a"));
        (0..2).for_each(|it| fleet.client(it).take_bills());
        fleet.pass(seconds(2));
        (0..2).for_each(|_| fleet.client(0).begin_bill(a.key));
        let run = fleet.serve(0, a).unwrap();
        fleet.client(0).append(run, &[TokenId(8)], &[], None, 1);
        fleet.pass(ms(1));
        fleet.close(0, a);
        (0..logged).for_each(|_| fleet.client(0).end_bill(a.key));
        if is_released {
            let now = fleet.now;
            fleet.client(0).release(now);
        } else {
            fleet.pass(ms(200));
            fleet.start(0);
        }
        let bill = Event::Unbilled(Box::new(unbilled(1)));
        assert_eq!(fleet.events_after(1, seconds(3)), vec![bill; bills]);
    }
}

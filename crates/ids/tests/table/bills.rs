//! What a gateway that is killed had delivered is billed by another.

use baton_ids::Event;
use baton_protocol::TokenId;
use baton_protocol::table::Command::{Delivered, Release};
use baton_protocol::table::{StreamId, Unbilled};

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
        log.run(2, Delivered { key, name: StreamId(name), tokens });
        log.table.summary(key).unwrap().delivered
    });
    assert_eq!(counts, [2, 2, 4, 5]);
}

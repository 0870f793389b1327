//! Sampled answers that are kept past their minute.

use baton_protocol::GRACE_MAX;
use baton_protocol::table::Command::{Cancel, Open, Renew};
use baton_protocol::table::{Outcome, Owner};

use crate::log::{Log, close, owner, swap};
use crate::{BODY, id, seconds};

/// No gateway renews its lease.
fn with_an_answer(is_sampled: Option<bool>) -> Log {
    let mut log = Log::confirmed();
    log.run(1, Open(id("a"), BODY, None, None));
    log.run(1, swap(id("a"), None, &Owner { is_sampled, ..owner(1, 1) }));
    log.run(1, close(id("a"), true));
    log
}

fn is_kept(log: &Log) -> bool {
    log.copy().run(1, Open(id("a"), BODY, None, None)).unwrap() != Outcome::Owner(None)
}

#[test]
fn only_a_sampled_answer_is_kept_and_not_for_ever() {
    for is_sampled in [None, Some(true)] {
        let mut log = with_an_answer(is_sampled);
        for _ in 0..GRACE_MAX.as_secs() / 10 {
            log.pass(seconds(10));
            log.run(1, Renew(0, None, None, None));
        }
        assert_eq!(is_kept(&log), is_sampled.is_some());
        log.pass(seconds(61));
        assert!(!is_kept(&log));
    }
}

#[test]
fn neither_a_cancel_nor_a_crowded_table_has_any_grace() {
    let [mut cancelled, mut crowded] = [Some(true); 2].map(with_an_answer);
    cancelled.run(1, Cancel(id("a"), None, None));
    crowded.settings.limits.records_soft_max = 2;
    for mut log in [cancelled, crowded] {
        log.pass(seconds(62));
        assert!(!is_kept(&log));
    }
}

#[test]
fn under_earlier_rules_no_trace_of_it_is_left() {
    let [new, old] = [Some(true), None].map(|is_sampled| {
        let mut log = with_an_answer(is_sampled);
        log.run(1, Renew(0, None, Some(vec![id("a").key]), None));
        log.settings.rules = 3;
        log.run(1, Renew(0, None, Some(vec![id("a").key]), None));
        log
    });
    assert_eq!(new.chunks(), old.chunks());
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it has no grace")]
    fn an_answer_has_its_grace_beside_a_replica_of_the_last_release() {
        let mut log = with_an_answer(Some(true));
        log.settings.rules = 3;
        log.pass(seconds(62));
        assert!(is_kept(&log), "it has no grace");
    }
}

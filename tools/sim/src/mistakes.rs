//! Mistakes that are planted in the nodes, to prove that the seeds and the judge can find them.

use std::panic;

use baton_gateway::Gateway;
use baton_ids::replica::Replica;
use baton_ids::testing;
use baton_protocol::table::{Call, Proposal, Reply};

use crate::faults::Fault;
use crate::{SAMPLING_SEEDS_FROM, Scenario, TABLE_SEEDS_FROM};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mistake {
    /// A gateway goes on after its lease has run out.
    NoLeaseCheck,
    /// A replica that has restarted votes before it has caught up.
    EarlyVote,
    /// A new table serves every ID and confirms every cancel at once.
    NoRestrictions,
    /// A gateway delivers the tokens of an answer that it has not become the owner of.
    NoSwap,
}

pub(crate) fn in_replica(mut replica: Replica, mistake: Option<Mistake>) -> Replica {
    if mistake == Some(Mistake::EarlyVote) {
        replica.vote_before_catching_up();
    }
    replica
}

pub(crate) fn in_gateway(gateway: Gateway, mistake: Option<Mistake>) -> Gateway {
    match mistake {
        Some(Mistake::NoSwap) => gateway.with_no_swap(),
        _ => gateway,
    }
}

pub(crate) fn in_reply(mut reply: Reply, mistake: Option<Mistake>) -> Reply {
    if mistake == Some(Mistake::NoLeaseCheck) {
        testing::ignore_lease(&mut reply);
    }
    reply
}

pub(crate) fn before_call(call: &Call, mistake: Option<Mistake>) -> Option<Call> {
    let &Call::Propose(table, Proposal::Acquire { .. }) = call else { return None };
    (mistake == Some(Mistake::NoRestrictions)).then(|| testing::lift_restrictions(table))
}

/// Some seed must have a problem with those words, and none without the mistake. To save time, only
/// seeds with a fault that `may_show` it are run.
#[track_caller]
fn assert_is_caught(
    mistake: Mistake,
    first_seed: u64,
    may_show: fn(&Scenario, &Fault) -> bool,
    words: &str,
) {
    let is_caught = |scenario: &Scenario| {
        let mut scenario = scenario.clone();
        scenario.setup.table.mistake = Some(mistake);
        let problems = match panic::catch_unwind(|| scenario.run(false)) {
            Ok(run) => run.problems,
            Err(panic) => Vec::from_iter(panic.downcast_ref::<String>().cloned()),
        };
        problems.iter().any(|it| it.contains(words))
    };
    let scenarios = (first_seed..).map(Scenario::from_seed);
    let chosen = scenarios.filter(|it| it.faults.iter().any(|fault| may_show(it, fault)));
    let scenario = chosen.take(200).find(is_caught).expect("no seed caught it");
    println!("{mistake:?} is caught by seed {}", scenario.seed);
    scenario.must_pass();
}

#[test]
fn with_no_lease_check_a_stream_goes_on_after_its_cancel() {
    let outlasts_a_lease = |scenario: &Scenario, fault: &Fault| {
        let lapsed = fault.during.start + scenario.setup.table.lease..fault.during.end;
        scenario.scripts.iter().any(|it| lapsed.contains(&it.plan.due))
    };
    assert_is_caught(
        Mistake::NoLeaseCheck,
        TABLE_SEEDS_FROM,
        outlasts_a_lease,
        "outlasted its cancel",
    );
}

#[test]
fn with_votes_before_catching_up_a_committed_entry_is_lost() {
    assert_is_caught(Mistake::EarlyVote, TABLE_SEEDS_FROM, |_, _| true, "lacks committed entries");
}

#[test]
fn with_no_restrictions_a_new_table_confirms_a_cancel_falsely() {
    assert_is_caught(
        Mistake::NoRestrictions,
        TABLE_SEEDS_FROM,
        |_, _| true,
        "outlasted its cancel",
    );
}

#[test]
fn with_no_swap_one_id_has_two_answers() {
    assert_is_caught(Mistake::NoSwap, SAMPLING_SEEDS_FROM, |_, _| true, "two answers");
}

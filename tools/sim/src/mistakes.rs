//! Mistakes that are planted in the nodes, to prove that the seeds and the judge can find them.

use std::panic;

use baton_gateway::Gateway;
use baton_ids::replica::Replica;
use baton_ids::testing;
use baton_protocol::table::{Call, Proposal, Reply};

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

/// The first of those seeds must pass as it is, and then have a problem with those words.
#[track_caller]
fn assert_is_caught(mistake: Mistake, first_seed: u64, words: &str) {
    let is_caught = |&seed: &u64| {
        let mut scenario = Scenario::from_seed(seed);
        scenario.setup.table.mistake = Some(mistake);
        let problems = match panic::catch_unwind(|| scenario.run(false)) {
            Ok(run) => run.problems,
            Err(panic) => Vec::from_iter(panic.downcast_ref::<String>().cloned()),
        };
        problems.iter().any(|it| it.contains(words))
    };
    let seed = (first_seed..first_seed + 3000).find(is_caught).expect("no seed caught it");
    println!("{mistake:?} is caught by seed {seed}");
    Scenario::from_seed(seed).must_pass();
}

#[test]
fn with_no_lease_check_a_stream_goes_on_after_its_cancel() {
    assert_is_caught(Mistake::NoLeaseCheck, TABLE_SEEDS_FROM, "outlasted its cancel");
}

#[test]
fn with_votes_before_catching_up_a_committed_entry_is_lost() {
    assert_is_caught(Mistake::EarlyVote, TABLE_SEEDS_FROM, "committed");
}

#[test]
fn with_no_restrictions_a_new_table_confirms_a_cancel_falsely() {
    assert_is_caught(Mistake::NoRestrictions, TABLE_SEEDS_FROM, "outlasted its cancel");
}

#[test]
fn with_no_swap_one_id_has_two_answers() {
    assert_is_caught(Mistake::NoSwap, SAMPLING_SEEDS_FROM, "two answers");
}

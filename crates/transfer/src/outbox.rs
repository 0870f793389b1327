//! What a pool's owner wants done, and whom it is working for.

use std::collections::VecDeque;
use std::time::Duration;

pub use baton_protocol::Owner;
use baton_protocol::{CallerId, Failure, Reply};
use baton_transport::{send, verbs};

use crate::cache::Job;
use crate::counters::Counters;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub enum Action {
    Reply(CallerId, Reply),
    /// Run it on any thread, and bring the result to [`Cache::job_done`](crate::Cache::job_done).
    Job(Job),
    /// To the sender of pages, whose events are for [`Outgoing`](crate::Outgoing).
    Send(send::Command),
    Nic(verbs::Command),
    /// Kill the NIC. When it has been seen to exit, start another and tell [`Incoming`](crate::Incoming).
    ReplaceNic,
}

#[derive(Default)]
pub struct Outbox {
    pub actions: VecDeque<Action>,
    pub counters: Counters,
}

impl Outbox {
    pub fn reply(&mut self, caller: CallerId, reply: Reply) {
        self.actions.push_back(Action::Reply(caller, reply));
    }

    pub fn fail(&mut self, Owner { caller, attempt }: Owner, failure: Failure) {
        self.counters.transfers_broken += u64::from(failure == Failure::TransferBroken);
        self.reply(caller, Reply::Failed { attempt, failure, cause: None });
    }

    /// The attempt has advanced. Its gateway is told, unless it has just been.
    pub fn progress(&mut self, now: Duration, owner: Owner, told_at: &mut Duration) {
        if now - *told_at >= PROGRESS_INTERVAL {
            *told_at = now;
            self.reply(owner.caller, Reply::Progress { attempt: owner.attempt });
        }
    }
}

//! What a worker has yet to say to its gateways and its engine.

use std::collections::VecDeque;

use baton_protocol::{
    CallerId, Cause, Failure, Logprob, Logprobs, Owner, Reply, Run, Step, TokenId,
};

use super::link::{Event, Job, Order, Request};

#[derive(Debug)]
pub enum Action {
    Reply(CallerId, Reply),
    Order(Order),
}

#[derive(Default)]
pub(super) struct Outbox {
    pub(super) actions: VecDeque<Action>,
    jobs: u64,
    /// A new frame has room for so many runs, so that it seldom grows.
    pub(super) runs_expected: usize,
}

impl Outbox {
    pub(super) fn reply(&mut self, caller: CallerId, reply: Reply) {
        self.actions.push_back(Action::Reply(caller, reply));
    }

    pub(super) fn order(&mut self, order: Order) {
        self.actions.push_back(Action::Order(order));
    }

    /// Tokens join those that wait for the same gateway, so that a step is one frame.
    pub(super) fn send_run(
        &mut self,
        caller: CallerId,
        run: Run,
        tokens: &[TokenId],
        logprobs: Vec<Logprob>,
    ) {
        let is_theirs = |it: &&mut Action| matches!(it, Action::Reply(to, _) if *to == caller);
        if logprobs.is_empty()
            && let Some(Action::Reply(_, Reply::Step(last @ Step { logprobs: None, .. }))) =
                self.actions.iter_mut().rfind(is_theirs)
        {
            last.runs.push(run);
            return last.tokens.extend(tokens);
        }
        let room = if logprobs.is_empty() { self.runs_expected } else { 1 };
        let mut step = Step {
            runs: Vec::with_capacity(room),
            tokens: Vec::with_capacity(room * tokens.len()),
            logprobs: Logprobs::boxed(logprobs),
        };
        step.runs.push(run);
        step.tokens.extend(tokens);
        self.reply(caller, Reply::Step(step));
    }

    pub(super) fn start(&mut self, request: Request) -> Job {
        self.jobs += 1;
        self.order(Order::Start(Job(self.jobs), request));
        Job(self.jobs)
    }

    pub(super) fn advance(&mut self, job: Job, tokens: u32) {
        self.order(Order::Advance(job, tokens));
    }

    pub(super) fn stop(&mut self, job: Option<Job>) {
        self.actions.extend(job.map(Order::Stop).map(Action::Order));
    }

    /// For an event that ends an attempt with nothing to show.
    pub(super) fn give_up(&mut self, Owner { caller, attempt }: Owner, event: Event) {
        let (failure, cause) = match event {
            Event::Rejected(why) => return self.reply(caller, Reply::Rejected { attempt, why }),
            Event::Broken(failure) => (failure, None),
            Event::Failed(cause) => (Failure::TransferBroken, Some(cause)),
            // The engine has reported what no such job can have.
            _ => (Failure::TransferBroken, Some(Cause::Engine)),
        };
        self.reply(caller, Reply::Failed { attempt, failure, cause });
    }
}

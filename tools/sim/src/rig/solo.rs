//! One worker alone. The test plays its gateways and its sender, and its NIC is perfect.

use std::time::Duration;

use baton_model::{Profile, pages_for};
use baton_protocol::{AttemptId, Call, CallerId, Refusal, Reply, Reserve, Role, TokenId};
use baton_transport::verbs::{Command, Epoch, Event};
use baton_transport::{Memory, send};
use baton_worker::{Action, Sabotage};

use super::order;
use crate::nodes::Machine;

pub struct Solo {
    pub now: Duration,
    pub machine: Machine,
    /// All that it has said, but for its load.
    pub replies: Vec<Reply>,
    pub sends: Vec<send::Command>,
}

impl Solo {
    pub fn new(machine: Machine) -> Self {
        Self { now: Duration::ZERO, machine, replies: Vec::new(), sends: Vec::new() }
    }

    /// Returns its refusal, if there is one. Jobs wait until they are run.
    pub fn call(&mut self, caller: CallerId, call: Call) -> Option<Refusal> {
        self.machine.worker.call(self.now, caller, call);
        self.settle_with(&[])
    }

    /// If it is admitted, those of the `sealed` pages that the worker lacks arrive at once.
    pub fn reserve(
        &mut self,
        caller: CallerId,
        reserve: Reserve,
        sealed: &[Vec<u8>],
    ) -> Option<Refusal> {
        self.machine.worker.call(self.now, caller, Call::Reserve(reserve));
        self.settle_with(sealed)
    }

    pub fn settle(&mut self) {
        self.settle_with(&[]);
    }

    /// Runs jobs as they come, and wakes the worker when it asks.
    pub fn run_ms(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        loop {
            while !self.machine.jobs.is_empty() {
                self.machine.run_job(self.now, 0);
                self.settle();
            }
            let Some(wake_at) = self.machine.worker.wake_at().filter(|&at| at <= end) else {
                break;
            };
            self.now = self.now.max(wake_at);
            self.machine.worker.tick(self.now);
            self.settle();
        }
        self.now = end;
    }

    /// The bytes of the pages that it has handed to its sender since the last call.
    pub fn sent_pages(&mut self) -> Vec<Vec<u8>> {
        let pages = self.sends.drain(..).flat_map(|command| match command {
            send::Command::Send { pages, .. } => pages,
            _ => Vec::new(),
        });
        pages.map(|page| self.machine.memory.bytes(page.id)).collect()
    }

    /// What steps have given that attempt.
    pub fn tokens(&self, attempt: AttemptId) -> Vec<TokenId> {
        let mut tokens = Vec::new();
        for reply in &self.replies {
            let Reply::Step(step) = reply else { continue };
            let mut rest = step.tokens.as_slice();
            for run in &step.runs {
                let own =
                    rest.split_off(..run.count as usize).expect("a step has its runs' tokens");
                tokens.extend(own.iter().filter(|_| run.attempt == attempt));
            }
        }
        tokens
    }

    fn settle_with(&mut self, sealed: &[Vec<u8>]) -> Option<Refusal> {
        let (Machine { worker, memory, jobs, .. }, mut refused) = (&mut self.machine, None);
        while let Some(action) = worker.poll_action() {
            match action {
                Action::Reply(_, Reply::Load(_)) => {}
                Action::Reply(_, Reply::Refused { refusal, .. }) => refused = Some(refusal),
                Action::Reply(_, reply) => self.replies.push(reply),
                Action::Job(job) => jobs.push_back(job),
                Action::Send(command) => self.sends.push(command),
                Action::Nic(Command::Bind { ticket, .. }) => {
                    let key = ticket.key;
                    worker.nic_event(self.now, Event::Bound { key, epoch: Epoch::NONE });
                    for (&page, bytes) in ticket.pages.iter().rev().zip(sealed.iter().rev()) {
                        memory.for_nic().write(page, 0, bytes);
                    }
                    worker.nic_event(self.now, Event::Closed { key, complete: true });
                }
                Action::Nic(_) | Action::ReplaceNic => unreachable!("no ticket stays open"),
            }
        }
        refused
    }
}

/// A prompt's pages, as a prefill worker would send them.
pub fn sealed_pages(tokens: &[TokenId]) -> Vec<Vec<u8>> {
    let (pages, sabotage) = (pages_for(tokens.len()) as u32, Sabotage::default());
    let mut source = Solo::new(Machine::new(Role::Prefill, pages, Profile::Instant, 0, sabotage));
    source.call(CallerId(0), Call::Prefill(order(0, tokens)));
    source.run_ms(0);
    source.sent_pages()
}

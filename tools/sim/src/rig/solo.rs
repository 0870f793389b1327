//! One worker alone. The test plays its gateways and its sender. Its NIC is perfect, and so is the worker
//! at the other end of each attempt, which has all the pages that it is asked for, and asks for all that are staged.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_fake::{Action, read_handle};
use baton_model::{PAGE_TOKENS, Profile, pages_for};
use baton_pool::Key;
use baton_protocol::{
    AttemptId, BlockHash, Call, CallerId, Promise, Refusal, Reply, Reserve, Role, TokenId,
};
use baton_transfer::{Action as Transfer, Sabotage};
use baton_transport::verbs::{Command, Epoch, Event};
use baton_transport::{Memory, send};

use rustc_hash::FxHashMap;

use super::{destination, order};
use crate::nodes::Machine;

/// The sidecar at the other end.
const PEER: CallerId = CallerId(1 << 32);

pub struct Solo {
    pub now: Duration,
    pub machine: Machine,
    /// All that it has said, but for its load.
    pub replies: Vec<Reply>,
    pub sends: Vec<send::Command>,
    /// How many pages the ticket of each stream had.
    pub pages_pulled: BTreeMap<AttemptId, usize>,
    /// What the other end has, and what it is to ask for.
    far_pages: FxHashMap<BlockHash, Vec<u8>>,
    wanted: BTreeMap<AttemptId, Vec<BlockHash>>,
    /// The stream that was last given a handle.
    pulling: Option<AttemptId>,
    /// What the worker's own sidecar says of itself, which is what it wants to hear of another.
    pub welcome: Option<Reply>,
}

impl Solo {
    pub fn new(machine: Machine) -> Self {
        let mut solo = Self {
            now: Duration::ZERO,
            machine,
            replies: Vec::new(),
            sends: Vec::new(),
            pages_pulled: BTreeMap::new(),
            far_pages: FxHashMap::default(),
            wanted: BTreeMap::new(),
            pulling: None,
            welcome: None,
        };
        solo.call(PEER, Call::HelloFromSidecar);
        solo
    }

    /// Returns its refusal, if there is one. Jobs wait until they are run.
    pub fn call(&mut self, caller: CallerId, call: Call) -> Option<Refusal> {
        match &call {
            Call::Prefill(order) => _ = self.wanted.insert(order.attempt, order.blocks.clone()),
            Call::HandOff { attempt, sequence: Some(it), .. } => {
                _ = self.wanted.insert(*attempt, it.blocks.clone())
            }
            Call::Abort(_) => self.machine.worker.call(self.now, PEER, call.clone()),
            _ => {}
        }
        self.machine.worker.call(self.now, caller, call);
        self.settle()
    }

    /// If it is admitted, those of the `sealed` pages that the worker lacks arrive at once.
    pub fn reserve(
        &mut self,
        caller: CallerId,
        reserve: Reserve,
        sealed: &[Vec<u8>],
    ) -> Option<Refusal> {
        let attempt = reserve.attempt;
        for (&name, page) in reserve.blocks.iter().rev().zip(sealed.iter().rev()) {
            self.far_pages.entry(name).or_default().clone_from(page);
        }
        self.pulling = Some(attempt);
        let (prompt, log, handle) = (Vec::new(), Vec::new(), "0 far".into());
        let pull = Call::Pull { attempt, prompt, log, handle, is_suspect: false };
        self.call(caller, Call::Reserve(reserve)).or_else(|| self.call(caller, pull))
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

    pub fn settle(&mut self) -> Option<Refusal> {
        let (now, mut refused) = (self.now, None);
        while let Some(action) = self.machine.worker.poll_action() {
            let Machine { worker, memory, jobs, .. } = &mut self.machine;
            match action {
                Action::Transfer(Transfer::Reply(caller, reply)) => match reply {
                    Reply::Refused { refusal, .. } => refused = Some(refusal),
                    Reply::Welcome(_) if caller == PEER => self.welcome = Some(reply),
                    Reply::Accepted { .. } | Reply::Progress { .. } if caller == PEER => {}
                    Reply::Load(_) => {}
                    reply => self.hear(reply),
                },
                Action::Transfer(Transfer::Job(job)) => jobs.push_back(job),
                Action::Transfer(Transfer::Send(command)) => self.sends.push(command),
                Action::Transfer(Transfer::Nic(Command::Bind { ticket, .. })) => {
                    let key = ticket.key;
                    self.pages_pulled
                        .extend(self.pulling.take().map(|it| (it, ticket.pages.len())));
                    worker.nic_event(now, Event::Bound { key, epoch: Epoch::NONE });
                }
                Action::Transfer(_) => unreachable!("no ticket stays open"),
                Action::Call(peer, Call::HelloFromSidecar) => {
                    worker.reply(now, &peer, self.welcome.clone().expect("it was greeted"))
                }
                Action::Call(_, Call::SendPages { blocks, destination, .. }) => {
                    let ticket = destination.ticket;
                    for (&page, name) in ticket.pages.iter().zip(&blocks) {
                        memory.for_nic().write(page, 0, &self.far_pages[name]);
                    }
                    worker.nic_event(now, Event::Closed { key: ticket.key, complete: true });
                }
                Action::Dial(_) | Action::Call(..) | Action::HangUp(_) => {}
            }
        }
        refused
    }

    /// The other end asks for those pages, under a ticket whose key is the attempt's number.
    pub fn ask(&mut self, attempt: AttemptId, blocks: Vec<BlockHash>, promise: Option<Promise>) {
        let mut destination = destination(blocks.len() * PAGE_TOKENS);
        destination.ticket.key = Key(u128::from(attempt.0).to_le_bytes());
        let ask = Call::SendPages { attempt, blocks, destination, promise };
        self.machine.worker.call(self.now, PEER, ask);
    }

    fn hear(&mut self, reply: Reply) {
        if let Reply::Staging { attempt, handle, .. }
        | Reply::Staged { attempt, handle, .. }
        | Reply::HandedOff { attempt, handle } = &reply
            && let Some(blocks) = self.wanted.remove(attempt)
        {
            self.ask(*attempt, blocks, read_handle(handle).map(|it| it.0));
        }
        self.replies.push(reply);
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

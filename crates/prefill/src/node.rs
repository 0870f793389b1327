//! Prefill's state, its inputs and its outputs, and whom it admits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use baton_model::{PageLayout, Profile, TokenId, pages_for};
use baton_protocol::seal::Origin;
use baton_protocol::{
    self as protocol, AttemptId, Call, CallerId, Destination, Load, Priority, Refusal, Reply,
};
use baton_runtime::Metrics;

use crate::outlets::{OutletId, Outlets};
use crate::passes::Passes;
use crate::store::{Counts, Pin, Store};

/// A stream that has lost its machine may wait this long for its turn.
const RUNNING_WAIT_MAX: Duration = Duration::from_secs(3);

/// The bound that is left when passes take no time.
const JOBS_MAX: usize = 4096;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub layout: PageLayout,
    pub profile: Profile,
    pub pages: u32,
}

#[derive(Debug)]
pub enum Action {
    Reply(CallerId, Reply),
    /// Open a connection to a NIC. Report its end with [`Prefill::outlet_broke`].
    Connect(OutletId, Arc<str>),
    /// Call [`Prefill::fill`] whenever this connection has room, until that adds nothing.
    Flush(OutletId),
    Disconnect(OutletId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct JobId {
    pub(crate) caller: CallerId,
    pub(crate) attempt: AttemptId,
}

/// One prompt, from its arrival until its last page has left.
pub(crate) struct Job {
    pub(crate) tokens: Vec<TokenId>,
    pub(crate) origins: Vec<Origin>,
    pub(crate) pins: Vec<Pin>,
    pub(crate) destination: Destination,
    pub(crate) outlet: OutletId,
    pub(crate) pages_computed: usize,
    pub(crate) pages_sent: usize,
}

/// A prefill node. Feed it events and the time, and then carry out its [`Prefill::actions`].
pub struct Prefill {
    pub(crate) profile: Profile,
    pub(crate) store: Store,
    pub(crate) jobs: BTreeMap<JobId, Job>,
    pub(crate) passes: Passes,
    pub(crate) outlets: Outlets,
    callers: BTreeSet<CallerId>,
    draining: bool,
    prompt_tokens: u64,
    pub(crate) actions: Vec<Action>,
}

impl Prefill {
    pub fn new(Settings { layout, profile, pages }: Settings) -> Self {
        Self {
            profile,
            store: Store::new(layout, pages),
            jobs: BTreeMap::new(),
            passes: Passes::default(),
            outlets: Outlets::default(),
            callers: BTreeSet::new(),
            draining: false,
            prompt_tokens: 0,
            actions: Vec::new(),
        }
    }

    pub fn call(&mut self, now: Duration, caller: CallerId, call: Call) {
        match call {
            Call::Hello(_) => {
                self.callers.insert(caller);
                self.report_load(now, caller);
            }
            Call::Ping => self.report_load(now, caller),
            Call::Prefill(order) => self.take_order(now, caller, order),
            Call::Abort(attempt) => self.abandon(now, JobId { caller, attempt }),
            Call::Reserve(_) | Call::Claim { .. } | Call::Recall { .. } | Call::Cancel { .. } => {}
        }
    }

    pub fn hang_up(&mut self, now: Duration, caller: CallerId) {
        self.callers.remove(&caller);
        let jobs: Vec<JobId> = self.jobs.keys().filter(|id| id.caller == caller).copied().collect();
        jobs.into_iter().for_each(|id| self.abandon(now, id));
    }

    /// Takes no more prompts, and finishes those that it has.
    pub fn drain(&mut self) {
        self.draining = true;
        self.actions
            .extend(self.callers.iter().map(|&caller| Action::Reply(caller, Reply::Draining)));
    }

    pub fn is_drained(&self) -> bool {
        self.draining && self.jobs.is_empty()
    }

    pub fn is_ready(&self) -> bool {
        !self.draining
    }

    pub fn tick(&mut self, now: Duration) {
        self.advance_passes(now);
        self.watch_outlets(now);
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.passes.ends_at().into_iter().chain(self.outlets.next_check()).min()
    }

    pub fn actions(&mut self) -> impl Iterator<Item = Action> {
        self.actions.drain(..)
    }

    pub fn counts(&self) -> Counts {
        self.store.counts()
    }

    fn take_order(&mut self, now: Duration, caller: CallerId, order: protocol::Prefill) {
        let id = JobId { caller, attempt: order.attempt };
        let reply = match self.admit(now, id, &order) {
            Ok(pins) => {
                let protocol::Prefill { tenant, tokens, destination, .. } = order;
                self.prompt_tokens += tokens.len() as u64;
                let origins = Origin::chain(tenant, &tokens).collect();
                let outlet = self.outlet_to(now, &destination.nic);
                let job = Job {
                    tokens,
                    origins,
                    pins,
                    destination,
                    outlet,
                    pages_computed: 0,
                    pages_sent: 0,
                };
                self.jobs.insert(id, job);
                self.enqueue(now, id);
                Reply::Accepted { attempt: id.attempt, cached_tokens: 0 }
            }
            Err(refusal) => {
                self.end_writes(now, &order.destination);
                Reply::Refused { attempt: id.attempt, refusal }
            }
        };
        self.report_load(now, caller);
        self.reply(caller, reply);
    }

    fn admit(
        &mut self,
        now: Duration,
        id: JobId,
        order: &protocol::Prefill,
    ) -> Result<Vec<Pin>, Refusal> {
        let pages = pages_for(order.tokens.len());
        if !(1..=self.store.size()).contains(&pages)
            || pages != order.destination.ticket.pages.len()
        {
            return Err(Refusal::TooLarge);
        }
        if self.draining || self.jobs.len() >= JOBS_MAX || self.jobs.contains_key(&id) {
            return Err(Refusal::Busy);
        }
        let wait_max = match order.priority {
            Priority::New => order.due_in.saturating_sub(self.profile.chunk(order.tokens.len(), 0)),
            Priority::Running => RUNNING_WAIT_MAX,
        };
        if self.backlog(now) > wait_max {
            return Err(Refusal::Busy);
        }
        self.store.pin(pages).ok_or(Refusal::NoRoom)
    }

    fn abandon(&mut self, now: Duration, id: JobId) {
        if let Some(destination) = self.remove(id) {
            self.end_writes(now, &destination);
        }
    }

    /// Safe at any moment: a pass writes pages only when it ends, and sending copies them.
    pub(crate) fn remove(&mut self, id: JobId) -> Option<Destination> {
        let job = self.jobs.remove(&id)?;
        if job.pages_computed < job.pins.len() {
            self.passes.forget(id);
        }
        self.store.unpin(job.pins);
        Some(job.destination)
    }

    fn report_load(&mut self, now: Duration, caller: CallerId) {
        let load = Load {
            busy_for: self.backlog(now),
            requests: self.jobs.len() as u32,
            free_pages: (self.store.size() - self.counts().pinned) as u32,
        };
        self.reply(caller, if self.draining { Reply::Draining } else { Reply::Load(load) });
    }

    pub(crate) fn reply(&mut self, caller: CallerId, reply: Reply) {
        self.actions.push(Action::Reply(caller, reply));
    }

    pub(crate) fn pages_by_state(&self) -> [(&'static str, usize); 3] {
        let Counts { free, pinned, cached } = self.counts();
        [("free", free), ("pinned", pinned), ("cached", cached)]
    }

    #[rustfmt::skip]
    pub(crate) fn metrics(&self, metrics: &mut Metrics) {
        metrics.gauges(("prefill_pages", "state"), "Pages of prefill's pool, by state", self.pages_by_state());
        metrics.gauge("prefill_prompts", "Prompts that are queued, being computed or being sent", self.jobs.len());
        metrics.counter("prompt_tokens", "Prompt tokens accepted", self.prompt_tokens);
    }
}

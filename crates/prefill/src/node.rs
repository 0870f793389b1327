//! Prefill's state, its inputs and its outputs, and whom it admits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{PAGE_TOKENS, PageLayout, Profile, TokenId, pages_for};
use baton_protocol::{
    self as protocol, AttemptId, BlockHash, Call, CallerId, Destination, Load, Member, Priority,
    Refusal, Reply,
};

use crate::outlets::{OutletId, Outlets};
use crate::passes::{Passes, time_left};
use crate::report::Counters;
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
    pub(crate) origins: Vec<BlockHash>,
    pub(crate) pins: Vec<Pin>,
    pub(crate) destination: Destination,
    pub(crate) outlet: OutletId,
    pub(crate) due_at: Duration,

    /// How many of its pages a pass has taken, how many exist, and how many have left.
    pub(crate) pages_scheduled: usize,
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
    callers: BTreeMap<CallerId, Member>,
    draining: bool,
    pub(crate) counters: Counters,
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
            callers: BTreeMap::new(),
            draining: false,
            counters: Counters::default(),
            actions: Vec::new(),
        }
    }

    pub fn call(&mut self, now: Duration, caller: CallerId, call: Call) {
        match call {
            Call::Hello(member) => {
                self.reply(
                    caller,
                    Reply::Welcome(baton_model::worker_info(self.store.layout, self.store.size())),
                );
                self.introduce(caller, member);
                self.report_load(now, caller);
            }
            Call::Ping => self.report_load(now, caller),
            Call::Prefill(order) => self.take_order(now, caller, order),
            Call::Abort(attempt) => self.abandon(now, JobId { caller, attempt }),
            _ => {}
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
        for &caller in self.callers.keys() {
            self.actions.push(Action::Reply(caller, Reply::Draining));
        }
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

    /// Every gateway calls every prefill node, so they meet here even if the list of members is wrong.
    fn introduce(&mut self, caller: CallerId, member: Member) {
        let news = |&other| Action::Reply(other, Reply::Gateways(vec![member.clone()]));
        self.actions.extend(self.callers.keys().map(news));
        self.reply(caller, Reply::Gateways(self.callers.values().cloned().collect()));
        self.callers.insert(caller, member);
    }

    fn take_order(&mut self, now: Duration, caller: CallerId, order: protocol::Prefill) {
        let attempt = order.attempt;
        let id = JobId { caller, attempt };
        let origins = order.blocks.clone();
        // As with a real model, even a prompt that has been seen whole needs a pass over its end.
        let reusable = &origins[..origins.len().saturating_sub(1)];
        let cached: Vec<Pin> =
            reusable.iter().map_while(|&origin| self.store.pin_cached(origin)).collect();

        let reply = match self.admit(now, id, &order, cached.len()) {
            Ok(()) => {
                let cached_tokens = (cached.len() * PAGE_TOKENS) as u32;
                self.counters.prompt_tokens += order.tokens.len() as u64;
                self.counters.cached_tokens += u64::from(cached_tokens);
                self.start_job(now, id, order, origins, cached);
                Reply::Accepted { attempt, cached_tokens }
            }
            Err(refusal) => {
                self.store.unpin_all(cached);
                self.end_writes(now, &order.destination);
                Reply::Refused { attempt, refusal }
            }
        };
        self.report_load(now, caller);
        self.reply(caller, reply);
    }

    /// `pins` holds the start of the prompt, as far as it was found in the cache.
    fn start_job(
        &mut self,
        now: Duration,
        id: JobId,
        order: protocol::Prefill,
        origins: Vec<BlockHash>,
        mut pins: Vec<Pin>,
    ) {
        let cached = pins.len();
        pins.resize_with(origins.len(), || self.store.pin_blank().expect("it was admitted"));
        let job = Job {
            outlet: self.outlet_to(now, &order.destination),
            tokens: order.tokens,
            origins,
            pins,
            destination: order.destination,
            due_at: now.saturating_add(order.due_in),
            pages_scheduled: cached,
            pages_computed: cached,
            pages_sent: 0,
        };
        self.jobs.insert(id, job);
        self.enqueue(now, id);
    }

    fn admit(
        &self,
        now: Duration,
        id: JobId,
        order: &protocol::Prefill,
        cached: usize,
    ) -> Result<(), Refusal> {
        let pages = pages_for(order.tokens.len());
        if !(1..=self.store.size()).contains(&pages)
            || pages != order.blocks.len()
            || pages != order.destination.ticket.pages.len()
        {
            return Err(Refusal::TooLarge);
        }
        if self.draining || self.jobs.len() >= JOBS_MAX || self.jobs.contains_key(&id) {
            return Err(Refusal::Busy);
        }
        let (time, due_at) =
            (time_left(self.profile, order.tokens.len(), cached), now.saturating_add(order.due_in));
        let has_time = match order.priority {
            // The longest prompts are late even on an idle machine, and must still run somewhere.
            _ if self.passes.is_queue_empty() => true,

            Priority::New => self.has_time_for(now, time, due_at, Duration::ZERO),
            Priority::Running => self.backlog(now) <= RUNNING_WAIT_MAX,
        };
        if !has_time || pages - cached > self.store.unpinned() {
            return Err(Refusal::NoRoom);
        }
        Ok(())
    }

    fn abandon(&mut self, now: Duration, id: JobId) {
        if let Some(destination) = self.remove(id) {
            self.end_writes(now, &destination);
        }
    }

    /// Safe at any moment: a pass writes pages only when it ends, and sending copies them.
    pub(crate) fn remove(&mut self, id: JobId) -> Option<Destination> {
        let job = self.jobs.remove(&id)?;
        self.passes.forget(id, job.due_at);
        self.store.unpin_all(job.pins);
        Some(job.destination)
    }

    fn report_load(&mut self, now: Duration, caller: CallerId) {
        let load = Load {
            queue_time: self.backlog(now),
            prompt_token_time: self.profile.chunk(1, 0),
            free_tokens: (self.store.unpinned() * PAGE_TOKENS) as u64,
            ..Load::default()
        };
        self.reply(caller, if self.draining { Reply::Draining } else { Reply::Load(load) });
    }

    pub(crate) fn reply(&mut self, caller: CallerId, reply: Reply) {
        self.actions.push(Action::Reply(caller, reply));
    }
}

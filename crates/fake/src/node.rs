//! A worker, its engine and its sidecar as one state machine. It only carries messages between them.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use baton_model::PAGE_TOKENS;
use baton_pool::{PageId, Pool};
use baton_protocol::{BlockHash, CacheOffer, Call, CallerId, Reply};
use baton_runtime::Metrics;
use baton_transfer::devices::Event;
use baton_transfer::{self as transfer, Done, HostTier};
use baton_transport::{Memory, send, verbs};
use baton_vllm::worker::{self, Cached, Group, Order, Progress, Report, Worker};
use baton_vllm::{self as sidecar, Sidecar};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustc_hash::FxHashSet;
use serde_json::Value;

use crate::engine::{Counters, Engine};
use crate::settings::Settings;

/// The node's sidecar, when it calls itself. No link has that number.
const ITSELF: CallerId = CallerId(u64::MAX - 1);

/// The node's worker, when it calls the sidecar.
const WORKER: CallerId = CallerId(u64::MAX - 2);

#[derive(Debug)]
pub enum Action {
    Transfer(transfer::Action),
    /// Open a link to another node's port. Bring what follows to [`Node::reply`] and [`Node::link_lost`].
    Dial(Arc<str>),
    /// Drop it if there is no such link.
    Call(Arc<str>, Call),
    /// Close the link, and bring nothing more of it.
    HangUp(Arc<str>),
}

/// Feed it events and the time, and then carry out each [`Node::poll_action`].
pub struct Node<M> {
    pub worker: Worker,
    pub sidecar: Sidecar<M>,
    engine: Engine,
    settings: Settings,
    /// The callers that are sidecars. The others are gateways.
    sidecars: FxHashSet<CallerId>,
    /// What the worker was last told.
    available: Option<isize>,
    progress: Progress,
    actions: VecDeque<Action>,
}

impl<M: Memory> Node<M> {
    /// `memory` must be fresh: no NIC of an earlier incarnation may have mapped it. The incarnation,
    /// every key and every draw come from `seed`.
    pub fn new(settings: Settings, memory: M, seed: [u8; 32]) -> Self {
        let mut random = StdRng::from_seed(seed);
        let sidecar = Sidecar::new(settings.for_sidecar(), memory, random.random());
        let mut node = Self {
            worker: settings.worker(),
            sidecar: sidecar.in_place(settings.cache_budget()),
            engine: Engine::new(&settings, &mut random),
            settings,
            sidecars: FxHashSet::default(),
            available: None,
            progress: Progress::default(),
            actions: VecDeque::new(),
        };
        node.worker.engine_found(node.settings.describe(&node.sidecar));
        node
    }

    /// Gives its cache a second tier, before any call. No NIC may map that memory.
    pub fn add_host_memory(&mut self, memory: impl Memory + Clone + Send + 'static) {
        let (Settings { profile, sabotage, .. }, sidecar) = (&self.settings, &mut self.sidecar);
        sidecar.host = HostTier::new(memory, profile.page_move(), &mut sidecar.cache, *sabotage);
        sidecar.host.follow_cache();
        self.worker.engine_found(self.settings.describe(sidecar));
    }

    /// Takes at once the memory that describes a full pool. Then a surge adds none, and no step
    /// waits for a table to double. A simulator of thousands of workers does without.
    pub fn allocate_tables(&mut self) {
        self.sidecar.cache.allocate_tables();
        self.sidecar.host.allocate_tables();
        self.worker.allocate_tables(self.pool().size(), self.host().size());
    }

    /// From a gateway, or from another node's sidecar.
    pub fn call(&mut self, now: Duration, caller: CallerId, call: Call) {
        self.sidecars.extend(matches!(call, Call::HelloFromSidecar).then_some(caller));
        if self.sidecars.contains(&caller) || matches!(call, Call::Discard(_)) {
            self.call_sidecar(now, caller, call);
        } else {
            self.tick_worker(now);
            if let Call::Prefill(_) = call {
                self.worker.handle_link_load(now, self.sidecar.link(now));
            }
            self.worker.call(now, caller, call);
        }
        self.settle(now);
    }

    pub fn hang_up(&mut self, now: Duration, caller: CallerId) {
        match self.sidecars.remove(&caller) {
            true => self.sidecar.hang_up(caller),
            false => self.worker.hang_up(now, caller),
        }
        self.settle(now);
    }

    /// From a node that this one has dialled.
    pub fn reply(&mut self, now: Duration, from: &str, reply: Reply) {
        self.sidecar.reply(now, from, reply);
        self.settle(now);
    }

    pub fn link_lost(&mut self, now: Duration, peer: &str, error: &str) {
        self.sidecar.link_lost(now, peer, error);
        self.settle(now);
    }

    pub fn handle(&mut self, now: Duration, event: Event) {
        let (is_send, fills_done) = (matches!(event, Event::Send(_)), self.sidecar.fills_done);
        self.sidecar.handle(now, event);
        if is_send {
            self.worker.handle_link_load(now, self.sidecar.link(now));
        } else if self.sidecar.fills_done > fills_done {
            self.progress.copies += u64::from(self.engine.is_overrunning(now));
            self.engine.end_pass_if_over(now, &mut self.sidecar);
        }
        self.settle(now);
    }

    pub fn nic_event(&mut self, now: Duration, event: verbs::Event) {
        self.handle(now, Event::Nic(event));
    }

    /// The NIC has been seen to exit, and commands go to a new one from now on.
    pub fn nic_replaced(&mut self, now: Duration) {
        self.handle(now, Event::NicReplaced);
    }

    pub fn send_event(&mut self, now: Duration, event: send::Event) {
        self.handle(now, Event::Send(event));
    }

    pub fn job_done(&mut self, now: Duration, done: Done) {
        self.handle(now, Event::Job(done));
    }

    pub fn tick(&mut self, now: Duration) {
        self.sidecar.tick(now);
        self.exchange(now);
        self.engine.end_pass_if_over(now, &mut self.sidecar);
        self.engine.end_step_if_over(now, &mut self.sidecar);
        self.exchange(now);
        self.tick_worker(now);
        self.settle(now);
    }

    pub fn wake_at(&self) -> Option<Duration> {
        let engine = self.engine.wake_at(&self.sidecar);
        let worker = self.worker.next_timer(engine.filter(|_| self.is_stepping()));
        [worker, self.sidecar.wake_at(), engine].into_iter().flatten().min()
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// See [`Worker::drain`].
    pub fn drain(&mut self) {
        self.worker.drain();
        while let Some(worker::Action::Reply(caller, reply)) = self.worker.poll_action() {
            self.actions.push_back(Action::Transfer(transfer::Action::Reply(caller, reply)));
        }
    }

    pub fn is_drained(&self) -> bool {
        self.worker.is_drained() && !self.engine.expects_an_ask() && !self.sidecar.is_sending()
    }

    /// A step is under way, so a tick will come soon whatever else happens.
    pub fn is_stepping(&self) -> bool {
        self.engine.is_stepping()
    }

    pub fn pool(&self) -> &Pool {
        self.sidecar.pool()
    }

    pub fn host(&self) -> &HostTier {
        &self.sidecar.host
    }

    pub fn counters(&self) -> Counters {
        self.engine.counters
    }

    pub fn transfer_counters(&self) -> &transfer::Counters {
        self.sidecar.counters()
    }

    /// How many pages have failed a check.
    pub fn seal_failures(&self) -> u64 {
        self.sidecar.cache.seal_failures
    }

    /// How many of those came from host memory.
    pub fn host_seal_failures(&self) -> u64 {
        self.sidecar.cache.host_seal_failures
    }

    /// How long the oldest ticket in quarantine has waited for its proof, or zero if there is none.
    pub fn longest_quarantine(&self, now: Duration) -> Duration {
        self.sidecar.incoming().longest_quarantine(now)
    }

    #[rustfmt::skip]
    pub fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        let Counters { pass_seconds, step_seconds, pages_reused, pages_served, streams_sent_away, .. } = self.counters();
        self.worker.metrics(metrics);
        self.sidecar.metrics(now, metrics);
        self.host().metrics(metrics);
        metrics.counter("pass_seconds", "Model time spent on passes", pass_seconds);
        metrics.counter("step_seconds", "Model time spent on steps", step_seconds);
        metrics.counter("pages_reused", "Pages that a new stream found here, and was not sent", pages_reused);
        metrics.counter("pages_served", "Pages of a cached prefix that were sent for another worker's pass", pages_served);
        metrics.counter("streams_sent_away", "Streams whose pages were sent to another worker", streams_sent_away);
    }

    pub(crate) fn status(&self, now: Duration) -> Value {
        let mut status = self.worker.status();
        status["pages"] = Value::from_iter(self.sidecar.cache.pages_by_state());
        status["host_pages"] = Value::from_iter(self.host().pages_by_state());
        status["tickets"] = self.sidecar.incoming().status(now, self.pool());
        status
    }

    fn call_sidecar(&mut self, now: Duration, caller: CallerId, mut call: Call) {
        let mut asked = None;
        if let Call::SendPages { promise, blocks, .. } = &mut call {
            self.engine.counters.pages_served += promise.map_or(blocks.len() as u64, |_| 0);
            *promise = promise.filter(|&it| self.engine.has_made(it));
            asked = *promise;
        }
        self.sidecar.call(now, caller, call);
        if let Some(promise) = asked {
            self.engine.asked(promise, &mut self.sidecar);
            self.worker.handle_link_load(now, self.sidecar.link(now));
        }
    }

    /// An idle worker is not woken for its ticks, so it has one before it is asked anything.
    fn tick_worker(&mut self, now: Duration) {
        if self.worker.wake_at() <= now {
            self.progress.fetches = self.sidecar.slow_reports();
            self.worker.handle_progress(now, 0, self.progress);
            self.worker.handle_link_load(now, self.sidecar.link(now));
            self.worker.tick(now);
        }
    }

    fn settle(&mut self, now: Duration) {
        self.exchange(now);
        self.engine.begin(now, &mut self.sidecar);
        let jobs = self.engine.jobs.drain(..).map(transfer::Action::Job);
        self.actions.extend(jobs.map(Action::Transfer));
    }

    /// Carries messages until none is left.
    fn exchange(&mut self, now: Duration) {
        loop {
            if let Some(action) = self.worker.poll_action() {
                match action {
                    worker::Action::Order(Order::CopyCache { addresses, time_max }) => {
                        let offer = CacheOffer { addresses, time_max, ..CacheOffer::default() };
                        self.sidecar.call(now, WORKER, Call::TakeCache(Box::new(offer)))
                    }
                    worker::Action::Order(order) => {
                        self.engine.order(now, order, &mut self.sidecar)
                    }
                    worker::Action::Reply(caller, reply) => self
                        .actions
                        .push_back(Action::Transfer(transfer::Action::Reply(caller, reply))),
                }
            } else if let Some(action) = self.sidecar.poll_action() {
                self.carry_out(now, action);
            } else if !self.advance(now) && !self.report(now) {
                return;
            }
        }
    }

    /// Whether anything that waited has gone on, and left the sidecar something to do.
    fn advance(&mut self, now: Duration) -> bool {
        self.engine.advance(now, &mut self.sidecar);
        self.sidecar.open_waiting_fetches(now);
        self.sidecar.poll_action().map(|action| self.carry_out(now, action)).is_some()
    }

    fn carry_out(&mut self, now: Duration, action: sidecar::Action) {
        let own = &self.settings.address;
        match action {
            sidecar::Action::Answer(answer) => self.engine.answer(now, answer, &mut self.sidecar),
            sidecar::Action::Progress(id) => self.engine.progressed(id),
            sidecar::Action::Transfer(transfer::Action::Reply(ITSELF, reply)) => {
                self.sidecar.reply(now, own, reply)
            }
            sidecar::Action::Transfer(transfer::Action::Reply(WORKER, reply)) => {
                let is_copied = matches!(reply, Reply::CacheCopied(true));
                self.worker.report(now, Report::CacheCopied(is_copied))
            }
            sidecar::Action::Transfer(action) => self.actions.push_back(Action::Transfer(action)),
            sidecar::Action::Dial(peer) => {
                self.actions.extend((peer != *own).then(|| Action::Dial(peer.clone())));
                self.carry_out(now, sidecar::Action::Call(peer, Call::HelloFromSidecar));
            }
            sidecar::Action::Call(peer, call) if peer == *own => {
                self.call_sidecar(now, ITSELF, call)
            }
            sidecar::Action::Call(peer, call) => self.actions.push_back(Action::Call(peer, call)),
            sidecar::Action::HangUp(peer) => {
                self.actions.extend((peer != *own).then_some(Action::HangUp(peer)))
            }
        }
    }

    /// Tells the worker what has changed. False if nothing has.
    fn report(&mut self, now: Duration) -> bool {
        let caches = [self.sidecar.cache.take_changes(), self.sidecar.host.take_changes()];
        let [blocks, pool] = caches.map(|it| (!it.is_empty()).then_some(it));
        let available = Some(self.sidecar.pages_unclaimed());
        let events = mem::take(&mut self.engine.events);
        let reports = [
            blocks.map(|it| cached(false, it)),
            pool.map(|it| cached(true, it)),
            available
                .filter(|_| mem::replace(&mut self.available, available) != available)
                .map(Report::Available),
            (!events.is_empty()).then_some(Report::Step(events)),
        ];
        reports.into_iter().flatten().map(|it| self.worker.report(now, it)).count() > 0
    }
}

fn cached(is_pool: bool, changes: Vec<(PageId, Option<BlockHash>)>) -> Report {
    let groups = vec![Group { number: 0, tokens: PAGE_TOKENS, needs_all: true }];
    let slots = changes.into_iter().map(|(id, name)| (id.0, name.map(BlockHash::short))).collect();
    Report::Cached(Cached { is_pool, is_emptied: false, groups, slots })
}

//! The gateway's inputs and outputs. It passes each event to the part that it concerns.
//!
//! It answers a cancel or a deadline by itself. Workers are told afterwards, and never waited for.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use baton_protocol::peer::{self, Log};
use baton_protocol::{
    BodyDigest, Call, CallerId, Member, NodeId, Reply, RequestKey, Role, Step, Tenant,
    TtftObjective,
};
use baton_registry::{self as registry, CancelId, Registry};
use baton_runtime::{Metrics, Secret, prefetch, prefetch_line};
use serde_json::{Value, json};

use crate::admission::{Admission, MemoryLimits};
use crate::clients::Clients;
use crate::inbox::{Inbox, WorkerEvent};
use crate::links::PAUSE_MIN;
use crate::log_cipher::LogCipher;
use crate::request::{Context, REFUSE_AFTER, Request, Requests, Slot, bytes_held};
use crate::retry_cache::RetryCache;
use crate::router::{Ailment, Router};
use crate::telemetry::Telemetry;
use crate::{Action, Chat, ClientId, Code, Counters, Cursor, Early, Error, LinkId, Update};

/// Every deadline and every wait is looked at this often.
const TICK: Duration = Duration::from_millis(20);

/// Running streams are looked at once in this many ticks, so that a token need not reset a timer.
const WATCHDOG_TICKS: usize = 25;

/// Every request may be waiting at once. A look at them all would then outlast a tick, and leave no time
/// for the replies that they wait for. So they take turns with the sockets, as tokens do.
const REVIEWS_PER_TURN: usize = 64;

/// A gateway. Feed it events and the time, and then pass on its [`Gateway::poll_updates`] and carry
/// out its [`Gateway::poll_actions`], in that order.
pub struct Gateway {
    objective: TtftObjective,
    admission: Admission,
    clients: Clients,
    requests: Requests,
    router: Router,
    registry: Registry,
    retry_cache: RetryCache,
    inbox: Inbox,
    unreviewed: VecDeque<Slot>,
    /// When each client must be refused if it is to be. Those reviews go before the others.
    refusals_due: VecDeque<(Duration, Slot)>,
    cipher: LogCipher,
    pub(crate) telemetry: Telemetry,
    clock: Clock,
    serials: u64,
    is_draining: bool,
    actions: Vec<Action>,
    updates: Vec<(ClientId, Update)>,
    /// How many of those have been applied to `clients`.
    updates_applied: usize,
}

#[derive(Default)]
struct Clock {
    ticked_at: Duration,
    seen_at: Duration,
    paused_for: Duration,
}

impl Clock {
    /// `now`, less the time for which this process has been paused.
    fn awake(&mut self, now: Duration) -> Duration {
        let gap = now - std::mem::replace(&mut self.seen_at, now);
        self.paused_for += gap.saturating_sub(PAUSE_MIN);
        now - self.paused_for
    }
}

/// From clients.
impl Gateway {
    /// Only workers that serve `model` get work.
    pub fn new(me: Member, model: &str, objective: TtftObjective, secret: &Secret) -> Self {
        Self {
            objective,
            admission: Admission::default(),
            clients: Clients::default(),
            requests: Requests::default(),
            router: Router::new(me.clone(), model.into(), objective),
            registry: Registry::new(me),
            retry_cache: RetryCache::default(),
            inbox: Inbox::default(),
            unreviewed: VecDeque::new(),
            refusals_due: VecDeque::new(),
            cipher: LogCipher::new(secret),
            telemetry: Telemetry::default(),
            clock: Clock::default(),
            serials: 0,
            is_draining: false,
            actions: Vec::new(),
            updates: Vec::new(),
            updates_applied: 0,
        }
    }

    /// Sets how much its clients' prompts and answers may hold.
    pub fn with_memory(mut self, bytes: usize) -> Self {
        self.admission.limits = MemoryLimits::of(bytes);
        self
    }

    /// A client asks for an answer: a new one, or one that it has asked for before. `write_delay`: how
    /// long tokens are waiting, after they leave here, to be written by its connection's thread.
    pub fn handle_request(
        &mut self,
        now: Duration,
        client: ClientId,
        chat: Chat,
        write_delay: Duration,
    ) {
        let Chat { key, body, resume_after, waited, timeout, .. } = chat;
        if let Err(error) = self.admit(now, client, &chat, write_delay) {
            return self.updates.push((client, Update::Failed(error)));
        }
        self.clients.add(client, key, timeout.map(|timeout| now.saturating_add(timeout)));
        let slot = self.requests.find(key).unwrap_or_else(|| {
            let earlier = self.retry_cache.take(key, body);
            let (requests, mut context) = self.split(now);
            requests.insert(|slot| Request::new(&mut context, slot, chat, earlier))
        });
        self.update(now, slot, |request, context| {
            request.add_reader(context, client, resume_after, waited)
        });
        if self.requests.get(slot).is_some() {
            self.refusals_due.push_back((self.clock.awake(now) + REFUSE_AFTER, slot));
        }
        self.settle(now);
    }

    /// A client's request is not ready yet, as an engine is turning it into tokens. Until the client
    /// closes, it hears of a cancel as one whose answer is unread does, and of nothing else.
    pub fn handle_early(&mut self, now: Duration, client: ClientId, early: Early) {
        let Early { tenant, key, body, has_new_id } = early;
        self.clients.add(client, key, None);
        self.clients.finish(client);
        self.registry.claim(now, tenant, key, body, has_new_id);
        self.settle(now);
    }

    /// The client has read its answer, or has gone away. The work stops, but the ID is not cancelled.
    pub fn handle_close(&mut self, now: Duration, client: ClientId) {
        self.admission.release(client);
        let Some((key, has_finished)) = self.clients.remove(client) else { return };
        if !has_finished {
            self.detach(now, client, key);
            self.telemetry.counters.count("closed");
        }
        if self.clients.with(key).next().is_none() {
            self.registry.release(now, key);
        }
        self.settle(now);
    }

    /// A client asks to cancel a request, which may be running anywhere.
    pub fn handle_cancel(
        &mut self,
        now: Duration,
        client: ClientId,
        tenant: Tenant,
        key: RequestKey,
    ) {
        self.registry.cancel(now, CancelId(client.0), tenant, key);
        self.settle(now);
    }

    /// A client is forgotten when it is told that it failed. One that is told that it finished may
    /// yet fail, until it [closes](Gateway::handle_close).
    pub fn poll_updates(&mut self) -> impl Iterator<Item = (ClientId, Update)> {
        self.apply_updates();
        self.updates_applied = 0;
        self.updates.drain(..)
    }

    /// This does not wait for the poll, as a cancel that comes before it must see who has finished.
    fn apply_updates(&mut self) {
        let applied = std::mem::replace(&mut self.updates_applied, self.updates.len());
        for &(client, ref update) in &self.updates[applied..] {
            match update {
                Update::Start(_) | Update::Tokens(_) | Update::Moved(_) => {}
                Update::Finished(_) => {
                    self.clients.finish(client);
                    self.telemetry.counters.count("ok");
                }
                Update::Failed(error) => {
                    self.admission.release(client);
                    let removed = self.clients.remove(client);
                    if removed.is_none_or(|(_, has_finished)| !has_finished) {
                        self.telemetry.counters.count(error.code.as_str());
                    }
                    if let Some((key, _)) = removed
                        && self.clients.with(key).next().is_none()
                    {
                        self.registry.release(self.clock.seen_at, key);
                    }
                }
            }
        }
    }

    fn admit(
        &mut self,
        now: Duration,
        client: ClientId,
        chat: &Chat,
        write_delay: Duration,
    ) -> Result<(), Error> {
        let open = self.requests.find(chat.key).and_then(|slot| self.requests.get(slot));
        self.registry.check(chat.key, chat.body)?;
        if open.is_some_and(|request| request.body() != chat.body) {
            return Err(Error::OTHER_BODY);
        }
        if chat.resume_after.is_some_and(|id| !Cursor::start(chat.key, chat.body).recognises(id)) {
            return Err(Error::FOREIGN_EVENT);
        }
        if self.is_draining {
            return Err(Error::STOPPING);
        }
        let answered = self.find(chat.key, chat.body).map_or(0, |log| log.tokens.len());
        let bytes = bytes_held(chat.prompt.tokens().len(), answered);
        let replayed =
            answered.saturating_sub(chat.resume_after.map_or(0, |id| id.tokens as usize));
        let token_delay = self.inbox.delay(now) + write_delay;
        self.telemetry.counters.token_delay_seconds.observe(token_delay);
        self.admission.admit(client, chat.tenant, bytes, replayed, token_delay)
    }

    fn detach(&mut self, now: Duration, client: ClientId, key: RequestKey) {
        self.update_key(now, key, |request, _| request.remove_reader(client));
    }

    /// What this gateway has of that answer.
    fn find(&self, key: RequestKey, body: BodyDigest) -> Option<&Log> {
        let open = self.requests.find(key).and_then(|slot| self.requests.get(slot));
        let open = open.filter(|it| it.body() == body).map(Request::log);
        open.or_else(|| self.retry_cache.get(key, body).map(|it| &it.log))
    }
}

/// From other nodes.
impl Gateway {
    pub fn handle_members(&mut self, now: Duration, members: &[Member]) {
        self.router.handle_members(now, members);
        self.registry.handle_members(now, members);
        self.tend_links(now);
    }

    pub fn handle_link_up(&mut self, now: Duration, link: LinkId) {
        if link.is_to_gateway {
            self.registry.handle_link_up(now, link);
        } else {
            self.router.handle_link_up(now, link);
        }
        self.settle(now);
    }

    /// `was_refused`: the node's machine said that nothing listens there, so the process is dead.
    pub fn handle_link_down(&mut self, now: Duration, link: LinkId, was_refused: bool) {
        if link.is_to_gateway {
            self.registry.handle_link_down(now, link, was_refused);
        } else {
            self.lose_workers(now, vec![link], was_refused);
        }
        self.settle(now);
    }

    pub fn handle_reply(&mut self, now: Duration, link: LinkId, reply: Reply) {
        if link.is_to_gateway {
            if let Some(peer::Reply::Recalled { key, body, log }) =
                self.registry.handle_reply(now, link, reply)
            {
                self.update_key(now, key, |request, context| {
                    // The reply may be to an earlier request under the same ID.
                    if request.body() == body {
                        request.handle_recalled(context, link.node, &log);
                    }
                });
            }
        } else if self.router.handle_reply(now, link, &reply) {
            self.handle_worker_reply(now, link, reply);
            self.read_inbox(now);
        }
        self.settle(now);
    }

    /// Another gateway calls.
    pub fn handle_call(&mut self, now: Duration, caller: CallerId, call: Call) {
        if let Call::Peer(peer::Call::Recall { key, body }) = call {
            let tokens = self.find(key, body).map_or(0, |log| log.tokens.len());
            let found = self.admission.may_send_log(tokens).then(|| self.find(key, body)).flatten();
            let log = found.cloned().unwrap_or_default();
            let recalled = peer::Reply::Recalled { key, body, log };
            self.actions.push(Action::Reply(caller, Reply::Peer(recalled)));
        } else {
            self.registry.handle_call(now, caller, call);
        }
        self.settle(now);
    }

    pub fn handle_hang_up(&mut self, caller: CallerId) {
        self.registry.handle_hang_up(caller);
    }

    pub fn poll_actions(&mut self) -> impl Iterator<Item = Action> {
        let to_gateways = self.registry.poll_actions().map(Action::from);
        self.router.poll_actions().chain(to_gateways).chain(self.actions.drain(..))
    }

    fn handle_worker_reply(&mut self, now: Duration, link: LinkId, reply: Reply) {
        match reply {
            Reply::Step(step) => self.inbox.push(now, link, WorkerEvent::Step(step)),
            Reply::Failed { attempt, failure } => {
                self.inbox.push(now, link, WorkerEvent::Failed(attempt, failure))
            }
            Reply::Granted { attempt, destination } => {
                self.update(now, Slot::of(attempt), |it, context| {
                    it.handle_granted(context, link, attempt, destination)
                });
            }
            Reply::Accepted { attempt, cached_tokens } => {
                self.update(now, Slot::of(attempt), |it, context| {
                    it.handle_accepted(context, attempt, cached_tokens)
                });
            }
            Reply::Sent { attempt, late_by } => {
                self.update(now, Slot::of(attempt), |it, context| {
                    it.handle_sent(context, link, attempt, late_by)
                })
            }
            Reply::Staged { attempt, cached_tokens, handle } => {
                self.update(now, Slot::of(attempt), |it, context| {
                    it.handle_staged(context, link, attempt, cached_tokens, handle)
                });
            }
            Reply::Rejected { attempt, why } => {
                self.update(now, Slot::of(attempt), |it, context| {
                    it.handle_rejected(context, attempt, why)
                });
            }
            Reply::Progress { attempt } => {
                self.update(now, Slot::of(attempt), |it, context| {
                    it.handle_progress(context, attempt)
                });
            }
            Reply::Copied { attempt } => self.update(now, Slot::of(attempt), |it, context| {
                it.handle_copied(context, link, attempt)
            }),
            Reply::Adopted { attempt, log, goes_on } => {
                self.update(now, Slot::of(attempt), |it, context| {
                    it.handle_adopted(context, attempt, log, goes_on)
                });
            }
            Reply::Refused { attempt, refusal } => {
                self.update(now, Slot::of(attempt), |it, context| {
                    it.handle_refused(context, link, attempt, refusal)
                });
            }
            Reply::Gateways(members) => {
                self.registry.handle_introductions(now, members);
                self.count_introductions(now);
            }
            Reply::GatewayGone => self.registry.handle_gateway_gone(),
            Reply::Welcome(_) | Reply::Load(_) | Reply::Draining | Reply::Peer(_) => {}
        }
    }

    fn read_inbox(&mut self, now: Duration) {
        while let Some((link, event)) = self.inbox.pop() {
            match event {
                WorkerEvent::Step(step) => self.take_step(now, link, &step),
                WorkerEvent::Failed(attempt, failure) => {
                    self.update(now, Slot::of(attempt), |it, context| {
                        it.handle_failed(context, link, attempt, failure)
                    });
                }
            }
        }
    }

    fn take_step(&mut self, now: Duration, link: LinkId, step: &Step) {
        self.telemetry.counters.tokens += step.tokens.len() as u64;
        let (requests, mut context) = self.split(now);
        // Each loop's cache misses overlap, and the second follows pointers that the first has loaded.
        let running = step.runs.iter().filter_map(|run| requests.get(Slot::of(run.attempt)));
        running.clone().for_each(prefetch);
        running.for_each(|request| prefetch_line(request.log().tokens.as_ptr_range().end));
        let (mut rest, mut changed) = (step.tokens.as_slice(), Vec::new());
        for run in &step.runs {
            let Some(tokens) = rest.split_off(..run.count as usize) else { break };
            let slot = Slot::of(run.attempt);
            let Some(request) = requests.get_mut(slot) else { continue };
            if !request.handle_next_tokens(&mut context, link, run, tokens) {
                request.handle_tokens(&mut context, link, run, tokens);
                changed.push(slot);
            }
        }
        // A step names the streams that are on its worker.
        if let Some(mut evacuation) = context.router.evacuation(now, link) {
            let running = step.runs.iter().filter_map(|run| requests.get(Slot::of(run.attempt)));
            let being_copied = running.map(Request::tokens_being_copied).sum();
            evacuation.tokens = evacuation.tokens.saturating_sub(being_copied);
            for run in &step.runs {
                let slot = Slot::of(run.attempt);
                let Some(request) = requests.get_mut(slot).filter(|_| evacuation.tokens > 0) else {
                    continue;
                };
                request.advance(&mut context);
                if let Some(tokens) =
                    request.begin_move(&mut context, run.attempt, evacuation.priority)
                {
                    evacuation.tokens = evacuation.tokens.saturating_sub(tokens);
                    changed.push(slot);
                }
            }
        }
        changed.into_iter().for_each(|slot| self.update(now, slot, |_, _| {}));
    }

    /// A partition takes hundreds of links at once. They cost one look at each request, and no
    /// request is moved from one of them to another.
    fn lose_workers(&mut self, now: Duration, links: Vec<LinkId>, was_refused: bool) {
        let had_work = |&link: &LinkId| self.router.handle_link_down(now, link, was_refused);
        let lost: BTreeSet<NodeId> =
            links.into_iter().filter(had_work).map(|link| link.node).collect();
        if !lost.is_empty() {
            for slot in self.requests.select(|request| request.depends_on(&lost)) {
                self.update(now, slot, |request, context| {
                    request.handle_links_lost(context, &lost)
                });
            }
        }
    }

    fn tend_links(&mut self, now: Duration) {
        let silent = self.router.tick(now);
        self.telemetry.counters.role_changes = self.router.role_changes();
        self.lose_workers(now, silent, false);
        self.count_introductions(now);
        self.registry.tick(now);
        self.settle(now);
    }

    fn count_introductions(&mut self, now: Duration) {
        if !self.registry.has_introductions() && self.router.has_all_introductions() {
            self.registry.handle_all_introduced(now);
        }
    }
}

/// The time, and the gateway's own life.
impl Gateway {
    pub fn tick(&mut self, now: Duration) {
        if now >= self.review_at() {
            self.review(now);
        }
        for _ in 0..REVIEWS_PER_TURN {
            let Some(slot) = self.unreviewed.pop_front() else { break };
            self.update(now, slot, Request::review);
        }
        self.inbox.begin_turn();
        self.read_inbox(now);
        self.settle(now);
    }

    /// In the past while tokens or reviews are waiting: at once, but after whatever else is ready.
    pub fn wake_at(&self) -> Duration {
        let review_at = self.review_at();
        let turn_at = if self.unreviewed.is_empty() { review_at } else { self.clock.seen_at };
        self.inbox.waiting_since().unwrap_or(Duration::MAX).min(turn_at).min(review_at)
    }

    /// Takes no more requests, and lets the open ones finish.
    pub fn drain(&mut self) {
        self.is_draining = true;
        self.registry.drain();
        self.settle(self.clock.seen_at);
    }

    /// Ends every open request with an error that tells its client to resume elsewhere.
    pub fn stop(&mut self, now: Duration) {
        for slot in self.requests.select(|_| true) {
            self.update(now, slot, |request, context| request.fail(context, &Error::STOPPING));
        }
    }

    pub fn id(&self) -> NodeId {
        self.registry.me()
    }

    pub fn is_ready(&self) -> bool {
        self.readiness().is_ok()
    }

    pub(crate) fn readiness(&self) -> Result<(), String> {
        if self.is_draining {
            Err("it is draining".into())
        } else if !self.router.is_ready() {
            let workers = self.router.describe_workers();
            Err(format!("it needs a worker for each stage, with the same pages: {workers}"))
        } else if !self.registry.is_ready() {
            Err("it has not heard from the other gateways".into())
        } else {
            Ok(())
        }
    }

    pub fn open_requests(&self) -> usize {
        self.requests.len()
    }

    pub fn counters(&self) -> &Counters {
        &self.telemetry.counters
    }

    #[rustfmt::skip]
    pub(crate) fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        let stuck = self.requests.unsettled().filter(|(_, request)| request.is_stuck()).count();
        let ailing = Ailment::ALL.map(|ailment| (ailment.as_str(), self.router.count_with(now, ailment)));
        metrics.gauge("requests_open", "Requests that have a client", self.requests.len());
        metrics.vllm().gauge("num_requests_waiting", "New requests that are waiting for room", self.admission.waiting());
        metrics.vllm().gauge("num_requests_running", "The other open requests", self.requests.len().saturating_sub(self.admission.waiting()));
        metrics.vllm().gauge("kv_cache_usage_perc", "The share of its decoding workers' pools that is in use or set aside, from 0 to 1", self.router.pool_usage());
        metrics.gauge("requests_stuck", "Requests with two faults or more since their last token", stuck);
        metrics.gauge("transfers_stalled", "Whether transfers are failing, so that requests are refused for it", u8::from(self.router.are_transfers_stalled()));
        metrics.gauge("request_bytes", "Memory charged to clients for prompts and answers", self.admission.bytes());
        metrics.gauge("request_ids_known", "IDs remembered for retries", self.registry.ids());
        metrics.gauges("workers", "stage", "Workers of this gateway's, by what they are doing", [("prefill", Role::Prefill), ("decode", Role::Decode)].map(|(name, stage)| (name, self.router.count_doing(stage))));
        metrics.gauge("workers_wanted", "How many more workers the fleet needs, or could spare if negative", self.router.workers_wanted());
        metrics.gauges("workers_short", "of", "Workers that have run short, by what they are short of", self.router.shortages());
        metrics.gauges("workers_unhealthy", "reason", "Workers that this gateway is avoiding", ailing);
        self.telemetry.counters.metrics(metrics);
    }

    pub(crate) fn status(&self, now: Duration) -> Value {
        let gateway = |(name, state)| json!({"name": name, "role": Role::Gateway, "state": state});
        let peers =
            Value::from_iter(self.registry.status().map(gateway).chain(self.router.status(now)));
        json!({"requests_open": self.requests.len(), "peers": peers})
    }

    fn review_at(&self) -> Duration {
        self.registry.wake_at().unwrap_or(Duration::MAX).min(self.clock.ticked_at + TICK)
    }

    /// Looks at every deadline, and begins a round of the waits unless one is under way.
    fn review(&mut self, now: Duration) {
        self.admission.tick();
        self.clock.ticked_at = now;
        while let Some((deadline, client, key)) = self.clients.pop_overdue(now) {
            self.telemetry.counters.cancel_seconds.observe(now - deadline);
            self.detach(now, client, key);
            self.updates.push((client, Update::Failed(Error::TIMEOUT)));
        }
        self.tend_links(now);
        self.retry_cache.tick(now);
        if self.unreviewed.is_empty() {
            let (requests, context) = self.split(now);
            let swept = requests.sweep(WATCHDOG_TICKS);
            let silent =
                swept.filter(|&slot| requests.get(slot).is_some_and(|it| it.is_silent(&context)));
            self.unreviewed = requests.unsettled().map(|(slot, _)| slot).chain(silent).collect();
        }
        let awake = self.clock.awake(now);
        while let Some((_, slot)) = self.refusals_due.pop_front_if(|(at, _)| *at < awake) {
            if self.requests.get(slot).is_some_and(|request| !request.is_settled()) {
                self.unreviewed.push_front(slot);
            }
        }
    }

    /// Every change to a request but its next token goes through here.
    fn update(
        &mut self,
        now: Duration,
        slot: Slot,
        change: impl FnOnce(&mut Request, &mut Context),
    ) {
        let (requests, mut context) = self.split(now);
        let Some(request) = requests.get_mut(slot) else { return };
        change(request, &mut context);
        request.advance(&mut context);
        let Some(ended) = requests.file(slot) else { return };
        let key = ended.key();
        if let Some(remains) = ended.close(&mut context) {
            self.retry_cache.insert(now, key, remains);
        }
    }

    fn update_key(
        &mut self,
        now: Duration,
        key: RequestKey,
        change: impl FnOnce(&mut Request, &mut Context),
    ) {
        if let Some(slot) = self.requests.find(key) {
            self.update(now, slot, change);
        }
    }

    /// Acts on what the registry has decided.
    fn settle(&mut self, now: Duration) {
        loop {
            self.apply_updates();
            let Some(event) = self.registry.poll_event() else { break };
            match event {
                registry::Event::Reply(caller, reply) => {
                    self.actions.push(Action::Reply(caller, reply))
                }
                registry::Event::Granted { key, holders } => {
                    self.update_key(now, key, |request, context| {
                        request.handle_claimed(context, &holders)
                    });
                }
                registry::Event::Revoked { key, error } => {
                    let error = Error::from(error);
                    if error.code == Code::Cancelled {
                        let unread = self.clients.finished_with(key);
                        self.updates
                            .extend(unread.map(|it| (it, Update::Failed(Error::CANCELLED))));
                    }
                    self.update_key(now, key, |request, context| request.fail(context, &error));
                }
                registry::Event::CancelDone { id, result, took } => {
                    let (client, result) = (ClientId(id.0), result.map_err(Error::from));
                    let counters = &mut self.telemetry.counters;
                    let is_unconfirmed =
                        result.as_ref().is_err_and(|it| it.code == Code::Unavailable);
                    counters.cancels_unconfirmed += u64::from(is_unconfirmed);
                    counters.cancel_seconds.observe(took);
                    self.actions.push(Action::CancelDone(client, result));
                }
            }
        }
    }

    fn split(&mut self, now: Duration) -> (&mut Requests, Context<'_>) {
        let context = Context {
            now,
            awake: self.clock.awake(now),
            inbox_delay: self.inbox.delay(now),
            objective: self.objective,
            admission: &mut self.admission,
            router: &mut self.router,
            registry: &mut self.registry,
            cipher: &self.cipher,
            telemetry: &mut self.telemetry,
            updates: &mut self.updates,
            serials: &mut self.serials,
        };
        (&mut self.requests, context)
    }
}

//! A sidecar's inputs and outputs. It routes each order, call and event to the part that it concerns.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_pool::{Incarnation, Live, Pool};
use baton_protocol::{Call, CallerId, Failure, Promise, Reply, WorkerInfo};
use baton_runtime::Metrics;
use baton_transfer::devices::Event;
use baton_transfer::{
    self as transfer, Cache, HostTier, Incoming, Outbox, Outgoing, Owner, Purpose, SEAL_BYTES,
    SLOTS, Sabotage,
};
use baton_transport::Memory;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::action::Action;
use crate::asks::{Ask, Asks};
use crate::cache_copy::CacheCopy;
use crate::engine::{Answer, Holder, Id, Order};
use crate::fetches::{ENGINE, Extent, Fetches, Outcome};
use crate::listings::Listings;
use crate::prefixes::{LOADER, Prefixes, Rest, Wanted};
use crate::source::Source;

/// The size of a page that holds one of the engine's blocks, together with its seal.
pub const fn sealed_bytes(block_bytes: usize) -> usize {
    block_bytes.next_multiple_of(SLOTS * size_of::<u64>()) + SEAL_BYTES
}

#[derive(Clone, Debug)]
pub struct Settings {
    /// Everything but the prompt that decides a page's bytes, as `key=value` with spaces between.
    /// Pages go only between sidecars that agree on it.
    pub layout: Arc<str>,
    /// Where senders reach this sidecar's NIC.
    pub nic_address: Arc<str>,
    pub sabotage: Sabotage,
}

/// How busy a sidecar's link is with the pages that it sends.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkLoad {
    pub page_time: Duration,
    pub utilisation: f32,
    /// Of the promises that have been asked for, and have not all left.
    pub pages_left: BTreeMap<Promise, usize>,
    /// The pages that each load from host memory has left, and how long one takes.
    pub loads: Vec<usize>,
    pub page_load_time: Duration,
    /// For each NIC to which the way is far slower than this link: a page's time, and the pages that wait.
    pub slow_paths: BTreeMap<Arc<str>, (Duration, usize)>,
}

/// Feed it events and the time, and then carry out each [`Sidecar::poll_action`].
pub struct Sidecar<M> {
    layout: Arc<str>,
    page_bytes: usize,
    nic_address: Arc<str>,
    /// An engine that works [in place](Sidecar::in_place) has its KV memory here.
    pub cache: Cache<M>,
    pub host: HostTier,
    /// How many of such an engine's jobs have filled their pages.
    pub fills_done: u64,
    incoming: Incoming,
    outgoing: Outgoing,
    source: Source,
    asks: Asks,
    fetches: Fetches,
    prefixes: Prefixes,
    listings: Listings,
    cache_copy: CacheCopy,
    outbox: Outbox,
    /// How often the connector has said that a slow copy got further.
    copy_reports: u64,
}

impl<M: Memory> Sidecar<M> {
    /// `memory` must be fresh: no NIC of an earlier incarnation may have mapped it. The incarnation
    /// and every key come from `seed`.
    pub fn new(settings: Settings, memory: M, seed: [u8; 32]) -> Self {
        let Settings { layout, nic_address, sabotage } = settings;
        let mut keys = StdRng::from_seed(seed);
        let pool = Pool::new(Incarnation(keys.random()), memory.pages() as u32);
        Self {
            page_bytes: memory.page_bytes(),
            cache: Cache::new(pool, memory, sabotage),
            host: HostTier::default(),
            fills_done: 0,
            incoming: Incoming::new(nic_address.clone(), keys, sabotage),
            outgoing: Outgoing::new(sabotage),
            source: Source::new(sabotage),
            asks: Asks::default(),
            fetches: Fetches::new(layout.clone()),
            prefixes: Prefixes::default(),
            listings: Listings::default(),
            cache_copy: CacheCopy::default(),
            outbox: Outbox::default(),
            copy_reports: 0,
            layout,
            nic_address,
        }
    }

    /// For an engine in this process, which computes in the pool itself, and checks each page as it reads
    /// it. The idle cache may add `cache_pages` to the memory that requests use.
    pub fn in_place(mut self, cache_pages: usize) -> Self {
        let pool = Pool::new(self.pool().incarnation(), self.pool().size() as u32);
        self.cache.pool = pool.with_cache_budget(cache_pages);
        self.cache.pool.follow_cache();
        self.source = Source::new(Sabotage::default());
        (self.fetches.trusts_sources, self.prefixes.engine_checks) = (true, true);
        // No stream may begin before its own prompt has had its pass.
        self.asks.holds_last_page = true;
        self
    }

    /// Brings a sequence's pages into the pool. The answer is as for [`Order::Search`] or [`Order::Complete`].
    /// Returns how many it has found in the pool.
    pub fn gather(&mut self, now: Duration, id: Id, wanted: Wanted) -> usize {
        let Self { prefixes, cache, host, outbox, .. } = self;
        let found = prefixes.begin(now, id, wanted, (cache, host), outbox);
        self.settle(now);
        found
    }

    /// Ends a [`Sidecar::gather`], and hands over its pins. They are its pages only if it was answered so.
    pub fn take(&mut self, now: Duration, id: Id) -> Live {
        let mut pins = self.prefixes.release(id, &mut self.cache.pool, &mut self.host);
        pins.append(self.fetches.release(id));
        self.settle(now);
        pins
    }

    pub fn order(&mut self, now: Duration, order: Order) {
        match order {
            Order::Stage { id, names, is_optional } => {
                let pages = self.source.stage(id, &names, is_optional, &mut self.cache);
                self.fetches.actions.push_back(Action::Answer(Answer::Pages { id, pages }));
            }
            Order::Filled { id } => self.source.filled(id, &mut self.cache, &mut self.outbox),
            Order::Part { id, part, pages } => {
                self.source.split(id, part, &pages, &mut self.cache.pool);
                self.source.filled(part, &mut self.cache, &mut self.outbox);
            }
            Order::Promise { promise, due_in_ms } => {
                let due_at =
                    due_in_ms.map_or(Duration::MAX, |it| now + Duration::from_millis(it.into()));
                self.asks.promise(promise, due_at, &mut self.outgoing, &mut self.outbox);
            }
            Order::End { promise } => self.asks.end_promise(promise),
            Order::Fetch { id, names, source, promise } => {
                self.fetches.begin(now, id, &source, (names, 0), Extent::All(promise))
            }
            Order::Search { id, names, holder } => {
                let rest = holder.map_or(Rest::Computed, |Holder { address, wait_ms }| {
                    Rest::Hinted(address.into(), Duration::from_millis(wait_ms.into()))
                });
                self.gather(now, id, Wanted::whole(names, rest));
            }
            Order::Complete { id, names, source, promise } => {
                let rest = Rest::Staged(source.into(), promise);
                self.gather(now, id, Wanted::whole(names, rest));
            }
            Order::Probe { id, names } => {
                let pages = names.iter().map(|&it| Some(self.cache.find(it)?.id)).collect();
                self.fetches.actions.push_back(Action::Answer(Answer::Pages { id, pages }));
            }
            Order::Copying => {
                self.copy_reports += 1;
                self.asks.wait_for_copy(now, &self.source, &mut self.outbox);
            }
            Order::Spare { names } => {
                let pages = Vec::from_iter(names.iter().filter_map(|&it| self.cache.find(it)));
                self.cache.set_spare(&pages, true);
            }
            Order::Empty => self.cache.discard_all(),
            Order::Release { id } => {
                let pins = self.fetches.release(id);
                // The engine has a cache of its own, so only a sidecar that is also a source has
                // a use for them. Freed pages are reused first, and the rest is never touched.
                if self.source.pages_staged == 0 {
                    pins.pages().iter().for_each(|&page| self.cache.pool.discard(page));
                }
                self.cache.pool.release(pins);
                let found = self.prefixes.release(id, &mut self.cache.pool, &mut self.host);
                self.cache.pool.release(found);
                self.source.unstage(id, &mut self.cache);
            }
        }
        self.settle(now);
    }

    /// From a sidecar that has dialled this one.
    pub fn call(&mut self, now: Duration, caller: CallerId, call: Call) {
        match call {
            Call::Hello(_) | Call::HelloFromSidecar => {
                self.outbox.reply(caller, Reply::Welcome(self.info()))
            }
            Call::SendPages { attempt, blocks: names, destination, promise } => {
                if destination.nic == self.nic_address {
                    self.fetches.asked_itself(attempt);
                }
                let owner = Owner { caller, attempt };
                let ask =
                    Ask { owner, names, destination, promise, advanced_at: now, loader: None };
                self.asks.add(ask, &mut self.outgoing, &mut self.outbox);
            }
            Call::CountPages { attempt, blocks: names } => {
                let pages = self.source.count(&names, &self.cache, &self.host);
                self.outbox.reply(caller, Reply::Counted { attempt, pages });
            }
            Call::ListPages { attempt, pages, is_first } => {
                let tiers = (&mut self.cache, &mut self.host);
                let (blocks, newer) = self.listings.next(caller, (pages as usize, is_first), tiers);
                let newer = Some(newer as u32);
                self.outbox.reply(caller, Reply::Listed { attempt, blocks, newer });
            }
            Call::TakeCache(offer) => {
                let order = (caller, offer.addresses, offer.time_max);
                let tiers = (&mut self.cache.pool, &mut self.host);
                self.cache_copy.begin(now, order, tiers, &mut self.outbox);
            }
            Call::Abort(attempt) => self.cancel(|owner| owner == Owner { caller, attempt }),
            Call::Discard(names) => names.into_iter().for_each(|name| self.cache.discard(name)),
            _ => {}
        }
        self.settle(now);
    }

    pub fn hang_up(&mut self, caller: CallerId) {
        self.cancel(|owner| owner.caller == caller);
        self.listings.hang_up(caller, &mut self.cache.pool, &mut self.host);
    }

    /// From a sidecar that this one has dialled.
    pub fn reply(&mut self, now: Duration, from: &str, mut reply: Reply) {
        if let Reply::Listed { attempt, blocks, newer } = &mut reply
            && let Some(id) = self.fetches.asked_as(*attempt)
        {
            let batch = (id, blocks, newer.unwrap_or(0) as usize);
            self.cache_copy.listed(batch, (&mut self.cache, &mut self.host));
        }
        self.fetches.reply(now, from, reply, &mut self.incoming);
        self.settle(now);
    }

    pub fn link_lost(&mut self, now: Duration, peer: &str, error: &str) {
        self.fetches.link_lost(now, peer, error);
        self.settle(now);
    }

    pub fn handle(&mut self, now: Duration, event: Event) {
        let Self { cache, incoming, outgoing, outbox, .. } = self;
        match event {
            Event::Job(done) => match cache.job_done(done) {
                (Purpose::Stage(id), _) => self.source.sealed(Id(id), cache),
                (Purpose::Arrival(key), verdict) => {
                    incoming.checked(now, key, verdict, cache, outbox)
                }
                (Purpose::Reuse(id), verdict) => {
                    self.prefixes.checked(Id(id), verdict.is_ok(), cache)
                }
                (Purpose::Pass, _) => self.fills_done += 1,
                (Purpose::Move(direction), verdict) => self.host.copied(direction, verdict),
            },
            Event::Send(event) => {
                self.asks.follow(now, &event, outgoing, outbox);
                outgoing.handle_event(now, event, &mut cache.pool, outbox);
            }
            Event::Nic(event) => {
                if let Some((owner, it)) = incoming.handle_event(now, event, cache, outbox) {
                    self.fetches.bound(owner.attempt, it);
                }
            }
            Event::NicReplaced => incoming.nic_replaced(now, cache, outbox),
        }
        self.settle(now);
    }

    pub fn tick(&mut self, now: Duration) {
        self.incoming.tick(now, &mut self.cache.pool, &mut self.outbox);
        self.settle(now);
    }

    pub fn wake_at(&self) -> Option<Duration> {
        let times = [
            self.incoming.wake_at(),
            self.fetches.wake_at(),
            self.prefixes.wake_at(),
            self.asks.wake_at(),
            self.host.wake_at(),
        ];
        times.into_iter().flatten().min()
    }

    /// For its own tickets the sidecar is its own gateway, so those replies go no further.
    pub fn poll_action(&mut self) -> Option<Action> {
        while let Some(action) = self.outbox.actions.pop_front() {
            match action {
                transfer::Action::Reply(ENGINE, Reply::Progress { attempt }) => {
                    self.fetches.progressed(attempt);
                }
                transfer::Action::Reply(LOADER, Reply::Progress { attempt }) => {
                    self.fetches.slow_reports += 1;
                    return Some(Action::Progress(Id(attempt.0)));
                }
                transfer::Action::Reply(ENGINE | LOADER, _) => {}
                action => return Some(Action::Transfer(action)),
            }
        }
        self.fetches.actions.pop_front()
    }

    pub fn pool(&self) -> &Pool {
        &self.cache.pool
    }

    /// Call this when the engine has released pages, for which a fetch may be waiting.
    pub fn open_waiting_fetches(&mut self, now: Duration) {
        if self.fetches.pages_awaited() > 0 {
            self.settle(now);
        }
    }

    /// The pool's available pages, less those of fetches that wait for their tickets. They may want more.
    pub fn pages_unclaimed(&self) -> isize {
        self.pool().available() as isize - self.fetches.pages_awaited() as isize
    }

    pub fn incoming(&self) -> &Incoming {
        &self.incoming
    }

    pub fn outgoing(&self) -> &Outgoing {
        &self.outgoing
    }

    pub fn counters(&self) -> &transfer::Counters {
        &self.outbox.counters
    }

    /// How often a slow fetch or load has got further.
    pub fn slow_reports(&self) -> u64 {
        self.fetches.slow_reports
    }

    /// Whether another sidecar is still owed pages.
    pub fn is_sending(&self) -> bool {
        !(self.asks.is_empty() && self.outgoing.is_empty())
    }

    pub fn link(&self, now: Duration) -> LinkLoad {
        let link = self.outgoing.link();
        LinkLoad {
            page_time: link.page_time(now),
            utilisation: link.utilisation(now),
            pages_left: self.asks.pages_left(),
            slow_paths: self.outgoing.slow_paths(now).collect(),
            loads: self.host.loads().collect(),
            page_load_time: self.host.page_time(),
        }
    }

    pub fn is_ready(&self) -> bool {
        !self.incoming.is_nic_being_replaced()
    }

    #[rustfmt::skip]
    pub fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        self.cache.metrics(metrics);
        self.incoming.metrics(now, metrics);
        self.outgoing.metrics(metrics);
        self.prefixes.metrics(metrics);
        self.outbox.counters.metrics(metrics);
        metrics.counter("pages_staged", "Pages copied out of the engine and sealed", self.source.pages_staged);
        metrics.counter("pages_taken_over", "Pages copied from the caches of draining workers", self.cache_copy.pages_copied);
        metrics.counter("pages_sent_early", "Pages that began to leave before their prompt was computed", self.asks.pages_sent_early);
        metrics.counters("fetches", "outcome", "Prompts, or pieces of long ones, asked of another sidecar", Outcome::NAMES.into_iter().zip(self.fetches.outcomes));
    }

    pub(crate) fn status(&self, now: Duration) -> Value {
        let has_sent = self.outgoing.sent_to().any(|nic| *nic != self.nic_address);
        json!({
            "layout": self.layout,
            "page_bytes": self.page_bytes,
            "nic": self.nic_address,
            "has_moved_pages": self.fetches.has_fetched || has_sent,
            "has_moved_own_pages": self.fetches.has_fetched_own,
            "progress": {"copies": self.copy_reports, "fetches": self.fetches.slow_reports},
            "link": self.link(now),
            "pages": Value::from_iter(self.cache.pages_by_state()),
            "tickets": self.incoming.status(now, self.pool()),
        })
    }

    /// Other sidecars read only the layout.
    fn info(&self) -> WorkerInfo {
        WorkerInfo {
            model: "".into(),
            layout: self.layout.clone(),
            pool_tokens: 0,
            page_bytes: None,
            host_tokens: None,
            location: None,
            served: None,
            weights: None,
            itl_objective: Default::default(),
            capabilities: Default::default(),
        }
    }

    fn cancel(&mut self, is_cancelled: impl Fn(Owner) -> bool) {
        self.asks.cancel(is_cancelled, &mut self.outgoing, &mut self.outbox);
    }

    fn settle(&mut self, now: Duration) {
        let Self { cache, host, incoming, outgoing, outbox, .. } = self;
        let mut loaded_for_asks = Live::default();
        host.advance(now, cache, outbox);
        while let Some(arrived) = incoming.poll_arrived().or_else(|| host.poll_loaded()) {
            match arrived.owner.caller {
                ENGINE => {
                    let is_broken = matches!(arrived.pages, Err(Failure::TransferBroken));
                    outbox.counters.transfers_broken += u64::from(is_broken);
                    self.fetches.arrived(now, arrived, &mut cache.pool);
                }
                LOADER => self.prefixes.loaded(arrived),
                _ => loaded_for_asks.append(arrived.pages.unwrap_or_default()),
            }
        }
        self.asks.serve(now, &self.source, (cache, host), outgoing, outbox);
        cache.pool.release(loaded_for_asks);
        host.advance(now, cache, outbox);
        self.prefixes.advance(now, &mut self.fetches);
        self.fetches.advance(now, incoming, &mut cache.pool, outbox);
        while let Some(answer) = self.prefixes.poll_answer(&mut self.fetches) {
            let answer = self.cache_copy.take(answer, &mut self.fetches);
            self.fetches.actions.extend(answer.map(Action::Answer));
        }
        if self.cache_copy.advance(now, (cache, host), &mut self.fetches, outbox) {
            self.fetches.advance(now, incoming, &mut cache.pool, outbox);
        }
        outbox.counters.count_free_pages(now, cache.pool.counts().free);
    }
}

//! Other sidecars' asks for pages by name. Each page leaves as soon as it and those before it are sealed.
//!
//! ```text
//! waiting ── its next pages are here ──▶ sending ── the last has left ──▶ sent
//!    └───── its next page is neither here, being staged or loaded, nor promised ─────▶ gone
//! ```
//!
//! One caller's asks under one promise are the *pieces* of a prompt, and leave in their order.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{AttemptId, BlockHash, Destination, Promise, Refusal, Reply};
use baton_transfer::{Cache, HostTier, Outbox, Outgoing, Owner};
use baton_transport::Memory;
use baton_transport::send::{Event, TransferId};

use crate::promises::Promises;
use crate::source::Source;

const ASKS_MAX: usize = 4096;

/// How long an ask waits for each next page, whatever has been promised. It pins those that it has sent.
const WAIT_MAX: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Asks {
    /// Those that lack pages, oldest first.
    waiting: Vec<Ask>,
    /// Those that have a transfer, until that ends.
    sending: BTreeMap<Owner, Sending>,
    promises: Promises,
    /// An ask's last page waits for the end of its promise, even if an earlier request has left it here.
    pub(crate) holds_last_page: bool,
    /// Pages that were given to the sender before their promise had ended.
    pub(crate) pages_sent_early: u64,
}

pub(crate) struct Ask {
    pub(crate) owner: Owner,
    /// Those that have yet to be given to the sender.
    pub(crate) names: Vec<BlockHash>,
    pub(crate) destination: Destination,
    pub(crate) promise: Option<Promise>,
    pub(crate) advanced_at: Duration,
    /// Whose load from host memory brings its next pages.
    pub(crate) loader: Option<Owner>,
}

struct Sending {
    transfer: TransferId,
    promise: Option<Promise>,
    /// Those of its ticket that have not left, staged or not.
    pages_left: usize,
    /// How many pieces were before it. Its deadline is so many nanoseconds later than theirs.
    place: u64,
    told_at: Duration,
}

impl Sending {
    fn schedule(&self, due_at: Duration, outgoing: &mut Outgoing, outbox: &mut Outbox) {
        let due_at = due_at.saturating_add(Duration::from_nanos(self.place));
        outgoing.schedule(self.transfer, due_at, outbox);
    }
}

impl Asks {
    pub(crate) fn add(&mut self, ask: Ask, outgoing: &mut Outgoing, outbox: &mut Outbox) {
        let is_repeated = self.waiting.iter().any(|it| it.owner == ask.owner);
        if ask.names.is_empty() || ask.names.len() != ask.destination.ticket.pages.len() {
            refuse(ask.owner, Refusal::Gone, outbox);
            outgoing.decline(ask.destination, outbox);
        } else if self.waiting.len() >= ASKS_MAX {
            refuse(ask.owner, Refusal::Busy, outbox);
            outgoing.decline(ask.destination, outbox);
        } else if !is_repeated && !self.sending.contains_key(&ask.owner) {
            self.waiting.push(ask);
        }
    }

    /// Its pages leave earliest deadline first.
    pub(crate) fn promise(
        &mut self,
        promise: Promise,
        due_at: Duration,
        outgoing: &mut Outgoing,
        outbox: &mut Outbox,
    ) {
        self.promises.schedule(promise, due_at);
        for sending in self.sending.values().filter(|it| it.promise == Some(promise)) {
            sending.schedule(due_at, outgoing, outbox);
        }
    }

    pub(crate) fn end_promise(&mut self, promise: Promise) {
        self.promises.end(promise);
    }

    pub(crate) fn cancel(
        &mut self,
        is_cancelled: impl Fn(Owner) -> bool,
        outgoing: &mut Outgoing,
        outbox: &mut Outbox,
    ) {
        for ask in self.waiting.extract_if(.., |ask| is_cancelled(ask.owner)) {
            if !self.sending.contains_key(&ask.owner) {
                outgoing.decline(ask.destination, outbox);
            }
        }
        self.sending.retain(|&owner, _| !is_cancelled(owner));
        outgoing.cancel(is_cancelled, outbox);
    }

    /// Call it before `outgoing` has the event. Later pieces are told that their turn is nearer.
    pub(crate) fn follow(
        &mut self,
        now: Duration,
        event: &Event,
        outgoing: &Outgoing,
        outbox: &mut Outbox,
    ) {
        let Some((owner, _, pages_left)) = outgoing.pages_left_after(event) else { return };
        let promise = self.sending.get(&owner).and_then(|it| it.promise);
        for later in Vec::from_iter(pieces(&self.sending, owner, promise).filter(|&it| it > owner))
        {
            self.renew(now, later, outbox);
        }
        if let Event::Ended { .. } = event {
            self.sending.remove(&owner);
            self.waiting.retain(|ask| ask.owner != owner);
        } else if let Some(sending) = self.sending.get_mut(&owner) {
            sending.pages_left = pages_left;
        }
    }

    /// A slow copy has got further, so those who wait for pages that are being staged go on waiting.
    pub(crate) fn wait_for_copy(&mut self, now: Duration, source: &Source, outbox: &mut Outbox) {
        let behind = self.waiting.iter().filter(|it| source.is_staging(&it.names[0]));
        for (owner, promise) in Vec::from_iter(behind.map(|it| (it.owner, it.promise))) {
            if promise.is_some_and(|it| !self.promises.is_pending(it)) {
                accept(owner, outbox);
            }
            self.renew(now, owner, outbox);
        }
    }

    /// Sends what is here, and refuses the asks whose next page will not come.
    pub(crate) fn serve(
        &mut self,
        now: Duration,
        source: &Source,
        (cache, host): (&mut Cache<impl Memory>, &mut HostTier),
        outgoing: &mut Outgoing,
        outbox: &mut Outbox,
    ) {
        let mut refused = Vec::new();
        for ask in &mut self.waiting {
            let is_pending = ask.promise.is_some_and(|it| self.promises.is_pending(it));
            let ready = ask.names.len() - usize::from(is_pending && self.holds_last_page);
            let pins = source.pin(&ask.names[..ready], cache);
            let count = pins.pages().len();
            ask.advanced_at = if count > 0 { now } else { ask.advanced_at };
            let mut is_loading = || {
                let loader = ask.loader.filter(|&it| host.pages_found_for(it) > 0);
                ask.loader =
                    loader.or_else(|| load(now, ask.owner, &ask.names[count..], cache, host));
                ask.loader.is_some()
            };
            let will_come = |name| {
                now < ask.advanced_at + WAIT_MAX
                    && (is_pending || source.is_staging(name) || is_loading())
            };
            let is_gone = !ask.names.get(count).is_none_or(will_come);
            if is_gone || (outgoing.is_full() && !self.sending.contains_key(&ask.owner)) {
                cache.pool.release(pins);
                refused.push((ask.owner, if is_gone { Refusal::Gone } else { Refusal::Busy }));
                continue;
            }
            // Its connections are made while its first pages are computed.
            if !self.sending.contains_key(&ask.owner) {
                let sending = Sending {
                    transfer: outgoing.open(now, ask.owner, ask.destination.clone(), outbox),
                    promise: ask.promise,
                    pages_left: ask.names.len(),
                    place: pieces(&self.sending, ask.owner, ask.promise).count() as u64,
                    told_at: now,
                };
                if let Some(due_at) = ask.promise.and_then(|it| self.promises.due_at(it)) {
                    sending.schedule(due_at, outgoing, outbox);
                }
                self.sending.insert(ask.owner, sending);
            }
            if count > 0 {
                ask.names.drain(..count);
                self.pages_sent_early += if is_pending { count as u64 } else { 0 };
                outgoing.send(
                    now,
                    self.sending[&ask.owner].transfer,
                    pins,
                    &mut cache.pool,
                    outbox,
                );
            }
            if ask.names.is_empty() && ask.promise.is_some() {
                accept(ask.owner, outbox);
            }
        }
        self.waiting.retain(|ask| !ask.names.is_empty());
        for (owner, refusal) in refused {
            self.cancel(|other| other == owner, outgoing, outbox);
            refuse(owner, refusal, outbox);
        }
    }

    /// For each promise that is being sent, the most pages that any caller still needs.
    pub(crate) fn pages_left(&self) -> BTreeMap<Promise, usize> {
        let (mut pages, mut by_caller) = (BTreeMap::new(), BTreeMap::<_, usize>::new());
        for (owner, sending) in &self.sending {
            let Some(promise) = sending.promise else { continue };
            let needed = by_caller.entry((owner.caller, promise)).or_default();
            *needed += sending.pages_left;
            let most = pages.entry(promise).or_default();
            *most = (*needed).max(*most);
        }
        pages
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(crate) fn wake_at(&self) -> Option<Duration> {
        self.waiting.iter().map(|ask| ask.advanced_at + WAIT_MAX).min()
    }

    fn renew(&mut self, now: Duration, owner: Owner, outbox: &mut Outbox) {
        self.waiting.iter_mut().filter(|it| it.owner == owner).for_each(|it| it.advanced_at = now);
        if let Some(sending) = self.sending.get_mut(&owner) {
            outbox.progress(now, owner, &mut sending.told_at);
        }
    }
}

/// Those that are being sent to the same caller under that promise.
fn pieces(
    sending: &BTreeMap<Owner, Sending>,
    Owner { caller, .. }: Owner,
    promise: Option<Promise>,
) -> impl Iterator<Item = Owner> {
    let [first, last] = [0, u64::MAX].map(|it| Owner { caller, attempt: AttemptId(it) });
    let is_piece = move |it: &Sending| promise.is_some() && it.promise == promise;
    sending.range(first..=last).filter(move |(_, it)| is_piece(it)).map(|(&owner, _)| owner)
}

/// Its pages have all been computed.
fn accept(Owner { caller, attempt }: Owner, outbox: &mut Outbox) {
    outbox.reply(caller, Reply::Accepted { attempt, cached_tokens: 0 });
}

/// Whose load brings an ask's next pages from host memory. Begins its own, if none does and it can.
///
/// A prefill asks for a stream's prefix just as that stream begins to load it.
fn load(
    now: Duration,
    owner: Owner,
    names: &[BlockHash],
    cache: &mut Cache<impl Memory>,
    host: &mut HostTier,
) -> Option<Owner> {
    host.loader_of(names[0]).or_else(|| {
        let mut found = host.find(names, cache);
        found.truncate(cache.pool.available());
        (found.pages() > 0).then(|| host.load(now, owner, (names, found), cache)).map(|()| owner)
    })
}

fn refuse(Owner { caller, attempt }: Owner, refusal: Refusal, outbox: &mut Outbox) {
    outbox.reply(caller, Reply::Refused { attempt, refusal });
}

//! Other sidecars' asks for pages by name. Each page leaves as soon as it and those before it are sealed.
//!
//! ```text
//! waiting ── its next pages are here ──▶ sending ── the last has left ──▶ sent
//!    └───── its next page is neither here, being staged or loaded, nor promised ─────▶ gone
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{BlockHash, Destination, Promise, Refusal, Reply};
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
}

struct Sending {
    transfer: TransferId,
    promise: Option<Promise>,
    /// Those of its ticket that have not left, staged or not.
    pages_left: usize,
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
            outgoing.schedule(sending.transfer, due_at, outbox);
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

    /// Call it before `outgoing` has the event.
    pub(crate) fn follow(&mut self, event: &Event, outgoing: &Outgoing) {
        let Some((owner, _, pages_left)) = outgoing.pages_left_after(event) else { return };
        if let Event::Ended { .. } = event {
            self.sending.remove(&owner);
            self.waiting.retain(|ask| ask.owner != owner);
        } else if let Some(sending) = self.sending.get_mut(&owner) {
            sending.pages_left = pages_left;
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
            let pins = source.pin(&ask.names, cache);
            let count = pins.pages().len();
            ask.advanced_at = if count > 0 { now } else { ask.advanced_at };
            let is_pending = ask.promise.is_some_and(|it| self.promises.is_pending(it));
            let mut is_loading = || load(now, ask.owner, &ask.names[count..], cache, host);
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
            let sending = self.sending.entry(ask.owner).or_insert_with(|| {
                let transfer = outgoing.open(now, ask.owner, ask.destination.clone(), outbox);
                if let Some(due_at) = ask.promise.and_then(|it| self.promises.due_at(it)) {
                    outgoing.schedule(transfer, due_at, outbox);
                }
                Sending { transfer, promise: ask.promise, pages_left: ask.names.len() }
            });
            if count > 0 {
                ask.names.drain(..count);
                self.pages_sent_early += if is_pending { count as u64 } else { 0 };
                outgoing.send(now, sending.transfer, pins, &mut cache.pool, outbox);
            }
            if ask.names.is_empty() && ask.promise.is_some() {
                let Owner { caller, attempt } = ask.owner;
                outbox.reply(caller, Reply::Accepted { attempt, cached_tokens: 0 });
            }
        }
        self.waiting.retain(|ask| !ask.names.is_empty());
        for (owner, refusal) in refused {
            self.cancel(|other| other == owner, outgoing, outbox);
            refuse(owner, refusal, outbox);
        }
    }

    /// For each promise that is being sent, the most pages that any of its asks still needs.
    pub(crate) fn pages_left(&self) -> BTreeMap<Promise, usize> {
        let mut pages = BTreeMap::new();
        for Sending { promise, pages_left, .. } in self.sending.values() {
            if let Some(most) = promise.map(|it| pages.entry(it).or_default()) {
                *most = *pages_left.max(most);
            }
        }
        pages
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(crate) fn wake_at(&self) -> Option<Duration> {
        self.waiting.iter().map(|ask| ask.advanced_at + WAIT_MAX).min()
    }
}

/// Whether an ask's next pages are coming from host memory. Begins that load, if it can.
fn load(
    now: Duration,
    owner: Owner,
    names: &[BlockHash],
    cache: &mut Cache<impl Memory>,
    host: &mut HostTier,
) -> bool {
    if host.pages_found_for(owner) == 0 {
        let mut found = host.find(names, cache);
        found.truncate(cache.pool.available());
        if found.pages() == 0 {
            return false;
        }
        host.load(now, owner, (names, found), cache);
    }
    true
}

fn refuse(Owner { caller, attempt }: Owner, refusal: Refusal, outbox: &mut Outbox) {
    outbox.reply(caller, Reply::Refused { attempt, refusal });
}

//! A worker that is told to stop has its conversations' pages copied to a *successor*, which a gateway picks.
//!
//! ```text
//! copying, and still serving ─▶ draining ── idle ──▶ copying what has been added ─▶ done
//! ```
//!
//! A turn that came in the middle of a copy would find its pages nowhere else. So the worker takes work
//! until the first copy ends, and only then does the directory name the successor. It is only a cache:
//! whatever goes wrong ends the hand-over, and never the drain.

use std::mem;
use std::time::Duration;

use baton_policy::Gateways;
use baton_protocol::{CacheOffer, CallerId, DIRECTORY_FROM_TOKENS, NodeId, Reply};

use super::{Order, Outbox};

/// A conversation that has been quiet for longer is not worth a copy.
pub(super) const NEXT_TURN_WITHIN: Duration = Duration::from_secs(600);

/// Of each copy. It also gets no more than this part of the drain's time.
const COPY_TIME_MAX: Duration = Duration::from_secs(20);
const DRAIN_DIVISOR: u32 = 4;

/// A successor refuses if it is copying another cache, or is itself about to stop.
const OFFERS_MAX: u8 = 8;

#[derive(Default)]
pub(super) struct HandOver {
    has_conversations_until: Duration,
    state: State,
    pub(super) drain_timeout: Option<Duration>,
    /// Once its first copy has ended.
    successor: Option<NodeId>,
    /// This worker is a successor, and its sidecars are copying. That gateway waits to hear of it.
    receiving: Option<Option<CallerId>>,
}

#[derive(Default, PartialEq)]
enum State {
    #[default]
    Serving,
    Copying {
        /// From its first offer on.
        until: Option<Duration>,
        /// The gateway that has its offer.
        asked: Option<CallerId>,
        offers: u8,
    },
    Draining,
    Done,
}

impl HandOver {
    const COPY: State = State::Copying { until: None, asked: None, offers: 0 };

    pub(super) fn note_sequence(&mut self, now: Duration, tokens: usize) {
        if tokens >= DIRECTORY_FROM_TOKENS {
            self.has_conversations_until = now + NEXT_TURN_WITHIN;
        }
    }

    pub(super) fn begin(&mut self, now: Duration, outbox: &mut Outbox) {
        if self.state == State::Serving {
            self.state = if now < self.has_conversations_until { Self::COPY } else { State::Done };
        }
        if let Some(gateway) = self.receiving.as_mut().and_then(Option::take) {
            outbox.reply(gateway, Reply::CacheCopied(false));
        }
    }

    pub(super) fn has_begun(&self) -> bool {
        self.state != State::Serving
    }

    pub(super) fn is_done(&self) -> bool {
        self.state == State::Done
    }

    pub(super) fn takes_work(&self) -> bool {
        !self.has_begun() || (!self.is_done() && self.successor.is_none())
    }

    /// `describe` gives `None` if no other worker can fetch from this one.
    pub(super) fn review(
        &mut self,
        now: Duration,
        (gateways, is_idle): (&Gateways, bool),
        describe: impl FnOnce() -> Option<CacheOffer>,
        outbox: &mut Outbox,
    ) {
        if self.state == State::Draining && is_idle {
            self.state = Self::COPY;
        }
        let State::Copying { until, asked, offers } = &mut self.state else { return };
        let time_max =
            self.drain_timeout.map_or(COPY_TIME_MAX, |it| COPY_TIME_MAX.min(it / DRAIN_DIVISOR));
        let until = *until.get_or_insert(now + time_max);
        // The successor stops by itself, but only after its batch.
        if now > until + time_max / 2 {
            self.state = State::Done;
        } else if asked.is_none() {
            let gateway = gateways.oldest().filter(|_| *offers < OFFERS_MAX && now < until);
            let Some((gateway, offer)) = gateway.zip(describe()) else {
                return self.state = State::Done;
            };
            (*asked, *offers) = (Some(gateway), *offers + 1);
            let offer = CacheOffer { successor: self.successor, time_max: until - now, ..offer };
            outbox.reply(gateway, Reply::OfferCache(Box::new(offer)));
        }
    }

    /// What has come of its offer.
    pub(super) fn answered(&mut self, caller: CallerId, successor: Option<NodeId>) {
        let State::Copying { asked, .. } = &mut self.state else { return };
        if asked.take_if(|it| *it == caller).is_some() && successor.is_some() {
            let is_last = mem::replace(&mut self.successor, successor).is_some();
            self.state = if is_last { State::Done } else { State::Draining };
        }
    }

    /// Whether this worker becomes the successor of that offer's.
    pub(super) fn receive(
        &mut self,
        now: Duration,
        (caller, offer): (CallerId, &CacheOffer),
        outbox: &mut Outbox,
    ) -> bool {
        if self.has_begun() || self.receiving.is_some() {
            outbox.reply(caller, Reply::CacheCopied(false));
            return false;
        }
        (self.receiving, self.has_conversations_until) =
            (Some(Some(caller)), now + NEXT_TURN_WITHIN);
        let order =
            Order::CopyCache { addresses: offer.addresses.clone(), time_max: offer.time_max };
        outbox.order(order);
        true
    }

    pub(super) fn received(&mut self, is_copied: bool, outbox: &mut Outbox) {
        if let Some(gateway) = self.receiving.take().flatten() {
            outbox.reply(gateway, Reply::CacheCopied(is_copied));
        }
    }
}

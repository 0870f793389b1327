//! A worker that is told to stop has its conversations' pages copied to a *successor*, which a gateway picks.
//!
//! ```text
//! copying, and still serving ─▶ draining ── idle ──▶ copying what has been added ─▶ done
//! ```
//!
//! A turn that came in the middle of a copy would find its pages nowhere else. So the worker takes work
//! until the first copy ends, and only then does the directory name the successor. No page passes through
//! the gateway, so if that one goes, the next is asked to watch the same copy. It is only a cache:
//! whatever goes wrong ends the hand-over, and never the drain.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use baton_policy::Gateways;
use baton_protocol::{
    CacheOffer, Call, CallerId, DIRECTORY_FROM_TOKENS, NEXT_TURN_WITHIN, NodeId, Reply,
};

use super::{Order, Outbox};

/// Of each copy. It also gets no more than this part of the drain's time.
const COPY_TIME_MAX: Duration = Duration::from_secs(20);
const DRAIN_DIVISOR: u32 = 4;

const REFUSALS_MAX: u8 = 8;

/// A gateway that has the offer calls many times in so long. If it does not, one more is asked.
const QUIET_MAX: Duration = Duration::from_secs(2);

/// How long a copy that is under way waits for a gateway, if none is linked.
const GATEWAY_WAIT_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct HandOver {
    has_conversations_until: Duration,
    state: State,
    pub(super) drain_timeout: Option<Duration>,
    /// Gateways are asked in turn from this one. The first has seen the most workers come.
    next_gateway: u64,
    /// Once its first copy has ended.
    successor: Option<NodeId>,
    taken: Option<Taken>,
}

#[derive(Default)]
enum State {
    #[default]
    Serving,
    Copying(Copying),
    Draining,
    Done,
}

#[derive(Default)]
struct Copying {
    /// From its first offer on.
    until: Option<Duration>,
    /// The gateways that have its offer, and when any of them was last asked or heard from.
    asked: Vec<CallerId>,
    heard_at: Duration,
    /// The worker that is making this copy.
    to: Option<NodeId>,
    refusals: u8,
}

/// The latest cache of which this worker is the successor.
struct Taken {
    addresses: Arc<str>,
    at: Duration,
    /// While its sidecars are copying: the gateways that wait to hear of it.
    watchers: Option<Vec<CallerId>>,
}

impl HandOver {
    pub(super) fn note_sequence(&mut self, now: Duration, tokens: usize) {
        if tokens >= DIRECTORY_FROM_TOKENS {
            self.has_conversations_until = now + NEXT_TURN_WITHIN;
        }
    }

    pub(super) fn begin(&mut self, now: Duration, outbox: &mut Outbox) {
        if !self.has_begun() {
            let has_conversations = now < self.has_conversations_until;
            self.state =
                if has_conversations { State::Copying(Copying::default()) } else { State::Done };
        }
        self.received(false, outbox);
    }

    pub(super) fn has_begun(&self) -> bool {
        !matches!(self.state, State::Serving)
    }

    pub(super) fn is_done(&self) -> bool {
        matches!(self.state, State::Done)
    }

    pub(super) fn takes_work(&self) -> bool {
        !self.has_begun() || (!self.is_done() && self.successor.is_none())
    }

    /// The one that last reported a copy, if it is still linked.
    pub(super) fn gateway(&self, gateways: &Gateways) -> Option<CallerId> {
        gateways.in_turn_from(CallerId(self.next_gateway)).next()
    }

    /// `describe` gives `None` if no other worker can fetch from this one.
    pub(super) fn review(
        &mut self,
        now: Duration,
        (gateways, is_idle): (&Gateways, bool),
        describe: impl FnOnce() -> Option<CacheOffer>,
        outbox: &mut Outbox,
    ) {
        if matches!(self.state, State::Draining) && is_idle {
            self.state = State::Copying(Copying::default());
        }
        let State::Copying(Copying { until, asked, heard_at, to, refusals }) = &mut self.state
        else {
            return;
        };
        let time_max =
            self.drain_timeout.map_or(COPY_TIME_MAX, |it| COPY_TIME_MAX.min(it / DRAIN_DIVISOR));
        let until = *until.get_or_insert(now + time_max);
        let is_wanted = asked.is_empty() || (asked.len() == 1 && now > *heard_at + QUIET_MAX);
        let is_hopeful = *refusals < REFUSALS_MAX && (now < until || to.is_some());
        let mut unasked = gateways.in_turn_from(CallerId(self.next_gateway));
        let gateway = unasked.find(|it| !asked.contains(it)).filter(|_| is_wanted && is_hopeful);
        if let Some((gateway, offer)) = gateway.and_then(|it| Some((it, describe()?))) {
            let (successor, time_max) = (self.successor.or(*to), until.saturating_sub(now));
            let offer = CacheOffer { successor, time_max, ..offer };
            outbox.reply(gateway, Reply::OfferCache(Box::new(offer)));
            asked.push(gateway);
            (*heard_at, self.next_gateway) = (now, gateway.0 + 1);
        }
        let is_awaited = !asked.is_empty() || (to.is_some() && now < *heard_at + GATEWAY_WAIT_MAX);
        // The successor stops by itself, but only after its batches.
        if !is_awaited || now > until + time_max / 2 {
            self.state = State::Done;
        }
    }

    /// Every call comes here first.
    pub(super) fn heard(&mut self, now: Duration, caller: CallerId, call: &Call) {
        if let State::Copying(copying) = &mut self.state
            && copying.asked.contains(&caller)
        {
            copying.heard_at = now;
            if let Call::HandingOver(to @ Some(_)) = *call {
                copying.to = to;
            }
        }
    }

    /// What has come of its offer.
    pub(super) fn answered(&mut self, caller: CallerId, successor: Option<NodeId>) {
        let State::Copying(copying) = &mut self.state else { return };
        if copying.asked.extract_if(.., |it| *it == caller).count() == 0 {
            return;
        } else if successor.is_none() {
            return (copying.to, copying.refusals) = (None, copying.refusals + 1);
        }
        let is_last = mem::replace(&mut self.successor, successor).is_some();
        self.state = if is_last { State::Done } else { State::Draining };
        self.next_gateway = caller.0;
    }

    pub(super) fn hang_up(&mut self, caller: CallerId) {
        if let State::Copying(copying) = &mut self.state {
            copying.asked.retain(|&it| it != caller);
        }
    }

    /// Whether this worker begins a copy of that cache. An offer of the one that it is copying joins that.
    pub(super) fn receive(
        &mut self,
        now: Duration,
        (caller, offer): (CallerId, &CacheOffer),
        outbox: &mut Outbox,
    ) -> bool {
        let is_in_the_way = |it: &Taken| {
            let is_full = offer.wants_empty == Some(true) && now < it.at + NEXT_TURN_WITHIN;
            it.addresses != offer.addresses && (it.watchers.is_some() || is_full)
        };
        if self.has_begun() || self.taken.as_ref().is_some_and(is_in_the_way) {
            outbox.reply(caller, Reply::CacheCopied(false));
            return false;
        }
        outbox.reply(caller, Reply::CopyingCache);
        if let Some(Taken { watchers: Some(watchers), .. }) = &mut self.taken {
            watchers.push(caller);
            return false;
        }
        let CacheOffer { addresses, time_max, .. } = offer;
        self.taken =
            Some(Taken { addresses: addresses.clone(), at: now, watchers: Some(vec![caller]) });
        self.has_conversations_until = now + NEXT_TURN_WITHIN;
        outbox.order(Order::CopyCache { addresses: addresses.clone(), time_max: *time_max });
        true
    }

    pub(super) fn received(&mut self, is_copied: bool, outbox: &mut Outbox) {
        for gateway in self.taken.iter_mut().filter_map(|it| it.watchers.take()).flatten() {
            outbox.reply(gateway, Reply::CacheCopied(is_copied));
        }
    }
}

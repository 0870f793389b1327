//! Keeps conversations cached, and findable, while workers are restarted.
//!
//! A worker that is about to drain offers its cache to one gateway. That asks the newest workers on the whole
//! list in turn, since only they know whether another gateway has given them a cache. Once the pages are
//! there, it has the [directory](super::directory) name the successor. An entry of the directory also follows
//! its place on the ring: to the next hub when its own drains, and back when that returns.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use baton_protocol::{CacheOffer, Call, Entry, Member, NEXT_TURN_WITHIN, NodeId, Role, mix};

use super::Router;
use super::worker::{Worker, WorkerLink};
use crate::LinkId;
use crate::links::Link;

/// For a worker that is dialled to take a cache.
const WELCOME_WAIT_MAX: Duration = Duration::from_secs(1);

/// A link that has a part in a hand-over outlasts it by this much, whether or not it is a neighbour's.
const LINK_KEPT_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct HandOvers {
    under_way: Vec<HandOver>,
    listed: BTreeMap<NodeId, Listing>,
}

#[derive(Clone, Copy)]
struct Listing {
    since: Duration,
    /// When it last took a cache, or refused one.
    asked_at: Option<Duration>,
}

struct HandOver {
    from: LinkId,
    offer: Box<CacheOffer>,
    until: Duration,
    step: Step,
    /// They cannot take this cache.
    ruled_out: Vec<NodeId>,
}

#[derive(Clone, Copy)]
enum Step {
    Choosing,
    Dialling { to: NodeId, until: Duration },
    Asked { to: LinkId, has_accepted: bool },
}

impl HandOvers {
    pub(super) fn follow_list(&mut self, now: Duration, listed: &BTreeMap<NodeId, Member>) {
        let new = Listing { since: now, asked_at: None };
        let listing = |&node| (node, self.listed.get(&node).copied().unwrap_or(new));
        self.listed = listed.keys().map(listing).collect();
    }

    pub(super) fn accepted(&mut self, successor: LinkId) {
        for hand_over in self.under_way.iter_mut().filter(|it| it.has_asked(successor)) {
            hand_over.step = Step::Asked { to: successor, has_accepted: true };
        }
    }
}

impl HandOver {
    fn candidate(&self) -> Option<NodeId> {
        match self.step {
            Step::Choosing => None,
            Step::Dialling { to, .. } | Step::Asked { to: LinkId { node: to, .. }, .. } => Some(to),
        }
    }

    fn has_asked(&self, successor: LinkId) -> bool {
        matches!(self.step, Step::Asked { to, .. } if to == successor)
    }

    fn rule_out_candidate(&mut self) {
        self.ruled_out.extend(self.candidate());
        self.step = Step::Choosing;
    }
}

impl Router {
    pub(super) fn begin_hand_over(&mut self, now: Duration, from: LinkId, offer: Box<CacheOffer>) {
        let under_way = &mut self.hand_overs.under_way;
        if let Some(earlier) = under_way.iter_mut().find(|it| it.offer.addresses == offer.addresses)
        {
            return earlier.from = from;
        }
        let (until, step) = (now.saturating_add(offer.time_max), Step::Choosing);
        under_way.push(HandOver { from, offer, until, step, ruled_out: Vec::new() });
        self.advance_hand_overs(now);
    }

    /// That worker has ended its copy, or has refused.
    pub(super) fn end_copy(&mut self, now: Duration, to: LinkId, is_copied: bool) {
        let under_way = &mut self.hand_overs.under_way;
        let Some(place) = under_way.iter().position(|it| it.has_asked(to)) else { return };
        let hand_over = &mut under_way[place];
        if is_copied {
            let from = under_way.remove(place).from;
            for &hub in &self.neighbourhood.hubs {
                let redirect = Call::Redirect { from: from.node, to: to.node };
                self.links.up(hub).into_iter().for_each(|it| self.links.tell(it, redirect.clone()));
            }
            return self.links.tell(from, Call::HandedOver(Some(to.node)));
        } else if hand_over.offer.wants_empty == Some(true) {
            // It comes after all that may be empty now.
            hand_over.step = Step::Choosing;
        } else {
            hand_over.rule_out_candidate();
        }
        self.advance_hand_overs(now);
    }

    pub(super) fn review_hand_overs(&mut self, now: Duration) {
        self.advance_hand_overs(now);
        for place in 0..self.hand_overs.under_way.len() {
            let hand_over = &self.hand_overs.under_way[place];
            let (from, candidate) = (hand_over.from, hand_over.candidate());
            let has_accepted = matches!(hand_over.step, Step::Asked { has_accepted: true, .. });
            self.links.tell(from, Call::HandingOver(candidate.filter(|_| has_accepted)));
            candidate.into_iter().chain([from.node]).for_each(|it| self.keep_link(now, it));
        }
    }

    pub(super) fn advance_hand_overs(&mut self, now: Duration) {
        for place in (0..self.hand_overs.under_way.len()).rev() {
            let mut hand_over = self.hand_overs.under_way.remove(place);
            match self.advance_hand_over(now, &mut hand_over) {
                Some(()) => self.hand_overs.under_way.insert(place, hand_over),
                None => self.links.tell(hand_over.from, Call::HandedOver(None)),
            }
        }
    }

    /// Goes on until it waits for a worker. None if there is nobody left to ask.
    fn advance_hand_over(&mut self, now: Duration, hand_over: &mut HandOver) -> Option<()> {
        loop {
            match hand_over.step {
                Step::Asked { to, .. } if self.links.up(to.node) == Some(to) => return Some(()),
                Step::Asked { .. } => hand_over.rule_out_candidate(),
                Step::Choosing => {
                    let to = self.choose_successor(now, hand_over)?;
                    if let Some(member) = self.listed.get(&to) {
                        self.links.add(now, to, member.clone()).node.is_listed = true;
                        self.links.dial_now(now, to);
                    }
                    hand_over.step = Step::Dialling { to, until: now + WELCOME_WAIT_MAX };
                }
                Step::Dialling { to, until } if now < until && self.is_dialling(to) => {
                    return Some(());
                }
                Step::Dialling { to, .. } => {
                    let leaver = self.links.get(hand_over.from.node)?;
                    match self.links.get(to).filter(|it| can_succeed(it, leaver)) {
                        Some(link) => self.ask_to_copy(now, link.id, hand_over),
                        None => hand_over.rule_out_candidate(),
                    }
                }
            }
        }
    }

    /// The best is in the same zone, has no other cache, and has most lately started.
    fn choose_successor(&self, now: Duration, hand_over: &HandOver) -> Option<NodeId> {
        let HandOver { from, offer, until, ruled_out, .. } = hand_over;
        let leaver = self.links.get(from.node).filter(|it| it.is_up())?;
        let busy = Vec::from_iter(self.hand_overs.under_way.iter().filter_map(HandOver::candidate));
        let is_free =
            |it: &NodeId| *it != from.node && !ruled_out.contains(it) && !busy.contains(it);
        if offer.successor.is_some() || now > *until {
            return offer.successor.filter(is_free);
        }
        let listed_at = |node| self.hand_overs.listed.get(&node).map(|it| it.since);
        let neighbours = self.links.iter().filter(|it| it.node.is_neighbour);
        let newer =
            self.listed.iter().map(|(&node, member)| (node, member)).filter(|(node, it)| {
                it.role != Role::Gateway && listed_at(*node) > listed_at(from.node)
            });
        let may_succeed = |node| {
            self.links.get(node).is_none_or(|it| can_succeed(it, leaver) || self.is_dialling(node))
        };
        let candidates = neighbours.map(|it| (it.id.node, &it.member)).chain(newer);
        let rank = |&(node, member): &(NodeId, &Member)| {
            // Gateways that look at the same time begin with different ones of those that came together.
            let order = (listed_at(node).map(|it| it.as_secs()), self.neighbour_since(node));
            let lot = mix(node.0 ^ from.node.0);
            (member.zone != leaver.member.zone, self.asked_at(now, node), Reverse(order), lot)
        };
        candidates.filter(|it| is_free(&it.0) && may_succeed(it.0)).min_by_key(rank).map(|it| it.0)
    }

    fn ask_to_copy(&mut self, now: Duration, to: LinkId, hand_over: &mut HandOver) {
        let HandOver { offer, until, step, .. } = hand_over;
        let may_be_empty = offer.successor.is_none() && self.asked_at(now, to.node).is_none();
        let listing = self.hand_overs.listed.get_mut(&to.node);
        let is_noted = listing.map(|it| it.asked_at = Some(now)).is_some();
        offer.wants_empty = Some(may_be_empty && is_noted);
        offer.time_max = until.saturating_sub(now);
        *step = Step::Asked { to, has_accepted: false };
        self.links.tell(to, Call::TakeCache(offer.clone()));
    }

    /// A worker that restarts may stay on the list, and then only its neighbours see it.
    fn neighbour_since(&self, worker: NodeId) -> Option<Duration> {
        self.links.get(worker).filter(|it| it.node.is_neighbour).map(|it| it.node.welcomed_at)
    }

    /// When that worker was last asked to take a cache, if it may still have one.
    fn asked_at(&self, now: Duration, worker: NodeId) -> Option<Duration> {
        let asked_at = self.hand_overs.listed.get(&worker)?.asked_at?;
        let has_restarted = self.neighbour_since(worker) > Some(asked_at);
        (!has_restarted && now < asked_at + NEXT_TURN_WITHIN).then_some(asked_at)
    }

    fn keep_link(&mut self, now: Duration, worker: NodeId) {
        if let Some(Link { node, .. }) = self.links.get_mut(worker) {
            node.kept_until = node.kept_until.max(now + LINK_KEPT_FOR);
        }
    }

    pub(super) fn record(&mut self, entry: Entry) -> bool {
        let Entry { tenant, block, location } = entry;
        let shard = self.shard_of(block);
        shard.inspect(|&it| self.links.tell(it, Call::Record { tenant, block, location })).is_some()
    }

    /// Has the next hub on the ring give up the entries of each that has come into service, and a worker
    /// that is no longer a hub all of its own.
    pub(super) fn review_shards(&mut self, now: Duration) {
        let shards = Vec::from_iter(self.shards_from(0));
        let before = mem::replace(&mut self.shards, shards);
        let is_new = |it: &LinkId| {
            before.binary_search_by_key(&it.node, |it| it.node).map_or(true, |at| before[at] != *it)
        };
        let pairs = self.shards.iter().zip(self.shards.iter().cycle().skip(1));
        for (hub, &next) in pairs.filter(|&(hub, next)| is_new(hub) && hub != next) {
            self.links.tell(next, Call::KeepEntries { after: hub.node, up_to: next.node });
        }
        for former in before {
            if self.neighbourhood.hubs.binary_search(&former.node).is_err() {
                self.links
                    .tell(former, Call::KeepEntries { after: former.node, up_to: former.node });
                self.keep_link(now, former.node);
            }
        }
    }
}

fn can_succeed(link: &Link<Worker>, leaver: &Link<Worker>) -> bool {
    link.is_answering()
        && !link.is_draining
        && link.can_do(leaver.member.role)
        && link.node.group == leaver.node.group
        && link.node.info.as_ref().is_some_and(|it| it.capabilities.caches_answers)
}

//! Keeps conversations cached, and findable, while workers are restarted.
//!
//! A worker that is about to drain offers its cache to one gateway. That picks its successor, and once the
//! pages are there has the [directory](super::directory) name it. An entry of the directory also follows
//! its place on the ring: to the next hub when its own drains, and back when that returns.

use std::cmp::Reverse;
use std::mem;
use std::time::Duration;

use baton_protocol::{CacheOffer, Call, Entry, NodeId};

use super::Router;
use super::worker::{Worker, WorkerLink};
use crate::LinkId;
use crate::links::Link;

impl Router {
    /// The best is in the same zone, and has most lately started with an empty cache.
    pub(super) fn find_successor(&mut self, now: Duration, from: LinkId, offer: Box<CacheOffer>) {
        let Some(leaver) = self.links.get(from.node) else { return };
        let is_able = |it: &&Link<Worker>| {
            it.takes_work()
                && it.id != from
                && it.can_do(leaver.member.role)
                && it.node.group == leaver.node.group
                && self.capabilities(it.id).caches_answers
                && it.node.copies_from.is_none()
                && offer.successor.is_none_or(|node| node == it.id.node)
        };
        let rank = |it: &&Link<Worker>| {
            let Worker { offered_cache_at, welcomed_at, .. } = it.node;
            let started_at = (self.listed_at.get(&it.id.node), welcomed_at);
            (it.member.zone != leaver.member.zone, offered_cache_at, Reverse(started_at))
        };
        let successor = self.links.iter().filter(is_able).min_by_key(rank).map(|it| it.id.node);
        let Some(Link { id, node, .. }) = successor.and_then(|it| self.links.get_mut(it)) else {
            return self.links.tell(from, Call::HandedOver(None));
        };
        (node.copies_from, node.offered_cache_at) = (Some(from), Some(now));
        let successor = *id;
        self.links.tell(successor, Call::TakeCache(offer));
    }

    /// That successor has ended its copy, or is lost.
    pub(super) fn end_hand_over(&mut self, to: NodeId, is_copied: bool) {
        let from = self.links.get_mut(to).and_then(|it| it.node.copies_from.take());
        let Some(from) = from else { return };
        for &hub in self.neighbourhood.hubs.iter().filter(|_| is_copied) {
            let redirect = Call::Redirect { from: from.node, to };
            self.links.up(hub).into_iter().for_each(|it| self.links.tell(it, redirect.clone()));
        }
        self.links.tell(from, Call::HandedOver(is_copied.then_some(to)));
    }

    pub(super) fn record(&mut self, entry: Entry) -> bool {
        let Entry { tenant, block, location } = entry;
        let shard = self.shard_of(block);
        shard.inspect(|&it| self.links.tell(it, Call::Record { tenant, block, location })).is_some()
    }

    /// Has the next hub on the ring give up the entries of each that has come into service.
    pub(super) fn review_shards(&mut self) {
        let shards = Vec::from_iter(self.shards_from(0));
        let before = mem::replace(&mut self.shards, shards);
        let is_new = |it: &LinkId| {
            before.binary_search_by_key(&it.node, |it| it.node).map_or(true, |at| before[at] != *it)
        };
        let pairs = self.shards.iter().zip(self.shards.iter().cycle().skip(1));
        for (hub, &next) in pairs.filter(|&(hub, next)| is_new(hub) && hub != next) {
            self.links.tell(next, Call::KeepEntries { after: hub.node, up_to: next.node });
        }
    }
}

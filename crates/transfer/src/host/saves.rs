//! Pages on their way out to host memory.
//!
//! Every page that is published is saved, unless it is spare or host memory has its block already.
//! One that waits has no pin, so the pool may evict it first, and then it is lost as if there were no tier.

use std::collections::VecDeque;
use std::time::Duration;

use baton_pool::Page;
use baton_transport::Memory;

use super::channel::{Channel, Move};
use super::store::Store;
use crate::cache::{Cache, NAMES_PER_PREFETCH};
use crate::outbox::Outbox;

/// A move keeps cached pages from being evicted, so it takes at most one part in this many of the pool.
const POOL_DIVISOR: usize = 256;

pub(super) struct Saves {
    pub(super) channel: Channel,
    /// Oldest first, so that a prefix is saved before what depends on it.
    pub(super) waiting: VecDeque<Page>,
}

impl Saves {
    /// Ends the move whose time has come, and starts the next.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        store: &mut Store,
        cache: &mut Cache<impl Memory>,
        outbox: &mut Outbox,
    ) {
        if let Some((Move { pins, blocks, places }, _)) = self.channel.take_ended(now) {
            outbox.counters.host_pages_saved += places.len() as u64;
            places
                .iter()
                .zip(&blocks)
                .for_each(|(it, &block)| store.index.prefetch_insert(it.page(), block));
            for ((&page, block), place) in pins.pages().iter().zip(blocks).zip(places) {
                store.publish(place.page(), block);
                store.set_copy(page, Some(place), &cache.pool);
            }
            cache.pool.release(pins);
        }
        self.queue_published(store, cache, outbox);
        if self.channel.under_way().is_none() {
            let next = self.next_move(store, cache, outbox);
            if !next.places.is_empty() {
                self.channel.start(now, next, cache, outbox);
            }
        }
    }

    fn queue_published(
        &mut self,
        store: &mut Store,
        cache: &mut Cache<impl Memory>,
        outbox: &mut Outbox,
    ) {
        let published = cache.newly_published.replace(Vec::new()).unwrap_or_default();
        for (position, &page) in published.iter().enumerate() {
            if position.is_multiple_of(NAMES_PER_PREFETCH) {
                let next = published[position..].iter().take(NAMES_PER_PREFETCH);
                next.filter_map(|&it| cache.name_of(it)).for_each(|it| store.index.prefetch(it));
            }
            let Some(block) = cache.name_if_full(page) else { continue };
            let copy = store.find(block).map(|place| store.pin(place));
            if copy.is_none() {
                self.waiting.push_back(page);
            }
            store.set_copy(page, copy, &cache.pool);
        }
        let excess = self.waiting.len().saturating_sub(cache.pool.size());
        outbox.counters.host_saves_missed += self.waiting.drain(..excess).len() as u64;
    }

    fn next_move(
        &mut self,
        store: &mut Store,
        cache: &mut Cache<impl Memory>,
        outbox: &mut Outbox,
    ) -> Move {
        let pages_max = Move::pages_max(cache).min(cache.pool.size().div_ceil(POOL_DIVISOR));
        let mut next = Move::default();
        while next.places.len() < pages_max
            && let Some(page) = self.waiting.pop_front()
        {
            if cache.pool.is_spare(page) {
                continue;
            }
            if let Some(block) = cache.name_of(page)
                && let Some(place) = store.take()
            {
                assert!(cache.pool.pin(&mut next.pins, page), "it has a name, so it is there");
                next.blocks.push(block);
                next.places.push(place);
            } else {
                outbox.counters.host_saves_missed += 1;
            }
        }
        next
    }
}

//! Prefixes on their way back from host memory.
//!
//! Loads take turns, a move each. So a load's wait grows with its own length, as its first token's
//! limit does, and no tenant's long prefixes hold up another's short one.

use std::collections::VecDeque;
use std::time::Duration;

use baton_pool::{Live, Page, Pin, Pool};
use baton_protocol::{BlockHash, Failure};
use baton_transport::Memory;

use super::channel::{Channel, Move};
use super::store::Store;
use crate::cache::{BrokenSeal, Cache};
use crate::incoming::Arrived;
use crate::outbox::{Outbox, Owner};

/// Consecutive blocks that this machine has. Nothing pins them, so it must be used at once.
#[derive(Default)]
pub struct Found(pub(super) Vec<Location>);

/// The pool evicts some pages out of order, so it may still have a few beyond the first that it lacks.
#[derive(Clone, Copy)]
pub(super) enum Location {
    Pool(Page),
    Host(Page),
}

impl Found {
    pub fn pages(&self) -> usize {
        self.0.len()
    }

    /// Whoever takes pages from the pool meanwhile holds these pins, or it might evict what was found.
    fn pin_those_in_pool(&self, cache: &mut Cache<impl Memory>) -> Live {
        let in_pool = self.0.iter().filter_map(|location| match *location {
            Location::Pool(page) => Some(page),
            Location::Host(_) => None,
        });
        cache.pin_all(&Vec::from_iter(in_pool)).expect("they were just found")
    }

    /// Keeps only the first so many.
    pub fn truncate(&mut self, pages: usize) {
        self.0.truncate(pages);
    }
}

pub(super) struct Loads {
    pub(super) channel: Channel,
    /// In round-robin order.
    pub(super) loads: VecDeque<Load>,
}

pub(super) struct Load {
    owner: Owner,
    /// A page of the pool for each block that was found.
    pub(super) pins: Live,
    /// Those that no move has taken yet, in order.
    pub(super) waiting: VecDeque<Wanted>,
    /// While the move under way is its own: which of `pins` is that move's first.
    moving_from: Option<usize>,
    pub(super) has_failed: bool,
    since: Duration,
    told_at: Duration,
}

pub(super) struct Wanted {
    /// Among its load's pins.
    position: usize,
    block: BlockHash,
    place: Pin,
}

impl Load {
    /// How many of its pages, from the first on, have been checked.
    fn pages_ready(&self) -> usize {
        let next = self.waiting.front().map(|it| it.position);
        self.moving_from.or(next).unwrap_or(self.pins.pages().len())
    }

    fn has_ended(&self) -> bool {
        self.has_failed || self.pages_ready() == self.pins.pages().len()
    }

    fn fail(&mut self, store: &mut Store, pool: &mut Pool) {
        self.has_failed = true;
        self.waiting.drain(..).rev().for_each(|it| store.pool.unpin(it.place));
        pool.release(std::mem::take(&mut self.pins));
    }
}

impl Loads {
    /// Takes a page of the pool for each block that was found.
    pub(super) fn begin(
        &mut self,
        now: Duration,
        owner: Owner,
        (blocks, found): (&[BlockHash], Found),
        store: &mut Store,
        cache: &mut Cache<impl Memory>,
    ) {
        let (guard, Found(found)) = (found.pin_those_in_pool(cache), found);
        let mut pins = Live::with_capacity(found.len());
        let mut waiting = VecDeque::with_capacity(found.len());
        for (position, (&location, &block)) in found.iter().zip(blocks).enumerate() {
            match location {
                Location::Pool(page) => assert!(cache.pool.pin(&mut pins, page), "it is pinned"),
                Location::Host(place) => {
                    cache.pool.grow(&mut pins).expect("it was admitted");
                    waiting.push_back(Wanted { position, block, place: store.pin(place) });
                }
            }
        }
        cache.pool.release(guard);
        self.loads.push_back(Load {
            owner,
            pins,
            waiting,
            moving_from: None,
            has_failed: false,
            since: now,
            told_at: now,
        });
    }

    /// The owner of a load that has yet to bring that block.
    pub(super) fn loader_of(&self, block: BlockHash) -> Option<Owner> {
        let is_moving = self.channel.under_way().is_some_and(|it| it.blocks.contains(&block));
        let brings = |load: &&Load| {
            (is_moving && load.moving_from.is_some())
                || load.waiting.iter().any(|it| it.block == block)
        };
        self.loads.iter().find(brings).map(|it| it.owner)
    }

    /// How many pages the owner's load has, checked or not.
    pub(super) fn pages_of(&self, owner: Owner) -> usize {
        self.loads.iter().find(|it| it.owner == owner).map_or(0, |it| it.pins.pages().len())
    }

    /// Ends the move whose time has come, and starts the next.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        store: &mut Store,
        cache: &mut Cache<impl Memory>,
        outbox: &mut Outbox,
    ) {
        if let Some((pages, verdict)) = self.channel.take_ended(now) {
            outbox.counters.host_pages_loaded += pages.places.len() as u64;
            self.end_move(pages, verdict, store, cache);
            // Each move brings every load's next move nearer.
            for load in self.loads.iter_mut().filter(|it| !it.waiting.is_empty()) {
                outbox.progress(now, load.owner, &mut load.told_at);
            }
        }
        if self.channel.under_way().is_none()
            && let Some(next) = self.loads.iter().position(|it| !it.waiting.is_empty())
        {
            self.loads.rotate_left(next + 1);
            let (load, mut next) = (self.loads.back_mut().expect("it is there"), Move::default());
            load.moving_from = Some(load.pages_ready());
            let pages = load.waiting.len().min(Move::pages_max(cache));
            for Wanted { position, block, place } in load.waiting.drain(..pages) {
                assert!(
                    cache.pool.pin(&mut next.pins, load.pins.pages()[position]),
                    "it is pinned"
                );
                next.blocks.push(block);
                next.places.push(place);
            }
            self.channel.start(load.since, next, cache, outbox);
        }
    }

    /// A move with a bad page is forgotten whole. The attempt is ended as if it had been preempted,
    /// which blames no worker, and the next one computes what is missing.
    fn end_move(
        &mut self,
        Move { pins, blocks, places }: Move,
        verdict: Result<(), BrokenSeal>,
        store: &mut Store,
        cache: &mut Cache<impl Memory>,
    ) {
        match verdict {
            Ok(()) => cache.publish(pins.pages(), &blocks),
            Err(BrokenSeal) => places.iter().for_each(|place| store.discard(place.page())),
        }
        places.into_iter().for_each(|place| store.pool.unpin(place));
        cache.pool.release(pins);
        if let Some(load) = self.loads.iter_mut().rfind(|it| it.moving_from.is_some()) {
            load.moving_from = None;
            if verdict.is_err() {
                load.fail(store, &mut cache.pool);
            }
        }
    }

    /// Takes a load that has failed, or has all of its pages.
    pub(super) fn take_ended(&mut self) -> Option<Arrived> {
        let place = self.loads.iter().position(Load::has_ended)?;
        let Load { owner, pins, has_failed, .. } = self.loads.remove(place)?;
        Some(Arrived { owner, pages: if has_failed { Err(Failure::Preempted) } else { Ok(pins) } })
    }

    /// Safe at any moment: a move has pins of its own.
    pub(super) fn cancel(
        &mut self,
        is_cancelled: impl Fn(Owner) -> bool,
        store: &mut Store,
        pool: &mut Pool,
    ) {
        for load in self.loads.iter_mut().filter(|it| is_cancelled(it.owner)) {
            load.fail(store, pool);
        }
        self.loads.retain(|load| !is_cancelled(load.owner));
    }
}

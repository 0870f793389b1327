//! Copies a draining sidecar's cache into this one's, the most recently used pages first.
//!
//! It asks for a batch of [names](crate::listings), and fetches those that it lacks as it would any others: under
//! its own ticket, and with their seals checked. Each page takes the place in the order of eviction that it had
//! at its source. A page that is evicted there meanwhile costs only its batch.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_pool::{Live, Mark, Pool};
use baton_protocol::{BlockHash, CallerId, Reply};
use baton_transfer::{Cache, HostTier, Outbox};
use baton_transport::Memory;

use crate::engine::{Answer, Id};
use crate::fetches::{Extent, Fetches};

/// No engine counts that far.
const FIRST_ID: u64 = u64::MAX / 2;

/// So that one is loaded from host memory there while another is saved to it here.
const BATCHES_MAX: usize = 3;

/// Requests cannot have a batch's pages, so it takes at most this part of those that are available.
const POOL_DIVISOR: usize = 16;
const BATCH_PAGES_MAX: usize = 1024;

const FAILURES_IN_A_ROW_MAX: u8 = 3 * BATCHES_MAX as u8;

#[derive(Default)]
pub(crate) struct CacheCopy {
    running: Option<Running>,
    batches_begun: u64,
    pub(crate) pages_copied: u64,
}

struct Running {
    caller: CallerId,
    source: Arc<str>,
    until: Duration,
    /// How many more of the older pages it may take. None are left once the list has ended.
    pages_left: usize,
    /// Where those go, in [the tier that keeps them](keeper).
    mark: Mark,
    is_first_batch: bool,
    /// They end in this order.
    batches: VecDeque<Batch>,
    failures: u8,
}

struct Batch {
    id: Id,
    pages_asked: usize,
    /// How many of its first pages are newer than all earlier batches'.
    newer: usize,
    /// Once its fetch has ended.
    pins: Option<Live>,
}

impl CacheCopy {
    /// The copy fills what room there is, behind this cache's own pages. If that is under half of the cache,
    /// it takes the place of the oldest, up to half.
    pub(crate) fn begin(
        &mut self,
        now: Duration,
        (caller, source, time_max): (CallerId, Arc<str>, Duration),
        (pool, host): (&mut Pool, &mut HostTier),
        outbox: &mut Outbox,
    ) {
        if self.running.is_some() {
            return outbox.reply(caller, Reply::CacheCopied(false));
        }
        let keeper = keeper(pool, host);
        let (room, half) = (keeper.room(), (keeper.room() + keeper.counts().cached) / 2);
        let order = keeper.order();
        self.running = Some(Running {
            caller,
            source,
            until: now.saturating_add(time_max),
            pages_left: room.max(half),
            mark: if room >= half { order.mark_oldest() } else { order.mark_newest() },
            is_first_batch: true,
            batches: VecDeque::new(),
            failures: 0,
        });
    }

    /// Leaves only those of a batch's names that are not here. The first `newer` have just been used.
    pub(crate) fn listed(
        &mut self,
        (id, names, newer): (Id, &mut Vec<BlockHash>, usize),
        (cache, host): (&mut Cache<impl Memory>, &mut HostTier),
    ) {
        let Some(Running { pages_left, batches, .. }) = &mut self.running else { return };
        let Some(batch) = batches.iter_mut().find(|it| it.id == id) else { return };
        let is_last = names.len() < batch.pages_asked;
        let mut older = names.split_off(newer.min(names.len()));
        names.iter().rev().for_each(|&it| host.touch(it, cache));
        names.retain(|&it| !has(it, cache, host));
        older.retain(|&it| !has(it, cache, host));
        older.truncate(*pages_left);
        *pages_left = if is_last { 0 } else { *pages_left - older.len() };
        batch.newer = names.len();
        names.append(&mut older);
    }

    /// Takes the answer if it is to a batch.
    pub(crate) fn take(&mut self, answer: Answer, fetches: &mut Fetches) -> Option<Answer> {
        let (Answer::Pages { id, .. } | Answer::Failed { id, .. }) = answer;
        let Some(Running { batches, failures, .. }) = &mut self.running else {
            return Some(answer);
        };
        let Some(batch) = batches.iter_mut().find(|it| it.id == id) else { return Some(answer) };
        if let Answer::Failed { error, .. } = answer {
            tracing::warn!("a part of a draining worker's cache is lost: {error}");
            *failures += 1;
        } else {
            *failures = 0;
        }
        batch.pins = Some(fetches.release(id));
        None
    }

    /// Puts away the batches that have come, and ends the copy or begins more. True if it has begun any.
    pub(crate) fn advance(
        &mut self,
        now: Duration,
        (cache, host): (&mut Cache<impl Memory>, &mut HostTier),
        fetches: &mut Fetches,
        outbox: &mut Outbox,
    ) -> bool {
        let Some(running) = &mut self.running else { return false };
        // Or they might be evicted before they were in host memory.
        let is_saved = |pins: &Live, host: &HostTier| {
            pins.pages().last().is_none_or(|&it| !host.has_yet_to_save(it))
        };
        while let Some(Batch { pins: Some(pins), newer, .. }) =
            running.batches.pop_front_if(|it| it.pins.as_ref().is_some_and(|it| is_saved(it, host)))
        {
            self.pages_copied += pins.pages().len() as u64;
            put_away(pins, newer, &running.mark, &mut cache.pool, host);
        }
        let has_failed = running.failures >= FAILURES_IN_A_ROW_MAX;
        if has_failed || running.pages_left == 0 || now >= running.until {
            if let Some(Running { caller, mark, .. }) =
                self.running.take_if(|it| it.batches.is_empty())
            {
                keeper(&mut cache.pool, host).order().unmark(mark);
                outbox.reply(caller, Reply::CacheCopied(!has_failed));
            }
            return false;
        }
        let pages = (cache.pool.available() / POOL_DIVISOR).clamp(1, BATCH_PAGES_MAX);
        let has_room = running.batches.len() < BATCHES_MAX;
        while running.batches.len() < BATCHES_MAX {
            self.batches_begun += 1;
            let id = Id(FIRST_ID + self.batches_begun);
            let is_first = std::mem::take(&mut running.is_first_batch);
            let extent = Extent::Listed { pages: pages as u32, is_first };
            fetches.begin(now, id, &running.source, (Vec::new(), 0), extent);
            running.batches.push_back(Batch { id, pages_asked: pages, newer: 0, pins: None });
        }
        has_room
    }
}

/// The larger tier.
fn keeper<'a>(pool: &'a mut Pool, host: &'a mut HostTier) -> &'a mut Pool {
    host.pool().filter(|it| it.size() > pool.size()).unwrap_or(pool)
}

/// The first `newer` pages are cached as if they had just been used, and the others at the mark.
fn put_away(mut pins: Live, newer: usize, mark: &Mark, pool: &mut Pool, host: &mut HostTier) {
    let older = pins.pages().get(newer..).unwrap_or_default().to_vec();
    pool.release(pins.split_off(pins.pages().len() - older.len()));
    pool.release(pins);
    let is_kept_in_host = host.size() > pool.size();
    for page in older {
        if is_kept_in_host { host.evict_to(mark, page, pool) } else { pool.move_to(mark, page) }
    }
}

/// A spare copy does not count: it is evicted first, and would not be handed on.
fn has(name: BlockHash, cache: &Cache<impl Memory>, host: &HostTier) -> bool {
    cache.find(name).is_some_and(|it| !cache.pool.is_spare(it)) || host.keeps(name)
}

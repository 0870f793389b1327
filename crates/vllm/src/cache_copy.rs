//! Copies a draining sidecar's cache into another's, the most recently used pages first.
//!
//! The successor asks for a batch of names, and fetches those that it lacks as it would any others: under
//! its own ticket, and with their seals checked. A page that is evicted meanwhile costs only its batch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_pool::Pool;
use baton_protocol::{BlockHash, CallerId, Reply};
use baton_transfer::{Cache, HostTier, Outbox};
use baton_transport::Memory;
use rustc_hash::FxHashSet;

use crate::engine::{Answer, Id};
use crate::fetches::{Extent, Fetches};

/// No engine counts that far.
const BATCH: Id = Id(u64::MAX);

/// Requests cannot have a batch's pages, so it takes at most this part of those that are available.
const POOL_DIVISOR: usize = 8;
const BATCH_PAGES_MAX: usize = 2048;

const FAILURES_IN_A_ROW_MAX: u8 = 3;

/// The source's side.
#[derive(Default)]
pub(crate) struct Listings {
    /// The names that each caller has yet to be told, with the next last.
    unlisted: BTreeMap<CallerId, Vec<BlockHash>>,
}

/// The successor's side.
#[derive(Default)]
pub(crate) struct CacheCopy {
    running: Option<Running>,
    pub(crate) pages_copied: u64,
}

struct Running {
    caller: CallerId,
    source: Arc<str>,
    until: Duration,
    /// How many more names it wants to be told.
    pages_left: usize,
    is_first_batch: bool,
    is_fetching: bool,
    failures: u8,
}

impl Listings {
    pub(crate) fn next(
        &mut self,
        caller: CallerId,
        (pages, is_first): (u32, bool),
        (cache, host): (&Cache<impl Memory>, &HostTier),
    ) -> Vec<BlockHash> {
        let unlisted = self.unlisted.entry(caller).or_default();
        if is_first {
            let mut seen = FxHashSet::default();
            *unlisted = cache.kept().chain(host.kept()).filter(|&it| seen.insert(it)).collect();
            unlisted.reverse();
        }
        let names = std::iter::from_fn(|| unlisted.pop());
        names.filter(|&it| has(it, cache, host)).take(pages as usize).collect()
    }

    pub(crate) fn hang_up(&mut self, caller: CallerId) {
        self.unlisted.remove(&caller);
    }
}

impl CacheCopy {
    /// It takes the place of at most half of this cache, or of all that is free.
    pub(crate) fn begin(
        &mut self,
        now: Duration,
        (caller, source, time_max): (CallerId, Arc<str>, Duration),
        (pool, host): (&Pool, &HostTier),
        outbox: &mut Outbox,
    ) {
        if self.running.is_some() {
            return outbox.reply(caller, Reply::CacheCopied(false));
        }
        let free = pool.counts().free.max(host.counts().free);
        self.running = Some(Running {
            caller,
            source,
            until: now.saturating_add(time_max),
            pages_left: free.max(pool.size().max(host.size()) / 2),
            is_first_batch: true,
            is_fetching: false,
            failures: 0,
        });
    }

    /// Leaves only those of the source's next names that are not here.
    pub(crate) fn listed(
        &mut self,
        names: &mut Vec<BlockHash>,
        (cache, host): (&Cache<impl Memory>, &HostTier),
    ) {
        let Some(Running { pages_left, is_first_batch, .. }) = &mut self.running else { return };
        *pages_left = if names.is_empty() { 0 } else { pages_left.saturating_sub(names.len()) };
        *is_first_batch = false;
        names.retain(|&it| !has(it, cache, host));
    }

    /// Takes the answer if it is to a batch.
    pub(crate) fn take(
        &mut self,
        answer: Answer,
        pool: &mut Pool,
        fetches: &mut Fetches,
    ) -> Option<Answer> {
        let Some(running) = &mut self.running else { return Some(answer) };
        match answer {
            Answer::Pages { id: BATCH, .. } => running.failures = 0,
            Answer::Failed { id: BATCH, error, .. } => {
                tracing::warn!("a part of a draining worker's cache is lost: {error}");
                running.failures += 1;
            }
            other => return Some(other),
        }
        let pins = fetches.release(BATCH);
        self.pages_copied += pins.pages().len() as u64;
        pool.release(pins);
        running.is_fetching = false;
        None
    }

    /// Ends the copy, or begins its next batch. True if it has begun one.
    pub(crate) fn advance(
        &mut self,
        now: Duration,
        (pool, host): (&Pool, &HostTier),
        fetches: &mut Fetches,
        outbox: &mut Outbox,
    ) -> bool {
        let Some(running) = self.running.as_mut().filter(|it| !it.is_fetching) else {
            return false;
        };
        let has_failed = running.failures == FAILURES_IN_A_ROW_MAX;
        if has_failed || running.pages_left == 0 || now >= running.until {
            outbox.reply(running.caller, Reply::CacheCopied(!has_failed));
            self.running = None;
            return false;
        }
        let pages = (pool.available() / POOL_DIVISOR).clamp(1, BATCH_PAGES_MAX);
        // Or it would evict the last batches before they were in host memory.
        running.is_fetching = host.pages_unsaved() <= pages;
        if running.is_fetching {
            let pages = pages.min(running.pages_left) as u32;
            let extent = Extent::Listed { pages, is_first: running.is_first_batch };
            fetches.begin(now, BATCH, &running.source, (Vec::new(), 0), extent);
        }
        running.is_fetching
    }
}

/// A spare copy does not count: it is evicted first, and would not be handed on.
fn has(name: BlockHash, cache: &Cache<impl Memory>, host: &HostTier) -> bool {
    cache.find(name).is_some_and(|it| !cache.pool.is_spare(it)) || host.keeps(name)
}

//! Tells a successor the names of this sidecar's pages, a batch at a time.
//!
//! ```text
//! first in each batch: pages that have been used since the last
//! then, in this order: the pool's live pages ─▶ its cached ones, newest first ─▶ the same of host memory
//! ```
//!
//! Nothing is walked but what a batch lists, and the cache goes on changing between batches.

use std::collections::BTreeMap;
use std::mem;

use baton_pool::{Mark, Page, PageId, Pool};
use baton_protocol::{BlockHash, CallerId};
use baton_transfer::{Cache, HostTier};
use baton_transport::Memory;
use rustc_hash::FxHashMap;

/// A batch has left before so many more are asked for.
const BATCHES_REMEMBERED: u32 = 4;

#[derive(Default)]
pub(crate) struct Listings(BTreeMap<CallerId, Listing>);

struct Listing {
    /// The pool's pages beyond it have been used since the last batch.
    used_since: Mark,
    rest: Rest,
    /// The names in the latest batches, and whether each was only in host memory. Sending a page makes it
    /// the pool's newest, and is no reason to list it again.
    lately_listed: [FxHashMap<BlockHash, bool>; 2],
    batches: u32,
}

/// The older pages that have yet to be listed.
enum Rest {
    InPool(Walk),
    InHost(Walk),
    None,
}

/// Over one tier's pages that are not spare.
struct Walk {
    /// None once the live ones have been listed.
    live_from: Option<PageId>,
    cached_from: Mark,
}

impl Listings {
    /// Up to that many names, and how many of the first are newer than all that were listed before.
    /// A caller that begins again is told only of those.
    pub(crate) fn next(
        &mut self,
        caller: CallerId,
        (pages, is_first): (usize, bool),
        (cache, host): (&mut Cache<impl Memory>, &mut HostTier),
    ) -> (Vec<BlockHash>, usize) {
        let listing = self.0.entry(caller).or_insert_with(|| Listing::new(&mut cache.pool));
        if is_first && listing.batches > 0 {
            listing.rest.end(&mut cache.pool, host);
        }
        listing.batches += 1;
        if listing.batches.is_multiple_of(BATCHES_REMEMBERED) {
            listing.lately_listed.swap(0, 1);
            listing.lately_listed[0].clear();
        }
        let mut names = Vec::new();
        while names.len() < pages
            && let Some(id) = cache.pool.order().pass_newer(&listing.used_since)
        {
            let page = cache.pool.page(id);
            let Some(name) = cache.name_if_full(page) else { continue };
            match listing.note(name, false) {
                None => names.push(name),
                // Or the copy would push this worker's own conversations out of its pool.
                Some(true) => cache.pool.discard(page),
                Some(false) => {}
            }
        }
        names.reverse();
        let newer = names.len();
        while names.len() < pages
            && let Some((name, is_only_in_host)) = listing.rest.next(cache, host)
        {
            names.extend(listing.note(name, is_only_in_host).is_none().then_some(name));
        }
        (names, newer)
    }

    pub(crate) fn hang_up(&mut self, caller: CallerId, pool: &mut Pool, host: &mut HostTier) {
        if let Some(mut listing) = self.0.remove(&caller) {
            listing.rest.end(pool, host);
            pool.order().unmark(listing.used_since);
        }
    }
}

impl Listing {
    fn new(pool: &mut Pool) -> Self {
        let (used_since, rest) = (pool.order().mark_newest(), Rest::InPool(Walk::new(pool)));
        Self { used_since, rest, lately_listed: Default::default(), batches: 0 }
    }

    /// Remembers a name that is to be listed. If it lately was, returns what was noted then.
    fn note(&mut self, name: BlockHash, is_only_in_host: bool) -> Option<bool> {
        let noted = self.lately_listed.iter().find_map(|it| it.get(&name).copied());
        noted.or_else(|| self.lately_listed[0].insert(name, is_only_in_host))
    }
}

impl Rest {
    fn next(
        &mut self,
        cache: &mut Cache<impl Memory>,
        host: &mut HostTier,
    ) -> Option<(BlockHash, bool)> {
        loop {
            let name = match self {
                Self::InPool(walk) => walk.next(&mut cache.pool).map(|it| cache.name_if_full(it)),
                Self::InHost(walk) => walk.next(host.pool()?).map(|it| host.name_of(it)),
                Self::None => return None,
            };
            match name {
                Some(Some(name)) => return Some((name, cache.find(name).is_none())),
                Some(None) => {}
                None if self.end(&mut cache.pool, host) => {
                    *self = Self::InHost(Walk::new(host.pool()?));
                }
                None => {}
            }
        }
    }

    /// True if it was still in the pool.
    fn end(&mut self, pool: &mut Pool, host: &mut HostTier) -> bool {
        let was_in_pool = matches!(self, Self::InPool(_));
        match (mem::replace(self, Self::None), host.pool()) {
            (Self::InPool(walk), _) => pool.order().unmark(walk.cached_from),
            (Self::InHost(walk), Some(host)) => host.order().unmark(walk.cached_from),
            _ => {}
        }
        was_in_pool
    }
}

impl Walk {
    fn new(pool: &mut Pool) -> Self {
        Self { live_from: Some(PageId(0)), cached_from: pool.order().mark_newest() }
    }

    fn next(&mut self, pool: &mut Pool) -> Option<Page> {
        let live = self.live_from.and_then(|it| pool.next_live_and_kept(it));
        self.live_from = live.map(|it| PageId(it.0 + 1));
        live.or_else(|| pool.order().pass_older(&self.cached_from)).map(|id| pool.page(id))
    }
}

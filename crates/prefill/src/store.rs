//! Prefill's own pool, which is also its prefix cache.
//!
//! A page stays pinned until its bytes have been copied out. Were it reused sooner, a valid ticket
//! would carry a stranger's data, and no fence at the receiver could tell. After that a full page
//! stays, under its [`BlockHash`], until its memory is needed. An origin starts from the tenant, so no
//! tenant can hit, or time, another's pages.

use std::hash::BuildHasher;

use baton_model::seal;
use baton_model::{INITIAL_STATE, PAGE_TOKENS, PageLayout, TokenId, next_state};
use baton_protocol::BlockHash;
use foldhash::fast::RandomState;
use hashbrown::HashTable;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counts {
    pub free: usize,
    pub pinned: usize,
    pub cached: usize,
}

/// A pin on one page. It is not `Clone`: giving it back ends the right to read.
#[derive(Debug)]
pub(crate) struct Pin(u32);

pub(crate) struct Store {
    pub(crate) layout: PageLayout,
    bytes: Vec<u8>,
    /// The pages that have been used so far, after a sentinel at [`RING`].
    pages: Vec<Page>,
    free: Vec<u32>,
    /// The pages that have an origin. Evictions leave tombstones, and a table that is over half full
    /// clears those by doubling, perhaps hours after the cache has filled. So it starts twice as large.
    by_origin: HashTable<u32>,
    hasher: RandomState,
    counts: Counts,
}

/// Cached pages without a pin form a ring through this sentinel, least recently used first.
const RING: u32 = 0;

#[derive(Default)]
struct Page {
    pins: u32,
    origin: Option<BlockHash>,
    previous: u32,
    next: u32,
}

impl Store {
    pub(crate) fn new(layout: PageLayout, pages: u32) -> Self {
        Self {
            layout,
            bytes: vec![0; pages as usize * seal::sealed_bytes(layout)],
            pages: vec![Page::default()],
            free: Vec::new(),
            by_origin: HashTable::with_capacity(2 * pages as usize),
            hasher: RandomState::default(),
            counts: Counts { free: pages as usize, pinned: 0, cached: 0 },
        }
    }

    pub(crate) fn size(&self) -> usize {
        self.counts.free + self.counts.pinned + self.counts.cached
    }

    /// How many pages [`Store::pin_blank`] could give.
    pub(crate) fn unpinned(&self) -> usize {
        self.counts.free + self.counts.cached
    }

    pub(crate) fn counts(&self) -> Counts {
        self.counts
    }

    pub(crate) fn pin_cached(&mut self, origin: BlockHash) -> Option<Pin> {
        let page = self.find(origin)?;
        if self.page(page).pins == 0 {
            self.leave_ring(page);
            self.counts.pinned += 1;
        }
        self.page(page).pins += 1;
        Some(Pin(page))
    }

    /// A page to compute into: a free one, or else the cached one that was used longest ago.
    pub(crate) fn pin_blank(&mut self) -> Option<Pin> {
        let page = if self.counts.free > 0 {
            self.counts.free -= 1;
            self.free.pop().unwrap_or_else(|| {
                self.pages.push(Page::default());
                self.pages.len() as u32 - 1
            })
        } else {
            let oldest = self.page(RING).next;
            let origin = self.page(oldest).origin.take()?;
            let entry = self.by_origin.find_entry(self.hash(origin), |&page| page == oldest);
            entry.expect("a page with an origin is in the table").remove();
            self.leave_ring(oldest);
            oldest
        };
        self.page(page).pins = 1;
        self.counts.pinned += 1;
        Some(Pin(page))
    }

    pub(crate) fn unpin(&mut self, Pin(page): Pin) {
        self.page(page).pins -= 1;
        if self.page(page).pins > 0 {
            return;
        }
        self.counts.pinned -= 1;
        if self.page(page).origin.is_some() {
            self.join_ring(page);
        } else {
            self.free.push(page);
            self.counts.free += 1;
        }
    }

    /// Last page first, so that a prefix outlives everything that depends on it.
    pub(crate) fn unpin_all(&mut self, pins: Vec<Pin>) {
        pins.into_iter().rev().for_each(|pin| self.unpin(pin));
    }

    /// Computes and seals the page at `position`, from `tokens` and the page before it.
    pub(crate) fn compute(
        &mut self,
        pins: &[Pin],
        position: usize,
        tokens: &[TokenId],
        origin: BlockHash,
    ) {
        let (layout, Pin(page)) = (self.layout, &pins[position]);
        let mut state = match position.checked_sub(1) {
            Some(previous) => layout.state(self.sealed(&pins[previous]), PAGE_TOKENS - 1),
            None => INITIAL_STATE,
        };
        let range = self.range(*page);
        let bytes = &mut self.bytes[range];
        if tokens.len() < PAGE_TOKENS {
            bytes.fill(0);
        }
        for (slot, &token) in tokens.iter().enumerate() {
            state = next_state(state, token);
            layout.write_state(bytes, slot, state);
        }
        seal::seal(bytes, position, origin);

        if tokens.len() == PAGE_TOKENS && self.find(origin).is_none() {
            self.cache(*page, origin);
        }
    }

    pub(crate) fn sealed(&self, Pin(page): &Pin) -> &[u8] {
        &self.bytes[self.range(*page)]
    }

    fn find(&self, origin: BlockHash) -> Option<u32> {
        let has_origin = |&page: &u32| self.pages[page as usize].origin == Some(origin);
        self.by_origin.find(self.hash(origin), has_origin).copied()
    }

    fn cache(&mut self, page: u32, origin: BlockHash) {
        self.page(page).origin = Some(origin);
        let hash = |&page: &u32| {
            self.hasher.hash_one(self.pages[page as usize].origin.expect("it is in the table"))
        };
        self.by_origin.insert_unique(hash(&page), page, hash);
    }

    fn hash(&self, origin: BlockHash) -> u64 {
        self.hasher.hash_one(origin)
    }

    fn range(&self, page: u32) -> std::ops::Range<usize> {
        let length = seal::sealed_bytes(self.layout);
        (page as usize - 1) * length..page as usize * length
    }

    fn page(&mut self, page: u32) -> &mut Page {
        &mut self.pages[page as usize]
    }

    fn join_ring(&mut self, page: u32) {
        let newest = self.page(RING).previous;
        (self.page(page).previous, self.page(page).next) = (newest, RING);
        (self.page(newest).next, self.page(RING).previous) = (page, page);
        self.counts.cached += 1;
    }

    fn leave_ring(&mut self, page: u32) {
        let Page { previous, next, .. } = *self.page(page);
        (self.page(previous).next, self.page(next).previous) = (next, previous);
        self.counts.cached -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn computed(store: &mut Store, pages: usize) -> (Vec<Pin>, Vec<BlockHash>) {
        let tokens = vec![TokenId(7); pages * PAGE_TOKENS];
        let origins: Vec<_> = BlockHash([0; 16]).chain(&tokens).collect();
        let pins: Vec<_> = (0..pages).map(|_| store.pin_blank().unwrap()).collect();
        for (position, tokens) in tokens.chunks(PAGE_TOKENS).enumerate() {
            store.compute(&pins, position, tokens, origins[position]);
        }
        (pins, origins)
    }

    #[test]
    fn a_cached_page_is_not_evicted_while_anyone_has_it_pinned() {
        let mut store = Store::new(PageLayout::default(), 1);
        let (pins, origins) = computed(&mut store, 1);
        let second = store.pin_cached(origins[0]).unwrap();
        store.unpin_all(pins);
        assert!(store.pin_blank().is_none());
        store.unpin(second);
        assert!(store.pin_blank().is_some());
        assert!(store.pin_cached(origins[0]).is_none());
    }

    #[test]
    fn the_table_of_origins_does_not_grow_however_long_the_cache_churns() {
        let mut store = Store::new(PageLayout::default(), 100);
        let bytes = store.by_origin.allocation_size();
        let tokens = vec![TokenId(7); 100_000 * PAGE_TOKENS];
        for origin in BlockHash([0; 16]).chain(&tokens) {
            let pins = vec![store.pin_blank().unwrap()];
            store.compute(&pins, 0, &tokens[..PAGE_TOKENS], origin);
            store.unpin_all(pins);
        }
        assert_eq!((store.by_origin.len(), store.by_origin.allocation_size()), (100, bytes));
    }

    #[test]
    fn a_prompt_is_evicted_from_its_end() {
        let mut store = Store::new(PageLayout::default(), 3);
        let (pins, origins) = computed(&mut store, 3);
        store.unpin_all(pins);
        store.pin_blank().unwrap();
        assert_eq!(store.counts(), Counts { free: 0, pinned: 1, cached: 2 });
        let hits: Vec<_> =
            origins.iter().map(|&origin| store.pin_cached(origin).is_some()).collect();
        assert_eq!(hits, [true, true, false]);
    }
}

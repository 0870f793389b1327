//! Which pages have names, how many streams hold each, and which idle one goes first.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};

use crate::PageId;

/// Says what a page holds. It must be a cryptographic hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Name(pub u128);

#[derive(Default)]
struct LowBits(u64);

impl Hasher for LowBits {
    fn write(&mut self, _: &[u8]) {
        unreachable!("only names are hashed");
    }

    fn write_u128(&mut self, name: u128) {
        self.0 = name as u64;
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Slot {
    name: Option<Name>,
    /// Holders beyond the first.
    sharers: u32,
    is_idle: bool,
    previous: u32,
    next: u32,
}

/// Idle pages form a ring through the last slot, least recently used first.
#[derive(Debug)]
pub(crate) struct Cache {
    slots: Vec<Slot>,
    by_name: HashMap<Name, PageId, BuildHasherDefault<LowBits>>,
    pub(crate) idle: usize,
    pub(crate) sharers: usize,
}

impl Cache {
    pub(crate) fn new(pages: u32) -> Self {
        let slot = Slot { previous: pages, next: pages, ..Slot::default() };
        let slots = vec![slot; pages as usize + 1];
        Self { slots, by_name: HashMap::default(), idle: 0, sharers: 0 }
    }

    pub(crate) fn hold(&mut self, name: Name) -> Option<PageId> {
        let page = *self.by_name.get(&name)?;
        if self.slot(page.0).is_idle {
            self.leave_ring(page.0);
        } else {
            self.slot(page.0).sharers += 1;
            self.sharers += 1;
        }
        Some(page)
    }

    /// Whether the page is kept, for another holder or for its name.
    pub(crate) fn release(&mut self, PageId(page): PageId) -> bool {
        if self.slot(page).sharers > 0 {
            self.slot(page).sharers -= 1;
            self.sharers -= 1;
            return true;
        }
        let Some(name) = self.slot(page).name else { return false };
        let ring = self.slots.len() as u32 - 1;
        let previous = std::mem::replace(&mut self.slot(ring).previous, page);
        self.slot(previous).next = page;
        *self.slot(page) =
            Slot { name: Some(name), sharers: 0, is_idle: true, previous, next: ring };
        self.idle += 1;
        true
    }

    pub(crate) fn name(&mut self, page: PageId, name: Name) {
        if self.slot(page.0).name.is_none() && *self.by_name.entry(name).or_insert(page) == page {
            self.slot(page.0).name = Some(name);
        }
    }

    pub(crate) fn forget(&mut self, page: PageId) {
        if let Some(name) = self.slot(page.0).name.take() {
            self.by_name.remove(&name);
        }
    }

    pub(crate) fn evict(&mut self) -> Option<PageId> {
        let oldest = self.slots.last().filter(|_| self.idle > 0)?.next;
        self.leave_ring(oldest);
        self.forget(PageId(oldest));
        Some(PageId(oldest))
    }

    fn leave_ring(&mut self, page: u32) {
        let Slot { previous, next, .. } = *self.slot(page);
        (self.slot(previous).next, self.slot(next).previous) = (next, previous);
        self.slot(page).is_idle = false;
        self.idle -= 1;
    }

    fn slot(&mut self, page: u32) -> &mut Slot {
        &mut self.slots[page as usize]
    }
}

//! A pool's memory that knows who may touch each page, and crashes the run if anyone else does.

use std::cell::Cell;
use std::sync::Arc;

use baton_pool::{Page, Pool};
use baton_transport::Memory;
use parking_lot::Mutex;

/// Before each page's bytes: the generation of its last write, and who has had it since.
const STAMP_BYTES: usize = 16;

/// The low byte of a stamp. A stamp of zero is a page that nobody has touched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Party {
    Nic = 1,
    Worker,
}

/// One party's mapping of the pool.
pub(crate) struct CheckedMemory {
    party: Party,
    pages: usize,
    page_bytes: usize,
    /// If not, it is plain memory, and stray writes are left to the seals.
    is_checked: bool,
    shared: Arc<Mutex<Shared>>,
}

#[derive(Default)]
struct Shared {
    /// Grows with use, so that thousands of mostly empty pools fit in one machine.
    slots: Vec<u8>,
    /// What the NIC has written since the last audit.
    unaudited: Vec<Page>,
}

impl CheckedMemory {
    /// Fresh memory, as its worker maps it.
    pub(crate) fn new(pages: u32, page_bytes: usize, is_checked: bool) -> Self {
        Self {
            party: Party::Worker,
            pages: pages as usize,
            page_bytes,
            is_checked,
            shared: Arc::default(),
        }
    }

    pub(crate) fn for_worker(&self) -> Self {
        Self { party: Party::Worker, shared: self.shared.clone(), ..*self }
    }

    pub(crate) fn for_nic(&self) -> Self {
        Self { party: Party::Nic, shared: self.shared.clone(), ..*self }
    }

    /// Holds the NIC's latest writes against the pool's books. Call it before the worker hears of them.
    pub(crate) fn audit(&self, pool: &Pool) {
        for page in self.shared.lock().unaudited.drain(..) {
            let current = pool.generation(page.id);
            assert!(current == page.generation, "a stale write: to {page:?}, now at {current:?}");
        }
    }

    /// Stamps the page as this party's, and passes on its bytes.
    fn touch(&self, page: Page, is_write: bool, access: impl FnOnce(&mut [u8])) {
        assert!((page.id.0 as usize) < self.pages, "no such page");
        let (slots, slot_bytes) = (&mut self.shared.lock().slots, STAMP_BYTES + self.page_bytes);
        let start = page.id.0 as usize * slot_bytes;
        if slots.len() < start + slot_bytes {
            slots.resize(start + slot_bytes, 0);
        }
        let (stamp, bytes) = slots[start..][..slot_bytes].split_first_chunk_mut().expect("it fits");
        if !self.is_checked {
            return access(bytes);
        }
        let last = u128::from_le_bytes(*stamp);
        let ours = u128::from(page.generation.0) << 8 | self.party as u128;

        // Stamps only rise. The worker's is above the NIC's, so a page is live from the worker's first look.
        let is_same_generation = last != 0 && last >> 8 == ours >> 8;
        assert!(ours >= last || is_same_generation, "a stale write or read: {page:?} was reused");
        assert!(ours >= last, "a stale write: to {page:?}, which is live");
        assert!(is_write || is_same_generation, "{page:?} was read before it was written");
        *stamp = ours.to_le_bytes();
        access(bytes);
    }
}

impl Memory for CheckedMemory {
    fn pages(&self) -> usize {
        self.pages
    }

    fn page_bytes(&self) -> usize {
        self.page_bytes
    }

    fn read(&self, page: Page, offset: usize, copy: &mut [u8]) {
        self.touch(page, false, |bytes| copy.copy_from_slice(&bytes[offset..][..copy.len()]));
    }

    fn write(&mut self, page: Page, offset: usize, new: &[u8]) {
        self.touch(page, true, |bytes| bytes[offset..][..new.len()].copy_from_slice(new));
        if self.party == Party::Nic && self.is_checked {
            self.shared.lock().unaudited.push(page);
        }
    }
}

/// Memory as a job or the sender has it. The worker cannot stop those, so their pages must be pinned.
pub(crate) struct ThreadView<'a, M> {
    memory: &'a mut M,
    pool: &'a Pool,
    unpinned_uses: Cell<usize>,
}

impl<'a, M> ThreadView<'a, M> {
    pub(crate) fn new(memory: &'a mut M, pool: &'a Pool) -> Self {
        Self { memory, pool, unpinned_uses: Cell::new(0) }
    }

    pub(crate) fn unpinned_uses(&self) -> usize {
        self.unpinned_uses.get()
    }

    fn note(&self, page: Page) {
        self.unpinned_uses.update(|uses| uses + usize::from(self.pool.pins(page) < Some(1)));
    }
}

impl<M: Memory> Memory for ThreadView<'_, M> {
    fn pages(&self) -> usize {
        self.memory.pages()
    }

    fn page_bytes(&self) -> usize {
        self.memory.page_bytes()
    }

    fn read(&self, page: Page, offset: usize, bytes: &mut [u8]) {
        self.note(page);
        self.memory.read(page, offset, bytes);
    }

    fn write(&mut self, page: Page, offset: usize, bytes: &[u8]) {
        self.note(page);
        self.memory.write(page, offset, bytes);
    }
}

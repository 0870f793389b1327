//! A pool's memory that notes what the NIC copies and its worker reads, to catch a stale write in the act.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use baton_model::PageLayout;
use baton_pool::{Page, PageId, Pool};
use baton_transport::Memory;
use baton_worker::sealed_bytes;

/// Of a page with its seal.
pub fn page_bytes() -> usize {
    sealed_bytes(PageLayout::default())
}

/// The worker's handle to the memory, or the NIC's.
#[derive(Clone)]
pub struct Ram {
    shared: Rc<RefCell<Shared>>,
    is_the_nics: bool,
}

#[derive(Default)]
struct Shared {
    pages: Vec<Vec<u8>>,
    read: BTreeSet<Page>,
    /// By the NIC, since [`Ram::stray_copies`] was last called.
    copied: Vec<Page>,
    uses_by_worker: usize,
}

impl Ram {
    pub fn new(pages: u32) -> Self {
        let pages = vec![vec![0; page_bytes()]; pages as usize];
        Self { shared: Rc::new(Shared { pages, ..Shared::default() }.into()), is_the_nics: false }
    }

    pub fn for_nic(&self) -> Self {
        Self { is_the_nics: true, ..self.clone() }
    }

    /// How many of the NIC's copies since the last call hit a page that had been freed since its
    /// ticket was issued, or that the worker had begun to read. Call it before that acts again.
    pub fn stray_copies(&self, pool: &Pool) -> usize {
        let Shared { read, copied, .. } = &mut *self.shared.borrow_mut();
        let is_stray =
            |page: &Page| pool.generation(page.id) != page.generation || read.contains(page);
        copied.drain(..).filter(is_stray).count()
    }

    pub fn uses_by_worker(&self) -> usize {
        self.shared.borrow().uses_by_worker
    }

    pub fn bytes(&self, page: PageId) -> Vec<u8> {
        self.shared.borrow().pages[page.0 as usize].clone()
    }

    pub fn flip_a_bit(&self, page: PageId) {
        self.shared.borrow_mut().pages[page.0 as usize][0] ^= 1;
    }
}

impl Memory for Ram {
    fn pages(&self) -> usize {
        self.shared.borrow().pages.len()
    }

    fn page_bytes(&self) -> usize {
        page_bytes()
    }

    fn read(&self, page: Page, offset: usize, bytes: &mut [u8]) {
        let mut shared = self.shared.borrow_mut();
        bytes.copy_from_slice(&shared.pages[page.id.0 as usize][offset..][..bytes.len()]);
        shared.read.insert(page);
        shared.uses_by_worker += 1;
    }

    fn write(&mut self, page: Page, offset: usize, bytes: &[u8]) {
        let mut shared = self.shared.borrow_mut();
        shared.pages[page.id.0 as usize][offset..][..bytes.len()].copy_from_slice(bytes);
        if self.is_the_nics {
            shared.copied.push(page);
        } else {
            shared.uses_by_worker += 1;
        }
    }
}

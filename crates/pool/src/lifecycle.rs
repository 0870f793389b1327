//! The life of a page.
//!
//! ```text
//!              open               accept(Proof)
//!     free ──────────▶ receiving ───────────────▶ live ──┐
//!     ▲  ▲                 │                             │
//!     │  │                 │ cancel                      │ free
//!     │  │ reclaim(Proof)  ▼                             │
//!     │  └──────────── quarantined                       │
//!     └──────────────────────────────────────────────────┘
//! ```
//!
//! A remote machine can write a page while it is receiving or quarantined. Both ways out of those
//! states take a [`Proof`], and every way back to free advances the page's generation.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::{Generation, Incarnation, Key, Page, PageId, Ticket};

/// A fixed number of pages, each in exactly one state.
///
/// ```
/// use baton_pool::{Incarnation, Key, Pool, Proof};
///
/// let mut pool = Pool::new(Incarnation(1), 4);
/// let transfer = pool.open(Key([7; 16]), 4).unwrap();
///
/// let key = pool.cancel(transfer); // Its writes may still be on their way.
/// assert!(pool.open(Key([8; 16]), 1).is_none());
///
/// pool.reclaim(Proof::closed_by_nic(key)); // The NIC has answered.
/// assert!(pool.open(Key([8; 16]), 1).is_some());
/// ```
///
/// Pages that are being written cannot be freed:
///
/// ```compile_fail
/// # use baton_pool::{Incarnation, Key, Pool};
/// # let mut pool = Pool::new(Incarnation(1), 4);
/// let transfer = pool.open(Key([7; 16]), 4).unwrap();
/// pool.free(transfer);
/// ```
#[derive(Debug)]
pub struct Pool {
    incarnation: Incarnation,
    generations: Vec<Generation>,
    /// A stack: the page freed last goes out first. Instant reuse is the dangerous case, so it had
    /// better be the everyday one.
    free: Vec<PageId>,
    quarantine: BTreeMap<Key, Vec<Page>>,
    counts: Counts,
}

/// How many pages are in each state. They always add up to the pool's size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize)]
pub struct Counts {
    pub free: usize,
    pub receiving: usize,
    pub live: usize,
    pub quarantined: usize,
}

/// Pages that a remote machine may be writing.
#[derive(Debug)]
#[must_use = "a transfer's pages stay receiving until `Pool::accept` or `Pool::cancel`"]
pub struct Transfer {
    ticket: Ticket,
}

/// Pages that only this machine can write.
#[derive(Debug)]
#[must_use = "live pages go back to the pool only through `Pool::free`"]
pub struct Live {
    pages: Vec<Page>,
}

/// Evidence that no write under a key can ever land again.
///
/// There are two kinds, and a timer, a lost connection or the sender's word is neither.
#[derive(Debug)]
pub struct Proof(Key);

impl Proof {
    /// The NIC has said that it refuses the key, and that no copy under it is under way.
    pub fn closed_by_nic(key: Key) -> Self {
        Self(key)
    }

    /// The only NIC that was ever told of the key has been seen to exit.
    pub fn nic_exited(key: Key) -> Self {
        Self(key)
    }
}

impl Pool {
    pub fn new(incarnation: Incarnation, pages: u32) -> Self {
        Self {
            incarnation,
            generations: vec![Generation(0); pages as usize],
            free: (0..pages).rev().map(PageId).collect(),
            quarantine: BTreeMap::new(),
            counts: Counts { free: pages as usize, ..Counts::default() },
        }
    }

    /// free → receiving, if there are enough pages. `key` must never have been used before.
    pub fn open(&mut self, key: Key, pages: usize) -> Option<Transfer> {
        assert!(pages > 0, "a ticket names at least one page");
        if pages > self.free.len() {
            return None;
        }
        let pages: Vec<Page> = (0..pages).map_while(|_| self.take()).collect();
        self.counts.receiving += pages.len();
        let ticket = Ticket { incarnation: self.incarnation, key, pages };
        Some(Transfer { ticket })
    }

    /// receiving → live. Success needs proof too, or a duplicate write could land afterwards.
    pub fn accept(&mut self, transfer: Transfer, Proof(key): Proof) -> Live {
        assert_eq!(transfer.ticket.incarnation, self.incarnation, "another pool's transfer");
        assert_eq!(transfer.ticket.key, key, "another ticket's proof");
        let pages = transfer.ticket.pages;
        self.counts.receiving -= pages.len();
        self.counts.live += pages.len();
        Live { pages }
    }

    /// receiving → quarantined.
    #[must_use = "have the NIC close this key, and bring the proof to `Pool::reclaim`"]
    pub fn cancel(&mut self, transfer: Transfer) -> Key {
        let Ticket { incarnation, key, pages } = transfer.ticket;
        assert_eq!(incarnation, self.incarnation, "another pool's transfer");
        self.counts.receiving -= pages.len();
        self.counts.quarantined += pages.len();
        assert!(self.quarantine.insert(key, pages).is_none(), "a key was used twice");
        key
    }

    /// quarantined → free. Returns how many pages that was: none, if the proof is a repeat.
    pub fn reclaim(&mut self, Proof(key): Proof) -> usize {
        let pages = self.quarantine.remove(&key).unwrap_or_default();
        self.counts.quarantined -= pages.len();
        self.give_back(&pages);
        pages.len()
    }

    /// free → live, for a page that no ticket will ever name.
    pub fn grow(&mut self, live: &mut Live) -> Option<Page> {
        let page = self.take()?;
        self.counts.live += 1;
        live.pages.push(page);
        Some(page)
    }

    /// live → free.
    pub fn free(&mut self, live: Live) {
        self.counts.live -= live.pages.len();
        self.give_back(&live.pages);
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn size(&self) -> usize {
        self.generations.len()
    }

    pub fn counts(&self) -> Counts {
        self.counts
    }

    pub fn generation(&self, page: PageId) -> Generation {
        self.generations[page.0 as usize]
    }

    /// The pages that are waiting for proof about `key`.
    pub fn quarantined(&self, key: Key) -> &[Page] {
        self.quarantine.get(&key).map_or(&[], Vec::as_slice)
    }

    fn take(&mut self) -> Option<Page> {
        let id = self.free.pop()?;
        self.counts.free -= 1;
        Some(Page { id, generation: self.generation(id) })
    }

    fn give_back(&mut self, pages: &[Page]) {
        for page in pages.iter().rev() {
            let generation = &mut self.generations[page.id.0 as usize];
            assert_eq!(*generation, page.generation, "a page was freed twice");
            generation.0 += 1;
            self.free.push(page.id);
        }
        self.counts.free += pages.len();
    }
}

impl Transfer {
    pub fn ticket(&self) -> &Ticket {
        &self.ticket
    }
}

impl Live {
    pub fn pages(&self) -> &[Page] {
        &self.pages
    }
}

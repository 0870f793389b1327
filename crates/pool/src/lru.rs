//! The order in which cached pages are evicted.

use crate::PageId;

/// Least recently used first: a doubly linked ring, indexed by page, through a sentinel at 0.
#[derive(Debug, Hash)]
pub(crate) struct Lru {
    links: Vec<Link>,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Link {
    older: u32,
    newer: u32,
}

impl Lru {
    pub(crate) fn new() -> Self {
        Self { links: vec![Link::default()] }
    }

    pub(crate) fn allocate(&mut self, pages: usize) {
        self.links.resize(self.links.len().max(pages + 1), Link::default());
    }

    pub(crate) fn oldest(&self) -> Option<PageId> {
        self.links[0].newer.checked_sub(1).map(PageId)
    }

    pub(crate) fn push(&mut self, page: PageId) {
        let (place, newest) = (page.0 + 1, self.links[0].older);
        self.allocate(place as usize);
        self.links[place as usize] = Link { older: newest, newer: 0 };
        self.links[newest as usize].newer = place;
        self.links[0].older = place;
    }

    pub(crate) fn remove(&mut self, page: PageId) {
        let Link { older, newer } = std::mem::take(&mut self.links[page.0 as usize + 1]);
        self.links[older as usize].newer = newer;
        self.links[newer as usize].older = older;
    }
}

//! The order in which cached pages are evicted.

use crate::PageId;

/// The first places in the table are the sentinels of the two rings.
const RINGS: u32 = 2;

/// Spare pages first, and then the others. Each kind is a doubly linked ring, indexed by page, with
/// the least recently used first.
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
        Self { links: (0..RINGS).map(|ring| Link { older: ring, newer: ring }).collect() }
    }

    pub(crate) fn allocate(&mut self, pages: usize) {
        self.links.resize(self.links.len().max(pages + RINGS as usize), Link::default());
    }

    pub(crate) fn oldest(&self) -> Option<PageId> {
        self.links[..RINGS as usize].iter().find_map(|it| it.newer.checked_sub(RINGS)).map(PageId)
    }

    /// Those that are not spare.
    pub(crate) fn newest_first(&self) -> impl Iterator<Item = PageId> {
        let older = |place: u32| self.links[place as usize].older.checked_sub(RINGS).map(PageId);
        std::iter::successors(older(1), move |page| older(page.0 + RINGS))
    }

    pub(crate) fn push(&mut self, page: PageId, is_spare: bool) {
        let ring = u32::from(!is_spare);
        let (place, newest) = (page.0 + RINGS, self.links[ring as usize].older);
        self.allocate(page.0 as usize + 1);
        self.links[place as usize] = Link { older: newest, newer: ring };
        self.links[newest as usize].newer = place;
        self.links[ring as usize].older = place;
    }

    pub(crate) fn remove(&mut self, page: PageId) {
        let Link { older, newer } = std::mem::take(&mut self.links[(page.0 + RINGS) as usize]);
        self.links[older as usize].newer = newer;
        self.links[newer as usize].older = older;
    }
}

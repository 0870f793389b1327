//! The order in which cached pages are evicted.

use crate::PageId;

/// The first places in the table are the sentinels of the two rings.
const RINGS: u32 = 2;

/// The sentinel of the pages that are not spare.
const KEPT: u32 = 1;

/// Spare pages first, and then the others. Each kind is a doubly linked ring, indexed by page, with
/// the least recently used first.
#[derive(Debug, Hash)]
pub struct Lru {
    links: Vec<Link>,
    /// For each [`Mark`], the place on its older side.
    marks: Vec<Option<u32>>,
}

/// A bookmark between two cached pages that are not spare. It keeps its place while pages come and go,
/// so the order can be read or added to a piece at a time.
#[derive(Debug)]
#[must_use = "a mark is kept up to date until `Lru::unmark`"]
pub struct Mark(usize);

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Link {
    older: u32,
    newer: u32,
}

impl Lru {
    pub fn mark_oldest(&mut self) -> Mark {
        self.mark(KEPT)
    }

    pub fn mark_newest(&mut self) -> Mark {
        self.mark(self.links[KEPT as usize].older)
    }

    pub fn unmark(&mut self, Mark(mark): Mark) {
        self.marks[mark] = None;
        while self.marks.pop_if(|it| it.is_none()).is_some() {}
    }

    /// Moves the mark past the next older page, and returns that.
    pub fn pass_older(&mut self, mark: &Mark) -> Option<PageId> {
        let place = self.place_of(mark);
        let page = PageId(place.checked_sub(RINGS)?);
        self.marks[mark.0] = Some(self.links[place as usize].older);
        Some(page)
    }

    /// Moves the mark past the next newer page, and returns that.
    pub fn pass_newer(&mut self, mark: &Mark) -> Option<PageId> {
        let place = self.links[self.place_of(mark) as usize].newer;
        let page = PageId(place.checked_sub(RINGS)?);
        self.marks[mark.0] = Some(place);
        Some(page)
    }

    pub(crate) fn new() -> Self {
        let links = (0..RINGS).map(|ring| Link { older: ring, newer: ring }).collect();
        Self { links, marks: Vec::new() }
    }

    pub(crate) fn allocate(&mut self, pages: usize) {
        self.links.resize(self.links.len().max(pages + RINGS as usize), Link::default());
    }

    pub(crate) fn oldest(&self) -> Option<PageId> {
        self.links[..RINGS as usize].iter().find_map(|it| it.newer.checked_sub(RINGS)).map(PageId)
    }

    pub(crate) fn push(&mut self, page: PageId, is_spare: bool) {
        let ring = u32::from(!is_spare);
        self.insert(page, Link { older: self.links[ring as usize].older, newer: ring });
    }

    /// On the mark's newer side, so it is older than every page that was put there before.
    pub(crate) fn insert_at(&mut self, page: PageId, mark: &Mark) {
        let older = self.place_of(mark);
        self.insert(page, Link { older, newer: self.links[older as usize].newer });
    }

    pub(crate) fn remove(&mut self, page: PageId) {
        let place = page.0 + RINGS;
        let Link { older, newer } = std::mem::take(&mut self.links[place as usize]);
        self.links[older as usize].newer = newer;
        self.links[newer as usize].older = older;
        self.marks.iter_mut().flatten().filter(|it| **it == place).for_each(|it| *it = older);
    }

    fn insert(&mut self, page: PageId, link: Link) {
        let place = page.0 + RINGS;
        self.allocate(page.0 as usize + 1);
        self.links[place as usize] = link;
        self.links[link.older as usize].newer = place;
        self.links[link.newer as usize].older = place;
    }

    fn mark(&mut self, place: u32) -> Mark {
        self.marks.push(Some(place));
        Mark(self.marks.len() - 1)
    }

    fn place_of(&self, mark: &Mark) -> u32 {
        self.marks[mark.0].expect("another pool's mark")
    }
}

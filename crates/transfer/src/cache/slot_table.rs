//! A hash table of slot numbers, for an owner that keeps each slot's name itself.
//!
//! A long prompt looks up thousands of names in tables of tens of megabytes, so each look is a cache miss.
//! Here it reads one line, which can be asked for ahead. It probes linearly and leaves no tombstones.

use std::mem;
use std::num::NonZeroU32;

use baton_runtime::prefetch_line;

/// So many names can be [prefetched](SlotTable::prefetch) before the first is used.
pub const NAMES_PER_PREFETCH: usize = 64;

/// Clients must be unable to choose hashes, or to have many slots given the same one.
#[derive(Default)]
pub struct SlotTable {
    /// At most half are full, and none is empty between an entry and its home.
    cells: Vec<Option<Entry>>,
    len: usize,
}

#[derive(Clone, Copy, PartialEq)]
struct Entry {
    tag: NonZeroU32,
    slot: u32,
}

fn tag_of(hash: u64) -> NonZeroU32 {
    NonZeroU32::MIN | (hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

impl SlotTable {
    /// Every slot that has that hash, and rarely another.
    pub fn candidates(&self, hash: u64) -> impl Iterator<Item = u32> {
        let tag = tag_of(hash);
        let entries = self.places_from(self.home(tag)).map_while(|place| self.cells[place]);
        entries.filter(move |it| it.tag == tag).map(|it| it.slot)
    }

    pub fn prefetch(&self, hash: u64) {
        prefetch_line(self.cells.as_ptr().wrapping_add(self.home(tag_of(hash))));
    }

    pub fn insert(&mut self, hash: u64, slot: u32) {
        self.len += 1;
        self.reserve(self.len);
        self.put(Entry { tag: tag_of(hash), slot });
    }

    /// False if it was not there.
    pub fn remove(&mut self, hash: u64, slot: u32) -> bool {
        let (entry, size) = (Entry { tag: tag_of(hash), slot }, self.cells.len());
        let mut places = self.places_from(self.home(entry.tag));
        let found = places.find(|&place| self.cells[place].is_none_or(|it| it == entry));
        let Some(mut hole) = found.filter(|&it| self.cells[it].is_some()) else { return false };
        for place in places {
            let Some(later) = self.cells[place] else { break };
            let way_from = |start: usize| place + if start <= place { 0 } else { size } - start;
            if way_from(self.home(later.tag)) >= way_from(hole) {
                self.cells[mem::replace(&mut hole, place)] = Some(later);
            }
        }
        (self.cells[hole], self.len) = (None, self.len - 1);
        true
    }

    /// Takes now the memory for so many slots in all.
    pub fn reserve(&mut self, slots: usize) {
        if self.cells.len() < 2 * slots {
            let cells = Vec::from_iter((0..2 * slots.max(self.cells.len())).map(|_| None));
            mem::replace(&mut self.cells, cells).into_iter().flatten().for_each(|it| self.put(it));
        }
    }

    fn put(&mut self, entry: Entry) {
        let free = self.places_from(self.home(entry.tag)).find(|&it| self.cells[it].is_none());
        self.cells[free.expect("half are empty")] = Some(entry);
    }

    fn home(&self, tag: NonZeroU32) -> usize {
        ((u64::from(tag.get()) * self.cells.len() as u64) >> 32) as usize
    }

    fn places_from(&self, start: usize) -> impl Iterator<Item = usize> + use<> {
        (start..self.cells.len()).chain(0..start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cache::seal::mix;

    impl SlotTable {
        pub(in crate::cache) fn len(&self) -> usize {
            self.len
        }

        pub(in crate::cache) fn allocation_size(&self) -> usize {
            size_of_val(&*self.cells)
        }
    }

    /// In a table this small, entries collide, share hashes and wrap round its end.
    #[test]
    fn every_slot_is_found_by_its_hash_whatever_has_been_removed() {
        let (mut table, mut plain) = (SlotTable::default(), [None; 8]);
        for step in 0..20_000 {
            let [slot, hash, ..] = mix(step).to_le_bytes();
            let (slot, hash) = (u32::from(slot % 8), mix(u64::from(hash % 8) + step / 100));
            if let Some(earlier) = plain[slot as usize].replace(hash) {
                assert!(table.remove(earlier, slot) && !table.remove(earlier, slot));
            }
            table.insert(hash, slot);
            for hash in plain.into_iter().flatten() {
                let mut found = Vec::from_iter(table.candidates(hash));
                found.sort();
                assert_eq!(
                    found,
                    Vec::from_iter((0..8).filter(|&it| plain[it as usize] == Some(hash)))
                );
            }
        }
    }
}

//! A set of numbers that fills up from zero.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};

/// Every number below a floor, and a bitmap of those above it.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct Numbers {
    #[n(0)]
    floor: u64,
    #[n(1)]
    words: BTreeMap<u64, u64>,
}

impl Numbers {
    pub(crate) fn contains(&self, number: u64) -> bool {
        let word = self.words.get(&(number / 64));
        number < self.floor || word.is_some_and(|word| word >> (number % 64) & 1 == 1)
    }

    pub(crate) fn insert(&mut self, number: u64) {
        if number >= self.floor {
            *self.words.entry(number / 64).or_default() |= 1 << (number % 64);
        }
    }

    pub(crate) fn insert_all_below(&mut self, floor: u64) {
        self.floor = self.floor.max(floor);
        self.words = self.words.split_off(&(self.floor / 64));
    }
}

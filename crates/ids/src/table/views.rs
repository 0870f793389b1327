//! Views of a map as it was. A copy of the table is read from such views, so that it never stands still.
//!
//! A view keeps the earlier value of each key that has changed since it began, and reads the rest from the
//! map. Each reader has one view at most, and is known by a number.

use std::collections::BTreeMap;
use std::ops::Bound;

use itertools::Itertools;

#[derive(Clone, Debug)]
pub(super) struct Views<K, V>(BTreeMap<usize, View<K, V>>);

#[derive(Clone, Debug)]
struct View<K, V> {
    /// None for a key that has been added since.
    earlier: BTreeMap<K, Option<V>>,
    /// Its reader has had the keys before this one.
    floor: Option<K>,
}

impl<K, V> Default for Views<K, V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Copy + Ord, V> Views<K, V> {
    pub(super) fn begin(&mut self, reader: usize) {
        self.0.insert(reader, View { earlier: BTreeMap::new(), floor: None });
    }

    pub(super) fn end(&mut self, reader: usize) {
        self.0.remove(&reader);
    }

    /// Gives the value of a key that is changing to each view that needs it, and calls `then` with what that keeps.
    pub(super) fn keep(&mut self, key: K, value: impl Fn() -> Option<V>, then: impl Fn(&mut V)) {
        for view in self.0.values_mut().filter(|it| Some(key) >= it.floor) {
            view.earlier.entry(key).or_insert_with(&value).iter_mut().for_each(&then);
        }
    }

    /// Forgets the reader's values before that key. False if it has no view, or has gone past the key.
    pub(super) fn skip_to(&mut self, reader: usize, key: Option<K>) -> bool {
        let Some(view) = self.0.get_mut(&reader).filter(|it| key >= it.floor) else { return false };
        view.floor = key;
        while let Some(first) = view.earlier.first_entry().filter(|it| Some(*it.key()) < key) {
            first.remove();
        }
        true
    }

    /// The keys that the reader's view has from `start` on, where `current` begins too. Each comes with
    /// its value in the map, and with its earlier one if it has changed.
    pub(super) fn read<T>(
        &self,
        reader: usize,
        start: Bound<K>,
        current: impl Iterator<Item = (K, T)>,
    ) -> impl Iterator<Item = (K, Option<T>, Option<&V>)> {
        let earlier = self.0[&reader].earlier.range((start, Bound::Unbounded));
        let both = current.merge_join_by(earlier, |one, other| one.0.cmp(other.0));
        both.filter_map(|it| match it.left_and_right() {
            (current, None) => current.map(|(key, it)| (key, Some(it), None)),
            (current, Some((&key, it))) => Some((key, current.map(|it| it.1), Some(it.as_ref()?))),
        })
    }
}

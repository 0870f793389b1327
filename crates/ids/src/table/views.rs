//! Views of the table as it was. A copy is read from one, so that the table never stands still.
//!
//! A view keeps the earlier value of each record and tombstone that has changed since it began, and reads
//! the rest from the table. Every running stream changes within one decode step, so no log is copied for
//! an append, which leaves its start as it was.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;

use baton_protocol::RequestKey;
use baton_protocol::table::{LeaseId, Unbilled};
use itertools::Itertools;

use super::lease::Lease;
use super::record::Record;
use super::records::Records;
use super::tombstones::{Name, Tombstone, Tombstones};
use super::{Head, Table};

#[derive(Clone, Debug, Default)]
pub(super) struct Views {
    by_reader: BTreeMap<usize, View>,
    /// How many have begun. A record notes this once they have its earlier value.
    pub(super) begun: u32,
}

#[derive(Clone, Debug)]
pub(super) struct View {
    pub(super) head: Head,
    pub(super) leases: BTreeMap<LeaseId, Lease>,
    pub(super) unbilled: VecDeque<Unbilled>,
    /// In both, None stands for one that has been added since.
    tombstones: BTreeMap<Name, Option<Tombstone>>,
    records: BTreeMap<RequestKey, Option<Box<(Record, Log)>>>,
    /// Its reader has had the records before this one.
    floor: Option<RequestKey>,
}

#[derive(Clone, Debug)]
enum Log {
    /// So many bytes of the log that the table has.
    Shared(usize),
    Own(Vec<u8>),
}

/// Keeping earlier values.
impl Views {
    fn awaiting(&mut self, key: RequestKey) -> impl Iterator<Item = &mut View> {
        self.by_reader.values_mut().filter(move |it| Some(key) >= it.floor)
    }

    pub(super) fn before_insert(&mut self, key: RequestKey) {
        self.awaiting(key).for_each(|it| _ = it.records.entry(key).or_default());
    }

    /// For a change that at most adds to the record's log.
    pub(super) fn before_change(&mut self, record: &Record) {
        let earlier = || Some(Box::new((record.without_log(), Log::Shared(record.log().len()))));
        for view in self.awaiting(record.key) {
            view.records.entry(record.key).or_insert_with(earlier);
        }
    }

    /// For one that may drop it.
    pub(super) fn before_any_change(&mut self, record: &Record) {
        self.before_change(record);
        for view in self.awaiting(record.key) {
            if let Some((_, log)) = view.records.get_mut(&record.key).and_then(Option::as_deref_mut)
                && let Log::Shared(length) = *log
            {
                *log = Log::Own(record.log()[..length].to_vec());
            }
        }
    }

    pub(super) fn note_replaced(&mut self, name: Name, earlier: Option<Tombstone>) {
        self.by_reader.values_mut().for_each(|it| _ = it.tombstones.entry(name).or_insert(earlier));
    }
}

/// Reading.
impl View {
    pub(super) fn of(table: &Table) -> Self {
        Self {
            head: table.head,
            leases: table.leases.clone(),
            unbilled: table.unbilled.clone(),
            tombstones: BTreeMap::new(),
            records: BTreeMap::new(),
            floor: None,
        }
    }

    pub(super) fn tombstones(
        &self,
        current: &Tombstones,
        first: Name,
    ) -> impl Iterator<Item = (Name, Tombstone)> {
        let changed = self.tombstones.range(first..);
        let both = current.from(first).merge_join_by(changed, |one, other| one.0.cmp(other.0));
        both.filter_map(|it| match it.left_and_right() {
            (current, None) => current,
            (_, Some((&name, &earlier))) => Some((name, earlier?)),
        })
    }

    /// Each with its log, in the order of their keys.
    pub(super) fn records<'a>(
        &'a self,
        current: &'a Records,
        keys: impl RangeBounds<RequestKey> + Copy,
    ) -> impl Iterator<Item = (&'a Record, &'a [u8])> {
        let current = current.range(keys).map(|it| current.at(it));
        let both =
            current.merge_join_by(self.records.range(keys), |one, other| one.key.cmp(other.0));
        both.filter_map(|it| match it.left_and_right() {
            (current, None) => current.map(|it| (it, it.log())),
            (current, Some((_, earlier))) => match earlier.as_deref()? {
                (record, Log::Own(log)) => Some((record, &log[..])),
                (record, Log::Shared(length)) => Some((record, &current?.log()[..*length])),
            },
        })
    }
}

/// Each reader has one view at most, and is known by a number of the caller's choice.
impl Table {
    pub fn begin_view(&mut self, reader: usize) {
        let view = View::of(self);
        self.records.views.by_reader.insert(reader, view);
        self.records.views.begun = self.records.views.begun.wrapping_add(1);
    }

    pub fn end_view(&mut self, reader: usize) {
        self.records.views.by_reader.remove(&reader);
    }

    /// Forgets the reader's records before that key. None if it has no view, or has gone past the key.
    pub(super) fn view_from(
        &mut self,
        reader: usize,
        key: Option<RequestKey>,
    ) -> Option<(&View, &Records)> {
        let view = self.records.views.by_reader.get_mut(&reader).filter(|it| key >= it.floor)?;
        view.floor = key;
        while let Some(first) = view.records.first_entry().filter(|it| Some(*it.key()) < key) {
            first.remove();
        }
        Some((&self.records.views.by_reader[&reader], &self.records))
    }
}

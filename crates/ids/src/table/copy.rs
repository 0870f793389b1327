//! A snapshot of a table, in chunks. They are a stored format, which every later release must read.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use baton_protocol::RequestKey;
use baton_protocol::table::{LeaseId, Unbilled};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};

use super::lease::Lease;
use super::record::Record;
use super::room::RECORD_BYTES;
use super::tails::Tails;
use super::tombstones::{Name, Tombstone};
use super::{Head, Table};

/// The most that a tombstone takes in a chunk.
const TOMBSTONE_BYTES: usize = 28;

/// A part of a table.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(transparent)]
pub struct Chunk(Part);

#[derive(Clone, Debug, Encode, Decode)]
enum Part {
    #[n(0)]
    Head(#[n(0)] Head),
    #[n(1)]
    Lease(#[n(0)] LeaseId, #[n(1)] Box<Lease>),
    #[n(2)]
    Unbilled(#[n(0)] Vec<Unbilled>),
    #[n(3)]
    Tombstones(#[n(0)] Vec<(Name, Tombstone)>),
    /// Each with the start of its log.
    #[n(4)]
    Records(#[n(0)] Vec<(Record, ByteVec)>),
    /// More of the last record's log.
    #[n(5)]
    Log(#[n(0)] RequestKey, #[n(1)] ByteVec),
}

/// How far a copy has got. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Cursor(Next);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
enum Next {
    #[default]
    #[n(0)]
    Head,
    #[n(1)]
    LeaseAfter(#[n(0)] Option<LeaseId>),
    #[n(2)]
    UnbilledFrom(#[n(0)] usize),
    #[n(3)]
    TombstonesFrom(#[n(0)] Name),
    #[n(4)]
    RecordsAfter(#[n(0)] Option<RequestKey>),
    #[n(5)]
    LogFrom(#[n(0)] RequestKey, #[n(1)] usize),
}

/// The small parts of the table, as they were when a view began.
#[derive(Clone, Debug)]
pub(super) struct View {
    head: Head,
    leases: BTreeMap<LeaseId, Lease>,
    unbilled: VecDeque<Unbilled>,
    tails: Tails,
}

impl Table {
    /// Keeps the table as it now is for that reader, which is any number, until its view ends.
    pub fn begin_view(&mut self, reader: usize) {
        let (leases, unbilled) = (self.leases.clone(), self.unbilled.clone());
        let tails = self.records.tails.clone();
        self.views.insert(reader, View { head: self.head, leases, unbilled, tails });
        self.records.tombstones.views.begin(reader);
        self.records.views.begin(reader);
        self.records.views_begun = self.records.views_begun.wrapping_add(1);
    }

    pub fn end_view(&mut self, reader: usize) {
        self.views.remove(&reader);
        self.records.tombstones.views.end(reader);
        self.records.views.end(reader);
    }

    /// Returns about `bytes_max` of the reader's view in chunks, and where the next begin if there may be any.
    /// Equal tables give equal chunks. None if it has no view, or has asked for later records.
    pub fn chunks(
        &mut self,
        reader: usize,
        Cursor(first): Cursor,
        bytes_max: usize,
    ) -> Option<(Vec<ByteVec>, Option<Cursor>)> {
        let key = match first {
            Next::RecordsAfter(key) => key,
            Next::LogFrom(key, _) => Some(key),
            _ => None,
        };
        self.records.views.skip_to(reader, key).then_some(())?;
        let (mut chunks, mut next, mut left) = (Vec::new(), Some(first), bytes_max.max(1));
        while let Some(at) = next.filter(|_| left > bytes_max / 2) {
            let part;
            (part, next) = self.part(reader, at, left);
            let mut chunk = Vec::with_capacity(match &part {
                Part::Records(it) => it.iter().map(|it| RECORD_BYTES as usize + it.1.len()).sum(),
                _ => 0,
            });
            minicbor::encode(Chunk(part), &mut chunk).expect("it is plain data");
            left = left.saturating_sub(chunk.len());
            chunks.push(chunk.into());
        }
        Some((chunks, next.map(Cursor)))
    }

    /// A part has about `bytes_max` at most, or else one lease with its unacknowledged outcomes.
    fn part(&self, reader: usize, next: Next, bytes_max: usize) -> (Part, Option<Next>) {
        let (view, records) = (&self.views[&reader], &self.records);
        match next {
            Next::Head => (Part::Head(view.head), Some(Next::LeaseAfter(None))),
            Next::LeaseAfter(last) => {
                match view.leases.range((after(last), Bound::Unbounded)).next() {
                    Some((&id, lease)) => {
                        (Part::Lease(id, Box::new(lease.clone())), Some(Next::LeaseAfter(Some(id))))
                    }
                    None => unbilled_from(view, 0, bytes_max),
                }
            }
            Next::UnbilledFrom(first) => unbilled_from(view, first, bytes_max),
            Next::TombstonesFrom(first) => {
                let mut rest = records.tombstones.viewed(reader, first);
                let taken = rest.by_ref().take(bytes_max.div_ceil(TOMBSTONE_BYTES)).collect();
                let next = rest.next().map(|(name, _)| Next::TombstonesFrom(name));
                (Part::Tombstones(taken), next.or(Some(Next::RecordsAfter(None))))
            }
            Next::RecordsAfter(last) => {
                records.prefetch_from(after(last), bytes_max);
                records_of(self.viewed(reader, after(last)), bytes_max)
            }
            Next::LogFrom(key, start) => {
                let log = self.viewed(reader, Bound::Included(key)).next().map(|(_, log)| log);
                let (bytes, next) = piece_of_log(key, &log.unwrap_or_default(), start, bytes_max);
                (Part::Log(key, bytes), Some(next))
            }
        }
    }

    /// The records of the reader's view, each with its whole log apart.
    fn viewed(
        &self,
        reader: usize,
        start: Bound<RequestKey>,
    ) -> impl Iterator<Item = (Record, Cow<'_, [u8]>)> {
        let tails = &self.views[&reader].tails;
        self.records.viewed(reader, start).map(|(mut record, log)| {
            let tail = record.answer.as_ref().map(|it| tails.of(it)).unwrap_or_default();
            record.answer.iter_mut().for_each(|it| tail.amend(it));
            match tail.tokens() {
                [] => (record, log.into()),
                tokens => (record, [log, tokens].concat().into()),
            }
        })
    }

    /// Adds a chunk to a [new](Table::new) table, which must get each chunk once, and in order.
    pub fn absorb(&mut self, Chunk(part): Chunk) {
        let records = &mut self.records;
        match part {
            Part::Head(head) => self.head = head,
            Part::Lease(id, lease) => _ = self.leases.insert(id, *lease),
            Part::Unbilled(unbilled) => self.unbilled.extend(unbilled),
            Part::Tombstones(tombstones) => {
                for (name, tombstone) in tombstones {
                    records.tombstones.insert(name, tombstone, &mut records.room);
                }
            }
            Part::Records(records) => {
                for (mut record, log) in records {
                    if let Some(answer) = &mut record.answer {
                        answer.log = log.into();
                    }
                    let place = self.records.insert(record);
                    self.index(place);
                }
            }
            Part::Log(key, bytes) => {
                let answer = records.find(key).and_then(|it| records.at_mut(it).answer.as_mut());
                answer.into_iter().for_each(|it| it.log.extend_from_slice(&bytes));
            }
        }
    }
}

fn after<T>(last: Option<T>) -> Bound<T> {
    last.map_or(Bound::Unbounded, Bound::Excluded)
}

fn unbilled_from(view: &View, first: usize, bytes_max: usize) -> (Part, Option<Next>) {
    let count = bytes_max.div_ceil(RECORD_BYTES as usize);
    let taken = Vec::from_iter(view.unbilled.iter().skip(first).take(count).cloned());
    let next = match taken.len() == count {
        true => Next::UnbilledFrom(first + count),
        false => Next::TombstonesFrom(Name::default()),
    };
    (Part::Unbilled(taken), Some(next))
}

fn records_of<'a>(
    records: impl Iterator<Item = (Record, Cow<'a, [u8]>)>,
    mut left: usize,
) -> (Part, Option<Next>) {
    let mut taken = Vec::new();
    for (record, log) in records {
        let (log, next) = piece_of_log(record.key, &log, 0, left);
        left = left.saturating_sub(RECORD_BYTES as usize + log.len());
        taken.push((record, log));
        if left == 0 {
            return (Part::Records(taken), Some(next));
        }
    }
    (Part::Records(taken), None)
}

/// Returns bytes of a record's log, and what comes after them.
fn piece_of_log(key: RequestKey, log: &[u8], start: usize, count: usize) -> (ByteVec, Next) {
    let rest = log.get(start..).unwrap_or_default();
    let next = match rest.len() > count {
        true => Next::LogFrom(key, start + count),
        false => Next::RecordsAfter(Some(key)),
    };
    (rest[..rest.len().min(count)].to_vec().into(), next)
}

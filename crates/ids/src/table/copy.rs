//! A snapshot of a table, in chunks. They are a stored format, which every later release must read.

use std::ops::Bound;

use baton_protocol::RequestKey;
use baton_protocol::table::{LeaseId, Unbilled};
use minicbor::{Decode, Encode};

use super::lease::Lease;
use super::record::Record;
use super::room::RECORD_BYTES;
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
    Records(#[n(0)] Vec<(Record, LogBytes)>),
    /// More of the last record's log.
    #[n(5)]
    Log(#[n(0)] RequestKey, #[n(1)] LogBytes),
}

type LogBytes = minicbor::bytes::ByteVec;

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

impl Table {
    /// Returns one chunk, and where the next begins if there may be one. No entry may be applied
    /// between a copy's first chunk and its last. Equal tables give equal chunks.
    ///
    /// A chunk has about `bytes_max` at most, or else one lease with its unacknowledged outcomes.
    pub fn chunk(&self, Cursor(next): Cursor, bytes_max: usize) -> (Chunk, Option<Cursor>) {
        let bytes_max = bytes_max.max(1);
        let (part, next) = match next {
            Next::Head => (Part::Head(self.head), Some(Next::LeaseAfter(None))),
            Next::LeaseAfter(last) => match self.leases.range(after(last)).next() {
                Some((&id, lease)) => {
                    (Part::Lease(id, Box::new(lease.clone())), Some(Next::LeaseAfter(Some(id))))
                }
                None => self.unbilled_from(0, bytes_max),
            },
            Next::UnbilledFrom(first) => self.unbilled_from(first, bytes_max),
            Next::TombstonesFrom(first) => {
                let mut rest = self.records.tombstones.from(first);
                let taken = rest.by_ref().take(bytes_max.div_ceil(TOMBSTONE_BYTES)).collect();
                let next = rest.next().map(|(name, _)| Next::TombstonesFrom(name));
                (Part::Tombstones(taken), next.or(Some(Next::RecordsAfter(None))))
            }
            Next::RecordsAfter(last) => self.records_after(last, bytes_max),
            Next::LogFrom(key, start) => {
                let (bytes, next) = piece_of_log(self.records.get(key), start, bytes_max);
                (Part::Log(key, bytes), next)
            }
        };
        (Chunk(part), next.map(Cursor))
    }

    fn unbilled_from(&self, first: usize, bytes_max: usize) -> (Part, Option<Next>) {
        let count = bytes_max.div_ceil(RECORD_BYTES as usize);
        let taken = Vec::from_iter(self.unbilled.iter().skip(first).take(count).cloned());
        let next = match taken.len() == count {
            true => Next::UnbilledFrom(first + count),
            false => Next::TombstonesFrom(Name::default()),
        };
        (Part::Unbilled(taken), Some(next))
    }

    fn records_after(&self, last: Option<RequestKey>, mut left: usize) -> (Part, Option<Next>) {
        let mut taken = Vec::new();
        for record in self.records.range(after(last)).map(|it| self.records.at(it)) {
            let (log, next) = piece_of_log(Some(record), 0, left);
            left = left.saturating_sub(RECORD_BYTES as usize + log.len());
            taken.push((record.without_log(), log));
            if left == 0 {
                return (Part::Records(taken), next);
            }
        }
        (Part::Records(taken), None)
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

fn after<T>(last: Option<T>) -> (Bound<T>, Bound<T>) {
    (last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)
}

/// Returns bytes of a record's log, and what comes after them.
fn piece_of_log(record: Option<&Record>, start: usize, count: usize) -> (LogBytes, Option<Next>) {
    let rest = record.and_then(|it| it.answer.as_ref()?.log.get(start..)).unwrap_or_default();
    let next = record.map(|it| match rest.len() > count {
        true => Next::LogFrom(it.key, start + count),
        false => Next::RecordsAfter(Some(it.key)),
    });
    (rest[..rest.len().min(count)].to_vec().into(), next)
}

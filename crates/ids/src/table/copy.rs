//! Copying a table to a new replica, in chunks.

use std::ops::Bound;

use baton_protocol::RequestKey;
use baton_protocol::table::LeaseId;
use minicbor::{Decode, Encode};

use super::lease::Lease;
use super::record::Record;
use super::{Table, Times};
use crate::Grace;

/// About 256 KB.
pub const CHUNK_RECORDS_MAX: u32 = 2048;

/// A part of a table.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(transparent)]
pub struct Chunk(Part);

#[derive(Clone, Debug, Encode, Decode)]
enum Part {
    /// With [`super::records::Records::overflows_until`], and their grace.
    #[n(0)]
    Times(#[n(0)] Times, #[n(1)] std::time::Duration, #[n(2)] Option<Grace>),
    #[n(1)]
    Lease(#[n(0)] LeaseId, #[n(1)] Box<Lease>),
    #[n(2)]
    Records(#[n(0)] Vec<(RequestKey, Record)>),
}

/// How far a copy has got. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Cursor(Place);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
enum Place {
    #[default]
    #[n(0)]
    Start,
    #[n(1)]
    AfterLease(#[n(0)] Option<LeaseId>),
    #[n(2)]
    AfterRecord(#[n(0)] RequestKey),
}

impl Table {
    /// Returns one chunk, and where the next begins if there may be one. No entry may be applied
    /// between a copy's first chunk and its last. Equal tables give equal chunks.
    pub fn chunk(&self, Cursor(place): Cursor, records_max: u32) -> (Chunk, Option<Cursor>) {
        let records = records_max.clamp(1, CHUNK_RECORDS_MAX) as usize;
        let (part, next) = match place {
            Place::Start => {
                let times =
                    Part::Times(self.times, self.records.overflows_until, self.records.grace);
                (times, Some(Place::AfterLease(None)))
            }
            Place::AfterLease(last) => self.lease_after(last, records),
            Place::AfterRecord(last) => self.records_after(Some(last), records),
        };
        (Chunk(part), next.map(Cursor))
    }

    fn lease_after(&self, last: Option<LeaseId>, records: usize) -> (Part, Option<Place>) {
        let start = last.map_or(Bound::Unbounded, Bound::Excluded);
        match self.leases.range((start, Bound::Unbounded)).next() {
            Some((&id, lease)) => {
                (Part::Lease(id, Box::new(lease.clone())), Some(Place::AfterLease(Some(id))))
            }
            None => self.records_after(None, records),
        }
    }

    fn records_after(&self, last: Option<RequestKey>, count: usize) -> (Part, Option<Place>) {
        let records = self.records.after(last).take(count);
        let records = Vec::from_iter(records.map(|(key, record)| (key, record.clone())));
        let next = records.get(count - 1).map(|&(key, _)| Place::AfterRecord(key));
        (Part::Records(records), next)
    }

    /// Adds a chunk to a [new](Table::new) table, which must get each chunk once, and in order.
    pub fn absorb(&mut self, Chunk(part): Chunk) {
        match part {
            Part::Times(times, overflows_until, grace) => {
                self.records.grace = grace;
                (self.times, self.records.overflows_until) = (times, overflows_until);
            }
            Part::Lease(id, lease) => _ = self.leases.insert(id, *lease),
            Part::Records(records) => {
                for (key, mut record) in records {
                    record.owner.iter_mut().for_each(|it| self.records.share_addresses(it));
                    self.records.insert(key, record);
                    self.index(key);
                }
            }
        }
    }
}

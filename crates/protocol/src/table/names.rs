//! What the ID table's messages are about: tables, leases, IDs, streams and their owners.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::Deserialize;

use crate::ids::digest;
use crate::{Class, EngineDigest, NodeId, Rendering, RequestKey, RequestName, Seat, Tenant, text};

/// The random number of one table. A table that is founded after a lost majority has another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct TableId(pub u64);

/// A time by one table's clock, which every gateway follows. It dates the hints that pass between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TableTime {
    #[n(0)]
    pub table: TableId,
    #[n(1)]
    pub time: Duration,
}

impl TableTime {
    /// Zero unless both are known, by one clock.
    pub fn between(earlier: Option<Self>, later: Option<Self>) -> Duration {
        let both = earlier.zip(later).filter(|(earlier, later)| earlier.table == later.table);
        both.map_or(Duration::ZERO, |(earlier, later)| later.time.saturating_sub(earlier.time))
    }
}

/// The random number of one gateway process, which keeps it in every table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct LeaseId(u64);

impl LeaseId {
    /// Keeps the 48 bits that a made-up ID has room for.
    pub const fn new(random: u64) -> Self {
        Self(random & ((1 << 48) - 1))
    }

    pub const fn get(self) -> u64 {
        self.0
    }
}

impl fmt::Display for TableId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl fmt::Display for LeaseId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:012x}", self.0)
    }
}

/// Where a made-up ID came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct MadeUp {
    #[n(0)]
    pub lease: LeaseId,
    /// How many IDs that gateway had made up before this one.
    #[n(1)]
    pub number: u64,
}

impl MadeUp {
    /// The bit after the number's 39, which no hashed name has.
    const MARK: u64 = 1 << 39;

    /// Spells the ID: 6 bytes of the lease, 5 of the number and its mark, a zero, 4 at random, and a tag.
    pub fn spell(self, tenant: Tenant, random: u32) -> String {
        let (lease, number) = (self.lease.0, (self.number | Self::MARK).swap_bytes() >> 24);
        let start = u128::from(lease) << 80 | u128::from(number) << 40 | u128::from(random);
        let tag = u32::from_be_bytes(Self::tag(tenant, &start.to_be_bytes()));
        format!("{}{start:032x}{tag:08x}", RequestName::MADE_UP_PREFIX)
    }

    /// Reads a name back. None unless a gateway has made it up for that tenant.
    pub fn of(tenant: Tenant, RequestName(name): RequestName) -> Option<Self> {
        let append = |high: u64, &low: &u8| high << 8 | u64::from(low);
        let lease = LeaseId(name[..6].iter().fold(0, append));
        let number = name[6..11].iter().rev().fold(0, append);
        let is_made_up = number & Self::MARK != 0 && name[16..] == Self::tag(tenant, &name[..16]);
        is_made_up.then_some(Self { lease, number: number & !Self::MARK })
    }

    /// No client knows a [`Tenant`], so none can spell an ID that makes the table wait for a gateway.
    fn tag(tenant: Tenant, start: &[u8]) -> [u8; 4] {
        digest("made up", [&tenant.0, start])
    }
}

/// A tenant's request ID, as the table needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Id {
    #[n(0)]
    pub tenant: Tenant,
    #[n(1)]
    pub key: RequestKey,
    #[n(2)]
    pub made_up: Option<MadeUp>,
}

impl Id {
    pub fn new(tenant: Tenant, request_id: &str) -> Self {
        let made_up = MadeUp::of(tenant, RequestName::of(request_id));
        Self { tenant, key: RequestKey::new(tenant, request_id), made_up }
    }
}

/// One stream on a decode worker. The gateway that begins the stream chooses the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Deserialize)]
#[cbor(transparent)]
pub struct StreamId(pub u64);

/// One gateway's attachment to one stream. No two are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Version {
    /// One more than that of the version that it replaced, or 1.
    #[n(0)]
    pub count: u32,
    #[n(1)]
    pub lease: LeaseId,
    /// Tells apart the swaps that one gateway has tried. It wraps.
    #[n(2)]
    pub serial: u32,
}

impl Version {
    /// The first version of an ID that this gateway has made up. No swap decides it.
    pub fn first_of(lease: LeaseId) -> Self {
        Self { count: 1, lease, serial: 0 }
    }
}

/// The stream of a made-up ID's first version. If the table has not heard of that, event ids carry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct FirstStream {
    #[n(0)]
    pub id: StreamId,
    #[n(1)]
    pub decode: NodeId,
    #[n(2)]
    pub cached_tokens: u32,
}

/// The version that may deliver an answer's tokens, and the two nodes that may have its log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Owner {
    #[n(0)]
    pub version: Version,
    #[cbor(n(1), with = "text")]
    pub gateway_address: Arc<str>,
    #[n(2)]
    pub stream: StreamId,
    #[n(3)]
    pub decode: NodeId,
    #[cbor(n(4), with = "text")]
    pub decode_address: Arc<str>,
    /// For the answer's usage, which a decode worker's log lacks.
    #[n(5)]
    pub cached_tokens: u32,
    /// The stream that made the answer's first token, if that was another. It names the answer in usage logs.
    #[n(6)]
    pub began_on: Option<StreamId>,
    /// The only engine that can generate the answer again.
    #[n(7)]
    pub engine: Option<EngineDigest>,
    #[n(8)]
    pub other_streams: Option<Box<OtherStreams>>,
    /// The class in which the answer began, and so is served and billed.
    #[n(12)]
    pub class: Option<Class>,
    #[n(13)]
    pub rendering: Option<Box<Rendering>>,
    /// It could not be generated again, so it may be kept past its minute.
    #[n(14)]
    pub is_sampled: Option<bool>,
}

impl Owner {
    /// The stream that made the answer's first token.
    pub fn first_stream(&self) -> StreamId {
        self.began_on.unwrap_or(self.stream)
    }

    /// The key of its answer's tombstone, if that is the key of the request.
    pub fn tombstone(&self, key: RequestKey) -> RequestKey {
        RequestKey(digest("tombstone", [&key.0, &self.first_stream().0.to_le_bytes()]))
    }
}

/// The streams of a deterministic answer that may have gone further than its owner's.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct OtherStreams(pub Vec<OtherStream>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct OtherStream {
    #[n(0)]
    pub id: StreamId,
    #[n(1)]
    pub decode: NodeId,
}

/// The gateway behind a lease.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Lessee {
    /// Only a label.
    #[cbor(n(0), with = "text")]
    pub name: Arc<str>,
    #[cbor(n(1), with = "text")]
    pub address: Arc<str>,
    /// The gateway must keep it until it exits, since the next one there ends its lease.
    #[n(2)]
    pub seat: Option<Seat>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_made_up_id_is_read_back_and_no_other_id_looks_made_up() {
        let (tenant, other) = (Tenant([1; 16]), Tenant([2; 16]));
        let read = |tenant, id: &str| Id::new(tenant, id).made_up;
        for number in [0, 1, 0x12_3456_789a, (1 << 39) - 1] {
            let made_up = MadeUp { lease: LeaseId::new(u64::MAX / 7), number };
            let id = made_up.spell(tenant, u32::MAX);
            assert_eq!(read(tenant, &id), Some(made_up));
            assert_eq!((read(other, &id), read(tenant, &id.replace("00ff", "00ee"))), (None, None));
        }
        assert!((0..10_000).all(|id| read(tenant, &id.to_string()).is_none()));
    }
}

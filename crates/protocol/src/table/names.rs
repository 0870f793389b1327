//! What the ID table's messages are about: tables, shards, leases, IDs and streams.

use std::sync::Arc;
use std::time::Duration;

use derive_more::Display;
use minicbor::{Decode, Encode};
use serde::Deserialize;

use crate::ids::digest;
use crate::{RequestKey, RequestName, Seat, Tenant, mix, text};

/// The random number of one table, which `baton ids init` draws.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Display)]
#[cbor(transparent)]
#[display("{_0:016x}")]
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

/// The random number of one gateway process, which is the same in every shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Display)]
#[cbor(transparent)]
#[display("{_0:012x}")]
pub struct LeaseId(u64);

impl LeaseId {
    /// Keeps the 48 bits that an unlogged ID has room for.
    pub const fn new(random: u64) -> Self {
        Self(random & ((1 << 48) - 1))
    }

    pub const fn get(self) -> u64 {
        self.0
    }
}

/// One of the equal parts into which the IDs are divided. Each is a whole table, with its own replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode, Display)]
#[display("shard {index} of {count}")]
pub struct Shard {
    #[n(0)]
    pub index: u16,
    #[n(1)]
    pub count: u16,
}

impl Shard {
    /// The only one, as by default.
    pub const ONLY: Self = Self { index: 0, count: 1 };

    /// The one of so many that has that key. All choices of a request have the same.
    pub fn of(key: RequestKey, count: u16) -> Self {
        Self { index: (mix(key.family()) % u64::from(count)) as u16, count }
    }
}

/// A gateway's own number for one of its holds in a shard. It is used again after that hold's close.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Slot(pub u32);

impl Slot {
    /// A gateway holds at most so many IDs in a shard.
    pub const COUNT: u32 = 1 << 20;
}

/// A tenant's request ID, as the table needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Id {
    #[n(0)]
    pub tenant: Tenant,
    #[n(1)]
    pub key: RequestKey,
    /// The lease of the gateway that made it up, to serve a request while it had no table. No table opens it.
    #[n(2)]
    pub unlogged: Option<LeaseId>,
}

impl Id {
    pub fn new(tenant: Tenant, request_id: &str) -> Self {
        let RequestName(name) = RequestName::of(request_id);
        let lease = LeaseId(name[..6].iter().fold(0, |high, &low| high << 8 | u64::from(low)));
        let is_unlogged = name[12..] == unlogged_tag(tenant, &name[..12]);
        Self {
            tenant,
            key: RequestKey::new(tenant, request_id),
            unlogged: is_unlogged.then_some(lease),
        }
    }

    /// Spells an ordinary ID for a request that brings none.
    pub fn make_up(random: u128) -> String {
        format!("{}{random:040x}", RequestName::MADE_UP_PREFIX)
    }

    /// Spells an unlogged ID: 6 bytes of the lease, 6 of a number that it uses once, and a tag.
    pub fn make_up_unlogged(tenant: Tenant, lease: LeaseId, number: u64) -> String {
        let start = u128::from(lease.0) << 48 | u128::from(number % (1 << 48));
        let tag = u64::from_be_bytes(unlogged_tag(tenant, &start.to_be_bytes()[4..]));
        format!("{}{start:024x}{tag:016x}", RequestName::MADE_UP_PREFIX)
    }
}

/// No client knows a [`Tenant`], so none can spell an ID whose cancel waits for a gateway.
fn unlogged_tag(tenant: Tenant, start: &[u8]) -> [u8; 8] {
    digest("unlogged", [&tenant.0, start])
}

/// One stream on a decode worker. The gateway that begins the stream chooses the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Deserialize)]
#[cbor(transparent)]
pub struct StreamId(pub u64);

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
    use crate::BodyDigest;

    #[test]
    fn an_unlogged_id_names_its_lease_and_no_other_id_looks_unlogged() {
        let (tenant, other) = (Tenant([1; 16]), Tenant([2; 16]));
        let read = |tenant, id: &str| Id::new(tenant, id).unlogged;
        for number in [0, 1, 0x12_3456_789a, u64::MAX] {
            let lease = LeaseId::new(u64::MAX / 7);
            let id = Id::make_up_unlogged(tenant, lease, number);
            assert_eq!(read(tenant, &id), Some(lease));
            assert_eq!((read(other, &id), read(tenant, &id.replace("249", "248"))), (None, None));
        }
        assert!((0..10_000).all(|it| read(tenant, &Id::make_up(it)).is_none()));
        assert!((0..10_000).all(|it| read(tenant, &it.to_string()).is_none()));
    }

    #[test]
    fn keys_spread_evenly_over_shards_and_choices_stay_together() {
        let mut counts = [0; 8];
        for number in 0..8000 {
            let key = Id::new(Tenant([1; 16]), &number.to_string()).key;
            assert_eq!(Shard::of(key.of_choice(BodyDigest([2; 16]), 3), 8), Shard::of(key, 8));
            counts[usize::from(Shard::of(key, 8).index)] += 1;
        }
        assert!(counts.iter().all(|it| (900..1100).contains(it)), "{counts:?}");
    }
}

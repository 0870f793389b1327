//! The answers that have gone in the last hour. Their requests get `expired`, and never a second text.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};
use std::time::Duration;

use baton_protocol::{BodyDigest, RequestKey};
use minicbor::{Decode, Encode};

use super::room::{Charge, Payer, Room};
use super::views::Views;

const LIFETIME: Duration = Duration::from_secs(3600);

/// What one takes in the tree, by `examples/table_speed.rs`.
const CHARGE: Charge = Charge { bytes: 40, cancels: 0, endings: 0 };

/// The names are cut into 2^18 parts, and one is swept in each millisecond, so all are in 262 s.
const PART_BITS: u32 = 18;

/// The 8 bytes of a key's family, by which a cancel finds it, and 4 of the rest of the key and the body.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub(super) struct Name([u32; 3]);

impl Name {
    fn of(key: RequestKey, BodyDigest(body): BodyDigest) -> Self {
        let rest = (u128::from_be_bytes(key.0) ^ u128::from_be_bytes(body)) as u32;
        Self::in_family(key.family(), rest)
    }

    fn in_family(family: u64, rest: u32) -> Self {
        Self([(family >> 32) as u32, family as u32, rest])
    }

    fn of_families(first: u64, last: u64) -> RangeInclusive<Self> {
        Self::in_family(first, 0)..=Self::in_family(last, u32::MAX)
    }
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(super) struct Tombstone {
    /// The last second of table time in which it counts.
    #[n(0)]
    last_second: u32,
    #[n(1)]
    payer: Payer,
}

impl Tombstone {
    fn is_over(self, now: Duration) -> bool {
        now.as_secs() > self.last_second.into()
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Tombstones {
    all: BTreeMap<Name, Tombstone>,
    pub(super) views: Views<Name, Tombstone>,
}

impl Tombstones {
    pub(super) fn len(&self) -> u64 {
        self.all.len() as u64
    }

    pub(super) fn has(&self, now: Duration, key: RequestKey, body: BodyDigest) -> bool {
        self.all.get(&Name::of(key, body)).is_some_and(|it| !it.is_over(now))
    }

    pub(super) fn add(
        &mut self,
        now: Duration,
        (key, body): (RequestKey, BodyDigest),
        payer: Payer,
        room: &mut Room,
    ) {
        let last_second = u32::try_from((now + LIFETIME).as_secs()).unwrap_or(u32::MAX);
        self.insert(Name::of(key, body), Tombstone { last_second, payer }, room);
    }

    pub(super) fn insert(&mut self, name: Name, tombstone: Tombstone, room: &mut Room) {
        room.replace(tombstone.payer, Charge::default(), CHARGE);
        let earlier = self.all.insert(name, tombstone);
        self.views.keep(name, || earlier, |_| ());
        if let Some(earlier) = earlier {
            room.replace(earlier.payer, CHARGE, Charge::default());
        }
    }

    /// Removes those of all the bodies and choices of that ID.
    pub(super) fn remove_family(&mut self, key: RequestKey, room: &mut Room) {
        self.remove(Name::of_families(key.family(), key.family()), |_| true, room);
    }

    /// Removes what is over from the parts that have fallen due since `earlier`.
    pub(super) fn sweep(&mut self, earlier: Duration, now: Duration, room: &mut Room) {
        let (mut from, to, parts) = (earlier.as_millis(), now.as_millis(), 1 << PART_BITS);
        from = from.max(to.saturating_sub(parts));
        while from < to {
            let end = to.min((from / parts + 1) * parts);
            let [first, after] = [from, end].map(|it| (it << (u64::BITS - PART_BITS)) as u64);
            self.remove(
                Name::of_families(first, after.wrapping_sub(1)),
                |it| it.is_over(now),
                room,
            );
            from = end;
        }
    }

    fn remove(
        &mut self,
        names: RangeInclusive<Name>,
        goes: impl Fn(Tombstone) -> bool,
        room: &mut Room,
    ) {
        for (name, gone) in self.all.extract_if(names, |_, it| goes(*it)) {
            self.views.keep(name, || Some(gone), |_| ());
            room.replace(gone.payer, CHARGE, Charge::default());
        }
    }

    /// Those of the reader's view, from that name on.
    pub(super) fn viewed(
        &self,
        reader: usize,
        first: Name,
    ) -> impl Iterator<Item = (Name, Tombstone)> {
        let viewed = self.views.read(
            reader,
            Bound::Included(first),
            self.all.range(first..).map(|(&name, it)| (name, it)),
        );
        viewed.filter_map(|(name, current, earlier)| Some((name, *earlier.or(current)?)))
    }
}

//! Who may use how much of the table's room.
//!
//! | Used | A tenant over its share | Any other |
//! |---|---|---|
//! | New requests get `busy` at | 8/16 | 13/16 |
//! | Logs pause, all but the oldest, at | 12/16 | 14/16 |
//! | The oldest waits for ended logs when the others have | 20/16 | 20/16 |
//!
//! A share is an equal part of the first half. Above that half, answers that are past their minute go.
//! The last eighth is for cancels. However far the oldest log overfills the table, the tenants that each have
//! at most a quarter of the room may have a quarter between them, as long as the disks can hold that.
//!
//! Every charge is worked out from the records, and none from what a replica has allocated, so all
//! replicas refuse alike.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::Tenant;
use minicbor::{Decode, Encode};

use super::Settings;

/// What a record takes with its indexes and its beginning, by `examples/table_speed.rs`.
pub(super) const RECORD_BYTES: u64 = 400;

/// Of the last sixteenth of the room for cancels, a tenant may have one part in so many of what is left.
const LAST_CANCELS_DIVISOR: u64 = 64;

/// The start of a tenant's hash. Two tenants that have the same only share their room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub(super) struct Payer(u32);

impl From<Tenant> for Payer {
    fn from(Tenant([a, b, c, d, ..]): Tenant) -> Self {
        Self(u32::from_be_bytes([a, b, c, d]))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Charge {
    pub(super) bytes: u64,
    pub(super) cancels: u64,
    /// How many logs have ended, and so will soon give their room back.
    pub(super) endings: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Room {
    total: Charge,
    /// None is zero.
    by_payer: BTreeMap<Payer, Charge>,
    /// The same payers, by the logarithm of their bytes, which seldom changes.
    by_size: BTreeSet<(u32, Payer)>,
}

impl Room {
    pub(super) fn used(&self) -> u64 {
        self.total.bytes
    }

    fn of(&self, payer: Payer) -> Charge {
        self.by_payer.get(&payer).copied().unwrap_or_default()
    }

    pub(super) fn replace(&mut self, payer: Payer, before: Charge, after: Charge) {
        if before == after {
            return;
        }
        let own = self.by_payer.entry(payer).or_default();
        let old_size = own.bytes.checked_ilog2();
        for charge in [&mut self.total, &mut *own] {
            charge.bytes = charge.bytes + after.bytes - before.bytes;
            charge.cancels = charge.cancels + after.cancels - before.cancels;
            charge.endings = charge.endings + after.endings - before.endings;
        }
        let size = own.bytes.checked_ilog2();
        if size != old_size {
            old_size.into_iter().for_each(|it| _ = self.by_size.remove(&(it, payer)));
            self.by_size.extend(size.map(|it| (it, payer)));
        }
        if own.bytes == 0 {
            self.by_payer.remove(&payer);
        }
    }

    fn fits(&self, bytes: u64, sixteenths: u64, settings: Settings) -> bool {
        self.used() + bytes <= settings.room_bytes / 16 * sixteenths
    }

    /// Whether so many more bytes leave room for answers that are past their minute.
    pub(super) fn is_ample(&self, bytes: u64, settings: Settings) -> bool {
        self.fits(bytes, 8, settings)
    }

    fn is_within_share(&self, payer: Payer, bytes: u64, settings: Settings) -> bool {
        let used = self.of(payer).bytes;
        // However many tenants there are, one with nothing is within its share.
        used == 0 || used + bytes <= settings.room_bytes / 2 / self.by_payer.len() as u64
    }

    /// Whether the disks could still compact, if the table took so many sixteenths of their room.
    fn fits_the_disks(&self, bytes: u64, sixteenths: u64, settings: Settings) -> bool {
        settings.disk_room_bytes.is_none_or(|it| self.used() + bytes <= it / 16 * sixteenths)
    }

    /// The same of the room, counting only the tenants that have at most a quarter of it.
    fn fits_the_reserve(&self, bytes: u64, sixteenths: u64, settings: Settings) -> bool {
        let quarter = settings.room_bytes / 4;
        let large = self.by_size.range((quarter.max(1).ilog2(), Payer(0))..);
        let large = large.map(|&(_, payer)| self.of(payer).bytes).filter(|&it| it > quarter);
        settings.has_reserves()
            && self.used() - large.sum::<u64>() + bytes <= settings.room_bytes / 16 * sixteenths
            && self.fits_the_disks(bytes, 25, settings)
    }

    pub(super) fn admits_request(&self, payer: Payer, bytes: u64, settings: Settings) -> bool {
        match self.is_within_share(payer, bytes, settings) {
            true => self.fits(bytes, 13, settings) || self.fits_the_reserve(bytes, 4, settings),
            false => self.fits(bytes, 8, settings),
        }
    }

    pub(super) fn admits_growth(&self, payer: Payer, bytes: u64, settings: Settings) -> bool {
        match self.is_within_share(payer, bytes, settings) {
            true => self.fits(bytes, 14, settings) || self.fits_the_reserve(bytes, 5, settings),
            false => self.fits(bytes, 12, settings),
        }
    }

    /// Whether the oldest log in need, which has `own` bytes, may have so many more all the same. Logs that
    /// have ended keep their room for a minute, so it waits for them once they are many.
    pub(super) fn admits_oldest(&self, own: u64, bytes: u64, settings: Settings) -> bool {
        let others = self.used().saturating_sub(own);
        (self.total.endings == 0 || others <= settings.room_bytes / 16 * 20)
            && self.fits_the_disks(bytes, 24, settings)
    }

    /// Whether an unknown ID may be cancelled.
    pub(super) fn admits_cancel(&self, payer: Payer, settings: Settings) -> bool {
        let (most, own) = (settings.room_bytes / 8 / RECORD_BYTES, self.of(payer).cancels);
        let left = most.saturating_sub(self.total.cancels);
        let is_short = settings.has_reserves() && left <= most / 16;
        left > if is_short { own * LAST_CANCELS_DIVISOR } else { 0 }
            && own < settings.tenant_cancels_max
    }
}

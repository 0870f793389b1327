//! Who may use how much of the table's room.
//!
//! | Used | A tenant over its share | Any other |
//! |---|---|---|
//! | New requests get `busy` at | 8/16 | 13/16 |
//! | Logs pause, all but the oldest, at | 12/16 | 14/16 |
//! | The oldest waits for ended logs when the others have | 20/16 | 20/16 |
//!
//! A share is an equal part of the first half. Above that half, answers that are past their minute go.
//! The last eighth is for cancels. Every charge is worked out from the records, and none from what a
//! replica has allocated, so all replicas refuse alike.

use std::collections::BTreeMap;

use baton_protocol::Tenant;
use minicbor::{Decode, Encode};

use super::Settings;

/// What a record takes with its indexes and its beginning, by `examples/table_speed.rs`.
pub(super) const RECORD_BYTES: u64 = 400;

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
        for charge in [&mut self.total, &mut *own] {
            charge.bytes = charge.bytes + after.bytes - before.bytes;
            charge.cancels = charge.cancels + after.cancels - before.cancels;
            charge.endings = charge.endings + after.endings - before.endings;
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

    pub(super) fn admits_request(&self, payer: Payer, bytes: u64, settings: Settings) -> bool {
        self.fits(
            bytes,
            if self.is_within_share(payer, bytes, settings) { 13 } else { 8 },
            settings,
        )
    }

    pub(super) fn admits_growth(&self, payer: Payer, bytes: u64, settings: Settings) -> bool {
        self.fits(
            bytes,
            if self.is_within_share(payer, bytes, settings) { 14 } else { 12 },
            settings,
        )
    }

    /// Whether the oldest log in need, which has `own` bytes, may grow all the same. Logs that have ended keep
    /// their room for a minute, so it waits for them once they would fill the disks.
    pub(super) fn admits_oldest(&self, own: u64, settings: Settings) -> bool {
        self.total.endings == 0 || self.used().saturating_sub(own) <= settings.room_bytes / 16 * 20
    }

    /// Whether an unknown ID may be cancelled.
    pub(super) fn admits_cancel(&self, payer: Payer, settings: Settings) -> bool {
        self.total.cancels < settings.room_bytes / 8 / RECORD_BYTES
            && self.of(payer).cancels < settings.tenant_cancels_max
    }
}

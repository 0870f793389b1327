//! Who may use how much of the table's room.
//!
//! | Used | |
//! |---|---|
//! | over 4/8 | Answers that are past their minute go. Then a tenant over its share gets `busy` |
//! | over 6/8 | Every tenant gets `busy` |
//! | over 7/8 | Logs pause, all but the oldest |
//!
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
        }
        if own.bytes == 0 {
            self.by_payer.remove(&payer);
        }
    }

    fn fits(&self, bytes: u64, eighths: u64, settings: Settings) -> bool {
        self.used() + bytes <= settings.room_bytes / 8 * eighths
    }

    /// Whether so many more bytes leave room for answers that are past their minute.
    pub(super) fn is_ample(&self, bytes: u64, settings: Settings) -> bool {
        self.fits(bytes, 4, settings)
    }

    pub(super) fn admits_request(&self, payer: Payer, bytes: u64, settings: Settings) -> bool {
        let used = self.of(payer).bytes;
        let tenants = self.by_payer.len() as u64 + u64::from(used == 0);
        // However many tenants there are, one with nothing is within its share.
        let is_within_share = used == 0 || used + bytes <= settings.room_bytes / 2 / tenants;
        self.fits(bytes, if is_within_share { 6 } else { 4 }, settings)
    }

    pub(super) fn admits_growth(&self, bytes: u64, settings: Settings) -> bool {
        self.fits(bytes, 7, settings)
    }

    /// Whether an unknown ID may be cancelled.
    pub(super) fn admits_cancel(&self, payer: Payer, settings: Settings) -> bool {
        self.total.cancels < settings.room_bytes / 8 / RECORD_BYTES
            && self.of(payer).cancels < settings.tenant_cancels_max
    }
}

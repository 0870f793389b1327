//! A bound on memory that tenants share, which one of them cannot use to push out another.
//!
//! Longest queue drop: what has to go is the oldest entry of the tenant that has the most bytes.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::Tenant;

#[derive(Default)]
pub struct Budget {
    bytes: usize,
    /// The bytes of each entry, by its tenant and its serial.
    entries: BTreeMap<(Tenant, u64), usize>,
    totals: BTreeMap<Tenant, usize>,
    by_total: BTreeSet<(usize, Tenant)>,
}

impl Budget {
    pub fn charge(&mut self, tenant: Tenant, serial: u64, bytes: usize) {
        if bytes > 0 {
            self.entries.insert((tenant, serial), bytes);
            self.bytes += bytes;
            self.change_total(tenant, |total| total + bytes);
        }
    }

    /// Does nothing if the entry is not charged.
    pub fn refund(&mut self, tenant: Tenant, serial: u64) {
        if let Some(bytes) = self.entries.remove(&(tenant, serial)) {
            self.bytes -= bytes;
            self.change_total(tenant, |total| total - bytes);
        }
    }

    /// The serial of the entry that must go, while they have more than that.
    pub fn victim(&self, bytes_max: usize) -> Option<u64> {
        let &(_, tenant) = self.by_total.last().filter(|_| self.bytes > bytes_max)?;
        self.entries.range((tenant, 0)..).next().map(|(&(_, serial), _)| serial)
    }

    fn change_total(&mut self, tenant: Tenant, change: impl FnOnce(usize) -> usize) {
        let before = self.totals.remove(&tenant).unwrap_or(0);
        self.by_total.remove(&(before, tenant));
        if let total @ 1.. = change(before) {
            self.totals.insert(tenant, total);
            self.by_total.insert((total, tenant));
        }
    }
}

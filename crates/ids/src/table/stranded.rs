//! Passes word of gateways that have another table to those that never met them, since they started later.

use std::collections::BTreeMap;

use baton_protocol::table::{LeaseId, Stranded};

use super::Table;
use super::lease::Stage;

impl Table {
    pub(super) fn note_stranded(&mut self, witness: LeaseId, stranded: Option<Vec<Stranded>>) {
        let now = self.times.now;
        self.lease(witness).stranded = stranded.map(|it| (now, it));
    }

    /// A witness's word outlasts its lease.
    pub(super) fn stranded(&self) -> Option<Vec<Stranded>> {
        let mut latest = BTreeMap::new();
        for (told_at, told) in self.leases.values().filter_map(|it| it.stranded.as_ref()) {
            for &it in told {
                let lasts = (*told_at + it.lasts).saturating_sub(self.times.now);
                let lease = self.leases.get(&it.gateway);
                if !lasts.is_zero() && lease.is_none_or(|it| it.stage == Stage::Acquired) {
                    let known = latest.entry(it.gateway).or_insert(Stranded { lasts, ..it });
                    known.lasts = known.lasts.max(lasts);
                }
            }
        }
        (!latest.is_empty()).then(|| latest.into_values().collect())
    }

    /// Makes the table what a replica with earlier rules has, which has copied none of this.
    pub(super) fn forget_stranded(&mut self) {
        self.leases.values_mut().for_each(|it| it.stranded = None);
    }
}

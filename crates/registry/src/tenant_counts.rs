//! How many entries each tenant has in a table.

use std::collections::BTreeMap;

use baton_protocol::Tenant;

#[derive(Clone, Default, Hash)]
pub(crate) struct TenantCounts(BTreeMap<Tenant, usize>);

impl TenantCounts {
    pub(crate) fn get(&self, tenant: Tenant) -> usize {
        self.0.get(&tenant).copied().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, tenant: Tenant) {
        *self.0.entry(tenant).or_default() += 1;
    }

    pub(crate) fn remove(&mut self, tenant: Tenant) {
        let count = self.0.get_mut(&tenant).expect("every entry is counted");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&tenant);
        }
    }
}

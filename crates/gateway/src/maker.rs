//! Makes up the IDs of requests that are served without the ID table.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use baton_protocol::Tenant;
use baton_protocol::table::{Id, LeaseId};

/// Every thread that serves clients may have a clone.
#[derive(Clone, Debug)]
pub struct Maker {
    lease: LeaseId,
    made: Arc<AtomicU64>,
}

impl Maker {
    pub(crate) fn new(lease: LeaseId) -> Self {
        Self { lease, made: Arc::default() }
    }

    /// A fresh ID that names this gateway's lease, and that no table ever opens.
    pub fn unlogged(&self, tenant: Tenant) -> String {
        Id::make_up_unlogged(tenant, self.lease, self.made.fetch_add(1, Relaxed))
    }
}

//! A pool of bytes that no payer can exhaust.
//!
//! Dynamic thresholds (Choudhury and Hahne), as in a switch's shared buffer: a payer may hold some
//! multiple of what is still free. One alone gets most of it, several get equal parts, and there is
//! always some left for one more.

use std::sync::Arc;

use baton_gateway::Error;
use baton_runtime::Mutex;
use rustc_hash::FxHashMap;

use crate::Payer;

/// For requests: their bodies while they are read and parsed, and their state until the response has left.
const REQUEST_BYTES_MAX: usize = 160 << 20;
const KEYLESS_BYTES_MAX: usize = 4 << 20;

/// A larger lease may take less of the pool, so that unfinished uploads cannot keep ordinary requests out.
const SMALL_LEASE_BYTES_MAX: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Shares {
    total: usize,
    /// Tenants are keyed hashes, so no client can make them collide.
    held: FxHashMap<Payer, usize>,
}

impl Shares {
    pub(super) fn total(&self) -> usize {
        self.total
    }

    pub(super) fn held_by(&self, payer: Payer) -> usize {
        self.held.get(&payer).copied().unwrap_or(0)
    }

    /// What would be left of `pool` after `bytes` more.
    pub(super) fn free_after(&self, bytes: usize, pool: usize) -> usize {
        pool.saturating_sub(self.total + bytes)
    }

    pub(super) fn add(&mut self, payer: Payer, bytes: usize) {
        self.total += bytes;
        *self.held.entry(payer).or_default() += bytes;
    }

    pub(super) fn remove(&mut self, payer: Payer, bytes: usize) {
        self.total -= bytes;
        let left = self.held.remove(&payer).unwrap_or(0) - bytes;
        self.held.extend((left > 0).then_some((payer, left)));
    }
}

/// The memory for requests.
#[derive(Clone, Default)]
pub(crate) struct Budget(Arc<Mutex<Shares>>);

/// A part of the [`Budget`], until it is dropped.
pub(crate) struct Lease {
    budget: Budget,
    payer: Payer,
    bytes: usize,
}

impl Budget {
    pub(crate) fn lease(&self, payer: Payer, bytes: usize) -> Result<Lease, Error> {
        let mut lease = Lease { budget: self.clone(), payer, bytes: 0 };
        lease.grow(bytes).map(|()| lease)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.lock().total
    }
}

impl Lease {
    /// All that its payer holds, this included.
    pub(crate) fn payer_bytes(&self) -> usize {
        self.budget.0.lock().held_by(self.payer)
    }

    pub(crate) fn grow(&mut self, bytes: usize) -> Result<(), Error> {
        let mut shares = self.budget.0.lock();
        let free = shares.free_after(bytes, REQUEST_BYTES_MAX);
        let threshold = match self.payer {
            Payer::Newcomers | Payer::Strangers | Payer::Writers => free.min(KEYLESS_BYTES_MAX),
            Payer::Tenant(_) if self.bytes + bytes <= SMALL_LEASE_BYTES_MAX => free,
            Payer::Tenant(_) => free / 4 * 3,
        };
        if shares.held_by(self.payer) + bytes > threshold {
            return Err(Error::BUSY);
        }
        shares.add(self.payer, bytes);
        self.bytes += bytes;
        Ok(())
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.budget.0.lock().remove(self.payer, self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Tenant;

    use super::*;

    #[test]
    fn unfinished_uploads_keep_out_neither_other_tenants_nor_small_bodies() {
        let budget = Budget::default();
        let upload = |name, bytes| budget.lease(Payer::Tenant(Tenant::named(name)), bytes).ok();
        let held: Vec<_> = std::iter::from_fn(|| upload(b"hog", 8 << 20)).collect();
        assert_eq!(budget.bytes(), 64 << 20);
        assert!(upload(b"hog", 10_000).is_some());
        assert!(upload(b"other", 8 << 20).is_some());
        drop(held);
        assert!(budget.0.lock().held.is_empty());
    }
}

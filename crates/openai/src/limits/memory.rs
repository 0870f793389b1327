//! One pool of bytes for connections and requests, which no client can exhaust.
//!
//! Requests lease from it under dynamic thresholds (Choudhury and Hahne), as in a switch's shared
//! buffer: a tenant may hold as much as is still free. One alone gets half, several get equal parts,
//! and there is always some left for one more. Idle connections have what is not leased, and the
//! least recently used are closed to make room.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_gateway::Error;
use baton_protocol::Tenant;
use baton_runtime::{Metrics, Mutex};
use rustc_hash::FxHashMap;

/// This part is never leased, so that a new connection lasts until it has said what it wants.
const UNLEASED_DIVISOR: usize = 8;

/// All requests with no key together get this part of a tenant's threshold.
const KEYLESS_DIVISOR: usize = 64;

#[derive(Clone)]
pub(crate) struct Memory(Arc<Mutex<Pool>>);

#[derive(Default)]
struct Pool {
    bytes_max: usize,
    leased_bytes: usize,
    /// Tenants are keyed hashes, so no client can make them collide.
    by_tenant: FxHashMap<Option<Tenant>, usize>,
    /// Those that have never shown a key, and those that have. Whichever hold more give way.
    idle: [IdleList; 2],
    serials: u64,
    evicted: u64,
}

#[derive(Default)]
struct IdleList {
    bytes: usize,
    /// Each with its bytes, and how to close it.
    oldest_first: BTreeMap<u64, (usize, Close)>,
}

type Close = Box<dyn FnOnce() + Send>;

/// A tenant's bytes, until this is dropped.
pub(crate) struct Lease {
    memory: Memory,
    tenant: Option<Tenant>,
    bytes: usize,
}

/// An idle connection's bytes, until this is dropped or the connection is evicted.
pub(super) struct Idle {
    memory: Memory,
    list: usize,
    serial: u64,
}

impl Memory {
    pub(super) fn new(bytes_max: usize) -> Self {
        Self(Arc::new(Mutex::new(Pool { bytes_max, ..Pool::default() })))
    }

    pub(crate) fn lease(&self, tenant: Option<Tenant>, bytes: usize) -> Result<Lease, Error> {
        let mut lease = Lease { memory: self.clone(), tenant, bytes: 0 };
        lease.grow(bytes).map(|()| lease)
    }

    /// There is always room for it, since nobody knows what its next request will be.
    pub(super) fn idle(
        &self,
        has_key: bool,
        bytes: usize,
        close: impl FnOnce() + Send + 'static,
    ) -> Idle {
        let (pool, list) = (&mut *self.0.lock(), usize::from(has_key));
        pool.serials += 1;
        pool.idle[list].bytes += bytes;
        pool.idle[list].oldest_first.insert(pool.serials, (bytes, Box::new(close)));
        pool.evict();
        Idle { memory: self.clone(), list, serial: pool.serials }
    }

    #[rustfmt::skip]
    pub(super) fn metrics(&self, metrics: &mut Metrics) {
        let pool = self.0.lock();
        let held = [("idle", pool.idle_bytes()), ("requests", pool.leased_bytes)];
        metrics.gauges("http_charged_bytes", "kind", "Memory that clients are charged for", held);
        metrics.counter("http_connections_evicted", "Idle connections closed to make room", pool.evicted);
    }
}

impl Pool {
    fn idle_bytes(&self) -> usize {
        self.idle.iter().map(|list| list.bytes).sum()
    }

    fn evict(&mut self) {
        while self.leased_bytes + self.idle_bytes() > self.bytes_max
            && let Some(list) = self.idle.iter_mut().max_by_key(|list| list.bytes)
            && let Some((_, (bytes, close))) = list.oldest_first.pop_first()
        {
            list.bytes -= bytes;
            self.evicted += 1;
            close();
        }
    }
}

impl Lease {
    pub(crate) fn grow(&mut self, bytes: usize) -> Result<(), Error> {
        let pool = &mut *self.memory.0.lock();
        let leasable = pool.bytes_max - pool.bytes_max / UNLEASED_DIVISOR;
        let free = leasable.saturating_sub(pool.leased_bytes + bytes);
        let threshold = if self.tenant.is_some() { free } else { free / KEYLESS_DIVISOR };
        let held = pool.by_tenant.entry(self.tenant).or_default();
        if *held + bytes > threshold {
            return Err(Error::BUSY);
        }
        *held += bytes;
        self.bytes += bytes;
        pool.leased_bytes += bytes;
        pool.evict();
        Ok(())
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let pool = &mut *self.memory.0.lock();
        pool.leased_bytes -= self.bytes;
        let left = pool.by_tenant.remove(&self.tenant).unwrap_or(0) - self.bytes;
        pool.by_tenant.extend((left > 0).then_some((self.tenant, left)));
    }
}

impl Drop for Idle {
    fn drop(&mut self) {
        let list = &mut self.memory.0.lock().idle[self.list];
        list.bytes -= list.oldest_first.remove(&self.serial).map_or(0, |(bytes, _)| bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::sync_channel;

    use super::*;

    #[test]
    fn tenants_that_take_all_they_can_leave_room_for_another() {
        let memory = Memory::new(800);
        let fill = |name: &[u8]| {
            Vec::from_iter(std::iter::from_fn(|| memory.lease(Some(Tenant::named(name)), 1).ok()))
        };
        let held = [fill(b"first"), fill(b"second"), fill(b"third")];
        assert_eq!(held.each_ref().map(Vec::len), [350, 175, 87]);
        drop(held);
        assert!(memory.0.lock().by_tenant.is_empty());
    }

    #[test]
    fn room_is_made_by_closing_the_oldest_idle_connections_of_the_larger_kind() {
        let (memory, (sender, closed)) = (Memory::new(100), sync_channel(100));
        let connect = |has_key, number| {
            let sender = sender.clone();
            memory.idle(has_key, 1, move || sender.send(number).unwrap())
        };
        let _bystander = connect(true, 0);
        let _flood = Vec::from_iter((1..=100).map(|number| connect(false, number)));
        let _request = memory.lease(Some(Tenant::named(b"any")), 2).unwrap();
        assert_eq!(Vec::from_iter(closed.try_iter()), [1, 2, 3]);
    }
}

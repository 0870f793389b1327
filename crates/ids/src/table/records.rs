//! All records, with each tenant's counts. They are sharded, so that growth and expiry take small steps.
//!
//! Nothing depends on a hash map's order, since that differs between a replica and its copy.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::table::{Id, Owner};
use baton_protocol::{RequestKey, Tenant};
use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::entry::Limits;
use super::record::Record;
use crate::Grace;

const SHARD_BITS: u32 = 12;

/// One shard is swept in each such step of table time, so all are in about 8 s.
const SWEEP_INTERVAL: Duration = Duration::from_millis(2);

/// Its records lie side by side. A plain hash map under steady churn takes twice the memory.
type Shard = IndexMap<RequestKey, Record, FxBuildHasher>;

#[derive(Clone, Debug, Default)]
pub(super) struct Records {
    /// By the first bits of their keys.
    shards: FxHashMap<u16, Shard>,
    records: Counts,
    cancels: Counts,
    /// A few thousand addresses are shared by millions of owners.
    addresses: FxHashSet<Arc<str>>,
    /// Until then, a made-up ID with no record may be one that there was no room to remember.
    pub(super) overflows_until: Duration,
    /// None under rules that have none.
    pub(super) grace: Option<Grace>,
}

#[derive(Clone, Debug, Default)]
struct Counts {
    total: u64,
    by_tenant: FxHashMap<Tenant, u64>,
}

impl Counts {
    fn of(&self, tenant: Tenant) -> u64 {
        self.by_tenant.get(&tenant).copied().unwrap_or(0)
    }

    fn add(&mut self, tenant: Tenant) {
        self.total += 1;
        *self.by_tenant.entry(tenant).or_default() += 1;
    }

    fn remove(&mut self, tenant: Tenant) {
        self.total -= 1;
        if let Entry::Occupied(mut count) = self.by_tenant.entry(tenant) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

fn shard_of(RequestKey([first, second, ..]): RequestKey) -> u16 {
    u16::from_be_bytes([first, second]) >> (u16::BITS - SHARD_BITS)
}

impl Records {
    /// It counts those that have expired and are not yet swept.
    pub(super) fn len(&self) -> u64 {
        self.records.total
    }

    pub(super) fn get(&self, now: Duration, key: RequestKey) -> Option<&Record> {
        self.shards.get(&shard_of(key))?.get(&key).filter(|it| it.is_live(now, self.grace))
    }

    pub(super) fn has_room_for_id(&self, limits: Limits, tenant: Tenant) -> bool {
        self.len() < limits.records_soft_max
            || (self.len() < limits.records_max && self.records.of(tenant) < limits.tenant_quota)
    }

    pub(super) fn has_room_for_cancel(&self, limits: Limits, tenant: Tenant) -> bool {
        self.len() < limits.records_max
            && self.cancels.total < limits.cancels_max
            && self.cancels.of(tenant) < limits.tenant_quota
    }

    /// Changes a record, which begins empty if there is none.
    pub(super) fn upsert<T>(
        &mut self,
        now: Duration,
        id: Id,
        change: impl FnOnce(&mut Record) -> T,
    ) -> T {
        self.shards.entry(shard_of(id.key)).or_default().entry(id.key).or_insert_with(|| {
            self.records.add(id.tenant);
            Record::new(id.tenant)
        });
        self.update(now, id.key, change).expect("it has just been found or added")
    }

    /// Changes a record, if there is one. It is empty if it has expired, and is dropped if it is left so.
    pub(super) fn update<T>(
        &mut self,
        now: Duration,
        key: RequestKey,
        change: impl FnOnce(&mut Record) -> T,
    ) -> Option<T> {
        let shard = self.shards.get_mut(&shard_of(key))?;
        let record = shard.get_mut(&key)?;
        if record.is_cancelled {
            self.cancels.remove(record.tenant);
        }
        record.expire(now, self.grace);
        let result = change(record);
        if !record.is_live(now, self.grace) {
            self.overflows_until = self.overflows_until.max(record.expires_at);
            self.records.remove(record.tenant);
            shard.swap_remove(&key);
        } else if record.is_cancelled {
            self.cancels.add(record.tenant);
        }
        Some(result)
    }

    /// Unlike an update, it leaves a record that has expired to the sweep.
    pub(super) fn forget_answer(&mut self, key: RequestKey) {
        if let Some(record) = self.shards.get_mut(&shard_of(key)).and_then(|it| it.get_mut(&key)) {
            record.count_unanswered(-1);
        }
    }

    /// Makes them what a replica with earlier rules has, which has copied none of this.
    pub(super) fn forget_grace(&mut self) {
        if self.grace.take().is_some() {
            self.shards.values_mut().flat_map(Shard::values_mut).for_each(Record::forget_grace);
        }
    }

    /// Adds a record whose key has none.
    pub(super) fn insert(&mut self, key: RequestKey, record: Record) {
        self.records.add(record.tenant);
        if record.is_cancelled {
            self.cancels.add(record.tenant);
        }
        self.shards.entry(shard_of(key)).or_default().insert(key, record);
    }

    /// Makes the owner share its addresses with the other records.
    pub(super) fn share_addresses(&mut self, owner: &mut Owner) {
        for address in [&mut owner.gateway_address, &mut owner.decode_address] {
            match self.addresses.get(address) {
                Some(shared) => *address = shared.clone(),
                None => _ = self.addresses.insert(address.clone()),
            }
        }
    }

    /// Drops what has expired from the shards that have fallen due since `earlier`.
    pub(super) fn sweep(&mut self, earlier: Duration, now: Duration) {
        let sweep = |time: Duration| time.as_millis() / SWEEP_INTERVAL.as_millis();
        for sweep in (sweep(earlier)..sweep(now)).take(1 << SHARD_BITS) {
            let number = (sweep % (1 << SHARD_BITS)) as u16;
            if number == 0 {
                self.addresses.retain(|it| Arc::strong_count(it) > 1);
            }
            let Some(shard) = self.shards.get_mut(&number) else { continue };
            for index in (0..shard.len()).rev() {
                if shard[index].is_live(now, self.grace) {
                    continue;
                }
                let (_, record) = shard.swap_remove_index(index).expect("it has just been read");
                self.records.remove(record.tenant);
                if record.is_cancelled {
                    self.cancels.remove(record.tenant);
                }
            }
            if shard.is_empty() {
                self.shards.remove(&number);
            } else if shard.len() < shard.capacity() / 4 {
                shard.shrink_to_fit();
            }
        }
    }

    /// The records after that key, in the order of their keys.
    pub(super) fn after(
        &self,
        last: Option<RequestKey>,
    ) -> impl Iterator<Item = (RequestKey, &Record)> {
        let numbers = last.map_or(0, shard_of)..1 << SHARD_BITS;
        numbers.filter_map(|number| self.shards.get(&number)).flat_map(move |shard| {
            let rest = shard.iter().map(|(&key, record)| (key, record));
            let mut rest = Vec::from_iter(rest.filter(|&(key, _)| Some(key) > last));
            rest.sort_unstable_by_key(|&(key, _)| key);
            rest
        })
    }
}

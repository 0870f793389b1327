//! A map whose entries expire.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::directory::Shards;

/// For how long an ID is remembered: a minute, and a little for the reply to reach the client.
pub const MEMORY: Duration = Duration::from_secs(61);

/// B-trees, because rehashing a table of this size would pause the gateway and delay cancels.
#[derive(Clone, Hash)]
pub struct Expiring<V> {
    entries: BTreeMap<RequestKey, (Milliseconds, V)>,
    expiries: BTreeSet<(Milliseconds, RequestKey)>,
}

/// Half the size of a `Duration`.
pub(crate) type Milliseconds = u64;

pub(crate) fn milliseconds(time: Duration) -> Milliseconds {
    time.as_millis().try_into().unwrap_or(Milliseconds::MAX)
}

impl<V> Default for Expiring<V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), expiries: BTreeSet::new() }
    }
}

impl<V> Expiring<V> {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    /// Even if it has expired.
    pub fn get(&self, key: RequestKey) -> Option<&V> {
        self.entries.get(&key).map(|(_, value)| value)
    }

    /// Unless it has expired.
    pub fn current(&self, now: Duration, key: RequestKey) -> Option<&V> {
        let (until, value) = self.entries.get(&key)?;
        (milliseconds(now) < *until).then_some(value)
    }

    pub fn get_mut(&mut self, key: RequestKey) -> Option<&mut V> {
        self.entries.get_mut(&key).map(|(_, value)| value)
    }

    /// Each with the time at which it expires.
    pub fn iter(&self) -> impl Iterator<Item = (RequestKey, Duration, &V)> {
        self.iter_from(Shards::ALL, RequestKey::first_in(0))
    }

    /// Those in `shards`, from `first` on.
    pub(crate) fn iter_from(
        &self,
        shards: Shards,
        first: RequestKey,
    ) -> impl Iterator<Item = (RequestKey, Duration, &V)> {
        let mut rest = self.entries.range(first..);
        iter::from_fn(move || {
            loop {
                let (&key, (until, value)) = rest.next()?;
                if shards.contains(key.shard()) {
                    return Some((key, Duration::from_millis(*until), value));
                }
                let next = shards.iter().find(|&shard| shard > key.shard())?;
                rest = self.entries.range(RequestKey::first_in(next)..);
            }
        })
    }

    /// Returns the value that was there.
    pub fn insert(&mut self, until: Duration, key: RequestKey, value: V) -> Option<V> {
        let earlier = self.entries.insert(key, (milliseconds(until), value));
        if let Some(&(until, _)) = earlier.as_ref() {
            self.expiries.remove(&(until, key));
        }
        self.expiries.insert((milliseconds(until), key));
        earlier.map(|(_, value)| value)
    }

    /// Never shortens an entry's life.
    pub fn extend(&mut self, until: Duration, key: RequestKey) -> Option<&mut V> {
        if milliseconds(until) > self.entries.get(&key)?.0 {
            self.reschedule(until, key);
        }
        self.get_mut(key)
    }

    /// Sooner or later.
    pub(crate) fn reschedule(&mut self, until: Duration, key: RequestKey) {
        if let Some((expiry, _)) = self.entries.get_mut(&key)
            && *expiry != milliseconds(until)
        {
            self.expiries.remove(&(*expiry, key));
            *expiry = milliseconds(until);
            self.expiries.insert((*expiry, key));
        }
    }

    pub fn remove(&mut self, key: RequestKey) -> Option<V> {
        let (until, value) = self.entries.remove(&key)?;
        self.expiries.remove(&(until, key));
        Some(value)
    }

    /// The entry that expires first, if it has by `now`.
    pub fn expired(&self, now: Duration) -> Option<RequestKey> {
        self.expiries.first().filter(|(until, _)| *until <= milliseconds(now)).map(|&(_, key)| key)
    }

    pub fn pop(&mut self, now: Duration) -> Option<V> {
        self.remove(self.expired(now)?)
    }
}

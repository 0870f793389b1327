//! A map whose entries expire.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::RequestKey;

/// For how long an ID is remembered: a minute, and a little for the reply to reach the client.
pub(crate) const MEMORY: Duration = Duration::from_secs(61);

/// It is a tree, because a hash table of this size stops the gateway whenever it grows, and a cancel
/// cannot wait for that.
pub(crate) struct Expiring<V> {
    entries: BTreeMap<RequestKey, Timed<V>>,
    /// Each key once, with its expiry when it was queued, and so nearly in order.
    queue: VecDeque<(Milliseconds, RequestKey)>,
}

type Milliseconds = u64;

struct Timed<V> {
    until: Milliseconds,
    value: V,
}

fn milliseconds(time: Duration) -> Milliseconds {
    time.as_millis().try_into().unwrap_or(Milliseconds::MAX)
}

impl<V> Default for Expiring<V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), queue: VecDeque::new() }
    }
}

impl<V> Expiring<V> {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn get(&self, now: Duration, key: RequestKey) -> Option<&V> {
        let entry = self.entries.get(&key).filter(|entry| milliseconds(now) < entry.until);
        entry.map(|entry| &entry.value)
    }

    /// Never shortens an entry's life. Returns the value that was there.
    pub(crate) fn insert(&mut self, until: Duration, key: RequestKey, value: V) -> Option<V> {
        let until = milliseconds(until);
        match self.entries.entry(key) {
            Entry::Occupied(mut entry) => {
                let until = until.max(entry.get().until);
                Some(entry.insert(Timed { until, value }).value)
            }
            Entry::Vacant(entry) => {
                entry.insert(Timed { until, value });
                self.queue.push_back((until, key));
                None
            }
        }
    }

    /// Removes the oldest entry, if it has expired by `now`.
    pub(crate) fn pop(&mut self, now: Duration) -> Option<V> {
        loop {
            let (queued_until, key) =
                self.queue.pop_front_if(|(until, _)| *until <= milliseconds(now))?;
            match self.entries[&key].until {
                until if until > queued_until => self.queue.push_back((until, key)),
                _ => return self.entries.remove(&key).map(|entry| entry.value),
            }
        }
    }
}

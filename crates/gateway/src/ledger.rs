//! What a gateway remembers of requests that are not open here.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_model::{Finish, PackedWords};
use baton_protocol::{BodyDigest, Log, NodeId, RequestKey, Tenant};
use smallvec::SmallVec;

/// A minute, and a little for the reply to reach the client.
pub(crate) const MEMORY: Duration = Duration::from_secs(61);

/// A minute of 65,000 requests a second. Beyond it, the oldest are forgotten early.
const IDS_MAX: usize = 4_000_000;

/// Losing a log costs its retry only time.
const LOGGED_WORDS_MAX: usize = 16 << 20;
const LOG_OVERHEAD_WORDS: usize = 32;

const UNKNOWN_CANCELS_MAX: usize = 1_000_000;
const UNKNOWN_CANCELS_PER_TENANT_MAX: u32 = 100_000;
const HOLDERS_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Ledger {
    ids: Expiring<Known>,
    logs: Expiring<PackedLog>,
    logged_words: usize,
    /// With the tenant, if the cancel counts against its quota.
    cancels: Expiring<Option<Tenant>>,
    unknown_cancels: BTreeMap<Tenant, u32>,
}

pub(crate) struct Known {
    pub(crate) body: BodyDigest,
    /// Other gateways that have run the request, and may have its log.
    pub(crate) holders: SmallVec<[NodeId; 2]>,
}

/// A minute of logs is a large part of a busy gateway's memory, and few are ever read.
struct PackedLog {
    /// The body that it answers, because a log may outlive an ID that was forgotten early.
    body: BodyDigest,
    words: PackedWords,
    finish: Option<Finish>,
    cached_tokens: u32,
}

impl Ledger {
    pub(crate) fn known(&self, now: Duration, key: RequestKey) -> Option<&Known> {
        self.ids.get(now, key)
    }

    pub(crate) fn log(&self, now: Duration, key: RequestKey, body: BodyDigest) -> Option<Log> {
        let log = self.logs.get(now, key).filter(|log| log.body == body)?;
        Some(Log {
            words: log.words.to_vec(),
            finish: log.finish,
            cached_tokens: log.cached_tokens,
        })
    }

    pub(crate) fn is_cancelled(&self, now: Duration, key: RequestKey) -> bool {
        self.cancels.get(now, key).is_some()
    }

    pub(crate) fn remember_end(
        &mut self,
        now: Duration,
        key: RequestKey,
        body: BodyDigest,
        Log { words, finish, cached_tokens }: Log,
    ) {
        self.remember(now, now + MEMORY, key, body);
        let log = PackedLog { body, words: PackedWords::new(&words), finish, cached_tokens };
        self.logged_words += weight(&log);
        self.logged_words -= self.logs.insert(now + MEMORY, key, log).as_ref().map_or(0, weight);
        while self.logged_words > LOGGED_WORDS_MAX {
            self.logged_words -= self.logs.pop(Duration::MAX).as_ref().map_or(0, weight);
        }
    }

    pub(crate) fn remember_claim(
        &mut self,
        now: Duration,
        until: Duration,
        key: RequestKey,
        body: BodyDigest,
        holder: NodeId,
    ) {
        let holders = &mut self.remember(now, until, key, body).holders;
        holders.retain(|other| *other != holder);
        holders.insert(0, holder);
        holders.truncate(HOLDERS_MAX);
    }

    fn remember(
        &mut self,
        now: Duration,
        until: Duration,
        key: RequestKey,
        body: BodyDigest,
    ) -> &mut Known {
        if self.ids.entries.len() >= IDS_MAX {
            self.ids.pop(Duration::MAX);
        }
        let holders = self.known(now, key).map(|known| known.holders.clone()).unwrap_or_default();
        self.ids.insert(until, key, Known { body, holders });
        &mut self.ids.entries.get_mut(&key).expect("it was just inserted").value
    }

    /// False if the ID is unknown, and there is no room for another such cancel of this tenant's.
    pub(crate) fn remember_cancel(
        &mut self,
        now: Duration,
        tenant: Tenant,
        key: RequestKey,
        is_known: bool,
    ) -> bool {
        let charged = match self.cancels.entries.get(&key) {
            Some(earlier) => earlier.value,
            None if is_known => None,
            None if self.cancels.entries.len() >= UNKNOWN_CANCELS_MAX => return false,
            None => match self.unknown_cancels.entry(tenant).or_default() {
                &mut UNKNOWN_CANCELS_PER_TENANT_MAX => return false,
                count => {
                    *count += 1;
                    Some(tenant)
                }
            },
        };
        self.cancels.insert(now + MEMORY, key, charged);
        true
    }

    pub(crate) fn forget(&mut self, now: Duration) {
        while self.ids.pop(now).is_some() {}
        while let Some(log) = self.logs.pop(now) {
            self.logged_words -= weight(&log);
        }
        while let Some(charged) = self.cancels.pop(now) {
            if let Some(Entry::Occupied(mut count)) =
                charged.map(|tenant| self.unknown_cancels.entry(tenant))
            {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }

    pub(crate) fn ids(&self) -> usize {
        self.ids.entries.len()
    }
}

fn weight(log: &PackedLog) -> usize {
    log.words.count() + LOG_OVERHEAD_WORDS
}

/// A map whose entries expire. It is a tree, because a hash table of this size stops the gateway
/// whenever it grows, and a cancel cannot wait for that.
struct Expiring<V> {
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
    fn get(&self, now: Duration, key: RequestKey) -> Option<&V> {
        self.entries
            .get(&key)
            .filter(|entry| milliseconds(now) < entry.until)
            .map(|entry| &entry.value)
    }

    /// Never shortens an entry's life. Returns the value that was there.
    fn insert(&mut self, until: Duration, key: RequestKey, value: V) -> Option<V> {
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
    fn pop(&mut self, now: Duration) -> Option<V> {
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

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: RequestKey = RequestKey([1; 16]);

    #[test]
    fn a_log_is_never_given_to_another_body() {
        let (mut ledger, now) = (Ledger::default(), Duration::ZERO);
        ledger.remember_end(now, KEY, BodyDigest::of(b"first"), Log::default());
        assert!(ledger.log(now, KEY, BodyDigest::of(b"first")).is_some());
        assert!(ledger.log(now, KEY, BodyDigest::of(b"second")).is_none());
    }

    #[test]
    fn everything_is_kept_for_a_minute_and_then_let_go() {
        let (mut ledger, start) = (Ledger::default(), Duration::ZERO);
        ledger.remember_end(start, KEY, BodyDigest::of(b""), Log::default());
        assert!(ledger.remember_cancel(start, Tenant::named(b""), KEY, false));
        for (now, is_kept) in [(Duration::from_secs(60), true), (MEMORY, false)] {
            ledger.forget(now);
            assert_eq!((ledger.ids() == 1, ledger.is_cancelled(now, KEY)), (is_kept, is_kept));
        }
        assert_eq!((ledger.logged_words, ledger.unknown_cancels.len()), (0, 0));
    }

    #[test]
    fn one_tenants_flood_of_cancels_uses_up_only_its_own_quota() {
        let (mut ledger, flooder) = (Ledger::default(), Tenant::named(b"flooder"));
        let mut keys = (0..).map(|serial: u128| RequestKey(serial.to_le_bytes()));
        let mut cancel = |tenant, is_known| {
            ledger.remember_cancel(Duration::ZERO, tenant, keys.next().unwrap(), is_known)
        };
        assert!((0..UNKNOWN_CANCELS_PER_TENANT_MAX).all(|_| cancel(flooder, false)));
        assert!(!cancel(flooder, false));
        assert!(cancel(flooder, true));
        assert!(cancel(Tenant::named(b"other"), false));
    }
}

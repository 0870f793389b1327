//! The logs of requests that have ended here, for their retries. First in, first out.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_ids::{Grace, MEMORY};
use baton_protocol::peer::Log;
use baton_protocol::table::Version;
use baton_protocol::{BlockHash, BodyDigest, Finish, RequestKey, Tenant, TokenId};

use crate::LinkId;
use crate::admission::LONG_LOG_TOKENS;
use crate::backups::Name;
use crate::event_id::Checkpoints;

/// Its places in two B-trees, whose nodes may be half empty, its decode's address, and the
/// allocator's headers.
const ENTRY_OVERHEAD_BYTES: usize =
    2 * (size_of::<Entry>() + 2 * size_of::<(RequestKey, u64)>()) + 96;

/// What is left of a request that nobody is reading.
pub(crate) struct CachedAnswer {
    pub(crate) tenant: Tenant,
    pub(crate) body: BodyDigest,
    /// The name of its prompt.
    pub(crate) prompt: BlockHash,
    pub(crate) log: Log,
    /// The log has all that this version has delivered.
    pub(crate) version: Version,
    pub(crate) stream: baton_ids::Stream,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) base: Option<Box<Base>>,
    /// The version under which another zone holds it.
    pub(crate) backup: Option<Box<Version>>,
    /// The link on which its decode was last known to have it.
    pub(crate) kept_on: Option<LinkId>,
    pub(crate) is_sampled: bool,
    /// How many have counted against its tenant's limit.
    pub(crate) counted_tokens: u32,
}

impl CachedAnswer {
    pub(crate) fn backup_name(&self, key: RequestKey) -> Option<Name> {
        Some(Name { key, body: self.body, version: **self.backup.as_ref()? })
    }
}

/// The start of a log that stands for the last owner. The rest waits for a swap, which may never win.
pub(crate) struct Base {
    pub(crate) version: Version,
    pub(crate) tokens: usize,
    pub(crate) finish: Option<Finish>,
}

impl Base {
    pub(crate) fn of(&self, log: &Log) -> Log {
        Log { finish: self.finish, ..log.start(self.tokens) }
    }
}

/// B-trees, because rehashing a table of this size would pause the gateway and delay cancels.
#[derive(Default)]
pub(crate) struct RetryCache {
    entries: BTreeMap<RequestKey, Entry>,
    /// By serial, and so oldest first.
    order: BTreeMap<u64, RequestKey>,
    serials: u64,
    bytes: usize,
}

struct Entry {
    cached: CachedAnswer,
    serial: u64,
    expires_at: Duration,
}

impl RetryCache {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn get(&self, key: RequestKey) -> Option<&CachedAnswer> {
        self.entries.get(&key).map(|entry| &entry.cached)
    }

    /// Those that could not be made again, each with when it expires.
    pub(crate) fn sampled(&self) -> impl Iterator<Item = (&CachedAnswer, Duration)> {
        let entries = self.entries.values().filter(|it| it.cached.is_sampled);
        entries.map(|it| (&it.cached, it.expires_at))
    }

    pub(crate) fn get_mut(&mut self, key: RequestKey) -> Option<&mut CachedAnswer> {
        self.entries.get_mut(&key).map(|entry| &mut entry.cached)
    }

    /// A client still wants it, so its minute begins again.
    pub(crate) fn renew(&mut self, now: Duration, key: RequestKey) -> Option<&mut CachedAnswer> {
        let entry = self.entries.get_mut(&key)?;
        self.order.remove(&entry.serial);
        self.serials += 1;
        self.order.insert(self.serials, key);
        (entry.serial, entry.expires_at) = (self.serials, now + MEMORY);
        Some(&mut entry.cached)
    }

    /// A long log is moved and never copied, so that retrying a long answer is as cheap as a short one.
    pub(crate) fn take(&mut self, key: RequestKey, body: BodyDigest) -> Option<CachedAnswer> {
        self.get(key).filter(|cached| cached.body == body)?;
        self.remove(key)
    }

    /// A log that is dropped early, to stay within `bytes_max`, is still on its worker for a while.
    pub(crate) fn insert(
        &mut self,
        now: Duration,
        key: RequestKey,
        mut cached: CachedAnswer,
        bytes_max: usize,
    ) {
        let tokens = &mut cached.log.tokens;
        if tokens.len() <= LONG_LOG_TOKENS {
            // Shrunk in place, it would sit for a minute in a hole that no growing log can use.
            *tokens = tokens.to_vec();
        }
        tokens.shrink_to_fit();
        cached.log.logprobs.iter_mut().for_each(|it| it.0.shrink_to_fit());
        self.remove(key);
        self.bytes += weight(&cached);
        self.serials += 1;
        self.order.insert(self.serials, key);
        self.entries.insert(key, Entry { cached, serial: self.serials, expires_at: now + MEMORY });
        self.trim(bytes_max, |_| false);
    }

    pub(crate) fn tick(&mut self, now: Duration, grace: Grace, bytes_max: usize) {
        self.trim(bytes_max, |it| {
            it.expires_at <= now && !(it.cached.is_sampled && grace.covers(now, it.expires_at))
        });
    }

    fn trim(&mut self, bytes_max: usize, has_expired: impl Fn(&Entry) -> bool) {
        while let Some((_, &oldest)) = self.order.first_key_value()
            && (self.bytes > bytes_max || has_expired(&self.entries[&oldest]))
        {
            self.remove(oldest);
        }
    }

    fn remove(&mut self, key: RequestKey) -> Option<CachedAnswer> {
        let Entry { cached, serial, .. } = self.entries.remove(&key)?;
        self.order.remove(&serial);
        self.bytes -= weight(&cached);
        Some(cached)
    }
}

fn weight(cached: &CachedAnswer) -> usize {
    cached.log.weight() * size_of::<TokenId>() + ENTRY_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use std::alloc::System;

    use baton_protocol::table::LeaseId;
    use baton_protocol::{NodeId, Recovery, StreamId, Tenant};
    use baton_runtime::Meter;
    use baton_transport::MeteredAllocator;

    use super::*;
    use crate::admission::Admission;

    #[global_allocator]
    static ALLOCATOR: MeteredAllocator<System> = MeteredAllocator(System);

    fn answer_of(key: RequestKey, body: BodyDigest) -> CachedAnswer {
        let (id, decode, decode_address) = (StreamId(1), NodeId(1), "127.0.0.1:7200".into());
        CachedAnswer {
            base: None,
            backup: None,
            kept_on: None,
            is_sampled: false,
            tenant: Tenant::named(b""),
            prompt: BlockHash(Default::default()),
            counted_tokens: 0,
            body,
            log: Log::default(),
            version: Version { count: 1, lease: LeaseId::new(1), serial: 1 },
            stream: baton_ids::Stream {
                id,
                decode,
                decode_address,
                cached_tokens: 0,
                began_on: None,
                class: None,
            },
            checkpoints: Checkpoints::new(key, body),
        }
    }

    #[test]
    fn the_allocator_finds_no_more_in_the_cache_than_its_limit_and_nothing_after_a_minute() {
        const BYTES_MAX: usize = 1 << 20;
        let (mut cache, meter) = (RetryCache::default(), Meter::default());
        let (tenant, body) = (Tenant([1; 16]), BodyDigest([1; 16]));
        for tokens in [1, 300, 2 * LONG_LOG_TOKENS] {
            for number in 0..2 * BYTES_MAX / (100 + 4 * tokens) {
                let key = RequestKey::new(tenant, &number.to_string());
                meter.run(|| {
                    let mut cached = answer_of(key, body);
                    cached.log.tokens = Vec::with_capacity(2 * tokens);
                    cached.log.tokens.resize(tokens, TokenId(0));
                    cache.insert(Duration::from_millis(number as u64), key, cached, BYTES_MAX);
                });
                assert!(meter.bytes() <= BYTES_MAX, "{} bytes", meter.bytes());
            }
            assert!(meter.bytes() > BYTES_MAX / 2);
            cache.tick(2 * MEMORY, Grace::default(), BYTES_MAX);
            assert!(meter.bytes() < 4096, "{} bytes are left", meter.bytes());
        }
    }

    #[test]
    fn a_log_is_kept_for_a_minute_and_never_given_to_another_body() {
        let (mut cache, key, body) =
            (RetryCache::default(), RequestKey([1; 16]), BodyDigest([1; 16]));
        cache.insert(Duration::ZERO, key, answer_of(key, body), usize::MAX);
        assert!(cache.take(key, BodyDigest([2; 16])).is_none());
        for (now, is_kept) in [(Duration::from_secs(60), true), (MEMORY, false)] {
            cache.tick(now, Grace::default(), usize::MAX);
            assert_eq!((cache.get(key).is_some(), cache.bytes > 0), (is_kept, is_kept));
        }
    }

    #[test]
    fn answers_are_kept_for_a_minute_at_five_hundred_requests_a_second() {
        let (mut cache, body) = (RetryCache::default(), BodyDigest([1; 16]));
        let key = |ms: u64| RequestKey(u128::from(ms).to_le_bytes());
        for ms in (0..60_000).step_by(2) {
            let mut cached = answer_of(key(ms), body);
            cached.log.tokens = vec![TokenId(0); 300];
            cache.insert(
                Duration::from_millis(ms),
                key(ms),
                cached,
                Admission::default().bytes_for_logs(Recovery::Continue),
            );
        }
        assert!(cache.get(key(0)).is_some(), "an answer was forgotten early");
        cache.tick(Duration::from_secs(60), Grace::default(), 1 << 20);
        assert!(cache.bytes <= 1 << 20 && cache.get(key(59_998)).is_some());
    }
}

//! The logs of requests that have ended here, for their retries. First in, first out.

use std::time::Duration;

use baton_protocol::peer::Log;
use baton_protocol::{BodyDigest, Lineage, RequestKey, TermId, Witness};
use baton_registry::{Expiring, MEMORY};

use crate::admission::LONG_LOG_TOKENS;
use crate::event_id::Checkpoints;

/// Its places in two B-trees, whose nodes may be half empty, and the allocator's header.
const ENTRY_OVERHEAD_BYTES: usize =
    2 * (size_of::<Remains>() + 2 * size_of::<(RequestKey, u64)>()) + 32;

/// What is left of a request that nobody is reading.
pub(crate) struct Remains {
    pub(crate) body: BodyDigest,
    pub(crate) log: Log,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) renewer: Renewer,
    /// One that has the log under that term, and was left out of those that have renewed it.
    pub(crate) absent_decode: Option<Box<(Witness, TermId)>>,
}

/// The gateway that had the turn last. A new term from any other could split the vote with its own.
#[derive(Clone, Copy, Default)]
pub(crate) enum Renewer {
    #[default]
    This,
    /// It had it from this one, which has it again if it is given back.
    Borrower(Witness),
    Other(Witness),
    /// The other has gone.
    ThisAfter(Duration),
    Unknown,
}

impl Renewer {
    pub(crate) fn give_to(&mut self, gateway: Witness) {
        *self = match *self {
            Self::This | Self::Borrower(_) => Self::Borrower(gateway),
            _ => Self::Other(gateway),
        };
    }

    pub(crate) fn take_back(&mut self, gateway: Witness) {
        if matches!(*self, Self::Borrower(it) if it == gateway) {
            *self = Self::This;
        }
    }
}

impl Remains {
    pub(crate) fn new(key: RequestKey, body: BodyDigest) -> Self {
        Self {
            body,
            log: Log::default(),
            checkpoints: Checkpoints::new(key, body),
            renewer: Renewer::This,
            absent_decode: None,
        }
    }
}

#[derive(Default)]
pub(crate) struct RetryCache {
    logs: Expiring<Remains>,
    bytes: usize,
}

impl RetryCache {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn get(&self, key: RequestKey, body: BodyDigest) -> Option<&Remains> {
        self.logs.get(key).filter(|remains| remains.body == body)
    }

    /// Those that have a lineage.
    pub(crate) fn sampled(&self) -> impl Iterator<Item = RequestKey> {
        self.logs.iter().filter(|(.., it)| it.log.lineage.is_some()).map(|(key, ..)| key)
    }

    pub(crate) fn renewer(&mut self, key: RequestKey) -> Option<&mut Renewer> {
        self.logs.get_mut(key).map(|it| &mut it.renewer)
    }

    /// Another gateway's request may give the ID a new minute. An empty log must last as long, since
    /// nothing else proves that this gateway made no token.
    pub(crate) fn prolong_if_empty(&mut self, now: Duration, key: RequestKey) {
        let is_empty = |log: &Log| log.tokens.is_empty() && log.finish.is_none();
        if self.logs.get(key).is_some_and(|it| is_empty(&it.log)) {
            self.logs.extend(now + MEMORY, key);
        }
    }

    /// Lets `change` alter the lineage, which it is given with the rest of what remains.
    pub(crate) fn amend<T>(
        &mut self,
        key: RequestKey,
        change: impl FnOnce(&mut Lineage, &mut Remains) -> T,
    ) -> Option<T> {
        let remains = self.logs.get_mut(key)?;
        let mut lineage = remains.log.lineage.take()?;
        self.bytes -= lineage.bytes();
        let result = change(&mut lineage, remains);
        self.bytes += lineage.bytes();
        remains.log.lineage = Some(lineage);
        Some(result)
    }

    /// A long log is moved and never copied, so that retrying a long answer is as cheap as a short one.
    pub(crate) fn take(&mut self, key: RequestKey, body: BodyDigest) -> Option<Remains> {
        self.get(key, body)?;
        self.logs.remove(key).inspect(|remains| self.bytes -= weight(remains))
    }

    /// A log that is dropped early, to stay within `bytes_max`, is still on its worker for a while.
    pub(crate) fn insert(
        &mut self,
        now: Duration,
        key: RequestKey,
        mut remains: Remains,
        bytes_max: usize,
    ) {
        let tokens = &mut remains.log.tokens;
        if tokens.len() <= LONG_LOG_TOKENS {
            // Shrunk in place, it would sit for a minute in a hole that no growing log can use.
            *tokens = tokens.to_vec();
        }
        tokens.shrink_to_fit();
        self.bytes += weight(&remains);
        self.bytes -= self.logs.insert(now + MEMORY, key, remains).as_ref().map_or(0, weight);
        self.tick(now, bytes_max);
    }

    pub(crate) fn tick(&mut self, now: Duration, bytes_max: usize) {
        while let Some(entry) =
            self.logs.pop(if self.bytes > bytes_max { Duration::MAX } else { now })
        {
            self.bytes -= weight(&entry);
        }
    }
}

fn weight(remains: &Remains) -> usize {
    let Log { tokens, lineage, .. } = &remains.log;
    size_of_val(&tokens[..]) + lineage.as_ref().map_or(0, |it| it.bytes()) + ENTRY_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use std::alloc::System;

    use baton_protocol::{Recovery, Tenant, TokenId};
    use baton_runtime::Meter;
    use baton_transport::MeteredAllocator;

    use super::*;
    use crate::admission::Admission;

    #[global_allocator]
    static ALLOCATOR: MeteredAllocator<System> = MeteredAllocator(System);

    #[test]
    fn the_allocator_finds_no_more_in_the_cache_than_its_limit_and_nothing_after_a_minute() {
        const BYTES_MAX: usize = 1 << 20;
        let (mut cache, meter) = (RetryCache::default(), Meter::default());
        let (tenant, body) = (Tenant([1; 16]), BodyDigest([1; 16]));
        for tokens in [1, 300, 2 * LONG_LOG_TOKENS] {
            for number in 0..2 * BYTES_MAX / (100 + 4 * tokens) {
                let key = RequestKey::new(tenant, &number.to_string());
                meter.run(|| {
                    let mut remains = Remains::new(key, body);
                    remains.log.tokens = Vec::with_capacity(2 * tokens);
                    remains.log.tokens.resize(tokens, TokenId(0));
                    cache.insert(Duration::from_millis(number as u64), key, remains, BYTES_MAX);
                });
                assert!(meter.bytes() <= BYTES_MAX, "{} bytes", meter.bytes());
            }
            assert!(meter.bytes() > BYTES_MAX / 2);
            cache.tick(2 * MEMORY, BYTES_MAX);
            assert!(meter.bytes() < 4096, "{} bytes are left", meter.bytes());
        }
    }

    #[test]
    fn a_log_is_kept_for_a_minute_and_never_given_to_another_body() {
        let (mut cache, key, body) =
            (RetryCache::default(), RequestKey([1; 16]), BodyDigest([1; 16]));
        cache.insert(Duration::ZERO, key, Remains::new(key, body), usize::MAX);
        assert!(cache.get(key, BodyDigest([2; 16])).is_none());
        for (now, is_kept) in [(Duration::from_secs(60), true), (MEMORY, false)] {
            cache.tick(now, usize::MAX);
            assert_eq!((cache.get(key, body).is_some(), cache.bytes > 0), (is_kept, is_kept));
        }
    }

    #[test]
    fn answers_are_kept_for_a_minute_at_five_hundred_requests_a_second() {
        let (mut cache, body) = (RetryCache::default(), BodyDigest([1; 16]));
        let key = |ms: u64| RequestKey(u128::from(ms).to_le_bytes());
        for ms in (0..60_000).step_by(2) {
            let mut remains = Remains::new(key(ms), body);
            remains.log.tokens = vec![TokenId(0); 300];
            cache.insert(
                Duration::from_millis(ms),
                key(ms),
                remains,
                Admission::default().bytes_for_logs(Recovery::Continue),
            );
        }
        assert!(cache.get(key(0), body).is_some(), "an answer was forgotten early");
        cache.tick(Duration::from_secs(60), 1 << 20);
        assert!(cache.bytes <= 1 << 20 && cache.get(key(59_998), body).is_some());
    }
}

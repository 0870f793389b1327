//! The logs of requests that have ended here, for their retries. First in, first out.

use std::time::Duration;

use baton_protocol::peer::Log;
use baton_protocol::{BodyDigest, RequestKey};

use crate::expiring::{Expiring, MEMORY};

/// A log that is dropped early is still on its worker for a while.
const TOKENS_MAX: usize = 16 << 20;
const ENTRY_OVERHEAD_TOKENS: usize = 32;

#[derive(Default)]
pub(crate) struct RetryCache {
    logs: Expiring<(BodyDigest, Log)>,
    tokens: usize,
}

impl RetryCache {
    pub(crate) fn get(&self, key: RequestKey, body: BodyDigest) -> Option<&Log> {
        self.logs.get(key).filter(|(its_body, _)| *its_body == body).map(|(_, log)| log)
    }

    pub(crate) fn insert(
        &mut self,
        now: Duration,
        key: RequestKey,
        body: BodyDigest,
        mut log: Log,
    ) {
        log.tokens.shrink_to_fit();
        let entry = (body, log);
        self.tokens += weight(&entry);
        self.tokens -= self.logs.insert(now + MEMORY, key, entry).as_ref().map_or(0, weight);
        while self.tokens > TOKENS_MAX {
            self.tokens -= self.logs.pop(Duration::MAX).as_ref().map_or(0, weight);
        }
    }

    pub(crate) fn tick(&mut self, now: Duration) {
        while let Some(entry) = self.logs.pop(now) {
            self.tokens -= weight(&entry);
        }
    }
}

fn weight((_, log): &(BodyDigest, Log)) -> usize {
    log.tokens.len() + ENTRY_OVERHEAD_TOKENS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_is_kept_for_a_minute_and_never_given_to_another_body() {
        let (mut cache, key, body) =
            (RetryCache::default(), RequestKey([1; 16]), BodyDigest([1; 16]));
        cache.insert(Duration::ZERO, key, body, Log::default());
        assert!(cache.get(key, BodyDigest([2; 16])).is_none());
        for (now, is_kept) in [(Duration::from_secs(60), true), (MEMORY, false)] {
            cache.tick(now);
            assert_eq!((cache.get(key, body).is_some(), cache.tokens > 0), (is_kept, is_kept));
        }
    }
}

//! The logs of requests that have ended here, for their retries. First in, first out.

use std::time::Duration;

use baton_protocol::peer::Log;
use baton_protocol::{BodyDigest, RequestKey};
use baton_registry::{Expiring, MEMORY};

use crate::event_id::Checkpoints;

/// A log that is dropped early is still on its worker for a while.
const TOKENS_MAX: usize = 16 << 20;
const ENTRY_OVERHEAD_TOKENS: usize = 48;

/// What is left of a request that nobody is reading.
pub(crate) struct Remains {
    pub(crate) log: Log,
    pub(crate) checkpoints: Checkpoints,
}

impl Remains {
    pub(crate) fn new(key: RequestKey, body: BodyDigest) -> Self {
        let checkpoints = Checkpoints::new(key, body);
        Self { log: Log::default(), checkpoints }
    }
}

#[derive(Default)]
pub(crate) struct RetryCache {
    logs: Expiring<(BodyDigest, Remains)>,
    tokens: usize,
}

impl RetryCache {
    pub(crate) fn get(&self, key: RequestKey, body: BodyDigest) -> Option<&Remains> {
        self.logs.get(key).filter(|(its_body, _)| *its_body == body).map(|(_, it)| it)
    }

    /// A log is moved and never copied, so that retrying a long answer is as cheap as a short one.
    pub(crate) fn take(&mut self, key: RequestKey, body: BodyDigest) -> Option<Remains> {
        self.get(key, body)?;
        let entry = self.logs.remove(key)?;
        self.tokens -= weight(&entry);
        Some(entry.1)
    }

    pub(crate) fn insert(
        &mut self,
        now: Duration,
        key: RequestKey,
        body: BodyDigest,
        mut remains: Remains,
    ) {
        remains.log.tokens.shrink_to_fit();
        let entry = (body, remains);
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

fn weight((_, remains): &(BodyDigest, Remains)) -> usize {
    remains.log.tokens.len() + ENTRY_OVERHEAD_TOKENS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_is_kept_for_a_minute_and_never_given_to_another_body() {
        let (mut cache, key, body) =
            (RetryCache::default(), RequestKey([1; 16]), BodyDigest([1; 16]));
        cache.insert(Duration::ZERO, key, body, Remains::new(key, body));
        assert!(cache.get(key, BodyDigest([2; 16])).is_none());
        for (now, is_kept) in [(Duration::from_secs(60), true), (MEMORY, false)] {
            cache.tick(now);
            assert_eq!((cache.get(key, body).is_some(), cache.tokens > 0), (is_kept, is_kept));
        }
    }
}

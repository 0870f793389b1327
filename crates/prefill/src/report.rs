//! What prefill tells an operator.

use std::time::Duration;

use baton_runtime::Metrics;
use serde_json::{Value, json};

use crate::{Counts, Prefill};

#[derive(Default)]
pub(crate) struct Counters {
    pub(crate) prompt_tokens: u64,
    pub(crate) cached_tokens: u64,
}

impl Prefill {
    #[rustfmt::skip]
    pub(crate) fn metrics(&self, metrics: &mut Metrics) {
        metrics.gauges("prefill_pages", "state", "Pages of prefill's pool, by state", self.pages_by_state());
        metrics.gauge("prefill_prompts", "Prompts that are queued, being computed or being sent", self.jobs.len());
        metrics.counter("prompt_tokens", "Prompt tokens accepted", self.counters.prompt_tokens);
        metrics.counter("prefix_cache_hits", "Prompt tokens found in the cache", self.counters.cached_tokens);
    }

    pub(crate) fn status(&self, now: Duration) -> Value {
        json!({
            "pages": Value::from_iter(self.pages_by_state()),
            "prompts": self.jobs.len(),
            "backlog_ms": self.backlog(now).as_millis() as u64,
        })
    }

    fn pages_by_state(&self) -> [(&'static str, usize); 3] {
        let Counts { free, pinned, cached } = self.counts();
        [("free", free), ("pinned", pinned), ("cached", cached)]
    }
}

//! What a worker tells an operator.

use std::time::Duration;

use baton_protocol::Class;
use baton_runtime::Metrics;
use baton_transport::Memory;
use serde_json::{Value, json};

use crate::node::Worker;

impl<M: Memory> Worker<M> {
    /// How long the oldest ticket in quarantine has waited for its proof, or zero if there is none.
    pub fn longest_quarantine(&self, now: Duration) -> Duration {
        self.incoming.longest_quarantine(now)
    }

    #[rustfmt::skip]
    pub fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        let (counters, [streams, held, parked]) = (self.counters(), self.decode.stream_counts());
        self.cache.metrics(metrics);
        self.host.metrics(metrics);
        self.incoming.metrics(now, metrics);
        self.outgoing.metrics(metrics);
        self.transfer_counters().metrics(metrics);
        metrics.gauge("pace", "Wall time of recent passes or steps, over the quillmark profile's", self.pace(now));
        metrics.gauge("prefill_prompts", "Prompts that are queued or being computed", self.prefill.len());
        metrics.gauge("streams", "Streams in the batch", streams);
        metrics.gauge("streams_held", "Those of them that are being held back", held);
        metrics.gauge("streams_batch", "Streams of batch requests, with those that are arriving", self.decode.len() - self.decode.streams_met_by(Class::Interactive));
        metrics.gauge("streams_parked", "Streams that have left, and whose logs are kept", parked);
        metrics.counter("prompt_tokens", "Prompt tokens accepted", counters.prompt_tokens);
        metrics.counter("prefix_cache_hits", "Prompt tokens found in the cache", counters.cached_tokens);
        metrics.counter("prompts_deferred", "Prompts put last, for a tenant with a smaller share", counters.prompts_deferred);
        metrics.counter("passes_lent", "Passes that ran between two steps", counters.passes_lent);
        metrics.counter("pass_seconds", "Model time spent on passes", counters.pass_seconds);
        metrics.counter("step_seconds", "Model time spent on steps", counters.step_seconds);
        metrics.counter("generation_tokens", "Tokens produced", counters.tokens);
        metrics.counter("pages_served", "Pages of a cached prefix that were sent for another worker's pass", counters.pages_served);
        metrics.counter("pages_reused", "Pages that a new stream found here, and was not sent", counters.pages_reused);
        metrics.counter("streams_preempted", "Streams stopped for want of pages", counters.streams_preempted);
        metrics.counter("streams_sent_away", "Streams whose pages were sent to another worker", counters.streams_migrated);
        metrics.counter("streams_unparked", "Parked streams that went on for another gateway", counters.streams_adopted);
        metrics.counter("streams_held_back", "Times that a stream sat out a few steps, for a tenant with a smaller share", counters.streams_held_back);
    }

    pub(crate) fn status(&self, now: Duration) -> Value {
        json!({
            "pages": Value::from_iter(self.cache.pages_by_state()),
            "host_pages": Value::from_iter(self.host.pages_by_state()),
            "pace": self.pace(now),
            "prompts": self.prefill.len(),
            "backlog_ms": self.prefill.queue_time(now).interactive.as_millis() as u64,
            "streams": self.decode.stream_counts()[0],
            "tickets": self.incoming.status(now, self.pool()),
        })
    }

    fn pace(&self, now: Duration) -> f64 {
        self.prefill.pace().ratio(now).max(self.decode.pace().ratio(now))
    }
}

//! What a worker tells an operator.

use std::time::Duration;

use baton_pool::Page;
use baton_runtime::Metrics;
use baton_transport::Memory;
use serde_json::{Value, json};

use crate::node::Worker;
use crate::transfer::Cause;

const STATUS_PAGES_MAX: usize = 16;

impl<M: Memory> Worker<M> {
    /// How long the oldest ticket in quarantine has waited for its proof, or zero if there is none.
    pub fn longest_quarantine(&self, now: Duration) -> Duration {
        let tickets = self.incoming.quarantined().values();
        tickets.map(|ticket| now - ticket.since).max().unwrap_or_default()
    }

    #[rustfmt::skip]
    pub(crate) fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        let (counters, [streams, held, parked]) = (self.counters(), self.decode.stream_counts());
        metrics.gauges("pages", "state", "Pages of the pool, by state", self.pages_by_state());
        metrics.gauge("pace", "Wall time of recent passes or steps, over the quillmark profile's", self.pace(now));
        metrics.gauge("prefill_prompts", "Prompts that are queued or being computed", self.prefill.len());
        metrics.gauge("transfers_outgoing", "Tickets that this worker is sending under", self.outgoing.len());
        metrics.gauge("streams", "Streams in the batch", streams);
        metrics.gauge("streams_held", "Those of them that are being held back", held);
        metrics.gauge("streams_parked", "Streams that have left, and whose logs are kept", parked);
        metrics.gauge("nic_writes_delayed", "Writes that an injected fault is holding", counters.writes_delayed);
        metrics.gauge("quarantine_tickets", "Tickets that are waiting for proof", self.incoming.quarantined().len());
        metrics.gauge("quarantine_oldest_seconds", "The longest that any of them has waited", self.longest_quarantine(now).as_secs_f64());
        metrics.counter("prompt_tokens", "Prompt tokens accepted", counters.prompt_tokens);
        metrics.counter("prefix_cache_hits", "Prompt tokens found in the cache", counters.cached_tokens);
        metrics.counter("prompts_deferred", "Prompts put last, for a tenant with a smaller share", counters.prompts_deferred);
        metrics.counter("passes_lent", "Passes that ran between two steps", counters.passes_lent);
        metrics.counter("pass_seconds", "Model time spent on passes", counters.pass_seconds);
        metrics.counter("step_seconds", "Model time spent on steps", counters.step_seconds);
        metrics.counter("generation_tokens", "Tokens produced", counters.tokens);
        metrics.counter("pages_sent", "Pages handed to the sender", counters.pages_sent);
        metrics.counter("pages_served", "Those of them that were a cached prefix, for another worker's pass", counters.pages_served);
        metrics.counter("pages_reused", "Pages that a new stream found here, and was not sent", counters.pages_reused);
        metrics.counter("stale_writes_refused", "Late writes that the fence stopped", counters.stale_writes_refused);
        metrics.counter("outdated_writes_refused", "Late writes that were for an earlier incarnation", counters.outdated_writes_refused);
        metrics.counter("seal_failures", "Pages that failed their check", self.seal_failures());
        metrics.counter("tickets_quarantined", "Transfers abandoned while writes could land", counters.tickets_quarantined);
        metrics.counter("transfers_broken", "Transfers that broke under a request that still wanted them", counters.transfers_broken);
        metrics.counter("streams_preempted", "Streams stopped for want of pages", counters.streams_preempted);
        metrics.counter("streams_migrated", "Streams whose pages were sent to another worker", counters.streams_migrated);
        metrics.counter("streams_adopted", "Parked streams that went on for another gateway", counters.streams_adopted);
        metrics.counter("streams_held_back", "Streams paused, for a tenant with a smaller share", counters.streams_held_back);
        metrics.counter("nic_restarts", "NIC processes replaced", counters.nic_restarts);
        metrics.counter("quarantine_page_seconds", "Time in quarantine, summed over pages", counters.quarantine_page_seconds);
        metrics.histogram("reclaim_seconds", "Time from quarantine to free", &counters.reclaim_seconds);
        metrics.histogram("page_reuse_seconds", "Time from a free to that page's next owner", &counters.reuse_seconds);
    }

    pub(crate) fn status(&self, now: Duration) -> Value {
        let ticket = |state: &str, since: Duration, pages: &[Page]| {
            json!({
                "state": state,
                "age_ms": (now - since).as_millis() as u64,
                "page_count": pages.len(),
                "pages": pages[..pages.len().min(STATUS_PAGES_MAX)],
            })
        };
        let receiving =
            self.incoming.tickets().map(|(it, since)| ticket("receiving", since, &it.pages));
        let is_replacing = self.incoming.is_nic_being_replaced();
        let quarantined = self.incoming.quarantined().iter().map(|(&key, quarantined)| {
            let mut ticket = ticket("quarantined", quarantined.since, self.pool().quarantined(key));
            ticket["cause"] = json!(match quarantined.cause {
                // A gateway does not say whether its client left or it has tried elsewhere.
                Cause::Aborted => "cancelled or retried",
                Cause::GatewayLost => "gateway lost",
                Cause::LeaseExpired => "lease expired",
            });
            ticket["waiting_for"] =
                json!(if is_replacing { "the NIC's exit" } else { "the NIC's word" });
            ticket
        });
        json!({
            "pages": Value::from_iter(self.pages_by_state()),
            "pace": self.pace(now),
            "prompts": self.prefill.len(),
            "backlog_ms": self.prefill.queue_time(now).as_millis() as u64,
            "streams": self.decode.stream_counts()[0],
            "tickets": Value::from_iter(receiving.chain(quarantined)),
        })
    }

    fn pace(&self, now: Duration) -> f64 {
        self.prefill.pace().ratio(now).max(self.decode.pace().ratio(now))
    }

    fn pages_by_state(&self) -> [(&'static str, usize); 5] {
        let counts = self.pool().counts();
        [
            ("free", counts.free),
            ("receiving", counts.receiving),
            ("live", counts.live),
            ("cached", counts.cached),
            ("quarantined", counts.quarantined),
        ]
    }
}

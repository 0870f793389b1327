//! What decode tells an operator.

use std::time::Duration;

use baton_pool::Page;
use baton_protocol::Failure;
use baton_runtime::{Histogram, Metrics};
use baton_transport::Memory;
use serde_json::{Value, json};

use crate::Decode;
use crate::transfers::{Cause, Quarantined};

const STATUS_PAGES_MAX: usize = 16;

#[derive(Debug, Default)]
pub struct Counters {
    pub tokens: u64,
    pub stale_writes_refused: u64,
    pub outdated_writes_refused: u64,
    pub seal_failures: u64,
    pub tickets_quarantined: u64,
    pub transfers_broken: u64,
    pub streams_evicted: u64,
    pub nic_restarts: u64,
    pub writes_delayed: usize,
    pub quarantine_page_seconds: f64,
    reclaim_seconds: Histogram,
    reuse_seconds: Histogram,
    last_freed_at: Option<Duration>,
}

impl Counters {
    pub(crate) fn failed(&mut self, failure: Failure) {
        match failure {
            Failure::TransferBroken => self.transfers_broken += 1,
            Failure::Preempted => self.streams_evicted += 1,
            Failure::BadArrival | Failure::BadMemory => self.seal_failures += 1,
        }
    }

    pub(crate) fn reclaimed(&mut self, now: Duration, quarantined_at: Duration, pages: usize) {
        let held = now - quarantined_at;
        self.reclaim_seconds.observe(held);
        self.quarantine_page_seconds += held.as_secs_f64() * pages as f64;
        self.pages_freed(now);
    }

    pub(crate) fn pages_freed(&mut self, now: Duration) {
        self.last_freed_at = Some(now);
    }

    /// The pool hands out the page that was freed last, so this is that page's time of rest.
    pub(crate) fn pages_taken(&mut self, now: Duration) {
        if let Some(freed_at) = self.last_freed_at.take() {
            self.reuse_seconds.observe(now - freed_at);
        }
    }
}

impl<M: Memory> Decode<M> {
    /// How long the oldest ticket in quarantine has waited for its proof, or zero if there is none.
    pub fn longest_quarantine(&self, now: Duration) -> Duration {
        self.quarantined.values().map(|ticket| now - ticket.since).max().unwrap_or_default()
    }

    #[rustfmt::skip]
    pub(crate) fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        let counters = &self.counters;
        metrics.gauges("pages", "state", "Pages of the pool, by state", self.pages_by_state());
        metrics.gauge("streams", "Streams in the batch", self.batch.len());
        metrics.gauge("nic_writes_delayed", "Writes that an injected fault is holding", counters.writes_delayed);
        metrics.gauge("quarantine_tickets", "Tickets that are waiting for proof", self.quarantined.len());
        metrics.gauge("quarantine_oldest_seconds", "The longest that any of them has waited", self.longest_quarantine(now).as_secs_f64());
        metrics.counter("generation_tokens", "Tokens produced", counters.tokens);
        metrics.counter("stale_writes_refused", "Late writes that the fence stopped", counters.stale_writes_refused);
        metrics.counter("outdated_writes_refused", "Late writes that were for an earlier incarnation", counters.outdated_writes_refused);
        metrics.counter("seal_failures", "Pages that failed their check", counters.seal_failures);
        metrics.counter("tickets_quarantined", "Transfers abandoned while writes could land", counters.tickets_quarantined);
        metrics.counter("transfers_broken", "Tickets closed under a request that still wanted them", counters.transfers_broken);
        metrics.counter("streams_evicted", "Streams handed back for want of pages, or to drain", counters.streams_evicted);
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
        let receiving = (self.arrivals.values())
            .map(|arrival| ticket("receiving", arrival.since, &arrival.transfer.ticket().pages));
        let proof = if self.nic.is_being_replaced() { "the NIC's exit" } else { "the NIC's word" };
        let quarantined = self.quarantined.iter().map(|(&key, &Quarantined { since, cause })| {
            let mut ticket = ticket("quarantined", since, self.pool.quarantined(key));
            ticket["cause"] = json!(match cause {
                // A gateway does not say whether its client left or it has tried elsewhere.
                Cause::Aborted => "cancelled or retried",
                Cause::GatewayLost => "gateway lost",
                Cause::LeaseExpired => "lease expired",
            });
            ticket["waiting_for"] = json!(proof);
            ticket
        });
        json!({
            "pages": Value::from_iter(self.pages_by_state()),
            "streams": self.batch.len(),
            "tickets": Value::from_iter(receiving.chain(quarantined)),
        })
    }

    fn pages_by_state(&self) -> [(&'static str, usize); 5] {
        let counts = self.pool.counts();
        [
            ("free", counts.free),
            ("receiving", counts.receiving),
            ("live", counts.live),
            // Only prefill keeps a cache.
            ("cached", 0),
            ("quarantined", counts.quarantined),
        ]
    }
}

//! What the gateway tells an operator.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_runtime::{Histogram, Metrics, seconds_histogram};
use serde_json::{Value, json};

use crate::Gateway;
use crate::request::Request;

#[derive(Debug)]
pub struct Counters {
    /// How clients' waits ended: `ok`, `closed`, or an error's code.
    pub outcomes: BTreeMap<&'static str, u64>,
    pub streams_moved: u64,
    pub(crate) queue_seconds: Histogram,
    first_token_seconds: Histogram,
}

impl Default for Counters {
    fn default() -> Self {
        Self {
            outcomes: BTreeMap::from([("ok", 0)]),
            streams_moved: 0,
            queue_seconds: seconds_histogram(),
            first_token_seconds: seconds_histogram(),
        }
    }
}

impl Counters {
    pub(crate) fn count(&mut self, outcome: &'static str) {
        *self.outcomes.entry(outcome).or_default() += 1;
    }

    pub(crate) fn first_token(&self, now: Duration, request: &Request) {
        self.first_token_seconds.observe((now - request.opened_at).as_secs_f64());
    }
}

impl Gateway {
    #[rustfmt::skip]
    pub(crate) fn metrics(&self, metrics: &mut Metrics) {
        let counters = &self.counters;
        metrics.gauge("requests_open", "Requests that have a client", self.requests.len());
        metrics.gauge("requests_waiting", "New requests that are waiting for room", self.backlog.waiting);
        metrics.gauge("requests_stuck", "Requests with two faults or more since their last token", self.backlog.stuck);
        metrics.gauge("request_ids_known", "IDs remembered for retries", self.ledger.ids());
        metrics.counters(("requests", "outcome"), "Requests that have ended", counters.outcomes.clone());
        metrics.counter("streams_moved", "Attempts given up after a fault, and started again", counters.streams_moved);
        metrics.histogram("request_queue_time_seconds", "Time until both workers had admitted a request", &counters.queue_seconds);
        metrics.histogram("time_to_first_token_seconds", "Time until a request's first token", &counters.first_token_seconds);
    }

    pub(crate) fn status(&self) -> Value {
        let peers = self.fleet.peers.values().map(|peer| {
            let state = match (peer.is_up(), peer.draining, peer.is_dead) {
                (true, false, _) => "up",
                (true, true, _) => "draining",
                (false, _, true) => "dead",
                (false, _, false) => "unreachable",
            };
            json!({"name": peer.member.name, "role": peer.member.role, "state": state, "attempts": peer.attempts})
        });
        json!({"requests_open": self.requests.len(), "peers": Value::from_iter(peers)})
    }
}

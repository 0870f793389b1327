//! What the gateway tells an operator.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_runtime::{Histogram, Metrics};
use serde_json::{Value, json};

use crate::request::Request;
use crate::{Code, Gateway};

#[derive(Debug, Default)]
pub struct Counters {
    /// How clients' waits ended: `ok`, `closed`, or an error's code.
    pub outcomes: BTreeMap<&'static str, u64>,
    pub streams_moved: u64,
    pub(crate) queue_seconds: Histogram,
    first_token_seconds: Histogram,
    token_gap_seconds: Histogram,
    pub(crate) cancel_seconds: Histogram,
    pub(crate) cancels_unconfirmed: u64,
    pub(crate) runs_out_of_order: u64,
}

impl Counters {
    pub(crate) fn count(&mut self, outcome: &'static str) {
        *self.outcomes.entry(outcome).or_default() += 1;
    }

    pub(crate) fn first_token(&mut self, now: Duration, request: &Request) {
        self.first_token_seconds.observe(now - request.opened_at);
    }

    /// Tokens that arrive together leave together, so there is one gap between two such runs.
    #[inline]
    pub(crate) fn tokens(&mut self, now: Duration, request: &mut Request) {
        if let Some(earlier) = request.last_token_at.replace(now) {
            self.token_gap_seconds.observe(now - earlier);
        }
    }

    /// A series must be there at zero, or Prometheus misses its first rise.
    fn outcomes(&self) -> BTreeMap<&'static str, u64> {
        let codes =
            [Code::Busy, Code::Cancelled, Code::Integrity, Code::Timeout, Code::Unavailable];
        let usual = codes.map(Code::as_str).into_iter().chain(["ok", "closed"]);
        usual.map(|outcome| (outcome, 0)).chain(self.outcomes.clone()).collect()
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
        metrics.counters("requests", "outcome", "Requests that have ended", counters.outcomes());
        metrics.counter("streams_moved", "Attempts given up after a fault, and started again", counters.streams_moved);
        metrics.counter("token_runs_out_of_order", "Runs of tokens refused for not being next in their answer", counters.runs_out_of_order);
        metrics.counter("cancels_unconfirmed", "Cancels that some gateway did not acknowledge in time", counters.cancels_unconfirmed);
        metrics.histogram("cancel_time_seconds", "Time from a cancel or a deadline until its client was told", &counters.cancel_seconds);
        metrics.histogram("request_queue_time_seconds", "Time until both workers had admitted a request", &counters.queue_seconds);
        metrics.histogram("time_to_first_token_seconds", "Time until a request's first token", &counters.first_token_seconds);
        metrics.histogram("inter_token_latency_seconds", "Time between a request's tokens", &counters.token_gap_seconds);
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

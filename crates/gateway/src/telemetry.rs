//! What the state machine records for metrics, logs and traces. Nothing in it depends on them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_ids::Commit;
use baton_runtime::{Histogram, Metrics};

use crate::{ClientId, Code};

/// The start of a stage of an attempt, its early end, or a commit, of which only the first is kept.
#[derive(Clone, Copy, PartialEq)]
pub enum Milestone {
    Reserve,
    Prefill,
    Transfer,
    Decode,
    /// The attempt was given up for this reason, and another will follow.
    Moved(&'static str),
    Committed(Commit),
}

pub struct SpanEvent {
    pub at: Duration,
    pub milestone: Milestone,
    pub node: Arc<str>,
}

/// By default it keeps no span events.
#[derive(Default)]
pub(crate) struct Telemetry {
    pub(crate) counters: Counters,
    pub(crate) keeps_moves: bool,
    pub(crate) keeps_stages: bool,
    /// Since they were last collected.
    pub(crate) span_events: Vec<(ClientId, SpanEvent)>,
}

impl Telemetry {
    pub(crate) fn note(
        &mut self,
        at: Duration,
        clients: impl Iterator<Item = ClientId>,
        milestone: Milestone,
        node: impl Fn() -> Arc<str>,
    ) {
        if if matches!(milestone, Milestone::Moved(_)) {
            self.keeps_moves
        } else {
            self.keeps_stages
        } {
            self.span_events
                .extend(clients.map(|client| (client, SpanEvent { at, milestone, node: node() })));
        }
    }
}

#[derive(Debug, Default)]
pub struct Counters {
    /// How clients' waits ended: `ok`, `closed`, or an error's code.
    pub outcomes: BTreeMap<&'static str, u64>,
    pub streams_moved: u64,
    pub streams_migrated: u64,
    pub migrations_called_off: u64,
    pub streams_adopted: u64,
    pub runs_lost: u64,
    pub appends_without_room: u64,
    pub requests_unlogged: u64,
    pub role_changes: u64,
    pub(crate) token_delay_seconds: Histogram,
    pub(crate) commit_seconds: Histogram,
    pub(crate) cancel_seconds: Histogram,
    pub(crate) cancels_unconfirmed: u64,
    pub(crate) runs_out_of_order: u64,
}

/// Those that each model has.
#[derive(Default)]
pub(crate) struct ModelCounters {
    pub(crate) tokens: u64,
    pub(crate) queue_seconds: Histogram,
    pub(crate) first_token_seconds: Histogram,
    pub(crate) token_gap_seconds: Histogram,
}

impl ModelCounters {
    #[rustfmt::skip]
    pub(crate) fn metrics(&self, metrics: &mut Metrics) {
        metrics.vllm().counter("generation_tokens", "Tokens that workers have sent", self.tokens);
        metrics.vllm().histogram("request_queue_time_seconds", "Time until both workers had admitted a request", &self.queue_seconds);
        metrics.vllm().histogram("time_to_first_token_seconds", "Time until a request's first token", &self.first_token_seconds);
        metrics.vllm().histogram("inter_token_latency_seconds", "Time between a request's tokens", &self.token_gap_seconds);
    }
}

impl Counters {
    pub(crate) fn count(&mut self, outcome: &'static str) {
        *self.outcomes.entry(outcome).or_default() += 1;
    }

    #[rustfmt::skip]
    pub(crate) fn metrics(&self, metrics: &mut Metrics) {
        metrics.counters("requests", "outcome", "Requests that have ended", with_usual_outcomes(&self.outcomes));
        metrics.counter("streams_moved", "Attempts given up after a fault, and started again", self.streams_moved);
        metrics.counter("streams_migrated", "Running streams taken off a draining or slow worker", self.streams_migrated);
        metrics.counter("migrations_called_off", "Copies of a running stream that were begun and given up", self.migrations_called_off);
        metrics.counter("streams_adopted", "Resumed streams that went on where their worker had parked them", self.streams_adopted);
        metrics.counter("runs_lost", "Times that another gateway went on with an answer that this one was writing", self.runs_lost);
        metrics.counter("appends_without_room", "Times that a stream paused, since the ID table had no room for its tokens", self.appends_without_room);
        metrics.counter("requests_unlogged", "Requests with no ID that were admitted without the ID table, and cannot be resumed", self.requests_unlogged);
        metrics.histogram("commit_time_seconds", "How long tokens waited for the ID table to commit them, sampled from one in 16", &self.commit_seconds);
        metrics.counter("role_changes", "Times that this gateway has given a worker the other stage", self.role_changes);
        metrics.counter("token_runs_out_of_order", "Runs of tokens refused for not being next in their answer", self.runs_out_of_order);
        metrics.counter("cancels_unconfirmed", "Cancels that the ID table, or a gateway that had the request, did not confirm in time", self.cancels_unconfirmed);
        metrics.histogram("cancel_time_seconds", "Time from a cancel or a deadline until its client was told", &self.cancel_seconds);
        metrics.histogram("token_delay_seconds", "How long the oldest token had waited for this gateway's CPU, at each admission", &self.token_delay_seconds);
    }
}

/// A series must be there at zero, or Prometheus misses its first rise.
pub(crate) fn with_usual_outcomes(
    counts: &BTreeMap<&'static str, u64>,
) -> BTreeMap<&'static str, u64> {
    let codes = [Code::Busy, Code::Cancelled, Code::Integrity, Code::Timeout, Code::Unavailable];
    let usual = codes.map(Code::as_str).into_iter().chain(["ok", "closed"]);
    usual.map(|outcome| (outcome, 0)).chain(counts.clone()).collect()
}

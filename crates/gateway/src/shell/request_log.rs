//! What happened to each client's request, for the log, the metrics and the traces.
//!
//! Only the gateway knows a request's ID, and it sees every stage begin and end. So the workers log
//! nothing about requests.

use std::time::Duration;

use baton_runtime::{Histogram, Metrics};
use rustc_hash::FxHashMap;
use tracing::{debug, error, info};

use super::traces::{FinishedTrace, Parent, Trace, Tracer};
use crate::telemetry::{Milestone, SpanEvent};
use crate::{ClientId, Code, Error, Update};

struct OpenRequest {
    id: Box<str>,
    began: Duration,
    trace: Option<Box<Trace>>,
}

#[derive(Default)]
pub(super) struct RequestLog {
    open: FxHashMap<ClientId, OpenRequest>,
    tracer: Option<Tracer>,
    answer_seconds: Histogram,
    busy_seconds: Histogram,
}

impl RequestLog {
    pub(super) fn new(tracer: Option<Tracer>) -> Self {
        Self { tracer, ..Self::default() }
    }

    pub(super) fn begin(
        &mut self,
        now: Duration,
        client: ClientId,
        id: Box<str>,
        parent: Option<Parent>,
    ) {
        let trace = self.tracer.as_ref().and_then(|tracer| tracer.begin(now, parent));
        self.open.insert(client, OpenRequest { id, began: now, trace });
    }

    pub(super) fn note(&mut self, client: ClientId, event: SpanEvent) {
        let Some(OpenRequest { id, trace, .. }) = self.open.get_mut(&client) else { return };
        if let Milestone::Moved(reason) = event.milestone {
            info!(request_id = &**id, from = &*event.node, reason, "stream moved");
        }
        if let Some(trace) = trace {
            trace.note(event);
        }
    }

    /// With no last update, the client has hung up.
    pub(super) fn end(&mut self, now: Duration, client: ClientId, last: Option<&Update>) {
        let Some(OpenRequest { id, began, trace }) = self.open.remove(&client) else { return };
        let (request_id, took) = (&*id, now - began);
        let took_ms = took.as_millis() as u64;
        match last {
            Some(Update::Finished(ending)) => {
                self.answer_seconds.observe(took);
                let (prompt_tokens, tokens) = (ending.prompt_tokens, ending.completion_tokens);
                debug!(request_id, took_ms, prompt_tokens, tokens, "request answered");
            }
            Some(Update::Failed(error)) => {
                if error.code == Code::Busy {
                    self.busy_seconds.observe(took);
                }
                log_failure(request_id, Some(took_ms), error);
            }
            _ => debug!(request_id, took_ms, "client hung up"),
        }
        if let (Some(tracer), Some(trace)) = (&self.tracer, trace) {
            tracer.end(FinishedTrace { trace, ended: now, request_id: id, last: last.cloned() });
        }
    }

    #[rustfmt::skip]
    pub(super) fn metrics(&self, metrics: &mut Metrics) {
        metrics.histogram("e2e_request_latency_seconds", "Time until an answer's last token", &self.answer_seconds);
        metrics.histogram("time_to_busy_seconds", "Time until a request was refused as busy", &self.busy_seconds);
        if let Some(tracer) = &self.tracer {
            metrics.counter("traces_dropped", "Traces that did not reach the collector", tracer.dropped());
        }
    }
}

/// Each line here has its own limit in the log. An error's message is left out, because it may
/// quote the request's body.
pub(super) fn log_failure(request_id: &str, took_ms: Option<u64>, error: &Error) {
    let code = error.code.as_str();
    match error.code {
        Code::Integrity => error!(request_id, took_ms, code, "a page failed its check"),
        Code::Unavailable => info!(request_id, took_ms, code, "request failed"),
        Code::Cancelled | Code::Timeout | Code::Superseded => {
            info!(request_id, took_ms, code, "request ended early");
        }
        Code::Busy => info!(request_id, took_ms, code, "request shed"),
        _ => info!(request_id, took_ms, code, "request refused"),
    }
}

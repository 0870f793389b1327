//! A trace as OTLP's JSON: one span for the request, and under it all that its first token waited for, and each stage of each attempt.

use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use baton_gateway::Code;
use baton_gateway::shell::traces::{FinishedTrace, Milestone, Outcome, SpanEvent, Trace};
use serde::Serialize;
use serde_json::{Value, json};

/// The protocol's numbers for two kinds of span, and for a failure.
const INTERNAL: u8 = 1;
const SERVER: u8 = 2;
const FAILED: u8 = 2;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Span {
    trace_id: String,
    span_id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    parent_span_id: Option<String>,
    name: &'static str,
    kind: u8,
    start_time_unix_nano: String,
    end_time_unix_nano: String,
    attributes: Vec<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    status: Option<Value>,
}

pub(super) fn encode(gateway: &str, batch: &[FinishedTrace]) -> String {
    let resource = [text("service.name", "baton"), text("service.instance.id", gateway)];
    let spans = Vec::from_iter(batch.iter().flat_map(spans));
    json!({"resourceSpans": [{
        "resource": {"attributes": resource},
        "scopeSpans": [{"scope": {"name": "baton"}, "spans": spans}],
    }]})
    .to_string()
}

fn spans(finished: &FinishedTrace) -> Vec<Span> {
    let (root, events) = (root(finished), &finished.trace.events);
    let to_span = |(place, event)| stage(finished, &root, event, events.get(place + 1));
    let Trace { began, rendered_at, .. } = *finished.trace;
    let routed_at = events.first().map_or(finished.ended, |it| it.at);
    let mut spans = vec![
        child(finished, &root, "render", began..rendered_at),
        child(finished, &root, "route", rendered_at..routed_at),
    ];
    spans.extend(events.iter().enumerate().filter_map(to_span));
    spans.extend(first_token(finished, &root).into_iter().flatten());
    spans.push(root);
    spans
}

/// The first token's way from the gateway to its client, while its decode goes on.
fn first_token(finished: &FinishedTrace, root: &Span) -> Option<[Span; 3]> {
    let Trace { ref events, first_commit, first_write, .. } = *finished.trace;
    let made_at = events.iter().find(|it| it.milestone == Milestone::Decode)?.at;
    let ((committed_at, commit), written_at) = first_commit.zip(first_write)?;
    // A resume may have been written what another gateway had committed.
    let times = [made_at, commit.submitted_at, committed_at, written_at];
    let replication = number("baton.replication_us", commit.replication.as_micros() as u32);
    let span = |name, at: usize| child(finished, root, name, times[at]..times[at + 1]);
    times.is_sorted().then(|| {
        [
            span("batch", 0),
            Span { attributes: vec![replication], ..span("commit", 1) },
            span("write", 2),
        ]
    })
}

/// Its attributes follow OpenTelemetry's conventions for generative AI.
fn root(finished: &FinishedTrace) -> Span {
    let Trace { parent, began, .. } = *finished.trace;
    let mut status = None;
    let mut attributes = vec![
        text("gen_ai.operation.name", "chat"),
        text("gen_ai.request.model", &finished.model),
        text("gen_ai.request.id", &finished.request_id),
    ];
    match finished.outcome {
        Some(Outcome::Answered { prompt_tokens, cached_tokens, completion_tokens }) => attributes
            .extend([
                text("baton.outcome", "ok"),
                number("gen_ai.usage.input_tokens", prompt_tokens),
                number("gen_ai.usage.cache_read.input_tokens", cached_tokens),
                number("gen_ai.usage.output_tokens", completion_tokens),
            ]),
        Some(Outcome::Failed { code, param, reason }) => {
            attributes.push(text("baton.outcome", code.as_str()));
            attributes.extend(param.map(|it| text("baton.param", it)));
            attributes.extend(reason.map(|it| text("baton.reason", it)));
            if code != Code::Cancelled {
                attributes.push(text("error.type", code.as_str()));
                status = Some(json!({"code": FAILED}));
            }
        }
        None => attributes.push(text("baton.outcome", "closed")),
    }
    Span {
        trace_id: format!("{:032x}", parent.map_or_else(rand::random, |parent| parent.trace)),
        span_id: span_id(rand::random()),
        parent_span_id: parent.map(|parent| span_id(parent.span)),
        name: "gateway",
        kind: SERVER,
        start_time_unix_nano: unix_nanoseconds(finished, began),
        end_time_unix_nano: unix_nanoseconds(finished, finished.ended),
        attributes,
        status,
    }
}

/// The stage that `event` begins, if it begins one.
fn stage(
    finished: &FinishedTrace,
    root: &Span,
    event: &SpanEvent,
    next: Option<&SpanEvent>,
) -> Option<Span> {
    let name = match event.milestone {
        Milestone::Reserve => "reserve",
        Milestone::Prefill => "prefill",
        Milestone::Transfer => "transfer",
        Milestone::Decode => "decode",
        Milestone::Moved(_) | Milestone::Committed(_) => return None,
    };
    let status = match next.map(|next| next.milestone) {
        Some(Milestone::Moved(reason)) => Some(json!({"code": FAILED, "message": reason})),
        _ => None,
    };
    let span = child(finished, root, name, event.at..next.map_or(finished.ended, |next| next.at));
    Some(Span { attributes: vec![text("baton.node", &event.node)], status, ..span })
}

fn child(finished: &FinishedTrace, root: &Span, name: &'static str, time: Range<Duration>) -> Span {
    Span {
        trace_id: root.trace_id.clone(),
        span_id: span_id(rand::random()),
        parent_span_id: Some(root.span_id.clone()),
        name,
        kind: INTERNAL,
        start_time_unix_nano: unix_nanoseconds(finished, time.start),
        end_time_unix_nano: unix_nanoseconds(finished, time.end),
        attributes: Vec::new(),
        status: None,
    }
}

fn unix_nanoseconds(finished: &FinishedTrace, time: Duration) -> String {
    let time = finished.trace.began_on_the_calendar + time.saturating_sub(finished.trace.began);
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().to_string()
}

fn span_id(id: u64) -> String {
    format!("{id:016x}")
}

fn text(key: &str, value: &str) -> Value {
    json!({"key": key, "value": {"stringValue": value}})
}

fn number(key: &str, value: u32) -> Value {
    json!({"key": key, "value": {"intValue": value.to_string()}})
}

//! Traces, sent to an OpenTelemetry collector as OTLP: JSON over HTTP.

use std::io;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use http::header::{CONTENT_TYPE, HOST};
use http::{HeaderMap, Request, Uri};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::story::{Mark, Turn};
use crate::{Code, Update};

/// Beyond this, traces are dropped: a slow collector must cost the gateway nothing.
const QUEUED_TRACES_MAX: usize = 4096;
const BATCH_TRACES_MAX: usize = 512;
const BATCH_WAIT: Duration = Duration::from_millis(200);
const POST_TIMEOUT: Duration = Duration::from_secs(10);

/// A dozen attempts.
const MARKS_MAX: usize = 64;

/// Where traces go.
#[derive(Clone, Debug)]
pub struct Collector {
    address: String,
    path: String,
}

impl FromStr for Collector {
    type Err = &'static str;

    fn from_str(url: &str) -> Result<Self, Self::Err> {
        let uri = url.parse::<Uri>().ok().filter(|uri| uri.scheme_str() == Some("http"));
        let uri = uri.ok_or("must be like http://HOST:4318")?;
        let base = uri.path().trim_end_matches('/').trim_end_matches("/v1/traces");
        let (host, port) = (uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(4318));
        Ok(Self { address: format!("{host}:{port}"), path: format!("{base}/v1/traces") })
    }
}

/// The caller's span, from W3C's `traceparent` header.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Parent {
    trace: u128,
    span: u64,
    is_sampled: bool,
}

impl Parent {
    /// The standard asks that a malformed header be ignored.
    pub(crate) fn of(headers: &HeaderMap) -> Option<Self> {
        let mut fields = headers.get("traceparent")?.to_str().ok()?.split('-');
        let mut next = |digits: usize| {
            let field = fields.next().filter(|field| field.len() == digits)?;
            let is_hex = field.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
            u128::from_str_radix(field, 16).ok().filter(|_| is_hex)
        };
        let (version, trace, span, flags) = (next(2)?, next(32)?, next(16)? as u64, next(2)?);
        let is_valid = version != 0xff && trace != 0 && span != 0;
        is_valid.then_some(Self { trace, span, is_sampled: flags & 1 == 1 })
    }
}

pub(crate) struct Trace {
    parent: Option<Parent>,
    began: Duration,
    began_on_the_calendar: SystemTime,
    marks: Vec<Mark>,
}

struct Finished {
    trace: Box<Trace>,
    ended: Duration,
    request_id: Box<str>,
    last: Option<Update>,
}

pub struct Tracer {
    share: f64,
    queue: mpsc::Sender<Finished>,
    dropped: Arc<AtomicU64>,
}

impl Tracer {
    /// `share` of the requests without a `traceparent` are traced. The others say for themselves.
    pub fn start(collector: Collector, share: f64, gateway: Arc<str>) -> Self {
        let ((queue, queued), dropped) = (mpsc::channel(QUEUED_TRACES_MAX), Arc::default());
        tokio::spawn(export(collector, gateway, queued, Arc::clone(&dropped)));
        Self { share, queue, dropped }
    }

    pub(crate) fn begin(&self, now: Duration, parent: Option<Parent>) -> Option<Box<Trace>> {
        let by_lot = || rand::random::<f64>() < self.share;
        parent.map_or_else(by_lot, |parent| parent.is_sampled).then(|| {
            let began_on_the_calendar = SystemTime::now();
            Box::new(Trace { parent, began: now, began_on_the_calendar, marks: Vec::new() })
        })
    }

    pub(crate) fn end(
        &self,
        ended: Duration,
        trace: Box<Trace>,
        request_id: Box<str>,
        last: Option<Update>,
    ) {
        if self.queue.try_send(Finished { trace, ended, request_id, last }).is_err() {
            self.dropped.fetch_add(1, Relaxed);
        }
    }

    pub(crate) fn dropped(&self) -> u64 {
        self.dropped.load(Relaxed)
    }
}

impl Trace {
    pub(crate) fn mark(&mut self, mark: Mark) {
        if self.marks.len() < MARKS_MAX {
            self.marks.push(mark);
        }
    }

    fn span(&self, name: &str, from: Duration, to: Duration) -> Value {
        let nanoseconds = |time: Duration| {
            let time = self.began_on_the_calendar + (time - self.began);
            time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().to_string()
        };
        json!({
            "spanId": format!("{:016x}", rand::random::<u64>()),
            "name": name,
            "startTimeUnixNano": nanoseconds(from),
            "endTimeUnixNano": nanoseconds(to),
        })
    }
}

/// The protocol's numbers for two kinds of span, and for a failure.
const INTERNAL: u8 = 1;
const SERVER: u8 = 2;
const FAILED: u8 = 2;

impl Finished {
    /// One span for the request, and under it one for each stage of each attempt.
    fn spans(&self) -> Vec<Value> {
        let Self { trace, ended, .. } = self;
        let id = trace.parent.map_or_else(rand::random, |parent| parent.trace);
        let root = self.root(format!("{id:032x}"));
        let mut spans = Vec::new();
        for (place, mark) in trace.marks.iter().enumerate() {
            let name = match mark.turn {
                Turn::Reserve => "reserve",
                Turn::Prefill => "prefill",
                Turn::Transfer => "transfer",
                Turn::Decode => "decode",
                Turn::Moved(_) => continue,
            };
            let next = trace.marks.get(place + 1);
            let mut span = trace.span(name, mark.at, next.map_or(*ended, |next| next.at));
            span["traceId"] = root["traceId"].clone();
            span["parentSpanId"] = root["spanId"].clone();
            span["kind"] = json!(INTERNAL);
            span["attributes"] = json!([text("baton.node", &mark.node)]);
            if let Some(Mark { turn: Turn::Moved(reason), .. }) = next {
                span["status"] = json!({"code": FAILED, "message": reason});
            }
            spans.push(span);
        }
        spans.push(root);
        spans
    }

    /// Its attributes follow OpenTelemetry's conventions for generative AI.
    fn root(&self, trace_id: String) -> Value {
        let mut span = self.trace.span("gateway", self.trace.began, self.ended);
        span["traceId"] = json!(trace_id);
        span["kind"] = json!(SERVER);
        if let Some(parent) = self.trace.parent {
            span["parentSpanId"] = json!(format!("{:016x}", parent.span));
        }
        let mut attributes = vec![
            text("gen_ai.operation.name", "chat"),
            text("gen_ai.request.model", baton_model::NAME),
            text("gen_ai.request.id", &self.request_id),
        ];
        match &self.last {
            Some(Update::Finished(ending)) => attributes.extend([
                text("baton.outcome", "ok"),
                number("gen_ai.usage.input_tokens", ending.prompt_tokens),
                number("gen_ai.usage.output_tokens", ending.completion_tokens),
            ]),
            Some(Update::Failed(error)) => {
                attributes.push(text("baton.outcome", error.code.as_str()));
                if error.code != Code::Cancelled {
                    attributes.push(text("error.type", error.code.as_str()));
                    span["status"] = json!({"code": FAILED});
                }
            }
            _ => attributes.push(text("baton.outcome", "closed")),
        }
        span["attributes"] = attributes.into();
        span
    }
}

fn text(key: &str, value: &str) -> Value {
    json!({"key": key, "value": {"stringValue": value}})
}

fn number(key: &str, value: u32) -> Value {
    json!({"key": key, "value": {"intValue": value.to_string()}})
}

async fn export(
    collector: Collector,
    gateway: Arc<str>,
    mut queued: mpsc::Receiver<Finished>,
    dropped: Arc<AtomicU64>,
) {
    loop {
        let mut batch = Vec::new();
        let traces = queued.recv_many(&mut batch, BATCH_TRACES_MAX).await;
        let gateway = gateway.clone();
        // On another thread, so that no token waits for it.
        let Ok(body) = spawn_blocking(move || encode(&gateway, &batch)).await else { return };
        let posted = timeout(POST_TIMEOUT, post(&collector, body)).await;
        if let Err(error) = posted.unwrap_or_else(|late| Err(late.into())) {
            dropped.fetch_add(traces as u64, Relaxed);
            tracing::warn!(collector = collector.address, %error, "cannot send traces");
        }
        if traces < BATCH_TRACES_MAX {
            sleep(BATCH_WAIT).await;
        }
    }
}

fn encode(gateway: &str, batch: &[Finished]) -> String {
    let resource = [text("service.name", "baton"), text("service.instance.id", gateway)];
    let spans = Value::from_iter(batch.iter().flat_map(Finished::spans));
    json!({"resourceSpans": [{
        "resource": {"attributes": resource},
        "scopeSpans": [{"scope": {"name": "baton"}, "spans": spans}],
    }]})
    .to_string()
}

async fn post(Collector { address, path }: &Collector, body: String) -> io::Result<()> {
    let stream = TokioIo::new(TcpStream::connect(address).await?);
    let (mut sender, connection) = http1::handshake(stream).await.map_err(io::Error::other)?;
    tokio::spawn(connection);
    let request =
        Request::post(path).header(HOST, address).header(CONTENT_TYPE, "application/json");
    let request = request.body(body).map_err(io::Error::other)?;
    match sender.send_request(request).await.map_err(io::Error::other)?.status() {
        status if status.is_success() => Ok(()),
        status => Err(io::Error::other(format!("it answered {status}"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_malformed_traceparent_is_ignored() {
        let parent = |text: String| {
            let name = "traceparent".parse().unwrap();
            Parent::of(&HeaderMap::from_iter([(name, text.parse().unwrap())]))
        };
        let good = format!("00-{:032x}-{:016x}-01", 10, 11);
        assert_eq!(parent(good.clone()), Some(Parent { trace: 10, span: 11, is_sampled: true }));
        for (right, wrong) in [("a-", "0-"), ("b-", "0-"), ("a-", "A-"), ("-01", ""), ("-0", "-+")]
        {
            assert_eq!(parent(good.replace(right, wrong)), None, "{wrong}");
        }
    }
}

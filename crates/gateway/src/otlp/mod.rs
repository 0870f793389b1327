//! Traces, sent to an OpenTelemetry collector as OTLP: JSON over HTTP.
//!
//! By hand, because it is one POST. OpenTelemetry's crates would add an SDK and protobuf for it.

mod parent;
mod spans;

use std::io;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use http::header::{CONTENT_TYPE, HOST};
use http::{Request, Uri};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

pub(crate) use self::parent::Parent;
use crate::Update;
use crate::telemetry::SpanEvent;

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

pub(crate) struct Trace {
    parent: Option<Parent>,
    began: Duration,
    began_on_the_calendar: SystemTime,
    marks: Vec<SpanEvent>,
}

struct Finished {
    trace: Box<Trace>,
    ended: Duration,
    request_id: Box<str>,
    /// None if the client hung up.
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
    pub(crate) fn mark(&mut self, mark: SpanEvent) {
        if self.marks.len() < MARKS_MAX {
            self.marks.push(mark);
        }
    }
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
        let Ok(body) = spawn_blocking(move || spans::encode(&gateway, &batch)).await else {
            return;
        };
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

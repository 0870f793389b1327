//! The admin port: `/metrics`, `/engine/metrics`, `/health`, `/in-service`, `/status` and `/fault`.
//!
//! It asks for no key, and shares the node's thread and files. So it has a fixed number of
//! connections, one request on each, and a fixed part of the time.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::mem;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::header::{CONTENT_TYPE, ORIGIN};
use http::{Method, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use crate::client::Server;
use crate::{Driver, Metrics, Mutex, Secret, Shell, Trouble, WIRE_VERSION, frame, net};

const PROMETHEUS_TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";
const HEAD_BYTES_MAX: usize = 16 << 10;
const BODY_BYTES_MAX: usize = 4096;
const BODY_TIMEOUT: Duration = Duration::from_secs(5);

/// Past this, the oldest is closed. A real request has been answered several rounds before then.
const CONNECTIONS_MAX: usize = 128;
const ACCEPTS_PER_ROUND: usize = 8;

/// After each spell of work it rests, and so takes at most a fifth of the thread.
const WORK_BETWEEN_RESTS: Duration = Duration::from_millis(1);
const REST_PER_WORK: u32 = 4;
const REST_MAX: Duration = Duration::from_millis(50);

const WARNING_LIFETIME: Duration = Duration::from_secs(600);

/// What an operator can ask of a node.
pub trait Admin: Shell {
    fn metrics(&self, now: Duration, metrics: &mut Metrics);

    fn status(&self, now: Duration) -> Value;

    /// Whether the node could be given new work, and if not, why.
    fn readiness(&self) -> Result<(), String>;

    /// Whether a balancer with one list for every route should send it anything.
    fn is_in_service(&self) -> bool {
        self.readiness().is_ok()
    }

    /// A server that only this node can reach, and whose metrics it passes on.
    fn engine(&self) -> Option<Server> {
        None
    }

    /// Starts the fault that `json` describes. `None` if this node takes no faults.
    fn inject(&mut self, _json: &[u8]) -> Option<serde_json::Result<()>> {
        None
    }
}

/// What every kind of node says of itself.
pub struct About {
    pub name: String,
    pub role: &'static str,
    pub zone: Option<String>,
    pub build: &'static str,
    pub secret: Secret,
}

static LAST_WARNING: Mutex<Option<(Instant, String)>> = Mutex::new(None);

/// A node that is not ready repeats its last warning, which often names the cause.
pub fn note_warning(text: String) {
    *LAST_WARNING.lock() = Some((Instant::now(), text));
}

fn readiness<S: Admin>(driver: &Driver<S>) -> Result<(), String> {
    driver.with(|shell, _| shell.readiness()).map_err(|reason| match &*LAST_WARNING.lock() {
        Some((at, text)) if at.elapsed() < WARNING_LIFETIME => {
            format!("{reason}. Last warning: {text}")
        }
        _ => reason,
    })
}

pub async fn serve<S: Admin>(listener: TcpListener, about: About, driver: Driver<S>) {
    let mut hyper = http1::Builder::new();
    hyper.timer(TokioTimer::new()).keep_alive(false).max_buf_size(HEAD_BYTES_MAX);
    let service = service_fn(|request| answer(request, &about, driver.clone()));
    let (mut connections, mut accept) = (VecDeque::new(), pin!(net::accept(&listener)));
    let mut worked = Duration::ZERO;
    loop {
        poll_fn(|context| {
            let (began, mut accepted) = (Instant::now(), 0);
            while accepted < ACCEPTS_PER_ROUND
                && let Poll::Ready(stream) = accept.as_mut().poll(context)
            {
                accept.set(net::accept(&listener));
                accepted += 1;
                connections.truncate(CONNECTIONS_MAX - 1);
                connections.push_front(hyper.serve_connection(TokioIo::new(stream), service));
            }
            connections.retain_mut(|connection| Pin::new(connection).poll(context).is_pending());
            worked += began.elapsed();
            let is_round_over = accepted > 0 || worked >= WORK_BETWEEN_RESTS;
            if is_round_over { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        if worked >= WORK_BETWEEN_RESTS {
            sleep((mem::take(&mut worked) * REST_PER_WORK).min(REST_MAX)).await;
        } else {
            // Tokio then says which sockets are readable.
            yield_now().await;
        }
    }
}

async fn answer<S: Admin>(
    request: Request<Incoming>,
    About { name, role, zone, build, secret }: &About,
    driver: Driver<S>,
) -> Result<Response<Full<Bytes>>, Infallible> {
    Ok(match (request.method(), request.uri().path()) {
        (&Method::GET, "/metrics") => {
            let mut metrics = Metrics::default();
            driver.with(|shell, now| shell.metrics(now, &mut metrics));
            frame::metrics(&mut metrics);
            metrics.gauge("ready", "Whether /health passes", u8::from(readiness(&driver).is_ok()));
            metrics.gauge("troubles", "Rejected files, and a lost etcd", Trouble::all().len());
            metrics.build_info(build);
            respond(StatusCode::OK, PROMETHEUS_TEXT, metrics.into_text())
        }
        (&Method::GET, "/engine/metrics") => relay_metrics(driver.inspect(|it| it.engine())).await,
        (&Method::GET, "/status") => {
            let (mut status, reason) =
                (driver.with(|shell, now| shell.status(now)), readiness(&driver).err());
            for (field, value) in [
                ("name", json!(name)),
                ("role", json!(role)),
                ("zone", json!(zone)),
                ("pid", json!(std::process::id())),
                ("build", json!(build)),
                ("wire_version", json!(WIRE_VERSION)),
                ("secrets", json!(secret.fingerprints())),
                ("ready", json!(reason.is_none())),
                ("reason", json!(reason)),
                ("troubles", json!(Trouble::all())),
            ] {
                status[field] = value;
            }
            respond(StatusCode::OK, "application/json", status.to_string())
        }
        (&Method::GET, "/health") => match readiness(&driver) {
            Ok(()) => say(StatusCode::OK, "ready"),
            Err(reason) => say(StatusCode::SERVICE_UNAVAILABLE, &format!("not ready: {reason}")),
        },
        (&Method::GET, "/in-service") => match driver.inspect(|shell| shell.is_in_service()) {
            true => say(StatusCode::OK, "in service"),
            false => say(StatusCode::SERVICE_UNAVAILABLE, "out of service: /health says why"),
        },
        (&Method::POST, _) if request.headers().contains_key(ORIGIN) => {
            say(StatusCode::FORBIDDEN, "a web page may not post here")
        }
        (&Method::POST, "/fault") => inject(request.into_body(), &driver).await,
        _ => say(StatusCode::NOT_FOUND, "try /metrics, /health or /status"),
    })
}

/// They have a path of their own, since a gateway's series have the same names, and would be counted twice.
async fn relay_metrics(engine: Option<Server>) -> Response<Full<Bytes>> {
    let Some(engine) = engine else { return say(StatusCode::NOT_FOUND, "this node has no vLLM") };
    match timeout(BODY_TIMEOUT, engine.call("/metrics", None)).await {
        Ok(Ok((status, text))) => respond(status, PROMETHEUS_TEXT, text),
        _ => say(StatusCode::BAD_GATEWAY, "its vLLM does not answer"),
    }
}

async fn inject<S: Admin>(body: Incoming, driver: &Driver<S>) -> Response<Full<Bytes>> {
    let Ok(Ok(body)) = timeout(BODY_TIMEOUT, Limited::new(body, BODY_BYTES_MAX).collect()).await
    else {
        return say(StatusCode::BAD_REQUEST, "the body is too large or too slow");
    };
    match driver.with(|shell, _| shell.inject(&body.to_bytes())) {
        Some(Ok(())) => say(StatusCode::OK, "injected"),
        Some(Err(error)) => say(StatusCode::BAD_REQUEST, &error.to_string()),
        None => say(StatusCode::FORBIDDEN, "only a worker or a replica with --faults takes faults"),
    }
}

fn say(status: StatusCode, line: &str) -> Response<Full<Bytes>> {
    respond(status, "text/plain; charset=utf-8", format!("{line}\n"))
}

fn respond(
    status: StatusCode,
    content_type: &str,
    body: impl Into<Bytes>,
) -> Response<Full<Bytes>> {
    let response = Response::builder().status(status).header(CONTENT_TYPE, content_type);
    response.body(Full::new(body.into())).expect("the content types are valid")
}

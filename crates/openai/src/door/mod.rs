//! Who pays for what a client makes this process hold.
//!
//! | What | Charged to | When it is short |
//! |---|---|---|
//! | a connection: its file, its buffers, h2's tables | its [`Payer`] | [`connections`] closes idle ones |
//! | a request: its body, its stream, an unsent response | the tenant that it names | [`shares`] refuses it |
//! | time on a thread | the connection's payer | the [scheduler](crate::scheduler) makes it wait |
//! | reading a new connection that turns out to have no key | all strangers | [`pacer`] holds back its reply |
//!
//! Prompts and tokens are charged by the gateway's admission, which comes next. It shares its memory
//! with connections, so that all the pools together come to 672 MiB.

mod connections;
mod pacer;
mod shares;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::Wake;
use std::time::{Duration, Instant};

use baton_gateway::shell::GatewayShell;
use baton_gateway::{ConnectionId, Error};
use baton_runtime::{Driver, Metrics, Mutex};
use rustix::process::{Resource, getrlimit};

use self::connections::Connections;
use self::pacer::Pacer;
pub(crate) use self::shares::{Budget, Lease};
use crate::Payer;
use crate::scheduler::Task;

const CONNECTION_BYTES_MAX: usize = 384 << 20;

/// With prompts and answers. Admission stops short of it, unless a tenant is under its share.
const CONNECTION_AND_ANSWER_BYTES_MAX: usize = 512 << 20;

/// A log that comes from another node can take admission past its limit. Cancels must still get in.
const CONNECTION_BYTES_KEPT: usize = 64 << 20;
const SHARING_INTERVAL: Duration = Duration::from_millis(50);

/// What hyper holds for HTTP/1.1, and so the least that a connection is charged.
const CONNECTION_BYTES_MIN: usize = 20 << 10;

/// The part of the process's files that is kept for links and the admin port.
const FILES_KEPT_DIVISOR: usize = 10;

pub(crate) struct Door {
    pub(crate) budget: Budget,
    connections: Mutex<Connections<Arc<Task>>>,
    pacer: Mutex<Pacer>,
    /// Enough that memory runs out before files do.
    new_connection_bytes: usize,
    evicted: AtomicU64,
    numbered: AtomicU64,
    is_closing: AtomicBool,
}

/// A connection's place, until it is dropped.
pub(crate) struct Connection {
    id: u64,
    number: OnceLock<ConnectionId>,
    pub(crate) task: Arc<Task>,
    door: Arc<Door>,
}

/// While this lasts, the connection carries an answer, and is not closed to make room.
pub(crate) struct Serving(Arc<Connection>);

impl Door {
    pub(crate) fn new() -> Arc<Self> {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let file_bytes = CONNECTION_BYTES_MAX.div_ceil(files - files / FILES_KEPT_DIVISOR);
        Arc::new(Self {
            budget: Budget::default(),
            connections: Mutex::new(Connections::new(CONNECTION_BYTES_MAX)),
            pacer: Mutex::default(),
            new_connection_bytes: file_bytes.max(CONNECTION_BYTES_MIN),
            evicted: AtomicU64::new(0),
            // Gateways must not all start at the same decode node.
            numbered: AtomicU64::new(rand::random::<u32>().into()),
            is_closing: AtomicBool::new(false),
        })
    }

    /// `task` is to serve the connection, and is aborted to close it.
    pub(crate) fn enter(self: &Arc<Self>, task: Arc<Task>) -> Arc<Connection> {
        let id = self.connections.lock().add(task.clone(), self.new_connection_bytes);
        self.make_room();
        Arc::new(Connection { id, number: OnceLock::new(), task, door: self.clone() })
    }

    /// Never returns. Idle connections give way to answers.
    pub(crate) async fn share_memory(&self, gateway: &Driver<GatewayShell>) {
        loop {
            let serving_bytes = self.connections.lock().serving_bytes();
            let answer_bytes = gateway.inspect(|shell| shell.gateway.share_memory(serving_bytes));
            let left = CONNECTION_AND_ANSWER_BYTES_MAX.saturating_sub(answer_bytes);
            let bytes_max = left.clamp(CONNECTION_BYTES_KEPT, CONNECTION_BYTES_MAX);
            self.connections.lock().set_bytes_max(bytes_max);
            self.make_room();
            tokio::time::sleep(SHARING_INTERVAL).await;
        }
    }

    /// Has every connection finish its responses and close.
    pub(crate) fn close(&self) {
        self.is_closing.store(true, Relaxed);
        self.connections.lock().handles().for_each(Task::wake_by_ref);
    }

    pub(crate) fn is_closing(&self) -> bool {
        self.is_closing.load(Relaxed)
    }

    pub(crate) fn connections(&self) -> usize {
        self.connections.lock().handles().len()
    }

    #[rustfmt::skip]
    pub(crate) fn metrics(&self, metrics: &mut Metrics) {
        let held = [("connections", self.connections.lock().bytes()), ("requests", self.budget.bytes())];
        metrics.gauge("http_connections", "Clients' open connections", self.connections());
        metrics.gauges("http_charged_bytes", "kind", "Memory that clients are charged for", held);
        metrics.counter("http_connections_evicted", "Idle connections closed to make room", self.evicted.load(Relaxed));
    }

    fn make_room(&self) {
        // An aborted connection leaves, so the lock must not be held.
        for task in std::iter::from_fn(|| self.connections.lock().pop_excess()) {
            self.evicted.fetch_add(1, Relaxed);
            task.abort();
        }
    }
}

impl Connection {
    /// A request has come from `payer`. The first tenant to use a connection pays for it.
    /// Returns how long its reply is to wait.
    pub(crate) fn claim(&self, payer: Payer) -> Duration {
        let current = self.task.payer();
        if !matches!(current, Payer::Tenant(_)) {
            self.task.set_payer(payer);
            self.door.connections.lock().set_payer(self.id, payer);
        }
        match (current, payer) {
            (Payer::Newcomers, Payer::Strangers) => self.door.pacer.lock().delay(Instant::now()),
            _ => Duration::ZERO,
        }
    }

    /// Returns whether it may hold that much more, until it closes.
    #[must_use]
    pub(crate) fn grow(&self, bytes: usize) -> bool {
        let may = self.door.connections.lock().grow(self.id, bytes);
        self.door.make_room();
        may
    }

    pub(crate) fn serve(self: &Arc<Self>) -> Result<Serving, Error> {
        let may = self.door.connections.lock().begin_answer(self.id);
        may.then(|| Serving(self.clone())).ok_or(Error::BUSY)
    }

    /// Only those that ask get a number, so that the numbers are consecutive.
    pub(crate) fn number(&self) -> ConnectionId {
        *self.number.get_or_init(|| ConnectionId(self.door.numbered.fetch_add(1, Relaxed)))
    }

    pub(crate) fn budget(&self) -> &Budget {
        &self.door.budget
    }

    /// Its task is woken when this changes.
    pub(crate) fn is_closing(&self) -> bool {
        self.door.is_closing()
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.door.connections.lock().remove(self.id);
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        self.0.door.connections.lock().end_answer(self.0.id);
    }
}

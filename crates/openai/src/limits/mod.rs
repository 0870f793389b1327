//! What clients may make this process hold, before the gateway's admission has heard of them.
//!
//! | What | Charged to | When it is short |
//! |---|---|---|
//! | a request: its body, its HTTP/2 stream, and the connection while it carries an answer | its tenant | [`memory`] refuses it |
//! | an idle connection | the first tenant that used it | [`memory`] closes it |
//! | a request on a connection that has shown no key | all of those together | the [`pacer`] delays it |

mod memory;
mod pacer;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use baton_gateway::{ConnectionId, Error};
use baton_protocol::Tenant;
use baton_runtime::{Metrics, Mutex};
use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use self::memory::Idle;
pub(crate) use self::memory::{Lease, Memory};
use self::pacer::Pacer;
use crate::socket::Socket;

/// What hyper holds for HTTP/1.1, and so the least that a connection is charged.
const CONNECTION_BYTES_MIN: usize = 20 << 10;

pub(crate) struct Limits {
    memory: Memory,
    pacer: Mutex<Pacer>,
    files: Arc<Semaphore>,
    files_max: u32,
    /// Enough that memory runs out before files do, so that evictions make room for both.
    connection_bytes: usize,
    next_number: AtomicU64,
    pub(crate) is_leaving: AtomicBool,
    closing: CancellationToken,
}

/// A client's connection, as its requests see it.
pub(crate) struct Connection {
    pub(crate) socket: Socket,
    /// Cancelled when it is to finish its responses and close.
    pub(crate) closing: CancellationToken,
    limits: Arc<Limits>,
    state: Mutex<State>,
    number: OnceLock<ConnectionId>,
    _file: OwnedSemaphorePermit,
}

/// It is charged either as idle or, while it has answers, by a lease.
#[derive(Default)]
struct State {
    bytes: usize,
    tenant: Option<Tenant>,
    answers: usize,
    idle: Option<Idle>,
    lease: Option<Lease>,
}

/// While this lasts, the connection carries an answer, and is not closed to make room.
pub(crate) struct Serving(Arc<Connection>);

impl Limits {
    pub(crate) fn new(memory_bytes: usize) -> Arc<Self> {
        let files = getrlimit(Resource::Nofile).current.map_or(u32::MAX, |files| files as u32);
        // The rest are for links, the admin port and the threads.
        let files_max = files.saturating_sub((files / 16).max(128)).max(files / 2);
        // Some of those are for connections that have been evicted, and have yet to close.
        let file_bytes = memory_bytes / (files_max - files_max / 16) as usize;
        Arc::new(Self {
            memory: Memory::new(memory_bytes),
            pacer: Mutex::default(),
            files: Arc::new(Semaphore::new(files_max as usize)),
            files_max,
            connection_bytes: file_bytes.max(CONNECTION_BYTES_MIN),
            // Gateways must not all start at the same decode node.
            next_number: AtomicU64::new(rand::random::<u32>().into()),
            is_leaving: AtomicBool::new(false),
            closing: CancellationToken::new(),
        })
    }

    /// A permit to accept a connection. It waits only for an evicted one to finish closing.
    pub(crate) async fn reserve_file(&self) -> OwnedSemaphorePermit {
        self.files.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Has every connection finish its responses and close, and waits for that.
    pub(crate) async fn close_all(&self) {
        self.closing.cancel();
        _ = self.files.acquire_many(self.files_max).await;
    }

    pub(crate) fn metrics(&self, metrics: &mut Metrics) {
        let open = self.files_max as usize - self.files.available_permits();
        metrics.gauge("http_connections", "Clients' open connections", open);
        self.memory.metrics(metrics);
    }
}

impl Connection {
    pub(crate) fn new(
        limits: Arc<Limits>,
        socket: Socket,
        file: OwnedSemaphorePermit,
    ) -> Arc<Self> {
        let (closing, state, number) =
            (limits.closing.child_token(), Mutex::default(), OnceLock::new());
        let connection = Self { socket, closing, limits, state, number, _file: file };
        connection.grow(connection.limits.connection_bytes);
        Arc::new(connection)
    }

    /// Raises what the connection is charged, before its first request.
    pub(crate) fn grow(&self, bytes: usize) {
        self.change(|state| state.bytes += bytes);
    }

    /// A request has come. Returns how long the connection is to wait before it goes on.
    pub(crate) fn count_request(&self, tenant: Option<Tenant>) -> Duration {
        let has_key = self.change(|state| {
            state.tenant = state.tenant.or(tenant);
            state.tenant.is_some()
        });
        if has_key { Duration::ZERO } else { self.limits.pacer.lock().delay(Instant::now()) }
    }

    /// Charges an idle connection to this tenant, until it is idle again.
    pub(crate) fn serve(self: &Arc<Self>, tenant: Tenant) -> Result<Serving, Error> {
        self.change(|state| {
            if state.answers == 0 {
                state.lease = Some(self.memory().lease(Some(tenant), state.bytes)?);
            }
            state.answers += 1;
            Ok(Serving(self.clone()))
        })
    }

    /// Assigned on first use, so that the numbers in use are consecutive.
    pub(crate) fn number(&self) -> ConnectionId {
        *self.number.get_or_init(|| ConnectionId(self.limits.next_number.fetch_add(1, Relaxed)))
    }

    pub(crate) fn is_gateway_leaving(&self) -> bool {
        self.limits.is_leaving.load(Relaxed)
    }

    pub(crate) fn memory(&self) -> &Memory {
        &self.limits.memory
    }

    /// If it is idle afterwards, it is the most recently used.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.state.lock();
        state.idle = None;
        let result = change(state);
        if state.answers == 0 {
            state.lease = None;
            let socket = self.socket.clone();
            let close = Box::new(move || socket.close());
            state.idle = Some(self.memory().idle(state.tenant, state.bytes, close));
        }
        result
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        self.0.change(|state| state.answers -= 1);
    }
}

//! HTTP/2, by h2. A connection and its streams are one task, so a step's tokens are queued on their
//! streams and then leave in one write.

mod metered;
mod stream;
mod stream_set;

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use h2::server::{self, Builder, SendResponse};
use h2::{Reason, RecvStream};
use http::Request;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, Sleep, sleep};

use self::metered::{Backlog, Cork, Metered};
use self::stream::{Data, Stream};
use self::stream_set::StreamSet;
use super::socket::Socket;
use super::{CLIENT_SILENCE_MAX, Io, opening};
use crate::Payer;
use crate::door::{Connection, Lease};
use crate::routes::Api;

/// An edge proxy should put many streams on few connections: one write then carries them all.
const STREAMS_MAX: u32 = 10_000;

/// Our buffers and h2's, its tables, and the first [`SEND_QUEUE_BYTES_MIN`].
const CONNECTION_BYTES: usize = 88 << 10;

/// h2's tables never shrink, so a connection pays for the most streams that it has had at once.
/// Half of that goes to its send queue.
const SLOT_BYTES: usize = 2 << 10;
const SEND_QUEUE_BYTES_MIN: usize = 16 << 10;

/// A stream's own state, and one piece of its response.
const STREAM_BYTES: usize = 3 << 10;

/// These are served even if their payer can afford nothing, so that health checks and cancels are.
const SPARE_STREAMS: usize = 4;

/// For a client that reads nothing, and so does not hear that it is refused.
const UNSENT_REFUSALS_MAX: usize = 128;

/// What pays for a stream, until the socket has taken its last frame.
#[expect(dead_code, reason = "they are only held")]
enum Deposit {
    Leased(Lease),
    Spare(OwnedSemaphorePermit),
}

struct Session<T> {
    h2: server::Connection<Metered<T>, Data>,
    backlog: Backlog,
    cork: Cork,
    api: Arc<Api>,
    connection: Arc<Connection>,
    /// Dropping them stops their work.
    streams: StreamSet<Deposit>,
    slots: usize,
    spare_streams: Arc<Semaphore>,
    /// h2 queues whatever it is given, so every frame first takes its bytes from this.
    send_queue: Arc<Semaphore>,
    socket: Socket,
    unsent: Vec<Deposit>,
    unsent_refusals: usize,
    is_closing: bool,
}

pub(super) async fn serve(
    io: impl Io,
    socket: Socket,
    api: Arc<Api>,
    connection: Arc<Connection>,
) -> Option<()> {
    connection.grow(CONNECTION_BYTES).then_some(())?;
    let (backlog, cork) = (Backlog::default(), Cork::default());
    let handshake = Builder::new()
        .max_concurrent_streams(STREAMS_MAX)
        .max_pending_accept_reset_streams(1024)
        .max_concurrent_reset_streams(1024)
        .max_header_list_size(16 << 10)
        .initial_window_size(1 << 20)
        .initial_connection_window_size(16 << 20)
        .handshake(Metered::new(io, backlog.clone(), cork.clone()));
    let mut session = Session {
        h2: Box::pin(opening(&connection, handshake)).await?.ok()?,
        backlog,
        cork,
        api,
        connection,
        streams: StreamSet::new(),
        slots: 0,
        spare_streams: Arc::new(Semaphore::new(SPARE_STREAMS)),
        send_queue: Arc::new(Semaphore::new(SEND_QUEUE_BYTES_MIN)),
        socket,
        unsent: Vec::new(),
        unsent_refusals: 0,
        is_closing: false,
    };
    let mut idle = pin!(sleep(CLIENT_SILENCE_MAX));
    poll_fn(|context| session.poll(context, idle.as_mut())).await
}

impl<T: Io> Session<T> {
    fn poll(&mut self, context: &mut Context<'_>, mut idle: Pin<&mut Sleep>) -> Poll<Option<()>> {
        let waker = self.streams.connection_waker();
        if !self.is_closing && self.connection.is_closing() {
            self.is_closing = true;
            self.h2.graceful_shutdown();
            waker.wake_by_ref();
        }
        loop {
            let had_streams = self.streams.len() > 0;
            // Whatever h2 has to report, it reports again in the connection's turn.
            let encode = || {
                self.cork.during(|| _ = self.h2.poll_closed(&mut Context::from_waker(&waker)));
                waker.wake_by_ref();
            };
            let is_connections_turn =
                self.streams.poll(context, &self.api.model, encode, &mut self.unsent);
            if self.streams.len() == 0 {
                if had_streams {
                    idle.as_mut().reset(Instant::now() + CLIENT_SILENCE_MAX);
                }
                if idle.as_mut().poll(context).is_ready() {
                    return Poll::Ready(None);
                }
            }
            ready!(is_connections_turn);
            self.backlog.clear();
            while let Poll::Ready(accepted) = self.h2.poll_accept(&mut Context::from_waker(&waker))
            {
                let Some(Ok((request, reply))) = accepted else { return Poll::Ready(None) };
                self.accept(request, reply);
            }
            if !self.socket.is_blocked() {
                self.unsent.clear();
                self.unsent_refusals = 0;
            } else if self.unsent_refusals > UNSENT_REFUSALS_MAX {
                return Poll::Ready(None);
            }
        }
    }

    fn accept(&mut self, request: Request<RecvStream>, mut reply: SendResponse<Data>) {
        let (head, body) = request.into_parts();
        let call = self.api.route(&head, &self.connection);
        let Some(deposit) = self.take_deposit(call.payer) else {
            self.unsent_refusals += 1;
            return reply.send_reset(Reason::REFUSED_STREAM);
        };
        let (api, connection) = (self.api.clone(), self.connection.clone());
        let stream = Stream::new(call, body, reply, self.send_queue.clone(), api, connection);
        self.streams.spawn(stream, deposit);
    }

    fn take_deposit(&mut self, payer: Payer) -> Option<Deposit> {
        let deposit = match self.connection.budget().lease(payer, STREAM_BYTES) {
            Ok(lease) => Deposit::Leased(lease),
            Err(_) => Deposit::Spare(self.spare_streams.clone().try_acquire_owned().ok()?),
        };
        if self.streams.len() + self.unsent.len() >= self.slots + SPARE_STREAMS {
            if !self.connection.grow(SLOT_BYTES) {
                return self.spare_streams.clone().try_acquire_owned().ok().map(Deposit::Spare);
            }
            self.slots += 1;
            self.send_queue.add_permits(SLOT_BYTES / 2);
        }
        Some(deposit)
    }
}

//! HTTP/1.1, by hyper.
//!
//! One thing bypasses it. While a stream has caught up and hyper has nothing left to write, each
//! event goes straight to the socket as a chunk. Hyper sees the first events and the last, and still
//! decides everything about framing and the connection's life.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, Write};
use std::mem;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use baton_runtime::Mutex;
use bytes::Buf;
use http::{Request, Version};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::{server::conn::http1::Builder, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};

use super::socket::Socket;
use super::{CLIENT_SILENCE_MAX, Io};
use crate::body;
use crate::content::Content;
use crate::door::Connection;
use crate::piece::Piece;
use crate::routes::Api;
use crate::scheduler::poll_turn;

/// For a request's head, and for what hyper holds for a slow reader.
pub(super) const BUFFER_BYTES_MAX: usize = 16 << 10;
const CHUNK_BYTES_MAX: usize = 4 << 10;
const CHUNKS_BETWEEN_LOOKS: u32 = 16;

/// Where a body leaves its content while it waits for a token.
type Lent = Arc<Mutex<Option<Box<Content>>>>;

/// `is_plain`: `io` is `socket` itself, with no TLS between.
pub(super) async fn serve(
    io: impl Io,
    socket: Socket,
    is_plain: bool,
    api: Arc<Api>,
    connection: Arc<Connection>,
) -> Option<()> {
    let lent = Lent::default();
    let respond = |request: Request<Incoming>| {
        let (head, mut body) = request.into_parts();
        let call = api.route(&head, &connection);
        // HTTP/1.0 has no chunks.
        let lent = (is_plain && head.version == Version::HTTP_11).then_some(lent.clone());
        let (api, connection, socket) = (&api, &connection, &socket);
        Box::pin(async move {
            // Hyper stops looking for the end of the connection once it has read any byte ahead.
            let response = tokio::select! {
                biased;
                response = api.respond(call, &mut body, connection) => Ok(response),
                error = socket.hung_up() => Err(error),
            };
            if !body.is_end_stream() {
                connection.task.spawn(body::discard(body));
            }
            response
                .map(|it| it.map(|content| ResponseBody { content: Some(Box::new(content)), lent }))
        })
    };
    let mut hyper = Box::new(
        Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(CLIENT_SILENCE_MAX)
            .max_buf_size(BUFFER_BYTES_MAX)
            .serve_connection(TokioIo::new(io), service_fn(respond)),
    );

    let mut is_closing = false;
    loop {
        let mut content = poll_fn(|context| {
            if !is_closing && connection.is_closing() {
                is_closing = true;
                Pin::new(&mut *hyper).graceful_shutdown();
            }
            if Pin::new(&mut *hyper).poll(context).is_ready() {
                return Poll::Ready(None);
            }
            let content = lent.lock().take_if(|_| !socket.is_blocked());
            content.map_or(Poll::Pending, |content| Poll::Ready(Some(*content)))
        })
        .await?;
        connection.task.expect_tokens(content.preview(), &api.model);
        write_chunks(&socket, &mut content).await.ok()?;
        connection.task.expect_tokens(None, &api.model);
        *lent.lock() = Some(Box::new(content));
    }
}

/// Returns when only the ending is left.
async fn write_chunks(socket: &Socket, content: &mut Content) -> io::Result<()> {
    let (mut hung_up, mut chunks, mut has_written) = (pin!(socket.hung_up()), 0_u32, false);
    let try_send = socket.sender();
    loop {
        poll_fn(|context| {
            if content.poll_ready(context).is_ready() {
                return Poll::Ready(Ok(()));
            }
            // Looking is a cache miss. A wake-up that brought a token was seldom also a hang-up.
            let should_look = !mem::take(&mut has_written) || chunks % CHUNKS_BETWEEN_LOOKS == 0;
            if should_look { hung_up.as_mut().poll(context).map(Err) } else { Poll::Pending }
        })
        .await?;
        if content.length().is_some() {
            return Ok(());
        }
        let mut chunk = as_chunk(&content.take(CHUNK_BYTES_MAX));
        chunk.advance(try_send(chunk.chunk()));
        while chunk.has_remaining() {
            let send = poll_fn(|context| match socket.poll_send(context, chunk.chunk()) {
                Poll::Pending => hung_up.as_mut().poll(context).map(Err),
                sent => sent,
            });
            let sent = send.await?;
            chunk.advance(sent);
        }
        (chunks, has_written) = (chunks + 1, true);
        poll_fn(|context| poll_turn(context)).await;
    }
}

fn as_chunk(piece: &Piece) -> Piece {
    Piece::write(|bytes| {
        _ = write!(bytes, "{:x}\r\n", piece.remaining());
        bytes.extend_from_slice(piece.chunk());
        bytes.extend_from_slice(b"\r\n");
    })
}

struct ResponseBody {
    /// None while it is lent.
    content: Option<Box<Content>>,
    lent: Option<Lent>,
}

impl Body for ResponseBody {
    type Data = Piece;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Piece>, Infallible>>> {
        let Self { content, lent } = self.get_mut();
        let ours = content.get_or_insert_with(|| {
            lent.as_ref().and_then(|lent| lent.lock().take()).expect("it is back before hyper runs")
        });
        if ours.poll_ready(context).is_pending() {
            if let Some(lent) = lent {
                *lent.lock() = content.take();
            }
            return Poll::Pending;
        }
        Poll::Ready((!ours.has_ended()).then(|| Ok(Frame::data(ours.take(CHUNK_BYTES_MAX)))))
    }

    fn is_end_stream(&self) -> bool {
        self.content.as_ref().is_some_and(|content| content.has_ended())
    }

    fn size_hint(&self) -> SizeHint {
        let length = self.content.as_ref().and_then(|content| content.length());
        length.map_or_else(SizeHint::new, |length| SizeHint::with_exact(length as u64))
    }
}

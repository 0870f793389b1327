//! HTTP/1.1, by hyper, up to a stream's first event.
//!
//! Hyper keeps 16 KiB of buffers for a connection, which is as much as all the rest of a stream. So
//! once it has written the head it is dropped, [`chunks`](super::chunks) writes the body, and a new
//! hyper reads the next request.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use http::header::{CONNECTION, TRANSFER_ENCODING};
use http::{Request, Version};
use http_body_util::{Either, Full};
use hyper::body::{Body, Frame, Incoming};
use hyper::{server::conn::http1::Builder, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::answer::Answer;
use super::chunks::{EVENT_BYTES_MAX, Socket};
use super::routes::{Api, Content};
use super::{CLIENT_SILENCE_MAX, Closing};

/// For a request's head, and for what hyper holds for a slow reader.
const BUFFER_BYTES_MAX: usize = 16 << 10;

pub(super) async fn serve(stream: TcpStream, api: Arc<Api>, mut closing: Closing) -> Option<()> {
    let socket = Socket::new(stream);
    let mut unread = Bytes::new();
    loop {
        let handover = Handover::default();
        let io = HypersEnd { socket: socket.clone(), unread, handover: handover.clone() };
        let (io, read_ahead) =
            Box::pin(converse(io, &socket, Some(&handover), &api, &mut closing)).await?;
        unread = [read_ahead, io.unread].concat().into();

        let Rest { answer, is_last_request, .. } = handover.lock().take()?;
        socket.write_events(answer).await.ok()?;
        if is_last_request || closing.has_changed().ok()? {
            return None;
        }
        if unread.is_empty() {
            let next = &mut [0];
            tokio::select! {
                spoke = timeout(CLIENT_SILENCE_MAX, socket.stream.peek(next)) => spoke.ok()?.ok()?,
                _ = closing.changed() => return None,
            };
        }
    }
}

/// Hyper writes everything, because the bytes must not go straight to the socket.
pub(super) async fn serve_encrypted(
    io: impl AsyncRead + AsyncWrite + Unpin,
    socket: &Socket,
    api: Arc<Api>,
    mut closing: Closing,
) -> Option<()> {
    converse(io, socket, None, &api, &mut closing).await.map(drop)
}

/// Where a body leaves what remains of its answer.
type Handover = Arc<Mutex<Option<Rest>>>;

struct Rest {
    answer: Answer,
    is_last_request: bool,
    /// Hyper has written all that came before.
    is_due: bool,
}

/// Runs hyper until the connection ends, or until a handover is due. Then it gives back `io`, and
/// the bytes that hyper had read ahead.
async fn converse<Io: AsyncRead + AsyncWrite + Unpin>(
    io: Io,
    socket: &Socket,
    handover: Option<&Handover>,
    api: &Arc<Api>,
    closing: &mut Closing,
) -> Option<(Io, Bytes)> {
    let respond = |request: Request<Incoming>| {
        // HTTP/1.0 has no chunks. And only hyper knows if a chunked request also had a length, after
        // which the connection must close (RFC 9112, section 6.3).
        let is_plain = request.version() == Version::HTTP_11
            && !request.headers().contains_key(TRANSFER_ENCODING);
        let handover = handover.filter(|_| is_plain).cloned();
        let options = request.headers().get_all(CONNECTION).iter();
        let mut options = options.flat_map(|value| value.as_bytes().split(|&byte| byte == b','));
        let is_last_request =
            options.any(|option| option.trim_ascii().eq_ignore_ascii_case(b"close"));
        let api = api.clone();
        Box::pin(async move {
            // Hyper stops looking for the end of the connection once it has read any byte ahead.
            let response = tokio::select! {
                biased;
                response = api.respond(request, None) => response,
                error = socket.hung_up() => return Err(error),
            };
            Ok(response.map(|content| match content {
                Content::Whole(bytes) => Either::Left(Full::new(bytes)),
                Content::Events(answer) => Either::Right(Events {
                    answer: Some(answer),
                    handover,
                    is_last_request,
                    has_ended: false,
                }),
            }))
        })
    };
    let mut connection = Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(CLIENT_SILENCE_MAX)
        .max_buf_size(BUFFER_BYTES_MAX)
        .serve_connection(TokioIo::new(io), service_fn(respond));

    // The caller's own receiver keeps the news.
    let mut closing = closing.clone();
    let mut told_to_close = pin!(closing.changed());
    let mut is_closing = false;
    poll_fn(|context| {
        if !is_closing && told_to_close.as_mut().poll(context).is_ready() {
            is_closing = true;
            Pin::new(&mut connection).graceful_shutdown();
        }
        if Pin::new(&mut connection).poll(context).is_ready() {
            return Poll::Ready(None);
        }
        let is_due =
            handover.is_some_and(|rest| rest.lock().as_ref().is_some_and(|rest| rest.is_due));
        if is_due { Poll::Ready(Some(())) } else { Poll::Pending }
    })
    .await?;
    let parts = connection.into_parts();
    Some((parts.io.into_inner(), parts.read_buf))
}

/// The body of a streamed response. With a handover it has one frame, and then waits to be dropped.
struct Events {
    answer: Option<Answer>,
    handover: Option<Handover>,
    is_last_request: bool,
    has_ended: bool,
}

impl Body for Events {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let Self { answer, handover, is_last_request, has_ended } = self.get_mut();
        let bytes;
        (bytes, *has_ended) = match answer {
            _ if *has_ended => return Poll::Ready(None),
            Some(answer) => ready!(answer.poll_events(context, EVENT_BYTES_MAX, || None)),
            None => return Poll::Pending,
        };
        if let Some(handover) = handover.as_ref().filter(|_| !*has_ended) {
            let is_last_request = *is_last_request;
            *handover.lock() =
                answer.take().map(|answer| Rest { answer, is_last_request, is_due: false });
        }
        Poll::Ready(Some(Ok(Frame::data(bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.has_ended
    }
}

/// The socket, as one hyper sees it, or the TLS beneath one.
pub(super) struct HypersEnd {
    socket: Arc<Socket>,
    /// What the hyper before this one had read ahead.
    unread: Bytes,
    handover: Handover,
}

impl HypersEnd {
    pub(super) fn new(socket: Arc<Socket>) -> Self {
        Self { socket, unread: Bytes::new(), handover: Handover::default() }
    }
}

impl AsyncRead for HypersEnd {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            return self.socket.poll_read(context, buffer);
        }
        let length = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread[..length]);
        self.unread.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for HypersEnd {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.socket.poll_write(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.socket.poll_write(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Hyper calls this when it has nothing left to write.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.handover.lock().iter_mut().for_each(|rest| rest.is_due = true);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(rustix::net::shutdown(&self.socket.stream, rustix::net::Shutdown::Write)?))
    }
}

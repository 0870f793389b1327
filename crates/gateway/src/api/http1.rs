//! HTTP/1.1, by hyper. A token costs one system call, and little else.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use http::{Request, Version};
use http_body_util::{Either, Full};
use hyper::body::{Body, Frame, Incoming};
use hyper::{server::conn::http1::Builder, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustix::net::SendFlags;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use super::answer::{self, Answer};
use super::routes::{Api, Content};
use super::{CLIENT_SILENCE_MAX, Closing};

/// Hyper's buffer would otherwise grow to hold the longest prompt, and stay so.
const BUFFER_BYTES_MAX: usize = 16 << 10;

pub(super) async fn serve(
    stream: TcpStream,
    api: Arc<Api>,
    mut closing: Closing,
) -> hyper::Result<()> {
    let socket =
        Arc::new(Socket { stream, is_flushed: AtomicBool::new(false), unsent: Mutex::default() });
    let respond = |request: Request<Incoming>| {
        // HTTP/1.0 has no chunks.
        let socket = (request.version() == Version::HTTP_11).then(|| socket.clone());
        let api = api.clone();
        async move {
            Ok::<_, Infallible>(api.respond(request, None).await.map(|content| match content {
                Content::Whole(bytes) => Either::Left(Full::new(bytes)),
                Content::Events(answer) => {
                    Either::Right(Events { answer, socket, has_ended: false })
                }
            }))
        }
    };
    let mut server = Builder::new();
    server
        .timer(TokioTimer::new())
        .header_read_timeout(CLIENT_SILENCE_MAX)
        .max_buf_size(BUFFER_BYTES_MAX);
    let io = TokioIo::new(HypersEnd(socket.clone()));
    let mut connection = pin!(server.serve_connection(io, service_fn(respond)));
    tokio::select! {
        ended = &mut connection => return ended,
        _ = closing.changed() => connection.as_mut().graceful_shutdown(),
    }
    connection.await
}

/// The body of a streamed response.
struct Events {
    answer: Answer,
    socket: Option<Arc<Socket>>,
    has_ended: bool,
}

impl Body for Events {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if self.has_ended {
            return Poll::Ready(None);
        }
        let shortcut = || self.socket.clone().map(Shortcut).map(answer::Shortcut::Http1);
        let bytes;
        (bytes, self.has_ended) = ready!(self.answer.poll_events(context, shortcut));
        // Hyper holds this frame, and the head before the first, until it has flushed.
        self.socket.iter().for_each(|socket| socket.is_flushed.store(false, Relaxed));
        Poll::Ready(Some(Ok(Frame::data(bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.has_ended
    }
}

/// A connection that hyper and a [`Shortcut`] take turns to write to.
struct Socket {
    stream: TcpStream,
    /// Everything that either of them has written is in the kernel.
    is_flushed: AtomicBool,
    /// The rest of a chunk that the kernel took only in part. It goes before anything of hyper's.
    unsent: Mutex<Bytes>,
}

/// Writes whole chunks between hyper's.
pub(super) struct Shortcut(Arc<Socket>);

impl Shortcut {
    pub(super) fn is_open(&self) -> bool {
        self.0.is_flushed.load(Relaxed)
    }

    pub(super) fn send(&self, chunk: &mut BytesMut, render: impl FnOnce(&mut BytesMut)) {
        const HEAD: &[u8] = b"00\r\n";
        chunk.extend_from_slice(HEAD);
        render(chunk);
        let length = u8::try_from(chunk.len() - HEAD.len()).expect("one word's event is short");
        chunk[..2].copy_from_slice(
            &[length >> 4, length & 15].map(|digit| b"0123456789abcdef"[digit as usize]),
        );
        chunk.extend_from_slice(b"\r\n");

        // After an error, too, hyper takes over, and meets the same error.
        let sent = rustix::net::send(&self.0.stream, chunk, SendFlags::NOSIGNAL).unwrap_or(0);
        if sent < chunk.len() {
            *self.0.unsent.lock() = Bytes::copy_from_slice(&chunk[sent..]);
            self.0.is_flushed.store(false, Relaxed);
        }
        chunk.clear();
    }
}

struct HypersEnd(Arc<Socket>);

impl Socket {
    fn poll_io<T>(
        &self,
        context: &mut Context<'_>,
        interest: Interest,
        mut attempt: impl FnMut(&TcpStream) -> io::Result<T>,
    ) -> Poll<io::Result<T>> {
        loop {
            ready!(if interest.is_readable() {
                self.stream.poll_read_ready(context)
            } else {
                self.stream.poll_write_ready(context)
            })?;
            match attempt(&self.stream) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn poll_unsent(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut unsent = self.unsent.lock();
        while !unsent.is_empty() {
            let sent = ready!(
                self.poll_io(context, Interest::WRITABLE, |stream| stream.try_write(&unsent))
            )?;
            unsent.advance(sent);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for HypersEnd {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.0.poll_io(context, Interest::READABLE, |stream| stream.try_read_buf(buffer).map(drop))
    }
}

impl AsyncWrite for HypersEnd {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.0.poll_unsent(context))?;
        self.0.poll_io(context, Interest::WRITABLE, |stream| stream.try_write_vectored(slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.poll_unsent(context).map_ok(|()| self.0.is_flushed.store(true, Relaxed))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(rustix::net::shutdown(&self.0.stream, rustix::net::Shutdown::Write)?))
    }
}

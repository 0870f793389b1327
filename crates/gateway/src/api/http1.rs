//! HTTP/1.1, by hyper.
//!
//! Each token costs a system call, which is ten times everything else that the gateway does for it.
//! So those calls are made by [`Writers`], and the gateway's own thread stays free to answer.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::{mem, thread};

use bytes::{Buf, BufMut, Bytes, BytesMut};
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
use crate::event_id::hex;

const WRITERS_MAX: usize = 4;
const QUEUED_BATCHES_MAX: usize = 1024;

/// Fewer writes than this are not worth waking a thread for.
const BATCH_WRITES_MIN: usize = 8;

/// For a request's head, and for what hyper holds for a slow reader.
const BUFFER_BYTES_MAX: usize = 16 << 10;

/// A read that fills hyper's first buffer doubles it, for as long as the connection lives.
const READ_BYTES_MAX: usize = (8 << 10) - 1;

pub(super) async fn serve(stream: TcpStream, api: Arc<Api>, closing: Closing) -> hyper::Result<()> {
    let socket =
        Arc::new(Socket { stream, is_flushed: AtomicBool::new(false), unsent: Mutex::default() });
    converse(HypersEnd(socket.clone()), Some(socket), api, closing).await
}

/// For a connection whose bytes must not go straight to the socket, because they are encrypted.
pub(super) async fn serve_without_shortcut(
    io: impl AsyncRead + AsyncWrite + Unpin,
    api: Arc<Api>,
    closing: Closing,
) -> hyper::Result<()> {
    converse(io, None, api, closing).await
}

async fn converse(
    io: impl AsyncRead + AsyncWrite + Unpin,
    socket: Option<Arc<Socket>>,
    api: Arc<Api>,
    mut closing: Closing,
) -> hyper::Result<()> {
    let respond = |request: Request<Incoming>| {
        // HTTP/1.0 has no chunks.
        let socket = socket.clone().filter(|_| request.version() == Version::HTTP_11);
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
    let mut connection = pin!(server.serve_connection(TokioIo::new(io), service_fn(respond)));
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
    /// Hyper holds no bytes, and the kernel has room.
    is_flushed: AtomicBool,
    /// The shortcut's chunks. Whoever writes next, hyper included, sends these first.
    unsent: Mutex<BytesMut>,
}

/// Writes whole chunks between hyper's.
pub(super) struct Shortcut(Arc<Socket>);

impl Shortcut {
    pub(super) fn is_open(&self) -> bool {
        self.0.is_flushed.load(Relaxed)
    }

    pub(super) fn send(&self, writers: &mut Writers, render: impl FnOnce(&mut BytesMut)) {
        const HEAD: &[u8] = b"00\r\n";
        let mut unsent = self.0.unsent.lock();
        let start = unsent.len();
        unsent.extend_from_slice(HEAD);
        render(&mut unsent);
        let chunk = &mut unsent[start..];
        let length = u8::try_from(chunk.len() - HEAD.len()).expect("one word's event is short");
        chunk[..2].copy_from_slice(&hex(length.into())[14..]);
        unsent.extend_from_slice(b"\r\n");
        // If the writers are behind, one write takes both tokens, and so they catch up.
        if start == 0 {
            writers.batch.push(self.0.clone());
        }
    }
}

/// Threads that do nothing but write what shortcuts have queued.
pub(crate) struct Writers {
    batch: Vec<Arc<Socket>>,
    queue: crossbeam_channel::Sender<Vec<Arc<Socket>>>,
}

impl Writers {
    pub(crate) fn start() -> io::Result<Self> {
        let (queue, batches) = crossbeam_channel::bounded(QUEUED_BATCHES_MAX);
        for _ in 0..thread::available_parallelism()?.get().min(WRITERS_MAX) {
            let batches = batches.clone();
            thread::Builder::new()
                .name("writer".into())
                .spawn(|| batches.into_iter().for_each(write))?;
        }
        Ok(Self { batch: Vec::new(), queue })
    }

    pub(crate) fn flush(&mut self) {
        let batch = mem::take(&mut self.batch);
        if batch.len() < BATCH_WRITES_MIN {
            write(batch);
        } else if let Err(refused) = self.queue.try_send(batch) {
            write(refused.into_inner());
        }
    }
}

fn write(batch: Vec<Arc<Socket>>) {
    for socket in batch {
        let mut unsent = socket.unsent.lock();
        if unsent.is_empty() {
            continue;
        }
        let sent = rustix::net::send(&socket.stream, &unsent, SendFlags::NOSIGNAL).unwrap_or(0);
        if sent == unsent.len() {
            unsent.clear();
        } else {
            // With the next update hyper takes over, and waits for room or meets the same error.
            unsent.advance(sent);
            socket.is_flushed.store(false, Relaxed);
        }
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
        self.0.poll_io(context, Interest::READABLE, |stream| {
            stream.try_read_buf(&mut buffer.limit(READ_BYTES_MAX)).map(drop)
        })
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

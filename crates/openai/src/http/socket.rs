//! A client's socket.

use std::io;
use std::os::fd::AsFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use memchr::memmem::find;
use rustix::net::{RecvFlags, SendFlags, Shutdown, recv, send, shutdown};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use super::http1;
use crate::ApiKeys;
use crate::scheduler::{may_read, poll_turn};

const SHORT_HEAD_BYTES_MAX: usize = 4 << 10;

/// What a connection's first bytes show.
#[derive(PartialEq)]
pub(super) enum Greeting {
    Http1,
    /// HTTP/1.1 too, from nobody that we know.
    LongHead,
    Http2,
}

/// It is shared so that it can be watched while hyper has it. It reads nothing once the turn is over.
#[derive(Clone)]
pub(super) struct Socket(Arc<Shared>);

struct Shared {
    stream: TcpStream,
    is_blocked: AtomicBool,
}

impl Socket {
    pub(super) fn new(stream: TcpStream) -> Self {
        Self(Arc::new(Shared { stream, is_blocked: AtomicBool::new(false) }))
    }

    /// Sends what there is room for. The closure holds the descriptor, so it touches none of our memory.
    pub(super) fn sender(&self) -> impl Fn(&[u8]) -> usize {
        let descriptor = self.0.stream.as_fd();
        move |bytes| send(descriptor, bytes, SendFlags::NOSIGNAL).unwrap_or(0)
    }

    /// Whether the last write had to wait. If not, everything that was written has gone.
    pub(super) fn is_blocked(&self) -> bool {
        self.0.is_blocked.load(Relaxed)
    }

    pub(super) fn poll_send(
        &self,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let Shared { stream, is_blocked } = &*self.0;
        let send = || send(stream, bytes, SendFlags::NOSIGNAL).map_err(io::Error::from);
        // There is nearly always room, and asking tokio would be a cache miss.
        let mut sent = send();
        while sent.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            is_blocked.store(true, Relaxed);
            ready!(stream.poll_write_ready(context))?;
            sent = stream.try_io(Interest::WRITABLE, send);
        }
        is_blocked.store(false, Relaxed);
        Poll::Ready(sent)
    }

    /// HTTP/2 opens with a method that HTTP/1.1 reserves for the purpose.
    pub(super) async fn peek_greeting(&self, keys: &ApiKeys) -> io::Result<Greeting> {
        const PREFACE: &[u8; 4] = b"PRI ";
        let peek = || {
            let mut start = [0; http1::BUFFER_BYTES_MAX];
            let (length, _) = recv(&self.0.stream, &mut start, RecvFlags::PEEK)?;
            if length < PREFACE.len() && PREFACE.starts_with(&start[..length]) {
                // Too few bytes to tell. This clears the socket's readiness until more arrive.
                return Err(io::ErrorKind::WouldBlock.into());
            }
            let has_ended =
                |bytes| find(bytes, b"\n\r\n").or_else(|| find(bytes, b"\n\n")).is_some();
            let is_long = length >= SHORT_HEAD_BYTES_MAX
                && find(&start[..SHORT_HEAD_BYTES_MAX], b"\n\r\n").is_none();
            if start.starts_with(PREFACE) {
                Ok(Greeting::Http2)
            } else if !is_long || keys.vouch_for(&start[..length]) {
                Ok(Greeting::Http1)
            } else if length == start.len() || has_ended(&start[..length]) {
                Ok(Greeting::LongHead)
            } else {
                // Its key may be in the next packet.
                Err(io::ErrorKind::WouldBlock.into())
            }
        };
        loop {
            let has_hung_up = self.0.stream.ready(Interest::READABLE).await?.is_read_closed();
            match self.0.stream.try_io(Interest::READABLE, peek) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock && !has_hung_up => {}
                result => return result,
            }
        }
    }

    /// Waits for the client to close its end, even behind bytes that have not been read.
    pub(super) async fn hung_up(&self) -> io::Error {
        // Tokio wakes this interest on `EPOLLRDHUP`, and the socket is not registered for urgent data.
        let closed = self.0.stream.ready(Interest::PRIORITY).await;
        closed.err().unwrap_or_else(|| io::ErrorKind::UnexpectedEof.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.0.stream.poll_read_ready(context))?;
            // Writers' turns answer a flood of new connections, so they must keep up with its hang-ups too.
            if !may_read() && pin!(self.hung_up()).poll(context).is_pending() {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            ready!(poll_turn(context));
            // A short read has emptied the socket. Saying so now saves a turn that would find nothing.
            let (room, mut bytes) = (buffer.remaining(), 0);
            let read = || {
                bytes = self.0.stream.try_read_buf(buffer)?;
                if (1..room).contains(&bytes) {
                    Err(io::ErrorKind::WouldBlock.into())
                } else {
                    Ok(())
                }
            };
            match self.0.stream.try_io(Interest::READABLE, read) {
                _ if bytes > 0 => return Poll::Ready(Ok(())),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}

/// Not vectored, on purpose: h2 then copies frames of up to 1 KiB together, and not only of 256 bytes.
impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_send(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(shutdown(&self.0.stream, Shutdown::Write)?))
    }
}

//! The body of an HTTP/1.1 stream, as chunks on its socket.
//!
//! Each token costs a system call, which is ten times everything else that the gateway does for it.
//! So those calls are made by [`Writers`], and the gateway's own thread stays free to answer.

use std::fmt::Write;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::{mem, thread};

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use rustix::net::SendFlags;
use tokio::io::{Interest, ReadBuf};
use tokio::net::TcpStream;

use super::answer::{self, Answer};
use super::render::hex;

/// An error cannot overtake an event that has been handed to the connection.
pub(super) const EVENT_BYTES_MAX: usize = 2 << 10;

const WRITERS_MAX: usize = 4;
const QUEUED_BATCHES_MAX: usize = 1024;

/// Fewer writes than this are not worth waking a thread for.
const BATCH_WRITES_MIN: usize = 8;

/// A connection that its task and the writers share.
pub(super) struct Socket {
    pub(super) stream: TcpStream,
    /// Whoever has the lock writes from the front, so chunks stay in order.
    unsent: Mutex<BytesMut>,
    /// The kernel took all of the last write.
    has_room: AtomicBool,
}

impl Socket {
    pub(super) fn new(stream: TcpStream) -> Arc<Self> {
        Arc::new(Self { stream, unsent: Mutex::default(), has_room: AtomicBool::new(true) })
    }

    /// Writes the rest of an answer and ends the body, unless the client hangs up first.
    pub(super) async fn write_events(self: &Arc<Self>, answer: Answer) -> io::Result<()> {
        let write = async {
            let mut has_ended = false;
            while !has_ended {
                let events;
                (events, has_ended) = poll_fn(|context| {
                    ready!(self.poll_unsent(context))?;
                    let shortcut = || Some(answer::Shortcut::Http1(Shortcut(self.clone())));
                    answer.poll_events(context, EVENT_BYTES_MAX, shortcut).map(io::Result::Ok)
                })
                .await?;
                let mut unsent = self.unsent.lock();
                _ = write!(unsent, "{:x}\r\n", events.len());
                unsent.extend_from_slice(&events);
                unsent.extend_from_slice(if has_ended { b"\r\n0\r\n\r\n" } else { b"\r\n" });
            }
            poll_fn(|context| self.poll_unsent(context)).await?;
            // The connection may last for hours, and must not keep the room that one backlog took.
            *self.unsent.lock() = BytesMut::new();
            Ok(())
        };
        tokio::select! {
            biased;
            result = write => result,
            error = self.hung_up() => Err(error),
        }
    }

    /// Waits for the client to close its end, even behind bytes that have not been read.
    pub(super) async fn hung_up(&self) -> io::Error {
        // Tokio wakes this interest on `EPOLLRDHUP`, and the socket is not registered for urgent data.
        let closed = self.stream.ready(Interest::PRIORITY).await;
        closed.err().unwrap_or_else(|| io::ErrorKind::UnexpectedEof.into())
    }

    fn poll_unsent(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut unsent = self.unsent.lock();
        self.has_room.store(false, Relaxed);
        while !unsent.is_empty() {
            let sent = ready!(self.poll_write(context, &[IoSlice::new(&unsent)]))?;
            unsent.advance(sent);
        }
        self.has_room.store(true, Relaxed);
        Poll::Ready(Ok(()))
    }

    pub(super) fn poll_write(
        &self,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.stream.poll_write_ready(context))?;
            match self.stream.try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    pub(super) fn poll_read(
        &self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.stream.poll_read_ready(context))?;
            match self.stream.try_read_buf(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result.map(drop)),
            }
        }
    }
}

/// Queues chunks for the writers while the stream's task sleeps.
pub(super) struct Shortcut(Arc<Socket>);

impl Shortcut {
    pub(super) fn is_open(&self) -> bool {
        self.0.has_room.load(Relaxed)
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
            // With the next update the task takes over, and waits for room or meets the same error.
            unsent.advance(sent);
            socket.has_room.store(false, Relaxed);
        }
    }
}

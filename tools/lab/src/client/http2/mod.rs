//! An HTTP/2 client whose connection hands each DATA frame straight to its stream's [`Reader`].
//!
//! A general library queues the frame and wakes the stream's task, and those cache misses were
//! most of a token's cost (`journal/the-load-generator.md`). The end-to-end tests still use one.

pub mod frame;
mod head;
mod session;

use std::{cell::RefCell, convert::Infallible, future::poll_fn, rc::Rc, task::Poll};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpStream, tcp},
    sync::Notify,
    task::spawn_local,
    time::Instant,
};

use super::reader::{Reader, Stop};
use super::response_head::ResponseHead;
use frame::Frame;
pub use head::{Head, header_block};
use session::{Session, Stream};

const READ_BYTES_MAX: usize = 64 << 10;

pub struct Connection {
    session: RefCell<Session>,
    has_output: Notify,
    has_room: Notify,
}

/// A stream whose request has been sent. Dropping it hangs up.
pub struct Response {
    connection: Rc<Connection>,
    id: u32,
}

impl Connection {
    pub fn start(mut socket: TcpStream, compresses_headers: bool) -> Rc<Self> {
        let (has_output, has_room) = Default::default();
        let connection = Rc::new(Self {
            session: Session::new(compresses_headers).into(),
            has_output,
            has_room,
        });
        let ours = connection.clone();
        spawn_local(async move {
            let (input, output) = socket.split();
            let Err(error) = tokio::select! {
                ended = ours.read(input) => ended,
                ended = ours.write(output) => ended,
            };
            ours.with(|session| session.fail(0, format!("{error:#}")));
        });
        connection
    }

    pub fn is_closed(&self) -> bool {
        self.session.borrow().closed.is_some()
    }

    /// How many streams the server allows at once, if it has said.
    pub fn streams_max(&self) -> Option<usize> {
        Some(self.session.borrow().streams_max).filter(|&count| count > 0)
    }

    pub async fn send(
        self: &Rc<Self>,
        head: &Head<'_>,
        mut body: &[u8],
    ) -> Result<(ResponseHead, Response)> {
        let id = loop {
            match self.with(|session| session.open(head, !body.is_empty()))? {
                Some(id) => break id,
                None => self.has_room.notified().await,
            }
        };
        let response = Response { connection: self.clone(), id };
        self.with(|session| session.send(id, &mut body));
        while !body.is_empty() {
            self.has_room.notified().await;
            self.with(|session| session.send(id, &mut body));
        }
        let head = response.until(|stream| match (stream.head, &stream.end) {
            (Some(head), _) => Some(Ok(head)),
            (None, Some(Err(error))) => Some(Err(anyhow!("{error}"))),
            (None, end) => end.as_ref().map(|_| Err(anyhow!("a response has no status"))),
        });
        Ok((head.await?, response))
    }

    /// Wakes whoever the change concerns.
    fn with<T>(&self, change: impl FnOnce(&mut Session) -> T) -> T {
        let mut session = self.session.borrow_mut();
        let result = change(&mut session);
        if !session.outbox.is_empty() {
            self.has_output.notify_one();
        }
        if std::mem::take(&mut session.has_new_room) {
            self.has_room.notify_waiters();
        }
        result
    }

    async fn read(&self, mut socket: tcp::ReadHalf<'_>) -> Result<Infallible> {
        let mut buffer = Vec::with_capacity(READ_BYTES_MAX);
        loop {
            ensure!(socket.read_buf(&mut buffer).await? > 0, "the connection was closed");
            let (mut unread, now) = (buffer.as_slice(), Instant::now());
            self.with(|session| {
                while let Some(frame) = Frame::take(&mut unread)? {
                    session.receive(frame, now)?;
                }
                anyhow::Ok(())
            })?;
            let (read_bytes, is_behind) =
                (buffer.len() - unread.len(), buffer.len() == READ_BYTES_MAX);
            buffer.drain(..read_bytes);
            // Or a long replay would hold up the other connections, and be timed as their gaps.
            if is_behind {
                tokio::task::yield_now().await;
            }
        }
    }

    async fn write(&self, mut socket: tcp::WriteHalf<'_>) -> Result<Infallible> {
        loop {
            let bytes = std::mem::take(&mut self.session.borrow_mut().outbox);
            socket.write_all(&bytes).await?;
            self.has_output.notified().await;
        }
    }
}

impl Response {
    /// Feeds `reader` until it stops, or the response ends.
    pub async fn feed(&self, reader: &Rc<RefCell<Reader>>) -> Result<Option<Stop>> {
        self.connection.with(|session| session.lend(self.id, reader.clone(), Instant::now()));
        let outcome = self.until(|stream| match stream.stop.take() {
            Some(stop) => Some(Ok(Some(stop))),
            None => Some(stream.end.clone()?.map(|()| None)),
        });
        outcome.await.map_err(anyhow::Error::msg)
    }

    /// A body that fits in the stream's window.
    pub async fn whole(&self) -> Bytes {
        self.until(|stream| stream.end.is_some().then(|| std::mem::take(&mut stream.unread).into()))
            .await
    }

    async fn until<T>(&self, mut outcome: impl FnMut(&mut Stream) -> Option<T>) -> T {
        poll_fn(|context| {
            let mut session = self.connection.session.borrow_mut();
            let stream = session.streams.get_mut(&self.id).expect("only `drop` forgets it");
            stream.waker = Some(context.waker().clone());
            outcome(stream).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

impl Drop for Response {
    fn drop(&mut self) {
        self.connection.with(|session| {
            session.has_new_room |= session.streams.len() >= session.streams_max;
            session.close(self.id);
        });
    }
}

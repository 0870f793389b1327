//! Keeps a connection's end from h2 until every request that came before it has been accepted.
//!
//! h2 hands over no request once its connection has ended, and one of them may be a cancel.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use baton_runtime::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::http::Io;

#[derive(Clone, Default)]
pub(super) struct HeldEnd(Arc<Mutex<State>>);

#[derive(Default, PartialEq)]
enum State {
    #[default]
    Open,
    Held,
    Released,
}

pub(super) struct Holding<T> {
    io: T,
    end: HeldEnd,
    /// A connection that was reset ends like any other.
    has_read_all: bool,
}

impl HeldEnd {
    pub(super) fn wrap<T>(&self, io: T) -> Holding<T> {
        Holding { io, end: self.clone(), has_read_all: false }
    }

    /// To be called whenever h2 has no more requests to accept.
    pub(super) fn release(&self, context: &Context<'_>) {
        let mut state = self.0.lock();
        if *state == State::Held {
            *state = State::Released;
            context.waker().wake_by_ref();
        }
    }

    fn poll_released(&self) -> Poll<()> {
        let mut state = self.0.lock();
        if *state == State::Released {
            return Poll::Ready(());
        }
        *state = State::Held;
        Poll::Pending
    }
}

impl<T: Io> AsyncRead for Holding<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.has_read_all {
            let room = buffer.remaining();
            let read = ready!(Pin::new(&mut self.io).poll_read(context, buffer));
            if read.is_ok() && (room == 0 || buffer.remaining() < room) {
                return Poll::Ready(read);
            }
            self.has_read_all = true;
        }
        self.end.poll_released().map(Ok)
    }
}

impl<T: Io> AsyncWrite for Holding<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(context)
    }

    /// After a client's GOAWAY, h2 may shut down before it has read to the end.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.end.poll_released());
        Pin::new(&mut self.io).poll_shutdown(context)
    }
}

//! Has hyper read a body only in its connection's turns.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::http::{Io, Reader};

pub(super) struct InTurns<T> {
    io: T,
    reader: Reader,
    /// The last read gave bytes. Otherwise the next needs no turn, so an idle connection waits for none,
    /// and a request's head says whose turn it is to wait for.
    needs_turn: bool,
}

impl<T> InTurns<T> {
    pub(super) fn new(io: T, reader: Reader) -> Self {
        Self { io, reader, needs_turn: false }
    }
}

impl<T: Io> AsyncRead for InTurns<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.needs_turn {
            ready!(self.reader.poll_turn(context));
        }
        let read = Pin::new(&mut self.io).poll_read(context, buffer);
        self.needs_turn = read.is_ready();
        read
    }
}

impl<T: Io> AsyncWrite for InTurns<T> {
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

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(context)
    }
}

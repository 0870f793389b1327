//! What h2 reads and writes through.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, BufReader, ReadBuf};

use crate::http::Io;
use crate::http::socket::poll_turn;

const BUFFER_BYTES: usize = 8 << 10;

/// h2 handles every frame that it has been given, and 15 bytes of SETTINGS make it visit every stream.
const READ_BYTES_MAX: usize = 512;

/// Feeds h2 a little at a time, so that its turn can end.
pub(super) struct Metered<T> {
    io: BufReader<T>,
}

impl<T: Io> Metered<T> {
    pub(super) fn new(io: T) -> Self {
        Self { io: BufReader::with_capacity(BUFFER_BYTES, io) }
    }
}

impl<T: Io> AsyncRead for Metered<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.io.buffer().is_empty() {
            ready!(poll_turn(context));
        }
        let bytes = ready!(Pin::new(&mut self.io).poll_fill_buf(context))?;
        let length = bytes.len().min(buffer.remaining()).min(READ_BYTES_MAX);
        buffer.put_slice(&bytes[..length]);
        Pin::new(&mut self.io).consume(length);
        Poll::Ready(Ok(()))
    }
}

impl<T: Io> AsyncWrite for Metered<T> {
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

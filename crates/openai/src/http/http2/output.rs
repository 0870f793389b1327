//! Counts what h2 writes, and can put padding before its next frame.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::AsyncWrite;

use super::sweeps::HEAD_BYTES;

/// A frame of 16 KiB, of a kind that no client knows, and every client must skip.
static PADDING: [u8; HEAD_BYTES + (16 << 10)] = {
    let mut frame = [0; _];
    (frame[1], frame[3]) = (0x40, 0xff);
    frame
};

/// httpx reads 64 KiB at a time.
const PADDING_FRAMES: usize = 4;

#[derive(Clone, Default)]
pub(super) struct Output(Arc<Shared>);

#[derive(Default)]
struct Shared {
    bytes: AtomicUsize,
    wants_padding: AtomicBool,
    is_flushed: AtomicBool,
    client_closes_first: AtomicBool,
}

pub(super) struct Padded<W> {
    writer: W,
    output: Output,
    padding_bytes_left: usize,
}

impl Output {
    pub(super) fn wrap<W>(&self, writer: W) -> Padded<W> {
        let padding_bytes_left = PADDING_FRAMES * PADDING.len();
        Padded { writer, output: self.clone(), padding_bytes_left }
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.bytes.load(Relaxed)
    }

    /// Whether h2 has written all of its frames. Only then can padding go in.
    pub(super) fn is_flushed(&self) -> bool {
        self.0.is_flushed.load(Relaxed)
    }

    pub(super) fn restart_count(&self) {
        self.0.bytes.store(0, Relaxed);
    }

    /// While this is set, h2's shutdown only flushes.
    pub(super) fn let_client_close_first(&self, closes_first: bool) {
        self.0.client_closes_first.store(closes_first, Relaxed);
    }

    /// Keeps httpx from getting the next frame in one read with the earlier ones, however late it reads.
    pub(super) fn pad(&self) {
        self.0.wants_padding.store(true, Relaxed);
    }
}

impl<W: AsyncWrite + Unpin> AsyncWrite for Padded<W> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let pads = self.output.is_flushed() && self.output.0.wants_padding.load(Relaxed);
        while pads && self.padding_bytes_left > 0 {
            let start =
                self.padding_bytes_left.next_multiple_of(PADDING.len()) - self.padding_bytes_left;
            match ready!(Pin::new(&mut self.writer).poll_write(context, &PADDING[start..]))? {
                0 => return Poll::Ready(Ok(0)),
                written => self.padding_bytes_left -= written,
            }
        }
        self.output.0.is_flushed.store(false, Relaxed);
        let written = ready!(Pin::new(&mut self.writer).poll_write(context, bytes))?;
        self.output.0.bytes.fetch_add(written, Relaxed);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.output.0.is_flushed.store(true, Relaxed);
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.output.0.client_closes_first.load(Relaxed) {
            return self.poll_flush(context);
        }
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}

//! What h2 reads and writes through.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, BufReader, BufWriter, ReadBuf};

use crate::http::Io;
use crate::scheduler::poll_turn;

const READ_BUFFER_BYTES: usize = 8 << 10;
const WRITE_BUFFER_BYTES: usize = 32 << 10;

/// h2 handles every frame that it has been given, and 15 bytes of SETTINGS make it visit every stream.
const READ_BYTES_MAX: usize = 512;

/// h2 keeps what it has read until a stream takes it, and nobody is charged for that. So after this
/// much the streams run first. Each frame counts for the table entry that it takes, too.
const BACKLOG_BYTES_MAX: usize = 32 << 10;
const FRAME_ENTRY_BYTES: usize = 256;

const PREFACE_BYTES: usize = 24;
const FRAME_HEADER_BYTES: usize = 9;
const FRAME_LENGTH_BYTES: usize = 3;

/// Feeds h2 a little at a time, so that its turn can end and its buffers stay small.
pub(super) struct Metered<T> {
    io: BufReader<BufWriter<T>>,
    frames: FrameCounter,
    backlog: Backlog,
    cork: Cork,
}

/// While it is in, h2 reads nothing, and what it writes stays in our buffer until that is full.
#[derive(Clone, Default)]
pub(super) struct Cork(Arc<AtomicBool>);

/// What h2 has been given since the streams last ran.
#[derive(Clone, Default)]
pub(super) struct Backlog(Arc<AtomicUsize>);

struct FrameCounter {
    /// Until the next frame's length.
    skipped_bytes: usize,
    length: usize,
    length_bytes: usize,
}

impl Backlog {
    pub(super) fn clear(&self) {
        self.0.store(0, Relaxed);
    }
}

impl Cork {
    pub(super) fn during(&self, poll: impl FnOnce()) {
        self.0.store(true, Relaxed);
        poll();
        self.0.store(false, Relaxed);
    }

    fn is_in(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl FrameCounter {
    /// How many frames begin in the connection's next `bytes`.
    fn count(&mut self, mut bytes: &[u8]) -> usize {
        let mut frames = 0;
        while let Some([byte, rest @ ..]) = bytes.get(self.skipped_bytes..) {
            (bytes, self.skipped_bytes) = (rest, 0);
            self.length = self.length << 8 | usize::from(*byte);
            self.length_bytes += 1;
            if self.length_bytes == FRAME_LENGTH_BYTES {
                *self = Self::after(FRAME_HEADER_BYTES - FRAME_LENGTH_BYTES + self.length);
                frames += 1;
            }
        }
        self.skipped_bytes -= bytes.len();
        frames
    }

    fn after(skipped_bytes: usize) -> Self {
        Self { skipped_bytes, length: 0, length_bytes: 0 }
    }
}

impl<T: Io> Metered<T> {
    pub(super) fn new(io: T, backlog: Backlog, cork: Cork) -> Self {
        let io = BufWriter::with_capacity(WRITE_BUFFER_BYTES, io);
        let io = BufReader::with_capacity(READ_BUFFER_BYTES, io);
        Self { io, frames: FrameCounter::after(PREFACE_BYTES), backlog, cork }
    }
}

impl<T: Io> AsyncRead for Metered<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { io, frames, backlog, cork } = self.get_mut();
        if cork.is_in() {
            return Poll::Pending;
        }
        if !io.buffer().is_empty() {
            ready!(poll_turn(context));
        }
        let bytes = ready!(Pin::new(&mut *io).poll_fill_buf(context))?;
        if backlog.0.load(Relaxed) >= BACKLOG_BYTES_MAX {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let length = bytes.len().min(buffer.remaining()).min(READ_BYTES_MAX);
        buffer.put_slice(&bytes[..length]);
        backlog.0.fetch_add(length + FRAME_ENTRY_BYTES * frames.count(&bytes[..length]), Relaxed);
        Pin::new(io).consume(length);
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
        if self.cork.is_in() {
            return Poll::Ready(Ok(()));
        }
        Pin::new(&mut self.io).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;
    use std::task::Waker;

    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn what_is_written_behind_the_cork_leaves_with_the_next_flush() {
        let cork = Cork::default();
        let mut metered = Metered::new(Cursor::new(Vec::new()), Backlog::default(), cork.clone());
        let written = |metered: &Metered<Cursor<_>>| metered.io.get_ref().get_ref().position();
        metered.write_all(b"frame").await.unwrap();
        let mut context = Context::from_waker(Waker::noop());
        cork.during(|| assert!(Pin::new(&mut metered).poll_flush(&mut context).is_ready()));
        assert_eq!(written(&metered), 0);
        metered.flush().await.unwrap();
        assert_eq!(written(&metered), 5);
    }

    #[test]
    fn h2_gets_few_bytes_and_few_frames_before_the_streams_run() {
        for (payload_bytes, frames_max) in [(1, 180), (300, 60), (16_000, 2)] {
            let mut frame = vec![0; FRAME_HEADER_BYTES + payload_bytes];
            frame[1..3].copy_from_slice(&(payload_bytes as u16).to_be_bytes());
            let sent = [vec![0xff; PREFACE_BYTES], frame.repeat(10 * frames_max)].concat();
            let backlog = Backlog::default();
            let mut metered = Metered::new(Cursor::new(sent), backlog.clone(), Cork::default());
            let (mut bytes, mut context) = (vec![0; 1 << 20], Context::from_waker(Waker::noop()));
            for _ in 0..3 {
                let mut given = ReadBuf::new(&mut bytes);
                let mut read = || Pin::new(&mut metered).poll_read(&mut context, &mut given);
                assert!((0..100).any(|_| read().is_pending()));
                let frames = given.filled().len() / frame.len();
                assert!((frames_max / 2..=frames_max).contains(&frames), "{frames}");
                backlog.clear();
            }
        }
    }
}

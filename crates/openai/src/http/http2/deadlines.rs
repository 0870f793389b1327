//! Finds the write that holds a response's head, for a response that has a deadline.
//!
//! h2 does not say when it sends one, so this follows the heads of the frames on their way out.

use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use baton_runtime::Mutex;
use tokio::io::AsyncWrite;

use super::sweeps::{HEAD_BYTES, stream_of};
use crate::socket::{Deadline, Socket};

const HEADERS: u8 = 1;

/// Those of the responses that h2 has queued, by stream.
#[derive(Clone, Default)]
pub(super) struct Deadlines(Arc<Mutex<HashMap<u32, Deadline>>>);

/// Its stream's task holds it, so a stream that is reset leaves nothing behind.
pub(super) struct Queued(Deadlines, u32);

pub(super) struct Watched<W> {
    writer: W,
    socket: Socket,
    queued: Deadlines,
    /// For the heads in h2's buffer, until that is flushed: TLS too may hold them back.
    leaving: Vec<Deadline>,
    /// Those that were followed but not taken. h2 offers them again.
    followed_bytes: usize,
    /// What comes before the next head, or before the rest of it.
    skipped_bytes: usize,
    head: Vec<u8>,
}

impl Deadlines {
    pub(super) fn queue(&self, stream: u32, deadline: Deadline) -> Queued {
        self.0.lock().insert(stream, deadline);
        Queued(self.clone(), stream)
    }

    pub(super) fn watch<W>(&self, writer: W, socket: Socket) -> Watched<W> {
        let (queued, head) = (self.clone(), Vec::with_capacity(HEAD_BYTES));
        Watched {
            writer,
            socket,
            queued,
            leaving: Vec::new(),
            followed_bytes: 0,
            skipped_bytes: 0,
            head,
        }
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl<W> Watched<W> {
    fn follow(&mut self, mut bytes: &[u8]) {
        while let Some(rest @ [_, ..]) = bytes.get(self.skipped_bytes..) {
            let (part, rest) = rest.split_at(rest.len().min(HEAD_BYTES - self.head.len()));
            (bytes, self.skipped_bytes) = (rest, 0);
            self.head.extend_from_slice(part);
            if let Some(&head @ [high, middle, low, kind, ..]) =
                self.head.first_chunk::<HEAD_BYTES>()
            {
                self.skipped_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
                self.head.clear();
                if kind == HEADERS {
                    self.leaving.extend(self.queued.0.lock().remove(&stream_of(head)));
                }
            }
        }
        self.skipped_bytes -= bytes.len();
    }
}

impl<W: AsyncWrite + Unpin> AsyncWrite for Watched<W> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let new = bytes.get(this.followed_bytes..).unwrap_or_default();
        this.follow(new);
        this.followed_bytes += new.len();
        let written = ready!(Pin::new(&mut this.writer).poll_write(context, bytes))?;
        this.followed_bytes -= written;
        this.socket.act_on_missed(&mut this.leaving);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { writer, socket, leaving, .. } = self.get_mut();
        ready!(Pin::new(writer).poll_flush(context))?;
        socket.act_on_missed(&mut std::mem::take(leaving));
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::{Duration, Instant};

    use tokio::io::{AsyncWriteExt, duplex, sink};

    use super::*;
    use crate::testing::connect;

    #[tokio::test]
    async fn only_a_streams_own_head_meets_its_deadline_however_the_writes_are_cut() {
        let (_client, socket, _) = connect().await;
        let frame = |kind, id| [0, 0, 9, kind, 4, 0, 0, 0, id, 0, 0, 0, HEADERS, 4, 0, 0, 0, 5];
        let frames = [frame(HEADERS, 1), frame(0, 5), frame(HEADERS, 3), frame(3, 5)].concat();
        for room in 1..=frames.len() {
            let (deadlines, (missed, streams)) = (Deadlines::default(), mpsc::sync_channel(2));
            let queued = [3, 5].map(|stream| {
                let (missed, past) = (missed.clone(), Instant::now() - Duration::from_secs(30));
                socket.if_written_after(past, move || missed.send(stream).unwrap());
                deadlines.queue(stream, socket.take_deadline().unwrap())
            });
            let (near, mut far) = duplex(room);
            tokio::spawn(async move { tokio::io::copy(&mut far, &mut sink()).await });
            let (first, rest) = frames.split_at(22);
            let mut writer = deadlines.watch(near, socket.clone());
            writer.write_all_buf(&mut bytes::Buf::chain(first, rest)).await.unwrap();
            drop(queued);
            assert_eq!(Vec::from_iter(streams.try_iter()), [3]);
            assert!(deadlines.0.lock().is_empty());
        }
    }
}

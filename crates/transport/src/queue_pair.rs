//! The queues between a pool's owner and its NIC, as RDMA has them: a ring in shared memory each
//! way, and a doorbell. Posting wakes nobody, and a wake-up is most of what a small transfer costs.
//!
//! Each ring is Lamport's single-producer, single-consumer queue of bytes, which carry the same
//! frames as a link.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicUsize};

use baton_runtime::{Frame, decode_frames, encode_frame};
use memmap2::MmapRaw;
use rustix::event::{EventfdFlags, eventfd};
use tokio::net::unix::pipe;

use crate::memory::sealed_file;

const RING_BYTES: usize = 16 << 10;

#[repr(C, align(64))]
struct Ring {
    /// How many bytes have ever been written, and read.
    head: AtomicUsize,
    tail: AtomicUsize,
    /// Not zero while the reader promises to look again without a doorbell.
    reader_is_polling: AtomicU8,
    /// Not zero while the writer has more than fits, and waits for its doorbell.
    writer_is_waiting: AtomicU8,
    bytes: [AtomicU8; RING_BYTES],
}

#[derive(Clone, Copy)]
pub(crate) enum Side {
    Owner,
    Nic,
}

/// The rings' memory, the owner's doorbell and the NIC's.
pub(crate) type Files = [OwnedFd; 3];

/// One side's end of both rings.
pub(crate) struct QueuePair {
    map: MmapRaw,
    side: Side,
    peers_doorbell: OwnedFd,
    /// What did not fit yet. It is bounded by the tickets that are open.
    unsent: Vec<u8>,
    /// The start of a frame whose rest did not fit yet.
    unread: Vec<u8>,
}

/// An eventfd, which becomes readable just as a pipe does.
pub(crate) struct Doorbell(pipe::Receiver);

pub(crate) fn create() -> io::Result<Files> {
    let doorbell = || eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK);
    Ok([sealed_file("baton-verbs", size_of::<[Ring; 2]>() as u64)?, doorbell()?, doorbell()?])
}

impl QueuePair {
    pub(crate) fn open([memory, owners, nics]: Files, side: Side) -> io::Result<(Self, Doorbell)> {
        let map = MmapRaw::map_raw(&memory)?;
        assert_eq!(map.len(), size_of::<[Ring; 2]>());
        let (ours, peers_doorbell) = match side {
            Side::Owner => (owners, nics),
            Side::Nic => (nics, owners),
        };
        let queues = Self { map, side, peers_doorbell, unsent: Vec::new(), unread: Vec::new() };
        Ok((queues, Doorbell(pipe::Receiver::from_owned_fd_unchecked(ours)?)))
    }

    /// The peer finds the message when it next looks, if [`QueuePair::is_flushed`].
    pub(crate) fn post(&mut self, message: &impl Frame) {
        encode_frame(message, &mut self.unsent).expect("a ticket fits in a frame");
        self.flush();
    }

    /// Posts it, and makes sure that the peer will look.
    pub(crate) fn tell(&mut self, message: &impl Frame) {
        self.post(message);
        self.notify();
    }

    pub(crate) fn is_flushed(&self) -> bool {
        self.unsent.is_empty()
    }

    /// Makes sure that the peer will look. It sets its flag and then reads `head`, and we have
    /// written `head` and now read its flag, so one of us sees the other (Dekker).
    pub(crate) fn notify(&self) {
        if self.outgoing().reader_is_polling.load(SeqCst) == 0 {
            ring(self.peers_doorbell.as_fd());
        }
    }

    /// Takes what the peer has posted. `will_poll_again` spares us the doorbell until the next call.
    pub(crate) fn poll<M: Frame>(&mut self, will_poll_again: bool) -> Vec<M> {
        if !self.is_flushed() && self.outgoing().writer_is_waiting.load(SeqCst) == 0 {
            self.flush();
            self.notify();
        }
        let incoming = &rings(&self.map)[1 - self.side as usize];
        if incoming.reader_is_polling.load(Relaxed) != u8::from(will_poll_again) {
            incoming.reader_is_polling.store(will_poll_again.into(), SeqCst);
        }
        // Read before `head`: a writer that is waiting has already published all that fitted.
        let writer_is_waiting = incoming.writer_is_waiting.load(SeqCst) != 0;
        let (tail, head) = (incoming.tail.load(Relaxed), incoming.head.load(SeqCst));
        if tail == head && !writer_is_waiting {
            return Vec::new();
        }
        self.unread.extend((tail..head).map(|at| incoming.bytes[at % RING_BYTES].load(Relaxed)));
        incoming.tail.store(head, SeqCst);
        if writer_is_waiting {
            incoming.writer_is_waiting.store(0, SeqCst);
            ring(self.peers_doorbell.as_fd());
        }
        let (messages, used) = decode_frames(&self.unread).expect("the peer is this same program");
        self.unread.drain(..used);
        messages
    }

    fn flush(&mut self) {
        let outgoing = &rings(&self.map)[self.side as usize];
        if outgoing.writer_is_waiting.load(SeqCst) != 0 {
            return;
        }
        let (head, tail) = (outgoing.head.load(Relaxed), outgoing.tail.load(SeqCst));
        let count = self.unsent.len().min(RING_BYTES - (head - tail));
        for (byte, at) in self.unsent.drain(..count).zip(head..) {
            outgoing.bytes[at % RING_BYTES].store(byte, Relaxed);
        }
        outgoing.head.store(head + count, SeqCst);
        if !self.is_flushed() {
            outgoing.writer_is_waiting.store(1, SeqCst);
            ring(self.peers_doorbell.as_fd());
        }
    }

    fn outgoing(&self) -> &Ring {
        &rings(&self.map)[self.side as usize]
    }
}

fn rings(map: &MmapRaw) -> &[Ring; 2] {
    // SAFETY: the mapping is page-aligned, has exactly this size and cannot shrink. Every field is
    // an atomic integer, so any bytes are valid, and the other process may change them at any time.
    unsafe { &*map.as_ptr().cast() }
}

fn ring(doorbell: BorrowedFd<'_>) {
    rustix::io::write(doorbell, &1_u64.to_ne_bytes()).expect("the count cannot reach 2^64");
}

impl Doorbell {
    pub(crate) async fn rung(&self) -> io::Result<()> {
        self.0.readable().await?;
        // Every ring is a new edge, so the count never needs to be read.
        _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    fn pair() -> [(QueuePair, Doorbell); 2] {
        let files = create().unwrap();
        let copy = files.each_ref().map(|file| file.try_clone().unwrap());
        [QueuePair::open(files, Side::Owner).unwrap(), QueuePair::open(copy, Side::Nic).unwrap()]
    }

    #[tokio::test]
    async fn a_reader_is_woken_only_when_it_has_stopped_polling() {
        let [(mut owner, doorbell), (mut nic, _)] = pair();
        for is_polling in [true, false] {
            assert!(owner.poll::<u8>(is_polling).is_empty());
            nic.post(&7_u8);
            nic.notify();
            let rung = timeout(Duration::from_millis(20), doorbell.rung()).await;
            assert_eq!((rung.is_ok(), owner.poll::<u8>(true)), (!is_polling, vec![7]));
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn messages_larger_than_the_ring_cross_both_ways_in_order_on_doorbells_alone() {
        let messages = || (0..300).map(|index| vec![index as u8; index * index]);
        let ends = pair().map(|(mut queues, doorbell)| {
            tokio::spawn(async move {
                let mut heard: Vec<Vec<u8>> = Vec::new();
                for message in messages() {
                    queues.post(&message);
                    queues.notify();
                    heard.extend(queues.poll(false));
                }
                while heard.len() < 300 || !queues.is_flushed() {
                    doorbell.rung().await.unwrap();
                    heard.extend(queues.poll(false));
                }
                heard
            })
        });
        for end in ends {
            assert!(end.await.unwrap().into_iter().eq(messages()));
        }
    }
}

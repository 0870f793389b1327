//! Some bytes of a response, in a buffer that is used again.
//!
//! Events are made and freed in batches, which are too long for the allocator's own small cache.

use std::cell::RefCell;

use bytes::Buf;

/// Room for an event with one ordinary token. Only buffers of this size are kept.
const BUFFER_BYTES: usize = 320;
const BUFFERS_KEPT_MAX: usize = 512;

thread_local! {
    static BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

#[derive(Default)]
pub(crate) struct Piece {
    bytes: Vec<u8>,
    sent: usize,
}

impl Piece {
    pub(crate) fn write(write: impl FnOnce(&mut Vec<u8>)) -> Self {
        let kept = BUFFERS.with_borrow_mut(Vec::pop);
        let mut bytes = kept.unwrap_or_else(|| Vec::with_capacity(BUFFER_BYTES));
        write(&mut bytes);
        bytes.into()
    }

    /// Takes up to `bytes_max` from the front.
    pub(crate) fn split_to(&mut self, bytes_max: usize) -> Self {
        if self.remaining() <= bytes_max {
            return std::mem::take(self);
        }
        let front = Self::write(|bytes| bytes.extend_from_slice(&self.chunk()[..bytes_max]));
        self.advance(bytes_max);
        front
    }
}

impl From<Vec<u8>> for Piece {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes, sent: 0 }
    }
}

impl Buf for Piece {
    fn remaining(&self) -> usize {
        self.bytes.len() - self.sent
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes[self.sent..]
    }

    fn advance(&mut self, count: usize) {
        self.sent += count;
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        if self.bytes.capacity() == BUFFER_BYTES {
            self.bytes.clear();
            BUFFERS.with_borrow_mut(|kept| {
                kept.extend(
                    (kept.len() < BUFFERS_KEPT_MAX).then(|| std::mem::take(&mut self.bytes)),
                );
            });
        }
    }
}

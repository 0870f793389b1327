//! The buffer for one piece of a response.
//!
//! A thread's streams share a few of them, which therefore stay in the processor's cache.

use std::cell::RefCell;
use std::mem;

use bytes::Buf;

use crate::socket::UnsentReceipt;

/// Enough for a batch of permits.
const SPARES_MAX: usize = 256;

/// Most events fit. A buffer that has grown is not kept.
const SPARE_BYTES: usize = 384;

thread_local! {
    static SPARES: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

pub(super) struct Piece {
    pub(super) bytes: Vec<u8>,
    taken: usize,
    pub(super) receipt: Option<Box<UnsentReceipt>>,
}

impl Piece {
    pub(super) fn new() -> Self {
        let spare = SPARES.with_borrow_mut(Vec::pop);
        let bytes = spare.unwrap_or_else(|| Vec::with_capacity(SPARE_BYTES));
        Self { bytes, taken: 0, receipt: None }
    }

    fn hand_over_if_taken(&mut self) {
        if let Some(receipt) = self.receipt.take_if(|_| self.taken == self.bytes.len()) {
            receipt.hand_over();
        }
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        // An empty one is never advanced.
        self.hand_over_if_taken();
        self.receipt.iter().for_each(|it| it.cut_short(self.taken, self.bytes.len()));
        // It fails if the thread is ending.
        _ = SPARES.try_with(|spares| {
            let mut spares = spares.borrow_mut();
            if self.bytes.capacity() == SPARE_BYTES && spares.len() < SPARES_MAX {
                self.bytes.clear();
                spares.push(mem::take(&mut self.bytes));
            }
        });
    }
}

impl Buf for Piece {
    fn remaining(&self) -> usize {
        self.bytes.len() - self.taken
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes[self.taken..]
    }

    fn advance(&mut self, count: usize) {
        self.taken += count;
        self.hand_over_if_taken();
    }
}

//! Prefill's own pool.
//!
//! A page stays pinned until its bytes have been copied out. Were it reused sooner, a valid ticket
//! would carry a stranger's data, and no fence at the receiver could tell.

use baton_model::{INITIAL_STATE, PAGE_TOKENS, PageLayout, TokenId, next_state};
use baton_protocol::seal::{self, Origin};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counts {
    pub free: usize,
    pub pinned: usize,
    pub cached: usize,
}

/// A pin on one page. It is not `Clone`: giving it back ends the right to read.
#[derive(Debug)]
pub(crate) struct Pin(u32);

pub(crate) struct Store {
    layout: PageLayout,
    bytes: Vec<u8>,
    free: Vec<u32>,
}

impl Store {
    pub(crate) fn new(layout: PageLayout, pages: u32) -> Self {
        let bytes = vec![0; pages as usize * seal::sealed_bytes(layout)];
        Self { layout, bytes, free: (0..pages).rev().collect() }
    }

    pub(crate) fn size(&self) -> usize {
        self.bytes.len() / seal::sealed_bytes(self.layout)
    }

    pub(crate) fn counts(&self) -> Counts {
        Counts { free: self.free.len(), pinned: self.size() - self.free.len(), cached: 0 }
    }

    pub(crate) fn pin(&mut self, pages: usize) -> Option<Vec<Pin>> {
        let first = self.free.len().checked_sub(pages)?;
        Some(self.free.drain(first..).rev().map(Pin).collect())
    }

    pub(crate) fn unpin(&mut self, pins: Vec<Pin>) {
        self.free.extend(pins.into_iter().rev().map(|Pin(page)| page));
    }

    /// Computes and seals the page at `position`, from `tokens` and the page before it.
    pub(crate) fn compute(
        &mut self,
        pins: &[Pin],
        position: usize,
        tokens: &[TokenId],
        origin: Origin,
    ) {
        let layout = self.layout;
        let mut state = match position.checked_sub(1) {
            Some(previous) => layout.state(self.sealed(&pins[previous]), PAGE_TOKENS - 1),
            None => INITIAL_STATE,
        };
        let length = seal::sealed_bytes(layout);
        let page = &mut self.bytes[pins[position].0 as usize * length..][..length];
        if tokens.len() < PAGE_TOKENS {
            page.fill(0);
        }
        for (slot, &token) in tokens.iter().enumerate() {
            state = next_state(state, token);
            layout.write_state(page, slot, state);
        }
        seal::seal(page, position, origin);
    }

    pub(crate) fn sealed(&self, Pin(page): &Pin) -> &[u8] {
        let length = seal::sealed_bytes(self.layout);
        &self.bytes[*page as usize * length..][..length]
    }
}

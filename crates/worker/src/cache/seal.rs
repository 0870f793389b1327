//! A page's bytes, and the checksums that vouch for them: the second line, behind the fence.
//!
//! In the pool and on the wire, a page is followed by its seal:
//!
//! ```text
//! | 16 slots of the model's | how many are filled | their checksum, bound to the block's hash |
//! ```
//!
//! The checksum catches a torn or altered page. A stranger's page is intact, but is bound to another
//! hash than the one that the gateway gave. A seal is read once, when its page arrives. From then on
//! the page is held against [`Checksums`], which are outside the pool, where no write can reach.
//!
//! Every read copies, checks the copy and uses the copy, so nothing can change in between.

use std::ops::Range;

use baton_model::{PAGE_TOKENS, PageLayout, mix};
use baton_pool::Page;
use baton_protocol::BlockHash;
use baton_transport::Memory;
use twox_hash::XxHash3_64;

const SEAL_BYTES: usize = 16;

/// Slots are copied together up to this size, which stays in the processor's cache.
const COPY_BYTES_MAX: usize = 32 << 10;

/// Up to this size, one copy of a whole page is cheaper than picking out its states.
const SMALL_PAGE_BYTES: usize = 1024;

/// The size of a page together with its seal.
pub const fn sealed_bytes(layout: PageLayout) -> usize {
    layout.page_bytes() + SEAL_BYTES
}

/// Sums over a page's filled slots, so that a step can add a slot without reading the others.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Checksums {
    pub(super) slots: u8,
    /// It has failed a check, and has been counted.
    pub(super) is_broken: bool,
    /// Of the states alone, which are all that the model reads.
    states: u64,
    bytes: u64,
}

impl Checksums {
    fn add(&mut self, state: u64, slot_bytes: &[u8]) {
        self.states = add_term(self.states, self.slots, state);
        self.bytes = add_term(self.bytes, self.slots, XxHash3_64::oneshot(slot_bytes));
        self.slots += 1;
    }

    pub(super) fn vouch_for(&self, states: &[u64]) -> bool {
        let sum = states.iter().zip(0..).fold(0, |sum, (&state, slot)| add_term(sum, slot, state));
        sum == self.states
    }

    fn seal(&self, block: BlockHash) -> [u8; SEAL_BYTES] {
        (u128::from(mix(self.bytes ^ block.short())) << 64 | u128::from(self.slots)).to_le_bytes()
    }
}

fn add_term(sum: u64, slot: u8, value: u64) -> u64 {
    sum.wrapping_add(mix(value ^ u64::from(slot) << 56))
}

/// Reads and writes pages, through a buffer of its own.
pub(super) struct Copier {
    layout: PageLayout,
    buffer: Vec<u8>,
}

impl Copier {
    pub(super) fn new(layout: PageLayout) -> Self {
        let slots = (COPY_BYTES_MAX / layout.slot_bytes()).clamp(1, PAGE_TOKENS);
        Self { layout, buffer: vec![0; slots * layout.slot_bytes()] }
    }

    /// Fills the page's next slots.
    pub(super) fn append(
        &mut self,
        memory: &mut impl Memory,
        page: Page,
        checksums: &mut Checksums,
        mut states: &[u64],
    ) {
        let slot_bytes = self.layout.slot_bytes();
        while !states.is_empty() {
            let (offset, mut filled) = (usize::from(checksums.slots) * slot_bytes, 0);
            while filled < self.buffer.len()
                && let Some(&state) = states.split_off_first()
            {
                let slot = &mut self.buffer[filled..][..slot_bytes];
                self.layout.write_state(slot, 0, state);
                checksums.add(state, slot);
                filled += slot_bytes;
            }
            memory.write(page, offset, &self.buffer[..filled]);
        }
    }

    /// Readies the page to be sent. Its empty slots are cleared of what an earlier owner left.
    ///
    /// The seal comes from the checksums and not from the bytes, or it would bless whatever the
    /// memory holds by now.
    pub(super) fn seal(
        &mut self,
        memory: &mut impl Memory,
        page: Page,
        checksums: &Checksums,
        block: BlockHash,
    ) {
        for bytes in self.copies(checksums.slots.into()..PAGE_TOKENS) {
            self.buffer.fill(0);
            memory.write(page, bytes.start, &self.buffer[..bytes.len()]);
        }
        memory.write(page, self.layout.page_bytes(), &checksums.seal(block));
    }

    /// Reads a page that has arrived. Returns the checksums of its first `tokens` slots, and whether
    /// its seal holds. A stream that was moved in mid-step may have filled more than those.
    pub(super) fn check(
        &mut self,
        memory: &impl Memory,
        page: Page,
        block: BlockHash,
        tokens: usize,
    ) -> (Checksums, bool) {
        let mut seal = [0; SEAL_BYTES];
        memory.read(page, self.layout.page_bytes(), &mut seal);
        let (mut all, mut wanted) = (Checksums::default(), Checksums::default());
        for bytes in self.copies(0..usize::from(seal[0]).clamp(tokens, PAGE_TOKENS)) {
            let copy = &mut self.buffer[..bytes.len()];
            memory.read(page, bytes.start, copy);
            for slot in copy.chunks_exact(self.layout.slot_bytes()) {
                all.add(self.layout.state(slot, 0), slot);
                if usize::from(all.slots) == tokens {
                    wanted = all;
                }
            }
        }
        (wanted, all.seal(block) == seal)
    }

    /// The states of the page's first slots.
    pub(super) fn read_states(&mut self, memory: &impl Memory, page: Page, states: &mut [u64]) {
        if self.layout.page_bytes() <= SMALL_PAGE_BYTES {
            memory.read(page, 0, &mut self.buffer);
            let copies = (0..).map(|slot| self.layout.state(&self.buffer, slot));
            states.iter_mut().zip(copies).for_each(|(state, copy)| *state = copy);
        } else {
            for (slot, state) in states.iter_mut().enumerate() {
                let mut copy = [0; 8];
                memory.read(page, slot * self.layout.slot_bytes(), &mut copy);
                *state = self.layout.state(&copy, 0);
            }
        }
    }

    /// Those slots' bytes, in pieces that fit the buffer.
    fn copies(&self, slots: Range<usize>) -> impl Iterator<Item = Range<usize>> + use<> {
        let (slot_bytes, piece) = (self.layout.slot_bytes(), self.buffer.len());
        let end = slots.end * slot_bytes;
        (slots.start * slot_bytes..end).step_by(piece).map(move |at| at..end.min(at + piece))
    }
}

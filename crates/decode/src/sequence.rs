//! Runs the model over the bytes in the pool.
//!
//! Every read copies the page, checks the copy and uses the copy, so nothing can change between
//! the check and the use.

use std::hint::black_box;

use baton_model::seal::{self, Checksum};
use baton_model::{
    INITIAL_STATE, PAGE_TOKENS, PageLayout, Sample, Word, look_position, next_state,
};
use baton_pool::Page;
use baton_protocol::BlockHash;
use baton_transport::Memory;

/// A page is not what it should be.
#[derive(Debug)]
pub(crate) struct BrokenSeal;

/// What decode knows of a stream's tokens, beside the pages that hold them.
pub(crate) struct Sequence {
    pub(crate) tokens: usize,
    total: u64,
    last_state: u64,
    /// Kept outside the pool, where no write can reach them.
    checksums: Vec<Checksum>,
}

/// The pool's memory, as the model reads and writes it.
pub(crate) struct Model<M> {
    memory: M,
    layout: PageLayout,
    copy: Vec<u8>,
    check_seals: bool,
}

impl<M: Memory> Model<M> {
    pub(crate) fn new(memory: M, layout: PageLayout, check_seals: bool) -> Self {
        Self { memory, layout, copy: vec![0; seal::sealed_bytes(layout)], check_seals }
    }

    /// Reads the pages of a closed ticket, and checks that they are the prompt that `blocks` name.
    pub(crate) fn load(
        &mut self,
        pages: &[Page],
        tokens: usize,
        blocks: &[BlockHash],
    ) -> Result<Sequence, BrokenSeal> {
        pages.iter().for_each(|&page| self.memory.prefetch(page));
        let checksums = Vec::with_capacity(pages.len());
        let mut sequence = Sequence { tokens, total: 0, last_state: INITIAL_STATE, checksums };
        for (position, &page) in pages.iter().enumerate() {
            self.memory.read(page, 0, &mut self.copy);
            let unsealed = seal::unseal(&self.copy, position);
            self.require(unsealed.is_some())?;
            // Only sabotage gets this far without a seal.
            let (checksum, origin) = unsealed.unwrap_or((Checksum::of(&[], position), 0));
            sequence.checksums.push(checksum);
            self.require(blocks.get(position).is_some_and(|block| block.short() == origin))?;
            for state in self.layout.states(&self.copy, position, tokens) {
                sequence.total = sequence.total.wrapping_add(state);
                sequence.last_state = state;
            }
        }
        Ok(sequence)
    }

    /// After a step's sleep every read is a cache miss. Asking for all of a batch's reads first
    /// lets the misses overlap.
    pub(crate) fn prefetch(&self, sequence: &Sequence, pages: &[Page]) {
        for position in [look_position(sequence.total, sequence.tokens), pages.len() - 1] {
            self.memory.prefetch(pages[position]);
            black_box(sequence.checksums[position]);
        }
    }

    pub(crate) fn sample(
        &mut self,
        sequence: &Sequence,
        pages: &[Page],
    ) -> Result<Sample, BrokenSeal> {
        let position = look_position(sequence.total, sequence.tokens);
        self.read(sequence, pages, position)?;
        let states = self.layout.states(&self.copy, position, sequence.tokens);
        Ok(Sample::new(sequence.total, states.fold(0, |look, state| look ^ state)))
    }

    /// Writes the word's state to the pool. `pages` must have room for it.
    pub(crate) fn append(
        &mut self,
        sequence: &mut Sequence,
        pages: &[Page],
        word: Word,
    ) -> Result<(), BrokenSeal> {
        let (position, slot) = (sequence.tokens / PAGE_TOKENS, sequence.tokens % PAGE_TOKENS);
        if slot == 0 {
            self.copy.fill(0);
        } else {
            self.read(sequence, pages, position)?;
        }
        sequence.last_state = next_state(sequence.last_state, word.id());
        sequence.total = sequence.total.wrapping_add(sequence.last_state);
        sequence.tokens += 1;

        let page = &mut self.copy[..self.layout.page_bytes()];
        self.layout.write_state(page, slot, sequence.last_state);
        self.memory.write(pages[position], 0, page);
        sequence.checksums.truncate(position);
        sequence.checksums.push(Checksum::of(page, position));
        Ok(())
    }

    /// A step reads only two pages, so all are checked before an answer counts as a success.
    pub(crate) fn check_all(
        &mut self,
        sequence: &Sequence,
        pages: &[Page],
    ) -> Result<(), BrokenSeal> {
        pages.iter().for_each(|&page| self.memory.prefetch(page));
        (0..sequence.checksums.len()).try_for_each(|position| self.read(sequence, pages, position))
    }

    /// Leaves the page in `self.copy`.
    fn read(
        &mut self,
        sequence: &Sequence,
        pages: &[Page],
        position: usize,
    ) -> Result<(), BrokenSeal> {
        let page = &mut self.copy[..self.layout.page_bytes()];
        self.memory.read(pages[position], 0, page);
        let intact = Checksum::of(page, position) == sequence.checksums[position];
        self.require(intact)
    }

    fn require(&self, intact: bool) -> Result<(), BrokenSeal> {
        if intact || !self.check_seals { Ok(()) } else { Err(BrokenSeal) }
    }
}

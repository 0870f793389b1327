//! A request's tokens as pages, and the model run over their bytes.

use baton_model::{PAGE_TOKENS, Sample, look_position, next_state, pages_for, write_slot};
use baton_pool::{Live, Page};
use baton_protocol::{BlockHash, TokenId};
use baton_runtime::prefetch_line;
use baton_transfer::{BrokenSeal, Cache};
use baton_transport::Memory;

/// Pinned pages, in order. All but the last are full.
#[derive(Default)]
pub(crate) struct Sequence {
    pins: Live,
    summary: Summary,
}

/// A sequence that has let go of its pages. They are cached, and may be evicted at any time.
pub(crate) struct Suspended {
    pages: Vec<Page>,
    summary: Summary,
}

/// What the model carries from one token to the next.
#[derive(Clone, Copy, Default)]
struct Summary {
    tokens: usize,
    total: u64,
    last_state: u64,
}

impl Summary {
    fn add_all(&mut self, states: &[u64]) {
        self.tokens += states.len();
        self.total = states.iter().fold(self.total, |total, &state| total.wrapping_add(state));
        self.last_state = states.last().copied().unwrap_or(self.last_state);
    }

    fn advance(&mut self, token: TokenId) -> u64 {
        self.add_all(&[next_state(self.last_state, token)]);
        self.last_state
    }
}

impl Sequence {
    pub(crate) fn tokens(&self) -> usize {
        self.summary.tokens
    }

    pub(crate) fn pages(&self) -> &[Page] {
        self.pins.pages()
    }

    /// Goes on with as many of the request's next blocks as the cache has, and stops at a bad one.
    /// The last block is never reused: as with a real model, every request has a pass over its end.
    pub(crate) fn reuse(&mut self, cache: &mut Cache<impl Memory>, blocks: &[BlockHash]) {
        let found = cache.pin_blocks(&blocks[self.pages().len()..blocks.len() - 1]);
        _ = self.load(cache, found);
    }

    /// Goes on with pages that have been computed or checked, as far as their states are right.
    pub(crate) fn load(
        &mut self,
        cache: &mut Cache<impl Memory>,
        mut pins: Live,
    ) -> Result<(), BrokenSeal> {
        let right = cache.read_run(pins.pages(), |states| self.summary.add_all(states));
        let rest = pins.split_off(right);
        let verdict = if rest.pages().is_empty() { Ok(()) } else { Err(BrokenSeal) };
        cache.pool.release(rest);
        self.pins.append(pins);
        verdict
    }

    /// Goes on with blank pages, and returns the states that a pass must fill them with.
    pub(crate) fn compute(&mut self, seed: u64, blank: Live, tokens: &[TokenId]) -> Vec<u64> {
        if self.tokens() == 0 {
            self.summary.last_state = seed;
        }
        self.pins.append(blank);
        tokens.iter().map(|&token| self.summary.advance(token)).collect()
    }

    /// Asks for the names of the page that its next step reads, and of the one that it writes.
    pub(crate) fn prefetch_pins(&self) {
        prefetch_line(self.look_page());
        prefetch_line(self.last_page());
    }

    /// Asks for those pages themselves.
    pub(crate) fn prefetch_pages(&self, cache: &Cache<impl Memory>) {
        cache.prefetch(*self.look_page());
        cache.prefetch_slot(*self.last_page(), self.tokens() % PAGE_TOKENS);
    }

    pub(crate) fn sample(
        &self,
        cache: &mut Cache<impl Memory>,
        draw: u8,
    ) -> Result<Sample, BrokenSeal> {
        let xor = |states: &[u64]| states.iter().fold(0, |look, state| look ^ state);
        Ok(Sample::new(self.summary.total, cache.read_heads(*self.look_page(), xor)?, draw))
    }

    /// Writes the token's slot to the pool. False if it needs a page, and the pool has none.
    #[must_use]
    pub(crate) fn append(&mut self, cache: &mut Cache<impl Memory>, token: TokenId) -> bool {
        let is_first = self.tokens().is_multiple_of(PAGE_TOKENS);
        if is_first && cache.pool.grow(&mut self.pins).is_none() {
            return false;
        }
        cache.append(*self.last_page(), is_first, self.summary.advance(token), write_slot);
        true
    }

    /// A step reads only one page, so all states are checked before an answer counts as a success.
    pub(crate) fn check_all(&self, cache: &mut Cache<impl Memory>) -> Result<(), BrokenSeal> {
        let right = cache.read_run(self.pages(), |_| ());
        if right == self.pages().len() { Ok(()) } else { Err(BrokenSeal) }
    }

    /// Makes the pages of its first `tokens` findable by those names, and pins them. Steps may write
    /// the last, so a copy of that is named. None if there is no page for the copy.
    pub(crate) fn export(
        &self,
        cache: &mut Cache<impl Memory>,
        tokens: usize,
        blocks: &[BlockHash],
    ) -> Option<Live> {
        let is_right = tokens <= self.tokens() && blocks.len() == pages_for(tokens);
        let full = &self.pages()[..is_right.then_some(tokens / PAGE_TOKENS)?];
        name(cache, full, blocks, tokens)?;
        let last = match blocks.get(full.len()) {
            Some(&block) => cache.snapshot(self.pages()[full.len()], block)?,
            None => Live::default(),
        };
        let slots = tokens % PAGE_TOKENS;
        last.pages().iter().for_each(|&copy| cache.offer(copy, blocks[full.len()], slots));
        let mut pins = cache.share(full);
        pins.append(last);
        Some(pins)
    }

    pub(crate) fn into_pins(self) -> Live {
        self.pins
    }

    /// Its pages from `first_own` on have no names, and are kept all the same.
    pub(crate) fn suspend(self, cache: &mut Cache<impl Memory>, first_own: usize) -> Suspended {
        let pages = self.pages().to_vec();
        pages[first_own..].iter().for_each(|&page| cache.pool.keep(page));
        cache.pool.release(self.pins);
        Suspended { pages, summary: self.summary }
    }

    fn look_page(&self) -> &Page {
        &self.pages()[look_position(self.summary.total, self.tokens())]
    }

    fn last_page(&self) -> &Page {
        &self.pages()[self.pages().len() - 1]
    }
}

impl Suspended {
    pub(crate) fn pages(&self) -> &[Page] {
        &self.pages
    }

    /// None if a page has been evicted, or the one that steps would write has been handed off.
    pub(crate) fn resume(&self, cache: &mut Cache<impl Memory>) -> Option<Sequence> {
        let sequence = Sequence { pins: cache.pin_all(&self.pages)?, summary: self.summary };
        let is_whole = sequence.tokens().is_multiple_of(PAGE_TOKENS);
        if is_whole || cache.is_writable(*sequence.last_page()) {
            return Some(sequence);
        }
        cache.pool.release(sequence.pins);
        None
    }

    /// As [`Sequence::export`]. None if a page has been evicted.
    pub(crate) fn export(
        &self,
        cache: &mut Cache<impl Memory>,
        tokens: usize,
        blocks: &[BlockHash],
    ) -> Option<Live> {
        let is_right = tokens <= self.summary.tokens && blocks.len() == pages_for(tokens);
        let pins = cache.pin_all(&self.pages[..is_right.then_some(blocks.len())?])?;
        if name(cache, pins.pages(), blocks, tokens).is_some() {
            return Some(pins);
        }
        cache.pool.release(pins);
        None
    }

    /// Publishes the full pages from `first` on under those names, and frees the rest.
    pub(crate) fn publish(
        &self,
        cache: &mut Cache<impl Memory>,
        first: usize,
        blocks: &[BlockHash],
    ) {
        let end = first.saturating_add(blocks.len()).min(self.summary.tokens / PAGE_TOKENS);
        if let Some(pins) = self.pages.get(first..end).and_then(|it| cache.pin_all(it)) {
            name(cache, pins.pages(), blocks, (end - first) * PAGE_TOKENS);
            cache.pool.release(pins);
            self.pages[end..].iter().for_each(|&page| cache.pool.discard(page));
        }
    }
}

/// Seals pages that steps have written, and lets each be found. The names stand for their first `tokens`.
/// None if one has another name.
fn name(
    cache: &mut Cache<impl Memory>,
    pages: &[Page],
    blocks: &[BlockHash],
    tokens: usize,
) -> Option<()> {
    for ((&page, &block), start) in pages.iter().zip(blocks).zip((0..).step_by(PAGE_TOKENS)) {
        if cache.find(block) != Some(page) {
            let slots = (tokens - start).min(PAGE_TOKENS);
            cache.seal(page, block).then(|| cache.offer(page, block, slots))?;
        }
    }
    Some(())
}

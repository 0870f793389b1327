//! A prompt's tokens, and the names of their blocks.
//!
//! The turns of a conversation share the [`Segment`]s that they have in common, so a turn neither copies
//! those tokens nor names them again.

use std::sync::Arc;

use baton_protocol::{BLOCK_TOKENS, BlockHash, LocalTime, Tenant, TokenId};

/// Naming blocks takes a while, so the connection's thread builds this.
#[derive(Clone, Debug)]
pub struct Prompt {
    tokens: Tokens,
    /// The root of the chain, and then one for each block.
    hashes: Vec<BlockHash>,
    marks: Box<[ImageMark]>,
    seen_tokens: usize,
    rendered_at: Option<LocalTime>,
}

/// Where an image begins, and a hash of it. In blocks' names, that stands for the token there, since
/// all images have the same tokens. Those names only guide a request to a cache: an engine has its own.
pub type ImageMark = (usize, TokenId);

#[derive(Clone, Debug, Default)]
pub struct Tokens {
    segments: Vec<Arc<[TokenId]>>,
    len: usize,
}

/// A run of a prompt's tokens. Its names hold only after the very tokens that it first followed.
#[derive(Clone, Debug)]
pub struct Segment {
    tokens: Arc<[TokenId]>,
    /// From the block that its first token is in. The last block may be short.
    blocks: Arc<[BlockHash]>,
}

impl Prompt {
    /// Only prompts of the same tenant and `salt` can share cached pages.
    pub fn new(tenant: Tenant, salt: &str, tokens: Vec<TokenId>) -> Self {
        Self::with_images(tenant, salt, tokens, Vec::new())
    }

    pub fn with_images(
        tenant: Tenant,
        salt: &str,
        tokens: Vec<TokenId>,
        marks: Vec<ImageMark>,
    ) -> Self {
        let (hashes, marks) = (vec![BlockHash::root(tenant, salt)], marks.into());
        let mut prompt =
            Self { tokens: Tokens::default(), hashes, marks, seen_tokens: 0, rendered_at: None };
        prompt.extend(&tokens);
        prompt
    }

    /// Adds tokens, and names their blocks.
    pub fn extend(&mut self, tokens: &[TokenId]) {
        if !tokens.is_empty() {
            self.push(tokens.into(), &self.last_blocks_with(tokens));
        }
    }

    /// As [`Prompt::extend`], and returns what a later prompt with the same start can [reuse](Prompt::reuse).
    pub fn extend_and_share(&mut self, tokens: &[TokenId]) -> Segment {
        let segment =
            Segment { tokens: tokens.into(), blocks: self.last_blocks_with(tokens).into() };
        self.push(segment.tokens.clone(), &segment.blocks);
        segment
    }

    /// Adds a segment of an earlier prompt, which had the same tenant, salt and tokens up to here.
    pub fn reuse(&mut self, Segment { tokens, blocks }: Segment) {
        self.push(tokens, &blocks);
        self.seen_tokens = self.tokens.len;
    }

    pub fn with_time(self, rendered_at: Option<LocalTime>) -> Self {
        Self { rendered_at, ..self }
    }

    /// The time that its chat template was given, if that asked for one.
    pub fn rendered_at(&self) -> Option<LocalTime> {
        self.rendered_at
    }

    pub fn tokens(&self) -> &Tokens {
        &self.tokens
    }

    /// How many of its first tokens an earlier prompt is known to have had.
    pub fn seen_tokens(&self) -> usize {
        self.seen_tokens
    }

    pub fn blocks(&self) -> &[BlockHash] {
        &self.hashes[1..]
    }

    /// The name of its last block, which stands for all of it, and for its tenant and salt.
    pub fn name(&self) -> BlockHash {
        self.hashes[self.hashes.len() - 1]
    }

    /// The names of the blocks of this prompt followed by `answer`.
    pub(crate) fn blocks_with(&self, answer: &[TokenId]) -> Vec<BlockHash> {
        [&self.blocks()[..self.full_blocks()], &self.last_blocks_with(answer)].concat()
    }

    /// The name of the last of those, which stands for the whole sequence.
    pub(crate) fn name_with(&self, answer: &[TokenId]) -> BlockHash {
        self.last_blocks_with(answer).pop().unwrap_or_else(|| self.name())
    }

    /// The names of that sequence's blocks, less the blocks that the prompt has filled.
    fn last_blocks_with(&self, more: &[TokenId]) -> Vec<BlockHash> {
        let full = self.full_blocks();
        let mut rest = self.tokens.copy_with(more, full * BLOCK_TOKENS);
        for &(place, mark) in &self.marks {
            let token = place.checked_sub(full * BLOCK_TOKENS).and_then(|it| rest.get_mut(it));
            token.into_iter().for_each(|it| *it = mark);
        }
        let mut blocks = Vec::with_capacity(rest.len().div_ceil(BLOCK_TOKENS));
        blocks.extend(self.hashes[full].chain(&rest));
        blocks
    }

    fn full_blocks(&self) -> usize {
        self.tokens.len / BLOCK_TOKENS
    }

    fn push(&mut self, tokens: Arc<[TokenId]>, blocks: &[BlockHash]) {
        self.hashes.truncate(1 + self.full_blocks());
        self.hashes.extend_from_slice(blocks);
        self.tokens.len += tokens.len();
        self.tokens.segments.push(tokens);
    }

    /// Gives up the room that it had for more, since a request is charged by its tokens.
    pub fn shrink_to_fit(&mut self) {
        self.hashes.shrink_to_fit();
    }
}

impl Tokens {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn to_vec(&self) -> Vec<TokenId> {
        self.copy_with(&[], 0)
    }

    /// These tokens followed by `more`, less the first `skipped`.
    pub(crate) fn copy_with(&self, more: &[TokenId], mut skipped: usize) -> Vec<TokenId> {
        let mut tokens = Vec::with_capacity(self.len + more.len() - skipped);
        for segment in self.segments.iter().map(|it| &**it).chain([more]) {
            tokens.extend_from_slice(segment.get(skipped..).unwrap_or_default());
            skipped = skipped.saturating_sub(segment.len());
        }
        tokens
    }
}

impl Segment {
    pub fn token_count(&self) -> usize {
        self.tokens.len()
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.tokens) + size_of_val(&*self.blocks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_image_is_in_the_names_from_the_block_where_it_begins_also_beside_an_answer() {
        let prompt = |length, image| {
            let tokens = vec![TokenId(7); length];
            Prompt::with_images(Tenant([1; 16]), "", tokens, vec![(17, TokenId(image))])
        };
        let [red, blue] = [1, 2].map(|image| prompt(50, image));
        let are_alike = red.blocks().iter().zip(blue.blocks()).map(|(a, b)| a == b);
        assert_eq!(Vec::from_iter(are_alike), [true, false, false, false]);
        assert_eq!(prompt(20, 1).blocks_with(&[TokenId(7); 30]), red.blocks());
    }

    #[test]
    fn an_answers_blocks_have_the_names_that_the_next_turns_prompt_gives_them() {
        let (tenant, tokens) = (Tenant([1; 16]), Vec::from_iter((0..70).map(TokenId)));
        let names = Vec::from_iter(BlockHash::root(tenant, "").chain(&tokens));
        assert_eq!(Prompt::new(tenant, "", tokens.clone()).blocks(), names);
        for length in 1..=tokens.len() {
            let (asked, answer) = tokens.split_at(length);
            assert_eq!(Prompt::new(tenant, "", asked.to_vec()).blocks_with(answer), names);
        }
    }
}

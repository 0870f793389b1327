//! Tokenizes only the part of a text that no earlier prompt had.
//!
//! The text is cut into segments, each at the first place after [`SEGMENT_BYTES`] where its tokenizer allows
//! that. So texts with the same start have the same first segments. A segment is found by a chain of keyed
//! hashes, which begins with the tenant, the salt and the model, and covers all the text up to its end.

use baton_gateway::{Prompt, Segment};

use super::PromptEncoder;
use crate::limits::PrefixKey;

/// BLAKE3 is at its fastest from this size on. On average a turn tokenizes half of this a second time.
pub(crate) const SEGMENT_BYTES: usize = 16 << 10;

pub(crate) struct PromptWriter<'a> {
    encoder: &'a PromptEncoder<'a>,
    prompt: Prompt,
    /// Of the last segment, if there is one.
    key: Option<PrefixKey>,
    /// The text after that segment.
    pending: String,
    /// How much of that was there when a cut was last looked for in vain.
    searched_bytes: usize,
    new_segments: Vec<(PrefixKey, Segment)>,
}

impl<'a> PromptWriter<'a> {
    /// Once the context is full it drops all further text, and remembers nothing. That prompt must be refused.
    pub(crate) fn new(encoder: &'a PromptEncoder, salt: &str) -> Self {
        Self {
            encoder,
            prompt: Prompt::new(encoder.tenant, salt, Vec::new()),
            key: None,
            pending: String::new(),
            searched_bytes: 0,
            new_segments: Vec::new(),
        }
    }

    /// Adds the next of the text. How it is divided among calls changes no token.
    pub(crate) fn write(&mut self, mut text: &str) {
        let segment_bytes = self.encoder.segment_bytes;
        while !self.is_full() {
            // A text with no cuts is searched each time that it has doubled.
            let wanted = (segment_bytes + segment_bytes / 64).max(2 * self.searched_bytes);
            let missing = wanted.saturating_sub(self.pending.len());
            if text.len() < missing {
                return self.pending.push_str(text);
            }
            let taken;
            (taken, text) = text.split_at(text.ceil_char_boundary(missing));
            self.pending.push_str(taken);
            self.cut_segments();
        }
    }

    pub(crate) fn finish(mut self) -> Prompt {
        self.cut_segments();
        if !self.is_full() {
            self.prompt.extend(&self.encoder.tokenizer.encode(&self.pending));
        }
        if !self.is_full() {
            let PromptEncoder { tenant, prefixes, .. } = *self.encoder;
            self.new_segments.into_iter().for_each(|(key, it)| prefixes.insert(tenant, key, it));
        }
        self.prompt.shrink_to_fit();
        self.prompt
    }

    fn is_full(&self) -> bool {
        self.prompt.tokens().len() >= self.encoder.context_tokens()
    }

    fn cut_segments(&mut self) {
        let PromptEncoder { tokenizer, segment_bytes, .. } = *self.encoder;
        let (mut pending, mut start) = (std::mem::take(&mut self.pending), 0);
        while !self.is_full()
            && let Some(length) = tokenizer.first_cut(&pending[start..], segment_bytes)
        {
            self.add_segment(&pending[start..][..length]);
            start += length;
        }
        pending.drain(..start);
        (self.searched_bytes, self.pending) = (pending.len(), pending);
    }

    fn add_segment(&mut self, text: &str) {
        let PromptEncoder { tenant, model, prefixes, .. } = *self.encoder;
        // With no tokens yet, the prompt's name is a secret of its tenant and salt.
        let root = || blake3::hash(&[&self.prompt.name().0, model.name.as_bytes()].concat()).into();
        let key = blake3::keyed_hash(&self.key.unwrap_or_else(root), text.as_bytes()).into();
        self.key = Some(key);
        match prefixes.find(tenant, &key) {
            Some(segment) => self.prompt.reuse(segment),
            None => {
                let segment = self.prompt.extend_and_share(&self.encoder.tokenizer.encode(text));
                self.new_segments.push((key, segment));
            }
        }
    }
}

//! A stand-in for a tokenizer, which reads no text.

use baton_protocol::{Message, TextEncoder, TokenId, Tokenizer, Vocabulary};

/// Token `n` is the `n`th of these.
pub(crate) struct Pieces(pub(crate) Vec<Vec<u8>>);

impl Tokenizer for Pieces {
    fn context_tokens_max(&self) -> usize {
        0
    }

    fn render_chat(&self, _: &mut dyn Iterator<Item = Message<'_>>, _: &mut dyn FnMut(&str)) {}

    fn has_token(&self, _: TokenId) -> bool {
        false
    }
}

impl TextEncoder for Pieces {
    fn encode(&self, _: &str) -> Vec<TokenId> {
        Vec::new()
    }
}

impl Vocabulary for Pieces {
    fn decode(&self, token: TokenId, bytes: &mut Vec<u8>) {
        bytes.extend(self.0.get(token.0 as usize).into_iter().flatten());
    }

    /// As in Llama 2's, which has tokens of their own for letters and a space.
    fn is_byte_token(&self, token: TokenId) -> bool {
        self.0.get(token.0 as usize).is_some_and(|it| matches!(it[..], [b'\n' | 0x80..]))
    }
}

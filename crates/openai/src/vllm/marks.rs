//! Tokens that are markup.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_protocol::{TokenId, Vocabulary};

/// The tokens that mean more to a parser than their text.
#[derive(Clone, Default)]
pub(crate) struct Marks {
    pub(crate) special_tokens: Arc<BTreeMap<u32, String>>,
    pub(crate) reasoning_end: Option<TokenId>,
    /// The tokens that open a call, with their names.
    pub(crate) openers: Vec<(TokenId, &'static str)>,
    /// Those of the client's `stop_token_ids` that are text or markup, and so may cut a turn short. Each has its text.
    pub(crate) cuts: Vec<(TokenId, String)>,
}

pub(crate) enum Mark<'a> {
    ReasoningEnd,
    Opener(&'a str),
    Special(&'a str),
}

impl Marks {
    pub(crate) fn of(&self, token: TokenId) -> Option<Mark<'_>> {
        if self.reasoning_end == Some(token) {
            return Some(Mark::ReasoningEnd);
        } else if let Some((_, name)) = self.openers.iter().find(|it| it.0 == token) {
            return Some(Mark::Opener(name));
        }
        self.special_tokens.get(&token.0).map(|name| Mark::Special(name))
    }
}

/// With the names of those tokens that are special.
pub(super) fn text_of(
    vocabulary: &dyn Vocabulary,
    special_tokens: &BTreeMap<u32, String>,
    tokens: &[TokenId],
) -> Vec<u8> {
    let mut text = Vec::new();
    for &token in tokens {
        vocabulary.decode(token, &mut text);
        text.extend(special_tokens.get(&token.0).into_iter().flat_map(|it| it.bytes()));
    }
    text
}

//! Sends a prefill only the tokens that it probably has no pages for, and any others when it asks.

use baton_protocol::BLOCK_TOKENS;

use crate::router::Router;
use crate::{Chat, LinkId};

/// So many tokens cost less to send than a round trip to ask for them. They also cover the last
/// answer, which a prefill computes again if it is too short to fetch.
const MARGIN_TOKENS: usize = 2048;

/// A token takes six bytes on the links. Two of them are its block's name, which is always sent.
const NAME_SHARE_DIVISOR: usize = 3;

/// For how many tokens an attempt counts until workers have answered it: by the bytes that it sends.
pub(super) fn offer_weight(chat: &Chat, length: usize, router: &Router, source: LinkId) -> usize {
    let omitted = tokens_to_omit(chat, router, source, 0);
    length - omitted + omitted / NAME_SHARE_DIVISOR
}

/// A guess at what `source` has cached or can fetch: what decode holds, or what an earlier prompt had.
pub(super) fn tokens_to_omit(
    chat: &Chat,
    router: &Router,
    source: LinkId,
    held_pages: u32,
) -> usize {
    let prompt = &chat.prompt;
    let held = (held_pages as usize * BLOCK_TOKENS).min(prompt.tokens().len());
    let guess = held.max(prompt.seen_tokens()).saturating_sub(MARGIN_TOKENS);
    let can_ask = || router.capabilities(source).asks_for_tokens == Some(true);
    if guess > 0 && can_ask() { guess } else { 0 }
}

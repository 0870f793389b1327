//! What a gateway would ask of a worker, for the tests that play one.

use std::time::Duration;

use baton_model::pages_for;
use baton_pool::{Generation, Incarnation, Key, Page, PageId, Ticket};
use baton_protocol::table::StreamId;
use baton_protocol::{
    AttemptId, BlockHash, BodyDigest, Destination, Grant, Prefill, Priority, RequestKey, Reserve,
    Sampling, Tenant, TokenId,
};
use baton_transport::verbs::Epoch;

/// Asks for one token after a prompt of `tokens`, whose pages have those names.
pub fn reservation(
    attempt: u64,
    priority: Priority,
    tokens: usize,
    blocks: Vec<BlockHash>,
) -> Reserve {
    Reserve {
        attempt: AttemptId(attempt),
        priority,
        tenant: Tenant([0; 16]),
        key: RequestKey(u128::from(attempt).to_le_bytes()),
        body: BodyDigest([0; 16]),
        stream: StreamId(attempt),
        standing: None,
        class: None,
        weight: None,
        is_own_source: None,
        preempts_nobody: None,
        tokens: tokens as u32,
        blocks,
        max_tokens: 1,
        sampling: Sampling::default(),
    }
}

pub fn blocks_of(tokens: &[TokenId]) -> Vec<BlockHash> {
    BlockHash([0; 16]).chain(tokens).collect()
}

/// Has a prompt computed and staged.
pub fn order(attempt: u64, tokens: &[TokenId]) -> Prefill {
    Prefill {
        limit: None,
        may_fetch_from: None,
        holder: None,
        is_spare: None,
        is_urgent: None,
        class: None,
        weight: None,
        choice: None,
        scores: None,
        attachments: None,
        prefers_hits: false,
        attempt: AttemptId(attempt),
        priority: Priority::New,
        tenant: Tenant([0; 16]),
        body: BodyDigest([0; 16]),
        is_suspect: false,
        due_in: Duration::from_millis(650),
        tokens: tokens.to_vec(),
        blocks: blocks_of(tokens),
        grant: Grant::default(),
    }
}

/// A ticket for so many tokens, which no NIC has bound.
pub fn destination(tokens: usize) -> Destination {
    let page = |id| Page { id: PageId(id as u32), generation: Generation(0) };
    let pages = (0..pages_for(tokens)).map(page).collect();
    let ticket = Ticket { incarnation: Incarnation(0), key: Key([0; 16]), pages };
    Destination { nic: "nowhere".into(), epoch: Epoch::NONE, ticket }
}

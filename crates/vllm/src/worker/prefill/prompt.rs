//! A prompt, from its admission until its last chunk has ended.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use baton_policy::prefill::{Holding, Waiting};
use baton_protocol::{
    self as protocol, BlockHash, BodyDigest, Class, Owner, Reply, Suspect, TokenId,
};

use super::prefix::{Offer, Prefix};
use crate::worker::{Job, Outbox, Request};

pub(in crate::worker) struct Prompt {
    pub(in crate::worker) owner: Owner,
    /// The other choices, of any request with its body, that wait for its pages.
    pub(super) followers: Vec<Owner>,
    pub(super) holding: Holding,
    pub(super) body: BodyDigest,
    pub(in crate::worker) is_suspect: bool,
    /// It is of a stream that has lost its worker.
    pub(in crate::worker) is_urgent: bool,
    /// Another worker keeps it. This one had its first `own_blocks` already, and keeps only those.
    pub(super) is_spare: bool,
    pub(super) own_blocks: u32,
    /// Its place in the queue, as it was admitted.
    pub(super) admitted: Waiting,
    /// If it has any, nothing that is cached counts.
    pub(super) scores: Option<u8>,
    pub(super) has_images: bool,
    /// These two are here until the engine is given them.
    pub(super) attachments: Option<Box<protocol::Attachments>>,
    pub(super) sequence: Vec<TokenId>,
    pub(in crate::worker) length: usize,
    pub(super) blocks: Arc<[BlockHash]>,
    pub(super) offer: Offer,
    /// What is likely to be cached, until the engine has said what it found.
    pub(super) prefix: Prefix,
    /// How much of the sequence the engine has, and how much of that it did not compute.
    pub(super) done: usize,
    pub(super) cached_tokens: u32,
    pub(super) state: State,
    pub(super) came_at: Duration,
    pub(super) advanced_at: Duration,
    pub(super) times_out_at: Duration,
    pub(super) job: Option<Job>,
}

#[derive(Clone, Copy)]
pub(super) enum State {
    /// The engine is bringing its prefix.
    Preparing,
    Ready,
    Computing(Chunk),
}

#[derive(Clone, Copy)]
pub(super) struct Chunk {
    pub(super) tokens: usize,
    pub(super) work: Duration,
    /// The prompt's place in the queue, if this should be its last chunk.
    pub(super) place: Option<Waiting>,
}

impl Prompt {
    pub(super) fn as_suspect(&self) -> Suspect {
        let tenant = self.holding.account.tenant;
        Suspect { tenant, body: self.body, was_running: false, is_culprit: None }
    }

    pub(super) fn class(&self) -> Class {
        self.holding.account.class
    }

    pub(super) fn owners(&self) -> impl Iterator<Item = Owner> {
        [self.owner].into_iter().chain(self.followers.iter().copied())
    }

    pub(super) fn tell(&self, reply: impl Fn(protocol::AttemptId) -> Reply, outbox: &mut Outbox) {
        self.owners().for_each(|it| outbox.reply(it.caller, reply(it.attempt)));
    }

    /// Whether `order` is for another choice of the same body, and needs the same pages.
    pub(super) fn leads(&self, order: &protocol::Prefill) -> bool {
        order.choice.is_some()
            && (self.holding.account.tenant, self.body) == (order.tenant, order.body)
            && (self.scores, self.blocks.last()) == (order.scores, order.blocks.last())
    }

    /// Where its next chunk, or the one that is being computed, should begin.
    pub(super) fn start(&self) -> usize {
        self.done.max(self.prefix.tokens)
    }

    pub(super) fn tokens_left(&self) -> usize {
        self.length.saturating_sub(self.start()).max(1)
    }

    pub(super) fn chunk(&self) -> Option<Chunk> {
        if let State::Computing(chunk) = self.state { Some(chunk) } else { None }
    }

    /// Where the chunk that is being computed should end.
    pub(super) fn chunk_end(&self) -> usize {
        self.start() + self.chunk().map_or(0, |it| it.tokens)
    }

    /// Lets the engine compute so many more tokens.
    pub(super) fn advance(&mut self, tokens: usize, outbox: &mut Outbox) {
        match self.job {
            Some(job) => outbox.advance(job, tokens as u32),
            None => {
                self.job = Some(outbox.start(Request::Prefill {
                    tokens: mem::take(&mut self.sequence),
                    blocks: self.blocks.clone(),
                    holder: self.prefix.holder.clone(),
                    first_chunk: Some(tokens as u32),
                    is_spare: self.is_spare,
                    scores: self.scores,
                    attachments: self.attachments.take(),
                }))
            }
        }
    }
}

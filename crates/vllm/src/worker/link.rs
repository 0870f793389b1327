//! The engine link: all that a worker and its engine say to each other.
//!
//! A worker gives [`Order`]s, and its engine gives [`Report`]s. Each arrives in the order in which it
//! was sent. Reports of a job may still come after it was stopped.

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{
    Account, Attachments, BlockHash, Cause, Failure, Finish, Logprob, Promise, RequestKey,
    Sampling, Sequence, TokenId,
};
use serde::Deserialize;

/// One request in an engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Job(pub u64);

#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "an order is carried out at once, and never kept")]
pub enum Order {
    Start(Job, Request),
    /// Lets a prompt compute its next chunk, of about this many tokens. Cached tokens do not count.
    Advance(Job, u32),
    /// From now on, a step computes at most this many tokens of each prompt, however long its chunk.
    Lend(Option<u32>),
    /// From now on, steps leave out these streams, and no others. They keep their blocks.
    Hold(Vec<Job>),
    Stop(Job),
    /// Has a stopped stream go on, if its blocks are all still cached. [`Event::Resumed`] or [`Event::Failed`] follows.
    Resume(Job),
    /// Caches an ended stream's blocks under these names. Those from `spare_from` on are evicted first.
    /// An engine that prepares no prompts also hears so of a spare prompt, once its pages have left.
    Name {
        job: Job,
        first_block: u32,
        blocks: Vec<BlockHash>,
        spare_from: Option<u32>,
    },
    /// Stages a running stream's pages. It goes on, and one [`Event::HandedOff`] follows. An engine that
    /// cuts anywhere is told exactly what to stage, and is asked for stopped streams too.
    HandOff(Job, Option<Sequence>),
    /// Has each rank's sidecar copy the cache of the one at its place in `addresses`, for about that long
    /// at most. [`Report::CacheCopied`] follows.
    CopyCache {
        addresses: Arc<str>,
        time_max: Duration,
    },
    /// Says how soon the pages of an [`Event::Staging`] should have left. With no time, they go last.
    Schedule {
        promise: Promise,
        due_in: Option<Duration>,
    },
}

#[derive(Clone, Debug, Deserialize)]
pub enum Report {
    /// All that has come of one step of the engine.
    Step(Vec<(Job, Event)>),
    /// It comes before the report of the step that made these changes.
    Cached(Cached),
    /// So many blocks are free, or only cached, less those that pulls are waiting for. It comes before the
    /// report of a step that has changed that. Without it, the worker counts what its jobs hold.
    Available(isize),
    /// As in [`baton_protocol::Reply::CacheCopied`].
    CacheCopied(bool),
}

/// Changes to one of an engine's caches. Each is an array of slots, and a slot holds one block.
#[derive(Clone, Debug, Deserialize)]
pub struct Cached {
    /// It is the pool in host memory, from which other workers can fetch too.
    pub is_pool: bool,
    /// It lost everything before these changes.
    pub is_emptied: bool,
    pub groups: Vec<Group>,
    /// Each with its new label, if it has one: the [short](BlockHash::short) name of the prefix that ends
    /// with its block, XOR the number of its group.
    pub slots: Vec<(u32, Option<u64>)>,
}

/// Layers that share their blocks. A prefix is cached if each group has the block with which it ends.
#[derive(Clone, Debug, Deserialize)]
pub struct Group {
    pub number: u64,
    /// Of a block.
    pub tokens: usize,
    /// It needs every earlier block too, as full attention does.
    pub needs_all: bool,
}

/// `salt` is the name of the first block, which no other tenant or `cache_salt` has.
#[derive(Clone, Debug)]
pub enum Request {
    /// Computes a prompt and stages its pages.
    Prefill {
        tokens: Vec<TokenId>,
        /// The gateway's names for them, of which the first is the salt. A trial has only that one.
        blocks: Arc<[BlockHash]>,
        holder: Option<Holder>,
        /// As in [`Order::Advance`]. With none, the whole prompt is one chunk.
        first_chunk: Option<u32>,
        /// Another worker keeps this prompt, so the pages that are computed, loaded or fetched for it are
        /// evicted first. Otherwise none of its pages is spare any longer.
        is_spare: bool,
        /// Asks for [`Event::Scored`], with so many of the likeliest tokens at each place.
        scores: Option<u8>,
        attachments: Option<Box<Attachments>>,
    },
    Decode {
        tokens: Vec<TokenId>,
        salt: BlockHash,
        /// The names of the blocks of its first `length` tokens, for an engine that is given no `tokens`.
        blocks: Arc<[BlockHash]>,
        length: u32,
        max_tokens: u32,
        sampling: Sampling,
        /// How many of `tokens` are the answer so far. The sampler takes its state from them.
        logged: usize,
        /// Where its pages are, from [`Event::Staged`]. With none, the engine computes them.
        handle: Option<Arc<str>>,
        place: Option<Place>,
    },
    /// Fetches the page that a prefill has staged, to prove a path. It waits for no room.
    FetchSample { handle: Arc<str> },
}

/// Another worker, whose pool may have the start of a prompt.
#[derive(Clone, Debug)]
pub struct Holder {
    /// Where each of its ranks' sidecars takes calls, with commas between.
    pub addresses: Arc<str>,
    /// How many of the prompt's first tokens it has said that it has.
    pub tokens: u32,
    /// The engine loads no more than these from its own host memory, and fetches the rest meanwhile.
    pub own_tokens: u32,
    pub wait: Duration,
}

/// What a stream is called, and the streams that it pauses for as long as it lasts. A pause is part of
/// the start, so that no step comes between the two.
#[derive(Clone, Debug)]
pub struct Place {
    pub key: RequestKey,
    pub account: Account,
    pub pauses: Vec<RequestKey>,
    /// Those that were given its room before it began, and so pause it.
    pub yields_to: Vec<RequestKey>,
}

/// An engine has staged the pages of a stream's first `tokens`. It chooses them, since a recurrent
/// state cannot be wound back.
#[derive(Clone, Debug, Deserialize)]
pub struct Cut {
    pub tokens: u32,
    pub handle: Arc<str>,
}

/// What comes of a job.
#[derive(Clone, Debug, Deserialize)]
pub enum Event {
    /// The engine has the job, and so was alive when it came. An engine need not say so.
    Taken,
    /// The engine has begun on a prompt, and its pages can be asked for.
    Staging {
        promise: Promise,
        cached_tokens: u32,
        handle: Arc<str>,
    },
    /// `None` if the stream cannot be cut now.
    HandedOff(Option<Cut>),
    /// A chunk has ended after that many of its prompt's tokens. The prompt waits for [`Order::Advance`].
    Computed {
        tokens: u32,
        cached_tokens: u32,
    },
    /// As in [`baton_protocol::Reply::Scored`]. It comes just before [`Event::Staged`].
    Scored(Vec<Logprob>),
    /// A prompt's last chunk has ended, and its pages can be pulled.
    Staged {
        cached_tokens: u32,
        handle: Arc<str>,
    },
    /// Those of the next event's tokens.
    Logprobs(Vec<Logprob>),
    Tokens(Vec<TokenId>, Option<Finish>),
    /// The usual case of those, which needs no allocation: one token, after which the stream goes on.
    Token(TokenId),
    /// A stream has all of its pages, and will be in the next step. An engine need not say so.
    Joined,
    /// A stream has missed this step for want of a block. An engine that [pauses](super::Engine::can_pause) finds it one.
    Starved,
    Resumed,
    /// The request is invalid, as vLLM's API would have said with status 400, or its grammar cannot be followed.
    Rejected(String),
    Failed(Cause),
    /// More of a stream's pages have come. An engine that is not [measured](super::Engine::is_measured) says so.
    Arriving,
    /// The pages of a stream for no tokens have come. An engine may make one token instead, which is dropped.
    Copied,
    /// A page has failed its check, so the job is over.
    #[serde(skip)]
    Broken(Failure),
}

impl Event {
    pub(super) fn has_tokens(&self) -> bool {
        matches!(self, Self::Token(_) | Self::Tokens(..))
    }
}

impl Request {
    /// The shortest prompt that every engine takes, and its salt. A recurrent model's prefill stops one token
    /// early, and vLLM for CPU dies if its first step has only one. It fills no block, so no cache has it.
    pub(super) const SAMPLE: ([TokenId; 3], BlockHash) = ([TokenId(0); 3], BlockHash([0; 16]));

    /// A prompt that is computed all at once.
    pub(super) fn prompt(tokens: Vec<TokenId>, salt: BlockHash) -> Self {
        let blocks = [salt].into();
        Self::Prefill {
            tokens,
            blocks,
            holder: None,
            first_chunk: None,
            is_spare: false,
            scores: None,
            attachments: None,
        }
    }

    /// A stream from the shortest prompt.
    pub(super) fn stream(salt: BlockHash, max_tokens: u32, sampling: Sampling) -> Self {
        let tokens = Self::SAMPLE.0.into();
        Self::Decode {
            tokens,
            salt,
            blocks: Arc::default(),
            length: 0,
            max_tokens,
            sampling,
            logged: 0,
            handle: None,
            place: None,
        }
    }

    /// The least that an engine can be asked.
    pub(super) fn probe() -> Self {
        Self::stream(BlockHash([0; 16]), 1, Sampling::default())
    }

    pub(super) fn sample() -> Self {
        Self::prompt(Self::SAMPLE.0.into(), Self::SAMPLE.1)
    }
}

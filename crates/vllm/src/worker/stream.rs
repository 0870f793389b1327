//! One request on a decode's vLLM.

use std::sync::Arc;
use std::time::Duration;

use baton_policy::decode::{Answer, Phase, Place};
use baton_protocol::{
    BlockHash, BodyDigest, CallerId, Detach, Logprob, Owner, Run, Sampling, Suspect, TokenId,
};

use super::cache::shared_blocks;
use super::hand_off::HandOff;
use super::{Job, Outbox, Request};

/// A stream keeps room for this many more tokens, unless its `max_tokens` comes first.
const HEADROOM_TOKENS: u32 = 512;

/// A sequence, and where its pages are.
#[derive(Clone)]
pub(super) struct Pull {
    pub(super) prompt: Vec<TokenId>,
    pub(super) log: Vec<TokenId>,
    pub(super) handle: Arc<str>,
}

/// Every step reads all of these from cold memory, so what few of them have is boxed.
pub(super) struct Stream {
    pub(super) answer: Answer,
    pub(super) body: BodyDigest,
    /// The length of the sequence that it began with.
    pub(super) start: u32,
    /// The mean length of its tenant's recent answers.
    pub(super) usual_tokens: u32,
    pub(super) sampling: Sampling,
    /// Those of the tokens that vLLM is about to report.
    pub(super) logprobs: Vec<Logprob>,
    /// The names of the blocks that it began with. The engine had the first `cached` of them, and an
    /// older stream has the first `shared` of those too.
    pub(super) blocks: Arc<[BlockHash]>,
    pub(super) cached: usize,
    pub(super) shared: usize,
    /// How many of its tokens neither of the engine's caches had.
    pub(super) tokens_to_come: u32,
    /// This worker computes its prompt.
    pub(super) is_own_source: bool,
    /// Whether streams of its class may have to give way to it.
    pub(super) may_preempt: bool,
    /// The engine has said that its pages have all come.
    pub(super) has_joined: bool,
    /// Since when steps have left it out, and its turn if it is of a batch request.
    pub(super) held_since: Option<Duration>,
    pub(super) place: Place,
    /// The gateway that waits to hear whether the engine can resume it.
    pub(super) adopter: Option<Box<(CallerId, Detach)>>,
    /// It has ended in the step that is being reported.
    pub(super) is_over: bool,
    pub(super) is_suspect: bool,
    /// These streams stand still for as long as it lasts, even if the others leave.
    pub(super) pauses: Vec<Owner>,
    /// It has stood still since its last token.
    pub(super) was_paused: bool,
    /// From an early pull until its pages are all staged, or it has a token.
    pub(super) early: Option<Box<Pull>>,
    pub(super) hand_off: HandOff,
    /// From its pull until vLLM is given it.
    pub(super) request: Option<Box<Request>>,
    pub(super) job: Option<Job>,
    /// Its last token, or its pull.
    pub(super) heard_at: Duration,
}

impl Stream {
    pub(super) fn new(now: Duration, answer: Answer, body: BodyDigest, sampling: Sampling) -> Self {
        Self {
            start: answer.log.start,
            answer,
            body,
            usual_tokens: 0,
            sampling,
            logprobs: Vec::new(),
            blocks: Arc::default(),
            cached: 0,
            shared: 0,
            tokens_to_come: 0,
            is_own_source: false,
            may_preempt: true,
            has_joined: false,
            held_since: None,
            place: Place::default(),
            adopter: None,
            is_over: false,
            is_suspect: false,
            pauses: Vec::new(),
            was_paused: false,
            early: None,
            hand_off: HandOff::None,
            request: None,
            job: None,
            heard_at: now,
        }
    }

    /// A batch stream that waits for its turn is not held back: that is its due.
    pub(super) fn phase(&self) -> Phase {
        match self.has_stepped() {
            true if self.held_since.is_some() && !self.answer.account.is_batch() => Phase::HeldBack,
            true => Phase::Stepping,
            false if self.has_joined => Phase::Starting,
            false => Phase::Arriving,
        }
    }

    /// How many of its cached blocks one of those streams has too.
    pub(super) fn shared_with(&self, others: &[Self]) -> usize {
        shared_blocks(&self.blocks[..self.cached], others.iter().map(|it| &*it.blocks))
    }

    /// Whether it shares a block that is counted as that stream's own.
    pub(super) fn relies_on(&self, other: &Self) -> bool {
        self.shared > other.shared
            && other.blocks.get(other.shared) == Some(&self.blocks[other.shared])
    }

    pub(super) fn made(&self) -> u32 {
        self.answer.made()
    }

    pub(super) fn as_suspect(&self) -> Suspect {
        let (tenant, was_running) = (self.answer.account.tenant, self.has_stepped());
        Suspect { tenant, body: self.body, was_running, is_culprit: None }
    }

    pub(super) fn has_stepped(&self) -> bool {
        self.made() > 0
    }

    pub(super) fn tokens(&self) -> u32 {
        self.start + self.made()
    }

    /// How long it is likely to become.
    pub(super) fn likely_tokens(&self) -> u32 {
        let likely = self.usual_tokens.max(self.made() + HEADROOM_TOKENS);
        self.start.saturating_add(likely.min(self.answer.max_tokens))
    }

    /// It only brings the pages of a stream that is still stepping elsewhere.
    pub(super) fn is_pre_copy(&self) -> bool {
        self.answer.max_tokens == 0
    }

    pub(super) fn awaits_pull(&self, owner: Owner) -> bool {
        let is_pulled = self.job.is_some() || self.request.is_some() || self.early.is_some();
        self.owner() == Some(owner) && !is_pulled
    }

    /// None for an orphan.
    pub(super) fn owner(&self) -> Option<Owner> {
        self.answer.is_attached().then_some(self.answer.owner)
    }

    pub(super) fn send(&self, tokens: &[TokenId], logprobs: Vec<Logprob>, outbox: &mut Outbox) {
        let Some(Owner { caller, attempt }) = self.owner() else { return };
        let (count, finish) = (tokens.len() as u32, self.answer.log.finish);
        let run = Run { attempt, position: self.tokens() - count, count, finish };
        outbox.send_run(caller, run, tokens, logprobs);
    }
}

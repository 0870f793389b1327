//! One request on a decode's vLLM.

use std::sync::Arc;
use std::time::Duration;

use baton_policy::decode::Answer;
use baton_protocol::{
    BlockHash, BodyDigest, Logprob, Logprobs, Owner, Reply, Run, Sampling, Step, TokenId,
};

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
    pub(super) salt: BlockHash,
    pub(super) blocks: Arc<[BlockHash]>,
    pub(super) is_suspect: bool,
    /// These streams stand still for as long as it lasts, even if the others leave.
    pub(super) pauses: Vec<Owner>,
    /// It has stood still since its last token, so the wait for its next is no step's time.
    pub(super) was_paused: bool,
    /// From an early pull until its pages are all staged, or it has a token.
    pub(super) early: Option<Pull>,
    pub(super) hand_off: HandOff,
    /// From its pull until vLLM is given it.
    pub(super) request: Option<Request>,
    pub(super) job: Option<Job>,
    /// Its last token, or its pull.
    pub(super) heard_at: Duration,
}

impl Stream {
    pub(super) fn made(&self) -> u32 {
        self.answer.made()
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

    pub(super) fn send(&self, tokens: Vec<TokenId>, logprobs: Vec<Logprob>, outbox: &mut Outbox) {
        let Some(Owner { caller, attempt }) = self.owner() else { return };
        let (count, finish) = (tokens.len() as u32, self.answer.log.finish);
        let run = Run { attempt, position: self.tokens() - count, count, finish };
        outbox.reply(
            caller,
            Reply::Step(Step { runs: vec![run], tokens, logprobs: Logprobs::boxed(logprobs) }),
        );
    }
}

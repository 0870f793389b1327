//! A stream's log, and how it passes from one gateway to another.

use std::time::Duration;

use baton_protocol::{
    Account, BlockHash, CallerId, Detach, Failure, Owner, ParkedLog, Priority, Reply, RequestKey,
    Reserve, Standing, StreamId,
};

/// A log begins with room for so many, and so most never move.
const LOG_TOKENS_EXPECTED: u32 = 256;

/// All of a stream but its pages. It has none of the prompt's tokens.
#[derive(Clone)]
pub struct Answer {
    pub id: StreamId,
    pub account: Account,
    pub standing: Standing,
    pub key: RequestKey,
    /// The attempt that has the stream, or that had it last.
    pub owner: Owner,
    pub reader: Reader,
    pub log: ParkedLog,
    pub max_tokens: u32,
}

/// Whether a stream still has its gateway.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reader {
    Attached,
    Detached { expires_at: Duration },
}

impl Answer {
    pub fn new(owner: Owner, reserve: &Reserve) -> Self {
        let log = ParkedLog {
            start: reserve.tokens,
            follows: reserve.blocks.last().copied().unwrap_or(BlockHash([0; 16])),
            tokens: Vec::with_capacity(LOG_TOKENS_EXPECTED.min(reserve.max_tokens) as usize),
            finish: None,
            logprobs: None,
        };
        Self {
            id: reserve.stream,
            account: reserve.account(),
            standing: reserve.standing.unwrap_or_default(),
            key: reserve.key,
            owner,
            reader: Reader::Attached,
            log,
            max_tokens: reserve.max_tokens,
        }
    }

    /// How many tokens this worker has made.
    pub fn made(&self) -> u32 {
        self.log.tokens.len() as u32
    }

    pub fn is_attached(&self) -> bool {
        self.reader == Reader::Attached
    }

    fn is_named_by(&self, detach: &Detach) -> bool {
        (self.id, self.key) == (detach.stream, detach.key)
    }
}

/// Takes a stream from its gateway, and answers with its log. One that is running goes on for the
/// caller, which is what this returns.
pub fn detach<'a>(
    caller: CallerId,
    detach: &Detach,
    mut running: impl Iterator<Item = &'a mut Answer>,
    parked: Option<&Answer>,
    mut reply: impl FnMut(CallerId, Reply),
) -> bool {
    let attempt = detach.attempt;
    // A gateway that reconnects does not take its stream back from another.
    let is_free = |it: &Answer| !it.is_attached() || detach.priority == Priority::New;
    let Some(answer) = running.find(|it| it.is_named_by(detach) && is_free(it)) else {
        let log = parked.map(|it| it.log.clone());
        let is_orphan = parked.is_some_and(|it| !it.is_attached());
        reply(caller, Reply::Detached { attempt, log, goes_on: false, is_orphan });
        return false;
    };
    if answer.is_attached() {
        let Owner { caller, attempt } = answer.owner;
        reply(caller, Reply::Failed { attempt, failure: Failure::Detached, cause: None });
    }
    answer.owner = Owner { caller, attempt };
    answer.reader = Reader::Attached;
    let log = Some(answer.log.clone());
    reply(caller, Reply::Detached { attempt, log, goes_on: true, is_orphan: false });
    true
}

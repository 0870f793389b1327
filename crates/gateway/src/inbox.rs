//! Tokens wait here, so that nothing else waits long for tokens.
//!
//! They are nearly all of a gateway's work. If it took them as they came, a crowded gateway would
//! spend tens of milliseconds on them between any two other things, and a cancel is six such things
//! in a row. So each round takes a few steps, and the sockets are served before the next.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{AttemptId, Cause, Failure, Step};

use crate::LinkId;

/// One run of one token is one unit of work, and a round takes about a quarter of a millisecond.
const WORK_PER_ROUND: usize = 512;
const TOKENS_PER_WORK: usize = 32;

/// Several seconds of work. What is over goes ahead regardless, as a last bound on memory.
const WORK_WAITING_MAX: usize = 1 << 21;

/// What a worker has to say of its streams.
pub(crate) enum WorkerEvent {
    Step(Step),
    /// It queues too, or it would overtake the attempt's last tokens.
    Failed(AttemptId, Failure, Option<Cause>),
    /// Likewise: its pages are of no use without the tokens that came before it.
    HandedOff(AttemptId, Arc<str>),
}

impl WorkerEvent {
    fn work(&self) -> usize {
        match self {
            Self::Step(step) => step.runs.len().max(1) + step.tokens.len() / TOKENS_PER_WORK,
            Self::Failed(..) | Self::HandedOff(..) => 1,
        }
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    waiting: VecDeque<(Duration, LinkId, WorkerEvent)>,
    work_waiting: usize,
    work_this_round: usize,
}

impl Inbox {
    pub(crate) fn push(&mut self, now: Duration, link: LinkId, event: WorkerEvent) {
        self.work_waiting += event.work();
        self.waiting.push_back((now, link, event));
    }

    pub(crate) fn begin_round(&mut self) {
        self.work_this_round = 0;
    }

    /// The oldest, unless this round is over.
    pub(crate) fn pop(&mut self) -> Option<(LinkId, WorkerEvent)> {
        if self.work_this_round >= WORK_PER_ROUND && self.work_waiting <= WORK_WAITING_MAX {
            return None;
        }
        let (_, link, event) = self.waiting.pop_front()?;
        self.work_waiting -= event.work();
        self.work_this_round += event.work();
        Some((link, event))
    }

    pub(crate) fn waiting_since(&self) -> Option<Duration> {
        self.waiting.front().map(|&(since, ..)| since)
    }

    /// How long the oldest has waited.
    pub(crate) fn delay(&self, now: Duration) -> Duration {
        self.waiting_since().map_or(Duration::ZERO, |since| now - since)
    }
}

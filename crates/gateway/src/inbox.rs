//! Tokens wait here for their turn, so that nothing else waits long for tokens.
//!
//! They are nearly all of a gateway's work. If it took them as they came, a crowded gateway would
//! spend tens of milliseconds on them between any two other things, and a cancel is six such things
//! in a row. So each turn takes a few steps, and the sockets are served before the next.

use std::collections::VecDeque;
use std::time::Duration;

use baton_protocol::{AttemptId, Failure, Step};

use crate::fleet::LinkId;

/// About two milliseconds of work, with the writes that follow.
const RUNS_PER_TURN: usize = 512;

/// What has waited this long goes ahead regardless, which bounds the queue.
const WAIT_MAX: Duration = Duration::from_millis(250);

/// What a worker has to say of its attempts.
pub(crate) enum News {
    Step(Step),
    /// It queues too, or it would overtake the attempt's last tokens.
    Failed(AttemptId, Failure),
}

#[derive(Default)]
pub(crate) struct Inbox {
    waiting: VecDeque<(Duration, LinkId, News)>,
    runs_this_turn: usize,
}

impl Inbox {
    pub(crate) fn push(&mut self, now: Duration, link: LinkId, news: News) {
        self.waiting.push_back((now, link, news));
    }

    pub(crate) fn begin_turn(&mut self) {
        self.runs_this_turn = 0;
    }

    /// The oldest, unless this turn is over.
    pub(crate) fn pop(&mut self, now: Duration) -> Option<(LinkId, News)> {
        let has_turn = self.runs_this_turn < RUNS_PER_TURN;
        let (_, link, news) =
            self.waiting.pop_front_if(|(since, ..)| has_turn || now - *since > WAIT_MAX)?;
        if let News::Step(step) = &news {
            self.runs_this_turn += step.runs.len();
        }
        Some((link, news))
    }

    pub(crate) fn waiting_since(&self) -> Option<Duration> {
        self.waiting.front().map(|&(since, ..)| since)
    }
}

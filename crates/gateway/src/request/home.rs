//! How a stream goes on while it cannot be swapped: on the decode that has it, under the name that it has.
//!
//! Its owner's record then stays true, and only one thing is in doubt: whether another gateway has had the
//! log, and so may have won a swap. Its decode counts the takeovers, and this gateway knows of those from itself.
//!
//! A swap cannot be taken back. So a stream leaves its home only once the table has answered since its next token came.

use std::time::Duration;

use baton_protocol::{AttemptId, Logprob, NodeId, Run, StreamId, TokenId};

use super::{Context, Made, Request, State, Taker};
use crate::LinkId;

/// The stream that this gateway last had.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Home {
    pub(super) stream: StreamId,
    pub(super) decode: NodeId,
    /// As its decode had counted them by then.
    pub(super) takeovers: u32,
}

/// The first tokens of a stream elsewhere, which wait to hear from the table.
pub(super) struct EarlyRuns {
    since: Duration,
    runs: Vec<(LinkId, Run, Vec<TokenId>, Vec<Logprob>)>,
}

impl EarlyRuns {
    fn attempt(&self) -> AttemptId {
        self.runs[0].1.attempt
    }
}

impl Request {
    /// Keeps that run for later, if it would make the stream leave its home. True if so.
    pub(super) fn hold_early_run(&mut self, now: Duration, made: Made) -> bool {
        let Made { link, run, tokens, logprobs } = made;
        let is_leaving = matches!(self.state, State::Filling(it, _) if it.id == run.attempt && it.reopens.is_none())
            && self.current_home().is_some();
        if is_leaving {
            let early = &mut self.details.early_runs;
            early.take_if(|it| it.attempt() != run.attempt);
            let early =
                early.get_or_insert_with(|| Box::new(EarlyRuns { since: now, runs: Vec::new() }));
            early.runs.push((link, *run, tokens.to_vec(), logprobs.to_vec()));
        }
        is_leaving
    }

    /// Takes them once the table has answered, or is known to be away.
    pub(super) fn review_early_runs(&mut self, context: &mut Context) {
        let Some(early) = &self.details.early_runs else { return };
        if self.state.transfer().is_none_or(|it| it.id != early.attempt()) {
            self.details.early_runs = None;
        } else if context.ids.reaches_a_leader(context.now)
            && !context.ids.has_answered_since(context.now, early.since)
        {
            self.heard_at = context.awake;
        } else {
            self.take_early_runs(context, early.attempt());
        }
    }

    /// Takes those of that attempt, with no more waiting.
    pub(super) fn take_early_runs(&mut self, context: &mut Context, id: AttemptId) {
        let early = self.details.early_runs.take_if(|it| it.attempt() == id);
        for (link, run, tokens, logprobs) in early.into_iter().flat_map(|it| it.runs) {
            self.take_run(context, Made { link, run: &run, tokens: &tokens, logprobs: &logprobs });
        }
    }

    fn current_home(&self) -> Option<Home> {
        let is_current = |it: &Home| self.source().map(|it| it.id) == Some(it.stream);
        self.details.home.filter(|it| self.may_deliver() && is_current(it))
    }

    /// Where it must go on, if any other stream would have to wait for the table.
    pub(super) fn confined_to(&self, context: &Context) -> Option<Home> {
        let is_in_doubt = || context.ids.table_in_doubt(context.now, self.key()).is_some();
        self.current_home().filter(|_| {
            !context.ids.reaches_a_leader(context.now) || (self.is_sampled() && is_in_doubt())
        })
    }

    /// That decode has the stream that the log now comes from. True if that needs no swap, since it is
    /// the owner's stream still, and no other gateway has had its log.
    pub(super) fn settle_on(&mut self, context: &Context, decode: LinkId, takeovers: u32) -> bool {
        let counts = context.router.capabilities(decode).counts_takeovers == Some(true);
        let home = self.source().map(|it| Home { stream: it.id, decode: decode.node, takeovers });
        let home = home.filter(|_| counts);
        let last = std::mem::replace(&mut self.details.home, home);
        if last.zip(home).is_some_and(|(last, it)| last.stream == it.stream && last != it) {
            self.note_shared(self.version(), Taker::Unknown);
        }
        last == home && home.is_some() && self.takeover.may_deliver()
    }
}

//! Planted mistakes, which prove that the simulator's judge can fail. Each falsifies an event on its way
//! to a request, so the request's own code has none of them.

use baton_ids::RunId;
use baton_protocol::{Logprobs, ParkedLog};

use super::{Context, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// A token counts as committed as soon as it is appended.
    DeliverBeforeCommit,
    /// The run that has won a position counts as this gateway's own.
    TakeAnyRunsOutcome,
    /// A run that has lost goes on from its own tail, at the table's length.
    KeepTailAfterLoss,
    /// A stream is adopted whatever it has made.
    AdoptUnchecked,
}

impl Request {
    /// Takes all that its run has appended for committed.
    pub(crate) fn pretend_committed(&mut self, context: &mut Context) {
        self.append(context);
        if let Some(run) = self.commits.run() {
            self.handle_committed(context, run, self.answer.log.length());
        }
    }

    /// As after a lost append, but with its tail taken for the winner's.
    pub(crate) fn lose_and_keep_tail(&mut self, context: &mut Context, run: RunId) {
        if self.commits.run() == Some(run) {
            self.commits.committed(context.awake, run, self.answer.log.tokens.len());
            self.lose_run(context);
        }
    }

    /// Makes a stream's log seem to go on from this request's.
    pub(crate) fn forge(&self, parked: &mut ParkedLog) {
        let log = &self.answer.log;
        let inherited = parked.start.saturating_sub(self.answer.prompt_tokens) as usize;
        let Some((before, known)) = log.tokens.split_at_checked(inherited) else { return };
        parked.follows = self.details.chat.prompt.name_with(before);
        if parked.tokens.len() < known.len() {
            parked.logprobs = Logprobs::boxed(log.from(inherited).logprobs.to_vec());
        }
        parked.tokens.splice(..known.len().min(parked.tokens.len()), known.iter().copied());
    }
}

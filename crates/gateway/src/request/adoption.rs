//! Asks a decode for a stream that it may still have, which spares a prefill.
//!
//! A new run asks the decode that the table names, and a run whose link has broken asks its own. The stream
//! is taken only if it provably goes on from this request's log. Otherwise the request prefills.

use std::time::Duration;

use baton_protocol::{AttemptId, Call, Detach, Logprobs, ParkedLog, Priority};

use super::earlier_streams::Parked;
use super::log::Piece;
use super::{Context, Request, State, Stream};
use crate::router::Reach;
use crate::telemetry::Milestone;

/// How long a decode is waited for. The longer the prefill that it would spare, the longer the wait.
const WAIT_MIN: Duration = Duration::from_millis(300);
const WAIT_MAX: Duration = Duration::from_millis(800);

/// One try in this many goes elsewhere, in case no link to the stream's own worker ever lasts.
const RECONNECT_SKIPPED_ONE_IN: u32 = 4;

impl Request {
    /// Asks for its parked stream, or waits for the link. False if it must prefill.
    pub(super) fn adopt(&mut self, context: &mut Context) -> bool {
        let parked = self.details.earlier.parked.filter(|_| !self.answer.is_paused);
        let Some((parked, hint)) = parked.zip(self.details.hint.as_ref()) else { return false };
        let (reach, priority) = match parked {
            Parked::Hinted => {
                (context.router.reach(context.now, hint.decode, &hint.address), Priority::New)
            }
            Parked::Taken if !self.details.retries.is_due(context.awake) => return true,
            Parked::Own
                if self.details.retries.faults().is_multiple_of(RECONNECT_SKIPPED_ONE_IN) =>
            {
                return false;
            }
            // With that priority, a stream that is running for another gateway stays with that one.
            Parked::Own | Parked::Taken => {
                (context.router.reach_again(context.now, hint.decode), Priority::Running)
            }
        };
        match reach {
            Reach::Linked(decode) => {
                let id = self.slot.attempt(context.next_serial());
                let detach = Detach { attempt: id, stream: hint.stream, key: self.key(), priority };
                context.router.ask(context.now, decode, Call::Detach(detach));
                context.router.stream_began(decode);
                self.details.earlier.parked = None;
                self.enter(context, State::Adopting(Stream { id, decode, inherited: 0 }));
            }
            Reach::Dialling if parked != Parked::Hinted || !self.is_adoption_late(context) => {}
            _ if parked != Parked::Hinted => return false,
            _ => {
                self.miss_stream(context);
                return false;
            }
        }
        true
    }

    /// Its decode has given its stream to another gateway. That ends no run: if both gave up, one for its
    /// stream and one for its append, they would meet again in the same way.
    pub(super) fn give_up_stream(&mut self, context: &mut Context) {
        self.end_attempt(context);
        self.details.earlier.parked = Some(Parked::Taken);
        self.details.retries.wait_until(self.commits.give_way(context.awake));
    }

    pub(super) fn is_adoption_late(&self, context: &Context) -> bool {
        let allowance = context.objective.allowance(self.answer.position());
        self.silence(context) > WAIT_MAX.min(WAIT_MIN + allowance)
    }

    pub(crate) fn handle_detached(
        &mut self,
        context: &mut Context,
        id: AttemptId,
        log: Option<ParkedLog>,
        goes_on: bool,
    ) {
        let State::Adopting(stream) = self.state else { return };
        if stream.id != id {
            return;
        }
        let Some((inherited, rest)) = log.as_ref().and_then(|it| self.rest_of(it)) else {
            return self.miss_stream(context);
        };
        self.answer.take_in(context, &self.details.chat, rest);
        if goes_on && rest.finish.is_none() {
            context.telemetry.counters.streams_adopted += 1;
            self.note(context, Milestone::Decode, stream.decode);
            self.admit(context);
            self.details.retries.succeeded();
            self.end_standby(context);
            self.enter(context, State::Streaming(Stream { inherited, ..stream }));
        } else {
            self.miss_stream(context);
        }
    }

    /// How many of the answer's tokens that stream began with, and what it has beyond this request's log.
    /// `None` unless it began with this very prompt and start of the log, and went on as the log does.
    fn rest_of<'a>(&self, parked: &'a ParkedLog) -> Option<(u32, Piece<'a>)> {
        let (log, logprobs) = (&self.answer.log, Logprobs::of(&parked.logprobs));
        let inherited = parked.start.checked_sub(self.answer.prompt_tokens)?;
        let piece = Piece { tokens: &parked.tokens, logprobs, finish: parked.finish };
        let name = self.details.chat.prompt.name_with(log.tokens.get(..inherited as usize)?);
        let rest = log.rest_of(inherited as usize, piece).filter(|_| name == parked.follows)?;
        let fits = self.answer.could_be(log.tokens.len() + rest.tokens.len(), rest.finish);
        (fits && self.has_scores()).then_some((inherited, rest))
    }

    /// The decode has no stream that can go on, or is silent.
    pub(super) fn miss_stream(&mut self, context: &mut Context) {
        self.details.earlier.parked = None;
        self.end_attempt(context);
        if self.has_begun() {
            self.details.retries.worker_lost();
        }
    }
}

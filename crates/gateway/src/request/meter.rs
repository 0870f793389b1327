//! Counts an answer's tokens against its tenant's limit as they are sent, and pauses it when that is used up.

use baton_protocol::Recovery;

use super::{Context, Request, State};
use crate::Chat;
use crate::quotas::{Claim, Delivery, Wait};

/// Only the request of a tenant with a limit has one.
pub(super) struct Meter {
    claim: Claim,
    /// How much of the answer some client has had. Any other may read that much for nothing.
    counted: u32,
    /// A reader has started since the last token was counted.
    has_new_reader: bool,
    /// The log has tokens that must wait for the limit.
    is_paused: bool,
}

impl Meter {
    pub(super) fn of(chat: &Chat, counted: u32) -> Option<Box<Self>> {
        let claim = Claim::of(chat)?;
        Some(Box::new(Self { claim, counted, has_new_reader: false, is_paused: false }))
    }
}

impl Request {
    pub(crate) fn counted_tokens(&self) -> u32 {
        self.meter.as_ref().map_or(0, |it| it.counted)
    }

    /// Sends the readers as much as the limit allows of the first `length` tokens, of which the ending
    /// counts as one.
    pub(super) fn deliver_within_limit(&mut self, context: &mut Context, length: usize) {
        let Self { meter: Some(meter), answer, details, .. } = self else { return };
        let (claim, readers) = (&meter.claim, answer.places().len());
        meter.is_paused = false;
        if let Some(place) = answer.earliest_newcomer().filter(|_| length > 0) {
            match context.quotas.check_reader(context.now, claim, meter.counted.max(place)) {
                Ok(()) => answer.start_newcomers(context, &details.chat),
                Err(wait) => meter.is_paused = wait == Wait::ForRoom,
            }
        }
        // A reader's place has been checked against the log, so its client has had those tokens.
        let Some(furthest) = answer.places().max() else { return };
        meter.counted = meter.counted.max(furthest);
        meter.has_new_reader |= answer.places().len() > readers;
        let made = answer.log.tokens.len();
        let delivery = Delivery {
            counted: meter.counted,
            ready: (made.min(length) as u32).saturating_sub(meter.counted),
            starts_reader: meter.has_new_reader,
            is_last: answer.log.finish.is_some() && length > made,
        };
        let grant = context.quotas.spend(context.now, claim, delivery);
        meter.counted += grant.tokens;
        meter.has_new_reader &= grant.tokens == 0;
        meter.is_paused |= grant.is_paused;
        let counted = meter.counted as usize;
        answer.deliver(context, if counted < made { counted.min(length) } else { length });
    }

    /// Whether it needs no worker for now, since its tokens could not be sent.
    pub(super) fn waits_for_limit(&self) -> bool {
        self.meter.as_ref().is_some_and(|it| it.is_paused) && self.may_deliver()
    }

    /// Whether its stream is to end until the limit has room. One that would have to be drawn again
    /// runs on into the log, since that could come out differently and fail it.
    pub(super) fn must_stop_for_limit(&self) -> bool {
        self.waits_for_limit()
            && matches!(self.state, State::Streaming(_) | State::Moving(_))
            && self.recovery() != Recovery::Replay
    }

    /// Gives up the stream of a paused answer.
    pub(super) fn wait_for_limit(&mut self, context: &mut Context) {
        if self.must_stop_for_limit() {
            self.end_attempt(context);
        }
        self.details.retries.paused();
    }
}

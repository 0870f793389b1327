//! Counts an answer's tokens against its tenant's limit as they are sent, and pauses it when that is used up.

use baton_protocol::{Tenant, Weight};

use super::{Context, Request, State};
use crate::Chat;
use crate::quotas::{Claim, Delivery};

/// Only the request of a tenant with a limit has one.
pub(super) struct Meter {
    claim: Claim,
    /// How much of the answer some client has had. Any other may read that much for nothing.
    counted: u32,
    /// A reader has started since the last token was counted.
    pub(super) has_new_reader: bool,
    /// The log has tokens that must wait for the limit.
    is_paused: bool,
}

impl Meter {
    pub(super) fn of(context: &mut Context, chat: &Chat) -> Option<Box<Self>> {
        let claim = Claim::of(chat);
        context.quotas.limit_of(chat.tenant)?;
        context.quotas.begin(&claim);
        Some(Box::new(Self { claim, counted: 0, has_new_reader: false, is_paused: false }))
    }

    /// Another connection has been sent so many tokens, which counted then.
    pub(super) fn skip(&mut self, tokens: u32) {
        self.counted = self.counted.max(tokens);
    }
}

impl Request {
    pub(crate) fn tenant(&self) -> Tenant {
        self.details.chat.tenant
    }

    /// Its tenant's weight or limit has changed.
    pub(crate) fn follow_terms(&mut self, context: &mut Context, weight: Weight) {
        let chat = &mut self.details.chat;
        chat.terms.weight = weight;
        context.admission.reweigh(chat.account());
        if context.quotas.limit_of(chat.tenant).is_none() {
            self.meter.take().inspect(|it| context.quotas.end(&it.claim));
        } else if self.meter.is_none() {
            self.meter = Meter::of(context, chat);
        }
    }

    /// Sends the readers as much as the limit allows of the first `length` tokens, of which the ending
    /// counts as one.
    pub(super) fn deliver_within_limit(&mut self, context: &mut Context, length: usize) {
        let Self { meter: Some(meter), answer, details, .. } = self else { return };
        let claim = &meter.claim;
        meter.is_paused = false;
        // A reader's place has been checked against the log, so its client has had those tokens.
        let Some(furthest) = answer.places().max() else { return };
        let skipped = details.chat.resume_after.map_or(0, |it| it.tokens.min(furthest));
        meter.counted = meter.counted.max(if claim.whole.is_some() { skipped } else { furthest });
        let made = answer.log.tokens.len();
        let delivery = Delivery {
            answer: answer.beginning.as_ref().map(|it| it.name),
            counted: meter.counted,
            ready: (made.min(length) as u32).saturating_sub(meter.counted),
            starts_reader: meter.has_new_reader,
            is_last: answer.log.finish.is_some() && length > made,
        };
        let grant = context.quotas.spend(context.now, claim, delivery);
        meter.counted += grant.tokens;
        meter.has_new_reader &= grant.tokens == 0;
        meter.is_paused = grant.is_paused;
        let counted = meter.counted as usize;
        answer.deliver(context, if counted < made { counted.min(length) } else { length });
    }

    /// Whether it needs no worker for now, since its tokens could not be sent.
    pub(super) fn waits_for_limit(&self) -> bool {
        self.meter.as_ref().is_some_and(|it| it.is_paused)
    }

    /// Whether its stream is to end until the limit has room.
    pub(super) fn must_stop_for_limit(&self) -> bool {
        self.waits_for_limit() && matches!(self.state, State::Streaming(_) | State::Moving(_))
    }

    /// Gives up the stream of a paused answer.
    pub(super) fn wait_for_limit(&mut self, context: &mut Context) {
        if self.must_stop_for_limit() {
            self.end_attempt(context);
        }
        self.details.retries.paused();
    }
}

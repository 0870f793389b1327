//! Counts an answer's tokens against its tenant's limit as they are sent, and pauses it when that is used up.

use baton_protocol::{Tenant, Weight};

use super::{Context, Request, State};
use crate::quotas::{Claim, Delivery};
use crate::{Chat, Update};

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
    pub(super) fn of(context: &mut Context, chat: &Chat, counted: u32) -> Option<Box<Self>> {
        let claim = Claim::of(chat);
        context.quotas.limit_of(chat.tenant)?;
        context.quotas.begin(&claim);
        Some(Box::new(Self { claim, counted, has_new_reader: false, is_paused: false }))
    }
}

impl Request {
    pub(crate) fn counted_tokens(&self) -> u32 {
        self.meter.as_ref().map_or(0, |it| it.counted)
    }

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
            self.meter = Meter::of(context, chat, 0);
        }
    }

    /// Sends the readers as much as the limit allows of the first `length` tokens, of which the ending
    /// counts as one.
    pub(super) fn deliver_within_limit(&mut self, context: &mut Context, length: usize) {
        let Self { meter: Some(meter), answer, details, .. } = self else { return };
        let (claim, readers) = (&meter.claim, answer.places().len());
        meter.is_paused = false;
        answer.start_newcomers(context, &details.chat, length);
        // A reader's place has been checked against the log, so its client has had those tokens.
        let Some(furthest) = answer.places().max() else { return };
        let skipped = details.chat.resume_after.map_or(0, |it| it.tokens.min(furthest));
        meter.counted = meter.counted.max(if claim.whole.is_some() { skipped } else { furthest });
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
        meter.is_paused = grant.is_paused;
        if grant.tokens == 0 && delivery.ready > 0 && claim.whole.is_none() {
            let started = answer.clients().take(answer.places().len()).skip(readers);
            context.updates.extend(started.map(|it| (it, Update::Paused)));
        }
        let counted = meter.counted as usize;
        answer.deliver(context, if counted < made { counted.min(length) } else { length });
    }

    /// Whether it needs no worker for now, since its tokens could not be sent.
    pub(super) fn waits_for_limit(&self) -> bool {
        self.meter.as_ref().is_some_and(|it| it.is_paused) && self.may_deliver()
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

//! The parts of the gateway that a request uses.

use std::time::Duration;

use baton_protocol::{AttemptId, Call, PromptDigest, StreamId, TtftObjective, mix};

use super::Siblings;
use crate::admission::Admission;
use crate::quotas::Quotas;
use crate::router::Router;
use crate::suspects::Suspects;
use crate::telemetry::{ModelCounters, Telemetry};
use crate::{Chat, ClientId, Update};

/// What a request borrows for one event. None of its parts knows what a request is.
pub(crate) struct Context<'a> {
    pub(crate) now: Duration,
    /// A clock that stands still while this process is paused. All of a request's times are on it,
    /// so that our own silence is not held against a worker.
    pub(crate) awake: Duration,
    /// How long the oldest token has been waiting in the inbox.
    pub(crate) inbox_delay: Duration,
    pub(crate) objective: TtftObjective,
    pub(crate) admission: &'a mut Admission,
    pub(crate) router: &'a mut Router,
    pub(crate) ids: &'a mut baton_ids::Client,
    pub(crate) quotas: &'a mut Quotas,
    pub(crate) siblings: &'a mut Siblings,
    pub(crate) suspects: &'a mut Suspects,
    pub(crate) telemetry: &'a mut Telemetry,
    pub(crate) model_counters: &'a mut ModelCounters,
    pub(crate) updates: &'a mut Vec<(ClientId, Update)>,
    pub(crate) serials: &'a mut u64,
}

impl Context<'_> {
    pub(super) fn next_serial(&mut self) -> u64 {
        *self.serials += 1;
        *self.serials
    }

    /// Names the stream that an attempt begins, so that no other gateway's has that name.
    pub(super) fn stream_of(&self, attempt: AttemptId) -> StreamId {
        StreamId(mix(self.ids.lease().get()) ^ attempt.0)
    }

    pub(super) fn is_suspect(&self, chat: &Chat) -> bool {
        self.suspects.is_nearly_barred(self.now, chat.tenant, chat.body)
    }

    /// Other gateways have heard of the faults that it was in, so a worker that they all call tells them.
    pub(super) fn clear_suspicion(&mut self, chat: &Chat) {
        let (tenant, body) = (chat.tenant, chat.body);
        if self.suspects.clear(tenant, body) {
            self.router.tell_a_hub(Call::Cleared(tenant, body));
        }
    }

    pub(super) fn prompt_digest(&self, chat: &Chat) -> PromptDigest {
        PromptDigest::of(self.router.model(), chat.prompt.name())
    }
}

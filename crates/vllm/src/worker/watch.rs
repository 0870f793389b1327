//! Tells a decode's vLLM that has hung from one whose streams only wait for their pages: it is asked
//! for a token.

use std::time::Duration;

use super::{Job, Outbox, Request};

#[derive(Default)]
pub(super) struct Watch {
    /// For how long vLLM has had work since it last spoke.
    silence: Duration,
    probe: Option<Job>,
    is_hung: bool,
}

impl Watch {
    /// vLLM has spoken, or has gone.
    pub(super) fn reset(&mut self, outbox: &mut Outbox) {
        outbox.stop(self.probe);
        *self = Self::default();
    }

    /// The verdict comes after `timeout`, which is before a gateway would try a stream elsewhere.
    pub(super) fn wait(&mut self, elapsed: Duration, timeout: Duration, outbox: &mut Outbox) {
        self.silence += elapsed;
        self.is_hung = self.silence >= timeout;
        if self.silence > timeout / 4 {
            self.probe.get_or_insert_with(|| outbox.start(Request::probe()));
        }
    }

    pub(super) fn is_probing(&self) -> bool {
        self.probe.is_some()
    }

    pub(super) fn is_hung(&self) -> bool {
        self.is_hung
    }
}

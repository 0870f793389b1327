//! Where a gateway makes its planted [`Mistake`], if it has one.

use std::time::Duration;

use baton_ids::Event;
use baton_protocol::{AttemptId, ParkedLog, Step};

use super::Gateway;
use crate::Mistake;
use crate::request::{Request, Slot};

impl Gateway {
    /// Makes it break a rule, to prove that the tests can fail.
    pub fn with_mistake(self, mistake: Mistake) -> Self {
        Self { mistake: Some(mistake), ..self }
    }

    pub(super) fn forge_commits(&mut self, now: Duration, step: &Step) {
        if self.mistake == Some(Mistake::DeliverBeforeCommit) {
            for run in &step.runs {
                self.update(now, Slot::of(run.attempt), Request::pretend_committed);
            }
        }
    }

    /// Comes before the event's own handling.
    pub(super) fn forge_outcome(&mut self, now: Duration, event: &Event) {
        let &Event::Lost { slot, run } = event else { return };
        match self.mistake {
            Some(Mistake::TakeAnyRunsOutcome) => {
                self.update(now, Slot(slot), Request::pretend_committed)
            }
            Some(Mistake::KeepTailAfterLoss) => {
                self.update(now, Slot(slot), |it, context| it.lose_and_keep_tail(context, run))
            }
            _ => {}
        }
    }

    pub(super) fn forge_log(
        &self,
        attempt: AttemptId,
        mut log: Option<ParkedLog>,
    ) -> Option<ParkedLog> {
        let request = self.requests.get(Slot::of(attempt));
        if let (Some(Mistake::AdoptUnchecked), Some(request), Some(log)) =
            (self.mistake, request, &mut log)
        {
            request.forge(log);
        }
        log
    }
}

//! The best pace that vLLM may have now, by which a prompt is refused even while it is idle.
//!
//! A vLLM that is given no work cannot show that it has recovered. So such a refusal has it measured again.

use std::time::Duration;

use baton_protocol::{BlockHash, TokenId};

use super::cost::Cost;
use super::{Event, Job, Outbox, Request};

/// After this long with no measurement, vLLM may be twice as quick as it has seemed.
const TRUSTED_FOR: Duration = Duration::from_secs(60);
const TRIAL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct BestPace {
    /// When the pace was last measured, and what it was.
    latest: Option<(Duration, f64)>,
    trial: Option<Trial>,
}

/// A prompt that is computed only to be timed.
struct Trial {
    job: Job,
    began_at: Duration,
    tokens: usize,
}

impl BestPace {
    pub(super) fn at(&self, now: Duration, cost: &Cost) -> f64 {
        match self.latest {
            Some((at, pace)) if now < at + TRUSTED_FOR => cost.pace().min(pace),
            _ => cost.pace().min(1.0) / 2.0,
        }
    }

    pub(super) fn observe(&mut self, now: Duration, took: Duration, work: Duration) {
        self.latest = Some((now, took.div_duration_f64(work)));
    }

    /// Begins a trial, unless there has just been a measurement.
    pub(super) fn measure(&mut self, now: Duration, tokens: usize, outbox: &mut Outbox) {
        if self.trial.is_none() && self.latest.is_none_or(|(at, _)| now >= at + TRIAL_INTERVAL) {
            // A new salt, so that none of it is cached.
            let salt = BlockHash(now.as_nanos().to_le_bytes());
            let request = Request::prompt(vec![TokenId(0); tokens], salt);
            self.trial = Some(Trial { job: outbox.start(request), began_at: now, tokens });
        }
    }

    pub(super) fn forget_trial(&mut self) {
        self.trial = None;
    }

    /// Returns whether that job was a trial.
    pub(super) fn handle(&mut self, now: Duration, job: Job, event: &Event, cost: &Cost) -> bool {
        let has_ended = !matches!(event, Event::Staging { .. });
        let Some(trial) = self.trial.take_if(|it| it.job == job && has_ended) else { return false };
        if matches!(event, Event::Staged { .. }) {
            self.observe(now, now - trial.began_at, cost.work(trial.tokens));
        }
        true
    }
}

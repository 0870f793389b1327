//! How long streams stood still when a worker was stopped, beyond what the model needs to compute
//! them again.

use std::time::Duration;

use baton_model::{PASS_TOKENS_MAX, Profile};

use super::Judge;
use crate::{
    chaos::fault::{FaultKind, Stop, Victim},
    record::Record,
};

const PAUSE_AFTER_KILL_MAX: Duration = Duration::from_millis(200);
const PAUSE_AFTER_FREEZE_MAX: Duration = Duration::from_secs(1);

/// Longer than any decode step, so a gap like this that spans a fault belongs to a moved stream.
const INTERRUPTION: Duration = Duration::from_millis(100);

/// One request's gap across a fault or, if it had no token yet, its wait from the fault.
struct Pause {
    length: Duration,
    /// How many had to be computed again.
    tokens: u32,
}

impl Pause {
    fn of(record: &Record, fault: Duration) -> Option<Self> {
        let connection = record.connections.first()?;
        let (first, gap) = (connection.first_token?, connection.longest_gap);
        let spans_fault = gap.began < fault + INTERRUPTION && fault < gap.began + gap.length;
        if connection.sent <= fault && fault < first {
            Some(Self { length: first - fault, tokens: record.prompt_tokens })
        } else if spans_fault && gap.length > INTERRUPTION {
            Some(Self { length: gap.length, tokens: record.prompt_tokens + gap.position })
        } else {
            None
        }
    }

    fn prefill_time(&self) -> Duration {
        let tokens = self.tokens as usize;
        let passes = (tokens / PASS_TOKENS_MAX) as u32;
        Profile::Quillmark.chunk(tokens, 0) + Profile::Quillmark.pass_overhead() * passes
    }
}

impl Judge<'_> {
    /// The model's time is for all the paused requests' tokens, shared evenly by the prefill
    /// nodes that are left.
    pub(super) fn pauses(&mut self) {
        for injected in &self.history.injected {
            let FaultKind::Stop { victim, how, .. } = injected.kind else { continue };
            let fault = injected.during.start;
            let records = self.history.tally.records.iter();
            let paused: Vec<_> = records.filter_map(|record| Pause::of(record, fault)).collect();
            let times = || paused.iter().map(Pause::prefill_time);
            let nodes = self.script.prefill - u32::from(matches!(victim, Victim::Prefill(_)));
            let model = times().fold(times().sum::<Duration>() / nodes, Duration::max);
            let longest = paused.iter().map(|pause| pause.length).max().unwrap_or_default();
            let limit = match how {
                Stop::Kill => PAUSE_AFTER_KILL_MAX,
                Stop::Freeze(_) => PAUSE_AFTER_FREEZE_MAX,
            };
            let figures = format!(
                "{} ms beyond the model's {} ms, for {} requests at {fault:.1?}; {limit:?} allowed",
                longest.saturating_sub(model).as_millis(),
                model.as_millis(),
                paused.len(),
            );
            self.require_speed("longest pause", longest < model + limit, figures);
        }
    }
}

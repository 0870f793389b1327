//! Sampled traces of requests, queued for an exporter.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

pub use baton_ids::Commit;
use tokio::sync::mpsc;

pub use crate::telemetry::{Milestone, SpanEvent};
use crate::{Code, Ending, Error, Update};

/// Beyond this, traces are dropped: a slow collector must cost the gateway nothing.
const QUEUED_TRACES_MAX: usize = 4096;

/// A dozen attempts.
const EVENTS_MAX: usize = 64;

/// The caller's span.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Parent {
    pub trace: u128,
    pub span: u64,
    pub is_sampled: bool,
}

pub struct Trace {
    pub parent: Option<Parent>,
    /// When its body had been read, and when that had become tokens.
    pub began: Duration,
    pub rendered_at: Duration,
    pub began_on_the_calendar: SystemTime,
    /// Those of its attempts.
    pub events: Vec<SpanEvent>,
    /// When the gateway heard that its first token was committed, and when that was written to its client.
    pub first_commit: Option<(Duration, Commit)>,
    pub first_write: Option<Duration>,
}

pub struct FinishedTrace {
    pub trace: Box<Trace>,
    pub ended: Duration,
    pub request_id: Box<str>,
    pub model: Arc<str>,
    /// None if the client hung up.
    pub outcome: Option<Outcome>,
}

/// A trace waits in a queue that is charged to nobody, so this can hold nothing on the heap.
#[derive(Clone, Copy)]
pub enum Outcome {
    Answered { prompt_tokens: u32, cached_tokens: u32, completion_tokens: u32 },
    Failed { code: Code, param: Option<&'static str>, reason: Option<&'static str> },
}

pub struct Tracer {
    share: f64,
    queue: mpsc::Sender<FinishedTrace>,
    dropped: Arc<AtomicU64>,
}

/// The exporter's end.
pub struct TraceQueue {
    pub traces: mpsc::Receiver<FinishedTrace>,
    /// It adds those that it cannot deliver.
    pub dropped: Arc<AtomicU64>,
}

impl Tracer {
    /// `share` of the requests without a parent are traced. The others say for themselves.
    pub fn new(share: f64) -> (Self, TraceQueue) {
        let ((queue, traces), dropped) = (mpsc::channel(QUEUED_TRACES_MAX), Arc::default());
        (Self { share, queue, dropped: Arc::clone(&dropped) }, TraceQueue { traces, dropped })
    }

    pub(super) fn begin(
        &self,
        now: Duration,
        (rendered_at, render_time): (Duration, Duration),
        parent: Option<Parent>,
    ) -> Option<Box<Trace>> {
        let by_lot = || rand::random::<f64>() < self.share;
        parent.map_or_else(by_lot, |parent| parent.is_sampled).then(|| {
            // Another thread read that time, perhaps after this one had read `now`.
            let rendered_at = rendered_at.min(now);
            let began = rendered_at.saturating_sub(render_time);
            Box::new(Trace {
                parent,
                began,
                rendered_at,
                began_on_the_calendar: SystemTime::now() - now.saturating_sub(began),
                events: Vec::new(),
                first_commit: None,
                first_write: None,
            })
        })
    }

    pub(super) fn end(&self, trace: FinishedTrace) {
        if self.queue.try_send(trace).is_err() {
            self.dropped.fetch_add(1, Relaxed);
        }
    }

    pub(super) fn dropped(&self) -> u64 {
        self.dropped.load(Relaxed)
    }
}

impl Outcome {
    pub(super) fn of(last: &Update) -> Option<Self> {
        match *last {
            Update::Finished(Ending {
                prompt_tokens, cached_tokens, completion_tokens, ..
            }) => Some(Self::Answered { prompt_tokens, cached_tokens, completion_tokens }),
            Update::Failed(ref error @ Error { code, param, .. }) => {
                Some(Self::Failed { code, param, reason: error.reason() })
            }
            _ => None,
        }
    }
}

impl Trace {
    pub(super) fn note(&mut self, event: SpanEvent) {
        if let Milestone::Committed(commit) = event.milestone {
            self.first_commit.get_or_insert((event.at, commit));
        } else if self.events.len() < EVENTS_MAX {
            self.events.push(event);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trace_begins_no_later_than_its_first_event() {
        let (now, (tracer, _queue)) = (Duration::from_secs(1), Tracer::new(1.0));
        let trace = tracer.begin(now, (2 * now, Duration::ZERO), None).unwrap();
        assert_eq!((trace.began, trace.rendered_at), (now, now));
    }
}

//! The pages that are moved only to prove a path. Sidecars tell what came of them.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::NodeId;

use super::{Job, Outbox, Request};

/// Gateways ask for samples more often than this, and for as long as a path is unproved.
const INTERVAL: Duration = Duration::from_secs(1);

/// One at a time for each source, which is `None` for this worker's own.
#[derive(Default)]
pub(super) struct Samples {
    running: BTreeMap<Job, Option<NodeId>>,
    ended_at: BTreeMap<Option<NodeId>, Duration>,
}

impl Samples {
    pub(super) fn start(
        &mut self,
        now: Duration,
        source: Option<NodeId>,
        request: Request,
        outbox: &mut Outbox,
    ) {
        self.ended_at.retain(|_, at| now < *at + INTERVAL);
        if !self.ended_at.contains_key(&source) && self.running.values().all(|it| *it != source) {
            self.running.insert(outbox.start(request), source);
        }
    }

    pub(super) fn has(&self, job: Job) -> bool {
        self.running.contains_key(&job)
    }

    pub(super) fn end(&mut self, now: Duration, job: Job) {
        self.ended_at.extend(self.running.remove(&job).map(|source| (source, now)));
    }
}

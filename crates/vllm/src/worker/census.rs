//! What a decode must know of all its streams to take one token.
//!
//! Counting that for each token would cost the square of the batch in each step. So it is counted
//! when streams come or go, and once in each step, since they grow.

use rustc_hash::FxHashMap;

use super::Job;
use super::stream::Stream;

#[derive(Default)]
pub(super) struct Census {
    /// Each job's place among the streams.
    places: FxHashMap<Job, usize>,
    /// vLLM may have paused a stream.
    pub(super) is_crowded: bool,
    /// For how many more events it holds.
    events_left: usize,
}

impl Census {
    pub(super) fn take(&mut self, streams: &[Stream], is_crowded: bool) {
        let places = streams.iter().enumerate().filter_map(|(place, it)| Some((it.job?, place)));
        self.places.clear();
        self.places.extend(places);
        (self.is_crowded, self.events_left) = (is_crowded, streams.len());
    }

    /// Call this when a stream comes, goes, or changes its job or its owner.
    pub(super) fn expire(&mut self) {
        self.events_left = 0;
    }

    pub(super) fn has_expired(&self) -> bool {
        self.events_left == 0
    }

    /// Counts an event, and returns the place of its stream.
    pub(super) fn find(&mut self, job: Job) -> Option<usize> {
        self.events_left = self.events_left.saturating_sub(1);
        self.places.get(&job).copied()
    }
}

//! What comes of a step: a frame for each gateway, and the streams that have left.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{CallerId, Step};
use baton_transfer::Cache;
use baton_transport::Memory;

use super::draws::Draws;
use super::stream::{Outcome, Stream};

/// A frame starts with room for this many, so that it seldom grows.
const FRAME_RUNS_EXPECTED: usize = 256;

pub(super) struct Stepped {
    pub(super) frames: BTreeMap<CallerId, Step>,
    pub(super) left: Vec<(Stream, Outcome)>,
    pub(super) starved: usize,
    pub(super) next_begins_at: Duration,
    runs_expected: usize,
    /// How many steps are run at once.
    burst: usize,
}

impl Stepped {
    pub(super) fn new(streams: usize, burst: usize, next_begins_at: Duration) -> Self {
        Self {
            frames: BTreeMap::new(),
            left: Vec::new(),
            starved: 0,
            next_begins_at,
            runs_expected: streams.min(FRAME_RUNS_EXPECTED),
            burst,
        }
    }

    /// Gives the stream its tokens, and adds them to its gateway's frame.
    #[inline]
    pub(super) fn run(
        &mut self,
        stream: &mut Stream,
        draws: &mut Draws,
        cache: &mut Cache<impl Memory>,
    ) -> Outcome {
        let frame = self.frames.entry(stream.answer.owner.caller).or_insert_with(|| Step {
            runs: Vec::with_capacity(self.runs_expected),
            tokens: Vec::with_capacity(self.runs_expected * self.burst),
            logprobs: None,
        });
        let outcome = stream.run(self.burst, draws, cache, frame);
        self.starved += usize::from(matches!(outcome, Outcome::Starved));
        outcome
    }
}

//! How full the decode stage is, for gateways, the lender and the operator.

use std::time::Duration;

use baton_policy::decode::{Phase, share_when_packed};
use baton_protocol::{BatchLoad, Class, Load, Owner, Priority};
use baton_runtime::Metrics;

use super::Decode;
use crate::worker::admitted::{SPARE_ONE_IN, Totals, met_by};
use crate::worker::stream::Stream;

#[derive(Default)]
pub(super) struct Counters {
    pub tokens: u64,
    pub streams_preempted: u64,
    pub streams_adopted: u64,
    pub streams_held_back: u64,
}

impl Decode {
    /// The time of a step with the streams that have been admitted, if any does not give way to that class.
    pub(in crate::worker) fn step_time_beside(
        &self,
        class: Class,
        but: Option<Owner>,
    ) -> Option<Duration> {
        let totals =
            self.limits.totals(self.streams.iter().filter(|it| Some(it.answer.owner) != but));
        let time = || self.limits.cost.time(self.limits.steps(&totals).work_met_by(class));
        (met_by(class, totals.streams) > 0).then(time)
    }

    pub(in crate::worker) fn stepping(&self) -> impl Iterator<Item = &Stream> {
        self.streams.iter().filter(|it| it.has_stepped() && !it.was_paused)
    }

    /// The time of the next step, if it has a stream that does not give way to that class.
    pub(in crate::worker) fn next_step_time(&self, class: Class) -> Option<Duration> {
        let totals = self.limits.totals(self.stepping());
        let time = || self.limits.cost.time(self.limits.steps(&totals).work);
        (met_by(class, totals.streams) > 0).then(time)
    }

    /// The blocks that streams have in the pool, and those that are on their way there.
    pub(in crate::worker) fn live_and_receiving_blocks(&self) -> [usize; 2] {
        let totals = self.totals();
        [totals.filled - totals.receiving, totals.receiving]
    }

    /// `gap` is the recent time between tokens, with what was lent.
    pub(in crate::worker) fn describe(&self, load: &mut Load, gap: Duration) {
        let (limits, totals) = (&self.limits, self.totals());
        let (cost, steps) = (&limits.cost, limits.steps(&totals));
        let in_tokens = |blocks: usize| (blocks * limits.block_tokens) as u64;
        let free_tokens =
            |class| in_tokens(limits.pool_blocks.saturating_sub(self.reserved(class, &totals)));
        (load.step_time, load.stream_time) = (cost.time(steps.work), cost.of_one_more());
        // Or an idle engine that was slow when it was measured would be the last to be given a stream.
        load.step_time *= u32::from(!self.is_measured || steps.streams > 0);
        let (gap, empty) = (gap.max(load.step_time), cost.of(0));
        let share = |class| match self.share(class, &totals) as f32 {
            0.0 => 0.0,
            share => share_when_packed(share, gap, empty, limits.objective),
        };
        (load.streams, load.decode_share) = (steps.streams as u32, share(Class::Interactive));
        load.free_tokens = free_tokens(Class::Interactive);
        load.arriving_tokens = totals.tokens_to_come as u32;
        load.batch = (steps.batch_streams > 0).then(|| BatchLoad {
            step_time: cost.time(steps.batch_work),
            streams: steps.batch_streams as u32,
            tokens: load.free_tokens - free_tokens(Class::Batch),
            decode_share: share(Class::Batch) - load.decode_share,
            ..BatchLoad::default()
        });
    }

    #[rustfmt::skip]
    pub(in crate::worker) fn metrics(&self, metrics: &mut Metrics) {
        let counters = &self.counters;
        let held = self.streams.iter().filter(|it| it.phase() == Phase::HeldBack);
        metrics.gauge("streams", "Streams in the batch", self.len());
        metrics.gauge("streams_held", "Those of them that are being held back", held.count());
        metrics.gauge("streams_batch", "Streams of batch requests", self.totals().streams.batch);
        metrics.gauge("streams_parked", "Streams that have left, and whose logs are kept", self.parked.len());
        metrics.counter("generation_tokens", "Tokens produced", counters.tokens);
        metrics.counter("streams_preempted", "Streams stopped for want of pages", counters.streams_preempted);
        metrics.counter("streams_unparked", "Parked streams that went on for another gateway", counters.streams_adopted);
        metrics.counter("streams_held_back", "Times that a stream sat out a few steps, for a tenant with a smaller share", counters.streams_held_back);
    }

    /// How full it is for that class, orphans included: its steps, its batch or its pool, whichever is fullest.
    pub(super) fn share(&self, class: Class, totals: &Totals) -> f64 {
        let streams @ 1.. = met_by(class, totals.streams) else { return 0.0 };
        let steps = self.limits.steps(totals);
        let time_max = steps.work_max(Priority::New) - steps.empty_work;
        let time = (steps.work_met_by(class) - steps.empty_work).div_duration_f64(time_max);
        let pool = self.pool_share(class, totals) / (1.0 - 1.0 / SPARE_ONE_IN as f64);
        pool.max(time).max(streams as f64 / steps.streams_max.max(1) as f64)
    }

    pub(super) fn pool_share(&self, class: Class, totals: &Totals) -> f64 {
        self.reserved(class, totals) as f64 / self.limits.pool_blocks.max(1) as f64
    }

    /// The blocks that are in use or set aside, but for those that are given up to that class.
    fn reserved(&self, class: Class, totals: &Totals) -> usize {
        let space = self.limits.space(totals, 0);
        let used = match self.limits.available {
            Some(_) => space.size - space.available,
            None => totals.filled,
        };
        // Streams share blocks, so each class is taken to have its part of those that are in use.
        let batch = if class.is_batch() { 0 } else { totals.blocks.batch };
        let given_up = batch.min(used * batch / met_by(Class::Batch, totals.blocks).max(1));
        used - given_up + met_by(class, totals.growth)
    }
}

//! What work costs on an engine, and how fast that engine really is.
//!
//! *Work* is time by the engine's cost model. The *pace* is wall time over work, for the last few passes
//! or steps, so it has freezes, page faults and a busy host in it.

use std::time::Duration;

/// Where a model has no term for attention, that at most doubles the time of a prompt of this length.
pub(super) const ATTENTION_TOKENS: u32 = 1024;

const SAMPLES_MAX: usize = 16;
const SAMPLES_MIN: usize = 3;

/// An engine that is given no work has no way to show that it has recovered.
const MEMORY: Duration = Duration::from_secs(2);

/// See [`Cost::steady`].
const DELAY_WEIGHT: f64 = 4.0;

/// The cost of a pass or of a step: a base, a part for each token that it computes, and a part for each
/// earlier token to which one of those attends.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    base: Duration,
    each: Duration,
    attention_nanos: f64,
    usual_pace: f64,
    is_steady: bool,
    measured_pace: f64,
    measured_at: Duration,
    /// A ring, with the work and the wall time of each, in seconds.
    samples: [[f64; 2]; SAMPLES_MAX],
    samples_seen: usize,
}

impl Default for Cost {
    fn default() -> Self {
        Self::new(Duration::ZERO, Duration::ZERO, 0.0, 1.0)
    }
}

impl Cost {
    /// `usual_pace` holds until another has been measured. It is zero for an engine that takes no time.
    pub fn new(base: Duration, each: Duration, attention_nanos: f64, usual_pace: f64) -> Self {
        Self {
            base,
            each,
            attention_nanos,
            usual_pace,
            is_steady: false,
            measured_pace: usual_pace,
            measured_at: Duration::ZERO,
            samples: Default::default(),
            samples_seen: 0,
        }
    }

    /// For work that always takes its usual time, unless its host is short of CPU. Such a host is uneven and
    /// must keep a margin, so its delays count several times, as a deviation does in TCP's timeout.
    pub fn steady(self) -> Self {
        Self { is_steady: true, ..self }
    }

    /// Fits a line to the times for one and for `count`. The slope stays positive, whatever the noise.
    pub fn through(one: Duration, count: u32, many: Duration) -> Self {
        let each = (many.saturating_sub(one) / (count - 1)).max(many / count / 16);
        Self::new(one.min(many).saturating_sub(each), each, 0.0, 1.0)
    }

    /// Of a whole pass or step of so many tokens, less their attention.
    pub(super) fn work(&self, count: usize) -> Duration {
        self.base + self.each * count as u32
    }

    /// What so many streams add to a step, if they hold `tokens` together.
    pub fn streams_work(&self, streams: usize, tokens: usize) -> Duration {
        let attention = (self.attention_nanos * tokens as f64).ceil() as u64;
        self.each * streams as u32 + Duration::from_nanos(attention)
    }

    /// What a chunk of `new` tokens, after `earlier` ones, adds to a pass.
    pub fn chunk_work(&self, new: usize, earlier: usize) -> Duration {
        self.streams_work(new, new * (2 * earlier + new) / 2)
    }

    /// Wall time for each unit of work.
    pub(super) fn pace(&self) -> f64 {
        self.measured_pace
    }

    /// The same for passes of that much work. A late timer adds as much to a short pass as to a long one.
    pub fn pace_for(&self, work: Duration) -> f64 {
        let mean = self.recent().iter().map(|it| it[0]).sum::<f64>() / self.recent().len() as f64;
        let part = (mean / work.as_secs_f64()).min(1.0);
        self.usual_pace + (self.measured_pace - self.usual_pace) * part
    }

    /// The work that it does in that time, or in a minute if that is less.
    pub(super) fn work_within(&self, time: Duration) -> Duration {
        time.min(Duration::from_secs(60)).div_f64(self.pace().max(0.001))
    }

    /// The wall time of that much work.
    pub(super) fn time(&self, work: Duration) -> Duration {
        work.mul_f64(self.pace())
    }

    pub(super) fn of(&self, count: usize) -> Duration {
        self.time(self.work(count))
    }

    pub(super) fn of_one_more(&self) -> Duration {
        self.time(self.each)
    }

    /// The longest that computing a sequence could take. A step's cost will do, since a token of a
    /// pass costs no more than a stream of a step.
    pub(super) fn of_sequence_at_most(&self, tokens: u32) -> Duration {
        self.of_one_more() * tokens * (1 + tokens / ATTENTION_TOKENS)
    }

    /// The pace is a trimmed mean: the worst sample is left out, so that one hiccup changes nothing.
    pub(super) fn observe(&mut self, now: Duration, work: Duration, took: Duration) {
        self.samples[self.samples_seen % SAMPLES_MAX] = [work, took].map(|it| it.as_secs_f64());
        (self.samples_seen, self.measured_at) = (self.samples_seen + 1, now);

        let delay = |[work, took]: &&[f64; 2]| took - work * self.usual_pace;
        let worst = self.recent().iter().max_by(|one, other| delay(one).total_cmp(&delay(other)));
        let worst = worst.expect("one was just added");
        let [work, took] = [0, 1].map(|part| {
            (self.recent().iter().map(|it| it[part]).sum::<f64>() - worst[part]).max(0.0)
        });
        if self.samples_seen >= SAMPLES_MIN && work > 0.0 {
            let delay = took / work - self.usual_pace;
            self.measured_pace = self.usual_pace
                + if self.is_steady { DELAY_WEIGHT * delay.max(0.0) } else { delay };
        }
    }

    /// Call this while the engine has no such work. After a while, its pace is the usual one again.
    pub fn rest(&mut self, now: Duration) {
        if now > self.measured_at + MEMORY {
            (self.measured_pace, self.samples_seen) = (self.usual_pace, 0);
        }
    }

    fn recent(&self) -> &[[f64; 2]] {
        &self.samples[..self.samples_seen.min(SAMPLES_MAX)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_hiccup_is_ignored_a_limp_is_not_and_an_idle_engine_starts_afresh() {
        let (mut cost, mut now) = (Cost::default(), Duration::ZERO);
        let mut run = |times_ms: &[u64]| {
            for took in times_ms.iter().copied().map(Duration::from_millis) {
                now += took;
                cost.observe(now, Duration::from_millis(125), took);
            }
            let mut rested = cost;
            rested.rest(now + 2 * MEMORY);
            (cost.pace(), rested.pace())
        };
        assert_eq!(run(&[125, 125, 5000, 125]), (1.0, 1.0));
        assert_eq!(run(&[500; SAMPLES_MAX]), (4.0, 1.0));
    }

    #[test]
    fn steady_work_is_never_quicker_than_usual_and_its_delays_count_four_times() {
        let pace_at = |seconds| {
            let (mut cost, took) = (Cost::default().steady(), Duration::from_secs(seconds));
            (1..=4).for_each(|count| cost.observe(count * took, Duration::from_secs(8), took));
            cost.pace()
        };
        assert_eq!([7, 8, 10].map(pace_at), [1.0, 1.0, 2.0]);
    }

    #[test]
    fn the_delay_of_short_passes_counts_for_little_in_long_ones() {
        let (mut cost, seconds) = (Cost::default(), Duration::from_secs);
        (1..=4).for_each(|count| cost.observe(seconds(12 * count), seconds(8), seconds(12)));
        assert_eq!([4, 8, 64].map(|it| cost.pace_for(seconds(it))), [1.5, 1.5, 1.0625]);
    }
}

//! How fast this machine really is.
//!
//! Work is counted in the time that the `quillmark` profile gives it. The pace is wall time over
//! work, for the last few passes or steps, so it has freezes, page faults and a busy host in it.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::Profile;

/// Gives a pass or a step its amount of work.
pub(crate) const WORK: Profile = Profile::Quillmark;

const SAMPLES_MAX: usize = 16;
const SAMPLES_MIN: usize = 3;

/// A machine that is given no work has no way to show that it has recovered.
const MEMORY: Duration = Duration::from_secs(2);

pub(crate) struct Pace {
    /// The pace that the fake model keeps by sleeping.
    intended: f64,
    measured: f64,
    measured_at: Duration,
    samples: VecDeque<Sample>,
}

#[derive(Clone, Copy)]
struct Sample {
    work: Duration,
    took: Duration,
}

impl Pace {
    pub(crate) fn new(profile: Profile, slowdown: f64) -> Self {
        let intended = match profile {
            Profile::Quillmark => slowdown,
            Profile::Instant => 0.0,
        };
        Self { intended, measured: intended, measured_at: Duration::ZERO, samples: VecDeque::new() }
    }

    pub(crate) fn is_instant(&self) -> bool {
        self.intended == 0.0
    }

    /// How long the model sleeps for this work.
    pub(crate) fn model_time(&self, work: Duration) -> Duration {
        work.mul_f64(self.intended)
    }

    /// Wall time for each unit of work.
    pub(crate) fn ratio(&self, now: Duration) -> f64 {
        if now - self.measured_at > MEMORY { self.intended } else { self.measured }
    }

    /// The same for passes of that much work. A late timer adds as much to a short pass as to a long one.
    pub(crate) fn ratio_for(&self, now: Duration, work: Duration) -> f64 {
        let sampled = self.samples.iter().map(|sample| sample.work).sum::<Duration>();
        let part = sampled.div_duration_f64(work * self.samples.len().max(1) as u32).min(1.0);
        self.intended + (self.ratio(now) - self.intended) * part
    }

    pub(crate) fn expected_time(&self, now: Duration, work: Duration) -> Duration {
        work.mul_f64(self.ratio(now))
    }

    /// A trimmed mean: the worst sample is left out, so that one hiccup changes nothing.
    pub(crate) fn observe(&mut self, now: Duration, work: Duration, took: Duration) {
        if now.saturating_sub(self.measured_at + took) > MEMORY {
            self.samples.clear();
        } else if self.samples.len() == SAMPLES_MAX {
            self.samples.pop_front();
        }
        self.samples.push_back(Sample { work, took });
        self.measured_at = now;

        let delay = |sample: &&Sample| sample.took.saturating_sub(self.model_time(sample.work));
        let worst = self.samples.iter().max_by_key(delay).expect("one was just added");
        let work = self.samples.iter().map(|sample| sample.work).sum::<Duration>() - worst.work;
        let took = self.samples.iter().map(|sample| sample.took).sum::<Duration>() - worst.took;
        let is_enough = self.samples.len() >= SAMPLES_MIN;
        self.measured = if is_enough { took.div_duration_f64(work) } else { self.intended };
    }
}

/// The share of recent time that something has taken: an exponential moving average.
#[derive(Default)]
pub(crate) struct Utilisation {
    share: f32,
    updated_at: Duration,
}

impl Utilisation {
    const TIME_CONSTANT: Duration = Duration::from_secs(5);

    pub(crate) fn add(&mut self, now: Duration, time: Duration) {
        (self.share, self.updated_at) =
            (self.at(now) + time.div_duration_f32(Self::TIME_CONSTANT), now);
    }

    pub(crate) fn at(&self, now: Duration) -> f32 {
        self.share * (-(now - self.updated_at).div_duration_f32(Self::TIME_CONSTANT)).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_hiccup_is_ignored_a_limp_is_not_and_an_idle_machine_starts_afresh() {
        let (mut pace, mut now) = (Pace::new(Profile::Quillmark, 1.0), Duration::ZERO);
        let mut run = |times_ms: &[u64]| {
            for took in times_ms.iter().copied().map(Duration::from_millis) {
                now += took;
                pace.observe(now, Duration::from_millis(25), took);
            }
            (pace.ratio(now), pace.ratio(now + 2 * MEMORY))
        };
        assert_eq!(run(&[25, 25, 5000, 25]), (1.0, 1.0));
        assert_eq!(run(&[100; SAMPLES_MAX]), (4.0, 1.0));
    }

    #[test]
    fn the_delay_of_short_passes_counts_for_little_in_long_ones() {
        let (mut pace, ms) = (Pace::new(Profile::Quillmark, 1.0), Duration::from_millis);
        (1..=4).for_each(|count| pace.observe(ms(12 * count), ms(8), ms(12)));
        assert_eq!([4, 8, 64].map(|it| pace.ratio_for(ms(48), ms(it))), [1.5, 1.5, 1.0625]);
    }
}

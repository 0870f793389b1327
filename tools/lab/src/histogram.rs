//! Durations in bulk: small when saved, and mergeable.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

/// Exact to `DIGITS` significant figures, and never lower than the truth.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Saved", into = "Saved")]
pub struct Histogram<const DIGITS: u8 = 2> {
    counts: hdrhistogram::Histogram<u64>,
    /// Exact, where the buckets would round it up.
    max_us: u64,
}

/// Only the buckets that are in use, since a timeline holds a histogram for every second.
#[derive(Serialize, Deserialize)]
struct Saved {
    /// Each bucket's highest value, in microseconds, and its count.
    counts: Vec<(u64, u64)>,
    max_us: u64,
}

impl<const DIGITS: u8> Histogram<DIGITS> {
    pub fn add(&mut self, duration: Duration) {
        self.add_many(duration, 1);
    }

    pub fn add_many(&mut self, duration: Duration, count: u64) {
        let value_us = duration.as_micros() as u64;
        self.counts.record_n(value_us, count).expect("the histogram grows as needed");
        self.max_us = self.max_us.max(value_us);
    }

    pub fn merge(&mut self, other: &Self) {
        self.counts.add(&other.counts).expect("the histogram grows as needed");
        self.max_us = self.max_us.max(other.max_us);
    }

    pub fn count(&self) -> u64 {
        self.counts.len()
    }

    pub fn max(&self) -> Duration {
        Duration::from_micros(self.max_us)
    }

    pub fn percentile(&self, percent: f64) -> Duration {
        Duration::from_micros(self.counts.value_at_percentile(percent).min(self.max_us))
    }

    pub fn percentiles(&self) -> Percentiles {
        let at = |percent| self.percentile(percent).as_micros() as f64 / 1000.0;
        Percentiles {
            count: self.count(),
            p50_ms: at(50.0),
            p90_ms: at(90.0),
            p99_ms: at(99.0),
            p999_ms: at(99.9),
            max_ms: self.max_us as f64 / 1000.0,
        }
    }
}

impl<const DIGITS: u8> Default for Histogram<DIGITS> {
    fn default() -> Self {
        Self { counts: hdrhistogram::Histogram::new(DIGITS).expect("at most 5 digits"), max_us: 0 }
    }
}

impl<const DIGITS: u8> From<Saved> for Histogram<DIGITS> {
    fn from(saved: Saved) -> Self {
        let mut histogram = Self::default();
        for (value_us, count) in saved.counts {
            histogram.add_many(Duration::from_micros(value_us.min(saved.max_us)), count);
        }
        histogram
    }
}

impl<const DIGITS: u8> From<Histogram<DIGITS>> for Saved {
    fn from(histogram: Histogram<DIGITS>) -> Self {
        let buckets = histogram.counts.iter_recorded();
        let counts = buckets.map(|at| (at.value_iterated_to(), at.count_at_value())).collect();
        Self { counts, max_us: histogram.max_us }
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, p50_ms, p90_ms, p99_ms, max_ms, .. } = self;
        match count {
            0 => formatter.write_str("none"),
            _ => write!(
                formatter,
                "p50 {p50_ms:.1}, p90 {p90_ms:.1}, p99 {p99_ms:.1}, max {max_ms:.1} ms, of {count}"
            ),
        }
    }
}

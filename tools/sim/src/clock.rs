//! A process's own clock, which counts from its start.

use std::time::Duration;

/// The rate of a clock that keeps the world's time.
const TRUE_RATE: u32 = 1000;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    /// At this time of the world's it read `reading`.
    set_at: Duration,
    reading: Duration,
    /// In thousandths.
    rate: u32,
}

impl Clock {
    pub(crate) fn started_at(now: Duration) -> Self {
        Self { set_at: now, reading: Duration::ZERO, rate: TRUE_RATE }
    }

    pub(crate) fn gaining(self, thousandths: i32) -> Self {
        Self { rate: TRUE_RATE.strict_add_signed(thousandths), ..self }
    }

    pub(crate) fn read(&self, now: Duration) -> Duration {
        let elapsed = now - self.set_at;
        self.reading
            + if self.rate == TRUE_RATE { elapsed } else { elapsed * self.rate / TRUE_RATE }
    }

    /// The world's time by which it reads at least `reading`.
    pub(crate) fn when(&self, reading: Duration) -> Duration {
        let nanoseconds = reading.saturating_sub(self.reading).as_nanos() as u64;
        let elapsed = (nanoseconds * u64::from(TRUE_RATE)).div_ceil(self.rate.into());
        self.set_at + Duration::from_nanos(elapsed)
    }

    /// The world calls `now` zero.
    pub(crate) fn rewind(&mut self, now: Duration) {
        (self.reading, self.set_at) = (self.read(now), Duration::ZERO);
    }
}

//! How busy the log keeps a replica's thread. Every replica applies the same log, so each knows that of the others.
//!
//! A busy thread is often late. An election then helps nobody, and every gateway sends its commands again.

use std::time::Duration;

/// Work is forgotten over about this long.
const MEMORY: Duration = Duration::from_secs(2);

/// The shares of a thread's time at which a table begins to be busy, and is wholly so.
const BUSY_FROM: f64 = 0.05;
const BUSY_AT: f64 = 0.5;

const PATIENCE_MAX: Duration = Duration::from_millis(300);

/// Each entry costs every replica a wake-up, a sync and two messages, whatever its size.
const GATHERING_TIME_MAX: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    share: f64,
}

impl Load {
    pub fn add(&mut self, work: Duration) {
        self.share = (self.share + work.div_duration_f64(MEMORY)).min(1.0);
    }

    pub fn pass(&mut self, time: Duration) {
        self.share /= 1.0 + time.div_duration_f64(MEMORY);
    }

    /// How much longer than an election timeout another replica may be silent.
    pub fn patience(self) -> Duration {
        self.part_of(PATIENCE_MAX)
    }

    /// For how long proposals should gather.
    pub fn gathering_time(self) -> Duration {
        self.part_of(GATHERING_TIME_MAX)
    }

    fn part_of(self, most: Duration) -> Duration {
        most.mul_f64(((self.share - BUSY_FROM) / (BUSY_AT - BUSY_FROM)).clamp(0.0, 1.0))
    }
}

//! What time it is in a table, by a gateway's own clock.
//!
//! Each answer to a renewal has the table's time at some moment after that was asked for. Table time
//! never runs fast, so counting on from the question gives a time that the table has not passed.

use std::time::Duration;

use crate::allowing_for_drift;

#[derive(Clone, Debug, Default)]
pub(super) struct Clock {
    /// When the table's time was last asked for, and what it was then at most.
    reading: Option<(Duration, Duration)>,
}

impl Clock {
    pub(super) fn set(&mut self, now: Duration, asked_at: Duration, time: Duration) {
        // A slow answer says less than was known before.
        let earliest = time.saturating_sub(now.saturating_sub(asked_at));
        let time = self.latest(asked_at).unwrap_or(time).clamp(earliest, time);
        self.reading = Some((asked_at, time));
    }

    /// The table's time is no later than this, so nothing that is dated by it seems older than it is.
    pub(super) fn latest(&self, now: Duration) -> Option<Duration> {
        self.reading.map(|(at, time)| time + allowing_for_drift(now.saturating_sub(at)))
    }

    /// For hints, which may seem a little older or younger than they are. While table time stands still,
    /// every gateway's estimate goes on alike.
    pub(super) fn estimate(&self, now: Duration) -> Option<Duration> {
        self.reading.map(|(at, time)| time + now.saturating_sub(at))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_table_never_passes_the_latest_time_however_late_its_answers_are() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut wait = || Duration::from_millis(1 << random.random_range(0..20));
        for percent in [99, 100, 101] {
            let time_at = |now: Duration| Duration::from_secs(5) + now / 100 * percent;
            let (mut clock, mut now) = (Clock::default(), Duration::ZERO);
            for _ in 0..1000 {
                let (asked_at, applied_at) = (now, now + wait());
                now = applied_at + wait();
                clock.set(now, asked_at, time_at(applied_at));
                now += wait();
                assert!(clock.latest(now) >= Some(time_at(now)));
            }
        }
    }
}

//! A clock that stops while its process does, so that a pause is held against no client and no peer.
//!
//! Leases, a client's own deadline, a cancel's age and a drain's limit are on real time instead.

use std::pin::pin;
use std::sync::OnceLock;
use std::time::Duration;

use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};

use crate::{Mutex, side_thread};

/// A longer gap between two looks at the time means that this process was paused.
pub const PAUSE_MIN: Duration = Duration::from_millis(200);

/// With the time from which it counts.
static PROCESS: OnceLock<(Instant, Mutex<AwakeClock>)> = OnceLock::new();

/// For a state machine, which is given the time. It must be read more often than [`PAUSE_MIN`].
#[derive(Default)]
pub struct AwakeClock {
    read_at: Duration,
    paused_for: Duration,
}

impl AwakeClock {
    /// `now`, less the time for which this process has been paused.
    #[inline]
    pub fn read(&mut self, now: Duration) -> Duration {
        let gap = now - std::mem::replace(&mut self.read_at, now);
        self.paused_for += gap.saturating_sub(PAUSE_MIN);
        now - self.paused_for
    }

    /// The real time of the last reading.
    pub fn read_at(&self) -> Duration {
        self.read_at
    }
}

/// Until this is called, [`awake_now`] runs on through a pause.
pub fn watch_for_pauses() {
    PROCESS.get_or_init(|| (Instant::now(), Mutex::default()));
    side_thread().spawn(async {
        loop {
            sleep(PAUSE_MIN / 2).await;
            awake_now();
        }
    });
}

/// The time on this process's own [`AwakeClock`]. Compare it with no other clock's.
pub fn awake_now() -> Instant {
    let Some((began, clock)) = PROCESS.get() else { return Instant::now() };
    let mut clock = clock.lock();
    *began + clock.read(began.elapsed())
}

/// As tokio's `timeout`, by [`awake_now`].
pub async fn awake_timeout<T>(
    limit: Duration,
    future: impl Future<Output = T>,
) -> Result<T, Elapsed> {
    let (mut future, began, mut left) = (pin!(future), awake_now(), limit);
    loop {
        let result = timeout(left, &mut future).await;
        if result.is_ok() {
            return result;
        }
        left = limit.saturating_sub(awake_now() - began);
        if left.is_zero() {
            return result;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_counts_only_as_the_longest_gap_that_is_none() {
        let mut clock = AwakeClock::default();
        let times = [100, 300, 60_300, 60_400].map(|it| clock.read(Duration::from_millis(it)));
        assert_eq!(times.map(|it| it.as_millis()), [100, 300, 500, 600]);
    }
}

//! Slows down clients that have no key and keep reconnecting.
//!
//! Nothing says whose a connection is until its head has been read, and by then most of its cost has
//! been paid. What is left to hold back is the reply, without which such a client does not come again.
//! This is the generic cell rate algorithm, except that it delays and never refuses.

use std::time::{Duration, Instant};

/// A connection with one request takes about 50 µs, so this is a quarter of a thread.
const INTERVAL: Duration = Duration::from_micros(200);
const BURST: Duration = Duration::from_millis(50);

/// A client that does not wait for replies must not run up a debt that others' health checks pay.
const DELAY_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Pacer {
    paid_until: Option<Instant>,
}

impl Pacer {
    /// How long one more connection's first reply is to wait.
    pub(super) fn delay(&mut self, now: Instant) -> Duration {
        let ahead =
            self.paid_until.map_or(Duration::ZERO, |until| until.saturating_duration_since(now));
        let ahead = (ahead + INTERVAL).min(BURST + DELAY_MAX);
        self.paid_until = Some(now + ahead);
        ahead.saturating_sub(BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_answered_at_once_and_a_flood_is_paced_and_soon_forgotten() {
        let (mut pacer, now) = (Pacer::default(), Instant::now());
        let delays = Vec::from_iter((0..100_000).map(|_| pacer.delay(now)));
        assert_eq!(
            [delays[249], delays[1249], delays[99_999]],
            [Duration::ZERO, 1000 * INTERVAL, DELAY_MAX]
        );
        assert_eq!(pacer.delay(now + DELAY_MAX + BURST), Duration::ZERO);
    }
}

//! How many transfers a worker may have under way: TCP's congestion window, in attempts.
//!
//! A sender admits against its own link. This covers what no one worker can measure, such as a
//! receiver that is short of CPU, a NIC that holds its writes, or a link that many share.

use std::time::Duration;

/// A worker's window has no limit until something goes wrong.
pub(super) struct Window {
    size: f32,
    slow_start_until: f32,
    cut_at: Duration,
    /// A transfer that it took part in went wrong, and none has gone right since.
    is_probing: bool,
}

impl Default for Window {
    fn default() -> Self {
        let (size, cut_at) = (f32::INFINITY, Duration::ZERO);
        Self { size, slow_start_until: size, cut_at, is_probing: false }
    }
}

impl Window {
    pub(super) fn has_room(&self, transfers: u32) -> bool {
        (transfers + 1) as f32 <= self.size
    }

    pub(super) fn is_probing(&self) -> bool {
        self.is_probing
    }

    pub(super) fn succeeded(&mut self, is_on_time: bool) {
        let is_slow_start = self.size < self.slow_start_until;
        if is_on_time || self.is_probing {
            self.size += if is_slow_start { 1.0 } else { self.size.recip() };
        }
        self.is_probing = false;
    }

    /// Halves it, once for all the transfers that are late together.
    pub(super) fn late(&mut self, now: Duration, late_after: Duration, transfers: u32) {
        if now - self.cut_at > late_after && !self.is_probing {
            self.size = (self.size.min(transfers as f32) / 2.0).max(1.0);
            (self.slow_start_until, self.cut_at) = (self.size, now);
        }
    }

    /// One at a time, until one gets through.
    pub(super) fn failed(&mut self) {
        (self.size, self.is_probing) = (1.0, true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_has_failed_gets_one_transfer_and_twice_as_many_with_each_round_that_succeeds()
    {
        let mut window = Window::default();
        assert!(window.has_room(100_000));
        window.failed();
        for size in [1, 2, 4, 8, 16] {
            assert!(window.has_room(size - 1) && !window.has_room(size));
            (0..size).for_each(|_| window.succeeded(true));
        }
    }

    #[test]
    fn transfers_that_are_late_together_halve_it_once_and_it_grows_back_by_one_a_round() {
        let (mut window, now) = (Window::default(), Duration::from_secs(1));
        (0..40).for_each(|_| window.late(now, now / 2, 40));
        (0..40).for_each(|_| window.succeeded(false));
        assert!(window.has_room(19) && !window.has_room(20));
        (0..21).for_each(|_| window.succeeded(true));
        assert!(window.has_room(20) && !window.has_room(21));
    }
}

//! A congestion window on a gateway's commands to the table.
//!
//! Running streams' tokens and cancels wait in the same queue as opens. So while the table is behind, new
//! requests are refused. A table that is only slow to sync has no queue, and is not spared anything.

use std::time::Duration;

/// An outcome that takes longer is late.
pub(super) const LATE_AFTER: Duration = Duration::from_millis(120);

/// After a late outcome, the window is cut to give this wait.
const WAIT_AFTER_CUT: Duration = Duration::from_millis(40);

/// The window grows while the wait is shorter than this. It must be above what a busy
/// network and gateway take by themselves, or the window would stay small beside a table that has room.
const WAIT_WANTED: Duration = Duration::from_millis(80);

/// With fewer commands pending, a late outcome is not blamed on their number.
const BLAMED_FROM_PENDING: usize = 256;
const WINDOW_MIN: usize = 32;

/// A window that has not been full for this long is dropped.
const WINDOW_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Congestion {
    window: usize,
    until: Duration,
}

impl Congestion {
    /// Whether a gateway with so many commands pending should open no more IDs.
    pub(super) fn is_full(&self, now: Duration, pending: usize) -> bool {
        now < self.until && pending >= self.window
    }

    /// `count` of the `pending` commands have had their outcomes, the last of them after `wait` in a queue.
    pub(super) fn observe(&mut self, now: Duration, pending: usize, count: usize, wait: Duration) {
        if wait > LATE_AFTER && (pending >= BLAMED_FROM_PENDING || self.is_full(now, pending)) {
            let fitting = pending as f32 * WAIT_AFTER_CUT.div_duration_f32(wait);
            *self = Self { window: WINDOW_MIN.max(fitting as usize), until: now + WINDOW_LIFETIME };
        } else if self.is_full(now, pending) {
            self.until = now + WINDOW_LIFETIME;
        }
        if wait < WAIT_WANTED {
            self.window += count.div_ceil(8);
        }
    }
}

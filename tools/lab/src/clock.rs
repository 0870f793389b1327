//! Keeping to a timetable, on threads that are not the clients'.

use std::{thread::sleep, time::Instant};

/// Returns at once if `due` has passed.
pub fn sleep_until(due: Instant) {
    sleep(due.saturating_duration_since(Instant::now()));
}

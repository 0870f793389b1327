//! Notices that this process has been paused.

use std::mem;
use std::ops::Range;
use std::time::Duration;

use baton_runtime::PAUSE_MIN;

/// A gateway that has run for so long has read what came while it was paused, unless it is short of CPU.
const CATCHING_UP: Duration = Duration::from_millis(800);

/// The ID of a cancel that has waited for so long may be in use again.
pub(super) const UNREAD_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub(super) struct Pauses {
    seen_at: Duration,
    /// When the earliest pause began that it may not have caught up with.
    began_at: Duration,
    /// For how much longer it must run, to have caught up.
    behind_for: Duration,
    /// From the start of the first to the end of the last of its latest pauses, which were under a minute apart.
    latest: Range<Duration>,
}

impl Pauses {
    /// Whether a pause has just ended.
    pub(super) fn observe(&mut self, now: Duration) -> bool {
        let seen_at = mem::replace(&mut self.seen_at, now);
        let gap = now.saturating_sub(seen_at);
        if gap > CATCHING_UP {
            (self.began_at, self.behind_for) =
                (self.unread_since().unwrap_or(seen_at), CATCHING_UP);
            let is_next = !self.latest.is_empty() && seen_at < self.latest.end + UNREAD_MAX;
            self.latest = if is_next { self.latest.start } else { seen_at }..now;
        } else {
            self.behind_for = self.behind_for.saturating_sub(gap);
        }
        gap > PAUSE_MIN
    }

    /// For how long a pause may have kept a message in its socket, which may itself have said `age_max`.
    pub(super) fn unread_for(&self, now: Duration, age_max: Option<Duration>) -> Duration {
        let met = age_max.filter(|&age| age > now.saturating_sub(self.latest.end));
        let by_socket = met.map(|age| age.min(now.saturating_sub(self.latest.start)));
        let by_socket = by_socket.filter(|&age| age >= UNREAD_MAX && !self.latest.is_empty());
        by_socket.or(self.unread_since().map(|at| now.saturating_sub(at))).unwrap_or_default()
    }

    fn unread_since(&self) -> Option<Duration> {
        (!self.behind_for.is_zero()).then_some(self.began_at)
    }
}

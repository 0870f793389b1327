//! Notices that this process has been paused.

use std::mem;
use std::time::Duration;

/// A longer gap between two calls means that this process was paused.
const PAUSE_MIN: Duration = Duration::from_millis(200);

/// A gateway that has run for so long has read what came while it was paused.
const CATCHING_UP: Duration = Duration::from_millis(800);

#[derive(Clone, Debug, Default)]
pub(super) struct Pauses {
    seen_at: Duration,
    /// When the earliest pause began that it may not have caught up with.
    began_at: Duration,
    /// For how much longer it must run, to have caught up.
    behind_for: Duration,
}

impl Pauses {
    /// Whether a pause has just ended.
    pub(super) fn observe(&mut self, now: Duration) -> bool {
        let seen_at = mem::replace(&mut self.seen_at, now);
        let gap = now.saturating_sub(seen_at);
        if gap > CATCHING_UP {
            (self.began_at, self.behind_for) =
                (self.unread_since().unwrap_or(seen_at), CATCHING_UP);
        } else {
            self.behind_for = self.behind_for.saturating_sub(gap);
        }
        gap > PAUSE_MIN
    }

    /// Since when anything that is read now may have lain in its socket, if there has been a pause.
    pub(super) fn unread_since(&self) -> Option<Duration> {
        (!self.behind_for.is_zero()).then_some(self.began_at)
    }
}

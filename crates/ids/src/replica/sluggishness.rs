//! Decides when a leader is too slow to keep leading.
//!
//! Raft replaces only a leader that is silent. One whose commits outlast a gateway's wait serves nobody either.

use std::time::Duration;

/// A commit that takes longer, besides its wait for the disks and for earlier entries, is slow. It is timed by ticks, and so a
/// little short.
const COMMIT_TIME_MAX: Duration = Duration::from_millis(60);

/// A leader resigns once all of its commits have been slow for so long.
const TIMEOUT: Duration = Duration::from_secs(1);

/// Its successors may be as slow, so a replica resigns only once in so long.
const RESIGNATION_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Sluggishness {
    /// The entry that is being timed, and for how long it has been seen to wait.
    timed: (u64, Duration),
    slow_for: Duration,
    stays_for: Duration,
}

impl Sluggishness {
    /// Lets that much time pass. A leader gives the last entry of its log, and the last that is committed.
    pub fn must_resign(
        &mut self,
        time: Duration,
        log_ends: Option<(u64, u64)>,
        excused: Duration,
    ) -> bool {
        self.stays_for = self.stays_for.saturating_sub(time);
        let Some((last, committed)) = log_ends else {
            *self = Self { stays_for: self.stays_for, ..Self::default() };
            return false;
        };
        let (entry, waited) = &mut self.timed;
        if committed < *entry {
            *waited += time;
            return false;
        }
        // One long wait may be a pause, after which all is well.
        let counted = waited.saturating_sub(excused).min(TIMEOUT / 4);
        self.slow_for =
            if counted > COMMIT_TIME_MAX { self.slow_for + counted } else { Duration::ZERO };
        self.timed = (last, Duration::ZERO);
        let must_resign = self.slow_for >= TIMEOUT && self.stays_for.is_zero();
        if must_resign {
            self.stays_for = RESIGNATION_INTERVAL;
        }
        must_resign
    }
}

//! Decides which ticks count towards an election, so that one succeeds over slow disks and links too.

use std::time::Duration;

/// The unit of Raft's clock. A replica sleeps through the ticks at which nothing is due.
pub(super) const TICK: Duration = Duration::from_millis(5);

/// After a vote that elects nobody, each ordinal waits this much longer than the one before, on top of its stagger.
const SPLIT_STAGGER_TICKS: u32 = 5;

/// Slower disks than this are left to the stretching of timeouts.
const DISK_WAIT_MAX: Duration = Duration::from_secs(1);

/// After so many election timeouts with no commit, each voter has failed to be elected several times.
const STRETCH_AFTER_TIMEOUTS: u32 = 8;

/// No election timeout is stretched beyond this.
const STRETCHED_TIMEOUT_MAX: Duration = Duration::from_millis(1500);

pub(super) struct Timeouts {
    election_timeout: Duration,
    /// How long a vote may wait for a disk: for the write in flight, and then for its own.
    disk_wait: Duration,
    /// For how long the log's entries may keep another replica from answering.
    backlog: Duration,
    /// No tick counts for so long.
    pause: Duration,
    /// It has paused for another's campaign since it last had a leader or cast a vote.
    has_yielded: bool,
    /// For how long a majority has been in touch with no commit.
    still_for: Duration,
    ticks_uncounted: u32,
}

impl Timeouts {
    pub fn new(election_timeout: Duration) -> Self {
        Self {
            election_timeout,
            disk_wait: Duration::ZERO,
            backlog: Duration::ZERO,
            pause: Duration::ZERO,
            has_yielded: false,
            still_for: Duration::ZERO,
            ticks_uncounted: 0,
        }
    }

    pub fn set_delays(&mut self, sync_time: Duration, backlog: Duration) {
        (self.disk_wait, self.backlog) = ((2 * sync_time).min(DISK_WAIT_MAX), backlog);
    }

    pub fn note_commit(&mut self) {
        self.still_for = Duration::ZERO;
    }

    pub fn note_stillness(&mut self, time: Duration) {
        self.still_for += time;
    }

    pub fn note_leader(&mut self) {
        (self.pause, self.has_yielded) = (self.backlog, false);
    }

    pub fn note_resignation(&mut self) {
        self.pause = self.pause.saturating_sub(self.backlog);
    }

    /// That candidate will be silent until its disk has its vote. To stand meanwhile would split the votes.
    pub fn note_pre_vote_granted(&mut self) {
        if !std::mem::replace(&mut self.has_yielded, true) {
            self.pause = self.pause.max(self.disk_wait);
        }
    }

    /// The other voters' disks now need their time.
    pub fn note_vote_synced(&mut self, ordinal: usize) {
        let stagger = TICK * SPLIT_STAGGER_TICKS * ordinal as u32;
        (self.pause, self.has_yielded) = (self.disk_wait + stagger, false);
    }

    /// A leader is about to count who has answered it.
    pub fn note_roll_call(&mut self) {
        self.pause = self.pause.max(self.backlog);
    }

    /// Lets a tick pass, and says whether it counts.
    pub fn counts_tick(&mut self) -> bool {
        if let Some(left) = self.pause.checked_sub(TICK) {
            self.pause = left;
            return false;
        }
        self.ticks_uncounted = (self.ticks_uncounted + 1) % self.stretch();
        self.ticks_uncounted == 0
    }

    /// By what factor to lengthen election timeouts. The links may only be too slow for them.
    fn stretch(&self) -> u32 {
        let round = self.election_timeout + self.disk_wait / 2;
        let failures = self.still_for.div_duration_f64(round * STRETCH_AFTER_TIMEOUTS);
        let most = STRETCHED_TIMEOUT_MAX.div_duration_f64(self.election_timeout).max(1.0);
        (1.0 + failures).min(most) as u32
    }
}

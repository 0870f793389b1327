//! A sampled answer outlasts its minute if its client may have been unable to renew it.
//!
//! Any gateway may be refusing that client's retries, or have an error for it that cannot get through. So while one is
//! out of touch with the table, no sampled answer is forgotten. It is kept only for its own body: any other may have its ID.

use std::time::Duration;

use baton_protocol::GRACE_MAX;
use minicbor::{Decode, Encode};

use crate::MEMORY;

/// A gateway that has not renewed its lease for so long is out of touch.
pub(crate) const SILENT_AFTER: Duration = Duration::from_secs(3);

/// After a cut, TCP may wait for as long again before it sends, and at most for this long.
const RETRANSMISSION_WAIT_MAX: Duration = Duration::from_secs(120);

/// A grace period, by the clock of the table or of one gateway.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct Grace {
    /// It is for the answers whose minute has ended since.
    #[n(0)]
    since: Duration,
    #[n(1)]
    until: Duration,
}

impl Grace {
    /// Whether a sampled answer whose minute ended then is still kept.
    pub fn covers(self, now: Duration, expired_at: Duration) -> bool {
        self.since < expired_at && now < self.until.min(expired_at + GRACE_MAX)
    }

    /// Some gateway has been unable to open IDs since then.
    pub(crate) fn note_silence(&mut self, now: Duration, since: Duration) {
        let silence = now.saturating_sub(since);
        if silence >= SILENT_AFTER {
            self.extend(now, (silence, MEMORY + silence.min(RETRANSMISSION_WAIT_MAX)));
        }
    }

    /// How long ago it began, and how much is left. None if it is over.
    pub(crate) fn span(self, now: Duration) -> Option<(Duration, Duration)> {
        (now < self.until).then(|| (now.saturating_sub(self.since), self.until - now))
    }

    /// Adds such a [span](Self::span).
    pub(crate) fn extend(&mut self, now: Duration, (age, left): (Duration, Duration)) {
        let since = now.saturating_sub(age);
        if since >= self.until {
            self.since = since;
        }
        self.until = self.until.max(now + left.min(GRACE_MAX));
    }

    /// Gives up the answers that it has kept so far.
    pub(crate) fn restart(&mut self, now: Duration) {
        self.since = now;
    }
}

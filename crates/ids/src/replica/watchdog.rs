//! Decides when a replica must give up its table, so that a new one can be founded.
//!
//! It never does while a majority of the table's voters are heard of, however long they elect nobody.

use std::time::Duration;

use super::member::Member;
use super::peers::{Peers, Presence};

/// How long a majority of voters must be seen to be gone. A dead process's late hello can make it seem so.
const GONE_FOR: Duration = Duration::from_secs(1);

/// How long a majority of ordinals wait for silent voters, once they are too few voters themselves.
/// One of them has then restarted, so a majority has failed.
const SILENT_FOR: Duration = Duration::from_secs(10);

/// After so many election timeouts with no commit, each voter has failed to be elected several times.
const STRETCH_AFTER_TIMEOUTS: u32 = 8;

/// No election timeout is stretched beyond this.
const STRETCHED_TIMEOUT_MAX: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Watchdog {
    /// The last entry that any replica of the table is known to have committed.
    committed: u64,
    /// All three count only while a majority of ordinals are in touch.
    still_for: Duration,
    silent_for: Duration,
    gone_for: Duration,
}

impl Watchdog {
    /// Lets that much time pass, and says whether the table is stuck. A replica that is merely cut
    /// off keeps its state, however long that lasts.
    pub fn is_stuck(&mut self, time: Duration, member: &Member, peers: &Peers) -> bool {
        let table = member.table.id();
        let others = peers.of(table).map(|(_, report)| report);
        let committed =
            others.clone().map(|it| it.applied).fold(member.consensus.committed(), u64::max);
        if committed > self.committed {
            *self = Self { committed, ..Self::default() };
        } else if peers.has_majority() {
            self.still_for += time;
            // This replica may be behind, and not know today's voters.
            let own = peers.majority_of(table, member.members());
            let majority =
                others.map(|it| peers.majority_of(table, &it.members)).fold(own, Ord::max);
            (self.silent_for, self.gone_for) = match majority {
                Presence::Gone => (self.silent_for + time, self.gone_for + time),
                Presence::Silent => (self.silent_for + time, Duration::ZERO),
                Presence::Heard => (Duration::ZERO, Duration::ZERO),
            };
        }
        self.gone_for >= GONE_FOR || self.silent_for >= SILENT_FOR
    }

    /// By what factor to lengthen election timeouts. The links may only be too slow for them.
    pub fn stretch(&self, election_timeout: Duration) -> u32 {
        let failures = self.still_for.div_duration_f64(election_timeout * STRETCH_AFTER_TIMEOUTS);
        let most = STRETCHED_TIMEOUT_MAX.div_duration_f64(election_timeout).max(1.0);
        (1.0 + failures).min(most) as u32
    }
}

//! What a request knows of its swaps in the ID table: how long it has waited for one, which of its streams
//! the table has seen, and whether it must keep swapping.

use std::time::Duration;

use baton_protocol::StreamId;
use baton_protocol::table::Version;

use crate::takeover::Takeover;

/// A resume may have to generate this much of an answer again, which must fit in its wait for a token.
const RIVAL_SWAP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Swaps {
    /// When its tokens began to wait for a swap.
    waiting_since: Duration,
    /// Another gateway may be delivering the answer too. If it is sampled, a swap settles that.
    has_a_rival: bool,
    /// The last stream whose swap has won, or was postponed by a table that serves no resume yet.
    announced: Option<StreamId>,
    pub(super) withheld: Option<Withheld>,
    /// No other gateway had gone on from its log by then.
    pub(super) sole_at: Duration,
    /// Its decode is asked for no echo before then.
    pub(super) next_echo_at: Duration,
    /// Until a later version wins.
    pub(super) shared: Option<Shared>,
    /// When it last asked a decode for its log.
    pub(super) detached_at: Duration,
}

/// Another gateway is known to have had the log, and so may have won a swap.
#[derive(Clone, Copy)]
pub(super) struct Shared {
    /// That of the latest such version.
    pub(super) count: u32,
    pub(super) taker: Taker,
}

/// What is known of a gateway that has had the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Taker {
    /// It took the running stream, so that one's decode has what it went on with.
    Adopting,
    /// It gave its lease, so the roster will show if it is lost with a table.
    Listed,
    Unknown,
}

/// A swap that is sent only once the new version has a backup.
#[derive(Clone, Copy)]
pub(super) struct Withheld {
    pub(super) expected: Option<Version>,
    pub(super) to: Version,
    /// That of the log when the swap was begun, which has all that earlier versions have delivered.
    pub(super) length: usize,
}

impl Swaps {
    /// Whether the swap that the takeover waits for has yet to be sent.
    pub(super) fn is_withheld(&self, takeover: &Takeover) -> bool {
        matches!((takeover, self.withheld), (Takeover::Swapping { to, .. }, Some(it)) if it.to == *to)
    }

    pub(super) fn length_to_copy(&self) -> usize {
        self.withheld.map_or(0, |it| it.length)
    }

    pub(super) fn begin_wait(&mut self, now: Duration) {
        self.waiting_since = now;
    }

    pub(super) fn waited(&self, now: Duration) -> Duration {
        now - self.waiting_since
    }

    pub(super) fn announced(&mut self, stream: Option<StreamId>) {
        self.announced = stream;
    }

    pub(super) fn has_announced(&self, stream: Option<StreamId>) -> bool {
        self.announced == stream
    }

    pub(super) fn set_has_a_rival(&mut self, has_a_rival: bool) {
        self.has_a_rival = has_a_rival;
    }

    pub(super) fn has_a_rival(&self) -> bool {
        self.has_a_rival
    }

    /// Whether it has a rival, and has not swapped for a while.
    pub(super) fn is_repeat_due(&self, now: Duration) -> bool {
        self.has_a_rival && self.waited(now) > RIVAL_SWAP_INTERVAL
    }
}

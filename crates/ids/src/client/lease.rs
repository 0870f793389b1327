//! A gateway's lease, by its own clock.
//!
//! It counts from before it *sent* its last acknowledged renewal. The table counts from when it applied
//! that, and its time never runs fast. So the gateway always stops first.

use std::time::Duration;

use baton_protocol::table::{Renewal, Restrictions};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// A new table is asked more often, so that the gateway's status soon shows that it is confirmed.
const RESTRICTED_RENEWAL_INTERVAL: Duration = Duration::from_millis(250);

/// The interval while there are logged bills to report, so that the table keeps few.
const REPORTING_RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub(super) struct Lease {
    pub(super) stage: Stage,
    /// When its last acknowledged renewal was asked for, and how long that lasts.
    term: Option<(Duration, Duration)>,
    /// None while a renewal is on its way.
    renew_at: Option<Duration>,
    /// None until the table has acknowledged a renewal.
    pub(super) restrictions: Option<Restrictions>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Serving,
    /// It serves nothing more, and waits for the answers to its last cancels.
    Leaving,
    /// It has asked the table to end the lease.
    Releasing,
    Released,
    /// Another shard has ended its lease. This one may have gone back too, and has yet to be shown it.
    Witnessing,
    Lost,
}

impl Lease {
    pub(super) fn new() -> Self {
        Self {
            stage: Stage::Serving,
            term: None,
            renew_at: Some(Duration::ZERO),
            restrictions: None,
        }
    }

    pub(super) fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Released | Stage::Witnessing | Stage::Lost)
    }

    /// When the gateway must end its streams.
    pub(super) fn stop_at(&self) -> Option<Duration> {
        self.term.map(|(since, lasts)| since + lasts / 10 * 9)
    }

    /// When the gateway must begin no further write to a client.
    pub(super) fn write_until(&self) -> Option<Duration> {
        self.term.map(|(since, lasts)| since + lasts / 20 * 19)
    }

    /// Makes a renewal due, unless one is on its way.
    pub(super) fn hurry(&mut self) {
        self.renew_at = self.renew_at.map(|_| Duration::ZERO);
    }

    /// Brings the next renewal forward, unless one is on its way.
    pub(super) fn renew_soon(&mut self) {
        if let (Some(renew_at), Some((since, _))) = (self.renew_at, self.term) {
            self.renew_at = Some(renew_at.min(since + REPORTING_RENEWAL_INTERVAL));
        }
    }

    /// Whether to renew now. If so, no other renewal is due until that one is acknowledged.
    pub(super) fn begin_renewal(&mut self, now: Duration) -> bool {
        self.renew_at.take_if(|at| *at <= now).is_some()
    }

    pub(super) fn handle_renewal(&mut self, asked_at: Duration, renewal: &Renewal) {
        let is_restricted = renewal.restrictions != Restrictions::default();
        let interval = if is_restricted { RESTRICTED_RENEWAL_INTERVAL } else { RENEWAL_INTERVAL };
        self.term = Some((asked_at, renewal.lasts));
        self.renew_at = Some(asked_at + interval.min(renewal.lasts / 10));
        self.restrictions = Some(renewal.restrictions);
    }
}

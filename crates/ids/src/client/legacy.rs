//! A gateway that leaves hands its sampled answers' IDs on, or nobody would restore them to a new table.

use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::{Command, Report};

use super::lease::Stage;
use super::{Client, Purpose};

/// Its exit waits only so much longer for its lease to end, which matters more.
const HANDOVER_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Legacy {
    /// The last goes first.
    keys: Vec<RequestKey>,
    until: Duration,
}

impl Legacy {
    pub(super) fn is_given(&self) -> bool {
        self.keys.is_empty()
    }
}

impl Client {
    /// False while it has no table, or the other gateways have yet to reach a new one.
    pub fn can_hand_on(&self, now: Duration) -> bool {
        self.reaches_a_leader(now) && self.table().is_some() && !self.roster.awaits_a_second()
    }

    /// Whether a sampled answer that is in its minute would be forgotten if it left now. It may have inherited that.
    pub fn would_take_an_answer_with_it(&self, now: Duration) -> bool {
        !self.can_hand_on(now) && self.recent.has_a_sampled_answer(now)
    }

    /// A table that lists no gateways has the rules of 0e5492c2, and passes nothing on.
    pub(super) fn gather_legacy(&mut self, now: Duration) {
        if self.roster.present().nth(1).is_some() {
            self.legacy =
                Legacy { keys: self.recent.sampled().collect(), until: now + HANDOVER_MAX };
        }
    }

    pub(super) fn bequeath(&mut self, now: Duration) {
        if now >= self.legacy.until {
            self.legacy.keys.clear();
        }
        while self.backlog.is_empty()
            && self.session.as_ref().is_some_and(|it| it.has_room(now))
            && let Some(key) = self.legacy.keys.pop()
        {
            if let Some(report) = self.recent.report(now, self.grace, key) {
                let report = Report { needs_heir: Some(true), ..report };
                self.submit(now, Command::Report(Box::new(report)), Purpose::Nothing);
            }
        }
    }

    /// One that is leaving too hands it on again.
    pub(super) fn inherit(&mut self, now: Duration, report: Report) {
        let key = report.id.key;
        if self.recent.inherit(now, report) && self.lease.stage == Stage::Leaving {
            self.legacy.keys.push(key);
        }
    }
}

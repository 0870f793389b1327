//! What the failure of a zone may cost, and its return.

use std::time::Duration;

use super::{Judge, outages};
use crate::record::{Connection, ErrorCode, Fate, Outcome, Record};

const GOOD_AGAIN_SECONDS_MAX: u64 = 60;

/// What the loss of a minority of the replicas may cost.
/// - promises.md: "under 0.2 s of refusals"
pub(super) const ELECTION: Duration = Duration::from_millis(200);

impl Judge<'_> {
    pub(super) fn outlives_zone(&mut self) {
        self.no_failure_outside_the_zone();
        self.refusals_only_in_the_election();
        let (score, during) = (&self.history.tally.score, &self.history.injected[0].during);
        let since = during.start..Duration::MAX;
        let failed: u64 = score.seconds(&since).map(|it| it.streams_failed).sum();
        let resumed: u64 = score.seconds(&since).map(|it| it.streams_resumed).sum();
        self.require_speed(
            "streams",
            failed == 0,
            format!("{resumed} resumed, and {failed} failed"),
        );
        let periods = [
            ("good again", during.clone(), GOOD_AGAIN_SECONDS_MAX),
            ("its return", during.end..self.script.duration, 0),
        ];
        for (name, period, allowed) in periods {
            let after = score.good_again_after(&period, |it| it.good_by_cause);
            let when = after.map_or("never".into(), |seconds| format!("after {seconds} s"));
            let figures = format!("99% good {when}; {allowed} s allowed");
            self.require_speed(name, after.is_some_and(|it| it <= allowed), figures);
        }
    }

    fn refusals_only_in_the_election(&mut self) {
        let inside = Vec::from_iter(outages(self.history).map(|it| it.gateway));
        let lost_at = self.history.injected[0].during.start;
        let is_needless = |it: &&Connection| {
            it.outcome == Outcome::Error(ErrorCode::Unavailable)
                && !inside.contains(&it.gateway)
                && (it.ended < lost_at || it.sent > lost_at + ELECTION)
        };
        let connections = self.records().flat_map(|it| &it.connections);
        let sent = Vec::from_iter(connections.filter(is_needless).map(|it| it.sent));
        let last = sent.iter().max().map_or(String::new(), |it| format!(", the last at {it:.1?}"));
        let figures = format!("{} outside the zone and its election{last}", sent.len());
        self.require_speed("unavailable", sent.is_empty(), figures);
    }

    /// `unavailable` may refuse a request, which is judged apart, or end a stream at a gateway of the
    /// zone. Its client then asks again, and that must not fail.
    /// - zone-failures.md: "Its client may resume it in another zone at any time"
    fn no_failure_outside_the_zone(&mut self) {
        let inside = Vec::from_iter(outages(self.history).map(|it| it.gateway));
        let is_allowed = |it: &Connection| {
            it.outcome == Outcome::Error(ErrorCode::Unavailable)
                && (it.tokens == 0 || inside.contains(&it.gateway))
        };
        self.no_failure_except(|record| {
            let mut connections = record.connections.clone();
            connections.retain(|it| !is_allowed(it));
            !matches!(record.fate(), Fate::Failed(_))
                && Record { connections, ..record.clone() }.failure().is_none()
        });
    }
}

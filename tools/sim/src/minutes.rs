//! For how long a request, or a cancel, may keep its ID from a later use.

use std::time::Duration;

use baton_lab::check::CANCEL_LIMIT;
use baton_lab::record::{Cancel, Connection, Record};

use crate::excuses::{Excuses, MEMORY};
use crate::ids::ProcessId;
use crate::reach::{EXCHANGE, Reach};

/// For how much of the table's time an ID is kept.
const MINUTE: Duration = Duration::from_secs(61);

/// The same by a clock that is 1% slow, and time for the table to be told.
const MINUTE_MAX: Duration = Duration::from_millis(61_650).saturating_add(EXCHANGE);

/// The table takes a command that is younger than this for new.
const UNCOUNTED_AGE: Duration = Duration::from_secs(1);

impl Excuses<'_> {
    /// Whether the connection may get `conflict` for that other body.
    pub(crate) fn may_keep_out(&self, rival: &Record, connection: &Connection) -> bool {
        let mut earlier = rival.connections.iter().filter(|it| it.sent <= connection.ended);
        earlier.any(|it| {
            connection.sent <= self.kept_until(self.reach(rival, it), it.gateway, it.sent, it.ended)
        })
    }

    /// Whether the connection may get `cancelled`. `records` are all that have its ID, with its own last.
    pub(crate) fn may_be_barred(&self, records: &[&Record], connection: &Connection) -> bool {
        let reach = self.reach(records.last().expect("a connection has a record"), connection);
        let cancels = records.iter().filter_map(|it| it.cancel);
        let trip = self.scenario.setup.conditions.latency;
        let read_at = |it: Cancel| self.scenario.thawed(&[it.gateway], it.sent, trip);
        let bars = cancels.filter(|it| it.sent <= connection.ended).map(|it| match it.status {
            Some(503) if read_at(it) > it.sent + MINUTE_MAX => it.sent + MINUTE_MAX,
            _ => self.kept_until(reach, it.gateway, it.sent, it.answered),
        });
        let Some(mut until) = bars.max() else { return false };
        // The minute begins again when a request that was cancelled ends.
        let mut others = Vec::from_iter(records.iter().flat_map(|it| &it.connections));
        others.retain(|&it| !std::ptr::eq(it, connection) && it.sent <= connection.ended);
        others.sort_by_key(|it| it.sent);
        for other in others {
            if other.sent <= until {
                until = until.max(self.kept_until(reach, other.gateway, other.sent, other.ended));
            }
        }
        // An ID that has been served anew was free, whoever was silent.
        let mut cancels = records.iter().filter_map(|it| it.cancel);
        connection.sent <= until
            && (connection.tokens == 0
                || cancels.any(|it| connection.sent <= reach.table_time_after(it.answered, MINUTE)))
    }

    /// Until when the table may keep an ID that the gateway had in that time. It cannot free one before
    /// it has heard of its end, and time with no table does not count.
    /// - known-issues.md: "an_id_is_free_after_its_minute_though_its_gateway_could_not_report_its_end"
    /// - known-issues.md: "an_id_is_free_a_minute_after_its_gateway_has_died_for_good"
    fn kept_until(
        &self,
        reach: &Reach,
        gateway: usize,
        sent: Duration,
        ended: Duration,
    ) -> Duration {
        let ended = self.scenario.thawed(&[gateway], ended, EXCHANGE);
        let heard_by = reach.heard_by(ProcessId(gateway), ended);
        let minute_from = |at: Duration| reach.table_time_after(at, MINUTE + UNCOUNTED_AGE);
        match self.history.tenure(ProcessId(gateway), sent) {
            Some(life) if life.during.end.min(life.lapsed_at) <= heard_by => {
                minute_from(reach.lease_ends_by(life).max(ended))
            }
            _ => minute_from(heard_by),
        }
    }
}

/// Whether a token that the connection had before then must still make its ID known.
pub(crate) fn is_known(connection: &Connection, at: Duration) -> bool {
    // The gateway has ended an answer a moment before its client has.
    let until = connection.last_token + MEMORY - CANCEL_LIMIT;
    connection.first_token.is_some_and(|from| from < at && at < until)
}

//! Hints and cancels that may have waited, and so may be about an earlier use of their ID.

use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::{Call, Command, Id, TableTime};

use super::output::{CancelId, Error, Event};
use super::{Client, Purpose};

/// Word of a cancel is news for so long, and is about no request that came so much later.
pub(super) const HINT_LIFETIME: Duration = Duration::from_secs(3);

/// The ID of a cancel that has waited for so long may be in use again.
const UNREAD_MAX: Duration = Duration::from_secs(60);

impl Client {
    /// The date for a hint to that replica, which may be of another table than this gateway's.
    pub fn date_for(&self, now: Duration, ordinal: usize) -> Option<TableTime> {
        let in_its_table = self.links.table_of(ordinal).and_then(|it| self.clock.estimate(now, it));
        in_its_table.or_else(|| self.date(now))
    }

    fn date(&self, now: Duration) -> Option<TableTime> {
        self.clock.estimate(now, self.session.as_ref()?.table)
    }

    /// Zero if it cannot be known.
    pub fn age_of(&self, now: Duration, date: Option<TableTime>) -> Duration {
        TableTime::between(date, date.and_then(|it| self.clock.estimate(now, it.table)))
    }

    /// As [`Self::cancel`], for one that may have lain in its socket while this process was paused. After
    /// a long pause it fails, and ends only a request that is older than that pause.
    pub fn cancel_unless_old(&mut self, now: Duration, cancel: CancelId, id: Id) {
        self.observe(now);
        let age = self.unread_for(now);
        if age < UNREAD_MAX {
            return self.cancel(now, cancel, id);
        }
        self.hear_of_cancel(now, id.key, age);
        self.pass_on_cancel(now, id, age);
        let (result, took) = (Err(Error::WasPaused), Duration::ZERO);
        self.events.push(Event::CancelDone { id: cancel, result, took });
    }

    /// The same, for one that will get no answer. With no 200 to count from, its minute may begin with the pause.
    pub fn cancel_unanswered(&mut self, now: Duration, cancel: CancelId, id: Id) {
        self.observe(now);
        let age = self.unread_for(now);
        if (HINT_LIFETIME..UNREAD_MAX).contains(&age) && self.is_answering(now) {
            self.cancel_here(now, id.key);
            self.pass_on_cancel(now, id, age);
            self.submit(now, Command::Cancel(id, None, Some(age)), Purpose::Nothing);
        } else {
            self.cancel_unless_old(now, cancel, id);
            self.answered(now, cancel, false);
        }
    }

    fn unread_for(&self, now: Duration) -> Duration {
        self.pauses.unread_since().map_or(Duration::ZERO, |at| now.saturating_sub(at))
    }

    /// Asks every replica to tell the ID's holders, which needs no leader.
    pub(super) fn pass_on_cancel(&mut self, now: Duration, id: Id, age: Duration) {
        let made_at =
            self.date(now).map(|it| TableTime { time: it.time.saturating_sub(age), ..it });
        // With no date, it would be taken for new.
        if made_at.is_some() || age <= HINT_LIFETIME {
            self.links.send_to_all(&Call::PassOnCancel(id, made_at));
        }
    }

    /// Ends the ID's hold, if a cancel of that age is about it. An old one is not made anew.
    pub(super) fn hear_of_cancel(&mut self, now: Duration, key: RequestKey, age: Duration) {
        self.recent.deny_grace(key, (now + HINT_LIFETIME).saturating_sub(age));
        if age <= HINT_LIFETIME {
            self.cancel_here(now, key);
        } else {
            self.revoke_if_older(now, key, age);
        }
    }

    pub(super) fn revoke_if_older(&mut self, now: Duration, key: RequestKey, cancel_age: Duration) {
        if self.holds.get(&key).is_some_and(|it| it.opened_at + cancel_age <= now + HINT_LIFETIME) {
            self.revoke(now, key, Error::Cancelled);
        }
    }
}

//! How a gateway makes a cancel, and hears of another's. Word of one may have waited, and so may be
//! about an earlier use of its ID.

use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::{Call, Command, Id, TableTime};

use super::lease::Stage;
use super::output::{CancelId, Error, Event};
use super::pauses::UNREAD_MAX;
use super::shard::{Purpose, ShardClient};
use super::waits::{Question, Wait};

/// Word of a cancel is news for so long, and is about no request that came so much later.
const HINT_LIFETIME: Duration = Duration::from_secs(3);

/// Its own cancels.
impl ShardClient {
    pub(super) fn cancel(&mut self, now: Duration, cancel: CancelId, id: Id) {
        self.observe(now);
        self.cancel_here(now, id);
        if id.unlogged == Some(self.id) {
            let (result, took) = (Ok(()), Duration::ZERO);
            return self.events.push(Event::CancelDone { id: cancel, result, took });
        }
        self.answers.begin(cancel.0, id);
        let wait = Wait::new(now, Question::Cancel(cancel, id));
        if self.lease.stage == Stage::Serving {
            let wait_id = self.waits.next_id();
            self.ask(now, wait_id, wait);
        } else {
            self.pass_on_cancel(now, id, Duration::ZERO);
            self.give_up(now, wait, Error::Stopping);
        }
    }

    pub(super) fn cancel_unless_old(
        &mut self,
        now: Duration,
        cancel: CancelId,
        id: Id,
        age_max: Option<Duration>,
    ) {
        self.observe(now);
        let age = self.pauses.unread_for(now, age_max);
        if age < UNREAD_MAX {
            return self.cancel(now, cancel, id);
        }
        self.hear_of_cancel(now, id, age);
        self.pass_on_cancel(now, id, age);
        let (result, took) = (Err(Error::WasPaused), Duration::ZERO);
        self.events.push(Event::CancelDone { id: cancel, result, took });
    }

    pub(super) fn cancel_unanswered(
        &mut self,
        now: Duration,
        cancel: CancelId,
        id: Id,
        age_max: Option<Duration>,
    ) {
        self.observe(now);
        let age = self.pauses.unread_for(now, age_max);
        if (HINT_LIFETIME..UNREAD_MAX).contains(&age) && self.is_answering(now) {
            self.cancel_here(now, id);
            self.pass_on_cancel(now, id, age);
            self.tell_of_cancel(now, id, Some(age));
        } else {
            self.cancel_unless_old(now, cancel, id, age_max);
            self.answered(now, cancel, false);
        }
    }

    pub(super) fn answered(&mut self, now: Duration, cancel: CancelId, was_late: bool) {
        self.observe(now);
        if let Some(id) = self.answers.end(cancel.0).filter(|_| was_late) {
            self.cancel_here(now, id);
            self.barred.insert(now, id.key);
            self.tell_of_cancel(now, id, None);
        }
    }

    /// Gives the table a cancel that no client waits for.
    fn tell_of_cancel(&mut self, now: Duration, id: Id, late_by: Option<Duration>) {
        self.submit(now, Command::Cancel { id, number: None, late_by }, Purpose::Nothing);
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

    /// Ends what this gateway serves under the ID, and makes sure that the table gets the cancel.
    fn cancel_here(&mut self, now: Duration, id: Id) {
        if id.unlogged == Some(self.id) {
            return self.cancel_unlogged(now, id);
        }
        if self.holds.contains_key(&id.key) {
            self.tell_of_cancel(now, id, None);
            self.end_cancelled(now, id.key);
        }
    }

    /// Ends all the choices of an unlogged ID of its own, and says so. No table knows of them.
    fn cancel_unlogged(&mut self, now: Duration, id: Id) {
        let is_news = !self.barred.contains(now, id.key);
        let family =
            self.holds.range(id.key.family_range()).filter(|it| it.1.id.tenant == id.tenant);
        for key in Vec::from_iter(family.map(|(&key, _)| key)) {
            self.end_cancelled(now, key);
        }
        // Every replica may pass the cancel on, and more than once.
        if is_news && self.session.as_ref().is_some_and(|it| !it.is_overflowing()) {
            self.barred.insert(now, id.key);
            self.tell_of_cancel(now, id, None);
        }
    }

    fn end_cancelled(&mut self, now: Duration, key: RequestKey) {
        self.barred.insert(now, key);
        self.revoke(now, key, Error::Cancelled);
    }
}

/// Other gateways' cancels.
impl ShardClient {
    /// Ends the ID's hold, if a cancel of that age is about it. An old one is not made anew.
    pub(super) fn hear_of_cancel(&mut self, now: Duration, id: Id, age: Duration) {
        let hold = self.holds.get(&id.key);
        // An unlogged ID has no other use.
        if age <= HINT_LIFETIME || id.unlogged.is_some() {
            self.cancel_here(now, id);
        } else if hold.is_some_and(|it| it.opened_at + age <= now + HINT_LIFETIME) {
            self.revoke(now, id.key, Error::Cancelled);
        }
    }

    /// Ends the ID's hold, if that is the one which the table knew after so many commands.
    pub(super) fn hear_of_revocation(&mut self, now: Duration, key: RequestKey, commands: u64) {
        if self.holds.get(&key).and_then(|it| it.first_open).is_some_and(|it| it < commands) {
            self.end_cancelled(now, key);
        }
    }

    pub(super) fn date(&self, now: Duration) -> Option<TableTime> {
        Some(TableTime { table: self.table()?, time: self.clock.estimate(now)? })
    }

    /// Zero if it cannot be known.
    pub(super) fn age_of(&self, now: Duration, date: Option<TableTime>) -> Duration {
        TableTime::between(date, self.date(now))
    }

    /// Before its first renewal, a gateway cannot tell news from what a replica that lags remembers.
    pub(super) fn is_news(&self, now: Duration, date: Option<TableTime>) -> bool {
        self.date(now).is_some() && self.age_of(now, date) <= HINT_LIFETIME
    }
}

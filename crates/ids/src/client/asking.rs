//! Puts a gateway's questions to the table, in their turn, and again until they have an answer.

use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::{Command, Id, Outcome};

use super::output::{Error, Event};
use super::shard::{Purpose, ShardClient};
use super::turns::Lane;
use super::waits::{Freshness, LOOK_UP_INTERVAL, Question, REQUEST_WAIT_MAX, Wait, WaitId};
use crate::MEMORY;

impl ShardClient {
    /// Asks at once if there is room, and otherwise in the tenant's turn.
    pub(super) fn ask(&mut self, now: Duration, id: WaitId, mut wait: Wait) {
        let (lane, Id { tenant, .. }) = match wait.question {
            Question::Open(key) => (self.holds[&key].lane(), self.holds[&key].id),
            Question::Cancel(_, id) => (Lane::Cancels, id),
        };
        let has_room = self.session.as_ref().is_none_or(|it| match lane {
            Lane::Cancels => it.has_room_for_cancel(tenant),
            _ => it.has_room_for_open(now) && self.turns.is_empty(lane),
        });
        if has_room || !self.is_answering(now) {
            return self.ask_now(now, id, wait);
        }
        wait.ask_at = None;
        self.turns.push(lane, tenant, id);
        self.waits.insert(id, wait);
    }

    /// Asks the questions for which there is room by now.
    pub(super) fn take_turns(&mut self, now: Duration) {
        for lane in Lane::ALL {
            while let Some(session) = &self.session
                && (lane == Lane::Cancels || session.has_room_for_open(now))
                && let Some(id) = self
                    .turns
                    .pop(lane, |it| lane != Lane::Cancels || session.has_room_for_cancel(it))
            {
                if self.waits.goes_on(now, id)
                    && let Some(wait) = self.waits.remove(id)
                {
                    self.ask_now(now, id, wait);
                }
            }
        }
    }

    fn ask_now(&mut self, now: Duration, id: WaitId, mut wait: Wait) {
        wait.ask_at = None;
        match wait.question {
            _ if !self.is_answering(now) || self.lease.stop_at().is_none() => wait.ask_later(now),
            Question::Open(key) => {
                let open = Command::Open(self.holds[&key].open());
                let number = self.submit(now, open, Purpose::Wait(id));
                self.holds.entry(key).and_modify(|it| it.first_open = it.first_open.or(number));
            }
            Question::Cancel(cancel, cancelled) => {
                let late_by = now.checked_sub(wait.since).filter(|it| !it.is_zero());
                let cancel = Command::Cancel { id: cancelled, number: Some(cancel.0), late_by };
                self.submit(now, cancel, Purpose::Wait(id));
                if self.session.as_ref().is_some_and(|it| it.has_few_cancels(cancelled.tenant)) {
                    wait.ask_meanwhile(now);
                }
            }
        }
        self.waits.insert(id, wait);
    }

    /// Does what is due for a question that has no answer yet.
    pub(super) fn attend(&mut self, now: Duration, id: WaitId, mut wait: Wait) {
        let is_checked = wait.check_at.take_if(|at| *at <= now).is_some();
        match wait.question {
            _ if !is_checked => {}
            Question::Cancel(_, cancelled) => {
                self.pass_on_cancel(now, cancelled, now.saturating_sub(wait.since));
            }
            Question::Open(key) => {
                let is_patient = now < wait.since + REQUEST_WAIT_MAX || self.is_in_reach(now);
                if !is_patient || !self.look_up(now, id, key, &mut wait.freshness) {
                    return self.give_up(now, wait, Error::TableSilent);
                }
                wait.check_later(now);
            }
        }
        let error = wait.error;
        match () {
            () if now >= wait.deadline() => self.give_up(now, wait, error),
            () if wait.ask_at.is_some_and(|at| at <= now) => self.ask(now, id, wait),
            () => self.waits.insert(id, wait),
        }
    }

    /// Whether a slow open would hear of a cancel in time. Only its own lookups can show that.
    /// No client knows an ID that was just made up.
    fn look_up(&mut self, now: Duration, id: WaitId, key: RequestKey, it: &mut Freshness) -> bool {
        if self.holds[&key].opening.is_new {
            return true;
        }
        // With no lease yet, it may have no links either, and so asks at each check.
        if it.count_check() || !self.is_ready() {
            self.send_lookup(id, key, it.check);
        }
        it.is_enough(now, self.links.broke_at)
    }

    pub(super) fn send_lookup(&mut self, id: WaitId, key: RequestKey, check: u8) {
        self.slow_opens.push([(id.lookup_number(check), key)].into_iter());
    }

    /// Ends the slow opens whose IDs a replica knows to be cancelled. That needs no leader and no disk.
    /// Unless its answer `is_news`, that cancel's minute may be over, so they are only refused, and only
    /// if the table has answered nothing lately.
    pub(super) fn handle_looked_up(
        &mut self,
        now: Duration,
        answers: &[(u64, bool)],
        is_news: bool,
    ) {
        let error = if is_news { Error::Cancelled } else { Error::TableSilent };
        for &(number, is_cancelled) in answers {
            let Some((id, check)) = WaitId::of_lookup(number) else { continue };
            let Some(mut wait) = self.waits.remove(id) else { continue };
            if is_news {
                wait.freshness.note_answer(now, check);
            }
            let has_answered =
                self.session.as_ref().is_some_and(|it| now < it.answered_at + LOOK_UP_INTERVAL);
            match is_cancelled && (is_news || !has_answered || !self.is_ready()) {
                true => self.give_up(now, wait, error),
                false => self.waits.insert(id, wait),
            }
        }
    }

    pub(super) fn handle_answer(&mut self, now: Duration, id: WaitId, outcome: Outcome) {
        let Some(mut wait) = self.waits.remove(id) else { return };
        if let Question::Cancel(_, id) = wait.question
            && matches!(outcome, Outcome::Done | Outcome::Restricted)
            && now < wait.since + MEMORY
        {
            self.barred.insert(wait.since, id.key);
        }
        let error = match (wait.question, outcome) {
            (Question::Open(key), Outcome::Done) => return self.handle_opened(now, key, Ok(None)),
            (Question::Open(key), Outcome::Opened(summary)) => {
                return self.handle_opened(now, key, Ok(Some(summary)));
            }
            (Question::Open(key), Outcome::Waiting) => {
                // Another body holds the ID. If that has been refused, its close is on its way.
                if self.holds[&key].lane() == Lane::NewRequests && wait.ask_after_close(now) {
                    return self.waits.insert(id, wait);
                }
                Error::Conflict
            }
            (Question::Open(_), Outcome::Cancelled) => Error::Cancelled,
            (Question::Open(_), Outcome::Conflict) => Error::Conflict,
            (Question::Open(_), Outcome::Expired) => Error::Expired,
            (Question::Open(_), Outcome::Full) => Error::NoRoom,
            (Question::Open(_), _) => Error::TableRefusesIds,
            (Question::Cancel(id, _), Outcome::Done) => {
                let took = now.saturating_sub(wait.since);
                return self.events.push(Event::CancelDone { id, result: Ok(()), took });
            }
            (Question::Cancel(..), Outcome::Waiting) => {
                wait.error = Error::GatewaySilent;
                wait.answered_after.get_or_insert(now.saturating_sub(wait.since));
                wait.ask_sooner(now);
                return self.waits.insert(id, wait);
            }
            (Question::Cancel(..), Outcome::Full) => Error::TooManyCancels,
            (Question::Cancel(..), _) => Error::TableConfirmsNoCancel,
        };
        self.give_up(now, wait, error);
    }

    pub(super) fn give_up(&mut self, now: Duration, wait: Wait, error: Error) {
        match wait.question {
            Question::Open(key) => self.handle_opened(now, key, Err(error)),
            Question::Cancel(id, _) => {
                self.answers.end(id.0);
                let took = now.saturating_sub(wait.since);
                self.events.push(Event::CancelDone { id, result: Err(error), took });
            }
        }
    }
}

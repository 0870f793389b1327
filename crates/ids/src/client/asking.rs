//! Puts a gateway's questions to the table, in their turn, and again until they have an answer.

use std::time::Duration;

use baton_protocol::table::{Command, Id, Outcome};

use super::hold::Grant;
use super::output::{Error, Event};
use super::turns::Lane;
use super::waits::{Question, Wait, WaitId};
use super::{Client, Purpose};
use crate::MEMORY;

impl Client {
    /// Asks at once if there is room, and otherwise in the tenant's turn.
    pub(super) fn ask(&mut self, now: Duration, id: WaitId, mut wait: Wait) {
        let (lane, Id { tenant, .. }) = match wait.question {
            Question::Open(key, _) => (self.holds[&key].lane, self.holds[&key].id),
            Question::Cancel(_, id) => (Lane::Cancels, id),
            Question::FirstSwap(..) | Question::Lookup(_) => unreachable!("they are asked once"),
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
        let command = match wait.question {
            Question::Open(key, stream) => {
                let hold = &self.holds[&key];
                Command::Open(hold.id, hold.body, stream, None)
            }
            Question::Cancel(cancel, id) => Command::Cancel(id, Some(cancel.0), None),
            Question::FirstSwap(..) | Question::Lookup(_) => unreachable!("they are asked once"),
        };
        if self.is_answering(now) && self.lease.stop_at().is_some() {
            wait.ask_at = None;
            if let Question::Open(key, _) = wait.question {
                self.holds.entry(key).and_modify(|it| it.was_asked_for = true);
            }
            self.submit(now, command, Purpose::Wait(id));
        } else {
            wait.ask_later(now);
        }
        self.waits.insert(id, wait);
    }

    /// Does what is due for a question that has no answer yet.
    pub(super) fn attend(&mut self, now: Duration, id: WaitId, mut wait: Wait) {
        if let (Some(_), Question::Cancel(_, cancelled)) =
            (wait.pass_on_at.take_if(|at| *at <= now), wait.question)
        {
            self.pass_on_cancel(now, cancelled, now.saturating_sub(wait.since));
        }
        match () {
            () if now >= wait.deadline() => self.give_up(now, wait),
            () if wait.ask_at.is_some_and(|at| at <= now) => self.ask(now, id, wait),
            () => self.waits.insert(id, wait),
        }
    }

    pub(super) fn handle_answer(&mut self, now: Duration, id: WaitId, outcome: Outcome) {
        let Some(mut wait) = self.waits.remove(id) else { return };
        if let Question::Cancel(_, id) = wait.question
            && matches!(outcome, Outcome::Done | Outcome::Restricted)
            && now < wait.since + MEMORY
        {
            self.remember_cancel(wait.since, id);
        }
        wait.error = match (wait.question, outcome) {
            (Question::Open(key, _), Outcome::Waiting) if self.holds[&key].id.made_up.is_none() => {
                // Another body holds the ID. If that has been refused, its close is on its way.
                if self.holds[&key].lane == Lane::NewRequests && wait.ask_after_close(now) {
                    return self.waits.insert(id, wait);
                }
                Error::Conflict
            }
            (_, Outcome::Waiting) => {
                wait.error = Error::GatewaySilent;
                wait.answered_after.get_or_insert(now.saturating_sub(wait.since));
                wait.ask_later(now);
                return self.waits.insert(id, wait);
            }
            (Question::Open(key, _), Outcome::Owner(_))
                if self.rivals.may_know_ids(now) && self.holds[&key].grant != Grant::Body =>
            {
                Error::TwoTables
            }
            (Question::Cancel(..), Outcome::Done) if self.rivals.has_second_table(now) => {
                Error::TwoTables
            }
            (Question::Open(key, _), Outcome::Owner(owner)) => {
                return self.handle_opened(now, key, Ok(owner));
            }
            (Question::Cancel(id, _), Outcome::Done) => {
                let took = now.saturating_sub(wait.since);
                return self.events.push(Event::CancelDone { id, result: Ok(()), took });
            }
            (Question::Cancel(..), Outcome::Full) => Error::TooManyCancels,
            (Question::Cancel(_, id), _) => {
                // Its holder may reach only a replica of the lost table.
                self.pass_on_cancel(now, id, now.saturating_sub(wait.since));
                Error::TableConfirmsNoCancel
            }
            (_, Outcome::Cancelled) => Error::Cancelled,
            (_, Outcome::Conflict) => Error::Conflict,
            (_, Outcome::Full) => Error::TooManyIds,
            (_, _) => Error::TableRefusesIds,
        };
        self.give_up(now, wait);
    }

    /// Ends a wait with its error, or for what cannot fail, with the answer that needs no table.
    pub(super) fn give_up(&mut self, now: Duration, Wait { question, since, error, .. }: Wait) {
        let event = match question {
            Question::Open(key, _) => return self.handle_opened(now, key, Err(error)),
            Question::FirstSwap(key, version) => Event::Swapped { key, version, result: Ok(()) },
            Question::Cancel(id, _) => {
                self.answers.end(id.0);
                Event::CancelDone { id, result: Err(error), took: now.saturating_sub(since) }
            }
            Question::Lookup(id) => self.lookups.finish(id, [], None),
        };
        self.events.push(event);
    }
}

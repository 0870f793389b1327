//! How a gateway opens an ID, reads its answer, and closes it.

use std::time::Duration;

use baton_protocol::table::{AnswerNumber, Command, Id, Piece, Read, StreamId, Summary};
use baton_protocol::{RequestKey, packed};

use super::Opening;
use super::hold::Hold;
use super::lease::Stage;
use super::output::{Error, Event};
use super::shard::{Purpose, ShardClient};
use super::turns::Lane;
use super::waits::{Question, Wait};

/// While the table is behind, so many of a tenant's new requests may wait for room. Their prefills begin meanwhile.
const TURNS_PER_TENANT_MAX: usize = 4;

impl ShardClient {
    pub(super) fn open(&mut self, now: Duration, id: Id, opening: Opening) -> Result<(), Error> {
        self.open_after(now, id, opening, None)
    }

    /// `earlier` is the wait of a hold that has just been closed.
    fn open_after(
        &mut self,
        now: Duration,
        id: Id,
        opening: Opening,
        earlier: Option<Wait>,
    ) -> Result<(), Error> {
        self.observe(now);
        let (key, Opening { body, tokens_max, is_new, is_resume }) = (id.key, opening);
        self.check(now, id, opening)?;
        if let Some(hold) = self.holds.get_mut(&key) {
            hold.opening.is_resume |= is_resume;
            if body.is_none() {
                return Ok(());
            }
        } else {
            let slot = self.runs.take_slot().ok_or(Error::NoRoom)?;
            self.holds.insert(key, Hold::new(id, slot, opening));
        }
        let hold = self.holds.get_mut(&key).expect("it has just been found or added");
        if !is_new {
            hold.opened_at = now;
        }
        (hold.opening.body, hold.opening.tokens_max) = (body, tokens_max);
        if id.unlogged.is_some() {
            self.handle_opened(now, key, Ok(body.map(|_| Box::default())));
            return Ok(());
        }
        // Whoever came first must not wait any longer for the table.
        let wait = hold.wait.and_then(|it| self.waits.remove(it)).or(earlier);
        let wait = wait.unwrap_or(Wait::new(now, Question::Open(key)));
        let wait_id = self.waits.next_id();
        hold.wait = Some(wait_id);
        if wait.freshness.awaits_answer() {
            self.send_lookup(wait_id, key, wait.freshness.check);
        }
        self.ask(now, wait_id, wait);
        Ok(())
    }

    fn check(&self, now: Duration, id: Id, opening: Opening) -> Result<(), Error> {
        let hold = self.holds.get(&id.key);
        let bodies = hold.and_then(|it| it.opening.body).zip(opening.body);
        let is_surplus = || {
            self.session.as_ref().is_some_and(|it| it.is_congested(now))
                && !opening.is_resume
                && self.turns.count(Lane::NewRequests, id.tenant) >= TURNS_PER_TENANT_MAX
        };
        match id.unlogged {
            _ if self.barred.contains(now, id.key) => Err(Error::Cancelled),
            _ if self.lease.stage != Stage::Serving => Err(Error::Stopping),
            Some(maker) if maker == self.id && opening.is_new => Ok(()),
            Some(_) => Err(Error::Expired),
            None if bodies.is_some_and(|(held, body)| held != body) => Err(Error::Conflict),
            None if hold.is_some() && opening.body.is_none() => Ok(()),
            // Its first lease may come within the wait.
            None if !self.is_ready() => Ok(()),
            None if self.is_answering(now) && !is_surplus() => Ok(()),
            None if !self.is_in_reach(now) => Err(Error::TableSilent),
            None if opening.is_resume => Ok(()),
            None => Err(Error::TableBusy),
        }
    }

    /// Takes the result of an open. That of an upload has no summary.
    pub(super) fn handle_opened(
        &mut self,
        now: Duration,
        key: RequestKey,
        result: Result<Option<Box<Summary>>, Error>,
    ) {
        let hold = self.holds.get_mut(&key).expect("a hold's waits end with it");
        hold.wait = None;
        match result {
            Ok(None) => hold.answer = None,
            Ok(Some(summary)) => {
                hold.answer = Some(summary.answer);
                self.events.push(Event::Opened { key, summary });
            }
            Err(error @ Error::Conflict) if hold.answer.is_none() => {
                (hold.answer, hold.opening.body, hold.was_admitted) = (None, None, false);
                self.events.push(Event::Refused { key, error });
            }
            // That is true of this body only, and an upload may bring another.
            Err(error @ Error::Expired) => self.events.push(Event::Refused { key, error }),
            Err(error) if error != Error::Cancelled && hold.answer.is_some() => {
                self.events.push(Event::Refused { key, error });
            }
            Err(error) => self.revoke(now, key, error),
        }
    }

    /// Returns whether there was a hold.
    pub(super) fn close(&mut self, now: Duration, key: RequestKey) -> bool {
        let Some(hold) = self.holds.remove(&key) else { return false };
        hold.wait.into_iter().for_each(|it| _ = self.waits.remove(it));
        self.events.forget(key);
        self.reads.end(key);
        let has_committed = self.runs.free_slot(hold.slot);
        if hold.first_open.is_some() {
            let is_kept = hold.answer.is_some() && (hold.was_admitted || has_committed);
            let was_admitted = is_kept && !hold.is_withdrawn;
            self.submit(now, Command::Close { slot: hold.slot, was_admitted }, Purpose::Nothing);
            self.bills.note_closed(key);
        }
        true
    }

    pub(super) fn drop_body(&mut self, now: Duration, key: RequestKey) {
        let Some(hold) = self.holds.get(&key).filter(|it| it.opening.body.is_some()) else {
            return;
        };
        let upload = Opening { is_resume: hold.opening.is_resume, ..Opening::default() };
        let (id, wait) = (hold.id, hold.wait.and_then(|it| self.waits.remove(it)));
        self.close(now, key);
        if let Err(error) = self.open_after(now, id, upload, wait) {
            self.events.push(Event::Revoked { key, error });
        }
    }

    pub(super) fn revoke(&mut self, now: Duration, key: RequestKey, error: Error) {
        if self.close(now, key) {
            self.events.push(Event::Revoked { key, error });
        }
    }

    pub(super) fn read(&mut self, now: Duration, key: RequestKey, from: u32, bytes: usize) {
        if let Some(hold) = self.holds.get(&key)
            && let Some(answer) = hold.answer.filter(|&it| it != AnswerNumber::default())
        {
            self.reads.push(now, Read { key, answer, from }, bytes);
        }
    }

    pub(super) fn handle_piece(&mut self, Piece { key, summary, from, tokens, logprobs }: Piece) {
        if let Some(hold) = self.holds.get_mut(&key).filter(|it| it.answer == Some(summary.answer))
            && let Some((tokens, logprobs)) = packed::unpack(&tokens).zip(packed::unpack(&logprobs))
        {
            self.reads.end(key);
            // What it reads may be delivered, even if it is this hold's own and its commit went unheard.
            hold.was_admitted |= summary.length > 0 || summary.finish.is_some();
            let summary = Box::new(summary);
            self.events.push(Event::Read { key, summary, from, tokens, logprobs });
        }
    }

    pub(super) fn note_delivered(
        &mut self,
        now: Duration,
        key: RequestKey,
        name: StreamId,
        tokens: u32,
    ) {
        self.observe(now);
        if self.is_answering(now) {
            let delivered = Command::Delivered { key, name, tokens, is_billed: None };
            self.submit(now, delivered, Purpose::Nothing);
        }
    }

    pub(super) fn note_billed(
        &mut self,
        now: Duration,
        key: RequestKey,
        name: StreamId,
        tokens: u32,
    ) {
        self.observe(now);
        if self.is_answering(now) && self.bills.report(key, name, tokens) {
            let delivered = Command::Delivered { key, name, tokens, is_billed: Some(true) };
            self.submit(now, delivered, Purpose::Nothing);
        }
    }
}

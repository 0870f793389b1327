//! From a streamed answer's bytes to its request's record. Every token takes this path.

use std::{cell::RefCell, ops::ControlFlow, rc::Rc, time::Duration};

use baton_model::Finish;
use tokio::time::Instant;

use super::events::{Event, Events};
use crate::{
    record::{ConnectionId, Outcome, Recorder},
    score::Score,
};

/// Reads one response. It has no I/O, so whichever task has the bytes can feed it.
pub struct Reader {
    events: Events,
    answer: Answer,
}

/// What has been made of the events so far.
pub struct Answer {
    pub recorder: Rc<RefCell<Recorder>>,
    pub score: Rc<RefCell<Score>>,
    pub id: ConnectionId,
    /// Of the run.
    pub start: Instant,
    /// Whether its gaps say anything about the server.
    pub paced: bool,
    pub hang_up_at: Option<u32>,
    /// Ask for a stall after the first token.
    pub stalls: bool,
    pub finish: Option<Finish>,
    pub ending: Option<Outcome>,
}

/// Why a reader wants no more bytes.
#[derive(Clone, Copy, Debug)]
pub enum Stop {
    /// For a while.
    Stall,
    End(Outcome),
}

impl Reader {
    pub fn new(answer: Answer) -> Self {
        Self { events: Events::default(), answer }
    }

    pub fn read(&mut self, bytes: &[u8], arrived: Instant) -> ControlFlow<Stop> {
        let (now, answer) = (arrived - self.answer.start, &mut self.answer);
        self.events.read(bytes, |event| answer.add(event, now)).map_break(Stop::End)?;
        if answer.stalls && answer.recorder.borrow().connection(answer.id).tokens > 0 {
            answer.stalls = false;
            return ControlFlow::Break(Stop::Stall);
        }
        ControlFlow::Continue(())
    }

    pub fn note_accepted(&mut self, now: Duration) {
        self.answer.recorder.borrow_mut().accept(self.answer.id, now);
    }

    pub fn note_unlogged(&mut self) {
        self.answer.recorder.borrow_mut().unlogged(self.answer.id);
    }

    pub fn note_error(&mut self, error: String) {
        self.answer.recorder.borrow_mut().explain(self.answer.id, error);
    }

    /// What `[DONE]` or an error event said, if one has come.
    pub fn ending(&self) -> Option<Outcome> {
        self.answer.ending
    }

    pub fn last_event_id(&self) -> Option<&[u8]> {
        self.events.last_id()
    }
}

impl Answer {
    fn add(&mut self, event: Event, now: Duration) -> ControlFlow<Outcome> {
        match (event, self.finish) {
            _ if self.ending.is_some() => return ControlFlow::Break(Outcome::Malformed),
            (Event::Delta { text, finish, cached_tokens }, _) => {
                let mut recorder = self.recorder.borrow_mut();
                self.finish = self.finish.or(finish);
                if let Some(count) = cached_tokens {
                    recorder.cached_tokens(count);
                }
                if !text.is_empty() {
                    let arrival = recorder.text(self.id, now, &text);
                    self.score.borrow_mut().add_tokens(now, arrival, self.paced);
                    let position = recorder.connection(self.id).position();
                    if self.hang_up_at.is_some_and(|tokens| position >= tokens) {
                        return ControlFlow::Break(Outcome::Closed);
                    }
                }
            }
            (Event::Done, Some(finish)) => self.ending = Some(Outcome::Finished(finish)),
            (Event::Error(code, message), None) => {
                self.recorder.borrow_mut().explain(self.id, format!("200 OK: {message}"));
                self.ending = Some(Outcome::Error(code));
            }
            _ => return ControlFlow::Break(Outcome::Malformed),
        }
        ControlFlow::Continue(())
    }
}

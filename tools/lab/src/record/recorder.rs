//! Builds a record. It has no I/O and no clock: it is told what happened, and when.

use std::time::Duration;

use baton_model::{Finish, Reference, Word};
use smallvec::SmallVec;

use super::{Cancel, Connection, Flaw, Gap, Outcome, Record};
use crate::traffic::{Class, Plan};

/// Six letters and a space.
const WORD_BYTES: usize = 7;

/// The model's next word reads a random page of the sequence. Making many at once shares the misses.
const WORDS_AHEAD: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionId(usize);

/// Tokens that came together.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub class: Class,
    pub tokens: u32,
    /// Since the token before them.
    pub gap: Option<Duration>,
}

/// Builds a [`Record`], comparing each token with the model's as it arrives.
pub struct Recorder {
    plan: Plan,
    record: Record,
    /// The answer, until the first connection takes it.
    answer: Option<Reference>,
    /// They join the record at the end. Until then the first is inline, which saves cache misses.
    connections: SmallVec<[(Connection, Expected); 1]>,
}

/// What one connection should get next.
#[derive(Clone)]
struct Expected {
    /// None if tokens are only counted.
    rest: Option<Rest>,
    /// Why the answer ends with the last right token, if it does.
    finish: Option<Finish>,
    /// The longest gap runs across a resumed connection.
    last_token: Option<Duration>,
}

/// The rest of the right answer.
#[derive(Clone)]
struct Rest {
    /// The next words, last first.
    ahead: SmallVec<[Word; WORDS_AHEAD]>,
    /// Why the answer ends with the last of `ahead`, if it does.
    finish: Option<Finish>,
    later: Reference,
}

impl Rest {
    fn new(answer: Reference) -> Self {
        Self { ahead: SmallVec::new(), finish: None, later: answer }
    }

    fn next(&mut self) -> Option<(Word, Option<Finish>)> {
        if self.ahead.is_empty() {
            for (word, finish) in self.later.by_ref().take(WORDS_AHEAD) {
                self.ahead.push(word);
                self.finish = finish;
            }
            self.ahead.reverse();
        }
        Some((self.ahead.pop()?, self.finish.filter(|_| self.ahead.is_empty())))
    }
}

impl Recorder {
    /// `answer` is [`Plan::answer`], or None for a server with another model.
    pub fn new(plan: Plan, answer: Option<Reference>) -> Self {
        let record = Record {
            id: plan.id,
            tenant: plan.tenant,
            model: plan.model,
            class: plan.class,
            due: plan.due,
            prompt_tokens: plan.prompt_tokens(),
            max_tokens: plan.max_tokens,
            cached_tokens: 0,
            conduct: plan.conduct,
            checked: answer.is_some(),
            connections: Vec::new(),
            cancel: None,
            hung_up: false,
        };
        Self { plan, record, answer, connections: SmallVec::new() }
    }

    /// A connection that asks for the answer from its first token.
    pub fn open(&mut self, now: Duration, gateway: usize) -> ConnectionId {
        let rest = self.answer.take().or_else(|| self.record.checked.then(|| self.plan.answer()));
        self.add(
            now,
            gateway,
            0,
            Expected { rest: rest.map(Rest::new), finish: None, last_token: None },
        )
    }

    /// A connection that asks for what comes after the last token that `earlier` got.
    pub fn resume(&mut self, now: Duration, gateway: usize, earlier: ConnectionId) -> ConnectionId {
        let position = self.connection(earlier).position();
        self.add(now, gateway, position, self.connections[earlier.0].1.clone())
    }

    fn add(&mut self, sent: Duration, gateway: usize, at: u32, expected: Expected) -> ConnectionId {
        let connection = Connection { gateway, sent, resumed_at: at, ..Connection::default() };
        self.connections.push((connection, expected));
        ConnectionId(self.connections.len() - 1)
    }

    pub fn connection(&self, id: ConnectionId) -> &Connection {
        &self.connections[id.0].0
    }

    pub fn catching_up(&mut self, id: ConnectionId, now: Duration) {
        self.connections[id.0].0.catching_up_since = Some(now);
    }

    /// One event's content, which is not empty: whole words, each with its space.
    pub fn text(&mut self, id: ConnectionId, now: Duration, text: &[u8]) -> Arrival {
        let (connection, expected) = &mut self.connections[id.0];
        let position = connection.position();
        let tokens = match &mut expected.rest {
            Some(rest) => {
                for (word, position) in text.chunks(WORD_BYTES).zip(position..) {
                    match rest.next() {
                        Some((right, finish)) if right.text() == word => expected.finish = finish,
                        _ if connection.flaw.is_some() => {}
                        _ => connection.flaw = Some(diagnose(&self.plan, position, word)),
                    }
                }
                text.len().div_ceil(WORD_BYTES)
            }
            None => text.split(|&byte| byte == b' ').filter(|word| !word.is_empty()).count().max(1),
        } as u32;

        let gap = expected.last_token.replace(now).map(|last| now - last);
        if let Some(length) = gap.filter(|&gap| gap > connection.longest_gap.length) {
            connection.longest_gap = Gap { began: now - length, length, position };
        }
        connection.first_token.get_or_insert(now);
        connection.last_token = now;
        connection.tokens += tokens;
        Arrival { class: self.record.class, tokens, gap }
    }

    pub fn cached_tokens(&mut self, tokens: u32) {
        self.record.cached_tokens = tokens;
    }

    pub fn end(&mut self, id: ConnectionId, now: Duration, outcome: Outcome) {
        let (connection, expected) = &mut self.connections[id.0];
        (connection.ended, connection.outcome) = (now, outcome);
        if let Outcome::Finished(finish) = outcome
            && self.record.checked
            && expected.finish != Some(finish)
        {
            let position = connection.position();
            connection.flaw.get_or_insert(Flaw::WrongEnding { position });
        }
    }

    /// Ends every connection that is still open. With `Closed`, the client has left for good.
    pub fn end_all(&mut self, now: Duration, outcome: Outcome) {
        self.record.hung_up |= outcome == Outcome::Closed;
        for (connection, _) in &mut self.connections {
            if connection.outcome == Outcome::Open {
                (connection.ended, connection.outcome) = (now, outcome);
            }
        }
    }

    pub fn cancel(&mut self, cancel: Cancel) {
        self.record.cancel = Some(cancel);
    }

    pub fn finish(mut self, now: Duration) -> Record {
        self.end_all(now, Outcome::Open);
        let connections = self.connections.into_iter().map(|(connection, _)| connection);
        Record { connections: connections.collect(), ..self.record }
    }
}

/// There are 262,144 words, so about one foreign token in a thousand passes for a misplaced one.
/// It is a violation either way.
#[cold]
fn diagnose(plan: &Plan, position: u32, word: &[u8]) -> Flaw {
    let places = plan.answer().zip(0_u32..).filter(|((right, _), _)| right.text() == word);
    match places.map(|(_, place)| place).min_by_key(|place| place.abs_diff(position)) {
        None => Flaw::Foreign { position },
        Some(place) if place > position => Flaw::Skipped { position },
        Some(_) => Flaw::Repeated { position },
    }
}

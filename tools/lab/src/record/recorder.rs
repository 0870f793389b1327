//! Builds a record. It has no I/O and no clock: it is told what happened, and when.

use std::time::Duration;

use baton_model::{Finish, Reference, SampledAnswer, Word};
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
    /// In its place if the model samples. All connections share it, since they must have one text.
    sampled: Option<Box<SampledAnswer>>,
    /// They join the record at the end. Until then the first is inline, which saves cache misses.
    connections: SmallVec<[(Connection, Expected); 1]>,
}

/// What one connection should get next.
#[derive(Clone)]
struct Expected {
    /// None if the answer is sampled, or its tokens are only counted.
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
        Self { plan, record, answer, sampled: None, connections: SmallVec::new() }
    }

    /// For a model that runs with `--sampled`. `answer` is [`Plan::answer`].
    pub fn sampled(plan: Plan, answer: Reference) -> Self {
        let mut recorder = Self::new(plan, None);
        recorder.record.checked = true;
        recorder.sampled = Some(Box::new(SampledAnswer::new(answer)));
        recorder
    }

    /// A connection that asks for the answer from its first token.
    pub fn open(&mut self, now: Duration, gateway: usize) -> ConnectionId {
        let is_known = self.record.checked && self.sampled.is_none();
        let rest = self.answer.take().or_else(|| is_known.then(|| self.plan.answer()));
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

    pub fn accept(&mut self, id: ConnectionId, now: Duration) {
        self.connections[id.0].0.accepted = Some(now);
    }

    pub fn unlogged(&mut self, id: ConnectionId) {
        self.connections[id.0].0.is_unlogged = true;
    }

    pub fn explain(&mut self, id: ConnectionId, error: String) {
        self.connections[id.0].0.error = Some(error);
    }

    /// One event's content, which is not empty: whole words, each with its space.
    pub fn text(&mut self, id: ConnectionId, now: Duration, text: &[u8]) -> Arrival {
        let (connection, expected) = &mut self.connections[id.0];
        let position = connection.position();
        let tokens = match (&mut expected.rest, &mut self.sampled) {
            (Some(rest), _) => {
                for (word, position) in text.chunks(WORD_BYTES).zip(position..) {
                    match rest.next() {
                        Some((right, finish)) if right.text() == word => expected.finish = finish,
                        _ if connection.flaw.is_some() => {}
                        _ => connection.flaw = Some(diagnose(&self.plan, position, word)),
                    }
                }
                text.len().div_ceil(WORD_BYTES)
            }
            (None, Some(answer)) => {
                for (word, position) in text.chunks(WORD_BYTES).zip(position..) {
                    if connection.flaw.is_none() && !answer.accept(position as usize, word) {
                        connection.flaw = Some(diagnose_sampled(answer, position, word));
                    }
                }
                text.len().div_ceil(WORD_BYTES)
            }
            (None, None) => {
                text.split(|&byte| byte == b' ').filter(|word| !word.is_empty()).count().max(1)
            }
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
        let Outcome::Finished(finish) = outcome else { return };
        let position = connection.position();
        let is_right = match &mut self.sampled {
            Some(answer) => answer.accept_ending(position as usize, finish),
            None => !self.record.checked || expected.finish == Some(finish),
        };
        if !is_right {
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
    misplaced(plan.answer().map(|(word, _)| word), position, word)
        .unwrap_or(Flaw::Foreign { position })
}

/// A token that is skipped before any connection has had it cannot be told from a foreign one.
#[cold]
fn diagnose_sampled(answer: &SampledAnswer, position: u32, word: &[u8]) -> Flaw {
    let has_come = (position as usize) < answer.words().len();
    let otherwise =
        if has_come { Flaw::SecondText { position } } else { Flaw::Foreign { position } };
    misplaced(answer.words().iter().copied(), position, word).unwrap_or(otherwise)
}

/// The flaw, if `word` has another place in the answer.
fn misplaced(answer: impl Iterator<Item = Word>, position: u32, word: &[u8]) -> Option<Flaw> {
    let places = answer.zip(0_u32..).filter(|(right, _)| right.text() == word);
    let place = places.map(|(_, place)| place).min_by_key(|place| place.abs_diff(position))?;
    Some(if place > position { Flaw::Skipped { position } } else { Flaw::Repeated { position } })
}

//! What one client sent and got. The recorder has no I/O and no clock: it is told what happened,
//! and when, as time since the start of the run.

use std::time::Duration;

use baton_model::{Finish, Reference};
use serde::{Deserialize, Serialize};

use crate::traffic::{Conduct, Plan, PlanId, Tenant};

/// Six letters and a space.
const WORD_BYTES: usize = 7;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub id: PlanId,
    pub tenant: Tenant,
    pub due: Duration,
    pub prompt_tokens: u32,
    pub cached_tokens: u32,
    pub conduct: Conduct,
    /// Whether the tokens were compared with the model's.
    pub checked: bool,
    /// In the order in which they were opened. Retries and duplicates each have their own.
    pub connections: Vec<Connection>,
    pub cancel: Option<Cancel>,
    /// The client left for good, perhaps between two connections.
    pub hung_up: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Connection {
    pub gateway: usize,
    pub sent: Duration,
    /// How much of the answer the client had before this connection.
    pub resumed_at: u32,
    pub tokens: u32,
    pub first_token: Option<Duration>,
    pub last_token: Duration,
    pub longest_gap: Gap,
    /// The first thing wrong with the answer.
    pub flaw: Option<Flaw>,
    pub ended: Duration,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    pub began: Duration,
    pub length: Duration,
    /// How much of the answer came before it.
    pub position: u32,
}

/// A call of the cancel route.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cancel {
    pub gateway: usize,
    pub sent: Duration,
    pub answered: Duration,
    /// None if the connection failed.
    pub status: Option<u16>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// Still going when the run ended.
    #[default]
    Open,
    Finished(Finish),
    Error(ErrorCode),
    /// The client hung up.
    Closed,
    /// The connection could not be made, or was cut.
    Broken,
    /// The response made no sense, or ended as neither a success nor an error.
    Malformed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    InvalidApiKey,
    ModelNotFound,
    Conflict,
    Superseded,
    TooLarge,
    Busy,
    Cancelled,
    Integrity,
    Unavailable,
    Timeout,
    #[serde(other)]
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Flaw {
    /// A token that is nowhere in this prompt's answer.
    Foreign { position: u32 },
    /// A token from later in the answer.
    Skipped { position: u32 },
    /// A token from earlier in the answer.
    Repeated { position: u32 },
    /// A success before the answer's end, or with the wrong reason.
    WrongEnding { position: u32 },
}

/// What became of a request, over all its connections.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Complete,
    Busy,
    /// By its client's own cancel or deadline.
    EndedEarly,
    Unfinished,
    Failed(Outcome),
}

impl Record {
    pub fn fate(&self) -> Fate {
        let any = |outcome| self.connections.iter().any(|it| it.outcome == outcome);
        if any(Outcome::Finished(Finish::Length)) || any(Outcome::Finished(Finish::Stop)) {
            Fate::Complete
        } else if any(Outcome::Open) {
            Fate::Unfinished
        } else if self.hung_up
            || (self.conduct.timeout.is_some() && any(Outcome::Error(ErrorCode::Timeout)))
            || (self.cancel.is_some() && any(Outcome::Error(ErrorCode::Cancelled)))
        {
            Fate::EndedEarly
        } else if any(Outcome::Error(ErrorCode::Busy)) {
            Fate::Busy
        } else {
            Fate::Failed(self.connections.last().map_or(Outcome::Broken, |last| last.outcome))
        }
    }

    /// When `connection` was told to end, by its deadline or by `cancel`, if it was still open.
    pub fn stop_of(&self, connection: &Connection, cancel: Option<Cancel>) -> Option<Duration> {
        let deadline = self.conduct.timeout.map(|timeout| connection.sent + timeout);
        let cancel = cancel.filter(|cancel| cancel.status == Some(200));
        let told = cancel.map(|cancel| cancel.sent.max(connection.sent));
        deadline.into_iter().chain(told).min().filter(|&stop| stop <= connection.ended)
    }

    pub fn flaws(&self) -> impl Iterator<Item = Flaw> {
        self.connections.iter().filter_map(|connection| connection.flaw)
    }

    pub fn first_token(&self) -> Option<Duration> {
        self.connections.iter().filter_map(|connection| connection.first_token).min()
    }

    pub fn ended(&self) -> Duration {
        self.connections.iter().map(|connection| connection.ended).max().unwrap_or(self.due)
    }
}

impl Connection {
    /// How much of the answer the client has.
    pub fn position(&self) -> u32 {
        self.resumed_at + self.tokens
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionId(usize);

/// Tokens that came together.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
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
    /// One for each connection.
    expected: Vec<Expected>,
}

#[derive(Clone)]
struct Expected {
    rest: Option<Reference>,
    finish: Option<Finish>,
    /// The longest gap runs across a resumed connection.
    last_token: Option<Duration>,
}

impl Recorder {
    /// `answer` is [`Plan::answer`], or None for a server with another model.
    pub fn new(plan: Plan, answer: Option<Reference>) -> Self {
        let record = Record {
            id: plan.id,
            tenant: plan.tenant,
            due: plan.due,
            prompt_tokens: plan.prompt_tokens(),
            cached_tokens: 0,
            conduct: plan.conduct,
            checked: answer.is_some(),
            connections: Vec::with_capacity(1),
            cancel: None,
            hung_up: false,
        };
        Self { plan, record, answer, expected: Vec::with_capacity(1) }
    }

    /// A connection that asks for the answer from its first token.
    pub fn open(&mut self, now: Duration, gateway: usize) -> ConnectionId {
        let rest = self.answer.take().or_else(|| self.record.checked.then(|| self.plan.answer()));
        self.add(now, gateway, 0, Expected { rest, finish: None, last_token: None })
    }

    /// A connection that asks for what comes after the last token that `earlier` got.
    pub fn resume(&mut self, now: Duration, gateway: usize, earlier: ConnectionId) -> ConnectionId {
        let position = self.connection(earlier).position();
        self.add(now, gateway, position, self.expected[earlier.0].clone())
    }

    fn add(&mut self, sent: Duration, gateway: usize, at: u32, expected: Expected) -> ConnectionId {
        let connection = Connection { gateway, sent, resumed_at: at, ..Connection::default() };
        self.record.connections.push(connection);
        self.expected.push(expected);
        ConnectionId(self.expected.len() - 1)
    }

    pub fn connection(&self, id: ConnectionId) -> &Connection {
        &self.record.connections[id.0]
    }

    /// One event's content, which is not empty: whole words, each with its space.
    pub fn text(&mut self, id: ConnectionId, now: Duration, text: &[u8]) -> Arrival {
        let (connection, expected) = (&mut self.record.connections[id.0], &mut self.expected[id.0]);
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
        Arrival { tokens, gap }
    }

    pub fn cached_tokens(&mut self, tokens: u32) {
        self.record.cached_tokens = tokens;
    }

    pub fn end(&mut self, id: ConnectionId, now: Duration, outcome: Outcome) {
        let connection = &mut self.record.connections[id.0];
        (connection.ended, connection.outcome) = (now, outcome);
        if let Outcome::Finished(finish) = outcome
            && self.record.checked
            && self.expected[id.0].finish != Some(finish)
        {
            let position = connection.position();
            connection.flaw.get_or_insert(Flaw::WrongEnding { position });
        }
    }

    /// Ends every connection that is still open. With `Closed`, the client has left for good.
    pub fn end_all(&mut self, now: Duration, outcome: Outcome) {
        self.record.hung_up |= outcome == Outcome::Closed;
        for connection in &mut self.record.connections {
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
        self.record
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

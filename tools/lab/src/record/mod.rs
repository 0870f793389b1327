//! What one client sent and got. Every verdict and score is made from these records.
//!
//! Times run from the start of the run. The tokens themselves are not kept: a [`Recorder`] compares
//! each with the model's as it arrives, and notes only the first that is wrong.

mod recorder;

use std::{ops::Range, time::Duration};

use baton_model::Finish;
use serde::{Deserialize, Serialize};

pub use recorder::{Arrival, ConnectionId, Recorder};

use crate::traffic::{Class, Conduct, PlanId, Tenant};

/// One request, over all its connections.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub id: PlanId,
    pub tenant: Tenant,
    /// The seed of the model that it asked for.
    #[serde(default)]
    pub model: u64,
    #[serde(default)]
    pub class: Class,
    pub due: Duration,
    pub prompt_tokens: u32,
    pub cached_tokens: u32,
    pub max_tokens: u32,
    pub conduct: Conduct,
    /// Whether the tokens were compared with the model's.
    pub checked: bool,
    /// In the order in which they were opened. Retries and duplicates each have their own.
    pub connections: Vec<Connection>,
    pub cancel: Option<Cancel>,
    /// The client left for good, perhaps between two connections.
    pub hung_up: bool,
}

/// One HTTP request and its response.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Connection {
    /// Its place in the run's list of gateways.
    pub gateway: usize,
    pub sent: Duration,
    /// How much of the answer the client had before this connection.
    pub resumed_at: u32,
    /// When its status came, if that was 200.
    #[serde(default)]
    pub accepted: Option<Duration>,
    pub tokens: u32,
    pub first_token: Option<Duration>,
    pub last_token: Duration,
    pub longest_gap: Gap,
    /// The response said that its answer is not in the ID table.
    #[serde(default)]
    pub is_unlogged: bool,
    /// The first thing wrong with the answer.
    pub flaw: Option<Flaw>,
    pub ended: Duration,
    pub outcome: Outcome,
    /// What the gateway or the socket said, if it ended in an error.
    #[serde(default)]
    pub error: Option<String>,
}

/// A wait between two tokens.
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

/// How a connection ended.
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

/// The API's codes, written out again so that a gateway is not checked against itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    InvalidApiKey,
    ModelNotFound,
    Conflict,
    Expired,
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
    /// Another token than an earlier connection had at that place, of a sampled answer.
    SecondText { position: u32 },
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

    /// Whether any connection never ended, whatever became of the others.
    pub fn has_hung(&self) -> bool {
        self.connections.iter().any(|it| it.outcome == Outcome::Open)
    }

    /// An ending that the client did not ask for and may not be given. Unlike in [`Self::fate`],
    /// no connection's success or refusal makes up for another's failure.
    pub fn failure(&self) -> Option<Outcome> {
        if let Fate::Failed(outcome) = self.fate() {
            return Some(outcome);
        }
        let is_resumed = |broken: &Connection| {
            self.connections.iter().any(|it| it.sent > broken.sent && it.sent >= broken.ended)
        };
        let has_failed = |connection: &&Connection| match connection.outcome {
            Outcome::Open | Outcome::Finished(_) | Outcome::Closed => false,
            Outcome::Broken => !self.hung_up && !is_resumed(connection),
            Outcome::Error(ErrorCode::Busy) => connection.position() > 0,
            Outcome::Error(ErrorCode::Timeout) => self.conduct.timeout.is_none(),
            Outcome::Error(ErrorCode::Cancelled) => self.cancel.is_none(),
            Outcome::Error(_) | Outcome::Malformed => true,
        };
        self.connections.iter().find(has_failed).map(|connection| connection.outcome)
    }

    /// When `connection` was told to end, by its deadline or by `cancel`, if it was still open.
    pub fn stop_of(&self, connection: &Connection, cancel: Option<Cancel>) -> Option<Duration> {
        let deadline = self.conduct.timeout.map(|timeout| connection.sent + timeout);
        let cancel = cancel.filter(|cancel| cancel.status == Some(200));
        let told = cancel.map(|cancel| cancel.sent.max(connection.sent));
        deadline.into_iter().chain(told).min().filter(|&stop| stop <= connection.ended)
    }

    /// From that stop until `connection` ended, with the gateway that was told and its own.
    pub(crate) fn ending_of(
        &self,
        connection: &Connection,
        cancel: Option<Cancel>,
    ) -> Option<(Range<Duration>, [usize; 2])> {
        let stop = self.stop_of(connection, cancel)?;
        let cause = cancel.filter(|_| self.stop_of(connection, None) != Some(stop));
        let told = cause.map_or(connection.gateway, |cancel| cancel.gateway);
        Some((stop..connection.ended, [told, connection.gateway]))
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

impl Cancel {
    /// The route may say yes, that too many IDs are unknown, or that a gateway is out of reach.
    pub fn has_wrong_status(self) -> bool {
        self.status.is_some_and(|status| ![200, 429, 503].contains(&status))
    }
}

impl Connection {
    /// How much of the answer the client has.
    pub fn position(&self) -> u32 {
        self.resumed_at + self.tokens
    }
}

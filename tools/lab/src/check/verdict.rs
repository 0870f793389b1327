//! From a checker's counts to a verdict on each promise.

use std::fmt;

use serde::Serialize;

use super::{Checker, Promise, RECLAIM_LIMIT, Reclaim};
use crate::record::Record;

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub name: String,
    pub status: Status,
    pub figures: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    Held,
    Broken,
    /// Nothing put it to the test, or it does not bind here.
    Unjudged,
    /// Nothing broke it, but too many seconds were void.
    Unproven,
}

impl Checker {
    pub fn verdicts(&self) -> [Verdict; 5] {
        [Promise::P1, Promise::P2, Promise::P3, Promise::P4, Promise::P5]
            .map(|promise| self.verdict(promise))
    }

    pub fn verdict(&self, promise: Promise) -> Verdict {
        let status = if self.is_broken(promise) {
            Status::Broken
        } else if self.was_tested(promise) {
            Status::Held
        } else {
            Status::Unjudged
        };
        Verdict { name: format!("{promise:?}"), status, figures: self.figures(promise) }
    }

    fn is_broken(&self, promise: Promise) -> bool {
        match promise {
            Promise::P1 => self.foreign > 0,
            Promise::P2 => self.cancel.late() + self.cancel_route.late() > 0,
            Promise::P3 => {
                self.reclaim.is_some_and(|it| it.pages_left > 0 || it.after > RECLAIM_LIMIT)
            }
            Promise::P4 => self.disorders() > 0,
            Promise::P5 => self.busy.is_late_at_p99() || self.first_token.is_late_at_p99(),
        }
    }

    fn was_tested(&self, promise: Promise) -> bool {
        match promise {
            Promise::P1 | Promise::P4 => self.tokens_checked > 0,
            Promise::P2 => self.cancel.latencies.count() + self.cancel_route.latencies.count() > 0,
            Promise::P3 => self.reclaim.is_some(),
            Promise::P5 => self.busy.latencies.count() + self.first_token.latencies.count() > 0,
        }
    }

    fn figures(&self, promise: Promise) -> String {
        match promise {
            Promise::P1 => format!(
                "{} streams with a foreign token, {} integrity errors, {} tokens checked",
                self.foreign, self.integrity_errors, self.tokens_checked
            ),
            Promise::P2 => {
                format!("stream's end: {}; cancel route: {}", self.cancel, self.cancel_route)
            }
            Promise::P3 => match self.reclaim {
                Some(Reclaim { pages_left, after }) => {
                    format!("{pages_left} pages quarantined {} ms after healing", after.as_millis())
                }
                None => "the pools were not watched".to_owned(),
            },
            Promise::P4 => format!(
                "{} gaps, {} duplicates, {} second texts, {} bad endings; {} retried or duplicate connections",
                self.skipped,
                self.repeated,
                self.second_texts,
                self.bad_endings,
                self.further_connections
            ),
            Promise::P5 => format!("busy: {}; first token: {}", self.busy, self.first_token),
        }
    }
}

impl Verdict {
    /// A record that shows why this verdict is `broken`, if it is.
    pub fn example<'a>(&self, examples: &'a [(Promise, Record)]) -> Option<&'a Record> {
        let example = examples.iter().find(|(promise, _)| format!("{promise:?}") == self.name);
        example.filter(|_| self.status == Status::Broken).map(|(_, record)| record)
    }
}

impl Status {
    pub fn of(held: bool) -> Self {
        if held { Self::Held } else { Self::Broken }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let status = match self.status {
            Status::Held => "held",
            Status::Broken => "BROKEN",
            Status::Unjudged => "unjudged",
            Status::Unproven => "UNPROVEN",
        };
        write!(formatter, "{:<16}{status:<10}{}", self.name, self.figures)
    }
}

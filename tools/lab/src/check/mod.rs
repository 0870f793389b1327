//! Judges records against Baton's five promises.
//!
//! | | |
//! |---|---|
//! | P1 | Every token comes from the client's own prompt. |
//! | P2 | A cancel or timeout reaches the client within 200 ms. |
//! | P3 | Within 60 s after faults heal, every quarantined page is back. |
//! | P4 | A stream arrives in order, with no gaps or duplicates, across retries too. |
//! | P5 | At p99, busy comes within 2 s and an admitted request's first token within 5 s, on a retry too. So does a resume's 200. |
//!
//! A [`Checker`] counts what each record shows, and `verdict.rs` says which counts break a promise.

mod timing;
mod verdict;

use std::{ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

pub use timing::Limited;
pub use verdict::{Status, Verdict};

use crate::record::{Connection, ErrorCode, Flaw, Outcome, Record};
use crate::void::Void;

pub const CANCEL_LIMIT: Duration = Duration::from_millis(200);
pub const RECLAIM_LIMIT: Duration = Duration::from_secs(60);
pub const BUSY_LIMIT: Duration = Duration::from_secs(2);
pub const FIRST_TOKEN_LIMIT: Duration = Duration::from_secs(5);

/// When a first token or an error is promised: within that limit, or a long prompt's own.
pub fn promised_first_token(prompt_tokens: u32) -> Duration {
    FIRST_TOKEN_LIMIT.max(first_token_limit(prompt_tokens))
}

/// How long after it was due a good request's first token may come.
pub fn first_token_limit(prompt_tokens: u32) -> Duration {
    let floor = baton_model::first_token_floor(prompt_tokens as usize);
    (Duration::from_secs(1) + Duration::from_micros(25) * prompt_tokens).max(floor)
}

/// How many violating records are kept for each promise.
const EXAMPLES_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
}

/// P2 and P5 bind only a running gateway, so they are not judged on calls that met an outage.
/// - api.md: "P2 and P5 need a running gateway"
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub gateway: usize,
    pub during: Range<Duration>,
}

/// What P3 is judged on. No client can see it, so it comes from the pools' own figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reclaim {
    pub pages_left: u64,
    /// From the healing until no page was left, or until the observer gave up.
    pub after: Duration,
}

/// Holds only counts, histograms and a few examples, so that those of many threads can be merged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checker {
    outages: Vec<Outage>,
    pub tokens_checked: u64,
    /// Streams whose first flaw was a foreign token. `skipped`, `repeated` and `second_texts` count likewise.
    pub foreign: u64,
    pub integrity_errors: u64,
    pub skipped: u64,
    pub repeated: u64,
    pub second_texts: u64,
    /// Truncated or malformed streams, and refused retries.
    pub bad_endings: u64,
    /// Retries and duplicates.
    pub further_connections: u64,
    /// From a cancel or a deadline to the end of the stream.
    pub cancel: Limited,
    /// An answer with a status that the route may not give is no answer, and so counts as late.
    pub cancel_route: Limited,
    pub busy: Limited,
    pub first_token: Limited,
    /// Set by whoever watched the pools.
    pub reclaim: Option<Reclaim>,
    /// The first few records that broke each promise.
    pub examples: Vec<(Promise, Record)>,
}

impl Outage {
    pub fn meets(&self, gateway: usize, from: Duration, to: Duration) -> bool {
        self.gateway == gateway && self.during.start <= to && from <= self.during.end
    }
}

impl Checker {
    pub fn excusing(outages: Vec<Outage>) -> Self {
        Self { outages, ..Self::default() }
    }

    pub fn add(&mut self, record: &Record) {
        let broken = [
            (Promise::P1, self.breaks_isolation(record)),
            (Promise::P2, self.breaks_cancellation(record)),
            (Promise::P4, self.breaks_order(record)),
            (Promise::P5, self.is_slow_to_answer(record)),
        ];
        for (promise, _) in broken.into_iter().filter(|(_, broken)| *broken) {
            self.keep(promise, record);
        }
    }

    fn keep(&mut self, promise: Promise, record: &Record) {
        if self.examples.iter().filter(|(kept, _)| *kept == promise).count() < EXAMPLES_MAX {
            self.examples.push((promise, record.clone()));
        }
    }

    fn is_excused(&self, gateway: usize, from: Duration, to: Duration) -> bool {
        self.outages.iter().any(|outage| outage.meets(gateway, from, to))
    }

    fn breaks_isolation(&mut self, record: &Record) -> bool {
        let before = self.foreign;
        for connection in &record.connections {
            self.tokens_checked += if record.checked { connection.tokens.into() } else { 0 };
            self.foreign += u64::from(matches!(connection.flaw, Some(Flaw::Foreign { .. })));
            self.integrity_errors +=
                u64::from(connection.outcome == Outcome::Error(ErrorCode::Integrity));
        }
        self.foreign > before
    }

    fn breaks_cancellation(&mut self, record: &Record) -> bool {
        let mut late = false;
        let cancel = record.cancel.filter(|it| !self.is_excused(it.gateway, it.sent, it.answered));
        if let Some(wrong) = record.cancel.filter(|it| it.has_wrong_status()) {
            self.cancel_route.add_unanswered(wrong.answered - wrong.sent);
            late = true;
        } else if let Some(cancel) = cancel {
            late |= self.cancel_route.add(
                cancel.sent..cancel.answered,
                CANCEL_LIMIT,
                [cancel.gateway; 2],
            );
        }
        // A client that is not reading cannot tell when its stream ended.
        if record.conduct.read_stall.is_some() {
            return late;
        }
        for connection in &record.connections {
            if let Some((ending, gateways)) = record.ending_of(connection, cancel)
                && !self.is_excused(connection.gateway, connection.sent, connection.ended)
            {
                late |= self.cancel.add(ending, CANCEL_LIMIT, gateways);
            }
        }
        late
    }

    fn breaks_order(&mut self, record: &Record) -> bool {
        let before = self.disorders();
        self.further_connections += record.connections.len().saturating_sub(1) as u64;
        for Connection { flaw, outcome, .. } in &record.connections {
            match (flaw, outcome) {
                (Some(Flaw::Skipped { .. }), _) => self.skipped += 1,
                (Some(Flaw::Repeated { .. }), _) => self.repeated += 1,
                (Some(Flaw::SecondText { .. }), _) => self.second_texts += 1,
                (Some(Flaw::WrongEnding { .. }), _)
                | (
                    None,
                    Outcome::Malformed | Outcome::Error(ErrorCode::Conflict | ErrorCode::Expired),
                ) => {
                    self.bad_endings += 1;
                }
                _ => {}
            }
        }
        self.disorders() > before
    }

    /// The streams that break P4.
    fn disorders(&self) -> u64 {
        self.skipped + self.repeated + self.second_texts + self.bad_endings
    }

    fn is_slow_to_answer(&mut self, record: &Record) -> bool {
        let mut slow = false;
        for connection in &record.connections {
            // A resume has its 200, and then waits for a token as its stream would have.
            let resumed = connection.accepted.filter(|_| connection.resumed_at > 0);
            let begun = resumed.or(connection.first_token);
            let answered = begun.unwrap_or(connection.ended);
            let (wait, gateways) = (connection.sent..answered, [connection.gateway; 2]);
            if self.is_excused(connection.gateway, connection.sent, answered) {
                continue;
            }
            let limit = promised_first_token(record.prompt_tokens);
            if connection.outcome == Outcome::Error(ErrorCode::Busy) {
                slow |= self.busy.add(wait, BUSY_LIMIT, gateways);
            } else if begun.is_some() || wait.end - wait.start > limit {
                slow |= self.first_token.add(wait, limit, gateways);
            }
        }
        slow
    }

    /// The timings of these seconds are then reported apart, and break no promise.
    pub fn set_aside(&mut self, void: &Void) {
        let Self { cancel, cancel_route, busy, first_token, .. } = self;
        for timings in [cancel, cancel_route, busy, first_token] {
            timings.set_aside(void);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.tokens_checked += other.tokens_checked;
        self.foreign += other.foreign;
        self.integrity_errors += other.integrity_errors;
        self.skipped += other.skipped;
        self.repeated += other.repeated;
        self.second_texts += other.second_texts;
        self.bad_endings += other.bad_endings;
        self.further_connections += other.further_connections;
        self.cancel.merge(&other.cancel);
        self.cancel_route.merge(&other.cancel_route);
        self.busy.merge(&other.busy);
        self.first_token.merge(&other.first_token);
        self.reclaim = self.reclaim.max(other.reclaim);
        other.examples.iter().for_each(|(promise, record)| self.keep(*promise, record));
    }

    /// Streams that had a wrong token.
    pub fn wrong(&self) -> u64 {
        self.foreign + self.skipped + self.repeated + self.second_texts
    }
}

//! How batch requests were served. They have no objective, so they are scored by their tokens.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    histogram::Histogram,
    record::{ErrorCode, Fate, Outcome, Record},
};

/// Covers the requests that were due in a window, and the tokens that arrived in it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BatchScore {
    pub requests: u64,
    pub complete: u64,
    /// Those whose last try got `busy` too.
    pub never_admitted: u64,
    /// Every try that got `busy`.
    pub refusals: u64,
    /// Of the whole run, by how the first try that failed ended. No later one made up for it.
    pub failed: BTreeMap<String, u64>,
    pub tokens: u64,
    /// Of the prompts whose first token came in the window.
    pub prompt_tokens: u64,
    /// From the try that was admitted.
    pub first_token: Histogram,
    pub longest_pause: Duration,
}

impl BatchScore {
    /// Takes a request that has ended. Its tokens were added as they came.
    pub(crate) fn add(&mut self, record: &Record, is_served: bool, window: &Range<Duration>) {
        if let Some(outcome) = record.failure().filter(|_| !is_served) {
            *self.failed.entry(format!("{outcome:?}")).or_default() += 1;
        }
        if record.first_token().is_some_and(|at| window.contains(&at)) {
            self.prompt_tokens += u64::from(record.prompt_tokens);
        }
        if !window.contains(&record.due) {
            return;
        }
        self.requests += 1;
        self.complete += u64::from(record.fate() == Fate::Complete);
        self.never_admitted += u64::from(record.fate() == Fate::Busy);
        for connection in &record.connections {
            self.refusals += u64::from(connection.outcome == Outcome::Error(ErrorCode::Busy));
            self.longest_pause = self.longest_pause.max(connection.longest_gap.length);
            if let Some(first) = connection.first_token {
                self.first_token.add(first - connection.sent);
            }
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.requests += other.requests;
        self.complete += other.complete;
        self.never_admitted += other.never_admitted;
        self.refusals += other.refusals;
        for (outcome, count) in &other.failed {
            *self.failed.entry(outcome.clone()).or_default() += count;
        }
        self.tokens += other.tokens;
        self.prompt_tokens += other.prompt_tokens;
        self.first_token.merge(&other.first_token);
        self.longest_pause = self.longest_pause.max(other.longest_pause);
    }
}

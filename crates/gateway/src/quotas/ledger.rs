//! One tenant's tokens at this gateway: those of the last minute, and those that are set aside.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::{Forecast, Minutes, RequestKey};

pub(super) const MINUTE_S: u64 = 60;

#[derive(Default)]
pub(super) struct Ledger {
    /// Each second that had any tokens, and how many, oldest first.
    seconds: VecDeque<(u64, u64)>,
    /// The sum of those.
    used: u64,
    /// See [`Forecast::promised`].
    pub(super) promised: SetAside,
    /// For the streams that have been paused. See [`Forecast::wanted`].
    pub(super) wanted: SetAside,
}

/// So many tokens for each of some requests.
#[derive(Default)]
pub(super) struct SetAside {
    by_request: BTreeMap<RequestKey, u64>,
    total: u64,
}

impl SetAside {
    pub(super) fn set(&mut self, key: RequestKey, tokens: u64) {
        self.total += tokens;
        self.total -= self.by_request.insert(key, tokens).unwrap_or(0);
    }

    pub(super) fn reduce(&mut self, key: RequestKey, tokens: u64) {
        if let Some(left) = self.by_request.get_mut(&key) {
            self.total -= tokens.min(*left);
            *left = left.saturating_sub(tokens);
        }
    }

    pub(super) fn remove(&mut self, key: RequestKey) -> u64 {
        let tokens = self.by_request.remove(&key).unwrap_or(0);
        self.total -= tokens;
        tokens
    }

    pub(super) fn contains(&self, key: RequestKey) -> bool {
        self.by_request.contains_key(&key)
    }
}

impl Ledger {
    pub(super) fn is_empty(&self) -> bool {
        self.taken() + self.wanted.total == 0
    }

    /// See [`Forecast::taken`].
    pub(super) fn taken(&self) -> u64 {
        self.used + self.promised.total
    }

    pub(super) fn add_used(&mut self, now: Duration, tokens: u64) {
        self.used += tokens;
        match self.seconds.back_mut() {
            _ if tokens == 0 => {}
            Some((second, earlier)) if *second == now.as_secs() => *earlier += tokens,
            _ => self.seconds.push_back((now.as_secs(), tokens)),
        }
    }

    /// Takes back some of the tokens of that second, unless it has been forgotten.
    pub(super) fn refund(&mut self, second: u64, tokens: u64) {
        if let Some((_, used)) = self.seconds.iter_mut().rfind(|it| it.0 == second) {
            let tokens = tokens.min(*used);
            *used -= tokens;
            self.used -= tokens;
        }
    }

    /// Forgets the tokens that are over a minute old.
    pub(super) fn pass_time(&mut self, now: Duration) {
        let is_old = |(second, _): &mut (u64, u64)| *second + MINUTE_S < now.as_secs();
        while let Some((_, tokens)) = self.seconds.pop_front_if(is_old) {
            self.used -= tokens;
        }
    }

    pub(super) fn forecast(&self, now: Duration) -> Forecast {
        let mut used = Minutes::default();
        for &(second, tokens) in &self.seconds {
            if let Some(seconds_left) = (second + MINUTE_S).checked_sub(now.as_secs()) {
                used[Forecast::STEPS.min((seconds_left / Forecast::STEP.as_secs()) as usize)] +=
                    tokens;
            }
        }
        // Each second has been put in the last minute that holds it, and is in all earlier ones too.
        (0..Forecast::STEPS).rev().for_each(|step| used[step] += used[step + 1]);
        Forecast { used, promised: self.promised.total, wanted: self.wanted.total }
    }
}

//! The second tier: finds as much of a prompt as this pool and one other have, and holds it for the engine.
//!
//! ```text
//! pin what is here ─▶ checking ── seals ──▶ fetching the rest ── an end, or the deadline ──▶ held
//! ```
//!
//! A search never fails. Whatever goes wrong makes its prefix shorter, and the engine computes the rest.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use baton_pool::Live;
use baton_protocol::{BlockHash, Promise};
use baton_runtime::Metrics;
use baton_transfer::{Action, Cache, Outbox, Purpose, SLOTS};
use baton_transport::Memory;

use crate::engine::{Answer, Holder, Id};
use crate::fetches::{Extent, Fetches};

#[derive(Default)]
pub(crate) struct Prefixes {
    prefixes: BTreeMap<Id, Prefix>,
    pages_found_here: u64,
    pages_fetched: u64,
}

struct Prefix {
    /// Its first pages, which were in this pool. [`Fetches`] has the pins of the rest.
    pins: Live,
    rest: Rest,
    state: State,
}

/// Where the pages that this pool lacks come from.
pub(crate) enum Rest {
    Computed,
    /// It may have some of them.
    Hinted(Holder),
    /// The prefill at this address must have them all, or the load fails.
    Staged(String, Option<Promise>),
}

enum State {
    Checking { names: Vec<BlockHash>, jobs_left: usize },
    Fetching { until: Option<Duration> },
    Held,
}

impl Prefixes {
    pub(crate) fn begin(
        &mut self,
        id: Id,
        names: Vec<BlockHash>,
        rest: Rest,
        cache: &mut Cache<impl Memory>,
        outbox: &mut Outbox,
    ) {
        // A prompt's last page is always fetched from its prefill, so a broken path cannot go unseen.
        let reusable = names.len().saturating_sub(matches!(rest, Rest::Staged(..)).into());
        let pins = cache.pin_blocks(&names[..reusable]);
        let pages = pins.pages();
        let jobs = cache.check(Purpose::Reuse(id.0), pages, &names, pages.len() * SLOTS);
        let state = State::Checking { names, jobs_left: jobs.len() };
        outbox.actions.extend(jobs.into_iter().map(Action::Job));
        let earlier = self.prefixes.insert(id, Prefix { pins, rest, state });
        assert!(earlier.is_none(), "the connector used an id twice");
    }

    /// One of a prefix's jobs is done. After a broken seal, none of its pages here is used again.
    pub(crate) fn checked(&mut self, id: Id, is_intact: bool, cache: &mut Cache<impl Memory>) {
        let Some(Prefix { pins, state, .. }) = self.prefixes.get_mut(&id) else { return };
        let State::Checking { names, jobs_left, .. } = state else { return };
        *jobs_left -= 1;
        if !is_intact && !pins.pages().is_empty() {
            tracing::error!("a cached page failed its seal: test this machine's memory");
            names[..pins.pages().len()].iter().for_each(|&name| cache.discard(name));
            cache.pool.release(mem::take(pins));
        }
    }

    /// Returns the next answer for the engine. That of a fetch which is part of no prefix is unchanged.
    pub(crate) fn poll_answer(&mut self, fetches: &mut Fetches) -> Option<Answer> {
        let answer = fetches.answers.pop_front()?;
        let (Answer::Pages { id, .. } | Answer::Failed { id, .. }) = answer;
        let Some(prefix) = self.prefixes.get_mut(&id) else { return Some(answer) };
        prefix.state = State::Held;
        let fetched = match answer {
            Answer::Pages { pages, .. } => pages,
            Answer::Failed { .. } if matches!(prefix.rest, Rest::Staged(..)) => {
                return Some(answer);
            }
            Answer::Failed { error, .. } => {
                tracing::warn!("a prefix will be computed again: {error}");
                Vec::new()
            }
        };
        self.pages_found_here += prefix.pins.pages().len() as u64;
        self.pages_fetched += fetched.len() as u64;
        let here = prefix.pins.pages().iter().map(|page| Some(page.id));
        Some(Answer::Pages { id, pages: here.chain(fetched).collect() })
    }

    /// Fetches the rest of those that have been checked, and gives up the fetches that are late.
    pub(crate) fn advance(&mut self, now: Duration, fetches: &mut Fetches) {
        for (&id, Prefix { pins, rest, state }) in &mut self.prefixes {
            match state {
                State::Checking { names, jobs_left: 0 } => {
                    let (missing, mut until) = (names.split_off(pins.pages().len()), None);
                    match rest {
                        Rest::Staged(source, promise) => {
                            fetches.begin(now, id, source, missing, Extent::All(*promise))
                        }
                        Rest::Hinted(Holder { address, wait_ms }) if !missing.is_empty() => {
                            fetches.begin(now, id, address, missing, Extent::Unknown);
                            until = Some(now + Duration::from_millis((*wait_ms).into()));
                        }
                        _ => fetches.answers.push_back(Answer::Pages { id, pages: Vec::new() }),
                    }
                    *state = State::Fetching { until };
                }
                State::Fetching { until: Some(until) } if *until <= now => fetches.give_up(id),
                _ => {}
            }
        }
    }

    pub(crate) fn release(&mut self, id: Id) -> Live {
        self.prefixes.remove(&id).map(|it| it.pins).unwrap_or_default()
    }

    pub(crate) fn wake_at(&self) -> Option<Duration> {
        let deadline = |prefix: &Prefix| match prefix.state {
            State::Fetching { until } => until,
            _ => None,
        };
        self.prefixes.values().filter_map(deadline).min()
    }

    pub(crate) fn metrics(&self, metrics: &mut Metrics) {
        let pages = [("local", self.pages_found_here), ("remote", self.pages_fetched)];
        metrics.counters("prefix_pages", "source", "Pages that vLLM lacked and a pool had", pages);
    }
}

//! The second tier: finds as much of a prompt as this machine and one other have, and holds it for the engine.
//!
//! ```text
//! pin what is here ─▶ checking ── seals ──▶ fetching the rest ── an end, or the deadline ──▶ held
//! ```
//!
//! A search never fails. Whatever goes wrong makes its prefix shorter, and the engine computes the rest.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use baton_pool::{Live, Pool};
use baton_protocol::{AttemptId, BlockHash, CallerId, Failure, Promise};
use baton_runtime::Metrics;
use baton_transfer::{Action, Arrived, Cache, HostTier, Outbox, Owner, Purpose, SLOTS};
use baton_transport::Memory;

use crate::engine::{Answer, Id};
use crate::fetches::{Extent, Fetches};

/// Whom a prefix's load from host memory belongs to. No link has that number.
pub(crate) const LOADER: CallerId = CallerId(u64::MAX);

/// A holder whose pages keep coming is waited for up to this many times. Other fetches may share its link.
const WAITS_MAX: u32 = 4;

/// A sequence whose pages an engine wants.
pub struct Wanted {
    pub names: Vec<BlockHash>,
    /// Of its last page.
    pub empty_slots: usize,
    /// Pages from this one on are not loaded from host memory.
    pub loaded_pages_max: usize,
    pub rest: Rest,
}

/// Where the pages that this machine lacks come from.
pub enum Rest {
    Computed,
    /// The sidecar at this address may have some of them, and is waited for that long.
    Hinted(Arc<str>, Duration),
    /// The one at this address must have them all, or the load fails.
    Staged(Arc<str>, Option<Promise>),
}

#[derive(Default)]
pub(crate) struct Prefixes {
    /// The engine checks each page as it reads it, so one that is cached needs no check here.
    pub(crate) engine_checks: bool,
    prefixes: BTreeMap<Id, Prefix>,
    pages_found_here: u64,
    pages_fetched: u64,
}

struct Prefix {
    /// Its first pages, which were on this machine. [`Fetches`] has the pins of the rest.
    pins: Live,
    load: Load,
    empty_slots: usize,
    rest: Rest,
    state: State,
}

/// Of the pages in host memory that follow those in the pool. The rest is fetched meanwhile.
#[derive(Clone, Copy, PartialEq)]
enum Load {
    UnderWay { pages: usize },
    Done,
    Failed,
}

enum State {
    Checking {
        names: Vec<BlockHash>,
        jobs_left: usize,
    },
    Fetching {
        until: Option<Duration>,
        waits: u32,
    },
    /// Its fetch has ended, and its load has not.
    Loading(Answer),
    Held,
}

impl Wanted {
    pub fn whole(names: Vec<BlockHash>, rest: Rest) -> Self {
        Self { names, empty_slots: 0, loaded_pages_max: usize::MAX, rest }
    }
}

impl Prefixes {
    /// Returns how many of its pages are in the pool.
    pub(crate) fn begin(
        &mut self,
        now: Duration,
        id: Id,
        Wanted { names, empty_slots, loaded_pages_max, rest }: Wanted,
        (cache, host): (&mut Cache<impl Memory>, &mut HostTier),
        outbox: &mut Outbox,
    ) -> usize {
        // A prompt's last page is always fetched from its prefill, so a broken path cannot go unseen.
        let reusable = names.len().saturating_sub(matches!(rest, Rest::Staged(..)).into());
        let pins = cache.pin_blocks(&names[..reusable]);
        let unchecked = if self.engine_checks { &[] } else { pins.pages() };
        let jobs = cache.check(Purpose::Reuse(id.0), unchecked, &names, unchecked.len() * SLOTS);
        let next = &names[pins.pages().len()..loaded_pages_max.clamp(pins.pages().len(), reusable)];
        let mut found = host.find(next, cache);
        found.truncate(cache.pool.available());
        let mut load = Load::Done;
        if found.pages() > 0 {
            load = Load::UnderWay { pages: found.pages() };
            host.load(now, loader(id), (next, found), cache);
        }
        let state = State::Checking { names, jobs_left: jobs.len() };
        outbox.actions.extend(jobs.into_iter().map(Action::Job));
        let in_pool = pins.pages().len();
        let earlier = self.prefixes.insert(id, Prefix { pins, load, empty_slots, rest, state });
        assert!(earlier.is_none(), "the connector used an id twice");
        in_pool
    }

    pub(crate) fn loaded(&mut self, Arrived { owner, pages }: Arrived) {
        let prefix = self.prefixes.get_mut(&Id(owner.attempt.0)).expect("its load goes with it");
        prefix.load = if pages.is_ok() { Load::Done } else { Load::Failed };
        prefix.pins.append(pages.unwrap_or_default());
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
        let (id, answer, prefix) = loop {
            let answer = fetches.answers.pop_front()?;
            let (Answer::Pages { id, .. } | Answer::Failed { id, .. }) = answer;
            let Some(prefix) = self.prefixes.get_mut(&id) else { return Some(answer) };
            match prefix.load {
                Load::UnderWay { .. } => prefix.state = State::Loading(answer),
                _ => break (id, answer, prefix),
            }
        };
        prefix.state = State::Held;
        let error = || "a page in host memory failed its seal: test this machine's memory".into();
        let has_failed = prefix.load == Load::Failed;
        // No worker and no path is to blame, and the next attempt is sent that page.
        let failure = Some(Failure::Preempted);
        let answer =
            if has_failed { Answer::Failed { id, error: error(), failure } } else { answer };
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
        for (&id, Prefix { pins, load, empty_slots, rest, state }) in &mut self.prefixes {
            match state {
                State::Checking { names, jobs_left: 0 } => {
                    let loading = if let Load::UnderWay { pages } = *load { pages } else { 0 };
                    let (missing, mut until) =
                        (names.split_off(pins.pages().len() + loading), None);
                    match rest {
                        Rest::Staged(source, promise) => fetches.begin(
                            now,
                            id,
                            source,
                            (missing, *empty_slots),
                            Extent::All(*promise),
                        ),
                        Rest::Hinted(address, wait) if !missing.is_empty() => {
                            fetches.begin(
                                now,
                                id,
                                address,
                                (missing, *empty_slots),
                                Extent::Unknown,
                            );
                            until = Some(now + *wait);
                        }
                        _ => fetches.answers.push_back(Answer::Pages { id, pages: Vec::new() }),
                    }
                    *state = State::Fetching { until, waits: 1 };
                }
                State::Fetching { until: Some(until), waits } if *until <= now => match rest {
                    Rest::Hinted(_, wait) if *waits < WAITS_MAX && fetches.take_progress(id) => {
                        (*until, *waits) = (now + *wait, *waits + 1)
                    }
                    _ => fetches.give_up(id),
                },
                State::Loading(_) if !matches!(load, Load::UnderWay { .. }) => {
                    if let State::Loading(answer) = mem::replace(state, State::Held) {
                        fetches.answers.push_back(answer);
                    }
                }
                _ => {}
            }
        }
    }

    pub(crate) fn release(&mut self, id: Id, pool: &mut Pool, host: &mut HostTier) -> Live {
        host.cancel(|owner| owner == loader(id), pool);
        self.prefixes.remove(&id).map(|it| it.pins).unwrap_or_default()
    }

    pub(crate) fn wake_at(&self) -> Option<Duration> {
        let deadline = |prefix: &Prefix| match prefix.state {
            State::Fetching { until, .. } => until,
            _ => None,
        };
        self.prefixes.values().filter_map(deadline).min()
    }

    pub(crate) fn metrics(&self, metrics: &mut Metrics) {
        let pages = [("local", self.pages_found_here), ("remote", self.pages_fetched)];
        metrics.counters(
            "prefix_pages",
            "source",
            "Pages that the engine asked for and a pool had",
            pages,
        );
    }
}

fn loader(id: Id) -> Owner {
    Owner { caller: LOADER, attempt: AttemptId(id.0) }
}

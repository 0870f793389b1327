//! Continuous batching: streams join and leave between steps, and each step gives each a token.
//!
//! A step touches its streams' pages at the instant when it ends, so a stream can be taken out at
//! any other time. One that has ended leaves its pages cached, to be named, handed off or resumed.

use std::time::Duration;

use baton_model::{DRAWS, PAGE_TOKENS, Profile};
use baton_policy::Budget;
use baton_pool::Live;
use baton_protocol::{BlockHash, Failure, Finish, Tenant, TokenId};
use baton_transfer::{BrokenSeal, Cache};
use baton_transport::Memory;
use baton_vllm::worker::{Event, Job};
use rand::{Rng, rngs::StdRng};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::sequence::{Sequence, Suspended};

/// When steps take no time, several run between two looks at the sockets, within this much writing.
const BURST_STEPS_MAX: usize = 64;
const BURST_PAGE_BYTES_MAX: usize = 16 << 20;

/// So many ended streams are remembered, with no more pages in all than this many pools have.
const ENDED_MAX: usize = 4096;
const ENDED_POOLS_MAX: usize = 2;

#[derive(Default)]
pub(crate) struct Streams {
    running: Vec<Stream>,
    /// Those that steps leave out.
    pub(crate) held: FxHashSet<Job>,
    ended: FxHashMap<Job, (Suspended, Limit)>,
    /// Of their pages, so that one tenant's push out none of another's.
    budget: Budget,
    /// With `--sampled`. They are the engine's and no request's, so a retry cannot repeat them.
    pub(crate) draws: Option<Box<StdRng>>,
    pub(crate) tokens_made: u64,
}

/// Whose an answer is, and how it ends.
#[derive(Clone, Copy)]
pub(crate) struct Limit {
    pub(crate) tenant: Tenant,
    pub(crate) tokens_left: u32,
    pub(crate) ignore_eos: bool,
}

struct Stream {
    job: Job,
    sequence: Sequence,
    limit: Limit,
    /// The first page that steps write.
    first_own: usize,
    joined_at: Duration,
    is_in_step: bool,
}

impl Streams {
    pub(crate) fn join(&mut self, now: Duration, job: Job, sequence: Sequence, limit: Limit) {
        let (first_own, joined_at) = (sequence.tokens() / PAGE_TOKENS, now);
        self.running.push(Stream { job, sequence, limit, first_own, joined_at, is_in_step: false });
    }

    /// Whether any stream has joined, or been let go, since the last step began.
    pub(crate) fn has_newcomer(&self) -> bool {
        self.running.iter().any(|it| !it.is_in_step && !self.held.contains(&it.job))
    }

    pub(crate) fn stop(&mut self, job: Job, cache: &mut Cache<impl Memory>) {
        if let Some(place) = self.running.iter().position(|it| it.job == job) {
            self.end(place, cache);
        }
    }

    /// See [`Sequence::export`].
    pub(crate) fn export(
        &self,
        job: Job,
        (tokens, blocks): (usize, &[BlockHash]),
        cache: &mut Cache<impl Memory>,
    ) -> Option<Live> {
        match self.running.iter().find(|it| it.job == job) {
            Some(stream) => stream.sequence.export(cache, tokens, blocks),
            None => self.ended.get(&job)?.0.export(cache, tokens, blocks),
        }
    }

    /// None if it had finished, or has lost a page.
    pub(crate) fn resume(
        &mut self,
        now: Duration,
        job: Job,
        cache: &mut Cache<impl Memory>,
    ) -> Option<()> {
        let (ended, limit) = self.take_ended(job).filter(|it| it.1.tokens_left > 0)?;
        ended.resume(cache).map(|sequence| self.join(now, job, sequence, limit))
    }

    /// Gives up an ended stream's pages.
    pub(crate) fn take_ended(&mut self, job: Job) -> Option<(Suspended, Limit)> {
        self.ended.remove(&job).inspect(|(_, limit)| self.budget.refund(limit.tenant, job.0))
    }

    /// Begins a step, unless it would have no stream. Returns when that was, and its time in that profile.
    /// `at` may be in the past, and no stream may gain a step that began before it came.
    pub(crate) fn begin_step(
        &mut self,
        at: Duration,
        profile: Profile,
    ) -> Option<(Duration, Duration)> {
        let is_free = |it: &Stream| self.held.is_empty() || !self.held.contains(&it.job);
        let first_at = self.running.iter().filter(|it| is_free(it)).map(|it| it.joined_at).min()?;
        let (began_at, mut streams, mut tokens) = (at.max(first_at), 0, 0);
        for stream in &mut self.running {
            stream.is_in_step = stream.joined_at <= began_at && is_free(stream);
            streams += usize::from(stream.is_in_step);
            tokens += usize::from(stream.is_in_step) * stream.sequence.tokens();
        }
        Some((began_at, profile.step(streams, tokens)))
    }

    pub(crate) fn end_step(
        &mut self,
        is_instant: bool,
        cache: &mut Cache<impl Memory>,
        events: &mut Vec<(Job, Event)>,
    ) {
        let burst = BURST_PAGE_BYTES_MAX / cache.page_bytes() / self.running.len().max(1);
        let steps = if is_instant { burst.clamp(1, BURST_STEPS_MAX) } else { 1 };
        // After a step's sleep, nothing of the batch is in the processor's cache. Each loop asks for
        // what the next will read, so that the misses overlap.
        let stepping = self.running.iter().filter(|it| it.is_in_step);
        stepping.clone().for_each(|it| it.sequence.prefetch_pins());
        stepping.for_each(|it| it.sequence.prefetch_pages(cache));

        events.reserve(self.running.len());
        let (mut place, mut tokens) = (0, Vec::with_capacity(steps));
        while let Some(stream) = self.running.get_mut(place) {
            place += 1;
            if !stream.is_in_step {
                continue;
            }
            let job = stream.job;
            tokens.clear();
            let ending = stream.run(steps, self.draws.as_deref_mut(), cache, &mut tokens);
            self.tokens_made += tokens.len() as u64;
            match (tokens.as_slice(), *ending.as_ref().unwrap_or(&None)) {
                ([], _) => events.extend(ending.is_ok().then_some((job, Event::Starved))),
                (&[token], None) => events.push((job, Event::Token(token))),
                (tokens, finish) => events.push((job, Event::Tokens(tokens.into(), finish))),
            }
            match ending {
                Ok(None) => continue,
                Ok(Some(_)) => self.end(place - 1, cache),
                Err(BrokenSeal) => {
                    cache.pool.release(self.running.swap_remove(place - 1).sequence.into_pins());
                    events.push((job, Event::Broken(Failure::BadMemory)));
                }
            }
            place -= 1;
        }
    }

    fn end(&mut self, place: usize, cache: &mut Cache<impl Memory>) {
        let Stream { job, sequence, limit, first_own, .. } = self.running.swap_remove(place);
        let pages_max = ENDED_POOLS_MAX * cache.pool.size();
        self.budget.charge(limit.tenant, job.0, sequence.pages().len().max(pages_max / ENDED_MAX));
        self.ended.insert(job, (sequence.suspend(cache, first_own), limit));
        while let Some(victim) = self.budget.victim(pages_max) {
            self.take_ended(Job(victim));
        }
    }
}

impl Stream {
    /// Makes up to `steps` tokens, and stops if it needs a page that the pool lacks. A token counts only
    /// once its state is in the pool, so a stream can be moved at any moment. The last needs no state.
    fn run(
        &mut self,
        steps: usize,
        mut draws: Option<&mut StdRng>,
        cache: &mut Cache<impl Memory>,
        tokens: &mut Vec<TokenId>,
    ) -> Result<Option<Finish>, BrokenSeal> {
        let Self { sequence, limit, .. } = self;
        for _ in 0..steps {
            let draw = draws.as_mut().map_or(0, |it| it.random_range(0..DRAWS));
            let sample = sequence.sample(cache, draw)?;
            let finish = sample.finish(limit.tokens_left - 1, limit.ignore_eos);
            if finish.is_some() {
                sequence.check_all(cache)?;
                tokens.push(sample.word.id());
                limit.tokens_left = 0;
                return Ok(finish);
            } else if !sequence.append(cache, sample.word.id()) {
                break;
            }
            tokens.push(sample.word.id());
            limit.tokens_left -= 1;
        }
        Ok(None)
    }
}

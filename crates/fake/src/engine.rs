//! The engine's side of the [link](baton_vllm::worker::Order). It does one thing at a time, a pass or a
//! step, and sleeps for as long as its profile says that takes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{PAGE_TOKENS, Profile, pages_for};
use baton_protocol::{
    self as protocol, BlockHash, Cause, Failure, Finish, Promise, TokenId, Urgency,
};
use baton_transfer as transfer;
use baton_transport::Memory;
use baton_vllm::engine::{self as sidecar, Answer, Id};
use baton_vllm::worker::{Cut, Event, Job, Order, Request};
use baton_vllm::{Rest, Sidecar, Wanted};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::prompts::{Prompt, Prompts};
use crate::sequence::Sequence;
use crate::settings::Settings;
use crate::shelf::{Shelf, read_handle};
use crate::streams::{Limit, Streams};

/// How late this process may be without delaying the next step. An accelerator starts that while the
/// host handles the last one's tokens.
const OVERLAP_MAX: Duration = Duration::from_millis(2);

/// What an engine counts for its operator.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// The time that the model has had for each stage.
    pub pass_seconds: f64,
    pub step_seconds: f64,
    pub tokens: u64,
    pub pages_reused: u64,
    pub pages_served: u64,
    pub streams_sent_away: u64,
}

pub(crate) struct Engine {
    /// For the worker's next report.
    pub(crate) events: Vec<(Job, Event)>,
    /// Pages to fill, on any thread.
    pub(crate) jobs: Vec<transfer::Job>,
    pub(crate) counters: Counters,
    profile: Profile,
    slowdown: f64,
    model_seed: u64,
    prompts: Prompts,
    pulls: BTreeMap<Job, Pull>,
    /// Pulls from this node's own prompts. Each waits for the end, and then shares all pages but the last.
    own_pulls: Vec<(Job, Promise)>,
    streams: Streams,
    shelf: Shelf,
    work: Work,
    fills_begun: u64,
}

/// A stream whose pages are on their way.
struct Pull {
    tokens: usize,
    blocks: Arc<[BlockHash]>,
    limit: Limit,
    /// As far as this pool had it.
    sequence: Sequence,
}

#[derive(Clone, Copy)]
enum Work {
    /// With the time from which a step may count, if the last work has only just ended.
    Idle(Option<Duration>),
    Pass {
        ends_at: Duration,
    },
    Step {
        ends_at: Duration,
    },
}

impl Engine {
    pub(crate) fn new(settings: &Settings, random: &mut StdRng) -> Self {
        let mut streams = Streams::default();
        streams.draws = settings.is_sampled.then(|| Box::new(StdRng::from_rng(random)));
        Self {
            events: Vec::new(),
            jobs: Vec::new(),
            counters: Counters::default(),
            profile: settings.profile,
            slowdown: settings.slowdown,
            model_seed: settings.model_seed,
            prompts: Prompts::default(),
            pulls: BTreeMap::new(),
            own_pulls: Vec::new(),
            streams,
            shelf: Shelf::new(settings.address.clone(), random.random()),
            work: Work::Idle(None),
            fills_begun: 0,
        }
    }

    pub(crate) fn order(
        &mut self,
        now: Duration,
        order: Order,
        sidecar: &mut Sidecar<impl Memory>,
    ) {
        match order {
            Order::Start(job, request) => {
                if self.start(now, job, request, sidecar).is_none() {
                    self.events.push((job, Event::Failed(Cause::Engine)));
                }
            }
            Order::Advance(job, tokens) => self.prompts.allow(job, tokens),
            Order::Lend(_) | Order::CopyCache { .. } => {}
            Order::Hold(jobs) => self.streams.held = jobs.into_iter().collect(),
            Order::Stop(job) => self.stop(now, job, sidecar),
            Order::Resume(job) => {
                let resumed = self.streams.resume(now, job, &mut sidecar.cache);
                self.events
                    .push((job, resumed.map_or(Event::Failed(Cause::Engine), |()| Event::Resumed)));
            }
            Order::HandOff(job, sequence) => {
                let cut = sequence.and_then(|it| self.hand_off(now, job, it, sidecar));
                self.events.push((job, Event::HandedOff(cut)));
            }
            Order::Name { job, first_block, blocks, spare_from } => {
                let Some((ended, _)) = self.streams.take_ended(job) else { return };
                let spare = ended.pages().get(spare_from.unwrap_or(0) as usize..);
                ended.publish(&mut sidecar.cache, first_block as usize, &blocks);
                sidecar.cache.set_spare(spare.unwrap_or_default(), spare_from.is_some());
                sidecar.tick(now);
            }
            Order::Schedule { promise, due_in } => {
                let due_in_ms = due_in.map(|it| it.as_millis().try_into().unwrap_or(u32::MAX));
                sidecar.order(now, sidecar::Order::Promise { promise, due_in_ms });
            }
        }
    }

    /// The pages that a job wanted are in the pool, or will not come.
    pub(crate) fn answer(
        &mut self,
        now: Duration,
        answer: Answer,
        sidecar: &mut Sidecar<impl Memory>,
    ) {
        let (Answer::Pages { id, .. } | Answer::Failed { id, .. }) = answer;
        let job = Job(id.0);
        if self.prompts.gathered(now, job, sidecar) {
            return;
        }
        let Some(Pull { tokens, limit, mut sequence, .. }) = self.pulls.remove(&job) else {
            return;
        };
        let (pins, cache) = (sidecar.take(now, id), &mut sidecar.cache);
        let event = if let Answer::Failed { failure, .. } = answer {
            cache.pool.release(pins);
            failure.map_or(Event::Failed(Cause::Transfer), Event::Broken)
        } else if sequence.load(cache, pins).is_err() || sequence.tokens() != tokens {
            Event::Broken(Failure::BadMemory)
        } else if limit.tokens_left == 0 {
            Event::Copied
        } else {
            self.events.push((job, Event::Joined));
            return self.streams.join(now, job, sequence, limit);
        };
        cache.pool.release(sequence.into_pins());
        self.events.push((job, event));
    }

    /// More of the pages that a job wanted have come.
    pub(crate) fn progressed(&mut self, Id(job): Id) {
        self.events
            .extend(self.pulls.contains_key(&Job(job)).then_some((Job(job), Event::Arriving)));
    }

    /// Whether that promise is of this incarnation. Any other is not worth waiting for.
    pub(crate) fn has_made(&self, promise: Promise) -> bool {
        self.shelf.has_made(promise)
    }

    /// The sidecar has an ask for that promise, and pins its pages from now on.
    pub(crate) fn asked(&mut self, promise: Promise, sidecar: &mut Sidecar<impl Memory>) {
        self.prompts.note_ask(promise);
        sidecar.cache.pool.release(self.shelf.take(promise));
    }

    /// Lets go on whatever has waited for pages, or for a prompt.
    pub(crate) fn advance(&mut self, now: Duration, sidecar: &mut Sidecar<impl Memory>) {
        self.shelf.expire(now, &mut sidecar.cache.pool);
        let due = self.own_pulls.extract_if(.., |it| !self.prompts.has_promised(it.1));
        for (job, promise) in Vec::from_iter(due) {
            self.pull(now, job, Rest::Staged(self.shelf.address.clone(), Some(promise)), sidecar);
        }
        self.prompts.give_pages(&mut sidecar.cache, &mut self.events);
    }

    /// Begins a pass or a step, if it is free and has either. The worker must have had its last report.
    pub(crate) fn begin(&mut self, now: Duration, sidecar: &mut Sidecar<impl Memory>) {
        let Work::Idle(free_at) = self.work else { return };
        let model = (self.profile, self.model_seed);
        // The worker leaves time between passes only for the streams that it has heard from.
        let may_pass = free_at.is_some() || !self.streams.has_newcomer();
        let pass = may_pass.then(|| self.prompts.begin_pass(model, sidecar, &mut self.jobs));
        self.work = if let Some(time) = pass.flatten() {
            let time = time.mul_f64(self.slowdown);
            self.fills_begun += self.jobs.len() as u64;
            self.counters.pass_seconds += time.as_secs_f64();
            Work::Pass { ends_at: now + time }
        } else if let Some((at, time)) =
            self.streams.begin_step(free_at.unwrap_or(now), self.profile)
        {
            let time = time.mul_f64(self.slowdown);
            self.counters.step_seconds += time.as_secs_f64();
            Work::Step { ends_at: at + time }
        } else {
            Work::Idle(None)
        };
    }

    pub(crate) fn end_pass_if_over(&mut self, now: Duration, sidecar: &mut Sidecar<impl Memory>) {
        if let Work::Pass { ends_at } = self.work
            && ends_at <= now
            && sidecar.fills_done == self.fills_begun
        {
            self.prompts.end_pass(now, sidecar, &mut self.shelf, &mut self.events);
            self.work = Work::Idle(None);
            sidecar.tick(now);
        }
    }

    pub(crate) fn end_step_if_over(&mut self, now: Duration, sidecar: &mut Sidecar<impl Memory>) {
        if let Work::Step { ends_at } = self.work
            && ends_at <= now
        {
            let is_instant = self.profile == Profile::Instant;
            self.streams.end_step(is_instant, &mut sidecar.cache, &mut self.events);
            self.counters.tokens = self.streams.tokens_made;
            self.work = Work::Idle(Some(ends_at.max(now.saturating_sub(OVERLAP_MAX))));
        }
    }

    /// A pass that waits for its pages to be filled ends with the last job.
    pub(crate) fn wake_at(&self, sidecar: &Sidecar<impl Memory>) -> Option<Duration> {
        let ends_at = match self.work {
            Work::Pass { ends_at } if sidecar.fills_done == self.fills_begun => Some(ends_at),
            Work::Step { ends_at } => Some(ends_at),
            _ => None,
        };
        ends_at.into_iter().chain(self.shelf.wake_at()).min()
    }

    pub(crate) fn is_stepping(&self) -> bool {
        matches!(self.work, Work::Step { .. })
    }

    /// Whether a pass has been filling its pages for longer than the model would take.
    pub(crate) fn is_overrunning(&self, now: Duration) -> bool {
        matches!(self.work, Work::Pass { ends_at } if ends_at < now)
    }

    /// Whether it has staged pages that nobody has asked for yet.
    pub(crate) fn expects_an_ask(&self) -> bool {
        self.shelf.wake_at().is_some()
    }

    /// None if the request makes no sense.
    fn start(
        &mut self,
        now: Duration,
        job: Job,
        request: Request,
        sidecar: &mut Sidecar<impl Memory>,
    ) -> Option<()> {
        let size = sidecar.pool().size();
        let fits = |tokens: usize, blocks: &[BlockHash]| {
            (pages_for(tokens) == blocks.len() && (1..=size).contains(&blocks.len())).then_some(())
        };
        let (pull, handle) = match request {
            Request::Prefill { tokens, blocks, holder, first_chunk, is_spare, .. } => {
                fits(tokens.len(), &blocks)?;
                let promise = self.shelf.promise();
                let prompt = Prompt::new(tokens, blocks, is_spare, promise);
                let cached_tokens = self.prompts.start(now, (job, prompt), holder, sidecar);
                let handle = self.shelf.handle(promise);
                self.events.push((job, Event::Staging { promise, cached_tokens, handle }));
                self.prompts.allow(job, first_chunk.unwrap_or(u32::MAX));
                return Some(());
            }
            // The worker only asks whether its engine is alive. This one computes no stream's pages.
            Request::Decode { handle: None, .. } => {
                self.events.push((job, Event::Tokens(vec![TokenId(0)], Some(Finish::Length))));
                return Some(());
            }
            Request::Decode {
                blocks,
                length,
                max_tokens,
                sampling,
                handle: Some(it),
                place,
                ..
            } => {
                let limit = Limit {
                    tenant: place?.account.tenant,
                    tokens_left: max_tokens,
                    ignore_eos: sampling.ignore_eos,
                };
                (Pull { tokens: length as usize, blocks, limit, sequence: Sequence::default() }, it)
            }
            Request::FetchSample { .. } => return None,
        };
        fits(pull.tokens, &pull.blocks)?;
        let (promise, source) = read_handle(&handle)?;
        self.pulls.insert(job, pull);
        if *source == *self.shelf.address {
            self.own_pulls.push((job, promise));
        } else {
            self.pull(now, job, Rest::Staged(source.into(), Some(promise)), sidecar);
        }
        Some(())
    }

    /// Has the sidecar bring what the pool lacks. A cached page that fails its check is among that.
    fn pull(&mut self, now: Duration, job: Job, rest: Rest, sidecar: &mut Sidecar<impl Memory>) {
        let Pull { tokens, blocks, sequence, .. } = self.pulls.get_mut(&job).expect("it has begun");
        sequence.reuse(&mut sidecar.cache, blocks);
        let held = sequence.pages().len();
        self.counters.pages_reused += held as u64;
        let empty_slots = blocks.len() * PAGE_TOKENS - *tokens;
        let wanted = Wanted { empty_slots, ..Wanted::whole(blocks[held..].to_vec(), rest) };
        sidecar.gather(now, Id(job.0), wanted);
    }

    fn stop(&mut self, now: Duration, job: Job, sidecar: &mut Sidecar<impl Memory>) {
        if let Some(Pull { sequence, .. }) = self.pulls.remove(&job) {
            self.own_pulls.retain(|it| it.0 != job);
            let pins = sidecar.take(now, Id(job.0));
            sidecar.cache.pool.release(pins);
            sidecar.cache.pool.release(sequence.into_pins());
        } else if !self.prompts.stop(now, job, sidecar) {
            self.streams.stop(job, &mut sidecar.cache);
        }
    }

    /// The pages of a stream that waits for them go before any prompt's, and others go last.
    fn hand_off(
        &mut self,
        now: Duration,
        job: Job,
        protocol::Sequence { tokens, blocks, urgency }: protocol::Sequence,
        sidecar: &mut Sidecar<impl Memory>,
    ) -> Option<Cut> {
        let pins = self.streams.export(job, (tokens as usize, &blocks), &mut sidecar.cache)?;
        let (promise, due_in_ms) =
            (self.shelf.promise(), (urgency == Urgency::Waiting).then_some(0));
        self.counters.streams_sent_away += u64::from(urgency == Urgency::Waiting);
        self.shelf.put(now, promise, pins);
        sidecar.order(now, sidecar::Order::Promise { promise, due_in_ms });
        sidecar.order(now, sidecar::Order::End { promise });
        Some(Cut { tokens, handle: self.shelf.handle(promise) })
    }
}

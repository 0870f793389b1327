//! A stand-in for vLLM. As with a real one, a seed does not make two streams draw alike, unless a test says so.
//!
//! Half of each token follows from all that came before it, and half is chance. So a client can tell by
//! itself that its answer has been spliced.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use baton_protocol::{Finish, Logprob, Promise, TokenId, mix};
use baton_vllm::worker::{Cost, Cut, Engine, Event, Job, Order, Request, Tier, Worker};
use serde_json::Value;

/// The time of a step, as its worker is told.
pub const STEP: Duration = Duration::from_millis(10);

/// The bits of a token that are drawn by chance.
pub const DRAWN_BITS: u32 = 0xffff;

/// It dies or hangs on a prompt that begins with one of these: at prefill, at decode, or after some tokens.
pub const KILLS_PREFILL: TokenId = TokenId(1);
pub const KILLS_DECODE: TokenId = TokenId(2);
pub const KILLS_LATER: TokenId = TokenId(3);
pub const HANGS_PREFILL: TokenId = TokenId(4);
pub const HANGS_DECODE: TokenId = TokenId(5);
const LATER_TOKENS: usize = 20;

/// Half of the answers that have this limit are only an ending, which then comes with no token.
pub(crate) const MAY_BE_EMPTY: u32 = 77_777;

#[derive(Default)]
pub struct Vllm {
    pub weights: u64,
    pub is_repeatable: bool,
    pub is_dead: bool,
    pub is_hung: bool,
    /// For each chunk in turn. With none, all are done in a step.
    pub pass_time: Duration,
    /// How many tokens it finds in its cache for each prompt in turn. After those it finds none.
    pub cache_hits: VecDeque<u32>,
    /// With one, its pages are pulled early, and its streams move unless `is_uncuttable`.
    pub has_tier: bool,
    pub is_uncuttable: bool,
    /// It ends each stream with this event, in place of its next token.
    pub ends_streams_with: Option<Event>,
    pub streams_ended: usize,
    pub prompts_staged: usize,
    /// Those of which it has yet to say that it has them.
    new_jobs: Vec<Job>,
    hand_offs: Vec<Job>,
    pass_ends_at: Duration,
    jobs: BTreeMap<Job, Work>,
}

struct Work {
    tokens: Vec<TokenId>,
    context: Context,
    /// None for a prefill.
    tokens_left: Option<u32>,
    /// Of a prefill: how many more tokens it may compute, and how many were cached and are done.
    allowed: u32,
    begun: Option<(u32, u32)>,
    is_promised: bool,
    random: u64,
    logprobs_per_token: usize,
    /// Of a prefill: how many log-probabilities each of the prompt's tokens is to have.
    scores: Option<usize>,
}

/// A hash of a sequence of tokens.
#[derive(Clone, Copy)]
pub(crate) struct Context(u64);

impl Context {
    pub(crate) fn of(tokens: &[TokenId]) -> Self {
        tokens.iter().fold(Self(0), |context, &token| context.followed_by(token))
    }

    pub(crate) fn followed_by(self, token: TokenId) -> Self {
        Self(mix(self.0.wrapping_add(u64::from(token.0) + 1)))
    }

    pub(crate) fn allows(self, token: TokenId) -> bool {
        self.draw(token.0) == token
    }

    pub(crate) fn draw(self, chance: u32) -> TokenId {
        TokenId(self.0 as u32 & !DRAWN_BITS | chance & DRAWN_BITS)
    }
}

/// Whether each of the answer's tokens was drawn after all those before it.
pub fn is_unspliced(prompt: &[TokenId], answer: &[TokenId]) -> bool {
    let next = |before: Context, &token| before.allows(token).then(|| before.followed_by(token));
    answer.iter().try_fold(Context::of(prompt), next).is_some()
}

/// The log-probabilities that it gives to those tokens.
pub fn logprobs_of(tokens: &[TokenId], per_token: usize) -> Vec<Logprob> {
    let row = |&token| (0..per_token).map(move |rank| Logprob { token, value: -(rank as f32) });
    tokens.iter().flat_map(row).collect()
}

impl Vllm {
    pub fn with_weights(weights: u64) -> Self {
        Self { weights, ..Self::default() }
    }

    pub fn with_pass_time(pass_time: Duration) -> Self {
        Self { pass_time, ..Self::default() }
    }

    pub fn engine(&self) -> Engine {
        let one = self.pass_time.max(STEP);
        let tokens = 100_000 * u64::from(self.has_tier);
        let cost = Cost::through(one, 101, 2 * one);
        Engine {
            footprint: Default::default(),
            context_tokens: Some(baton_protocol::CONTEXT_TOKENS_MAX as u32),
            tier: Tier { tokens, staging_tokens: tokens, ..Tier::default() },
            identity: baton_model::NAME.into(),
            layout: self.weights.to_string().into(),
            pool_tokens: 100_000,
            page_bytes: None,
            is_measured: true,
            cuts_anywhere: false,
            reads_only_pages: false,
            weights: None,
            may_overrun: true,
            is_plaintext: false,
            is_rdma: false,
            dials_nics: false,
            block_tokens: 16,
            streams_max: 256,
            takes_whole_prompts: false,
            waits_for_orders: false,
            prepares_prompts: false,
            can_pause: true,
            pass_cost: cost,
            step_cost: cost,
        }
    }

    /// `chance` decides the sample, unless the request's seed does.
    pub fn obey(&mut self, order: Order, chance: impl FnOnce() -> u64) {
        match order {
            Order::Start(job, request) => self.start(job, &request, chance()),
            Order::Lend(_)
            | Order::Hold(_)
            | Order::CopyCache { .. }
            | Order::Resume(_)
            | Order::Name { .. }
            | Order::Schedule { .. } => {}
            Order::Advance(job, tokens) => {
                _ = self.jobs.entry(job).and_modify(|it| it.allowed += tokens)
            }
            Order::Stop(job) => _ = self.jobs.remove(&job),
            Order::HandOff(job, _) => self.hand_offs.push(job),
        }
    }

    fn start(&mut self, job: Job, request: &Request, chance: u64) {
        let (body, tokens) = request.to_json(None).unwrap();
        let (body, tokens) = (serde_json::from_str::<Value>(body.get()).unwrap(), tokens.to_vec());
        let params = &body["sampling_params"];
        let seed = params["seed"].as_u64().filter(|_| self.is_repeatable);
        let work = Work {
            context: Context::of(&tokens),
            tokens,
            tokens_left: params["max_tokens"]
                .as_u64()
                .filter(|_| matches!(request, Request::Decode { .. }))
                .map(|it| it as u32),
            allowed: match request {
                Request::Prefill { first_chunk: Some(tokens), .. } => *tokens,
                _ => u32::MAX,
            },
            begun: None,
            is_promised: false,
            random: seed.unwrap_or(chance),
            logprobs_per_token: params["logprobs"].as_u64().unwrap_or(0) as usize,
            scores: params["prompt_logprobs"].as_u64().map(|it| it as usize + 1),
        };
        self.jobs.insert(job, work);
        self.new_jobs.push(job);
    }

    pub fn requests(&self) -> usize {
        self.jobs.len()
    }

    pub fn step(&mut self, now: Duration, worker: &mut Worker) {
        if !self.is_hung {
            self.new_jobs.drain(..).for_each(|job| worker.handle(now, job, Event::Taken));
        }
        for Work { tokens, tokens_left, .. } in self.jobs.values() {
            match (tokens[0], tokens_left) {
                (KILLS_PREFILL, None) | (KILLS_DECODE, Some(_)) => self.is_dead = true,
                (KILLS_LATER, Some(_)) => self.is_dead |= tokens.len() > LATER_TOKENS,
                (HANGS_PREFILL, None) | (HANGS_DECODE, Some(_)) => self.is_hung = true,
                _ => {}
            }
        }
        if self.is_dead {
            return worker.engine_died(now);
        } else if self.is_hung {
            return;
        }
        for job in mem::take(&mut self.hand_offs) {
            let work = self.jobs.get(&job).filter(|_| !self.is_uncuttable);
            let cut = work.map(|it| Cut { tokens: it.tokens.len() as u32, handle: "{}".into() });
            worker.handle(now, job, Event::HandedOff(cut));
        }
        if self.jobs.is_empty() {
            self.pass_ends_at = now + self.pass_time;
        }
        self.jobs.retain(
            |&job,
             Work {
                 tokens,
                 context,
                 tokens_left,
                 allowed,
                 begun,
                 is_promised,
                 random,
                 logprobs_per_token,
                 scores,
             }| {
                let Some(left) = tokens_left else {
                    if self.has_tier && !mem::replace(is_promised, true) {
                        let (promise, handle) = (Promise(*random), "{}".into());
                        worker.handle(
                            now,
                            job,
                            Event::Staging { promise, cached_tokens: 0, handle },
                        );
                    }
                    if now < self.pass_ends_at || *allowed == 0 {
                        return true;
                    }
                    self.pass_ends_at = now + self.pass_time;
                    let found = || self.cache_hits.pop_front().map_or((0, 0), |it| (it, it));
                    let (cached_tokens, done) = begun.take().unwrap_or_else(found);
                    let done = done.saturating_add(mem::take(allowed));
                    if (done as usize) < tokens.len() {
                        *begun = Some((cached_tokens, done));
                        worker.handle(now, job, Event::Computed { tokens: done, cached_tokens });
                        return true;
                    }
                    self.prompts_staged += 1;
                    if let Some(each) = *scores {
                        // No two prefills give the same.
                        let ranks = vec![TokenId(*random as u32); tokens.len() - 1];
                        worker.handle(now, job, Event::Scored(logprobs_of(&ranks, each)));
                    }
                    worker.handle(now, job, Event::Staged { cached_tokens, handle: "{}".into() });
                    return false;
                };
                if let Some(event) = &self.ends_streams_with {
                    self.streams_ended += 1;
                    worker.handle(now, job, event.clone());
                    return false;
                }
                if *left == MAY_BE_EMPTY && random.is_multiple_of(2) {
                    worker.handle(now, job, Event::Tokens(Vec::new(), Some(Finish::Stop)));
                    return false;
                }
                (*left, *random) = (*left - 1, mix(random.wrapping_add(1)));
                let token = context.draw(*random as u32);
                *context = context.followed_by(token);
                tokens.push(token);
                if *logprobs_per_token > 0 {
                    worker.handle(
                        now,
                        job,
                        Event::Logprobs(logprobs_of(&[token], *logprobs_per_token)),
                    );
                }
                worker.handle(
                    now,
                    job,
                    Event::Tokens(vec![token], (*left == 0).then_some(Finish::Length)),
                );
                *left > 0
            },
        );
    }
}

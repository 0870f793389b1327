//! Prompts, and the passes that compute them. A pass ends when the model's time has passed and its
//! pages are filled. Only then are they published, and so sent to whoever has asked.
//!
//! ```text
//! gathering its prefix ─▶ short of pages ─▶ ready ── a pass for each chunk ──▶ staged
//! ```

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{PAGE_TOKENS, PASS_TOKENS_MAX, Profile, write_slot};
use baton_pool::Live;
use baton_protocol::{BlockHash, Promise, TokenId};
use baton_transfer::{self as transfer, Cache};
use baton_transport::Memory;
use baton_vllm::engine::{Id, Order};
use baton_vllm::worker::{Event, Holder, Job};
use baton_vllm::{Rest, Sidecar, Wanted};

use crate::sequence::Sequence;
use crate::shelf::Shelf;

/// Large pages leave while the next ones are being filled. So a pass has no more of them than the link
/// has been measured to carry in this time, or than these bytes if that is more.
const PASS_LINK_TIME_MAX: Duration = Duration::from_millis(20);
const PASS_BYTES_MIN: usize = 128 << 20;

#[derive(Default)]
pub(crate) struct Prompts {
    prompts: BTreeMap<Job, Prompt>,
    /// Those that may compute a chunk, in the order in which they were allowed to.
    allowed: Vec<Job>,
    /// Those that have their prefix, and wait for blank pages.
    short: Vec<Job>,
    /// Each prompt of the pass that is under way, with the first page that it computes.
    chunks: Vec<(Job, usize)>,
}

pub(crate) struct Prompt {
    tokens: Vec<TokenId>,
    blocks: Arc<[BlockHash]>,
    is_spare: bool,
    promise: Promise,
    /// As far as it was cached, or has been taken by a pass.
    sequence: Sequence,
    /// Once it is ready, a page for each block of the rest.
    blank: Live,
    is_ready: bool,
    is_asked_for: bool,
    tokens_allowed: usize,
    cached_tokens: u32,
}

impl Prompt {
    pub(crate) fn new(
        tokens: Vec<TokenId>,
        blocks: Arc<[BlockHash]>,
        is_spare: bool,
        promise: Promise,
    ) -> Self {
        Self {
            tokens,
            blocks,
            is_spare,
            promise,
            sequence: Sequence::default(),
            blank: Live::default(),
            is_ready: false,
            is_asked_for: false,
            tokens_allowed: 0,
            cached_tokens: 0,
        }
    }

    /// Goes on with whatever the pool has of it, which another prompt may have just computed.
    fn catch_up(&mut self, cache: &mut Cache<impl Memory>) {
        let before = self.sequence.tokens();
        self.sequence.reuse(cache, &self.blocks);
        self.cached_tokens += (self.sequence.tokens() - before) as u32;
        let needed = self.pages_left().min(self.blank.pages().len());
        cache.pool.release(self.blank.split_off(needed));
    }

    fn pages_left(&self) -> usize {
        self.blocks.len() - self.sequence.pages().len()
    }

    /// Makes its blank pages that many. False if the pool has too few.
    fn take_pages(&mut self, pages: usize, cache: &mut Cache<impl Memory>) -> bool {
        let more = pages.saturating_sub(self.blank.pages().len());
        more <= cache.pool.available()
            && (0..more).all(|_| cache.pool.grow(&mut self.blank).is_some())
    }
}

impl Prompts {
    pub(crate) fn has_promised(&self, promise: Promise) -> bool {
        self.prompts.values().any(|it| it.promise == promise)
    }

    pub(crate) fn note_ask(&mut self, promise: Promise) {
        self.prompts.values_mut().for_each(|it| it.is_asked_for |= it.promise == promise);
    }

    /// Returns how many of its tokens are likely to be cached.
    pub(crate) fn start(
        &mut self,
        now: Duration,
        (job, mut prompt): (Job, Prompt),
        holder: Option<Holder>,
        sidecar: &mut Sidecar<impl Memory>,
    ) -> u32 {
        sidecar.order(now, Order::Promise { promise: prompt.promise, due_in_ms: None });
        prompt.catch_up(&mut sidecar.cache);
        let rest = &prompt.blocks[prompt.sequence.pages().len()..prompt.blocks.len() - 1];
        let of_rest = |tokens: u32| {
            (tokens as usize / PAGE_TOKENS).saturating_sub(prompt.sequence.pages().len())
        };
        let own_max = holder.as_ref().map_or(usize::MAX, |it| of_rest(it.own_tokens));
        let own = sidecar.host.find(rest, &sidecar.cache).pages().min(own_max);
        let pages = holder.as_ref().map_or(0, |it| of_rest(it.tokens)).clamp(own, rest.len());
        if pages == 0 {
            self.short.push(job);
        } else {
            let names = rest[..pages].to_vec();
            let rest = holder.map_or(Rest::Computed, |it| Rest::Hinted(it.addresses, it.wait));
            let wanted = Wanted { loaded_pages_max: own, ..Wanted::whole(names, rest) };
            sidecar.gather(now, Id(job.0), wanted);
            prompt.take_pages(prompt.pages_left() - pages, &mut sidecar.cache);
        }
        let cached_tokens = prompt.cached_tokens + (pages * PAGE_TOKENS) as u32;
        self.prompts.insert(job, prompt);
        cached_tokens
    }

    /// Its sidecar has brought what it could. False if that job is no prompt.
    pub(crate) fn gathered(
        &mut self,
        now: Duration,
        job: Job,
        sidecar: &mut Sidecar<impl Memory>,
    ) -> bool {
        let Some(prompt) = self.prompts.get_mut(&job) else { return false };
        let (pins, cache) = (sidecar.take(now, Id(job.0)), &mut sidecar.cache);
        cache.set_spare(pins.pages(), prompt.is_spare);
        prompt.catch_up(cache);
        cache.pool.release(pins);
        self.short.push(job);
        true
    }

    /// Readies those for which the pool has room. The others hold no blank page meanwhile.
    pub(crate) fn give_pages(
        &mut self,
        cache: &mut Cache<impl Memory>,
        events: &mut Vec<(Job, Event)>,
    ) {
        self.short.retain(|job| {
            let prompt = self.prompts.get_mut(job).expect("only prompts wait");
            prompt.is_ready = prompt.take_pages(prompt.pages_left(), cache);
            let cached_tokens = prompt.cached_tokens;
            if !prompt.is_ready {
                cache.pool.release(mem::take(&mut prompt.blank));
            } else if prompt.tokens_allowed == 0 {
                events.push((*job, Event::Computed { tokens: cached_tokens, cached_tokens }));
            }
            !prompt.is_ready
        });
    }

    pub(crate) fn allow(&mut self, job: Job, tokens: u32) {
        if let Some(prompt) = self.prompts.get_mut(&job).filter(|_| tokens > 0) {
            self.allowed.extend((!self.allowed.contains(&job)).then_some(job));
            prompt.tokens_allowed += tokens as usize;
        }
    }

    /// Safe at any moment: a pass's jobs and the sender have pins of their own. False if it is no prompt.
    pub(crate) fn stop(
        &mut self,
        now: Duration,
        job: Job,
        sidecar: &mut Sidecar<impl Memory>,
    ) -> bool {
        let Some(prompt) = self.prompts.remove(&job) else { return false };
        self.allowed.retain(|&it| it != job);
        self.short.retain(|&it| it != job);
        self.chunks.retain(|it| it.0 != job);
        for pins in [prompt.blank, sidecar.take(now, Id(job.0)), prompt.sequence.into_pins()] {
            sidecar.cache.pool.release(pins);
        }
        sidecar.order(now, Order::End { promise: prompt.promise });
        true
    }

    /// Begins a pass over the chunks that are allowed, if any is. Returns its time in that profile.
    pub(crate) fn begin_pass(
        &mut self,
        (profile, model_seed): (Profile, u64),
        sidecar: &mut Sidecar<impl Memory>,
        jobs: &mut Vec<transfer::Job>,
    ) -> Option<Duration> {
        self.allowed.first()?;
        let pages_max = sidecar.outgoing().link().pages_within(PASS_LINK_TIME_MAX).unwrap_or(0);
        let (cache, mut time) = (&mut sidecar.cache, profile.pass_overhead());
        let pages_max = pages_max.max(PASS_BYTES_MIN / cache.modelled_page_bytes());
        let mut pages_left = pages_max.min(PASS_TOKENS_MAX / PAGE_TOKENS);
        for &job in &self.allowed {
            let prompt = self.prompts.get_mut(&job).expect("only prompts are allowed");
            if !prompt.is_ready || pages_left == 0 {
                continue;
            }
            prompt.catch_up(cache);
            let (first, earlier) = (prompt.sequence.pages().len(), prompt.sequence.tokens());
            let pages = prompt.tokens_allowed.div_ceil(PAGE_TOKENS).min(prompt.pages_left());
            let pages = pages.min(pages_left);
            let tokens = &prompt.tokens[earlier..];
            let tokens = &tokens[..tokens.len().min(pages * PAGE_TOKENS)];
            let blank = prompt.blank.split_off(prompt.blank.pages().len() - pages);
            let states = prompt.sequence.compute(model_seed, blank, tokens);
            let new = &prompt.sequence.pages()[first..];
            jobs.extend(cache.fill(new, &prompt.blocks[first..], &states, write_slot));
            prompt.tokens_allowed = prompt.tokens_allowed.saturating_sub(tokens.len());
            pages_left -= pages;
            time += profile.chunk(tokens.len(), earlier);
            self.chunks.push((job, first));
        }
        (!self.chunks.is_empty()).then_some(time)
    }

    pub(crate) fn end_pass(
        &mut self,
        now: Duration,
        sidecar: &mut Sidecar<impl Memory>,
        shelf: &mut Shelf,
        events: &mut Vec<(Job, Event)>,
    ) {
        let (mut staged, cache) = (Vec::new(), &mut sidecar.cache);
        for (job, first) in self.chunks.drain(..) {
            let prompt = self.prompts.get_mut(&job).expect("a prompt takes its chunk with it");
            let Prompt { cached_tokens, promise, .. } = *prompt;
            let (pages, is_whole) = (prompt.sequence.pages(), prompt.pages_left() == 0);
            cache.publish(&pages[first..], &prompt.blocks[first..]);
            if prompt.is_spare {
                cache.set_spare(&pages[first..], true);
            } else if is_whole {
                cache.set_spare(pages, false);
            }
            if is_whole || prompt.tokens_allowed == 0 {
                self.allowed.retain(|&it| it != job);
            }
            if is_whole {
                if let Some(&last) = pages.last().filter(|&&it| !cache.is_full(it)) {
                    let slots = prompt.sequence.tokens() % PAGE_TOKENS;
                    cache.offer(last, prompt.blocks[pages.len() - 1], slots);
                }
                events.push((job, Event::Staged { cached_tokens, handle: shelf.handle(promise) }));
                staged.extend(self.prompts.remove(&job));
            } else if prompt.tokens_allowed == 0 {
                let tokens = prompt.sequence.tokens() as u32;
                events.push((job, Event::Computed { tokens, cached_tokens }));
            }
        }
        for Prompt { promise, sequence, is_asked_for, .. } in staged {
            sidecar.order(now, Order::End { promise });
            match is_asked_for {
                true => sidecar.cache.pool.release(sequence.into_pins()),
                false => shelf.put(now, promise, sequence.into_pins()),
            }
        }
    }
}

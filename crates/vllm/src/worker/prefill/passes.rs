//! Which chunks the engine computes next, and how long they took.
//!
//! A pass takes prompts from the front of the queue until it is full. Their pages exist only when it ends, so
//! it ends early if more would make one of them late. An engine that does not wait for orders would be idle
//! between two passes, so it is given short prompts ahead.

use std::mem;
use std::time::Duration;

use baton_policy::prefill::{STANDSTILL_MAX, Waiting};
use baton_protocol::Owner;

use super::Prefill;
use super::prompt::{Chunk, Prompt, State};
use crate::worker::Outbox;
use crate::worker::chunks::Chunks;

/// An engine that does not wait for orders has two prompts, or as many as take this long.
const AHEAD_TIME: Duration = Duration::from_millis(200);

/// Where passes are long, an overdue prompt has a part of one in this many.
const STANDSTILL_PASSES: u32 = 3;

/// The chunks that have ended in the report that is being read.
#[derive(Default)]
pub(super) struct Ended {
    work: Option<Duration>,
    /// One of them shared its time with streams, so that measures nothing.
    pub(super) was_lent: bool,
}

impl Prefill {
    /// Gives the engine chunks with `work_max` at most, and returns whether there were any. With no time to
    /// spare, only the overdue prompts that have stood still get one, of a single block.
    pub(in crate::worker) fn begin_pass(
        &mut self,
        now: Duration,
        work_max: Option<Duration>,
        outbox: &mut Outbox,
    ) -> bool {
        let ready = Vec::from_iter(self.ready(now));
        let Some(class) = ready.first().map(|it| it.account.class) else { return false };
        let pass_time = self.cost.time(Chunks::pass_work(&self.cost));
        let standstill = STANDSTILL_MAX.max(STANDSTILL_PASSES * pass_time);
        let (stalled, others): (Vec<_>, Vec<_>) = ready.into_iter().partition(|it| {
            now > it.due_at && now - self.prompts[&it.owner].advanced_at > standstill
        });
        let others =
            others.into_iter().take_while(|it| work_max.is_some() && it.account.class == class);
        let (mut work_max, mut tokens_left) =
            (work_max.unwrap_or_default(), self.chunks.pass_tokens());
        let (mut work, mut has_begun) = (self.cost.work(0), false);
        for (place, waiting) in stalled.iter().rev().copied().chain(others).enumerate() {
            // Each prompt that has stood still has an equal part of the pass, and the queue has the rest.
            let parts = stalled.len().saturating_sub(place) + 1;
            self.look_up(waiting.owner);
            let prompt = &self.prompts[&waiting.owner];
            let (start, left, step) =
                (prompt.start(), prompt.tokens_left(), self.chunks.least_tokens());
            let affordable = self.chunks.tokens_within(
                work_max.saturating_sub(work),
                prompt.class(),
                start,
                &self.cost,
            );
            let affordable = affordable.max(step * usize::from(!has_begun || parts > 1));
            let allowed = affordable.min(tokens_left).div_ceil(parts).next_multiple_of(step);
            if allowed == 0 || !self.may_join(prompt, left <= allowed || parts > 1) {
                break;
            }
            self.hand_over(now, waiting, allowed, outbox);
            work += self.cost.chunk_work(left.min(allowed), start);
            (tokens_left, has_begun) =
                (tokens_left.saturating_sub(left.min(allowed).next_multiple_of(step)), true);
            if left > allowed && parts == 1 {
                break;
            } else if left <= allowed && waiting.due_at > now + self.cost.time(work) {
                work_max = work_max.min(self.cost.work_within(waiting.due_at - now));
            }
        }
        has_begun
    }

    /// Those in the queue that could have a chunk now, in their turn.
    fn ready(&self, now: Duration) -> impl Iterator<Item = Waiting> {
        let is_ready = |it: &Waiting| matches!(self.prompts[&it.owner].state, State::Ready);
        self.queue.in_turn(self.forecast(now)).filter(is_ready)
    }

    /// Streams have had a token. Chunks that are under way have waited for that step, or were part of it.
    pub(in crate::worker) fn streams_stepped(&mut self, now: Duration) {
        if self.chunks.are_awaited {
            self.free_at = now;
        } else {
            self.ended.was_lent |= self.computing() > 0;
        }
    }

    /// The engine has got to token `end`, and has found `found` of the prompt's tokens cached.
    pub(super) fn chunk_ended(
        &mut self,
        now: Duration,
        prompt: &mut Prompt,
        end: usize,
        found: u32,
    ) {
        let start = prompt.done + found.saturating_sub(prompt.cached_tokens) as usize;
        if let State::Computing(_) = mem::replace(&mut prompt.state, State::Ready) {
            let work = self.cost.chunk_work(end.saturating_sub(start).max(1), start);
            *self.ended.work.get_or_insert(self.cost.work(0)) += work;
            prompt.advanced_at = now;
        }
        (prompt.done, prompt.cached_tokens) = (end, found);
        if mem::take(&mut prompt.prefix).tokens > start {
            self.plan_again(now);
        }
    }

    /// Follows each of the engine's reports.
    pub(in crate::worker) fn time_pass(&mut self, now: Duration) {
        let Some(work) = self.ended.work.take() else { return };
        let took = now - mem::replace(&mut self.free_at, now);
        if !mem::take(&mut self.ended.was_lent) {
            self.cost.observe(now, work, took);
            self.best_pace.observe(now, took, work);
        }
    }

    /// The cache may have changed while the prompt waited.
    pub(super) fn look_up(&mut self, owner: Owner) {
        let prompt = &self.prompts[&owner];
        let Prompt { blocks, length, offer, .. } = prompt;
        let prefix = match prompt.job {
            _ if prompt.scores.is_some() => return,
            None => self.find_prefix(blocks, *length, offer),
            Some(_) if self.prepares_prompts => {
                let tokens = self.cache.blocks.extend(prompt.done, blocks, *length);
                super::Prefix { tokens, ..Default::default() }
            }
            Some(_) => return,
        };
        self.prompts.entry(owner).and_modify(|it| it.prefix = prefix);
    }

    /// Whether a chunk of that prompt can go beside those that the engine has. An engine that does not wait
    /// for orders would finish them together, so there a long prompt goes alone.
    fn may_join(&self, prompt: &Prompt, is_short: bool) -> bool {
        let (count, is_short) =
            (self.computing(), is_short && !self.chunks.are_short(prompt.class()));
        let has_time = || is_short && (count < 2 || self.time_of_handed() < AHEAD_TIME);
        let has_suspect = || prompt.is_suspect || self.handed().any(|it| it.is_suspect);
        count == 0 || ((self.chunks.are_awaited || has_time()) && !has_suspect())
    }

    fn hand_over(&mut self, now: Duration, waiting: Waiting, allowed: usize, outbox: &mut Outbox) {
        self.count_time(now);
        if self.computing() == 0 {
            self.free_at = now;
        }
        let prompt = self.prompts.get_mut(&waiting.owner).expect("only prompts wait");
        let (class, start, left) = (prompt.class(), prompt.start(), prompt.tokens_left());
        let work_of = |tokens, earlier| self.chunks.work(class, tokens, earlier, &self.cost);
        let (tokens, mut place) =
            (left.min(allowed), self.queue.remove(waiting.due_at, waiting.owner));
        if let Some(place) = place.take_if(|_| left > tokens) {
            self.queue.push(Waiting { work: work_of(left - tokens, start + tokens), ..place });
        }
        prompt.state = State::Computing(Chunk { tokens, work: work_of(tokens, start), place });
        prompt.advance(allowed, outbox);
    }
}

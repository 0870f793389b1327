//! How much of a prompt an engine may compute at a time. Whatever comes next has to wait for that.

use std::time::Duration;

use baton_policy::lending::Loan;
use baton_protocol::{CONTEXT_TOKENS_MAX, Class};

use super::Engine;
use super::cost::Cost;

/// A pass has this many times the work of its overhead, unless that would take longer than this.
const PASS_OVERHEADS: u32 = 40;
const PASS_TIME_MAX: Duration = Duration::from_millis(400);

/// A slow pace does not shorten a pass to less than the work of so many tokens. Each reads the KV of all
/// earlier tokens, so a shorter one would be little quicker, and would make the pace look slower still.
const PASS_TOKENS_MIN: usize = 512;

/// Of one pass of an engine that waits for orders. Any other divides a chunk among its steps by itself.
const PASS_TOKENS_MAX: usize = 8192;

/// A chunk ends with a block, or where blocks are larger, with a multiple of this many tokens.
const ALIGNMENT_TOKENS_MAX: usize = 128;

/// The tokens of a short chunk take this many times as long as a request for only one does.
const SHORT_CHUNK_OVERHEADS: u32 = 2;

/// An engine that does not wait for orders has one step with no chunk between any two. So beside streams,
/// a chunk is spread over this many steps.
const LENT_STEPS: u32 = 8;

#[derive(Default)]
pub(super) struct Chunks {
    alignment_tokens: usize,
    are_whole_prompts: bool,
    /// See [`Engine::waits_for_orders`].
    pub(super) are_awaited: bool,
    pub(super) expects_interactive: bool,
}

impl Chunks {
    pub(super) fn set_engine(&mut self, engine: &Engine) {
        self.alignment_tokens = (engine.block_tokens as usize).min(ALIGNMENT_TOKENS_MAX);
        self.are_whole_prompts = engine.takes_whole_prompts;
        self.are_awaited = engine.waits_for_orders;
    }

    /// How much of the time that each step lends computes no token.
    pub(super) fn overhead(&self, loan: Loan, cost: &Cost) -> Duration {
        if self.are_awaited { cost.of(0) } else { loan.pass_time() / LENT_STEPS }
    }

    /// Whether prompts of that class go one short chunk at a time, so that another waits for little.
    pub(super) fn are_short(&self, class: Class) -> bool {
        class.is_batch() && self.expects_interactive && !self.are_awaited
    }

    /// The work of `tokens` of a prompt after the `earlier` ones, with their part of the passes' overhead.
    pub(super) fn work(
        &self,
        class: Class,
        tokens: usize,
        earlier: usize,
        cost: &Cost,
    ) -> Duration {
        let overhead = if self.are_awaited {
            cost.work(0) * tokens as u32 / PASS_TOKENS_MAX as u32
        } else if self.are_short(class) {
            let chunk = self.tokens_within(Duration::MAX, class, earlier, cost);
            cost.work(0) * tokens.div_ceil(chunk.max(self.least_tokens())) as u32
        } else {
            cost.work(0)
        };
        cost.chunk_work(tokens, earlier) + overhead
    }

    /// The work of a full pass of an engine that has no streams.
    pub(super) fn pass_work(cost: &Cost) -> Duration {
        let least = cost.work(PASS_TOKENS_MIN).min(PASS_TIME_MAX);
        (PASS_OVERHEADS * cost.work(0)).min(cost.work_within(PASS_TIME_MAX).max(least))
    }

    /// The same for an engine that spreads it over steps, each of which lends that time.
    pub(super) fn lent_work(time: Duration, cost: &Cost) -> Duration {
        cost.work_within(time) * LENT_STEPS + cost.work(0)
    }

    pub(super) fn pass_tokens(&self) -> usize {
        if self.are_awaited { PASS_TOKENS_MAX } else { CONTEXT_TOKENS_MAX }
    }

    pub(super) fn least_tokens(&self) -> usize {
        self.alignment_tokens.max(1)
    }

    /// How many tokens after the `earlier` ones a chunk with that much work has.
    pub(super) fn tokens_within(
        &self,
        mut work: Duration,
        class: Class,
        earlier: usize,
        cost: &Cost,
    ) -> usize {
        if self.are_whole_prompts {
            return CONTEXT_TOKENS_MAX;
        } else if self.are_short(class) {
            work = work.min(SHORT_CHUNK_OVERHEADS * cost.work(1));
        }
        let step = self.least_tokens();
        // It is not a number for an engine that takes no time, and `min` passes over that.
        let steps = work.div_duration_f64(cost.chunk_work(step, earlier));
        steps.min((self.pass_tokens() / step) as f64) as usize * step
    }
}

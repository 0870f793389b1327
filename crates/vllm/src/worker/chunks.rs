//! How much of a prompt vLLM may compute at a time. Whatever comes next has to wait for that.

use std::time::Duration;

use baton_policy::lending::Loan;
use baton_protocol::{CONTEXT_TOKENS_MAX, Class, PerClass};

use super::cost::Cost;

/// A chunk takes about this long, and has a multiple of this many tokens, so that it ends with a block.
const CHUNK_TIME: Duration = Duration::from_millis(400);
const CHUNK_STEP_TOKENS: usize = 128;

/// The tokens of a short chunk take this many times as long as a request for only one does.
const SHORT_CHUNK_OVERHEADS: u32 = 2;

/// Beside streams, a chunk is spread over this many steps. The step between two chunks has none of it.
const LENT_STEPS: u32 = 8;

#[derive(Default)]
pub(super) struct Chunks {
    pub(super) block_tokens: usize,
    pub(super) are_whole_prompts: bool,
    pub(super) expects_interactive: bool,
    /// How many tokens a step can have, if the engine has streams.
    pub(super) lent_tokens: Option<usize>,
}

impl Chunks {
    /// How much of each lent step is lost to the steps between chunks.
    pub(super) fn overhead(loan: Loan) -> Duration {
        loan.pass_time() / LENT_STEPS
    }

    /// Whether prompts of that class go one short chunk at a time, so that another waits for little.
    pub(super) fn are_short(&self, class: Class) -> bool {
        class.is_batch() && self.expects_interactive
    }

    /// The work of so many tokens of a prompt. Short chunks add much to it.
    pub(super) fn work(&self, class: Class, tokens: usize, cost: &Cost) -> Duration {
        let more_chunks = if self.are_short(class) {
            tokens.saturating_sub(1) / self.tokens(cost).batch
        } else {
            0
        };
        cost.work(tokens) + cost.work(0) * more_chunks as u32
    }

    pub(super) fn tokens(&self, cost: &Cost) -> PerClass<usize> {
        if self.are_whole_prompts {
            return PerClass { interactive: CONTEXT_TOKENS_MAX, batch: CONTEXT_TOKENS_MAX };
        }
        let within = |time: Duration, step_tokens: usize| {
            let steps = time.div_duration_f64(cost.of_one_more()) / step_tokens as f64;
            // It is not a number for an engine that takes no time, and `min` passes over that.
            steps.min(u16::MAX.into()).max(1.0) as usize * step_tokens
        };
        let lent = self.lent_tokens.map(|it| it.clamp(1, u16::MAX.into()) * LENT_STEPS as usize);
        let usual = lent.unwrap_or_else(|| within(CHUNK_TIME, CHUNK_STEP_TOKENS));
        let short = within(SHORT_CHUNK_OVERHEADS * cost.of(1), self.block_tokens.max(1)).min(usual);
        let batch = if self.are_short(Class::Batch) { short } else { usual };
        PerClass { interactive: usual, batch }
    }
}

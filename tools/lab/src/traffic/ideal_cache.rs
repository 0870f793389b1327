//! The best that any prefix cache could do with some traffic.

use std::{ops::Range, time::Duration};

use baton_model::{INITIAL_STATE, PAGE_TOKENS, next_state};
use rustc_hash::FxHashSet;

use super::{Plan, Plans};
use crate::score::Share;

/// The share of the prompt tokens due in `window` that a cache would hit if it kept every page of
/// every tenant for ever.
pub fn ideal_cache_hits(lanes: Vec<Plans>, window: Range<Duration>) -> Share {
    let mut seen = FxHashSet::default();
    let mut hit_tokens = |plan: &Plan| {
        let mut state = INITIAL_STATE;
        let tokens = plan.tokens();
        let hits = tokens.chunks_exact(PAGE_TOKENS).filter(|page| {
            state = page.iter().fold(state, |state, &token| next_state(state, token));
            !seen.insert((plan.tenant, state))
        });
        (hits.count() * PAGE_TOKENS) as u64
    };
    // Within each of the two periods, the order of requests does not change the number of hits.
    let mut lanes: Vec<_> = lanes.into_iter().map(Iterator::peekable).collect();
    let mut until = |end: Duration| {
        let mut hits = Share::default();
        for lane in &mut lanes {
            while let Some(plan) = lane.next_if(|plan| plan.due < end) {
                hits.part += hit_tokens(&plan);
                hits.whole += u64::from(plan.prompt_tokens());
            }
        }
        hits
    };
    until(window.start);
    until(window.end)
}

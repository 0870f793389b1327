//! Whether a busy reply had a cause.
//!
//! It is judged from what the clients offered and the size of the machines, and from nothing that a
//! node says or holds. So it binds any gateway and any scheduler.

use std::time::Duration;

use baton_lab::record::{Connection, Record};
use baton_model::pages_for;

use crate::Scenario;

/// A request's pages may outlast its client by this much, while the drain fence waits for a sender.
const PAGES_LINGER: Duration = Duration::from_millis(1100);

/// Of a pool, in percent. Admission keeps some pages spare.
const POOL_FULL_PERCENT: usize = 90;

/// Half of the second in which a first token is due.
const PREFILL_BACKLOG_FULL: Duration = Duration::from_millis(500);

/// A good answer's tokens come 50 ms apart at most.
const STEP_FULL: Duration = Duration::from_millis(45);

impl Scenario {
    /// Whether the requests that were open around then, the refused one included, could have
    /// filled one machine. A fleet has more, but a gateway need not have tried them all.
    pub(crate) fn was_loaded(&self, refused: &Connection, records: &[Record]) -> bool {
        let overlaps =
            |it: &&Connection| it.sent <= refused.ended && refused.sent <= it.ended + PAGES_LINGER;
        // A retry or a duplicate may hold pages of its own, so each connection counts.
        let lengths = records.iter().flat_map(|record| {
            let tokens = record.prompt_tokens + self.script(record).plan.max_tokens;
            record.connections.iter().filter(overlaps).map(move |_| tokens as usize)
        });
        let lengths: Vec<usize> = lengths.collect();

        let (profile, pool) =
            (self.setup.profile, self.setup.decode_pages.min(self.setup.prefill_pages));
        let pages: usize = lengths.iter().map(|&tokens| pages_for(tokens)).sum();
        let prefill: Duration = lengths.iter().map(|&tokens| profile.chunk(tokens, 0)).sum();
        100 * pages > POOL_FULL_PERCENT * pool as usize
            || prefill > PREFILL_BACKLOG_FULL
            || profile.step(lengths.len(), lengths.iter().sum()) > STEP_FULL
    }
}

//! Where a prompt's cached prefix comes from: the engine's blocks, host memory, and one other worker.
//!
//! That is the request's decode, or the holder that the directory names. It often has the conversation's earlier
//! turns. Its pages are fetched only if that is quicker than computing them, and cross the link while others
//! are loaded from host memory.

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::BlockHash;

use super::Prefill;
use crate::worker::{Holder, Tier};

/// What a fetch is taken to cost beside its pages' time on the link: its round trips.
const FETCH_TIME: Duration = Duration::from_millis(2);

/// A fetch is given up after this long, twice its forecast, and half of the time to compute its tokens.
const HOLDER_WAIT: Duration = Duration::from_millis(500);

/// How many of a prompt's first tokens that worker is said to have, and where to ask for them.
pub(super) struct Offer {
    pub(super) tokens: usize,
    pub(super) location: Arc<str>,
}

#[derive(Default)]
pub(super) struct Prefix {
    /// How many of the prompt's tokens need no pass.
    pub(super) tokens: usize,
    pub(super) holder: Option<Holder>,
    /// How long they will take to come.
    pub(super) time: Duration,
}

impl Prefix {
    pub(super) fn own_tokens(&self) -> usize {
        self.tokens - self.tokens_fetched()
    }

    pub(super) fn tokens_fetched(&self) -> usize {
        self.holder.as_ref().map_or(0, |it| (it.tokens - it.own_tokens) as usize)
    }
}

impl Prefill {
    pub(super) fn find_prefix(&self, blocks: &[BlockHash], length: usize, offer: &Offer) -> Prefix {
        let in_blocks = self.cache.blocks.cached_tokens(blocks, length);
        let mut here = self.cache.pool.extend(in_blocks, blocks, length);
        // The way here is taken to be as fast as the way back, which the sidecar measures.
        let (link, (addresses, way)) = (&self.shipments, Tier::read_location(&offer.location));
        let is_worth_fetching = |from: usize| {
            let tokens = offer.tokens.saturating_sub(from);
            self.cost.chunk_work(tokens, from) > FETCH_TIME + link.time_to_send(tokens, way)
        };
        // Fetches share the link equally, so one waits for no more of another's pages than it has itself.
        let time_to_fetch = |tokens: usize| {
            link.time_to_send(tokens + self.fetches().map(|it| it.min(tokens)).sum::<usize>(), way)
        };
        if offer.tokens >= here && here > in_blocks {
            // While the loads' queue is the longer, the link takes pages that could come either way.
            let either = here - in_blocks;
            let (loading, fetching) = (link.time_to_load(either), time_to_fetch(either));
            let part = loading.saturating_sub(fetching).div_duration_f64(loading + fetching);
            let own =
                here - (part * (either / link.block_tokens) as f64) as usize * link.block_tokens;
            here = if is_worth_fetching(own) { own } else { here };
        }
        let fetched = if is_worth_fetching(here) { offer.tokens - here } else { 0 };
        let time = link.time_to_load(here - in_blocks).max(time_to_fetch(fetched));
        let holder = (fetched > 0).then(|| Holder {
            addresses: addresses.into(),
            tokens: offer.tokens as u32,
            own_tokens: here as u32,
            wait: HOLDER_WAIT + 2 * time + self.cost.time(self.cost.chunk_work(fetched, here)) / 2,
        });
        Prefix { tokens: here + fetched, holder, time }
    }

    /// How long until every prefix that is on its way has come.
    pub(super) fn prefix_time(&self) -> Duration {
        self.shipments.time_to_send(self.fetches().sum(), "").max(self.shipments.load_time())
    }

    /// How many tokens each fetch that is under way has.
    fn fetches(&self) -> impl Iterator<Item = usize> {
        self.prompts.values().filter(|it| it.job.is_some()).map(|it| it.prefix.tokens_fetched())
    }
}

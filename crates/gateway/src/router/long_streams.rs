//! Shares are counted at each worker, where one long stream is enough to be over an equal one. So a
//! long stream that has been refused for that is counted against all the pools from then on.

use std::time::Duration;

use baton_protocol::{Call, LongStreams, RequestKey, Role, Tenant};

use super::choice::WorkerLink;
use super::{Demand, Router};
use crate::LinkId;

/// A stream is long if fewer than this many fit in a pool.
const LONG_STREAMS_PER_POOL: u64 = 4;

/// Beyond the first limit, only a tenant that has none may add one.
const STREAMS_MAX: usize = 128;
const TENANTS_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Spread {
    streams: Vec<(Tenant, RequestKey)>,
    tell_at: Duration,
}

impl Router {
    /// That decoding worker has found a stream in mid-answer to be over its share.
    pub(crate) fn stream_is_over_share(&mut self, link: LinkId, key: RequestKey, demand: &Demand) {
        let info = self.links.get(link.node).and_then(|it| it.node.info.as_ref());
        let is_long = info.is_some_and(|it| {
            it.capabilities.migrates
                && demand.tokens as u64 > it.pool_tokens / LONG_STREAMS_PER_POOL
        });
        let Spread { streams, tell_at } = &mut self.spread;
        let is_first = || streams.iter().all(|(tenant, _)| *tenant != demand.tenant);
        if is_long
            && !streams.contains(&(demand.tenant, key))
            && streams.len() < if is_first() { TENANTS_MAX } else { STREAMS_MAX }
        {
            streams.push((demand.tenant, key));
            *tell_at = Duration::ZERO;
        }
    }

    /// `tokens` is the length of a stream that still needs pages.
    pub(crate) fn tell_long_streams(
        &mut self,
        now: Duration,
        tokens: impl Fn(RequestKey) -> Option<usize>,
    ) {
        if self.spread.streams.is_empty() || now < self.spread.tell_at {
            return;
        }
        self.spread.tell_at = now + LongStreams::INTERVAL;
        let mut streams = Vec::new();
        self.spread.streams.retain(|&(tenant, key)| {
            tokens(key).inspect(|&tokens| streams.push((tenant, key, tokens as u32))).is_some()
        });
        let decodes = self.links.iter().filter(|it| it.takes_work() && it.stage() == Role::Decode);
        let decodes = Vec::from_iter(decodes.map(|it| it.id));
        let told = LongStreams { streams, pools: decodes.len() as u32 };
        decodes.into_iter().for_each(|it| self.links.tell(it, Call::LongStreams(told.clone())));
    }
}

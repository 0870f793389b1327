//! Which workers to ask. They have the last word, so a wrong guess costs only a round trip.

use std::collections::BinaryHeap;
use std::time::Duration;

use baton_cluster::topology::Neighbourhood;
use baton_protocol::{NodeId, Priority, Tenant, WorkerInfo};
use smallvec::SmallVec;

use super::affinity::Affinity;
use super::worker::{Penalty, Worker};
use crate::links::{Link, Links};
use crate::{ConnectionId, LinkId};

/// A prompt leaves the node with its cache only if that is this much further behind than the next.
const CACHE_WORTH: Duration = Duration::from_millis(250);

/// A connection keeps to its favourite decode node while that one's step is at most this much longer
/// than the shortest. It may be a quarter longer, as long as that is far from the objective of 50 ms.
const CONNECTION_WORTH: Duration = Duration::from_millis(2);
const EASY_STEP_MAX: Duration = Duration::from_millis(38);

/// If this many prefill nodes cannot take a request, the fleet is busy.
const CANDIDATES_MAX: usize = 12;

/// Who sends an attempt's pages, and who decodes from them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub(crate) source: LinkId,
    pub(crate) decode: LinkId,
}

pub(crate) struct Demand {
    pub(crate) tenant: Tenant,
    pub(crate) priority: Priority,
    /// The sequence's length now, and the most that it may come to.
    pub(crate) tokens: usize,
    pub(crate) tokens_max: usize,
    pub(crate) affinity: Affinity,
    pub(crate) connection: Option<ConnectionId>,
    /// The route of its last fault, which may not know yet that it is broken.
    pub(crate) avoid: Option<Route>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NoRoute {
    Busy,
    NoWorkers,
    /// No pool could hold it, even if empty.
    TooLarge,
}

/// One demand's view of the workers.
pub(super) struct Choice<'a> {
    pub(super) now: Duration,
    pub(super) demand: &'a Demand,
    pub(super) is_over_share: bool,
    pub(super) links: &'a Links<Worker>,
    pub(super) neighbourhood: &'a Neighbourhood,
}

type Candidate<'a> = (&'a Link<Worker>, &'a WorkerInfo);

impl<'a> Choice<'a> {
    /// A corrupting worker is used only if there is no route without one.
    pub(super) fn route(&self) -> Result<Route, NoRoute> {
        self.route_among(false).or_else(|no_route| match no_route {
            NoRoute::Busy => Err(no_route),
            NoRoute::NoWorkers | NoRoute::TooLarge => self.route_among(true),
        })
    }

    /// The best healthy decode node, other than `source`, that can take pages from it.
    pub(super) fn route_from(&self, source: LinkId) -> Option<Route> {
        let layout = &self.links.get(source.node)?.node.info.as_ref()?.layout;
        let others = self.neighbourhood.decodes().filter(|&node| node != source.node);
        let decodes = others.filter_map(|node| self.candidate(node, false));
        let decode = self.choose_decode(decodes.filter(|&it| self.can_decode(it, layout)))?;
        (self.penalty(decode) < Penalty::Ailing).then_some(Route { source, decode: decode.id })
    }

    /// Rendezvous hashing with two choices: the better of the first two prefill nodes in the
    /// affinity's order that have no penalty, and the least loaded decode node in its column.
    fn route_among(&self, takes_corrupting: bool) -> Result<Route, NoRoute> {
        let Neighbourhood { prefills, columns } = self.neighbourhood;
        let candidate = move |&node: &NodeId| self.candidate(node, takes_corrupting);
        // In a partition most columns may be out of reach, and then their prefill nodes are no use.
        let is_staffed = |column: &Vec<NodeId>| column.iter().any(|node| candidate(node).is_some());
        let staffed: SmallVec<[bool; 32]> = columns.iter().map(is_staffed).collect();
        let ranked = prefills.iter().filter(|&&(_, column)| staffed[column]);
        let ranked = ranked.map(|&(node, column)| (self.demand.affinity.rank(node), node, column));
        let mut ranked: BinaryHeap<_> = ranked.collect();
        let prefills = std::iter::from_fn(|| ranked.pop())
            .filter_map(|(_, node, column)| Some((candidate(&node)?, &columns[column])));

        let (mut best, mut no_route, mut unpenalised) = (None, NoRoute::NoWorkers, 0);
        let mut detour = Duration::ZERO;
        for ((prefill, info), column) in prefills.take(CANDIDATES_MAX) {
            let paired =
                column.iter().filter_map(candidate).filter(|(_, it)| it.layout == info.layout);
            let decodes = paired.clone().filter(|&it| self.can_decode(it, &info.layout));
            if info.pool_tokens < self.demand.tokens as u64 || decodes.clone().next().is_none() {
                if no_route == NoRoute::NoWorkers && paired.clone().next().is_some() {
                    no_route = NoRoute::TooLarge;
                }
                continue;
            }
            no_route = NoRoute::Busy;
            if !self.is_willing(prefill) {
                continue;
            }
            let Some(decode) = self.choose_decode(decodes) else { continue };
            let penalty = self.penalty(prefill) as u8 + self.penalty(decode) as u8;
            let time = prefill.node.load.prefill_time(self.now, self.demand.tokens) + detour;
            let cost = (penalty, time, prefill.node.transfers);
            if best.is_none_or(|(lowest, _)| cost < lowest) {
                best = Some((cost, Route { source: prefill.id, decode: decode.id }));
            }
            detour =
                if self.demand.affinity.leads_to_cache() { CACHE_WORTH } else { Duration::ZERO };
            unpenalised += u8::from(penalty == 0);
            if unpenalised == 2 {
                break;
            }
        }
        best.map(|(_, route)| route).ok_or(no_route)
    }

    fn choose_decode(
        &self,
        decodes: impl Iterator<Item = Candidate<'a>>,
    ) -> Option<&'a Link<Worker>> {
        let cost = |decode: &Link<Worker>| {
            let load = decode.node.load.reported;
            let fitness = (self.penalty(decode), load.free_tokens < self.demand.tokens as u64);
            (fitness, load.step_time, load.streams)
        };
        let decodes: SmallVec<[_; 64]> = decodes.map(|(decode, _)| decode).collect();
        let is_willing = |decode: &&Link<Worker>| self.is_willing(decode);
        let lightest = decodes.iter().copied().filter(is_willing).min_by_key(|it| cost(it))?;
        let (fitness, step, _) = cost(lightest);
        // Where steps take no time, they say nothing of the load.
        let Some(connection) = self.demand.connection.filter(|_| step >= CONNECTION_WORTH) else {
            return Some(lightest);
        };
        let step_max = (step + step / 4).min(EASY_STEP_MAX).max(step + CONNECTION_WORTH);
        // Connections are dealt round a ring, and overflow to the next node. So each has few nodes.
        let (before, after) = decodes.split_at((connection.0 % decodes.len() as u64) as usize);
        after.iter().chain(before).copied().filter(is_willing).find(|decode| {
            let (its_fitness, its_step, _) = cost(decode);
            its_fitness == fitness && its_step <= step_max
        })
    }

    fn candidate(&self, node: NodeId, takes_corrupting: bool) -> Option<Candidate<'a>> {
        let link = self.links.get(node).filter(|link| link.takes_work())?;
        let is_fit = takes_corrupting || !link.node.is_corrupting(self.now);
        Some((link, link.node.info.as_ref().filter(|_| is_fit)?))
    }

    fn can_decode(&self, (_, info): Candidate<'_>, layout: &str) -> bool {
        *info.layout == *layout && info.pool_tokens >= self.demand.tokens_max as u64
    }

    fn is_willing(&self, link: &Link<Worker>) -> bool {
        let Demand { priority, tokens, .. } = *self.demand;
        link.node.load.is_willing(self.now, priority, tokens, self.is_over_share)
    }

    fn penalty(&self, link: &Link<Worker>) -> Penalty {
        let avoid = self.demand.avoid;
        let has_failed_here = avoid.is_some_and(|it| [it.source, it.decode].contains(&link.id));
        link.node.penalty(self.now, avoid.is_some(), has_failed_here)
    }
}

impl Link<Worker> {
    pub(super) fn takes_work(&self) -> bool {
        self.is_up() && !self.is_draining && self.node.is_neighbour && self.node.info.is_some()
    }
}

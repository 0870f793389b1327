//! Which workers to ask. They have the last word, so a wrong guess costs only a round trip.

use std::collections::BinaryHeap;
use std::time::Duration;

use baton_cluster::topology::Neighbourhood;
use baton_model::{Profile, mix, pages_for};
use baton_protocol::{Load, NodeId, Priority};
use smallvec::SmallVec;

use crate::Lane;
use crate::affinity::Affinity;
use crate::fleet::{Fleet, LinkId, Peer};

/// Load rides on replies, so a worker that gets no work sends none. It is then taken to be idle.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);

/// How long a refusal is taken to hold for others like it.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(15);

/// A prompt leaves the node with its cache only if that is this much further behind than the next.
const CACHE_WORTH: Duration = Duration::from_millis(250);

/// A lane keeps to its favourite decode node while that one's step is at most this much longer.
const LANE_WORTH: Duration = Duration::from_millis(2);

/// If this many prefill nodes cannot take a request, the fleet is busy.
const CANDIDATES_MAX: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub(crate) prefill: LinkId,
    pub(crate) decode: LinkId,
}

pub(crate) struct Demand {
    pub(crate) priority: Priority,
    pub(crate) tokens: usize,
    pub(crate) affinity: Affinity,
    /// The affinity comes from the prompt, and may lead to its cache. Otherwise it is random.
    pub(crate) is_attached: bool,
    pub(crate) lane: Option<Lane>,
    pub(crate) avoid: Option<Route>,
}

pub(crate) enum NoRoute {
    Busy,
    NoWorkers,
}

/// What this gateway believes about a worker.
#[derive(Default)]
pub(crate) struct Standing {
    load: Load,
    reported_at: Duration,
    /// Attempts of ours that have no token yet.
    transfers: u32,
    /// A transfer that it took part in went wrong, and none has gone right since.
    is_suspect: bool,
    refusal: Option<LastRefusal>,
}

struct LastRefusal {
    at: Duration,
    priority: Priority,
    from_tokens: usize,
}

impl Standing {
    pub(crate) fn report(&mut self, now: Duration, load: Load) {
        (self.load, self.reported_at) = (load, now);
    }

    fn backlog(&self, now: Duration) -> Duration {
        self.load.busy_for.saturating_sub(now - self.reported_at)
    }

    fn recent_load(&self, now: Duration) -> Load {
        let idle = Load { free_pages: u32::MAX, ..Load::default() };
        if now - self.reported_at < REPORT_LIFETIME { self.load } else { idle }
    }
}

impl Peer {
    fn is_willing(&self, now: Duration, demand: &Demand) -> bool {
        self.standing.refusal.as_ref().is_none_or(|refusal| {
            now - refusal.at >= REFUSAL_LIFETIME
                || demand.priority > refusal.priority
                || demand.tokens < refusal.from_tokens
        })
    }

    /// Zero if there is no reason to go elsewhere. A suspect gets one new request at a time, to
    /// show whether it has recovered.
    fn doubt(&self, demand: &Demand) -> u8 {
        let Standing { is_suspect, transfers, .. } = self.standing;
        match demand.avoid {
            Some(route) if is_suspect && [route.prefill, route.decode].contains(&self.id) => 2,
            avoid => u8::from(is_suspect && (transfers > 0 || avoid.is_some())),
        }
    }
}

impl Fleet {
    /// The better of the first two prefill nodes in the affinity's order that are in good standing,
    /// and the least loaded decode node in its column.
    pub(crate) fn route(&self, now: Duration, demand: &Demand) -> Result<Route, NoRoute> {
        let Neighbourhood { prefills, columns } = &self.neighbourhood;
        // In a partition most columns may be out of reach, and then their prefill nodes are no use.
        let is_staffed = |column: &Vec<NodeId>| column.iter().any(|&it| self.worker(it).is_some());
        let staffed: SmallVec<[bool; 32]> = columns.iter().map(is_staffed).collect();
        let ranked = prefills
            .iter()
            .filter(|&&(_, column)| staffed[column])
            .map(|&(node, column)| (mix(demand.affinity.0 ^ node.0), node, column));
        let mut ranked: BinaryHeap<_> = ranked.collect();
        let candidates = std::iter::from_fn(|| ranked.pop()).filter_map(|(_, node, column)| {
            let decodes = columns[column].iter().filter_map(|&node| self.worker(node));
            Some((self.worker(node)?, decodes))
        });

        let (mut best, mut no_route, mut in_good_standing) = (None, NoRoute::NoWorkers, 0);
        let mut detour = Duration::ZERO;
        for (prefill, decodes) in candidates.take(CANDIDATES_MAX) {
            no_route = NoRoute::Busy;
            if !prefill.is_willing(now, demand) {
                continue;
            }
            let Some(decode) = Self::choose_decode(now, demand, decodes) else { continue };
            let doubt = prefill.doubt(demand) + decode.doubt(demand);
            let cost = (doubt, prefill.standing.backlog(now) + detour, prefill.standing.transfers);
            if best.is_none_or(|(lowest, _)| cost < lowest) {
                best = Some((cost, Route { prefill: prefill.id, decode: decode.id }));
            }
            detour = if demand.is_attached { CACHE_WORTH } else { Duration::ZERO };
            in_good_standing += u8::from(doubt == 0);
            if in_good_standing == 2 {
                break;
            }
        }
        best.map(|(_, route)| route).ok_or(no_route)
    }

    fn choose_decode<'a>(
        now: Duration,
        demand: &Demand,
        decodes: impl Iterator<Item = &'a Peer> + Clone,
    ) -> Option<&'a Peer> {
        let willing = decodes.filter(|decode| decode.is_willing(now, demand));
        let cost = |decode: &Peer| {
            let Load { busy_for, requests, free_pages } = decode.standing.recent_load(now);
            let is_full = (free_pages as usize) < pages_for(demand.tokens);
            ((decode.doubt(demand), is_full), busy_for, requests + decode.standing.transfers)
        };
        let lightest = willing.clone().min_by_key(|decode| cost(decode))?;
        let (fitness, step, _) = cost(lightest);
        // Where steps take no time, they say nothing of the load.
        let Some(Lane(lane)) = demand.lane.filter(|_| step >= LANE_WORTH) else {
            return Some(lightest);
        };
        let nearly_as_light = willing.filter(|decode| {
            let (its_fitness, its_step, _) = cost(decode);
            its_fitness == fitness && its_step <= step + LANE_WORTH
        });
        nearly_as_light.max_by_key(|decode| mix(lane ^ decode.id.node.0))
    }

    fn worker(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node).filter(|peer| peer.takes_work())
    }

    /// How many new requests may wait for room, and how many stuck ones are too many.
    pub(crate) fn backlog_max(&self) -> usize {
        64.max(8 * self.neighbourhood.columns.iter().map(Vec::len).sum::<usize>())
    }

    /// Counts the attempt into both workers' load until their next reports do.
    pub(crate) fn transfer_began(&mut self, route: Route, tokens: usize) {
        let model = Profile::Quillmark;
        let costs = [model.chunk(tokens, 0), model.step(1, tokens) - model.step(0, 0)];
        for (link, cost) in [route.prefill, route.decode].into_iter().zip(costs) {
            let Some(Peer { attempts, standing, .. }) = self.peer(link) else { continue };
            *attempts += 1;
            standing.transfers += 1;
            standing.load.requests = standing.load.requests.saturating_add(1);
            standing.load.busy_for = standing.load.busy_for.saturating_add(cost);
        }
    }

    pub(crate) fn transfer_ended(&mut self, route: Route, succeeded: bool) {
        for link in [route.prefill, route.decode] {
            let Some(peer) = self.peer(link) else { continue };
            peer.attempts -= u32::from(link == route.prefill);
            peer.standing.transfers -= 1;
            peer.standing.is_suspect &= !succeeded;
        }
    }

    pub(crate) fn attempt_ended(&mut self, route: Route) {
        if let Some(peer) = self.peer(route.decode) {
            peer.attempts -= 1;
        }
    }

    /// There is no telling which end broke a transfer. The innocent one is cleared by its next.
    pub(crate) fn suspect(&mut self, route: Route) {
        for link in [route.prefill, route.decode] {
            if let Some(peer) = self.peer(link) {
                peer.standing.is_suspect = true;
            }
        }
    }

    pub(crate) fn refused(
        &mut self,
        now: Duration,
        link: LinkId,
        priority: Priority,
        from_tokens: usize,
    ) {
        if let Some(peer) = self.peer(link) {
            peer.standing.refusal = Some(LastRefusal { at: now, priority, from_tokens });
        }
    }
}

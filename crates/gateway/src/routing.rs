//! Which workers to ask. They have the last word, so a wrong guess costs only a round trip.

use std::time::Duration;

use baton_model::{Profile, pages_for};
use baton_protocol::{Load, Priority, Role};

use crate::fleet::{Fleet, LinkId, Peer};

/// Load rides on replies, so a worker that gets no work sends none. It is then taken to be idle.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);

/// How long a refusal is taken to hold for others like it.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub(crate) prefill: LinkId,
    pub(crate) decode: LinkId,
}

pub(crate) struct Demand {
    pub(crate) priority: Priority,
    pub(crate) tokens: usize,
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

    fn would_refuse(&self, now: Duration, demand: &Demand) -> bool {
        self.refusal.as_ref().is_some_and(|refusal| {
            now - refusal.at < REFUSAL_LIFETIME
                && demand.priority <= refusal.priority
                && demand.tokens >= refusal.from_tokens
        })
    }

    /// A suspect gets one new request at a time, to show whether it has recovered.
    fn is_doubtful(&self, demand: &Demand) -> bool {
        self.is_suspect && (self.transfers > 0 || demand.avoid.is_some())
    }
}

impl Fleet {
    pub(crate) fn route(&self, now: Duration, demand: &Demand) -> Result<Route, NoRoute> {
        let backlog =
            |standing: &Standing| standing.load.busy_for.saturating_sub(now - standing.reported_at);
        let prefill = self
            .best(now, Role::Prefill, demand, |standing| (backlog(standing), standing.transfers))?;
        let decode = self.best(now, Role::Decode, demand, |standing| {
            let is_fresh = now - standing.reported_at < REPORT_LIFETIME;
            let Load { busy_for, requests, free_pages } = standing.load;
            is_fresh.then_some((
                (free_pages as usize) < pages_for(demand.tokens),
                busy_for,
                requests,
            ))
        })?;
        Ok(Route { prefill, decode })
    }

    fn best<Cost: Ord>(
        &self,
        now: Duration,
        role: Role,
        demand: &Demand,
        cost: impl Fn(&Standing) -> Cost,
    ) -> Result<LinkId, NoRoute> {
        let mut workers = self.with_role(role).filter(|peer| peer.takes_work()).peekable();
        workers.peek().ok_or(NoRoute::NoWorkers)?;
        let is_avoided = |peer: &Peer| {
            demand.avoid.is_some_and(|route| [route.prefill, route.decode].contains(&peer.id))
        };
        let willing = workers.filter(|peer| !peer.standing.would_refuse(now, demand));
        let best = willing.min_by_key(|peer| {
            (is_avoided(peer), peer.standing.is_doubtful(demand), cost(&peer.standing))
        });
        best.map(|peer| peer.id).ok_or(NoRoute::Busy)
    }

    /// How many new requests may wait for room, and how many stuck ones are too many.
    pub(crate) fn backlog_max(&self) -> usize {
        64.max(8 * self.with_role(Role::Decode).count())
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

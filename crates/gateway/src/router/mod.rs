//! The workers: which to link to, how each is doing, and which to ask.
//!
//! It knows no request and no model. Costs are what workers report, and health is what the links show.

mod affinity;
mod choice;
mod delivery;
mod health;
mod layouts;
mod overload;
mod report;
mod roles;
mod teams;
mod window;
mod worker;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use baton_cluster::topology::Neighbourhood;
use baton_protocol::{
    BlockHash, Call, Capabilities, ItlObjective, Member, NodeId, Priority, Refusal, Reply, Role,
    Tenant, TtftObjective,
};

pub(crate) use self::affinity::Affinity;
use self::affinity::Popularity;
use self::choice::{Choice, WorkerLink};
pub(crate) use self::choice::{Demand, NoRoute, Route};
use self::delivery::Delivery;
pub(crate) use self::health::Ailment;
use self::health::Typical;
use self::overload::Overload;
use self::roles::{Census, Roles};
use self::teams::Teams;
use self::window::Window;
use self::worker::{Worker, WorkerLoad};
use crate::links::{Link, Links};
use crate::{Action, LinkId, WorkerHint};

const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

/// How long a tenant is taken to be over its share after a worker has said so.
const OVER_SHARE_MEMORY: Duration = Duration::from_secs(1);

/// A dead gateway's clients come back over some seconds, and should find the link still there.
const GUEST_LINK_LIFETIME: Duration = Duration::from_secs(5);

/// How many tokens' worth of streams may be on their way from a worker, or begin to leave it after
/// one step if they must be prefilled again.
const TOKENS_BEING_COPIED_MAX: usize = 32 << 10;
const TOKENS_PREFILLED_PER_STEP: usize = 8 << 10;

/// How long a worker keeps its streams after it has refused to send one, or the move has stalled.
const EVACUATION_PAUSE: Duration = Duration::from_millis(500);

pub(crate) struct Router {
    me: NodeId,
    model: Arc<str>,
    listed: BTreeMap<NodeId, Member>,
    neighbourhood: Neighbourhood,
    listed_decodes: usize,
    roles: Roles,
    teams: Teams,
    role_changes: u64,
    pub(crate) delivery: Delivery,
    pub(crate) overload: Overload,
    /// The prefilling workers' links are busier than their passes.
    are_links_short: bool,
    links: Links<Worker>,
    popularity: Popularity,
    over_share_until: BTreeMap<Tenant, Duration>,
    reviewed_at: Duration,
    /// Every worker of the first list has been tried.
    has_met_everyone: bool,
}

/// How a worker's streams are to leave it.
#[derive(Clone, Copy)]
pub(crate) struct Evacuation {
    /// Streams that only run slowly must not make others slow, so they ask as new ones do.
    pub(crate) priority: Priority,
    pub(crate) tokens: usize,
}

/// The way to a worker that an event id names.
pub(crate) enum Reach {
    Linked(LinkId),
    Dialling,
    Unreachable,
}

/// Membership and links.
impl Router {
    pub(crate) fn new(me: Member, model: Arc<str>, objective: TtftObjective) -> Self {
        Self {
            me: me.id(),
            model,
            listed: BTreeMap::new(),
            neighbourhood: Neighbourhood::default(),
            listed_decodes: 0,
            roles: Roles::default(),
            teams: Teams::default(),
            role_changes: 0,
            delivery: Delivery::new(objective),
            overload: Overload::default(),
            are_links_short: false,
            links: Links::new(me),
            popularity: Popularity::default(),
            over_share_until: BTreeMap::new(),
            reviewed_at: Duration::ZERO,
            has_met_everyone: false,
        }
    }

    pub(crate) fn handle_members(&mut self, now: Duration, members: &[Member]) {
        self.listed = members.iter().map(|member| (member.id(), member.clone())).collect();
        self.choose_neighbours(now);
    }

    pub(crate) fn handle_link_up(&mut self, now: Duration, link: LinkId) {
        if let Some(Link { node: worker, .. }) = self.links.handle_up(now, link) {
            (worker.info, worker.load) = (None, WorkerLoad::default());
            worker.window = Window::default();
        }
    }

    /// True if the link was up, and had work.
    pub(crate) fn handle_link_down(
        &mut self,
        now: Duration,
        link: LinkId,
        was_refused: bool,
    ) -> bool {
        let Some(link) = self.links.handle_down(now, link, was_refused) else { return false };
        if !link.is_draining {
            link.node.health.fault(now, Ailment::Flapping);
        }
        link.node.attempts > 0
    }

    /// Takes what a reply says of the worker itself. False if it came over an earlier link.
    pub(crate) fn handle_reply(&mut self, now: Duration, link: LinkId, reply: &Reply) -> bool {
        let Some((link, waited)) = self.links.hear(now, link) else { return false };
        link.node.health.answered_after(waited);
        match reply {
            Reply::Welcome(info) if info.model == self.model => {
                (link.node.info, link.node.verdict) = (Some(info.clone()), None);
                self.send_verdicts();
            }
            Reply::Welcome(info) => {
                let objection = format!("it runs {}, and the gateway {}", info.model, self.model);
                let link = link.id;
                self.links.tell(link, Call::Verdict(Err(objection)));
            }
            Reply::Gateways(_) => link.node.has_introduced = true,
            Reply::Load(load) => link.node.load.report(now, *load),
            Reply::Draining => link.is_draining = true,
            _ => {}
        }
        true
    }

    /// Returns the links that have been silent for too long.
    pub(crate) fn tick(&mut self, now: Duration) -> Vec<LinkId> {
        if now - self.reviewed_at >= REVIEW_INTERVAL {
            self.review(now);
        }
        let is_watched = |link: &Link<Worker>| {
            link.node.attempts > 0 || link.node.health.ailment(now) == Some(Ailment::Slow)
        };
        self.links.tick(now, is_watched)
    }

    pub(crate) fn poll_actions(&mut self) -> impl Iterator<Item = Action> {
        self.links.poll_actions().map(Action::from)
    }

    /// Whether every prefill node that can be reached has named the gateways that call it. One is not
    /// enough if more can be had: a node that has just restarted knows nobody.
    pub(crate) fn has_all_introductions(&self) -> bool {
        let prefills = || self.with_role(Role::Prefill);
        prefills().all(|link| link.node.has_introduced || link.has_failed())
            && prefills().any(|link| link.node.has_introduced)
    }

    /// The listed worker that an event id names.
    fn worker_at(&self, hint: WorkerHint) -> Option<&Member> {
        self.listed.range(hint.nodes()).map(|(_, it)| it).find(|it| it.role != Role::Gateway)
    }

    /// Dials the worker if need be, even if it is another gateway's neighbour.
    pub(crate) fn reach(&mut self, now: Duration, hint: WorkerHint) -> Reach {
        let listed = self.worker_at(hint).cloned();
        let is_listed = listed.is_some();
        let link = match listed {
            Some(member) => Some(self.links.add(now, member)),
            None => self.links.iter_mut().find(|link| hint.nodes().contains(&link.id.node)),
        };
        let Some(link) = link else { return Reach::Unreachable };
        link.node.is_listed |= is_listed;
        link.node.kept_until = now + GUEST_LINK_LIFETIME;
        match &link.node.info {
            _ if link.has_failed() => Reach::Unreachable,
            None => Reach::Dialling,
            Some(info) if info.capabilities.parks => Reach::Linked(link.id),
            Some(_) => Reach::Unreachable,
        }
    }

    /// The list may be stale or wiped, so a neighbour that still answers stays one.
    fn choose_neighbours(&mut self, now: Duration) {
        let linked = self.links.iter().map(|link| (link.id.node, link.member.role));
        let listed = self.listed.iter().map(|(&node, member)| (node, member.role));
        self.neighbourhood = Neighbourhood::of(self.me, listed.chain(linked));
        self.listed_decodes = self.listed.values().filter(|it| it.role == Role::Decode).count();

        let neighbours: BTreeSet<NodeId> = self.neighbourhood.workers().collect();
        for member in neighbours.iter().filter_map(|node| self.listed.get(node)) {
            self.links.add(now, member.clone());
        }
        for link in self.links.iter_mut() {
            link.node.is_listed = self.listed.contains_key(&link.id.node);
            link.node.is_neighbour = neighbours.contains(&link.id.node);
        }
        self.assign_roles(now, Duration::ZERO);
    }

    fn assign_roles(&mut self, now: Duration, elapsed: Duration) {
        let fit = |node| {
            self.links
                .get(node)
                .filter(|it| it.takes_work() && it.node.health.ailment(now).is_none())
        };
        let (columns, decodes) =
            (self.neighbourhood.columns.len(), self.neighbourhood.decodes.len());
        let is_full_mesh = columns == 1 && decodes >= self.listed_decodes;
        let is_elastic = |node| fit(node).is_some_and(Link::is_elastic);
        let (order, started_as_decode) =
            Teams::order(&self.neighbourhood, is_full_mesh, is_elastic);

        let prefilling = self.teams.prefilling.iter().filter_map(|&(node, _)| fit(node));
        let prefilling = prefilling.map(|link| &link.node.load);
        let loads = order.iter().filter_map(|&node| fit(node)).map(|link| &link.node.load);
        let census = Census {
            // Prefill has other workers in a grid, so all of these may decode.
            workers: order.len() + usize::from(!is_full_mesh),
            started_as_decode,
            prefill_load: loads.clone().map(|load| load.reported.prefill_share).sum(),
            decode_load: loads.map(|load| load.decode_demand(now)).sum(),
            queue_time: median(prefilling.clone().map(|load| load.pass_time(now, 0))),
            prefill_share: median_f32(prefilling.clone().map(|load| load.reported.prefill_share)),
        };
        let link_share = median_f32(prefilling.map(|load| load.reported.link_share));
        self.are_links_short = link_share > census.prefill_share;
        let decoding = self.roles.review(now, elapsed, &census).max(columns.min(started_as_decode));
        let changed = &order[decoding.min(started_as_decode)..decoding.max(started_as_decode)];
        let released_weight = self.listed_decodes as f32 / decodes.max(1) as f32;
        self.teams = Teams::new(&self.neighbourhood, changed, released_weight);
        for link in self.links.iter_mut() {
            let has_changed = changed.contains(&link.id.node);
            self.role_changes += u64::from(
                mem::replace(&mut link.node.has_changed_role, has_changed) != has_changed,
            );
        }
    }

    fn review(&mut self, now: Duration) {
        let elapsed = now - mem::replace(&mut self.reviewed_at, now);
        let working = || self.links.iter().filter(|link| link.takes_work());
        let decodes = working().filter(|link| link.stage() == Role::Decode);
        let typical = Typical {
            stalls: median_f32(working().map(|it| it.node.health.stalls())),
            step_time: median(decodes.map(|link| link.node.load.reported.step_time)),
        };
        for Link { node: worker, .. } in self.links.iter_mut() {
            let (step_time, objective) = (worker.load.reported.step_time, worker.itl_objective());
            worker.health.review(elapsed, step_time, objective, typical);
        }
        self.assign_roles(now, elapsed);
        self.delivery.review(elapsed);
        self.overload.review(elapsed);
        self.over_share_until.retain(|_, until| now < *until);
        self.send_verdicts();
        self.has_met_everyone = self.has_met_everyone || self.has_tried_everyone();

        let mut has_lost_a_neighbour = false;
        self.links.retain(|link| {
            let Worker { is_listed, is_neighbour, attempts, kept_until, .. } = link.node;
            let has_left = !is_listed && !link.is_up();
            has_lost_a_neighbour |= has_left && is_neighbour;
            !has_left && (is_neighbour || attempts > 0 || now < kept_until)
        });
        if has_lost_a_neighbour {
            self.choose_neighbours(now);
        }
    }

    fn has_tried_everyone(&self) -> bool {
        let has_tried = |link: &Link<Worker>| link.node.info.is_some() || link.has_failed();
        self.links.iter().next().is_some()
            && self.links.iter().all(|it| has_tried(it) || it.is_up())
    }

    fn with_role(&self, role: Role) -> impl Iterator<Item = &Link<Worker>> + Clone {
        self.links.iter().filter(move |link| link.member.role == role)
    }
}

/// Routes, and the accounts of the attempts that take them.
impl Router {
    /// `fallback` spreads the prompts that have no cache to find.
    pub(crate) fn affinity(
        &mut self,
        now: Duration,
        blocks: &[BlockHash],
        fallback: u64,
    ) -> Affinity {
        self.popularity.observe(now, blocks).unwrap_or(Affinity::Random(fallback ^ self.me.0))
    }

    /// For an attempt whose pages a prefill node is to compute.
    pub(crate) fn route(&self, now: Duration, demand: &Demand) -> Result<Route, NoRoute> {
        self.choice(now, demand).route()
    }

    /// For an attempt whose pages are to be copied from `source`, if it can do that.
    pub(crate) fn route_from(
        &self,
        now: Duration,
        demand: &Demand,
        source: LinkId,
    ) -> Option<Route> {
        self.capabilities(source).migrates.then(|| self.choice(now, demand).route_from(source))?
    }

    /// `Some` if streams should begin to leave that worker now: it is draining, slow or wanted for
    /// prompts.
    pub(crate) fn evacuation(&self, now: Duration, link: LinkId) -> Option<Evacuation> {
        let known @ Link { is_draining, node: worker, .. } = self.links.get(link.node)?;
        let priority = match worker.health.ailment(now) {
            _ if *is_draining => Priority::Running,
            Some(Ailment::Slow) => Priority::New,
            _ if known.stage() == Role::Prefill => Priority::New,
            _ => return None,
        };
        let migrates = self.capabilities(link).migrates;
        let tokens = if migrates { TOKENS_BEING_COPIED_MAX } else { TOKENS_PREFILLED_PER_STEP };
        (now >= worker.keeps_streams_until && (migrates || *is_draining))
            .then_some(Evacuation { priority, tokens })
    }

    pub(crate) fn pause_evacuation(&mut self, now: Duration, link: LinkId) {
        self.with(link, |worker| worker.keeps_streams_until = now + EVACUATION_PAUSE);
    }

    pub(crate) fn itl_objective(&self, link: LinkId) -> ItlObjective {
        self.links.get(link.node).map(|it| it.node.itl_objective()).unwrap_or_default()
    }

    /// None at all, once that link is down.
    pub(crate) fn capabilities(&self, link: LinkId) -> Capabilities {
        let link = self.links.get(link.node).filter(|it| it.id == link && it.is_up());
        link.and_then(|it| it.node.info.as_ref()).map(|it| it.capabilities).unwrap_or_default()
    }

    pub(crate) fn step_time(&self, link: LinkId) -> Duration {
        self.links.get(link.node).map_or(Duration::ZERO, |it| it.node.load.reported.step_time)
    }

    /// Nothing has been heard for that long of a transfer that is in no worker's queue.
    pub(crate) fn transfer_is_silent(&mut self, now: Duration, route: Route, silence: Duration) {
        let late_after = self.late_after(route);
        if silence > late_after {
            self.with(route.decode, |worker| worker.window.late(now, late_after, worker.transfers));
        }
    }

    pub(crate) fn transfer_succeeded(&mut self, route: Route, silence: Duration) {
        let is_on_time = silence <= self.late_after(route);
        self.with_both(route, |worker| worker.window.succeeded(is_on_time));
        self.transfer_ended(route);
    }

    fn late_after(&self, route: Route) -> Duration {
        self.delivery.late_after().max(3 * self.step_time(route.decode))
    }

    /// Most workers that decode are waiting for one transfer to show that any can get through.
    pub(crate) fn are_transfers_stalled(&self) -> bool {
        let decodes =
            || self.links.iter().filter(|it| it.takes_work() && it.stage() == Role::Decode);
        2 * decodes().filter(|it| it.node.window.is_probing()).count() > decodes().count()
    }

    /// How many new requests may wait for room.
    pub(crate) fn waiting_max(&self) -> usize {
        64.max(8 * self.neighbourhood.decodes.len())
    }

    pub(crate) fn ask(&mut self, now: Duration, link: LinkId, call: Call) {
        self.links.ask(now, link, call);
    }

    pub(crate) fn tell(&mut self, link: LinkId, call: Call) {
        self.links.tell(link, call);
    }

    pub(crate) fn transfer_began(&mut self, now: Duration, route: Route, tokens: usize) {
        self.with(route.decode, |decode| decode.load.add_stream(tokens));
        if !route.is_copy {
            self.with(route.source, |prefill| prefill.load.add_prompt(now, tokens));
        }
        self.with_both(route, |it| {
            (it.attempts, it.transfers) = (it.attempts + 1, it.transfers + 1)
        });
    }

    pub(crate) fn transfer_ended(&mut self, route: Route) {
        self.with_both(route, |worker| {
            (worker.attempts, worker.transfers) = (worker.attempts - 1, worker.transfers - 1);
        });
    }

    pub(crate) fn stream_began(&mut self, link: LinkId) {
        self.with(link, |worker| worker.attempts += 1);
    }

    pub(crate) fn stream_ended(&mut self, link: LinkId) {
        self.with(link, |worker| worker.attempts -= 1);
    }

    /// There is no telling which end broke a transfer. The innocent one is cleared by its next.
    pub(crate) fn transfer_failed(&mut self, route: Route) {
        self.with_both(route, |worker| worker.window.failed());
    }

    pub(crate) fn check_failed(&mut self, now: Duration, link: LinkId) {
        self.with(link, |worker| {
            worker.window.failed();
            worker.health.fault(now, Ailment::Corrupting);
        });
    }

    pub(crate) fn refused(
        &mut self,
        now: Duration,
        link: LinkId,
        stage: Role,
        refusal: Refusal,
        demand: &Demand,
    ) {
        self.with(link, |Worker { load, .. }| {
            let refusals =
                if stage == Role::Prefill { &mut load.prompts } else { &mut load.streams };
            refusals.refused(now, refusal, demand.priority, demand.tokens);
        });
        if refusal == Refusal::OverShare {
            self.over_share_until.insert(demand.tenant, now + OVER_SHARE_MEMORY);
        }
    }

    fn choice<'a>(&'a self, now: Duration, demand: &'a Demand) -> Choice<'a> {
        let is_over_share = self.over_share_until.contains_key(&demand.tenant);
        Choice {
            now,
            demand,
            is_over_share,
            is_prefill_short: self.roles.is_prefill_short(now),
            are_links_short: self.are_links_short,
            links: &self.links,
            teams: &self.teams,
            is_last_resort: false,
        }
    }

    fn with(&mut self, link: LinkId, change: impl FnOnce(&mut Worker)) {
        if let Some(link) = self.links.get_mut(link.node) {
            change(&mut link.node);
        }
    }

    fn with_both(&mut self, route: Route, change: impl Fn(&mut Worker)) {
        self.with(route.source, &change);
        self.with(route.decode, &change);
    }
}

/// The lower of the middle two, so that one of a pair can be an outlier.
fn median<T: Ord + Copy + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<T> = values.collect();
    let Some(last) = values.len().checked_sub(1) else { return T::default() };
    *values.select_nth_unstable(last / 2).1
}

/// Floats that are not negative are in the order of their bits.
fn median_f32(values: impl Iterator<Item = f32>) -> f32 {
    f32::from_bits(median(values.map(f32::to_bits)))
}

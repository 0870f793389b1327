//! One model: its workers, its admission, and what those workers say of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{
    AdapterDigest, Member, NodeId, Reply, Role, ServedModel, TtftObjective, WorkerInfo,
};

use crate::LinkId;
use crate::admission::Admission;
use crate::router::Router;
use crate::telemetry::ModelCounters;

/// A model that has had no worker for this long is taken to be retired. One that could never be
/// served, such as one worker's mistyped name, is retired as soon as it has none.
const RETIRED_AFTER: Duration = Duration::from_secs(3600);

/// How often the card is checked against the workers that are still there.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

/// No objective is longer, whatever a worker says.
const OBJECTIVE_MAX: Duration = Duration::from_secs(600);

pub(crate) struct Model {
    pub(crate) card: ModelCard,
    pub(crate) objective: TtftObjective,
    /// For whatever its workers do not set.
    default_objective: TtftObjective,
    pub(crate) router: Router,
    pub(crate) admission: Admission,
    pub(crate) counters: ModelCounters,
    /// The part of the gateway's memory that other models leave to it.
    pub(super) claimed_bytes: usize,
    /// A worker has given its name.
    pub(crate) is_named: bool,
    /// When it last had a worker. `None` if it came after this gateway, and could never be served.
    staffed_at: Option<Duration>,
    /// It has no worker, and none is likely to return.
    pub(super) is_retired: bool,
    review_at: Duration,
    /// Its workers have several versions of some adapter.
    has_rival_adapters: bool,
    /// Each worker's latest, also if the router cannot use that worker.
    welcomes: BTreeMap<NodeId, (LinkId, WorkerInfo)>,
}

/// What the client side needs to know of a model. It outlasts the workers that it came from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ModelCard {
    pub name: Arc<str>,
    /// It is for the requests that name no model.
    pub is_default: bool,
    /// The gateway's own flags name it.
    pub is_expected: bool,
    pub has_workers: bool,
    /// As in [`WorkerInfo::model`]. Empty until a worker has been heard from.
    pub vocabularies: BTreeSet<Arc<str>>,
    /// Those of its workers. `None` is for any that leave it to the gateway.
    pub contexts_tokens: BTreeSet<Option<u32>>,
    /// Each with whether it is asked before the others, since its worker has the model's context.
    pub renderers: BTreeMap<String, bool>,
    /// The LoRA adapters of its workers, each with the version that new requests get.
    pub adapters: BTreeMap<Arc<str>, AdapterDigest>,
}

impl ModelCard {
    pub fn is_listed(&self) -> bool {
        self.has_workers || self.is_expected
    }
}

impl Model {
    pub(super) fn new(name: &str, router: Router, objective: TtftObjective) -> Self {
        Self {
            card: ModelCard { name: name.into(), ..ModelCard::default() },
            objective,
            default_objective: objective,
            router,
            admission: Admission::default(),
            counters: ModelCounters::default(),
            claimed_bytes: 0,
            is_named: false,
            staffed_at: None,
            is_retired: false,
            review_at: Duration::ZERO,
            has_rival_adapters: false,
            welcomes: BTreeMap::new(),
        }
    }

    pub(super) fn is_unused(&self) -> bool {
        !self.card.is_listed() && self.card.vocabularies.is_empty()
    }

    /// From now on only workers with that vocabulary get work.
    pub(super) fn set_vocabulary(&mut self, now: Duration, vocabulary: &str) {
        // A real engine's passes are not known, so its limit runs on while they make progress.
        self.default_objective.floor = TtftObjective::default().floor;
        self.read_welcomes();
        self.router.set_model(vocabulary.into());
        for (link, info) in self.welcomes.values() {
            self.router.handle_reply(now, *link, &Reply::Welcome(info.clone()));
        }
    }

    pub(super) fn handle_members(&mut self, now: Duration, members: &[Member]) {
        self.router.handle_members(now, members);
        self.card.has_workers = self.router.has_workers();
        self.review(now);
    }

    /// Forgets the workers that have left both the list and their link, which they do in either order.
    /// True if the card has changed.
    fn review(&mut self, now: Duration) -> bool {
        self.review_at = now + REVIEW_INTERVAL;
        let departed = self.welcomes.extract_if(.., |&node, _| !self.router.knows(node)).count();
        if departed == 0 && self.card.contexts_tokens.len() < 2 && !self.has_rival_adapters {
            return false;
        }
        let before = self.card.clone();
        self.read_welcomes();
        self.card != before
    }

    /// Dials the workers that it has never heard from, though they are in other gateways' rows.
    pub(super) fn meet_strangers(&mut self, now: Duration) {
        self.router.invite_all(now, |node| !self.welcomes.contains_key(&node));
    }

    /// True if the card may have changed.
    pub(super) fn handle_welcome(&mut self, link: LinkId, info: &WorkerInfo) -> bool {
        let is_alike =
            |(_, it): &(_, WorkerInfo)| it.model == info.model && it.served == info.served;
        let is_news = match self.welcomes.get(&link.node) {
            Some(earlier) => !is_alike(earlier),
            None => !self.welcomes.values().any(is_alike),
        };
        self.welcomes.insert(link.node, (link, info.clone()));
        if is_news {
            self.read_welcomes();
        }
        is_news
    }

    /// True if the card has changed. What a starting gateway finds may have been served before.
    pub(super) fn tick(&mut self, now: Duration, is_starting: bool) -> bool {
        self.admission.tick();
        let before = (self.card.has_workers, self.is_retired);
        let has_changed = now >= self.review_at && self.review(now);
        self.card.has_workers = self.router.has_workers();
        if self.card.has_workers
            && (is_starting || self.staffed_at.is_some() || self.router.is_ready())
        {
            self.staffed_at = Some(now);
        }
        self.is_retired = !self.card.is_listed()
            && !self.is_unused()
            && self.staffed_at.is_none_or(|it| now > it + RETIRED_AFTER);
        has_changed || before != (self.card.has_workers, self.is_retired)
    }

    /// A renderer holds requests to its own context. The model's is the longest that both stages have.
    /// Those that only decodes name come last, since a body could hold up their streams.
    fn renderers(&self) -> BTreeMap<String, bool> {
        let contexts_of = |role| {
            let workers = self.welcomes.iter();
            let workers =
                workers.filter(|(node, _)| self.router.role_in_service(**node) == Some(role));
            BTreeSet::from_iter(workers.map(|(_, (_, info))| info.context_tokens()))
        };
        let longest = (&contexts_of(Role::Prefill) & &contexts_of(Role::Decode)).pop_last();
        let mut renderers = BTreeMap::new();
        for (&node, (_, info)) in &self.welcomes {
            let is_decode = self.router.role_in_service(node) == Some(Role::Decode);
            for address in info.served.iter().flat_map(|it| &it.renderers) {
                *renderers.entry(address.clone()).or_default() |=
                    Some(info.context_tokens()) == longest && !is_decode;
            }
        }
        renderers
    }

    /// Of each name, it takes the version that has the most pairs of a prefill and a decode.
    fn read_adapters(&mut self) {
        let mut versions = BTreeMap::<_, [usize; 2]>::new();
        for (&node, (_, info)) in &self.welcomes {
            let role = self.router.role_in_service(node);
            let can_do = |stage| role.is_some_and(|it| it == stage || info.capabilities.is_elastic);
            for (digest, name) in info.served.iter().flat_map(|it| &it.adapters).flatten() {
                let [prefills, decodes] = versions.entry((name, *digest)).or_default();
                *prefills += usize::from(can_do(Role::Prefill));
                *decodes += usize::from(can_do(Role::Decode));
            }
        }
        let mut versions = Vec::from_iter(versions);
        versions.sort_by_key(|(_, [prefills, decodes])| prefills * decodes);
        self.card.adapters =
            versions.iter().map(|&((name, it), _)| (name[..].into(), it)).collect();
        self.has_rival_adapters = self.card.adapters.len() < versions.len();
    }

    /// Where workers differ, as during an update, the most lenient setting counts.
    fn read_welcomes(&mut self) {
        if self.welcomes.is_empty() {
            return;
        }
        self.read_adapters();
        let (unset, default) = (ServedModel::default(), self.default_objective);
        let infos = self.welcomes.values().map(|(_, info)| info);
        let served = infos.clone().map(|info| info.served.as_deref().unwrap_or(&unset));
        self.card.vocabularies = infos.clone().map(|info| info.model.clone()).collect();
        self.card.contexts_tokens = served.clone().map(|it| it.context_tokens).collect();
        self.card.renderers = self.renderers();
        self.is_named |= served.clone().any(|it| it.name.is_some());
        let longest = |part: fn(&ServedModel) -> Option<Duration>, default| {
            let times = infos.clone().zip(served.clone()).filter_map(|(info, served)| {
                // The decodes of a named real model leave it to what its prefills measure.
                let is_measured = info.capabilities.is_measured && served.name.is_some();
                part(served).or((!is_measured).then_some(default))
            });
            times.max().unwrap_or(default).min(OBJECTIVE_MAX)
        };
        self.objective = TtftObjective {
            base: longest(|it| it.ttft_base, default.base),
            per_1k_tokens: longest(|it| it.ttft_per_1k_tokens, default.per_1k_tokens),
            ..default
        };
        self.router.delivery.set_objective(self.objective);
    }
}

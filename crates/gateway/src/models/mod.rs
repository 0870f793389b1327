//! The models that a gateway serves, and which worker belongs to which.
//!
//! Each has a router and an admission of its own, so no route, queue or throttle is shared. The list of
//! members says whose each worker is. That is a hint, which the worker's own welcome corrects.

mod memory;
mod model;

use std::collections::BTreeMap;
use std::mem;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{Member, NodeId, Reply, Role, TtftObjective};

pub(crate) use self::model::Model;
pub use self::model::ModelCard;
use crate::LinkId;
use crate::admission::MEMORY_BYTES_DEFAULT;
use crate::router::Router;

/// A model whose workers or renderers are down holds up a new gateway for no longer than this.
const SURVEY_TIME_MAX: Duration = Duration::from_secs(5);

/// How often workers whose models are in doubt are dialled.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);

/// A model's place among this gateway's. None is ever removed, so that one which has lost its workers
/// is still known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ModelId(u16);

impl ModelId {
    /// The model of the workers that name none.
    pub(crate) const DEFAULT: Self = Self(0);

    pub(crate) fn of(link: LinkId) -> Self {
        Self(link.set())
    }
}

pub(crate) struct Models {
    me: Member,
    process: NodeId,
    /// What a model has until its renderer or its workers say otherwise.
    vocabulary: Arc<str>,
    objective: TtftObjective,
    memory_bytes: usize,
    all: Vec<Model>,
    members: Vec<Member>,
    /// The workers whose welcome named another model than their record, each with that record.
    corrections: BTreeMap<NodeId, (Member, ModelId)>,
    is_deal_due: bool,
    search_at: Duration,
    are_cards_stale: bool,
    survey: Survey,
}

/// How far a new gateway has come in finding out which models there are.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Survey {
    AwaitingList,
    AwaitingWorkers { until: Duration },
    Complete,
}

/// The models that a gateway knows.
#[derive(Default)]
pub struct ModelCards {
    pub cards: Vec<ModelCard>,
    /// It has read the list of members and tried their workers, so no other model exists.
    pub is_complete: bool,
}

impl Models {
    /// The default model is named after `vocabulary`, until it is given a name.
    pub(crate) fn new(
        me: Member,
        process: NodeId,
        vocabulary: &str,
        objective: TtftObjective,
    ) -> Self {
        let mut models = Self {
            me,
            process,
            vocabulary: vocabulary.into(),
            objective,
            memory_bytes: MEMORY_BYTES_DEFAULT,
            all: Vec::new(),
            members: Vec::new(),
            corrections: BTreeMap::new(),
            is_deal_due: false,
            search_at: Duration::ZERO,
            are_cards_stale: true,
            survey: Survey::AwaitingList,
        };
        models.find_or_add(Some(vocabulary));
        models
    }

    /// These exist whether or not any worker serves them.
    pub(crate) fn expect(&mut self, default: &str, names: &[String]) {
        self[ModelId::DEFAULT].card.name = default.into();
        for name in names {
            if let Some(id) = self.find_or_add(Some(name)) {
                self[id].card.is_expected = true;
            }
        }
    }

    pub(crate) fn set_vocabulary(&mut self, now: Duration, name: &str, vocabulary: &str) {
        if let Some(id) = self.find_or_add(Some(name)) {
            self[id].set_vocabulary(now, vocabulary);
        }
    }

    fn find(&self, name: &str) -> Option<ModelId> {
        self.ids().find(|&id| *self[id].card.name == *name)
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = ModelId> + use<> {
        (0..self.all.len()).map(|place| ModelId(place as u16))
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Model> {
        self.all.iter_mut()
    }

    /// All but a default model that nobody uses. There is at least one.
    pub(crate) fn known(&self) -> impl Iterator<Item = &Model> + Clone {
        let is_default_unused = self.all.len() > 1 && self[ModelId::DEFAULT].is_unused();
        self.all.iter().skip(is_default_unused.into())
    }

    /// Those that an operator is told of.
    pub(crate) fn reported(&self) -> impl Iterator<Item = (ModelId, &Model)> {
        let ids = self.ids().skip(self.all.len() - self.known().count());
        ids.zip(self.known()).filter(|(_, model)| self.all.len() == 1 || !model.is_retired)
    }

    pub(crate) fn handle_members(&mut self, now: Duration, members: &[Member]) {
        self.members = members.to_vec();
        if self.survey == Survey::AwaitingList {
            self.survey = Survey::AwaitingWorkers { until: now + SURVEY_TIME_MAX };
        }
        self.deal(now);
    }

    /// False if the reply is not to be read: it came over an earlier link, or from another model's worker.
    pub(crate) fn handle_reply(&mut self, now: Duration, link: LinkId, reply: &Reply) -> bool {
        let id = ModelId::of(link);
        if let Reply::Welcome(info) = reply {
            let Some(member) = self[id].router.member(link).cloned() else { return false };
            let its_own = self.find_or_add(info.served.as_ref().and_then(|it| it.name.as_deref()));
            if its_own != Some(id) {
                self[id].router.dismiss(now, link.node);
                if let Some(its_own) = its_own {
                    self.corrections.insert(link.node, (member, its_own));
                    self[its_own].router.links_to_all = false;
                }
                self.is_deal_due = true;
                return false;
            }
            self.are_cards_stale |= self[id].handle_welcome(link, info);
        }
        let is_current = self[id].router.handle_reply(now, link, reply);
        if matches!(
            reply,
            Reply::Welcome(_) | Reply::NicReached | Reply::NicUnreached(_, Some(true))
        ) {
            self.review_survey(now);
        }
        is_current
    }

    pub(crate) fn tick(&mut self, now: Duration) {
        if self.is_deal_due {
            self.deal(now);
        }
        // A list that has left out one worker's model may have left out any other's.
        if !self.corrections.is_empty() && now >= self.search_at {
            self.search_at = now + SEARCH_INTERVAL;
            self[ModelId::DEFAULT].meet_strangers(now);
        }
        for model in &mut self.all {
            self.are_cards_stale |= model.tick(now, self.survey != Survey::Complete);
        }
        self.shrink_claims();
        self.review_survey(now);
    }

    /// A new gateway is still meeting the workers of some of its models, and would fail their requests.
    pub(crate) fn are_some_unmet(&self) -> bool {
        self.survey != Survey::Complete && self.known().count() > 1
    }

    fn review_survey(&mut self, now: Duration) {
        let Survey::AwaitingWorkers { until } = self.survey else { return };
        let is_met = |model: &Model| !model.card.has_workers || model.router.is_ready();
        if now >= until || (!self.is_deal_due && self.all.iter().all(is_met)) {
            (self.survey, self.are_cards_stale) = (Survey::Complete, true);
        }
    }

    /// Every known model's card, if any has changed since the last call.
    pub(crate) fn poll_cards(&mut self) -> Option<ModelCards> {
        mem::take(&mut self.are_cards_stale).then(|| {
            let default = self.for_unnamed_requests().map(|it| &it.card.name);
            let card = |Model { card, .. }: &Model| ModelCard {
                is_default: Some(&card.name) == default,
                ..card.clone()
            };
            let is_complete = self.survey == Survey::Complete;
            ModelCards { cards: self.known().map(card).collect(), is_complete }
        })
    }

    /// The default model, or else the only one. A default that has only lost its workers keeps its
    /// requests, since another model would give them a wrong answer.
    fn for_unnamed_requests(&self) -> Option<&Model> {
        let only = |is_candidate: fn(&Model) -> bool| {
            let mut candidates = self.known().filter(|it| is_candidate(it));
            candidates.next().filter(|_| candidates.next().is_none())
        };
        let default = Some(&self[ModelId::DEFAULT]).filter(|it| !it.is_unused() && !it.is_retired);
        default.or_else(|| only(|it| it.card.is_listed())).or_else(|| only(|it| !it.is_retired))
    }

    /// Gives each router the gateways, and the workers of its own model.
    fn deal(&mut self, now: Duration) {
        let (members, mut corrections) =
            (mem::take(&mut self.members), mem::take(&mut self.corrections));
        let (mut gateways, mut workers) = (Vec::new(), Vec::new());
        for member in &members {
            if member.role == Role::Gateway {
                gateways.push(member);
                continue;
            }
            let node = (!corrections.is_empty()).then(|| member.id());
            let correction = node.and_then(|node| corrections.remove_entry(&node));
            let correction = correction.filter(|(_, (record, _))| record == member);
            let id = correction.as_ref().map(|(_, (_, id))| *id);
            self.corrections.extend(correction);
            workers.push((id.or_else(|| self.find_or_add(member.model.as_deref())), member));
        }
        for id in self.ids() {
            let own = workers.iter().filter(|(its, _)| *its == Some(id)).map(|(_, member)| member);
            let listed = Vec::from_iter(gateways.iter().chain(own).copied().cloned());
            let own = (listed.len() - gateways.len()).max(1);
            self[id].router.fleet_share = own as f32 / workers.len().max(1) as f32;
            self[id].handle_members(now, &listed);
        }
        self.members = members;
        (self.is_deal_due, self.are_cards_stale) = (false, true);
    }

    /// `None` only if there is no number left for another.
    pub(crate) fn find_or_add(&mut self, name: Option<&str>) -> Option<ModelId> {
        let Some(name) = name else { return Some(ModelId::DEFAULT) };
        self.find(name).or_else(|| {
            let number = self.all.len().try_into().ok()?;
            let router =
                Router::new(&self.me, self.process, self.vocabulary.clone(), self.objective);
            self.all.push(Model::new(name, router.with_link_set(number), self.objective));
            self.share_memory();
            self.are_cards_stale = true;
            Some(ModelId(number))
        })
    }
}

impl Index<ModelId> for Models {
    type Output = Model;

    fn index(&self, id: ModelId) -> &Model {
        &self.all[usize::from(id.0)]
    }
}

impl IndexMut<ModelId> for Models {
    fn index_mut(&mut self, id: ModelId) -> &mut Model {
        &mut self.all[usize::from(id.0)]
    }
}

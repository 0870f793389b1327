//! Looks beyond this gateway's rows of the grid for the engine that began an answer.
//!
//! While weights are being updated, the last workers that can go on with an answer may all be in other rows.
//! Only a welcome says what a worker runs, so every listed one is dialled once. Those with a wanted
//! engine stay linked as guests, and may take its streams.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use baton_protocol::{AdapterDigest, EngineDigest, NodeId, Role};
use rustc_hash::FxHashMap;

use super::Router;
use super::worker::WorkerLink;

/// An engine is wanted for this long after a stream last found no worker with it.
const WANTED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Survey {
    /// Each until when.
    wanted: FxHashMap<EngineDigest, Duration>,
    /// What each worker that has been dialled runs. None if it is dead, or of no use to this gateway.
    engines: BTreeMap<NodeId, Option<EngineDigest>>,
    /// Those that have not answered. They are dialled again once the others have had their turn.
    silent: BTreeSet<NodeId>,
}

impl Survey {
    pub(super) fn wants(&self, engine: EngineDigest) -> bool {
        self.wanted.contains_key(&engine)
    }

    /// That worker's welcome was for another vocabulary.
    pub(super) fn rule_out(&mut self, worker: NodeId) {
        self.engines.insert(worker, None);
    }
}

impl Router {
    /// No neighbour can take a stream of that engine. If some run another, the rest of the fleet is asked.
    pub(crate) fn look_for(&mut self, now: Duration, engine: EngineDigest) {
        if self.runs_other_than(engine) {
            self.survey.wanted.insert(engine, now + WANTED_FOR);
        }
    }

    /// Whether workers run another engine, every listed one has answered, and none that ran this one
    /// is only paused or cut off.
    pub(crate) fn is_replaced(&self, engine: EngineDigest) -> bool {
        let mut silent = self
            .links
            .iter()
            .filter(|it| !it.is_dead && (!it.is_answering() || it.node.info.is_none()));
        self.runs_other_than(engine)
            && !silent.any(|it| it.node.engine == Some(engine))
            && self.unsurveyed(&self.survey).next().is_none()
    }

    /// Whether workers are there, and neither those nor any that is only paused or cut off has it.
    pub(crate) fn is_adapter_gone(&self, adapter: Option<AdapterDigest>) -> bool {
        let mut alive = self.links.iter().filter(|it| !it.is_dead);
        self.links.iter().any(|it| it.takes_work())
            && alive.all(|it| it.node.info.as_ref().is_some_and(|it| !it.has_adapter(adapter)))
    }

    /// Whether a worker with that engine is silent, and so may be in another gateway's reach.
    pub(crate) fn misses_a_worker_of(&self, engine: EngineDigest) -> bool {
        let mut silent = self.links.iter().filter(|it| !it.is_dead && !it.is_answering());
        silent.any(|it| it.node.engine.is_none_or(|it| it == engine))
    }

    fn unsurveyed(&self, survey: &Survey) -> impl Iterator<Item = NodeId> {
        let workers = self.listed.iter().filter(|(_, member)| member.role != Role::Gateway);
        workers.map(|(&node, _)| node).filter(|node| !survey.engines.contains_key(node))
    }

    fn runs_other_than(&self, engine: EngineDigest) -> bool {
        self.links.iter().any(|it| it.takes_work() && it.node.engine != Some(engine))
    }

    pub(super) fn review_survey(&mut self, now: Duration) {
        let mut survey = mem::take(&mut self.survey);
        survey.wanted.retain(|_, until| now < *until);
        if survey.wanted.is_empty() {
            return;
        }
        for link in self.links.iter() {
            if link.node.engine.is_some() || link.node.is_neighbour || link.is_dead {
                survey.engines.insert(link.id.node, link.node.engine);
            } else if link.has_failed() || link.is_silent {
                survey.silent.insert(link.id.node);
            }
        }
        if self.unsurveyed(&survey).all(|it| survey.silent.contains(&it)) {
            survey.silent.clear();
        }
        self.invite_all(now, |node| match survey.engines.get(&node) {
            Some(engine) => engine.is_some_and(|it| survey.wants(it)),
            None => !survey.silent.contains(&node),
        });
        self.survey = survey;
    }
}

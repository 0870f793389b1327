//! A model's last worker does both stages of a request, if it is elastic. So does the last with the weights
//! that began an answer, for that answer alone: no other could go on with it.
//!
//! The sequence's last page still crosses under a ticket, from its sender to its own NIC, so its pool must
//! hold that one twice. The stream shares the others with its prompt.

use std::time::Duration;

use baton_protocol::{AdapterDigest, EngineDigest, Priority, Role};
use rustc_hash::FxHashSet;

use super::choice::Choice;
use super::worker::{Worker, WorkerLink};
use super::{NoRoute, Route, Router};
use crate::LinkId;
use crate::links::{Link, Links};

/// A worker whose link has only broken has this long to be back, as one that is silent has to answer.
const RETURN_TIME: Duration = Duration::from_millis(500);

impl Router {
    /// That worker's link has gone down, or is of no use.
    pub(super) fn note_absence(&mut self, now: Duration, link: LinkId, was_refused: bool) {
        if let Some(link) = self.links.get_mut(link.node).filter(|it| it.id == link) {
            let is_sure = was_refused || link.is_silent || link.is_draining;
            let from = if is_sure { now } else { now + RETURN_TIME };
            link.node.is_lost_from = Some(link.node.is_lost_from.map_or(from, |it| it.min(from)));
        }
    }

    /// At that time, for an answer that `engine` began, or else for a new one. An adapter has a last worker of its own.
    pub(super) fn last_worker(
        &self,
        at: Duration,
        engine: Option<EngineDigest>,
        adapter: Option<AdapterDigest>,
    ) -> Option<&Link<Worker>> {
        let mut left = workers_left(&self.links, at, engine, adapter);
        let last = left.next().filter(|it| it.is_answering() && left.next().is_none())?;
        let is_wanted =
            engine.is_some() || (self.links_to_all && !is_outnumbered(last, &self.links));
        (last.is_elastic() && is_wanted).then_some(last)
    }
}

/// Those with these weights and that adapter that are neither draining nor lost at that time.
fn workers_left(
    links: &Links<Worker>,
    at: Duration,
    engine: Option<EngineDigest>,
    adapter: Option<AdapterDigest>,
) -> impl Iterator<Item = &Link<Worker>> {
    let is_lost = move |it: &Link<Worker>| {
        it.is_draining || it.is_silent || it.node.is_lost_from.is_some_and(|from| from <= at)
    };
    links
        .iter()
        .filter(move |it| !is_lost(it) && (engine.is_none() || it.node.engine == engine))
        .filter(move |it| it.node.info.as_ref().is_none_or(|it| it.has_adapter(adapter)))
}

/// Whether two workers with other weights are listed, though they may be away. New requests are then
/// theirs, since this one may have been given its weights by mistake. If it has never had a peer, even
/// those count that this gateway has not met.
fn is_outnumbered(last: &Link<Worker>, links: &Links<Worker>) -> bool {
    let listed = links.iter().filter(|it| it.node.is_listed).map(|it| it.node.engine);
    let (others, mut seen) = (listed.filter(|&it| it != last.node.engine), FxHashSet::default());
    match last.node.unreached_nic {
        Some(_) => others.count() >= 2,
        None => others.flatten().any(|it| !seen.insert(it)),
    }
}

impl Choice<'_> {
    /// For a demand that no two workers can serve.
    pub(super) fn route_within(self, last: LinkId) -> Result<Route, NoRoute> {
        self.confined_to(last).route_through(last.node).map_err(|why| match why {
            // It is too large only until a second worker comes.
            NoRoute::TooLarge => NoRoute::NoWorkers,
            why => why,
        })
    }

    /// For a stream that no other worker can go on with. A drain waits for it.
    pub(super) fn route_to_draining(self) -> Result<Route, NoRoute> {
        if !self.links.iter().any(|it| it.is_draining && it.node.engine == self.demand.engine) {
            return Err(NoRoute::NoWorkers);
        }
        let choice = Self { includes_draining: true, goes_anywhere: true, ..self };
        let mut left = workers_left(self.links, self.now, self.demand.engine, self.demand.adapter);
        match choice.route_anywhere() {
            Err(NoRoute::NoWorkers | NoRoute::TooLarge) if left.next().is_none() => {
                let last = choice.able_to(Role::Decode).filter(|(it, _)| it.is_elastic());
                let (last, _) =
                    last.max_by_key(|(_, info)| info.pool_tokens).ok_or(NoRoute::NoWorkers)?;
                choice.route_within(last.id)
            }
            route => route,
        }
    }

    /// For a stream that must leave `source`, and has no decoding worker to go to.
    pub(super) fn route_between(self, source: LinkId, last: LinkId) -> Option<Route> {
        let must_move = self.demand.priority == Priority::Running && last.node != source.node;
        must_move.then(|| self.confined_to(last).route_from(source))?
    }

    fn confined_to(self, last: LinkId) -> Self {
        Self { last_worker: Some(last.node), is_last_resort: true, ..self }
    }
}

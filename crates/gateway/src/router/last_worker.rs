//! The last elastic worker with a model's weights does both stages of a request.
//!
//! The sequence's last page still crosses under a ticket, from its sender to its own NIC, so its pool must
//! hold that one twice. The stream shares the others with its prompt.

use baton_protocol::{EngineDigest, Priority};
use rustc_hash::{FxHashMap, FxHashSet};

use super::choice::{Choice, WorkerLink};
use super::worker::Worker;
use super::{NoRoute, Route};
use crate::LinkId;
use crate::links::{Link, Links};

/// The workers that can do both stages, and whose weights no other worker in service has.
pub(super) fn last_of_their_weights(links: &Links<Worker>) -> impl Iterator<Item = &Link<Worker>> {
    let serving = links.iter().filter(|it| it.is_answering() && !it.is_draining);
    let serving = serving.filter_map(|it| Some((it, it.node.info.as_ref()?)));
    let mut counts = FxHashMap::<Option<EngineDigest>, usize>::default();
    serving.clone().for_each(|(it, _)| *counts.entry(it.node.engine).or_default() += 1);
    let able = serving
        .filter(|(it, info)| it.is_elastic() && info.capabilities.sends_to_itself == Some(true));
    able.map(|(it, _)| it).filter(move |it| counts[&it.node.engine] == 1)
}

/// Whether two workers with other weights are listed, though they may be away. New requests are then
/// theirs, since this one may have been given its weights by mistake.
pub(super) fn is_outnumbered(last: &Link<Worker>, links: &Links<Worker>) -> bool {
    let listed = links.iter().filter(|it| it.node.is_listed).filter_map(|it| it.node.engine);
    let mut seen = FxHashSet::default();
    listed.filter(|&it| Some(it) != last.node.engine).any(|it| !seen.insert(it))
}

impl<'a> Choice<'a> {
    /// For a demand that no two workers can serve.
    pub(super) fn route_within_the_last(self) -> Result<Route, NoRoute> {
        let mut no_route = NoRoute::NoWorkers;
        for (choice, last) in self.with_each_last_worker() {
            if self.demand.engine.is_none() && is_outnumbered(last, self.links) {
                continue;
            }
            match choice.route_through(last.id.node) {
                Ok(route) => return Ok(route),
                // It is too large only until a second worker comes.
                Err(NoRoute::TooLarge) => {}
                Err(why) => no_route = no_route.max(why),
            }
        }
        Err(no_route)
    }

    /// For a stream that must leave `source`, and has no decoding worker to go to.
    pub(super) fn route_to_the_last(self, source: LinkId) -> Option<Route> {
        let choices =
            (self.demand.priority == Priority::Running).then(|| self.with_each_last_worker());
        choices?
            .filter(|(_, last)| last.id.node != source.node)
            .find_map(|(it, _)| it.route_from(source))
    }

    fn with_each_last_worker(self) -> impl Iterator<Item = (Self, &'a Link<Worker>)> {
        let all = last_of_their_weights(self.links);
        all.map(move |it| {
            (Self { last_worker: Some(it.id.node), is_last_resort: true, ..self }, it)
        })
    }
}

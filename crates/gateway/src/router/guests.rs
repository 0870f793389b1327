//! How to reach a worker that may have a parked stream or a cached prompt, though it is no neighbour.
//! The ID table names the first kind, with its address, so it need not even be listed.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{AttemptId, Member, NodeId, Role};

use super::worker::WorkerLink;
use super::{Affinity, Router, Worker};
use crate::LinkId;

/// A dead gateway's clients come back over some seconds, and should find the link still there.
const GUEST_LINK_LIFETIME: Duration = Duration::from_secs(5);

/// With links to this many workers, of all models, no more are dialled for the sake of a cache.
const LINKS_MAX: f32 = 900.0;
const GUESTS_MIN: usize = 32;

/// Near that limit, idle links are hung up early, but none before it has had this long to be used.
const GUEST_LINK_LIFETIME_MIN: Duration = Duration::from_millis(200);

/// How long the streams of a link that has broken wait for the next, before they go elsewhere.
const REDIAL_WAIT_MAX: Duration = Duration::from_millis(100);

/// The way to a worker that may have a stream.
pub(crate) enum Reach {
    Linked(LinkId),
    Dialling,
    Unreachable,
}

impl Router {
    /// Dials the worker if need be: at the address on the list, or else at the one that is given.
    pub(crate) fn reach(&mut self, now: Duration, worker: NodeId, address: &Arc<str>) -> Reach {
        let linked = self.links.get(worker).filter(|it| it.is_up()).map(|it| &it.member);
        let member = match self.listed.get(&worker).or(linked) {
            Some(member) => member.clone(),
            // The address of a worker that has gone may be another's by now.
            None if self.listed.values().any(|it| it.address == *address) => {
                return Reach::Unreachable;
            }
            None => Member::new(address.clone(), Role::Decode, address.clone()),
        };
        let link = self.links.add(now, worker, member);
        link.node.is_listed = self.listed.contains_key(&link.id.node);
        link.node.kept_until = now + GUEST_LINK_LIFETIME;
        match &link.node.info {
            _ if link.has_failed() || link.is_silent => Reach::Unreachable,
            None => Reach::Dialling,
            Some(_) => Reach::Linked(link.id),
        }
    }

    /// The prefill node that every gateway prefers for that affinity, if this one may have to dial it.
    pub(super) fn first_choice(&self, affinity: Affinity) -> Option<NodeId> {
        if self.neighbourhood.hubs.len() == self.neighbourhood.prefills.len() {
            return None;
        }
        let is_working = |&node: &NodeId| self.links.get(node).is_some_and(|it| it.takes_work());
        let is_promising = |&(node, column): &(NodeId, Option<usize>)| match self.links.get(node) {
            Some(_) if self.is_dialling(node) => true,
            Some(it) => it.is_answering() && !it.is_draining && !it.is_decoding_for_others(),
            // If its whole column is silent, its zone is probably out of reach.
            None => column
                .map(|it| &self.neighbourhood.columns[it])
                .is_some_and(|it| it.is_empty() || it.iter().any(is_working)),
        };
        self.teams.ranked(affinity).find(is_promising).map(|(node, _)| node)
    }

    /// Keeps a link for a while to a worker that has a prompt's pages. True if it is still being
    /// dialled, and then [`Self::take_waiting`] names `attempt` once it can be used.
    pub(super) fn invite(&mut self, now: Duration, worker: NodeId, attempt: AttemptId) -> bool {
        self.link_as_guest(now, worker);
        let is_dialling = self.listed.contains_key(&worker) && self.is_dialling(worker);
        self.waiting.extend(is_dialling.then_some((worker, attempt)));
        is_dialling
    }

    /// The attempts that have been waiting for that worker's first report.
    pub(crate) fn take_waiting(&mut self, worker: NodeId) -> Vec<AttemptId> {
        self.waiting.extract_if(.., |it| it.0 == worker).map(|(_, attempt)| attempt).collect()
    }

    /// Ends the invitations that have run out, and the oldest others if there is little room for more.
    pub(super) fn review_guests(&mut self, now: Duration) {
        let mut waiting = mem::take(&mut self.waiting);
        waiting.retain(|&(worker, _)| self.is_dialling(worker));
        self.waiting = waiting;

        let room_wanted = (self.links_max() - self.neighbours) / 4;
        let excess = (self.links.iter().len() + room_wanted).saturating_sub(self.links_max());
        let workers = self.links.iter_mut().map(|link| &mut link.node);
        let is_idle =
            |it: &&mut Worker| !it.is_neighbour && it.attempts == 0 && !it.is_corrupting(now);
        let idle = workers.filter(is_idle).filter_map(|it| Some((it.invited_at?, it)));
        let mut idle = Vec::from_iter(idle);
        idle.sort_by_key(|&(invited_at, _)| invited_at);
        for (place, (invited_at, worker)) in idle.into_iter().enumerate() {
            let lifetime =
                if place < excess { GUEST_LINK_LIFETIME_MIN } else { GUEST_LINK_LIFETIME };
            worker.invited_at.take_if(|_| now >= invited_at + lifetime);
        }
    }

    /// This model's part of [`LINKS_MAX`].
    pub(super) fn link_budget(&self) -> usize {
        (LINKS_MAX * self.fleet_share) as usize
    }

    pub(super) fn links_max(&self) -> usize {
        self.link_budget().max(self.neighbours + GUESTS_MIN)
    }

    fn link_as_guest(&mut self, now: Duration, worker: NodeId) {
        let Some(member) = self.listed.get(&worker) else { return };
        if self.links.get(worker).is_some() || self.links.iter().len() < self.links_max() {
            let link = self.links.add(now, worker, member.clone());
            (link.node.is_listed, link.node.invited_at) = (true, Some(now));
            self.links.dial_now(now, worker);
        }
    }

    /// Dials every listed worker that is wanted, as far as there is room.
    pub(crate) fn invite_all(&mut self, now: Duration, is_wanted: impl Fn(NodeId) -> bool) {
        let workers = self.listed.iter().filter(|(_, member)| member.role != Role::Gateway);
        let wanted = workers.map(|(&node, _)| node).filter(|&node| is_wanted(node));
        for worker in Vec::from_iter(wanted) {
            self.link_as_guest(now, worker);
        }
    }

    /// Its first welcome is on the way.
    pub(super) fn is_dialling(&self, worker: NodeId) -> bool {
        self.links.get(worker).is_some_and(|it| it.node.pool_tokens.is_none() && !it.has_failed())
    }

    /// As [`Self::reach`], for a worker whose link has broken, which is waited for only briefly.
    pub(crate) fn reach_again(&self, now: Duration, worker: NodeId) -> Reach {
        let Some(link) = self.links.get(worker) else { return Reach::Unreachable };
        if link.is_answering() && link.node.info.is_some() {
            Reach::Linked(link.id)
        } else if !link.is_dead && now < link.node.lost_at + REDIAL_WAIT_MAX {
            Reach::Dialling
        } else {
            Reach::Unreachable
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::TtftObjective;

    use super::*;
    use crate::Action;

    fn member(name: &str, role: Role, address: &str) -> Member {
        Member::new(name, role, address)
    }

    #[test]
    fn a_worker_that_is_not_listed_is_dialled_unless_another_has_its_address() {
        let (me, now) = (member("g0", Role::Gateway, "a"), Duration::ZERO);
        let [listed, gone, unlisted] = [("d0", "c"), ("d1", "c"), ("d2", "d")]
            .map(|(name, address)| member(name, Role::Decode, address));
        let mut router = Router::new(&me, NodeId(1), "model".into(), TtftObjective::default());
        router.handle_members(now, &[listed]);
        for named in [gone, unlisted] {
            router.reach(now, named.id(), &named.address);
        }
        router.tick(now);
        let mut dialled = Vec::from_iter(router.poll_actions().filter_map(|it| match it {
            Action::Dial(_, address) => Some(address),
            _ => None,
        }));
        dialled.sort();
        assert_eq!(dialled, ["c".into(), "d".into()]);
    }
}

//! How to reach a worker that may have a parked stream, though it is no neighbour or is not listed.
//!
//! A client's event id only chooses among workers. Their addresses come from the list of members, or
//! from [other nodes](WorkerLists).

use std::time::Duration;

use baton_cluster::WorkerLists;
use baton_protocol::{Call, LOG_LIFETIME, Member, NodeId, Role, WorkerList};

use super::Router;
use super::worker::Worker;
use crate::links::{Link, SILENT_AFTER};
use crate::{LinkId, WorkerHint};

/// A dead gateway's clients come back over some seconds, and should find the link still there.
const GUEST_LINK_LIFETIME: Duration = Duration::from_secs(5);

/// How long the streams of a link that has broken wait for the next, before they go elsewhere.
const REDIAL_WAIT_MAX: Duration = Duration::from_millis(100);

/// How many workers keep a gateway's list. A gateway that starts must find one of them, or a gateway.
const LIST_KEEPERS: usize = 16;

/// Workers come in crowds, so a list with a new one is told no more often than this.
const NEWS_INTERVAL: Duration = Duration::from_secs(1);

/// The way to a worker that may have a stream.
pub(crate) enum Reach {
    Linked(LinkId),
    Dialling,
    Unreachable,
}

#[derive(Default)]
pub(super) struct Guests {
    lists: WorkerLists,
    /// When it first had a list of members. The other nodes are about to tell it theirs.
    pub(super) started_at: Option<Duration>,
    told_at: Duration,
    /// A neighbour has answered a hello since.
    pub(super) has_news: bool,
}

impl Router {
    pub(crate) fn handle_worker_list(&mut self, now: Duration, list: WorkerList) {
        self.guests.lists.add(now, list);
    }

    /// Those that may have this gateway's streams.
    pub(crate) fn worker_list(&self) -> WorkerList {
        let is_full_mesh = self.is_full_mesh();
        let may_have_streams = |it: &&Link<Worker>| {
            it.node.info.is_some()
                && (it.node.is_neighbour || it.node.attempts > 0)
                && (it.member.role == Role::Decode || is_full_mesh)
        };
        let workers = self.links.iter().filter(may_have_streams).map(|it| it.member.clone());
        WorkerList { gateway: self.me, workers: workers.collect() }
    }

    /// Tells some workers if it is time to, and then returns what to tell the other gateways.
    pub(crate) fn tell_worker_list(&mut self, now: Duration) -> Option<WorkerList> {
        let interval = if self.guests.has_news { NEWS_INTERVAL } else { WorkerLists::INTERVAL };
        if now < self.guests.told_at + interval {
            return None;
        }
        (self.guests.told_at, self.guests.has_news) = (now, false);
        let list = self.worker_list();
        self.guests.lists.expire(now);
        self.guests.lists.add(now, list.clone());
        for link in self.keepers(LIST_KEEPERS) {
            self.links.tell(link, Call::Workers(list.clone()));
        }
        Some(list)
    }

    /// Whether workers may still have streams of this gateway's last life.
    pub(crate) fn has_just_started(&self, now: Duration) -> bool {
        self.guests.started_at.is_none_or(|at| now < at + LOG_LIFETIME)
    }

    /// Those that may have that gateway's streams.
    pub(crate) fn workers_of(&self, gateway: NodeId) -> impl Iterator<Item = WorkerHint> {
        // This one may have taken another's place, and has not told its own list yet.
        let own = (gateway == self.me).then(|| self.worker_list().workers).into_iter().flatten();
        let told = self.guests.lists.of(gateway).map(|(node, _)| node);
        told.chain(own.map(|it| it.id())).map(WorkerHint::of)
    }

    /// Those that may have that gateway's sampled answers.
    pub(crate) fn decodes_of(&self, gateway: NodeId) -> impl Iterator<Item = WorkerHint> {
        let decodes = self.guests.lists.of(gateway).filter(|(_, it)| it.role == Role::Decode);
        decodes.map(|(node, _)| WorkerHint::of(node))
    }

    /// Dials the worker if need be.
    pub(crate) fn reach(&mut self, now: Duration, hint: WorkerHint) -> Reach {
        let mut listed = self.listed.range(hint.nodes()).map(|(_, it)| it);
        let listed = listed.find(|it| it.role != Role::Gateway);
        let linked = || self.links.iter().find(|it| hint.nodes().contains(&it.id.node));
        let answering = || linked().filter(|it| it.is_up()).map(|it| &it.member);
        // The address of a worker that has gone may be another's by now.
        let is_taken = |it: &Member| self.listed.values().any(|other| other.address == it.address);
        let told = || self.guests.lists.find(hint.nodes()).filter(|it| !is_taken(it));
        let Some(member) = listed.or_else(answering).or_else(told).cloned() else {
            let is_new = self.guests.started_at.is_none_or(|at| now < at + SILENT_AFTER);
            return if is_new { Reach::Dialling } else { Reach::Unreachable };
        };
        let link = self.links.add(now, member);
        link.node.is_listed = self.listed.contains_key(&link.id.node);
        link.node.kept_until = now + GUEST_LINK_LIFETIME;
        match &link.node.info {
            _ if link.has_failed() || link.is_silent => Reach::Unreachable,
            None => Reach::Dialling,
            Some(info) if info.capabilities.parks => Reach::Linked(link.id),
            Some(_) => Reach::Unreachable,
        }
    }

    /// The same for a worker whose link has broken, which is waited for only briefly.
    pub(crate) fn reach_again(&self, now: Duration, worker: NodeId) -> Reach {
        let Some(link) = self.links.get(worker) else { return Reach::Unreachable };
        if self.capabilities(link.id).parks {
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
    use baton_protocol::{Life, TtftObjective};

    use super::*;
    use crate::Action;

    fn member(name: &str, role: Role, address: &str) -> Member {
        Member { name: name.into(), role, address: address.into(), life: Life::UNKNOWN }
    }

    #[test]
    fn an_event_id_leads_only_to_an_address_that_a_node_has_told_and_no_other_worker_has() {
        let (me, peer) = (member("g0", Role::Gateway, "a"), member("g1", Role::Gateway, "b"));
        let [listed, gone, unlisted, made_up] =
            [("d0", "c"), ("d1", "c"), ("d2", "d"), ("d3", "e")]
                .map(|(name, address)| member(name, Role::Decode, address));
        let mut router = Router::new(me, "model".into(), TtftObjective::default());
        router.handle_members(Duration::ZERO, &[peer.clone(), listed]);
        let workers = vec![gone.clone(), unlisted.clone()];
        router.handle_worker_list(Duration::ZERO, WorkerList { gateway: peer.id(), workers });
        for named in [peer, gone, unlisted, made_up] {
            router.reach(SILENT_AFTER, WorkerHint::of(named.id()));
        }
        router.tick(SILENT_AFTER);
        let mut dialled = Vec::from_iter(router.poll_actions().filter_map(|it| match it {
            Action::Dial(_, address) => Some(address),
            _ => None,
        }));
        dialled.sort();
        assert_eq!(dialled, ["c".into(), "d".into()]);
    }
}

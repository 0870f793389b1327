//! The other gateways: those on the list, those that call, and those that prefill nodes name.

use std::cmp::Reverse;
use std::time::Duration;

use baton_protocol::{Member, NodeId, RequestKey, Role};
use serde_json::{Value, json};
use smallvec::SmallVec;

use crate::hash::mix;
use crate::links::{Link, Links};

/// With two, a gateway can join, leave or restart without an ID being forgotten.
const HOMES: usize = 2;

/// A gateway that drops off the list in silence may only be cut off, and still have clients.
const SILENT_GATEWAY_GRACE: Duration = Duration::from_secs(60);

pub(super) type Nodes = SmallVec<[NodeId; HOMES]>;

pub(super) struct Peers {
    pub(super) me: NodeId,
    pub(super) links: Links<Peer>,
    has_met_everyone: bool,
}

#[derive(Default)]
pub(super) struct Peer {
    unlisted_since: Option<Duration>,
}

impl Peers {
    pub(super) fn new(me: Member) -> Self {
        Self { me: me.id(), links: Links::new(me), has_met_everyone: false }
    }

    pub(super) fn handle_members(&mut self, now: Duration, members: &[Member]) {
        self.links.iter_mut().for_each(|link| _ = link.node.unlisted_since.get_or_insert(now));
        for member in members.iter().filter(|it| it.role == Role::Gateway && it.id() != self.me) {
            self.links.add(now, member.clone()).node.unlisted_since = None;
        }
        self.has_met_everyone = self.has_met_everyone && self.links.iter().next().is_some();
    }

    pub(super) fn handle_introductions(&mut self, now: Duration, gateways: Vec<Member>) {
        for member in gateways {
            let is_known = |link: &Link<Peer>| link.is_up() || link.node.unlisted_since.is_none();
            if !self.links.get(member.id()).is_some_and(is_known) {
                self.greeted_by(now, member);
            }
        }
    }

    /// A gateway has dialled this one, so it is alive, whatever the list says.
    pub(super) fn greeted_by(&mut self, now: Duration, member: Member) {
        if member.id() != self.me {
            let is_listed =
                self.links.get(member.id()).is_some_and(|it| it.node.unlisted_since.is_none());
            let link = self.links.add(now, member);
            (link.is_dead, link.is_draining) = (false, false);
            link.node.unlisted_since = (!is_listed).then_some(now);
            link.dial_at(now);
        }
    }

    pub(super) fn tick(&mut self, now: Duration) {
        for silent in self.links.tick(now, |_| false) {
            self.links.handle_down(now, silent, false);
        }
        // A node that said goodbye may take its address with it, and then no dial is refused.
        self.links.retain(|link| {
            let has_left =
                |since| link.is_dead || link.is_draining || now - since > SILENT_GATEWAY_GRACE;
            link.is_up() || !link.node.unlisted_since.is_some_and(has_left)
        });
        self.has_met_everyone = self.has_met_everyone();
    }

    pub(super) fn has_met_everyone(&self) -> bool {
        self.has_met_everyone || self.links.iter().all(|link| link.is_up() || link.has_failed())
    }

    /// The request's homes, other than this gateway, that can be reached: rendezvous hashing.
    pub(super) fn homes(&self, key: RequestKey) -> Nodes {
        let key = u128::from_le_bytes(key.0) as u64;
        let mut best = Nodes::new();
        for node in self.links.iter().filter(|it| !it.is_dead).map(|it| it.id.node).chain([self.me])
        {
            best.push(node);
            best.sort_unstable_by_key(|node| Reverse(mix(key ^ node.0)));
            best.truncate(HOMES);
        }
        best.retain(|node| self.links.up(*node).is_some());
        best
    }

    pub(super) fn status(&self) -> impl Iterator<Item = Value> {
        self.links
            .iter()
            .map(|it| json!({"name": it.member.name, "role": Role::Gateway, "state": it.state()}))
    }
}

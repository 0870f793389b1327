//! The other gateways: those on the list, those that call, and those that other nodes name.
//!
//! The list may be stale or wiped, so a gateway is forgotten only when it is off the list and is also
//! known to serve nobody.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_cluster::links::{Link, Links};
use baton_protocol::{CallerId, Member, NodeId, Role};

/// A gateway that is off the list and has been silent for this long is taken for dead. It is the one
/// thing here that is assumed and not proved: without it, a machine that vanished would count for ever.
const SILENCE_MAX: Duration = Duration::from_secs(60);

/// Gateways reach that limit at slightly different times.
const SILENCE_SKEW_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Peers {
    me: NodeId,
    pub(crate) links: Links<Peer>,
    /// The latest link from each gateway that calls this one.
    callers: BTreeMap<CallerId, NodeId>,
    is_listed: bool,
    was_ever_listed: bool,
    pub(crate) lists_both_stages: bool,
}

#[derive(Default)]
pub(crate) struct Peer {
    is_listed: bool,
    /// Where the list last said it was.
    listed_address: Option<Arc<str>>,
    /// When it was last on the list, called, or was named by a worker.
    seen_at: Duration,
    greeted_at: Option<Duration>,
    pub(crate) has_said_goodbye: bool,
}

impl Peers {
    pub(crate) fn new(me: Member) -> Self {
        let (callers, is_listed, was_ever_listed, lists_both_stages) = Default::default();
        Self {
            me: me.id(),
            links: Links::new(me),
            callers,
            is_listed,
            was_ever_listed,
            lists_both_stages,
        }
    }

    pub(crate) fn handle_members(&mut self, now: Duration, members: &[Member]) {
        for Link { node: peer, .. } in self.links.iter_mut().filter(|it| it.node.is_listed) {
            (peer.is_listed, peer.seen_at) = (false, now);
        }
        self.is_listed = members.iter().any(|member| member.id() == self.me);
        self.was_ever_listed |= self.is_listed;
        let lists = |role| members.iter().any(|member| member.role == role);
        self.lists_both_stages = lists(Role::Prefill) && lists(Role::Decode);
        for member in members.iter().filter(|it| it.role == Role::Gateway && it.id() != self.me) {
            // A stale entry must not overrule what that gateway has said of itself since.
            let address = Some(member.address.clone());
            let known = self.links.get(member.id()).filter(|it| it.node.listed_address == address);
            let member = known.map_or(member, |it| &it.member).clone();
            let peer = &mut self.links.add(now, member).node;
            (peer.is_listed, peer.listed_address) = (true, address);
        }
    }

    /// False if they were all known, as they nearly always are.
    pub(crate) fn handle_introductions(&mut self, now: Duration, gateways: Vec<Member>) -> bool {
        let mut has_met_any = false;
        for member in gateways {
            let is_known = |link: &Link<Peer>| link.is_up() || link.node.is_listed;
            if !self.links.get(member.id()).is_some_and(is_known) {
                has_met_any |= member.id() != self.me;
                self.meet(now, member);
            }
        }
        has_met_any
    }

    /// False if that gateway has dialled again since.
    pub(crate) fn handle_hello(&mut self, now: Duration, caller: CallerId, member: Member) -> bool {
        let node = member.id();
        let is_latest = self.callers.range(caller..).all(|(_, &other)| other != node);
        if is_latest && node != self.me {
            self.callers.retain(|_, other| *other != node);
            self.callers.insert(caller, node);
            self.meet(now, member);
        }
        self.callers.contains_key(&caller)
    }

    /// Who is calling, unless the link has been replaced.
    pub(crate) fn handle_call(&mut self, now: Duration, caller: CallerId) -> Option<NodeId> {
        let node = *self.callers.get(&caller)?;
        self.links.get_mut(node)?.node.seen_at = now;
        Some(node)
    }

    pub(crate) fn handle_hang_up(&mut self, caller: CallerId) {
        self.callers.remove(&caller);
    }

    /// When the dial began, if it was refused and the gateway has given no sign of life since.
    pub(crate) fn refused_at(&mut self, now: Duration, node: NodeId) -> Option<Duration> {
        let link = self.links.get_mut(node).filter(|link| link.is_dead)?;
        if link.node.greeted_at <= Some(link.dialled_at) {
            return Some(link.dialled_at);
        }
        link.is_dead = false;
        self.links.dial_now(now, node);
        None
    }

    /// Returns those that are forgotten for their silence alone.
    pub(crate) fn forget_departed(&mut self, now: Duration) -> Vec<NodeId> {
        // One that restarts could not find this gateway in the list, so it must be dialled.
        let awaits_restarts = self.was_ever_listed && !self.is_listed;
        let mut vanished = Vec::new();
        self.links.retain(|link| {
            let Peer { is_listed, seen_at, has_said_goodbye, .. } = link.node;
            // A late goodbye may be that of an earlier process, while the next one is calling.
            let is_calling = || self.callers.values().any(|&node| node == link.id.node);
            let has_ended = link.is_dead || (has_said_goodbye && !is_calling());
            let may_return = (awaits_restarts || !has_ended) && now - seen_at <= SILENCE_MAX;
            let stays = is_listed || link.is_up() || may_return;
            vanished.extend((!stays && !has_ended).then_some(link.id.node));
            stays
        });
        vanished
    }

    /// Those that another gateway may have forgotten already, with good reason.
    pub(crate) fn departing(&self, now: Duration) -> impl Iterator<Item = NodeId> {
        let is_departing = move |link: &&Link<Peer>| {
            let Peer { is_listed, seen_at, has_said_goodbye, .. } = link.node;
            let is_nearly_over = now - seen_at > SILENCE_MAX - SILENCE_SKEW_MAX;
            has_said_goodbye || link.is_dead || (is_nearly_over && !is_listed && !link.is_up())
        };
        self.links.iter().filter(is_departing).map(|link| link.id.node)
    }

    pub(crate) fn gateways(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().map(|link| link.id.node)
    }

    /// Not those that are silent, or gateways could keep a vanished one in each other's minds.
    pub(crate) fn linked(&self) -> Vec<Member> {
        let is_serving = |link: &&Link<Peer>| link.is_up() && !link.node.has_said_goodbye;
        self.links.iter().filter(is_serving).map(|link| link.member.clone()).collect()
    }

    pub(crate) fn callers(&self) -> impl Iterator<Item = CallerId> {
        self.callers.keys().copied()
    }

    /// Whether this gateway is on the list. If not, the list is wrong, or is being rebuilt.
    pub(crate) fn is_listed(&self) -> bool {
        self.is_listed
    }

    /// A list that has both stages, and has never had this gateway, may be meant to name only workers.
    pub(crate) fn is_lost_by_the_list(&self) -> bool {
        !self.is_listed && (self.was_ever_listed || !self.lists_both_stages)
    }

    /// It is alive, whatever the list says.
    fn meet(&mut self, now: Duration, member: Member) {
        let node = member.id();
        if node != self.me {
            let link = self.links.add(now, member);
            (link.is_dead, link.node.has_said_goodbye) = (false, false);
            (link.node.seen_at, link.node.greeted_at) = (now, Some(now));
            self.links.dial_now(now, node);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_goodbye_does_not_make_a_gateway_forgotten_while_it_is_calling() {
        let gateway =
            |name: &str| Member { name: name.into(), role: Role::Gateway, address: "".into() };
        let (mut peers, other, now) = (Peers::new(gateway("me")), gateway("other"), Duration::ZERO);
        peers.handle_hello(now, CallerId(1), other.clone());
        peers.links.get_mut(other.id()).unwrap().node.has_said_goodbye = true;
        peers.forget_departed(now);
        assert_eq!(peers.gateways().count(), 1);
        peers.handle_hang_up(CallerId(1));
        peers.forget_departed(now);
        assert_eq!(peers.gateways().count(), 0);
    }
}

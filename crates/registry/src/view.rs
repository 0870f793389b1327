//! The gateways that this one knows of: which are whose homes, and which may speak for it.
//!
//! Views need not agree. Each gateway answers only for what it has itself delegated.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::directory::{Shard, Shards};
use baton_protocol::{NodeId, RequestKey, mix};
use smallvec::SmallVec;

const HOMES: usize = 3;
const VANISHED_MAX: usize = 1024;

/// A cancel believes this many homes. A claim is granted only if fewer than this many of the homes
/// that may speak for its gateway lack it. So one of those that a cancel believes has the claim.
/// Two claims meet likewise, so two bodies are never both granted.
pub(crate) const QUORUM: usize = 2;

pub(crate) type Homes = SmallVec<[NodeId; HOMES]>;

#[derive(Clone, Hash)]
pub(crate) struct View {
    pub(crate) me: NodeId,
    /// In order, and with this one.
    gateways: Vec<NodeId>,
    my_shards: Shards,
    peers: BTreeMap<NodeId, Peer>,
    /// Forgotten for their silence, latest first. They may yet be serving the IDs that name them.
    vanished: Vec<NodeId>,
    /// Those that have refused a dial in the last minute. Cancels may have died with them.
    died_at: BTreeMap<NodeId, Duration>,
    /// No gateway is missing that was running when this one started.
    is_complete: bool,
    /// The others can know of this one: it has been on the list, or has greeted them all.
    is_announced: bool,
    /// It is on the list now, or the list is not meant to have it.
    pub(crate) is_listed: bool,
    /// Since about when this one started, a gateway may have died with the cancels that it knew.
    has_lost_a_gateway: bool,
    /// Every cancel from before this one's start has been forgotten by now.
    has_outlived_cancels: bool,
}

#[derive(Clone, Hash)]
struct Peer {
    link: Reachability,
    /// When the latest dial that was refused began. That says nothing of any later time.
    refused_at: Option<Duration>,
    /// Those that it is a home of.
    shards: Shards,
    /// Every shard in which it may believe that it can speak for this gateway.
    may_speak: Shards,
    /// It has confirmed a delegation, and so has told of the cancels from before it knew this one.
    has_handed_over: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Reachability {
    /// The first dial is under way.
    Opening,
    Up {
        delegated: Shards,
        unconfirmed: u32,
    },
    Down,
}

impl View {
    pub(crate) fn new(me: NodeId) -> Self {
        Self {
            me,
            gateways: vec![me],
            my_shards: Shards::ALL,
            peers: BTreeMap::new(),
            vanished: Vec::new(),
            died_at: BTreeMap::new(),
            is_complete: false,
            is_announced: false,
            is_listed: true,
            has_lost_a_gateway: false,
            has_outlived_cancels: false,
        }
    }

    /// False if nothing has changed.
    pub(crate) fn set_gateways(&mut self, others: impl IntoIterator<Item = NodeId>) -> bool {
        let mut gateways = Vec::from_iter(others.into_iter().chain([self.me]));
        gateways.sort_unstable();
        gateways.dedup();
        if gateways == self.gateways {
            return false;
        }
        // An earlier process of this name may have delegated anything to those that it knew.
        let may_speak = if self.is_known() { Shards::NONE } else { Shards::ALL };
        self.gateways = gateways;
        self.peers.retain(|node, _| self.gateways.binary_search(node).is_ok());
        self.vanished.retain(|node| self.gateways.binary_search(node).is_err());
        for &node in self.gateways.iter().filter(|&&node| node != self.me) {
            let new = Peer {
                link: Reachability::Opening,
                refused_at: None,
                shards: Shards::NONE,
                may_speak,
                has_handed_over: false,
            };
            self.peers.entry(node).or_insert(new).shards = Shards::NONE;
        }
        self.my_shards = Shards::NONE;
        for shard in Shards::ALL.iter() {
            for home in homes_among(&self.gateways, shard) {
                let peer = self.peers.get_mut(&home);
                peer.map_or(&mut self.my_shards, |peer| &mut peer.shards).insert(shard);
            }
        }
        true
    }

    /// Neither can be undone. False if nothing has changed.
    pub(crate) fn establish(&mut self, is_complete: bool, is_announced: bool) -> bool {
        let before = (self.is_complete, self.is_announced);
        self.is_complete |= is_complete;
        self.is_announced |= is_announced;
        before != (self.is_complete, self.is_announced)
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub(crate) fn gateways(&self) -> &[NodeId] {
        &self.gateways
    }

    pub(crate) fn contains(&self, node: NodeId) -> bool {
        self.gateways.binary_search(&node).is_ok()
    }

    /// The gateway that made the ID up, unless it is known to have stopped. A hash may match several.
    pub(crate) fn origins(&self, key: RequestKey) -> impl Iterator<Item = NodeId> {
        self.gateways.iter().chain(&self.vanished).copied().filter(move |&it| key.names(it))
    }

    pub(crate) fn note_vanished(&mut self, node: NodeId) {
        self.vanished.insert(0, node);
        self.vanished.truncate(VANISHED_MAX);
    }

    pub(crate) fn homes(&self, shard: Shard) -> Homes {
        let others = self.peers.iter().filter(|(_, peer)| peer.shards.contains(shard));
        let me = self.my_shards.contains(shard).then_some(self.me);
        others.map(|(&node, _)| node).chain(me).collect()
    }

    pub(crate) fn shards_of(&self, node: NodeId) -> Shards {
        self.peers.get(&node).map_or(self.my_shards, |peer| peer.shards)
    }

    pub(crate) fn link_up(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.link = Reachability::Up { delegated: Shards::NONE, unconfirmed: 0 };
        }
    }

    pub(crate) fn link_down(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            (peer.link, self.has_lost_a_gateway) = (Reachability::Down, true);
        }
    }

    pub(crate) fn lose_a_gateway(&mut self) {
        self.has_lost_a_gateway = true;
    }

    pub(crate) fn outlive_cancels(&mut self) {
        self.has_outlived_cancels = true;
    }

    /// Its process is dead, and the next one starts with nothing delegated to it.
    pub(crate) fn refused(&mut self, node: NodeId, dialled_at: Duration) {
        if let Some(peer) = self.peers.get_mut(&node) {
            (peer.refused_at, peer.may_speak) = (Some(dialled_at), Shards::NONE);
            self.died_at.insert(node, dialled_at);
        }
    }

    pub(crate) fn forget_deaths_before(&mut self, time: Duration) {
        self.died_at.retain(|_, at| *at >= time);
    }

    pub(crate) fn has_another_died(&self, node: NodeId) -> bool {
        self.died_at.keys().any(|&dead| dead != node)
    }

    /// Notes that `node` is being delegated its shards. Returns those that are new on this link.
    pub(crate) fn delegate(&mut self, node: NodeId) -> Option<Shards> {
        let peer = self.peers.get_mut(&node)?;
        let Reachability::Up { delegated, unconfirmed } = peer.link else { return None };
        peer.link = Reachability::Up { delegated: peer.shards, unconfirmed: unconfirmed + 1 };
        peer.may_speak = peer.may_speak.union(peer.shards);
        Some(peer.shards.without(delegated))
    }

    /// Only now has it given up what it was delegated before.
    pub(crate) fn confirm_delegation(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node)
            && let Reachability::Up { delegated, unconfirmed } = &mut peer.link
        {
            (*unconfirmed, peer.has_handed_over) = (unconfirmed.saturating_sub(1), true);
            if *unconfirmed == 0 {
                peer.may_speak = *delegated;
            }
        }
    }

    pub(crate) fn is_up(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(Peer::is_up)
    }

    /// Those whose first dial is under way.
    pub(crate) fn untried(&self) -> impl Iterator<Item = NodeId> {
        let is_untried = |peer: &Peer| peer.is_delegate() && peer.link == Reachability::Opening;
        self.peers.iter().filter(move |(_, peer)| is_untried(peer)).map(|(&node, _)| node)
    }

    pub(crate) fn is_down(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_none_or(|peer| peer.link == Reachability::Down)
    }

    pub(crate) fn was_dead_since(&self, node: NodeId, time: Duration) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.refused_at >= Some(time))
    }

    /// The gateways that may speak for this one in `shard`.
    pub(crate) fn delegates(&self, shard: Shard) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(move |(_, it)| it.may_speak.contains(shard)).map(|(&node, _)| node)
    }

    /// Whether a quorum of homes is enough to grant a claim.
    pub(crate) fn may_serve(&self) -> bool {
        self.is_complete && self.is_announced && self.majority_margin() >= 0
    }

    /// Whether another gateway may know of a cancel that this one has lost in a restart.
    pub(crate) fn is_recovering(&self) -> bool {
        !self.has_outlived_cancels
            && self.peers.values().any(|it| it.is_delegate() && !it.has_handed_over)
    }

    /// Whether every gateway that was there at the start has answered a hello, or failed to.
    pub(crate) fn is_known(&self) -> bool {
        self.is_complete && self.is_announced && self.untried().next().is_none()
    }

    /// Whether this gateway has heard of every cancel that was confirmed before it was known.
    pub(crate) fn has_all_tombstones(&self) -> bool {
        !self.has_lost_a_gateway && self.peers.values().all(|peer| peer.has_handed_over)
    }

    /// The gateways that this one is in touch with, less those that are silent. The other side of a
    /// long partition will give up on this one, so a minority neither serves nor believes homes.
    pub(crate) fn majority_margin(&self) -> isize {
        let vote = |peer: &Peer| if peer.is_up() { 1 } else { -isize::from(peer.is_delegate()) };
        1 + self.peers.values().map(vote).sum::<isize>()
    }
}

/// Rendezvous hashing, so that a gateway that joins or leaves changes one home at most.
pub(crate) fn homes_among(gateways: &[NodeId], shard: Shard) -> Vec<NodeId> {
    let mut ranked = gateways.to_vec();
    ranked.sort_by_cached_key(|node| Reverse(mix(node.0 ^ mix(shard.into()))));
    ranked.truncate(HOMES);
    ranked
}

impl Peer {
    fn is_delegate(&self) -> bool {
        self.may_speak != Shards::NONE
    }

    fn is_up(&self) -> bool {
        matches!(self.link, Reachability::Up { .. })
    }
}

//! The other nodes, and the links to them.
//!
//! Health is judged from the links alone. A node that has gone quiet is pinged: soon if it has work
//! of ours, and otherwise at leisure.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_cluster::topology::Neighbourhood;
use baton_protocol::{Call, Member, NodeId, Role};

use crate::node::Action;
use crate::routing::Standing;

const PING_AFTER: Duration = Duration::from_millis(100);
const IDLE_PING_AFTER: Duration = Duration::from_millis(1500);
const ANSWER_WAIT_MAX: Duration = Duration::from_millis(500);

const REDIAL_MIN: Duration = Duration::from_millis(10);
const REDIAL_MAX: Duration = Duration::from_millis(500);

/// A dead process is refused at once. A dial that takes longer than this no longer shows that.
const REFUSAL_WAIT_MAX: Duration = Duration::from_millis(60);

/// A gateway that drops off the list in silence may only be cut off, and still have clients.
const SILENT_GATEWAY_GRACE: Duration = Duration::from_secs(60);

/// One connection to one node. What comes in over an earlier one is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId {
    pub node: NodeId,
    dial: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Link {
    Down { redial_at: Duration },
    Dialling { since: Duration },
    Up { heard_at: Duration, asked_at: Option<Duration> },
}

pub(crate) struct Peer {
    pub(crate) member: Member,
    pub(crate) id: LinkId,
    link: Link,
    failed_dials: u32,
    /// A prefill node has said who else calls it.
    has_introduced: bool,
    /// Its process is known to have ended.
    pub(crate) is_dead: bool,
    /// When the latest dial began. A refusal says nothing of any later time.
    dialled_at: Duration,
    pub(crate) draining: bool,
    unlisted_since: Option<Duration>,
    /// A worker that the topology has moved away is kept until its attempts have ended.
    is_neighbour: bool,
    /// Attempts that depend on it.
    pub(crate) attempts: u32,
    pub(crate) standing: Standing,
}

pub(crate) struct Fleet {
    pub(crate) me: Member,
    pub(crate) my_id: NodeId,
    listed: BTreeMap<NodeId, Member>,
    pub(crate) neighbourhood: Neighbourhood,
    /// The neighbourhood, and the other gateways.
    pub(crate) peers: BTreeMap<NodeId, Peer>,
    dials: u64,
    /// Every member of the first list has been tried.
    has_met_everyone: bool,
    /// The prefill nodes have named the others. The list alone may be wiped, or half rebuilt.
    pub(crate) knows_the_gateways: bool,
}

impl Peer {
    pub(crate) fn is_up(&self) -> bool {
        matches!(self.link, Link::Up { .. })
    }

    pub(crate) fn takes_work(&self) -> bool {
        self.is_up() && self.is_neighbour && !self.draining
    }

    /// Whether a dial that began at `time` or later was refused. If not, one begins soon: the node
    /// may have restarted, and not yet have said hello.
    pub(crate) fn confirm_dead_since(&mut self, time: Duration) -> bool {
        let Link::Down { redial_at } = &mut self.link else { return false };
        if self.dialled_at < time {
            *redial_at = time;
        }
        self.is_dead && self.dialled_at >= time
    }

    /// The list may be stale or wiped, so a node that still answers stays.
    fn has_left(&self, now: Duration) -> bool {
        let Some(since) = self.unlisted_since.filter(|_| !self.is_up()) else { return false };
        // A node that said goodbye may take its address with it, and then no dial is refused.
        self.member.role != Role::Gateway
            || self.is_dead
            || self.draining
            || now - since > SILENT_GATEWAY_GRACE
    }
}

impl Fleet {
    pub(crate) fn new(me: Member) -> Self {
        Self {
            my_id: me.id(),
            me,
            listed: BTreeMap::new(),
            neighbourhood: Neighbourhood::default(),
            peers: BTreeMap::new(),
            dials: 0,
            has_met_everyone: false,
            knows_the_gateways: false,
        }
    }

    pub(crate) fn with_role(&self, role: Role) -> impl Iterator<Item = &Peer> {
        self.peers.values().filter(move |peer| peer.member.role == role)
    }

    pub(crate) fn is_ready(&self) -> bool {
        let is_staffed = |role| self.with_role(role).any(Peer::takes_work);
        let has_started = self.has_met_everyone && self.knows_the_gateways;
        has_started && is_staffed(Role::Prefill) && is_staffed(Role::Decode)
    }

    pub(crate) fn set_members(&mut self, now: Duration, members: Vec<Member>) {
        self.listed = members.into_iter().map(|member| (member.id(), member)).collect();
        self.choose_neighbours(now);
    }

    fn choose_neighbours(&mut self, now: Duration) {
        let peers = self.peers.iter().map(|(node, peer)| (node, &peer.member));
        let members = self.listed.iter().chain(peers).map(|(&node, member)| (node, member.role));
        self.neighbourhood = Neighbourhood::of(self.my_id, members);

        let workers: BTreeSet<NodeId> = self.neighbourhood.workers().collect();
        let is_neighbour = |node: &NodeId, role| role == Role::Gateway || workers.contains(node);
        for (node, peer) in &mut self.peers {
            peer.is_neighbour = is_neighbour(node, peer.member.role);
            peer.unlisted_since.get_or_insert(now);
        }
        let listed = self.listed.iter().filter(|(node, member)| is_neighbour(node, member.role));
        for member in listed.map(|(_, member)| member.clone()).collect::<Vec<_>>() {
            if let Some(peer) = self.meet(now, member) {
                peer.unlisted_since = None;
            }
        }
    }

    /// A gateway has dialled this one, so it is alive, whatever the list says.
    pub(crate) fn greeted_by(&mut self, now: Duration, member: Member) {
        let Some(peer) = self.meet(now, member) else { return };
        (peer.is_dead, peer.draining) = (false, false);
        peer.unlisted_since = peer.unlisted_since.map(|_| now);
        if let Link::Down { redial_at } = &mut peer.link {
            *redial_at = now;
        }
    }

    /// A prefill node names gateways that call it.
    pub(crate) fn introduced(&mut self, now: Duration, by: LinkId, gateways: Vec<Member>) {
        self.peer(by).into_iter().for_each(|peer| peer.has_introduced = true);
        for member in gateways {
            let node = member.id();
            if self.link_to(node).is_none() && !self.listed.contains_key(&node) {
                self.greeted_by(now, member);
            }
        }
        self.count_introductions();
    }

    /// One is not enough if more can be had: a node that has just restarted knows nobody.
    fn count_introductions(&mut self) {
        let prefills = || self.with_role(Role::Prefill);
        self.knows_the_gateways = self.knows_the_gateways
            || (prefills().all(|peer| peer.has_introduced || peer.failed_dials > 0)
                && prefills().any(|peer| peer.has_introduced));
    }

    fn meet(&mut self, now: Duration, member: Member) -> Option<&mut Peer> {
        let node = Some(member.id()).filter(|&node| node != self.my_id)?;
        let peer = self.peers.entry(node).or_insert_with(|| Peer {
            member: member.clone(),
            id: LinkId { node, dial: 0 },
            link: Link::Down { redial_at: now },
            failed_dials: 0,
            has_introduced: false,
            is_dead: false,
            dialled_at: now,
            draining: false,
            unlisted_since: Some(now),
            is_neighbour: true,
            attempts: 0,
            standing: Standing::default(),
        });
        peer.member = member;
        Some(peer)
    }

    /// Dials, pings and forgets. Returns the links that have been silent for too long.
    pub(crate) fn tend(&mut self, now: Duration, actions: &mut Vec<Action>) -> Vec<LinkId> {
        let (mut silent, mut someone_left) = (Vec::new(), false);
        self.peers.retain(|_, peer| {
            let ping_after =
                if peer.attempts > 0 || peer.draining { PING_AFTER } else { IDLE_PING_AFTER };
            match &mut peer.link {
                Link::Down { redial_at } if *redial_at <= now => {
                    self.dials += 1;
                    (peer.id.dial, peer.dialled_at) = (self.dials, now);
                    peer.link = Link::Dialling { since: now };
                    actions.push(Action::Dial(peer.id, peer.member.address.clone()));
                }
                Link::Dialling { since } if now - *since > REFUSAL_WAIT_MAX => {
                    peer.is_dead = false;
                }
                Link::Up { asked_at: Some(at), .. } if now - *at > ANSWER_WAIT_MAX => {
                    silent.push(peer.id)
                }
                Link::Up { heard_at, asked_at: asked_at @ None }
                    if now - *heard_at > ping_after =>
                {
                    *asked_at = Some(now);
                    actions.push(Action::Call(peer.id, Call::Ping));
                }
                _ => {}
            }
            let has_left = peer.has_left(now);
            someone_left |= has_left;
            let is_needed = !has_left && (peer.is_neighbour || peer.attempts > 0);
            if !is_needed {
                actions.push(Action::HangUp(peer.id));
            }
            is_needed
        });
        if someone_left {
            self.choose_neighbours(now);
        }
        self.count_introductions();
        self.has_met_everyone = self.has_met_everyone
            || (!self.peers.is_empty()
                && self.peers.values().all(|peer| peer.is_up() || peer.failed_dials > 0));
        silent
    }

    /// False if that dial has been given up.
    pub(crate) fn link_up(
        &mut self,
        now: Duration,
        link: LinkId,
        actions: &mut Vec<Action>,
    ) -> bool {
        let is_awaited = |peer: &&mut Peer| matches!(peer.link, Link::Dialling { .. });
        let Some(peer) = self.peer(link).filter(is_awaited) else { return false };
        // Prefill must answer the hello, or a frozen one would hold up the introductions.
        let asked_at = (peer.member.role == Role::Prefill).then_some(now);
        peer.link = Link::Up { heard_at: now, asked_at };
        (peer.failed_dials, peer.is_dead, peer.draining) = (0, false, false);
        peer.standing = Standing::default();
        actions.push(Action::Call(link, Call::Hello(self.me.clone())));
        true
    }

    /// True if the link was up, and so may have had work.
    pub(crate) fn link_down(
        &mut self,
        now: Duration,
        link: LinkId,
        refused: bool,
        actions: &mut Vec<Action>,
    ) -> bool {
        let Some(peer) = self.peer(link) else { return false };
        let was_up = peer.is_up();
        let backoff = (REDIAL_MIN * (1 << peer.failed_dials.min(8))).min(REDIAL_MAX);
        peer.link = Link::Down { redial_at: if was_up { now } else { now + backoff } };
        peer.failed_dials = peer.failed_dials.saturating_add(1);
        peer.is_dead = refused;
        actions.push(Action::HangUp(link));
        was_up
    }

    pub(crate) fn hear(&mut self, now: Duration, link: LinkId) -> Option<&mut Peer> {
        let peer = self.peer(link).filter(|peer| peer.is_up())?;
        peer.link = Link::Up { heard_at: now, asked_at: None };
        Some(peer)
    }

    pub(crate) fn forgive_silence(&mut self, now: Duration) {
        for peer in self.peers.values_mut() {
            if let Link::Up { asked_at: Some(at), .. } = &mut peer.link {
                *at = now;
            }
        }
    }

    /// Makes a call that has a reply. If none comes, the link is given up.
    pub(crate) fn ask(
        &mut self,
        now: Duration,
        link: LinkId,
        call: Call,
        actions: &mut Vec<Action>,
    ) {
        if let Some(Peer { link: Link::Up { asked_at, .. }, .. }) = self.peer(link) {
            asked_at.get_or_insert(now);
            actions.push(Action::Call(link, call));
        }
    }

    pub(crate) fn tell(&mut self, link: LinkId, call: Call, actions: &mut Vec<Action>) {
        if self.peer(link).is_some_and(|peer| peer.is_up()) {
            actions.push(Action::Call(link, call));
        }
    }

    pub(crate) fn link_to(&self, node: NodeId) -> Option<LinkId> {
        self.peers.get(&node).filter(|peer| peer.is_up()).map(|peer| peer.id)
    }

    pub(crate) fn peer(&mut self, link: LinkId) -> Option<&mut Peer> {
        self.peers.get_mut(&link.node).filter(|peer| peer.id == link)
    }
}

//! Who is serving which request ID, across gateways and with no shared database.
//!
//! A request runs on the gateway that its client reached, so no token takes an extra hop. It is
//! *claimed* at its two homes, which every gateway can work out from its key. They turn away a clash
//! of IDs, and tell a retry where it ran before. If they cannot be reached, the request runs anyway,
//! and is still right. A cancel goes to every gateway, and is answered 200 once all have heard it.

mod peers;
mod records;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_protocol::peer::{self, Cancelled, Claimed};
use baton_protocol::{BodyDigest, Call, CallerId, Member, NodeId, Reply, RequestKey, Tenant};
use rustc_hash::FxHashMap;
use serde_json::Value;

use self::peers::{Nodes, Peers};
use self::records::Records;
use crate::expiring::MEMORY;
use crate::{Action, ClientId, Code, Error, LinkId};

const CLAIM_WAIT_MAX: Duration = Duration::from_millis(300);
const CLAIM_RENEWAL: Duration = Duration::from_secs(15);

/// The client has its answer within 200 ms: this, and its own round trip through a busy machine.
const CANCEL_WAIT_MAX: Duration = Duration::from_millis(110);
const PENDING_CANCELS_MAX: usize = 4096;

const UNHEARD: &str = "A gateway that may be running the request did not answer. Cancel it again.";
const TOO_MANY: &str = "Too many cancels of unknown request IDs. Try again shortly.";

pub(crate) enum Event {
    /// With the other gateways that may have the request's log.
    Granted {
        key: RequestKey,
        holders: Vec<NodeId>,
    },
    /// It must not be served here, whether or not it was claimed or granted.
    Revoked {
        key: RequestKey,
        error: Error,
    },
    CancelDone {
        client: ClientId,
        result: Result<(), Error>,
        took: Duration,
    },
}

pub(crate) struct Registry {
    peers: Peers,
    records: Records,
    callers: BTreeMap<CallerId, NodeId>,
    /// What this gateway is serving, and when each claim is next renewed.
    claims: FxHashMap<RequestKey, (BodyDigest, Duration)>,
    renewals: VecDeque<(Duration, RequestKey)>,
    pending_claims: BTreeMap<RequestKey, PendingClaim>,
    pending_cancels: BTreeMap<ClientId, PendingCancel>,
    knows_the_gateways: bool,
    is_draining: bool,
    events: VecDeque<Event>,
    replies: Vec<Action>,
}

struct PendingClaim {
    unheard: Nodes,
    holders: Vec<NodeId>,
    until: Duration,
}

struct PendingCancel {
    tenant: Tenant,
    key: RequestKey,
    unheard: BTreeSet<NodeId>,
    outcome: Cancelled,
    since: Duration,
    until: Duration,
}

/// For this gateway's requests.
impl Registry {
    pub(crate) fn new(me: Member) -> Self {
        Self {
            peers: Peers::new(me),
            records: Records::default(),
            callers: BTreeMap::new(),
            claims: FxHashMap::default(),
            renewals: VecDeque::new(),
            pending_claims: BTreeMap::new(),
            pending_cancels: BTreeMap::new(),
            knows_the_gateways: false,
            is_draining: false,
            events: VecDeque::new(),
            replies: Vec::new(),
        }
    }

    /// Turns a request away if what this gateway knows is enough for that.
    pub(crate) fn check(
        &self,
        now: Duration,
        key: RequestKey,
        body: BodyDigest,
    ) -> Result<(), Error> {
        if self.records.is_cancelled(now, key) {
            Err(Error::CANCELLED)
        } else if self.known_body(now, key).is_some_and(|known| known != body) {
            Err(Error::OTHER_BODY)
        } else {
            Ok(())
        }
    }

    /// This gateway wants to serve `key`. It is [granted](Event::Granted) or [revoked](Event::Revoked).
    pub(crate) fn claim(&mut self, now: Duration, _: Tenant, key: RequestKey, body: BodyDigest) {
        let (unheard, holders) = (self.send_claim(now, key, body), self.holders(now, key));
        self.pending_claims
            .insert(key, PendingClaim { unheard, holders, until: now + CLAIM_WAIT_MAX });
        self.settle_claims(now);
    }

    /// The request has ended here.
    pub(crate) fn release(&mut self, now: Duration, key: RequestKey) {
        self.pending_claims.remove(&key);
        if let Some((body, _)) = self.claims.remove(&key) {
            self.records.remember(now, now + MEMORY, key, body, Some(self.peers.me));
        }
    }

    /// The other gateways that this one knows to have run the request.
    pub(crate) fn holders(&self, now: Duration, key: RequestKey) -> Vec<NodeId> {
        let holders = self.records.known(now, key).into_iter().flat_map(|known| &known.holders);
        holders.copied().filter(|&holder| holder != self.peers.me).collect()
    }

    pub(crate) fn cancel(
        &mut self,
        now: Duration,
        client: ClientId,
        tenant: Tenant,
        key: RequestKey,
    ) {
        let outcome = self.cancel_here(now, tenant, key);
        if !self.knows_the_gateways {
            let result =
                Err(Code::Unavailable.because("This gateway does not know the others yet."));
            return self.events.push_back(Event::CancelDone {
                client,
                result,
                took: Duration::ZERO,
            });
        }
        let unheard: BTreeSet<NodeId> = self.peers.links.iter().map(|link| link.id.node).collect();
        for &node in &unheard {
            self.ask(now, node, peer::Call::Cancel { serial: client.0, tenant, key });
        }
        let has_room = self.pending_cancels.len() < PENDING_CANCELS_MAX;
        let until = if has_room { now + CANCEL_WAIT_MAX } else { now };
        self.pending_cancels
            .insert(client, PendingCancel { tenant, key, unheard, outcome, since: now, until });
        self.settle_cancel(now, client);
    }

    /// Nothing is sent if the link is down.
    pub(crate) fn ask(&mut self, now: Duration, node: NodeId, call: peer::Call) {
        if let Some(link) = self.peers.links.up(node) {
            self.peers.links.ask(now, link, Call::Peer(call));
        }
    }

    pub(crate) fn is_linked_to(&self, node: NodeId) -> bool {
        self.peers.links.up(node).is_some()
    }

    pub(crate) fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn known_body(&self, now: Duration, key: RequestKey) -> Option<BodyDigest> {
        let claimed = self.claims.get(&key).map(|&(body, _)| body);
        claimed.or_else(|| self.records.known(now, key).map(|known| known.body))
    }

    /// Renewal keeps a long request known, and carries it to its new homes when they change.
    fn send_claim(&mut self, now: Duration, key: RequestKey, body: BodyDigest) -> Nodes {
        let homes = self.peers.homes(key);
        homes.iter().for_each(|&home| self.ask(now, home, peer::Call::Claim { key, body }));
        self.claims.insert(key, (body, now + CLAIM_RENEWAL));
        self.renewals.push_back((now + CLAIM_RENEWAL, key));
        homes
    }

    fn settle_claims(&mut self, now: Duration) {
        let is_settled = |_: &RequestKey, claim: &mut PendingClaim| {
            claim.until <= now
                || claim.unheard.iter().all(|&home| self.peers.links.up(home).is_none())
        };
        let settled = self.pending_claims.extract_if(.., is_settled);
        self.events
            .extend(settled.map(|(key, claim)| Event::Granted { key, holders: claim.holders }));
    }

    fn cancel_here(&mut self, now: Duration, tenant: Tenant, key: RequestKey) -> Cancelled {
        let is_known = self.known_body(now, key).is_some();
        self.events.push_back(Event::Revoked { key, error: Error::CANCELLED });
        match (self.records.remember_cancel(now, tenant, key, is_known), is_known) {
            (false, _) => Cancelled::TooMany,
            (true, false) => Cancelled::Unknown,
            (true, true) => Cancelled::Known,
        }
    }

    fn settle_cancels(&mut self, now: Duration) {
        for client in Vec::from_iter(self.pending_cancels.keys().copied()) {
            self.settle_cancel(now, client);
        }
    }

    fn settle_cancel(&mut self, now: Duration, client: ClientId) {
        let Some(cancel) = self.pending_cancels.get_mut(&client) else { return };
        // A dead gateway's streams died with it.
        cancel.unheard.retain(|&node| {
            self.peers
                .links
                .get_mut(node)
                .is_some_and(|link| !link.confirm_dead_since(cancel.since))
        });
        let result = match (cancel.unheard.is_empty(), cancel.outcome) {
            (false, _) if now < cancel.until => return,
            (false, _) => Err(Code::Unavailable.because(UNHEARD)),
            (true, Cancelled::TooMany) => Err(Code::Busy.because(TOO_MANY)),
            (true, Cancelled::Known | Cancelled::Unknown) => Ok(()),
        };
        self.events.push_back(Event::CancelDone { client, result, took: now - cancel.since });
        self.pending_cancels.remove(&client);
    }
}

/// From other nodes.
impl Registry {
    pub(crate) fn handle_members(&mut self, now: Duration, members: &[Member]) {
        self.peers.handle_members(now, members);
    }

    /// A prefill node names gateways that call it.
    pub(crate) fn handle_introductions(&mut self, now: Duration, gateways: Vec<Member>) {
        self.peers.handle_introductions(now, gateways);
    }

    /// Every prefill node that can has done so. The list alone may be wiped, or half rebuilt.
    pub(crate) fn handle_all_introduced(&mut self) {
        self.knows_the_gateways = true;
    }

    /// It may be in time for the cancels that are still waiting for that node.
    pub(crate) fn handle_link_up(&mut self, now: Duration, link: LinkId) {
        if self.peers.links.handle_up(now, link).is_none() {
            return;
        }
        for (client, &PendingCancel { tenant, key, ref unheard, .. }) in &self.pending_cancels {
            if unheard.contains(&link.node) {
                let call = peer::Call::Cancel { serial: client.0, tenant, key };
                self.peers.links.ask(now, link, Call::Peer(call));
            }
        }
    }

    pub(crate) fn handle_link_down(&mut self, now: Duration, link: LinkId, was_refused: bool) {
        self.peers.links.handle_down(now, link, was_refused);
        self.settle_claims(now);
        self.settle_cancels(now);
    }

    /// False if it came over an earlier link.
    pub(crate) fn handle_reply(&mut self, now: Duration, link: LinkId, reply: &Reply) -> bool {
        let Some((peer, _)) = self.peers.links.hear(now, link) else { return false };
        match *reply {
            Reply::Draining => peer.is_draining = true,
            Reply::Peer(peer::Reply::Claimed { key, ref claimed }) => {
                self.claimed(now, link.node, key, claimed)
            }
            Reply::Peer(peer::Reply::Cancelled { serial, cancelled }) => {
                if let Some(cancel) = self.pending_cancels.get_mut(&ClientId(serial)) {
                    cancel.unheard.remove(&link.node);
                    cancel.outcome = cancel.outcome.max(cancelled);
                    self.settle_cancel(now, ClientId(serial));
                }
            }
            _ => {}
        }
        true
    }

    pub(crate) fn handle_call(&mut self, now: Duration, caller: CallerId, call: Call) {
        let reply = match call {
            Call::Hello(member) => {
                self.callers.insert(caller, member.id());
                self.peers.greeted_by(now, member);
                return self
                    .replies
                    .extend(self.is_draining.then_some(Action::Reply(caller, Reply::Draining)));
            }
            Call::Ping => peer::Reply::Pong,
            Call::Peer(peer::Call::Claim { key, body }) => {
                peer::Reply::Claimed { key, claimed: self.judge_claim(now, caller, key, body) }
            }
            Call::Peer(peer::Call::Cancel { serial, tenant, key }) => {
                peer::Reply::Cancelled { serial, cancelled: self.cancel_here(now, tenant, key) }
            }
            _ => return,
        };
        self.replies.push(Action::Reply(caller, Reply::Peer(reply)));
    }

    pub(crate) fn handle_hang_up(&mut self, caller: CallerId) {
        self.callers.remove(&caller);
    }

    pub(crate) fn tick(&mut self, now: Duration) {
        self.peers.tick(now);
        self.settle_claims(now);
        self.settle_cancels(now);
        while let Some((due, key)) = self.renewals.pop_front_if(|(due, _)| *due <= now) {
            if let Some(&(body, _)) = self.claims.get(&key).filter(|&&(_, its_due)| its_due == due)
            {
                self.send_claim(now, key, body);
            }
        }
        self.records.forget(now);
    }

    pub(crate) fn wake_at(&self) -> Option<Duration> {
        self.pending_cancels.values().next().map(|cancel| cancel.until)
    }

    pub(crate) fn drain(&mut self) {
        self.is_draining = true;
        self.replies
            .extend(self.callers.keys().map(|&caller| Action::Reply(caller, Reply::Draining)));
    }

    pub(crate) fn poll_actions(&mut self) -> impl Iterator<Item = Action> {
        self.peers.links.poll_actions().chain(self.replies.drain(..))
    }

    pub(crate) fn knows_the_gateways(&self) -> bool {
        self.knows_the_gateways
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.knows_the_gateways && self.peers.has_met_everyone()
    }

    pub(crate) fn ids(&self) -> usize {
        self.records.ids()
    }

    pub(crate) fn status(&self) -> impl Iterator<Item = Value> {
        self.peers.status()
    }

    fn judge_claim(
        &mut self,
        now: Duration,
        caller: CallerId,
        key: RequestKey,
        body: BodyDigest,
    ) -> Claimed {
        match self.check(now, key, body) {
            Err(error) if error.code == Code::Cancelled => return Claimed::Cancelled,
            Err(_) => return Claimed::Conflict,
            Ok(()) => {}
        }
        let mut holders =
            self.records.known(now, key).map_or(Vec::new(), |known| known.holders.to_vec());
        holders.extend(self.claims.contains_key(&key).then_some(self.peers.me));
        self.records.remember(
            now,
            now + CLAIM_RENEWAL + MEMORY,
            key,
            body,
            self.callers.get(&caller).copied(),
        );
        Claimed::Granted(holders)
    }

    fn claimed(&mut self, now: Duration, home: NodeId, key: RequestKey, claimed: &Claimed) {
        match (claimed, self.pending_claims.get_mut(&key)) {
            (Claimed::Cancelled, _) => {
                self.events.push_back(Event::Revoked { key, error: Error::CANCELLED })
            }
            (Claimed::Granted(holders), Some(claim)) => {
                claim.unheard.retain(|other| *other != home);
                claim.holders.extend(holders.iter().filter(|&&holder| holder != self.peers.me));
                claim.holders.sort_unstable();
                claim.holders.dedup();
                self.settle_claims(now);
            }
            (Claimed::Conflict, Some(_)) => {
                // The ID is the other body's, and must not be remembered as this one's.
                self.claims.remove(&key);
                self.events.push_back(Event::Revoked { key, error: Error::OTHER_BODY });
            }
            (_, None) => {}
        }
    }
}

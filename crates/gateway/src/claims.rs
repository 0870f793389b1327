//! Retries across gateways, with no shared database.
//!
//! A request runs on the gateway that its client reached, so no token takes an extra hop. It is
//! *claimed* at its two homes, which every gateway can work out from its key. They turn away a clash
//! of IDs, and tell a retry where it ran before, so that it can *recall* the log. If they cannot be
//! reached, the request runs anyway, and is still right.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use baton_model::mix;
use baton_protocol::{BodyDigest, Call, CallerId, Claimed, Log, NodeId, RequestKey, Role};
use smallvec::SmallVec;

use crate::Error;
use crate::fleet::{Fleet, LinkId};
use crate::ledger::MEMORY;
use crate::node::Gateway;
use crate::request::Request;

/// With two, a gateway can join, leave or restart without an ID being forgotten.
const HOMES: usize = 2;

const CLAIM_WAIT_MAX: Duration = Duration::from_millis(300);
const CLAIM_RENEWAL: Duration = Duration::from_secs(15);
const RECALL_WAIT_MAX: Duration = Duration::from_millis(400);

type Nodes = SmallVec<[NodeId; HOMES]>;

/// No client hears a word until the claim is settled. It is made while prefill works.
pub(crate) enum Claim {
    NotMade,
    Awaited { homes: Nodes, until: Duration },
    Settled,
}

/// A resumed request waits for its log before it starts an attempt.
pub(crate) struct Recall {
    holders: Nodes,
    until: Duration,
}

impl Claim {
    pub(crate) fn is_settled(&self) -> bool {
        matches!(self, Self::Settled)
    }
}

impl Request {
    pub(crate) fn awaits(&self, nodes: &BTreeSet<NodeId>) -> bool {
        let any = |awaited: &Nodes| awaited.iter().any(|node| nodes.contains(node));
        matches!(&self.claim, Claim::Awaited { homes, .. } if any(homes))
            || self.recall.as_ref().is_some_and(|recall| any(&recall.holders))
    }

    pub(crate) fn stop_awaiting(&mut self, nodes: &BTreeSet<NodeId>) {
        if let Claim::Awaited { homes, .. } = &mut self.claim {
            homes.retain(|home| !nodes.contains(home));
        }
        if let Some(recall) = &mut self.recall {
            recall.holders.retain(|holder| !nodes.contains(holder));
        }
    }

    fn stop_awaiting_home(&mut self, node: NodeId) {
        if let Claim::Awaited { homes, .. } = &mut self.claim {
            homes.retain(|home| *home != node);
        }
    }

    fn stop_awaiting_holder(&mut self, node: NodeId) {
        if let Some(recall) = &mut self.recall {
            recall.holders.retain(|holder| *holder != node);
        }
    }

    pub(crate) fn end_waits_for_peers(&mut self, now: Duration) {
        if matches!(&self.claim, Claim::Awaited { homes, until } if homes.is_empty() || *until <= now)
        {
            self.claim = Claim::Settled;
        }
        let (is_behind, is_settled) = (self.is_behind_its_client(), self.claim.is_settled());
        self.recall.take_if(|recall| {
            !is_behind || recall.until <= now || (is_settled && recall.holders.is_empty())
        });
    }

    fn is_behind_its_client(&self) -> bool {
        self.chat.resume_after.is_some_and(|id| id.tokens as usize > self.log.words.len())
    }
}

impl Fleet {
    /// The request's homes, other than this gateway, that can be reached: rendezvous hashing.
    fn homes(&self, key: RequestKey) -> impl Iterator<Item = LinkId> {
        let key = u128::from_le_bytes(key.0) as u64;
        let mut best = Nodes::new();
        for node in self.live_gateways().chain([self.my_id]) {
            best.push(node);
            best.sort_unstable_by_key(|node| Reverse(mix(key ^ node.0)));
            best.truncate(HOMES);
        }
        best.into_iter().filter_map(|node| self.link_to(node))
    }

    fn live_gateways(&self) -> impl Iterator<Item = NodeId> {
        self.with_role(Role::Gateway).filter(|peer| !peer.is_dead).map(|peer| peer.id.node)
    }
}

impl Gateway {
    pub(crate) fn known_body(&self, now: Duration, key: RequestKey) -> Option<BodyDigest> {
        let open = self.requests.get(&key).map(|request| request.chat.body);
        open.or_else(|| self.ledger.known(now, key).map(|known| known.body))
    }

    /// A retry is claimed at once. A new request is claimed only when a worker has taken it.
    pub(crate) fn look_for_earlier_runs(&mut self, now: Duration, request: &mut Request) {
        if request.is_behind_its_client() {
            request.recall = Some(Recall { holders: Nodes::new(), until: now + RECALL_WAIT_MAX });
            let known = self.ledger.known(now, request.chat.key);
            let holders = known.map(|known| known.holders.clone()).unwrap_or_default();
            self.recall_from(now, request, &holders);
        }
        if request.recall.is_some() || !request.log.words.is_empty() {
            self.claim(now, request);
        }
    }

    pub(crate) fn claim(&mut self, now: Duration, request: &mut Request) {
        if matches!(request.claim, Claim::NotMade) {
            let homes = self.send_claim(now, request.serial, request.chat.key, request.chat.body);
            request.claim = Claim::Awaited { homes, until: now + CLAIM_WAIT_MAX };
        }
    }

    /// Renewal keeps a long request known, and carries it to its new homes when they change.
    pub(crate) fn renew_claims(&mut self, now: Duration) {
        while let Some((_, serial, key)) = self.claim_renewals.pop_front_if(|(at, ..)| *at <= now) {
            if let Some(request) =
                self.requests.get(&key).filter(|request| request.serial == serial)
            {
                self.send_claim(now, serial, key, request.chat.body);
            }
        }
    }

    fn send_claim(
        &mut self,
        now: Duration,
        serial: u64,
        key: RequestKey,
        body: BodyDigest,
    ) -> Nodes {
        let homes: SmallVec<[LinkId; HOMES]> = self.fleet.homes(key).collect();
        for &home in &homes {
            self.fleet.ask(now, home, Call::Claim { key, body }, &mut self.actions);
        }
        self.claim_renewals.push_back((now + CLAIM_RENEWAL, serial, key));
        homes.iter().map(|home| home.node).collect()
    }

    pub(crate) fn judge_claim(
        &mut self,
        now: Duration,
        caller: CallerId,
        key: RequestKey,
        body: BodyDigest,
    ) -> Claimed {
        if self.ledger.is_cancelled(now, key) {
            return Claimed::Cancelled;
        }
        if self.known_body(now, key).is_some_and(|known| known != body) {
            return Claimed::Conflict;
        }
        let mut holders =
            self.ledger.known(now, key).map_or(Vec::new(), |known| known.holders.to_vec());
        if self.requests.contains_key(&key) || self.ledger.log(now, key, body).is_some() {
            holders.push(self.fleet.my_id);
        }
        if let Some(&holder) = self.callers.get(&caller) {
            self.ledger.remember_claim(now, now + CLAIM_RENEWAL + MEMORY, key, body, holder);
        }
        Claimed::Granted(holders)
    }

    pub(crate) fn claimed(
        &mut self,
        now: Duration,
        home: LinkId,
        key: RequestKey,
        claimed: Claimed,
    ) {
        self.update(now, key, |gateway, request| {
            match claimed {
                Claimed::Granted(holders) => gateway.recall_from(now, request, &holders),
                Claimed::Cancelled => gateway.fail(request, &Error::CANCELLED),
                Claimed::Conflict if matches!(request.claim, Claim::Awaited { .. }) => {
                    // The ID is the other body's, and must not be remembered as this one's.
                    request.claim = Claim::NotMade;
                    gateway.fail(request, &Error::OTHER_BODY);
                }
                Claimed::Conflict => {}
            }
            request.stop_awaiting_home(home.node);
        });
    }

    fn recall_from(&mut self, now: Duration, request: &mut Request, holders: &[NodeId]) {
        let Some(recall) = &mut request.recall else { return };
        for &holder in holders {
            if let Some(link) =
                self.fleet.link_to(holder).filter(|_| !recall.holders.contains(&holder))
            {
                recall.holders.push(holder);
                let call = Call::Recall { key: request.chat.key, body: request.chat.body };
                self.fleet.ask(now, link, call, &mut self.actions);
            }
        }
    }

    /// What this gateway has of that answer, for another that is resuming it.
    pub(crate) fn log_for(&self, now: Duration, key: RequestKey, body: BodyDigest) -> Log {
        let open = self.requests.get(&key).filter(|request| request.chat.body == body);
        let log = open.map(|request| request.log.clone());
        log.or_else(|| self.ledger.log(now, key, body)).unwrap_or_default()
    }

    pub(crate) fn recalled(
        &mut self,
        now: Duration,
        holder: LinkId,
        key: RequestKey,
        body: BodyDigest,
        log: Log,
    ) {
        self.update(now, key, |_, request| {
            // The reply may be to an earlier request under the same ID.
            if request.recall.is_some()
                && request.chat.body == body
                && log.words.len() > request.log.words.len()
                && log.words.len() + usize::from(log.finish.is_none())
                    <= request.chat.max_tokens as usize
            {
                request.log = log;
            }
            request.stop_awaiting_holder(holder.node);
        });
    }
}

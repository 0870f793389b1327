//! The cancel route.
//!
//! A cancel goes to every gateway, and is answered 200 once all have heard it. Cancels are rare, and
//! that way no change in the fleet can lose one.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::{Call, Cancelled, NodeId, RequestKey, Role, Tenant};

use crate::fleet::LinkId;
use crate::node::{Action, Gateway};
use crate::{ClientId, Code, Error, Update};

/// The client has its answer within 200 ms: this, and its own round trip through a busy machine.
const CANCEL_WAIT_MAX: Duration = Duration::from_millis(110);
const PENDING_CANCELS_MAX: usize = 4096;

const UNHEARD: &str = "A gateway that may be running the request did not answer. Cancel it again.";
const TOO_MANY: &str = "Too many cancels of unknown request IDs. Try again shortly.";

pub(crate) struct PendingCancel {
    tenant: Tenant,
    key: RequestKey,
    unheard: BTreeSet<NodeId>,
    outcome: Cancelled,
    since: Duration,
    pub(crate) until: Duration,
}

impl Gateway {
    /// A client asks to cancel a request, which may be running anywhere.
    pub fn cancel(&mut self, now: Duration, client: ClientId, tenant: Tenant, key: RequestKey) {
        let outcome = self.cancel_here(now, tenant, key);
        if !self.fleet.knows_the_gateways {
            let error = Code::Unavailable.because("This gateway does not know the others yet.");
            return self.actions.push(Action::CancelDone(client, Err(error)));
        }
        let unheard: BTreeSet<NodeId> =
            self.fleet.with_role(Role::Gateway).map(|peer| peer.id.node).collect();
        for &node in &unheard {
            if let Some(link) = self.fleet.link_to(node) {
                let call = Call::Cancel { serial: client.0, tenant, key };
                self.fleet.ask(now, link, call, &mut self.actions);
            }
        }
        let wait =
            if self.cancels.len() < PENDING_CANCELS_MAX { CANCEL_WAIT_MAX } else { Duration::ZERO };
        self.cancels.insert(
            client,
            PendingCancel { tenant, key, unheard, outcome, since: now, until: now + wait },
        );
        self.settle_cancel(now, client);
    }

    /// Ends the request's streams at this gateway, and remembers the cancel for any to come.
    pub(crate) fn cancel_here(
        &mut self,
        now: Duration,
        tenant: Tenant,
        key: RequestKey,
    ) -> Cancelled {
        let is_known = self.known_body(now, key).is_some();
        self.update(now, key, |gateway, request| gateway.fail(request, &Error::CANCELLED));
        let unread = self.clients.finished_with(key);
        self.updates.extend(unread.map(|client| (client, Update::Failed(Error::CANCELLED))));
        match (self.ledger.remember_cancel(now, tenant, key, is_known), is_known) {
            (false, _) => Cancelled::TooMany,
            (true, false) => Cancelled::Unknown,
            (true, true) => Cancelled::Known,
        }
    }

    pub(crate) fn cancel_heard(
        &mut self,
        now: Duration,
        link: LinkId,
        client: ClientId,
        cancelled: Cancelled,
    ) {
        let Some(cancel) = self.cancels.get_mut(&client) else { return };
        cancel.unheard.remove(&link.node);
        cancel.outcome = cancel.outcome.max(cancelled);
        self.settle_cancel(now, client);
    }

    /// A link has come up, in time for the cancels that are still waiting for that node.
    pub(crate) fn repeat_cancels(&mut self, now: Duration, link: LinkId) {
        for (client, &PendingCancel { tenant, key, ref unheard, .. }) in &self.cancels {
            if unheard.contains(&link.node) {
                let call = Call::Cancel { serial: client.0, tenant, key };
                self.fleet.ask(now, link, call, &mut self.actions);
            }
        }
    }

    pub(crate) fn settle_cancels(&mut self, now: Duration) {
        for client in self.cancels.keys().copied().collect::<Vec<_>>() {
            self.settle_cancel(now, client);
        }
    }

    fn settle_cancel(&mut self, now: Duration, client: ClientId) {
        let cancel = self.cancels.get_mut(&client).expect("it is pending");
        // A dead gateway's streams died with it.
        cancel.unheard.retain(|node| {
            self.fleet
                .peers
                .get_mut(node)
                .is_some_and(|peer| !peer.confirm_dead_since(cancel.since))
        });
        let result = match (cancel.unheard.is_empty(), cancel.outcome) {
            (false, _) if now < cancel.until => return,
            (false, _) => Err(Code::Unavailable.because(UNHEARD)),
            (true, Cancelled::TooMany) => Err(Code::Busy.because(TOO_MANY)),
            (true, Cancelled::Known | Cancelled::Unknown) => Ok(()),
        };
        self.counters.cancels_unconfirmed += u64::from(!cancel.unheard.is_empty());
        self.counters.cancel_seconds.observe(now - cancel.since);
        self.cancels.remove(&client);
        self.actions.push(Action::CancelDone(client, result));
    }
}

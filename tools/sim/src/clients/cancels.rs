//! How a client cancels. It can aim at the moment when its pages leave, which no real one sees.

use std::time::Duration;

use baton_gateway::ClientId;
use baton_lab::check::CANCEL_LIMIT;
use baton_lab::record::{Cancel, Outcome};
use baton_lab::traffic::CancelBy;
use baton_model::{TokenId, mix};
use baton_protocol::Prefill;

use super::Clients;
use crate::events::{Act, Input};
use crate::ids::{ProcessId, RequestNumber};
use crate::network::Network;

/// A call to the cancel route that has yet to be answered.
pub(super) struct PendingCancel {
    pub(super) request: RequestNumber,
    pub(super) cancel: Cancel,
}

/// A cancel that waits for prefill to be given its request's ticket.
pub(super) struct Aim {
    pub(super) request: RequestNumber,
    pub(super) delay: Duration,
}

/// Tells one prompt from another well enough to aim by.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct PromptHash(u64);

impl PromptHash {
    pub(super) fn of(length: usize, tokens: &[TokenId]) -> Self {
        let last = tokens.iter().rev().take(4);
        Self(last.fold(length as u64, |hash, it| mix(hash) ^ u64::from(it.0)))
    }
}

impl Clients {
    pub(super) fn cancel(&mut self, number: RequestNumber, network: &mut Network) {
        let (gateway, sent) = (self.choose_gateway(number, network), network.now());
        let (client, request) = (ClientId(self.number()), self.request(number));
        request.has_cancelled = true;
        if let Some((_, CancelBy::Close)) = request.script.plan.conduct.cancel {
            request.recorder.lock().end_all(sent, Outcome::Closed);
            for (gateway, client) in request.clients.clone() {
                self.end(gateway, client, Outcome::Closed, network);
            }
            return;
        }
        request.parts += 1;
        let (id, trip) = (request.naming.lock().id(), network.trip());
        network.post(gateway, trip, Input::Cancel(client, id));
        let cancel = Cancel { gateway: gateway.0, sent, answered: sent, status: None };
        self.cancels.insert(client, PendingCancel { request: number, cancel });
        if self.desk(gateway).lease.is_none() {
            self.cancel_done(client, None, sent);
        }
    }

    pub(crate) fn transfer_begins(&mut self, order: &Prefill, network: &mut Network) {
        if let Some(Aim { request, delay }) =
            self.aiming.remove(&PromptHash::of(order.tokens.len(), &order.tokens))
        {
            network.agenda.after(delay, Act::Cancel(request));
        }
    }

    pub(crate) fn is_cancel_late(&self, client: ClientId, now: Duration) -> bool {
        self.cancels.get(&client).is_some_and(|it| now > it.cancel.sent + CANCEL_LIMIT)
    }

    /// With no status if the connection broke.
    pub(crate) fn cancel_done(&mut self, client: ClientId, status: Option<u16>, now: Duration) {
        let Some(PendingCancel { request, cancel }) = self.cancels.remove(&client) else { return };
        self.request(request).recorder.lock().cancel(Cancel { answered: now, status, ..cancel });
        self.end_part(request, now);
    }

    pub(super) fn break_cancels(&mut self, gateway: ProcessId, now: Duration) {
        let broken = self.cancels.iter().filter(|(_, it)| it.cancel.gateway == gateway.0);
        for client in Vec::from_iter(broken.map(|(&client, _)| client)) {
            self.cancel_done(client, None, now);
        }
    }
}

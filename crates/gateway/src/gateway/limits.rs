//! Holds back the requests of a tenant that has a limit, until [`Quotas`](crate::quotas::Quotas) has decided.

use std::task::Poll;
use std::time::Duration;

use baton_ids::LookupId;
use baton_protocol::{BodyDigest, Tenant};
use rustc_hash::FxHashSet;

use super::Gateway;
use super::from_clients::Arrival;
use crate::quotas::{Claim, Verdict};
use crate::request::Request;
use crate::{ClientId, Stage, TenantTerms, Update};

impl Gateway {
    /// Those tenants have these terms from now on, for their running requests too. Others keep theirs.
    pub fn handle_tenants(&mut self, now: Duration, tenants: &[(Tenant, TenantTerms)]) {
        let mut changed = FxHashSet::default();
        for &(tenant, TenantTerms { weight, tokens_per_minute }) in tenants {
            let before = (self.weights.insert(tenant, weight), self.quotas.limit_of(tenant));
            if before != (Some(weight), tokens_per_minute) {
                self.quotas.set_limit(tenant, tokens_per_minute);
                changed.insert(tenant);
            }
        }
        for slot in self.requests.select(|it| changed.contains(&it.tenant())) {
            let Some(request) = self.requests.get(slot) else { continue };
            let weight = self.weights[&request.tenant()];
            self.update(now, slot, |request, context| request.follow_terms(context, weight));
        }
        self.settle(now);
    }

    /// Opens the request as soon as its tenant's limit allows, or refuses it.
    pub(super) fn open_within_limit(&mut self, now: Duration, arrival: Arrival) {
        let (client, chat) = (arrival.client, &arrival.chat);
        if self.quotas.limit_of(chat.tenant).is_none()
            || chat.stage() == Stage::Begun
            || self.request_with(chat.key).is_some_and(Request::has_begun)
            || self.check_open(now, chat.key, Stage::New).is_err()
        {
            return self.open_request(now, arrival);
        }
        let verdict = self.quotas.apply(now, client, Claim::of(chat));
        match verdict {
            Poll::Ready(_) => self.clients.add_early(client, chat.key, chat.deadline(now)),
            // So its wait for the table does not come on top of this one.
            Poll::Pending => self.hold_back(now, &arrival),
        }
        self.held_back.insert(client, (arrival, None));
        if let Poll::Ready(result) = verdict {
            self.handle_verdict(now, (client, result));
        }
    }

    /// Acts on the verdict for a request that has been held back. A limit refuses only new answers.
    pub(super) fn handle_verdict(&mut self, now: Duration, (client, result): Verdict) {
        let (arrival, refusal) = self.held_back.get_mut(&client).expect("each has one verdict");
        *refusal = result.err();
        if refusal.is_some() && !arrival.chat.has_new_id {
            let waited = now.saturating_sub(arrival.at);
            self.ids.look_up(now, LookupId(client.0), &[arrival.chat.key], waited);
        } else {
            self.open_or_refuse(now, client, None);
        }
    }

    /// Lets go of a request that has had its verdict.
    pub(super) fn open_or_refuse(
        &mut self,
        now: Duration,
        client: ClientId,
        begun: Option<BodyDigest>,
    ) {
        let (arrival, refusal) = self.held_back.remove(&client).expect("it is let go once");
        let (claim, refusal) =
            (Claim::of(&arrival.chat), refusal.filter(|_| begun != Some(arrival.chat.body)));
        self.let_go(now, arrival, |gateway, now, arrival| match refusal {
            // Another body may have taken its ID meanwhile.
            None => gateway.open_in_turn(now, arrival, Self::open_request),
            Some(error) => gateway.updates.push((client, Update::Failed(error))),
        });
        self.release_unless_open(&claim);
    }

    /// A request that its limit has admitted may yet be refused, or have lost its client.
    fn release_unless_open(&mut self, claim: &Claim) {
        let has_twin = self.clients.with(claim.key).any(|it| self.held_back.contains_key(&it));
        if self.requests.find(claim.key).is_none() && !has_twin {
            self.quotas.end(claim);
        }
    }
}

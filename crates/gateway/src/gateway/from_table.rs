//! Events from the ID table: holds that are granted or revoked, swaps, cancels and the lease.

use std::time::Duration;

use baton_ids::Event;
use baton_protocol::Priority;
use baton_protocol::table::{Leader, LeaseId, Reply, Sighting, Standing};

use super::{Gateway, Phase};
use crate::{Action, ClientId, Code, Error, Update};

impl Gateway {
    pub fn handle_table_up(&mut self, now: Duration, ordinal: usize) {
        self.ids.handle_link_up(now, ordinal);
        self.quotas.handle_link_up(ordinal);
        self.settle(now);
    }

    pub fn handle_table_down(&mut self, now: Duration, ordinal: usize) {
        self.ids.handle_link_down(now, ordinal);
        self.quotas.handle_link_down(now, ordinal);
        self.settle(now);
    }

    pub fn handle_table_reply(&mut self, now: Duration, ordinal: usize, reply: Reply) {
        if let Reply::Standing(Some(Standing { leader: Leader::Me, .. })) = reply {
            self.quotas.note_leader(ordinal);
        }
        match reply {
            Reply::Forecast { tenant, number, others, made_at } => {
                let others = Box::new(others.aged(self.ids.age_of(now, made_at)));
                self.quotas.handle_reply(now, ordinal, (tenant, number), others);
            }
            reply => self.ids.handle_reply(now, ordinal, reply),
        }
        self.settle(now);
    }

    /// See [`baton_ids::Client::handle_sighting`].
    pub fn handle_sighting(
        &mut self,
        asked_at: Duration,
        gateway: LeaseId,
        sighting: Sighting,
    ) -> bool {
        self.ids.handle_sighting(asked_at, gateway, sighting)
    }

    /// Follows every event, and acts on what the table's client has decided.
    pub(super) fn settle(&mut self, now: Duration) {
        loop {
            self.apply_updates();
            if let Some(event) = self.ids.poll_event() {
                self.handle_table_event(now, event);
            } else if let Some(verdict) = self.quotas.poll_verdict() {
                self.handle_verdict(now, verdict);
            } else if !self.release_contender(now) {
                break;
            }
        }
    }

    fn handle_table_event(&mut self, now: Duration, event: Event) {
        match event {
            Event::Opened { key, owner } => {
                self.update_key(now, key, |request, context| request.handle_opened(context, owner));
            }
            Event::Swapped { key, version, result } => {
                #[cfg(feature = "sabotage")]
                let result = if self.wins_every_swap { Ok(()) } else { result };
                self.update_key(now, key, |request, context| {
                    request.handle_swapped(context, version, result)
                });
            }
            Event::Retried { key, owner } => {
                self.follow_owner(key, &owner);
                self.keep_cached(now, key);
                self.update_key(now, key, |it, context| {
                    it.note_owner(Some(&owner));
                    context.router.keep_log(now, &owner.into(), Priority::New);
                });
            }
            Event::Replaced { key, owner } => {
                self.update_key(now, key, |it, context| it.handle_replaced(context, owner));
            }
            Event::Refused { key, error } => {
                self.update_key(now, key, |it, context| {
                    it.handle_not_opened(context, &error.into())
                });
            }
            Event::Revoked { key, error } => {
                let error = Error::from(error);
                let others = self.clients.finished_with(key);
                self.updates.extend(others.map(|it| (it, Update::Failed(error.clone()))));
                self.update_key(now, key, |request, context| request.fail(context, &error));
            }
            Event::CancelDone { id, result, took } => {
                let (result, counters) =
                    (result.map_err(Error::from), &mut self.telemetry.counters);
                let is_unconfirmed = result.as_ref().is_err_and(|it| it.code == Code::Unavailable);
                counters.cancels_unconfirmed += u64::from(is_unconfirmed);
                counters.cancel_seconds.observe(took);
                self.actions.push(Action::CancelDone(ClientId(id.0), result));
            }
            Event::LookupDone { id, cancelled, begun } => {
                let client = ClientId(id.0);
                if let Some(refused) = self.refused.remove(&client) {
                    if let Some(begun) = begun {
                        self.renew(now, client, refused, begun);
                    }
                } else if self.held_back.contains_key(&client) {
                    self.open_or_refuse(now, client, begun);
                } else {
                    self.actions.push(Action::LookupDone(client, cancelled));
                }
            }
            Event::LeaseLost(why) => {
                self.phase = Phase::LeaseLost(why.to_string());
                self.end_every_answer(now, &Error::LEASE_LOST);
            }
        }
    }
}

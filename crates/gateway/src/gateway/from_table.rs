//! Events from the ID table: holds that are granted or revoked, commits, reads, cancels and the lease.

use std::time::Duration;

use baton_ids::{Event, RunId};
use baton_protocol::table::{Leader, Reply, Standing, Unbilled};

use super::{Gateway, Phase};
use crate::request::{Request, Slot, origin_of};
use crate::{Action, ClientId, Code, Error, Update};

/// So many requests fit the processor's first cache.
const COMMITS_PER_PREFETCH: usize = 32;

impl Gateway {
    pub fn handle_table_up(&mut self, now: Duration, ordinal: usize) {
        self.ids.handle_link_up(now, ordinal);
        if ordinal < self.ids.replicas_per_shard() {
            self.quotas.handle_link_up(ordinal);
        }
        self.settle(now);
    }

    pub fn handle_table_down(&mut self, now: Duration, ordinal: usize) {
        self.ids.handle_link_down(now, ordinal);
        if ordinal < self.ids.replicas_per_shard() {
            self.quotas.handle_link_down(now, ordinal);
        }
        self.settle(now);
    }

    pub fn handle_table_reply(&mut self, now: Duration, ordinal: usize, reply: Reply) {
        if let Reply::Standing(Some(Standing { leader: Leader::Me, .. })) = reply
            && ordinal < self.ids.replicas_per_shard()
        {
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

    /// Follows every event, and acts on what the table's client has decided.
    pub(super) fn settle(&mut self, now: Duration) {
        let mut commits = 0;
        loop {
            self.apply_updates();
            if let Some(event) = self.ids.poll_event() {
                if let Event::Committed { .. } = event {
                    if commits % COMMITS_PER_PREFETCH == 0 {
                        let next = self.ids.next_commits().take(COMMITS_PER_PREFETCH);
                        self.requests.prefetch(next.map(Slot), &self.ids);
                    }
                    commits += 1;
                }
                self.handle_table_event(now, event);
            } else if let Some(verdict) = self.quotas.poll_verdict() {
                self.handle_verdict(now, verdict);
            } else if !self.release_contender(now) {
                break;
            }
        }
    }

    /// Every token comes this way, so a running stream's are delivered with no more ado.
    #[inline]
    fn take_commit(&mut self, now: Duration, slot: Slot, run: RunId, length: u32) {
        let Some(model) = self.requests.get(slot).map(Request::model) else { return };
        let (requests, mut context) = self.split(now, model);
        let request = requests.get_mut(slot).expect("it has just been found");
        if !request.handle_committed(&mut context, run, length as usize) {
            self.update(now, slot, |_, _| {});
        }
    }

    fn handle_table_event(&mut self, now: Duration, event: Event) {
        #[cfg(feature = "sabotage")]
        self.forge_outcome(now, &event);
        match event {
            Event::Committed { slot, run, length } => {
                self.take_commit(now, Slot(slot), run, length)
            }
            Event::Lost { slot, run } => {
                self.update(now, Slot(slot), |it, context| it.handle_lost(context, run));
            }
            Event::NoRoom { slot, run } => {
                self.update(now, Slot(slot), |it, context| it.handle_no_room(context, run));
            }
            Event::Opened { key, summary } => {
                self.update_key(now, key, |it, context| it.handle_opened(context, &summary));
            }
            Event::Read { key, summary, from, tokens, logprobs } => {
                self.update_key(now, key, |it, context| {
                    it.handle_read(context, &summary, from, (&tokens, &logprobs))
                });
            }
            Event::Refused { key, error } => {
                self.update_key(now, key, |it, context| it.handle_not_opened(context, error));
            }
            Event::Revoked { key, error } => {
                let others = self.clients.finished_with(key);
                self.updates.extend(others.map(|it| (it, Update::Failed(error.into()))));
                self.update_key(now, key, |it, context| it.fail(context, &it.error_for(error)));
            }
            Event::Unbilled(unbilled) => {
                let Unbilled { beginning, delivered: tokens } = *unbilled;
                let origin = origin_of(&beginning);
                let unbilled = |bill| Action::Bill(baton_usage::Unbilled { bill, origin, tokens });
                self.actions.extend(beginning.bill.map(unbilled));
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
                if self.held_back.contains_key(&client) {
                    self.open_or_refuse(now, client, begun.map(|it| it.body));
                } else {
                    self.actions.push(Action::LookupDone(client, cancelled, begun));
                }
            }
            Event::LeaseLost(why) => {
                self.phase = Phase::LeaseLost(why.to_string());
                self.end_every_answer(now, &Error::LEASE_LOST);
            }
        }
    }
}

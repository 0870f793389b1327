//! Holds back the requests of a tenant that has a limit, until [`Quotas`](crate::quotas::Quotas) has decided.

use std::task::Poll;
use std::time::Duration;

use baton_protocol::table::Id;

use super::Gateway;
use super::from_clients::release_hold;
use crate::quotas::{Claim, Verdict};
use crate::{Chat, ClientId, Early, Update};

/// A request that has yet to be admitted.
pub(super) struct Arrival {
    chat: Chat,
    write_delay: Duration,
    at: Duration,
}

impl Gateway {
    /// Opens the request as soon as its tenant's limit allows, or refuses it.
    pub(super) fn open_within_limit(
        &mut self,
        now: Duration,
        client: ClientId,
        chat: Chat,
        write_delay: Duration,
    ) {
        let Some(claim) = Claim::of(&chat).filter(|_| !self.has_begun(&chat)) else {
            return self.open_request(now, client, chat, write_delay);
        };
        let early = Early { id: chat.id(), has_new_id: chat.has_new_id };
        let arrival = Arrival { chat, write_delay, at: now };
        match self.quotas.apply(now, client, claim) {
            Poll::Ready(result) => self.follow_verdict(now, (client, result), arrival),
            Poll::Pending => {
                // So cancels find it, and its wait for the table does not come on top of this one.
                self.open_early(now, client, early);
                self.held_back.insert(client, arrival);
            }
        }
    }

    /// Whether a client has had some of that answer, or a whole one is under way. A resume that lies
    /// about it is sent nothing.
    fn has_begun(&self, chat: &Chat) -> bool {
        let open = self.requests.find(chat.key).and_then(|slot| self.requests.get(slot));
        let ended = self.retry_cache.get(chat.key);
        chat.resume_after.is_some_and(|it| it.tokens > 0)
            || chat.terms.is_part_of_resume
            || open.is_some_and(|it| it.counted_tokens() > 0)
            || (chat.terms.is_whole && open.is_some_and(|it| !it.log().tokens.is_empty()))
            || ended.is_some_and(|it| it.body == chat.body && it.counted_tokens > 0)
    }

    /// Acts on the verdict for a request that has been held back.
    pub(super) fn handle_verdict(&mut self, now: Duration, verdict: Verdict) {
        let arrival = self.held_back.remove(&verdict.0).expect("each has one verdict");
        if self.clients.contains(verdict.0) {
            self.follow_verdict(now, verdict, arrival);
        } else {
            self.release_unless_open(arrival.chat.id());
        }
    }

    fn follow_verdict(&mut self, now: Duration, (client, result): Verdict, arrival: Arrival) {
        let Arrival { mut chat, write_delay, at } = arrival;
        let (id, waited) = (chat.id(), now.saturating_sub(at));
        // It counts as finished while it is early, and its outcome would go uncounted.
        let was_early = self.clients.remove(client).is_some();
        match result {
            Ok(()) => {
                chat.waited += waited;
                chat.timeout = chat.timeout.map(|it| it.saturating_sub(waited));
                self.open_request(now, client, chat, write_delay);
            }
            Err(error) => self.updates.push((client, Update::Failed(error))),
        }
        self.release_unless_open(id);
        if was_early && !self.clients.contains(client) {
            release_hold(now, id.key, &self.clients, &mut self.ids);
        }
    }

    /// A request that its limit has admitted may yet be refused, or have lost its client.
    fn release_unless_open(&mut self, id: Id) {
        let has_twin = self.clients.with(id.key).any(|it| self.held_back.contains_key(&it));
        if self.requests.find(id.key).is_none() && !has_twin {
            self.quotas.end(id.tenant, id.key);
        }
    }
}

//! Holds back a request that cannot join the one that has its ID here, until it can. Only memory limits that wait.
//!
//! The other may have another body, which the table has yet to judge: it may be about to be refused, and this
//! one may be the ID's own. Or it may have all the clients that it can, and this one is a resume.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::RequestKey;

use super::Gateway;
use super::from_clients::{Arrival, DUPLICATES_MAX};
use crate::request::bytes_held;
use crate::{Chat, ClientId, Error, Stage, Update};

/// A request's resumes have as many places again as its new clients.
const PLACES: usize = 2 * DUPLICATES_MAX;

#[derive(Default)]
pub(super) struct Contenders {
    /// Each ID's are in the order of their clients, which is about that of their arrival.
    waiting: BTreeMap<(RequestKey, ClientId), Arrival>,
    /// The IDs whose first contender may be able to go on.
    unreviewed: BTreeSet<RequestKey>,
}

impl Contenders {
    /// The request with that ID may have changed.
    pub(super) fn review(&mut self, key: RequestKey) {
        if self.first(key).is_some() {
            self.unreviewed.insert(key);
        }
    }

    pub(super) fn review_all(&mut self) {
        self.unreviewed.extend(self.waiting.keys().map(|&(key, _)| key));
    }

    pub(super) fn remove(&mut self, key: RequestKey, client: ClientId) -> Option<Arrival> {
        self.waiting.remove(&(key, client)).inspect(|_| self.review(key))
    }

    fn first(&self, key: RequestKey) -> Option<&Arrival> {
        self.waiting.range((key, ClientId(0))..=(key, ClientId(u64::MAX))).next().map(|it| it.1)
    }
}

impl Gateway {
    /// Passes the request to `open`, unless it has another to wait for.
    pub(super) fn open_in_turn(
        &mut self,
        now: Duration,
        arrival: Arrival,
        open: fn(&mut Self, Duration, Arrival),
    ) {
        let (client, chat) = (arrival.client, &arrival.chat);
        if !self.must_wait(chat) {
            return open(self, now, arrival);
        }
        if let Err(error) = self.charge_for_wait(client, chat) {
            return self.updates.push((client, Update::Failed(error)));
        }
        // It is refused with the other if the table is silent.
        self.hold_back(now, &arrival);
        if self.clients.contains(client) {
            self.contenders.waiting.insert((chat.key, client), arrival);
        }
    }

    /// Opens one whose wait is over. False if there is none.
    pub(super) fn release_contender(&mut self, now: Duration) -> bool {
        while let Some(key) = self.contenders.unreviewed.pop_first() {
            let first = self.contenders.first(key).filter(|it| !self.must_wait(&it.chat));
            let Some(client) = first.map(|it| it.client) else { continue };
            let arrival = self.contenders.remove(key, client).expect("it has just been found");
            self.models.iter_mut().for_each(|model| model.admission.release(client));
            self.let_go(now, arrival, Self::open_within_limit);
            return true;
        }
        false
    }

    fn must_wait(&self, chat: &Chat) -> bool {
        self.request_with(chat.key).is_some_and(|open| match open.body() == chat.body {
            true => chat.stage() == Stage::Begun && open.client_count() >= PLACES,
            false => !self.ids.has_granted_body(chat.key),
        })
    }

    fn charge_for_wait(&mut self, client: ClientId, chat: &Chat) -> Result<(), Error> {
        let model = self.models.find_or_add(Some(&chat.model)).ok_or(Error::NO_SUCH_MODEL)?;
        let bytes = bytes_held(chat.prompt.tokens().len(), 0);
        self.models.share_memory();
        self.models[model].admission.charge(client, chat.account(), bytes, chat.stage())
    }
}

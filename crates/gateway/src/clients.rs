//! The clients that are connected, and their deadlines.
//!
//! A client outlasts its request. Its answer may be complete and still unread, and a cancel or a
//! deadline must cut that short too.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::RequestKey;
use rustc_hash::FxHashMap;

use crate::ClientId;

#[derive(Default)]
pub(crate) struct Clients {
    connected: FxHashMap<ClientId, Client>,
    deadlines: BTreeSet<(Duration, ClientId)>,
    /// With whether it is early, so that those with a body come first.
    by_key: BTreeSet<(RequestKey, bool, ClientId)>,
}

struct Client {
    key: RequestKey,
    deadline: Option<Duration>,
    /// It has been handed the whole answer.
    has_finished: bool,
    /// Its body is still being read or parsed.
    is_early: bool,
    /// Another client with its key has left meanwhile, and may have had some of the answer.
    follows_a_reader: bool,
    is_withdrawn: bool,
}

impl Client {
    fn new(key: RequestKey, deadline: Option<Duration>, is_early: bool) -> Self {
        let has_finished = is_early;
        Self { key, deadline, has_finished, is_early, follows_a_reader: false, is_withdrawn: false }
    }
}

impl Clients {
    pub(crate) fn add(&mut self, id: ClientId, key: RequestKey, deadline: Option<Duration>) {
        let other = self.with(key).next().filter(|&it| !self.is_early(it));
        let follows_a_reader = other.is_some_and(|it| self.connected[&it].follows_a_reader);
        self.insert(id, Client { follows_a_reader, ..Client::new(key, deadline, false) });
    }

    /// It reads from no request, so it counts as finished.
    pub(crate) fn add_early(&mut self, id: ClientId, key: RequestKey, deadline: Option<Duration>) {
        self.insert(id, Client::new(key, deadline, true));
    }

    fn insert(&mut self, id: ClientId, client: Client) {
        self.by_key.insert((client.key, client.is_early, id));
        self.deadlines.extend(client.deadline.map(|deadline| (deadline, id)));
        self.connected.insert(id, client);
    }

    pub(crate) fn contains(&self, id: ClientId) -> bool {
        self.connected.contains_key(&id)
    }

    pub(crate) fn key_of(&self, id: ClientId) -> Option<RequestKey> {
        Some(self.connected.get(&id)?.key)
    }

    /// Notes that it will be sent nothing. Returns its key, if no other client has had that answer or waits for it.
    pub(crate) fn withdraw(&mut self, id: ClientId) -> Option<RequestKey> {
        let client =
            self.connected.get_mut(&id).filter(|it| !it.is_early && !it.follows_a_reader)?;
        client.is_withdrawn = true;
        let key = client.key;
        self.with(key).all(|it| it == id || self.is_early(it)).then_some(key)
    }

    pub(crate) fn is_early(&self, id: ClientId) -> bool {
        self.connected[&id].is_early
    }

    pub(crate) fn finish(&mut self, id: ClientId) {
        self.connected.entry(id).and_modify(|client| client.has_finished = true);
    }

    /// Returns its request, and whether it had been handed the whole answer.
    pub(crate) fn remove(&mut self, id: ClientId) -> Option<(RequestKey, bool)> {
        let Client { key, deadline, has_finished, is_early, is_withdrawn, .. } =
            self.connected.remove(&id)?;
        if let Some(deadline) = deadline {
            self.deadlines.remove(&(deadline, id));
        }
        self.by_key.remove(&(key, is_early, id));
        if !is_early && !is_withdrawn {
            for other in Vec::from_iter(self.with(key).take_while(|&it| !self.is_early(it))) {
                self.connected.entry(other).and_modify(|it| it.follows_a_reader = true);
            }
        }
        Some((key, has_finished))
    }

    /// A deadline that has passed, with its client and that client's request.
    pub(crate) fn pop_overdue(
        &mut self,
        now: Duration,
    ) -> Option<(Duration, ClientId, RequestKey)> {
        self.deadlines.first().filter(|&&(deadline, _)| deadline <= now)?;
        let (deadline, id) = self.deadlines.pop_first()?;
        Some((deadline, id, self.connected[&id].key))
    }

    pub(crate) fn finished(&self) -> impl Iterator<Item = ClientId> {
        self.by_key.iter().map(|&(.., id)| id).filter(|id| self.connected[id].has_finished)
    }

    pub(crate) fn finished_with(&self, key: RequestKey) -> impl Iterator<Item = ClientId> {
        self.with(key).filter(|id| self.connected[id].has_finished)
    }

    /// The early ones come last.
    pub(crate) fn with(&self, key: RequestKey) -> impl Iterator<Item = ClientId> {
        let all = (key, false, ClientId(0))..=(key, true, ClientId(u64::MAX));
        self.by_key.range(all).map(|&(.., id)| id)
    }
}

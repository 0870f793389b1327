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
    finished: BTreeSet<(RequestKey, ClientId)>,
}

pub(crate) struct Client {
    pub(crate) key: RequestKey,
    deadline: Option<Duration>,
    /// It has been handed the whole answer.
    pub(crate) is_finished: bool,
}

impl Clients {
    pub(crate) fn add(&mut self, id: ClientId, key: RequestKey, deadline: Option<Duration>) {
        self.connected.insert(id, Client { key, deadline, is_finished: false });
        self.deadlines.extend(deadline.map(|deadline| (deadline, id)));
    }

    pub(crate) fn finish(&mut self, id: ClientId) {
        if let Some(client) = self.connected.get_mut(&id) {
            client.is_finished = true;
            self.finished.insert((client.key, id));
        }
    }

    pub(crate) fn remove(&mut self, id: ClientId) -> Option<Client> {
        let client = self.connected.remove(&id)?;
        if let Some(deadline) = client.deadline {
            self.deadlines.remove(&(deadline, id));
        }
        self.finished.remove(&(client.key, id));
        Some(client)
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

    pub(crate) fn finished_with(&self, key: RequestKey) -> impl Iterator<Item = ClientId> {
        self.finished.range((key, ClientId(0))..=(key, ClientId(u64::MAX))).map(|&(_, id)| id)
    }
}

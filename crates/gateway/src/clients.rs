//! The clients that are connected, and their deadlines.
//!
//! A client outlasts its request. Its answer may be complete and still unread, and a cancel or a
//! deadline must cut that short too. Meanwhile its worker is reminded to keep the log, for a resume.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::RequestKey;
use rustc_hash::FxHashMap;

use crate::{ClientId, WorkerHint};

#[derive(Default)]
pub(crate) struct Clients {
    connected: FxHashMap<ClientId, Client>,
    deadlines: BTreeSet<(Duration, ClientId)>,
    /// Some are of clients that have gone.
    reminders: BTreeSet<(Duration, ClientId)>,
    by_key: BTreeSet<(RequestKey, ClientId)>,
}

struct Client {
    key: RequestKey,
    deadline: Option<Duration>,
    /// It has been handed the whole answer.
    has_finished: bool,
    /// Where its event ids lead.
    worker: WorkerHint,
}

impl Clients {
    pub(crate) fn add(&mut self, id: ClientId, key: RequestKey, deadline: Option<Duration>) {
        self.connected.insert(
            id,
            Client { key, deadline, has_finished: false, worker: WorkerHint::default() },
        );
        self.by_key.insert((key, id));
        self.deadlines.extend(deadline.map(|deadline| (deadline, id)));
    }

    pub(crate) fn finish(&mut self, id: ClientId) {
        self.connected.entry(id).and_modify(|client| client.has_finished = true);
    }

    pub(crate) fn move_to(&mut self, id: ClientId, worker: WorkerHint) {
        self.connected.entry(id).and_modify(|client| client.worker = worker);
    }

    pub(crate) fn remind_at(&mut self, at: Duration, id: ClientId) {
        self.reminders.insert((at, id));
    }

    /// A client whose worker is due to hear that its answer is still being read.
    pub(crate) fn pop_reminder(
        &mut self,
        now: Duration,
    ) -> Option<(ClientId, WorkerHint, RequestKey)> {
        loop {
            self.reminders.first().filter(|&&(at, _)| at <= now)?;
            let (_, id) = self.reminders.pop_first()?;
            if let Some(client) = self.connected.get(&id) {
                return Some((id, client.worker, client.key));
            }
        }
    }

    /// Returns its request, and whether it had been handed the whole answer.
    pub(crate) fn remove(&mut self, id: ClientId) -> Option<(RequestKey, bool)> {
        let Client { key, deadline, has_finished, .. } = self.connected.remove(&id)?;
        if let Some(deadline) = deadline {
            self.deadlines.remove(&(deadline, id));
        }
        self.by_key.remove(&(key, id));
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
        self.by_key.iter().map(|&(_, id)| id).filter(|id| self.connected[id].has_finished)
    }

    pub(crate) fn finished_with(&self, key: RequestKey) -> impl Iterator<Item = ClientId> {
        self.with(key).filter(|id| self.connected[id].has_finished)
    }

    pub(crate) fn with(&self, key: RequestKey) -> impl Iterator<Item = ClientId> {
        self.by_key.range((key, ClientId(0))..=(key, ClientId(u64::MAX))).map(|&(_, id)| id)
    }
}

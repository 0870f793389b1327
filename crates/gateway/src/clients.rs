//! The clients that are connected, and their deadlines.
//!
//! A client outlasts its request. Its answer may be complete and still unread, and a cancel or a
//! deadline must cut that short too. Meanwhile its worker is reminded to keep the log, for a resume.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::RequestKey;
use rustc_hash::FxHashMap;

use crate::{ClientId, Early, WorkerHint};

#[derive(Default)]
pub(crate) struct Clients {
    connected: FxHashMap<ClientId, Client>,
    deadlines: BTreeSet<(Duration, ClientId)>,
    /// Some are of clients that have gone.
    reminders: BTreeSet<(Duration, ClientId)>,
    /// With whether it is early, so that those with a body come first.
    by_key: BTreeSet<(RequestKey, bool, ClientId)>,
}

struct Client {
    key: RequestKey,
    deadline: Option<Duration>,
    /// It has been handed the whole answer.
    has_finished: bool,
    /// Where its event ids lead.
    worker: WorkerHint,
    /// Its body is still being read or parsed.
    early: Option<Early>,
}

impl Clients {
    pub(crate) fn add(&mut self, id: ClientId, key: RequestKey, deadline: Option<Duration>) {
        let worker = WorkerHint::default();
        self.insert(id, Client { key, deadline, has_finished: false, worker, early: None });
    }

    /// It reads from no request, so it counts as finished.
    pub(crate) fn add_early(&mut self, id: ClientId, early: Early) {
        let (key, worker, early) = (early.key, WorkerHint::default(), Some(early));
        self.insert(id, Client { key, deadline: None, has_finished: true, worker, early });
    }

    fn insert(&mut self, id: ClientId, client: Client) {
        self.by_key.insert((client.key, client.early.is_some(), id));
        self.deadlines.extend(client.deadline.map(|deadline| (deadline, id)));
        self.connected.insert(id, client);
    }

    pub(crate) fn early(&self, id: ClientId) -> Option<Early> {
        self.connected.get(&id)?.early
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
        let Client { key, deadline, has_finished, early, .. } = self.connected.remove(&id)?;
        if let Some(deadline) = deadline {
            self.deadlines.remove(&(deadline, id));
        }
        self.by_key.remove(&(key, early.is_some(), id));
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

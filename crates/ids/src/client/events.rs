//! The events that the gateway has yet to take.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::RequestKey;

use super::output::{Event, RunId};

#[derive(Clone, Debug, Default)]
pub(super) struct Events {
    queue: VecDeque<Event>,
    /// How many have left the queue.
    popped: usize,
    /// For each ID whose hold has ended, how many events had been queued by then.
    forgotten: BTreeMap<RequestKey, usize>,
}

impl Events {
    pub(super) fn push(&mut self, event: Event) {
        self.queue.push_back(event);
    }

    /// Drops what has been granted to the ID's hold, so that no later hold takes it for its own.
    pub(super) fn forget(&mut self, key: RequestKey) {
        if !self.queue.is_empty() {
            self.forgotten.insert(key, self.popped + self.queue.len());
        }
    }

    pub(super) fn drop_lease_losses(&mut self) {
        let count = self.queue.len();
        self.queue.retain(|it| !matches!(it, Event::LeaseLost(_)));
        self.popped += count - self.queue.len();
    }

    /// The gateway's slots of the commits that are next.
    pub(super) fn next_commits(&self) -> impl Iterator<Item = u32> + Clone {
        self.queue.iter().filter_map(|event| match *event {
            Event::Committed { slot, .. } => Some(slot),
            _ => None,
        })
    }

    /// Skips those of a run unless it `is_heeded`.
    pub(super) fn pop(&mut self, is_heeded: impl Fn(RunId) -> bool) -> Option<Event> {
        while let Some(event) = self.queue.pop_front() {
            self.popped += 1;
            match &event {
                Event::Opened { key, .. }
                | Event::Refused { key, .. }
                | Event::Read { key, .. }
                    if self.forgotten.get(key).is_some_and(|&end| self.popped <= end) => {}
                Event::Committed { run, .. }
                | Event::Lost { run, .. }
                | Event::NoRoom { run, .. }
                    if !is_heeded(*run) => {}
                _ => return Some(event),
            }
        }
        if !self.forgotten.is_empty() {
            self.forgotten.clear();
        }
        None
    }
}

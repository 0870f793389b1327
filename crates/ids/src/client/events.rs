//! The events that the gateway has yet to take.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::RequestKey;

use super::output::Event;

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

    pub(super) fn pop(&mut self) -> Option<Event> {
        while let Some(event) = self.queue.pop_front() {
            self.popped += 1;
            match &event {
                Event::Opened { key, .. }
                | Event::Refused { key, .. }
                | Event::Replaced { key, .. }
                | Event::Swapped { key, .. }
                    if self.forgotten.get(key).is_some_and(|&end| self.popped <= end) => {}
                _ => return Some(event),
            }
        }
        self.forgotten.clear();
        None
    }
}

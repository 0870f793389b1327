//! The clock, and everything that has yet to happen.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::mem;
use std::time::Duration;

use crate::events::Event;

#[derive(Default)]
pub(crate) struct Agenda {
    now: Duration,
    entries: BinaryHeap<Entry>,
    added: u64,
}

struct Entry {
    at: Duration,
    /// Events of one instant happen in the order in which they were added.
    serial: u64,
    event: Event,
}

impl Agenda {
    pub(crate) fn now(&self) -> Duration {
        self.now
    }

    pub(crate) fn at(&mut self, at: Duration, event: impl Into<Event>) {
        self.added += 1;
        self.entries.push(Entry { at: at.max(self.now), serial: self.added, event: event.into() });
    }

    pub(crate) fn after(&mut self, delay: Duration, event: impl Into<Event>) {
        self.at(self.now + delay, event);
    }

    /// Calls this moment zero. What has yet to happen is as far off as it was.
    pub(crate) fn rewind(&mut self) {
        let by = mem::take(&mut self.now);
        let earlier = |mut entry: Entry| {
            entry.at -= by;
            if let Event::Dial { began, .. } = &mut entry.event {
                *began = began.saturating_sub(by);
            }
            entry
        };
        self.entries = mem::take(&mut self.entries).into_iter().map(earlier).collect();
    }

    pub(crate) fn next_at(&self) -> Option<Duration> {
        self.entries.peek().map(|entry| entry.at)
    }

    /// Moves the clock to the next event, or to `limit` if that comes first.
    pub(crate) fn next(&mut self, limit: Duration) -> Option<Event> {
        if self.next_at().is_none_or(|at| at > limit) {
            self.now = self.now.max(limit);
            return None;
        }
        let Entry { at, event, .. } = self.entries.pop()?;
        self.now = at;
        Some(event)
    }
}

/// Backwards, so that the heap has the earliest on top.
impl Ord for Entry {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at, other.serial).cmp(&(self.at, self.serial))
    }
}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        self.serial == other.serial
    }
}

impl Eq for Entry {}

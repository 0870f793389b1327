//! The clock, and everything that has yet to happen.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::time::Duration;

use crate::clients::Act;
use crate::faults::Operation;
use crate::network::Socket;
use crate::shells::Input;

/// A node or a NIC. It keeps its number when it is restarted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ProcessId(pub(crate) usize);

/// One run of a process. What was meant for an earlier one is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Life {
    pub(crate) process: ProcessId,
    pub(crate) number: u32,
}

/// The large ones are boxed, as the heap moves its entries about.
pub(crate) enum Event {
    Input(Life, Box<Input>),
    Timer {
        life: Life,
        /// By the process's own clock.
        set_for: Duration,
    },
    /// A dial reaches the machine that it is for.
    Dial {
        socket: Socket,
        began: Duration,
    },
    /// A segment for this socket has crossed its slow links, and the next may follow.
    Crossing(Socket),
    /// Frames reach a socket.
    Arrival(Socket),
    Client(Act),
    Operation(Box<Operation>),
}

impl From<Act> for Event {
    fn from(act: Act) -> Self {
        Self::Client(act)
    }
}

impl From<Operation> for Event {
    fn from(operation: Operation) -> Self {
        Self::Operation(Box::new(operation))
    }
}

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

//! The NIC's table of bound tickets.
//!
//! Checking a write and copying it are two steps, and anything can happen between them. So a check
//! alone is no fence: a ticket counts as closed only when it is barred *and* every write that was
//! let in before has been copied.
//!
//! A large page comes in pieces, and each is checked by itself. No [`Permit`] is held while waiting
//! for the network, so a sender that stalls in mid-page cannot keep its ticket open.

use std::time::Duration;

use baton_pool::{Incarnation, Key, Page, Ticket};
use rustc_hash::FxHashMap;

use crate::fence::{Fence, FenceKind};
use crate::verbs::{Event, Sender};
use crate::wire::Write;
use crate::{Memory, PROGRESS_BYTES};

/// A NIC that behaves. [`crate::FaultyNic`] makes it misbehave.
pub struct Nic<M> {
    incarnation: Incarnation,
    memory: M,
    fence: Box<dyn Fence>,
    bindings: FxHashMap<Key, Binding>,
    refused: u64,
    outdated: u64,
    pub(crate) events: Vec<Event>,
}

struct Binding {
    pages: Vec<Page>,
    /// By position, because a duplicate would fool a count.
    arrived: Vec<bool>,
    missing: usize,
    copies_under_way: usize,
    barred: bool,
}

/// A write that has passed its check, and holds its ticket open until [`Nic::finish`] or
/// [`Nic::release`].
#[derive(Debug)]
#[must_use]
pub struct Permit(Write);

impl<M: Memory> Nic<M> {
    pub fn new(incarnation: Incarnation, memory: M, fence: FenceKind) -> Self {
        Self {
            incarnation,
            memory,
            fence: fence.build(),
            bindings: FxHashMap::default(),
            refused: 0,
            outdated: 0,
            events: Vec::new(),
        }
    }

    pub fn bind(&mut self, Ticket { key, pages, .. }: Ticket, sender: Sender) {
        let binding = Binding {
            arrived: vec![false; pages.len()],
            missing: pages.len(),
            pages,
            copies_under_way: 0,
            barred: false,
        };
        assert!(self.bindings.insert(key, binding).is_none(), "a key was bound twice");
        self.events.push(Event::Bound { key, epoch: self.fence.bind(key, sender) });
    }

    /// The check.
    pub fn admit(&mut self, write: Write) -> Option<Permit> {
        let binding = self.bindings.get_mut(&write.key).filter(|binding| !binding.barred);
        let bound = binding.as_ref().and_then(|binding| binding.pages.get(write.position));
        let ours = write.incarnation == self.incarnation
            && (write.page.id.0 as usize) < self.memory.pages();
        if !(ours && self.fence.admits(&write, bound.copied())) {
            self.refused += 1;
            self.outdated += u64::from(write.incarnation != self.incarnation);
            return None;
        }
        if let Some(binding) = binding {
            binding.copies_under_way += 1;
        }
        Some(Permit(write))
    }

    /// The copy, or a part of it.
    pub fn copy(&mut self, Permit(write): &Permit, offset: usize, bytes: &[u8]) {
        self.memory.write(write.page, offset, bytes);
    }

    /// The whole page has been copied.
    pub fn finish(&mut self, now: Duration, permit: Permit) {
        let Permit(Write { key, position, .. }) = permit;
        if let Some(binding) = self.bindings.get_mut(&key)
            && let Some(arrived @ false) = binding.arrived.get_mut(position)
        {
            *arrived = true;
            binding.missing -= 1;
            let pages_arrived = binding.pages.len() - binding.missing;
            if pages_arrived.is_multiple_of(PROGRESS_BYTES.div_ceil(self.memory.page_bytes())) {
                self.events.push(Event::Progress { key, pages_arrived });
            }
        }
        self.release(now, permit);
    }

    /// The copy has stopped. If the page has more pieces, the next needs a new permit.
    pub fn release(&mut self, now: Duration, Permit(write): Permit) {
        let Some(binding) = self.bindings.get_mut(&write.key) else { return };
        binding.copies_under_way = binding.copies_under_way.saturating_sub(1);
        if binding.barred {
            self.report_if_closed(write.key);
        } else if binding.missing == 0 {
            self.close(now, write.key);
        }
    }

    pub fn close(&mut self, now: Duration, key: Key) {
        if self.fence.close(now, key) {
            self.bar(key);
        }
    }

    /// Closes a ticket that no sender has been given, so there is no last write to wait for.
    pub fn withdraw(&mut self, now: Duration, key: Key) {
        self.sender_finished(key);
        self.close(now, key);
    }

    /// Every write that the sender sent under `key` has been checked, and it will send no more.
    pub fn sender_finished(&mut self, key: Key) {
        if self.fence.sender_finished(key) {
            self.bar(key);
        }
    }

    pub fn tick(&mut self, now: Duration) {
        for key in self.fence.tick(now) {
            self.bar(key);
        }
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.fence.wake_at()
    }

    pub fn events(&mut self) -> impl Iterator<Item = Event> {
        self.events.drain(..)
    }

    /// How many writes the fence has stopped.
    pub fn refused(&self) -> u64 {
        self.refused
    }

    /// How many of those were for another incarnation.
    pub(crate) fn outdated(&self) -> u64 {
        self.outdated
    }

    pub(crate) fn memory(&self) -> &M {
        &self.memory
    }

    fn bar(&mut self, key: Key) {
        if let Some(binding) = self.bindings.get_mut(&key) {
            binding.barred = true;
            self.report_if_closed(key);
        }
    }

    fn report_if_closed(&mut self, key: Key) {
        let binding = &self.bindings[&key];
        if binding.barred && binding.copies_under_way == 0 {
            self.events.push(Event::Closed { key, complete: binding.missing == 0 });
            self.bindings.remove(&key);
        }
    }
}

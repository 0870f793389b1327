//! The open connections, what each costs, and which to close when there are too many.
//!
//! A new connection is always let in, since nobody knows yet whose it is. Room is made by closing
//! the longest idle of whoever has the most. One that carries an answer is never closed, so those
//! are rationed.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::shares::Shares;
use crate::Payer;

/// One tenant's answers may hold this many times what is left for others'.
const SERVING_THRESHOLD: usize = 8;

/// When room is needed, a stranger's idle connection counts as this many of anyone else's.
const STRANGERS_WEIGHT: usize = 16;

pub(super) struct Connections<T> {
    bytes_max: usize,
    bytes: usize,
    entries: FxHashMap<u64, Entry<T>>,
    serving: Shares,
    idle: Shares,
    /// By when they became idle.
    idle_order: BTreeMap<(Payer, u64), u64>,
    /// By the weight of their idle connections.
    ranking: BTreeSet<(usize, Payer)>,
    serials: u64,
}

struct Entry<T> {
    handle: T,
    payer: Payer,
    bytes: usize,
    answers: usize,
    changed_at: u64,
}

impl<T> Connections<T> {
    pub(super) fn new(bytes_max: usize) -> Self {
        let (bytes, entries, serving, idle, idle_order, ranking, serials) = Default::default();
        Self { bytes_max, bytes, entries, serving, idle, idle_order, ranking, serials }
    }

    pub(super) fn handles(&self) -> impl ExactSizeIterator<Item = &T> {
        self.entries.values().map(|entry| &entry.handle)
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn serving_bytes(&self) -> usize {
        self.serving.total()
    }

    pub(super) fn set_bytes_max(&mut self, bytes_max: usize) {
        self.bytes_max = bytes_max;
    }

    pub(super) fn add(&mut self, handle: T, bytes: usize) -> u64 {
        self.serials += 1;
        let id = self.serials;
        self.list(id, Entry { handle, payer: Payer::Newcomers, bytes, answers: 0, changed_at: 0 });
        id
    }

    pub(super) fn remove(&mut self, id: u64) -> Option<T> {
        self.unlist(id).map(|entry| entry.handle)
    }

    pub(super) fn set_payer(&mut self, id: u64, payer: Payer) {
        self.change(id, |entry| entry.payer = payer);
    }

    /// Returns whether it may.
    pub(super) fn grow(&mut self, id: u64, bytes: usize) -> bool {
        let Some(entry) = self.entries.get(&id) else { return false };
        let may = entry.answers == 0 || self.may_serve(entry.payer, bytes);
        if may {
            self.change(id, |entry| entry.bytes += bytes);
        }
        may
    }

    /// Returns whether it may.
    pub(super) fn begin_answer(&mut self, id: u64) -> bool {
        let Some(entry) = self.entries.get(&id) else { return false };
        let may = entry.answers > 0 || self.may_serve(entry.payer, entry.bytes);
        if may {
            self.change(id, |entry| entry.answers += 1);
        }
        may
    }

    pub(super) fn end_answer(&mut self, id: u64) {
        self.change(id, |entry| entry.answers -= 1);
    }

    /// A connection to close, while there are too many.
    pub(super) fn pop_excess(&mut self) -> Option<T> {
        let &(_, payer) = self.ranking.last().filter(|_| self.bytes > self.bytes_max)?;
        let (_, &id) = self.idle_order.range((payer, 0)..).next()?;
        self.remove(id)
    }

    /// A sixteenth is kept for connections that have not said what they want, or that only cancel.
    fn may_serve(&self, payer: Payer, bytes: usize) -> bool {
        let free = self.serving.free_after(bytes, self.bytes_max - self.bytes_max / 16);
        self.serving.held_by(payer) + bytes <= SERVING_THRESHOLD * free
    }

    fn change(&mut self, id: u64, change: impl FnOnce(&mut Entry<T>)) {
        if let Some(mut entry) = self.unlist(id) {
            change(&mut entry);
            self.list(id, entry);
        }
    }

    fn list(&mut self, id: u64, mut entry: Entry<T>) {
        self.serials += 1;
        entry.changed_at = self.serials;
        self.bytes += entry.bytes;
        if entry.answers > 0 {
            self.serving.add(entry.payer, entry.bytes);
        } else {
            self.idle_order.insert((entry.payer, entry.changed_at), id);
            self.rank(entry.payer, |idle| idle.add(entry.payer, entry.bytes));
        }
        self.entries.insert(id, entry);
    }

    fn unlist(&mut self, id: u64) -> Option<Entry<T>> {
        let entry = self.entries.remove(&id)?;
        self.bytes -= entry.bytes;
        if entry.answers > 0 {
            self.serving.remove(entry.payer, entry.bytes);
        } else {
            self.idle_order.remove(&(entry.payer, entry.changed_at));
            self.rank(entry.payer, |idle| idle.remove(entry.payer, entry.bytes));
        }
        Some(entry)
    }

    fn rank(&mut self, payer: Payer, change: impl FnOnce(&mut Shares)) {
        let weight = if payer == Payer::Strangers { STRANGERS_WEIGHT } else { 1 };
        self.ranking.remove(&(weight * self.idle.held_by(payer), payer));
        change(&mut self.idle);
        let held = self.idle.held_by(payer);
        self.ranking.extend((held > 0).then_some((weight * held, payer)));
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Tenant;

    use super::*;

    const HOG: Payer = Payer::Tenant(Tenant([1; 16]));
    const BYSTANDER: Payer = Payer::Tenant(Tenant([2; 16]));

    fn connect(connections: &mut Connections<(Payer, u32)>, payer: Payer, number: u32) -> u64 {
        let id = connections.add((payer, number), 1);
        connections.set_payer(id, payer);
        id
    }

    #[test]
    fn room_is_made_by_closing_the_oldest_idle_connection_of_whoever_has_most() {
        let mut connections = Connections::new(160);
        connect(&mut connections, BYSTANDER, 0);
        let serving = connect(&mut connections, HOG, 0);
        assert!(connections.begin_answer(serving));
        (1..=160).for_each(|number| _ = connect(&mut connections, HOG, number));
        let closed = Vec::from_iter(std::iter::from_fn(|| connections.pop_excess()));
        assert_eq!(closed, [(HOG, 1), (HOG, 2)]);
    }

    #[test]
    fn one_tenants_answers_cannot_take_every_connection() {
        let mut connections = Connections::new(160);
        let mut ask = |payer| {
            let id = connect(&mut connections, payer, 0);
            connections.begin_answer(id)
        };
        assert_eq!((0..160).filter(|_| ask(HOG)).count(), 133);
        assert!(ask(BYSTANDER));
    }
}

//! The open requests. An attempt's id holds its request's slot, so a token finds it with no search.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_ids::Client;
use baton_protocol::{AttemptId, RequestKey};
use baton_runtime::{prefetch, prefetch_line};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::Request;
use crate::Stage;
use crate::admission::CLIENTS_MAX;
use crate::models::ModelId;

const SLOT_BITS: u32 = CLIENTS_MAX.ilog2();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Slot(pub(crate) u32);

impl Slot {
    /// The slot may be another request's by now. That one will not know the attempt.
    pub(crate) fn of(attempt: AttemptId) -> Self {
        Self((attempt.0 % (1 << SLOT_BITS)) as u32)
    }

    pub(super) fn attempt(self, serial: u64) -> AttemptId {
        AttemptId(serial << SLOT_BITS | u64::from(self.0))
    }
}

/// The order in which waiting requests are reviewed, and so get a tick's moves. Begun ones come first.
/// Each try sends a request to the back, so those that fit nowhere cannot keep out those that do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn {
    stage: Stage,
    last_try: u64,
}

#[derive(Default)]
pub(crate) struct Requests {
    slots: Slab<Request>,
    by_key: FxHashMap<RequestKey, Slot>,
    /// Those that wait for something other than their next token.
    unsettled: BTreeMap<Turn, Slot>,
    swept: usize,
}

impl Requests {
    pub(crate) fn insert(&mut self, request: impl FnOnce(Slot) -> Request) -> Slot {
        let entry = self.slots.vacant_entry();
        assert!(entry.key() < 1 << SLOT_BITS, "admission lets in fewer");
        let slot = Slot(entry.key() as u32);
        self.by_key.insert(entry.insert(request(slot)).key(), slot);
        slot
    }

    /// Follows every change to a request. Takes it out and returns it if nobody is reading.
    pub(crate) fn file(&mut self, slot: Slot) -> Option<Request> {
        let request = self.slots.get_mut(slot.0 as usize)?;
        let (key, has_readers) = (request.key(), request.has_readers());
        let turn = Turn { stage: request.stage, last_try: request.details.last_try };
        let turn = (has_readers && !request.is_settled()).then_some(turn);
        let before = std::mem::replace(&mut request.details.filed_as, turn);
        if before != turn {
            before.inspect(|it| _ = self.unsettled.remove(it));
            self.unsettled.extend(turn.map(|it| (it, slot)));
        }
        (!has_readers).then(|| {
            self.by_key.remove(&key);
            self.slots.remove(slot.0 as usize)
        })
    }

    pub(crate) fn find(&self, key: RequestKey) -> Option<Slot> {
        self.by_key.get(&key).copied()
    }

    pub(crate) fn get(&self, slot: Slot) -> Option<&Request> {
        self.slots.get(slot.0 as usize)
    }

    /// Loads what a token touches in each of those requests, none of which is in the processor's cache.
    /// Each loop's misses overlap, and the second follows pointers that the first has loaded.
    pub(crate) fn prefetch(&self, slots: impl Iterator<Item = Slot> + Clone, ids: &Client) {
        let requests = slots.filter_map(|slot| self.get(slot));
        requests.clone().for_each(prefetch);
        for request in requests {
            prefetch_line(request.answer.log.tokens.as_ptr_range().end.wrapping_sub(1));
            request.commits.run().inspect(|&run| ids.prefetch(run));
        }
    }

    pub(crate) fn get_mut(&mut self, slot: Slot) -> Option<&mut Request> {
        self.slots.get_mut(slot.0 as usize)
    }

    pub(crate) fn len(&self) -> usize {
        self.slots.len()
    }

    pub(crate) fn count_of(&self, model: ModelId) -> usize {
        self.slots.iter().filter(|(_, request)| request.model == model).count()
    }

    pub(crate) fn unsettled(&self) -> impl Iterator<Item = (Slot, &Request)> {
        self.unsettled.values().map(|&slot| (slot, &self.slots[slot.0 as usize]))
    }

    /// Those that are wanted, oldest first.
    pub(crate) fn select(&self, is_wanted: impl Fn(&Request) -> bool) -> Vec<Slot> {
        let wanted = self.slots.iter().map(|(_, request)| request).filter(|it| is_wanted(it));
        let by_age: BTreeMap<_, _> = wanted.map(|it| (it.details.serial, it.slot)).collect();
        by_age.into_values().collect()
    }

    /// The next few slots, so that `rounds` calls go through them all.
    pub(crate) fn sweep(&mut self, rounds: usize) -> impl Iterator<Item = Slot> + use<> {
        let slots = self.slots.capacity();
        let start = if self.swept < slots { self.swept } else { 0 };
        self.swept = start + slots.div_ceil(rounds);
        Range { start, end: self.swept }.map(|index| Slot(index as u32))
    }
}

//! What the table knows of one gateway process.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::{Batch, Lessee, Outcome, Slot, Unbilled};
use minicbor::{Decode, Encode};

use super::bills::Bills;
use super::records::Place;
use crate::WINDOW;

#[derive(Clone, Debug, Encode, Decode)]
pub(super) struct Lease {
    #[n(0)]
    pub(super) lessee: Lessee,
    #[n(1)]
    pub(super) has_ended: bool,
    #[n(2)]
    pub(super) renewed_at: Duration,
    /// When it ends or, if it has ended, when it is forgotten.
    #[n(3)]
    pub(super) expires_at: Duration,
    #[n(4)]
    pub(super) outcomes: Outcomes,
    /// The cancels whose 200 it may yet write, by their numbers.
    #[n(5)]
    pub(super) unanswered: BTreeMap<u64, RequestKey>,
    /// None unless its gateway says how far its usage log has got.
    #[n(6)]
    pub(super) bills: Option<Bills>,
    /// An index of the records. A copy works it out again.
    #[cbor(skip)]
    pub(super) held: Held,
}

impl Lease {
    pub(super) fn new(lessee: Lessee, now: Duration, expires_at: Duration) -> Self {
        Self {
            lessee,
            has_ended: false,
            renewed_at: now,
            expires_at,
            outcomes: Outcomes::default(),
            unanswered: BTreeMap::new(),
            bills: None,
            held: Held::default(),
        }
    }
}

/// The record in each of a lease's slots, so that an append finds its log without a search.
#[derive(Clone, Debug, Default)]
pub(super) struct Held {
    places: Vec<Option<Place>>,
    cancelled: BTreeSet<Slot>,
}

impl Held {
    pub(super) fn get(&self, Slot(slot): Slot) -> Option<Place> {
        *self.places.get(slot as usize)?
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Slot, Place)> {
        (0..).zip(&self.places).filter_map(|(slot, place)| Some((Slot(slot), (*place)?)))
    }

    pub(super) fn cancelled(&self) -> impl Iterator<Item = Place> {
        self.cancelled.iter().filter_map(|&slot| self.get(slot))
    }

    pub(super) fn insert(&mut self, slot: Slot, place: Place, is_cancelled: bool) {
        let index = slot.0 as usize;
        self.places.resize(self.places.len().max(index + 1), None);
        self.places[index] = Some(place);
        if is_cancelled {
            self.cancelled.insert(slot);
        }
    }

    pub(super) fn remove(&mut self, slot: Slot) -> Option<Place> {
        self.cancelled.remove(&slot);
        self.places.get_mut(slot.0 as usize)?.take()
    }
}

/// The outcomes that the gateway has not acknowledged. It may send their commands again, to a new leader.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub(super) struct Outcomes {
    #[n(0)]
    first: u64,
    #[n(1)]
    kept: VecDeque<Outcome>,
}

impl Outcomes {
    /// How many commands have been applied.
    pub(super) fn next(&self) -> u64 {
        self.first + self.kept.len() as u64
    }

    /// Returns how many of the batch's commands have been applied before. None if it must be dropped,
    /// since one before it is missing or it is beyond the window.
    pub(super) fn receive(&mut self, batch: &Batch) -> Option<usize> {
        let acknowledged = batch.acknowledged.clamp(self.first, self.next());
        self.kept.drain(..(acknowledged - self.first) as usize);
        self.first = acknowledged;
        let applied = self.next().checked_sub(batch.first)? as usize;
        (self.kept.len() + batch.commands.len().saturating_sub(applied) <= WINDOW)
            .then_some(applied)
    }

    pub(super) fn push(&mut self, outcome: Outcome) {
        self.kept.push_back(outcome);
    }

    /// Those of `count` commands that are still kept, and the number of the first.
    pub(super) fn of(&self, first: u64, count: usize) -> (u64, Vec<Outcome>) {
        let (start, end) = (first.max(self.first), first.saturating_add(count as u64));
        let kept = self.kept.iter().skip((start - self.first) as usize);
        (start, kept.take(end.saturating_sub(start) as usize).cloned().collect())
    }

    /// The usage lines that the gateway was given, and may not have got.
    pub(super) fn into_unbilled(self) -> impl Iterator<Item = Unbilled> {
        self.kept.into_iter().flat_map(|outcome| match outcome {
            Outcome::Renewed(renewal) => renewal.unbilled,
            _ => Vec::new(),
        })
    }
}

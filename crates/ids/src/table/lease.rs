//! What the table knows of one gateway process.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::{Batch, Lessee, Outcome, Stranded};
use minicbor::{Decode, Encode};
use rustc_hash::FxHashSet;

use crate::WINDOW;
use crate::numbers::Numbers;

#[derive(Clone, Debug, Encode, Decode)]
pub(super) struct Lease {
    #[n(0)]
    pub(super) lessee: Lessee,
    #[n(1)]
    pub(super) stage: Stage,
    #[n(2)]
    pub(super) renewed_at: Duration,
    /// When it ends or, if it has ended, when it is forgotten.
    #[n(3)]
    pub(super) expires_at: Duration,
    /// The made-up IDs that the table knows all about. Any other may be running at this gateway.
    #[n(4)]
    pub(super) announced: Numbers,
    #[n(5)]
    pub(super) outcomes: Outcomes,
    /// The cancels whose 200 it may yet write, by their numbers. None if there are none.
    #[n(6)]
    pub(super) unanswered: Option<BTreeMap<u64, RequestKey>>,
    /// For how long no leader has been at work since its renewal. It is only for the status.
    #[n(12)]
    pub(super) unheard_for: Option<Duration>,
    /// The gateways that it had seen with another table, as of its last renewal.
    #[n(13)]
    pub(super) stranded: Option<(Duration, Vec<Stranded>)>,
    /// An index of the records. A copy works it out again.
    #[cbor(skip)]
    pub(super) held: Held,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(super) enum Stage {
    /// It has not been renewed in this table, so its gateway may have more to restore.
    #[n(0)]
    Acquired,
    #[n(1)]
    Renewed,
    /// It is kept for a minute, so that its unannounced IDs are refused for as long as others are known.
    #[n(2)]
    Ended,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Held {
    pub(super) all: FxHashSet<RequestKey>,
    pub(super) cancelled: BTreeSet<RequestKey>,
}

impl Held {
    pub(super) fn insert(&mut self, key: RequestKey, is_cancelled: bool) {
        self.all.insert(key);
        if is_cancelled {
            self.cancelled.insert(key);
        }
    }

    pub(super) fn remove(&mut self, key: RequestKey) {
        self.all.remove(&key);
        self.cancelled.remove(&key);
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
    fn next(&self) -> u64 {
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
        let (start, end) = (first.max(self.first), first + count as u64);
        let kept = self.kept.iter().skip((start - self.first) as usize);
        (start, kept.take(end.saturating_sub(start) as usize).cloned().collect())
    }
}

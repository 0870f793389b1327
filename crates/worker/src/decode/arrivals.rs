//! Streams that have been admitted, and whose pages are on their way.

use std::collections::BTreeMap;

use baton_policy::decode::Answer;
use baton_protocol::PerClass;

use super::stream::Stream;
use crate::outbox::Owner;

#[derive(Default)]
pub(super) struct Arrivals {
    /// Each has the prefix that was here already, and will have that many tokens.
    streams: BTreeMap<Owner, (Stream, usize)>,
    totals: PerClass<Total>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Total {
    pub(super) streams: usize,
    pub(super) tokens: usize,
}

impl Arrivals {
    pub(super) fn len(&self) -> usize {
        self.streams.len()
    }

    pub(super) fn totals(&self) -> PerClass<Total> {
        self.totals
    }

    pub(super) fn contains(&self, owner: Owner) -> bool {
        self.streams.contains_key(&owner)
    }

    pub(super) fn get(&self, owner: Owner) -> Option<&Stream> {
        self.streams.get(&owner).map(|(stream, _)| stream)
    }

    pub(super) fn get_mut(&mut self, owner: Owner) -> Option<&mut Stream> {
        self.streams.get_mut(&owner).map(|(stream, _)| stream)
    }

    pub(super) fn owners(&self) -> impl Iterator<Item = Owner> {
        self.streams.keys().copied()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &(Stream, usize)> {
        self.streams.values()
    }

    pub(super) fn answers_mut(&mut self) -> impl Iterator<Item = &mut Answer> {
        self.streams.values_mut().map(|(stream, _)| &mut stream.answer)
    }

    pub(super) fn insert(&mut self, stream: Stream, tokens: usize) {
        let total = &mut self.totals[stream.answer.account.class];
        *total = Total { streams: total.streams + 1, tokens: total.tokens + tokens };
        self.streams.insert(stream.answer.owner, (stream, tokens));
    }

    pub(super) fn remove(&mut self, owner: Owner) -> Option<(Stream, usize)> {
        let (stream, tokens) = self.streams.remove(&owner)?;
        let total = &mut self.totals[stream.answer.account.class];
        *total = Total { streams: total.streams - 1, tokens: total.tokens - tokens };
        Some((stream, tokens))
    }
}

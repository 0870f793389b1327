//! Lookups: which of some IDs have been cancelled, or have an answer. A replica answers from its copy, without the log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_protocol::{BodyDigest, NameDigest, RequestKey};

use super::output::{Begun, Event, LookupId};
use super::waits::REQUEST_WAIT_MAX;

/// Lookups share a call to a replica until it has so many IDs.
const KEYS_PER_CALL_MAX: usize = 4096;

/// The next calls to one shard. Each key has its lookup's number. A lookup is never split between calls,
/// and is answered in order.
#[derive(Clone, Debug, Default)]
pub(super) struct UnsentLookups(Vec<Vec<(u64, RequestKey)>>);

impl UnsentLookups {
    pub(super) fn push(&mut self, keys: impl ExactSizeIterator<Item = (u64, RequestKey)>) {
        match self.0.last_mut() {
            Some(call) if call.len() + keys.len() <= KEYS_PER_CALL_MAX => call.extend(keys),
            _ => self.0.push(keys.collect()),
        }
    }

    pub(super) fn take(&mut self) -> impl Iterator<Item = Vec<(u64, RequestKey)>> {
        self.0.drain(..)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Lookups {
    open: BTreeMap<u64, Lookup>,
    deadlines: BTreeSet<(Duration, u64)>,
    count: u64,
    done: VecDeque<Event>,
}

#[derive(Clone, Debug)]
struct Lookup {
    id: LookupId,
    deadline: Duration,
    /// Positions among its keys.
    cancelled: Vec<usize>,
    /// The shard and the position of each key that has no answer yet, in order.
    asked: Vec<(usize, usize)>,
    is_of_one_key: bool,
}

impl Lookups {
    /// The number of the lookup that begins next.
    pub(super) fn next_number(&self) -> u64 {
        self.count
    }

    pub(super) fn begin(
        &mut self,
        since: Duration,
        id: LookupId,
        cancelled: Vec<usize>,
        asked: Vec<(usize, usize)>,
    ) {
        if asked.is_empty() {
            return self.done.push_back(Event::LookupDone { id, cancelled, begun: None });
        }
        let (deadline, is_of_one_key) =
            (since + REQUEST_WAIT_MAX, cancelled.len() + asked.len() == 1);
        self.open.insert(self.count, Lookup { id, deadline, cancelled, asked, is_of_one_key });
        self.deadlines.insert((deadline, self.count));
        self.count += 1;
    }

    /// Takes a shard's answers. Those of a replica that is far behind say nothing.
    pub(super) fn handle_reply(
        &mut self,
        shard: usize,
        is_news: bool,
        cancelled: &[(u64, bool)],
        begun: Vec<(u64, BodyDigest)>,
        models: Vec<(u64, NameDigest)>,
    ) {
        let models = BTreeMap::from_iter(models);
        let begun = BTreeMap::from_iter(begun.into_iter().filter(|_| is_news));
        for answers in cancelled.chunk_by(|a, b| a.0 == b.0) {
            let number = answers[0].0;
            let Some(lookup) = self.open.get_mut(&number) else { continue };
            let asked = Vec::from_iter(lookup.asked.extract_if(.., |it| it.0 == shard));
            let found = asked.into_iter().zip(answers).filter(|(_, answer)| is_news && answer.1);
            lookup.cancelled.extend(found.map(|((_, position), _)| position));
            if lookup.asked.is_empty() {
                let model = models.get(&number).copied();
                self.finish(number, begun.get(&number).map(|&body| Begun { body, model }));
            }
        }
    }

    /// Ends those that are overdue, with what they have found.
    pub(super) fn tick(&mut self, now: Duration) {
        while let Some(&(_, number)) = self.deadlines.first().filter(|(at, _)| *at <= now) {
            self.finish(number, None);
        }
    }

    fn finish(&mut self, number: u64, begun: Option<Begun>) {
        let Some(mut lookup) = self.open.remove(&number) else { return };
        self.deadlines.remove(&(lookup.deadline, number));
        lookup.cancelled.sort_unstable();
        let begun = begun.filter(|_| lookup.is_of_one_key);
        self.done.push_back(Event::LookupDone {
            id: lookup.id,
            cancelled: lookup.cancelled,
            begun,
        });
    }

    pub(super) fn wake_at(&self) -> Option<Duration> {
        self.deadlines.first().map(|&(at, _)| at)
    }

    pub(super) fn poll_event(&mut self) -> Option<Event> {
        self.done.pop_front()
    }
}

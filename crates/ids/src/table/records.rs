//! All records: finding them, charging for them, and forgetting them.
//!
//! ```text
//! held ── last close ─▶ known for a minute ─▶ kept while there is room ─▶ a tombstone for an hour
//! ```
//!
//! A record with no answer, or a cancelled one, goes after its minute and leaves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::num::NonZeroU32;
use std::ops::{Bound, RangeBounds};
use std::time::Duration;

use baton_protocol::table::{Beginning, Id, LeaseId, Slot};
use baton_protocol::{BodyDigest, RequestKey};
use baton_runtime::prefetch;
use itertools::Itertools;
use smallvec::SmallVec;

use super::Settings;
use super::answer::Answer;
use super::record::Record;
use super::room::{Charge, RECORD_BYTES, Room};
use super::tails::Tails;
use super::tombstones::Tombstones;
use super::views::Views;
use crate::MEMORY;

const PAGE_RECORDS: usize = 256;

const PREFETCHED_TOGETHER: usize = 32;

/// One entry forgets at most so many records of each kind, so that a cancel never waits long behind that.
const FORGOTTEN_PER_ENTRY_MAX: usize = 2048;

/// Enough of the smallest to make room for the largest reservation.
const FORGOTTEN_PER_COMMAND_MAX: usize = 64;

/// Where a record lies. It differs between a replica and its copy, so no outcome may depend on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place(NonZeroU32);

/// Records lie in pages, so that growth never moves them all.
#[derive(Clone, Debug, Default)]
struct Pages(Vec<Box<[Option<Record>]>>);

impl Pages {
    fn cell(&self, place: Place) -> &Option<Record> {
        let number = place.0.get() as usize - 1;
        &self.0[number / PAGE_RECORDS][number % PAGE_RECORDS]
    }

    fn cell_mut(&mut self, place: Place) -> &mut Option<Record> {
        let number = place.0.get() as usize - 1;
        &mut self.0[number / PAGE_RECORDS][number % PAGE_RECORDS]
    }
}

/// What a record has that nothing holds. The earlier kinds go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    NoAnswer,
    /// Its client has most likely had all of it.
    Finished,
    Unfinished,
}

impl Kind {
    const ALL: [Self; 3] = [Self::NoAnswer, Self::Finished, Self::Unfinished];
}

/// All that the indexes know of a record. The default is of none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Footprint {
    charge: Charge,
    /// Its kind and the end of its minute, unless something holds it.
    idle: Option<(Kind, Duration)>,
    /// Its body, if it has begun as one of several choices.
    choice_of: Option<BodyDigest>,
}

impl Footprint {
    fn of(record: &Record) -> Self {
        let answers = record.answer.iter().chain(record.successor.as_deref());
        let bytes = RECORD_BYTES + answers.map(Answer::charge).sum::<u64>();
        let kind = match record.begun() {
            None => Kind::NoAnswer,
            Some(answer) if answer.finish.is_some() => Kind::Finished,
            Some(_) => Kind::Unfinished,
        };
        let is_idle = record.holders.is_empty() && record.unanswered == 0;
        let has_ended = record.answer.as_ref().is_some_and(|it| it.finish.is_some());
        let charge =
            Charge { bytes, cancels: record.is_cancelled.into(), endings: has_ended.into() };
        let choice_of = record.begun().filter(|it| it.has_siblings()).map(|it| it.body);
        Self { charge, idle: is_idle.then_some((kind, record.known_until)), choice_of }
    }
}

/// What a view keeps of a record, which has no log.
#[derive(Clone, Debug)]
pub(super) struct Earlier(Record, EarlierLog);

#[derive(Clone, Debug)]
enum EarlierLog {
    /// It has only grown since, from that many bytes.
    Start(usize),
    Whole(Vec<u8>),
}

impl Earlier {
    fn of(record: &Record) -> Option<Box<Self>> {
        Some(Box::new(Self(record.without_log(), EarlierLog::Start(record.log().len()))))
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Records {
    pages: Pages,
    free: Vec<Place>,
    /// A B-tree, since it never stops to grow, and has an ID's choices side by side.
    places: BTreeMap<RequestKey, Place>,
    /// For each kind, the records that nothing holds, by the ends of their minutes.
    idle: [BTreeSet<(Duration, RequestKey)>; Kind::ALL.len()],
    /// Few enough to stay in a cache. While the table is behind, each waiting open is looked up again and again.
    pub(super) cancelled: BTreeSet<RequestKey>,
    /// The choices that have begun, by their families and their bodies.
    choices: BTreeSet<(u64, [u8; 16], RequestKey)>,
    pub(super) tails: Tails,
    pub(super) tombstones: Tombstones,
    pub(super) room: Room,
    pub(super) views: Views<RequestKey, Box<Earlier>>,
    pub(super) views_begun: u32,
}

/// Finding.
impl Records {
    pub(super) fn len(&self) -> u64 {
        self.places.len() as u64
    }

    pub(super) fn find(&self, key: RequestKey) -> Option<Place> {
        self.places.get(&key).copied()
    }

    pub(super) fn get(&self, key: RequestKey) -> Option<&Record> {
        self.find(key).map(|it| self.at(it))
    }

    /// Its answer may lack a [tail](super::tails), which any access that is mutable gives it.
    pub(super) fn at(&self, place: Place) -> &Record {
        self.pages.cell(place).as_ref().expect("a place goes with its record")
    }

    pub(super) fn prefetch(&self, place: Place) {
        prefetch(self.pages.cell(place));
    }

    /// For a change that shortens no log, and leaves its charge as it is. Any other needs [`Self::update`].
    pub(super) fn at_mut(&mut self, place: Place) -> &mut Record {
        let record = self.pages.cell_mut(place).as_mut().expect("a place goes with its record");
        if mem::replace(&mut record.views_begun, self.views_begun) != self.views_begun {
            self.views.keep(record.key, || Earlier::of(record), |_| ());
        }
        record.answer.iter_mut().for_each(|it| self.tails.end(it));
        record
    }

    pub(super) fn begin_tail(&mut self, place: Place) {
        self.pages.cell(place).iter().flat_map(|it| &it.answer).for_each(|it| self.tails.begin(it));
    }

    /// For any change.
    fn keep_whole(&mut self, place: Place) -> &mut Record {
        let record = self.pages.cell_mut(place).as_mut().expect("a place goes with its record");
        let copy_log = |earlier: &mut Box<Earlier>| {
            if let EarlierLog::Start(bytes) = earlier.1 {
                earlier.1 = EarlierLog::Whole(record.log()[..bytes].to_vec());
            }
        };
        self.views.keep(record.key, || Earlier::of(record), copy_log);
        record.answer.iter_mut().for_each(|it| self.tails.end(it));
        record
    }

    /// In the order of their keys.
    pub(super) fn range(&self, keys: impl RangeBounds<RequestKey>) -> impl Iterator<Item = Place> {
        self.places.range(keys).map(|(_, &place)| place)
    }

    /// Begins to load the records from that key on, as far as about so many bytes of them.
    pub(super) fn prefetch_from(&self, start: Bound<RequestKey>, mut bytes: usize) {
        let places = self.range((start, Bound::Unbounded));
        for group in &places.chunks(PREFETCHED_TOGETHER) {
            let group = SmallVec::<[_; PREFETCHED_TOGETHER]>::from_iter(group);
            group.iter().for_each(|&it| self.prefetch(it));
            for answer in group.iter().filter_map(|&it| self.at(it).answer.as_ref()) {
                answer.beginning.as_deref().into_iter().for_each(prefetch);
                prefetch(&answer.log[..]);
                bytes = bytes.saturating_sub(answer.log.len());
            }
            let Some(left) = bytes.checked_sub(group.len() * RECORD_BYTES as usize) else { return };
            bytes = left;
        }
    }

    /// Those of the reader's view, each with its log apart, and with no tail.
    pub(super) fn viewed(
        &self,
        reader: usize,
        start: Bound<RequestKey>,
    ) -> impl Iterator<Item = (Record, &[u8])> {
        let current = self.places.range((start, Bound::Unbounded));
        let viewed = self.views.read(reader, start, current.map(|(&key, &it)| (key, self.at(it))));
        viewed.filter_map(|(_, current, earlier)| match earlier.map(|it| &**it) {
            None => current.map(|it| (it.without_log(), it.log())),
            Some(Earlier(it, EarlierLog::Start(end))) => {
                Some((it.clone(), &current?.log()[..*end]))
            }
            Some(Earlier(it, EarlierLog::Whole(log))) => Some((it.clone(), &log[..])),
        })
    }

    /// The beginning of a choice of the record's body, unless its own answer has begun.
    pub(super) fn sibling_of(&self, record: &Record) -> Option<&Beginning> {
        let BodyDigest(body) = record.latest().filter(|it| !it.has_begun())?.body;
        let (family, keys) = (record.key.family(), record.key.family_range());
        let choices =
            self.choices.range((family, body, *keys.start())..=(family, body, *keys.end()));
        let mut siblings = choices.filter_map(|&(.., key)| self.get(key));
        siblings.find(|it| it.tenant == record.tenant)?.answer.as_ref()?.beginning.as_deref()
    }

    /// The records that have begun as one of several choices.
    pub(super) fn choices(&self) -> impl Iterator<Item = Place> {
        self.choices.iter().filter_map(|&(.., key)| self.find(key))
    }

    /// The records of all the choices of that ID.
    pub(super) fn family(&self, id: Id) -> impl Iterator<Item = Place> {
        self.range(id.key.family_range()).filter(move |&it| self.at(it).tenant == id.tenant)
    }
}

/// Changing.
impl Records {
    /// Adds a record whose key has none.
    pub(super) fn insert(&mut self, record: Record) -> Place {
        if self.free.is_empty() {
            let first = self.pages.0.len() * PAGE_RECORDS + 1;
            let numbers = (first..first + PAGE_RECORDS).rev();
            self.free.extend(numbers.filter_map(|it| NonZeroU32::new(it as u32).map(Place)));
            self.pages.0.push(vec![None; PAGE_RECORDS].into());
        }
        let place = self.free.pop().expect("a page has just been added");
        let footprint = Footprint::of(&record);
        self.views.keep(record.key, || None, |_| ());
        self.places.insert(record.key, place);
        *self.pages.cell_mut(place) = Some(record);
        self.reindex(place, Footprint::default(), footprint);
        place
    }

    /// Changes a record, and removes it if that leaves nothing to know.
    pub(super) fn update(&mut self, now: Duration, place: Place, change: impl FnOnce(&mut Record)) {
        let record = self.keep_whole(place);
        let before = Footprint::of(record);
        change(record);
        let after = Footprint::of(record);
        self.reindex(place, before, after);
        if matches!(after.idle, Some((Kind::NoAnswer, until)) if until <= now) {
            self.remove(now, place);
        }
    }

    /// Ends a hold of the record.
    pub(super) fn close(
        &mut self,
        now: Duration,
        place: Place,
        (lease, slot): (LeaseId, Slot),
        was_admitted: bool,
    ) {
        if was_admitted && self.at(place).is_held_with_body_by(lease, slot) {
            self.succeed(now, place);
        }
        self.update(now, place, |it| it.close(now, lease, slot, was_admitted));
    }

    fn reindex(&mut self, place: Place, before: Footprint, after: Footprint) {
        let &Record { key, tenant, .. } = self.at(place);
        self.room.replace(tenant.into(), before.charge, after.charge);
        match (before.charge.cancels, after.charge.cancels) {
            (0, 1) => _ = self.cancelled.insert(key),
            (1, 0) => _ = self.cancelled.remove(&key),
            _ => {}
        }
        if before.choice_of != after.choice_of {
            let entry = |BodyDigest(body)| (key.family(), body, key);
            if let Some(body) = before.choice_of {
                self.choices.remove(&entry(body));
            }
            self.choices.extend(after.choice_of.map(entry));
        }
        if let Some((kind, until)) = before.idle {
            self.idle[kind as usize].remove(&(until, key));
        }
        if let Some((kind, until)) = after.idle {
            self.idle[kind as usize].insert((until, key));
        }
    }
}

/// Forgetting.
impl Records {
    /// Leaves a tombstone for the record's answer, if that has begun. The answer must go next.
    pub(super) fn bury(&mut self, now: Duration, place: Place) {
        let record = self.at(place);
        if let Some(answer) = record.begun() {
            let (name, payer) = ((record.key, answer.body), record.tenant.into());
            self.tombstones.add(now, name, payer, &mut self.room);
        }
    }

    /// The record's successor, if it has one, can no longer be refused. So the answer that it kept goes.
    pub(super) fn succeed(&mut self, now: Duration, place: Place) {
        if self.at(place).successor.is_some() {
            self.bury(now, place);
            self.update(now, place, Record::succeed);
        }
    }

    fn remove(&mut self, now: Duration, place: Place) {
        self.bury(now, place);
        self.reindex(place, Footprint::of(self.at(place)), Footprint::default());
        let key = self.keep_whole(place).key;
        self.places.remove(&key);
        *self.pages.cell_mut(place) = None;
        self.free.push(place);
    }

    /// Removes the oldest of that kind, if its minute has been over for so long. False if it has not.
    fn remove_oldest(&mut self, now: Duration, kind: Kind, over_for: Duration) -> bool {
        let oldest = self.idle[kind as usize].first().filter(|(until, _)| *until + over_for <= now);
        let place = oldest.and_then(|&(_, key)| self.find(key));
        place.map(|it| self.remove(now, it)).is_some()
    }

    /// Forgets what has had its time, now that table time has moved on from `earlier`.
    pub(super) fn expire(&mut self, earlier: Duration, now: Duration, settings: Settings) {
        self.tombstones.sweep(earlier, now, &mut self.room);
        for kind in Kind::ALL {
            let kept_for = match kind {
                Kind::NoAnswer => Duration::ZERO,
                Kind::Finished | Kind::Unfinished => settings.keep_answers.saturating_sub(MEMORY),
            };
            (0..FORGOTTEN_PER_ENTRY_MAX).all(|_| self.remove_oldest(now, kind, kept_for));
        }
        self.evict(now, 0, settings, FORGOTTEN_PER_ENTRY_MAX);
    }

    /// Forgets answers that are past their minute, if room for so many more bytes is short.
    pub(super) fn make_room(&mut self, now: Duration, bytes: u64, settings: Settings) {
        self.evict(now, bytes, settings, FORGOTTEN_PER_COMMAND_MAX);
    }

    fn evict(&mut self, now: Duration, bytes: u64, settings: Settings, count_max: usize) {
        (0..count_max).all(|_| {
            !self.room.is_ample(bytes, settings)
                && Kind::ALL.into_iter().any(|it| self.remove_oldest(now, it, Duration::ZERO))
        });
    }
}

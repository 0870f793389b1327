//! Streams that have left the batch, for whatever reason, and may yet be wanted.
//!
//! They are only a cache: the ID table has every token that was delivered, so a prefill makes up for a
//! stream that is gone. Its pages are cached too, so parking costs the pool nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{CallerId, Detach, Logprobs, Owner, RESUME_WINDOW, RequestKey, StreamId};
use rustc_hash::FxHashMap;

use super::answer::{Answer, Reader};
use crate::budget::Budget;

/// At peak load it is a few MiB.
const LOG_BYTES_MAX: usize = 32 << 20;

/// A record's entries in the maps and the budget, roughly.
const INDEX_BYTES: usize = 320;

pub struct ParkedStream<P> {
    pub answer: Answer,
    /// What its worker needs in order to resume it.
    pub remains: P,
}

pub struct Parked<P> {
    /// By serial, and so oldest first.
    records: BTreeMap<u64, Record<P>>,
    serials: u64,
    by_owner: FxHashMap<Owner, u64>,
    by_stream: BTreeMap<StreamId, u64>,
    logs: Budget,
}

struct Record<P> {
    parked_at: Duration,
    stream: Box<ParkedStream<P>>,
}

impl<P> Default for Parked<P> {
    fn default() -> Self {
        Self {
            records: BTreeMap::new(),
            serials: 0,
            by_owner: FxHashMap::default(),
            by_stream: BTreeMap::new(),
            logs: Budget::default(),
        }
    }
}

impl<P> Parked<P> {
    pub fn len(&self) -> usize {
        self.by_owner.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_owner.is_empty()
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Answer> + Clone {
        self.records.values().rev().map(|record| &record.stream.answer)
    }

    pub fn insert(&mut self, now: Duration, mut stream: ParkedStream<P>) {
        stream.answer.log.tokens.shrink_to_fit();
        stream.answer.log.logprobs.iter_mut().for_each(|it| it.0.shrink_to_fit());
        self.serials += 1;
        let (serial, Answer { id, owner, account, .. }) = (self.serials, &stream.answer);
        self.by_owner.insert(*owner, serial);
        self.by_stream.insert(*id, serial);
        self.logs.charge(account.tenant, serial, stream.log_bytes());
        self.records.insert(serial, Record { parked_at: now, stream: Box::new(stream) });
        while let Some(victim) = self.logs.victim(LOG_BYTES_MAX) {
            self.take(victim);
        }
    }

    /// Notes that this gateway has gone, so that the resumes of its streams count as admitted.
    pub fn orphan(&mut self, caller: CallerId) {
        for record in self.records.values_mut() {
            if record.stream.answer.owner.caller == caller {
                record.stream.answer.reader = Reader::Detached { expires_at: record.expires_at() };
            }
        }
    }

    pub fn of_owner(&self, owner: Owner) -> Option<&ParkedStream<P>> {
        Some(&self.records[self.by_owner.get(&owner)?].stream)
    }

    pub fn named_by(&self, detach: &Detach) -> Option<&ParkedStream<P>> {
        Some(&self.records[&self.serial_of(detach.stream, detach.key)?].stream)
    }

    pub fn take_stream(&mut self, id: StreamId) -> Option<ParkedStream<P>> {
        Some(self.take(*self.by_stream.get(&id)?))
    }

    pub fn next_expiry(&self) -> Option<Duration> {
        self.records.values().next().map(Record::expires_at)
    }

    pub fn expire(&mut self, now: Duration) {
        while let Some((&oldest, record)) = self.records.first_key_value()
            && record.expires_at() <= now
        {
            self.take(oldest);
        }
    }

    fn serial_of(&self, id: StreamId, key: RequestKey) -> Option<u64> {
        self.by_stream.get(&id).copied().filter(|it| self.records[it].stream.answer.key == key)
    }

    fn take(&mut self, serial: u64) -> ParkedStream<P> {
        let stream = self.records.remove(&serial).expect("it is indexed").stream;
        let Answer { id, owner, account, .. } = &stream.answer;
        if self.by_owner.get(owner) == Some(&serial) {
            self.by_owner.remove(owner);
        }
        if self.by_stream.get(id) == Some(&serial) {
            self.by_stream.remove(id);
        }
        self.logs.refund(account.tenant, serial);
        *stream
    }
}

impl<P> Record<P> {
    /// In whole seconds, so that an idle worker does not wake for each.
    fn expires_at(&self) -> Duration {
        Duration::from_secs((self.parked_at + RESUME_WINDOW).as_secs() + 1)
    }
}

impl<P> ParkedStream<P> {
    fn log_bytes(&self) -> usize {
        let log = &self.answer.log;
        INDEX_BYTES
            + size_of::<Self>()
            + size_of_val(log.tokens.as_slice())
            + size_of_val(Logprobs::of(&log.logprobs))
    }
}

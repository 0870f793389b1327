//! Streams that have left the batch, for whatever reason, and may yet be wanted.
//!
//! A stream's last tokens may have died with its gateway, so its log is kept for another to adopt.
//! Its pages are only cached, so parking costs the pool nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::{BodyDigest, RequestKey};
use rustc_hash::FxHashMap;

use super::stream::Answer;
use crate::cache::Suspended;
use crate::outbox::Owner;

/// A client may resume for 30 s.
const KEPT_FOR: Duration = Duration::from_secs(35);

/// At peak load they take about 2 MiB.
const BYTES_MAX: usize = 32 << 20;

pub(super) struct ParkedStream {
    pub(super) answer: Answer,
    pub(super) sequence: Suspended,
}

#[derive(Default)]
pub(super) struct Parked {
    /// Oldest first. A stream that has been taken out leaves a hole, so that serials stay true.
    records: VecDeque<Record>,
    first_serial: u64,
    by_owner: FxHashMap<Owner, u64>,
    /// Of a request's attempts, the one that got furthest.
    by_key: BTreeMap<RequestKey, (u64, usize)>,
    bytes: usize,
}

struct Record {
    parked_at: Duration,
    stream: Option<Box<ParkedStream>>,
}

impl Parked {
    pub(super) fn len(&self) -> usize {
        self.by_owner.len()
    }

    /// `position` is how long its sequence had grown.
    pub(super) fn insert(&mut self, now: Duration, mut stream: ParkedStream, position: usize) {
        stream.answer.log.tokens.shrink_to_fit();
        let serial = self.first_serial + self.records.len() as u64;
        self.by_owner.insert(stream.answer.owner, serial);
        let Answer { key, body, .. } = stream.answer;
        if self.of_request(key, body).is_none() || position >= self.by_key[&key].1 {
            self.by_key.insert(key, (serial, position));
        }
        self.bytes += size_of::<Record>() + stream.bytes();
        self.records.push_back(Record { parked_at: now, stream: Some(Box::new(stream)) });
        self.expire(now);
    }

    pub(super) fn of_owner(&self, owner: Owner) -> Option<&ParkedStream> {
        self.get(*self.by_owner.get(&owner)?)
    }

    pub(super) fn of_request(&self, key: RequestKey, body: BodyDigest) -> Option<&ParkedStream> {
        self.get(self.by_key.get(&key)?.0).filter(|stream| stream.answer.body == body)
    }

    /// Leaves it only its log.
    pub(super) fn take_sequence(&mut self, owner: Owner) -> Option<Suspended> {
        let place = self.by_owner.get(&owner)? - self.first_serial;
        let sequence = std::mem::take(&mut self.records[place as usize].stream.as_mut()?.sequence);
        self.bytes -= sequence.heap_bytes();
        Some(sequence)
    }

    pub(super) fn take_request(&mut self, key: RequestKey) -> Option<ParkedStream> {
        self.take(self.by_key.get(&key)?.0)
    }

    pub(super) fn expire(&mut self, now: Duration) {
        while self.expires_at().is_some_and(|at| at <= now) || self.bytes > BYTES_MAX {
            self.take(self.first_serial);
            self.records.pop_front();
            self.bytes -= size_of::<Record>();
            self.first_serial += 1;
        }
    }

    /// In whole seconds, so that an idle worker does not wake for each.
    pub(super) fn expires_at(&self) -> Option<Duration> {
        Some(Duration::from_secs((self.records.front()?.parked_at + KEPT_FOR).as_secs() + 1))
    }

    fn get(&self, serial: u64) -> Option<&ParkedStream> {
        self.records.get(serial.checked_sub(self.first_serial)? as usize)?.stream.as_deref()
    }

    fn take(&mut self, serial: u64) -> Option<ParkedStream> {
        let stream = self.records[(serial - self.first_serial) as usize].stream.take()?;
        let Answer { owner, key, .. } = &stream.answer;
        if self.by_owner.get(owner) == Some(&serial) {
            self.by_owner.remove(owner);
        }
        if self.by_key.get(key).is_some_and(|furthest| furthest.0 == serial) {
            self.by_key.remove(key);
        }
        self.bytes -= stream.bytes();
        Some(*stream)
    }
}

impl ParkedStream {
    fn bytes(&self) -> usize {
        let log = &self.answer.log;
        let log_bytes = log.earlier.0.len() + size_of_val(log.tokens.as_slice());
        size_of::<Self>() + log_bytes + self.sequence.heap_bytes()
    }
}

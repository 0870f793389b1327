//! Streams that have left the batch, for whatever reason, and may yet be wanted.
//!
//! A stream's last tokens may have died with its gateway, so its log is kept for another to take over.
//! Its pages are only cached, so parking costs the pool nothing. Logs and lists of pages have
//! separate budgets: a prefill makes up for a lost list, but a lost log has to be generated again.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{
    CallerId, Detach, Failure, GRACE_MAX, LOG_LIFETIME, Logprobs, Owner, Park, ParkedLog, Priority,
    Reply, RequestKey, Standing, StreamId,
};
use rustc_hash::FxHashMap;

use super::answer::{Answer, Reader};
use crate::budget::Budget;

/// At peak load each is a few MiB.
const LOG_BYTES_MAX: usize = 32 << 20;
const PAGE_LIST_BYTES_MAX: usize = 16 << 20;

/// A record's entries in the maps and the budgets, roughly.
const INDEX_BYTES: usize = 320;

/// What an engine needs to find a parked stream's pages in its cache. The default finds none.
pub trait PageList: Default {
    fn heap_bytes(&self) -> usize;
}

/// For an engine that cannot go on with a stream that has stopped.
impl PageList for () {
    fn heap_bytes(&self) -> usize {
        0
    }
}

pub struct ParkedStream<P> {
    pub answer: Answer,
    pub pages: P,
}

pub struct Parked<P> {
    /// By serial, and so oldest first.
    records: BTreeMap<u64, Record<P>>,
    serials: u64,
    by_owner: FxHashMap<Owner, u64>,
    by_stream: BTreeMap<StreamId, u64>,
    logs: Budget,
    page_lists: Budget,
    /// None expires before then, since a gateway that has gone cannot say which are still wanted.
    kept_until: Duration,
    /// For so much longer, a log that has expired stays unless its room is needed.
    grace: Duration,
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
            logs: Budget::new(LOG_BYTES_MAX),
            page_lists: Budget::new(PAGE_LIST_BYTES_MAX),
            kept_until: Duration::ZERO,
            grace: Duration::ZERO,
        }
    }
}

impl<P: PageList> Parked<P> {
    /// For an engine that samples. A worker cannot tell whose clients are unable to renew their logs.
    pub fn allow_grace(&mut self) {
        self.grace = GRACE_MAX;
    }

    pub fn clear(&mut self) {
        *self = Self { grace: self.grace, ..Self::default() };
    }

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
        if !stream.answer.is_attached() {
            self.logs.spare(account.tenant, serial);
        }
        self.page_lists.charge(account.tenant, serial, stream.pages.heap_bytes());
        self.records.insert(serial, Record { parked_at: now, stream: Box::new(stream) });
        while let Some(victim) = self.logs.victim() {
            self.take(self.expired_by(now).unwrap_or(victim));
        }
        while let Some(victim) = self.page_lists.victim() {
            self.take_pages(victim);
        }
    }

    /// Takes the log of a stream that ran elsewhere. With no pages, it cannot go on here.
    pub fn take_in(&mut self, now: Duration, caller: CallerId, park: Park) -> Reply {
        let answer = Answer {
            id: park.stream,
            account: park.account(),
            standing: Standing::default(),
            key: park.key,
            owner: Owner { caller, attempt: park.attempt },
            reader: Reader::Detached { expires_at: now + LOG_LIFETIME },
            log: ParkedLog { earlier: park.log, finish: park.finish, ..ParkedLog::default() },
            max_tokens: 0,
            ignore_eos: false,
            reopens: None,
        };
        self.insert(now, ParkedStream { answer, pages: P::default() });
        Reply::Parked(park.attempt)
    }

    /// That stream is about to make tokens. If it [reopens](baton_protocol::Reserve::reopens) one, it takes its place.
    pub fn reopen(&mut self, answer: &mut Answer) -> Result<(), Failure> {
        let Some(takeovers) = answer.reopens else { return Ok(()) };
        let serial = self.serial_of(answer.id, answer.key);
        let serial = serial.filter(|it| self.records[it].stream.answer.takeovers() == takeovers);
        self.take(serial.ok_or(Failure::Detached)?);
        answer.log.takeovers = answer.reopens.take();
        Ok(())
    }

    /// A client has yet to read some of it, or is waiting for more.
    pub fn keep(&mut self, now: Duration, id: StreamId, priority: Option<Priority>) {
        let Some(mut stream) = self.take_stream(id) else { return };
        if priority != Some(Priority::New) {
            stream.answer.reader = Reader::Detached { expires_at: now + LOG_LIFETIME };
        }
        self.insert(now, stream);
    }

    /// That gateway has gone, so these may be the only copies of its logs.
    pub fn orphan(&mut self, caller: CallerId, resumable_until: Duration) {
        self.kept_until = resumable_until;
        for (&serial, Record { stream, .. }) in &mut self.records {
            if stream.answer.owner.caller == caller {
                stream.answer.reader = Reader::Detached { expires_at: resumable_until };
                self.logs.spare(stream.answer.account.tenant, serial);
            }
        }
    }

    pub fn of_owner(&self, owner: Owner) -> Option<&ParkedStream<P>> {
        Some(&self.records[self.by_owner.get(&owner)?].stream)
    }

    pub fn named_by(&self, detach: &Detach) -> Option<&ParkedStream<P>> {
        Some(&self.records[&self.serial_of(detach.stream, detach.key)?].stream)
    }

    pub fn answer_named_by(&mut self, detach: &Detach) -> Option<&mut Answer> {
        let serial = self.serial_of(detach.stream, detach.key)?;
        Some(&mut self.records.get_mut(&serial)?.stream.answer)
    }

    /// Leaves it only its log.
    pub fn take_page_list(&mut self, owner: Owner) -> Option<P> {
        Some(self.take_pages(*self.by_owner.get(&owner)?))
    }

    pub fn take_stream(&mut self, id: StreamId) -> Option<ParkedStream<P>> {
        Some(self.take(*self.by_stream.get(&id)?))
    }

    pub fn expire(&mut self, now: Duration) {
        while let Some(oldest) = self.expired_by(now.saturating_sub(self.grace)) {
            self.take(oldest);
        }
    }

    pub fn expires_at(&self) -> Option<Duration> {
        Some(self.records.values().next()?.expires_at().max(self.kept_until) + self.grace)
    }

    /// The oldest, if its lifetime was over by then.
    fn expired_by(&self, time: Duration) -> Option<u64> {
        let (&oldest, record) = self.records.first_key_value()?;
        (record.expires_at().max(self.kept_until) <= time).then_some(oldest)
    }

    fn serial_of(&self, id: StreamId, key: RequestKey) -> Option<u64> {
        self.by_stream.get(&id).copied().filter(|it| self.records[it].stream.answer.key == key)
    }

    fn take_pages(&mut self, serial: u64) -> P {
        let stream = &mut self.records.get_mut(&serial).expect("it is indexed").stream;
        self.page_lists.refund(stream.answer.account.tenant, serial);
        std::mem::take(&mut stream.pages)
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
        self.page_lists.refund(account.tenant, serial);
        *stream
    }
}

impl<P> Record<P> {
    /// In whole seconds, so that an idle worker does not wake for each.
    fn expires_at(&self) -> Duration {
        Duration::from_secs((self.parked_at + LOG_LIFETIME).as_secs() + 1)
    }
}

impl<P: PageList> ParkedStream<P> {
    fn log_bytes(&self) -> usize {
        let log = &self.answer.log;
        INDEX_BYTES
            + size_of::<Self>()
            + log.earlier.0.len()
            + size_of_val(log.tokens.as_slice())
            + size_of_val(Logprobs::of(&log.logprobs))
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{AttemptId, Tenant};

    use super::*;

    #[test]
    fn a_log_that_has_only_grace_left_makes_room_before_any_tenants_newer_ones() {
        let (mut parked, later) = (Parked::<()>::default(), 2 * LOG_LIFETIME);
        parked.allow_grace();
        for (id, tenant, now) in [(1, 1, Duration::ZERO), (2, 2, later), (3, 2, later)] {
            parked.expire(now);
            assert_eq!(parked.len() as u64, id - 1);
            let mut log = ParkedLog::default().earlier;
            log.0 = vec![0; LOG_BYTES_MAX / 3];
            let (tenant, key) = (Tenant([tenant; 16]), RequestKey([0; 16]));
            let park = Park {
                attempt: AttemptId(id),
                stream: StreamId(id),
                tenant,
                key,
                log,
                finish: None,
            };
            parked.take_in(now, CallerId(0), park);
        }
        assert_eq!(Vec::from_iter(parked.newest_first().map(|it| it.id.0)), [3, 2]);
        parked.expire(parked.expires_at().unwrap());
        assert!(parked.is_empty());
    }
}

//! The backups that a gateway keeps for others.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use baton_protocol::peer::{Backup, Log, Sender};
use baton_protocol::table::{LeaseId, Version};
use baton_protocol::{BodyDigest, Logprobs, RESUME_WINDOW, RequestKey, TokenId};
use rustc_hash::FxHashMap;

/// A log is kept for so long after its last token or reminder. Its client may take a while to notice the loss.
pub(crate) const LIFETIME: Duration = RESUME_WINDOW.saturating_add(Duration::from_secs(10));
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

/// Longer logs may fill only three quarters of the store, so that a few cannot keep out many.
const SHORT_LOG_BYTES_MAX: usize = 64 << 10;
const ENTRY_BYTES: usize = 256;

/// Each report of a gap has the whole log sent again, so the next waits until that should have come.
const GAP_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Only a sampled answer's has a version.
type Name = (RequestKey, BodyDigest, Option<Version>);

/// When it is full, the logs of requests that have ended are dropped, and then running ones stop growing.
/// One that has stopped without an end is never dropped early, since its gateway may be lost.
pub(crate) struct Store {
    /// Keys are keyed hashes, so no client can make them collide.
    entries: FxHashMap<Name, Box<Entry>>,
    /// In the order in which they ended. Some may have gone on since.
    ended: VecDeque<Name>,
    /// The gateways that depend on it, each with when it last called.
    senders: BTreeMap<LeaseId, Duration>,
    bytes: usize,
    bytes_max: usize,
    swept_at: Duration,
}

#[derive(Default)]
pub(crate) struct Entry {
    pub(crate) log: Log,
    /// That of its [sample](baton_protocol::peer::Sample).
    pub(crate) shared_tokens: Option<u32>,
    extended_at: Duration,
    has_ended: bool,
    is_recalled: bool,
    reports_gaps_from: Duration,
}

/// What the sender of a backup is to be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Notice {
    /// The tokens before these are missing.
    Gap,
    /// Another gateway has been given this sample.
    Recalled,
}

impl Store {
    /// For a gateway that has that much for prompts and answers. A sixth of the default holds 25,000 ordinary logs.
    pub(crate) fn new(memory_bytes: usize) -> Self {
        Self {
            entries: FxHashMap::default(),
            ended: VecDeque::new(),
            senders: BTreeMap::new(),
            bytes: 0,
            bytes_max: memory_bytes / 6,
            swept_at: Duration::ZERO,
        }
    }

    pub(crate) fn extend(&mut self, now: Duration, backup: &Backup) -> Result<(), Notice> {
        let name = (backup.key, backup.body, backup.sample.as_ref().map(|it| it.version));
        if backup.has_ended == Some(true) {
            if self.entries.get_mut(&name).is_some_and(|it| !mem::replace(&mut it.has_ended, true))
            {
                self.ended.push_back(name);
            }
            return Ok(());
        }
        let (more, long_max) = (2 * bytes_of_backup(backup), self.bytes_max / 4 * 3);
        self.drop_ended_down_to(long_max.saturating_sub(more));
        let before = self.entries.get(&name).map_or(0, |it| it.bytes());
        let bytes_max = if before + more > SHORT_LOG_BYTES_MAX { long_max } else { self.bytes_max };
        if self.bytes + more > bytes_max {
            return Ok(());
        }
        let entry = self.entries.entry(name).or_default();
        let result = entry.extend(now, backup);
        self.bytes = self.bytes - before + entry.bytes();
        result
    }

    pub(crate) fn note_sender(&mut self, now: Duration, sender: Sender) {
        match sender.releases_holder {
            true => self.senders.remove(&sender.lease),
            false => self.senders.insert(sender.lease, now),
        };
    }

    /// Whether it may have the only backup of some answer. A sender that has fallen silent may be lost.
    pub(crate) fn is_needed(&self) -> bool {
        !self.senders.is_empty()
    }

    /// A sample that has been recalled is extended no more.
    pub(crate) fn recall(&mut self, name @ (.., version): Name) -> Option<&Entry> {
        let entry = self.entries.get_mut(&name)?;
        entry.is_recalled = version.is_some();
        Some(entry)
    }

    pub(crate) fn tick(&mut self, now: Duration) {
        self.senders.retain(|_, called_at| now <= *called_at + LIFETIME);
        if now > self.swept_at + SWEEP_INTERVAL {
            let expired = self.entries.extract_if(|_, it| now > it.extended_at + LIFETIME);
            self.bytes -= expired.map(|(_, it)| it.bytes()).sum::<usize>();
            let is_stale = |name: &mut Name| self.entries.get(name).is_none_or(|it| !it.has_ended);
            while self.ended.pop_front_if(is_stale).is_some() {}
            self.swept_at = now;
        }
    }

    fn drop_ended_down_to(&mut self, bytes: usize) {
        while self.bytes + self.ended.len() * size_of::<Name>() > bytes
            && let Some(name) = self.ended.pop_front()
        {
            if self.entries.get(&name).is_some_and(|it| it.has_ended) {
                self.bytes -= self.entries.remove(&name).expect("it was found").bytes();
            }
        }
    }
}

impl Entry {
    fn extend(&mut self, now: Duration, backup: &Backup) -> Result<(), Notice> {
        (self.extended_at, self.has_ended) = (now, false);
        let log = &mut self.log;
        if self.is_recalled {
            return Err(Notice::Recalled);
        } else if log.origin != backup.origin {
            *log = Log { origin: backup.origin, ..Log::default() };
        }
        let Some(known) = log.tokens.len().checked_sub(backup.start as usize) else {
            if now < self.reports_gaps_from {
                return Ok(());
            }
            self.reports_gaps_from = now + GAP_REPORT_INTERVAL;
            return Err(Notice::Gap);
        };
        let Some(new) = backup.tokens.get(known..) else { return Ok(()) };
        log.tokens.extend_from_slice(new);
        if let Some(sample) = &backup.sample {
            let logprobs = Logprobs::of(&sample.logprobs);
            let per_token = logprobs.len() / backup.tokens.len().max(1);
            Logprobs::append(&mut log.logprobs, &logprobs[known * per_token..]);
            log.finish = log.finish.or(sample.finish);
            self.shared_tokens = Some(sample.shared_tokens);
        }
        Ok(())
    }

    /// A vector may have room for twice what it holds.
    fn bytes(&self) -> usize {
        ENTRY_BYTES + 2 * size_of::<TokenId>() * self.log.weight()
    }
}

/// More than it takes in a frame.
pub(super) fn bytes_of_backup(backup: &Backup) -> usize {
    let logprobs = backup.sample.as_ref().map_or(0, |it| size_of_val(Logprobs::of(&it.logprobs)));
    ENTRY_BYTES + size_of_val(&*backup.tokens) + logprobs
}

#[cfg(test)]
mod tests {
    use baton_protocol::peer::Sample;
    use baton_protocol::table::Id;
    use baton_protocol::{Logprob, Tenant};

    use super::*;
    use crate::admission::MEMORY_BYTES_DEFAULT;

    fn backup(id: u32, tokens: std::ops::Range<u32>) -> Backup {
        Backup {
            key: Id::new(Tenant::named(b""), &id.to_string()).key,
            body: BodyDigest::of("", b""),
            origin: None,
            start: tokens.start,
            tokens: tokens.map(TokenId).collect(),
            sample: None,
            has_ended: None,
        }
    }

    fn length(store: &mut Store, id: u32) -> Option<usize> {
        let Backup { key, body, .. } = backup(id, 0..0);
        store.recall((key, body, None)).map(|it| it.log.tokens.len())
    }

    #[test]
    fn a_backup_takes_each_token_once_has_no_gap_and_outlasts_the_time_for_a_resume() {
        let mut store = Store::new(MEMORY_BYTES_DEFAULT);
        let taken = [0..4, 2..8, 12..16, 0..4]
            .map(|it| store.extend(Duration::ZERO, &backup(0, it)).is_ok());
        assert_eq!((taken, length(&mut store, 0)), ([true, true, false, true], Some(8)));
        store.tick(RESUME_WINDOW * 11 / 10);
        assert_eq!(length(&mut store, 0), Some(8));
        store.tick(RESUME_WINDOW * 22 / 10);
        assert_eq!(length(&mut store, 0), None);
    }

    #[test]
    fn a_gap_is_reported_again_only_once_the_log_should_have_come() {
        let mut store = Store::new(MEMORY_BYTES_DEFAULT);
        let at = |ms| store.extend(Duration::from_millis(ms), &backup(0, 4..8));
        assert_eq!([0, 900, 1000].map(at), [Err(Notice::Gap), Ok(()), Err(Notice::Gap)]);
    }

    #[test]
    fn a_sample_keeps_its_logprobs_and_is_apart_from_other_versions_until_it_is_recalled() {
        let [first, second] = [1, 2].map(|it| Version::first_of(LeaseId::new(it)));
        let logprobs = |tokens: &[TokenId]| {
            let of = |&token| [Logprob { token, value: -1.0 }; 2];
            Vec::from_iter(tokens.iter().flat_map(of))
        };
        let sample = |version, tokens| {
            let backup = backup(0, tokens);
            let logprobs = Logprobs::boxed(logprobs(&backup.tokens));
            Backup {
                sample: Some(Sample { version, shared_tokens: 0, finish: None, logprobs }),
                ..backup
            }
        };
        let mut store = Store::new(MEMORY_BYTES_DEFAULT);
        for backup in [sample(first, 0..2), sample(second, 0..9), sample(first, 1..4)] {
            store.extend(Duration::ZERO, &backup).unwrap();
        }
        let Backup { key, body, tokens, .. } = backup(0, 0..4);
        let log = &store.recall((key, body, Some(first))).unwrap().log;
        assert_eq!((&log.tokens, Logprobs::of(&log.logprobs)), (&tokens, &*logprobs(&tokens)));
        let next = [sample(first, 4..5), sample(second, 9..10)];
        assert_eq!(
            next.map(|it| store.extend(Duration::ZERO, &it)),
            [Err(Notice::Recalled), Ok(())]
        );
    }

    #[test]
    fn a_lost_gateways_logs_stay_however_many_others_come_and_end() {
        let mut store = Store::new(MEMORY_BYTES_DEFAULT);
        let (lost, running, all) = (5000, 10_000, 100_000);
        for id in 0..all {
            store.extend(Duration::ZERO, &backup(id, 0..300)).unwrap();
            if id >= lost + running {
                let end = Backup { has_ended: Some(true), ..backup(id - running, 300..300) };
                store.extend(Duration::ZERO, &end).unwrap();
            }
        }
        assert!((0..lost).chain(all - running..all).all(|id| length(&mut store, id) == Some(300)));
        assert_eq!(length(&mut store, lost), None);
    }

    #[test]
    fn long_logs_stop_coming_in_while_there_is_room_for_short_ones() {
        let mut store = Store::new(MEMORY_BYTES_DEFAULT);
        (0..100).for_each(|id| _ = store.extend(Duration::ZERO, &backup(id, 0..100_000)));
        (100..9000).for_each(|id| _ = store.extend(Duration::ZERO, &backup(id, 0..300)));
        let lengths = [0, 99, 5000, 8999].map(|id| length(&mut store, id));
        assert_eq!(lengths, [Some(100_000), None, Some(300), None]);
    }
}

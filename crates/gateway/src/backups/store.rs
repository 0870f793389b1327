//! The backups that a gateway keeps for others.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use baton_ids::Grace;
use baton_protocol::peer::{Backup, Log, Receipt, Sender};
use baton_protocol::table::LeaseId;
use baton_protocol::{LOG_LIFETIME, Logprobs, RESUME_WINDOW, TokenId};
use rustc_hash::FxHashMap;

use super::pieces::{ANY_VERSION, Name, length_after};

/// A lost gateway's backups are sought for so long. Its clients may take a while to notice the loss.
pub(crate) const RECALL_WINDOW: Duration = RESUME_WINDOW.saturating_add(Duration::from_secs(10));
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

/// Longer logs may fill only three quarters of the store, so that a few cannot keep out many.
const SHORT_LOG_BYTES_MAX: usize = 64 << 10;
const ENTRY_BYTES: usize = 256;

/// A log is kept for [`LOG_LIFETIME`] after its last token, reminder or recall, and a sampled one through any [`Grace`].
///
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
struct Entry {
    log: Log,
    /// So many may have been delivered before the backup was begun. With fewer it proves nothing.
    tokens_min: usize,
    used_at: Duration,
    has_ended: bool,
    /// It expired with no word of its end. Its gateway may be lost, and the table then keeps its record.
    is_abandoned: bool,
    is_recalled: bool,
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

    pub(crate) fn extend(&mut self, now: Duration, piece: &Backup) -> Receipt {
        let name = Name::of(piece);
        let tokens_min = match &piece.sample {
            // The owner of a sample that does not say this delivers past its backup.
            Some(sample) if name.version != ANY_VERSION => sample.log_tokens,
            _ => Some(0),
        };
        let Some(tokens_min) = tokens_min else { return Receipt::NoRoom };
        let (more, long_max) = (2 * bytes_of_backup(piece), self.bytes_max / 4 * 3);
        self.drop_ended_down_to(long_max.saturating_sub(more));
        let is_empty = length_after(piece) == piece.start as usize;
        let mut before = 0;
        if let Some(entry) = self.entries.get_mut(&name) {
            let has_ended = piece.has_ended == Some(true);
            if !mem::replace(&mut entry.has_ended, has_ended) && has_ended {
                self.ended.push_back(name);
            }
            (before, entry.used_at, entry.is_abandoned) = (entry.bytes(), now, false);
            match () {
                () if entry.is_recalled => return Receipt::Recalled,
                () if piece.start as usize > entry.tokens_for(piece) => return Receipt::Missing,
                () if is_empty => return Receipt::Held,
                () => {}
            }
        }
        // A running backup that is refused costs its owner a swap, so new ones are refused first.
        let is_new = before == 0;
        let spare = if is_new { self.bytes_max / 32 } else { 0 };
        let bytes_max = if before + more > SHORT_LOG_BYTES_MAX { long_max } else { self.bytes_max };
        if self.bytes + more > bytes_max.min(self.bytes_max - spare) {
            return Receipt::NoRoom;
        } else if is_new && (piece.start > 0 || is_empty) {
            return Receipt::Missing;
        }
        let new = || Entry { tokens_min: tokens_min as usize, used_at: now, ..Entry::default() };
        let entry = self.entries.entry(name).or_insert_with(|| Box::new(new()));
        entry.extend(piece);
        self.bytes = self.bytes - before + entry.bytes();
        Receipt::Held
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

    /// Freezes a sampled answer's backup, so that its owner can deliver no more than this.
    pub(crate) fn recall(&mut self, now: Duration, name: Name) -> Option<&Log> {
        let entry =
            self.entries.get_mut(&name).filter(|it| it.log.tokens.len() >= it.tokens_min)?;
        (entry.is_recalled, entry.used_at) = (name.version != ANY_VERSION, now);
        Some(&entry.log)
    }

    pub(crate) fn tick(&mut self, now: Duration, grace: Grace) {
        self.senders.retain(|_, called_at| now <= *called_at + RECALL_WINDOW);
        if now > self.swept_at + SWEEP_INTERVAL {
            let expired = self.entries.extract_if(|&name, it| {
                let expires_at = it.used_at + LOG_LIFETIME;
                // From then on it is the first to make room.
                if now > expires_at && !mem::replace(&mut it.has_ended, true) {
                    self.ended.push_front(name);
                    it.is_abandoned = true;
                }
                let is_graced = grace.covers(now, expires_at)
                    || (it.is_abandoned && now < expires_at + baton_protocol::GRACE_MAX);
                now > expires_at && !(name.version != ANY_VERSION && is_graced)
            });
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
    /// How many of its tokens that piece can follow. Other weights may generate a deterministic answer again.
    fn tokens_for(&self, piece: &Backup) -> usize {
        if self.log.origin == piece.origin { self.log.tokens.len() } else { 0 }
    }

    fn extend(&mut self, piece: &Backup) {
        let log = &mut self.log;
        if log.origin != piece.origin {
            *log = Log { origin: piece.origin, ..Log::default() };
        }
        let known = log.tokens.len() - piece.start as usize;
        let Some(new) = piece.tokens.get(known..) else { return };
        log.tokens.extend_from_slice(new);
        if let Some(sample) = &piece.sample {
            let logprobs = Logprobs::of(&sample.logprobs);
            let per_token = logprobs.len() / piece.tokens.len().max(1);
            Logprobs::append(&mut log.logprobs, &logprobs[known * per_token..]);
            log.finish = log.finish.or(sample.finish);
        }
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
    use baton_protocol::table::{Id, Version};
    use baton_protocol::{BodyDigest, Logprob, Tenant};

    use super::*;
    use crate::admission::MEMORY_BYTES_DEFAULT;

    const NOW: Duration = Duration::ZERO;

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
        store.recall(NOW, Name::of(&backup(id, 0..0))).map(|it| it.tokens.len())
    }

    fn sampled(lease: u64) -> Name {
        Name { version: Version::first_of(LeaseId::new(lease)), ..Name::of(&backup(0, 0..0)) }
    }

    fn log_of(length: u32) -> Log {
        let tokens = Vec::from_iter((0..length).map(TokenId));
        let logprobs = tokens.iter().flat_map(|&token| [Logprob { token, value: -1.0 }; 2]);
        Log { logprobs: Logprobs::boxed(logprobs.collect()), tokens, ..Log::default() }
    }

    fn first_piece(name: Name, tokens: std::ops::Range<u32>) -> Backup {
        name.pieces(&log_of(tokens.end), tokens.start as usize).next().unwrap()
    }

    #[test]
    fn a_backup_takes_each_token_once_has_no_gap_and_outlasts_its_id() {
        let mut store = Store::new(MEMORY_BYTES_DEFAULT);
        let taken =
            [0..4, 2..8, 12..16, 0..4].map(|it| store.extend(NOW, &backup(0, it)) == Receipt::Held);
        assert_eq!((taken, length(&mut store, 0)), ([true, true, false, true], Some(8)));
        store.tick(baton_ids::MEMORY, Grace::default());
        assert_eq!(length(&mut store, 0), Some(8));
        store.tick(LOG_LIFETIME + SWEEP_INTERVAL, Grace::default());
        assert_eq!(length(&mut store, 0), None);
    }

    #[test]
    fn a_sample_keeps_its_logprobs_and_is_apart_from_other_versions_until_it_is_recalled() {
        let (mut store, [first, second]) = (Store::new(MEMORY_BYTES_DEFAULT), [1, 2].map(sampled));
        for (name, tokens) in [(first, 0..2), (second, 0..9), (first, 1..4)] {
            assert_eq!(store.extend(NOW, &first_piece(name, tokens)), Receipt::Held);
        }
        let (log, whole) = (store.recall(NOW, first).unwrap(), log_of(4));
        assert_eq!(log.tokens, whole.tokens);
        assert_eq!(Logprobs::of(&log.logprobs), Logprobs::of(&whole.logprobs));
        let next = [first_piece(first, 4..5), first.reminder(), first_piece(second, 9..10)];
        let receipts = next.map(|it| store.extend(NOW, &it));
        assert_eq!(receipts, [Receipt::Recalled, Receipt::Recalled, Receipt::Held]);
    }

    #[test]
    fn a_long_sample_is_given_to_nobody_until_all_of_it_has_come() {
        let (mut store, name) = (Store::new(MEMORY_BYTES_DEFAULT), sampled(1));
        for piece in name.pieces(&log_of(10_000), 0) {
            assert!(store.recall(NOW, name).is_none());
            assert_eq!(store.extend(NOW, &piece), Receipt::Held);
        }
        assert_eq!(store.recall(NOW, name).unwrap().weight(), log_of(10_000).weight());
    }

    #[test]
    fn the_sample_of_an_owner_that_delivers_past_its_backup_is_not_kept() {
        let (mut store, name) = (Store::new(MEMORY_BYTES_DEFAULT), sampled(1));
        let mut piece = first_piece(name, 0..4);
        piece.sample.as_mut().unwrap().log_tokens = None;
        store.extend(NOW, &piece);
        assert!(store.recall(NOW, name).is_none());
    }

    #[test]
    fn a_lost_gateways_logs_stay_however_many_others_come_and_end() {
        let mut store = Store::new(MEMORY_BYTES_DEFAULT);
        let (lost, running, all) = (5000, 10_000, 100_000);
        for id in 0..all {
            assert_eq!(store.extend(NOW, &backup(id, 0..300)), Receipt::Held);
            if id >= lost + running {
                let end = Name::of(&backup(id - running, 0..0)).ending();
                assert_eq!(store.extend(NOW, &end), Receipt::Held);
            }
        }
        assert!((0..lost).chain(all - running..all).all(|id| length(&mut store, id) == Some(300)));
        assert_eq!(length(&mut store, lost), None);
    }

    #[test]
    fn long_logs_stop_coming_in_while_there_is_room_for_short_ones() {
        let mut store = Store::new(MEMORY_BYTES_DEFAULT);
        (0..100).for_each(|id| _ = store.extend(NOW, &backup(id, 0..100_000)));
        (100..9000).for_each(|id| _ = store.extend(NOW, &backup(id, 0..300)));
        let lengths = [0, 99, 5000, 8999].map(|id| length(&mut store, id));
        assert_eq!(lengths, [Some(100_000), None, Some(300), None]);
        assert_eq!(store.extend(NOW, &backup(8999, 0..300)), Receipt::NoRoom);
    }
}

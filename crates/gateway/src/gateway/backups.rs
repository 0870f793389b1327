//! The gateway's part in [`crate::backups`]: it sends its own, and holds those of others.

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::peer::{self, Backup, Log, Receipt, Sender};
use baton_protocol::table::Version;
use baton_protocol::{AttemptId, BodyDigest, RequestKey};

use super::from_clients::find_log;
use super::{Gateway, Phase};
use crate::backups::{ANY_VERSION, Name, Word, Words};
use crate::models::ModelId;

impl Gateway {
    pub(super) fn tend_backups(&mut self, now: Duration) {
        while let Some((holder, words)) = self.backups.take_overdue(now, self.clock.awake(now)) {
            self.hear_holder(now, &holder, words);
        }
        while let Some((holder, name)) = self.backups.next_orphan(now)
            && self.copy_ended_log(&holder, name)
        {
            self.backups.place_orphan(&holder);
        }
        let is_done = self.phase == Phase::Draining && !self.clients.has_readers();
        self.backups.tick(now, self.ids.grace(), is_done || self.phase == Phase::Stopped);
        self.send_backups(now);
    }

    pub(super) fn send_backups(&mut self, now: Duration) {
        self.backups.send(now, self.clock.awake(now), &mut self.peers);
    }

    /// Passes on what a holder has said of each piece.
    pub(super) fn hear_holder(&mut self, now: Duration, holder: &Arc<str>, words: Words) {
        for (name, word) in words {
            let Some(slot) = self.requests.find(name.key) else {
                if matches!(word, Word::Refused(Receipt::Missing)) {
                    self.copy_ended_log(holder, name);
                }
                continue;
            };
            self.requests
                .get_mut(slot)
                .into_iter()
                .for_each(|it| it.hear_holder(now, holder, name, word));
            // Nothing of a deterministic answer waits for good news.
            if name.version != ANY_VERSION || !matches!(word, Word::Held { is_leaving: false, .. })
            {
                self.update(now, slot, |_, _| {});
            }
        }
        for key in self.backups.take_choosers() {
            self.update_key(now, key, |_, _| {});
        }
    }

    /// A version whose request has ended delivers no more, so any number of holders may have its log.
    /// False if there is no time for that now.
    fn copy_ended_log(&mut self, holder: &Arc<str>, name: Name) -> bool {
        let cached =
            self.retry_cache.get(name.key).filter(|it| it.backup_name(name.key) == Some(name));
        let Some(cached) = cached else { return true };
        let has_time =
            self.models[ModelId::DEFAULT].admission.logs.may_send_log(cached.log.weight());
        if has_time {
            self.backups.extend(holder, name, &cached.log, 0);
        }
        has_time
    }

    pub(super) fn hold_backups(
        &mut self,
        now: Duration,
        id: AttemptId,
        backups: &[Backup],
        sender: Option<Sender>,
    ) -> peer::Reply {
        sender.into_iter().for_each(|it| self.backups.store.note_sender(now, it));
        let receipts = Vec::from_iter(backups.iter().map(|it| self.backups.store.extend(now, it)));
        let missing = backups.iter().zip(&receipts).filter(|(_, it)| **it == Receipt::Missing);
        let gaps = missing.map(|(it, _)| it.key).collect();
        let lease = Some(self.ids.lease());
        let is_leaving = (self.phase != Phase::Serving).then_some(true);
        peer::Reply::BackedUp { id, gaps, is_leaving, receipts: Some(receipts), lease }
    }

    /// Another gateway has refused a retry of that version's answer. That does not prolong a drain.
    pub(super) fn keep_wanted(&mut self, now: Duration, name: Name) {
        self.backups.store.extend(now, &name.reminder());
        if self.phase == Phase::Serving
            && self.retry_cache.get(name.key).is_some_and(|it| it.body == name.body)
        {
            self.keep_cached(now, name.key);
        }
    }

    pub(super) fn give_backup(
        &mut self,
        now: Duration,
        id: AttemptId,
        (key, body): (RequestKey, BodyDigest),
        version: Option<Version>,
    ) -> peer::Reply {
        let name = Name { key, body, version: version.unwrap_or(ANY_VERSION) };
        let held = self.backups.store.recall(now, name);
        // Any log of a deterministic answer will do, so it may be one of this gateway's own.
        let own = find_log(&self.requests, &self.retry_cache, key, body);
        let own = own.filter(|_| version.is_none());
        let found = held.into_iter().chain(own).max_by_key(|log| log.tokens.len());
        let logs = &mut self.models[ModelId::DEFAULT].admission.logs;
        let (log, version, is_put_off) = match found {
            Some(log) if logs.may_send_log(log.weight()) => (log.clone(), version, None),
            _ => (Log::default(), None, found.map(|_| true)),
        };
        peer::Reply::Recalled { id, key, body, log, is_put_off, version }
    }
}

//! The gateway's part in [`crate::backups`]: it sends its own, and holds those of others.

use std::time::Duration;

use baton_protocol::peer::{self, Backup, Log, Sender};
use baton_protocol::table::Version;
use baton_protocol::{AttemptId, BodyDigest, RequestKey};

use super::from_clients::find_log;
use super::{Gateway, Phase};
use crate::backups::{Extent, Notice};
use crate::models::ModelId;
use crate::request::Request;

impl Gateway {
    pub(super) fn tend_backups(&mut self, now: Duration) {
        while let Some(extents) = self.backups.take_overdue(now, self.clock.awake(now)) {
            self.release_samples(now, extents);
        }
        self.send_backups(now);
        let is_done = self.phase == Phase::Draining && !self.clients.has_readers();
        self.backups.tick(now, is_done || self.phase == Phase::Stopped, &mut self.peers);
    }

    pub(super) fn send_backups(&mut self, now: Duration) {
        self.backups.send(now, self.clock.awake(now), &mut self.peers);
    }

    pub(super) fn handle_backed_up(
        &mut self,
        now: Duration,
        id: AttemptId,
        gaps: Vec<RequestKey>,
        recalled: Vec<RequestKey>,
    ) {
        for key in recalled {
            self.update_key(now, key, Request::revoke_backup);
        }
        for key in gaps {
            let backup = self.whole_backup(key);
            self.backups.extend(backup);
        }
        let extents = self.backups.take_answered(id);
        self.release_samples(now, extents);
    }

    /// For a holder that lacks the start of that log, unless too many long ones have just been sent.
    fn whole_backup(&mut self, key: RequestKey) -> Option<Backup> {
        let open = self.requests.find(key).and_then(|slot| self.requests.get(slot));
        let ended = || {
            self.retry_cache.get(key).map(|it| (it.backup.as_deref().copied(), it.body, &it.log))
        };
        let (kind, body, log) =
            open.map(|it| (it.backup_kind(), it.body(), it.log())).or_else(ended)?;
        let logs = &mut self.models[ModelId::DEFAULT].admission.logs;
        kind.filter(|_| logs.may_send_log(log.weight())).map(|it| it.backup(key, body, log, 0))
    }

    pub(super) fn hold_backups(
        &mut self,
        now: Duration,
        id: AttemptId,
        backups: &[Backup],
        sender: Option<Sender>,
    ) -> peer::Reply {
        sender.into_iter().for_each(|it| self.backups.store.note_sender(now, it));
        let (mut gaps, mut recalled) = (Vec::new(), None::<Vec<_>>);
        for backup in backups {
            match self.backups.store.extend(now, backup) {
                Ok(()) => {}
                Err(Notice::Gap) => gaps.push(backup.key),
                Err(Notice::Recalled) => recalled.get_or_insert_default().push(backup.key),
            }
        }
        let is_leaving = (self.phase != Phase::Serving).then_some(true);
        peer::Reply::BackedUp { id, gaps, recalled, is_leaving }
    }

    pub(super) fn give_backup(
        &mut self,
        id: AttemptId,
        key: RequestKey,
        body: BodyDigest,
        version: Option<Version>,
    ) -> peer::Reply {
        let entry = self.backups.store.recall((key, body, version));
        let held = entry.map(|it| (&it.log, it.shared_tokens));
        // Any log of a deterministic answer will do, so it may be one of this gateway's own.
        let own = find_log(&self.requests, &self.retry_cache, key, body);
        let own = own.filter(|_| version.is_none()).map(|log| (log, None));
        let found = held.into_iter().chain(own).max_by_key(|(log, _)| log.tokens.len());
        let logs = &mut self.models[ModelId::DEFAULT].admission.logs;
        let (log, shared_tokens, is_put_off) = match found {
            Some((log, shared)) if logs.may_send_log(log.weight()) => (log.clone(), shared, None),
            _ => (Log::default(), None, found.map(|_| true)),
        };
        peer::Reply::Recalled { id, key, body, log, shared_tokens, is_put_off }
    }

    fn release_samples(&mut self, now: Duration, extents: Vec<Extent>) {
        for extent in extents {
            self.update_key(now, extent.key, |it, _| it.release_sample(&extent));
        }
    }
}

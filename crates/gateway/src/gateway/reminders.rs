//! Keeps every copy of an answer that has ended, while a client is still reading it or its other choices.
//! Through a drain, it keeps at least one.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::table::Owner;
use baton_protocol::{AttemptId, Call, Park, Priority, RequestKey};

use super::Gateway;
use crate::LinkId;
use crate::backups::{Choice, REMINDER_INTERVAL};
use crate::models::{Model, ModelId};

const REMINDERS_PER_TICK: usize = 128;

impl Gateway {
    pub(super) fn send_reminders(&mut self, now: Duration) {
        for _ in 0..REMINDERS_PER_TICK {
            let Some((client, key, model, stream)) = self.clients.pop_reminder(now) else { return };
            self.clients.remind_at(now + REMINDER_INTERVAL, client);
            self.keep_cached(now, key);
            let link = self.models[model].router.keep_log(now, &stream, Priority::Running);
            if self.retry_cache.get(key).is_some_and(|it| it.stream.id == stream.id) {
                self.park_ended_log(now, key, model, link);
            }
        }
    }

    /// Gives the log back to its decode, whose `link` may lead to a new process. If that one has gone or is going,
    /// a sampled answer's goes to another.
    fn park_ended_log(
        &mut self,
        now: Duration,
        key: RequestKey,
        model: ModelId,
        link: Option<LinkId>,
    ) {
        let cached = self.retry_cache.get_mut(key).filter(|it| it.log.finish.is_some());
        let Some((origin, cached)) = cached.and_then(|it| Some((it.log.origin?, it))) else {
            return;
        };
        let Model { router, admission, .. } = &mut self.models[model];
        // No request waits for the reply.
        let (attempt, stream) = (AttemptId(cached.stream.id.0), cached.stream.id);
        let must_move = cached.is_sampled && !link.is_some_and(|it| router.still_keeps_logs(it));
        let keeper = must_move.then(|| router.choose_keeper(origin.engine, attempt)).flatten();
        if let Some(link) = keeper.or(link).filter(|&it| cached.kept_on != Some(it))
            && router.takes_log(link, origin.engine)
            && admission.logs.may_send_log(cached.log.weight())
        {
            let (tenant, finish) = (cached.tenant, cached.log.finish);
            let log = self.cipher.seal_log(key, cached.prompt, &cached.log);
            router.tell(link, Call::Park(Park { attempt, stream, tenant, key, log, finish }));
            cached.kept_on = Some(link);
            (cached.stream.decode, cached.stream.decode_address) =
                (link.node, router.address(link));
            self.clients.note_stream(key, model, &cached.stream);
        }
        if cached.is_sampled {
            self.ids.relocate(now, key, cached.version, &cached.stream);
            self.ids.want(key);
        }
    }

    /// A duplicate may have become the owner. A log with its ending stands for that version too, and is sought under it.
    pub(super) fn follow_owner(&mut self, key: RequestKey, owner: &Owner) {
        if let Some(cached) = self.retry_cache.get_mut(key)
            && cached.log.finish.is_some()
            && cached.base.is_none()
            && cached.version.count < owner.version.count
            && cached.stream.first() == owner.first_stream()
            && self.clients.finished_with(key).any(|it| !self.clients.is_early(it))
        {
            cached.version = owner.version;
            cached.backup = self.backups.knows_another_zone().then(|| Box::new(owner.version));
            self.ids.follow(key, owner);
        }
    }

    /// Tells the decodes of its cached answers that they are about to have the last copies.
    pub(super) fn leave_logs_to_decodes(&mut self) {
        let mut needed_until = BTreeMap::new();
        for (cached, expires_at) in self.retry_cache.sampled() {
            let Some(link) = cached.kept_on else { continue };
            let until = needed_until.entry(link).or_insert(expires_at);
            *until = expires_at.max(*until);
        }
        for (link, until) in needed_until {
            let call = Call::StayFor(until.saturating_sub(self.clock.seen_at));
            self.models[ModelId::of(link)].router.tell(link, call);
        }
    }

    /// Whether it has cached a sampled answer whose decode has gone, or is going, and which another gateway
    /// may ask for. Its own refusals renew that, but must not make its drain endless.
    pub(super) fn has_a_last_copy(&self) -> bool {
        // A decode of an earlier release cannot be told to stay.
        let is_kept = |link| {
            let router = &self.models[ModelId::of(link)].router;
            router.still_keeps_logs(link) && router.capabilities(link).takes_logs == Some(true)
        };
        // Or it may have the last record of the answer's ID.
        let can_hand_on = self.ids.can_hand_on(self.clock.seen_at);
        let has_a_log = || {
            self.retry_cache.sampled().any(|(it, expires_at)| {
                self.clock.seen_at < expires_at && !(can_hand_on && it.kept_on.is_some_and(is_kept))
            })
        };
        !self.is_alone
            && self.clock.seen_at < self.served_until + baton_ids::MEMORY
            && (has_a_log() || self.ids.would_take_an_answer_with_it(self.clock.seen_at))
    }

    /// Begins the minute of this gateway's own copy again, and that of its backup.
    pub(super) fn keep_cached(&mut self, now: Duration, key: RequestKey) {
        if let Some(cached) = self.retry_cache.renew(now, key)
            && let Some(name) = cached.backup_name(key)
            && let Choice::Holder(holder) = self.backups.choose(now, Duration::ZERO)
        {
            self.backups.extend(&holder, name, &cached.log, usize::MAX);
        }
    }
}

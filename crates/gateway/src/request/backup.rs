//! A request's part in [`crate::backups`]: it extends its own, and recalls that of a lost gateway.
//! What only a sampled answer needs is in [`super::sample_backup`].

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::AttemptId;
use baton_protocol::peer::{self, Backup, Log};

use super::search::{RECALL_WAIT_MAX, Search};
use super::{Context, Request};
use crate::backups::{Kind, STEP_TOKENS};
use crate::takeover::Takeover;

/// So many tokens are generated again in about a second. They are not worth a call to every gateway.
const FEW_TOKENS: usize = 48;

/// What its owner does.
impl Request {
    /// The log has just grown by that many tokens.
    #[inline]
    pub(crate) fn extend_backup(&self, context: &mut Context, added: usize) {
        let tokens = self.answer.log.tokens.len();
        let start = tokens.saturating_sub(added) / STEP_TOKENS * STEP_TOKENS;
        if tokens >= start + STEP_TOKENS && self.answer.log.finish.is_none() && !self.is_sampled() {
            context.backups.extend(self.backup_from(start));
        }
    }

    /// Tells the holder that the request has ended. Returns the kind of backup that it had.
    pub(super) fn end_backup(&self, context: &mut Context) -> Option<Kind> {
        let kind = self.backup_kind().filter(|_| self.is_in_one_zone(context))?;
        let backup = kind.reminder(self.key(), self.body(), self.log());
        context.backups.extend([Backup { has_ended: Some(true), ..backup }]);
        Some(kind)
    }

    /// Whether its log comes from a decode in this gateway's zone, and another zone could hold it.
    pub(super) fn is_in_one_zone(&self, context: &Context) -> bool {
        self.source()
            .is_some_and(|it| context.backups.are_wanted_for(context.router.zone_of(it.decode)))
    }

    /// None for a sampled answer that may have no backup.
    pub(crate) fn backup_kind(&self) -> Option<Kind> {
        let sample = self.sample_backup.as_ref().map(|it| it.kind());
        if self.is_sampled() { sample } else { Some(Kind::Late) }
    }

    pub(super) fn backup_from(&self, start: usize) -> Option<Backup> {
        Some(self.backup_kind()?.backup(self.key(), self.body(), self.log(), start))
    }
}

/// What the gateway of its resume does.
impl Request {
    /// Looks for more of a deterministic answer than its owner's decode has given, if a client has had more.
    pub(super) fn recall_backup(&mut self, context: &mut Context, owner: Arc<str>) {
        if self.is_sampled() || !self.answer.is_behind_a_newcomer() {
            return;
        }
        let search = Search::new(context.awake, context.backups, owner, None);
        if search.awaits_a_likely_holder() {
            self.details.retries.wait_until(context.awake + RECALL_WAIT_MAX);
        }
        self.details.search = Some(Box::new(search));
    }

    /// Makes the calls of its search that are due.
    pub(super) fn review_search(&mut self, context: &mut Context) {
        let (key, body, slot) = (self.key(), self.body(), self.slot);
        let Some(search) = &mut self.details.search else { return };
        let (version, missing) = (search.version, self.answer.tokens_behind_a_newcomer());
        if version.is_none() && missing == 0 {
            self.details.search = None;
            return;
        }
        let Context { now, awake, backups, peers, serials, .. } = context;
        let is_precious = version.is_some() || missing > FEW_TOKENS;
        search.call_those_due(*awake, backups, is_precious, |address| {
            **serials += 1;
            let id = slot.attempt(**serials);
            peers.ask(*now, address, id, peer::Call::Recall { id, key, body, version });
            id
        });
    }

    /// A gateway has not answered a recall, or has no time for it now.
    pub(crate) fn handle_recall_put_off(&mut self, context: &mut Context, id: AttemptId) {
        self.details.search.iter_mut().for_each(|it| it.ask_again(context.awake, id));
    }

    /// A gateway has given what it has of the answer, which may be nothing.
    pub(crate) fn handle_recalled(
        &mut self,
        context: &mut Context,
        id: AttemptId,
        log: &Log,
        shared_tokens: Option<u32>,
    ) {
        let Some(search) = &mut self.details.search else { return };
        let Some(holder) = search.answered(id) else { return };
        if log.tokens.len() > self.answer.log.tokens.len() && holder != search.owner {
            context.backups.note_found(context.now, search.owner.clone(), holder);
        }
        match self.is_sampled() {
            true => self.take_sample(context, log, shared_tokens),
            false => self.take_backup(context, log),
        }
    }

    /// A holder that was left long ago has only the start of the log, so a later reply may have more.
    fn take_backup(&mut self, context: &mut Context, log: &Log) {
        let is_wanted = log.tokens.len() > self.answer.log.tokens.len()
            && self.answer.is_behind_a_newcomer()
            && !matches!(self.takeover, Takeover::Reading { .. })
            && self.answer.log.origin.is_none_or(|it| log.origin == Some(it))
            && !context.is_of_another_prompt(&self.details.chat, log);
        if is_wanted {
            self.end_standby(context);
            self.end_attempt(context);
            if !self.answer.take_over(context, &self.details.chat, log, false) {
                return;
            }
            self.takeover.take_log();
            self.details.earlier.forget_pages();
            self.details.retries.wait_until(Duration::ZERO);
            context.telemetry.counters.backups_taken += 1;
            if self.answer.tokens_behind_a_newcomer() <= FEW_TOKENS {
                self.details.search = None;
            }
        }
    }
}

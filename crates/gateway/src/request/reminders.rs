//! Keeps the other copies of a log alive while its answer waits, whatever it waits for.
//!
//! Its decode and its backup's holder each drop a log that they hear no more of. So an answer that makes no
//! tokens reminds them, or it would be lost with its gateway alone.

use super::{Context, Request, State};
use crate::backups::REMINDER_INTERVAL;

impl Request {
    pub(super) fn send_reminders(&mut self, context: &mut Context) {
        if matches!(self.state, State::Streaming(_) | State::Moving(_)) || !self.has_begun_here() {
            self.details.reminder_due_at = None;
            return;
        }
        let next_at = context.now + REMINDER_INTERVAL;
        if *self.details.reminder_due_at.get_or_insert(next_at) > context.now {
            return;
        }
        self.details.reminder_due_at = Some(next_at);
        self.keep_log(context);
        // Its decode may have lost the log by now, so it is backed up in whichever zone that is.
        let kind = self.backup_kind().filter(|_| context.backups.knows_another_zone());
        context.backups.extend(kind.map(|it| it.reminder(self.key(), self.body(), self.log())));
    }

    /// Tells its decode that a client still wants the answer, though the stream has ended.
    pub(super) fn keep_log(&self, context: &mut Context) {
        if let Some(stream) = self.source().filter(|_| self.has_begun_here()) {
            context.router.keep_log(context.now, stream);
        }
    }

    /// A retry that may yet be refused has not, whatever log it has.
    fn has_begun_here(&self) -> bool {
        self.source().is_some() && (self.is_admitted() || self.may_deliver())
    }
}

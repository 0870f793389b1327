//! Whether a request has begun, and every way in which it ends for its clients.
//!
//! A queue or a limit can only report a [`Shortage`]. That ends the wait of new clients, and never that of
//! a client that resumes or has had its status line.

use std::time::Duration;

use baton_protocol::Priority;

use super::answer::Newcomer;
use super::{Context, Request};
use crate::{Code, Error, Stage};

/// Why a request cannot go on now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Shortage {
    /// Workers have no room or no time.
    Room,
    Transfers,
    Workers,
    /// No worker in reach has a pool that could hold it.
    LargePools,
    /// The deadline for its first token has passed.
    Time,
    /// The same, while it waited for the ID table.
    Commits,
}

/// What may end a client's wait.
pub(super) enum Reason<'a> {
    NotNow(Shortage),
    /// Waiting would not help.
    Final(&'a Error),
}

/// When a new client is given up. A resume has no such deadline.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Deadline {
    /// It is still in time for `busy`.
    Refusal,
    FirstToken,
}

impl Request {
    /// Workers have taken it, or a client has had its status line. From now on it waits before new requests.
    pub(super) fn begin(&mut self, context: &mut Context) {
        self.stage = Stage::Begun;
        self.details.pending.dequeue(context.admission);
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.stage == Stage::Begun
    }

    /// Its stage, as workers are told it.
    pub(super) fn priority(&self) -> Priority {
        if self.has_begun() { Priority::Running } else { Priority::New }
    }

    /// Ends every client's wait, and with that the request.
    pub(crate) fn fail(&mut self, context: &mut Context, error: &Error) {
        self.end(context, Reason::Final(error), |_| true);
    }

    /// Refuses the new clients that have waited for longer than `patience`. False if there are none.
    pub(super) fn refuse_after(
        &mut self,
        context: &mut Context,
        patience: Duration,
        shortage: Shortage,
    ) -> bool {
        let now = context.awake;
        self.end(context, Reason::NotNow(shortage), |it| {
            it.is_some_and(|it| now - it.since > patience)
        })
    }

    /// Ends the clients that the reason concerns, and says whether there were any. `concerns` is given each
    /// newcomer, and `None` for a client that has had its status line.
    pub(super) fn end(
        &mut self,
        context: &mut Context,
        reason: Reason,
        concerns: impl Fn(Option<&Newcomer>) -> bool,
    ) -> bool {
        let error = match reason {
            Reason::Final(error) => error.clone(),
            Reason::NotNow(Shortage::Room) => Error::busy(self.class),
            Reason::NotNow(Shortage::Transfers) => {
                Code::Busy.because("Transfers between workers are stalled. Try again shortly.")
            }
            Reason::NotNow(Shortage::Workers) => Error::NO_WORKERS,
            Reason::NotNow(Shortage::LargePools) => Error::TOO_LONG,
            Reason::NotNow(Shortage::Time) => {
                Code::Unavailable.because("No token came in time. Retry the request.")
            }
            Reason::NotNow(Shortage::Commits) => Error::UNCOMMITTED,
        };
        let may_end = |newcomer: Option<&Newcomer>| {
            matches!(reason, Reason::Final(_)) || newcomer.is_some_and(|it| it.deadline.is_some())
        };
        self.answer.dismiss(context, &error, |it| may_end(it) && concerns(it))
    }
}

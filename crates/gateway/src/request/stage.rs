//! Whether a request has begun, and whose wait may be ended.
//!
//! A queue or a limit can only report a [`Shortage`]. That ends the wait of new clients, and never that of
//! a client that resumes or has had its status line.

use baton_protocol::{Class, Priority};

use super::answer::Newcomer;
use super::{Context, Request};
use crate::{Code, Error, Stage};

/// Why a request cannot go on now. Only [`Request::refuse_if`] can make an error of it.
pub(super) struct Shortage(Error);

impl Shortage {
    pub(super) const TRANSFERS: Self =
        Self(Code::Busy.because("Transfers between workers are stalled. Try again shortly."));
    pub(super) const TIME: Self =
        Self(Code::Unavailable.because("No token came in time. Retry the request."));
    pub(super) const WORKERS: Self = Self(Error::NO_WORKERS);
    pub(super) const LARGE_POOLS: Self = Self(Error::TOO_LONG);
    pub(super) const COMMITS: Self = Self(Error::UNCOMMITTED);

    pub(super) fn of_room(class: Class) -> Self {
        Self(Error::busy(class))
    }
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

    /// Ends every client's wait, and with that the request. It is for what waiting would not mend.
    pub(crate) fn fail(&mut self, context: &mut Context, error: &Error) {
        self.answer.end(context, error, true, |_| true);
    }

    /// Ends the wait of the new clients that are due. False if there are none.
    pub(super) fn refuse_if(
        &mut self,
        context: &mut Context,
        Shortage(error): Shortage,
        is_due: impl Fn(&Newcomer) -> bool,
    ) -> bool {
        self.answer.end(context, &error, false, |it| it.stage() == Stage::New && is_due(it))
    }
}

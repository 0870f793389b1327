//! One ID for which this gateway has a connection.

use std::time::Duration;

use baton_protocol::table::{AnswerNumber, Id, Open, Slot};

use super::Opening;
use super::turns::Lane;
use super::waits::WaitId;

#[derive(Clone, Debug)]
pub(super) struct Hold {
    pub(super) id: Id,
    pub(super) slot: Slot,
    /// When its latest client came. Zero if its ID can have had no earlier use.
    pub(super) opened_at: Duration,
    /// What its clients have opened it with.
    pub(super) opening: Opening,
    /// None until the table has granted its body.
    pub(super) answer: Option<AnswerNumber>,
    pub(super) was_admitted: bool,
    /// Its only client was refused after all, and was sent nothing.
    pub(super) is_withdrawn: bool,
    /// The number of its first open among the lease's commands. If it has one, it needs a close.
    pub(super) first_open: Option<u64>,
    /// The open that is under way.
    pub(super) wait: Option<WaitId>,
}

impl Hold {
    pub(super) fn new(id: Id, slot: Slot, opening: Opening) -> Self {
        Self {
            id,
            slot,
            opened_at: Duration::ZERO,
            opening: Opening { body: None, ..opening },
            answer: None,
            was_admitted: false,
            is_withdrawn: false,
            first_open: None,
            wait: None,
        }
    }

    /// Where its opens wait for room.
    pub(super) fn lane(&self) -> Lane {
        let has_begun = self.opening.is_resume || self.answer.is_some();
        if has_begun { Lane::Resumes } else { Lane::NewRequests }
    }

    pub(super) fn open(&self) -> Open {
        let Opening { body, tokens_max, is_new, .. } = self.opening;
        Open { slot: self.slot, id: self.id, body, tokens_max, is_new }
    }
}

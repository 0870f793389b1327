//! A table that has gone back: most of its disks are backups, or have lost the ends of their logs.
//!
//! Its replicas cannot tell such disks from those after a power cut. But a gateway can show it a lease or an
//! outcome that it never gave. It then takes the waits of a new table, since it may lack cancels,
//! and the leases of gateways that still run.

use baton_protocol::table::{AnswerNumber, Batch};
use minicbor::{Decode, Encode};

use super::Table;
use super::answer::Answer;
use super::leases::ENDED_LEASE_MEMORY;
use crate::MEMORY;

/// The last time that the table was shown to have gone back.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(super) struct Setback {
    /// The answers up to this one may have been cancelled, or have grown, in the time that is lost.
    #[n(0)]
    last_answer: AnswerNumber,
    /// An operator has confirmed the table since.
    #[n(1)]
    pub(super) is_confirmed: bool,
}

impl Table {
    /// Whether the batch's gateway has been given what this table never gave.
    pub(super) fn is_behind(&self, batch: &Batch) -> bool {
        match self.leases.get(&batch.lease) {
            Some(lease) => !lease.has_ended && batch.acknowledged > lease.outcomes.next(),
            // An old batch may be of a lease that has ended, and been forgotten.
            None => batch.sent_at.is_some_and(|sent_at| {
                self.head.now.saturating_sub(sent_at) < ENDED_LEASE_MEMORY / 2
            }),
        }
    }

    /// Takes a new table's waits, from now on.
    pub(super) fn note_setback(&mut self) {
        let head = &mut self.head;
        if head.settings.has_setbacks() {
            head.opens_ids_at = head.now + MEMORY;
            head.confirms_cancels_at =
                head.confirms_cancels_at.max(Some(head.now + head.settings.lease));
            head.setback = Some(Setback { last_answer: head.last_answer, is_confirmed: false });
        }
    }

    /// Whether the answer is from before a setback.
    pub(super) fn doubts(&self, answer: &Answer) -> bool {
        self.head.setback.is_some_and(|it| answer.number <= it.last_answer)
    }

    /// Whether it has gone back, and no operator has confirmed it since.
    pub fn has_gone_back(&self) -> bool {
        self.head.setback.is_some_and(|it| !it.is_confirmed)
    }
}

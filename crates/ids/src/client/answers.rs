//! The cancels whose answers this gateway has yet to write.
//!
//! A 200 bars its ID for a minute from when it is written, and a pause can come just before any write.
//! So the table keeps the ID barred until the gateway reports the write, or its lease ends.

use std::collections::BTreeMap;
use std::mem;

use baton_protocol::table::Id;

#[derive(Clone, Debug, Default)]
pub(super) struct Answers {
    /// By the cancel's number, each with whether the table waits for it.
    unwritten: BTreeMap<u64, (Id, bool)>,
    /// Those that the table waits for, and need not.
    to_report: Vec<u64>,
}

impl Answers {
    pub(super) fn begin(&mut self, number: u64, id: Id) {
        self.unwritten.insert(number, (id, false));
    }

    /// Notes that the table waits for a report of this one.
    pub(super) fn note_awaited(&mut self, number: u64) {
        match self.unwritten.get_mut(&number) {
            Some((_, is_awaited)) => *is_awaited = true,
            None => self.to_report.push(number),
        }
    }

    /// Returns its ID, if the table was waiting.
    pub(super) fn end(&mut self, number: u64) -> Option<Id> {
        let (id, true) = self.unwritten.remove(&number)? else { return None };
        self.to_report.push(number);
        Some(id)
    }

    pub(super) fn has_reports(&self) -> bool {
        !self.to_report.is_empty()
    }

    pub(super) fn take_reports(&mut self) -> Vec<u64> {
        mem::take(&mut self.to_report)
    }
}

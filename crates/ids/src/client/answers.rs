//! The cancels whose answers this gateway has yet to write.
//!
//! A 200 bars its ID for a minute from when it is written, and a pause can come just before any write.
//! So the table keeps the ID barred until the gateway reports the write, or its lease ends.

use std::collections::BTreeMap;
use std::mem;

use baton_protocol::table::Id;

#[derive(Clone, Debug, Default)]
pub(super) struct Answers {
    /// By the cancel's number.
    unwritten: BTreeMap<u64, Unwritten>,
    /// Those that the table waits for, and need not.
    to_report: Vec<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Unwritten {
    id: Id,
    is_awaited: bool,
}

impl Answers {
    pub(super) fn begin(&mut self, number: u64, id: Id) {
        self.unwritten.insert(number, Unwritten { id, is_awaited: false });
    }

    /// Notes that the table waits for a report of this one.
    pub(super) fn note_awaited(&mut self, number: u64) {
        match self.unwritten.get_mut(&number) {
            Some(unwritten) => unwritten.is_awaited = true,
            None => self.to_report.push(number),
        }
    }

    /// Returns its ID, if the table was waiting.
    pub(super) fn end(&mut self, number: u64) -> Option<Id> {
        let ended = self.unwritten.remove(&number).filter(|it| it.is_awaited)?;
        self.to_report.push(number);
        Some(ended.id)
    }

    pub(super) fn has_reports(&self) -> bool {
        !self.to_report.is_empty()
    }

    pub(super) fn take_reports(&mut self) -> Vec<u64> {
        mem::take(&mut self.to_report)
    }
}

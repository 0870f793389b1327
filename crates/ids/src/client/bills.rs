//! Which of this gateway's bills the table must keep, since their usage lines are not yet on disk.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::iter;

use baton_protocol::RequestKey;
use baton_protocol::table::{Billing, StreamId};

const LOGGED_PER_RENEWAL_MAX: usize = 8192;

#[derive(Clone, Debug, Default)]
pub(super) struct Bills {
    log: Log,
    open: BTreeMap<RequestKey, Bill>,
    /// Those that the table may be keeping, and need not.
    logged: BTreeSet<RequestKey>,
}

/// The state of the gateway's usage log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Log {
    #[default]
    Absent,
    /// It has been given dead gateways' bills, whose lines are not yet on disk.
    Behind,
    TakesBills,
}

#[derive(Clone, Debug, Default)]
struct Bill {
    /// Those whose last lines are not yet on disk.
    connections: usize,
    /// The answer and the place that the table was last told of.
    reported: Option<(StreamId, u32)>,
    /// The table may be keeping it.
    is_kept: bool,
}

impl Bills {
    pub(super) fn begin(&mut self, key: RequestKey) {
        let bill = self.open.entry(key).or_default();
        bill.connections += 1;
        bill.is_kept |= self.logged.remove(&key);
    }

    pub(super) fn end(&mut self, key: RequestKey) {
        let Entry::Occupied(mut bill) = self.open.entry(key) else { return };
        bill.get_mut().connections -= 1;
        if bill.get().connections == 0 && bill.remove().is_kept {
            self.logged.insert(key);
        }
    }

    /// Notes that the table is about to be told of that place. False if it need not be.
    pub(super) fn report(&mut self, key: RequestKey, name: StreamId, tokens: u32) -> bool {
        let Some(bill) = self.open.get_mut(&key) else { return false };
        if bill.reported.is_some_and(|(answer, place)| answer == name && place >= tokens) {
            return false;
        }
        (bill.reported, bill.is_kept) = (Some((name, tokens)), true);
        true
    }

    /// The table keeps the bill of a hold that is closed.
    pub(super) fn note_closed(&mut self, key: RequestKey) {
        match self.open.get_mut(&key) {
            Some(bill) => bill.is_kept = true,
            None if self.log == Log::Absent => {}
            None => _ = self.logged.insert(key),
        }
    }

    pub(super) fn note_given(&mut self) {
        if self.log == Log::TakesBills {
            self.log = Log::Behind;
        }
    }

    pub(super) fn note_given_are_logged(&mut self) {
        self.log = Log::TakesBills;
    }

    pub(super) fn has_reports(&self) -> bool {
        !self.logged.is_empty()
    }

    /// For a renewal that may overtake the outcome of the one before, and so must confirm no bill that was given.
    pub(super) fn take_last_reports(&mut self) -> Billing {
        self.note_given();
        self.take_reports()
    }

    pub(super) fn take_reports(&mut self) -> Billing {
        if self.log == Log::Absent {
            return Billing::NoLog;
        }
        let logged = iter::from_fn(|| self.logged.pop_first()).take(LOGGED_PER_RENEWAL_MAX);
        Billing::Log { logged: logged.collect(), takes_bills: self.log == Log::TakesBills }
    }
}

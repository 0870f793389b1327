//! One ticket's pages, and how far they have got.

use std::time::Duration;

use baton_pool::{Page, Ticket};

use super::batch::Batch;
use super::{ConnectionId, Outcome};
use crate::PROGRESS_BYTES;
use crate::verbs::Epoch;
use crate::wire::{Header, Packet, Write};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);

/// A deadline, and a place among those that share it.
pub(super) type Place = (Duration, u64);

pub(super) struct Transfer {
    /// Those that may take its pages.
    pub(super) connections: Vec<ConnectionId>,
    pub(super) place: Place,
    /// Set while its last batches are leaving.
    pub(super) outcome: Option<Outcome>,
    ticket: Ticket,
    epoch: Epoch,
    pages: Vec<Page>,
    pages_taken: usize,
    /// Those of them that a connection is still reading.
    pages_leaving: usize,
    pages_reported: usize,
    reported_at: Duration,
}

impl Transfer {
    pub(super) fn new(
        now: Duration,
        connections: Vec<ConnectionId>,
        ticket: Ticket,
        epoch: Epoch,
    ) -> Self {
        Self {
            connections,
            place: (Duration::ZERO, 0),
            outcome: None,
            ticket,
            epoch,
            pages: Vec::new(),
            pages_taken: 0,
            pages_leaving: 0,
            pages_reported: 0,
            reported_at: now,
        }
    }

    pub(super) fn ticket_pages(&self) -> usize {
        self.ticket.pages.len()
    }

    /// It has pages to take.
    pub(super) fn is_ready(&self) -> bool {
        self.outcome.is_none() && self.pages_taken < self.pages.len()
    }

    /// Its outcome, once no connection reads any of its pages.
    pub(super) fn ending(&self) -> Option<Outcome> {
        self.outcome.filter(|_| self.pages_leaving == 0)
    }

    pub(super) fn extend(&mut self, pages: Vec<Page>) {
        self.pages.extend(pages);
        assert!(self.pages.len() <= self.ticket_pages(), "more pages than the ticket");
    }

    /// Adds up to `most` of its next pages to the batch, and returns how many.
    pub(super) fn take(&mut self, most: usize, batch: &mut Batch) -> usize {
        let count = most.min(self.pages.len() - self.pages_taken);
        batch.writes.extend((self.pages_taken..).take(count).map(|position| {
            let write = Write::new(&self.ticket, self.epoch, position);
            (Header::of_write(write, batch.page_bytes), self.pages[position])
        }));
        self.pages_taken += count;
        self.pages_leaving += count;
        if self.pages_taken == self.ticket_pages() {
            self.outcome = Some(Outcome::Sent);
            self.encode_end(&mut batch.endings);
        }
        count
    }

    /// A connection has stopped reading that many pages.
    pub(super) fn release(&mut self, pages: usize) {
        self.pages_leaving -= pages;
    }

    pub(super) fn pages_sent(&self) -> usize {
        self.pages_taken - self.pages_leaving
    }

    /// How many pages have left, if it is time to say so.
    pub(super) fn report_progress(&mut self, now: Duration, page_bytes: usize) -> Option<usize> {
        let pages_sent = self.pages_sent();
        if (pages_sent - self.pages_reported) * page_bytes < PROGRESS_BYTES
            && now - self.reported_at < PROGRESS_INTERVAL
        {
            return None;
        }
        (self.pages_reported, self.reported_at) = (pages_sent, now);
        Some(pages_sent)
    }

    /// Only the drain fence waits for a sender's last write.
    pub(super) fn encode_end(&self, bytes: &mut Vec<u8>) {
        if self.epoch != Epoch::NONE {
            Packet::End(self.ticket.key).encode(bytes);
        }
    }
}

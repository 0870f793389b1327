//! Pages on their way out, under another worker's ticket.
//!
//! A transfer has pins of its own, and gives them back only on the sender's word that no thread
//! reads its pages any more. Were a page reused sooner, a valid ticket would carry a stranger's
//! bytes, and no fence at the receiver could tell.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_pool::{Live, Pool};
use baton_protocol::{Destination, Failure, Reply};
use baton_transport::send::{Command, Event, Outcome, TransferId};
use baton_transport::verbs::Epoch;

use crate::link::Link;
use crate::outbox::{Action, Outbox, Owner};
use crate::sabotage::Sabotage;

/// A cap on open transfers, for when passes take no time and so limit nothing.
const TRANSFERS_MAX: usize = 4096;

/// So many transfers' owners are remembered after they were sent. An earlier loss is left to a timeout.
const SENT_REMEMBERED: usize = 256;

#[derive(Default)]
pub struct Outgoing {
    departures: BTreeMap<TransferId, Departure>,
    sent: VecDeque<(TransferId, Owner, Arc<str>)>,
    opened: u64,
    link: Link,
    sabotage: Sabotage,
}

struct Departure {
    /// None once it has been cancelled.
    owner: Option<Owner>,
    pins: Live,
    /// When it was last given pages, and when the last should have left.
    fed_at: Duration,
    due_at: Duration,
    nic: Arc<str>,
    pages: usize,
    pages_sent: usize,
    told_at: Duration,
}

impl Outgoing {
    pub fn new(sabotage: Sabotage) -> Self {
        Self { sabotage, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.departures.len()
    }

    pub fn is_empty(&self) -> bool {
        self.departures.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.len() >= TRANSFERS_MAX
    }

    /// The NICs that have lately been sent all the pages of a ticket.
    pub fn sent_to(&self) -> impl Iterator<Item = &Arc<str>> {
        self.sent.iter().map(|(.., nic)| nic)
    }

    pub fn link(&self) -> &Link {
        &self.link
    }

    /// Whose transfer an event is of, and how many of its pages are then still to leave.
    pub fn pages_left_after(&self, event: &Event) -> Option<(Owner, TransferId, usize)> {
        let (id, pages_sent) = match *event {
            Event::Measured { .. } | Event::Lost(_) => return None,
            Event::Progress { id, pages_sent } => (id, pages_sent),
            Event::Ended { id, .. } => (id, usize::MAX),
        };
        let departure = self.departures.get(&id)?;
        Some((departure.owner?, id, departure.pages.saturating_sub(pages_sent)))
    }

    /// Each NIC to which the way is far slower than this link, with a page's time and the pages that have yet to leave.
    pub fn slow_paths(&self, now: Duration) -> impl Iterator<Item = (Arc<str>, (Duration, usize))> {
        self.link.slow_paths(now).map(|(nic, page_time)| {
            let ahead = self.departures.values().filter(|it| it.nic == *nic);
            (nic.clone(), (page_time, ahead.map(|it| it.pages - it.pages_sent).sum()))
        })
    }

    /// Its pages go before any that have been given a [deadline](Outgoing::schedule).
    pub fn open(
        &mut self,
        now: Duration,
        owner: Owner,
        destination: Destination,
        outbox: &mut Outbox,
    ) -> TransferId {
        let departure = Departure {
            owner: Some(owner),
            pins: Live::default(),
            fed_at: now,
            due_at: now,
            nic: destination.nic.clone(),
            pages: destination.ticket.pages.len(),
            pages_sent: 0,
            told_at: now,
        };
        let id = self.connect(destination, outbox);
        self.departures.insert(id, departure);
        id
    }

    /// Pages leave earliest deadline first.
    pub fn schedule(&mut self, id: TransferId, due_at: Duration, outbox: &mut Outbox) {
        if let Some(departure) = self.departures.get_mut(&id) {
            departure.due_at = due_at;
            outbox.actions.push_back(Action::Send(Command::Schedule { id, due_at }));
        }
    }

    /// Tells a NIC with the drain fence that nothing will be written under the ticket.
    pub fn decline(&mut self, destination: Destination, outbox: &mut Outbox) {
        if destination.epoch != Epoch::NONE {
            let id = self.connect(destination, outbox);
            outbox.actions.push_back(Action::Send(Command::Cancel(id)));
        }
    }

    /// Sends sealed pages to the ticket's next positions.
    pub fn send(
        &mut self,
        now: Duration,
        id: TransferId,
        pins: Live,
        pool: &mut Pool,
        outbox: &mut Outbox,
    ) {
        let pages = pins.pages().to_vec();
        outbox.counters.pages_sent += pages.len() as u64;
        outbox.actions.push_back(Action::Send(Command::Send { id, pages }));
        match self.departures.get_mut(&id) {
            Some(departure) if !self.sabotage.no_pin => {
                departure.fed_at = now;
                departure.pins.append(pins);
            }
            // The sender ignores a transfer that has ended.
            _ => pool.release(pins),
        }
    }

    /// Their pages stay pinned: a thread may be in the middle of one.
    pub fn cancel(&mut self, is_cancelled: impl Fn(Owner) -> bool, outbox: &mut Outbox) {
        for (&id, departure) in &mut self.departures {
            if departure.owner.take_if(|owner| is_cancelled(*owner)).is_some() {
                outbox.actions.push_back(Action::Send(Command::Cancel(id)));
            }
        }
    }

    /// Returns the owner of a transfer that has broken.
    pub fn handle_event(
        &mut self,
        now: Duration,
        event: Event,
        pool: &mut Pool,
        outbox: &mut Outbox,
    ) -> Option<Owner> {
        match event {
            Event::Measured { nic, path, link } => {
                self.link.measured(now, nic, path, link);
                None
            }
            Event::Progress { id, pages_sent } => {
                let departure = self.departures.get_mut(&id)?;
                self.link.sent(now, pages_sent.saturating_sub(departure.pages_sent));
                departure.pages_sent = pages_sent;
                outbox.progress(now, departure.owner?, &mut departure.told_at);
                None
            }
            Event::Ended { id, outcome } => {
                let departure = self.departures.remove(&id)?;
                pool.release(departure.pins);
                let owner = departure.owner?;
                if outcome == Outcome::Sent {
                    self.link.sent(now, departure.pages - departure.pages_sent);
                    let late_by = now.saturating_sub(departure.fed_at.max(departure.due_at));
                    outbox.reply(owner.caller, Reply::Sent { attempt: owner.attempt, late_by });
                    self.sent.truncate(SENT_REMEMBERED - 1);
                    self.sent.push_front((id, owner, departure.nic));
                    return None;
                }
                outbox.fail(owner, Failure::TransferBroken);
                Some(owner)
            }
            Event::Lost(id) => {
                let &(_, owner, _) = self.sent.iter().find(|(sent, ..)| *sent == id)?;
                outbox.fail(owner, Failure::TransferBroken);
                None
            }
        }
    }

    fn connect(&mut self, destination: Destination, outbox: &mut Outbox) -> TransferId {
        self.opened += 1;
        let (id, Destination { nic, epoch, ticket, .. }) = (TransferId(self.opened), destination);
        outbox.actions.push_back(Action::Send(Command::Open { id, nic, ticket, epoch }));
        id
    }
}

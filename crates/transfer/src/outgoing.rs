//! Pages on their way out, under another worker's ticket.
//!
//! A transfer has pins of its own, and gives them back only on the sender's word that no thread
//! reads its pages any more. Were a page reused sooner, a valid ticket would carry a stranger's
//! bytes, and no fence at the receiver could tell.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_pool::{Live, Pool};
use baton_protocol::{Destination, Failure, Reply};
use baton_transport::send::{Command, Event, Outcome, TransferId};
use baton_transport::verbs::Epoch;

use crate::outbox::{Action, Outbox, Owner};
use crate::sabotage::Sabotage;

/// The bound that is left when passes take no time.
const TRANSFERS_MAX: usize = 4096;

pub struct Outgoing {
    departures: BTreeMap<TransferId, Departure>,
    opened: u64,
    sabotage: Sabotage,
}

struct Departure {
    /// None once it has been cancelled.
    owner: Option<Owner>,
    pins: Live,
    /// When it was last given pages.
    fed_at: Duration,
    told_at: Duration,
}

impl Outgoing {
    pub fn new(sabotage: Sabotage) -> Self {
        Self { departures: BTreeMap::new(), opened: 0, sabotage }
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

    pub fn open(
        &mut self,
        now: Duration,
        owner: Owner,
        destination: Destination,
        outbox: &mut Outbox,
    ) -> TransferId {
        let id = self.connect(destination, outbox);
        let departure =
            Departure { owner: Some(owner), pins: Live::default(), fed_at: now, told_at: now };
        self.departures.insert(id, departure);
        id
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
            Event::Progress { id, .. } => {
                let departure = self.departures.get_mut(&id)?;
                outbox.progress(now, departure.owner?, &mut departure.told_at);
                None
            }
            Event::Ended { id, outcome } => {
                let departure = self.departures.remove(&id)?;
                pool.release(departure.pins);
                let owner = departure.owner?;
                if outcome == Outcome::Sent {
                    outbox.reply(
                        owner.caller,
                        Reply::Sent { attempt: owner.attempt, took: now - departure.fed_at },
                    );
                    return None;
                }
                outbox.fail(owner, Failure::TransferBroken);
                Some(owner)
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

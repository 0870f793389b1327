//! Connections to NICs, and the pages that are waiting to leave through them.
//!
//! The connection pulls: pages stay in the pool until it has room for them, so a slow NIC costs no
//! memory, and a cancelled transfer's pages never leave. Its transfers take turns, a batch each.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use baton_pool::{Incarnation, Page, Ticket};
use rustc_hash::FxHashMap;

use super::batch::Batch;
use super::{Command, Event, Outcome, TransferId};
use crate::threads::THREADS_MAX;
use crate::verbs::Epoch;
use crate::wire::{HEADER_BYTES, Header, Packet, Write};
use crate::{Memory, PROGRESS_BYTES, is_large};

/// A batch is this much, give or take a page.
pub(super) const BATCH_BYTES: usize = 256 << 10;

/// One TCP connection keeps only one core busy at each end.
const CONNECTIONS_FOR_LARGE_PAGES: usize = THREADS_MAX;

/// A connection is given up if its bytes have not moved for so long, or it has had none to move.
const STALL_MAX: Duration = Duration::from_millis(600);
const IDLE_MAX: Duration = Duration::from_secs(120);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// A new connection gets a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    Connect(ConnectionId, Arc<str>),
    /// The connection was idle, and now has something to send.
    Flush(ConnectionId),
    /// Close it, and then call [`SendQueue::closed`].
    Disconnect(ConnectionId),
}

/// Feed it commands and the time, and then carry out its actions and pass on its events.
pub struct SendQueue {
    page_bytes: usize,
    transfers: BTreeMap<TransferId, Transfer>,
    connections: BTreeMap<ConnectionId, Connection>,
    /// Those that take new transfers.
    by_target: FxHashMap<Target, Vec<ConnectionId>>,
    connections_opened: u64,
    check_at: Option<Duration>,
    actions: Vec<Action>,
    events: Vec<Event>,
}

/// A NIC's address, and its pool's incarnation. A machine that reboots does not close its old
/// connections, and the first pages sent down one would be lost.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Target {
    nic: Arc<str>,
    incarnation: Incarnation,
}

/// It keeps to one connection, so that its `End` stays behind all of its writes.
struct Transfer {
    connection: ConnectionId,
    ticket: Ticket,
    epoch: Epoch,
    pages: Vec<Page>,
    pages_taken: usize,
    pages_reported: usize,
    /// Set while its last batch is leaving.
    outcome: Option<Outcome>,
}

struct Connection {
    target: Target,
    /// The pages of all of its open tickets.
    load: usize,
    /// Transfers with pages to take.
    ready: VecDeque<TransferId>,
    endings: Vec<u8>,
    /// The transfers whose pages are being read, while a batch is leaving.
    leaving: Option<Vec<TransferId>>,
    /// When bytes last left, or began to wait.
    moved_at: Duration,
}

impl Connection {
    fn is_idle(&self) -> bool {
        self.ready.is_empty() && self.endings.is_empty() && self.leaving.is_none()
    }
}

impl Transfer {
    /// Only the drain fence waits for a sender's last write.
    fn encode_end(&self, bytes: &mut Vec<u8>) {
        if self.epoch != Epoch::NONE {
            Packet::End(self.ticket.key).encode(bytes);
        }
    }
}

impl SendQueue {
    pub fn new(page_bytes: usize) -> Self {
        Self {
            page_bytes,
            transfers: BTreeMap::new(),
            connections: BTreeMap::new(),
            by_target: FxHashMap::default(),
            connections_opened: 0,
            check_at: None,
            actions: Vec::new(),
            events: Vec::new(),
        }
    }

    pub fn command(&mut self, now: Duration, command: Command) {
        match command {
            Command::Open { id, nic, ticket, epoch } => self.open(now, id, nic, ticket, epoch),
            Command::Send { id, pages } => self.send(now, id, pages),
            Command::Cancel(id) => self.cancel(now, id),
        }
    }

    /// Appends the connection's next packets to `bytes`, and counts them as having left.
    pub fn fill(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        memory: &impl Memory,
        bytes: &mut Vec<u8>,
    ) {
        let Some(batch) = self.take_batch(connection) else { return };
        let start = bytes.len();
        bytes.resize(start + batch.len(), 0);
        batch.copy(memory, 0, &mut bytes[start..]);
        self.batch_left(now, connection);
    }

    /// Nothing reads pages for this connection any more. Its bytes may have been lost, or may still
    /// land, so none of its transfers goes on, or claims to have ended its writes.
    pub fn closed(&mut self, id: ConnectionId) {
        self.retire(id);
        self.connections.remove(&id);
        for (id, _) in self.transfers.extract_if(.., |_, transfer| transfer.connection == id) {
            self.events.push(Event::Ended { id, outcome: Outcome::Broken });
        }
    }

    pub fn tick(&mut self, now: Duration) {
        let Some(due) = self.check_at.filter(|&due| due <= now) else { return };
        let is_busy = self.connections.values().any(|connection| !connection.is_idle());
        let interval = if is_busy { STALL_CHECK_INTERVAL } else { IDLE_CHECK_INTERVAL };
        self.check_at = (!self.connections.is_empty()).then_some(now + interval);
        // If this process was frozen, the stall is its own.
        if now - due > STALL_CHECK_INTERVAL {
            return;
        }
        let given_up = self.connections.iter().filter(|(_, connection)| {
            let still_for = now - connection.moved_at;
            match connection.is_idle() {
                true => connection.load == 0 && still_for > IDLE_MAX,
                false => still_for > STALL_MAX,
            }
        });
        for id in given_up.map(|(&id, _)| id).collect::<Vec<_>>() {
            if self.retire(id) {
                self.actions.push(Action::Disconnect(id));
            }
        }
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.check_at
    }

    pub fn actions(&mut self) -> impl Iterator<Item = Action> {
        self.actions.drain(..)
    }

    pub fn events(&mut self) -> impl Iterator<Item = Event> {
        self.events.drain(..)
    }

    pub fn connections(&self) -> usize {
        self.connections.len()
    }

    /// Its pages may be read until [`SendQueue::batch_left`] or [`SendQueue::closed`].
    pub(super) fn take_batch(&mut self, id: ConnectionId) -> Option<Batch> {
        let connection = self.connections.get_mut(&id).filter(|it| !it.is_idle())?;
        let (page_bytes, endings) = (self.page_bytes, mem::take(&mut connection.endings));
        let mut batch = Batch { page_bytes, writes: Vec::new(), endings };
        let mut room = BATCH_BYTES.div_ceil(HEADER_BYTES + page_bytes);
        let leaving = connection.leaving.insert(Vec::new());
        while room > 0
            && let Some(id) = connection.ready.pop_front()
        {
            let transfer = self.transfers.get_mut(&id).expect("a cancel takes it out of `ready`");
            let positions =
                transfer.pages_taken..transfer.pages.len().min(transfer.pages_taken + room);
            (transfer.pages_taken, room) = (positions.end, room - positions.len());
            batch.writes.extend(positions.map(|position| {
                let write = Write::new(&transfer.ticket, transfer.epoch, position);
                (Header::of_write(write, page_bytes), transfer.pages[position])
            }));
            if transfer.pages_taken == transfer.ticket.pages.len() {
                transfer.outcome = Some(Outcome::Sent);
                transfer.encode_end(&mut batch.endings);
            } else if transfer.pages_taken < transfer.pages.len() {
                connection.ready.push_back(id);
            }
            leaving.push(id);
        }
        Some(batch)
    }

    /// Some of the batch has left, so the connection has not stalled.
    pub(super) fn moved(&mut self, now: Duration, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.moved_at = now;
        }
    }

    pub(super) fn batch_left(&mut self, now: Duration, id: ConnectionId) {
        self.moved(now, id);
        let leaving = self.connections.get_mut(&id).and_then(|it| it.leaving.take());
        for id in leaving.unwrap_or_default() {
            let transfer = self.transfers.get_mut(&id).expect("it does not end while it is read");
            let pages_sent = transfer.pages_taken;
            if let Some(outcome) = transfer.outcome {
                self.end(id, outcome);
            } else if (pages_sent - transfer.pages_reported) * self.page_bytes >= PROGRESS_BYTES {
                transfer.pages_reported = pages_sent;
                self.events.push(Event::Progress { id, pages_sent });
            }
        }
    }

    fn open(&mut self, now: Duration, id: TransferId, nic: Arc<str>, ticket: Ticket, epoch: Epoch) {
        let connection = self.connection_to(now, Target { nic, incarnation: ticket.incarnation });
        self.connection(connection).load += ticket.pages.len();
        let transfer = Transfer {
            connection,
            ticket,
            epoch,
            pages: Vec::new(),
            pages_taken: 0,
            pages_reported: 0,
            outcome: None,
        };
        assert!(self.transfers.insert(id, transfer).is_none(), "a transfer was opened twice");
    }

    fn send(&mut self, now: Duration, id: TransferId, pages: Vec<Page>) {
        let transfer = self.transfers.get_mut(&id);
        let Some(transfer) = transfer.filter(|it| it.outcome.is_none()) else { return };
        let was_ready = transfer.pages_taken < transfer.pages.len();
        transfer.pages.extend(pages);
        assert!(transfer.pages.len() <= transfer.ticket.pages.len(), "more pages than the ticket");
        if !was_ready && transfer.pages_taken < transfer.pages.len() {
            let connection = transfer.connection;
            self.wake(now, connection).ready.push_back(id);
        }
    }

    /// A page that has begun to leave is finished, because the connection has others to carry.
    fn cancel(&mut self, now: Duration, id: TransferId) {
        let transfer = self.transfers.get_mut(&id);
        let Some(transfer) = transfer.filter(|it| it.outcome.is_none()) else { return };
        transfer.outcome = Some(Outcome::Cancelled);
        let (connection, mut ending) = (transfer.connection, Vec::new());
        transfer.encode_end(&mut ending);
        if !ending.is_empty() {
            self.wake(now, connection).endings.extend(ending);
        }
        let connection = self.connection(connection);
        connection.ready.retain(|&other| other != id);
        if !connection.leaving.as_ref().is_some_and(|leaving| leaving.contains(&id)) {
            self.end(id, Outcome::Cancelled);
        }
    }

    fn end(&mut self, id: TransferId, outcome: Outcome) {
        let transfer = self.transfers.remove(&id).expect("it ends only once");
        self.connection(transfer.connection).load -= transfer.ticket.pages.len();
        self.events.push(Event::Ended { id, outcome });
    }

    /// The least loaded, or a new one if all are in use and there may be more.
    fn connection_to(&mut self, now: Duration, target: Target) -> ConnectionId {
        let most = if is_large(self.page_bytes) { CONNECTIONS_FOR_LARGE_PAGES } else { 1 };
        let open = self.by_target.entry(target.clone()).or_default();
        let least = open.iter().map(|&id| (self.connections[&id].load, id)).min();
        if let Some((_, id)) = least.filter(|&(load, _)| load == 0 || open.len() == most) {
            return id;
        }
        self.connections_opened += 1;
        let id = ConnectionId(self.connections_opened);
        open.push(id);
        self.actions.push(Action::Connect(id, target.nic.clone()));
        let (ready, endings) = (VecDeque::new(), Vec::new());
        let connection =
            Connection { target, load: 0, ready, endings, leaving: None, moved_at: now };
        self.connections.insert(id, connection);
        self.check_at.get_or_insert(now + IDLE_CHECK_INTERVAL);
        id
    }

    /// The connection gets no new transfers. False if that was so already.
    fn retire(&mut self, id: ConnectionId) -> bool {
        let Some(Connection { target, .. }) = self.connections.get(&id) else { return false };
        let Some(open) = self.by_target.get_mut(target) else { return false };
        let was_open = open.extract_if(.., |other| *other == id).count() > 0;
        if open.is_empty() {
            self.by_target.remove(target);
        }
        was_open
    }

    /// The connection is about to be given something to send.
    fn wake(&mut self, now: Duration, id: ConnectionId) -> &mut Connection {
        if self.connection(id).is_idle() {
            self.moved(now, id);
            self.actions.push(Action::Flush(id));
            self.check_at = self.check_at.into_iter().chain([now + STALL_CHECK_INTERVAL]).min();
        }
        self.connection(id)
    }

    fn connection(&mut self, id: ConnectionId) -> &mut Connection {
        self.connections.get_mut(&id).expect("a transfer does not outlive its connection")
    }
}

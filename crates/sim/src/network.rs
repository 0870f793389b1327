//! Connections that behave as TCP's do. What arrives, arrives in order and once. But it may be
//! late, the tail may be lost with the connection, and the two ends may disagree on whether it is up.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use baton_fabric::verbs;
use baton_protocol::{Call, Reply};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;

use crate::agenda::{Agenda, Event, Life, ProcessId};
use crate::shells::Input;

/// As the runtime sets them.
const DIAL_MAX: Duration = Duration::from_secs(3);
const SILENCE_MAX: Duration = Duration::from_secs(5);

const RETRANSMIT_MIN: Duration = Duration::from_millis(200);
const BACKLOG_POLL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Conditions {
    /// Processes take their inputs, and their outputs leave, at the end of a round this long. The
    /// longer it is, the more of them can run at once.
    pub(crate) round: Duration,
    /// One way, between machines.
    pub(crate) latency: Duration,
    /// Up to this much more, on every frame and every timer.
    pub(crate) jitter: Duration,
    /// What one machine can send of pages.
    pub(crate) bytes_per_s: u64,
    /// Pages travel in pieces of this size, cut anywhere.
    pub(crate) segment_bytes: usize,
    /// A sender blocks while its peer has this much unread.
    pub(crate) window_bytes: usize,
}

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Socket(usize);

impl Socket {
    fn peer(self) -> Self {
        Self(self.0 ^ 1)
    }
}

#[derive(Debug)]
pub(crate) enum Frame {
    /// To the end that was dialled.
    Accepted,
    /// To the end that dialled.
    Connected,
    Call(Call),
    Reply(Reply),
    Bytes(Vec<u8>),
    Command(verbs::Command),
    Event(verbs::Event),
    Ended {
        refused: bool,
    },
}

/// Nothing gets from these machines to those until then.
#[derive(Clone, Debug)]
pub(crate) struct Cut {
    pub(crate) from: BTreeSet<ProcessId>,
    pub(crate) to: BTreeSet<ProcessId>,
    pub(crate) until: Duration,
}

pub(crate) struct Network {
    pub(crate) agenda: Agenda,
    pub(crate) random: SmallRng,
    pub(crate) conditions: Conditions,
    pub(crate) cuts: Vec<Cut>,
    hosts: Vec<Host>,
    addresses: FxHashMap<Arc<str>, ProcessId>,
    ends: Vec<End>,
}

/// What the kernel knows of a process.
struct Host {
    /// Named after its node, which also holds the port of its NIC.
    machine: ProcessId,
    life: u32,
    sockets: BTreeSet<Socket>,
    sockets_max: usize,
    sending_until: Duration,
}

struct End {
    process: ProcessId,
    is_open: bool,
    has_heard: bool,
    /// On its way here, with the time at which each is due.
    incoming: VecDeque<(Duration, Frame)>,
    unread_bytes: usize,
}

/// How a process answers a dial.
pub(crate) enum Listener {
    Accepts,
    /// The port is open, but nobody is taking connections from it just now.
    Waits,
    Refuses,
}

impl Network {
    pub(crate) fn new(seed: u64, conditions: Conditions) -> Self {
        Self {
            agenda: Agenda::default(),
            random: SmallRng::seed_from_u64(seed),
            conditions,
            cuts: Vec::new(),
            hosts: Vec::new(),
            addresses: FxHashMap::default(),
            ends: Vec::new(),
        }
    }

    /// A process with a machine of its own, or one `beside` another.
    pub(crate) fn add(&mut self, address: Arc<str>, beside: Option<ProcessId>) {
        let process = ProcessId(self.hosts.len());
        self.addresses.insert(address, process);
        self.hosts.push(Host {
            machine: beside.unwrap_or(process),
            life: 0,
            sockets: BTreeSet::new(),
            sockets_max: 0,
            sending_until: Duration::ZERO,
        });
    }

    pub(crate) fn now(&self) -> Duration {
        self.agenda.now()
    }

    pub(crate) fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.random.random_range(0..=most.as_nanos() as u64))
    }

    pub(crate) fn jitter(&mut self) -> Duration {
        self.up_to(self.conditions.jitter)
    }

    pub(crate) fn trip(&mut self) -> Duration {
        self.conditions.latency + self.jitter()
    }

    pub(crate) fn life(&self, process: ProcessId) -> Life {
        Life { process, number: self.hosts[process.0].life }
    }

    /// Closes all that the process had open, and drops all that was on its way to it.
    pub(crate) fn next_life(&mut self, process: ProcessId) {
        self.hosts[process.0].life += 1;
        mem::take(&mut self.hosts[process.0].sockets).into_iter().for_each(|it| self.close(it));
    }

    pub(crate) fn post(&mut self, process: ProcessId, delay: Duration, input: Input) {
        self.agenda.after(delay, Event::Input(self.life(process), Box::new(input)));
    }

    pub(crate) fn owner(&self, socket: Socket) -> ProcessId {
        self.ends[socket.0].process
    }

    pub(crate) fn far_end(&self, socket: Socket) -> ProcessId {
        self.owner(socket.peer())
    }

    pub(crate) fn machine(&self, process: ProcessId) -> ProcessId {
        self.hosts[process.0].machine
    }

    /// The most connections that the process has had at once.
    pub(crate) fn links_max(&self, process: ProcessId) -> usize {
        self.hosts[process.0].sockets_max
    }

    /// The dialler hears [`Frame::Connected`] or [`Frame::Ended`].
    pub(crate) fn dial(&mut self, from: ProcessId, address: &str) -> Socket {
        let socket = self.connection(from, self.addresses[address]);
        let trip = self.trip();
        self.agenda.after(trip, Event::Dial(socket, self.now()));
        socket
    }

    /// A connection within one machine, with both its ends.
    pub(crate) fn pair(&mut self, one: ProcessId, other: ProcessId) -> (Socket, Socket) {
        let socket = self.connection(one, other);
        self.open(socket.peer());
        (socket, socket.peer())
    }

    pub(crate) fn answer(&mut self, socket: Socket, began: Duration, listener: Listener) {
        let is_cut = self.is_cut(socket) || self.is_cut(socket.peer());
        let reply = |network: &mut Self, frame| {
            network.carry(socket, frame);
            // The reply may be lost too.
            network.agenda.at(began + DIAL_MAX, Event::Dial(socket, began));
        };
        match listener {
            _ if !self.ends[socket.0].is_open || self.ends[socket.0].has_heard => {}
            _ if self.now() - began >= DIAL_MAX => self.abort(socket),
            _ if is_cut => self.agenda.after(Duration::from_secs(1), Event::Dial(socket, began)),
            Listener::Waits => self.agenda.after(BACKLOG_POLL, Event::Dial(socket, began)),
            Listener::Refuses => reply(self, Frame::Ended { refused: true }),
            Listener::Accepts => {
                self.open(socket.peer());
                self.carry(socket.peer(), Frame::Accepted);
                reply(self, Frame::Connected);
            }
        }
    }

    pub(crate) fn send(&mut self, socket: Socket, frame: Frame) {
        if self.ends[socket.0].is_open {
            self.carry(socket.peer(), frame);
        }
    }

    /// False if the sender must now wait for [`Input::Writable`].
    pub(crate) fn send_bytes(&mut self, socket: Socket, bytes: Vec<u8>) -> bool {
        if bytes.len() <= self.conditions.segment_bytes {
            self.send(socket, Frame::Bytes(bytes));
        } else {
            let segments = bytes.chunks(self.conditions.segment_bytes);
            segments.for_each(|segment| self.send(socket, Frame::Bytes(segment.to_vec())));
        }
        self.ends[socket.0].is_open
            && self.ends[socket.peer().0].unread_bytes < self.conditions.window_bytes
    }

    /// The next frame that is due. After None, an [`Event::Arrival`] follows if there are more.
    pub(crate) fn receive(&mut self, socket: Socket) -> Option<Frame> {
        let (now, &(due, _)) = (self.now(), self.ends[socket.0].incoming.front()?);
        if due > now {
            self.agenda.at(due, Event::Arrival(socket));
            return None;
        }
        if self.is_cut(socket) {
            self.retransmit(socket, now - due);
            return None;
        }
        let end = &mut self.ends[socket.0];
        if !end.is_open {
            // This is how an end that was never told finds out.
            mem::take(&mut end.incoming);
            self.close_quietly(socket);
            self.tell_of_end(socket);
            return None;
        }
        let (_, frame) = end.incoming.pop_front()?;
        end.has_heard = true;
        match &frame {
            Frame::Bytes(bytes) => {
                let was_full = end.unread_bytes >= self.conditions.window_bytes;
                end.unread_bytes -= bytes.len();
                if was_full && end.unread_bytes < self.conditions.window_bytes {
                    let trip = self.trip();
                    self.post(self.far_end(socket), trip, Input::Writable(socket.peer()));
                }
            }
            Frame::Ended { .. } => self.close_quietly(socket),
            _ => {}
        }
        Some(frame)
    }

    /// What was sent may all arrive, or its tail may be lost.
    pub(crate) fn close(&mut self, socket: Socket) {
        if !self.ends[socket.0].is_open {
            return;
        }
        self.close_quietly(socket);
        let sent = &mut self.ends[socket.peer().0].incoming;
        if self.random.random() {
            sent.truncate(self.random.random_range(0..=sent.len()));
        }
        self.tell_of_end(socket);
    }

    /// Closes the socket under its owner, which hears of it as it would of a failure.
    pub(crate) fn reset(&mut self, socket: Socket) {
        if self.ends[socket.0].is_open {
            self.close(socket);
            self.tell_owner(socket);
        }
    }

    /// Resets about half of the process's connections to other machines.
    pub(crate) fn reset_some(&mut self, process: ProcessId) {
        for socket in self.hosts[process.0].sockets.clone() {
            if !self.is_local(socket) && self.random.random() {
                self.reset(socket);
            }
        }
    }

    fn connection(&mut self, from: ProcessId, to: ProcessId) -> Socket {
        let socket = Socket(self.ends.len());
        let end = |process| End {
            process,
            is_open: false,
            has_heard: false,
            incoming: VecDeque::new(),
            unread_bytes: 0,
        };
        self.ends.extend([end(from), end(to)]);
        self.open(socket);
        socket
    }

    fn open(&mut self, socket: Socket) {
        self.ends[socket.0].is_open = true;
        let host = &mut self.hosts[self.ends[socket.0].process.0];
        host.sockets.insert(socket);
        host.sockets_max = host.sockets_max.max(host.sockets.len());
    }

    fn close_quietly(&mut self, socket: Socket) {
        self.ends[socket.0].is_open = false;
        self.hosts[self.ends[socket.0].process.0].sockets.remove(&socket);
    }

    fn tell_of_end(&mut self, socket: Socket) {
        if self.ends[socket.peer().0].is_open {
            self.carry(socket.peer(), Frame::Ended { refused: false });
        }
    }

    fn tell_owner(&mut self, socket: Socket) {
        let (ended, delay) = (Frame::Ended { refused: false }, self.jitter());
        self.post(self.owner(socket), delay, Input::Frame(socket, ended));
    }

    /// The kernel gives up, and the other end is never told.
    fn abort(&mut self, socket: Socket) {
        mem::take(&mut self.ends[socket.peer().0].incoming);
        if self.ends[socket.0].is_open {
            self.close_quietly(socket);
            self.tell_owner(socket);
        }
    }

    fn retransmit(&mut self, to: Socket, overdue: Duration) {
        if overdue >= SILENCE_MAX {
            return self.abort(to.peer());
        }
        let backoff = overdue.max(RETRANSMIT_MIN).min(SILENCE_MAX - overdue);
        self.agenda.after(backoff, Event::Arrival(to));
    }

    fn carry(&mut self, to: Socket, frame: Frame) {
        let mut leaves = self.now();
        if let Frame::Bytes(bytes) = &frame {
            let nanoseconds = bytes.len() as u64 * 1_000_000_000 / self.conditions.bytes_per_s;
            let host = &mut self.hosts[self.ends[to.peer().0].process.0];
            leaves = leaves.max(host.sending_until) + Duration::from_nanos(nanoseconds);
            host.sending_until = leaves;
            self.ends[to.0].unread_bytes += bytes.len();
        }
        let due = leaves + if self.is_local(to) { self.jitter() } else { self.trip() };
        let incoming = &mut self.ends[to.0].incoming;
        if incoming.is_empty() {
            self.agenda.at(due, Event::Arrival(to));
        }
        incoming.push_back((due, frame));
    }

    fn is_local(&self, socket: Socket) -> bool {
        self.machine(self.owner(socket)) == self.machine(self.far_end(socket))
    }

    fn is_cut(&self, to: Socket) -> bool {
        self.cuts.iter().any(|cut| {
            self.now() < cut.until
                && cut.to.contains(&self.machine(self.owner(to)))
                && cut.from.contains(&self.machine(self.far_end(to)))
        })
    }
}

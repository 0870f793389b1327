//! A worker, with its threads and its connections to NICs. It also starts and kills its own NIC.

use std::mem;
use std::time::Duration;

use baton_fake::{Action, Settings, sealed_bytes};
use baton_pool::Key;
use baton_protocol::{Call, Reply};
use baton_transfer::Action as Transfer;
use baton_transport::send::{self, ConnectionId};
use baton_transport::verbs::Command;
use baton_transport::{FaultyNic, FenceKind};
use rand::Rng;
use rustc_hash::FxHashMap;

use super::{Callers, FromPeer, Heard, NicShell, Peers};
use crate::conditions::Scale;
use crate::events::{Frame, Input};
use crate::faults::Operation;
use crate::ids::{ProcessId, Socket};
use crate::memory::CheckedMemory;
use crate::network::Network;
use crate::nodes::Machine;
use crate::setup::Setup;

/// A killed NIC may go on copying for this long before its exit is confirmed.
const NIC_EXIT_MAX: Duration = Duration::from_millis(100);

pub(crate) struct WorkerShell {
    pub(crate) machine: Machine,
    me: ProcessId,
    pub(crate) nic: ProcessId,
    /// None from the kill of one NIC to the start of the next.
    verbs: Option<Socket>,
    has_lost_nic: bool,
    callers: Callers,
    peers: Peers,
    sockets: FxHashMap<ConnectionId, Socket>,
    writers: FxHashMap<Socket, Writer>,
    /// Of each ticket that has been passed on or withdrawn: whether it was passed on.
    fates: FxHashMap<Key, bool>,
    /// Taken from the pool in this round, to be sent at its end.
    filled: Vec<(Socket, Vec<u8>)>,
    /// Of its last input, by its own clock.
    now: Duration,
    pub(crate) step_frames: u64,
    /// How many the last step had.
    pub(crate) streams: usize,
}

struct Writer {
    connection: ConnectionId,
    /// It is connected, has room, and waits for work.
    is_idle: bool,
}

impl WorkerShell {
    pub(crate) fn new(
        me: ProcessId,
        settings: Settings,
        setup: &Setup,
        network: &mut Network,
    ) -> Self {
        let Scale { padding_bytes, burst_bytes, .. } = setup.conditions.scale;
        let memory = CheckedMemory::new(setup.pages(me), sealed_bytes(settings.layout), true);
        let memory = memory.with_padding(padding_bytes);
        Self {
            machine: Machine::on(settings, memory, burst_bytes, network.random.random())
                .with_host_pages(setup.host_pages),
            me,
            nic: setup.nic_of(me),
            verbs: None,
            has_lost_nic: false,
            callers: Callers::default(),
            peers: Peers::default(),
            sockets: FxHashMap::default(),
            writers: FxHashMap::default(),
            fates: FxHashMap::default(),
            filled: Vec::new(),
            now: Duration::ZERO,
            step_frames: 0,
            streams: 0,
        }
    }

    pub(crate) fn spawn_nic(&mut self, fence: FenceKind, network: &mut Network) -> NicShell {
        let (ours, theirs) = network.pair(self.me, self.nic);
        self.verbs = Some(ours);
        let nic = FaultyNic::new(self.machine.nic(fence), network.random.random());
        NicShell::new(nic, theirs, &self.machine.memory)
    }

    pub(super) fn take(&mut self, now: Duration, input: Input) {
        self.now = now;
        let Machine { worker, sender, .. } = &mut self.machine;
        match input {
            Input::Timer => {
                sender.tick(now);
                worker.tick(now);
            }
            Input::Drain => worker.drain(),
            Input::NicExited => worker.nic_replaced(now),
            Input::Job(job) => {
                self.machine.run(now, job);
                assert_eq!(self.machine.unpinned_uses, 0, "a job used a page that had no pin");
            }
            Input::Frame(socket, frame) if self.peers.has(socket) => {
                match self.peers.hear(socket, frame) {
                    Some(FromPeer::Reply(peer, reply)) => worker.reply(now, &peer, *reply),
                    Some(FromPeer::Lost(peer)) => worker.link_lost(now, &peer, "it broke"),
                    None => {}
                }
            }
            Input::Writable(socket) | Input::Frame(socket, Frame::Connected) => self.fill(socket),
            Input::Frame(socket, Frame::Acknowledged(bytes)) => {
                if let Some(writer) = self.writers.get(&socket) {
                    sender.acknowledged(now, writer.connection, bytes);
                }
            }
            Input::Frame(_, Frame::Event(event)) => worker.nic_event(now, event),
            Input::Frame(socket, Frame::Ended { .. }) if self.verbs == Some(socket) => {
                self.has_lost_nic = true;
            }
            Input::Frame(socket, Frame::Ended { .. }) if self.writers.contains_key(&socket) => {
                self.forget(self.writers[&socket].connection);
            }
            Input::Frame(socket, frame) => match self.callers.hear(socket, frame) {
                Some(Heard::Call(caller, call)) => worker.call(now, caller, *call),
                Some(Heard::HangUp(caller)) => worker.hang_up(now, caller),
                None => {}
            },
            _ => {}
        }
    }

    fn fill(&mut self, socket: Socket) {
        let Some(writer) = self.writers.get_mut(&socket) else { return };
        let bytes = self.machine.next_packets(self.now, writer.connection);
        assert_eq!(self.machine.unpinned_uses, 0, "the sender used a page that had no pin");
        writer.is_idle = bytes.is_empty();
        if !writer.is_idle {
            self.filled.push((socket, bytes));
        }
    }

    fn forget(&mut self, connection: ConnectionId) -> Option<Socket> {
        let socket = self.sockets.remove(&connection)?;
        self.writers.remove(&socket);
        self.machine.sender.closed(connection);
        Some(socket)
    }

    pub(super) fn settle(&mut self, network: &mut Network) -> Option<Duration> {
        self.callers.settle(network);
        self.peers.settle(network);
        for (socket, bytes) in self.filled.drain(..) {
            if network.send_bytes(socket, bytes) {
                network.post(self.me, Duration::ZERO, Input::Writable(socket));
            }
        }
        let mut streams = 0;
        loop {
            self.settle_sender(network);
            let Some(action) = self.machine.worker.poll_action() else { break };
            if let Action::Transfer(Transfer::Reply(_, Reply::Step(step))) = &action {
                self.step_frames += 1;
                streams += step.runs.len();
            }
            self.follow_ticket(&action);
            self.carry_out(action, network);
        }
        if mem::take(&mut self.has_lost_nic) {
            self.kill_nic(network);
        }
        if streams > 0 || !self.machine.worker.is_stepping() {
            self.streams = streams;
        }
        self.machine.worker.wake_at().into_iter().chain(self.machine.sender.wake_at()).min()
    }

    /// The drain fence takes a withdrawal for proof that no sender has the ticket.
    fn follow_ticket(&mut self, action: &Action) {
        let (key, is_passed_on) = match action {
            Action::Call(_, Call::SendPages { destination, .. }) => (destination.ticket.key, true),
            Action::Transfer(Transfer::Nic(Command::Withdraw(key))) => (*key, false),
            _ => return,
        };
        let first = *self.fates.entry(key).or_insert(is_passed_on);
        assert_eq!(first, is_passed_on, "a ticket was both passed on and withdrawn");
    }

    fn carry_out(&mut self, action: Action, network: &mut Network) {
        match action {
            Action::Transfer(Transfer::Reply(caller, reply)) => {
                self.callers.reply(caller, reply, network)
            }
            Action::Transfer(Transfer::Job(job)) => {
                let delay = network.jitter();
                network.post(self.me, delay, Input::Job(job));
            }
            Action::Transfer(Transfer::Send(command)) => {
                self.machine.sender.command(self.now, command)
            }
            Action::Transfer(Transfer::Nic(command)) => {
                if let Some(socket) = self.verbs {
                    network.send(socket, Frame::Command(command));
                }
            }
            Action::Transfer(Transfer::ReplaceNic) => self.has_lost_nic = true,
            Action::Dial(peer) => self.peers.dial(self.me, peer, network),
            Action::Call(peer, call) => self.peers.call(&peer, call, network),
            Action::HangUp(peer) => self.peers.hang_up(&peer, network),
        }
    }

    fn settle_sender(&mut self, network: &mut Network) {
        for action in Vec::from_iter(self.machine.sender.actions()) {
            match action {
                send::Action::Connect(connection, address) => {
                    let socket = network.dial(self.me, &address);
                    self.sockets.insert(connection, socket);
                    self.writers.insert(socket, Writer { connection, is_idle: false });
                }
                send::Action::Flush(connection) => {
                    let Some(&socket) = self.sockets.get(&connection) else { continue };
                    if let Some(writer) = self.writers.get_mut(&socket).filter(|it| it.is_idle) {
                        writer.is_idle = false;
                        let delay = network.jitter();
                        network.post(self.me, delay, Input::Writable(socket));
                    }
                }
                send::Action::Disconnect(connection) => {
                    if let Some(socket) = self.forget(connection) {
                        network.close_abortively(socket);
                    }
                }
            }
        }
        self.machine
            .sender
            .events()
            .for_each(|event| self.machine.worker.send_event(self.now, event));
    }

    /// Even a frozen NIC may wake for a last copy before it dies.
    fn kill_nic(&mut self, network: &mut Network) {
        let Some(socket) = self.verbs.take() else { return };
        network.close(socket);
        let exit = network.up_to(NIC_EXIT_MAX);
        let wake = network.up_to(exit);
        network.agenda.after(wake, Operation::Thaw(self.nic));
        let reap = Operation::Reap { worker: network.life(self.me), nic: self.nic };
        network.agenda.after(exit, reap);
    }
}

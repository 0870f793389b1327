//! A NIC, which finds packets in the bytes that its senders send.

use std::time::Duration;

use baton_fabric::{FaultyNic, verbs::Command, wire::Packet};
use rustc_hash::FxHashMap;

use super::Input;
use crate::memory::CheckedMemory;
use crate::network::{Frame, Network, Socket};

/// It does not stop when its owner hangs up, but only when it is killed.
pub(crate) struct NicShell {
    nic: FaultyNic<CheckedMemory>,
    owner: Socket,
    page_bytes: usize,
    /// By the numbers that the NIC knows them by.
    accepted: Vec<Socket>,
    senders: FxHashMap<Socket, Sender>,
}

struct Sender {
    number: u64,
    /// The start of a packet of which the rest has yet to come.
    unread: Vec<u8>,
}

impl NicShell {
    pub(super) fn new(nic: FaultyNic<CheckedMemory>, owner: Socket, page_bytes: usize) -> Self {
        Self { nic, owner, page_bytes, accepted: Vec::new(), senders: FxHashMap::default() }
    }

    pub(super) fn take(&mut self, now: Duration, input: Input) {
        match input {
            Input::Timer => self.nic.tick(now),
            Input::Inject(fault) => self.nic.command(now, Command::Inject(fault)),
            Input::Frame(_, Frame::Command(command)) => self.nic.command(now, command),
            Input::Frame(socket, Frame::Accepted) => {
                let number = self.accepted.len() as u64;
                self.senders.insert(socket, Sender { number, unread: Vec::new() });
                self.accepted.push(socket);
            }
            Input::Frame(socket, Frame::Bytes(bytes)) => self.receive(now, socket, bytes),
            Input::Frame(socket, Frame::Ended { .. }) => _ = self.senders.remove(&socket),
            _ => {}
        }
    }

    fn receive(&mut self, now: Duration, socket: Socket, mut bytes: Vec<u8>) {
        let sender = self.senders.get_mut(&socket).expect("it was accepted");
        bytes.splice(..0, sender.unread.drain(..));
        let mut rest = bytes.as_slice();
        while let Some(packet) =
            Packet::decode(&mut rest, self.page_bytes).expect("prefill made it")
        {
            self.nic.receive(now, sender.number, packet);
        }
        sender.unread = rest.to_vec();
    }

    pub(super) fn settle(&mut self, network: &mut Network) -> Option<Duration> {
        self.nic.events().for_each(|event| network.send(self.owner, Frame::Event(event)));
        for number in self.nic.connections_to_break() {
            network.reset(self.accepted[number as usize]);
        }
        self.nic.wake_at()
    }
}

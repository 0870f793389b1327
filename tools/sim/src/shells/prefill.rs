//! A prefill node, with a writer for each of its connections to a NIC.

use std::time::Duration;

use baton_prefill::{Action, OutletId, Prefill, Settings};
use rustc_hash::FxHashMap;

use super::{Callers, Heard, Input};
use crate::agenda::ProcessId;
use crate::network::{Frame, Network, Socket};

pub(crate) struct PrefillShell {
    pub(crate) prefill: Prefill,
    me: ProcessId,
    callers: Callers,
    sockets: FxHashMap<OutletId, Socket>,
    writers: FxHashMap<Socket, Writer>,
    /// Taken from prefill in this round, to be sent at its end.
    filled: Vec<(Socket, Vec<u8>)>,
}

struct Writer {
    outlet: OutletId,
    /// It is connected, has room, and waits for work.
    is_idle: bool,
}

impl PrefillShell {
    pub(crate) fn new(me: ProcessId, settings: Settings) -> Self {
        Self {
            prefill: Prefill::new(settings),
            me,
            callers: Callers::default(),
            sockets: FxHashMap::default(),
            writers: FxHashMap::default(),
            filled: Vec::new(),
        }
    }

    pub(super) fn take(&mut self, now: Duration, input: Input) {
        match input {
            Input::Timer => self.prefill.tick(now),
            Input::Drain => self.prefill.drain(),
            Input::Writable(socket) | Input::Frame(socket, Frame::Connected) => {
                self.fill(now, socket);
            }
            Input::Frame(socket, Frame::Ended { .. }) if self.writers.contains_key(&socket) => {
                self.prefill.outlet_broke(self.writers[&socket].outlet);
            }
            Input::Frame(socket, frame) => match self.callers.hear(socket, frame) {
                Some(Heard::Call(caller, call)) => self.prefill.call(now, caller, call),
                Some(Heard::HangUp(caller)) => self.prefill.hang_up(now, caller),
                None => {}
            },
            _ => {}
        }
    }

    fn fill(&mut self, now: Duration, socket: Socket) {
        let Some(writer) = self.writers.get_mut(&socket) else { return };
        let mut bytes = Vec::new();
        self.prefill.fill(now, writer.outlet, &mut bytes);
        writer.is_idle = bytes.is_empty();
        if !writer.is_idle {
            self.filled.push((socket, bytes));
        }
    }

    pub(super) fn settle(&mut self, network: &mut Network) -> Option<Duration> {
        self.callers.settle(network);
        for (socket, bytes) in self.filled.drain(..) {
            if network.send_bytes(socket, bytes) {
                network.post(self.me, Duration::ZERO, Input::Writable(socket));
            }
        }
        for action in self.prefill.actions() {
            match action {
                Action::Reply(caller, reply) => self.callers.reply(caller, reply, network),
                Action::Connect(outlet, address) => {
                    let socket = network.dial(self.me, &address);
                    self.sockets.insert(outlet, socket);
                    self.writers.insert(socket, Writer { outlet, is_idle: false });
                }
                Action::Flush(outlet) => {
                    let socket = self.sockets[&outlet];
                    if let Some(writer) = self.writers.get_mut(&socket).filter(|it| it.is_idle) {
                        writer.is_idle = false;
                        let delay = network.jitter();
                        network.post(self.me, delay, Input::Writable(socket));
                    }
                }
                Action::Disconnect(outlet) => {
                    if let Some(socket) = self.sockets.remove(&outlet) {
                        self.writers.remove(&socket);
                        network.close(socket);
                    }
                }
            }
        }
        self.prefill.wake_at()
    }
}

//! A decode node, which also starts and kills its NIC.

use std::mem;
use std::time::Duration;

use baton_decode::{Action, Decode, Settings};
use baton_model::seal;
use baton_protocol::Reply;
use baton_transport::{FaultyNic, FenceKind, Memory, Nic};
use rand::Rng;

use super::{Callers, Heard, Input, NicShell};
use crate::agenda::ProcessId;
use crate::faults::Operation;
use crate::memory::CheckedMemory;
use crate::network::{Frame, Network, Socket};
use crate::setup::Setup;

/// A killed NIC may go on copying for this long before its exit is confirmed.
const NIC_EXIT_MAX: Duration = Duration::from_millis(100);

pub(crate) struct DecodeShell {
    pub(crate) decode: Decode<CheckedMemory>,
    me: ProcessId,
    pub(crate) nic: ProcessId,
    memory: CheckedMemory,
    /// None from the kill of one NIC to the start of the next.
    verbs: Option<Socket>,
    has_lost_nic: bool,
    callers: Callers,
    pub(crate) step_frames: u64,
    /// How many the last step had.
    pub(crate) streams: usize,
}

impl DecodeShell {
    pub(crate) fn new(
        me: ProcessId,
        nic: ProcessId,
        settings: Settings,
        setup: &Setup,
        network: &mut Network,
    ) -> Self {
        let page_bytes = seal::sealed_bytes(settings.layout);
        let memory =
            CheckedMemory::new(setup.decode_pages, page_bytes, !setup.admits_stray_writes());
        let decode = Decode::new(settings, memory.for_decode(), network.random.random());
        Self {
            decode,
            me,
            nic,
            memory,
            verbs: None,
            has_lost_nic: false,
            callers: Callers::default(),
            step_frames: 0,
            streams: 0,
        }
    }

    pub(crate) fn spawn_nic(&mut self, fence: FenceKind, network: &mut Network) -> NicShell {
        let (ours, theirs) = network.pair(self.me, self.nic);
        self.verbs = Some(ours);
        let nic = Nic::new(self.decode.pool().incarnation(), self.memory.for_nic(), fence);
        let page_bytes = self.memory.page_bytes();
        NicShell::new(FaultyNic::new(nic, network.random.random()), theirs, page_bytes)
    }

    pub(crate) fn audit_nic(&self) {
        self.memory.audit(self.decode.pool());
    }

    pub(super) fn take(&mut self, now: Duration, input: Input) {
        match input {
            Input::Timer => self.decode.tick(now),
            Input::Drain => self.decode.drain(),
            Input::NicExited => self.decode.nic_replaced(now),
            Input::Frame(_, Frame::Event(event)) => self.decode.nic_event(now, event),
            Input::Frame(socket, Frame::Ended { .. }) if self.verbs == Some(socket) => {
                self.has_lost_nic = true;
            }
            Input::Frame(socket, frame) => match self.callers.hear(socket, frame) {
                Some(Heard::Call(caller, call)) => self.decode.call(now, caller, call),
                Some(Heard::HangUp(caller)) => self.decode.hang_up(now, caller),
                None => {}
            },
            _ => {}
        }
    }

    pub(super) fn settle(&mut self, network: &mut Network) -> Option<Duration> {
        let mut streams = 0;
        self.callers.settle(network);
        for action in self.decode.actions() {
            match action {
                Action::Reply(caller, reply) => {
                    if let Reply::Step(step) = &reply {
                        self.step_frames += 1;
                        streams += step.runs.len();
                    }
                    self.callers.reply(caller, reply, network);
                }
                Action::Nic(command) => {
                    if let Some(socket) = self.verbs {
                        network.send(socket, Frame::Command(command));
                    }
                }
                Action::ReplaceNic => self.has_lost_nic = true,
            }
        }
        if mem::take(&mut self.has_lost_nic) {
            self.kill_nic(network);
        }
        if streams > 0 || self.decode.pool().counts().live == 0 {
            self.streams = streams;
        }
        self.decode.wake_at()
    }

    /// Even a frozen NIC may wake for a last copy before it dies.
    fn kill_nic(&mut self, network: &mut Network) {
        let Some(socket) = self.verbs.take() else { return };
        network.close(socket);
        let exit = network.up_to(NIC_EXIT_MAX);
        let wake = network.up_to(exit);
        network.agenda.after(wake, Operation::Thaw(self.nic));
        let reap = Operation::Reap { decode: network.life(self.me), nic: self.nic };
        network.agenda.after(exit, reap);
    }
}

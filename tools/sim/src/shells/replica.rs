//! A replica of the ID table, with its disk. It dials the others, and they, the gateways and the operator call it.

use std::time::Duration;

use baton_ids::replica::MemoryDisk;
use baton_ids::replica::{Action, Replica};
use baton_protocol::CallerId;
use baton_protocol::table::{Leader, Standing, Status};
use rand::Rng;

use super::{LinkEvent, ReplicaLinks};
use crate::events::{Frame, Input};
use crate::history::Lead;
use crate::ids::{ProcessId, Socket};
use crate::network::Network;
use crate::setup::Setup;

/// As the real shell has them.
const REDIAL_PAUSE: Duration = Duration::from_millis(50);
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// Every other caller has the number of its socket.
const OPERATOR: CallerId = CallerId(u64::MAX);

pub(crate) struct ReplicaShell {
    pub(crate) replica: Replica,
    pub(crate) disk: MemoryDisk,
    /// A write has failed, which ends the process.
    pub(crate) has_failed: bool,
    peers: ReplicaLinks,
    /// When each peer last answered, while the link to it is up.
    heard_at: Vec<Option<Duration>>,
    /// The sockets whose hellos are yet to be answered.
    greeted: Vec<Socket>,
    logged: Option<Standing>,
}

impl ReplicaShell {
    pub(crate) fn new(
        me: ProcessId,
        mut disk: MemoryDisk,
        setup: &Setup,
        network: &mut Network,
    ) -> Self {
        let (place, replicas) =
            (setup.ordinal_of(me).expect("it is a replica"), setup.table.replicas);
        let (ordinal, settings) = (place % replicas, setup.table.settings(place));
        let group = place - ordinal..place - ordinal + replicas;
        let replica = disk.start(settings, network.random.random()).expect("the disk is its own");
        #[cfg(test)]
        let replica = super::mistakes::in_replica(replica, setup.table.mistake);
        Self {
            replica,
            disk,
            has_failed: false,
            peers: ReplicaLinks::new(me, group, Some(ordinal), REDIAL_PAUSE),
            heard_at: vec![None; replicas],
            greeted: Vec::new(),
            logged: None,
        }
    }

    pub(super) fn take(&mut self, now: Duration, input: Input) {
        if self.peers.concern(&input) {
            match self.peers.take(input) {
                Some(LinkEvent::Up(peer) | LinkEvent::Frame(peer, _)) => {
                    self.heard_at[peer] = Some(now)
                }
                Some(LinkEvent::Down(peer)) => self.heard_at[peer] = None,
                None => {}
            }
            return;
        }
        match input {
            Input::FromOperator(call) => self.replica.handle_call(OPERATOR, call),
            Input::Found(table) => self.replica.found(table),
            Input::Trust(directive) => self.replica.obey(*directive),
            Input::Frame(socket, Frame::ToTable(call)) => {
                self.replica.handle_call(caller(socket), call)
            }
            Input::Frame(socket, Frame::Ended { .. }) => {
                self.replica.handle_hang_up(caller(socket))
            }
            Input::Frame(socket, Frame::ToReplica(message)) => {
                self.greeted.extend(message.is_hello().then_some(socket));
                self.replica.handle_peer(now, *message);
            }
            _ => {}
        }
    }

    pub(super) fn settle(&mut self, now: Duration, network: &mut Network) -> Option<Duration> {
        for (peer, heard_at) in self.heard_at.iter_mut().enumerate() {
            if heard_at.take_if(|at| now > *at + SILENCE_MAX).is_some() {
                self.peers.hang_up(peer, network);
            }
        }
        self.peers.settle(network);
        self.greeted.drain(..).for_each(|socket| network.send(socket, Frame::Acknowledged(0)));
        self.has_failed = self.disk.poll(now, &mut self.replica).is_err();
        if self.has_failed {
            return None;
        }
        for action in self.replica.poll_actions(now) {
            match action {
                Action::Write(write) => self.disk.submit(now, write),
                Action::Send(peer, message) => {
                    self.peers.send(peer, Frame::ToReplica(Box::new(message)), network);
                }
                Action::Reply(OPERATOR, _) => {}
                Action::Reply(CallerId(socket), reply) => {
                    network.send(Socket(socket as usize), Frame::FromTable(reply));
                }
            }
        }
        self.disk.wake_at().into_iter().chain([self.replica.wake_at()]).min()
    }

    /// None unless it leads.
    pub(crate) fn lead(&self) -> Option<Lead> {
        let Standing { term, .. } = self.replica.standing().filter(|it| it.leader == Leader::Me)?;
        let (last, committed) = self.replica.log_ends()?;
        Some(Lead { term, last, committed })
    }

    /// Its place in its table, if that has changed since the last call.
    pub(crate) fn news(&mut self) -> Option<Option<Standing>> {
        let standing = self.replica.standing();
        (std::mem::replace(&mut self.logged, standing) != standing).then_some(standing)
    }

    pub(crate) fn status(&self) -> Option<Status> {
        Some(self.replica.table()?.status())
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.replica.readiness().is_ok()
    }
}

fn caller(socket: Socket) -> CallerId {
    CallerId(socket.0 as u64)
}

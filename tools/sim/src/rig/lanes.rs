//! What the nodes of a [`Rig`](super::Rig) say to each other, and the lanes that it travels in.

use baton_protocol::{Call, CallerId, Reply, Role};
use baton_transport::send::ConnectionId;
use baton_transport::verbs::{Command, Event};

/// Messages in one lane keep their order, and take no time unless the lane is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// The gateway's calls to that node.
    To(Role),
    /// That node's replies.
    From(Role),
    /// One sidecar's calls to the other, and that one's replies.
    Asks,
    Answers,
    /// Held, prefill's connection has no room, so its pages cannot leave.
    Socket,
    /// Held, pages have left prefill and have not reached the NIC.
    Writes,
    /// Held, that worker's threads fill and check no page.
    Jobs(Role),
    /// From decode to its NIC.
    Commands,
    /// From the NIC to its decode.
    Events,
    /// Held, a NIC that decode has killed goes on running.
    NicExit,
}

/// A role is that of the worker at the far end of the gateway's link.
#[derive(Clone, Debug)]
pub enum Message {
    Call(Role, CallerId, Call),
    HangUp(Role, CallerId),
    Reply(Role, CallerId, Reply),
    /// To that worker's sidecar, from the other's. `None` is a hang-up.
    Ask(Role, CallerId, Option<Call>),
    /// From that worker's sidecar.
    Answer(Role, CallerId, Reply),
    /// Prefill's connection can take more bytes.
    Room(Outlet),
    Packet(Outlet, Vec<u8>),
    /// That worker's oldest job runs.
    Job(Role),
    Command(Command),
    Event(Event),
    NicExit,
}

/// A worker's connection to the other's NIC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outlet(pub Role, pub ConnectionId);

impl Message {
    pub(crate) fn lane(&self) -> Lane {
        match *self {
            Self::Call(role, ..) | Self::HangUp(role, _) => Lane::To(role),
            Self::Reply(role, ..) => Lane::From(role),
            Self::Ask(..) => Lane::Asks,
            Self::Answer(..) => Lane::Answers,
            Self::Room(_) => Lane::Socket,
            Self::Packet(..) => Lane::Writes,
            Self::Job(role) => Lane::Jobs(role),
            Self::Command(_) => Lane::Commands,
            Self::Event(_) => Lane::Events,
            Self::NicExit => Lane::NicExit,
        }
    }
}

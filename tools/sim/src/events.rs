//! All that can happen in a world, and all that a process can be given.

use std::time::Duration;

use baton_gateway::{Chat, ClientId};
use baton_protocol::{Call, Maker, Member, Reply, RequestKey, Tenant};
use baton_transport::verbs;

use crate::faults::Operation;
use crate::ids::{Life, RequestNumber, Socket};

/// The large ones are boxed, as the heap moves its entries about.
pub(crate) enum Event {
    Input(Life, Box<Input>),
    Timer {
        life: Life,
        /// By the process's own clock.
        set_for: Duration,
    },
    /// A dial reaches the machine that it is for.
    Dial {
        socket: Socket,
        began: Duration,
    },
    /// A segment for this socket has crossed its slow links, and the next may follow.
    Crossing(Socket),
    /// Frames reach a socket.
    Arrival(Socket),
    Client(Act),
    Operation(Box<Operation>),
}

impl From<Act> for Event {
    fn from(act: Act) -> Self {
        Self::Client(act)
    }
}

impl From<Operation> for Event {
    fn from(operation: Operation) -> Self {
        Self::Operation(Box::new(operation))
    }
}

#[derive(Debug)]
pub(crate) enum Input {
    Timer,
    Frame(Socket, Frame),
    /// The socket has room for more pages.
    Writable(Socket),
    /// SIGTERM.
    Drain,
    /// The end of the time that a drain allows.
    Stop,

    // To a gateway.
    Members(Vec<Member>),
    Open(ClientId, Chat),
    Close(ClientId),
    Cancel(ClientId, (Tenant, RequestKey), Option<Maker>),

    // To a worker.
    NicExited,
    /// One of its threads gets round to this.
    Job(baton_worker::Job),

    // To a NIC.
    Inject(baton_transport::Fault),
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
    /// A NIC has read that many more.
    Acknowledged(usize),
    Command(verbs::Command),
    Event(verbs::Event),
    Ended {
        refused: bool,
    },
}

/// What a client has put on the agenda.
pub(crate) enum Act {
    /// The next script of that source is due.
    Begin(usize),
    Duplicate(RequestNumber),
    Cancel(RequestNumber),
    Resume(ClientId),
}

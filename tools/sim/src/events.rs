//! All that can happen in a world, and all that a process can be given.

use std::time::Duration;

use baton_gateway::{Chat, ClientId, Stage};
use baton_ids::replica::{Directive, PeerMessage};
use baton_protocol::{Call, Member, Reply, table};
use baton_transport::verbs;

use crate::faults::Operation;
use crate::ids::{Life, ProcessId, RequestNumber, Socket};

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
    /// The kernel finds that a socket's far end has gone, if nothing else has shown it.
    Keepalive(Socket),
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
    /// It is time to dial the replica with that ordinal again.
    Redial(usize),

    // To a gateway.
    Members(Vec<Member>),
    Open(ClientId, Chat),
    /// A request's head has come, and its body has yet to be read or parsed.
    Upload(ClientId, table::Id, Stage),
    /// That upload has been parsed.
    Parsed(ClientId, Chat),
    Close(ClientId),
    Cancel(ClientId, table::Id),

    // To a worker.
    NicExited,
    /// One of its threads gets round to this.
    Job(baton_fake::Job),

    // To a replica.
    FromOperator(table::Call),
    Found(table::TableId),
    Trust(Box<Directive>),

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
    /// Between a gateway and a replica.
    ToTable(table::Call),
    FromTable(table::Reply),
    /// Between two replicas.
    ToReplica(Box<PeerMessage>),
    Bytes(Vec<u8>),
    /// A NIC has read that many more bytes, or a replica has read a hello.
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
    /// That gateway has taken its time over a resume.
    Parsed(ProcessId, ClientId, Box<Chat>),
}

impl Input {
    /// Whether it comes so often that it would drown a log.
    pub(crate) fn is_routine(&self) -> bool {
        let Self::Frame(_, frame) = self else { return matches!(self, Self::Timer) };
        matches!(
            frame,
            Frame::ToReplica(_) | Frame::Acknowledged(0) | Frame::ToTable(table::Call::Hello(_))
        )
    }
}

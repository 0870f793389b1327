//! The NIC as a process of its own.
//!
//! It inherits what it needs from its owner: a socket as standard input, and over that socket the
//! pool's memory, the port on which writes arrive, and the queues for the verbs.

use std::io::{self, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread;

use baton_pool::Incarnation;
use baton_runtime::{Connection, Driver, Purpose, Secret, net};
use rustc_hash::FxHashMap;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

use crate::nic_shell::{Completion, NicShell, machine_time};
use crate::queue_pair::{QueuePair, Side};
use crate::receive::Receiver;
use crate::threads::socket_thread;
use crate::verbs::Event;
use crate::wire::Terms;
use crate::{Encryption, FaultyNic, FenceKind, Nic, SharedMemory, reload};

/// What a NIC process is started with.
#[derive(Serialize, Deserialize)]
pub struct Setup {
    /// The address that is advertised to senders.
    pub address: Arc<str>,
    pub incarnation: Incarnation,
    pub page_bytes: usize,
    pub fence: FenceKind,
    pub secret: Secret,
    pub encryption: Encryption,
}

/// Plays the NIC until its owner goes away.
pub async fn run() -> io::Result<()> {
    let owner = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let (setup, [memory, listener, queue_files @ ..]) = inherit(&owner)
        .ok_or_else(|| io::Error::other("a NIC is started by its worker, not by hand"))?;
    let Setup { address, incarnation, page_bytes, fence, secret, encryption } = setup;
    let (hang_up, mut hung_up) = oneshot::channel();
    thread::Builder::new().name("baton-pings".into()).spawn(|| hang_up.send(echo(owner)))?;

    let memory = SharedMemory::map(memory, page_bytes)?;
    let nic = FaultyNic::new(Nic::new(incarnation, memory, fence), rand::random());
    let (queues, doorbell) = QueuePair::open(queue_files, Side::Nic)?;
    let connections = FxHashMap::default();
    let driver = Driver::start(NicShell { nic, queues, connections, connections_opened: 0 })?;

    let (listener, table) = (TcpListener::from_std(listener.into())?, driver.clone());
    reload::follow_secret(secret.clone())?;
    let purpose = Purpose::writes_to(&address);
    tokio::spawn(net::serve(listener, secret, purpose, move |connection| async move {
        serve_sender(connection, Terms { page_bytes, encryption }, table).await
    }));
    loop {
        tokio::select! {
            _ = &mut hung_up => return Ok(()),
            rung = doorbell.rung() => rung?,
        }
        driver.with(NicShell::take_commands);
    }
}

/// What [`crate::NicKeeper`] has sent.
fn inherit(owner: &UnixStream) -> Option<(Setup, [OwnedFd; 5])> {
    let mut setup = [0; 16 << 10];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(5))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let buffers = &mut [IoSliceMut::new(&mut setup)];
    let length = rustix::net::recvmsg(owner, buffers, &mut control, RecvFlags::empty()).ok()?.bytes;
    let RecvAncillaryMessage::ScmRights(files) = control.drain().next()? else { return None };
    Some((serde_json::from_slice(&setup[..length]).ok()?, Vec::from_iter(files).try_into().ok()?))
}

/// Answers pings. It takes no lock and moves no page, so a busy NIC never looks like a dead one.
fn echo(mut owner: UnixStream) -> io::Result<()> {
    let mut ping = [0];
    loop {
        owner.read_exact(&mut ping)?;
        owner.write_all(&ping)?;
    }
}

async fn serve_sender(connection: Connection, terms: Terms, table: Driver<NicShell>) -> io::Error {
    let (breaker, broken) = oneshot::channel();
    let number = table.with(|shell, _| {
        if shell.connections_opened == 0 {
            shell.queues.post(&Completion::Event(machine_time(), Event::Reached));
            shell.queues.notify();
        }
        shell.connections_opened += 1;
        shell.connections.insert(shell.connections_opened, breaker);
        shell.connections_opened
    });
    let (stream, session, receivers) =
        (connection.stream.into_std(), connection.session, table.clone());
    let task = socket_thread(terms.page_bytes).spawn(async move {
        let receive = async {
            let mut connection = Connection { stream: TcpStream::from_std(stream?)?, session };
            terms.agree(&mut connection).await?;
            Receiver::new(connection, number, terms, receivers).run().await
        };
        tokio::select! {
            _ = broken => io::ErrorKind::ConnectionAborted.into(),
            Err(error) = receive => error,
        }
    });
    let error = task.await.unwrap_or_else(io::Error::from);
    table.with(|shell, _| {
        shell.connections.remove(&number);
        if error.kind() == io::ErrorKind::InvalidData {
            shell.queues.post(&Completion::BadFrame);
            shell.queues.notify();
        }
    });
    error
}

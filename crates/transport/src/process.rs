//! The NIC as a process of its own.
//!
//! It inherits what it needs from its owner: a socket as standard input, and over that socket the
//! pool's memory, the port on which writes arrive, a watch on its device, and the queues for the verbs.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread;

use baton_pool::Incarnation;
use baton_runtime::{Connection, Driver, Purpose, Secret, net};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::nic_shell::{Completion, NicShell};
use crate::queue_pair::{QueuePair, Side};
use crate::rdma::incoming::Inbound;
use crate::receive::Receiver;
use crate::threads::socket_thread;
use crate::verbs::ReachedBy;
use crate::wire::Terms;
use crate::{
    Encryption, FaultyNic, FenceKind, Nic, SharedMemory, device_watch, files, lane_shell, rdma,
    reload,
};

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
    /// Without it, pages go over TCP.
    pub rdma: Option<rdma::Settings>,
}

/// Plays the NIC until its owner goes away.
pub async fn run() -> io::Result<()> {
    let owner = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let (setup, [memory, listener, watch, queue_files @ ..]) = inherit(&owner)
        .ok_or_else(|| io::Error::other("a NIC is started by its worker, not by hand"))?;
    let Setup { address, incarnation, page_bytes, fence, secret, encryption, rdma } = setup;
    let (hang_up, mut hung_up) = oneshot::channel();
    thread::Builder::new().name("baton-pings".into()).spawn(|| hang_up.send(echo(owner)))?;

    let memory = SharedMemory::map(memory, page_bytes)?;
    let inbound = rdma.map(|settings| Inbound::open(settings, memory.clone())).transpose()?;
    if let Some(inbound) = &inbound {
        device_watch::hand_over(watch, inbound.channel())?;
    }
    let terms = if inbound.is_some() {
        Terms::rdma(page_bytes)
    } else {
        Terms::tcp(page_bytes, encryption)
    };
    let nic = FaultyNic::new(Nic::new(incarnation, memory, fence), rand::random());
    let (queues, doorbell) = QueuePair::open(queue_files, Side::Nic)?;
    let (failure, mut failed) = oneshot::channel();
    let driver = Driver::start(NicShell::new(nic, queues, failure))?;

    let (listener, table) = (TcpListener::from_std(listener.into())?, driver.clone());
    reload::follow_secret(secret.clone())?;
    let purpose = Purpose::writes_to(&address);
    tokio::spawn(net::serve(listener, secret, purpose, move |connection| async move {
        serve_sender(connection, terms, incarnation, inbound, table).await
    }));
    driver.with(|shell, _| shell.queues.tell(&Completion::Started));
    loop {
        tokio::select! {
            _ = &mut hung_up => return Ok(()),
            Ok(error) = &mut failed => {
                // Returning would wait for threads that are stuck in the device's calls.
                tracing::error!(%error, "ending the NIC");
                std::process::exit(1);
            }
            rung = doorbell.rung() => rung?,
        }
        driver.with(NicShell::take_commands);
    }
}

/// What [`crate::NicSupervisor`] has sent.
fn inherit(owner: &UnixStream) -> Option<(Setup, [OwnedFd; 6])> {
    let mut setup = [0; 16 << 10];
    let (length, files) = files::receive(owner, &mut setup).ok()?;
    Some((serde_json::from_slice(&setup[..length]).ok()?, files))
}

/// Answers pings. It takes no lock and moves no page, so a busy NIC never looks like a dead one.
fn echo(mut owner: UnixStream) -> io::Result<()> {
    let mut ping = [0];
    loop {
        owner.read_exact(&mut ping)?;
        owner.write_all(&ping)?;
    }
}

async fn serve_sender(
    connection: Connection,
    terms: Terms,
    own_pool: Incarnation,
    inbound: Option<Arc<Inbound>>,
    table: Driver<NicShell>,
) -> io::Error {
    let (breaker, broken) = oneshot::channel();
    let number = table.with(|shell, _| {
        shell.connections_opened += 1;
        shell.connections.insert(shell.connections_opened, breaker);
        shell.connections_opened
    });
    let (stream, session, receivers) =
        (connection.stream.into_std(), connection.session, table.clone());
    // Over RDMA no thread of ours moves a byte.
    let thread =
        if inbound.is_some() { Handle::current() } else { socket_thread(terms.page_bytes) };
    let task = thread.spawn(async move {
        let receive = async {
            let mut connection = Connection { stream: TcpStream::from_std(stream?)?, session };
            let agreed = terms.agree(&mut connection).await;
            let by = match agreed {
                Ok(Some(pool)) if pool == own_pool => ReachedBy::ItsOwnWorker,
                // Whoever hangs up before its terms may be this NIC's own worker.
                Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error),
                _ => ReachedBy::Another,
            };
            if inbound.is_none() {
                receivers.with(|shell, _| shell.note_reached(by));
            }
            agreed?;
            match inbound {
                Some(inbound) => {
                    Err(lane_shell::serve(connection, number, by, inbound, receivers).await)
                }
                None => Receiver::new(connection, number, terms, receivers).run().await,
            }
        };
        tokio::select! {
            _ = broken => io::ErrorKind::ConnectionAborted.into(),
            Err(error) = receive => error,
        }
    });
    let error = task.await.unwrap_or_else(io::Error::from);
    table.with(|shell, now| {
        shell.connections.remove(&number);
        shell.lanes.hung_up(now, number);
        if error.kind() == io::ErrorKind::InvalidData {
            shell.queues.tell(&Completion::BadFrame);
        }
    });
    error
}

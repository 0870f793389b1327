//! The NIC as a process of its own.
//!
//! It inherits what it needs from its owner: a socket for the verbs as standard input, and over
//! that socket the pool's memory and the port on which writes arrive.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream as StdUnixStream;
use std::time::Duration;

use baton_pool::Incarnation;
use baton_runtime::{Driver, Link, Purpose, Secret, Shell, net};
use rustc_hash::FxHashMap;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio::process::{Child, Command};
use tokio::sync::oneshot;

use crate::wire::{HEADER_BYTES, Packet};
use crate::{FaultyNic, FenceKind, Memory, Nic, SharedMemory};

/// A connection's buffer starts small, and doubles whenever a read fills it.
const READ_BYTES_MIN: usize = 16 << 10;
const READ_BYTES_MAX: usize = 256 << 10;
const READ_PAGES_MAX: usize = 200;

/// What a NIC process is started with.
#[derive(Serialize, Deserialize)]
pub struct Setup {
    pub incarnation: Incarnation,
    pub page_bytes: usize,
    pub fence: FenceKind,
    pub secret: Secret,
}

/// Starts `command`, which must call [`run`]. Returns the process and the socket for its verbs.
pub fn spawn(
    mut command: Command,
    setup: &Setup,
    memory: BorrowedFd<'_>,
    listener: BorrowedFd<'_>,
) -> io::Result<(Child, UnixStream)> {
    let (ours, theirs) = StdUnixStream::pair()?;
    let files = [memory, listener];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    // The kernel ends a read at a message that carries files, so the NIC gets exactly this.
    let setup = serde_json::to_vec(setup)?;
    rustix::net::sendmsg(&ours, &[IoSlice::new(&setup)], &mut control, SendFlags::empty())?;

    let child = command.stdin(OwnedFd::from(theirs)).kill_on_drop(true).spawn()?;
    ours.set_nonblocking(true)?;
    Ok((child, UnixStream::from_std(ours)?))
}

/// Plays the NIC until its owner goes away.
pub async fn run() -> io::Result<()> {
    let verbs = StdUnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let (setup, [memory, listener]) = inherit(&verbs)
        .ok_or_else(|| io::Error::other("a NIC is started by `baton decode`, not by hand"))?;
    verbs.set_nonblocking(true)?;

    let memory = SharedMemory::map(memory, setup.page_bytes)?;
    let page_bytes = memory.page_bytes();
    let nic = FaultyNic::new(Nic::new(setup.incarnation, memory, setup.fence), rand::random());
    let (owner, pump) = Link::new();
    let connections = FxHashMap::default();
    let driver = Driver::start(NicShell { nic, owner, connections, connections_opened: 0 })?;

    let (listener, receiver) = (TcpListener::from_std(listener.into())?, driver.clone());
    tokio::spawn(net::serve(listener, setup.secret, Purpose::Writes, move |connection| {
        serve_sender(connection.stream, page_bytes, receiver)
    }));
    let commands = |commands: Vec<_>| {
        driver.with(|shell, now| commands.into_iter().for_each(|one| shell.nic.command(now, one)));
    };
    pump.run_local(UnixStream::from_std(verbs)?, commands).await;
    Ok(())
}

/// The other end of [`spawn`].
fn inherit(verbs: &StdUnixStream) -> Option<(Setup, [OwnedFd; 2])> {
    let mut setup = [0; 1024];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let buffers = &mut [IoSliceMut::new(&mut setup)];
    let length = rustix::net::recvmsg(verbs, buffers, &mut control, RecvFlags::empty()).ok()?.bytes;
    let RecvAncillaryMessage::ScmRights(mut files) = control.drain().next()? else { return None };
    Some((serde_json::from_slice(&setup[..length]).ok()?, [files.next()?, files.next()?]))
}

struct NicShell {
    nic: FaultyNic<SharedMemory>,
    owner: Link,
    /// Dropping an entry breaks its connection.
    connections: FxHashMap<u64, oneshot::Sender<()>>,
    connections_opened: u64,
}

impl Shell for NicShell {
    fn tick(&mut self, now: Duration) {
        self.nic.tick(now);
    }

    fn settle(&mut self, _: Duration, _: &Driver<Self>) -> Option<Duration> {
        self.nic.events().for_each(|event| self.owner.send(&event));
        self.nic.connections_to_break().for_each(|number| _ = self.connections.remove(&number));
        self.nic.wake_at()
    }
}

async fn serve_sender(stream: TcpStream, page_bytes: usize, driver: Driver<NicShell>) -> io::Error {
    let (breaker, broken) = oneshot::channel();
    let connection = driver.with(|shell, _| {
        shell.connections_opened += 1;
        shell.connections.insert(shell.connections_opened, breaker);
        shell.connections_opened
    });
    let error = tokio::select! {
        _ = broken => io::ErrorKind::ConnectionAborted.into(),
        Err(error) = take_writes(stream, connection, page_bytes, &driver) => error,
    };
    driver.with(|shell, _| shell.connections.remove(&connection));
    error
}

async fn take_writes(
    mut stream: TcpStream,
    connection: u64,
    page_bytes: usize,
    driver: &Driver<NicShell>,
) -> io::Result<()> {
    let read_bytes_max = READ_BYTES_MAX.min(READ_PAGES_MAX * page_bytes);
    let mut buffer = Vec::with_capacity(READ_BYTES_MIN.max(HEADER_BYTES + page_bytes));
    loop {
        if stream.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut rest = buffer.as_slice();
        let is_full = driver.with(|shell, now| {
            while let Some(packet) = Packet::decode(&mut rest, page_bytes)? {
                shell.nic.receive(now, connection, packet);
            }
            io::Result::Ok(shell.nic.is_full())
        })?;
        let (filled, used) = (buffer.len(), buffer.len() - rest.len());
        buffer.drain(..used);
        if filled == buffer.capacity() && filled < read_bytes_max {
            buffer.reserve_exact(2 * filled - buffer.len());
        }
        if is_full {
            driver.until(|shell| !shell.nic.is_full()).await;
        }
    }
}

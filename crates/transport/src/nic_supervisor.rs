//! The owner's side of a NIC: posting verbs to it, and keeping one running.

use std::io::{self, Write};
use std::mem;
use std::net::{Shutdown, TcpListener};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use baton_pool::Key;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::AsyncReadExt;
use tokio::process;
use tokio::signal::unix::{SignalKind, signal};

use crate::device_watch::DeviceWatch;
use crate::nic_shell::{Completion, machine_time};
use crate::process::Setup;
use crate::queue_pair::{self, Doorbell, QueuePair, Side};
use crate::verbs::{Command, Epoch, Event};
use crate::{FenceKind, SharedMemory, files, is_large};

/// A NIC that cannot start should not be tried in a tight loop.
const RESTART_INTERVAL: Duration = Duration::from_millis(50);

/// Without the proof by then, the owner exits with its pool, and its successor has a new one.
const DEVICE_CLOSE_TIMEOUT: Duration = Duration::from_secs(30);

/// The verbs of one NIC process. Dropping this has it killed.
pub struct NicLink {
    queues: QueuePair,
    /// Carries only pings, to a thread that does nothing else.
    socket: UnixStream,
    fence: FenceKind,
    page_bytes: usize,
    /// Binds that the ring has had no room for yet.
    unposted: Vec<Key>,
    polled_at: Duration,
    has_started: bool,
}

pub enum NicReport {
    /// With or without events, it is time for [`NicLink::poll`].
    Events(Vec<Event>),
    /// The NIC has been seen to exit, which closes all of its tickets. This leads to the next one.
    Replaced(NicLink),
}

/// Keeps one NIC process running beside a pool.
pub struct NicSupervisor {
    inheritance: Inheritance,
    next: Unstarted,
}

/// What every NIC is given. The owner holds the port, so that it outlives any one of them.
struct Inheritance {
    setup: Setup,
    memory: SharedMemory,
    listener: TcpListener,
}

/// The supervisor's ends of a [`NicLink`] whose process has yet to start.
struct Unstarted {
    stdin: OwnedFd,
    socket: tokio::net::UnixStream,
    doorbell: Doorbell,
    watch: DeviceWatch,
}

impl NicLink {
    /// Under the revoke fence a bind needs no answer, and so wakes nobody: the NIC reads its queue
    /// before it checks a write, and nobody can write before we have handed out the ticket.
    pub fn command(&mut self, command: Command) -> Option<Event> {
        match &command {
            // If this fails the NIC is dead or silent, and will be replaced.
            Command::Ping => _ = self.socket.write(&[0]),
            Command::Bind { ticket, .. } if self.fence == FenceKind::Revoke => {
                self.queues.post(&command);
                if self.queues.is_flushed() {
                    return Some(bound(ticket.key));
                }
                self.unposted.push(ticket.key);
            }
            _ => self.queues.tell(&command),
        }
        None
    }

    /// `will_poll_again` promises another call soon, such as at the end of a step. Until a call
    /// says otherwise, completions then wake nobody.
    ///
    /// Each event comes with the time when it happened, between the last call's `now` and this one's.
    pub fn poll(&mut self, now: Duration, will_poll_again: bool) -> Vec<(Duration, Event)> {
        let mut earliest = mem::replace(&mut self.polled_at, now);
        let mut events = Vec::new();
        // The check of large pages should begin at once, and so should a grant under the drain fence.
        let can_wait = !is_large(self.page_bytes) && self.fence == FenceKind::Revoke;
        for completion in self.queues.poll(will_poll_again && can_wait) {
            match completion {
                Completion::Event(at, event) => {
                    let age = machine_time().saturating_sub(at);
                    earliest = earliest.max(now.saturating_sub(age));
                    events.push((earliest, event));
                }
                Completion::BadFrame => baton_runtime::count_bad_frame(),
                Completion::Started => self.has_started = true,
            }
        }
        if self.queues.is_flushed() {
            events.extend(self.unposted.drain(..).map(|key| (now, bound(key))));
        }
        events
    }

    pub fn has_started(&self) -> bool {
        self.has_started
    }
}

fn bound(key: Key) -> Event {
    Event::Bound { key, epoch: Epoch::NONE }
}

impl Drop for NicLink {
    fn drop(&mut self) {
        _ = self.socket.shutdown(Shutdown::Both);
    }
}

impl NicSupervisor {
    /// The link takes commands at once, and keeps them for the first NIC.
    pub fn new(
        setup: Setup,
        memory: &SharedMemory,
        listener: TcpListener,
    ) -> io::Result<(NicLink, Self)> {
        let inheritance = Inheritance { setup, memory: memory.clone(), listener };
        let (link, next) = inheritance.prepare()?;
        Ok((link, Self { inheritance, next }))
    }

    /// `command` runs [`crate::process::run`], and `started` hears each NIC's process id. Returns
    /// only if a NIC's exit cannot be confirmed.
    pub async fn run(
        self,
        command: impl Fn() -> process::Command,
        started: impl Fn(u32),
        report: impl Fn(NicReport),
    ) -> io::Result<()> {
        let Self { inheritance, mut next } = self;
        let mut pace = tokio::time::interval(RESTART_INTERVAL);
        loop {
            pace.tick().await;
            pace.reset();
            let Unstarted { stdin, mut socket, doorbell, watch } = next;
            let spawn = || command().stdin(stdin.try_clone()?).kill_on_drop(true).spawn();
            let mut child = until_done(spawn).await;
            // Or the socket would stay open when the NIC has died.
            drop(stdin);
            let pid = child.id().expect("it has not been waited for");
            let mut hangups = signal(SignalKind::hangup())?;
            started(pid);
            let error = loop {
                let events = tokio::select! {
                    rung = doorbell.rung() => rung.map(|()| Vec::new()),
                    echo = socket.read_u8() => echo.map(|_| vec![Event::Pong]),
                    // It reads the secret's file for itself, and must take what its owner takes.
                    _ = hangups.recv() => {
                        _ = Pid::from_raw(pid as i32).map(|pid| kill_process(pid, Signal::HUP));
                        continue;
                    }
                };
                match events {
                    Ok(events) => report(NicReport::Events(events)),
                    Err(error) => break error,
                }
            };

            // A closed socket proves nothing: the process may be in the middle of a copy. This
            // returns when the kernel has reaped it, with all of its threads.
            child.kill().await?;
            watch.until_closed(DEVICE_CLOSE_TIMEOUT).await?;
            tracing::warn!(%error, "replacing the NIC");
            let link;
            (link, next) = until_done(|| inheritance.prepare()).await;
            report(NicReport::Replaced(link));
        }
    }
}

/// Files and processes can be short for a moment, and the owner's streams need no NIC to go on.
async fn until_done<T>(step: impl Fn() -> io::Result<T>) -> T {
    loop {
        match step() {
            Ok(done) => return done,
            Err(error) => tracing::warn!(%error, "cannot start a NIC yet"),
        }
        tokio::time::sleep(RESTART_INTERVAL).await;
    }
}

impl Inheritance {
    /// Each NIC gets new queues, so that none can act on a bind that was meant for another.
    fn prepare(&self) -> io::Result<(NicLink, Unstarted)> {
        let (socket, stdin) = UnixStream::pair()?;
        let queue_files = queue_pair::create()?;
        let [rings, owners, nics] = queue_files.each_ref().map(AsFd::as_fd);
        let (watch, watched) = DeviceWatch::new()?;
        let files =
            [self.memory.as_fd(), self.listener.as_fd(), watched.as_fd(), rings, owners, nics];
        files::send(&socket, &serde_json::to_vec(&self.setup)?, &files)?;

        socket.set_nonblocking(true)?;
        let ours = tokio::net::UnixStream::from_std(socket.try_clone()?)?;
        let (queues, doorbell) = QueuePair::open(queue_files, Side::Owner)?;
        let Setup { fence, page_bytes, .. } = self.setup;
        let link = NicLink {
            queues,
            socket,
            fence,
            page_bytes,
            unposted: Vec::new(),
            polled_at: Duration::ZERO,
            has_started: false,
        };
        Ok((link, Unstarted { stdin: stdin.into(), socket: ours, doorbell, watch }))
    }
}

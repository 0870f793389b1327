//! Two pools on one port, and a real NIC process beside the one that receives.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, TcpListener};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use baton_pool::{Generation, Incarnation, Key, Page, PageId, Ticket};
use baton_runtime::Secret;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Signal, kill_process, pidfd_getfd, pidfd_open,
};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::process::Setup;
use crate::rdma::outgoing::{Outbound, OutgoingLane};
use crate::verbs::{Command, Event, Sender};
use crate::{Encryption, FenceKind, Memory, NicLink, NicReport, NicSupervisor, SharedMemory, rdma};

/// Only a broken device takes this long.
const TIMEOUT: Duration = Duration::from_secs(60);

const FILE_LINGERS: Duration = Duration::from_millis(20);

const INCARNATION: Incarnation = Incarnation(1);

/// Makes a command that runs [`crate::process::run`].
pub type NicCommand = fn() -> tokio::process::Command;

pub(super) struct Rig {
    pub(super) source: SharedMemory,
    pub(super) pool: SharedMemory,
    pub(super) address: Arc<str>,
    pub(super) secret: Secret,
    pub(super) outbound: Arc<Outbound>,
    nic: Arc<(Mutex<Nic>, Notify)>,
    /// Dropping it kills the NIC.
    _supervisor: JoinSet<io::Result<()>>,
}

struct Nic {
    link: NicLink,
    pid: Option<Pid>,
    has_exited: bool,
    events: BTreeMap<Key, Event>,
}

/// How a ticket's pages were given back.
#[derive(PartialEq)]
pub(super) enum Proof {
    Closed { complete: bool },
    NicExited,
}

impl Rig {
    pub(super) fn start(
        settings: rdma::Settings,
        pages: u32,
        page_bytes: usize,
        command: NicCommand,
    ) -> io::Result<Self> {
        let (source, pool) =
            (SharedMemory::create(pages, page_bytes)?, SharedMemory::create(pages, page_bytes)?);
        let secret = Secret::new(&format!("{:x}", rand::random::<u128>()));
        let outbound = Outbound::open(&settings, &source, None, secret.clone())?;
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        rustix::net::sockopt::set_tcp_nodelay(&listener, true)?;
        let address: Arc<str> = listener.local_addr()?.to_string().into();
        let setup = Setup {
            address: address.clone(),
            incarnation: INCARNATION,
            page_bytes,
            fence: FenceKind::Revoke,
            secret: secret.clone(),
            encryption: Encryption::Off,
            rdma: Some(settings),
        };
        let (link, supervisor) = NicSupervisor::new(setup, &pool, listener)?;
        let nic = Nic { link, pid: None, has_exited: false, events: BTreeMap::new() };
        let nic = Arc::new((Mutex::new(nic), Notify::new()));
        let (mut task, shared) = (JoinSet::new(), nic.clone());
        task.spawn(async move {
            let (nic, has_news) = &*shared;
            let started = |pid: u32| nic.lock().pid = Pid::from_raw(pid.cast_signed());
            let report = |report| {
                if let NicReport::Replaced(link) = report {
                    *nic.lock() =
                        Nic { link, pid: None, has_exited: true, events: BTreeMap::new() };
                }
                has_news.notify_one();
            };
            supervisor.run(command, started, report).await
        });
        Ok(Self { source, pool, address, secret, outbound, nic, _supervisor: task })
    }

    pub(super) async fn bind(&self, ids: impl IntoIterator<Item = u32>) -> io::Result<Ticket> {
        let pages = ids.into_iter().map(page).collect();
        let ticket = Ticket { incarnation: INCARNATION, key: Key(rand::random()), pages };
        let bind = Command::Bind { ticket: ticket.clone(), sender: Sender(0) };
        // A long ticket does not fit in the NIC's queue at once.
        if self.nic.0.lock().link.command(bind).is_none() {
            self.until("a bind's completion", |nic| nic.take_event(ticket.key)).await?;
        }
        Ok(ticket)
    }

    /// A lane whose sender does as the caller pleases.
    pub(super) async fn lane(&self, ticket: &Ticket) -> io::Result<OutgoingLane> {
        let mut lane =
            self.outbound.clone().ask(self.address.clone(), INCARNATION, ticket.key).await?;
        match in_time("the NIC's answer", lane.connect()).await?? {
            true => Ok(lane),
            false => Err(io::Error::other("the NIC opened no lane: see its errors above")),
        }
    }

    pub(super) fn close(&self, ticket: &Ticket) {
        self.nic.0.lock().link.command(Command::Close(ticket.key));
    }

    /// Its device's file is kept open for a moment after its exit, if that is permitted. Whoever
    /// reads about the NIC in `/proc` can do the same by chance.
    pub(super) fn kill_nic(&self) -> io::Result<()> {
        let pid = self.nic.0.lock().pid.expect("it has opened a lane");
        if let Some((process, file)) = borrow_device_file(pid) {
            thread::spawn(move || {
                _ = poll(&mut [PollFd::new(&process, PollFlags::IN)], None);
                thread::sleep(FILE_LINGERS);
                drop(file);
            });
        }
        Ok(kill_process(pid, Signal::KILL)?)
    }

    /// Waits for what lets a worker reuse the ticket's pages.
    pub(super) async fn proof(&self, ticket: &Ticket) -> io::Result<Proof> {
        self.until("a ticket's proof", |nic| nic.take_proof(ticket.key)).await
    }

    async fn until<T>(&self, what: &str, look: impl Fn(&mut Nic) -> Option<T>) -> io::Result<T> {
        let (nic, has_news) = &*self.nic;
        loop {
            if let Some(found) = look(&mut nic.lock()) {
                return Ok(found);
            }
            in_time(what, has_news.notified()).await?;
        }
    }
}

impl Nic {
    fn take_proof(&mut self, key: Key) -> Option<Proof> {
        if std::mem::take(&mut self.has_exited) {
            return Some(Proof::NicExited);
        }
        let closed = self.take_event(key)?;
        Some(Proof::Closed { complete: matches!(closed, Event::Closed { complete: true, .. }) })
    }

    /// The ticket's next `Bound` or `Closed`.
    fn take_event(&mut self, wanted: Key) -> Option<Event> {
        for (_, event) in self.link.poll(Duration::ZERO, false) {
            if let Event::Bound { key, .. } | Event::Closed { key, .. } = event {
                self.events.insert(key, event);
            }
        }
        self.events.remove(&wanted)
    }
}

/// A handle on the process, and a copy of its descriptor for its device.
fn borrow_device_file(pid: Pid) -> Option<(OwnedFd, OwnedFd)> {
    let is_device = |it: &fs::DirEntry| {
        fs::read_link(it.path()).is_ok_and(|it| it.starts_with("/dev/infiniband"))
    };
    let entry = fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten().find(is_device)?;
    let (process, number) =
        (pidfd_open(pid, PidfdFlags::empty()).ok()?, entry.file_name().to_str()?.parse().ok()?);
    let file = pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).ok()?;
    Some((process, file))
}

pub(super) async fn place_of(lane: &mut OutgoingLane, page: Page) -> io::Result<(u64, u32)> {
    let place = in_time("a page's address", lane.place_of(page.id)).await?;
    place.ok_or_else(|| io::Error::other("the NIC closed a lane: see its errors above"))
}

pub(super) async fn in_time<T>(what: &str, wait: impl Future<Output = T>) -> io::Result<T> {
    timeout(TIMEOUT, wait).await.map_err(|_| io::Error::other(format!("{what} never came")))
}

pub(super) fn page(id: u32) -> Page {
    Page { id: PageId(id), generation: Generation(0) }
}

pub(super) fn bytes_of(memory: &SharedMemory, page: Page) -> Vec<u8> {
    let mut bytes = vec![0; memory.page_bytes()];
    memory.read(page, 0, &mut bytes);
    bytes
}

//! Decode on real sockets, with a real NIC process beside it.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use baton_cluster::{Callee, Callers};
use baton_fabric::process::{self, Setup};
use baton_fabric::{FenceKind, SharedMemory, verbs};
use baton_protocol::{Call, CallerId, seal};
use baton_runtime::{Driver, Link, Metrics, Pump, Secret, Shell, admin::Admin};
use tokio::{net::TcpListener, process::Command};

use crate::{Action, Decode, Settings};

/// A NIC that cannot start should not be tried in a tight loop.
const NIC_RESTART_INTERVAL: Duration = Duration::from_millis(50);

pub struct Options {
    pub settings: Settings,
    pub pages: u32,
    pub fence: FenceKind,
    pub allow_faults: bool,
    pub secret: Secret,
    /// Where the NIC takes writes. Decode holds the port, so that it outlives any one NIC.
    pub nic_listener: TcpListener,
}

pub struct DecodeShell {
    pub decode: Decode<SharedMemory>,
    callers: Callers,
    /// Dropping it has the NIC killed.
    nic: Option<Link>,
    allow_faults: bool,
}

/// Keeps one NIC process running beside a decode node.
pub struct NicKeeper {
    driver: Driver<DecodeShell>,
    setup: Setup,
    memory: OwnedFd,
    listener: std::net::TcpListener,
    /// Holds the commands for the next NIC.
    pump: Pump,
}

pub fn start(options: Options) -> io::Result<(Driver<DecodeShell>, NicKeeper)> {
    let Options { settings, pages, fence, allow_faults, secret, nic_listener } = options;
    let page_bytes = seal::sealed_bytes(settings.layout);
    let pool_memory = SharedMemory::create(pages, page_bytes)?;
    let memory = pool_memory.as_fd().try_clone_to_owned()?;
    let decode = Decode::new(settings, pool_memory, rand::random());
    let setup = Setup { incarnation: decode.pool().incarnation(), page_bytes, fence, secret };
    let (nic, pump) = Link::new();
    let shell = DecodeShell { decode, callers: Callers::default(), nic: Some(nic), allow_faults };
    let driver = Driver::start(shell)?;
    let listener = nic_listener.into_std()?;
    Ok((driver.clone(), NicKeeper { driver, setup, memory, listener, pump }))
}

impl NicKeeper {
    /// `command` runs [`process::run`], and `started` hears each NIC's process id. Returns only if
    /// a NIC cannot be started, or its exit cannot be confirmed.
    pub async fn run(self, command: impl Fn() -> Command, started: impl Fn(u32)) -> io::Result<()> {
        let mut pump = self.pump;
        let mut pace = tokio::time::interval(NIC_RESTART_INTERVAL);
        loop {
            pace.tick().await;
            pace.reset();
            let (mut child, socket) =
                process::spawn(command(), &self.setup, self.memory.as_fd(), self.listener.as_fd())?;
            started(child.id().expect("it has not been waited for"));
            let deliver = |events: Vec<verbs::Event>| {
                self.driver.with(|shell, now| {
                    events.into_iter().for_each(|event| shell.decode.nic_event(now, event));
                });
            };
            let error = pump.run_local(socket, deliver).await;

            // A closed socket proves nothing: the process may be in the middle of a copy. This
            // returns when the kernel has reaped it.
            child.kill().await?;
            tracing::warn!(%error, "replacing the NIC");
            let link;
            (link, pump) = Link::new();
            self.driver.with(|shell, now| {
                shell.nic = Some(link);
                shell.decode.nic_replaced(now);
            });
        }
    }
}

impl Shell for DecodeShell {
    fn tick(&mut self, now: Duration) {
        self.decode.tick(now);
    }

    fn settle(&mut self, _: Duration, _: &Driver<Self>) -> Option<Duration> {
        for action in self.decode.actions() {
            match action {
                Action::Reply(caller, reply) => self.callers.reply(caller, &reply),
                Action::Nic(command) => self.nic.iter().for_each(|nic| nic.send(&command)),
                Action::ReplaceNic => self.nic = None,
            }
        }
        self.decode.wake_at()
    }
}

impl Callee for DecodeShell {
    fn callers(&mut self) -> &mut Callers {
        &mut self.callers
    }

    fn call(&mut self, now: Duration, caller: CallerId, call: Call) {
        self.decode.call(now, caller, call);
    }

    fn hang_up(&mut self, now: Duration, caller: CallerId) {
        self.decode.hang_up(now, caller);
    }
}

impl Admin for DecodeShell {
    fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        self.decode.metrics(now, metrics);
        metrics.gauge("links", "Connections to other nodes", self.callers.count());
    }

    fn status(&self, now: Duration) -> serde_json::Value {
        self.decode.status(now)
    }

    fn is_ready(&self) -> bool {
        self.decode.is_ready()
    }

    fn inject(&mut self, json: &[u8]) -> Option<serde_json::Result<()>> {
        let send = |fault| self.nic.iter().for_each(|nic| nic.send(&verbs::Command::Inject(fault)));
        self.allow_faults.then(|| serde_json::from_slice(json).map(send))
    }
}

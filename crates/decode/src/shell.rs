//! Decode on real sockets, with a real NIC process beside it.

use std::io;
use std::time::Duration;

use baton_cluster::{Callee, Callers};
use baton_model::seal;
use baton_protocol::{Call, CallerId};
use baton_runtime::{Driver, Metrics, Secret, Shell, admin::Admin};
use baton_transport::process::Setup;
use baton_transport::{Encryption, FenceKind, NicLink, NicReport, SharedMemory, verbs};
use tokio::{net::TcpListener, process::Command};

use crate::{Action, Decode, Settings};

pub struct Options {
    pub settings: Settings,
    pub pages: u32,
    pub fence: FenceKind,
    pub allow_faults: bool,
    pub secret: Secret,
    pub encryption: Encryption,
    /// Where the NIC takes writes. Decode holds the port, so that it outlives any one NIC.
    pub nic_listener: TcpListener,
}

pub struct DecodeShell {
    pub decode: Decode<SharedMemory>,
    callers: Callers,
    /// Dropping it has the NIC killed.
    nic: Option<NicLink>,
    allow_faults: bool,
}

/// Keeps one NIC process running beside a decode node.
pub struct NicKeeper {
    driver: Driver<DecodeShell>,
    keeper: baton_transport::NicKeeper,
}

pub fn start(options: Options) -> io::Result<(Driver<DecodeShell>, NicKeeper)> {
    let Options { settings, pages, fence, allow_faults, secret, encryption, nic_listener } =
        options;
    let page_bytes = seal::sealed_bytes(settings.layout);
    let memory = SharedMemory::create(pages, page_bytes)?;
    let decode = Decode::new(settings, memory.clone(), rand::random());
    let incarnation = decode.pool().incarnation();
    let setup = Setup { incarnation, page_bytes, fence, secret, encryption };
    let (nic, keeper) = baton_transport::NicKeeper::new(setup, &memory, nic_listener.into_std()?)?;
    let shell = DecodeShell { decode, callers: Callers::default(), nic: Some(nic), allow_faults };
    let driver = Driver::start(shell)?;
    Ok((driver.clone(), NicKeeper { driver, keeper }))
}

impl NicKeeper {
    /// See [`baton_transport::NicKeeper::run`].
    pub async fn run(self, command: impl Fn() -> Command, started: impl Fn(u32)) -> io::Result<()> {
        let report = |report| {
            self.driver.with(|shell, now| match report {
                NicReport::Events(events) => {
                    events.into_iter().for_each(|event| shell.decode.nic_event(now, event));
                }
                NicReport::Replaced(link) => {
                    shell.nic = Some(link);
                    shell.decode.nic_replaced(now);
                }
            });
        };
        self.keeper.run(command, started, report).await
    }
}

impl DecodeShell {
    /// False if the NIC had nothing to say.
    fn poll_nic(&mut self, now: Duration) -> bool {
        let Some(nic) = &mut self.nic else { return false };
        let events = nic.poll(self.decode.is_stepping());
        let has_events = !events.is_empty();
        events.into_iter().for_each(|event| self.decode.nic_event(now, event));
        has_events
    }
}

impl Shell for DecodeShell {
    fn tick(&mut self, now: Duration) {
        // Before the next step begins, so that what has arrived is in it.
        self.poll_nic(now);
        self.decode.tick(now);
    }

    fn settle(&mut self, now: Duration, _: &Driver<Self>) -> Option<Duration> {
        loop {
            let mut answers = Vec::new();
            for action in self.decode.actions() {
                match action {
                    Action::Reply(caller, reply) => self.callers.reply(caller, &reply),
                    Action::Nic(command) => {
                        answers.extend(self.nic.as_mut().and_then(|nic| nic.command(command)));
                    }
                    Action::ReplaceNic => self.nic = None,
                }
            }
            if answers.is_empty() && !self.poll_nic(now) {
                return self.decode.wake_at();
            }
            answers.into_iter().for_each(|event| self.decode.nic_event(now, event));
        }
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
        let send =
            |fault| _ = self.nic.as_mut().map(|nic| nic.command(verbs::Command::Inject(fault)));
        self.allow_faults.then(|| serde_json::from_slice(json).map(send))
    }
}

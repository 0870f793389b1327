//! A worker on real sockets and threads, with a real NIC process beside it.

use std::io;
use std::time::Duration;

use baton_cluster::{Callee, Callers};
use baton_protocol::{Call, CallerId};
use baton_runtime::{Driver, Metrics, Secret, Shell, admin::Admin};
use baton_transfer::Done;
use baton_transport::process::Setup;
use baton_transport::{
    Encryption, FenceKind, NicLink, NicReport, PageSender, PageThreads, SharedMemory, verbs,
};
use tokio::{net::TcpListener, process::Command};

use crate::node::{Settings, Worker, sealed_bytes};
use crate::outbox::Action;

pub struct Options {
    pub settings: Settings,
    pub pages: u32,
    pub fence: FenceKind,
    pub allow_faults: bool,
    pub secret: Secret,
    pub encryption: Encryption,
    /// Where the NIC takes writes. The worker holds the port, so that it outlives any one NIC.
    pub nic_listener: TcpListener,
}

pub struct WorkerShell {
    pub worker: Worker<SharedMemory>,
    callers: Callers,
    threads: PageThreads<Done>,
    sender: PageSender,
    /// Dropping it has the NIC killed.
    nic: Option<NicLink>,
    allow_faults: bool,
}

/// Keeps one NIC process running beside a worker.
pub struct NicSupervisor {
    driver: Driver<WorkerShell>,
    keeper: baton_transport::NicKeeper,
}

pub fn start(options: Options) -> io::Result<(Driver<WorkerShell>, NicSupervisor)> {
    let Options { settings, pages, fence, allow_faults, secret, encryption, nic_listener } =
        options;
    let (page_bytes, address) = (sealed_bytes(settings.layout), settings.nic_address.clone());
    let memory = SharedMemory::create(pages, page_bytes)?;
    let mut worker = Worker::new(settings, memory.clone(), rand::random());
    baton_transport::with_huge_pages(|| worker.allocate_tables());
    let threads = PageThreads::new(memory.clone());
    let sender = PageSender::start(memory.clone(), secret.clone(), encryption)?;
    let incarnation = worker.pool().incarnation();
    let setup = Setup { address, incarnation, page_bytes, fence, secret, encryption };
    let (nic, keeper) = baton_transport::NicKeeper::new(setup, &memory, nic_listener.into_std()?)?;
    let driver = Driver::start(WorkerShell {
        worker,
        callers: Callers::default(),
        threads: threads.clone(),
        sender: sender.clone(),
        nic: Some(nic),
        allow_faults,
    })?;
    tokio::spawn(report_jobs(threads, driver.clone()));
    tokio::spawn(report_sends(sender, driver.clone()));
    Ok((driver.clone(), NicSupervisor { driver, keeper }))
}

async fn report_jobs(threads: PageThreads<Done>, driver: Driver<WorkerShell>) {
    loop {
        let finished = threads.finished().await;
        driver
            .with(|shell, now| finished.into_iter().for_each(|it| shell.worker.job_done(now, it)));
    }
}

async fn report_sends(sender: PageSender, driver: Driver<WorkerShell>) {
    loop {
        let events = sender.events().await;
        driver
            .with(|shell, now| events.into_iter().for_each(|it| shell.worker.send_event(now, it)));
    }
}

impl NicSupervisor {
    /// See [`baton_transport::NicKeeper::run`].
    pub async fn run(self, command: impl Fn() -> Command, started: impl Fn(u32)) -> io::Result<()> {
        let report = |report| {
            self.driver.with(|shell, now| match report {
                NicReport::Events(events) => {
                    events.into_iter().for_each(|event| shell.worker.nic_event(now, event));
                }
                NicReport::Replaced(link) => {
                    shell.nic = Some(link);
                    shell.worker.nic_replaced(now);
                }
            });
        };
        self.keeper.run(command, started, report).await
    }
}

impl WorkerShell {
    fn poll_nic(&mut self, now: Duration) -> Vec<(Duration, verbs::Event)> {
        self.nic.as_mut().map_or(Vec::new(), |nic| nic.poll(now, self.worker.is_stepping()))
    }

    /// Binds and small jobs complete at once, and may lead to more actions.
    fn carry_out(&mut self, now: Duration, action: Action) {
        match action {
            Action::Reply(caller, reply) => self.callers.reply(caller, &reply),
            Action::Job(job) => {
                if let Some(done) = self.threads.run(job.bytes(), |memory| job.run(memory)) {
                    self.worker.job_done(now, done);
                }
            }
            Action::Send(command) => self.sender.command(command),
            Action::Nic(command) => {
                if let Some(event) = self.nic.as_mut().and_then(|nic| nic.command(command)) {
                    self.worker.nic_event(now, event);
                }
            }
            Action::ReplaceNic => self.nic = None,
        }
    }

    fn carry_out_all(&mut self, now: Duration) {
        while let Some(action) = self.worker.poll_action() {
            self.carry_out(now, action);
        }
    }
}

impl Shell for WorkerShell {
    fn tick(&mut self, now: Duration) {
        // Each at its own time, so that what arrived during the last step is in the next one.
        for (at, event) in self.poll_nic(now) {
            self.worker.nic_event(at, event);
            self.carry_out_all(at);
        }
        self.worker.tick(now);
    }

    fn settle(&mut self, now: Duration, _: &Driver<Self>) -> Option<Duration> {
        loop {
            self.carry_out_all(now);
            let events = self.poll_nic(now);
            if events.is_empty() {
                return self.worker.wake_at();
            }
            events.into_iter().for_each(|(_, event)| self.worker.nic_event(now, event));
        }
    }
}

impl Callee for WorkerShell {
    fn callers(&mut self) -> &mut Callers {
        &mut self.callers
    }

    fn call(&mut self, now: Duration, caller: CallerId, call: Call) {
        self.worker.call(now, caller, call);
    }

    fn hang_up(&mut self, now: Duration, caller: CallerId) {
        self.worker.hang_up(now, caller);
    }
}

impl Admin for WorkerShell {
    fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        self.worker.metrics(now, metrics);
        self.callers.metrics(self.sender.connections(), metrics);
    }

    fn status(&self, now: Duration) -> serde_json::Value {
        self.worker.status(now)
    }

    fn is_ready(&self) -> bool {
        self.worker.is_ready()
    }

    fn inject(&mut self, json: &[u8]) -> Option<serde_json::Result<()>> {
        let send =
            |fault| _ = self.nic.as_mut().map(|nic| nic.command(verbs::Command::Inject(fault)));
        self.allow_faults.then(|| serde_json::from_slice(json).map(send))
    }
}

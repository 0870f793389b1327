//! What carries out a pool's [`Action`]s on a real machine: threads, a sender, and a NIC process.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{CallerId, Reply};
use baton_runtime::{Driver, Shell};
use baton_transport::process::Setup;
use baton_transport::{
    Fault, FaultKind, NicLink, NicReport, NicSupervisor, PageSender, PageThreads, SharedMemory,
    send, verbs,
};
use tokio::{net::TcpListener, process::Command};

use crate::{Action, Done};

pub struct Devices {
    threads: PageThreads<Done>,
    sender: PageSender,
    /// Dropping it has the NIC killed.
    nic: Option<NicLink>,
    is_rdma: bool,
}

/// What the devices have to say.
pub enum Event {
    Job(Done),
    Send(send::Event),
    Nic(verbs::Event),
    /// The NIC has been seen to exit, and commands go to a new one from now on.
    NicReplaced,
}

/// The shell of a pool's owner.
pub trait Host: Shell {
    fn devices(&mut self) -> &mut Devices;

    fn handle(&mut self, now: Duration, event: Event);

    /// Carries out all that its state machine wants done.
    fn carry_out_all(&mut self, now: Duration);

    /// See [`NicLink::poll`].
    fn will_poll_again(&self) -> bool {
        false
    }

    /// Call this before each tick. Each of the NIC's events is taken at its own time, so pages that arrived
    /// during a step are in the next one, and after a freeze no transfer that has ended looks stalled.
    fn catch_up_with_nic(&mut self, now: Duration) {
        poll_nic(self, Duration::ZERO, now);
    }

    /// Call this whenever it settles.
    fn settle_devices(&mut self, now: Duration) {
        self.carry_out_all(now);
        while poll_nic(self, now, now) {}
    }
}

/// Brings a host its devices' events, and keeps one NIC process running.
pub struct Supervisor(NicSupervisor);

impl Devices {
    /// The NIC takes writes at `listener`. The host holds the port, so that it outlives any one NIC.
    pub fn start(
        memory: &SharedMemory,
        mut setup: Setup,
        listener: TcpListener,
    ) -> io::Result<(Self, Supervisor)> {
        let threads = PageThreads::new(memory.clone());
        let (secret, is_rdma) = (setup.secret.clone(), setup.rdma.is_some());
        let pool = Some(setup.incarnation);
        let sender = match &setup.rdma {
            Some(settings) => PageSender::start_rdma(memory.clone(), pool, secret, settings),
            None => PageSender::start(memory.clone(), pool, secret, setup.encryption),
        }?;
        sender.share_port(&mut setup.rdma);
        let (nic, supervisor) = NicSupervisor::new(setup, memory, listener.into_std()?)?;
        Ok((Self { threads, sender, nic: Some(nic), is_rdma }, Supervisor(supervisor)))
    }

    /// Binds and small jobs complete at once. A reply is for the host to send.
    pub fn carry_out(
        &mut self,
        action: Action,
        reply: impl FnOnce(CallerId, &Reply),
    ) -> Option<Event> {
        match action {
            Action::Reply(caller, message) => reply(caller, &message),
            Action::Job(job) => {
                return self.threads.run(job.bytes(), |memory| job.run(memory)).map(Event::Job);
            }
            Action::Send(command) => self.sender.command(command),
            Action::Nic(command) => return self.nic.as_mut()?.command(command).map(Event::Nic),
            Action::ReplaceNic => self.nic = None,
        }
        None
    }

    /// Starts the fault that `json` describes.
    pub fn inject(&mut self, json: &[u8]) -> serde_json::Result<()> {
        let fault: Fault = serde_json::from_slice(json)?;
        if self.is_rdma && fault.kind != FaultKind::DelayFences {
            let reason =
                "over RDMA no write passes through the NIC's process: only delay-fences works";
            return Err(serde_json::Error::io(io::Error::other(reason)));
        }
        self.nic.as_mut().map(|nic| nic.command(verbs::Command::Inject(fault)));
        Ok(())
    }

    /// See [`PageSender::greet`].
    pub fn greet(&self, nic: Arc<str>) -> impl Future<Output = ()> + use<> {
        self.sender.greet(nic)
    }

    /// Whether pages could come and go, and if not, why.
    pub fn readiness(&self) -> Result<(), String> {
        self.sender.readiness()?;
        let has_nic = self.nic.as_ref().is_some_and(NicLink::has_started);
        has_nic.then_some(()).ok_or_else(|| "its NIC has not started".into())
    }

    /// How many the sender has open.
    pub fn connections(&self) -> usize {
        self.sender.connections()
    }
}

impl Supervisor {
    /// See [`NicSupervisor::run`].
    pub async fn run<H: Host>(
        self,
        driver: Driver<H>,
        command: impl Fn() -> Command,
        started: impl Fn(u32),
    ) -> io::Result<()> {
        tokio::spawn(report_jobs(driver.clone()));
        tokio::spawn(report_sends(driver.clone()));
        let report = |report| match report {
            NicReport::Events(events) => deliver(&driver, events, Event::Nic),
            NicReport::Replaced(link) => driver.with(|host, now| {
                host.devices().nic = Some(link);
                host.handle(now, Event::NicReplaced);
            }),
        };
        self.0.run(command, started, report).await
    }
}

/// No event is dated before `earliest`. False if the NIC had nothing to say.
fn poll_nic(host: &mut impl Host, earliest: Duration, now: Duration) -> bool {
    let (will_poll_again, nic) = (host.will_poll_again(), host.devices().nic.as_mut());
    let events = nic.map_or(Vec::new(), |nic| nic.poll(now, will_poll_again));
    let has_events = !events.is_empty();
    for (at, event) in events {
        host.handle(at.max(earliest), Event::Nic(event));
        host.carry_out_all(at.max(earliest));
    }
    has_events
}

async fn report_jobs(driver: Driver<impl Host>) {
    let threads = driver.inspect(|host| host.devices().threads.clone());
    loop {
        deliver(&driver, threads.finished().await, Event::Job);
    }
}

async fn report_sends(driver: Driver<impl Host>) {
    let sender = driver.inspect(|host| host.devices().sender.clone());
    loop {
        deliver(&driver, sender.events().await, Event::Send);
    }
}

fn deliver<T>(driver: &Driver<impl Host>, events: Vec<T>, wrap: impl Fn(T) -> Event) {
    driver.with(|host, now| events.into_iter().for_each(|it| host.handle(now, wrap(it))));
}

//! A sidecar on real sockets and threads, between its engine, its NIC and other sidecars.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use baton_cluster::{Callee, Callers};
use baton_protocol::{Call, CallerId, Member, Reply};
use baton_runtime::{Driver, Metrics, Secret, Shell, admin::Admin};
use baton_transfer::devices::{Devices, Event, Host, Supervisor};
use baton_transport::process::Setup;
use baton_transport::{Encryption, FenceKind, SharedMemory, rdma};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::action::{Action, member_at};
use crate::engine::{Answer, Hello};
use crate::peers::{Dialler, Peers};
use crate::sidecar::{Settings, Sidecar, sealed_bytes};

/// Pages are sealed, sent and checked on other threads, so a busy sidecar still says that it is alive.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

/// Far more than an engine has requests, and each of those has one answer.
const ANSWERS_MAX: usize = 1 << 16;

pub struct Options {
    pub settings: Settings,
    pub pages: u32,
    pub block_bytes: usize,
    pub encryption: Encryption,
    pub rdma: Option<rdma::Settings>,
    pub allow_faults: bool,
    /// How many sidecars this engine has had before.
    pub restarts: u64,
    pub secret: Secret,
    /// Where other sidecars call, and where the admin port is.
    pub address: SocketAddr,
    pub admin: SocketAddr,
    pub nic_listener: TcpListener,
}

pub struct SidecarShell {
    pub nic_pid: Option<u32>,
    sidecar: Sidecar<SharedMemory>,
    devices: Devices,
    callers: Callers,
    peers: Peers,
    answers: mpsc::Sender<Answer>,
    me: Member,
    allow_faults: bool,
    restarts: u64,
}

/// The sidecar's end of the socket to its connector.
pub struct EngineLink {
    socket: tokio::net::UnixStream,
    answers: mpsc::Receiver<Answer>,
}

/// Starts a sidecar, and hands its pool to the connector at the other end of `engine`.
pub fn start(
    options: Options,
    engine: UnixStream,
) -> io::Result<(Driver<SidecarShell>, Supervisor, EngineLink)> {
    let Options { settings, secret, address, admin, allow_faults, restarts, .. } = options;
    let (page_bytes, nic_address) =
        (sealed_bytes(options.block_bytes), settings.nic_address.clone());
    let memory = SharedMemory::create(options.pages, page_bytes)?;
    let sidecar = Sidecar::new(settings, memory.clone(), rand::random());
    let setup = Setup {
        address: nic_address,
        incarnation: sidecar.pool().incarnation(),
        page_bytes,
        fence: FenceKind::Revoke,
        secret: secret.clone(),
        encryption: options.encryption,
        rdma: options.rdma,
    };
    let (devices, supervisor) = Devices::start(&memory, setup, options.nic_listener)?;
    greet(&engine, &Hello { address, admin, pages: options.pages, stride: page_bytes }, &memory)?;
    engine.set_nonblocking(true)?;

    let (sender, answers) = mpsc::channel(ANSWERS_MAX);
    let driver = Driver::start(SidecarShell {
        nic_pid: None,
        sidecar,
        devices,
        callers: Callers::default(),
        peers: Peers::new(secret),
        answers: sender,
        me: member_at(&address.to_string()),
        allow_faults,
        restarts,
    })?;
    Ok((driver, supervisor, EngineLink { socket: engine.try_into()?, answers }))
}

fn greet(engine: &UnixStream, hello: &Hello, memory: &SharedMemory) -> io::Result<()> {
    let (line, files) = (serde_json::to_string(hello)? + "\n", [memory.as_fd()]);
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    let line = [IoSlice::new(line.as_bytes())];
    rustix::net::sendmsg(engine, &line, &mut control, SendFlags::empty())
        .map_err(|_| io::Error::other("a sidecar is started by vLLM's connector, not by hand"))?;
    Ok(())
}

impl EngineLink {
    /// Returns when the engine has gone.
    pub async fn run(self, driver: Driver<SidecarShell>) -> io::Result<()> {
        let Self { mut socket, mut answers } = self;
        let (reader, mut writer) = socket.split();
        let read = async {
            let mut lines = BufReader::new(reader).lines();
            while let Ok(Some(line)) = lines.next_line().await {
                let order = serde_json::from_str(&line)?;
                driver.with(|shell, now| shell.sidecar.order(now, order));
            }
            Ok(())
        };
        let write = async {
            loop {
                let line = match timeout(HEARTBEAT_INTERVAL, answers.recv()).await {
                    Ok(Some(answer)) => serde_json::to_string(&answer)? + "\n",
                    _ => "\n".into(),
                };
                if writer.write_all(line.as_bytes()).await.is_err() {
                    return Ok(());
                }
            }
        };
        tokio::select! {
            result = read => result,
            result = write => result,
        }
    }
}

impl SidecarShell {
    /// Who callers expect to find here.
    pub fn me(&self) -> &Member {
        &self.me
    }

    fn carry_out(&mut self, now: Duration, action: Action) {
        match action {
            Action::Transfer(action) => {
                let reply = |caller, reply: &_| self.callers.reply(caller, reply);
                if let Some(event) = self.devices.carry_out(action, reply) {
                    self.sidecar.handle(now, event);
                }
            }
            Action::Answer(answer) => {
                let is_full = self.answers.try_send(answer).is_err() && !self.answers.is_closed();
                assert!(!is_full, "the connector gives orders, and reads no answers");
            }
            Action::Progress(_) => {}
            Action::Dial(peer) => {
                self.peers.open(peer.clone());
                self.peers.call(&peer, &Call::Hello(self.me.id()), &mut self.callers);
            }
            Action::Call(peer, call) => self.peers.call(&peer, &call, &mut self.callers),
            Action::HangUp(peer) => self.peers.hang_up(&peer),
        }
    }
}

impl Shell for SidecarShell {
    fn tick(&mut self, now: Duration) {
        self.catch_up_with_nic(now);
        self.sidecar.tick(now);
    }

    fn settle(&mut self, now: Duration, driver: &Driver<Self>) -> Option<Duration> {
        self.settle_devices(now);
        self.peers.dial(driver);
        self.sidecar.wake_at()
    }
}

impl Host for SidecarShell {
    fn devices(&mut self) -> &mut Devices {
        &mut self.devices
    }

    fn handle(&mut self, now: Duration, event: Event) {
        self.sidecar.handle(now, event);
    }

    fn carry_out_all(&mut self, now: Duration) {
        while let Some(action) = self.sidecar.poll_action() {
            self.carry_out(now, action);
        }
    }
}

impl Callee for SidecarShell {
    fn callers(&mut self) -> &mut Callers {
        &mut self.callers
    }

    fn call(&mut self, now: Duration, caller: CallerId, call: Call) {
        self.sidecar.call(now, caller, call);
    }

    fn hang_up(&mut self, _: Duration, caller: CallerId) {
        self.sidecar.hang_up(caller);
    }
}

impl Dialler for SidecarShell {
    fn peers(&mut self) -> &mut Peers {
        &mut self.peers
    }

    fn reply(&mut self, now: Duration, from: &str, reply: Reply) {
        self.sidecar.reply(now, from, reply);
    }

    fn link_lost(&mut self, now: Duration, peer: &str, error: &str) {
        self.sidecar.link_lost(now, peer, error);
    }
}

impl Admin for SidecarShell {
    fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        self.sidecar.metrics(now, metrics);
        self.callers.metrics(self.peers.count() + self.devices.connections(), metrics);
        metrics.counter("agent_restarts", "Sidecars that this rank has replaced", self.restarts);
    }

    fn status(&self, now: Duration) -> serde_json::Value {
        let mut status = self.sidecar.status(now);
        (status["pid"], status["nic_pid"]) = (std::process::id().into(), self.nic_pid.into());
        status
    }

    fn readiness(&self) -> Result<(), String> {
        self.sidecar.is_ready().then_some(()).ok_or("its NIC is being replaced")?;
        self.devices.readiness()
    }

    fn inject(&mut self, json: &[u8]) -> Option<serde_json::Result<()>> {
        self.allow_faults.then(|| self.devices.inject(json))
    }
}

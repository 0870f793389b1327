//! A node on real sockets and threads, with a real NIC process beside it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_cluster::{Callee, Callers};
use baton_protocol::{Call, CallerId, Reply};
use baton_runtime::{Driver, Metrics, Secret, Shell, admin::Admin};
use baton_transfer::devices::{Devices, Event, Host, Supervisor};
use baton_transport::process::Setup;
use baton_transport::{FenceKind, SharedMemory, rdma, verbs};
use baton_vllm::peers::{Dialler, Peers};
use tokio::{net::TcpListener, task::JoinHandle};

use crate::node::{Action, Node};
use crate::settings::{Settings, sealed_bytes};

pub struct Options {
    pub settings: Settings,
    pub pages: u32,
    pub host_pages: u32,
    pub fence: FenceKind,
    pub rdma: Option<rdma::Settings>,
    pub allow_faults: bool,
    pub secret: Secret,
    /// Where the NIC takes writes. The worker holds the port, so that it outlives any one NIC.
    pub nic_listener: TcpListener,
}

pub struct NodeShell {
    pub node: Node<SharedMemory>,
    callers: Callers,
    devices: Devices,
    allow_faults: bool,
    peers: Peers,
    /// Of other workers' NICs, one at a time for each.
    dials: BTreeMap<Arc<str>, JoinHandle<()>>,
}

pub fn start(options: Options) -> io::Result<(Driver<NodeShell>, Supervisor)> {
    let Options { settings, pages, host_pages, fence, rdma, allow_faults, secret, nic_listener } =
        options;
    let (page_bytes, address) = (sealed_bytes(settings.layout), settings.nic_address.clone());
    let encryption = settings.encryption;
    let takes_pages = settings.takes_pages();
    let mut callers = Callers::default();
    callers.set_unreached_nic(takes_pages.then(|| address.clone()));
    let memory = SharedMemory::create(pages, page_bytes)?;
    let mut node = Node::new(settings, memory.clone(), rand::random());
    if host_pages > 0 {
        node.add_host_memory(memory.create_host_memory(host_pages)?);
    }
    baton_transport::with_huge_pages(|| node.allocate_tables());
    let incarnation = node.pool().incarnation();
    let peers = Peers::new(secret.clone());
    let setup = Setup { address, incarnation, page_bytes, fence, secret, encryption, rdma };
    let (devices, supervisor) = Devices::start(&memory, setup, nic_listener)?;
    let shell = NodeShell { node, callers, devices, allow_faults, peers, dials: BTreeMap::new() };
    Ok((Driver::start(shell)?, supervisor))
}

impl NodeShell {
    /// The NIC tells its own worker, so a dial that reaches another's proves nothing.
    fn dial_nic(&mut self, address: Arc<str>) {
        self.dials.retain(|_, dial| !dial.is_finished());
        self.dials
            .entry(address.clone())
            .or_insert_with(|| tokio::spawn(self.devices.greet(address)));
    }
}

impl Dialler for NodeShell {
    fn peers(&mut self) -> &mut Peers {
        &mut self.peers
    }

    fn reply(&mut self, now: Duration, from: &str, reply: Reply) {
        self.node.reply(now, from, reply);
    }

    fn link_lost(&mut self, now: Duration, peer: &str, error: &str) {
        self.node.link_lost(now, peer, error);
    }
}

impl Host for NodeShell {
    fn devices(&mut self) -> &mut Devices {
        &mut self.devices
    }

    fn handle(&mut self, now: Duration, event: Event) {
        self.node.handle(now, event);
    }

    fn carry_out_all(&mut self, now: Duration) {
        while let Some(action) = self.node.poll_action() {
            match action {
                Action::Transfer(action) => {
                    let reply = |caller, reply: &_| self.callers.reply(caller, reply);
                    if let Some(event) = self.devices.carry_out(action, reply) {
                        self.node.handle(now, event);
                    }
                }
                Action::Dial(peer) => self.peers.open(peer),
                Action::Call(peer, call) => self.peers.call(&peer, &call, &mut self.callers),
                Action::HangUp(peer) => self.peers.hang_up(&peer),
            }
        }
    }

    fn will_poll_again(&self) -> bool {
        self.node.is_stepping()
    }
}

impl Shell for NodeShell {
    fn tick(&mut self, now: Duration) {
        self.catch_up_with_nic(now);
        self.node.tick(now);
    }

    fn settle(&mut self, now: Duration, driver: &Driver<Self>) -> Option<Duration> {
        self.settle_devices(now);
        match self.node.sidecar.incoming().nic_reached_by() {
            Some(verbs::ReachedBy::Another) => self.callers.set_unreached_nic(None),
            Some(verbs::ReachedBy::ItsOwnWorker) => self.callers.reach_own_nic(),
            None => {}
        }
        self.peers.dial(driver);
        self.node.wake_at()
    }
}

impl Callee for NodeShell {
    fn callers(&mut self) -> &mut Callers {
        &mut self.callers
    }

    fn call(&mut self, now: Duration, caller: CallerId, call: Call) {
        if let Call::DialNic(address) = &call {
            self.dial_nic(address.clone());
        }
        self.node.call(now, caller, call);
    }

    fn hang_up(&mut self, now: Duration, caller: CallerId) {
        self.node.hang_up(now, caller);
    }
}

impl Admin for NodeShell {
    fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        self.node.metrics(now, metrics);
        self.callers.metrics(self.peers.count() + self.devices.connections(), metrics);
    }

    fn status(&self, now: Duration) -> serde_json::Value {
        self.node.status(now)
    }

    fn readiness(&self) -> Result<(), String> {
        self.node.worker.readiness()?;
        self.node.sidecar.is_ready().then_some(()).ok_or("its NIC is being replaced")?;
        self.devices.readiness()?;
        self.callers.verdict()
    }

    fn inject(&mut self, json: &[u8]) -> Option<serde_json::Result<()>> {
        self.allow_faults.then(|| self.devices.inject(json))
    }
}

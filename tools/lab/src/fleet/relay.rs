//! A TCP relay on every link of a fleet, which can flip bits in what it carries, slow its pages, or hold up asks for them.
//!
//! The nodes know nothing of it. They listen on 127.0.0.1 and advertise another loopback address,
//! where the relays listen at the same ports.

use std::{
    ffi::OsString,
    fs, io,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use baton_admin::START_TIMEOUT;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    runtime::{Builder, Runtime},
    task::spawn_blocking,
    time::sleep_until,
};

use super::throttle::{self, Direction, Throttle};
use super::{Fleet, POLL, Role, Signal, call_admin, signal};

/// In each direction of each connection, on average. A stream gets a few tokens between two.
const FLIP_INTERVAL: Duration = Duration::from_millis(400);

/// Half of all flips fall this close to the start of a read, where lengths and headers are.
const HEADER_BYTES: usize = 64;

/// A handshake is over too soon to be hit by the clock, so these first reads have a chance each.
const HANDSHAKE_READS: u64 = 2;

/// The most that is read at once. Connections that share a slow link take turns of this size.
const TURN_BYTES: usize = 64 << 10;

/// A relay that held megabytes would hide a slow link from its sender.
const RECEIVE_BUFFER_BYTES: u32 = 128 << 10;

/// A handshake or a hello is shorter than this, and an ask for pages is longer.
const ASK_BYTES_MIN: usize = 128;

/// A link whose asks were held stays open so long after its dialler has gone, as if that had lost power.
const LINGER: Duration = Duration::from_secs(3);

/// The address of a worker, and the processes whose asks to it are being held.
type Hold = Arc<Mutex<Option<(SocketAddr, Vec<u32>)>>>;

/// Named for the end that listens. Gateways dial the first four, and prefill dials a NIC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkKind {
    Gateway,
    Table,
    Prefill,
    Decode,
    Nic,
}

impl LinkKind {
    pub const ALL: [Self; 5] = [Self::Gateway, Self::Table, Self::Prefill, Self::Decode, Self::Nic];

    pub fn name(self) -> &'static str {
        match self {
            Self::Gateway => "gateway-gateway",
            Self::Table => "gateway-table",
            Self::Prefill => "gateway-prefill",
            Self::Decode => "gateway-decode",
            Self::Nic => "prefill-NIC",
        }
    }

    /// A NIC sends nothing but its handshake, and is seldom dialled.
    fn handshake_flip_chance(self) -> f64 {
        if self == Self::Nic { 0.2 } else { 0.02 }
    }
}

/// How many bits have been flipped on one kind of link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flips {
    pub from_dialler: u64,
    pub from_listener: u64,
}

/// Dropping this breaks every link.
pub struct Relays {
    flippers: [Arc<Mutex<Flipper>>; LinkKind::ALL.len()],
    throttles: Arc<[Throttle]>,
    hold: Hold,
    _runtime: Runtime,
}

/// What one listener's connections share.
#[derive(Clone)]
struct Relay {
    target: SocketAddr,
    flipper: Arc<Mutex<Flipper>>,
    throttles: Arc<[Throttle]>,
    hold: Hold,
    /// If the target is a NIC, its worker's place in `throttles`.
    receiver: Option<usize>,
}

/// Shared by all connections of one kind.
struct Flipper {
    kind: LinkKind,
    random: SmallRng,
    is_on: bool,
    flips: Flips,
}

impl Relays {
    /// As [`Fleet::start`], with a relay on every link.
    pub fn start_fleet(
        program: &Path,
        arguments: impl IntoIterator<Item: Into<OsString>>,
        seed: u64,
    ) -> Result<(Fleet, Self)> {
        let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
        let fleet = start_advertising(ip, program, arguments)?;
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let flippers = LinkKind::ALL.map(|kind| {
            let random = SmallRng::seed_from_u64(seed ^ kind as u64);
            Arc::new(Mutex::new(Flipper { kind, random, is_on: false, flips: Flips::default() }))
        });
        let nodes = fleet.nodes()?;
        let workers = nodes.iter().filter(|node| node.nic_address.is_some());
        let throttles = Arc::from_iter(workers.map(|it| Throttle::new(it.name.clone(), it.pid)));
        let hold = Hold::default();
        let relay = |kind: LinkKind, address: &str, receiver| {
            let (target, socket) = (address.parse::<SocketAddr>()?, TcpSocket::new_v4()?);
            socket.set_reuseaddr(true)?;
            socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
            socket.bind((ip, target.port()).into())?;
            let listener = runtime.block_on(async { socket.listen(1024) })?;
            let address = listener.local_addr()?;
            let (flipper, throttles) = (flippers[kind as usize].clone(), throttles.clone());
            runtime.spawn(serve(
                listener,
                Relay { target, flipper, throttles, hold: hold.clone(), receiver },
            ));
            anyhow::Ok(address)
        };
        let mut members = Vec::new();
        for node in &nodes {
            let kind = match node.role {
                Role::Gateway => LinkKind::Gateway,
                Role::Ids => LinkKind::Table,
                Role::Prefill => LinkKind::Prefill,
                Role::Decode => LinkKind::Decode,
            };
            let address = relay(kind, &node.address, None)?;
            members.push(json!({"name": node.name, "role": node.role, "address": address}));
            if let Some(nic) = &node.nic_address {
                relay(LinkKind::Nic, nic, throttles.iter().position(|it| it.worker == node.name))?;
            }
        }
        fs::write(fleet.state_dir().join("members.json"), json!(members).to_string())?;
        restart_gateways(&fleet)?;
        Ok((fleet, Self { flippers, throttles, hold, _runtime: runtime }))
    }

    /// Starts or stops flipping bits on that kind of link.
    pub fn set_flipping(&self, kind: LinkKind, is_on: bool) {
        self.flippers[kind as usize].lock().is_on = is_on;
    }

    /// Holds up what those processes ask of the worker at that address, until the next call.
    pub fn hold_asks(&self, hold: Option<(SocketAddr, Vec<u32>)>) {
        *self.hold.lock() = hold;
    }

    /// The link of each worker, with its name.
    pub fn throttles(&self) -> impl Iterator<Item = (&str, &Throttle)> {
        self.throttles.iter().map(|throttle| (throttle.worker.as_str(), throttle))
    }

    pub fn flips(&self, kind: LinkKind) -> Flips {
        self.flippers[kind as usize].lock().flips
    }
}

/// A fleet serves only once the table and a NIC have been reached at the other address, so until then
/// each has a plain relay there.
fn start_advertising(
    ip: Ipv4Addr,
    program: &Path,
    arguments: impl IntoIterator<Item: Into<OsString>>,
) -> Result<Fleet> {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let mut is_relaying = false;
    let arguments =
        arguments.into_iter().map(Into::into).chain([format!("--ids-relay={ip}").into()]);
    Fleet::start_beside(program, arguments, &[("BATON_ADVERTISE", &ip.to_string())], |state_dir| {
        let members = fs::read(state_dir.join("members.json")).ok().filter(|_| !is_relaying);
        let Some(members) = members else { return Ok(()) };
        is_relaying = true;
        for member in serde_json::from_slice::<Vec<Value>>(&members)? {
            let field = if member["role"] == "ids" { "address" } else { "nic_address" };
            let Some(target) = member[field].as_str() else { continue };
            let target: SocketAddr = target.parse()?;
            let listener = runtime.block_on(TcpListener::bind((ip, target.port())))?;
            runtime.spawn(async move {
                while let Ok((mut dialler, _)) = listener.accept().await {
                    tokio::spawn(async move {
                        let mut listener = TcpStream::connect(target).await?;
                        copy_bidirectional(&mut dialler, &mut listener).await
                    });
                }
            });
        }
        Ok(())
    })
}

/// `baton up` listed the nodes' own addresses, so the gateways' first links go round the relays.
fn restart_gateways(fleet: &Fleet) -> Result<()> {
    let (old, began) = (fleet.nodes_of(Role::Gateway)?, Instant::now());
    old.iter().try_for_each(|node| signal(node.pid, Signal::KILL))?;
    for node in old {
        while fleet.node(&node.name)?.pid == node.pid
            || call_admin(&node.admin, "GET /health", "").is_err()
        {
            ensure!(began.elapsed() < START_TIMEOUT, "{} did not come back", node.name);
            sleep(POLL);
        }
    }
    Ok(())
}

async fn serve(listener: TcpListener, relay: Relay) {
    while let Ok((dialler, _)) = listener.accept().await {
        tokio::spawn(connect(dialler, relay.clone()));
    }
}

/// When either end closes, so does the other.
async fn connect(mut dialler: TcpStream, relay: Relay) -> io::Result<()> {
    let Relay { target, flipper, throttles, hold, receiver } = relay;
    let (mut path, from, to) = (Vec::new(), dialler.peer_addr()?, dialler.local_addr()?);
    if let Some(receiver) = receiver {
        let pids = Vec::from_iter(throttles.iter().map(|it| it.pid));
        let sender = spawn_blocking(move || throttle::dialler(from, to, &pids)).await?;
        path.extend(sender.map(|sender| (&throttles[sender], Direction::Out)));
        path.push((&throttles[receiver], Direction::In));
    }
    let mut listener = TcpStream::connect(target).await?;
    dialler.set_nodelay(true)?;
    listener.set_nodelay(true)?;
    let ((from_dialler, to_dialler), (from_listener, to_listener)) =
        (dialler.split(), listener.split());
    let mut was_held = false;
    let is_held = |bytes: usize| {
        let hold = hold.lock();
        let hold = hold.as_ref().filter(|it| it.0 == target && bytes >= ASK_BYTES_MIN);
        was_held = was_held || hold.is_some_and(|it| throttle::dialler(from, to, &it.1).is_some());
        was_held && hold.is_some()
    };
    let ended = tokio::select! {
        ended = carry((from_dialler, to_listener), &path, is_held, &flipper, |it| &mut it.from_dialler) => ended,
        ended = carry((from_listener, to_dialler), &[], |_| false, &flipper, |it| &mut it.from_listener) => ended,
    };
    tokio::time::sleep(LINGER * u32::from(was_held)).await;
    ended
}

async fn carry(
    (mut from, mut to): (ReadHalf<'_>, WriteHalf<'_>),
    path: &[(&Throttle, Direction)],
    mut is_held: impl FnMut(usize) -> bool,
    flipper: &Mutex<Flipper>,
    counter: fn(&mut Flips) -> &mut u64,
) -> io::Result<()> {
    let (mut bytes, mut reads) = (Vec::with_capacity(TURN_BYTES), 0);
    let mut last_read = Instant::now();
    while from.read_buf(&mut bytes).await? > 0 {
        reads += 1;
        {
            let mut flipper = flipper.lock();
            let flipped = flipper.maybe_flip(&mut bytes, reads, last_read.elapsed());
            *counter(&mut flipper.flips) += u64::from(flipped);
        }
        last_read = Instant::now();
        let crossed =
            path.iter().map(|(link, direction)| link.offer(*direction, bytes.len())).max();
        if let Some(crossed) = crossed.filter(|&crossed| crossed > Instant::now()) {
            sleep_until(crossed.into()).await;
        }
        while is_held(bytes.len()) {
            tokio::time::sleep(POLL).await;
        }
        to.write_all(&bytes).await?;
        bytes.clear();
    }
    Ok(())
}

impl Flipper {
    /// A Poisson process: a flip that fell due in the `silence` before this read hits it.
    fn maybe_flip(&mut self, bytes: &mut [u8], reads: u64, silence: Duration) -> bool {
        let chance = match reads {
            ..=HANDSHAKE_READS => self.kind.handshake_flip_chance(),
            _ => 1.0 - (-silence.div_duration_f64(FLIP_INTERVAL)).exp(),
        };
        let flips = self.is_on && self.random.random_bool(chance);
        if flips {
            let span =
                if self.random.random() { bytes.len().min(HEADER_BYTES) } else { bytes.len() };
            bytes[self.random.random_range(0..span)] ^= 1 << self.random.random_range(0..8);
        }
        flips
    }
}

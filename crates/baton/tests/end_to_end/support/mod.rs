//! Starts fleets, and talks to them as a strict client.

mod chat;
mod engine;
mod etcd;
pub mod frames;
mod http;
mod lone;
mod programs;
mod relay;
mod socket;
pub mod stage;
mod streams;
mod table;

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use baton_lab::fleet::{Fleet, NicFault, NicFaultKind, Role, Signal, signal};
use hyper::Version;
use serde_json::Value;

pub use self::chat::{Answer, Chat};
pub use self::engine::Engine;
pub use self::etcd::Etcd;
pub use self::http::{Gateway, KeptConnection, Pending, Reply};
pub use self::lone::{Lone, SECRET, baton, peers_up};
pub use self::programs::{Background, DEPLOY, installed, output, script, skip_for_want_of};
pub use self::relay::Relay;
pub use self::socket::{CHAT_HEAD, connect_and_send, read_until_closed};
pub use self::streams::Streams;
pub use self::table::Table;

pub const BATON: &str = env!("CARGO_BIN_EXE_baton");

/// Only a test that is going to fail waits this long for anything.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Where ID tables keep their files, unless a test is about those. On a disk that dozens of fleets
/// share, a sync can take so long that a cancel rightly gets 503.
const IN_MEMORY: &str = "/dev/shm";

/// So many tokens that, on the `quillmark` profile, the answer outlasts any test.
pub const ENDLESS: u32 = 10_000;

/// `baton up` with these flags. As one host of many, it has [this test's table](Table::of_this_test).
pub fn start(flags: &str) -> Fleet {
    let needs_table = flags.contains("--etcd") && !flags.contains("--ids");
    let ids = needs_table.then(|| format!("--ids={}", Table::of_this_test()));
    let flags = flags.split_whitespace().chain(ids.as_deref());
    Fleet::start_in(Path::new(IN_MEMORY), Path::new(BATON), flags).unwrap()
}

/// The whole file, of which [`Fleet`] reads only a part.
pub fn fleet_json(fleet: &Fleet) -> Value {
    serde_json::from_slice(&fs::read(fleet.state_dir().join("fleet.json")).unwrap()).unwrap()
}

/// A loopback address that no other test of this run has, for a program with fixed ports.
pub fn own_loopback() -> Ipv4Addr {
    static NEXT: LazyLock<AtomicU32> =
        LazyLock::new(|| AtomicU32::new(rand::random::<u16>().into()));
    let number = NEXT.fetch_add(1, Ordering::Relaxed);
    Ipv4Addr::new(127, 1 + (number / 256 % 254) as u8, number as u8, 1)
}

/// The gateway with that number, over HTTP/1.1.
pub fn gateway(fleet: &Fleet, index: usize) -> Gateway {
    Gateway { address: fleet.gateways().unwrap()[index].address, version: Version::HTTP_11 }
}

/// The first gateway, over each protocol.
pub fn both_protocols(fleet: &Fleet) -> [Gateway; 2] {
    [gateway(fleet, 0), gateway(fleet, 0).over_http2()]
}

#[track_caller]
pub fn wait_for<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting for {what}");
        sleep(Duration::from_millis(5));
    }
}

#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}

/// Summed over the decode nodes.
#[track_caller]
pub fn metric(fleet: &Fleet, name: &str) -> u64 {
    fleet.metrics(Role::Decode).unwrap().0[name] as u64
}

pub fn pages(fleet: &Fleet, state: &str) -> u64 {
    metric(fleet, &format!(r#"baton_pages{{state="{state}"}}"#))
}

/// Those that no request, ticket or quarantine holds.
pub fn idle_pages(fleet: &Fleet) -> u64 {
    let metrics = fleet.metrics(Role::Decode).unwrap();
    let pages = |state| metrics.get(&format!(r#"baton_pages{{state="{state}"}}"#)) as u64;
    pages("free") + pages("cached")
}

/// Waits until no node holds anything for any request.
#[track_caller]
pub fn wait_until_idle(fleet: &Fleet) {
    let held = [
        (Role::Gateway, "baton_requests_open"),
        (Role::Prefill, r#"baton_pages{state="live"}"#),
        (Role::Decode, r#"baton_pages{state="receiving"}"#),
        (Role::Decode, r#"baton_pages{state="live"}"#),
        (Role::Decode, r#"baton_pages{state="quarantined"}"#),
    ];
    for (role, name) in held {
        wait_until(&format!("{name} to be 0"), || fleet.metrics(role).unwrap().0[name] == 0.0);
    }
}

/// The fault lasts until [`heal`].
pub fn inject(fleet: &Fleet, kind: NicFaultKind, up_to_ms: Option<u64>) {
    let up_to = up_to_ms.map(Duration::from_millis);
    fleet.inject(NicFault { kind, lasts: Duration::from_secs(3600), up_to }).unwrap();
}

pub fn heal(fleet: &Fleet, kind: NicFaultKind) {
    fleet.inject(NicFault { kind, lasts: Duration::ZERO, up_to: None }).unwrap();
}

pub fn wait_for_delayed_writes(fleet: &Fleet, count: u64) {
    wait_until("writes to reach the NIC", || metric(fleet, "baton_nic_writes_delayed") >= count);
}

/// Kills a node, and waits until `baton up` has started it again.
pub fn crash(fleet: &Fleet, name: &str) {
    let pid = fleet.node(name).unwrap().pid;
    signal(pid, Signal::KILL).unwrap();
    wait_until("a new process in fleet.json", || fleet.node(name).unwrap().pid != pid);
}

/// Runs a command that must fail by itself, without a panic, and returns what it said.
#[track_caller]
pub fn complaint(command: &mut Command) -> String {
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let status = wait_for("the command to fail", || child.try_wait().unwrap());
    let said = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
    assert!(matches!(status.code(), Some(1 | 2)), "{status}: {said}");
    said
}

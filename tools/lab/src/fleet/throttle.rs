//! Slow links with no need for root: a token bucket for each worker, each way, in the relays that
//! carry its pages.

use std::{
    fs,
    net::SocketAddr,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// What an idle link may send at once. It also makes up for timers that fire late.
const BURST_BYTES: f64 = (128 << 10) as f64;

/// One worker's link.
pub struct Throttle {
    pub(super) worker: String,
    /// A link is throttled only until its worker restarts.
    pub(super) pid: u32,
    state: Mutex<State>,
}

struct State {
    bytes_per_s: Option<f64>,
    /// When it will have sent all that it has been offered, in each [`Direction`].
    free_at: [Instant; 2],
    waits: u64,
}

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Out,
    In,
}

impl Throttle {
    pub(super) fn new(worker: String, pid: u32) -> Self {
        let state = State { bytes_per_s: None, free_at: [Instant::now(); 2], waits: 0 };
        Self { worker, pid, state: Mutex::new(state) }
    }

    /// None is as fast as the relay can go.
    pub fn set_speed(&self, mbit_per_s: Option<u32>) {
        self.state.lock().bytes_per_s = mbit_per_s.map(|it| f64::from(it) * 1e6 / 8.0);
    }

    /// How often bytes have had to wait for it.
    pub fn waits(&self) -> u64 {
        self.state.lock().waits
    }

    /// Queues so many bytes, and says when they will have crossed.
    pub(super) fn offer(&self, direction: Direction, bytes: usize) -> Instant {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let Some(bytes_per_s) = state.bytes_per_s else { return now };
        let time = |bytes: f64| Duration::from_secs_f64(bytes / bytes_per_s);
        let crossed =
            state.free_at[direction as usize].max(now - time(BURST_BYTES)) + time(bytes as f64);
        state.free_at[direction as usize] = crossed;
        state.waits += u64::from(crossed > now);
        crossed
    }
}

/// Which of `pids` has the connection from `local` to `remote`. All workers dial from one address,
/// and what they say is encrypted, so only the kernel can tell.
pub(super) fn dialler(local: SocketAddr, remote: SocketAddr, pids: &[u32]) -> Option<usize> {
    let ports = [local, remote].map(|address| format!(":{:04X}", address.port()));
    let table = fs::read_to_string("/proc/net/tcp").ok()?;
    let socket = table.lines().find_map(|line| {
        let fields = Vec::from_iter(line.split_whitespace());
        let is_it = fields[1].ends_with(&ports[0]) && fields[2].ends_with(&ports[1]);
        (is_it && fields[9] != "0").then(|| format!("socket:[{}]", fields[9]))
    })?;
    pids.iter().position(|pid| {
        let mut files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        files.any(|file| fs::read_link(file.path()).is_ok_and(|it| it.as_os_str() == &*socket))
    })
}

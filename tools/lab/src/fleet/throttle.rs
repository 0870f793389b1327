//! Slow links with no need for root: a token bucket for each worker, each way, in the relays that
//! carry its pages.

use std::{
    fs::{self, File},
    io::{Read, Write},
    net::SocketAddr,
    ops::Range,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::net::{self, AddressFamily, SocketType, netlink};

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
    let socket = format!("socket:[{}]", inode(local, remote)?);
    pids.iter().position(|pid| {
        let mut files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        files.any(|file| fs::read_link(file.path()).is_ok_and(|it| it.as_os_str() == &*socket))
    })
}

/// Asks for that one socket, as in sock_diag(7). On a busy machine, reading all of /proc/net/tcp
/// takes so long that a sender gives its connection up.
fn inode(local: SocketAddr, remote: SocketAddr) -> Option<u32> {
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const REPLY_INODE: Range<usize> = 84..88;
    let (SocketAddr::V4(local), SocketAddr::V4(remote)) = (local, remote) else { return None };
    let request: [&[u8]; 12] = [
        // The header: its length, its kind, the flag of a request, and no sequence number or sender.
        &72_u32.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &1_u16.to_ne_bytes(),
        &[0; 8],
        // IPv4 and TCP, in any state.
        &[2, 6, 0, 0, 0xff, 0xff, 0xff, 0xff],
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &local.ip().octets(),
        &[0; 12],
        &remote.ip().octets(),
        // With any interface, and any cookie.
        &[0; 16],
        &[0xff; 8],
    ];
    let kernel = net::socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG));
    let (mut kernel, mut reply) = (File::from(kernel.ok()?), [0; 512]);
    kernel.write_all(&request.concat()).ok()?;
    let length = kernel.read(&mut reply).ok()?;
    let is_found = length >= REPLY_INODE.end && reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    Some(u32::from_ne_bytes(reply[REPLY_INODE].try_into().ok()?)).filter(|_| is_found)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn the_process_that_dialled_is_found() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (local, remote) = (stream.local_addr().unwrap(), stream.peer_addr().unwrap());
        assert_eq!(dialler(local, remote, &[1, std::process::id()]), Some(1));
    }
}

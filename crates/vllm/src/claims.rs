//! Shares a machine's memory among the sidecars on it.
//!
//! A pool takes memory only as it fills, so free memory does not show what other pools will take.
//! Each sidecar says so in the name of an abstract socket, which the kernel lists, and which goes
//! with its process. Containers with networks of their own do not see each other's.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::time::Duration;
use std::{fs, io, thread};

use baton_runtime::{Container, machine_memory};

const NAME: &str = "baton-pools";

/// Sidecars that start together take turns. None waits longer for one that is frozen.
const TURN_WAIT_MAX: Duration = Duration::from_secs(2);
const TURN_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// How large a pool is to be.
#[derive(Clone, Copy, Debug)]
pub enum Size {
    Exactly(u32),
    /// Its share of the memory, as one of an engine's `ranks` on this machine, up to `pages_max`.
    Share {
        pages_max: u32,
        ranks: u32,
    },
}

/// Holds a pool's memory against other sidecars, for as long as it is kept.
pub struct Claim {
    pub pages: u32,
    _socket: UnixDatagram,
}

struct Machine {
    /// What the names of its sockets begin with.
    name: String,
    bytes: u64,
    gpus: u32,
    container: Option<Container>,
}

/// A machine's memory, or a container's.
#[derive(Clone, Copy)]
struct Room {
    bytes: u64,
    claimed_bytes: u64,
    /// How many ranks it is likely to have in the end, at least.
    ranks: u32,
}

impl Claim {
    pub fn new(size: Size, page_bytes: usize) -> io::Result<Self> {
        let (bytes, container) =
            (machine_memory().unwrap_or(u64::MAX), Container::of_this_process());
        Machine { name: NAME.into(), bytes, gpus: count_gpus(), container }.claim(size, page_bytes)
    }
}

impl Machine {
    fn claim(&self, size: Size, page_bytes: usize) -> io::Result<Claim> {
        let (_turn, page_bytes) = (self.wait_for_turn(), page_bytes as u64);
        let rooms = self.rooms();
        let pages = match size {
            Size::Exactly(pages) => pages,
            Size::Share { pages_max, ranks } => {
                let shares = rooms.iter().map(|it| it.share(ranks) / page_bytes);
                shares.fold(pages_max.into(), u64::min).max(1) as u32
            }
        };
        let bytes = u64::from(pages) * page_bytes;
        if let Some(room) = rooms.iter().find(|it| it.claimed_bytes + bytes > it.bytes) {
            let [needed, all, claimed] = [bytes, room.bytes, room.claimed_bytes].map(|it| it >> 20);
            return Err(io::Error::other(format!(
                "this pool needs {needed} MiB of memory, and other pools have {claimed} of the \
                 {all} MiB that the machine or its container has: lower BatonConnector's `pages`"
            )));
        }
        let (container, unique) = (self.container.map_or(0, |it| it.id), rand::random::<u64>());
        Ok(Claim { pages, _socket: bind(&format!("{}/{container}/{bytes}/{unique}", self.name))? })
    }

    fn wait_for_turn(&self) -> Option<UnixDatagram> {
        let polls = TURN_WAIT_MAX.as_millis() / TURN_POLL_INTERVAL.as_millis();
        let poll = |_| bind(&self.name).inspect_err(|_| thread::sleep(TURN_POLL_INTERVAL)).ok();
        (0..polls).find_map(poll)
    }

    fn rooms(&self) -> Vec<Room> {
        let sockets = fs::read("/proc/net/unix").unwrap_or_default();
        let (sockets, start) = (String::from_utf8_lossy(&sockets), format!(" @{}/", self.name));
        let claims = sockets.lines().filter_map(|line| {
            let mut numbers = line.split_once(&start)?.1.split('/').map(str::parse::<u64>);
            Some((numbers.next()?.ok()?, numbers.next()?.ok()?.min(self.bytes)))
        });
        let claimed_bytes = claims.clone().map(|(_, bytes)| bytes).sum();
        let container = self.container.map(|Container { id, limit_bytes }| Room {
            bytes: limit_bytes,
            claimed_bytes: claims.filter(|it| it.0 == id).map(|(_, bytes)| bytes).sum(),
            ranks: 1,
        });
        let machine = Room { bytes: self.bytes, claimed_bytes, ranks: self.gpus };
        container.into_iter().chain([machine]).collect()
    }
}

impl Room {
    /// The ranks that are expected share a quarter. If more come, each takes a third of what is left
    /// of three quarters, so that engines always keep the last.
    fn share(self, ranks: u32) -> u64 {
        let quarter = self.bytes / 4;
        let left = (3 * quarter).saturating_sub(self.claimed_bytes);
        (quarter / u64::from(self.ranks.max(ranks))).min(left / 3)
    }
}

fn bind(name: &str) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?)
}

/// Counts them on the bus, where a container also sees those that it may not use.
fn count_gpus() -> u32 {
    const NVIDIA_AND_AMD: [&str; 2] = ["0x10de", "0x1002"];
    const DISPLAY_AND_ACCELERATOR: [&str; 2] = ["0x03", "0x12"];
    let is_any = |device: &Path, file, starts: [&str; 2]| {
        let text = fs::read_to_string(device.join(file)).unwrap_or_default();
        starts.iter().any(|it| text.starts_with(it))
    };
    let devices = fs::read_dir("/sys/bus/pci/devices").into_iter().flatten().flatten();
    let gpus = devices.map(|it| it.path()).filter(|it| is_any(it, "vendor", NVIDIA_AND_AMD));
    gpus.filter(|it| is_any(it, "class", DISPLAY_AND_ACCELERATOR)).count() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE_BYTES: usize = 1 << 20;
    const PAGES: u32 = 9600;

    fn machine(gpus: u32) -> Machine {
        let name = format!("baton-test-{}", rand::random::<u64>());
        Machine { name, bytes: u64::from(PAGES) * PAGE_BYTES as u64, gpus, container: None }
    }

    /// The sizes that so many sidecars get, if they start together.
    fn shares(machine: &Machine, sidecars: usize, ranks: u32) -> Vec<u32> {
        let claim = || machine.claim(Size::Share { pages_max: PAGES, ranks }, PAGE_BYTES).unwrap();
        let claims: Vec<_> = thread::scope(|scope| {
            let threads = Vec::from_iter((0..sidecars).map(|_| scope.spawn(claim)));
            threads.into_iter().map(|it| it.join().unwrap()).collect()
        });
        claims.iter().map(|it| it.pages).collect()
    }

    #[test]
    fn a_rank_for_each_gpu_or_those_of_one_engine_share_a_quarter_equally() {
        assert_eq!(shares(&machine(8), 8, 1), [PAGES / 32; 8]);
        assert_eq!(shares(&machine(0), 3, 3), [PAGES / 12; 3]);
    }

    #[test]
    fn any_number_of_engines_leave_a_quarter() {
        let shares = shares(&machine(1), 12, 1);
        assert!(shares.iter().sum::<u32>() <= PAGES / 4 * 3, "{shares:?}");
        assert_eq!(shares.iter().max(), Some(&(PAGES / 4)));
    }

    #[test]
    fn a_size_that_others_leave_no_room_for_is_refused_until_they_end() {
        let machine = machine(1);
        let claim = || machine.claim(Size::Exactly(PAGES / 3 * 2), PAGE_BYTES);
        let first = claim().unwrap();
        assert!(
            claim().err().unwrap().to_string().contains("other pools have 6400 of the 9600 MiB")
        );
        drop(first);
        assert!(claim().is_ok());
    }

    #[test]
    fn a_containers_limit_is_shared_only_within_it() {
        let host = machine(1);
        let inside = |id| {
            let container = Some(Container { id, limit_bytes: 1000 * PAGE_BYTES as u64 });
            Machine { name: host.name.clone(), container, ..host }
        };
        assert_eq!(shares(&inside(1), 1, 1), [250]);
        let claims = [1, 2, 1].map(|id| inside(id).claim(Size::Exactly(600), PAGE_BYTES));
        assert_eq!(claims.each_ref().map(Result::is_ok), [true, true, false]);
    }
}

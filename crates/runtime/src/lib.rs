//! The thin shell around a node's state machine: a clock, authenticated links and an admin port.
//!
//! Nothing here knows what the nodes say to each other.

pub mod admin;
mod driver;
mod link;
mod metrics;
pub mod net;
mod secret;

use std::{fs, io};

pub use driver::{Driver, Shell};
pub use link::{FRAME_BYTES_MAX, Link, Pump, decode_frames, encode_frame};
pub use metrics::{Histogram, Metrics};
pub use secret::{Purpose, Secret};

/// Memory is handed out lazily, so a pool that is too large would work until the kernel killed it
/// under load. This says so at the start instead.
pub fn check_memory(pages: u32, page_bytes: usize) -> io::Result<()> {
    let first_number = |path: &str, prefix: &str| -> Option<u64> {
        let text = fs::read_to_string(path).ok()?;
        let line = text.lines().find_map(|line| line.strip_prefix(prefix))?;
        line.split_whitespace().next()?.parse().ok()
    };
    let machine = first_number("/proc/meminfo", "MemAvailable:").map(|kib| kib << 10);
    let container = first_number("/sys/fs/cgroup/memory.max", "");
    let needed = u64::from(pages) * page_bytes as u64;
    match machine.into_iter().chain(container).min() {
        Some(available) if needed > available => Err(io::Error::other(format!(
            "the pool needs {} MiB of memory, and {} MiB is available: lower --pages or --page-bytes",
            needed >> 20,
            available >> 20
        ))),
        _ => Ok(()),
    }
}

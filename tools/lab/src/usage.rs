//! What processes cost, read from `/proc`.

use std::{collections::BTreeMap, fs, time::Duration};

pub use baton_admin::Process;
use serde::{Deserialize, Serialize};

/// Resident anonymous memory, which leaves out the binary and the shared pool. None once the
/// process has exited.
pub fn memory_bytes(pid: u32) -> Option<u64> {
    status_bytes(pid, "RssAnon:")
}

/// The most that has ever been resident, of any kind.
pub fn peak_memory_bytes(pid: u32) -> Option<u64> {
    status_bytes(pid, "VmHWM:")
}

fn status_bytes(pid: u32, field: &str) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = status.split_once(field)?.1.split_ascii_whitespace().next()?;
    Some(kib.parse::<u64>().ok()? * 1024)
}

/// What each process cost during the scored window. A process is named with its host, so one that
/// several shards watched counts once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage(BTreeMap<(String, Process), Cost>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cost {
    pub cpu: Duration,
    /// The mean, over the window, of memory beyond what the process had when idle.
    pub growth_bytes: f64,
}

impl Cost {
    pub fn plus(self, other: Self) -> Self {
        Self { cpu: self.cpu + other.cpu, growth_bytes: self.growth_bytes + other.growth_bytes }
    }
}

impl Usage {
    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub fn by_role(&self) -> BTreeMap<&str, Cost> {
        let mut roles = BTreeMap::<_, Cost>::new();
        for ((_, process), cost) in &self.0 {
            let total = roles.entry(process.role.as_str()).or_default();
            *total = total.plus(*cost);
        }
        roles
    }
}

/// Samples processes from the start of a window to its end. One that dies keeps what it had used
/// when last seen, and its replacement is charged from birth.
pub struct Meter {
    readings: BTreeMap<Process, Reading>,
    samples: u32,
}

#[derive(Default)]
struct Reading {
    idle_bytes: u64,
    growth_bytes_sum: u64,
    first_cpu: Duration,
    last_cpu: Duration,
}

impl Meter {
    /// Call it before there is any load.
    pub fn idle(processes: Vec<Process>) -> Self {
        let read = |process: Process| {
            let idle_bytes = memory_bytes(process.pid).unwrap_or(0);
            (process, Reading { idle_bytes, ..Reading::default() })
        };
        Self { readings: processes.into_iter().map(read).collect(), samples: 0 }
    }

    pub fn sample(&mut self, processes: Vec<Process>) {
        for process in processes {
            let (Some(cpu), Some(bytes)) = (process.cpu(), memory_bytes(process.pid)) else {
                continue;
            };
            let reading = self.readings.entry(process).or_default();
            if self.samples == 0 {
                reading.first_cpu = cpu;
            }
            reading.last_cpu = cpu;
            reading.growth_bytes_sum += bytes.saturating_sub(reading.idle_bytes);
        }
        self.samples += 1;
    }

    pub fn finish(self) -> Usage {
        // Either alone can be the same on two machines made from one image.
        let host = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
            + &fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
        let costs = self.readings.into_iter().map(|(process, reading)| {
            let cpu = reading.last_cpu.saturating_sub(reading.first_cpu);
            let growth_bytes = reading.growth_bytes_sum as f64 / f64::from(self.samples.max(1));
            ((host.clone(), process), Cost { cpu, growth_bytes })
        });
        Usage(costs.collect())
    }
}

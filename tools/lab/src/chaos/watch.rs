//! What the nodes say about themselves during a run, and after it.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;

use crate::{
    check::RECLAIM_LIMIT,
    fleet::{
        Fleet, Metrics, Node, Role,
        metrics::{PAGES_LIVE, PAGES_QUARANTINED, PAGES_RECEIVING, SEAL_FAILURES},
    },
    usage::{memory_bytes, peak_memory_bytes},
};

const PERIOD: Duration = Duration::from_millis(100);

/// One node's figures, ten times a second. There is a hole wherever it did not answer.
pub struct Log {
    pub name: String,
    pub role: Role,
    pub samples: Vec<Sample>,
    /// Counters and histograms, added up over all the node's lives.
    pub totals: Metrics,
    pub restarts: usize,
    /// When it was first seen with another NIC.
    pub nic_replaced_at: Option<Duration>,
    /// Of its last life.
    pub peak_memory_bytes: u64,
}

pub struct Sample {
    pub at: Duration,
    pub pages_in_use: f64,
    pub pages_quarantined: f64,
    /// When the ticket that has been in quarantine longest entered it.
    pub quarantined_since: Option<Duration>,
    pub seal_failures: f64,
    /// With its NIC's.
    pub memory_bytes: u64,
    pub open_files: u64,
}

impl Log {
    /// Each node has a thread of its own for this, because a frozen one keeps its caller waiting.
    pub fn keep(fleet: &Fleet, mut node: Node, start: Instant, stop: &AtomicBool) -> Self {
        let (name, role) = (node.name.clone(), node.role);
        let (mut samples, mut restarts, mut nic_replaced_at) = (Vec::new(), 0, None);
        let (mut totals, mut latest) = (Metrics::default(), Metrics::default());
        let mut stopping = false;
        while !stopping {
            sleep(PERIOD);
            stopping = stop.load(Ordering::Relaxed);
            if let Ok(listed) = fleet.node(&name) {
                if listed.pid != node.pid {
                    totals.merge(&std::mem::take(&mut latest));
                    restarts += 1;
                } else if listed.nic_pid.is_some() && listed.nic_pid != node.nic_pid {
                    nic_replaced_at.get_or_insert(start.elapsed());
                }
                node = listed;
            }
            // A node can answer before it is listed, and must not be taken for its last life. So
            // the listed process must still be alive.
            if let Ok((sample, metrics)) = sample(&node, start)
                && memory_bytes(node.pid).is_some()
            {
                samples.push(sample);
                latest = metrics;
            }
        }
        totals.merge(&latest);
        let peak_memory_bytes = peak_memory_bytes(node.pid).unwrap_or(0);
        Self { name, role, samples, totals, restarts, nic_replaced_at, peak_memory_bytes }
    }
}

/// The whole fleet's pages in quarantine, taking each node at its last word.
pub fn quarantine(logs: &[Log]) -> Vec<(Duration, f64)> {
    let end = logs.iter().filter_map(|log| Some(log.samples.last()?.at)).max().unwrap_or_default();
    let pages = |log: &Log, at| {
        let so_far = &log.samples[..log.samples.partition_point(|sample| sample.at <= at)];
        so_far.last().map_or(0.0, |sample| sample.pages_quarantined)
    };
    let times = (0..).map(|tick| PERIOD * tick).take_while(|&at| at <= end);
    times.map(|at| (at, logs.iter().map(|log| pages(log, at)).sum())).collect()
}

fn sample(node: &Node, start: Instant) -> Result<(Sample, Metrics)> {
    let metrics = node.metrics()?;
    let at = start.elapsed();
    let pages_quarantined = metrics.get(PAGES_QUARANTINED);
    let oldest = if pages_quarantined > 0.0 { longest_quarantine(node)? } else { None };
    let sample = Sample {
        at,
        pages_in_use: metrics.pages_in_use(),
        pages_quarantined,
        quarantined_since: oldest.map(|age| at.saturating_sub(age)),
        seal_failures: metrics.get(SEAL_FAILURES),
        memory_bytes: node.nic_pid.into_iter().chain([node.pid]).filter_map(memory_bytes).sum(),
        open_files: std::fs::read_dir(format!("/proc/{}/fd", node.pid))?.count() as u64,
    };
    Ok((sample, metrics))
}

fn longest_quarantine(node: &Node) -> Result<Option<Duration>> {
    let status = node.status()?;
    let tickets = status["tickets"].as_array().into_iter().flatten();
    let quarantined = tickets.filter(|ticket| ticket["state"] == "quarantined");
    Ok(quarantined.filter_map(|ticket| ticket["age_ms"].as_u64()).max().map(Duration::from_millis))
}

/// What a fleet still held once its clients had gone.
#[derive(Debug)]
pub struct Leftovers {
    pub receiving: u64,
    pub live: u64,
    pub quarantined: u64,
    pub requests: u64,
    /// From the end of the load until this count.
    pub after: Duration,
}

impl Leftovers {
    pub fn is_none(&self) -> bool {
        self.receiving + self.live + self.quarantined + self.requests == 0
    }

    /// Every node but `dead` must answer.
    pub fn await_none(fleet: &Fleet, dead: &[String]) -> Result<Self> {
        let began = Instant::now();
        let count = || {
            let mut total = Metrics::default();
            for node in fleet.nodes()?.iter().filter(|node| !dead.contains(&node.name)) {
                total.merge(&node.metrics()?);
            }
            anyhow::Ok(Self {
                receiving: total.get(PAGES_RECEIVING) as u64,
                live: total.get(PAGES_LIVE) as u64,
                quarantined: total.get(PAGES_QUARANTINED) as u64,
                requests: total.get("baton_requests_open") as u64,
                after: began.elapsed(),
            })
        };
        loop {
            let leftovers = count();
            if leftovers.as_ref().is_ok_and(Self::is_none) || began.elapsed() > RECLAIM_LIMIT {
                return leftovers;
            }
            sleep(PERIOD);
        }
    }
}

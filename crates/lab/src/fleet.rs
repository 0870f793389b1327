//! A fleet on this machine, as its operator sees it: `fleet.json`, admin ports and signals.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, kill_process};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

pub use rustix::process::Signal;

use crate::{
    check::{RECLAIM_LIMIT, Reclaim},
    client::Endpoint,
    usage::Process,
};

const START_PATIENCE: Duration = Duration::from_secs(120);
const STOP_PATIENCE: Duration = Duration::from_secs(10);
const ADMIN_PATIENCE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(20);

pub const PAGES_QUARANTINED: &str = r#"baton_pages{state="quarantined"}"#;

/// Dropping a fleet that was started here stops it. So does the end of the thread that started it.
pub struct Fleet {
    state_dir: PathBuf,
    own: Option<(Child, TempDir)>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub pid: u32,
    pub admin: String,
    pub url: Option<String>,
    pub nic_pid: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Gateway,
    Prefill,
    Decode,
}

/// A way for a NIC to misbehave, named as `baton fault` names it.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub kind: &'static str,
    pub lasts: Duration,
    pub up_to: Option<Duration>,
}

/// Prometheus samples, by name and labels as written: `baton_pages{state="free"}`.
#[derive(Clone, Debug, Default)]
pub struct Metrics(pub BTreeMap<String, f64>);

impl Fleet {
    /// Runs `program up` on free ports with these further arguments, and waits until it serves.
    pub fn start(
        program: &Path,
        arguments: impl IntoIterator<Item: Into<OsString>>,
    ) -> Result<Self> {
        let directory = tempfile::Builder::new().prefix("baton-").tempdir()?;
        let child = Command::new(program)
            .args(["up", "--supervised", "--port", "0", "--state-dir"])
            .arg(directory.path())
            .args(arguments.into_iter().map(Into::into))
            // Whoever starts a fleet here sees its requests fail at first hand.
            .env("BATON_LOG", std::env::var_os("BATON_LOG").unwrap_or("warn".into()))
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .spawn()
            .with_context(|| format!("cannot run {}", program.display()))?;
        let mut fleet = Self { state_dir: directory.path().into(), own: Some((child, directory)) };
        let began = Instant::now();
        while fleet.nodes().is_err() {
            if let Some((child, _)) = &mut fleet.own
                && let Some(status) = child.try_wait()?
            {
                bail!("the fleet did not start ({status})");
            }
            ensure!(began.elapsed() < START_PATIENCE, "the fleet did not start in time");
            sleep(POLL);
        }
        Ok(fleet)
    }

    pub fn attach(state_dir: &Path) -> Result<Self> {
        let fleet = Self { state_dir: state_dir.into(), own: None };
        fleet.nodes().map(|_| fleet)
    }

    pub fn state_dir(&self) -> &Path {
        &self.state_dir
    }

    /// Read afresh each time, because a node that restarts has a new process.
    pub fn nodes(&self) -> Result<Vec<Node>> {
        #[derive(Deserialize)]
        struct File {
            nodes: Vec<Node>,
        }
        let path = self.state_dir.join("fleet.json");
        let json = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice::<File>(&json)?.nodes)
    }

    pub fn nodes_of(&self, role: Role) -> Result<Vec<Node>> {
        Ok(self.nodes()?.into_iter().filter(|node| node.role == role).collect())
    }

    pub fn node(&self, name: &str) -> Result<Node> {
        let node = self.nodes()?.into_iter().find(|node| node.name == name);
        node.with_context(|| format!("the fleet has no {name}"))
    }

    pub fn gateways(&self) -> Result<Vec<Endpoint>> {
        self.nodes()?.iter().filter_map(|node| node.url.as_deref()).map(str::parse).collect()
    }

    /// Every node and NIC, and `baton up` itself if it was started here.
    pub fn processes(&self) -> Result<Vec<Process>> {
        let process = |role: &str, pid| Process { role: role.to_lowercase(), pid };
        let mut processes = Vec::from_iter(self.own.iter().map(|(up, _)| process("up", up.id())));
        for node in self.nodes()? {
            processes.push(process(&format!("{:?}", node.role), node.pid));
            processes.extend(node.nic_pid.map(|pid| process("nic", pid)));
        }
        Ok(processes)
    }

    /// The sum over all nodes with this role. Fails if any does not answer.
    pub fn metrics(&self, role: Role) -> Result<Metrics> {
        let mut total = Metrics::default();
        for node in self.nodes_of(role)? {
            total.add(&node.metrics()?);
        }
        Ok(total)
    }

    /// Applies `fault` to every decode machine.
    pub fn inject(&self, fault: Fault) -> Result<()> {
        self.nodes_of(Role::Decode)?.iter().try_for_each(|node| node.inject(fault))
    }

    /// Waits until no page is quarantined, for as long as P3 allows.
    pub fn await_reclaim(&self) -> Result<Reclaim> {
        let began = Instant::now();
        loop {
            let left = self.metrics(Role::Decode).map(|metrics| metrics.get(PAGES_QUARANTINED));
            let after = began.elapsed();
            if matches!(left, Ok(0.0)) || after > RECLAIM_LIMIT {
                return Ok(Reclaim { pages_left: left? as u64, after });
            }
            sleep(POLL);
        }
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        let Some((child, _)) = &mut self.own else { return };
        let began = Instant::now();
        while matches!(child.try_wait(), Ok(None)) {
            let gently = began.elapsed() < STOP_PATIENCE;
            let _ = signal(child.id(), if gently { Signal::TERM } else { Signal::KILL });
            sleep(POLL);
        }
    }
}

pub fn signal(pid: u32, signal: Signal) -> Result<()> {
    let process = Pid::from_raw(pid.cast_signed()).context("process 0")?;
    kill_process(process, signal).with_context(|| format!("cannot signal process {pid}"))
}

impl Node {
    pub fn metrics(&self) -> Result<Metrics> {
        Ok(Metrics::parse(&self.call("GET /metrics", "")?))
    }

    pub fn status(&self) -> Result<serde_json::Value> {
        Ok(serde_json::from_str(&self.call("GET /status", "")?)?)
    }

    pub fn inject(&self, fault: Fault) -> Result<()> {
        let body = serde_json::json!({
            "kind": fault.kind,
            "for_ms": fault.lasts.as_millis(),
            "up_to_ms": fault.up_to.map(|up_to| up_to.as_millis()),
        });
        self.call("POST /fault", &body.to_string()).map(drop)
    }

    fn call(&self, request: &str, body: &str) -> Result<String> {
        call_admin(&self.admin, request, body).with_context(|| format!("{}: {request}", self.name))
    }
}

/// HTTP/1.0, so that the body is simply whatever comes before the connection closes.
pub fn call_admin(admin: &str, request: &str, body: &str) -> Result<String> {
    let address = admin.parse::<Endpoint>()?.address;
    let mut stream = TcpStream::connect_timeout(&address, ADMIN_PATIENCE)?;
    stream.set_read_timeout(Some(ADMIN_PATIENCE))?;
    let length = body.len();
    let request = format!("{request} HTTP/1.0\r\nContent-Length: {length}\r\n\r\n{body}");
    stream.write_all(request.as_bytes())?;
    let mut response = String::new();
    stream
        .read_to_string(&mut response)
        .with_context(|| format!("no answer within {ADMIN_PATIENCE:?}: is the node frozen?"))?;
    let (head, body) = response.split_once("\r\n\r\n").context("not an HTTP response")?;
    let status = head.split(' ').nth(1).unwrap_or_default();
    ensure!(status.starts_with('2'), "status {status}: {}", body.trim_end());
    Ok(body.to_owned())
}

impl Metrics {
    pub fn parse(text: &str) -> Self {
        let samples = text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| {
            let (name, value) = line.rsplit_once(' ')?;
            Some((name.to_owned(), value.parse().ok()?))
        });
        Self(samples.collect())
    }

    /// The samples of `family`, by the value of their one label.
    pub fn by_label(&self, family: &str, label: &str) -> BTreeMap<String, f64> {
        let prefix = format!("{family}{{{label}=\"");
        let samples = self.0.iter().filter_map(|(name, &value)| {
            Some((name.strip_prefix(&prefix)?.strip_suffix("\"}")?.to_owned(), value))
        });
        samples.collect()
    }

    /// Zero for a sample that is not there, as is usual for a counter that has not yet counted.
    pub fn get(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or(0.0)
    }

    /// The bound of the first bucket of `histogram` that holds this share of its observations.
    pub fn quantile(&self, histogram: &str, share: f64) -> f64 {
        let wanted = share * self.get(&format!("{histogram}_count"));
        let buckets = self.by_label(&format!("{histogram}_bucket"), "le");
        let enough = buckets.iter().filter(|(_, count)| **count >= wanted);
        enough.filter_map(|(bound, _)| bound.parse().ok()).fold(f64::INFINITY, f64::min)
    }

    pub fn add(&mut self, other: &Self) {
        for (name, value) in &other.0 {
            *self.0.entry(name.clone()).or_default() += value;
        }
    }
}

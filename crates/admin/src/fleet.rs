//! A fleet that `baton up` runs on this machine.

use std::{
    ffi::OsString,
    fs::{self, TryLockError},
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread::{self, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use serde::Deserialize;
use tempfile::TempDir;

use crate::{
    endpoint::Endpoint,
    metrics::Metrics,
    node::{NicFault, Node, Role},
    process::{Process, signal},
};

pub const START_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);

/// A fleet under test has no balancer to wait for, and its faults are timed by this limit.
pub const PROMPT_DRAIN: [(&str, &str); 2] =
    [("BATON_DRAIN_DELAY", "0s"), ("BATON_DRAIN_TIMEOUT", "30s")];

/// Dropping a fleet that was started here stops it. So does the end of the thread that started it.
pub struct Fleet {
    state_dir: PathBuf,
    /// None for a fleet that someone else started.
    own: Option<Own>,
}

struct Own {
    /// `baton up`, which runs the nodes.
    up: Child,
    _state_dir: TempDir,
}

impl Fleet {
    /// Runs `program up` on free ports with these further arguments, and waits until it serves.
    pub fn start(
        program: &Path,
        arguments: impl IntoIterator<Item: Into<OsString>>,
    ) -> Result<Self> {
        Self::start_with(program, arguments, &[])
    }

    pub fn start_with(
        program: &Path,
        arguments: impl IntoIterator<Item: Into<OsString>>,
        environment: &[(&str, &str)],
    ) -> Result<Self> {
        Self::start_beside(program, arguments, environment, |_| Ok(()))
    }

    /// Its state directory, and so its ID table, is made in `parent`.
    pub fn start_in(
        parent: &Path,
        program: &Path,
        arguments: impl IntoIterator<Item: Into<OsString>>,
    ) -> Result<Self> {
        Self::launch(parent, program, arguments, &[], |_| Ok(()))
    }

    /// `meanwhile` is given the state directory again and again, until the fleet serves.
    pub fn start_beside(
        program: &Path,
        arguments: impl IntoIterator<Item: Into<OsString>>,
        environment: &[(&str, &str)],
        meanwhile: impl FnMut(&Path) -> Result<()>,
    ) -> Result<Self> {
        Self::launch(&std::env::temp_dir(), program, arguments, environment, meanwhile)
    }

    fn launch(
        parent: &Path,
        program: &Path,
        arguments: impl IntoIterator<Item: Into<OsString>>,
        environment: &[(&str, &str)],
        mut meanwhile: impl FnMut(&Path) -> Result<()>,
    ) -> Result<Self> {
        let directory = TempDir::with_prefix_in("baton-", parent)?;
        let mut up = Command::new(program)
            .args(["up", "--supervised", "--port", "0", "--state-dir"])
            .arg(directory.path())
            .args(arguments.into_iter().map(Into::into))
            // Whoever starts a fleet here sees its requests fail at first hand.
            .env("BATON_LOG", std::env::var_os("BATON_LOG").unwrap_or("warn".into()))
            .envs(PROMPT_DRAIN)
            // It then removes the directory, even if this process is killed.
            .env("BATON_STATE_IS_TEMPORARY", "true")
            .envs(environment.iter().copied())
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot run {}", program.display()))?;
        // Through `eprintln!`, so that a test shows its fleet's log only if it fails.
        let log = BufReader::new(up.stderr.take().expect("piped"));
        let relay = thread::spawn(|| {
            log.lines().map_while(Result::ok).for_each(|line| eprintln!("{line}"))
        });
        let state_dir = directory.path().into();
        let mut fleet = Self { state_dir, own: Some(Own { up, _state_dir: directory }) };
        let began = Instant::now();
        while fleet.nodes().is_err() {
            if let Some(Own { up, .. }) = &mut fleet.own
                && let Some(status) = up.try_wait()?
            {
                _ = relay.join();
                bail!("the fleet did not start ({status})");
            }
            ensure!(began.elapsed() < START_TIMEOUT, "the fleet did not start in time");
            meanwhile(&fleet.state_dir)?;
            sleep(POLL);
        }
        Ok(fleet)
    }

    /// The fleet that `baton up` is already running in `state_dir`.
    pub fn attach(state_dir: &Path) -> Result<Self> {
        let fleet = Self { state_dir: state_dir.into(), own: None };
        fleet.nodes()?;
        // `baton up` keeps it locked. One that is killed leaves its file, and others may have its ports.
        let lock = fs::File::open(state_dir)
            .map_err(TryLockError::Error)
            .and_then(|it| it.try_lock_shared());
        ensure!(lock.is_err(), "the `baton up` that used {} has ended", state_dir.display());
        Ok(fleet)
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
        let process = |role: &str, pid| Process { role: role.to_owned(), pid };
        let mut processes = Vec::from_iter(self.own.iter().map(|own| process("up", own.up.id())));
        for node in self.nodes()? {
            processes.push(process(node.role.name(), node.pid));
            processes.extend(node.nic_pid.map(|pid| process("nic", pid)));
        }
        Ok(processes)
    }

    /// The sum over all nodes with this role. Fails if any does not answer.
    pub fn metrics(&self, role: Role) -> Result<Metrics> {
        let mut total = Metrics::default();
        for node in self.nodes_of(role)? {
            total.merge(&node.metrics()?);
        }
        Ok(total)
    }

    /// Applies `fault` to every decode node.
    pub fn inject(&self, fault: NicFault) -> Result<()> {
        self.nodes_of(Role::Decode)?.iter().try_for_each(|node| node.inject(fault))
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        let Some(Own { up, .. }) = &mut self.own else { return };
        let began = Instant::now();
        while matches!(up.try_wait(), Ok(None)) {
            let gently = began.elapsed() < STOP_TIMEOUT;
            let _ = signal(up.id(), if gently { Signal::TERM } else { Signal::KILL });
            sleep(POLL);
        }
    }
}

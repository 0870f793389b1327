//! A core for the first gateway alone, so that its share of a processor is known, and can be taken.
//!
//! The control shares that core. The clients and the other nodes are kept off it.

use std::{
    env, fs,
    io::{BufRead, BufReader},
    net::SocketAddr,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

pub struct LoneCore {
    all: CpuSet,
    core: CpuSet,
    control: Child,
    pub control_port: u16,
}

impl LoneCore {
    /// Until it is dropped, this thread keeps off the core, and so does all that it starts.
    pub fn reserve() -> Result<Self> {
        let (all, mut core) = (sched_getaffinity(None)?, CpuSet::new());
        ensure!(all.count() >= 2, "it needs two cores at least, and should have six");
        let (mut others, last) = (all, (0..CpuSet::MAX_CPU).rfind(|&it| all.is_set(it)));
        core.set(last.context("no core")?);
        others.unset(last.context("no core")?);

        sched_setaffinity(None, &core)?;
        let mut control = Command::new(env::current_exe()?)
            .args(["bench", "control", "--supervised", "--listen=127.0.0.1:0"])
            .stdout(Stdio::piped())
            .spawn()?;
        sched_setaffinity(None, &others)?;
        let mut lines = BufReader::new(control.stdout.take().context("it is piped")?).lines();
        let address: SocketAddr = lines.next().context("the control did not start")??.parse()?;
        Ok(Self { all, core, control, control_port: address.port() })
    }

    /// Threads that it starts later inherit the core.
    pub fn give_to(&self, pid: u32) -> Result<()> {
        for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
            let thread = Pid::from_raw(thread?.file_name().to_string_lossy().parse()?);
            sched_setaffinity(thread, &self.core)?;
        }
        Ok(())
    }

    /// This thread spins on the core. The kernel then gives a gateway of one thread half of it at most.
    pub fn take_half(&self, lasts: Duration) -> Result<Instant> {
        sched_setaffinity(None, &self.core)?;
        let began = Instant::now();
        while began.elapsed() < lasts {}
        Ok(began)
    }
}

impl Drop for LoneCore {
    fn drop(&mut self) {
        _ = sched_setaffinity(None, &self.all);
        _ = self.control.kill().and(self.control.wait());
    }
}

//! Runs the lanes of `.ci/run` side by side, and stops at the first stage that fails.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::process::{Command, ExitCode, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{self, Pid, Signal, WaitOptions};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::as_from_a_shell;
use crate::plan::{self, Kind, Lane, Stage};
use crate::tally::Tally;

const LOGS: &str = "target/ci";

/// How many of a failed stage's last lines are printed.
const LINES_SHOWN: usize = 200;

/// Runs the lanes and stages that are named, or all of them. The plan comes on standard input.
pub fn run(names: &[&str]) -> Result<ExitCode> {
    let lanes = plan::parse(&io::read_to_string(io::stdin())?)?;
    let allowed = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it)).collect();
    let lanes = plan::choose(plan::fit(lanes, cores.len()), names)?;
    fs::create_dir_all(LOGS)?;
    // Whatever a stage leaves behind becomes a child of this process, even from another session.
    process::set_child_subreaper(Some(process::getpid()))?;

    let began = Instant::now();
    let mut run = Run { lanes, cores, began, running: Vec::new(), tally: Tally::default() };
    let outcome = run.until_a_failure();
    end_descendants()?;
    let failed = outcome?;
    if let Some(stage) = &failed {
        let log = read_log(stage)?;
        let lines: Vec<_> = log.lines().collect();
        println!("\n{}\n", lines[lines.len().saturating_sub(LINES_SHOWN)..].join("\n"));
        let (name, file) = (&stage.name, log_file(stage));
        println!("`{name}` failed. See {}, or run it alone: .ci/run {name}", file.display());
    }
    println!("{}", run.tally.plain());
    Ok(if failed.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

struct Run {
    /// Each holds the stages that it has yet to start.
    lanes: Vec<Lane>,
    /// The machine's numbers for the cores that the plan counts from 0.
    cores: Vec<usize>,
    began: Instant,
    running: Vec<Running>,
    tally: Tally,
}

struct Running {
    lane: usize,
    stage: Stage,
    pid: Pid,
    began: Instant,
}

impl Run {
    /// Returns the stage that failed, if one did.
    fn until_a_failure(&mut self) -> Result<Option<Stage>> {
        loop {
            while let Some(lane) = (0..self.lanes.len()).find(|&it| self.may_start(it)) {
                self.start(lane)?;
            }
            if self.running.is_empty() {
                return Ok(None);
            }
            // This also reaps orphans at once. A test would take a zombie for a live process.
            let (pid, status) = process::wait(WaitOptions::empty())?.expect("it blocks");
            let Some(index) = self.running.iter().position(|it| it.pid == pid) else { continue };
            let Running { stage, began, .. } = self.running.swap_remove(index);
            let has_passed = status.exit_status() == Some(0);
            self.tally.count_stage(&read_log(&stage)?, has_passed);
            let verdict = if has_passed { "passed" } else { "FAILED" };
            self.report(&stage, &format!("{verdict} in {}", minutes(began.elapsed())));
            if !has_passed {
                return Ok(Some(stage));
            }
        }
    }

    fn may_start(&self, lane: usize) -> bool {
        let is_running = |lane| self.running.iter().any(|it| it.lane == lane);
        let is_building = |(index, it): (usize, &Lane)| {
            it.kind == Kind::Build && (is_running(index) || !it.stages.is_empty())
        };
        let must_wait =
            self.lanes[lane].kind == Kind::Test && self.lanes.iter().enumerate().any(is_building);
        !self.lanes[lane].stages.is_empty() && !is_running(lane) && !must_wait
    }

    fn start(&mut self, lane: usize) -> Result<()> {
        let stage = self.lanes[lane].stages.pop_front().expect("the lane has a stage left");
        let cores = self.cores[self.lanes[lane].cores.clone()].iter().map(usize::to_string);
        let log = File::create(log_file(&stage))?;
        let mut command = Command::new("taskset");
        command.arg("-c").arg(Vec::from_iter(cores).join(",")).args(["sh", "-ec", &stage.command]);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = as_from_a_shell(&mut command).spawn().context("cannot run taskset")?;
        self.report(&stage, &format!("$ {}", stage.command));
        let (pid, began) = (Pid::from_child(&child), Instant::now());
        self.running.push(Running { lane, stage, pid, began });
        Ok(())
    }

    fn report(&self, stage: &Stage, news: &str) {
        println!("{:>6}  {:<18}  {news}", minutes(self.began.elapsed()), stage.name);
    }
}

/// Kills every child. Their children are then inherited, and are killed in turn.
fn end_descendants() -> Result<()> {
    let own = process::getpid().as_raw_pid().to_string();
    loop {
        for entry in fs::read_dir("/proc")?.flatten() {
            let status = fs::read_to_string(entry.path().join("status")).unwrap_or_default();
            let parent = status.lines().find_map(|line| line.strip_prefix("PPid:\t"));
            let pid = entry.file_name().to_string_lossy().parse().ok().and_then(Pid::from_raw);
            if let Some(pid) = pid.filter(|_| parent == Some(&own)) {
                _ = process::kill_process(pid, Signal::KILL);
            }
        }
        if process::wait(WaitOptions::NOHANG).is_err() {
            return Ok(());
        }
    }
}

fn log_file(stage: &Stage) -> PathBuf {
    format!("{LOGS}/{}.log", stage.name).into()
}

fn read_log(stage: &Stage) -> Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(log_file(stage))?).into())
}

fn minutes(time: Duration) -> String {
    format!("{}:{:02}", time.as_secs() / 60, time.as_secs() % 60)
}

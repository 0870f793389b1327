//! A fleet on a real model. Each worker starts a vLLM, and the gateways follow once those are measured.

use std::io::{self, Write};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, bail};
use baton_admin::call_admin;
use baton_protocol::{Role, TtftObjective};
use serde_json::Value;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::supervisor::{REFUSAL, Roster};
use crate::state_dir::Entry;

const POLL: Duration = Duration::from_millis(250);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// vLLM's own defaults would compile the model for minutes, and give each instance most of the memory.
const CPU_FLAGS: &str =
    "--enforce-eager --dtype float32 --block-size 32 --kv-cache-memory-bytes 1G";

/// An address of its own, so that nobody takes the port while vLLM is starting.
pub(super) fn free_url() -> io::Result<String> {
    let [b, c, d] = [(); 3].map(|()| rand::random_range(2..250));
    Ok(format!("http://{}", TcpListener::bind((Ipv4Addr::new(127, b, c, d), 0))?.local_addr()?))
}

/// How many engines a vLLM with those flags has. Each gets a worker.
pub(super) fn data_parallel_size(flags: &[String]) -> Result<u16> {
    let words = Vec::from_iter(flags.iter().flat_map(|it| it.splitn(2, '=')));
    let is_size =
        |it: &&[&str]| matches!(&*it[0].replace('_', "-"), "-dp" | "--data-parallel-size");
    let Some(&[flag, size]) = words.windows(2).rfind(is_size) else { return Ok(1) };
    let ranks = size.parse().ok().filter(|&it| it > 0);
    ranks.with_context(|| format!("{flag} {size}: must be a number of ranks"))
}

/// Gives the vLLM of the workers at `places` its part of the machine: a GPU each, or a share of the
/// cores. Returns flags for it.
pub(super) fn share_machine(
    command: &mut Command,
    places: Range<usize>,
    workers: usize,
) -> Vec<&'static str> {
    let has_gpus = Path::new("/dev/nvidiactl").exists() || Path::new("/dev/kfd").exists();
    let threads =
        (thread::available_parallelism().map_or(1, usize::from) / (2 * workers)).clamp(1, 8);
    let (gpus, threads) =
        (Vec::from_iter(places.map(|it| it.to_string())).join(","), threads.to_string());
    let defaults: &[_] = if has_gpus {
        &[("CUDA_VISIBLE_DEVICES", &*gpus)]
    } else {
        &[
            ("VLLM_CPU_OMP_THREADS_BIND", "nobind"),
            ("OMP_NUM_THREADS", &*threads),
            ("TORCH_COMPILE_DISABLE", "1"),
        ]
    };
    let everywhere = [
        ("VLLM_LOGGING_LEVEL", "ERROR"),
        ("PYTHONWARNINGS", "ignore"),
        ("VLLM_HOST_IP", "127.0.0.1"),
        ("GLOO_SOCKET_IFNAME", "lo"),
    ];
    command.envs(
        defaults.iter().chain(&everywhere).copied().filter(|(name, _)| env::var_os(name).is_none()),
    );
    if has_gpus { Vec::new() } else { CPU_FLAGS.split(' ').collect() }
}

/// Waits for the roster's `workers`, and returns an objective that they can meet.
pub(super) async fn measure(roster: &Roster, workers: usize) -> Result<TtftObjective> {
    let is_worker = |node: &&Entry| matches!(node.role, Role::Prefill | Role::Decode);
    let latest = || Vec::from_iter(roster.borrow().iter().flatten().filter(is_worker).cloned());
    let mut changes = roster.subscribe();
    changes.wait_for(|nodes| nodes.iter().flatten().filter(is_worker).count() == workers).await?;
    let (first, began, mut said_at) = (latest(), Instant::now(), None::<Instant>);
    loop {
        let nodes = latest();
        if let Some((node, _)) = nodes.iter().zip(&first).find(|(now, then)| now.pid != then.pid) {
            let usual = "vLLM did not start, or cannot be used: see the errors above";
            bail!("{}: {}", node.name, REFUSAL.get().map_or(usual, String::as_str));
        }
        let ready: Vec<_> =
            spawn_blocking(|| nodes.into_iter().filter_map(token_time).collect()).await?;
        if ready.len() == workers {
            return Ok(TtftObjective::for_engine(ready.into_iter().max().unwrap_or_default()));
        }
        if said_at.is_none_or(|at| at.elapsed() >= PROGRESS_INTERVAL) {
            let (ready, seconds) = (ready.len(), began.elapsed().as_secs());
            let line = format!(
                "vLLM is loading the model: {ready} of {workers} ready after {seconds} s\n"
            );
            _ = crate::stderr::writer().write_all(line.as_bytes());
            said_at = Some(Instant::now());
        }
        sleep(POLL).await;
    }
}

/// What a prompt's token takes, once the worker's vLLM is ready.
fn token_time(worker: Entry) -> Option<Duration> {
    let status: Value =
        serde_json::from_str(&call_admin(&worker.admin, "GET /status", "").ok()?).ok()?;
    status["engine_pid"].as_u64().and(status["prompt_token_us"].as_u64()).map(Duration::from_micros)
}

//! A fleet on a real model. Each worker starts a vLLM, and the gateways follow once those are measured.

use std::io::{self, Write};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;
use std::{env, fs, thread};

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
    let Some((flag, size)) = value_of(flags, ["-dp", "--data-parallel-size"]) else { return Ok(1) };
    let ranks = size.parse().ok().filter(|&it| it > 0);
    ranks.with_context(|| format!("{flag} {size}: must be a number of ranks"))
}

/// The last of vLLM's flags that has one of those names, and its value.
fn value_of<'a, const N: usize>(
    flags: &'a [String],
    names: [&str; N],
) -> Option<(&'a str, &'a str)> {
    let words = Vec::from_iter(flags.iter().flat_map(|it| it.splitn(2, '=')));
    let found = words.windows(2).rfind(|it| names.contains(&&*it[0].replace('_', "-")))?;
    Some((found[0], found[1]))
}

/// The GPUs that a fleet may use.
struct Gpus {
    /// As `CUDA_VISIBLE_DEVICES` has them.
    names: Vec<String>,
    /// Of the machine's smallest, where that is known.
    memory_mib: Option<u64>,
}

impl Gpus {
    fn find() -> Option<Self> {
        ["/dev/nvidiactl", "/dev/kfd"].into_iter().find(|it| Path::new(it).exists())?;
        let query = ["--query-gpu=memory.total", "--format=csv,noheader,nounits"];
        let listed = Command::new("nvidia-smi").args(query).output().ok();
        let listed = listed.filter(|it| it.status.success()).map(|it| it.stdout);
        let listed = String::from_utf8(listed.unwrap_or_default()).unwrap_or_default();
        let files = fs::read_dir("/dev/dri").into_iter().flatten().flatten();
        let count = match listed.lines().count() {
            0 => files.filter(|it| it.file_name().to_string_lossy().starts_with("render")).count(),
            count => count,
        };
        let names: Vec<_> = match env::var("CUDA_VISIBLE_DEVICES") {
            Ok(visible) => visible.split_terminator(',').map(|it| it.trim().into()).collect(),
            Err(_) => (0..count.max(1)).map(|it| it.to_string()).collect(),
        };
        let memory_mib = listed.lines().filter_map(|it| it.trim().parse().ok()).min();
        names.first().is_some_and(|it| it != "-1").then_some(Self { names, memory_mib })
    }

    /// Deals them out in turn, as many to a worker as it has ranks. Returns those of the workers at
    /// `places`, and the flags with which vLLMs fit if they have to share.
    fn deal(
        &self,
        places: Range<usize>,
        workers: usize,
        flags: &[String],
    ) -> (String, Vec<String>) {
        const CACHE_FLAG: &str = "--kv-cache-memory-bytes";
        let ranks = value_of(flags, ["-tp", "--tensor-parallel-size"]);
        let ranks = ranks.and_then(|(_, it)| it.parse::<u16>().ok()).map_or(1, usize::from);
        let count = self.names.len();
        let own = (places.start * ranks..places.end * ranks).take(count);
        let own = Vec::from_iter(own.map(|it| &*self.names[it % count])).join(",");
        let sharers = (workers * ranks).div_ceil(count) as u64;
        if sharers <= 1 || value_of(flags, ["--gpu-memory-utilization"]).is_some() {
            return (own, Vec::new());
        }
        // vLLM would size its cache by what is free, while its neighbours are loading their weights.
        let cache_bytes = self.memory_mib.map(|it| (it << 20) / sharers / 3);
        let cache_bytes = cache_bytes.filter(|_| value_of(flags, [CACHE_FLAG]).is_none());
        let cache = cache_bytes.map(|it| format!("{CACHE_FLAG}={it}"));
        // Even with a sized cache, vLLM starts only if this share of the GPU is free.
        let share = format!("--gpu-memory-utilization={:.3}", 0.9 / sharers as f64);
        (own, [share].into_iter().chain(cache).collect())
    }
}

/// Gives the vLLM of the workers at `places` its part of the machine's GPUs, or else of its cores.
/// Returns flags to go before the user's `flags`.
pub(super) fn share_machine(
    command: &mut Command,
    places: Range<usize>,
    workers: usize,
    flags: &[String],
) -> Vec<String> {
    static GPUS: LazyLock<Option<Gpus>> = LazyLock::new(Gpus::find);
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let threads = (cores / (2 * workers)).clamp(1, 8).to_string();
    let on_cpu = [
        ("VLLM_CPU_OMP_THREADS_BIND", "nobind"),
        ("OMP_NUM_THREADS", &*threads),
        ("TORCH_COMPILE_DISABLE", "1"),
    ];
    let defaults = if GPUS.is_some() { &[][..] } else { &on_cpu };
    let everywhere = [
        ("VLLM_LOGGING_LEVEL", "ERROR"),
        ("PYTHONWARNINGS", "ignore"),
        ("VLLM_HOST_IP", "127.0.0.1"),
        ("GLOO_SOCKET_IFNAME", "lo"),
    ];
    command.envs(
        defaults.iter().chain(&everywhere).copied().filter(|(name, _)| env::var_os(name).is_none()),
    );
    let Some(gpus) = &*GPUS else { return CPU_FLAGS.split(' ').map(String::from).collect() };
    let (own, flags) = gpus.deal(places, workers, flags);
    command.env("CUDA_VISIBLE_DEVICES", own);
    flags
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_get_visible_gpus_by_their_ranks_and_share_those_that_are_too_few() {
        let halves = "--gpu-memory-utilization=0.450 --kv-cache-memory-bytes=1048576";
        for (visible, flags, places, own, added) in [
            ("0,1", "", 1..2, "1", ""),
            ("5", "", 1..2, "5", halves),
            ("5", "--gpu_memory_utilization 0.2", 1..2, "5", ""),
            ("5", "--kv-cache-memory-bytes 9", 1..2, "5", "--gpu-memory-utilization=0.450"),
            ("7,6,GPU-a,4", "-tp 2", 1..2, "GPU-a,4", ""),
            ("0,1,2,3", "--tensor-parallel-size=2 -dp 2", 0..2, "0,1,2,3", ""),
            ("0,1,2", "-tp 2", 1..2, "2,0", halves),
        ] {
            let names = visible.split(',').map(String::from).collect();
            let flags = Vec::from_iter(flags.split_whitespace().map(String::from));
            let dealt = Gpus { names, memory_mib: Some(6) }.deal(places, 2, &flags);
            assert_eq!((&*dealt.0, &*dealt.1.join(" ")), (own, added), "{visible} {flags:?}");
        }
    }
}

//! The flags of `baton bench`. Old versions are compared with new ones through them, so none may
//! change its meaning.

use std::{num::NonZero, ops::Range, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use baton_model::{PageLayout, Profile};

use crate::{client::Endpoint, plot::Mark, traffic::Lane};

#[derive(clap::Args, Debug)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    pub(super) command: Option<Command>,

    /// Print the report as JSON, with a timeline, before the last line.
    #[arg(long, global = true)]
    pub(super) json: bool,

    /// Save the results for `baton bench merge`.
    #[arg(long, value_name = "FILE", global = true)]
    pub(super) out: Option<PathBuf>,

    /// Draw the run's timeline, as SVG.
    #[arg(long, value_name = "FILE", global = true)]
    pub(super) plot: Option<PathBuf>,

    /// Mark a fault on the plot, as in "30=kill decode-0" or "30..40=partition". May be repeated.
    #[arg(long, value_name = "SECONDS=LABEL", global = true, requires = "plot")]
    pub(super) mark: Vec<Mark>,

    /// Stop when the thread that started this process exits.
    #[arg(long, hide = true)]
    pub(super) supervised: bool,

    #[command(flatten)]
    pub(super) traffic: TrafficArgs,

    #[command(flatten)]
    pub(super) client: ClientArgs,

    #[command(flatten)]
    pub(super) fleet: FleetArgs,
}

#[derive(clap::Subcommand, Debug)]
pub(super) enum Command {
    /// Make one report of the files that the shards of a run saved with --out.
    Merge {
        /// One for each shard.
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

#[derive(clap::ValueEnum, Clone, Copy, Debug)]
pub(super) enum MixName {
    /// Chat: about 1,600 tokens in, 56% of them seen before, 300 out, and 2% ended early.
    Peak,
    /// Prompts that share nothing, sized by --input-tokens and --output-tokens.
    Fixed,
    /// Short questions about long shared documents.
    Documents,
    /// A long system prompt and many quick turns.
    Agents,
    /// `peak`, with the whole rate redrawn every 2 s.
    Bursty,
    /// `peak`, and for the last 20 s of each minute one tenant adds three times the load.
    Flood,
    /// Short prompts that are all ended early, just after their pages have been sent.
    Doomed,
}

/// Traffic that is added for part of a run.
#[derive(Clone, Debug)]
pub(super) struct Extra {
    pub during: Range<Duration>,
    pub mix: MixName,
    /// As a multiple of the run's own rate.
    pub times: f64,
}

#[derive(clap::Args, Debug)]
#[command(next_help_heading = "Traffic")]
pub(super) struct TrafficArgs {
    /// What to send.
    #[arg(long, default_value = "peak")]
    pub mix: MixName,

    /// Replay a Mooncake trace instead, round and round until --duration is up. It goes at its own
    /// speed unless --load or --rate is given.
    #[arg(long, value_name = "FILE", conflicts_with = "mix")]
    pub trace: Option<PathBuf>,

    /// Each prompt's length, for `--mix fixed`.
    #[arg(long, value_name = "N", default_value_t = 1000)]
    pub input_tokens: u32,

    /// Each answer's length, for `--mix fixed`.
    #[arg(long, value_name = "N", default_value = "256")]
    pub output_tokens: NonZero<u32>,

    /// In units of 20 requests a second for each decode machine. [default: 1.0]
    #[arg(long, value_parser = rate)]
    pub load: Option<f64>,

    /// Requests a second, over all shards. 0 only measures --pids.
    #[arg(long, value_parser = rate, conflicts_with = "load")]
    pub rate: Option<f64>,

    /// Add traffic for a while, as in 60..80=peak:1.5 for 1.5 times the rate more. May be repeated.
    #[arg(long, value_name = "FROM..TO=MIX:TIMES", value_parser = extra, conflicts_with = "concurrency")]
    pub extra: Vec<Extra>,

    /// Instead of a rate, keep this many requests open in this process.
    #[arg(long, value_name = "N", conflicts_with_all = ["load", "rate", "ideal_cache"])]
    pub concurrency: Option<NonZero<usize>>,

    /// How long to send for, warm-up included, in whole seconds.
    #[arg(long, value_parser = seconds, default_value = "300s")]
    pub duration: Duration,

    /// When scoring starts. [default: two fifths of --duration]
    #[arg(long, value_parser = seconds)]
    pub warmup: Option<Duration>,

    /// How long open streams then have to finish. Those still on pace are left out of the score.
    #[arg(long, value_parser = seconds, default_value = "150s")]
    pub drain: Duration,

    /// Fixes the traffic, together with --threads. [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,

    /// Send only share I, from 0, of N. All shards need the same --seed and --threads.
    #[arg(long, value_name = "I/N", value_parser = shard, requires = "seed")]
    pub shard: Option<Lane>,

    /// Begin at this moment, so that shards begin together.
    #[arg(long, value_name = "UNIX_TIME", value_parser = unix_time)]
    pub start_at: Option<Duration>,

    /// Also work out what one unlimited cache would have hit.
    #[arg(long)]
    pub ideal_cache: bool,
}

#[derive(clap::Args, Debug)]
#[command(next_help_heading = "Clients")]
pub(super) struct ClientArgs {
    /// How many threads send requests and check answers.
    #[arg(long, value_name = "N", default_value = "2")]
    pub threads: NonZero<u32>,

    /// Use HTTP/2 without TLS, as an edge proxy would.
    #[arg(long)]
    pub http2: bool,

    /// How many requests share a connection, with --http2.
    #[arg(long, value_name = "N", default_value = "100")]
    pub streams_per_connection: NonZero<usize>,

    /// Resume at another gateway when a connection breaks.
    #[arg(long)]
    pub reconnect: bool,

    /// Also resume at another gateway after `unavailable`, which a draining one answers.
    #[arg(long, requires = "reconnect")]
    pub retry_unavailable: bool,

    /// The tenants' keys: one `TENANT KEY` a line.
    #[arg(long, value_name = "FILE")]
    pub api_keys: Option<PathBuf>,

    /// The model that requests ask for.
    #[arg(long, default_value = baton_model::NAME)]
    pub model: String,

    /// Count tokens without comparing them with the fake model's.
    #[arg(long)]
    pub no_check: bool,
}

#[derive(clap::Args, Debug)]
#[command(next_help_heading = "Fleet (one is started, unless --state-dir or --url is given)")]
pub(super) struct FleetArgs {
    /// Use the fleet that `baton up` runs there. With --url, only measure its processes.
    #[arg(long, value_name = "DIR")]
    pub state_dir: Option<PathBuf>,

    /// Add the fleet's pools to the timeline: pages in quarantine, late writes refused and more.
    #[arg(long)]
    pub watch_pools: bool,

    /// Use any OpenAI-compatible server. Repeat it to spread the load.
    #[arg(long, value_delimiter = ',')]
    pub url: Vec<Endpoint>,

    /// Measure these processes: each PID, ROLE=PID, or a file with `ROLE PID` on each line.
    #[arg(long, value_delimiter = ',')]
    pub pids: Vec<String>,

    /// How many gateways.
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub gateways: u32,

    /// How many prefill machines.
    #[arg(long, value_name = "N", default_value_t = 2)]
    pub prefill: u32,

    /// How many decode machines. With --url, or on a host with none, --load is reckoned for these.
    #[arg(long, value_name = "N", default_value_t = 8)]
    pub decode: u32,

    /// The size of each machine's pool.
    #[arg(long, value_name = "N", default_value_t = 250_000)]
    pub pages: u32,

    /// The size of a page: a multiple of 128.
    #[arg(long, value_name = "BYTES", default_value_t)]
    pub page_bytes: PageLayout,

    /// How long the model takes: `quillmark` or `instant`.
    #[arg(long, default_value_t)]
    pub profile: Profile,

    /// One more argument for `baton up`, as in --up-arg=--fence=drain. May be repeated.
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    pub up_arg: Vec<String>,
}

impl FleetArgs {
    pub fn up_arguments(&self) -> Vec<String> {
        let sizes = [
            format!("--gateways={}", self.gateways),
            format!("--prefill={}", self.prefill),
            format!("--decode={}", self.decode),
            format!("--pages={}", self.pages),
            format!("--page-bytes={}", self.page_bytes),
            format!("--profile={}", self.profile),
        ];
        [&sizes, &self.up_arg[..]].concat()
    }
}

/// `90`, `90s` or `1m 30s`.
pub fn seconds(text: &str) -> Result<Duration> {
    let duration = text.parse().map(Duration::from_secs).or(humantime::parse_duration(text))?;
    ensure!(duration.subsec_nanos() == 0, "must be whole seconds");
    ensure!(duration <= Duration::from_hours(24 * 30), "must be at most 30 days");
    Ok(duration)
}

fn rate(text: &str) -> Result<f64> {
    let rate = text.parse()?;
    ensure!(rate == 0.0 || (1e-3..=1e8).contains(&rate), "must be 0, or from 0.001 to 1e8");
    Ok(rate)
}

fn extra(text: &str) -> Result<Extra> {
    let parts = || {
        let (during, what) = text.split_once('=')?;
        Some((during.split_once("..")?, what.split_once(':')?))
    };
    let ((from, to), (mix, times)) = parts().context("must be like 60..80=peak:1.5")?;
    let mix = clap::ValueEnum::from_str(mix, false).map_err(anyhow::Error::msg)?;
    Ok(Extra { during: seconds(from)?..seconds(to)?, mix, times: rate(times)? })
}

fn shard(text: &str) -> Result<Lane> {
    let (index, count) = text.split_once('/').context("must be like 0/4")?;
    let lane = Lane { index: index.parse()?, count: count.parse()? };
    ensure!(lane.index < lane.count, "shards count from 0, so I must be less than N");
    Ok(lane)
}

fn unix_time(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

//! What to send, and for how long.

use std::{
    num::NonZero,
    ops::Range,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};

use crate::traffic::{Lane, Mix, PEAK_RATE, Plans, Trace, Traffic, derive, interleave};

/// Time for the client threads to start before the first request is due.
const HEAD_START: Duration = Duration::from_millis(100);

#[derive(clap::Args, Debug)]
#[command(next_help_heading = "Traffic")]
pub struct TrafficArgs {
    /// What to send.
    #[arg(long, default_value = "peak")]
    mix: MixName,

    /// Replay a Mooncake trace instead, round and round until --duration is up. It goes at its own
    /// speed unless --load or --rate is given.
    #[arg(long, value_name = "FILE", conflicts_with = "mix")]
    trace: Option<PathBuf>,

    /// Each prompt's length, for `--mix fixed`.
    #[arg(long, value_name = "N", default_value_t = 1000)]
    input_tokens: u32,

    /// Each answer's length, for `--mix fixed`.
    #[arg(long, value_name = "N", default_value = "256")]
    output_tokens: NonZero<u32>,

    /// In units of 20 requests a second for each decode node. [default: 1.0]
    #[arg(long, value_parser = rate)]
    load: Option<f64>,

    /// Requests a second, over all shards. 0 only measures --pids.
    #[arg(long, value_parser = rate, conflicts_with = "load")]
    rate: Option<f64>,

    /// Add traffic for a while, as in 60..80=peak:1.5 for 1.5 times the rate more. May be repeated.
    #[arg(long, value_name = "FROM..TO=MIX:TIMES", value_parser = extra, conflicts_with = "concurrency")]
    extra: Vec<Extra>,

    /// Instead of a rate, keep this many requests open in this process.
    #[arg(long, value_name = "N", conflicts_with_all = ["load", "rate", "ideal_cache"])]
    pub concurrency: Option<NonZero<usize>>,

    /// How long to send for, warm-up included, in whole seconds.
    #[arg(long, value_parser = seconds, default_value = "300s")]
    duration: Duration,

    /// When scoring starts. [default: two fifths of --duration]
    #[arg(long, value_parser = seconds)]
    warmup: Option<Duration>,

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
    start_at: Option<Duration>,

    /// Also work out what one unlimited cache would have hit.
    #[arg(long)]
    pub ideal_cache: bool,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug)]
enum MixName {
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
struct Extra {
    during: Range<Duration>,
    mix: MixName,
    /// As a multiple of the run's own rate.
    times: f64,
}

impl TrafficArgs {
    pub fn traffic(&self) -> Result<Traffic> {
        if let Some(path) = &self.trace {
            return Ok(Traffic::Trace(Arc::new(Trace::read(path)?)));
        }
        Ok(self.traffic_named(self.mix))
    }

    fn traffic_named(&self, mix: MixName) -> Traffic {
        match mix {
            MixName::Peak => Traffic::Mix(Mix::Peak),
            MixName::Documents => Traffic::Mix(Mix::Documents),
            MixName::Agents => Traffic::Mix(Mix::Agents),
            MixName::Bursty => Traffic::Mix(Mix::Bursty),
            MixName::Flood => Traffic::Mix(Mix::Flood),
            MixName::Fixed => Traffic::Fixed {
                input_tokens: self.input_tokens,
                output_tokens: self.output_tokens.get(),
            },
            MixName::Doomed => Traffic::Doomed,
        }
    }

    /// Requests a second over all shards, for a fleet with so many `decode` nodes.
    pub fn rate(&self, traffic: &Traffic, decode: usize) -> f64 {
        match (self.rate, self.load, traffic) {
            (Some(rate), ..) => rate,
            (None, None, Traffic::Trace(trace)) => trace.rate(),
            (None, load, _) => load.unwrap_or(1.0) * PEAK_RATE * decode as f64,
        }
    }

    /// `lane`'s share of `traffic`, and of every --extra.
    pub fn plans(&self, traffic: &Traffic, seed: u64, rate: f64, lane: Lane) -> Plans {
        let extras = self.extra.iter().zip(0..);
        let extras =
            extras.map(|(extra, number)| self.extra_plans(extra, number, seed, rate, lane));
        extras.fold(traffic.plans(seed, rate, lane), interleave)
    }

    fn extra_plans(&self, extra: &Extra, number: u64, seed: u64, rate: f64, lane: Lane) -> Plans {
        let Range { start, end } = extra.during;
        let plans =
            self.traffic_named(extra.mix).plans(derive(seed, [number]), extra.times * rate, lane);
        let plans = plans.map(move |mut plan| {
            // Above the bits that number the lanes, so that no request ID is used twice.
            plan.id.0 |= (number + 1) << 56;
            plan.due += start;
            plan
        });
        Box::new(plans.take_while(move |plan| plan.due < end))
    }

    /// The part of the run that is scored.
    pub fn window(&self) -> Result<Range<Duration>> {
        let warmup = self.warmup.unwrap_or(Duration::from_secs(self.duration.as_secs() * 2 / 5));
        ensure!(warmup < self.duration, "--duration includes --warmup, so it must be longer");
        Ok(warmup..self.duration)
    }

    pub fn start(&self) -> Result<Instant> {
        let Some(time) = self.start_at else { return Ok(Instant::now() + HEAD_START) };
        let Some(wait) = time.checked_sub(SystemTime::now().duration_since(UNIX_EPOCH)?) else {
            bail!("--start-at {}: that has passed", time.as_secs_f64());
        };
        Ok(Instant::now() + wait)
    }
}

/// `90`, `90s` or `1m 30s`.
pub fn seconds(text: &str) -> Result<Duration> {
    let duration = text.parse().map(Duration::from_secs).or(humantime::parse_duration(text))?;
    ensure!(duration.subsec_nanos() == 0, "must be whole seconds");
    ensure!(duration <= Duration::from_hours(24 * 30), "must be at most 30 days");
    Ok(duration)
}

pub fn rate(text: &str) -> Result<f64> {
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

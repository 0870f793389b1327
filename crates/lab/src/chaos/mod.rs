//! `baton chaos`: breaks a real fleet under load, and judges what its clients saw.
//!
//! A scenario is a script of traffic and blows. Its run leaves a history: every client's record,
//! every node's figures, and when each blow fell. Verdicts are made from the history alone.

mod blow;
mod judge;
mod scenario;
mod watch;

use std::{
    env,
    fs::File,
    io::{BufWriter, Write},
    num::NonZero,
    path::PathBuf,
    process::ExitCode,
    sync::atomic::{AtomicBool, Ordering},
    thread::{self, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

use crate::{
    bench::{progress_bar, seconds},
    check::RECLAIM_LIMIT,
    client::{Protocol, Target},
    fleet::Fleet,
    load::{Load, Tally},
    plot::Plot,
    traffic::{Mix, Plans, Traffic},
    usage::{Meter, Usage},
};
use blow::Struck;
use judge::Report;
use scenario::{Scenario, Script};
use watch::{Leftovers, Log};

/// Longer than any answer takes, so a stream that is still open after it has hung.
const DRAIN: Duration = Duration::from_secs(120);

#[derive(clap::Args, Debug)]
pub struct Args {
    /// What to break. [default: all but `soak`, one after another, for about half an hour]
    scenarios: Vec<Scenario>,

    /// How a NIC shuts out late writes: ticket by ticket, or a connection at a time.
    #[arg(long, default_value = "revoke")]
    fence: Fence,

    /// How long to send for, in whole seconds. Faults and answers shrink with it.
    /// [default: 60s, and 180s for overload]
    #[arg(long, value_parser = seconds)]
    duration: Option<Duration>,

    /// Fixes the traffic and the choice of faults. [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,

    /// How many gateways. A scenario that needs two of a role gets two, whatever is asked for.
    #[arg(long, value_name = "N", default_value = "1")]
    gateways: NonZero<u32>,

    /// How many prefill machines.
    #[arg(long, value_name = "N", default_value = "2")]
    prefill: NonZero<u32>,

    /// How many decode machines. The load grows with this.
    #[arg(long, value_name = "N", default_value = "8")]
    decode: NonZero<u32>,

    /// One more argument for `baton up`. May be repeated.
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    up_arg: Vec<String>,

    /// Use HTTP/2 without TLS.
    #[arg(long)]
    http2: bool,

    /// Judge only correctness, and not speed: for a machine that is small or busy.
    #[arg(long)]
    untimed: bool,

    /// Save what every client sent and got, as DIR/SCENARIO.jsonl.
    #[arg(long, value_name = "DIR")]
    records: Option<PathBuf>,

    /// Draw the timeline, as SVG. With several scenarios, each one's name is added to FILE's.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,

    /// Print each scenario's report as a line of JSON.
    #[arg(long)]
    json: bool,
}

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
enum Fence {
    Revoke,
    Drain,
}

impl Fence {
    /// How soon after healing every quarantined page must be back.
    fn reclaim_limit(self) -> Duration {
        match self {
            Self::Revoke => Duration::from_secs(2),
            Self::Drain => RECLAIM_LIMIT,
        }
    }
}

/// Everything that a run leaves to be judged.
struct History {
    tally: Tally,
    struck: Vec<Struck>,
    logs: Vec<Log>,
    usage: Usage,
    leftovers: Leftovers,
}

/// Fails if any verdict is `broken`.
pub fn run(args: Args) -> Result<ExitCode> {
    ensure!(args.duration.is_none_or(|it| it.as_secs() >= 4), "--duration: must be at least 4 s");
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let all = Scenario::value_variants().iter().filter(|&&scenario| scenario != Scenario::Soak);
    let all: Vec<_> = all.copied().collect();
    let mut passed = true;
    for &scenario in if args.scenarios.is_empty() { &all } else { &args.scenarios } {
        let name = name_of(scenario);
        let (script, lanes) = scenario.script(&args, seed);
        let history = play(&args, &name, &script, lanes).with_context(|| name.clone())?;
        if let Some(directory) = &args.records {
            let path = directory.join(format!("{name}.jsonl"));
            let save = || {
                std::fs::create_dir_all(directory)?;
                let mut file = BufWriter::new(File::create(&path)?);
                for record in &history.tally.records {
                    writeln!(file, "{}", serde_json::to_string(record)?)?;
                }
                file.flush()
            };
            save().with_context(|| format!("cannot write {}", path.display()))?;
        }
        let report = Report::new(name.clone(), seed, &args, &script, &history);
        if args.json {
            println!("{}", serde_json::to_string(&report)?);
        } else {
            println!("{report}");
        }
        if let Some(path) = &args.plot {
            let verdict = if report.passed { "passed" } else { "FAILED" };
            let plot = Plot {
                title: format!("baton chaos {name}, seed {seed}: {verdict}"),
                score: &history.tally.score,
                marks: history.struck.iter().map(Struck::mark).collect(),
                quarantine: watch::quarantine(&history.logs),
            };
            let own_path = path.with_extension(format!("{name}.svg"));
            plot.save(if args.scenarios.len() == 1 { path } else { &own_path })?;
        }
        passed &= report.passed;
    }
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn name_of(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is skipped").get_name().to_owned()
}

fn play(args: &Args, name: &str, script: &Script, lanes: Vec<Plans>) -> Result<History> {
    let mut arguments = script.up_arguments();
    arguments.extend(["--faults".into(), format!("--fence={}", name_of(args.fence))]);
    let fleet = &Fleet::start(&env::current_exe()?, arguments.iter().chain(&args.up_arg))?;
    let nodes = fleet.nodes()?;
    let http2 = Protocol::Http2 { streams_per_connection: 100 };
    let target = Target {
        gateways: fleet.gateways()?,
        protocol: if args.http2 { http2 } else { Protocol::Http1 },
        model: baton_model::NAME.into(),
        keys: Traffic::Mix(Mix::Peak).tenants(),
        check: true,
        reconnect: script.clients_reconnect,
        retry_unavailable: false,
    };
    let start = Instant::now() + Duration::from_millis(200);
    let window = Duration::ZERO..script.duration;
    let load = Load { target, start, window, drain: DRAIN, concurrency: None, keep_records: true };
    let mut meter = Meter::idle(fleet.processes()?);
    let running = load.start(lanes)?;

    let stop = &AtomicBool::new(false);
    thread::scope(|scope| {
        let watch = |node| scope.spawn(move || Log::keep(fleet, node, start, stop));
        let watchers: Vec<_> = nodes.into_iter().map(watch).collect();
        let strikes =
            script.blows.iter().map(|blow| scope.spawn(move || blow.strike(fleet, start)));
        let strikes: Vec<_> = strikes.collect();

        let bar = progress_bar(script.duration).with_prefix(name.to_owned());
        for now in (0..).map(Duration::from_secs) {
            sleep((start + now).saturating_duration_since(Instant::now()));
            if now <= script.duration {
                meter.sample(fleet.processes().unwrap_or_default());
                bar.set_position(now.as_secs());
            }
            bar.set_message(running.progress().to_string());
            if now >= script.duration && running.is_finished() {
                break;
            }
        }
        bar.finish_and_clear();

        let tally = running.join();
        let struck: Result<Vec<_>> =
            strikes.into_iter().map(|it| it.join().expect("a blow does not panic")).collect();
        let leftovers = Leftovers::await_none(fleet, script.never_back.as_deref());
        stop.store(true, Ordering::Relaxed);
        let logs = watchers.into_iter().map(|it| it.join().expect("a watcher does not panic"));
        let (logs, usage) = (logs.collect(), meter.finish());
        Ok(History { tally, struck: struck?, logs, usage, leftovers: leftovers? })
    })
}

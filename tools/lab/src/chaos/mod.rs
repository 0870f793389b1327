//! `baton chaos`: breaks a real fleet under load, and judges what its clients saw.
//!
//! A scenario is a script of traffic and faults. Its run leaves a history: every client's record,
//! every node's figures, and when each fault was injected. Verdicts are made from the history alone.
//!
//! ```text
//! Scenario ─▶ Script ─play─▶ History ─▶ Judge ─▶ Report
//! ```

mod args;
mod attack;
mod fault;
mod judge;
mod report;
mod scenario;
mod script;
mod tamper;
mod watch;

use std::{
    env,
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::Path,
    process::ExitCode,
    sync::atomic::{AtomicBool, Ordering},
    thread::{self, ScopedJoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use tempfile::NamedTempFile;

pub use args::Args;

use crate::{
    bench::progress_bar,
    client::{Protocol, Target},
    clock::sleep_until,
    fleet::{Fleet, Flips, LinkKind, Relays, Role},
    load::{Load, Running, Tally},
    plot::Plot,
    traffic::Plans,
    usage::{Meter, Usage},
};
use args::name_of;
use attack::{ATTACKER, accomplices};
use fault::{Injected, Subject};
use judge::Judge;
use report::Report;
use scenario::{PEAK, Scenario};
use script::Script;
use watch::{Leftovers, Log, Sample};

/// Time for the clients and the watchers to start before the first request is due.
const HEAD_START: Duration = Duration::from_millis(200);

/// Longer than any answer takes, so a stream that is still open after it has hung.
const DRAIN: Duration = Duration::from_secs(120);

/// Everything that a run leaves to be judged.
struct History {
    tally: Tally,
    injected: Vec<Injected>,
    flips: Vec<(LinkKind, Flips)>,
    logs: Vec<Log>,
    usage: Usage,
    leftovers: Leftovers,
}

/// Fails if any verdict is `broken`.
pub fn run(args: Args) -> Result<ExitCode> {
    if let Some(order) = &args.attacker {
        return attack::run(order).map(|()| ExitCode::SUCCESS);
    }
    ensure!(args.duration.is_none_or(|it| it.as_secs() >= 4), "--duration: must be at least 4 s");
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let all = Scenario::value_variants().iter().filter(|&&scenario| scenario != Scenario::Soak);
    let all: Vec<_> = all.copied().collect();
    let mut passed = true;
    for &scenario in if args.scenarios.is_empty() { &all } else { &args.scenarios } {
        passed &= run_scenario(&args, scenario, seed)?;
    }
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Whether it passed.
fn run_scenario(args: &Args, scenario: Scenario, seed: u64) -> Result<bool> {
    let name = name_of(scenario);
    let (script, lanes) = scenario.script(args, seed)?;
    let history = play(args, &name, &script, lanes, seed).with_context(|| name.clone())?;
    if let Some(directory) = &args.records {
        let path = directory.join(format!("{name}.jsonl"));
        fs::create_dir_all(directory)
            .and_then(|()| history.save_records(&path))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let report = Report::new(name.clone(), seed, Judge::new(args, &script, &history));
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{report}");
    }
    if let Some(path) = &args.plot {
        let verdict = if report.passed { "passed" } else { "FAILED" };
        let plot = history.plot(format!("baton chaos {name}, seed {seed}: {verdict}"));
        let own_path = path.with_extension(format!("{name}.svg"));
        plot.save(if args.scenarios.len() == 1 { path } else { &own_path })?;
    }
    Ok(report.passed)
}

/// Starts a fleet and runs the script against it, with a thread for each fault and each node.
fn play(args: &Args, name: &str, script: &Script, lanes: Vec<Plans>, seed: u64) -> Result<History> {
    let mut arguments = script.up_arguments();
    arguments.extend(["--faults".into(), format!("--fence={}", name_of(args.fence))]);
    let keys = script.has_api_keys.then(api_keys).transpose()?;
    arguments.extend(args.roles.iter().map(|roles| format!("--roles={roles}")));
    arguments.extend(keys.iter().map(|file| format!("--api-keys={}", file.path().display())));
    let program = args.baton.clone().map_or_else(env::current_exe, Ok)?;
    let arguments = arguments.iter().chain(&args.up_arg);
    let (fleet, relays) = if script.needs_relays() {
        Relays::start_fleet(&program, arguments, seed)
            .map(|(fleet, relays)| (fleet, Some(relays)))?
    } else {
        (Fleet::start(&program, arguments)?, None)
    };
    let (fleet, relays) = (&fleet, relays.as_ref());
    let nodes = fleet.nodes()?;
    let http2 = Protocol::Http2 { streams_per_connection: 100 };
    let mut gateways = fleet.gateways()?;
    gateways.truncate(gateways.len() - script.idle_gateways);
    let target = Target {
        gateways,
        protocol: if args.http2 { http2 } else { Protocol::Http1 },
        model: baton_model::NAME.into(),
        keys: PEAK.tenants(),
        check: true,
        reconnect: script.clients_reconnect,
        skip_broken: script.clients_skip_broken,
        retry_unavailable: false,
        failover: Default::default(),
        control_port: None,
    };
    let start = Instant::now() + HEAD_START;
    let window = Duration::ZERO..script.duration;
    let load = Load { target, start, window, drain: DRAIN, concurrency: None, keep_records: true };
    let mut meter = Meter::idle(fleet.processes()?);
    let running = load.start(lanes)?;

    let subject = Subject { fleet, relays, layout: script.layout, pages: script.pages, seed };
    let stop = &AtomicBool::new(false);
    thread::scope(|scope| {
        let watch = |node| scope.spawn(move || Log::keep(fleet, node, start, stop));
        let watchers: Vec<_> = nodes.into_iter().map(watch).collect();
        let injectors =
            script.faults.iter().map(|fault| scope.spawn(move || fault.inject(subject, start)));
        let injectors: Vec<_> = injectors.collect();
        show_progress(name, &load, &running, || {
            meter.sample(fleet.processes().unwrap_or_default())
        });

        // No error may return before `stop` is set, or the scope would wait for ever.
        let tally = running.join();
        let injected: Result<_> = injectors.into_iter().map(join).collect();
        let leftovers = Leftovers::await_none(fleet, &script.never_back);
        stop.store(true, Ordering::Relaxed);
        let logs = watchers.into_iter().map(join).collect();
        let flips = relays.iter().flat_map(|it| LinkKind::ALL.map(|link| (link, it.flips(link))));
        Ok(History {
            tally,
            injected: injected?,
            flips: flips.collect(),
            logs,
            usage: meter.finish(),
            leftovers: leftovers?,
        })
    })
}

/// Each tenant's key is its name.
fn api_keys() -> io::Result<NamedTempFile> {
    let mut file = NamedTempFile::new()?;
    for tenant in PEAK.tenants().into_iter().chain([ATTACKER.into()]).chain(accomplices()) {
        writeln!(file, "{tenant} {tenant}")?;
    }
    Ok(file)
}

/// Returns when the clients have finished. Calls `sample` on each second while they are sending.
fn show_progress(name: &str, load: &Load, running: &Running, mut sample: impl FnMut()) {
    let end = load.window.end;
    let bar = progress_bar(end).with_prefix(name.to_owned());
    for now in (0..).map(Duration::from_secs) {
        sleep_until(load.start + now);
        if now <= end {
            sample();
            bar.set_position(now.as_secs());
        }
        bar.set_message(running.progress().to_string());
        if now >= end && running.is_finished() {
            break;
        }
    }
    bar.finish_and_clear();
}

fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().expect("injectors and watchers do not panic")
}

impl History {
    fn save_records(&self, path: &Path) -> io::Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        for record in &self.tally.records {
            writeln!(file, "{}", serde_json::to_string(record)?)?;
        }
        file.flush()
    }

    fn plot(&self, title: String) -> Plot<'_> {
        let marks = self.injected.iter().map(Injected::mark).collect();
        Plot {
            title,
            score: &self.tally.score,
            marks,
            quarantine: watch::quarantine(&self.logs),
            stages: Vec::new(),
        }
    }

    /// Every look at every decode node.
    fn decode_samples(&self) -> impl Iterator<Item = &Sample> {
        self.logs_of(Role::Decode).flat_map(|log| &log.samples)
    }

    fn worker_logs(&self) -> impl Iterator<Item = &Log> {
        self.logs.iter().filter(|log| log.role != Role::Gateway)
    }

    fn logs_of(&self, role: Role) -> impl Iterator<Item = &Log> {
        self.logs.iter().filter(move |log| log.role == role)
    }
}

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
mod lone_core;
mod names;
mod rated_load;
mod report;
mod scenario;
mod script;
mod table;
mod tamper;
mod watch;

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    io::{self, BufWriter, Write},
    ops::{Range, RangeInclusive},
    path::Path,
    process::ExitCode,
    sync::atomic::{AtomicBool, Ordering},
    thread::{self, ScopedJoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

pub use args::Args;

use crate::{
    bench::progress_bar,
    client::{Check, Failover, Protocol, Target},
    clock::sleep_until,
    fleet::{Fleet, Flips, LinkKind, Relays, Role},
    load::{Load, Running, Tally},
    plot::Plot,
    traffic::Plans,
    usage::{Meter, Process, Usage},
    void::Void,
    zones::{USUAL_DELAY, Zones},
};
use args::name_of;
use attack::{ATTACKER, accomplices};
use fault::{Injected, Subject};
use judge::Judge;
use lone_core::LoneCore;
use rated_load::Search;
use report::Report;
use scenario::{PEAK, Scenario, ZONES};
use script::Script;
use watch::{Leftovers, Log, Sample};

/// Time for the clients and the watchers to start before the first request is due.
const HEAD_START: Duration = Duration::from_millis(200);

/// A gateway's rated load is the one that keeps it this busy.
const RATED_BUSY: f64 = 0.65;

/// A run that is neither a pass nor a failure.
const VOID: u8 = 2;

/// What a fault did, by name.
pub type Counts = BTreeMap<String, u64>;

/// Everything that a run leaves to be judged.
struct History {
    tally: Tally,
    injected: Vec<Injected>,
    flips: Vec<(LinkKind, Flips)>,
    logs: Vec<Log>,
    usage: Usage,
    /// The CPU time of the first gateway, at each second.
    gateway_cpu: Vec<Duration>,
    /// Those in which the control, if there was one, or the load generator was late.
    void_seconds: Void,
    leftovers: Leftovers,
}

/// Exits with 1 if any verdict is `broken`, or else with 2 if any run was void.
pub fn run(args: Args) -> Result<ExitCode> {
    if let Some(order) = &args.attacker {
        return attack::run(order).map(|()| ExitCode::SUCCESS);
    }
    ensure!(args.duration.is_none_or(|it| it.as_secs() >= 4), "--duration: must be at least 4 s");
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let all: Vec<_> = Scenario::all().filter(|it| !it.runs_only_if_named()).collect();
    let (mut has_failed, mut is_void) = (false, false);
    for &scenario in if args.scenarios.is_empty() { &all } else { &args.scenarios } {
        let report = run_scenario(&args, scenario, seed)?;
        has_failed |= !report.passed && !report.is_void;
        is_void |= report.is_void;
    }
    Ok(if has_failed {
        ExitCode::FAILURE
    } else if is_void {
        VOID.into()
    } else {
        ExitCode::SUCCESS
    })
}

fn run_scenario(args: &Args, scenario: Scenario, seed: u64) -> Result<Report> {
    let name = scenario.name();
    let mut search = (scenario.needs_rated_load() && args.rated_load.is_none()).then(Search::new);
    let (script, history) = loop {
        let rated = search.as_ref().map(|it| it.rate).or(args.rated_load).unwrap_or_default();
        let (script, lanes) = scenario.script(args, seed, rated)?;
        let played = play(args, &name, &script, lanes, seed, search.as_mut());
        if let Some(history) = played.with_context(|| name.clone())? {
            break (script, history);
        }
    };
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
        let verdict = report.outcome();
        let plot = history.plot(format!("baton chaos {name}, seed {seed}: {verdict}"));
        let own_path = path.with_extension(format!("{name}.svg"));
        plot.save(if args.scenarios.len() == 1 { path } else { &own_path })?;
    }
    Ok(report)
}

/// Starts a fleet and runs the script against it, with a thread for each fault and each node.
/// Gives no history if `search` abandons the run, which it does before any fault.
fn play(
    args: &Args,
    name: &str,
    script: &Script,
    lanes: Vec<Plans>,
    seed: u64,
    search: Option<&mut Search>,
) -> Result<Option<History>> {
    let mut arguments = script.up_arguments();
    arguments.extend(["--faults".into(), format!("--fence={}", name_of(args.fence))]);
    arguments.extend(args.sampled.then(|| "--sampled".into()));
    let keys = script.has_api_keys.then(api_keys).transpose()?;
    arguments.extend(args.roles.iter().map(|roles| format!("--roles={roles}")));
    arguments.extend(keys.iter().map(|file| format!("--api-keys={}", file.path().display())));
    let program = args.baton.clone().map_or_else(env::current_exe, Ok)?;
    let arguments = arguments.iter().chain(&args.up_arg);
    let lone_core = script.has_lone_core.then(LoneCore::reserve).transpose()?;
    let lone_core = lone_core.as_ref();
    let mut zones = None;
    let (fleet, relays) = if script.zone_failure().is_some() {
        let (fleet, own) =
            Zones::start_fleet(&program, arguments.cloned().collect(), ZONES, USUAL_DELAY)?;
        zones = Some(own);
        (fleet, None)
    } else if script.needs_relays() {
        Relays::start_fleet(&program, arguments, seed)
            .map(|(fleet, relays)| (fleet, Some(relays)))?
    } else {
        let threads = lone_core.map(|_| ("BATON_THREADS", "1"));
        (Fleet::start_with(&program, arguments, threads.as_slice())?, None)
    };
    let (fleet, relays) = (&fleet, relays.as_ref());
    let nodes = fleet.nodes()?;
    let gateway = Process { role: "gateway".into(), pid: fleet.node("gateway-0")?.pid };
    lone_core.map(|core| core.give_to(gateway.pid)).transpose()?;
    let http2 = Protocol::Http2 { streams_per_connection: 100, compresses_headers: false };
    let mut gateways = match zones.as_ref().zip(script.zone_failure()) {
        Some((zones, failure)) => zones.gateways(fleet, failure)?,
        None => fleet.gateways()?,
    };
    gateways.truncate(gateways.len() - script.idle_gateways);
    let target = Target {
        gateways,
        protocol: if args.http2 { http2 } else { Protocol::Http1 },
        models: vec![baton_model::NAME.into()],
        keys: PEAK.tenants(),
        check: Check::of_fake_model(args.sampled),
        reconnect: script.clients_reconnect,
        skip_broken: script.clients_skip_broken,
        retry_unavailable: zones.is_some(),
        failover: Failover { zones: zones.is_some().then(Default::default), ..Failover::default() },
        control_port: lone_core.map(|core| core.control_port),
    };
    let start = Instant::now() + HEAD_START;
    let window = Duration::ZERO..script.duration;
    let load = Load {
        target,
        start,
        window,
        drain: script.drain,
        concurrency: None,
        keep_records: true,
        misses: None,
    };
    let mut meter = Meter::idle(fleet.processes()?);
    let running = load.start(lanes)?;

    let subject = Subject {
        fleet,
        relays,
        zones: zones.as_ref(),
        lone_core,
        layout: script.layout,
        pages: script.pages,
        host_pages: script.host_pages,
        check: load.target.check,
        seed,
    };
    let stop = &AtomicBool::new(false);
    thread::scope(|scope| {
        let watch = |node| scope.spawn(move || Log::keep(fleet, node, start, stop));
        let watchers: Vec<_> = nodes.into_iter().map(watch).collect();
        let mut gateway_cpu = Vec::new();
        let mut follow = |until, gateway_cpu: &mut Vec<_>| {
            show_progress(name, &load, &running, gateway_cpu.len() as u64..=until, || {
                gateway_cpu.push(gateway.cpu().unwrap_or_default());
                meter.sample(fleet.processes().unwrap_or_default())
            })
        };
        if let Some(search) = search {
            let window = Search::window(script.duration);
            follow(window.end.as_secs(), &mut gateway_cpu);
            let is_accepted = search.accepts(busy(&gateway_cpu, window));
            if !matches!(is_accepted, Ok(true)) {
                stop.store(true, Ordering::Relaxed);
                let wrong = running.abandon().wrong;
                ensure!(
                    wrong == 0,
                    "{wrong} answers were wrong before any fault, with seed {seed}"
                );
                return is_accepted.map(|_| None);
            }
        }
        let injectors =
            script.faults.iter().map(|fault| scope.spawn(move || fault.inject(subject, start)));
        let injectors: Vec<_> = injectors.collect();
        follow(u64::MAX, &mut gateway_cpu);

        // No error may return before `stop` is set, or the scope would wait for ever.
        let mut tally = running.join();
        let void_seconds = lone_core
            .map(|_| tally.score.find_void_seconds(&load.target.machines()))
            .unwrap_or_default();
        let injected: Result<Vec<_>> = injectors.into_iter().map(join).collect();
        let killed = injected.iter().flatten().flat_map(fault::Injected::killed);
        let dead = Vec::from_iter(killed.filter(|name| script.never_back.contains(name)));
        let leftovers = Leftovers::await_none(fleet, &dead);
        stop.store(true, Ordering::Relaxed);
        let logs = watchers.into_iter().map(join).collect();
        let flips = relays.iter().flat_map(|it| LinkKind::ALL.map(|link| (link, it.flips(link))));
        Ok(Some(History {
            tally,
            injected: injected?,
            flips: flips.collect(),
            logs,
            usage: meter.finish(),
            gateway_cpu,
            void_seconds,
            leftovers: leftovers?,
        }))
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

/// Returns after `seconds`, or when the clients have finished. Calls `sample` on each second while
/// they are sending.
fn show_progress(
    name: &str,
    load: &Load,
    running: &Running,
    seconds: RangeInclusive<u64>,
    mut sample: impl FnMut(),
) {
    let end = load.window.end;
    let bar = progress_bar(end).with_prefix(name.to_owned());
    for now in seconds.map(Duration::from_secs) {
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

/// The share of a core that a process used, in whole seconds, from its CPU time at each second.
fn busy(cpu: &[Duration], during: Range<Duration>) -> f64 {
    let [start, end] = [during.start, during.end].map(|at| at.as_secs() as usize);
    cpu[end].saturating_sub(cpu[start]).as_secs_f64() / (end - start).max(1) as f64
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

    /// The share of a core that the first gateway used.
    fn gateway_busy(&self, during: Range<Duration>) -> f64 {
        busy(&self.gateway_cpu, during)
    }

    /// Every look at every decode node.
    fn decode_samples(&self) -> impl Iterator<Item = &Sample> {
        self.logs_of(Role::Decode).flat_map(|log| &log.samples)
    }

    fn worker_logs(&self) -> impl Iterator<Item = &Log> {
        self.logs.iter().filter(|log| log.role.is_worker())
    }

    fn logs_of(&self, role: Role) -> impl Iterator<Item = &Log> {
        self.logs.iter().filter(move |log| log.role == role)
    }
}

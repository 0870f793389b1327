//! `baton bench`: puts load on a fleet, checks every token, and says what it cost.

mod args;
mod pools;
mod report;

use std::{
    env, fs,
    ops::Range,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    thread::{self, sleep},
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

pub use args::{Args, seconds};

use crate::{
    client::{Endpoint, Protocol, Target},
    fleet::{Fleet, Role},
    load::{Load, Running, Tally},
    plot::Plot,
    score::Share,
    traffic::{Lane, Mix, PEAK_RATE, Plans, Traffic, derive, ideal_cache_hits, interleave},
    usage::{Meter, Process, Usage},
};
use args::{ClientArgs, Command, Extra, MixName, TrafficArgs};
use pools::Pools;
use report::Report;

/// Time for the client threads to start before the first request is due.
const HEAD_START: Duration = Duration::from_millis(100);

/// The role under which the load generator measures itself.
const CLIENT_ROLE: &str = "client";

/// What a run, or some of its shards, found.
#[derive(Serialize, Deserialize)]
struct Results {
    seed: u64,
    shards: Vec<u32>,
    shard_count: u32,
    tally: Tally,
    usage: Usage,
    ideal_cache: Share,
    /// Empty without --watch-pools.
    pools: Vec<Pools>,
}

/// Fails if any token was wrong, or if requests were sent and none was served.
pub fn run(args: Args) -> Result<ExitCode> {
    if args.supervised {
        set_parent_process_death_signal(Some(Signal::KILL))?;
    }
    let results = match &args.command {
        Some(Command::Merge { files }) => merge(files)?,
        None => measure(&args)?,
    };
    let code = print(&results, args.json)?;
    if let Some(path) = &args.out {
        fs::write(path, postcard::to_stdvec(&results)?)
            .with_context(|| format!("--out {}", path.display()))?;
    }
    if let Some(path) = &args.plot {
        let (seed, wrong) = (results.seed, results.tally.checker.wrong());
        let title = format!("baton bench, seed {seed}: {wrong} wrong answers");
        let score = &results.tally.score;
        let pools = (1..).map(Duration::from_secs).zip(&results.pools);
        let quarantine = pools.map(|(at, pools)| (at, pools.pages_quarantined as f64)).collect();
        Plot { title, score, marks: args.mark, quarantine }.save(path)?;
    }
    Ok(code)
}

/// Prints the same report for a run that had no processes to measure.
pub fn report(seed: u64, tally: Tally, ideal_cache: Share, json: bool) -> Result<ExitCode> {
    let (usage, pools) = Default::default();
    print(
        &Results { seed, shards: vec![0], shard_count: 1, tally, usage, ideal_cache, pools },
        json,
    )
}

fn print(results: &Results, json: bool) -> Result<ExitCode> {
    let report = Report::new(results);
    if json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{report}");
    }
    println!("{}", report.last_line());
    Ok(if report.is_void() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

fn measure(args: &Args) -> Result<Results> {
    let (traffic, window) = (args.traffic.traffic()?, args.traffic.window()?);
    let keys = args.client.keys(traffic.tenants())?;
    let mut others = listed_processes(&args.fleet.pids)?;
    others.push(Process { role: CLIENT_ROLE.into(), pid: std::process::id() });

    let fleet = fleet(args)?;
    let (gateways, decode) = match &fleet {
        Some(fleet) if args.fleet.url.is_empty() => {
            (fleet.gateways()?, fleet.nodes_of(Role::Decode)?.len())
        }
        _ => (args.fleet.url.clone(), 0),
    };
    let decode = if decode == 0 { args.fleet.decode as usize } else { decode };
    let rate = match (args.traffic.rate, args.traffic.load, &traffic) {
        (Some(rate), ..) => rate,
        (None, None, Traffic::Trace(trace)) => trace.rate(),
        (None, load, _) => load.unwrap_or(1.0) * PEAK_RATE * decode as f64,
    };
    ensure!(
        rate == 0.0 || !gateways.is_empty(),
        "that host has no gateway: give --url, or --rate 0 to only measure it"
    );
    let seed = args.traffic.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let shard = args.traffic.shard.unwrap_or(Lane::WHOLE);
    let lanes = || {
        let lanes = shard.split(args.client.threads.get());
        let plans = |lane| {
            let extras = args.traffic.extra.iter().zip(0..);
            extras.fold(traffic.plans(seed, rate, lane), |plans, (extra, number)| {
                interleave(plans, args.traffic.extra_plans(extra, number, seed, rate, lane))
            })
        };
        lanes.map(plans).collect()
    };
    let concurrency = args.traffic.concurrency.map(usize::from);
    match concurrency {
        Some(open) => eprintln!("seed {seed}: {open} requests at a time, scored over {window:?}"),
        None => eprintln!("seed {seed}: {rate:.1} requests a second, scored over {window:?}"),
    }

    let processes = || {
        let nodes = fleet.iter().flat_map(|fleet| fleet.processes().unwrap_or_default());
        nodes.chain(others.iter().cloned()).collect()
    };
    let mut meter = Meter::idle(processes());
    let load = Load {
        target: args.client.target(gateways, keys),
        start: args.traffic.start()?,
        window: window.clone(),
        drain: args.traffic.drain,
        concurrency,
        keep_records: false,
    };
    let running = load.start(lanes())?;
    let pools = thread::scope(|scope| {
        let watched = fleet.as_ref().filter(|_| args.fleet.watch_pools);
        let pools = watched.map(|fleet| scope.spawn(|| pools::watch(fleet, &load)));
        watch(&load, &running, || meter.sample(processes()));
        pools.map(|pools| pools.join().expect("watching does not panic")).unwrap_or_default()
    });
    let mut tally = running.join();
    // Another shard may still be at work, and keep pages passing through quarantine.
    if let Some(fleet) = fleet.filter(|_| shard == Lane::WHOLE || args.fleet.watch_pools) {
        tally.checker.reclaim = fleet.await_reclaim().inspect_err(|it| eprintln!("{it:#}")).ok();
    }

    let (part, whole) =
        if args.traffic.ideal_cache { ideal_cache_hits(lanes(), window) } else { (0, 0) };
    let (shards, shard_count) = (vec![shard.index], shard.count);
    let ideal_cache = Share { part, whole };
    Ok(Results { seed, shards, shard_count, tally, usage: meter.finish(), ideal_cache, pools })
}

fn fleet(args: &Args) -> Result<Option<Fleet>> {
    if let Some(directory) = &args.fleet.state_dir {
        let advice = "no fleet is running there (start one with `baton up`, or omit --state-dir)";
        return Fleet::attach(directory).context(advice).map(Some);
    }
    if !args.fleet.url.is_empty() {
        return Ok(None);
    }
    let mut arguments = args.fleet.up_arguments();
    arguments.extend(args.client.api_keys.iter().map(|it| format!("--api-keys={}", it.display())));
    Fleet::start(&env::current_exe()?, arguments).map(Some)
}

/// Shows progress until the clients finish, and calls `sample` on each second of the window.
fn watch(load: &Load, running: &Running, mut sample: impl FnMut()) {
    let bar = progress_bar(load.window.end);
    for now in (0..=load.window.end.as_secs()).map(Duration::from_secs) {
        sleep((load.start + now).saturating_duration_since(Instant::now()));
        if now >= load.window.start {
            sample();
        }
        bar.set_prefix(if now < load.window.start { "warming up" } else { "scoring" });
        bar.set_position(now.as_secs());
        bar.set_message(running.progress().to_string());
    }
    bar.set_prefix("draining");
    while !running.is_finished() {
        bar.set_message(running.progress().to_string());
        sleep(Duration::from_millis(50));
    }
    bar.finish_and_clear();
}

/// Drawn only on a terminal.
pub fn progress_bar(duration: Duration) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:10} {bar:20} {pos}/{len} s  {wide_msg}");
    ProgressBar::new(duration.as_secs()).with_style(style.expect("the template is valid"))
}

fn merge(files: &[PathBuf]) -> Result<Results> {
    let read = |path: &Path| -> Result<Results> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        postcard::from_bytes(&bytes)
            .with_context(|| format!("{} was not saved by this version's --out", path.display()))
    };
    let run = |it: &Results| (it.seed, it.shard_count, it.tally.score.window.clone());
    let mut all = read(&files[0])?;
    for path in &files[1..] {
        let (more, path) = (read(path)?, path.display());
        ensure!(run(&more) == run(&all), "{path} is from another run");
        ensure!(!more.shards.iter().any(|it| all.shards.contains(it)), "{path} repeats a shard");
        all.shards.extend(more.shards);
        all.tally.merge(more.tally);
        all.usage.merge(more.usage);
        all.ideal_cache.add(more.ideal_cache);
        pools::merge(&mut all.pools, more.pools);
    }
    Ok(all)
}

fn listed_processes(arguments: &[String]) -> Result<Vec<Process>> {
    let parse = |text: &str| {
        let (role, pid) = text.trim().rsplit_once(['=', ' ']).unwrap_or(("server", text));
        Some(Process { role: role.to_owned(), pid: pid.parse().ok()? })
    };
    let mut processes = Vec::new();
    for argument in arguments {
        let text = fs::read_to_string(argument).unwrap_or_else(|_| argument.clone());
        for line in text.lines() {
            let process = parse(line).filter(|process| process.cpu().is_some());
            processes.push(process.with_context(|| format!("--pids {line}: no such process"))?);
        }
    }
    Ok(processes)
}

impl TrafficArgs {
    fn traffic(&self) -> Result<Traffic> {
        if let Some(path) = &self.trace {
            let trace = fs::read_to_string(path).map_err(Into::into).and_then(|text| text.parse());
            let trace = trace.with_context(|| format!("--trace {}", path.display()))?;
            return Ok(Traffic::Trace(Arc::new(trace)));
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

    fn window(&self) -> Result<Range<Duration>> {
        let warmup = self.warmup.unwrap_or(Duration::from_secs(self.duration.as_secs() * 2 / 5));
        ensure!(warmup < self.duration, "--duration includes --warmup, so it must be longer");
        Ok(warmup..self.duration)
    }

    fn start(&self) -> Result<Instant> {
        let Some(time) = self.start_at else { return Ok(Instant::now() + HEAD_START) };
        let Some(wait) = time.checked_sub(SystemTime::now().duration_since(UNIX_EPOCH)?) else {
            bail!("--start-at {}: that has passed", time.as_secs_f64());
        };
        Ok(Instant::now() + wait)
    }
}

impl ClientArgs {
    /// A tenant that the file does not name borrows the key on the line with its number.
    fn keys(&self, tenants: Vec<String>) -> Result<Vec<String>> {
        let Some(path) = &self.api_keys else { return Ok(tenants) };
        let flag = || format!("--api-keys {}", path.display());
        let text = fs::read_to_string(path).with_context(flag)?;
        let lines = text.lines().map(str::trim).filter(|line| !line.starts_with('#'));
        let known: Vec<_> = lines.filter_map(|line| line.split_once(char::is_whitespace)).collect();
        ensure!(!known.is_empty(), "{}: needs one `TENANT KEY` a line", flag());
        let keys = tenants.iter().zip(known.iter().cycle()).map(|(tenant, spare)| {
            known.iter().find(|(name, _)| name == tenant).unwrap_or(spare).1.trim().to_owned()
        });
        Ok(keys.collect())
    }

    fn target(&self, gateways: Vec<Endpoint>, keys: Vec<String>) -> Target {
        let streams_per_connection = self.streams_per_connection.get();
        let http2 = Protocol::Http2 { streams_per_connection };
        Target {
            gateways,
            protocol: if self.http2 { http2 } else { Protocol::Http1 },
            model: self.model.clone(),
            keys,
            check: !self.no_check,
            reconnect: self.reconnect,
            retry_unavailable: self.retry_unavailable,
        }
    }
}

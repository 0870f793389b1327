//! `baton bench`: puts load on a fleet, checks every token, and says what it cost.
//!
//! A run leaves `Results`, which are printed as a `Report`. A run too big for one machine is sent
//! in shards, each of which saves its results for `baton bench merge`.

mod args;
mod batch_report;
mod episodes;
mod pools;
mod report;
mod results;

use std::{
    process::ExitCode,
    thread::{self, sleep},
    time::Duration,
};

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use rustix::process::{Signal, set_parent_process_death_signal};

pub use args::{Args, WorkloadArgs, rate, seconds};

use crate::{
    client::control,
    clock::sleep_until,
    fleet::{Fleet, await_reclaim},
    load::{Load, Running, Tally},
    miss_log::MissLog,
    plot::{Curves, Mark},
    score::Share,
    traffic::{Lane, Traffic, ideal_cache_hits},
    usage::{Meter, Process},
    zones::Zones,
};
use args::Command;
use pools::Pools;
use report::Report;
use results::Results;

/// The role under which the load generator measures itself.
const CLIENT_ROLE: &str = "client";

/// Fails if P1 or P4 was broken, or if requests were sent and every one failed.
pub fn run(args: Args) -> Result<ExitCode> {
    if args.supervised {
        set_parent_process_death_signal(Some(Signal::KILL))?;
    }
    let results = match &args.command {
        Some(Command::Merge { files }) => Results::merge(files)?,
        Some(Command::Curves { file }) => {
            print!("{}", Curves::read(file)?);
            return Ok(ExitCode::SUCCESS);
        }
        Some(Command::Control { listen }) => match control::serve(*listen)? {},
        None => {
            let workload = &args.traffic.workload;
            let seed = args.traffic.seed.unwrap_or_else(|| rand::random::<u32>().into());
            let traffic = workload.traffic(seed)?;
            if workload.asks_for_capacity() {
                let run = |rate| Ok(measure(&args, &traffic, seed, Some(rate))?.tally);
                return workload.find_capacity(&traffic, seed, args.fleet.machines(), run);
            }
            measure(&args, &traffic, seed, None)?
        }
    };
    let marks = [args.mark, args.fleet.zones.marks(&results.tally.score.window)].concat();
    let code = print(&results, &marks, args.json)?;
    if let Some(path) = &args.out {
        results.save(path)?;
    }
    if let Some(path) = &args.plot {
        results.plot(marks).save(path)?;
    }
    Ok(code)
}

/// Prints the same report for a run that had no processes to measure.
pub fn report(
    seed: u64,
    tally: Tally,
    ideal_cache: Share,
    marks: &[Mark],
    json: bool,
) -> Result<ExitCode> {
    let (usage, pools, across_zones) = Default::default();
    let (shards, shard_count) = (vec![0], 1);
    print(
        &Results { seed, shards, shard_count, tally, usage, ideal_cache, pools, across_zones },
        marks,
        json,
    )
}

fn print(results: &Results, marks: &[Mark], json: bool) -> Result<ExitCode> {
    let report = Report::new(results, marks);
    if json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{report}");
    }
    println!("{}", report.last_line());
    Ok(if report.is_void() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

/// At `rate`, or else at the one that the flags give.
fn measure(args: &Args, traffic: &Traffic, seed: u64, rate: Option<f64>) -> Result<Results> {
    // Whatever can be wrong with the flags is found before a fleet is started.
    let (workload, window) = (&args.traffic.workload, args.traffic.workload.window()?);
    let keys = args.client.keys(traffic.tenants())?;
    let misses = args.misses.as_deref().map(MissLog::create).transpose()?;
    let mut others = args.fleet.processes()?;
    others.push(Process { role: CLIENT_ROLE.into(), pid: std::process::id() });

    let model_shares = traffic.model_shares();
    args.traffic.check_models(model_shares.len())?;
    let zone_failure = args.fleet.zones.failure(window.start)?;

    let (fleet, zones) = args.fleet.fleet(&args.client, &model_shares)?;
    let models = args.client.models(fleet.as_ref(), model_shares.len())?;
    let doomed = fleet.as_ref().zip(zones.as_ref()).zip(zone_failure);
    let gateways = match doomed {
        Some(((fleet, zones), (failure, _))) => zones.gateways(fleet, failure)?,
        None => args.fleet.gateways(fleet.as_ref())?,
    };
    let rate = rate.unwrap_or(workload.rate(traffic, args.fleet.decode_machines(fleet.as_ref())?));
    ensure!(
        rate == 0.0 || !gateways.is_empty(),
        "that host has no gateway: give --url, or --rate 0 to only measure it"
    );
    let shard = args.traffic.shard.unwrap_or(Lane::WHOLE);
    let lanes = || {
        let lanes = shard.split(args.client.threads.get());
        lanes.map(|lane| args.traffic.plans(traffic, seed, rate, lane)).collect()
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
    let mut target =
        args.client.target(gateways, keys, models, doomed.is_some(), workload.retry_storm);
    if let Some(((fleet, zones), (_, during))) = &doomed {
        target.failover.outages = zones.outages(fleet, during)?;
    }
    let load = Load {
        target,
        start: args.traffic.start()?,
        window: window.clone(),
        drain: workload.drain,
        concurrency,
        keep_records: false,
        misses,
    };
    let running = load.start(lanes())?;
    let watched = fleet.as_ref().filter(|_| args.fleet.watch_pools);
    let pools = thread::scope(|scope| {
        let failing = doomed.map(|((fleet, zones), (failure, during))| {
            let [from, until] =
                [during.start, during.end.min(window.end)].map(|at| load.start + at);
            scope.spawn(move || {
                sleep_until(from);
                zones.fail(fleet, failure, until)
            })
        });
        let pools = watch(&load, &running, watched, || meter.sample(processes()));
        if failing.map(|it| it.join().expect("a failure does not panic")).transpose()?
            == Some(false)
        {
            eprintln!("the ID table's leader had left the zone that failed");
        }
        anyhow::Ok(pools)
    })?;
    let across_zones = zones.as_ref().map(Zones::page_bytes_across_zones).unwrap_or_default();
    let mut tally = running.join();
    if load.target.control_port.is_some() && rate > 0.0 {
        tally.set_aside_void_seconds(&load.target.machines());
    }
    // Another shard may still be at work, and keep pages passing through quarantine.
    if let Some(fleet) = fleet.filter(|_| shard == Lane::WHOLE || args.fleet.watch_pools) {
        tally.checker.reclaim = await_reclaim(&fleet).inspect_err(|it| eprintln!("{it:#}")).ok();
    }

    let ideal_cache = workload.ideal_cache.then(|| ideal_cache_hits(lanes(), window));
    let ideal_cache = ideal_cache.unwrap_or_default();
    let (shards, shard_count) = (Vec::from_iter((rate > 0.0).then_some(shard.index)), shard.count);
    Ok(Results {
        seed,
        shards,
        shard_count,
        tally,
        usage: meter.finish(),
        ideal_cache,
        pools,
        across_zones,
    })
}

/// Returns when the clients have finished, with what the pools of `fleet` said meanwhile.
fn watch(
    load: &Load,
    running: &Running,
    fleet: Option<&Fleet>,
    sample: impl FnMut(),
) -> Vec<Pools> {
    thread::scope(|scope| {
        let pools = fleet.map(|fleet| scope.spawn(|| pools::watch(fleet, load)));
        show_progress(load, running, sample);
        pools.map(|pools| pools.join().expect("watching does not panic")).unwrap_or_default()
    })
}

/// Returns when the clients have finished. Calls `sample` on each second of the window.
fn show_progress(load: &Load, running: &Running, mut sample: impl FnMut()) {
    let bar = progress_bar(load.window.end);
    for now in (0..=load.window.end.as_secs()).map(Duration::from_secs) {
        sleep_until(load.start + now);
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

//! `baton sim`: one seed, a search through many, or a fleet.

use std::num::NonZero;
use std::process::ExitCode;
use std::time::Instant;
use std::{panic, thread};

use anyhow::Result;
use indicatif::ProgressBar;

use crate::sweep::{SEED, sweep};
use crate::{Scenario, fleet};

#[derive(clap::Args, Debug)]
#[group(id = "sim")]
pub struct Args {
    /// Run this seed alone. With --seeds, start from it; with a fleet, it fixes the traffic.
    #[arg(long)]
    seed: Option<u64>,
    /// Run this many seeds, each a small world full of faults. [default: 1000]
    #[arg(long, value_name = "N")]
    seeds: Option<u64>,
    /// How many seeds, or nodes of a fleet, to run at once. [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Print every event.
    // Shows how a seed came to fail; there is no gain to measure. Off, since it prints every
    // message. Turn it on to trace a failure. See journal/simulator.md.
    #[arg(long, requires = "seed", conflicts_with = "seeds")]
    log: bool,
    #[command(flatten)]
    fleet: Option<fleet::Args>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let threads = args.threads.map_or_else(thread::available_parallelism, Ok)?.get();
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;
    let passed = match (&args.fleet, args.seed, args.seeds) {
        // On one of the pool's own threads, which wakes the others faster.
        (Some(fleet), seed, _) => {
            return rayon::scope(|_| fleet::run(fleet, seed.unwrap_or(0), args.log));
        }
        (None, Some(seed), None) => replay(seed, args.log),
        (None, first, count) => search(first.unwrap_or(0), count.unwrap_or(1000), threads),
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn replay(seed: u64, logs: bool) -> bool {
    let scenario = Scenario::from_seed(seed);
    println!("{scenario}");
    let run = scenario.run(logs);
    run.checker.verdicts().iter().for_each(|verdict| println!("{verdict}"));
    println!("{:<16}{}\n{:<16}{:016x}", "nodes", run.hits, "fingerprint", run.fingerprint);
    run.problems.iter().for_each(|problem| println!("FAILED: {problem}"));
    run.problems.is_empty()
}

fn search(first: u64, count: u64, threads: usize) -> bool {
    let report_panic = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        if let Some(seed) = SEED.get() {
            eprintln!("replay it: baton sim --seed {seed} --log");
        }
    }));
    let (bar, began) = (ProgressBar::new(count), Instant::now());
    let sweep = sweep(first..first.saturating_add(count), threads, || bar.inc(1));
    bar.finish_and_clear();

    for (seed, problem) in &sweep.failures {
        println!("FAILED: {problem:.200}\n  replay it: baton sim --seed {seed} --log");
    }
    println!("{} requests, {} tokens checked", sweep.requests, sweep.checker.tokens_checked);
    println!("{}", sweep.hits);
    let (seeds, failed) = (sweep.seeds, sweep.failures.len());
    println!("{seeds} seeds from {first} in {:.1?}: {failed} failed", began.elapsed());
    failed == 0
}

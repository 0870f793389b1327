//! Many seeds, on many threads.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use baton_lab::check::Checker;
use parking_lot::Mutex;

use crate::{Hits, Scenario};

/// A broken system fails thousands of seeds, and a few are enough.
const FAILURES_MAX: usize = 20;

thread_local! {
    /// The seed that this thread is running, for a build in which a panic ends the process.
    pub(crate) static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

#[derive(Default)]
pub struct Sweep {
    pub seeds: u64,
    pub requests: usize,
    pub checker: Checker,
    pub hits: Hits,
    /// The first problem of each seed that failed.
    pub failures: BTreeMap<u64, String>,
}

/// Calls `progress` after each seed.
pub fn sweep(seeds: Range<u64>, threads: usize, progress: impl Fn() + Sync) -> Sweep {
    let (next, sweep) = (AtomicU64::new(seeds.start), Mutex::new(Sweep::default()));
    let work = || {
        loop {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if !seeds.contains(&seed) {
                return;
            }
            SEED.set(Some(seed));
            let run = panic::catch_unwind(|| Scenario::from_seed(seed).run(false));
            let mut sweep = sweep.lock();
            sweep.seeds += 1;
            let problem = run.map_or(Some("it panicked".into()), |run| {
                sweep.requests += run.requests;
                sweep.checker.merge(&run.checker);
                sweep.hits += run.hits;
                run.problems.into_iter().next()
            });
            sweep.failures.extend(problem.map(|problem| (seed, problem)));
            progress();
            if sweep.failures.len() >= FAILURES_MAX {
                return;
            }
        }
    };
    // Not rayon's threads, which would start another seed while they wait inside a large world.
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    sweep.into_inner()
}

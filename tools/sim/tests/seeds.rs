//! The simulator as a test of the system, and tests of the simulator.

use std::{panic, thread};

use baton_sim::{BIT_FLIP_SEEDS_FROM, Hits, Scenario, sweep};

#[test]
fn a_thousand_seeds_keep_every_promise() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let sweep = sweep(0..1000, threads, || ());
    assert!(
        sweep.failures.is_empty(),
        "replay with `baton sim --seed N --log`: {:?}",
        sweep.failures
    );

    let Hits { stale_writes_refused, streams_moved, streams_preempted, nic_restarts, .. } =
        sweep.hits;
    let hits = [stale_writes_refused, streams_moved, streams_preempted, nic_restarts];
    assert!(hits.iter().all(|&count| count > 50), "the faults hit too little: {}", sweep.hits);
}

#[test]
fn flipped_bits_on_any_link_give_no_wrong_answer_and_no_hang() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let sweep = sweep(BIT_FLIP_SEEDS_FROM..BIT_FLIP_SEEDS_FROM + 200, threads, || ());
    assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);

    let Hits { frames_damaged, page_bits_flipped, seal_failures, .. } = sweep.hits;
    let hits = [frames_damaged, page_bits_flipped, seal_failures];
    assert!(hits.iter().all(|&count| count > 50), "the flips hit too little: {}", sweep.hits);
}

#[test]
fn a_seed_replays_exactly() {
    let fingerprints = || (0..50).map(|seed| Scenario::from_seed(seed).run(false).fingerprint);
    assert!(fingerprints().eq(fingerprints()));
}

#[test]
fn without_the_fence_the_memory_catches_a_stale_write() {
    let is_caught = |seed| {
        let sabotage = "no-fence,no-seals".parse().unwrap();
        let run = panic::catch_unwind(|| Scenario::from_seed(seed).sabotaged(sabotage).run(false));
        run.is_err_and(|it| {
            it.downcast_ref::<String>().is_some_and(|it| it.contains("stale write"))
        })
    };
    assert!((0..20).any(is_caught));
}

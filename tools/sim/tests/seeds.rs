//! The simulator as a test of the system, and tests of the simulator.

use std::{panic, thread};

use baton_sim::{
    BIT_FLIP_SEEDS_FROM, CLASS_SEEDS, CROWDED_ZONE_SEEDS, DISK_SEEDS, ELASTIC_SEEDS_FROM,
    GATEWAY_SEEDS_FROM, HOST_TIER_SEEDS_FROM, Hits, MODEL_SEEDS, REUSE_SEEDS, SAMPLING_SEEDS_FROM,
    SLOW_LINK_SEEDS_FROM, Scenario, TABLE_SEEDS_FROM, ZONE_SEEDS_FROM, sweep,
};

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
    let hits = [sweep.hits.streams_migrated, sweep.hits.streams_adopted, sweep.hits.pages_reused];
    assert!(hits.iter().all(|&count| count > 50), "too little was shared or moved: {}", sweep.hits);
}

#[test]
fn seeds_that_once_failed_pass() {
    let of_gateways =
        [1_709_743_394, 2_709_751_457, 1331, 6_000_002_257, 6_000_002_915, 6_000_004_281];
    let others = [7_009_449, 2_081_014_295, 3_081_011_401, 762_146_558, 5_762_138_247];
    let of_races = [8_812_004_792, 8_812_005_844, 30_274_731_548, 710_880_006_565];
    let of_waits = [500_000_003_300, 500_000_005_197, 700_000_004_605, 700_000_022_098];
    let of_short_losses = [1_077_003_851, 12_077_002_987, 6_077_011_184];
    let of_rivals = [13_041_000_130, 13_041_002_557, 13_041_003_100];
    let of_backups = [501_041_002_207, 810_000_006_648, 12_041_003_568];
    for seed in
        [&others[..], &of_gateways, &of_races, &of_waits, &of_rivals, &of_backups, &of_short_losses]
            .concat()
    {
        let sweep = sweep(seed..seed + 1, 1, || ());
        assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);
    }
}

/// journal/a-sweep-of-the-durable-table.md has the cause of each.
#[test]
fn seeds_that_once_failed_beside_the_tables_disks_pass() {
    let of_lookups = [10_088_000_848, 3_000_088_069_475, 3_000_088_072_239, 4_088_087_201];
    let of_first_leases = [4_000_088_044_504, 6_088_062_253, 706_088_060_550];
    let of_waits = [3_000_088_035_879, 3_000_088_038_646, 4_000_088_038_929, 13_088_054_325];
    let of_full_disks = [
        4_000_088_041_682,
        4_000_088_050_106,
        4_000_088_069_732,
        4_000_088_091_954,
        4_000_088_105_996,
    ];
    let of_begun_answers = [4_000_088_083_732, 4_000_310_001_067, 2_250_000_266];
    let of_the_judge = [3_000_088_002_205, 6_088_000_698, 12_088_064_313, 4_000_088_069_701];
    for seed in [
        &of_lookups[..],
        &of_first_leases,
        &of_waits,
        &of_full_disks,
        &of_begun_answers,
        &of_the_judge,
    ]
    .concat()
    {
        let sweep = sweep(seed..seed + 1, 1, || ());
        assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);
    }
}

#[test]
fn flipped_bits_on_any_link_give_no_wrong_answer_and_no_hang() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let sweep = sweep(BIT_FLIP_SEEDS_FROM..BIT_FLIP_SEEDS_FROM + 800, threads, || ());
    assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);

    let Hits { frames_damaged, page_bits_flipped, seal_failures, .. } = sweep.hits;
    // 800 seeds break 170 seals on average, give or take 20.
    let has_hit = frames_damaged > 100 && page_bits_flipped > 100 && seal_failures > 75;
    assert!(has_hit, "the flips hit too little: {}", sweep.hits);
}

#[test]
fn promises_hold_while_roles_change_and_prefixes_are_in_flight() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    for first in [ELASTIC_SEEDS_FROM, ELASTIC_SEEDS_FROM + BIT_FLIP_SEEDS_FROM] {
        let sweep = sweep(first..first + 300, threads, || ());
        assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);

        let Hits { role_changes, passes_lent, pages_fetched, stale_writes_refused, .. } =
            sweep.hits;
        let hits = [role_changes, passes_lent, pages_fetched, stale_writes_refused];
        assert!(hits.iter().all(|&count| count > 50), "too little was elastic: {}", sweep.hits);
    }
}

#[test]
fn promises_hold_behind_slow_links() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    for first in [SLOW_LINK_SEEDS_FROM, SLOW_LINK_SEEDS_FROM + BIT_FLIP_SEEDS_FROM] {
        let sweep = sweep(first..first + 300, threads, || ());
        assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);
    }
}

#[test]
fn promises_hold_while_gateways_come_and_go_and_lists_are_lost() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    for first in [GATEWAY_SEEDS_FROM, GATEWAY_SEEDS_FROM + BIT_FLIP_SEEDS_FROM] {
        let sweep = sweep(first..first + 300, threads, || ());
        assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);
    }
}

#[test]
fn promises_hold_while_replicas_and_leases_are_lost_whether_the_engine_samples_or_not() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let firsts = [TABLE_SEEDS_FROM, SAMPLING_SEEDS_FROM].map(|it| [it, it + BIT_FLIP_SEEDS_FROM]);
    for first in firsts.into_iter().flatten() {
        let sweep = sweep(first..first + 200, threads, || ());
        assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);

        let Hits { elections, power_cuts, leases_lost, .. } = sweep.hits;
        let hits = [elections, power_cuts, leases_lost];
        assert!(
            hits.iter().all(|&count| count > 5),
            "the table had too little trouble: {}",
            sweep.hits
        );
    }
}

#[test]
fn no_resume_is_refused_when_a_zone_is_lost_beside_a_congested_table_and_slow_parsers() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let sweep = sweep(CROWDED_ZONE_SEEDS.start..CROWDED_ZONE_SEEDS.start + 200, threads, || ());
    assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);
}

#[test]
fn promises_hold_while_disks_fail_and_whole_fleets_lose_power() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let sweep = sweep(DISK_SEEDS.start..DISK_SEEDS.start + 600, threads, || ());
    assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);

    let Hits { power_cuts, disks_lost, disks_full, trusts, requests_unlogged, .. } = sweep.hits;
    let hits = [power_cuts, disks_lost, disks_full, trusts, requests_unlogged];
    assert!(hits.iter().all(|&count| count > 5), "the faults hit too little: {}", sweep.hits);
}

#[test]
fn promises_hold_while_pages_move_through_host_memory_and_are_damaged_there() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    for first in [HOST_TIER_SEEDS_FROM, HOST_TIER_SEEDS_FROM + BIT_FLIP_SEEDS_FROM] {
        let sweep = sweep(first..first + 300, threads, || ());
        assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);

        let Hits { host_pages_loaded, host_seal_failures, .. } = sweep.hits;
        let has_hit = host_pages_loaded > 10_000 && host_seal_failures > 25;
        assert!(has_hit, "too little was loaded: {}", sweep.hits);
    }
}

#[test]
fn promises_hold_for_each_of_two_models_and_the_others_troubles_excuse_nothing() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    for kind in [0, ELASTIC_SEEDS_FROM, GATEWAY_SEEDS_FROM, TABLE_SEEDS_FROM, SAMPLING_SEEDS_FROM] {
        let first = MODEL_SEEDS.start + kind;
        let sweep = sweep(first..first + 100, threads, || ());
        assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);
    }
}

#[test]
fn promises_hold_while_zones_are_killed_and_cut_off() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    for first in [ZONE_SEEDS_FROM, ZONE_SEEDS_FROM + BIT_FLIP_SEEDS_FROM] {
        let sweep = sweep(first..first + 200, threads, || ());
        assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);

        let Hits { elections, streams_moved, runs_lost, .. } = sweep.hits;
        let hits = [elections, streams_moved, runs_lost];
        assert!(hits.iter().all(|&count| count > 10), "the faults hit too little: {hits:?}");
    }
}

#[test]
fn promises_hold_for_both_classes_and_any_weights() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    for kind in
        [0, ELASTIC_SEEDS_FROM, SLOW_LINK_SEEDS_FROM, GATEWAY_SEEDS_FROM, SAMPLING_SEEDS_FROM]
    {
        let first = CLASS_SEEDS.start + kind;
        let sweep = sweep(first..first + 100, threads, || ());
        assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);
    }
}

#[test]
fn an_id_is_kept_for_its_minute_and_is_then_free_across_longer_pauses_and_cuts() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let sweep = sweep(REUSE_SEEDS.start..REUSE_SEEDS.start + 150, threads, || ());
    assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);
}

#[test]
fn a_seed_replays_exactly() {
    let later = [GATEWAY_SEEDS_FROM, TABLE_SEEDS_FROM, SAMPLING_SEEDS_FROM, DISK_SEEDS.start];
    let seeds = || (0..50).chain(later.into_iter().flat_map(|first| first..first + 20));
    let fingerprints = || seeds().map(|seed| Scenario::from_seed(seed).run(false).fingerprint);
    assert!(fingerprints().eq(fingerprints()));
}

/// Whether one of the first seeds panics with those words.
fn is_caught(sabotage: &str, words: &str) -> bool {
    (0..20).any(|seed| {
        let scenario = Scenario::from_seed(seed).sabotaged(sabotage.parse().unwrap());
        let run = panic::catch_unwind(|| scenario.run(false));
        run.is_err_and(|it| it.downcast_ref::<String>().is_some_and(|it| it.contains(words)))
    })
}

#[test]
fn without_the_fence_the_memory_catches_a_stale_write() {
    assert!(is_caught("no-fence,no-seals", "stale write"));
}

#[test]
fn without_the_pin_the_memory_catches_the_sender() {
    assert!(is_caught("no-pin,no-seals", "the sender used a page that had no pin"));
}

#[test]
fn a_load_that_is_not_checked_is_caught() {
    let is_caught = (HOST_TIER_SEEDS_FROM..HOST_TIER_SEEDS_FROM + 200).any(|seed| {
        let scenario = Scenario::from_seed(seed).sabotaged("no-seals".parse().unwrap());
        let run = panic::catch_unwind(|| scenario.run(false));
        run.is_ok_and(|outcome| outcome.problems.iter().any(|it| it.contains("P1")))
    });
    assert!(is_caught);
}

#[track_caller]
fn assert_pass(seeds: &[u64]) {
    let failures = seeds.iter().flat_map(|&seed| sweep(seed..seed + 1, 1, || ()).failures);
    let failures = Vec::from_iter(failures);
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn a_parked_log_that_two_gateways_took_outlives_the_table() {
    assert_pass(&[16_041_001_694, 16_041_002_959, 712_041_000_355]);
}

#[test]
fn a_stream_outlives_its_zone_just_after_a_cut_from_its_holder_has_healed() {
    assert_pass(&[502_041_000_682]);
}

#[test]
fn duplicates_that_lose_their_decode_and_the_table_are_not_both_superseded() {
    assert_pass(&[12_000_910_885]);
}

#[test]
fn a_table_outlasts_a_restart_and_a_cut_between_its_other_replicas() {
    assert_pass(&[10_000_910_076]);
}

#[test]
fn a_sampled_answer_outlives_a_lost_table_among_other_faults() {
    assert_pass(&[12_077_002_853, 13_077_003_994, 13_077_008_957, 16_077_000_010, 16_077_006_339]);
}

#[test]
fn a_resume_is_served_once_a_burst_of_faults_in_the_table_is_over() {
    assert_pass(&[10_077_005_832]);
}

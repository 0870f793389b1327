//! The scenarios of `baton chaos` that suit a laptop, cut short and on a small fleet, under both fences
//! and both kinds of roles, and with `--sampled`. These judge correctness only. Speed is for the
//! full-length runs in `docs/chaos.md`.

use std::process::Command;
use std::sync::RwLock;

const SMALL: [&str; 3] = ["--duration=4s", "--prefill=1", "--decode=2"];

/// The scenarios whose fleets need more than one core at their peak.
const HEAVY: [&str; 2] = ["bit-flips", "overload-10x"];

/// Shared among the other fleets while they run, and held alone by a heavy one.
static CORES: RwLock<()> = RwLock::new(());

/// Runs a scenario on three fleets, one at a time. The harness runs a test on each core, so each
/// fleet has at least one.
fn passes(scenario: &str, size: &[&str]) {
    for flags in ["--roles=fixed", "--roles=fixed --fence=drain", "--roles=elastic --sampled"] {
        let mut chaos = Command::new(env!("CARGO_BIN_EXE_baton"));
        chaos.args(["chaos", scenario]).args(flags.split(' '));
        chaos.args(["--untimed", "--seed=1"]).args(size);
        let output = if HEAVY.contains(&scenario) {
            let _alone = CORES.write();
            chaos.output().unwrap()
        } else {
            let _shared = CORES.read();
            chaos.output().unwrap()
        };
        let text = String::from_utf8_lossy;
        assert!(output.status.success(), "{}{}", text(&output.stdout), text(&output.stderr));
    }
}

/// Larger than the rest, so that some hundreds of bits are flipped.
#[test]
fn flipped_bits_give_no_wrong_answer_and_no_hang() {
    passes("bit-flips", &["--duration=8s", "--gateways=3", "--prefill=2", "--decode=3"]);
}

/// Only the seals stand in the way of these.
#[test]
fn flipped_bits_in_unencrypted_pages_give_no_wrong_answer_and_no_hang() {
    let plain = "--up-arg=--insecure-plaintext-pages";
    passes("bit-flips", &["--duration=8s", "--gateways=3", "--prefill=2", "--decode=3", plain]);
}

#[test]
fn a_gateway_that_loses_half_of_its_core_fails_no_request() {
    passes("gateway-starved", &["--duration=6s", "--rated-load=40"]);
}

/// Longer than the rest, so that conversations come back after their pages were evicted.
#[test]
fn prefixes_come_back_right_from_host_memory_or_are_computed_again() {
    passes("host-memory", &["--duration=8s", "--prefill=1", "--decode=2"]);
}

#[test]
fn answers_are_right_when_a_zone_is_killed_and_comes_back() {
    passes("zone-killed", &["--duration=4s", "--prefill=3", "--decode=3"]);
}

#[test]
fn answers_are_right_when_a_zone_is_cut_off_and_comes_back() {
    passes("zone-cut-off", &["--duration=4s", "--prefill=3", "--decode=3"]);
}

macro_rules! scenarios {
    ($($claim:ident: $scenario:literal,)*) => {$(
        #[test]
        fn $claim() {
            passes($scenario, &SMALL);
        }
    )*};
}

scenarios! {
    cancels_that_race_writes_harm_nobody: "cancel-race",
    full_pools_fail_no_admitted_request: "pool-full",
    a_burst_of_held_writes_harms_nobody: "pause",
    reordered_duplicated_and_torn_writes_harm_nobody: "bad-network",
    a_prefill_that_dies_mid_transfer_fails_no_request: "prefill-crash",
    a_fleet_that_loses_its_prefill_nodes_fails_no_request: "prefill-loss",
    a_frozen_prefill_fails_no_request: "prefill-freeze",
    streams_outlive_their_decode: "decode-crash",
    a_thawed_decode_adds_nothing_to_its_old_streams: "decode-freeze",
    a_killed_nic_fails_no_request: "nic-crash",
    a_frozen_nic_fails_no_request: "nic-freeze",
    clients_of_a_dead_gateway_resume_at_another: "gateway-crash",
    a_thawed_gateway_finishes_its_streams: "gateway-freeze",
    cancels_are_confirmed_beside_a_frozen_gateway: "gateway-silent",
    writes_for_an_old_incarnation_are_refused: "old-incarnation",
    retries_duplicates_and_stalled_readers_get_whole_answers: "retry-storm",
    overload_is_refused_and_leaves_nothing_behind: "overload-10x",
    answers_are_right_when_everything_goes_wrong_at_once: "random",
    long_answers_outlive_their_gateway: "gateway-failover",
    a_limping_decode_fails_no_request: "decode-limp",
    a_decode_that_corrupts_its_pages_gives_no_wrong_token: "decode-corrupt",
    a_flipped_bit_in_the_cache_gives_no_wrong_token: "cache-corrupt",
    unread_replays_fail_no_bystander: "unread-replays",
    slow_links_give_no_wrong_token_and_leave_nothing_behind: "slow-links",
    a_move_that_meets_held_writes_fails_no_stream: "stalled-moves",
    streams_wait_while_every_replica_restarts: "table-crash",
    slow_disks_fail_no_request: "slow-disks",
    a_leaders_hung_disk_fails_no_request: "hung-disk",
    a_drained_decode_fails_no_request: "decode-drain",
}

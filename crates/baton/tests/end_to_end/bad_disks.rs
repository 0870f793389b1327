//! The ID table's disks are slow, hang, fill up or are damaged, and its replicas die as they write.
//!
//! The first two tests time P2 and P5, each beside a control, which shows whether the machine kept up.

use std::fs;
use std::process::Command;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use baton_lab::fleet::call_admin;
use serde_json::json;

use crate::support::stage::{Stage, assert_normal};
use crate::support::{BATON, Chat, ENDLESS, Gateway, Lone, SECRET, Streams, Table};
use crate::support::{complaint, output, own_loopback, skip_for_want_of, wait_until};

const CANCEL_WITHIN: Duration = Duration::from_millis(200);
const FIRST_TOKEN_WITHIN: Duration = Duration::from_secs(5);

/// A round in which a thread overslept by this much is void.
const CONTROL_LATE: Duration = Duration::from_millis(50);
const ROUNDS: usize = 6;

const HOUR_MS: u64 = 3_600_000;

fn fleet(replicas: usize) -> (Stage, [Lone; 2]) {
    let stage = Stage::sampled(Table::of(replicas, "--faults"));
    let gateways = stage.pair();
    gateways.iter().for_each(assert_normal);
    (stage, gateways)
}

fn slow_down(replica: &Lone, sync_ms: u64) {
    let fault = json!({"sync_ms": sync_ms, "for_ms": HOUR_MS}).to_string();
    call_admin(&replica.admin, "POST /fault", &fault).unwrap();
}

fn leader(table: &Table) -> usize {
    table.status().leader.unwrap() as usize
}

/// Opens a stream at one gateway and cancels it at the other, until enough rounds were not void.
/// Returns the cancels' statuses.
#[track_caller]
fn assert_p2_and_p5(holder: Gateway, other: Gateway) -> Vec<u16> {
    let mut statuses = Vec::new();
    wait_until("rounds in which the machine kept up", || {
        let (chat, began) = (Chat::sampled(1, ENDLESS), Instant::now());
        let stream = holder.open(&chat);
        assert!(began.elapsed() < FIRST_TOKEN_WITHIN, "the first token took {:?}", began.elapsed());
        let began = Instant::now();
        let (status, took, is_void) = thread::scope(|scope| {
            let control = scope.spawn(|| (0..20).any(|_| oversleeps(CANCEL_WITHIN / 20)));
            let status = other.cancel(&chat);
            chat.assert_cut_short(&stream.answer(), "cancelled");
            (status, began.elapsed(), control.join().unwrap())
        });
        assert!(is_void || took < CANCEL_WITHIN, "the cancel took {took:?}");
        statuses.extend((!is_void).then_some(status));
        statuses.len() == ROUNDS
    });
    statuses
}

fn oversleeps(time: Duration) -> bool {
    let began = Instant::now();
    sleep(time);
    began.elapsed() > time + CONTROL_LATE
}

#[test]
fn p2_and_p5_hold_while_the_leaders_disk_hangs() {
    for replicas in [3, 5] {
        let (stage, gateways) = fleet(replicas);
        let ([a, b], hung) = (gateways.each_ref().map(Lone::api), leader(&stage.table));
        let mut streams = Streams::open(&[a, b]);
        slow_down(&stage.table.replicas[hung], HOUR_MS);
        assert!(assert_p2_and_p5(a, b).contains(&200));
        wait_until("another leader", || leader(&stage.table) != hung);
        stage.table.replicas[hung].assert_unready("its disk hangs");
        streams.assert_finish();
        slow_down(&stage.table.replicas[hung], 0);
        stage.table.wait_until_all_vote();
    }
}

#[test]
fn p2_and_p5_hold_while_every_sync_takes_300_ms_and_a_leader_is_still_elected() {
    let (mut stage, gateways) = fleet(5);
    let [a, b] = gateways.each_ref().map(Lone::api);
    let mut streams = Streams::open(&[a, b]);
    stage.table.replicas.iter().for_each(|it| slow_down(it, 300));
    assert_p2_and_p5(a, b);
    let lost = leader(&stage.table);
    stage.table.kill(&[lost]);
    wait_until("a request to be served", || a.ask(&Chat::sampled(1, 1)).ending == "length");
    assert_p2_and_p5(b, a);
    streams.assert_finish();
}

#[test]
fn a_replica_takes_no_fault_unless_it_was_started_for_that() {
    let table = Table::of(1, "");
    let refusal =
        call_admin(&table.replicas[0].admin, "POST /fault", r#"{"sync_ms":1,"for_ms":1}"#);
    assert!(refusal.unwrap_err().to_string().contains("--faults"));
}

/// Streams keep each replica writing for much of the time.
#[test]
fn no_delivered_token_is_lost_though_every_replica_is_killed_again_and_again() {
    let (mut stage, gateways) = fleet(3);
    let apis = gateways.each_ref().map(Lone::api);
    let mut streams = Streams::open(&apis);
    for round in 0..30 {
        sleep(Duration::from_micros(rand::random_range(0..150_000)));
        stage.table.restart(&[0, 1, 2], |table| {
            if round % 2 == 0 {
                table.cut_power()
            }
        });
    }
    streams.assert_finish();
    streams.assert_kept(apis[0]);
    assert!(stage.table.replicas.iter().all(|it| !it.log().contains("counts as empty")));
}

#[test]
fn a_damaged_disk_counts_as_empty_and_is_filled_again() {
    type Harm = fn(&mut Vec<u8>);
    let harms: [(_, Harm); 3] = [
        ("log-", |bytes| bytes[40] ^= 1),
        ("snapshot-", |bytes| bytes[33] ^= 1),
        ("snapshot-", |bytes| _ = bytes.pop()),
    ];
    let (mut stage, gateways) = fleet(3);
    let mut streams = Streams::open(&[gateways[0].api()]);
    for (ordinal, (prefix, harm)) in harms.into_iter().enumerate() {
        stage.table.restart(&[ordinal], |table| {
            let files = fs::read_dir(table.disk(ordinal)).unwrap().map(Result::unwrap);
            for file in files.filter(|it| it.file_name().to_string_lossy().starts_with(prefix)) {
                let mut bytes = fs::read(file.path()).unwrap();
                harm(&mut bytes);
                fs::write(file.path(), bytes).unwrap();
            }
        });
        stage.table.replicas[ordinal].wait_for_log("so the disk counts as empty");
        stage.table.wait_until_all_vote();
    }
    streams.assert_finish();
    streams.assert_kept(gateways[1].api());
}

#[test]
fn a_second_replica_cannot_have_a_disk_that_is_in_use() {
    let table = Table::of(1, "");
    let arguments = table.replica_arguments(0, &format!("--ids {}:7400", own_loopback()));
    let said = complaint(&mut crate::support::baton(&arguments));
    assert!(said.contains("another replica is using it"), "{said}");
}

/// The replica has a small file system of its own, which its neighbour there fills and empties.
#[test]
fn a_write_to_a_full_disk_ends_the_replica_which_starts_again_once_there_is_room() {
    let in_namespace = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-ec"]);
        command
    };
    if !in_namespace().arg("true").status().is_ok_and(|it| it.success()) {
        return skip_for_want_of("user namespaces");
    }
    let (root, ids) = (tempfile::tempdir().unwrap(), format!("--ids={}:7400", own_loopback()));
    let script = r#"
        mkdir disk && mount -t tmpfs -o size=4m none disk
        replica="timeout 60 $0 ids $1 --ordinal 0 --data-dir disk/table --run-dir ."
        $replica 2> log & "$0" ids init $1
        cat /dev/zero > disk/neighbour || true
        wait $! || echo "exited with $?"
        cat log && rm disk/neighbour
        $replica & "$0" ids confirm $1 && kill $!"#;
    let mut command = in_namespace();
    let said =
        output(command.args([script, BATON, &ids]).env("BATON_SECRET", SECRET).current_dir(&root));
    let table = said.split_whitespace().nth(1).unwrap();
    assert!(said.contains("exited with 1") && said.contains("a write failed"), "{said}");
    assert!(
        said.contains("No space left") && said.contains(&format!("{table} is confirmed")),
        "{said}"
    );
}

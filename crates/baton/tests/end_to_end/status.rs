//! `baton status`.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use baton_lab::fleet::{NicFault, NicFaultKind, Role, Signal, signal};

use crate::support::{
    BATON, Chat, ENDLESS, Etcd, Lone, PATIENCE, Relay, Table, crash, gateway, heal, inject, output,
    own_loopback, start, wait_for, wait_for_delayed_writes, wait_until,
};

/// Runs it until it says `phrase`, and returns whether it then succeeded.
#[track_caller]
fn wait_to_be_told(arguments: &[&str], phrase: &str) -> bool {
    wait_for(phrase, || {
        let output = Command::new(BATON).arg("status").args(arguments).output().unwrap();
        String::from_utf8(output.stdout).unwrap().contains(phrase).then(|| output.status.success())
    })
}

#[test]
fn status_says_why_a_ticket_is_held_and_which_node_is_down() {
    let fleet = start("--decode 1 --faults --no-restart gateway-0");
    let directory = ["--state-dir", fleet.state_dir().to_str().unwrap()];
    assert!(wait_to_be_told(&directory, "6 of 6 nodes ready"));

    inject(&fleet, NicFaultKind::StallCopies, None);
    let alice = Chat::new(4, 1);
    let _pending = gateway(&fleet, 0).send(&alice);
    wait_for_delayed_writes(&fleet, 4);
    assert_eq!(gateway(&fleet, 0).cancel(&alice), 200);
    let decode = fleet.node("decode-0").unwrap().admin;
    assert!(wait_to_be_told(&[&decode], "s: cancelled or retried; waiting for the NIC's word"));

    heal(&fleet, NicFaultKind::StallCopies);
    signal(fleet.node("gateway-0").unwrap().pid, Signal::KILL).unwrap();
    wait_to_be_told(&directory, "in quarantine: 0 pages");
    assert!(!wait_to_be_told(&directory, "gateway-0  down"));
}

#[test]
fn status_fails_while_every_transfer_is_stalled() {
    let fleet = start("--decode 2 --faults");
    let directory = ["--state-dir", fleet.state_dir().to_str().unwrap()];
    inject(&fleet, NicFaultKind::HoldWrites, None);
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            let began = Instant::now();
            while !is_over.load(Relaxed) && began.elapsed() < PATIENCE {
                gateway(&fleet, 0).ask(&Chat::new(2, 1));
            }
        });
        assert!(!wait_to_be_told(&directory, "TROUBLE: transfers between workers are stalled"));
        is_over.store(true, Relaxed);
        heal(&fleet, NicFaultKind::HoldWrites);
    });
    wait_until("all to be well", || {
        gateway(&fleet, 0).ask(&Chat::new(2, 1));
        wait_to_be_told(&directory, "7 of 7 nodes ready")
    });
}

#[test]
fn a_gateway_that_gets_no_more_requests_stops_reporting_a_stall() {
    let fleet = start("--decode 1 --faults");
    inject(&fleet, NicFaultKind::HoldWrites, None);
    let is_stalled = || fleet.metrics(Role::Gateway).unwrap().get("baton_transfers_stalled") > 0.0;
    wait_until("a stall", || {
        gateway(&fleet, 0).ask(&Chat::new(2, 1));
        is_stalled()
    });
    heal(&fleet, NicFaultKind::HoldWrites);
    wait_until("the report to end", || !is_stalled());
}

#[test]
fn status_names_one_stalled_worker_among_three() {
    let fleet = start("--decode 3 --faults");
    let directory = ["--state-dir", fleet.state_dir().to_str().unwrap()];
    let fault = NicFault { kind: NicFaultKind::HoldWrites, lasts: 2 * PATIENCE, up_to: None };
    fleet.node("decode-1").unwrap().inject(fault).unwrap();
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                let began = Instant::now();
                while !is_over.load(Relaxed) && began.elapsed() < PATIENCE {
                    gateway(&fleet, 0).ask(&Chat::new(2, 5));
                }
            });
        }
        assert!(!wait_to_be_told(&directory, "TROUBLE: decode-1 is stalled"));
        is_over.store(true, Relaxed);
    });
}

#[test]
fn status_shows_what_each_worker_is_doing() {
    let fleet = start("--decode 2 --no-restart prefill-0");
    let shows = |rows: &[&str]| {
        let mut command = Command::new(BATON);
        let output = command.arg("status").arg("--state-dir").arg(fleet.state_dir()).output();
        let text = String::from_utf8(output.unwrap().stdout).unwrap();
        let text = Vec::from_iter(text.split_whitespace()).join(" ");
        rows.iter().all(|row| text.contains(row))
    };
    let _stream = gateway(&fleet, 0).open(&Chat::new(1, ENDLESS));
    let rows = ["ready gateway 1 - -", "prefill-0 ready prefill - 0 0", "ready decode - 0 1"];
    wait_until("the stream to be shown", || shows(&rows));

    signal(fleet.node("prefill-0").unwrap().pid, Signal::KILL).unwrap();
    wait_until("a decode node to take prefill over", || {
        shows(&["prefill-0 down", "ready prefill"])
    });
}

#[test]
fn a_worker_that_limps_is_shown_as_slow_until_it_recovers() {
    let fleet = start("--decode 2");
    let directory = ["--state-dir", fleet.state_dir().to_str().unwrap()];
    let _streams = [(); 4].map(|()| gateway(&fleet, 0).open(&Chat::new(1, ENDLESS)));
    let (pid, is_limping) = (fleet.node("decode-0").unwrap().pid, AtomicBool::new(true));
    thread::scope(|scope| {
        scope.spawn(|| {
            let began = Instant::now();
            while is_limping.load(Relaxed) && began.elapsed() < PATIENCE {
                for (order, milliseconds) in [(Signal::STOP, 270), (Signal::CONT, 30)] {
                    signal(pid, order).unwrap();
                    thread::sleep(Duration::from_millis(milliseconds));
                }
            }
        });
        assert!(!wait_to_be_told(&directory, "decode-0   slow"));
        is_limping.store(false, Relaxed);
    });
    assert!(wait_to_be_told(&directory, "7 of 7 nodes ready"));
}

#[test]
fn status_and_metrics_name_the_build_that_version_does() {
    let fleet = start("--decode 1");
    let directory = ["--state-dir", fleet.state_dir().to_str().unwrap()];
    let version = output(Command::new(BATON).arg("--version"));
    let release = version.trim().strip_prefix("baton ").unwrap();
    wait_to_be_told(&directory, &format!("build {release}"));
    let (build, wire) = release.split_once(", wire version ").unwrap();
    let series = format!(r#"baton_build_info{{build="{build}",wire_version="{wire}"}}"#);
    assert!(fleet.nodes().unwrap().iter().all(|it| it.metrics().unwrap().get(&series) == 1.0));
}

#[test]
fn status_fails_for_a_fleet_with_no_gateway() {
    let [etcd] = Etcd::cluster();
    let (flags, _workers) = (etcd.flags(), start(&format!("--gateways 0 {}", etcd.flags())));
    let mut last = Lone::start(&format!("gateway {flags}"));
    last.ready_api();
    last.drain();
    last.wait_for_exit();
    let access = etcd.access();
    assert!(!wait_to_be_told(
        &Vec::from_iter(access.split_whitespace()),
        "TROUBLE: the fleet has no gateway"
    ));
}

#[test]
fn a_node_is_down_though_another_answers_at_its_admin_port() {
    let [etcd] = Etcd::cluster();
    let admin = format!("--admin {}:7001", own_loopback());
    let lost = Lone::start(&format!("gateway --name lost {admin} {}", etcd.flags()));
    etcd.wait_for_members(1);
    drop(lost);
    let _other = Lone::start(&format!("decode --name other {admin}"));
    let access = etcd.access();
    assert!(!wait_to_be_told(
        &Vec::from_iter(access.split_whitespace()),
        "lost is down: other answers at its admin port"
    ));
}

#[test]
fn a_dead_fleets_file_is_not_believed_though_another_fleet_has_its_ports() {
    let (fleet, dead) = (start("--decode 1 --faults"), tempfile::tempdir().unwrap());
    std::fs::copy(fleet.state_dir().join("fleet.json"), dead.path().join("fleet.json")).unwrap();
    for command in ["status", "fault hold-writes"] {
        let mut run = Command::new(BATON);
        run.args(command.split(' ')).arg("--state-dir").arg(dead.path());
        let said = String::from_utf8(run.output().unwrap().stderr).unwrap();
        assert!(said.contains("no fleet is running there"), "{command}: {said}");
    }
}

#[test]
fn a_file_of_keys_that_is_cut_short_changes_nothing_and_is_a_trouble_until_it_is_mended() {
    let directory = tempfile::tempdir().unwrap();
    let [path, next] = ["keys", "next"].map(|name| directory.path().join(name));
    let write = |text| fs::write(&next, text).and_then(|()| fs::rename(&next, &path)).unwrap();
    write("bank sk-1\n");
    let fleet = start(&format!("--decode 1 --api-keys {}", path.display()));
    let admin = fleet.node("gateway-0").unwrap().admin;
    for (text, key, cause) in [
        ("bank sk-", "sk-", "end it with a newline"),
        ("bank #revoked\n", "#revoked", "line 1: a tenant or a key looks like a comment"),
    ] {
        write(text);
        assert!(!wait_to_be_told(&[&admin], cause));
        assert_eq!(gateway(&fleet, 0).ask(&Chat::new(1, 2).key(key)).ending, "invalid_api_key");
        gateway(&fleet, 0).assert_answers(&Chat::new(1, 2).key("sk-1"));
    }
    let troubles = || fleet.metrics(Role::Gateway).unwrap().get("baton_troubles");
    assert_eq!(troubles(), 1.0);
    write("bank sk-2\n");
    wait_until("the trouble to end", || troubles() == 0.0);
    write("bank sk-2");
    assert!(!wait_to_be_told(&[&admin], "no gateway can start with it"));
    write("bank sk-2\n");
    wait_until("the trouble to end", || troubles() == 0.0);
}

#[test]
fn up_restarts_no_gateway_with_a_file_of_keys_that_has_been_cut_short_since() {
    let keys = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    fs::write(&keys, "bank sk-1\n").unwrap();
    let fleet = start(&format!("--decode 1 --api-keys {}", keys.display()));
    crash(&fleet, "gateway-0");
    let (api, pid) = (gateway(&fleet, 0), fleet.node("gateway-0").unwrap().pid);
    fs::write(&keys, "bank sk-").unwrap();
    signal(pid, Signal::KILL).unwrap();
    thread::sleep(Duration::from_secs(2));
    assert_eq!(fleet.node("gateway-0").unwrap().pid, pid, "it started with half a key");
    fs::write(&keys, "bank sk-2\n").unwrap();
    wait_until("its restart", || fleet.node("gateway-0").unwrap().pid != pid);
    wait_until("its health", || api.get("/health").status == 200);
    api.assert_answers(&Chat::new(1, 2).key("sk-2"));
}

#[test]
fn up_restarts_a_gateway_once_a_bad_edit_of_its_keys_has_been_undone() {
    let keys = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    fs::write(&keys, "bank sk-1\n").unwrap();
    let fleet = start(&format!("--decode 1 --api-keys {}", keys.display()));
    fs::write(&keys, "bank\n").unwrap();
    thread::sleep(Duration::from_secs(1));
    fs::write(&keys, "bank sk-1\n").unwrap();
    crash(&fleet, "gateway-0");
}

#[test]
fn a_lost_etcd_is_a_trouble_until_it_is_back() {
    let [mut etcd] = Etcd::cluster();
    let gateway = Lone::start(&format!("gateway {}", etcd.flags()));
    etcd.wait_for_members(1);
    etcd.kill();
    assert!(!wait_to_be_told(&[&gateway.admin], "etcd cannot be used"));
    etcd.start();
    wait_until("the trouble to end", || gateway.metrics().unwrap().get("baton_troubles") == 0.0);
}

#[test]
fn a_replica_that_a_gateway_cannot_reach_is_a_trouble_until_it_can() {
    let ([etcd], mut table) = (Etcd::cluster(), Table::start(""));
    let typo = format!("{}:7400", own_loopback());
    let mistyped = table.flag().replace(&table.addresses[2], &typo);
    let [wrong, right] =
        [mistyped, table.flag()].map(|it| Lone::start(&format!("gateway {it} {}", etcd.flags())));
    let missing = |address| format!("no replica of its ID table answers at {address}");
    wait_to_be_told(&[&wrong.admin], &missing(&typo));

    table.replicas.pop();
    wait_to_be_told(&[&right.admin], &missing(&table.addresses[2]));
    table.replicas.push(table.replica(2));
    wait_until("the trouble to end", || right.metrics().unwrap().get("baton_troubles") == 0.0);
}

#[test]
fn a_gateway_that_has_dropped_out_of_etcd_is_a_trouble() {
    let [etcd] = Etcd::cluster();
    let table = Table::start(&etcd.flags());
    let lost = format!("gateway --name lost --etcd http://{}:1 {}", own_loopback(), table.flag());
    let _gateway = Lone::start(&lost);
    assert!(!wait_to_be_told(&["--etcd", &etcd.url()], "lost runs, and etcd does not list it"));
}

#[test]
fn a_gateway_that_has_dropped_out_of_etcd_is_a_trouble_beside_its_namesake() {
    let [etcd] = Etcd::cluster();
    let table = Table::start(&etcd.flags());
    let _gateways = [etcd.flags(), format!("--etcd http://{}:1", own_loopback())]
        .map(|it| Lone::start(&format!("gateway --name twin {it} {}", table.flag())));
    etcd.wait_for_members(4);
    let said = wait_for("both leases", || {
        let output = Command::new(BATON).args(["status", "--etcd", &etcd.url()]).output();
        String::from_utf8(output.unwrap().stdout).ok().filter(|it| it.contains("2 gateways'"))
    });
    assert!(said.contains("etcd does not list it"), "it was missed");
}

#[test]
fn a_gateway_that_lists_one_replica_under_two_names_has_a_trouble() {
    let ([etcd], table) = (Etcd::cluster(), Table::start(""));
    let (alias, typo) = (Relay::to(&table.addresses[1]), format!("{}:7400", own_loopback()));
    let [aliased, mistyped] = [&alias.address.to_string(), &typo].map(|third| {
        let ids = table.flag().replace(&table.addresses[2], third);
        Lone::start(&format!("gateway {ids} {}", etcd.flags()))
    });
    wait_to_be_told(&[&mistyped.admin], &format!("ID table answers at {typo}"));
    // A busy machine can give it a passing one.
    for _ in 0..10 {
        thread::sleep(Duration::from_secs(2));
        let troubles = aliased.metrics().unwrap().get("baton_troubles");
        assert!(troubles > 0.0, "one replica counted as two");
    }
}

//! `baton bench` against real processes.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
    thread::{self, sleep},
    time::{Duration, Instant},
};

use baton_lab::fleet::{Fleet, Role, Signal, signal};
use serde_json::Value;

const BATON: &str = env!("CARGO_BIN_EXE_baton");

/// The JSON report of a run that must succeed.
fn bench(directory: &Path, arguments: &str) -> Value {
    let mut command = Command::new(BATON);
    command.current_dir(directory).arg("bench").args(arguments.split(' ')).arg("--json");
    let output = command.output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&output.stderr));
    let (report, last_line) = text.trim_end().split_once('\n').unwrap();
    assert!(last_line.starts_with("good=") && last_line.ends_with(" wrong=0"), "{last_line}");
    serde_json::from_str(report).unwrap()
}

#[test]
fn every_kind_of_client_in_a_trace_is_acted_out_over_both_protocols() {
    let directory = tempfile::tempdir().unwrap();
    let conducts = [
        r#""output_length":20,"tenant":"acme""#,
        r#""output_length":20,"priority":"batch""#,
        r#""output_length":20,"retry_after_tokens":5"#,
        r#""output_length":20,"duplicate_after_ms":50"#,
        r#""output_length":20,"read_stall_ms":700"#,
        r#""output_length":4000,"timeout_ms":100"#,
        r#""output_length":4000,"cancel_after_ms":100,"cancel_by":"close""#,
        r#""output_length":4000,"cancel_after_ms":100,"cancel_by":"api""#,
    ];
    let line = |it| format!("{{\"timestamp\":0,\"input_length\":600,\"hash_ids\":[0,1],{it}}}\n");
    fs::write(directory.path().join("trace"), conducts.map(line).concat()).unwrap();
    fs::write(directory.path().join("keys"), "acme sesame\nother mellon\n").unwrap();

    let run = "--trace=trace --api-keys=keys --duration=1 --warmup=0 --prefill=1 --decode=1";
    for flags in ["", " --http2", " --sampled"] {
        let report = bench(directory.path(), &format!("{run}{flags}"));
        let fates = ["requests", "complete", "ended_early"].map(|fate| report[fate].as_u64());
        assert_eq!(fates, [7, 4, 3].map(Some), "{report}");
        assert_eq!(report["batch"]["requests"], 1, "{report}");
        assert_eq!(report["promises"][2]["status"], "held");
    }
}

#[test]
fn shards_add_up_to_one_run() {
    let fleet = Fleet::start(BATON.as_ref(), ["--decode=1", "--profile=instant"]).unwrap();
    let directory = fleet.state_dir();
    let run = "--state-dir=. --seed=5 --rate=100 --duration=1 --warmup=0";
    let shard = |index| bench(directory, &format!("{run} --shard={index}/2 --out=shard-{index}"));
    let requests = |report: Value| report["requests"].as_u64().unwrap();

    let parts = requests(shard(0)) + requests(shard(1));
    assert_eq!(requests(bench(directory, "merge shard-0 shard-1")), parts);
    assert_eq!(requests(bench(directory, &format!("{run} --threads=4"))), parts);
}

#[test]
fn extra_traffic_comes_only_when_asked_for_and_pools_are_watched_throughout() {
    let directory = tempfile::tempdir().unwrap();
    let run = "--mix=fixed --output-tokens=5 --rate=20 --duration=3 --warmup=0 --decode=1";
    let report = bench(directory.path(), &format!("{run} --extra=1..2=doomed:10 --watch-pools"));
    let sent = [0, 1, 2].map(|second| report["timeline"][second]["sent"].as_u64().unwrap());
    assert_eq!(sent.map(|count| count > 100), [false, true, false], "{sent:?}");
    assert!(report["timeline"][1]["slowest_cancel_ms"].as_u64() > Some(0), "{report}");
    assert_eq!(report["pools"].as_array().unwrap().len(), 3);
}

#[test]
fn clients_of_a_gateway_that_goes_silent_resume_at_a_spare() {
    let fleet = Fleet::start(BATON.as_ref(), ["--gateways=3", "--decode=2"]).unwrap();
    let [first, spare, _] = fleet.nodes_of(Role::Gateway).unwrap().try_into().unwrap();
    let [url, spare_url] = [&first, &spare].map(|node| node.url.clone().unwrap());
    let run = format!(
        "--url={url} --spare-url={spare_url} --reconnect --cut-off=0..30 --http2 --mix=fixed \
         --output-tokens=100 --rate=20 --duration=4 --warmup=0 --mark=0=frozen"
    );
    let report = thread::scope(|scope| {
        let report = scope.spawn(|| bench(fleet.state_dir(), &run));
        while first.metrics().unwrap().get("baton_requests_open") < 10.0 && !report.is_finished() {
            sleep(Duration::from_millis(10));
        }
        signal(first.pid, Signal::STOP).unwrap();
        report.join().unwrap()
    });
    assert_eq!(report["complete"], report["requests"], "{report}");
    assert!(report["episodes"][0]["longest_pause_ms"].as_u64() > Some(300), "{report}");
}

#[test]
fn a_request_that_fails_is_logged_with_its_gateway_and_its_error() {
    let fleet = Fleet::start(BATON.as_ref(), ["--decode=1"]).unwrap();
    let directory = fleet.state_dir();
    let line = |tokens| format!(r#"{{"timestamp":0,"input_length":9,"output_length":{tokens}}}"#);
    fs::write(directory.join("trace"), [5, 300_000].map(line).join("\n")).unwrap();
    let run = "--state-dir=. --trace=trace --duration=1 --warmup=0 --misses=misses";
    assert_eq!(bench(directory, run)["failed"]["Error(InvalidRequest)"], 1);

    let log = fs::read_to_string(directory.join("misses")).unwrap();
    let lines = log.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
    let [failed] = Vec::from_iter(lines.filter(|it| it["failed"] == true)).try_into().unwrap();
    assert!(failed["id"].is_string() && failed["max_tokens"] == 300_000, "{failed}");
    assert_eq!(failed["tries"][0]["gateway"], fleet.gateways().unwrap()[0].host);
    assert!(failed["tries"][0]["error"].as_str().unwrap().starts_with("400 "), "{failed}");
}

#[test]
fn a_killed_benchmark_takes_its_fleet_with_it() {
    let directory = tempfile::tempdir().unwrap();
    let mut bench = Command::new(BATON)
        .args(["bench", "--prefill=1", "--decode=1"])
        .env("TMPDIR", directory.path())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(bench.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("seed")), "the benchmark did not start");
    let state_dir = fs::read_dir(directory.path()).unwrap().next().unwrap().unwrap().path();
    let processes = Fleet::attach(&state_dir).unwrap().processes().unwrap();

    bench.kill().unwrap();
    bench.wait().unwrap();
    let began = Instant::now();
    while processes.iter().any(|process| process.cpu().is_some()) {
        assert!(began.elapsed() < Duration::from_secs(30), "the fleet is still running");
        sleep(Duration::from_millis(10));
    }
    while state_dir.exists() {
        assert!(began.elapsed() < Duration::from_secs(30), "its answers are still on the disk");
        sleep(Duration::from_millis(10));
    }
}

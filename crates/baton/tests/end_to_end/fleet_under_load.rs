//! What an operator does to a fleet while it serves.
//!
//! Every day these run small and short, and judge correctness. With `BATON_FULL_LENGTH=1` they run
//! on 4 prefill and 16 decode nodes, judge speed too, and print the figures in
//! `journal/restarts-under-load.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};
use std::{env, fs};

use baton_lab::check::Status;
use baton_lab::client::{Protocol, Target};
use baton_lab::fleet::{Fleet, Node, Role, Signal, signal};
use baton_lab::load::{Load, Tally};
use baton_lab::traffic::{Lane, Mix, PEAK_RATE, Traffic};
use baton_runtime::{Purpose, Secret, net};
use tempfile::NamedTempFile;
use tokio::runtime::Runtime;

use crate::support::{
    Chat, ENDLESS, Etcd, Lone, SECRET, Table, gateway, peers_up, start, wait_for, wait_until,
    wait_until_idle,
};

fn is_full_length() -> bool {
    env::var_os("BATON_FULL_LENGTH").is_some()
}

fn sized<T>(short: T, full: T) -> T {
    if is_full_length() { full } else { short }
}

fn pause(short_ms: u64, full_ms: u64) {
    sleep(Duration::from_millis(sized(short_ms, full_ms)));
}

/// The table has the fleet's file of secrets, and is not on its list.
fn start_on_etcd() -> (Etcd, Table, Fleet) {
    let [etcd] = Etcd::cluster();
    let table = Table::start(&format!("--secret-file {}", etcd.file("secret").display()));
    let size = sized("--gateways 2 --prefill 2 --decode 2", "--gateways 3 --prefill 4 --decode 16");
    let fleet = start(&format!("{size} {} {}", etcd.flags(), table.flag()));
    wait_until_linked(&fleet);
    (etcd, table, fleet)
}

fn workers(fleet: &Fleet) -> usize {
    fleet.nodes().unwrap().iter().filter(|node| node.role.is_worker()).count()
}

fn wait_until_linked(fleet: &Fleet) {
    for gateway in fleet.nodes_of(Role::Gateway).unwrap() {
        wait_until("every link", || peers_up(&gateway).len() >= workers(fleet));
    }
}

#[derive(PartialEq)]
enum Clients {
    GiveUp,
    Retry,
}

/// Runs `operate` at load 0.7 of the peak mix, and requires that no client notices.
fn under_load(fleet: &Fleet, clients: Clients, operate: impl FnOnce()) {
    let (traffic, retry) = (Traffic::Mix(Mix::Peak), clients == Clients::Retry);
    let target = Target {
        gateways: fleet.gateways().unwrap(),
        protocol: Protocol::Http1,
        models: vec![baton_model::NAME.into()],
        keys: traffic.tenants(),
        check: baton_lab::client::Check::Exact,
        reconnect: retry,
        skip_broken: false,
        retry_unavailable: retry,
        failover: Default::default(),
        control_port: None,
    };
    let (start, window) = (Instant::now(), Duration::ZERO..Duration::from_secs(600));
    let load = Load {
        target,
        start,
        window,
        drain: Duration::ZERO,
        concurrency: None,
        keep_records: false,
        misses: None,
    };
    let rate = 0.7 * PEAK_RATE * fleet.nodes_of(Role::Decode).unwrap().len() as f64;
    let (is_over, tokens_max) = (Arc::new(AtomicBool::new(false)), sized(50, u32::MAX));
    let seen = is_over.clone();
    let plans =
        traffic.plans(1, rate, Lane::WHOLE).take_while(move |_| !seen.load(Ordering::Relaxed));
    let plans = plans.map(move |mut plan| {
        plan.max_tokens = plan.max_tokens.min(tokens_max);
        plan
    });
    let running = load.start(vec![Box::new(plans)]).unwrap();

    pause(1000, 30_000);
    operate();
    pause(500, 5000);
    is_over.store(true, Ordering::Relaxed);
    let Tally { score, checker, .. } = running.join();
    println!(
        "requests={} failed={:?} busy={} wrong={} resumed={} good={:.2}% gap_max={:?} late_max={:?}",
        score.requests,
        score.failed,
        score.busy,
        checker.wrong(),
        checker.further_connections,
        score.good.percent().unwrap_or(0.0),
        score.gaps.max(),
        // If the clients sent late, they were short of processor time themselves.
        score.lateness.max(),
    );
    assert!(
        score.complete > 0 && score.failed.is_empty() && score.streaming + score.unfinished == 0
    );
    assert_eq!(checker.wrong(), 0, "{:?}", checker.examples);
    if is_full_length() {
        checker.verdicts().iter().for_each(|verdict| println!("{verdict}"));
        let held = checker.verdicts().iter().all(|verdict| verdict.status != Status::Broken);
        assert!(held, "{:?}", checker.examples);
        assert_eq!(score.busy, 0);
    }
    wait_until_idle(fleet);
}

/// Drains a node, and waits until `baton up` has started it again and it is back at work.
fn restart(fleet: &Fleet, node: &Node) {
    let began = Instant::now();
    signal(node.pid, Signal::TERM).unwrap();
    wait_until("a new process", || fleet.node(&node.name).unwrap().pid != node.pid);
    wait_until_linked(fleet);
    println!("{} was back in {:.1?}", node.name, began.elapsed());
    pause(100, 2000);
}

#[test]
fn no_request_fails_while_etcd_is_down_or_when_it_comes_back_empty() {
    let (mut etcd, _table, fleet) = start_on_etcd();
    let members = fleet.nodes().unwrap().len();
    under_load(&fleet, Clients::GiveUp, || {
        etcd.kill();
        pause(2000, 60_000);
        etcd.start();
        etcd.wait_for_members(members);
        // Long enough, at full length, for any lease that was not taken up again to run out.
        pause(0, 25_000);
        assert_eq!(etcd.members(), Some(members));

        etcd.kill();
        etcd.wipe();
        etcd.start();
        let began = Instant::now();
        etcd.wait_for_members(members);
        println!("everyone had registered again in {:.1?}", began.elapsed());
        // And here, for the gateways' grace to run out.
        pause(0, 35_000);

        let mut newcomer = Lone::start(&format!("prefill {}", etcd.flags()));
        for gateway in fleet.nodes_of(Role::Gateway).unwrap() {
            wait_until("the watch to work again", || {
                peers_up(&gateway).len() == workers(&fleet) + 1
            });
        }
        newcomer.drain();
        newcomer.wait_for_exit();
    });
}

#[test]
fn a_rolling_restart_of_every_worker_fails_no_request() {
    let (_etcd, _table, fleet) = start_on_etcd();
    let workers = fleet.nodes().unwrap().into_iter().filter(|node| node.role != Role::Gateway);
    under_load(&fleet, Clients::GiveUp, || workers.for_each(|node| restart(&fleet, &node)));
}

#[test]
fn a_rolling_restart_of_the_gateways_loses_nothing_for_clients_that_retry() {
    let (_etcd, _table, fleet) = start_on_etcd();
    let gateways = fleet.nodes_of(Role::Gateway).unwrap();
    under_load(&fleet, Clients::Retry, || gateways.iter().for_each(|node| restart(&fleet, node)));
}

#[test]
fn a_new_machine_takes_its_share() {
    let (etcd, _table, fleet) = start_on_etcd();
    let machines = fleet.nodes_of(Role::Decode).unwrap().len() as f64;
    under_load(&fleet, Clients::GiveUp, || {
        let began = Instant::now();
        let mut newcomer = Lone::start(&format!("decode {}", etcd.flags()));
        let streams = wait_for("the new machine's share", || {
            let mean = fleet.metrics(Role::Decode).unwrap().get("baton_streams") / machines;
            let streams = newcomer.metrics().unwrap().get("baton_streams");
            (streams > 0.0 && streams >= 0.9 * mean).then_some(streams)
        });
        println!("{streams} streams, nine tenths of the others' mean, in {:.1?}", began.elapsed());
        assert!(!is_full_length() || began.elapsed() < Duration::from_secs(5));
        newcomer.drain();
        newcomer.wait_for_exit();
    });
}

#[test]
fn the_secret_is_changed_and_no_request_fails_or_loses_its_name() {
    let (etcd, table, fleet) = start_on_etcd();
    let write = |text: &str| {
        fs::write(etcd.file("next"), format!("{text}\n")).unwrap();
        fs::rename(etcd.file("next"), etcd.file("secret")).unwrap();
    };
    let secrets = |node: &Node| node.status().unwrap()["secrets"].clone();
    under_load(&fleet, Clients::GiveUp, || {
        let chat = Chat::new(1, ENDLESS);
        let stream = gateway(&fleet, 0).open(&chat);
        let mut previous = SECRET.to_owned();
        for lines in [format!("{SECRET}\nnew"), format!("new\n{SECRET}"), "new".into()] {
            let replicas = table.replicas.iter().map(|replica| Node::clone(replica));
            let nodes = Vec::from_iter(fleet.nodes().unwrap().into_iter().chain(replicas));
            let text = format!("salt {SECRET}\n{lines}");
            let before = secrets(&nodes[0]);
            write(&text);
            nodes.iter().for_each(|node| signal(node.pid, Signal::HUP).unwrap());
            wait_until("every node to have it", || nodes.iter().all(|it| secrets(it) != before));
            // A NIC does not say which secrets it has.
            sleep(Duration::from_secs(2));
            // Old connections would prove nothing, so each step makes new ones.
            restart(&fleet, &fleet.node("prefill-0").unwrap());

            // A node that is still a step behind.
            fs::write(etcd.file("behind"), std::mem::replace(&mut previous, text) + "\n").unwrap();
            let flags =
                format!("{} --secret-file {}", etcd.access(), etcd.file("behind").display());
            let mut behind = Lone::start(&format!("gateway {flags} {}", table.flag()));
            wait_until("every link", || peers_up(&behind).len() == workers(&fleet));
            behind.ready_api().assert_answers(&Chat::new(2, 4));
            behind.drain();
            behind.wait_for_exit();
        }

        let newcomer = Lone::start(&format!("gateway {} {}", etcd.flags(), table.flag()));
        wait_until("the cancel to be heard by all", || newcomer.ready_api().cancel(&chat) == 200);
        chat.assert_cut_short(&stream.answer(), "cancelled");

        let kept = secrets(&newcomer);
        write("no salt");
        newcomer.wait_for_log("the salt cannot change");
        assert_eq!(secrets(&newcomer), kept);
        let outdated = Lone::start(&format!("gateway {} {}", etcd.access(), table.flag()));
        outdated.wait_for_log("not signed with the cluster secret");
        assert!(peers_up(&outdated).is_empty());
    });
    let runtime = Runtime::new().unwrap();
    let text = format!("salt {SECRET}\nnew");
    write(&text);
    let latest = Secret::of_file(&etcd.file("secret"), &text).unwrap();
    for nic in fleet.nodes().unwrap().iter().filter_map(|node| node.nic_address.as_deref()) {
        let admits =
            |secret| runtime.block_on(net::dial(nic, &secret, Purpose::writes_to(nic))).is_ok();
        assert!(admits(latest.clone()) && !admits(Secret::new(SECRET)));
    }
}

#[test]
fn a_nic_takes_the_secret_that_sighup_has_made_its_worker_take() {
    let file = NamedTempFile::new().unwrap().into_temp_path();
    fs::write(&file, SECRET).unwrap();
    let fleet = start(&format!("--decode 1 --secret-file {}", file.display()));
    let (decode, runtime) = (fleet.node("decode-0").unwrap(), Runtime::new().unwrap());
    let nic = decode.nic_address.as_deref().unwrap();
    let admits =
        |secret| runtime.block_on(net::dial(nic, &secret, Purpose::writes_to(nic))).is_ok();
    assert!(admits(Secret::new(SECRET)));

    // It is still open for writing, so it is taken only on request.
    let (text, _writer) = (format!("salt {SECRET}\nnew\n"), fs::File::create(&file).unwrap());
    fs::write(&file, &text).unwrap();
    wait_until("the new secret", || {
        signal(decode.pid, Signal::HUP).unwrap();
        admits(Secret::of_file(&file, &text).unwrap())
    });
    assert!(!admits(Secret::new(SECRET)));
    assert_eq!(fleet.node("decode-0").unwrap().nic_pid, decode.nic_pid);
}

#[test]
fn a_key_is_revoked_and_a_bad_file_of_keys_changes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let [path, next] = ["keys", "next"].map(|name| directory.path().join(name));
    let tenants = Traffic::Mix(Mix::Peak).tenants();
    let write = |last_line: &str| {
        let lines = String::from_iter(tenants.iter().map(|it| format!("{it} {it}\n")));
        fs::write(&next, lines + last_line + "\n").and_then(|()| fs::rename(&next, &path)).unwrap();
    };
    write("acme old");
    let fleet = start(&format!("--decode 2 --api-keys {}", path.display()));
    let ending = |key| gateway(&fleet, 0).ask(&Chat::new(1, 2).key(key)).ending;
    under_load(&fleet, Clients::GiveUp, || {
        gateway(&fleet, 0).assert_answers(&Chat::new(1, 2).key("old"));
        write("acme new");
        signal(fleet.node("gateway-0").unwrap().pid, Signal::HUP).unwrap();
        wait_until("the old key to fail", || ending("old") == "invalid_api_key");
        write("three words here");
        sleep(Duration::from_secs(2));
        gateway(&fleet, 0).assert_answers(&Chat::new(1, 2).key("new"));
    });
}

//! Nodes that find each other through etcd, and hosts that each run some of them.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::Command;

use baton_lab::fleet::{Fleet, Role, Signal, signal};
use rustix::fs::OFlags;
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::support::{
    Chat, ENDLESS, Etcd, Lone, baton, complaint, gateway, installed, output, own_loopback,
    peers_up, start, wait_for, wait_until,
};

/// Lists each node's address under that name.
pub(crate) fn list(file: &NamedTempFile, nodes: &[(&str, &Lone)]) {
    let entry = |(name, node): &(&str, &Lone)| json!({"name": name, "role": node.role, "address": node.address("listen")});
    fs::write(file, Value::from_iter(nodes.iter().map(entry)).to_string()).unwrap();
}

pub(crate) fn gateway_with(members: &NamedTempFile, name: &str) -> Lone {
    Lone::start(&format!("gateway --name {name} --members {}", members.path().display()))
}

#[test]
fn a_stale_list_that_swaps_two_gateways_loses_no_cancel() {
    let [stale, right] = [(); 2].map(|()| NamedTempFile::new().unwrap());
    let [p, d] = ["prefill --name p", "decode --name d"].map(Lone::start);
    let [b, c, e, f] = ["b", "c", "e", "f"].map(|name| gateway_with(&right, name));
    let rest = [("p", &p), ("d", &d), ("e", &e), ("f", &f)];
    list(&right, &[&rest[..], &[("b", &b), ("c", &c)]].concat());
    let streams = [(); 40].map(|()| {
        let chat = Chat::new(1, 400);
        (b.ready_api().open(&chat), chat)
    });

    let a = gateway_with(&stale, "a");
    list(&stale, &[&rest[..], &[("a", &a), ("b", &c), ("c", &b)]].concat());
    for (_, chat) in &streams {
        wait_until("the cancel to be heard by all", || a.ready_api().cancel(chat) == 200);
    }
    for (stream, chat) in streams {
        chat.assert_cut_short(&stream.answer(), "cancelled");
    }
}

#[test]
fn a_link_leads_only_to_the_node_that_is_listed_and_follows_its_address() {
    let members = NamedTempFile::new().unwrap();
    let [old, new, other] =
        ["old", "old", "other"].map(|it| Lone::start(&format!("decode --name {it}")));
    let gateway = gateway_with(&members, "gateway");
    let is_linked = |node: &Lone| node.metrics().unwrap().get("baton_links") == 1.0;
    list(&members, &[("old", &other)]);
    gateway.wait_for_log("another node answers at that address");
    assert!(peers_up(&gateway).is_empty());

    list(&members, &[("old", &old)]);
    wait_until("a link", || is_linked(&old));
    list(&members, &[("old", &new)]);
    wait_until("the link to move", || is_linked(&new) && !is_linked(&old));
}

#[test]
fn nodes_may_start_before_etcd_and_a_gateway_is_not_ready_without_the_list() {
    let [mut etcd] = Etcd::cluster();
    etcd.kill();
    let [gateway, _prefill, _decode] = ["gateway", "prefill", "decode"]
        .map(|role| Lone::start(&format!("{role} --advertise localhost {}", etcd.flags())));
    gateway.wait_for_log("cannot use etcd");
    assert_eq!(gateway.api().get("/health").status, 503);
    // The table knows who has an ID, so a cancel needs no list.
    let cancelled = Chat::new(1, 1);
    wait_until("a cancel to be confirmed", || gateway.api().cancel(&cancelled) == 200);

    etcd.start();
    gateway.ready_api().assert_answers(&Chat::new(2, 4));
    assert_eq!(gateway.api().ask(&cancelled).ending, "cancelled");
    assert!(peers_up(&gateway).iter().all(|name| name.contains("@localhost:")));
}

#[test]
fn a_node_leaves_the_list_when_it_drains_and_when_its_lease_runs_out() {
    let [etcd] = Etcd::cluster();
    let [gateway, mut drained, killed] = ["gateway", "decode", "prefill"]
        .map(|role| Lone::start(&format!("{role} {}", etcd.flags())));
    etcd.wait_for_members(3);
    drained.drain();
    drained.wait_for_exit();
    assert_eq!(etcd.members(), Some(2));

    drop(killed);
    let peers = || gateway.status().unwrap()["peers"].as_array().unwrap().len();
    wait_until("the gateway to forget both", || peers() == 0);
    etcd.wait_for_members(1);
}

#[test]
fn a_record_that_is_deleted_comes_back() {
    let [etcd] = Etcd::cluster();
    let _node = Lone::start(&format!("prefill {}", etcd.flags()));
    etcd.wait_for_members(1);
    assert_eq!(etcd.control("del --prefix baton/").unwrap().trim(), "1");
    etcd.wait_for_members(1);
}

#[test]
fn a_gateway_moves_to_another_endpoint_when_its_own_freezes() {
    let servers = Etcd::cluster::<3>();
    let urls = servers.each_ref().map(Etcd::url).join(",");
    let gateway = Lone::start(&format!("gateway --etcd {urls}"));
    let mut newcomers = Vec::new();
    // Whichever server it watches, that one's turn comes.
    for frozen in &servers {
        signal(frozen.pid(), Signal::STOP).unwrap();
        newcomers.push(Lone::start(&format!("prefill --etcd {urls}")));
        wait_until("the newcomer", || peers_up(&gateway).len() == newcomers.len());
        signal(frozen.pid(), Signal::CONT).unwrap();
    }
}

#[test]
fn cancels_and_duplicates_reach_open_streams_while_gateways_join_and_leave() {
    let [etcd] = Etcd::cluster();
    let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let join = || Lone::start(&format!("gateway --drain-timeout 1h {}", etcd.flags()));
    let mut old = join();
    for _ in 0..3 {
        let chat = Chat::new(1, ENDLESS);
        let stream = old.ready_api().open(&chat);
        old.drain();
        let new = join();
        let mut duplicate = new.ready_api().open(&chat);
        assert!(chat.expected().starts_with(&duplicate.read_events(2).text));
        assert_eq!(new.api().ask(&chat.with("max_tokens", 1)).ending, "conflict");

        wait_until("the cancel to be heard by all", || new.api().cancel(&chat) == 200);
        chat.assert_cut_short(&stream.answer(), "cancelled");
        assert_eq!(duplicate.answer().ending, "cancelled");
        old.wait_for_exit();
        old = new;
    }
}

#[test]
fn hosts_that_each_run_some_roles_make_one_fleet() {
    let [etcd] = Etcd::cluster();
    let host = |name: &str, counts: &str| {
        let flags = etcd.flags();
        start(&format!("--host {name} --base-port 0 --insecure-without-api-keys {counts} {flags}"))
    };
    let workers = host("127.0.0.2", "--gateways 0 --prefill 1 --decode 2 --faults");
    let front = host("localhost", "--gateways 1 --prefill 0 --decode 0");
    assert_eq!(workers.nodes_of(Role::Decode).unwrap()[1].name, "127.0.0.2-decode-1");
    gateway(&front, 0).assert_answers(&Chat::new(2, 4));

    let on = |host: &Fleet, arguments: &str| {
        baton(&format!("{arguments} --state-dir {}", host.state_dir().display()))
    };
    let succeeds = |host, arguments: &str| on(host, arguments).output().unwrap().status.success();
    let bench = "bench --mix fixed --output-tokens 4 --rate 20 --duration 1 --warmup 0";
    assert!(succeeds(&workers, "fault delay-writes --up-to 5ms"));
    assert!(succeeds(&front, bench));
    assert!(succeeds(&workers, &format!("{bench} --url http://{}", gateway(&front, 0).address)));
    assert!(complaint(&mut on(&workers, bench)).contains("no gateway"));
}

#[test]
fn a_host_that_is_told_to_stop_hands_its_streams_to_another() {
    let [etcd] = Etcd::cluster();
    let leaving = start(&format!("--gateways 0 --prefill 0 --decode 1 {}", etcd.flags()));
    let staying = start(&format!("--decode 0 {}", etcd.flags()));
    let chat = Chat::new(1, 100);
    let stream = gateway(&staying, 0).open(&chat);
    let _successor = Lone::start(&format!("decode {}", etcd.flags()));
    etcd.wait_for_members(4);

    let up = leaving.processes().unwrap().into_iter().find(|process| process.role == "up");
    signal(up.unwrap().pid, Signal::TERM).unwrap();
    wait_until("`up` to finish", || leaving.nodes().is_err());
    assert_eq!(etcd.members(), Some(3));
    chat.assert_answered(&stream.answer());
}

#[test]
fn a_fleet_runs_on_an_etcd_that_demands_tls_and_a_login_and_status_finds_it_there() {
    let (etcd, stranger) = (Etcd::guarded(), Etcd::guarded());
    let _workers = start(&format!("--gateways 0 --decode 2 {}", etcd.flags()));
    let gateway = Lone::start(&format!("gateway {}", etcd.flags()));
    gateway.ready_api().assert_answers(&Chat::new(2, 4));
    let status = |access: &str| baton(&format!("status {access}"));
    wait_until("status to find every node", || {
        let said = status(&etcd.access()).output().unwrap().stdout;
        String::from_utf8(said).unwrap().contains("4 of 4 nodes ready")
    });

    fs::write(stranger.file("login"), "baton:a guess").unwrap();
    for (file, reason) in [
        ("login", "authentication failed"),
        ("client.pem", "invalid peer certificate"),
        ("server.", ""),
    ] {
        let [ours, theirs] = [&etcd, &stranger].map(|it| it.file(file).display().to_string());
        let said = complaint(&mut status(&etcd.access().replace(&ours, &theirs)));
        assert!(said.contains("cannot read the list") && said.contains(reason), "{said}");
    }
}

#[test]
fn a_fleet_whose_logins_all_come_at_once_is_not_locked_out_of_etcd() {
    const NODES: usize = 10;
    // On one core, and at eight times the usual cost, they are as much work as 80 nodes.
    let mut etcd = Etcd::guarded();
    etcd.kill();
    etcd.settings = &[("GOMAXPROCS", "1"), ("ETCD_BCRYPT_COST", "13")];
    etcd.start();
    etcd.wait_for_members(0);
    for order in ["user add slow:sesame", "user grant-role slow baton"] {
        etcd.control(order).expect(order);
    }
    fs::write(etcd.file("login"), "slow:sesame\n").unwrap();
    let _nodes = [(); NODES].map(|()| Lone::start(&format!("decode --pages 200 {}", etcd.flags())));
    etcd.wait_for_members(NODES);
}

#[test]
fn nodes_with_a_login_register_with_an_etcd_that_comes_back_empty() {
    for is_guarded_again in [false, true] {
        let mut etcd = Etcd::guarded();
        // The node's token is then of a place in the log that the new etcd has not reached.
        (0..20).for_each(|_| _ = etcd.control("put other 1").unwrap());
        let node = Lone::start(&format!("decode {}", etcd.flags()));
        etcd.wait_for_members(1);
        signal(node.pid, Signal::STOP).unwrap();
        etcd.kill();
        etcd.wipe();
        etcd.start();
        if is_guarded_again {
            etcd.demand_a_login();
        }
        signal(node.pid, Signal::CONT).unwrap();
        etcd.wait_for_members(1);
    }
}

#[test]
fn health_fails_if_only_some_workers_encrypt_pages() {
    let [etcd] = Etcd::cluster();
    let node = |flags: &str| Lone::start(&format!("{flags} {}", etcd.flags()));
    let (gateway, prefill) = (node("gateway"), node("prefill"));
    let decode = node("decode --insecure-plaintext-pages");
    decode.assert_unready("no worker for the other stage has 256 bytes a page, in plain text");
    prefill.assert_unready("others have 256 bytes a page, in plain text");
    gateway.assert_unready("1 linked with 256 bytes a page, in plain text");
}

#[test]
fn a_workers_health_fails_if_its_nic_is_not_at_the_advertised_address() {
    let [etcd] = Etcd::cluster();
    let node = |flags: &str| Lone::start(&format!("{flags} --roles fixed {}", etcd.flags()));
    let _gateway = Lone::start(&format!("gateway {}", etcd.flags()));
    let nowhere = format!("--nic-advertise {}:1", own_loopback());
    // Nobody sends pages to a worker that only prefills.
    let sound = [node(&format!("prefill {nowhere}")), node("decode")];
    for worker in &sound {
        wait_until("a worker to be ready", || worker.status().is_ok_and(|it| it["ready"] == true));
    }
    let lost = node(&format!("decode {nowhere}"));
    lost.assert_unready("check --nic-advertise");
}

/// A worker that is elastic can decode, but is given nothing while one that was started for it seems to.
#[test]
fn a_gateways_health_fails_if_no_nic_can_be_reached() {
    for roles in ["fixed", "elastic"] {
        let [etcd] = Etcd::cluster();
        let node = |flags: &str| Lone::start(&format!("{flags} --roles {roles} {}", etcd.flags()));
        let nowhere = format!("{}:1", own_loopback());
        let (prefill, lost) = (node("prefill"), node(&format!("decode --nic-advertise {nowhere}")));
        let gateway = Lone::start(&format!("gateway {}", etcd.flags()));
        let is_ready = || prefill.status().is_ok_and(|it| it["ready"] == true);
        wait_until("the sound worker to be ready", is_ready);
        lost.assert_unready("check --nic-advertise");
        gateway.assert_unready(&format!("none has reached the NIC at {nowhere}"));

        let _sound = node("decode");
        gateway.ready_api().assert_answers(&Chat::new(1, 2));
    }
}

#[test]
fn a_workers_health_fails_if_it_advertises_another_workers_nic() {
    let [etcd] = Etcd::cluster();
    let node = |flags: &str| Lone::start(&format!("{flags} --roles fixed {}", etcd.flags()));
    let (gateway, _prefill) = (Lone::start(&format!("gateway {}", etcd.flags())), node("prefill"));
    let sound = node("decode");
    gateway.ready_api();
    let twin = node(&format!("decode --nic-advertise {}", sound.address("nic")));
    twin.assert_unready("check --nic-advertise");
    // Every worker begins so. By the time that a later one has been reached, it has been dialled too.
    let later = node("decode");
    wait_until("a later worker to be ready", || later.status().is_ok_and(|it| it["ready"] == true));
    twin.assert_unready("check --nic-advertise");
}

#[test]
fn a_node_with_other_pages_or_another_secret_is_never_ready_and_says_why() {
    let [etcd] = Etcd::cluster();
    let node = |flags: &str| Lone::start(&format!("{flags} {}", etcd.flags()));
    let (gateway, decode) = (node("gateway"), node("decode"));
    let odd = node("prefill --page-bytes 512");
    let reason = "no worker for the other stage has 512 bytes a page; others have 256 bytes a page";
    odd.assert_unready(reason);
    gateway.assert_unready("1 linked with 256 bytes a page, 1 linked with 512 bytes a page");

    let stranger = |role| {
        let mut command = baton(&format!("{role} --listen 127.0.0.1:0 {}", etcd.access()));
        Lone::run(command.envs([("BATON_SECRET", role), ("BATON_HTTP", "127.0.0.1:0")]))
    };
    let strangers = [
        (stranger("decode"), "the fleet's secret"),
        // The table says so too, and its health check has the latest warning.
        (stranger("gateway"), "cluster secret"),
    ];
    strangers[1].0.wait_for_log("not signed with the cluster secret");

    let _prefill = node("prefill");
    wait_until("decode to be ready", || decode.status().unwrap()["ready"] == true);
    (0..20).for_each(|_| gateway.ready_api().assert_answers(&Chat::new(2, 2)));
    odd.assert_unready(reason);
    strangers.iter().for_each(|(node, reason)| node.assert_unready(reason));
}

/// Returns once a read of `path` hangs, as it does until the result is dropped.
fn hang(path: &Path) -> File {
    let pipe = path.with_added_extension("pipe");
    output(Command::new("mkfifo").arg(&pipe));
    fs::rename(pipe, path).unwrap();
    let mut options = File::options();
    options.write(true).custom_flags(OFlags::NONBLOCK.bits().cast_signed());
    wait_for("a reader", || options.open(path).ok())
}

#[test]
fn a_gateway_serves_while_its_file_of_members_hangs_and_then_follows_it_again() {
    let [members, next] = [(); 2].map(|()| NamedTempFile::new().unwrap());
    let [p, d, e] = ["prefill --name p", "decode --name d", "decode --name e"].map(Lone::start);
    list(&members, &[("p", &p), ("d", &d)]);
    let gateway = gateway_with(&members, "g");
    gateway.ready_api();
    let hung = hang(members.path());
    wait_until("its admin port", || gateway.status().is_ok());
    gateway.api().assert_answers(&Chat::new(1, 2).without("x-request-id"));

    list(&next, &[("p", &p), ("d", &d), ("e", &e)]);
    fs::rename(&next, &members).unwrap();
    drop(hung);
    wait_until("the new worker", || peers_up(&gateway).contains(&"e".into()));
}

#[test]
fn a_node_answers_while_a_file_that_it_needs_for_etcd_hangs() {
    let (folder, etcd) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    output(Command::new(installed("python")).args(["-m", "trustme", "--dir"]).arg(folder.path()));
    fs::write(folder.path().join("login"), "baton:sesame\n").unwrap();
    for (scheme, flag, file) in [("http", "login", "login"), ("https", "ca", "client.pem")] {
        let (etcd, path) = (etcd.local_addr().unwrap(), folder.path().join(file));
        let flags = format!("--etcd {scheme}://{etcd} --etcd-{flag} {}", path.display());
        let worker = Lone::start(&format!("decode {flags}"));
        let _hung = hang(&path);
        wait_until("its admin port", || worker.status().is_ok());
    }
}

//! Gateways that are killed, replaced or retired, and what an operator is told meanwhile.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};
use std::{fs, io};

use baton_cluster::membership::{Membership, Servers};
use baton_lab::fleet::{Fleet, Signal, signal};
use baton_protocol::{Life, Member};
use baton_runtime::{Secret, single_threaded_runtime};
use serde_json::json;
use tempfile::NamedTempFile;

use crate::support::{
    BATON, Chat, DEPLOY, ENDLESS, Etcd, Lone, baton, complaint, output, own_loopback, start,
    wait_for, wait_until,
};

const FUTURE_LIFE: u64 = 1 << 46;

/// Two workers, and a list that gateways can join.
enum Stage {
    Etcd { etcd: Etcd, _workers: Fleet },
    File { file: NamedTempFile, workers: Box<[Lone; 2]> },
}

impl Stage {
    fn on_etcd() -> Self {
        let [etcd] = Etcd::cluster();
        let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
        Self::Etcd { etcd, _workers }
    }

    fn on_a_file() -> Self {
        let workers = ["prefill --name prefill", "decode --name decode"].map(Lone::start).into();
        Self::File { file: NamedTempFile::new().unwrap(), workers }
    }

    /// Its file says that `b` has been retired, in a life that no clock has reached.
    fn after_a_life_in_the_future() -> Self {
        let stage = Self::on_a_file();
        let Self::File { file, .. } = &stage else { unreachable!() };
        let b = json!({"name": "b", "role": "gateway", "address": "retired", "life": FUTURE_LIFE});
        fs::write(file, json!([b]).to_string()).unwrap();
        stage
    }

    fn etcd(&self) -> &Etcd {
        let Self::Etcd { etcd, .. } = self else { panic!("the list is a file") };
        etcd
    }

    fn flags(&self) -> String {
        match self {
            Self::Etcd { etcd, .. } => etcd.flags(),
            Self::File { file, .. } => format!("--members {}", file.path().display()),
        }
    }

    fn start(&self, name: &str) -> Lone {
        Lone::start(&format!("gateway --name {name} --drain-timeout 1h {}", self.flags()))
    }

    /// In etcd they list themselves.
    fn list(&self, gateways: &[(&str, &Lone)]) {
        let Self::File { file, workers } = self else { return };
        let nodes = workers.iter().map(|it| (it.role.name(), it)).chain(gateways.iter().copied());
        let entry = |(name, node): (&str, &Lone)| json!({"name": name, "role": node.role, "address": node.address("listen")});
        fs::write(file, json!(Vec::from_iter(nodes.map(entry))).to_string()).unwrap();
    }

    /// `a` and `b`, once they have caught up with each other.
    fn pair(&self) -> [Lone; 2] {
        let [a, b] = ["a", "b"].map(|name| self.start(name));
        self.list(&[("a", &a), ("b", &b)]);
        wait_until("the pair to meet", || knows(&a, "b") && knows(&b, "a"));
        wait_until_whole(&[&a, &b]);
        [a, b]
    }

    fn retire(&self, arguments: &str) -> Command {
        baton(&format!("retire {arguments} {}", self.flags()))
    }
}

fn knows(gateway: &Lone, name: &str) -> bool {
    let peers = &gateway.status().unwrap()["peers"];
    peers.as_array().unwrap().iter().any(|it| it["name"] == name && it["state"] == "up")
}

/// What `baton status` says of them, if it fails.
fn trouble(gateways: &[&Lone]) -> Option<String> {
    let output = baton("status").args(gateways.iter().map(|it| &it.admin)).output().unwrap();
    (!output.status.success()).then(|| String::from_utf8(output.stdout).unwrap())
}

#[track_caller]
fn wait_until_whole(gateways: &[&Lone]) {
    wait_until("status to find no trouble", || trouble(gateways).is_none());
}

#[track_caller]
fn wait_for_trouble(gateway: &Lone, words: &str) {
    wait_until(words, || trouble(&[gateway]).is_some_and(|said| said.contains(words)));
}

fn awaits(gateway: &Lone, name: &str) -> bool {
    gateway.metrics().unwrap().get(&format!(r#"baton_gateway_awaited{{gateway="{name}"}}"#)) == 1.0
}

/// As a client would see it: it confirms cancels, and serves IDs whichever home they have.
#[track_caller]
fn assert_normal(gateway: &Lone) {
    wait_until_whole(&[gateway]);
    wait_until("a cancel to be confirmed", || gateway.api().cancel(&Chat::new(1, 1)) == 200);
    for chat in [(); 8].map(|()| Chat::new(1, 1)) {
        wait_until("a client's ID to be served", || gateway.api().ask(&chat).ending == "length");
    }
}

/// The key of that name, and its record.
fn record(etcd: &Etcd, name: &str) -> (String, String) {
    let text = etcd.control(&format!("get --prefix baton/members/{name}/")).unwrap();
    let (key, record) = text.split_once('\n').unwrap_or_default();
    (key.into(), record.trim().into())
}

#[test]
fn a_killed_gateway_is_named_and_waited_for_until_it_is_retired() {
    for stage in [Stage::on_etcd(), Stage::on_a_file()] {
        let [a, b] = stage.pair();
        assert!(!awaits(&a, "b"));
        drop(b);
        wait_for_trouble(&a, "a is waiting for b");
        assert!(awaits(&a, "b"));
        assert_eq!(a.api().cancel(&Chat::new(1, 1)), 503);

        wait_until("it to be retired", || stage.retire("b").output().unwrap().status.success());
        assert_normal(&a);
        assert!(!awaits(&a, "b"));
        output(&mut stage.retire("b"));
    }
}

#[test]
fn one_of_a_pair_resumes_every_stream_of_the_other_and_serves_requests_with_no_id() {
    let stage = Stage::on_etcd();
    let [a, b] = stage.pair();
    let streams = [(); 20].map(|()| Chat::new(1, 100)).map(|chat| {
        let mut stream = b.api().open(&chat);
        (stream.read_events(2), chat, stream)
    });
    signal(b.pid, Signal::STOP).unwrap();
    let resumes = streams.each_ref().map(|(read, chat, _)| {
        a.api().open(&chat.header("last-event-id", &read.event_ids.last().unwrap().0))
    });
    for ((read, chat, _), resume) in streams.iter().zip(resumes) {
        let rest = resume.answer();
        assert_eq!(
            (format!("{}{}", read.text, rest.text), &*rest.ending),
            (chat.expected(), "length")
        );
    }
    a.api().assert_answers(&Chat::new(1, 2).without("x-request-id"));
}

#[test]
fn a_gateway_can_be_retired_though_the_list_has_lost_it_and_its_name_can_be_used_again() {
    for stage in [Stage::on_etcd(), Stage::on_a_file()] {
        let [a, b] = stage.pair();
        drop(b);
        stage.list(&[("a", &a)]);
        if let Stage::Etcd { etcd, .. } = &stage {
            assert_eq!(etcd.control("del --prefix baton/members/b/").unwrap().trim(), "1");
        }
        wait_for_trouble(&a, "a is waiting for b");
        wait_until("it to be retired", || stage.retire("b").output().unwrap().status.success());
        assert_normal(&a);

        let b = stage.start("b");
        stage.list(&[("a", &a), ("b", &b)]);
        wait_until("the pair to meet", || knows(&a, "b"));
        assert_normal(&b);
    }
}

#[test]
fn a_gateway_that_drains_is_retired_though_etcd_stalls() {
    let stage = Stage::on_etcd();
    let (etcd, mut a) = (stage.etcd(), stage.start("a"));
    wait_until_whole(&[&a]);
    signal(etcd.pid(), Signal::STOP).unwrap();
    a.drain();
    sleep(Duration::from_secs(2));
    signal(etcd.pid(), Signal::CONT).unwrap();
    a.wait_for_exit();
    assert!(record(etcd, "a").1.contains("retired"));
}

#[test]
fn a_gateway_that_drains_is_retired_though_etcd_restarts() {
    let mut stage = Stage::on_etcd();
    let mut a = stage.start("a");
    wait_until_whole(&[&a]);
    let Stage::Etcd { etcd, .. } = &mut stage else { unreachable!() };
    etcd.kill();
    a.drain();
    sleep(Duration::from_secs(2));
    etcd.start();
    a.wait_for_exit();
    wait_until("etcd", || etcd.members().is_some());
    assert!(record(etcd, "a").1.contains("retired"));
}

#[test]
fn a_host_whose_start_fails_leaves_no_gateway_to_be_waited_for() {
    let (stage, directory) = (Stage::on_etcd(), tempfile::tempdir().unwrap());
    let a = stage.start("a");
    wait_until_whole(&[&a]);
    // A worker waits 30 s for its NIC's port, so the gateway has joined by the time that it fails.
    let (ports, taken) = wait_for("free ports", || {
        let ports = rand::random_range(20_000..30_000);
        let mut all = Vec::from_iter(
            (ports..ports + 6).map_while(|port| TcpListener::bind(("127.0.0.1", port)).ok()),
        );
        (all.len() == 6).then(|| (ports, all.pop()))
    });
    let up = format!("up --prefill 0 --decode 1 --port 0 --base-port {ports} {}", stage.flags());
    complaint(baton(&up).arg("--state-dir").arg(directory.path()));
    drop(taken);
    assert!(record(stage.etcd(), "gateway-0").1.contains("retired"));
    assert_normal(&a);
}

#[test]
fn retire_refuses_a_gateway_that_answers_or_is_paused_and_a_name_that_is_no_gateways() {
    let stage = Stage::on_a_file();
    let [a, b] = stage.pair();
    let refuses = |arguments, reason| {
        let said = complaint(&mut stage.retire(arguments));
        assert!(said.contains("retires by itself") == (reason == "b answers"), "{said}");
        assert!(said.contains(reason), "{said}");
    };
    refuses("b --force", "b answers");
    refuses("decode", "is a worker");
    refuses("c", "check the name");
    let said = complaint(stage.retire("b").env("BATON_SECRET", "a wrong one"));
    assert!(said.contains("with another secret"), "{said}");
    stage.list(&[("a", &a)]);
    refuses("b", "b answers");

    signal(b.pid, Signal::STOP).unwrap();
    wait_for_trouble(&a, "a is waiting for b");
    refuses("b", "seems to be paused");
}

/// From a machine that can reach none of them, running gateways look just like these.
#[test]
fn retire_needs_force_if_none_of_the_other_gateways_answers_it() {
    let stage = Stage::on_a_file();
    drop(stage.pair());
    let said = complaint(&mut stage.retire("b"));
    assert!(said.contains("no other gateway answers"), "{said}");
    output(&mut stage.retire("b --force"));
}

#[test]
fn retire_succeeds_though_nobody_reads_its_output() {
    let (stage, (reader, closed)) = (Stage::on_a_file(), io::pipe().unwrap());
    drop(reader);
    stage.list(&[]);
    assert!(stage.retire("b --force").stdout(closed).status().unwrap().success());
}

#[test]
fn retire_cannot_be_forced_with_the_wrong_secret() {
    let stage = Stage::on_etcd();
    let mut stranger = baton(&format!("retire b --force {}", stage.etcd().access()));
    let said = complaint(stranger.env("BATON_SECRET", "a wrong one"));
    assert!(said.contains("check the cluster secret"), "{said}");
    output(&mut stage.retire("b --force"));
}

#[test]
fn retire_refuses_a_gateway_that_came_back_while_it_waited_for_the_lock() {
    let folder = tempfile::tempdir().unwrap();
    let (path, listen) = (folder.path().join("members"), format!("{}:7000", own_loopback()));
    let list = json!([{"name": "b", "role": "gateway", "address": listen}]).to_string();
    fs::write(&path, &list).unwrap();
    let (lock, members) =
        (fs::File::open(&folder).unwrap(), format!("--members {}", path.display()));
    lock.lock().unwrap();
    let mut retire = baton(&format!("retire b {members}")).spawn().unwrap();
    let (files, folder) = (format!("/proc/{}/fd", retire.id()), folder.path().canonicalize());
    wait_until("it to wait for the lock", || {
        let mut open = fs::read_dir(&files).unwrap().flatten().flat_map(|it| it.path().read_link());
        open.any(|it| it == *folder.as_ref().unwrap())
    });
    let _b = Lone::start(&format!("gateway --name b --listen {listen} {members}"));
    sleep(Duration::from_secs(2));
    lock.unlock().unwrap();
    assert!(!wait_for("its end", || retire.try_wait().unwrap()).success());
    assert_eq!(fs::read_to_string(path).unwrap(), list);
}

/// Retires a paused `b`, which wakes while that call to etcd is on its way. True if it was retired.
fn is_retired_though_back_during(call: &'static str) -> bool {
    let stage = Stage::on_etcd();
    let ([a, b], etcd) = (stage.pair(), stage.etcd());
    signal(b.pid, Signal::STOP).unwrap();
    wait_for_trouble(&a, "a is waiting for b");

    let listener = TcpListener::bind((own_loopback(), 0)).unwrap();
    let (relay, server) = (listener.local_addr().unwrap(), etcd.url().replace("http://", ""));
    let ((hold, held), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let Ok(mut server) = TcpStream::connect(&server) else { return };
            let (mut from, mut to) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            let mut bytes = [0; 4096];
            while let Ok(length @ 1..) = client.read(&mut bytes) {
                if String::from_utf8_lossy(&bytes[..length]).contains(call) {
                    _ = hold.send(());
                    _ = released.recv();
                }
                _ = server.write_all(&bytes[..length]);
            }
        }
    });
    let flags = stage.flags().replace(&etcd.url(), &format!("http://{relay}"));
    let mut retire = baton(&format!("retire b --force {flags}")).spawn().unwrap();
    wait_for("the call", || held.try_recv().ok());
    signal(b.pid, Signal::CONT).unwrap();
    wait_until_whole(&[&a, &b]);
    sleep(Duration::from_millis(1100));
    drop(release);
    let has_succeeded = wait_for("its end", || retire.try_wait().unwrap()).success();
    // A write can land after `retire` has given up on it.
    has_succeeded
        || (0..20).any(|_| {
            sleep(Duration::from_millis(100));
            record(etcd, "b").1.contains("retired")
        })
}

#[test]
fn retire_refuses_a_gateway_that_came_back_while_it_waited_for_etcd() {
    assert!(!is_retired_though_back_during("lease/grant"));
}

#[test]
fn retire_gets_past_servers_of_etcd_that_are_frozen_or_dead() {
    let stage = Stage::on_etcd();
    let frozen = TcpListener::bind((own_loopback(), 0)).unwrap();
    let (frozen_at, dead_at) = (frozen.local_addr().unwrap(), own_loopback());
    output(&mut stage.retire(&format!("b --force --etcd http://{frozen_at},http://{dead_at}:1")));
    assert!(record(stage.etcd(), "b").1.contains("retired"));
}

#[test]
fn a_gateway_that_wakes_to_find_itself_retired_ends_its_streams_and_exits() {
    let stage = Stage::on_etcd();
    let ([a, mut b], chat) = (stage.pair(), Chat::new(1, ENDLESS));
    let stream = b.api().open(&chat);
    signal(b.pid, Signal::STOP).unwrap();
    wait_for_trouble(&a, "a is waiting for b");
    output(&mut stage.retire("b --force"));
    assert_normal(&a);

    signal(b.pid, Signal::CONT).unwrap();
    chat.assert_cut_short(&stream.answer(), "unavailable");
    wait_until("it to exit", || !b.is_running());
    assert!(b.log().contains("it is retired"), "{}", b.log());
}

#[test]
fn a_successor_answers_for_its_name_only_once_its_predecessor_has_gone() {
    for stage in [Stage::on_etcd(), Stage::on_a_file()] {
        let ([a, mut old], chat) = (stage.pair(), Chat::new(1, ENDLESS));
        let stream = old.api().open(&chat);
        old.drain();
        let new = stage.start("b");
        stage.list(&[("a", &a), ("b", &new)]);
        new.assert_unready("another process has this --name, and answers");
        assert_eq!(new.api().cancel(&chat), 503);

        wait_until("the cancel to be heard by all", || a.api().cancel(&chat) == 200);
        chat.assert_cut_short(&stream.answer(), "cancelled");
        old.wait_for_exit();
        assert_normal(&new);
        assert_eq!(new.api().ask(&chat).ending, "cancelled");
    }
}

/// An address that can be turned to another process, as a host's name can. Open connections stay.
struct Alias {
    address: SocketAddr,
    target: Arc<Mutex<String>>,
}

impl Alias {
    fn new() -> Self {
        let listener = TcpListener::bind((own_loopback(), 0)).unwrap();
        let (address, target) = (listener.local_addr().unwrap(), Arc::<Mutex<String>>::default());
        let followed = target.clone();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&*followed.lock().unwrap()) else { continue };
                let copies = (far.try_clone().unwrap(), near.try_clone().unwrap());
                for (mut from, mut to) in [copies, (near, far)] {
                    _ = to.set_nodelay(true);
                    thread::spawn(move || {
                        (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both))
                    });
                }
            }
        });
        Self { address, target }
    }

    fn start(&self, stage: &Stage, name: &str) -> Lone {
        let listen = format!("{}:7000", own_loopback());
        *self.target.lock().unwrap() = listen.clone();
        stage.start(&format!("{name} --listen {listen} --advertise {}", self.address))
    }
}

#[test]
fn a_successor_waits_for_a_predecessor_that_advertises_the_same_address() {
    let (stage, alias, chat) = (Stage::on_etcd(), Alias::new(), Chat::new(1, ENDLESS));
    let (a, mut old) = (stage.start("a"), alias.start(&stage, "b"));
    wait_until("the pair to meet", || knows(&a, "b") && knows(&old, "a"));
    wait_until_whole(&[&a, &old]);
    let stream = old.api().open(&chat);
    old.drain();
    let new = alias.start(&stage, "b");
    new.assert_unready("another process has this --name, and answers");

    wait_until("the cancel to be heard by all", || a.api().cancel(&chat) == 200);
    chat.assert_cut_short(&stream.answer(), "cancelled");
    old.wait_for_exit();
    assert_normal(&new);
    assert_eq!(new.api().ask(&chat).ending, "cancelled");
}

#[test]
fn a_gateway_waits_for_the_namesake_in_its_file_but_not_for_itself_at_another_address() {
    let stage = Stage::on_a_file();
    let (old, Stage::File { file, .. }) = (stage.start("a"), &stage) else { unreachable!() };
    stage.list(&[("a", &old)]);
    old.ready_api();
    let (ip, listed) = (own_loopback(), old.address("listen").to_owned());
    let start = |flags| Lone::start(&format!("gateway --name a {flags} {}", stage.flags()));
    start(String::new()).assert_unready("another process has this --name, and answers");

    drop(old);
    let alias = fs::read_to_string(file).unwrap().replace(&listed, &format!("{ip}:7100"));
    fs::write(file, alias).unwrap();
    start(format!("--listen {ip}:7100 --advertise localhost")).ready_api();
}

#[test]
fn a_gateway_whose_file_says_nothing_learns_from_the_others_that_it_was_replaced() {
    let [stage, apart] = [(); 2].map(|()| Stage::on_a_file());
    let [a, new] = stage.pair();
    // It took its life before it knew of anybody, as one that was cut off and replaced has.
    let mut old = apart.start("b");
    drop(new);
    let new = stage.start("b");
    stage.list(&[("a", &a), ("b", &new)]);
    wait_until_whole(&[&a, &new]);

    apart.list(&[("a", &a), ("b", &old)]);
    wait_until("it to exit", || !old.is_running());
    assert!(old.log().contains("another process has taken it"), "{}", old.log());
    assert_normal(&a);
}

#[test]
fn a_worker_takes_a_gateways_name_only_once_that_gateway_has_gone() {
    let stage = Stage::on_etcd();
    let [a, b] = stage.pair();
    let before = record(stage.etcd(), "b");
    let worker = Lone::start(&format!("decode --name b {}", stage.flags()));
    worker.wait_for_log("another process has this --name");
    assert_eq!(record(stage.etcd(), "b"), before);

    drop(b);
    wait_until("the worker to be used", || worker.status().unwrap()["ready"] == true);
    assert_normal(&a);
}

#[test]
fn an_old_record_that_is_put_back_hides_no_stream_and_is_overwritten() {
    let stage = Stage::on_etcd();
    let (etcd, [a, b]) = (stage.etcd(), stage.pair());
    let (key, old) = record(etcd, "b");
    drop(b);
    let (b, chat) = (stage.start("b"), Chat::new(1, ENDLESS));
    wait_until_whole(&[&a, &b]);
    let (stream, (_, new)) = (b.api().open(&chat), record(etcd, "b"));

    etcd.control(&format!("put {key} {old}")).unwrap();
    wait_until("the record to be mended", || record(etcd, "b").1 == new);
    wait_until("the cancel to be heard by all", || a.api().cancel(&chat) == 200);
    chat.assert_cut_short(&stream.answer(), "cancelled");
}

#[test]
fn a_gateway_starts_under_a_name_whose_last_life_is_ahead_of_its_clock() {
    let stage = Stage::after_a_life_in_the_future();
    let Stage::File { file, .. } = &stage else { unreachable!() };
    let [a, b] = stage.pair();

    // Only its peer knows the life that it took. If that one is slow to say so, it must start again.
    drop(b);
    let mut b = stage.start("b");
    wait_until("it to join", || {
        if !b.is_running() {
            b = stage.start("b");
        }
        trouble(&[&b]).is_none()
    });
    stage.list(&[("a", &a), ("b", &b)]);
    assert_normal(&b);
    drop(b);
    wait_until("it to be retired", || stage.retire("b").output().unwrap().status.success());
    let members: Vec<Member> = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
    assert!(members.iter().any(|it| it.life.0 / Life::BLOCK == FUTURE_LIFE / Life::BLOCK + 2));
}

/// The others would forget it whenever it fell silent, and confirm the cancels of its streams.
#[test]
fn and_exits_if_it_hears_of_that_life_only_once_it_has_started() {
    let stage = Stage::after_a_life_in_the_future();
    let [a, b] = stage.pair();
    drop(b);
    stage.list(&[]);
    let mut b = stage.start("b");
    stage.list(&[("a", &a)]);
    wait_until("it to exit", || !b.is_running());
    assert!(b.log().contains("the clock has gone back"), "{}", b.log());
}

#[test]
fn beyond_loopback_the_fleets_size_is_demanded() {
    for command in [
        "gateway --listen 0.0.0.0:0 --advertise localhost --http 127.0.0.1:0",
        "up --host localhost --port 0 --base-port 0 --insecure-without-api-keys --state-dir .",
    ] {
        let directory = tempfile::tempdir().unwrap();
        let mut command = baton(&format!("{command} --supervised --etcd http://127.0.0.1:1"));
        let said = complaint(command.current_dir(&directory));
        assert!(
            said.contains("--min-gateways") && said.contains("list of members is lost"),
            "{said}"
        );
    }
}

#[test]
fn a_gateway_that_knows_too_few_others_says_so_and_serves_only_requests_with_no_id() {
    let stage = Stage::on_etcd();
    let a = Lone::start(&format!("gateway --name a --min-gateways 2 {}", stage.flags()));
    a.ready_api().assert_answers(&Chat::new(1, 2).without("x-request-id"));
    wait_for_trouble(&a, "knows 1 of the 2 gateways that --min-gateways asks for");
    assert_eq!(a.metrics().unwrap().get("baton_gateway_joining"), 1.0);
    assert_eq!(a.api().ask(&Chat::new(1, 2)).text, "");
    assert_eq!(a.api().cancel(&Chat::new(1, 1)), 503);

    let _b = stage.start("b");
    assert_normal(&a);
}

#[test]
fn a_rolling_restart_goes_through_a_whole_fleet_and_stops_while_a_gateway_is_silent() {
    let fleet = start("--gateways 3 --decode 1");
    let gateways = || ["0", "1", "2"].map(|it| fleet.node(&format!("gateway-{it}")).unwrap());
    let roll = |patience| {
        let status = format!("{BATON} status {}", gateways().map(|it| it.admin).join(" "));
        let restart = "stop() { kill $1; while [ -e /proc/$1 ]; do sleep 0.05; done; }; stop";
        let mut script = Command::new(format!("{DEPLOY}/restart-gateways.sh"));
        script.env("PATIENCE", patience).args([&status, restart]);
        script.args(gateways().map(|it| it.pid.to_string()));
        script
    };
    let first = gateways();
    output(&mut roll("60"));
    wait_until("new processes", || {
        gateways().iter().zip(&first).all(|(it, old)| it.pid != old.pid)
    });

    let [untouched, _, silent] = gateways();
    signal(silent.pid, Signal::STOP).unwrap();
    let said = complaint(&mut roll("0"));
    assert!(said.contains(&format!("Not restarted: {}", untouched.pid)), "{said}");
}

/// The shipped HAProxy checks each gateway twice a second.
#[test]
fn a_rolling_restart_gives_a_proxy_time_to_put_each_gateway_back() {
    let mut script = Command::new(format!("{DEPLOY}/restart-gateways.sh"));
    let began = Instant::now();
    output(script.args(["true", "true", "a", "b"]));
    assert!(began.elapsed() > Duration::from_secs(1));
}

mod known_issues {
    use super::*;

    /// What it remembers can go to nobody, and a drain must not lose it.
    #[test]
    #[should_panic(expected = "a gateway outstayed its --drain-timeout")]
    fn a_gateway_with_no_heir_in_reach_exits_at_its_drain_timeout() {
        let stage = Stage::on_a_file();
        let start = |name| format!("gateway --name {name} --drain-timeout 100ms {}", stage.flags());
        let [mut a, b] = ["a", "b"].map(|name| Lone::start(&start(name)));
        stage.list(&[("a", &a), ("b", &b)]);
        wait_until("the pair to meet", || knows(&a, "b"));
        assert_normal(&a);
        drop(b);
        a.drain();
        sleep(Duration::from_secs(2));
        assert!(!a.is_running(), "a gateway outstayed its --drain-timeout");
    }

    #[test]
    #[should_panic(expected = "a healthy fleet cannot confirm a cancel")]
    fn an_id_that_a_lost_life_made_up_can_be_cancelled_though_the_clock_has_gone_back() {
        let stage = Stage::after_a_life_in_the_future();
        let b = stage.start("b");
        stage.list(&[("b", &b)]);
        let chat = Chat::new(1, 2).without("x-request-id");
        let reply = b.ready_api().open(&chat);
        let chat = chat.header("x-request-id", reply.header("x-request-id").unwrap());
        drop(b);
        stage.list(&[]);
        let b = stage.start("b");
        stage.list(&[("b", &b)]);
        assert_normal(&b);
        let is_confirmed = (0..10).any(|_| b.api().cancel(&chat) == 200);
        assert!(is_confirmed, "a healthy fleet cannot confirm a cancel");
    }

    #[test]
    #[should_panic(expected = "a gateway that answers was retired")]
    fn retire_spares_a_gateway_that_comes_back_while_the_write_is_on_its_way() {
        assert!(!is_retired_though_back_during("kv/txn"), "a gateway that answers was retired");
    }

    #[test]
    #[should_panic(expected = "a gateway ended by itself")]
    fn a_gateway_whose_clock_has_gone_back_can_start_while_etcd_is_paused() {
        #[derive(clap::Parser)]
        struct Flags {
            #[command(flatten)]
            servers: Servers,
        }
        let stage = Stage::on_etcd();
        let etcd = stage.etcd();
        let Flags { servers } = clap::Parser::parse_from(["", "--etcd", &etcd.url()]);
        let secret = Secret::new(fs::read_to_string(etcd.file("secret")).unwrap().trim());
        let list = Membership::Etcd(baton_cluster::membership::Etcd::new(servers, secret));
        let last = json!({"name": "b", "role": "gateway", "address": "", "life": FUTURE_LIFE});
        let last: Member = serde_json::from_value(last).unwrap();
        single_threaded_runtime().unwrap().block_on(list.retire(&last)).unwrap();

        signal(etcd.pid(), Signal::STOP).unwrap();
        let mut b = stage.start("b");
        signal(etcd.pid(), Signal::CONT).unwrap();
        wait_until("it to join or end", || !b.is_running() || trouble(&[&b]).is_none());
        assert!(!b.log().contains("the clock has gone back"), "a gateway ended by itself");
    }
}

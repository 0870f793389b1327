//! `baton up` and `baton fault`, and what a supervisor or a worker must outlive.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use baton_lab::fleet::{Fleet, Role, Signal, call_admin, signal};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tempfile::TempDir;

use crate::support::{
    BATON, Background, Chat, Lone, PATIENCE, baton, both_protocols, complaint, crash, fleet_json,
    gateway, metric, output, own_loopback, skip_for_want_of, start, wait_for,
    wait_for_delayed_writes, wait_until, wait_until_idle,
};

/// A zombie holds no memory and no socket, and only its parent can do anything about it.
fn is_running(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

fn pids(fleet: &Fleet) -> BTreeSet<u32> {
    fleet.processes().unwrap().iter().map(|process| process.pid).collect()
}

fn fault(fleet: &Fleet, arguments: &str) -> Command {
    let mut command = Command::new(BATON);
    command.args(["fault", "--state-dir"]).arg(fleet.state_dir()).args(arguments.split(' '));
    command
}

#[test]
fn fleet_json_lists_a_process_for_every_node_and_nic() {
    let fleet = start("--gateways 2 --prefill 2 --decode 3");
    let nodes = fleet.nodes().unwrap();
    let names: Vec<_> = nodes.iter().map(|node| &*node.name).collect();
    assert_eq!(
        names[..7],
        ["gateway-0", "gateway-1", "prefill-0", "prefill-1", "decode-0", "decode-1", "decode-2"]
    );
    assert_eq!(names[7..], ["ids-0", "ids-1", "ids-2"]);
    for node in &nodes {
        assert_eq!(node.url.is_some(), node.role == Role::Gateway);
        assert_eq!(node.nic_pid.is_some(), node.role.is_worker());
        node.metrics().unwrap();
    }
    assert_eq!(pids(&fleet).into_iter().filter(|&pid| is_running(pid)).count(), 1 + 10 + 5);
    assert_eq!(metric(&fleet, r#"baton_pages{state="free"}"#), 3 * 250_000);
    gateway(&fleet, 1).assert_answers(&Chat::new(1, 2));
}

#[test]
fn a_node_that_dies_comes_back_at_the_same_addresses() {
    let fleet = start("--decode 1 --profile instant");
    for before in fleet.nodes().unwrap() {
        crash(&fleet, &before.name);
        let after = fleet.node(&before.name).unwrap();
        assert_eq!((&after.admin, &after.url), (&before.admin, &before.url));
        assert!(before.nic_pid.is_none_or(|nic| !is_running(nic)), "a NIC outlived its decode");
        wait_until("health", || gateway(&fleet, 0).get("/health").status == 200);
        // Or the next replica's death would stop the table.
        wait_until("its own health", || after.status().is_ok_and(|it| it["ready"] == true));
        gateway(&fleet, 0).assert_answers(&Chat::new(2, 8));
    }
}

#[test]
fn a_node_comes_back_as_the_same_program_though_its_file_was_replaced() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = directory.path().join("baton");
    fs::hard_link(BATON, &program).unwrap();
    let fleet = Fleet::start(&program, ["--decode", "1"]).unwrap();
    fs::remove_file(&program).unwrap();
    symlink("/bin/false", &program).unwrap();
    crash(&fleet, "gateway-0");
    let pid = fleet.node("gateway-0").unwrap().pid;
    assert_eq!(fs::read_to_string(format!("/proc/{pid}/comm")).unwrap(), "baton\n");
}

#[test]
fn a_nic_that_dies_or_freezes_is_replaced_and_listed() {
    let fleet = start("--decode 1 --profile instant");
    for blow in [Signal::KILL, Signal::STOP] {
        let before = fleet.node("decode-0").unwrap();
        signal(before.nic_pid.unwrap(), blow).unwrap();
        // Only a transfer shows that a NIC is frozen.
        let _transfer = gateway(&fleet, 0).send(&Chat::new(2, 8));
        let after = wait_for("a new NIC in fleet.json", || {
            fleet.node("decode-0").ok().filter(|node| node.nic_pid != before.nic_pid)
        });
        assert_eq!(after.pid, before.pid);
        assert!(!is_running(before.nic_pid.unwrap()));
        gateway(&fleet, 0).assert_answers(&Chat::new(2, 8));
    }
    wait_until_idle(&fleet);
}

#[test]
fn however_up_ends_it_leaves_no_process_even_a_frozen_one() {
    for ending in [Signal::INT, Signal::TERM, Signal::KILL] {
        // With no --state-dir, `up` and `fault` must agree on one.
        let temporary = tempfile::tempdir().unwrap();
        let baton = |arguments: &str| {
            let mut command = Command::new(BATON);
            command.env("TMPDIR", temporary.path()).args(arguments.split(' '));
            command
        };
        let mut up =
            baton("up --supervised --port 0 --faults").stdout(Stdio::piped()).spawn().unwrap();
        let mut greeting = BufReader::new(up.stdout.take().unwrap()).lines();
        let curl = greeting.find(|line| line.as_ref().unwrap().contains("curl")).unwrap().unwrap();
        let directory = fs::read_dir(&temporary).unwrap().next().unwrap().unwrap().path();
        let fleet = Fleet::attach(&directory).unwrap();
        assert!(curl.contains(&fleet.node("gateway-0").unwrap().url.unwrap()));
        assert!(baton("fault hold-writes").status().unwrap().success());
        assert!(complaint(&mut baton("up --supervised --port 0")).contains("another `baton up`"));

        let (pids, frozen) = (pids(&fleet), fleet.node("decode-0").unwrap());
        let flags =
            fs::read_to_string(format!("/proc/{}/cmdline", fleet.node("ids-0").unwrap().pid))
                .unwrap();
        let proof = flags.split('\0').skip_while(|&it| it != "--run-dir").nth(1).unwrap();
        assert_ne!(fs::metadata(proof).unwrap().len(), 0);
        signal(frozen.pid, Signal::STOP).unwrap();
        signal(frozen.nic_pid.unwrap(), Signal::STOP).unwrap();
        signal(up.id(), ending).unwrap();
        let status = wait_for("`up` to exit", || up.try_wait().unwrap());
        assert!(!fs::exists(proof).unwrap());
        if ending == Signal::KILL {
            wait_until("the nodes to follow it", || !pids.iter().copied().any(is_running));
        } else {
            assert!(status.success());
            assert!(!pids.iter().copied().any(is_running));
            let left = fs::read_dir(directory).unwrap().map(|it| it.unwrap().file_name());
            assert_eq!(BTreeSet::from_iter(left), ["ids", "secret"].map(Into::into).into());
        }
    }
}

#[test]
fn a_held_write_goes_through_when_its_fault_runs_out() {
    let fleet = start("--decode 1 --faults");
    assert!(fault(&fleet, "hold-writes --for 1h").status().unwrap().success());
    let chat = Chat::new(4, 4);
    let pending = gateway(&fleet, 0).send(&chat);
    wait_for_delayed_writes(&fleet, 4);
    assert!(fault(&fleet, "hold-writes --for 100ms --node decode-0").status().unwrap().success());
    chat.assert_answered(&pending.reply().answer());
}

#[test]
fn answers_are_right_under_every_kind_of_fault() {
    let fleet = start("--decode 2 --faults");
    for kind in [
        "delay-writes",
        "reorder-writes",
        "duplicate-writes",
        "tear-writes",
        "stall-copies",
        "delay-fences",
        "break-on-refusal",
    ] {
        let run = |time| fault(&fleet, &format!("{kind} --up-to 30ms --for {time}")).status();
        assert!(run("60s").unwrap().success());
        gateway(&fleet, 0).assert_answers(&Chat::new(20, 4));
        assert!(run("0s").unwrap().success());
    }
    wait_until_idle(&fleet);
}

#[test]
fn only_a_fleet_that_asked_for_faults_takes_them() {
    let fleet = start("--decode 1");
    assert!(complaint(&mut fault(&fleet, "hold-writes --for 1h")).contains("--faults"));
    assert!(complaint(&mut fault(&fleet, "hold-writes --node decode-9")).contains("decode-9"));
    gateway(&fleet, 0).assert_answers(&Chat::new(1, 2));
}

#[test]
fn a_log_that_nobody_reads_stops_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let mut up = Command::new(BATON);
    up.args("up --supervised --port 0 --profile instant --state-dir".split(' '));
    up.arg(directory.path()).env("BATON_LOG", "baton=debug");
    let mut up = up.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let fleet = wait_for("the fleet", || Fleet::attach(directory.path()).ok());

    // A line each, and more than the pipes hold.
    let [_, gateway] = both_protocols(&fleet);
    for _ in 0..3000 {
        assert_eq!(gateway.ask(&Chat::new(1, 2)).ending, "length");
    }
    up.kill().unwrap();
    up.wait().unwrap();
}

/// An output that takes nothing more, and its other end.
fn full_output() -> (OwnedFd, UnixStream) {
    let (mut output, unread) = UnixStream::pair().unwrap();
    output.set_nonblocking(true).unwrap();
    while output.write(&[0; 4096]).is_ok() {}
    output.set_nonblocking(false).unwrap();
    (output.into(), unread)
}

#[test]
fn a_greeting_that_nobody_reads_stops_nothing() {
    let (directory, (output, _unread)) = (tempfile::tempdir().unwrap(), full_output());
    let mut up = baton("up --supervised --port 0 --decode 1 --profile instant --state-dir");
    let mut up = up.arg(directory.path()).stdout(output).spawn().unwrap();
    crash(&wait_for("the fleet", || Fleet::attach(directory.path()).ok()), "gateway-0");
    signal(up.id(), Signal::TERM).unwrap();
    assert!(wait_for("`up` to exit", || up.try_wait().unwrap()).success());
}

#[test]
fn a_node_that_fails_exits_though_nobody_reads_why() {
    let (output, _unread) = full_output();
    let mut node = baton("gateway --listen 127.0.0.1:0").stderr(output).spawn().unwrap();
    assert_eq!(wait_for("it to exit", || node.try_wait().unwrap()).code(), Some(1));
}

#[test]
fn a_wrong_flag_ends_a_node_though_nobody_reads_why() {
    let (output, _unread) = full_output();
    let mut node = baton("gateway --no-such-flag").stderr(output).spawn().unwrap();
    assert_eq!(wait_for("it to exit", || node.try_wait().unwrap()).code(), Some(2));
}

#[test]
fn up_can_be_stopped_while_vllm_loads_though_nobody_reads_its_progress() {
    let (folder, (output, _unread)) = (tempfile::tempdir().unwrap(), full_output());
    // A worker runs `vllm serve MODEL …`, which makes `serve` the script.
    symlink("/bin/sh", folder.path().join("vllm")).unwrap();
    fs::write(folder.path().join("serve"), "/bin/sleep 1; : > loading; exec /bin/sleep 600")
        .unwrap();
    let mut up =
        baton("up --supervised --port 0 --engine vllm --model m --decode 1 --state-dir state");
    let up = up.current_dir(&folder).env("PATH", folder.path());
    let mut up = up.stderr(output).spawn().unwrap();
    wait_until("vLLM to start", || folder.path().join("loading").exists());
    signal(up.id(), Signal::TERM).unwrap();
    wait_for("`up` to exit", || up.try_wait().unwrap());
}

#[test]
fn an_exit_waits_for_the_last_lines_of_the_log() {
    let (directory, (output, mut slow)) = (tempfile::tempdir().unwrap(), full_output());
    let mut up = baton("up --supervised --port 0 --decode 1 --profile instant --state-dir")
        .arg(directory.path())
        .stdout(Stdio::null())
        .stderr(output)
        .spawn()
        .unwrap();
    crash(&wait_for("the fleet", || Fleet::attach(directory.path()).ok()), "gateway-0");
    let (began, mut log) = (Instant::now(), String::new());
    signal(up.id(), Signal::TERM).unwrap();
    sleep(Duration::from_millis(500));
    slow.read_to_string(&mut log).unwrap();
    up.wait().unwrap();
    // On a busy machine, this reader may have been too slow.
    assert!(log.contains("gateway-0") || began.elapsed() > Duration::from_secs(2));
}

#[test]
fn one_worker_can_be_started_slower_than_the_rest() {
    let fleet = start("--decode 2 --roles fixed --slow decode-1=2.5");
    let pace = |name| fleet.node(name).unwrap().metrics().unwrap().get("baton_pace");
    assert_eq!(["decode-0", "decode-1"].map(pace), [1.0, 2.5]);
    let said = complaint(&mut baton("up --port 0 --slow gateway-0=2"));
    assert!(said.contains("--slow gateway-0: the fleet has no worker"), "{said}");
}

#[test]
fn the_curl_line_works_with_api_keys_and_prints_none() {
    if Command::new("curl").arg("--version").output().is_err() {
        return skip_for_want_of("curl");
    }
    let temporary = tempfile::tempdir().unwrap();
    fs::write(temporary.path().join("Ada's keys"), "# TENANT KEY\n\nada sk-hidden\n").unwrap();
    let mut up = Command::new(BATON);
    up.args("up --supervised --port 0 --decode 1 --state-dir . --api-keys".split(' '));
    let up = Background::start(up.arg("Ada's keys").current_dir(&temporary));
    let curl = wait_for("the greeting", || Some(up.stdout().split_once("  curl")?.1.to_owned()));
    assert!(!curl.contains("sk-hidden"));
    assert!(output(Command::new("sh").arg("-c").arg(format!("curl {curl}"))).contains("[DONE]"));
}

/// `baton up`, from a shell that has run `before`.
fn up_after(before: &str) -> (Background, Fleet, TempDir) {
    up_in(tempfile::tempdir().unwrap(), before)
}

fn up_in(directory: TempDir, before: &str) -> (Background, Fleet, TempDir) {
    let mut up = after(before, "up --supervised --port 0 --decode 1 --profile instant --state-dir");
    let up = Background::start(up.arg(directory.path()));
    (up, wait_for("the fleet", || Fleet::attach(directory.path()).ok()), directory)
}

fn after(before: &str, arguments: &str) -> Command {
    let mut shell = Command::new("bash");
    shell.args(["-c", &format!(r#"{before}; exec "$0" "$@""#), BATON]).args(arguments.split(' '));
    shell
}

fn assert_a_cancel_outlasts(ending: Signal) {
    let ((up, fleet, directory), chat) = (up_after("true"), Chat::new(1, 1));
    assert_eq!(gateway(&fleet, 0).cancel(&chat), 200);
    let first = fleet.node("gateway-0").unwrap().pid;
    signal(up.id(), ending).unwrap();
    wait_until("it to end", || !is_running(up.id()) && !is_running(first));
    let (_up, fleet, _directory) = up_in(directory, "true");
    wait_until("the next fleet", || fleet.node("gateway-0").is_ok_and(|it| it.pid != first));
    assert_eq!(gateway(&fleet, 0).ask(&chat).ending, "cancelled");
    gateway(&fleet, 0).assert_answers(&chat.without("x-request-id"));
}

#[test]
fn a_cancel_outlasts_an_up_that_ends_and_is_started_again() {
    [Signal::KILL, Signal::TERM, Signal::INT].into_iter().for_each(assert_a_cancel_outlasts);
}

#[test]
fn sighup_ends_neither_up_nor_a_node() {
    let (up, fleet, _directory) = up_after("true");
    let before = fleet.node("gateway-0").unwrap().pid;
    signal(up.id(), Signal::HUP).unwrap();
    crash(&fleet, "decode-0");
    assert_eq!(fleet.node("gateway-0").unwrap().pid, before);
}

#[test]
fn up_outlives_a_full_disk_and_puts_back_a_directory_that_was_deleted() {
    let (up, fleet, directory) = up_after("true");
    let [decode, first] = ["decode-0", "gateway-0"].map(|name| fleet.node(name).unwrap());
    symlink("/dev/full", directory.path().join("fleet.new")).unwrap();
    signal(decode.nic_pid.unwrap(), Signal::KILL).unwrap();
    wait_until("the write to fail", || up.stderr().contains("cannot write"));
    gateway(&fleet, 0).assert_answers(&Chat::new(2, 8));

    fs::rename(&directory, tempfile::tempdir().unwrap()).unwrap();
    signal(first.pid, Signal::KILL).unwrap();
    wait_until("the new gateway", || fleet.node("gateway-0").is_ok_and(|it| it.pid != first.pid));
    // All of the table's disks have gone with it.
    let ids = Vec::from_iter(fleet.nodes_of(Role::Ids).unwrap().into_iter().map(|it| it.address));
    let mut init = baton(&format!("ids init --discard --ids {} --secret-file", ids.join(",")));
    output(init.arg(directory.path().join("secret")));
    wait_until("health", || {
        let admin = fleet.node("gateway-0").unwrap().admin;
        call_admin(&admin, "GET /health", "").is_ok()
    });
    assert_eq!(fleet.node("decode-0").unwrap().pid, decode.pid);
}

#[test]
fn idle_connections_to_the_live_page_leave_up_the_files_to_start_a_node() {
    let (_up, fleet, _directory) = up_after("ulimit -Sn 200");
    let page = fleet_json(&fleet)["live_url"].as_str().unwrap().replace("http://", "");
    let _idle = Vec::from_iter((0..300).map(|_| TcpStream::connect(&page).unwrap()));
    let began = Instant::now();
    crash(&fleet, "decode-0");
    assert!(began.elapsed() < Duration::from_secs(20), "it had to wait for them to time out");
}

fn nic_of(worker: &Lone) -> Option<u32> {
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", worker.pid)).unwrap();
    children.trim().parse().ok()
}

#[test]
fn a_worker_replaces_its_nic_after_a_shortage_of_files_and_with_sigchld_ignored() {
    let mut worker = Lone::run(&mut after("trap '' CHLD", "decode --listen 127.0.0.1:0"));
    let (first, pid) = (nic_of(&worker).unwrap(), Pid::from_raw(worker.pid.cast_signed()));
    let files = rustix::process::getrlimit(Resource::Nofile);
    let plenty = prlimit(pid, Resource::Nofile, Rlimit { current: Some(3), ..files }).unwrap();
    signal(first, Signal::KILL).unwrap();
    wait_until("the worker to try", || !worker.is_running() || worker.log().contains("NIC yet"));
    assert!(worker.is_running(), "{}", worker.log());
    prlimit(pid, Resource::Nofile, plenty).unwrap();
    wait_until("a new NIC", || nic_of(&worker).is_some_and(|nic| nic != first));
}

#[test]
fn a_worker_waits_for_the_port_that_its_old_nic_still_holds() {
    let old_nic = TcpListener::bind((own_loopback(), 0)).unwrap();
    let flags = format!("--listen 127.0.0.1:0 --nic-listen {}", old_nic.local_addr().unwrap());
    let worker = Background::start(&mut baton(&format!("decode --supervised {flags}")));
    wait_until("the worker to find it taken", || !worker.stderr().is_empty());
    drop(old_nic);
    wait_until("the worker to start", || worker.stdout().contains("nic_pid"));
}

#[test]
fn a_gateway_opens_no_port_while_it_waits_for_vllm() {
    let ip = own_loopback();
    let flags = format!("--listen {ip}:7100 --http {ip}:8000 --vllm http://{ip}:8100");
    let gateway = Background::start(&mut baton(&format!("gateway --members none {flags}")));
    wait_until("the gateway to wait", || gateway.stderr().contains("asking vLLM"));
    for port in [7100, 7101, 8000] {
        assert!(TcpStream::connect((ip, port)).is_err(), "nobody would answer on port {port}");
    }
}

#[test]
fn a_vllm_that_will_not_stop_is_killed_though_every_process_was_signalled() {
    let folder = TempDir::new().unwrap();
    // The worker runs `vllm serve MODEL …`, which makes `serve` the script.
    symlink("/bin/sh", folder.path().join("vllm")).unwrap();
    let script = "trap '' HUP INT TERM; echo pids $PPID $$ end; exec /bin/sleep 300";
    fs::write(folder.path().join("serve"), script).unwrap();
    let flags = format!("--listen 127.0.0.1:0 --vllm http://{}:8100", own_loopback());
    let mut command = baton(&format!("decode --vllm-model model {flags}"));
    let mut worker = Lone::run(command.current_dir(&folder).env("PATH", folder.path()));
    let [keeper, vllm] = wait_for("vLLM to start", || {
        let log = worker.log();
        let (keeper, vllm) = log.split_once("pids ")?.1.split_once(" end")?.0.split_once(' ')?;
        Some([keeper, vllm].map(|pid| pid.parse::<u32>().unwrap()))
    });
    wait_until("the admin port", || worker.status().is_ok());

    for number in [Signal::TERM, Signal::INT, Signal::HUP] {
        [keeper, vllm].into_iter().for_each(|pid| _ = signal(pid, number));
    }
    _ = signal(worker.pid, Signal::TERM);
    wait_until("vLLM and its keeper to end", || !is_running(vllm) && !is_running(keeper));
    worker.wait_for_exit();
}

/// To open a pipe that nobody reads blocks, as any write to a stuck disk does.
#[test]
fn nodes_are_restarted_while_the_state_directory_is_stuck() {
    let fleet = start("--decode 1");
    let stuck = fleet.state_dir().join("fleet.new");
    let pipe = fleet.state_dir().join("pipe");
    output(Command::new("mkfifo").arg(&pipe));
    output(Command::new("ln").arg("-f").args([&pipe, &stuck]));
    let decode = fleet.node("decode-0").unwrap();
    let pid = || decode.status().ok()?["pid"].as_u64();
    let is_restarted = |_| {
        sleep(Duration::from_millis(1200));
        let (killed, began) = (wait_for("decode to answer", pid), Instant::now());
        signal(killed as u32, Signal::KILL).unwrap();
        let is_new = || pid().is_some_and(|it| it != killed);
        wait_until("its restart", || is_new() || began.elapsed() > PATIENCE / 2);
        is_new()
    };
    let restarts = (0..2).take_while(|&it| is_restarted(it)).count();
    fs::remove_file(&stuck).unwrap();
    let _reader = fs::File::options().read(true).write(true).open(&pipe).unwrap();
    assert_eq!(restarts, 2);
}

/// A worker whose vLLM is a script that starts an engine so. With it, its keeper, vLLM and that engine.
fn worker_with_a_script(engine: &str) -> (TempDir, Lone, [u32; 3]) {
    let folder = TempDir::new().unwrap();
    symlink("/bin/sh", folder.path().join("vllm")).unwrap();
    let script = format!("trap '' HUP INT TERM IO; {engine} & echo pids $PPID $$ $! end; wait");
    fs::write(folder.path().join("serve"), script).unwrap();
    let flags = format!("--listen 127.0.0.1:0 --vllm http://{}:8100", own_loopback());
    let mut command = baton(&format!("decode --vllm-model model {flags}"));
    let worker = Lone::run(command.current_dir(&folder).env("PATH", folder.path()));
    let pids @ [keeper, ..] = wait_for("vLLM to start", || {
        let log = worker.log();
        let pids = log.split_once("pids ")?.1.split_once(" end")?.0.split(' ');
        <[u32; 3]>::try_from(Vec::from_iter(pids.map(|pid| pid.parse().unwrap()))).ok()
    });
    // Its second thread starts once it has taken charge of vLLM.
    let threads = || fs::read_dir(format!("/proc/{keeper}/task")).unwrap().count();
    wait_until("the keeper to watch its worker", || threads() > 1);
    (folder, worker, pids)
}

#[test]
fn all_of_a_vllm_ends_when_its_keeper_is_killed() {
    let behind_a_wrapper = "exec 3>&- 4>&- 5>&- 6>&- 7>&- 8>&- 9>&-; /bin/sleep 300";
    for (is_worker_killed, engine) in
        [(false, "/bin/sleep 300"), (true, "/bin/sleep 300"), (false, behind_a_wrapper)]
    {
        let (_folder, worker, [keeper, vllm, engine]) = worker_with_a_script(engine);
        if is_worker_killed {
            // So that neither can act on the other's end.
            signal(worker.pid, Signal::STOP).unwrap();
        }
        signal(keeper, Signal::KILL).unwrap();
        if is_worker_killed {
            signal(worker.pid, Signal::KILL).unwrap();
        }
        wait_until("all to end", || ![vllm, engine, worker.pid].into_iter().any(is_running));
    }
}

fn assert_an_engine_in_its_own_session_ends(kill: impl FnOnce(&Lone, u32) -> u32) {
    let (_folder, worker, [keeper, vllm, engine]) =
        worker_with_a_script("/usr/bin/setsid /bin/sleep 300");
    let program = || fs::read_to_string(format!("/proc/{engine}/comm")).unwrap();
    wait_until("the engine to leave", || program() == "sleep\n");
    signal(kill(&worker, keeper), Signal::KILL).unwrap();
    wait_until("the script to end", || !is_running(vllm));
    sleep(Duration::from_secs(1));
    if is_running(engine) {
        _ = signal(engine, Signal::KILL);
        panic!("a vLLM outlived its keeper");
    }
}

#[test]
fn a_vllm_that_leaves_its_process_group_ends_when_its_keeper_is_killed() {
    assert_an_engine_in_its_own_session_ends(|_, keeper| keeper);
}

#[test]
fn a_vllm_that_leaves_its_process_group_ends_when_its_worker_is_killed() {
    assert_an_engine_in_its_own_session_ends(|worker, _| worker.pid);
}

/// Its table of files is the slow part: the kernel takes tens of milliseconds to grow it.
#[test]
fn a_gateway_has_its_threads_and_files_before_a_cancel_can_connect() {
    let ip = own_loopback();
    let flags = format!("--listen {ip}:7100 --http {ip}:8000 --threads 9");
    let gateway = Background::start(&mut baton(&format!("gateway --members none {flags}")));
    let count = |field: &str| {
        let status = fs::read_to_string(format!("/proc/{}/status", gateway.id())).unwrap();
        status.lines().find_map(|it| it.strip_prefix(field)?.trim().parse::<u32>().ok()).unwrap()
    };
    let began = Instant::now();
    while TcpStream::connect((ip, 8000)).is_err() {
        assert!(began.elapsed() < PATIENCE, "its port never opened");
        sleep(Duration::from_micros(100));
    }
    let (threads, files) = (count("Threads:"), count("FDSize:"));
    wait_until("its start", || gateway.stderr().contains("started at"));
    assert!(threads >= 9 && files == count("FDSize:"), "{threads} threads and {files} files");
}

mod known_issues {
    use super::*;

    /// Its engine has not loaded the connector, so it does not watch its keeper.
    #[test]
    #[should_panic(expected = "a vLLM outlived its keeper")]
    fn any_process_that_leaves_its_group_ends_when_its_worker_and_keeper_are_killed() {
        assert_an_engine_in_its_own_session_ends(|worker, keeper| {
            signal(worker.pid, Signal::STOP).unwrap();
            signal(keeper, Signal::KILL).unwrap();
            worker.pid
        });
    }
}

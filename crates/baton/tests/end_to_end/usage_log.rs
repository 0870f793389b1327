//! The usage log, against what clients have read.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;

use baton_lab::fleet::{Fleet, Signal, signal};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{
    Answer, BATON, Chat, ENDLESS, Etcd, Gateway, KeptConnection, Lone, baton, complaint, crash,
    gateway, output, start, wait_for, wait_until,
};

/// A directory for a log, and for the files that it is rotated to.
struct Logs(TempDir);

impl Logs {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn path(&self) -> PathBuf {
        self.0.path().join("usage")
    }

    fn flag(&self) -> String {
        format!("--usage-log {}", self.path().display())
    }

    fn files(&self) -> impl Iterator<Item = PathBuf> {
        fs::read_dir(&self.0).unwrap().map(|it| it.unwrap().path())
    }

    fn text(&self) -> String {
        self.files().map(|it| fs::read_to_string(it).unwrap()).collect()
    }

    fn lines(&self, event: &str) -> Vec<Value> {
        let text = self.text();
        let lines = text.lines().filter_map(|it| serde_json::from_str::<Value>(it).ok());
        lines.filter(|it| it["event"] == event).collect()
    }

    fn wait_for_ends(&self, count: usize) {
        wait_until("each connection's last line", || self.lines("end").len() >= count);
    }

    /// What `baton usage` says, if there is one tenant.
    fn total(&self) -> Value {
        let sum = Command::new(BATON).arg("usage").args(self.files()).output().unwrap();
        assert!(sum.status.success(), "{}", String::from_utf8_lossy(&sum.stderr));
        serde_json::from_slice(&sum.stdout).unwrap()
    }
}

fn tokens(answer: &Answer) -> usize {
    answer.text.split_whitespace().count()
}

/// Workers, and a gateway that is a process of the test's own.
fn lone_gateway(flags: &str) -> (Lone, Gateway, (Fleet, Etcd)) {
    let [etcd] = Etcd::cluster();
    let workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let node = Lone::start(&format!("gateway {flags} {}", etcd.flags()));
    let api = node.ready_api();
    (node, api, (workers, etcd))
}

#[test]
fn a_retry_under_the_answers_own_id_is_billed_as_the_same_answer() {
    let logs = Logs::new();
    let fleet = start(&format!("--decode 1 {}", logs.flag()));
    let (api, chat) = (gateway(&fleet, 0), Chat::new(2, 5));
    let first = api.ask(&chat);
    api.assert_answers(&chat.header("idempotency-key", &first.id));
    logs.wait_for_ends(2);
    let total = logs.total();
    assert_eq!(
        [&total["requests"], &total["answer_tokens"], &total["replayed_tokens"]],
        [1, 10, 5]
    );
}

#[test]
fn the_sum_is_what_clients_read_however_their_answers_end() {
    let logs = Logs::new();
    let fleet = start(&format!("--gateways 2 --decode 2 {}", logs.flag()));
    let (mut read, mut replayed) = (0, 0);
    let (one, two) = (gateway(&fleet, 0), gateway(&fleet, 1).over_http2());
    for (api, other) in [(one, two), (two, one)] {
        let chat = |answer_tokens| Chat::new(2, answer_tokens).key("sk-secret");

        let streamed = chat(5);
        for api in [api, api, other] {
            api.assert_answers(&streamed);
        }
        (read, replayed) = (read + 15, replayed + 10);

        api.assert_answers(&chat(7).with("stream", false));
        read += 7;

        let stopped = chat(20).with("stream_options", json!({"include_usage": true}));
        let stop = stopped.expected().split(' ').nth(3).unwrap().to_owned();
        assert_eq!(api.ask(&stopped.with("stop", stop)).usage["completion_tokens"], 4);
        read += 4;

        let cancelled = chat(ENDLESS);
        let mut reply = api.open(&cancelled);
        read += tokens(&reply.read_events(3));
        wait_until("the cancel", || other.cancel(&cancelled) == 200);
        read += tokens(&reply.answer());

        // Tokens are made for this one, but none is written.
        let late = chat(ENDLESS).with("stream", false).header("x-request-timeout-ms", "300");
        assert_eq!(api.ask(&late).ending, "timeout");
        assert_eq!(api.ask(&chat(0)).ending, "invalid_request");
    }
    logs.wait_for_ends(12);
    let total = logs.total();
    assert_eq!([&total["requests"], &total["prompt_tokens"]], [8, 8 * 32]);
    assert_eq!([&total["answer_tokens"], &total["replayed_tokens"]], [read, replayed]);
    assert_eq!([&total["model"], &total["class"]], ["baton-fake", "interactive"]);
    assert_eq!(logs.lines("end").iter().filter(|it| it["outcome"] == "cancelled").count(), 2);
    assert!(!logs.text().contains("secret"));

    let late = || Chat::new(2, ENDLESS).key("sk-secret").header("x-request-timeout-ms", "500");
    let begun = || Some(one.ask(&late())).filter(|it| tokens(it) > 0);
    read += tokens(&wait_for("a deadline after the first token", begun));
    logs.wait_for_ends(13);
    assert_eq!(logs.lines("end")[12]["outcome"], "timeout");
    assert_eq!(logs.total()["answer_tokens"], read);
}

#[test]
fn an_answer_counts_once_through_a_lost_worker_a_close_and_a_resume_elsewhere() {
    let (logs, keys) = (Logs::new(), tempfile::NamedTempFile::new().unwrap());
    fs::write(&keys, "ada sk-1 class=batch\n").unwrap();
    let flags = format!("--api-keys {} {}", keys.path().display(), logs.flag());
    let fleet = start(&format!("--gateways 2 --decode 1 --roles fixed {flags}"));
    let chat = Chat::new(8, 200).key("sk-1").with("stream_options", json!({"include_usage": true}));
    gateway(&fleet, 0).assert_answers(&chat.with("max_tokens", 1).header("x-request-id", "warm"));

    let mut reply = gateway(&fleet, 0).open(&chat);
    let start = reply.read_events(1);
    crash(&fleet, "decode-0");
    let cached = reply.answer().usage["prompt_tokens_details"]["cached_tokens"].clone();
    let resume = chat.header("last-event-id", &start.event_ids[0].0);
    wait_until("the resume", || gateway(&fleet, 1).ask(&resume).ending == "length");
    logs.wait_for_ends(3);
    let expected = json!({
        "tenant": "ada", "model": "baton-fake", "class": "batch", "requests": 2,
        "prompt_tokens": 256, "cached_tokens": cached,
        "answer_tokens": 401 - tokens(&start), "replayed_tokens": 200 - tokens(&start),
    });
    assert_eq!(logs.total(), expected);
    assert_ne!(cached, 0);

    let chat = Chat::new(1, 60).key("sk-1");
    let start = gateway(&fleet, 0).open(&chat).read_events(1);
    let rest = gateway(&fleet, 1).ask(&chat.header("last-event-id", &start.event_ids[0].0));
    assert_eq!(start.text + &rest.text, chat.expected());
    logs.wait_for_ends(5);
    let count = |name| logs.total()[name].as_u64().unwrap();
    assert_eq!([count("requests"), count("answer_tokens") - count("replayed_tokens")], [3, 261]);
}

#[test]
fn a_killed_gateway_leaves_its_progress_and_a_torn_line_spoils_nothing() {
    let logs = Logs::new();
    let fleet = start(&format!("--decode 1 {}", logs.flag()));
    let mut reply = gateway(&fleet, 0).open(&Chat::new(1, ENDLESS));
    let read = tokens(&reply.read_events(5)) as u64;
    let logged = || logs.lines("progress").last()?["answer_tokens"].as_u64();
    wait_until("a line of progress", || logged() >= Some(read));
    crash(&fleet, "gateway-0");
    File::options().append(true).open(logs.path()).unwrap().write_all(br#"{"v":1,"ti"#).unwrap();

    wait_until("an answer", || gateway(&fleet, 0).ask(&Chat::new(1, 3)).ending == "length");
    logs.wait_for_ends(1);
    assert_eq!(logs.lines("first").len(), 2);
    assert_eq!(logs.total()["answer_tokens"], logged().unwrap() + 3);
}

#[test]
fn gateways_that_share_a_file_lose_nothing_as_it_is_rotated_under_load() {
    let logs = Logs::new();
    let fleet = start(&format!("--gateways 3 --decode 2 --profile instant {}", logs.flag()));
    let ask_until_rotated = |index| {
        let (api, mut read) = (gateway(&fleet, index), 0);
        while !logs.path().with_extension("9").exists() {
            read += tokens(&api.ask(&Chat::new(1, 20)));
        }
        read
    };
    let read: usize = thread::scope(|scope| {
        let clients = [0, 1, 2].map(|index| scope.spawn(move || ask_until_rotated(index)));
        for number in 0..10 {
            let rotated = logs.path().with_extension(number.to_string());
            wait_until("a new file", || fs::rename(logs.path(), &rotated).is_ok());
        }
        clients.map(|it| it.join().unwrap()).iter().sum()
    });
    wait_until("the sum to be what was read", || logs.total()["answer_tokens"] == read);
}

#[test]
fn a_stop_of_baton_up_ends_each_open_connection_in_the_log() {
    let logs = Logs::new();
    let fleet = start(&format!("--decode 1 {}", logs.flag()));
    let mut reply = gateway(&fleet, 0).open(&Chat::new(1, ENDLESS));
    let start = reply.read_events(3);
    drop(fleet);
    let read = tokens(&start) + tokens(&reply.answer());
    assert_eq!(logs.lines("end")[0]["outcome"], "unavailable");
    assert_eq!(logs.total()["answer_tokens"], read);
}

/// Asks until the gateway refuses, and returns how many tokens it has given by then.
fn fill_the_buffer(api: Gateway) -> usize {
    let mut read = 0;
    wait_until("a refusal", || {
        let mut reply = api.send(&Chat::new(1, 1)).reply();
        if reply.status == 200 {
            read += tokens(&reply.answer());
            return false;
        }
        reply.status == 503 && reply.json().to_string().contains("usage log")
    });
    read
}

fn status_of(node: &Lone) -> String {
    String::from_utf8(baton("status").arg(&node.admin).output().unwrap().stdout).unwrap()
}

#[test]
fn a_full_disk_refuses_new_requests_and_a_drain_waits_to_store_every_line() {
    let logs = Logs::new();
    symlink("/dev/full", logs.path()).unwrap();
    let (node, api, _fleet) = lone_gateway(&format!("--usage-log-buffer 10 {}", logs.flag()));
    let running = Chat::new(1, ENDLESS);
    let mut reply = api.open(&running);
    let mut read = fill_the_buffer(api);
    wait_until("the reason", || status_of(&node).contains("cannot be written: No space left"));
    assert!(status_of(&node).contains("usage log is full, so it refuses new requests"));
    assert_eq!(node.metrics().unwrap().get("baton_usage_log_full"), 1.0);
    assert_eq!(api.get("/health").status, 503);

    read += tokens(&reply.read_events(50));
    wait_until("the cancel", || api.cancel(&running) == 200);
    read += tokens(&reply.answer());
    signal(node.pid, Signal::TERM).unwrap();
    node.wait_for_log("the exit is waiting");
    assert!(node.metrics().unwrap().get("baton_usage_lines_waiting") >= 10.0);
    fs::remove_file(logs.path()).unwrap();
    wait_until("its exit", || node.metrics().is_err());
    assert_eq!(logs.lines("first").len(), logs.lines("end").len());
    assert_eq!(logs.total()["answer_tokens"], read);
}

#[test]
fn a_stuck_disk_holds_up_no_stream_and_requests_are_served_again_once_it_moves() {
    let logs = Logs::new();
    output(Command::new("mkfifo").arg(logs.path()));
    let mut pipe = File::options().read(true).write(true).open(logs.path()).unwrap();
    rustix::io::ioctl_fionbio(&pipe, true).unwrap();
    while pipe.write(&[b'\n'; 4096]).is_ok() {}
    rustix::io::ioctl_fionbio(&pipe, false).unwrap();

    let (node, api, _fleet) = lone_gateway(&format!("--usage-log-buffer 10 {}", logs.flag()));
    let running = Chat::new(1, 100);
    let reply = api.open(&running);
    let answers = fill_the_buffer(api) + 1;
    running.assert_answered(&reply.answer());
    wait_until("the reason", || status_of(&node).contains("a write to the usage log is stuck"));

    let is_end = |line: &String| line.contains(r#""event":"end""#);
    let ends = BufReader::new(pipe).lines().map(Result::unwrap).filter(is_end);
    let reader = thread::spawn(move || ends.take(answers).count());
    wait_until("each connection's last line", || reader.is_finished());
    wait_until("an answer", || api.ask(&Chat::new(1, 1)).ending == "length");
}

#[test]
fn a_log_that_cannot_be_opened_or_a_file_that_is_no_log_is_an_error() {
    let logs = Logs::new();
    let mut up = baton("up --port 0 --usage-log /nonexistent/usage --state-dir");
    assert!(
        complaint(up.arg(logs.0.path().join("state"))).contains("--usage-log /nonexistent/usage")
    );
    fs::write(logs.path(), "\nada sk-1\n").unwrap();
    let said = complaint(baton("usage").arg(logs.path()));
    assert!(said.contains("usage: line 2: it is not a line of a usage log"), "{said}");
    fs::write(logs.path(), b"\x1f\x8b\x08").unwrap();
    assert!(complaint(baton("usage").arg(logs.path())).contains("zcat"));
}

#[test]
fn a_whole_answer_that_a_cancel_cuts_off_is_not_billed() {
    let logs = Logs::new();
    let fleet = start(&format!("--decode 1 --profile instant {}", logs.flag()));
    let (api, chat) = (gateway(&fleet, 0), Chat::new(1, 250_000).with("stream", false));
    let reply = api.send(&chat).reply();
    wait_until("the cancel", || api.cancel(&chat) == 200);
    assert!(reply.status == 200 && reply.breaks());
    api.assert_answers(&Chat::new(1, 3));
    wait_until("its last line", || logs.lines("end").iter().any(|it| it["outcome"] == "ok"));
    assert_eq!([&logs.total()["requests"], &logs.total()["answer_tokens"]], [1, 3]);
}

#[test]
fn a_list_of_prompts_is_answered_and_billed_as_each_would_be_alone() {
    let logs = Logs::new();
    let fleet = start(&format!("--decode 1 {}", logs.flag()));
    let ask = |id: &str, prompt: Value| {
        let (headers, body) =
            (Chat::new(1, 1).header("x-request-id", id).headers, json!({"prompt": prompt}));
        gateway(&fleet, 0)
            .request("POST", "/v1/completions", &headers, body.to_string())
            .reply()
            .json()
    };
    let prompts = [json!("a ".repeat(100)), json!("b ".repeat(50)), json!("c")];
    let alone = [0, 1, 2].map(|index| ask(&index.to_string(), prompts[index].clone()));
    let [list, retry] = [(); 2].map(|()| ask("list", json!(prompts)));
    assert_eq!((&list["choices"], &list["usage"]), (&retry["choices"], &retry["usage"]));
    for (index, one) in alone.iter().enumerate() {
        assert_eq!(list["choices"][index]["text"], one["choices"][0]["text"]);
    }
    let count = |answer: &Value, name: &str| answer["usage"][name].as_u64().unwrap();
    logs.wait_for_ends(5);
    for name in ["prompt_tokens", "completion_tokens"] {
        assert_eq!(count(&list, name), alone.iter().map(|it| count(it, name)).sum::<u64>());
    }
    let [prompt, answer] = ["prompt_tokens", "completion_tokens"].map(|it| count(&list, it));
    for (name, tokens) in [("prompt", 2 * prompt), ("answer", 3 * answer), ("replayed", answer)] {
        assert_eq!(logs.total()[format!("{name}_tokens")], tokens, "{name}");
    }
    let cached = &list["usage"]["prompt_tokens_details"]["cached_tokens"];
    assert!(cached.as_u64() > Some(100) && logs.total()["cached_tokens"] == *cached, "{cached}");
}

#[test]
fn what_waits_for_an_http2_window_is_not_billed_and_a_reset_ends_its_line_at_once() {
    let logs = Logs::new();
    let fleet = start(&format!("--decode 1 {}", logs.flag()));
    let body = |stream, tokens| json!({"prompt": "a", "stream": stream, "max_tokens": tokens, "ignore_eos": true});
    let mut kept = KeptConnection::open(gateway(&fleet, 0), 600);
    let mut post = |body| kept.post("/v1/completions", &body).reply();
    // The stream fills its window while the whole answer is made.
    let (streamed, whole) = (post(body(true, ENDLESS)), post(body(false, 100)));
    assert_eq!([streamed.status, whole.status], [200; 2]);
    drop(whole);
    assert_eq!(post(body(false, 3)).json()["usage"]["completion_tokens"], 3);
    let completed = || {
        let ends = logs.lines("end").into_iter().filter(|it| it["outcome"] == "ok");
        Vec::from_iter(ends.map(|it| it["answer_tokens"].as_u64().unwrap()))
    };
    wait_until("the short answer's line", || completed().contains(&3));
    assert_eq!(completed(), [3]);
    drop(streamed);
    logs.wait_for_ends(logs.lines("first").len());
}

/// Has `baton up` serve one request with that log, and tells it to stop.
fn serve_once_and_stop(log: &str, output: impl Into<Stdio>) -> (Child, TempDir) {
    let state = TempDir::new().unwrap();
    let mut up =
        baton(&format!("up --supervised --port 0 --decode 1 --usage-log {log} --state-dir"));
    let up = up.arg(state.path()).stdout(output).stderr(Stdio::null()).spawn().unwrap();
    let fleet = wait_for("the fleet", || Fleet::attach(state.path()).ok());
    gateway(&fleet, 0).assert_answers(&Chat::new(1, 20));
    signal(up.id(), Signal::TERM).unwrap();
    (up, state)
}

#[test]
fn a_log_on_standard_output_has_every_line_and_nothing_else() {
    let logs = Logs::new();
    let (mut up, _state) = serve_once_and_stop("/dev/stdout", File::create(logs.path()).unwrap());
    assert!(up.wait().unwrap().success());
    assert_eq!(logs.total()["answer_tokens"], 20);
}

#[test]
fn standard_output_may_be_a_socket_as_under_systemd() {
    let (logs, (mut journal, output)) = (Logs::new(), UnixStream::pair().unwrap());
    let (mut up, _state) = serve_once_and_stop("/dev/stdout", OwnedFd::from(output));
    assert!(up.wait().unwrap().success());
    io::copy(&mut journal, &mut File::create(logs.path()).unwrap()).unwrap();
    assert_eq!(logs.total()["answer_tokens"], 20);
}

#[test]
fn baton_up_fails_if_a_gateway_has_lost_lines() {
    let (mut up, _state) = serve_once_and_stop("/dev/full", Stdio::null());
    assert_eq!(up.wait().unwrap().code(), Some(74));
}

#[test]
fn a_limit_on_the_size_of_files_cuts_no_stream_and_loses_no_line() {
    let logs = Logs::new();
    let fleet = start(&format!("--decode 1 {}", logs.flag()));
    let pid = Pid::from_raw(fleet.node("gateway-0").unwrap().pid.cast_signed());
    let limit = |current| prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit(Some(10));
    gateway(&fleet, 0).assert_answers(&Chat::new(1, 20));
    limit(None);
    logs.wait_for_ends(1);
    assert_eq!(logs.total()["answer_tokens"], 20);
}

#[test]
fn answers_that_have_ended_are_billed_though_their_gateway_dies_with_their_lines_unsynced() {
    let logs = Logs::new();
    let fleet = start(&format!("--decode 1 {}", logs.flag()));
    let pid = Pid::from_raw(fleet.node("gateway-0").unwrap().pid.cast_signed());
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    // A place is reported once in eight tokens, from the first.
    let api = gateway(&fleet, 0);
    api.assert_answers(&Chat::new(1, 41));
    api.assert_answers(&Chat::new(1, 30).with("stream", false));
    // It is billed nothing, and its commits come after those reports.
    let late = Chat::new(1, ENDLESS).with("stream", false).header("x-request-timeout-ms", "500");
    assert_eq!(api.ask(&late).ending, "timeout");
    assert_eq!(logs.text(), "");
    crash(&fleet, "gateway-0");
    logs.wait_for_ends(2);
    assert_eq!([&logs.total()["requests"], &logs.total()["answer_tokens"]], [2, 71]);
}

#[test]
fn sigquit_to_baton_up_ends_each_open_connection_in_the_log() {
    let logs = Logs::new();
    let fleet = start(&format!("--decode 1 {}", logs.flag()));
    let mut reply = gateway(&fleet, 0).open(&Chat::new(1, ENDLESS));
    let start = reply.read_events(3);
    signal(fleet.processes().unwrap()[0].pid, Signal::QUIT).unwrap();
    let read = tokens(&start) + tokens(&reply.answer());
    logs.wait_for_ends(1);
    assert_eq!(logs.total()["answer_tokens"], read);
}

#[test]
fn resumes_are_served_however_full_the_usage_logs_buffer_is() {
    let logs = Logs::new();
    symlink("/dev/full", logs.path()).unwrap();
    let (_node, api, _fleet) = lone_gateway(&format!("--usage-log-buffer 10 {}", logs.flag()));
    let chat = Chat::new(1, 5);
    let resume = chat.header("last-event-id", &api.ask(&chat).event_ids[0].0);
    for _ in 0..100 {
        assert_eq!(api.ask(&resume).ending, "length", "a resume was refused");
    }
}

#[test]
fn the_lines_of_resumes_that_a_full_log_cannot_store_count_against_their_tenants_memory() {
    let logs = Logs::new();
    symlink("/dev/full", logs.path()).unwrap();
    let flags = format!("--memory-mib 16 --usage-log-buffer 10 {}", logs.flag());
    let (node, api, _fleet) = lone_gateway(&flags);
    let chat = Chat::new(1, 5);
    let resume = chat.header("last-event-id", &api.ask(&chat).event_ids[0].0);
    let served = (0..5000).take_while(|_| api.ask(&resume).ending == "length").count();
    assert!(served > 1000, "only {served} were served");
    assert_eq!(api.ask(&resume).ending, "busy");

    fs::remove_file(logs.path()).unwrap();
    signal(node.pid, Signal::HUP).unwrap();
    wait_until("its memory", || api.ask(&resume).ending == "length");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "only the second was billed")]
    fn a_whole_answer_that_is_cut_off_just_before_its_end_is_billed() {
        let logs = Logs::new();
        let fleet = start(&format!("--decode 1 --profile instant {}", logs.flag()));
        let chat = Chat::new(1, 2100).with("stream", false);
        crate::token_limits::read_and_hang_up(&fleet, &chat, chat.expected().len());
        gateway(&fleet, 0).assert_answers(&Chat::new(1, 3));
        logs.wait_for_ends(1);
        assert!(logs.lines("first").len() > 1, "only the second was billed");
    }

    #[test]
    #[should_panic(expected = "some tokens are not billed")]
    fn a_killed_gateways_last_tokens_are_billed() {
        let logs = Logs::new();
        let fleet = start(&format!("--decode 1 {}", logs.flag()));
        let mut reply = gateway(&fleet, 0).open(&Chat::new(1, ENDLESS));
        wait_until("its first line", || !logs.lines("first").is_empty());
        let read = tokens(&reply.read_events(20)) as u64;
        crash(&fleet, "gateway-0");
        assert!(logs.total()["answer_tokens"].as_u64() >= Some(read), "some tokens are not billed");
    }
}

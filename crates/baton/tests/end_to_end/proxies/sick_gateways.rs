//! A gateway that cannot admit requests, behind each balancer. Kubernetes goes by the admin port's `/in-service`.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::symlink;

use baton_lab::fleet::call_admin;
use serde_json::json;

use super::*;
use crate::support::stage::Stage;
use crate::support::{Relay, Table};

const LEAVES_WITHIN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cause {
    DeadRenderer,
    HungRenderer,
    NoTable,
    FullUsageLog,
}

/// A gateway with its own paths to a renderer and to the table, and its own usage log.
struct Patient {
    node: Lone,
    to_renderer: Relay,
    to_table: Vec<Relay>,
    files: TempDir,
}

impl Patient {
    fn start(stage: &Stage, name: &str, renderer: &str) -> Self {
        let (to_renderer, (to_table, ids)) = (Relay::to(renderer), stage.relays_to_table());
        let files = tempfile::tempdir().unwrap();
        let flags = format!(
            "{name} --vllm http://{} --insecure-unproven-peers --usage-log-buffer 20 --usage-log {}/usage",
            to_renderer.address,
            files.path().display()
        );
        Self { node: stage.start_with(&flags, &ids), to_renderer, to_table, files }
    }

    fn fall_ill(&self, cause: Cause) {
        match cause {
            Cause::DeadRenderer => self.to_renderer.turn_to(&format!("{}:9", own_loopback())),
            Cause::HungRenderer => self.to_renderer.cut(true),
            Cause::NoTable => self.to_table.iter().for_each(|it| it.cut(true)),
            Cause::FullUsageLog => {
                let full = self.files.path().join("full");
                symlink("/dev/full", &full).unwrap();
                fs::rename(full, self.files.path().join("usage")).unwrap();
                signal(self.node.pid, Signal::HUP).unwrap();
                wait_until("a refusal", || ask(self.node.api()).contains("usage log"));
            }
        }
    }

    fn is_in_service(&self) -> bool {
        call_admin(&self.node.admin, "GET /in-service", "").is_ok()
    }
}

/// Plays a vLLM that has the fake model's vocabulary and no secret, and returns its address.
fn start_renderer() -> String {
    let listener = TcpListener::bind((own_loopback(), 0)).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let model = json!({"name": "baton-fake", "identity": "baton-fake", "tokens": [],
        "prefix": "/baton/as/fake", "template": {"variables": []}, "parsers": {}});
    let rendered = json!({"token_ids": [1, 2, 3], "sampling_params": {"max_tokens": 1}});
    let answer = move |mut socket: TcpStream| {
        let mut line = String::new();
        _ = BufReader::new(&socket).read_line(&mut line);
        let body = if line.starts_with("POST") { &rendered } else { &model }.to_string();
        _ = write!(socket, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        // A close would reset the connection, while the request's body is unread.
        _ = socket.read_to_end(&mut Vec::new());
    };
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let answer = answer.clone();
            thread::spawn(move || answer(socket));
        }
    });
    address
}

/// The error's message, which is empty if the request was served.
fn ask(api: Gateway) -> String {
    let mut reply = api.send(&Chat::new(1, 1).with("stream", false)).reply();
    reply.json()["error"]["message"].as_str().unwrap_or_default().into()
}

fn two_patients(stage: &Stage) -> [Patient; 2] {
    let renderer = start_renderer();
    let [a, b] = ["a", "b"].map(|name| Patient::start(stage, name, &renderer));
    stage.list(&[("a", &a.node), ("b", &b.node)]);
    [&a, &b].iter().for_each(|it| _ = it.node.ready_api());
    [a, b]
}

fn leaves_unless_all_share_it(cause: Cause) {
    let stage = Stage::on_a_file();
    let [first, second] = two_patients(&stage);
    let start = |config: &String| Proxy::start(config, [first.node.api(), second.node.api()]);
    let proxies = Vec::from_iter(shipped().iter().map(start));

    first.fall_ill(cause);
    thread::sleep(LEAVES_WITHIN);
    for proxy in &proxies {
        for _ in 0..4 {
            let pending = proxy.api.send(&Chat::new(1, 1).with("stream", false));
            assert_eq!(pending.reply().status, 200);
        }
    }
    assert_eq!([first.is_in_service(), second.is_in_service()], [false, true]);

    second.fall_ill(cause);
    wait_until("both to be in service", || first.is_in_service() && second.is_in_service());
    thread::sleep(LEAVES_WITHIN);
    for proxy in &proxies {
        assert_eq!(proxy.api.get("/v1/models").status, 200);
        if cause == Cause::NoTable {
            let unlogged = proxy.api.send(&Chat::new(1, 1).with("stream", false).without(ID));
            assert_eq!(unlogged.reply().status, 200);
        }
    }
}

#[test]
fn a_gateway_whose_renderer_is_dead_leaves_unless_all_share_that() {
    leaves_unless_all_share_it(Cause::DeadRenderer);
}

#[test]
fn a_gateway_whose_renderer_hangs_leaves_unless_all_share_that() {
    leaves_unless_all_share_it(Cause::HungRenderer);
}

#[test]
fn a_gateway_that_cannot_reach_the_table_leaves_unless_all_share_that() {
    leaves_unless_all_share_it(Cause::NoTable);
}

#[test]
fn a_gateway_whose_usage_log_is_full_leaves_unless_all_share_that() {
    leaves_unless_all_share_it(Cause::FullUsageLog);
}

#[test]
fn of_two_sick_gateways_the_one_that_can_serve_something_stays_and_both_return() {
    let stage = Stage::on_a_file();
    let [first, second] = two_patients(&stage);
    first.fall_ill(Cause::HungRenderer);
    second.fall_ill(Cause::NoTable);
    wait_until("only the second", || !first.is_in_service() && second.is_in_service());
    assert_eq!(first.node.api().get("/health").status, 503);
    assert_eq!(second.node.api().get("/health").status, 200);

    first.to_renderer.cut(false);
    second.to_table.iter().for_each(|it| it.cut(false));
    for patient in [first, second] {
        wait_until("its return", || patient.node.api().get("/health/zone").status == 200);
        assert!(patient.is_in_service());
    }
}

#[test]
fn a_gateway_that_reaches_nothing_leaves_though_it_cannot_ask_another() {
    let stage = Stage::on_a_file();
    let [first, second] = two_patients(&stage);
    second.node.freeze();
    first.fall_ill(Cause::NoTable);
    thread::sleep(LEAVES_WITHIN);
    assert!(first.is_in_service());
    first.fall_ill(Cause::DeadRenderer);
    wait_until("it to leave", || !first.is_in_service());
}

#[test]
fn a_gateway_that_lacks_one_of_two_models_leaves_only_if_another_has_both() {
    let stage = Stage::on_etcd();
    let flags = format!("--served-model-name other {}", stage.etcd().flags());
    let workers = ["prefill", "decode"].map(|role| Lone::start(&format!("{role} {flags}")));
    let renderer = start_renderer();
    let [first, second] = ["a", "b"].map(|name| Patient::start(&stage, name, &renderer));
    let is_preferred = |it: &Patient| it.node.api().get("/health/zone").status == 200;
    let other = || Chat::new(1, 1).with("model", "other");
    for patient in [&first, &second] {
        wait_until("the other model", || patient.node.api().ask(&other()).ending == "length");
    }

    first.fall_ill(Cause::DeadRenderer);
    wait_until("the first to leave", || !is_preferred(&first) && is_preferred(&second));
    assert_eq!(first.node.api().get("/health").status, 200);
    second.fall_ill(Cause::DeadRenderer);
    wait_until("both to be preferred", || is_preferred(&first) && is_preferred(&second));
    drop(workers);
}

#[test]
fn a_gateway_that_stalls_leaves_with_its_streams_and_cancels_unless_all_share_that() {
    let stage = Stage::on_a_file();
    let gateways = ["a", "b"].map(|name| stage.start(name));
    let [first, second] = &gateways;
    stage.list(&[("a", first), ("b", second)]);
    let apis = gateways.each_ref().map(Lone::ready_api);
    let passes = |it: &Lone| {
        (
            it.api().get("/health/zone").status == 200,
            call_admin(&it.admin, "GET /in-service", "").is_ok(),
        )
    };
    let stall = |gateways: &[Lone]| {
        gateways.iter().for_each(Lone::freeze);
        thread::sleep(Duration::from_millis(400));
        gateways.iter().for_each(Lone::thaw);
        thread::sleep(Duration::from_millis(200));
    };
    let chat = Chat::new(1, ENDLESS);
    let mut stream = apis[0].open(&chat);
    wait_until("the first to leave", || {
        stall(&gateways[..1]);
        passes(first) == (false, false)
    });
    assert_eq!(passes(second), (true, true));
    for path in ["/health", "/health/cancels", "/in-service"] {
        assert_eq!(apis[0].get(path).status, 200, "{path}");
    }
    apis[0].assert_answers(&Chat::new(1, 5));
    chat.assert_begins_with(&stream.read_events(20).text);
    assert_eq!(apis[0].cancel(&chat), 200);

    wait_until("both to stay", || {
        stall(&gateways);
        gateways.iter().all(|it| passes(it) == (true, true))
    });
}

#[test]
fn a_gateway_that_only_has_streams_stays_beside_an_idle_one() {
    let fleet = crate::support::start("--gateways 2 --prefill 1 --decode 6");
    let api = crate::support::gateway(&fleet, 0);
    let mut streams = Vec::from_iter((0..150).map(|_| api.open(&Chat::new(1, ENDLESS))));
    wait_until("it to stay for a hundred tokens", || {
        (0..10).all(|_| {
            streams.iter_mut().for_each(|it| _ = it.read_events(10));
            api.get("/health/zone").status == 200
        })
    });
}

#[test]
fn a_table_that_is_not_yet_confirmed_takes_no_gateway_out() {
    let stage = Stage::with(Table::unconfirmed(""));
    for patient in two_patients(&stage) {
        wait_until("its checks", || patient.node.api().get("/health/zone").status == 200);
        assert!(patient.is_in_service());
        assert_ne!(ask(patient.node.api()), "");
    }
}

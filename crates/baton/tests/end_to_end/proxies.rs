//! Debian's nginx and HAProxy in front of two gateways, with the files in `deploy/`.

use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use baton_lab::fleet::{Fleet, Role, Signal, signal};
use hyper::Version;
use tempfile::TempDir;

use crate::support::{
    Background, Chat, DEPLOY, ENDLESS, Etcd, Gateway, Lone, gateway, own_loopback,
    skip_for_want_of, start, wait_until, wait_until_idle,
};

/// What most people begin with. It speaks HTTP/1.0 to the gateway.
const PLAIN_NGINX: &str = "events {}
http {
    access_log off;
    server { listen 8080; location / { proxy_pass http://127.0.0.1:8000; } }
}";

struct Proxy {
    api: Gateway,
    _process: Background,
    _files: TempDir,
}

impl Proxy {
    /// nginx or HAProxy, by what `config` is written for, once it passes requests on.
    fn start(config: &str, gateways: [Gateway; 2]) -> Self {
        let (files, address) =
            (tempfile::tempdir().unwrap(), SocketAddr::from((own_loopback(), 8080)));
        let (path, directory) = (files.path().join("config"), files.path().display());
        let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|kind| format!("{kind}_temp_path {directory};"));
        let config = config
            .replace("127.0.0.1:8000", &gateways[0].address.to_string())
            .replace("127.0.0.1:8001", &gateways[1].address.to_string())
            .replace("listen 8080", &format!("listen {address}"))
            .replace("bind :8080", &format!("bind {address}"))
            // So that it needs neither root, nor more files than a laptop allows.
            .replace("maxconn 8000", "maxconn 200")
            .replace("http {", &format!("http {{ {}", temporary.concat()));
        fs::write(&path, &config).unwrap();
        let process = Background::start(&mut if config.contains("proxy_pass") {
            let mut nginx = Command::new("nginx");
            let alone = format!("daemon off; master_process off; pid {directory}/pid;");
            nginx.args(["-e", "stderr", "-g", &alone, "-c"]).arg(path);
            nginx
        } else {
            let mut haproxy = Command::new("haproxy");
            haproxy.arg("-f").arg(path);
            haproxy
        });
        let api = Gateway { address, version: Version::HTTP_11 };
        wait_until("the proxy", || {
            TcpStream::connect(address).is_ok() && api.get("/health").status == 200
        });
        Self { api, _process: process, _files: files }
    }

    fn before(fleet: &Fleet, config: &str) -> Self {
        Self::start(config, [gateway(fleet, 0), gateway(fleet, 1)])
    }
}

/// Both files, or none if a proxy is missing.
fn shipped() -> Vec<String> {
    if ["nginx", "haproxy"].iter().any(|proxy| Command::new(proxy).arg("-v").output().is_err()) {
        skip_for_want_of("nginx and haproxy");
        return Vec::new();
    }
    ["nginx.conf", "haproxy.cfg"]
        .map(|it| fs::read_to_string(format!("{DEPLOY}/{it}")).unwrap())
        .into()
}

fn shipped_and_plain() -> Vec<String> {
    let mut configs = shipped();
    configs.extend((!configs.is_empty()).then(|| PLAIN_NGINX.into()));
    configs
}

fn two_gateways() -> Fleet {
    start("--gateways 2 --decode 1")
}

/// Tokens are 20 ms apart. A proxy that holds them back passes on nine in ten with the one before.
#[test]
fn tokens_come_one_by_one() {
    for config in shipped_and_plain() {
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, &config);
        let mut reply = proxy.api.open(&Chat::new(1, ENDLESS));
        let mut is_bunched = || {
            let began = Instant::now();
            reply.paragraph().unwrap();
            began.elapsed() < Duration::from_millis(5)
        };
        let bunched = (0..100).filter(|_| is_bunched()).count();
        assert!(bunched < 50, "{bunched} of 100 came with another, behind\n{config}");
    }
}

#[test]
fn a_hang_up_stops_the_work_whether_or_not_the_answer_is_streamed() {
    for config in shipped_and_plain() {
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, &config);
        let stream = proxy.api.open(&Chat::new(1, ENDLESS));
        let whole = proxy.api.send(&Chat::new(1, ENDLESS).with("stream", false));
        let streams = |role| fleet.metrics(role).unwrap().get("baton_streams");
        wait_until("both to run", || streams(Role::Decode) + streams(Role::Prefill) == 2.0);
        drop((stream, whole));
        wait_until_idle(&fleet);
    }
}

#[test]
fn a_killed_gateway_is_never_a_success() {
    for config in shipped_and_plain() {
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, &config);
        proxy.api.assert_answers(&Chat::new(1, 5));
        let streams = [(); 4].map(|()| proxy.api.open(&Chat::new(1, ENDLESS)));
        for node in fleet.nodes_of(Role::Gateway).unwrap() {
            signal(node.pid, Signal::KILL).unwrap();
        }
        for stream in streams {
            assert!(stream.breaks(), "half an answer ended well, behind\n{config}");
        }
    }
}

#[test]
fn a_drain_fails_no_request() {
    for config in shipped() {
        let [etcd] = Etcd::cluster();
        let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
        let join = || Lone::start(&format!("gateway --drain-delay 5s {}", etcd.flags()));
        let (mut leaving, staying) = (join(), join());
        let (proxy, is_over) = (
            Proxy::start(&config, [leaving.ready_api(), staying.ready_api()]),
            AtomicBool::new(false),
        );
        // It outlasts the delay, so that for a while the gateway is there and refuses.
        let long = Chat::new(1, 400);
        let stream = leaving.api().open(&long);
        thread::scope(|scope| {
            for is_streamed in [true, false].repeat(4) {
                let (api, is_over) = (proxy.api, &is_over);
                scope.spawn(move || {
                    while !is_over.load(Relaxed) {
                        api.assert_answers(&Chat::new(2, 10).with("stream", is_streamed));
                    }
                });
            }
            let drain = scope.spawn(|| {
                let answered =
                    || leaving.metrics().unwrap().get(r#"baton_requests_total{outcome="ok"}"#);
                wait_until("the proxy to use it", || answered() > 0.0);
                leaving.drain();
                long.assert_answered(&stream.answer());
                leaving.wait_for_exit();
                thread::sleep(Duration::from_secs(1));
            });
            let drained = drain.join();
            is_over.store(true, Relaxed);
            drained.unwrap();
        });
    }
}

#[test]
fn the_largest_body_passes_and_an_address_has_limits_that_spare_its_cancels() {
    for config in shipped() {
        let fleet = two_gateways();
        let few_open = config.replace(" 1000", " 3");
        let proxy = Proxy::before(&fleet, &few_open);
        let chats = [(); 3].map(|()| Chat::new(1, ENDLESS).with("padding", "x".repeat(8_000_000)));
        let _streams = chats.each_ref().map(|chat| proxy.api.open(chat));
        assert_eq!(proxy.api.ask(&Chat::new(1, 1)).ending, "busy");
        wait_until("the cancel to be heard by all", || proxy.api.cancel(&chats[0]) == 200);

        let proxy = Proxy::before(&fleet, &config.replace("200r/s", "1r/s").replace("400", "4"));
        wait_until("a refusal", || proxy.api.get("/v1/models").status == 429);
        assert_ne!(proxy.api.cancel(&chats[1]), 429);
    }
}

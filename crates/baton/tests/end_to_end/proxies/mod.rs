//! Debian's nginx and HAProxy in front of two gateways, with the files in `deploy/`.

mod sick_gateways;
mod silent_gateways;

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use baton_lab::fleet::{Fleet, Role, Signal, signal};
use hyper::Version;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};
use tempfile::TempDir;

use crate::parting_cancels::cancel_over_http1;
use crate::support::{
    Background, Chat, DEPLOY, ENDLESS, Etcd, Gateway, Lone, PATIENCE, Pending, frames, gateway,
    own_loopback, skip_for_want_of, start, wait_until, wait_until_idle,
};

const ID: &str = "x-request-id";

/// What most people begin with. It speaks HTTP/1.0 to the gateway.
const PLAIN_NGINX: &str = "events {}
http {
    access_log off;
    server { listen 8080; location / { proxy_pass http://127.0.0.1:8000; } }
}";

struct Proxy {
    api: Gateway,
    process: Background,
    _files: TempDir,
}

impl Proxy {
    /// nginx or HAProxy, by what `config` is written for, once it passes requests on.
    fn start<const GATEWAYS: usize>(config: &str, gateways: [Gateway; GATEWAYS]) -> Self {
        let (files, address) =
            (tempfile::tempdir().unwrap(), SocketAddr::from((own_loopback(), 8080)));
        let (path, directory) = (files.path().join("config"), files.path().display());
        let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|kind| format!("{kind}_temp_path {directory};"));
        let config = listing(config, &gateways)
            .replace("listen 8080", &format!("listen {address}"))
            .replace("bind :8080", &format!("bind {address}"))
            .replace("127.0.0.1:8079", &format!("{}:8079", address.ip()))
            // So that it needs neither root, nor more files than a laptop allows.
            .replace("maxconn 8000", "maxconn 220")
            .replace("maxconn 7900", "maxconn 200")
            .replace("gt 7000", "gt 150")
            .replace("gt 5000", "gt 120")
            .replace("gt 2000", "gt 100")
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
        Self { api, process, _files: files }
    }

    fn before(fleet: &Fleet, config: &str) -> Self {
        Self::start(config, [gateway(fleet, 0), gateway(fleet, 1)])
    }
}

/// The line for the second gateway becomes one for each but the first.
fn listing(config: &str, gateways: &[Gateway]) -> String {
    let mut listing = String::new();
    for line in config.split_inclusive('\n') {
        if !line.contains("127.0.0.1:8001") {
            listing += &line.replace("127.0.0.1:8000", &gateways[0].address.to_string());
            continue;
        }
        for (index, gateway) in gateways.iter().enumerate().skip(1) {
            let line = line.replace("127.0.0.1:8001", &gateway.address.to_string());
            listing += &line.replace("gateway-1", &format!("gateway-{index}"));
        }
    }
    listing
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
fn a_cancel_counts_though_its_sender_does_not_wait_for_the_reply() {
    for config in shipped() {
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, &config);
        for _ in 0..10 {
            let chat = Chat::new(1, 1000).without("authorization");
            let stream = gateway(&fleet, 0).open(&chat);
            let mut sender = TcpStream::connect(proxy.api.address).unwrap();
            sender.write_all(&cancel_over_http1(&chat)).unwrap();
            drop(sender);
            assert_eq!(stream.answer().ending, "cancelled", "behind\n{config}");
        }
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

/// It fails `/health`, and then exits with its last bytes still on their way. The proxy must take
/// neither for a freeze.
#[test]
fn a_slow_reader_gets_all_of_the_answer_of_a_gateway_that_has_drained() {
    for config in shipped() {
        let [etcd] = Etcd::cluster();
        let _workers =
            start(&format!("--gateways 0 --decode 1 --profile instant {}", etcd.flags()));
        let leaving = Lone::start(&format!("gateway {}", etcd.flags()));
        // So that HAProxy has yet to read the end of the answer when the gateway exits.
        let buffers = "global\n tune.sndbuf.client 16384\n tune.rcvbuf.server 4000000\n";
        let proxy = Proxy::start(&config.replace("global\n", buffers), [leaving.ready_api(); 2]);
        let chat = Chat::new(1, 200_000);
        let mut unread = proxy.api.open(&chat);
        let address = leaving.api().address;
        leaving.drain();
        // Long enough for a few checks.
        let pause = || thread::sleep(Duration::from_secs(2));
        pause();
        let is_writing =
            || leaving.metrics().is_ok_and(|it| it.get("baton_http_connections") > 0.0);
        let (mut start, length) = (String::new(), chat.expected().len());
        while is_writing() && start.len() + (16 << 10) < length {
            start += &unread.read_events(1).text;
        }
        wait_until("its port to close", || TcpStream::connect(address).is_err());
        pause();
        let mut answer = unread.answer();
        answer.text.insert_str(0, &start);
        chat.assert_answered(&answer);
    }
}

#[test]
fn a_body_that_is_too_large_is_refused_as_a_gateway_would() {
    for config in shipped() {
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, &config);
        let head = head("/v1/completions", "Connection: close\r\n", 9_000_000);
        let mut socket = stranger(&proxy, (head + "{").as_bytes());
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut reply = Vec::new();
        while !reply.ends_with(b"}}") && !reply.ends_with(b"</html>") {
            let mut byte = [0];
            socket.read_exact(&mut byte).unwrap();
            reply.extend(byte);
        }
        let reply = String::from_utf8_lossy(&reply);
        assert!(reply.starts_with("HTTP/1.1 413") && reply.contains(r#""too_large""#), "{reply}");
    }
}

#[test]
fn a_body_for_the_longest_context_passes() {
    let fleet = start("--gateways 2 --decode 1 --max-model-len 1048576");
    for config in shipped() {
        Proxy::before(&fleet, &config).api.assert_answers(&Chat::of_size(32 << 20));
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

/// The limit is 20 requests a second, and a burst of 40.
fn with_a_low_rate(config: &str) -> String {
    config
        .replace("zone=requests:10m rate=200r/s", "zone=requests:10m rate=20r/s")
        .replace("400", "40")
}

fn is_let_through(proxy: &Proxy, path: &str, headers: &str) -> bool {
    status_of(&mut stranger(proxy, head(path, headers, 0).as_bytes())) != Some(429)
}

#[test]
fn an_address_that_stays_over_its_rate_is_not_shut_out() {
    for config in shipped() {
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, &with_a_low_rate(&config));
        wait_until("a refusal", || !(0..50).all(|_| is_let_through(&proxy, "/v1/completions", "")));
        let (began, mut let_through) = (Instant::now(), 0);
        while began.elapsed() < Duration::from_secs(4) {
            let_through += u32::from(is_let_through(&proxy, "/v1/completions", ""));
            thread::sleep(Duration::from_millis(2));
        }
        assert!(let_through >= 20, "only {let_through} were let through");
    }
}

#[test]
fn an_address_may_resume_and_cancel_all_the_streams_that_it_may_have() {
    for config in shipped() {
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, &with_a_low_rate(&config));
        for (path, headers) in [("/v1/completions", "Last-Event-ID: x\r\n"), ("/v1/requests/", "")]
        {
            assert!((0..1000).all(|_| is_let_through(&proxy, path, headers)), "{path}");
        }
    }
}

/// Connects from another address than the tests' clients have, and sends as much as is taken.
fn stranger(proxy: &Proxy, bytes: &[u8]) -> TcpStream {
    // Or another test's HAProxy inherits it, and has that many fewer sockets for itself.
    let flags = SocketFlags::CLOEXEC;
    let socket = socket_with(AddressFamily::INET, SocketType::STREAM, flags, None).unwrap();
    rustix::net::bind(&socket, &SocketAddr::from(([127, 0, 0, 9], 0))).unwrap();
    // A proxy may reset it at once.
    _ = rustix::net::connect(&socket, &proxy.api.address);
    let mut stream = TcpStream::from(socket);
    _ = stream.write_all(bytes);
    stream
}

fn head(path: &str, headers: &str, body_bytes: usize) -> String {
    format!("POST {path} HTTP/1.1\r\nHost: x\r\n{headers}Content-Length: {body_bytes}\r\n\r\n")
}

/// A gateway refuses so many headers, and closes while the proxy is writing the body.
#[test]
fn requests_that_a_gateway_cuts_off_take_no_gateway_out() {
    let headers = String::from_iter((0..120).map(|number| format!("a{number}: b\r\n")));
    let request = head("/v1/completions", &headers, 6_000_000) + &" ".repeat(6_000_000);
    for config in shipped() {
        let fleet = start("--gateways 2 --decode 1 --profile instant");
        let proxy = Proxy::before(&fleet, &config);
        for _ in 0..30 {
            _ = stranger(&proxy, request.as_bytes()).read(&mut [0]);
            proxy.api.assert_answers(&Chat::new(1, 1));
        }
    }
}

#[test]
fn one_address_cannot_fill_a_proxy_with_unfinished_heads_or_cancels() {
    for config in shipped() {
        let fleet = two_gateways();
        let patient = config.replace(" 10s", " 1h").replace(" 1000", " 3");
        let proxy = Proxy::before(&fleet, &patient);
        let unfinished = head("/v1/requests/x/cancel", "", 8_000_000);
        let mut cancel = stranger(&proxy, unfinished.as_bytes());
        cancel.set_read_timeout(Some(PATIENCE)).unwrap();
        cancel.read_exact(&mut [0]).expect("the proxy is waiting for megabytes of a cancel");

        let _heads = Vec::from_iter((0..300).map(|_| stranger(&proxy, b"POST /v1/")));
        proxy.api.assert_answers(&Chat::new(1, 1));
    }
}

/// Its health checks pass through a port of its own, and must find room there.
#[test]
fn many_addresses_that_fill_haproxy_end_no_stream() {
    if let [_, haproxy] = &shipped()[..] {
        let fleet = two_gateways();
        let patient = haproxy.replace(" 10s", " 1h").replace("gt 2000", "gt 9999");
        let (proxy, chat) = (Proxy::before(&fleet, &patient), Chat::new(1, 300));
        let stream = proxy.api.open(&chat);
        let _heads = Vec::from_iter((0..300).map(|_| stranger(&proxy, b"POST /v1/")));
        chat.assert_answered(&stream.answer());
    }
}

#[test]
fn clients_that_keep_their_connections_leave_haproxy_room_for_others() {
    if let [_, haproxy] = &shipped()[..] {
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, &haproxy.replace("gt 2000", "gt 9999"));
        let _idle = Vec::from_iter((0..300).map(|_| {
            let mut client = stranger(&proxy, b"GET /health HTTP/1.1\r\nHost: x\r\n\r\n");
            assert_eq!(status_of(&mut client), Some(200));
            client
        }));
        proxy.api.assert_answers(&Chat::new(1, 1));
    }
}

/// HAProxy cannot tell a client to close an HTTP/2 connection, so it must keep none.
#[test]
fn clients_that_try_http2_leave_haproxy_room_for_cancels() {
    if let [_, haproxy] = &shipped()[..] {
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, &haproxy.replace("gt 2000", "gt 9999"));
        let request = [
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
            frames::window_of(1 << 16),
            frames::last_headers(1, &frames::head(frames::GET, "/health")),
        ];
        let _idle = Vec::from_iter((0..250).map(|_| stranger(&proxy, &request.concat())));
        let mut cancel = stranger(&proxy, head("/v1/requests/x/cancel", "", 0).as_bytes());
        assert!(status_of(&mut cancel).is_some(), "a cancel waits for room");
    }
}

#[test]
fn open_requests_leave_haproxy_room_for_cancels() {
    if let [_, haproxy] = &shipped()[..] {
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, &haproxy.replace("gt 2000", "gt 9999"));
        let (chat, other) = (Chat::new(1, ENDLESS), Chat::new(1, ENDLESS));
        let stream = proxy.api.open(&chat);
        let body = r#"{"prompt": "a", "max_tokens": 10000, "ignore_eos": true, "stream": true}"#;
        let request = head("/v1/completions", "", body.len()) + body;
        let _streams = Vec::from_iter((0..300).map(|_| {
            let mut client = stranger(&proxy, request.as_bytes());
            assert!(matches!(status_of(&mut client), Some(200 | 429)), "no answer, and no `busy`");
            client
        }));
        assert_eq!(proxy.api.ask(&other).ending, "busy");
        wait_until("the cancel to be confirmed", || proxy.api.cancel(&chat) == 200);
        chat.assert_cut_short(&stream.answer(), "cancelled");
    }
}

/// `None` if a reply has not begun within 5 s.
fn status_of(client: &mut TcpStream) -> Option<u16> {
    let mut start = [0; "HTTP/1.1 200".len()];
    client.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    client.read_exact(&mut start).ok()?;
    String::from_utf8_lossy(&start).split_once(' ')?.1.parse().ok()
}

#[test]
fn no_cancel_goes_to_a_gateway_that_has_never_reached_its_list_or_the_table() {
    for config in shipped() {
        let fleet = start("--decode 1");
        let nowhere = own_loopback();
        let stray = Lone::start(&format!("gateway --etcd http://{nowhere}:2479 --ids {nowhere}:1"));
        let proxy = Proxy::start(&config, [stray.api(), gateway(&fleet, 0)]);
        // Long enough for a few checks.
        thread::sleep(Duration::from_secs(2));
        for chat in [(); 8].map(|()| Chat::new(1, ENDLESS)) {
            let stream = gateway(&fleet, 0).open(&chat);
            assert_eq!(proxy.api.cancel(&chat), 200, "behind\n{config}");
            chat.assert_cut_short(&stream.answer(), "cancelled");
        }
    }
}

/// With so many, a proxy that tries them in turn runs out of tries.
#[test]
fn a_cancel_goes_round_many_gateways_that_freeze_together() {
    for config in shipped() {
        let (fleet, others) = (start("--decode 1"), start("--decode 1"));
        let mut gateways = [gateway(&others, 0); 9];
        gateways[8] = gateway(&fleet, 0);
        let proxy = Proxy::start(&config, gateways);
        let chats = [(); 8].map(|()| Chat::new(1, ENDLESS));
        let streams = chats.each_ref().map(|chat| gateway(&fleet, 0).open(chat));
        signal(others.node("gateway-0").unwrap().pid, Signal::STOP).unwrap();
        for (chat, stream) in chats.iter().zip(streams) {
            assert_eq!(proxy.api.cancel(chat), 200, "behind\n{config}");
            chat.assert_cut_short(&stream.answer(), "cancelled");
        }
    }
}

/// Linux drops a handshake for a port whose queue is full, so it is like a machine with no power.
fn silent_machine() -> (SocketAddr, impl Sized) {
    let silent = TcpListener::bind((own_loopback(), 0)).unwrap();
    rustix::net::listen(&silent, 0).unwrap();
    let address = silent.local_addr().unwrap();
    (address, (silent, TcpStream::connect(address).unwrap()))
}

/// So that it outlasts a short outage of the network.
#[test]
fn haproxy_tries_a_cancel_for_half_a_second() {
    if let [_, haproxy] = &shipped()[..] {
        let (fleet, (address, _silent)) = (two_gateways(), silent_machine());
        // Only the lists for cancels have nothing after an address.
        let cut_off = haproxy
            .replace("127.0.0.1:8000\n", &format!("{address}\n"))
            .replace("127.0.0.1:8001\n", &format!("{address}\n"))
            .replace("inter 2s", "inter 1h");
        let (proxy, began) = (Proxy::before(&fleet, &cut_off), Instant::now());
        assert_eq!(proxy.api.cancel(&Chat::new(1, 1)), 503);
        assert!(began.elapsed() > Duration::from_millis(500), "given up in {:?}", began.elapsed());
    }
}

#[test]
fn a_silent_machine_does_not_start_a_deadline_again() {
    for config in shipped() {
        let fleet = start("--decode 1");
        let (address, _silent) = silent_machine();
        // HAProxy has yet to notice.
        let trusting = config.replace("timeout check 2s", "timeout check 1h");
        let live = gateway(&fleet, 0);
        let proxy = Proxy::start(&trusting, [Gateway { address, ..live }, live]);
        for _ in 0..6 {
            let (chat, began) = (Chat::new(1, ENDLESS).without(ID), Instant::now());
            let ending = proxy.api.ask(&chat.header("x-request-timeout-ms", "300")).ending;
            let took = began.elapsed();
            assert!(ending == "timeout" && took < Duration::from_secs(1), "{ending} in {took:?}");
        }
    }
}

#[test]
fn a_cancel_reaches_its_stream_while_every_gateway_fails_its_health_check() {
    for config in shipped() {
        let fleet = two_gateways();
        let (proxy, chat) = (Proxy::before(&fleet, &config), Chat::new(1, ENDLESS));
        let stream = proxy.api.open(&chat);
        for worker in ["prefill-0", "decode-0"] {
            signal(fleet.node(worker).unwrap().pid, Signal::STOP).unwrap();
        }
        for index in 0..2 {
            wait_until("health to fail", || gateway(&fleet, index).get("/health").status == 503);
        }
        // Long enough for any proxy to notice, by its own checks or by what passes through it.
        for _ in 0..25 {
            assert_eq!(proxy.api.get("/health").status, 503);
            thread::sleep(Duration::from_millis(100));
        }
        wait_until("the cancel to be confirmed", || proxy.api.cancel(&chat) == 200);
        chat.assert_cut_short(&stream.answer(), "cancelled");
    }
}

/// A request that will be silent for long, and that the first gateway has.
fn waiting_at_first_gateway(fleet: &Fleet, proxy: &Proxy) -> Pending {
    let open = |name| fleet.node(name).unwrap().metrics().unwrap().get("baton_requests_open");
    let mut elsewhere = Vec::new();
    loop {
        let pending = proxy.api.send(&Chat::new(1, ENDLESS).with("stream", false).without(ID));
        wait_until("it to arrive", || {
            open("gateway-0") + open("gateway-1") > elsewhere.len() as f64
        });
        if open("gateway-0") > 0.0 {
            return pending;
        }
        elsewhere.push(pending);
    }
}

/// The next gateway would start its deadline afresh.
#[test]
fn a_request_whose_gateway_dies_gets_an_error_and_is_not_sent_again() {
    for config in shipped() {
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, &config);
        let pending = waiting_at_first_gateway(&fleet, &proxy);
        signal(fleet.node("gateway-0").unwrap().pid, Signal::KILL).unwrap();
        assert_eq!(pending.reply().answer().ending, "unavailable");
    }
}

/// Freezes the first gateway, and waits until the proxy goes round it.
fn freeze_first_gateway(fleet: &Fleet, proxy: &Proxy) {
    signal(fleet.node("gateway-0").unwrap().pid, Signal::STOP).unwrap();
    wait_until("the proxy to notice", || {
        let asked = [(); 4].map(|()| proxy.api.send(&Chat::new(1, 1).without(ID)));
        thread::sleep(Duration::from_secs(1));
        asked.into_iter().all(|it| it.has_ended() && it.reply().status == 200)
    });
}

/// Asks HAProxy, at its stats socket, whether it has stopped sending requests to the first gateway.
fn is_first_gateway_down(stats: &Path) -> bool {
    let (mut socket, mut table) = (UnixStream::connect(stats).unwrap(), String::new());
    socket.write_all(b"show stat\n").unwrap();
    socket.read_to_string(&mut table).unwrap();
    table.lines().any(|row| row.starts_with("requests,gateway-0,") && row.contains(",DOWN"))
}

#[test]
fn new_requests_and_cancels_go_round_a_frozen_gateway() {
    for mut config in shipped() {
        let (fleet, files) = (two_gateways(), tempfile::tempdir().unwrap());
        let stats = (!config.contains("proxy_pass")).then(|| files.path().join("stats"));
        if let Some(stats) = &stats {
            config += &format!("\nglobal\n    stats socket {}\n", stats.display());
        }
        let proxy = Proxy::before(&fleet, &config);
        let chats = [(); 4].map(|()| Chat::new(1, ENDLESS));
        let streams = chats.each_ref().map(|chat| gateway(&fleet, 1).open(chat));
        freeze_first_gateway(&fleet, &proxy);
        if let Some(stats) = &stats {
            wait_until("HAProxy to take it out", || is_first_gateway_down(stats));
        }
        for (chat, stream) in chats.iter().zip(streams) {
            proxy.api.cancel(chat);
            chat.assert_cut_short(&stream.answer(), "cancelled");
            proxy.api.assert_answers(&Chat::new(1, 2).without(ID));
        }
    }
}

fn assert_nobody_waits_at_a_frozen_gateway(config: &str, patience: Duration) {
    let fleet = two_gateways();
    let proxy = Proxy::before(&fleet, config);
    let pending = waiting_at_first_gateway(&fleet, &proxy);
    let frozen_at = Instant::now();
    freeze_first_gateway(&fleet, &proxy);
    wait_until("its end", || pending.has_ended() || frozen_at.elapsed() > patience);
    assert!(pending.has_ended(), "a client still waits at a frozen gateway");
}

#[test]
fn haproxy_ends_what_a_frozen_gateway_has() {
    if let [_, haproxy] = &shipped()[..] {
        assert_nobody_waits_at_a_frozen_gateway(haproxy, PATIENCE / 2);
    }
}

fn filled_by_many_addresses(fleet: &Fleet, haproxy: &str) -> (Proxy, Vec<TcpStream>) {
    let patient = haproxy.replace(" 10s", " 1h").replace("gt 2000", "gt 9999");
    let proxy = Proxy::before(fleet, &patient);
    // For the connections that looked whether it had started to close.
    thread::sleep(Duration::from_millis(500));
    let silent = Vec::from_iter((0..250).map(|_| stranger(&proxy, b"")));
    (proxy, silent)
}

#[test]
fn many_addresses_that_send_nothing_leave_haproxy_room_for_cancels() {
    let [_, haproxy] = &shipped()[..] else { return };
    let fleet = two_gateways();
    let (proxy, _silent) = filled_by_many_addresses(&fleet, haproxy);
    let mut cancel = stranger(&proxy, head("/v1/requests/x/cancel", "", 0).as_bytes());
    assert!(status_of(&mut cancel).is_some(), "a cancel waits for room");
}

/// All but the first so many cancels.
fn assert_prompt_beside_silent_gateways(nginx: &str, first: usize) {
    let (fleet, others) = (start("--decode 1"), start("--decode 1"));
    let mut gateways = [gateway(&others, 0); 9];
    gateways[8] = gateway(&fleet, 0);
    let proxy = Proxy::start(nginx, gateways);
    signal(others.node("gateway-0").unwrap().pid, Signal::STOP).unwrap();
    let times = [(); 18].map(|()| {
        let began = Instant::now();
        proxy.api.cancel(&Chat::new(1, 1));
        began.elapsed()
    });
    let is_prompt = times[first..].iter().all(|&it| it < Duration::from_millis(200));
    assert!(is_prompt, "a cancel waits for silent gateways");
}

#[test]
fn nginx_remembers_which_gateways_are_silent() {
    if let [nginx, _] = &shipped()[..] {
        assert_prompt_beside_silent_gateways(nginx, 9);
    }
}

/// As after a reload. A request that went there would get 503.
#[test]
fn a_new_haproxy_process_sends_no_request_to_a_frozen_gateway() {
    let [_, haproxy] = &shipped()[..] else { return };
    let fleet = two_gateways();
    signal(fleet.node("gateway-1").unwrap().pid, Signal::STOP).unwrap();
    let proxy = Proxy::before(&fleet, haproxy);
    for _ in 0..4 {
        assert_eq!(proxy.api.get("/v1/models").status, 200);
    }
}

mod known_issues {
    use super::*;

    /// The proxy is paused, so that it finds the cancels and the close at once.
    fn assert_pipelined_cancels_count(config: Option<&String>) {
        let config = config.expect("skipped, so whether a cancel is dropped is not known");
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, config);
        let chats = [(); 4].map(|()| Chat::new(1, 100).without("authorization"));
        let streams = chats.each_ref().map(|it| gateway(&fleet, 0).open(it));
        signal(proxy.process.id(), Signal::STOP).unwrap();
        let mut sender = TcpStream::connect(proxy.api.address).unwrap();
        sender.write_all(&chats.each_ref().map(cancel_over_http1).concat()).unwrap();
        drop(sender);
        signal(proxy.process.id(), Signal::CONT).unwrap();
        assert!(streams.map(|it| it.answer().ending) == ["cancelled"; 4], "a cancel is dropped");
    }

    #[test]
    #[should_panic(expected = "a cancel is dropped")]
    fn nginx_passes_on_the_pipelined_cancels_of_a_sender_that_has_gone() {
        assert_pipelined_cancels_count(shipped().first());
    }

    #[test]
    #[should_panic(expected = "a cancel is dropped")]
    fn haproxy_passes_on_the_pipelined_cancels_of_a_sender_that_has_gone() {
        assert_pipelined_cancels_count(shipped().last());
    }

    #[test]
    #[should_panic(expected = "a request is refused")]
    fn many_addresses_that_send_nothing_leave_haproxy_room_for_requests() {
        let [_, haproxy] = &shipped()[..] else {
            panic!("skipped, so whether a request is refused is not known")
        };
        let fleet = two_gateways();
        let (proxy, _silent) = filled_by_many_addresses(&fleet, haproxy);
        assert_eq!(proxy.api.get("/v1/models").status, 200, "a request is refused");
    }

    /// Of two cancels, one is first tried at the frozen gateway.
    #[test]
    #[should_panic(expected = "a 503 is late")]
    fn a_cancel_that_cannot_be_confirmed_is_told_in_time_behind_haproxy() {
        let [_, haproxy] = &shipped()[..] else {
            panic!("skipped, so whether a 503 is late is not known")
        };
        let (fleet, chat) = (two_gateways(), Chat::new(1, ENDLESS));
        // It has yet to notice.
        let proxy = Proxy::before(&fleet, &haproxy.replace("inter 50ms", "inter 1h"));
        let _stream = gateway(&fleet, 0).open(&chat);
        signal(fleet.node("gateway-0").unwrap().pid, Signal::STOP).unwrap();
        for _ in 0..2 {
            let began = Instant::now();
            assert_eq!(proxy.api.cancel(&chat), 503);
            assert!(began.elapsed() < Duration::from_millis(200), "a 503 is late");
        }
    }

    #[test]
    #[should_panic(expected = "a cancel waits for silent gateways")]
    fn no_cancel_waits_while_nginx_finds_out_which_gateways_are_silent() {
        let [nginx, _] = &shipped()[..] else {
            panic!("skipped, so whether a cancel waits for silent gateways is not known")
        };
        assert_prompt_beside_silent_gateways(nginx, 0);
    }

    /// SIGUSR1 is what a reload sends the old process.
    #[test]
    #[should_panic(expected = "a client still waits at a frozen gateway")]
    fn haproxy_ends_what_a_frozen_gateway_had_before_a_reload() {
        let [_, haproxy] = &shipped()[..] else {
            panic!("skipped, so whether a client still waits at a frozen gateway is not known")
        };
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, haproxy);
        let pending = waiting_at_first_gateway(&fleet, &proxy);
        signal(proxy.process.id(), Signal::USR1).unwrap();
        signal(fleet.node("gateway-0").unwrap().pid, Signal::STOP).unwrap();
        thread::sleep(Duration::from_secs(8));
        assert!(pending.has_ended(), "a client still waits at a frozen gateway");
    }

    #[test]
    #[should_panic(expected = "a client still waits at a frozen gateway")]
    fn nginx_ends_what_a_frozen_gateway_has() {
        match &shipped()[..] {
            [nginx, _] => assert_nobody_waits_at_a_frozen_gateway(nginx, Duration::from_secs(10)),
            _ => {
                panic!("skipped, so whether a client still waits at a frozen gateway is not known")
            }
        }
    }
}

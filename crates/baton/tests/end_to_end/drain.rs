//! SIGTERM to a gateway. Workers drain under load, in `fleet_under_load`.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;

use baton_lab::fleet::Fleet;

use crate::support::frames::{GET, connect, first_answered, head, last_headers};
use crate::support::{CHAT_HEAD, Chat, ENDLESS, Etcd, Lone, connect_and_send, start, wait_until};

fn fleet_with_gateway(profile: &str, drain_timeout: &str) -> (Etcd, Fleet, Lone) {
    let [etcd] = Etcd::cluster();
    let flags = etcd.flags();
    let workers = start(&format!("--gateways 0 --decode 1 --profile {profile} {flags}"));
    let gateway = Lone::start(&format!("gateway --drain-timeout {drain_timeout} {flags}"));
    gateway.ready_api();
    (etcd, workers, gateway)
}

#[test]
fn a_draining_gateway_takes_nothing_new_and_finishes_what_it_has() {
    let (_etcd, _workers, mut gateway) = fleet_with_gateway("quillmark", "1h");
    let (short, endless) = (Chat::new(1, 50), Chat::new(1, ENDLESS));
    let (finishing, last) = (gateway.api().open(&short), gateway.api().open(&endless));
    gateway.drain();
    wait_until("ill health", || gateway.api().get("/health").status == 503);
    assert_eq!(gateway.api().ask(&Chat::new(1, 1)).ending, "unavailable");
    short.assert_answered(&finishing.answer());
    drop(last);
    gateway.wait_for_exit();
}

#[test]
fn a_draining_gateway_closes_the_idle_connections_in_a_clients_pool() {
    let (_etcd, _workers, gateway) = fleet_with_gateway("quillmark", "1h");
    let _endless = gateway.api().open(&Chat::new(1, ENDLESS));
    let request = b"GET /v1/models HTTP/1.1\r\nHost: baton\r\n\r\n";
    let mut kept = connect_and_send(gateway.address("http"), request);
    kept.peek(&mut [0]).unwrap();
    gateway.drain();
    // Any idle connection is closed after 60 s.
    kept.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    kept.read_to_end(&mut Vec::new()).expect("it is still open");
}

#[test]
fn a_drain_waits_for_a_client_that_reads_its_refusal_only_once_it_has_sent_its_body() {
    let (_etcd, _workers, mut gateway) = fleet_with_gateway("quillmark", "1h");
    let last = gateway.api().open(&Chat::new(1, ENDLESS));
    gateway.drain();
    wait_until("a refusal", || gateway.api().ask(&Chat::new(1, 1)).ending == "unavailable");
    let head = format!("{CHAT_HEAD}Content-Length: 20\r\n\r\n");
    let mut socket = connect_and_send(&gateway.api().address.to_string(), head.as_bytes());
    socket.peek(&mut [0]).unwrap();
    drop(last);
    for _ in 0..20 {
        sleep(Duration::from_millis(100));
        socket.write_all(b" ").expect("its connection was reset");
    }
    let mut status = [0; 12];
    socket.read_exact(&mut status).unwrap();
    assert_eq!(str::from_utf8(&status), Ok("HTTP/1.1 503"));
    gateway.wait_for_exit();
}

#[test]
fn a_drain_does_not_wait_for_a_cancelled_upload_that_has_ended() {
    assert_no_wait_for_an_upload("Content-Length: 1", b" ", Duration::from_secs(8));
}

#[test]
fn a_drain_does_not_wait_for_a_cancelled_upload_that_ended_with_a_trailer() {
    let (body, patience) = (b"0\r\nTrailing: yes\r\n\r\n", Duration::from_secs(3));
    assert_no_wait_for_an_upload("Transfer-Encoding: chunked", body, patience);
}

#[test]
fn a_drain_does_not_wait_for_an_idle_http2_client_that_answers_no_ping() {
    let (_etcd, _workers, gateway) = fleet_with_gateway("quillmark", "1h");
    let mut socket = connect(gateway.address("http"));
    socket.write_all(&last_headers(1, &head(GET, "/v1/models"))).unwrap();
    first_answered(&mut socket);
    gateway.drain();
    // Any idle connection is closed after 60 s.
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    socket.read_to_end(&mut Vec::new()).expect("it is still open");
}

#[test]
fn a_drain_does_not_wait_for_an_upload_with_no_key() {
    let keys = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&keys, "ada sk-1\n").unwrap();
    let (_etcd, _workers, gateway) =
        fleet_with_gateway("quillmark", &format!("1h --api-keys {}", keys.path().display()));
    let head = format!("{CHAT_HEAD}Content-Length: 20\r\n\r\n");
    let mut socket = connect_and_send(gateway.address("http"), head.as_bytes());
    socket.peek(&mut [0]).unwrap();
    gateway.drain();
    // A body may pause for 10 s.
    socket.set_read_timeout(Some(Duration::from_secs(8))).unwrap();
    socket.read_to_end(&mut Vec::new()).expect("it is still open");
}

fn assert_no_wait_for_an_upload(framing: &str, body: &[u8], patience: Duration) {
    let (_etcd, _workers, gateway) = fleet_with_gateway("quillmark", "1h");
    let chat = Chat::new(1, 1);
    wait_until("the cancel to be confirmed", || gateway.api().cancel(&chat) == 200);
    let head = format!("{CHAT_HEAD}X-Request-Id: {}\r\n{framing}\r\n\r\n", chat.id());
    let mut socket = connect_and_send(&gateway.api().address.to_string(), head.as_bytes());
    socket.peek(&mut [0]).unwrap();
    socket.write_all(body).unwrap();
    sleep(Duration::from_millis(200));
    gateway.drain();
    // A body may pause for 10 s.
    socket.set_read_timeout(Some(patience)).unwrap();
    socket.read_to_end(&mut Vec::new()).expect("its connection is still open");
}

#[test]
fn a_gateway_fails_its_health_check_and_serves_on_before_it_drains() {
    let [etcd] = Etcd::cluster();
    let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let gateway = Lone::start(&format!("gateway --drain-delay 1h {}", etcd.flags()));
    let (api, chat) = (gateway.ready_api(), Chat::new(1, 5));
    gateway.drain();
    wait_until("ill health", || api.get("/health").status == 503);
    gateway.assert_unready("it is draining");
    let reply = api.open(&chat);
    assert_eq!(reply.header("connection"), Some("close"));
    chat.assert_answered(&reply.answer());
}

#[test]
fn a_gateway_stays_until_slow_readers_have_their_finished_answers() {
    let (_etcd, _workers, mut gateway) = fleet_with_gateway("instant", "1h");
    let unread = [gateway.api(), gateway.api().over_http2()].map(|api| {
        let chat = Chat::new(1, 200_000);
        (api.open(&chat), chat)
    });
    wait_until("the answers", || gateway.metrics().unwrap().get("baton_requests_open") == 0.0);
    gateway.drain();
    sleep(Duration::from_secs(1));
    assert!(gateway.is_running());
    for (reply, chat) in unread {
        chat.assert_answered(&reply.answer());
    }
    gateway.wait_for_exit();
}

#[test]
fn a_draining_gateway_takes_cancels_for_as_long_as_an_answer_is_unread() {
    let (_etcd, _workers, mut gateway) = fleet_with_gateway("instant", "1h");
    let chat = Chat::new(1, 200_000);
    let unread = gateway.api().over_http2().open(&chat);
    wait_until("the answer", || gateway.metrics().unwrap().get("baton_requests_open") == 0.0);
    gateway.drain();
    sleep(Duration::from_secs(1));
    // By the second, only the first one's error is left to be read.
    for chat in [&chat, &Chat::new(1, 1)] {
        assert_eq!(gateway.api().cancel(chat), 200);
        sleep(Duration::from_secs(1));
    }
    chat.assert_cut_short(&unread.answer(), "cancelled");
    gateway.wait_for_exit();
}

#[test]
fn a_gateway_tells_its_proxy_to_send_no_more_cancels_before_it_refuses_any() {
    let gives_notice = |_| {
        let (_etcd, _workers, gateway) = fleet_with_gateway("instant", "1h");
        let address = gateway.api().address;
        let succeeds = |line: &str| {
            let (mut stream, mut status) = (TcpStream::connect(address).ok()?, [0; 12]);
            stream.write_all(format!("{line} HTTP/1.1\r\nHost: baton\r\n\r\n").as_bytes()).ok()?;
            stream.read_exact(&mut status).ok()?;
            Some(status.ends_with(b"200"))
        };
        gateway.drain();
        wait_until("ill health", || succeeds("GET /health/cancels") != Some(true));
        succeeds("POST /v1/requests/id/cancel") == Some(true)
    };
    // On a busy machine, a look can miss so short a time.
    assert!((0..20).any(gives_notice));
}

#[test]
fn a_gateway_confirms_cancels_until_it_exits() {
    let (_etcd, _workers, mut gateway) = fleet_with_gateway("instant", "1h");
    let cancel = |mut stream: TcpStream| {
        // The last of them are open as it closes its port, and have 250 ms more for their requests.
        sleep(Duration::from_millis(100));
        let mut status = [0; 12];
        stream.write_all(b"POST /v1/requests/id/cancel HTTP/1.1\r\nHost: baton\r\n\r\n").ok()?;
        stream.read_exact(&mut status).ok().map(|()| String::from_utf8_lossy(&status).into_owned())
    };
    let (address, mut cancels) = (gateway.api().address, Vec::new());
    while let Ok(stream) = TcpStream::connect(address) {
        cancels.push(std::thread::spawn(move || cancel(stream)));
        if cancels.len() == 1 {
            gateway.drain();
        }
        sleep(Duration::from_millis(10));
    }
    let replies = Vec::from_iter(cancels.into_iter().filter_map(|it| it.join().unwrap()));
    assert!(!replies.is_empty() && replies.iter().all(|it| it.ends_with("200")), "{replies:?}");
    gateway.wait_for_exit();
}

#[test]
fn a_new_gateway_finds_the_draining_workers_that_keep_a_cancel() {
    let [etcd] = Etcd::cluster();
    let node = |role| Lone::start(&format!("{role} {}", etcd.flags()));
    let (mut workers, mut gateway) = (["prefill", "decode"].map(node), node("gateway"));
    let chat = Chat::new(1, 1);
    assert_eq!(gateway.ready_api().cancel(&chat), 200);
    gateway.drain();
    gateway.wait_for_exit();
    workers.iter().for_each(Lone::drain);
    sleep(Duration::from_secs(1));

    let [_prefill, _decode, next] = ["prefill", "decode", "gateway"].map(node);
    assert_eq!(next.ready_api().send(&chat).reply().status, 499);
    workers.iter_mut().for_each(Lone::wait_for_exit);
}

#[test]
fn a_cancel_outlives_workers_that_restart_while_the_last_gateway_waits_for_a_reader() {
    let (etcd, workers, mut gateway) = fleet_with_gateway("instant", "1h");
    let chat = Chat::new(1, 200_000);
    let unread = gateway.api().over_http2().open(&chat);
    wait_until("the answer", || gateway.metrics().unwrap().get("baton_requests_open") == 0.0);
    assert_eq!(gateway.api().cancel(&chat), 200);
    gateway.drain();
    sleep(Duration::from_secs(1));
    drop(workers);
    let _workers = start(&format!("--gateways 0 --decode 1 --profile instant {}", etcd.flags()));
    assert!(gateway.is_running());
    drop(unread);
    gateway.wait_for_exit();

    let next = Lone::start(&format!("gateway {}", etcd.flags()));
    assert_eq!(next.ready_api().send(&chat).reply().status, 499);
}

#[test]
fn a_stream_that_outlasts_the_drain_is_told_so_and_resumes_elsewhere() {
    let (etcd, _workers, mut gateway) = fleet_with_gateway("quillmark", "100ms");
    let other = Lone::start(&format!("gateway {}", etcd.flags()));
    let chat = Chat::new(1, ENDLESS);
    let stream = gateway.api().open(&chat);
    gateway.drain();
    let before = stream.answer();
    chat.assert_cut_short(&before, "unavailable");
    gateway.wait_for_exit();

    let resumed = chat.header("last-event-id", &before.event_ids.last().unwrap().0);
    let after = other.ready_api().open(&resumed).read_events(2);
    assert!(chat.expected().starts_with(&(before.text + &after.text)));
}

#[test]
fn a_draining_gateway_takes_a_resume() {
    let (_etcd, _workers, gateway) = fleet_with_gateway("quillmark", "1h");
    let (api, chat) = (gateway.api(), Chat::new(1, ENDLESS));
    let mut stream = api.open(&chat);
    let resume = chat.resuming(&stream.read_events(2));
    gateway.drain();
    wait_until("its drain", || api.send(&Chat::new(1, 1)).reply().status == 503);
    assert_eq!(api.send(&resume).reply().status, 200, "its resume was refused");
}

#[test]
fn a_drain_waits_for_a_resume_that_has_come_from_another_gateway() {
    let (etcd, _workers, mut gateway) = fleet_with_gateway("quillmark", "1h");
    let other = Lone::start(&format!("gateway {}", etcd.flags()));
    let (api, chat) = (gateway.api(), Chat::new(1, 100));
    let start = other.ready_api().open(&chat).read_events(2);
    let last = api.open(&Chat::new(1, ENDLESS));
    gateway.drain();
    wait_until("its drain", || api.send(&Chat::new(1, 1)).reply().status == 503);
    let rest = api.open(&chat.resuming(&start));
    drop(last);
    assert_eq!(start.text + &rest.answer().text, chat.expected());
    gateway.wait_for_exit();
}

mod known_issues {
    use super::*;
    use crate::support::frames::{DATA, END_HEADERS, END_STREAM, HEADERS, POST, frame};

    #[test]
    #[should_panic(expected = "it is still open")]
    fn a_drain_does_not_wait_for_an_idle_http2_client_that_has_read_a_long_answer() {
        let (_etcd, _workers, gateway) = fleet_with_gateway("instant", "1h");
        let mut socket = connect(gateway.address("http"));
        let body = Chat::new(1, 6000).with("stream", false).body.to_string();
        let head = frame(HEADERS, END_HEADERS, 1, &head(POST, "/v1/chat/completions"));
        socket.write_all(&[head, frame(DATA, END_STREAM, 1, body.as_bytes())].concat()).unwrap();
        socket.read_exact(&mut [0; 40_000]).unwrap();
        gateway.drain();
        socket.set_read_timeout(Some(Duration::from_secs(6))).unwrap();
        socket.read_to_end(&mut Vec::new()).expect("it is still open");
    }
}

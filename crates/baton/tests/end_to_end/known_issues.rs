//! Open bugs, which `docs/known-issues.md` lists. Each test asserts a promise, and is expected to fail.

use std::fs;
use std::io::{ErrorKind, Write};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::{Duration, Instant};

use baton_lab::fleet::call_admin;

use crate::support::{
    CHAT_HEAD, Chat, Etcd, Lone, PATIENCE, connect_and_send, gateway, own_loopback, start,
    wait_until,
};

/// The client's window holds back all but the first 64 KiB.
#[test]
#[should_panic(expected = "it went on to its end")]
fn a_cancel_cuts_a_whole_answer_short() {
    let fleet = start("--decode 1 --profile instant");
    let (api, chat) = (gateway(&fleet, 0), Chat::new(1, 40_000).with("stream", false));
    let reply = api.over_http2().open(&chat);
    assert_eq!(api.cancel(&chat), 200);
    assert!(reply.breaks(), "it went on to its end");
}

/// Whether the kernel holds any bytes on their way to that port.
fn has_unread_bytes(port: u16) -> bool {
    let (table, port) = (fs::read_to_string("/proc/net/tcp").unwrap(), format!(":{port:04X}"));
    table.lines().skip(1).any(|line| {
        let columns = Vec::from_iter(line.split_whitespace());
        let (unsent, unread) = columns[4].split_once(':').unwrap();
        let waiting = [(columns[1], unread), (columns[2], unsent)];
        waiting.iter().any(|(address, bytes)| address.ends_with(&port) && *bytes != "00000000")
    })
}

/// It is judged by the order of the replies: one thread queues bodies in the order in which it read them.
#[test]
#[should_panic(expected = "it waited for its turn at the parser")]
fn a_cancel_ends_a_request_that_waits_to_be_parsed() {
    let [etcd] = Etcd::cluster();
    let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let gateway = Lone::start(&format!("gateway --threads 1 {}", etcd.flags()));
    let api = gateway.ready_api();
    let body = format!(r#"{{"padding":[{}0],"messages":[]}}"#, "[0],".repeat(1_500_000));
    let slow = format!("{CHAT_HEAD}Content-Length: {}\r\n\r\n{body}", body.len());
    let (most, last) = slow.as_bytes().split_at(slow.len() - 1);
    let await_reads =
        || wait_until("the bodies to be read", || !has_unread_bytes(api.address.port()));
    let has_no_reply = |socket: &&TcpStream| {
        socket.set_nonblocking(true).unwrap();
        socket.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    let passes_the_queue = |_| {
        let ahead = [(); 8].map(|()| connect_and_send(&api.address.to_string(), most));
        await_reads();
        ahead.iter().for_each(|mut socket| socket.write_all(last).unwrap());
        await_reads();
        let chat = Chat::new(1000, 1000);
        let pending = api.send(&chat);
        assert_eq!(api.cancel(&chat), 200);
        chat.assert_cut_short(&pending.reply().answer(), "cancelled");
        // A parser gives up its place just before its reply is written.
        ahead.iter().filter(has_no_reply).count() > 3
    };
    assert!((0..5).any(passes_the_queue), "it waited for its turn at the parser");
}

/// How a request ends once every health check passes, if they ever do.
fn ending_when_healthy(decode_flags: &str) -> Option<String> {
    let ([etcd], decode) = (Etcd::cluster(), format!("decode --roles fixed {decode_flags}"));
    let nodes = ["gateway", "prefill --roles fixed", &decode]
        .map(|node| Lone::start(&format!("{node} {}", etcd.flags())));
    let (began, is_healthy) =
        (Instant::now(), |node: &Lone| call_admin(&node.admin, "GET /health", "").is_ok());
    while !nodes.iter().all(is_healthy) {
        if began.elapsed() > PATIENCE {
            return None;
        }
        sleep(Duration::from_millis(20));
    }
    Some(nodes[0].api().ask(&Chat::new(1, 2)).ending)
}

fn assert_health_is_true(decode_flags: &str) {
    assert_eq!(ending_when_healthy("").as_deref(), Some("length"), "the control");
    let failure = ending_when_healthy(decode_flags).filter(|ending| ending != "length");
    assert_eq!(failure, None, "every health check passed");
}

#[test]
#[should_panic(expected = "every health check passed")]
fn health_fails_if_only_some_workers_encrypt_pages() {
    assert_health_is_true("--insecure-plaintext-pages");
}

#[test]
#[should_panic(expected = "every health check passed")]
fn health_fails_if_a_nic_cannot_be_reached() {
    assert_health_is_true(&format!("--nic-advertise {}:1", own_loopback()));
}

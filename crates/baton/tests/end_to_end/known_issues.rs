//! Open bugs, which `docs/known-issues.md` lists. Each test asserts a promise, and is expected to fail.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::{Duration, Instant};

use baton_lab::fleet::call_admin;

use crate::support::{
    CHAT_HEAD, Chat, Etcd, Lone, PATIENCE, connect_and_send, gateway, own_loopback, start,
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

/// It is judged by the order of the replies. It may slip past the others, so it tries a few times.
#[test]
#[should_panic(expected = "it waited for its turn at the parser")]
fn a_cancel_ends_a_request_that_waits_to_be_parsed() {
    let fleet = start("--decode 1");
    let api = gateway(&fleet, 0);
    let body = format!(r#"{{"padding":[{}0],"messages":[]}}"#, "[0],".repeat(1_500_000));
    let slow = format!("{CHAT_HEAD}Content-Length: {}\r\n\r\n{body}", body.len());
    let (most, last) = slow.as_bytes().split_at(slow.len() - 1);
    let has_reply = |mut socket: &TcpStream| {
        socket.set_nonblocking(true).unwrap();
        socket.read(&mut [0]).is_ok()
    };
    for _ in 0..10 {
        let ahead = [(); 8].map(|()| connect_and_send(&api.address.to_string(), most));
        ahead.iter().for_each(|mut socket| socket.write_all(last).unwrap());
        ahead[0].peek(&mut [0]).unwrap();
        let chat = Chat::new(1000, 1000);
        let pending = api.send(&chat);
        assert_eq!(api.cancel(&chat), 200);
        chat.assert_cut_short(&pending.reply().answer(), "cancelled");
        assert!(!ahead.iter().all(has_reply), "it waited for its turn at the parser");
    }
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

//! Open bugs, which `docs/known-issues.md` lists. Each test asserts a promise, and is expected to fail.

use std::fs;
use std::time::{Duration, Instant};

use baton_lab::fleet::{Signal, signal};

use crate::support::{Chat, ENDLESS, SECRET, gateway, start, wait_until};

/// To a client that only reads, a frozen gateway is like one with no power: neither sends it anything.
#[test]
#[should_panic(expected = "a client still waits")]
fn a_client_is_told_when_its_gateway_loses_power() {
    let fleet = start("--decode 1");
    let pending = gateway(&fleet, 0).send(&Chat::new(1, ENDLESS).with("stream", false));
    let node = fleet.node("gateway-0").unwrap();
    wait_until("the request", || node.metrics().unwrap().get("baton_requests_open") > 0.0);
    signal(node.pid, Signal::STOP).unwrap();
    let lost_at = Instant::now();
    // HAProxy takes 4.5 s.
    wait_until("its end", || pending.has_ended() || lost_at.elapsed() > Duration::from_secs(5));
    assert!(pending.has_ended(), "a client still waits");
}

/// The whole answer fits in the sockets' buffers, so the gateway has long been done with it.
#[test]
#[should_panic(expected = "its connection had only just ended")]
fn a_reader_that_is_a_minute_behind_its_socket_can_resume() {
    let fleet = start("--decode 1 --keep-answers 1m");
    let chat = Chat::new(1, 50);
    let mut reply = gateway(&fleet, 0).open(&chat);
    let beginning = reply.read_events(1);
    std::thread::sleep(Duration::from_secs(64));
    drop(reply);
    let rest = gateway(&fleet, 0).ask(&chat.resuming(&beginning));
    assert_eq!(rest.ending, "length", "its connection had only just ended");
}

/// The running nodes reject the file, since it lacks their salt. A node that starts takes it for a new fleet's.
#[test]
#[should_panic(expected = "it never came back")]
fn a_node_that_restarts_beside_a_bad_file_of_secrets_returns_once_that_is_mended() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let write = |text: &str| fs::write(&file, format!("{text}\n")).unwrap();
    write(SECRET);
    let fleet = start(&format!("--decode 1 --secret-file {}", file.path().display()));
    let (killed, new) =
        (fleet.node("gateway-0").unwrap().pid, "another-secret-that-is-long-enough");
    write(new);
    signal(killed, Signal::KILL).unwrap();
    wait_until("a restart", || fleet.node("gateway-0").is_ok_and(|it| it.pid != killed));
    write(&format!("salt {SECRET}\n{SECRET}\n{new}"));
    let is_back = (0..30).any(|_| {
        std::thread::sleep(Duration::from_millis(200));
        gateway(&fleet, 0).get("/health").status == 200
    });
    assert!(is_back, "it never came back");
}

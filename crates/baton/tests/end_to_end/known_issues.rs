//! Open bugs, which `docs/known-issues.md` lists. Each test asserts a promise, and is expected to fail.

use std::thread::sleep;
use std::time::{Duration, Instant};

use baton_lab::fleet::call_admin;

use crate::support::{Chat, Etcd, Lone, PATIENCE, own_loopback};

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

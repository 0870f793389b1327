//! Open bugs, which `docs/known-issues.md` lists. Each test asserts a promise, and is expected to fail.

use std::thread::sleep;
use std::time::{Duration, Instant};

use baton_lab::fleet::call_admin;

use crate::support::{Chat, Etcd, Lone, PATIENCE, own_loopback};

/// How a request ends once its gateway's health check passes, if it ever does.
fn ending_when_healthy(decode_flags: &str) -> Option<String> {
    let ([etcd], decode) = (Etcd::cluster(), format!("decode --roles fixed {decode_flags}"));
    let nodes = ["gateway", "prefill --roles fixed", &decode]
        .map(|node| Lone::start(&format!("{node} {}", etcd.flags())));
    let began = Instant::now();
    while call_admin(&nodes[0].admin, "GET /health", "").is_err() {
        if began.elapsed() > PATIENCE {
            return None;
        }
        sleep(Duration::from_millis(20));
    }
    Some(nodes[0].api().ask(&Chat::new(1, 2)).ending)
}

#[test]
#[should_panic(expected = "the gateway's health check passed")]
fn a_gateways_health_fails_if_no_nic_can_be_reached() {
    assert_eq!(ending_when_healthy("").as_deref(), Some("length"), "the control");
    let ending = ending_when_healthy(&format!("--nic-advertise {}:1", own_loopback()));
    assert_eq!(ending.filter(|it| it != "length"), None, "the gateway's health check passed");
}

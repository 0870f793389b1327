//! Open bugs, which `docs/known-issues.md` lists. Each test asserts a promise, and is expected to fail.

use std::thread::sleep;
use std::time::{Duration, Instant};

use baton_lab::fleet::{Signal, call_admin, signal};

use crate::support::{
    Chat, ENDLESS, Etcd, Lone, PATIENCE, gateway, own_loopback, start, wait_until,
};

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

//! Open bugs, which `docs/known-issues.md` lists. Each test asserts a promise, and is expected to fail.

use std::time::{Duration, Instant};

use baton_lab::fleet::{Signal, signal};

use crate::support::{Chat, ENDLESS, gateway, start, wait_until};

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

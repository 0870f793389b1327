//! Open bugs, which `docs/known-issues.md` lists. Each test asserts a promise, and is expected to fail.

use std::time::{Duration, Instant};

use baton_lab::fleet::{Signal, signal};

use crate::support::{Chat, ENDLESS, Etcd, Lone, gateway, start, wait_until};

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

#[test]
#[should_panic(expected = "a cancelled ID got busy")]
fn a_cancelled_id_ends_as_cancelled_though_its_tenant_is_at_its_limit() {
    let [etcd] = Etcd::cluster();
    let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let gateway = Lone::start(&format!("gateway --memory-mib 16 {}", etcd.flags()));
    let (api, chat, mut held) = (gateway.ready_api(), Chat::new(1, ENDLESS), Vec::new());
    assert_eq!(api.cancel(&chat), 200);
    for _ in 0..20 {
        let batch = [(); 20].map(|()| api.send(&Chat::new(1, ENDLESS)));
        held.extend(batch.map(|it| it.reply()));
        let ending = api.ask(&chat).ending;
        assert_eq!(ending, "cancelled", "a cancelled ID got {ending}");
    }
}

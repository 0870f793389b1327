//! What a gateway counts under vLLM's names, and by tenant.

use std::collections::BTreeSet;
use std::fs;

use baton_lab::fleet::{Node, Signal, call_admin, signal};
use tempfile::NamedTempFile;

use crate::support::{Chat, ENDLESS, Etcd, Lone, gateway, start, wait_until};

fn scrape(node: &Node) -> String {
    call_admin(&node.admin, "GET /metrics", "").unwrap()
}

#[test]
fn a_gateway_counts_as_vllm_does_and_by_tenant_and_no_worker_doubles_it() {
    let ([etcd], keys) = (Etcd::cluster(), NamedTempFile::new().unwrap());
    fs::write(&keys, "ada sk-1\nb\"ob sk-2\n").unwrap();
    let workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let gateway =
        Lone::start(&format!("gateway --api-keys {} {}", keys.path().display(), etcd.flags()));
    let (api, chat) = (gateway.ready_api(), Chat::new(4, 7).key("sk-1"));
    api.assert_answers(&chat);
    api.assert_answers(&chat.header("x-request-id", "again"));
    assert_eq!(api.ask(&chat.with("n", 2)).ending, "invalid_request");
    let wait_for_lines = |lines: &str| {
        for line in lines.lines().map(str::trim) {
            wait_until(line, || scrape(&gateway).lines().any(|it| it == line));
        }
    };
    wait_for_lines(
        r#"baton_tenant_requests_total{tenant="ada",outcome="ok"} 2
        baton_tenant_requests_total{tenant="ada",outcome="invalid_request"} 1
        baton_tenant_prompt_tokens_total{tenant="ada"} 128
        baton_tenant_generation_tokens_total{tenant="ada"} 14
        vllm:generation_tokens_total{model_name="baton-fake"} 14
        vllm:prompt_tokens_total{model_name="baton-fake"} 128
        vllm:prefix_cache_queries_total{model_name="baton-fake"} 128
        vllm:request_success_total{finished_reason="length",model_name="baton-fake"} 2
        vllm:time_to_first_token_seconds_bucket{le="+Inf",model_name="baton-fake"} 2"#,
    );
    let get = |name| gateway.metrics().unwrap().get(name);
    assert!(get("vllm:prefix_cache_hits_total") > 0.0);
    gateway.wait_for_log(r#"tenant="ada""#);

    // To hang up is no way to go uncounted.
    let mut stream = api.open(&Chat::new(100, ENDLESS).key("sk-2"));
    stream.read_events(3);
    assert_eq!(get("vllm:num_requests_running"), 1.0);
    wait_until("pages in use", || get("vllm:kv_cache_usage_perc") > 0.0);
    drop(stream);
    wait_for_lines(r#"baton_tenant_requests_total{tenant="b\"ob",outcome="closed"} 1"#);
    assert!(get(r#"baton_tenant_generation_tokens_total{tenant="b\"ob"}"#) >= 3.0);

    let counters = |node: &Node| -> BTreeSet<String> {
        let text = scrape(node);
        let names =
            text.lines().filter_map(|it| it.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
        names.map(str::to_owned).collect()
    };
    // Each node counts its own of these.
    let own = [
        "bad_frames",
        "messages_received",
        "messages_sent",
        "oversized_messages",
        "unknown_messages",
    ]
    .map(|it| format!("baton_{it}_total"));
    assert_eq!(&counters(&gateway) & &counters(&workers.node("decode-0").unwrap()), own.into());
}

#[test]
fn an_autoscaler_is_never_told_to_remove_workers_in_an_outage() {
    let fleet = start("--roles fixed --decode 5 --profile instant");
    let (node, prefill) = (fleet.node("gateway-0").unwrap(), fleet.node("prefill-0").unwrap());
    let wanted = || node.metrics().unwrap().get("baton_workers_wanted");
    let health = || gateway(&fleet, 0).get("/health").status;
    assert!(wanted() < 0.0, "an idle fleet has workers to spare");

    signal(prefill.pid, Signal::STOP).unwrap();
    wait_until("the stage to be missed", || health() == 503);
    assert!(wanted() >= 0.0);
    assert_eq!(gateway(&fleet, 0).ask(&Chat::new(1, 1)).ending, "unavailable");
    assert!(wanted() > 0.0);
}

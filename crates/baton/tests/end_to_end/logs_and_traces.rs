//! What a gateway says of each request.

use std::fs;

use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::support::{
    Background, Chat, ENDLESS, Lone, baton, crash, gateway, script, start, wait_for,
};

fn json_lines(text: &str) -> Vec<Value> {
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).expect(line)).collect()
}

#[test]
fn a_trace_follows_traceparent_through_every_stage_of_every_attempt() {
    let receiver = Background::start(&mut script("otlp_receiver.py"));
    let port = wait_for("its port", || json_lines(&receiver.stdout()).pop());
    let fleet = start(&format!("--decode 1 --otlp-endpoint http://127.0.0.1:{port}"));
    let api = gateway(&fleet, 0);
    let parent = |trace: u8, flags| format!("00-{trace:032x}-00f067aa0ba902b7-{flags}");
    let spans_of = |trace: u8| {
        wait_for("the trace", || {
            let mut spans = json_lines(&receiver.stdout());
            spans.retain(|span| span["traceId"] == format!("{trace:032x}"));
            (spans.last()?["name"] == "gateway").then_some(spans)
        })
    };
    let time = |span: &Value, edge: &str| span[edge].as_str().unwrap().parse::<u64>().unwrap();

    api.assert_answers(&Chat::new(2, 2).header("traceparent", &parent(1, "00")));
    let chat = Chat::new(20, 5).header("traceparent", &parent(2, "01"));
    api.assert_answers(&chat);
    let spans = spans_of(2);
    let (root, stages) = spans.split_last().unwrap();
    assert_eq!(root["parentSpanId"], "00f067aa0ba902b7");
    assert!(root["attributes"].to_string().contains(chat.id()));
    assert!(root["attributes"].to_string().contains("gen_ai.usage.cache_read.input_tokens"));
    let names = Value::from_iter(stages.iter().map(|span| span["name"].clone()));
    let last = r#""reserve","prefill","transfer","decode","batch","commit","write"]"#;
    assert!(names.to_string().ends_with(last), "{names}");
    assert_eq!([&names[0], &names[1]], ["render", "route"]);
    let (stages, first_token) = stages.split_at(stages.len() - 3);
    assert!(time(&stages[0], "startTimeUnixNano") < time(&stages[0], "endTimeUnixNano"));
    let mut now = time(root, "startTimeUnixNano");
    for stage in stages {
        assert_eq!(stage["parentSpanId"], root["spanId"]);
        assert!(now <= time(stage, "startTimeUnixNano"));
        now = time(stage, "endTimeUnixNano");
    }
    assert_eq!(now, time(root, "endTimeUnixNano"));
    let mut now = time(root, "startTimeUnixNano");
    for stage in stages[..stages.len() - 1].iter().chain(first_token) {
        assert_eq!(now, time(stage, "startTimeUnixNano"), "a first token's way has no gap");
        now = time(stage, "endTimeUnixNano");
    }
    assert!(first_token[1]["attributes"].to_string().contains("baton.replication_us"));
    assert!(!receiver.stdout().contains(&format!("{:032x}", 1)), "that one was not sampled");

    let chat = Chat::new(2, ENDLESS).header("traceparent", &parent(3, "01"));
    let reply = api.open(&chat);
    crash(&fleet, "decode-0");
    drop(reply);
    let spans = spans_of(3);
    let lost = spans.iter().find(|span| span["name"] == "decode").unwrap();
    assert_eq!(lost["status"]["message"], "stream lost");
}

#[test]
fn the_log_names_the_request_and_the_node_and_keeps_prompts_and_keys_out() {
    let workers = ["prefill --name prefill", "decode --name decode"].map(Lone::start);
    let members = NamedTempFile::new().unwrap();
    let member = |node: &Lone| {
        let address = node.address("listen");
        json!({"name": node.name, "role": node.role, "address": address})
    };
    fs::write(&members, Value::from_iter(workers.iter().map(member)).to_string()).unwrap();
    let flags = "--name edge --listen 127.0.0.1:0 --http 127.0.0.1:0 --log-format json";
    let mut command = baton(&format!("gateway {flags} --members {}", members.path().display()));
    let node = Lone::run(command.env("BATON_LOG", "baton=debug"));
    let api = node.ready_api();
    let line_about = |chat: &Chat| {
        wait_for("a line in the log", || {
            json_lines(&node.log()).into_iter().find(|line| line["request_id"] == chat.id())
        })
    };
    let private = |tokens| {
        let messages = json!([{"role": "user", "content": "private words"}]);
        Chat::new(1, tokens).key("private-key").with("messages", messages)
    };

    let answered = private(2);
    api.assert_answers(&answered);
    let line = line_about(&answered);
    assert_eq!([&line["level"], &line["node"]], ["DEBUG", "edge"]);
    assert_eq!(line["cached_tokens"], 0);
    let conflicting = private(3).header("x-request-id", answered.id());
    assert_eq!(api.ask(&conflicting).ending, "conflict");
    wait_for("its reason", || node.log().find(r#""reason":"This request ID was used with"#));

    // Its client is told what could not be parsed.
    let malformed = private(2).with("messages", "private words");
    assert_eq!(api.ask(&malformed).ending, "invalid_request");
    let line = line_about(&malformed);
    assert_eq!([&line["level"], &line["code"]], ["INFO", "invalid_request"]);

    let moved = private(ENDLESS);
    let _reply = api.open(&moved);
    drop(workers);
    let line = line_about(&moved);
    assert_eq!([&line["level"], &line["message"]], ["INFO", "stream moved"]);
    assert!(!node.log().contains("private"), "{}", node.log());
}

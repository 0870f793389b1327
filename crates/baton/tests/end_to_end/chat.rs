//! Answers, when nothing goes wrong.

use std::time::Duration;
use std::{fs, thread};

use serde_json::{Value, json};

use crate::support::{Chat, ENDLESS, both_protocols, gateway, metric, start, wait_until_idle};

#[test]
fn answers_match_the_worked_examples_however_they_are_asked_for() {
    for page_bytes in [128, 256, 65_536] {
        let fleet = start(&format!("--profile instant --pages 500 --page-bytes {page_bytes}"));
        for line in include_str!("../../../model/tests/vectors.jsonl").lines() {
            let vector: Value = serde_json::from_str(line).unwrap();
            let chat = (["messages", "max_tokens", "ignore_eos"].into_iter())
                .fold(Chat::new(1, 1), |chat, field| chat.with(field, vector[field].clone()))
                .without("x-request-id");
            let streamed = chat.with("stream_options", json!({"include_usage": true}));
            for gateway in both_protocols(&fleet) {
                for chat in [&streamed, &chat.with("stream", false), &chat.without("stream")] {
                    let answer = gateway.ask(chat);
                    assert_eq!(answer.text, vector["content"]);
                    assert_eq!(answer.ending, vector["finish_reason"]);

                    let prompt_tokens = vector["prompt_tokens"].as_u64().unwrap() as usize;
                    let answer_tokens = answer.text.split_whitespace().count();
                    assert_eq!(answer.usage["prompt_tokens"], prompt_tokens);
                    assert_eq!(answer.usage["completion_tokens"], answer_tokens);
                    assert_eq!(answer.usage["total_tokens"], prompt_tokens + answer_tokens);
                    assert!(answer.usage["prompt_tokens_details"]["cached_tokens"].is_u64());
                }
            }
        }
        wait_until_idle(&fleet);
    }
}

#[test]
fn a_stream_opens_with_the_role_and_has_usage_only_if_asked() {
    let fleet = start("--decode 1");
    for gateway in both_protocols(&fleet) {
        let first = gateway.open(&Chat::new(1, ENDLESS)).paragraph().unwrap();
        let chunk: Value = serde_json::from_str(first.split_once("data:").unwrap().1).unwrap();
        assert_eq!(chunk["choices"][0]["delta"]["role"], "assistant");

        assert_eq!(gateway.ask(&Chat::new(1, 3)).usage, Value::Null);
    }
}

#[test]
fn the_limit_is_max_completion_tokens_or_else_max_tokens_or_else_4096() {
    let fleet = start("--decode 1 --profile instant");
    let gateway = gateway(&fleet, 0);
    let chat = Chat::new(1, 5);
    chat.assert_answered(
        &gateway.ask(&chat.with("max_completion_tokens", 5).with("max_tokens", 9)),
    );
    let chat = Chat::new(1, 4096);
    chat.assert_answered(&gateway.ask(&chat.without("max_tokens")));
    gateway.assert_answers(&Chat::new(1, 1));
}

#[test]
fn prompt_and_answer_may_fill_the_whole_context_and_no_more() {
    let fleet = start("--decode 1 --profile instant");
    for gateway in both_protocols(&fleet) {
        gateway.assert_answers(&Chat::new(16_383, 16));
        assert_eq!(gateway.ask(&Chat::new(16_383, 17)).ending, "invalid_request");
    }
}

#[test]
fn with_no_limit_an_answer_gets_what_is_left_of_the_context() {
    let fleet = start("--decode 1 --profile instant");
    let chat = Chat::new(16_383, 16);
    chat.assert_answered(&gateway(&fleet, 0).ask(&chat.without("max_tokens")));
}

#[test]
fn sampling_fields_and_unknown_fields_change_nothing() {
    let fleet = start("--decode 1 --profile instant");
    let mut chat = Chat::new(2, 20)
        .with("temperature", 1.7)
        .with("top_p", 0.1)
        .with("seed", 7)
        .with("n", 1)
        .with("stop", Value::Null)
        .with("stream_options", json!({"continuous_usage_stats": false}))
        .with("never_heard_of", json!({"stop": [1, {"tools": null}]}));
    chat.body["messages"][0]["mood"] = json!(["curious"]);
    gateway(&fleet, 0).assert_answers(&chat);
}

#[test]
fn a_gateway_names_its_model_and_says_that_it_is_healthy() {
    let fleet = start("--decode 1");
    for gateway in both_protocols(&fleet) {
        assert_eq!(gateway.get("/health").status, 200);
        assert_eq!(gateway.get("/v1/models").json()["data"][0]["id"], "baton-fake");
        assert_eq!(gateway.get("/v1/nothing").status, 404);
    }
}

#[test]
fn the_model_may_be_served_under_another_name() {
    let fleet = start("--decode 1 --profile instant --served-model-name org/model");
    for gateway in both_protocols(&fleet) {
        for path in ["/v1/models/org/model", "/v1/models/org%2Fmodel"] {
            assert_eq!(gateway.get(path).json()["id"], "org/model");
        }
        assert_eq!(gateway.get("/v1/models/baton-fake").answer().ending, "model_not_found");
        let chat = Chat::new(1, 1).with("stream", false);
        assert_eq!(gateway.ask(&chat).ending, "model_not_found");
        assert_eq!(gateway.open(&chat.with("model", "org/model")).json()["model"], "org/model");
    }
}

#[test]
fn an_events_id_is_in_its_json_unless_the_client_accepts_events_by_name() {
    let fleet = start("--decode 1");
    for gateway in both_protocols(&fleet) {
        let chat = Chat::new(1, 5);
        let event = gateway.open(&chat.header("accept", "*/*")).paragraph().unwrap();
        let chunk: Value = serde_json::from_str(event.strip_prefix("data: ").unwrap()).unwrap();
        let rest = gateway.ask(&chat.header("last-event-id", chunk["event_id"].as_str().unwrap()));
        let start = chunk["choices"][0]["delta"]["content"].as_str().unwrap();
        assert_eq!(start.to_owned() + &rest.text, chat.expected());
    }
}

#[test]
fn the_request_id_is_always_echoed() {
    let fleet = start("--decode 1 --profile instant");
    for gateway in both_protocols(&fleet) {
        let echo = |chat: &Chat| {
            let reply = gateway.send(chat).reply();
            reply.header("x-request-id").unwrap().to_owned()
        };
        let chat = Chat::new(1, 1);
        assert_eq!(echo(&chat), chat.id());
        let key = format!("key.{}", chat.id());
        assert_eq!(echo(&chat.header("idempotency-key", &key)), key);
        assert_eq!(echo(&chat.with("model", "another")), chat.id());
        assert_eq!(echo(&chat.with("n", 2)), chat.id());

        let longest = format!("{:_<128}", format!("Az09.:-{}", chat.id()));
        let nameless = chat.without("x-request-id");
        assert_eq!(echo(&nameless.header("idempotency-key", &longest)), longest);
        assert_ne!(echo(&nameless), echo(&nameless));
    }
}

#[test]
fn calls_under_one_propagated_id_do_not_conflict_if_another_header_is_chosen() {
    let fleet = start("--decode 1 --profile instant --id-header X-Call-Id");
    for gateway in both_protocols(&fleet) {
        let (first, second) = (Chat::new(3, 1), Chat::new(4, 1));
        let send = |chat: &Chat, name, id| gateway.send(&chat.header(name, id)).reply();
        for ignored in ["x-request-id", "idempotency-key"] {
            for chat in [&first, &second] {
                let reply = send(chat, ignored, "propagated");
                assert_eq!(reply.status, 200);
                assert_ne!(reply.header("x-request-id"), Some("propagated"));
            }
        }
        let id = first.id();
        assert_eq!(send(&first, "x-call-id", id).header("x-request-id"), Some(id));
        assert_eq!(send(&second, "x-call-id", id).status, 409);
    }
}

#[test]
fn every_request_id_pays_for_its_own_answer() {
    let fleet = start("--decode 1 --profile instant");
    let chat = Chat::new(4, 10);
    for id in ["one", "two", "three"] {
        gateway(&fleet, 0).assert_answers(&chat.header("x-request-id", id));
    }
    assert_eq!(metric(&fleet, "baton_generation_tokens_total"), 30);
}

#[test]
fn with_a_key_file_only_its_keys_work_and_a_tenant_may_have_several() {
    let keys = tempfile::NamedTempFile::new().unwrap();
    fs::write(&keys, "alice old\nalice new\nbob other\n").unwrap();
    let fleet = start(&format!("--decode 1 --api-keys {}", keys.path().display()));
    for gateway in both_protocols(&fleet) {
        let chat = Chat::new(1, 2);
        for stranger in [chat.clone(), chat.key("guess"), chat.key("alice")] {
            assert_eq!(gateway.ask(&stranger).ending, "invalid_api_key");
            assert_eq!(gateway.cancel(&stranger), 401);
        }
        gateway.assert_answers(&chat.key("old"));
        let another_body = chat.with("max_tokens", 3);
        assert_eq!(gateway.ask(&another_body.key("new")).ending, "conflict");
        gateway.assert_answers(&another_body.key("other"));
        assert_eq!(gateway.get("/health").status, 200);
    }
}

#[test]
fn a_client_that_stops_reading_for_almost_thirty_seconds_keeps_its_stream() {
    let fleet = start("--decode 1 --profile instant");
    let stalled = both_protocols(&fleet).map(|gateway| {
        let chat = Chat::new(1, 200_000);
        (gateway.open(&chat), chat)
    });
    thread::scope(|scope| {
        for (reply, chat) in stalled {
            scope.spawn(move || {
                thread::sleep(Duration::from_secs(28));
                chat.assert_answered(&reply.answer());
            });
        }
        gateway(&fleet, 0).assert_answers(&Chat::new(1, 100));
    });
    wait_until_idle(&fleet);
}

#[test]
fn a_cached_prefix_is_private_to_its_tenant_and_its_salt() {
    let fleet = start("--decode 1 --profile instant");
    let chat = Chat::new(64, 4).with("stream", false).without("x-request-id");
    let cached_tokens = |key, salt: Option<&str>| {
        let answer = gateway(&fleet, 0).ask(&chat.key(key).with("cache_salt", salt));
        chat.assert_answered(&answer);
        answer.usage["prompt_tokens_details"]["cached_tokens"].as_u64().unwrap()
    };
    assert_eq!(cached_tokens("alice", None), 0);
    assert!(cached_tokens("alice", None) > 0);
    assert_eq!(cached_tokens("bob", None), 0);
    assert_eq!(cached_tokens("alice", Some("pepper")), 0);
    assert!(cached_tokens("alice", Some("pepper")) > 0);
}

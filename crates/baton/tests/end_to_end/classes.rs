//! Batch requests beside interactive ones.

use std::fs;

use serde_json::Value;

use crate::support::{Chat, ENDLESS, gateway, metric, start, wait_for};

#[test]
fn every_route_says_which_tier_its_key_and_its_body_have_got_it() {
    let keys = tempfile::NamedTempFile::new().unwrap();
    fs::write(&keys, "ada day weight=3\r\nada night class=batch\r\n").unwrap();
    let fleet = start(&format!("--decode 1 --api-keys {}", keys.path().display()));
    let chat = Chat::new(1, 2).with("prompt", "a b").with("input", "a b").without("x-request-id");
    let chat = chat.with("max_output_tokens", 2);
    let openai = ["default", "flex"];
    for (path, [interactive, batch]) in [
        ("/v1/chat/completions", openai),
        ("/v1/completions", openai),
        ("/v1/responses", openai),
        ("/v1/messages", ["standard", "batch"]),
    ] {
        let post = |chat: Chat| {
            gateway(&fleet, 0).request("POST", path, &chat.headers, chat.body.to_string()).reply()
        };
        for (key, asked, served) in [
            ("day", None, None),
            ("day", Some("auto"), Some(interactive)),
            ("day", Some("flex"), Some(batch)),
            ("night", None, Some(batch)),
            ("night", Some("priority"), Some(batch)),
        ] {
            for stream in [false, true] {
                let mut reply =
                    post(chat.key(key).with("service_tier", asked).with("stream", stream));
                assert_eq!(reply.status, 200);
                let text = match stream {
                    true => String::from_iter(std::iter::from_fn(|| reply.paragraph())),
                    false => reply.json().to_string(),
                };
                let fields = text.split(r#""service_tier":""#).skip(1);
                let mut tiers = Vec::from_iter(fields.filter_map(|it| it.split('"').next()));
                tiers.dedup();
                assert_eq!(tiers, served.as_slice(), "{path} with {key} and {asked:?}");
            }
        }
        assert_eq!(post(chat.key("day").with("service_tier", "batch")).status, 400);
    }
}

#[test]
fn a_retry_under_another_key_names_the_tier_that_its_answer_began_in() {
    let keys = tempfile::NamedTempFile::new().unwrap();
    fs::write(&keys, "ada day\nada night class=batch\n").unwrap();
    let fleet = start(&format!("--decode 1 --api-keys {}", keys.path().display()));
    for (keys, tier) in [(["night", "day"], Value::from("flex")), (["day", "night"], Value::Null)] {
        let chat = Chat::new(1, 2).with("stream", false);
        for key in keys {
            assert_eq!(
                gateway(&fleet, 0).send(&chat.key(key)).reply().json()["service_tier"],
                tier
            );
        }
    }
}

#[test]
fn a_paused_batch_stream_gets_pings_and_then_the_rest_of_its_answer() {
    let fleet = start("--decode 1 --pages 1000 --roles fixed");
    let api = gateway(&fleet, 0);
    let batch = Chat::new(700, 1000).with("service_tier", "flex");
    let mut paused = api.open(&batch);
    // The two do not fit in the pool together.
    let interactive = wait_for("the interactive request was admitted", || {
        Some(api.send(&Chat::new(350, ENDLESS)).reply()).filter(|it| it.status == 200)
    });
    let mut events = std::iter::from_fn(|| paused.paragraph());
    let before = Vec::from_iter(events.by_ref().take_while(|it| !it.starts_with(": ping")));

    assert_eq!(api.ask(&Chat::new(700, 1).with("service_tier", "flex")).ending, "busy");
    drop(interactive);
    let after = Vec::from_iter(events);
    assert!(!after.is_empty(), "it had no ping");
    let chunks = before
        .into_iter()
        .chain(after)
        .filter_map(|event| serde_json::from_str::<Value>(event.split_once("data: ")?.1).ok());
    let texts =
        chunks.filter_map(|it| Some(it["choices"][0]["delta"]["content"].as_str()?.to_owned()));
    assert_eq!(String::from_iter(texts), batch.expected());
    assert!(metric(&fleet, "baton_streams_preempted_total") > 0);
}

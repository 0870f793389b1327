//! Anthropic's routes, with the fake model.

use serde_json::{Value, json};

use crate::support::{Chat, Gateway, Reply, gateway, start, wait_until_idle};

const MESSAGES: &str = "/v1/messages";

fn post(api: Gateway, path: &str, chat: &Chat) -> Reply {
    api.request("POST", path, &chat.headers, chat.body.to_string()).reply()
}

/// The next event's JSON. Its id is in that.
fn event(reply: &mut Reply) -> Option<Value> {
    let paragraph = std::iter::from_fn(|| reply.paragraph()).find(|it| !it.starts_with(':'))?;
    let (kind, data) = paragraph.strip_prefix("event: ").unwrap().split_once("\ndata: ").unwrap();
    let event: Value = data.parse().unwrap();
    assert_eq!(event["type"], kind);
    Some(event)
}

fn events(mut reply: Reply) -> Vec<Value> {
    std::iter::from_fn(|| event(&mut reply)).collect()
}

fn text(events: &[Value]) -> String {
    events.iter().filter_map(|it| it["delta"]["text"].as_str()).collect()
}

#[test]
fn a_message_is_streamed_counted_and_resumed_at_another_gateway() {
    let fleet = start("--gateways 2 --decode 1");
    let chat = Chat::new(2, 12).without("accept");
    let all = events(post(gateway(&fleet, 0), "/v1/messages?beta=true", &chat));
    let mut types = Vec::from_iter(all.iter().map(|it| it["type"].as_str().unwrap()));
    types.dedup();
    let block = "content_block_start content_block_delta content_block_stop";
    assert_eq!(types.join(" "), format!("message_start {block} message_delta message_stop"));
    assert_eq!(text(&all), chat.expected());
    let ending = &all[all.len() - 2];
    assert_eq!(ending["delta"]["stop_reason"], "max_tokens");
    assert_eq!(ending["usage"]["output_tokens"], 12);

    let question = chat.without("max_tokens").without("x-request-id");
    let count = post(gateway(&fleet, 0), "/v1/messages/count_tokens", &question).json();
    assert_eq!(count["input_tokens"], all[0]["message"]["usage"]["input_tokens"]);

    let resume = chat.header("last-event-id", all[2]["event_id"].as_str().unwrap());
    let rest = events(post(gateway(&fleet, 1), MESSAGES, &resume));
    assert_eq!(text(&all[..3]) + &text(&rest), chat.expected());
    assert!(rest.iter().all(|it| it["type"] != "message_start"));
    wait_until_idle(&fleet);
}

#[test]
fn a_whole_message_has_its_system_prompt_and_names_its_stop_sequence() {
    let fleet = start("--decode 1 --profile instant");
    let (api, chat) = (gateway(&fleet, 0), Chat::new(1, 12).without("x-request-id"));
    let turns = json!([{"role": "system", "content": "Be brief."}, chat.body["messages"][0]]);
    let wanted = api.ask(&chat.with("messages", turns)).text;

    let system = json!([{"type": "text", "text": "Be brief.", "cache_control": {}}]);
    let chat = chat.with("system", system).with("stream", false);
    let chat = chat.with("tool_choice", json!({"type": "auto"}));
    let message = post(api, MESSAGES, &chat).json();
    assert_eq!(message["content"], json!([{"type": "text", "text": wanted}]));

    let stop = &wanted[9..21];
    let message = post(api, MESSAGES, &chat.with("stop_sequences", json!(["never", stop]))).json();
    assert_eq!(message["content"][0]["text"], wanted[..9]);
    assert_eq!([&message["stop_reason"], &message["stop_sequence"]], ["stop_sequence", stop]);
}

#[test]
fn a_message_is_cancelled_by_its_id_and_x_api_key_names_its_tenant() {
    let fleet = start("--decode 1");
    let (api, chat) = (gateway(&fleet, 0), Chat::new(1, 100_000).without("accept"));
    let mut reply = post(api, MESSAGES, &chat.without("x-request-id").header("x-api-key", "mine"));
    let start = event(&mut reply).unwrap();
    let path = format!("/v1/requests/{}/cancel", start["message"]["id"].as_str().unwrap());
    while post(api, &path, &chat.key("mine")).status == 503 {}
    assert_eq!(events(reply).pop().unwrap()["error"]["code"], "cancelled");
    wait_until_idle(&fleet);
}

#[test]
fn errors_and_the_list_of_models_have_anthropics_shape() {
    let fleet = start("--decode 1 --profile instant");
    let (api, chat) = (gateway(&fleet, 0), Chat::new(1, 1));
    for (chat, status, kind) in [
        (chat.without("max_tokens"), 400, "invalid_request_error"),
        (chat.with("tools", json!([{"name": "f"}])), 400, "invalid_request_error"),
        (chat.with("model", "another"), 404, "not_found_error"),
        (chat.header("authorization", "Basic a"), 401, "authentication_error"),
    ] {
        let mut reply = post(api, MESSAGES, &chat);
        assert!(reply.status == status && reply.header("request-id") == Some(chat.id()));
        let body = reply.json();
        assert_eq!([&body["type"], &body["error"]["type"]], ["error", kind]);
    }
    let list = api.get("/v1/models").json();
    assert_eq!([&list["last_id"], &list["data"][0]["display_name"]], ["baton-fake"; 2]);
    assert_eq!(
        (&list["has_more"], &list["data"][0]["max_model_len"]),
        (&json!(false), &json!(262_144))
    );
}

//! Bad input gets a clear error. It never crashes a node or loses a page.

use std::net::{Shutdown, TcpListener};
use std::process::Command;

use baton_lab::fleet::Fleet;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde_json::json;

use crate::support::{
    BATON, CHAT_HEAD, Chat, both_protocols, complaint, connect_and_send, fleet_json, gateway,
    read_until_closed, start, wait_until_idle,
};

const BODY_BYTES_MAX: usize = 8 << 20;

/// Afterwards the same processes still serve, and hold nothing.
fn survives(abuse: impl FnOnce(&Fleet)) {
    let fleet = start("--decode 1 --profile instant");
    let pids = || fleet.processes().unwrap().iter().map(|it| it.pid).collect::<Vec<_>>();
    let before = pids();
    abuse(&fleet);
    gateway(&fleet, 0).assert_answers(&Chat::new(2, 8));
    wait_until_idle(&fleet);
    assert_eq!(pids(), before);
}

#[test]
fn a_body_that_is_not_a_json_object_is_invalid() {
    let chat = Chat::new(1, 1).without("x-request-id");
    let (whole, nested) = (chat.body.to_string(), "[".repeat(100_000));
    let bodies = ["", "{", "null", "[]", "{}", "\0", &whole[1..], &(whole.clone() + "}"), &nested];
    survives(|fleet| {
        for gateway in both_protocols(fleet) {
            for body in bodies {
                let pending =
                    gateway.request("POST", "/v1/chat/completions", &chat.headers, body.into());
                assert_eq!(pending.reply().answer().ending, "invalid_request", "{body:.80}");
            }
        }
    });
}

#[test]
fn what_is_wrong_or_not_built_is_invalid() {
    let image = json!({"type": "image_url", "image_url": {"url": "http://example.com/a.png"}});
    let fields = [
        ("messages", json!([])),
        ("messages", json!("Hello")),
        ("messages", json!([{"role": "wizard", "content": "Hello"}])),
        ("messages", json!([{"content": "Hello"}])),
        ("messages", json!([{"role": "user", "content": 7}])),
        ("messages", json!([{"role": "user", "content": [image]}])),
        ("max_tokens", json!(0)),
        ("max_tokens", json!(-1)),
        ("max_tokens", json!(u32::MAX)),
        ("max_tokens", json!(u64::MAX)),
        ("max_completion_tokens", json!(0)),
        ("stream", json!("yes")),
        ("n", json!(2)),
        ("stop", json!("")),
        ("stop", json!(7)),
        ("stop", json!("a".repeat(2049))),
        ("stop", json!(vec!["bada"; 17])),
        ("tools", json!([{"type": "function", "function": {"name": "look"}}])),
        ("response_format", json!({"type": "json_object"})),
    ];
    let too_long = "a".repeat(129);
    let headers = [
        ("x-request-id", ""),
        ("x-request-id", "no spaces"),
        ("x-request-id", &too_long),
        ("idempotency-key", "no,commas"),
        ("x-request-timeout-ms", "soon"),
        ("x-request-timeout-ms", "-1"),
    ];
    let chat = Chat::new(1, 1).without("x-request-id");
    survives(|fleet| {
        for gateway in both_protocols(fleet) {
            for (field, value) in &fields {
                let answer = gateway.ask(&chat.with(field, value.clone()));
                assert_eq!(answer.ending, "invalid_request", "{field}: {value}");
            }
            for (name, value) in headers {
                let answer = gateway.ask(&chat.header(name, value));
                assert_eq!(answer.ending, "invalid_request", "{name}: {value}");
            }
            assert_eq!(gateway.ask(&chat.with("model", "another")).ending, "model_not_found");
            // No clock can be set that far ahead, which must not matter.
            gateway.ask(&chat.header("x-request-timeout-ms", &u64::MAX.to_string()));
        }
    });
}

#[test]
fn a_field_within_a_message_or_a_list_is_ignored_or_refused_like_any_other() {
    let chat = Chat::new(1, 1).without("x-request-id");
    let saying = |message| chat.with("messages", json!([message]));
    let part = json!({"type": "text", "text": "Hello", "uuid": "a"});
    let audio = json!({"role": "assistant", "audio": {"id": "a"}});
    let logprobs = json!({"input": "Hello", "include": ["message.output_text.logprobs"]});
    survives(|fleet| {
        let gateway = gateway(fleet, 0);
        let answer = gateway.ask(&saying(json!({"role": "user", "content": [part]})));
        assert_eq!(answer.ending, "length");
        assert_eq!(gateway.ask(&saying(audio)).ending, "invalid_request");
        let body = logprobs.to_string();
        let pending = gateway.request("POST", "/v1/responses", &chat.headers, body);
        assert_eq!(pending.reply().answer().ending, "invalid_request");
    });
}

#[test]
fn what_ordinary_clients_write_is_served() {
    let chat = Chat::new(1, 2).without("x-request-id");
    let user = r#"{"role": "user", "content": "Hi"}"#;
    let bodies = [
        format!("\u{feff}{{\"messages\": [{user}], \"max_tokens\": 2}}"),
        format!(r#"{{"messages": [{user}], "max_tokens": 2.0, "n": 1.0, "model": ""}}"#),
        format!(r#"{{"messages": [{user}], "max_tokens": 2, "tool_choice": "\u0061uto"}}"#),
        r#"{"messages": [{"role": "user", "content": "cut \ud83e"}], "max_tokens": 2}"#.into(),
        format!(
            r#"{{"messages": [{{"role": "assistant", "content": [{{"type": "refusal", "refusal": "No."}}]}}, {user}], "max_tokens": 2}}"#
        ),
    ];
    survives(|fleet| {
        for body in bodies {
            let pending =
                gateway(fleet, 0).request("POST", "/v1/chat/completions", &chat.headers, body);
            let mut reply = pending.reply();
            assert!(reply.status == 200, "{}", reply.json());
        }
    });
}

/// The status line of a request with so many headers and trailers, besides those that it needs.
fn status_with_fields(headers: usize, trailers: usize) -> String {
    let fleet = start("--decode 1");
    let [headers, trailers] = [headers, trailers]
        .map(|count| String::from_iter((0..count).map(|it| format!("x{it}: a\r\n"))));
    let body = r#"{"messages":[{"role":"user","content":"a"}],"max_tokens":1}"#;
    let request = format!(
        "{}Transfer-Encoding: chunked\r\n{headers}\r\n{:x}\r\n{body}\r\n0\r\n{trailers}\r\n",
        crate::support::CHAT_HEAD,
        body.len()
    );
    let address = gateway(&fleet, 0).address.to_string();
    let mut status = vec![0; 12];
    std::io::Read::read_exact(
        &mut crate::support::connect_and_send(&address, request.as_bytes()),
        &mut status,
    )
    .unwrap();
    String::from_utf8(status).unwrap()
}

#[test]
fn a_head_may_have_120_headers() {
    assert_eq!(status_with_fields(120, 1), "HTTP/1.1 200");
}

#[test]
fn a_thousand_trailers_are_refused_and_not_kept() {
    assert_eq!(status_with_fields(0, 1000), "HTTP/1.1 400");
}

#[test]
fn an_idempotency_key_may_have_the_quotes_that_its_standard_asks_for() {
    survives(|fleet| {
        let (api, chat) = (gateway(fleet, 0), Chat::new(1, 2));
        let quoted = chat.header("idempotency-key", &format!(r#""{}""#, chat.id()));
        api.assert_answers(&quoted);
        assert_eq!(api.ask(&chat.with("max_tokens", 3)).ending, "conflict");
        // No other place for an ID has such a standard.
        let quoted = Chat::new(1, 2).header("x-request-id", r#""a""#);
        assert_eq!(api.ask(&quoted).ending, "invalid_request");
        let cancel = api.request("POST", "/v1/requests/%22a%22/cancel", &chat.headers, "".into());
        assert_eq!(cancel.reply().status, 400);
    });
}

/// A proxy may put one of its own form on everything.
#[test]
fn a_bad_request_id_fails_only_a_request_that_has_a_use_for_one() {
    survives(|fleet| {
        let (api, chat) = (gateway(fleet, 0), Chat::new(1, 2).header("x-request-id", "a{b}"));
        let status =
            |method, path| api.request(method, path, &chat.headers, String::new()).reply().status;
        assert_eq!(status("GET", "/v1/models"), 200);
        assert!(matches!(status("POST", "/v1/requests/id/cancel"), 200 | 503));
        assert_eq!(api.ask(&chat).ending, "invalid_request");
    });
}

#[test]
fn a_refusal_names_its_cause_in_words_that_clients_know() {
    let chat = Chat::new(1, 2).without("x-request-id");
    let long = json!([{"role": "user", "content": "a ".repeat(270_000)}]);
    survives(|fleet| {
        for (chat, words) in [
            (
                chat.with("messages", long),
                "prompt is too long. This model's maximum context length",
            ),
            (chat.with("max_tokens", 262_144), "maximum context length is 262144"),
            (chat.header("content-encoding", "gzip"), "`Content-Encoding`"),
        ] {
            let error = gateway(fleet, 0).send(&chat).reply().json()["error"].take();
            assert!(error["message"].as_str().unwrap().contains(words), "{error}");
        }
    });
}

#[test]
fn a_body_may_be_eight_mebibytes_and_no_more() {
    survives(|fleet| {
        for gateway in both_protocols(fleet) {
            gateway.assert_answers(&Chat::of_size(BODY_BYTES_MAX));
            assert_eq!(gateway.ask(&Chat::of_size(BODY_BYTES_MAX + 1)).ending, "too_large");
        }

        // With no length given, the gateway has to count.
        let chunk = " ".repeat(BODY_BYTES_MAX + 1);
        let request = format!(
            "{CHAT_HEAD}Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n\
             {:x}\r\n{chunk}\r\n0\r\n\r\n",
            chunk.len()
        );
        let socket = connect_and_send(&gateway(fleet, 0).address.to_string(), request.as_bytes());
        assert!(read_until_closed(socket).starts_with("HTTP/1.1 413"));
    });
}

#[test]
fn requests_that_never_finish_arriving_hold_nobody_up() {
    survives(|fleet| {
        let address = gateway(fleet, 0).address.to_string();
        let half_a_body = format!("{CHAT_HEAD}Content-Length: 1000\r\n\r\n{{");
        let [_silent, _half_heads, half_bodies] = ["", CHAT_HEAD, &half_a_body]
            .map(|start| [(); 20].map(|()| connect_and_send(&address, start.as_bytes())));
        gateway(fleet, 0).assert_answers(&Chat::new(2, 8));
        for socket in half_bodies {
            assert!(read_until_closed(socket).starts_with("HTTP/1.1 408"));
        }
    });
}

#[test]
fn garbage_on_any_port_is_hung_up_on() {
    let mut noise = vec![0; 100_000];
    SmallRng::seed_from_u64(1).fill_bytes(&mut noise);
    let after_preface = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &noise[..]].concat();
    let garbage: [&[u8]; 7] =
        [b"", b"x", b"GET / HTTP/1.0\r\n\r\n", &[0; 4096], &[0xff; 4096], &noise, &after_preface];
    survives(|fleet| {
        let json = fleet_json(fleet);
        let addresses: Vec<_> = (json["nodes"].as_array().unwrap().iter())
            .flat_map(|node| ["address", "nic_address", "admin", "url"].map(|it| node[it].as_str()))
            .flatten()
            .collect();
        assert_eq!(addresses.len(), 15);
        for address in addresses {
            for bytes in garbage {
                let socket = connect_and_send(address, bytes);
                _ = socket.shutdown(Shutdown::Write);
                read_until_closed(socket);
            }
        }
    });
}

#[test]
fn a_fleet_that_cannot_start_says_why() {
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = taken.local_addr().unwrap().port().to_string();
    let cases = [
        ("--port 0 --page-bytes 100", "must be a multiple of 128"),
        ("--port 0 --profile quick", "must be `quillmark` or `instant`"),
        ("--port 0 --decode 0", "--decode"),
        ("--port 0 --pgaes 1", "--pages"),
        ("--port 65535 --gateways 2", "--port 65535"),
        ("--port 0 --api-keys /no/such/file", "/no/such/file"),
        ("--port 0 --pages 100000000 --page-bytes 1048576", "memory"),
        (&format!("--port {taken}"), &format!("{taken}: Address already in use")),
        (&format!("--port {taken}"), "choose another --port"),
        #[cfg(not(feature = "sabotage"))]
        ("--port 0 --sabotage no-fence", "unexpected argument '--sabotage'"),
    ];
    for (flags, reason) in cases {
        let directory = tempfile::tempdir().unwrap();
        let mut up = Command::new(BATON);
        up.args(["up", "--supervised", "--state-dir"]).arg(directory.path()).args(flags.split(' '));
        let said = complaint(&mut up);
        assert!(said.contains(reason), "{flags}: {said}");
        assert_eq!(said.matches("error:").count(), 1, "{flags}: {said}");
        assert!(!directory.path().join("fleet.json").exists());
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "431")]
    fn a_head_may_have_as_many_headers_as_fit() {
        let headers = String::from_iter((0..1400).map(|number| format!("x-{number}: a\r\n")));
        let request = format!("GET /v1/models HTTP/1.1\r\n{headers}Connection: close\r\n\r\n");
        survives(|fleet| {
            let socket =
                connect_and_send(&gateway(fleet, 0).address.to_string(), request.as_bytes());
            assert_eq!(&read_until_closed(socket)[..12], "HTTP/1.1 200");
        });
    }
}

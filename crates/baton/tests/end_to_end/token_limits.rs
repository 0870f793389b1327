//! `tokens-per-minute`, as a client meets it. How closely it is kept is tested in `gateway/src/quotas`.

use std::io::Write;
use std::process::Command;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};
use std::{fs, mem};

use baton_lab::fleet::{Fleet, Signal, signal};
use serde_json::Value;
use tempfile::NamedTempFile;

use crate::support::frames::{self, DATA, END_HEADERS, END_STREAM, HEADERS, POST, frame, head};
use crate::support::{
    BATON, Chat, ENDLESS, Gateway, KeptConnection, Reply, crash, gateway, start, wait_for,
    wait_until,
};

fn fleet_with_limit(limit: u32) -> (Fleet, NamedTempFile) {
    let keys = NamedTempFile::new().unwrap();
    fs::write(&keys, format!("ada sk-1 tokens-per-minute={limit}\nbob sk-2\n")).unwrap();
    (start(&format!("--gateways 2 --decode 2 --api-keys {}", keys.path().display())), keys)
}

/// If the request is admitted, it ends before its first token, and so uses nothing.
fn refusal(api: Gateway) -> Option<Reply> {
    let probe = Chat::new(50, 1).key("sk-1").header("x-request-timeout-ms", "10");
    Some(api.send(&probe).reply()).filter(|it| it.status == 429)
}

#[test]
fn a_tenant_at_its_limit_is_told_when_to_come_back_and_its_streams_and_resumes_go_on() {
    let (fleet, _keys) = fleet_with_limit(10_000);
    let (one, two) = (gateway(&fleet, 0), gateway(&fleet, 1));
    let running = Chat::new(610, 200).key("sk-1");
    let mut reply = one.open(&running);
    let start = reply.read_events(1);

    for api in [one, two, two.over_http2()] {
        let mut refusal = wait_for("a refusal", || refusal(api));
        let wait: u64 = refusal.header("retry-after").unwrap().parse().unwrap();
        let wait_ms: u64 = refusal.header("retry-after-ms").unwrap().parse().unwrap();
        assert!((2..=60).contains(&wait) && wait_ms / 1000 == wait, "{wait} s, and {wait_ms} ms");
        let said =
            format!("This tenant is at its limit of 10000 tokens a minute. Try again in {wait} s.");
        assert_eq!(refusal.json()["error"]["message"], said);
        api.assert_answers(&Chat::new(50, 1).key("sk-2"));
    }
    let metrics = fleet.node("gateway-1").unwrap().metrics().unwrap();
    assert_eq!(metrics.get(r#"baton_requests_total{outcome="over_limit"}"#), 2.0);
    assert_eq!(two.ask(&Chat::new(626, 1).key("sk-1")).ending, "too_large");

    assert_eq!(start.text.clone() + &reply.answer().text, running.expected());
    let rest = two.ask(&running.header("last-event-id", &start.event_ids[0].0));
    assert_eq!(start.text + &rest.text, running.expected());
}

#[test]
fn a_running_stream_follows_each_change_of_its_tenants_limit() {
    let keys = NamedTempFile::new().unwrap().into_temp_path();
    let set = |setting| fs::write(&keys, format!("ada sk-1 {setting}\n")).unwrap();
    set("");
    let fleet = start(&format!("--decode 1 --api-keys {}", keys.display()));
    let began = Instant::now();
    let mut reply = gateway(&fleet, 0).open(&Chat::new(1, 1000).key("sk-1"));
    for (low, high) in
        [("tokens-per-minute=10", "tokens-per-minute=9000"), ("tokens-per-minute=20", "")]
    {
        set(low);
        assert!(!reply.take_what_has_come().contains("[DONE]"), "it was never paused");
        set(high);
        reply.read_events(20);
        assert!(began.elapsed() < Duration::from_secs(55), "it has waited for the minute to pass");
    }
}

#[test]
fn a_false_resume_beside_a_request_does_not_keep_it_from_being_counted() {
    let (fleet, _keys) = fleet_with_limit(10_000);
    let api = gateway(&fleet, 0);
    let is_served = |_: &u32| {
        let chat = Chat::new(250, 1).key("sk-1");
        let false_resume = chat.header("last-event-id", "5000-0000000000000000");
        let [request, _resume] = [&chat, &false_resume].map(|it| api.send(it));
        request.reply().answer().ending == "length"
    };
    assert_eq!((0..30).filter(is_served).count(), 2);
}

#[test]
fn a_tenant_that_hangs_up_and_resumes_gets_no_more_than_its_limit() {
    let (fleet, _keys) = fleet_with_limit(1500);
    let gateways = [gateway(&fleet, 0), gateway(&fleet, 1)];
    let begin = |_| {
        let chat = Chat::new(1, 1000).key("sk-1");
        let start = gateways[0].open(&chat).read_events(1);
        (chat, start)
    };
    let (mut answers, mut rounds) = (Vec::from_iter((0..10).map(begin)), 0);
    let mut tokens_before = 0;
    wait_until("the streams to be paused", || {
        rounds += 1;
        let api = gateways[rounds % 2];
        let resumes = Vec::from_iter(answers.iter().map(|(chat, start)| {
            let chat = chat.header("last-event-id", &start.event_ids.last().unwrap().0);
            api.send(&chat.header("x-request-timeout-ms", "1000"))
        }));
        for (resume, (chat, start)) in resumes.into_iter().zip(&mut answers) {
            let more = resume.reply().answer();
            start.text += &more.text;
            start.event_ids.extend(more.event_ids);
            assert!(chat.expected().starts_with(&start.text));
        }
        let tokens: usize =
            answers.iter().map(|it| 16 + it.1.text.split_whitespace().count()).sum();
        assert!(tokens <= 1800, "it has had {tokens} tokens");
        let has_stalled = tokens - mem::replace(&mut tokens_before, tokens) <= answers.len();
        has_stalled && refusal(api).is_some()
    });
}

#[test]
fn a_tenant_under_its_limit_is_served_without_the_table_and_the_other_gateway() {
    let (fleet, _keys) = fleet_with_limit(100_000);
    let api = gateway(&fleet, 0);
    let _stream = gateway(&fleet, 1).open(&Chat::new(1, ENDLESS).key("sk-1"));
    let cancelled = Chat::new(1, 5).key("sk-1");
    wait_until("the cancel", || gateway(&fleet, 1).cancel(&cancelled) == 200);
    assert_eq!(api.ask(&cancelled).ending, "cancelled");

    for name in ["gateway-1", "ids-0", "ids-1", "ids-2"] {
        signal(fleet.node(name).unwrap().pid, Signal::STOP).unwrap();
        for _ in 0..3 {
            api.assert_answers(&Chat::new(100, 5).key("sk-1").without("x-request-id"));
        }
    }
}

const LIMIT: usize = 120_000;
const SECONDS: usize = 180;

/// A name, the prompt's pages, `max_tokens`, and whether answers run to that or stop after about 128.
const SHAPES: [(&str, usize, u32, bool); 3] =
    [("chat", 8, 1000, false), ("long-prompts", 500, 20, true), ("long-answers", 2, 1500, true)];
const SPREADS: [&str; 4] = ["one", "even", "moving", "bursts"];

/// Asks for three times the limit. Returns the tokens that it has had in each second.
fn overspend(
    gateways: &[Gateway],
    (shape, pages, max_tokens, ignores_eos): (&str, usize, u32, bool),
    spread: &str,
) -> Vec<usize> {
    let began = Instant::now();
    let ask = |api: Gateway| {
        let chat = Chat::new(pages, max_tokens)
            .key(&format!("{shape}-{spread}"))
            .with("ignore_eos", ignores_eos);
        let reply = api.send(&chat.without("x-request-id")).reply();
        let answer = reply.answer();
        assert!(["busy", "stop", "length"].contains(&&*answer.ending), "{}", answer.ending);
        assert!(answer.text.is_empty() || chat.expected().starts_with(&answer.text));
        answer.words_read_at
    };
    let tokens = 16 * pages + if ignores_eos { max_tokens as usize } else { 128 };
    let (requests, mut seconds) = (3 * LIMIT * SECONDS / 60 / tokens, vec![0; 3 * SECONDS]);
    thread::scope(|scope| {
        let send = |number: usize| {
            let due_ms = 1000 * SECONDS * number / requests;
            let (due_ms, gateway) = match spread {
                "one" => (due_ms, 0),
                "even" => (due_ms, number),
                "moving" => (due_ms, due_ms / 7000),
                _ => (due_ms / 5000 * 5000, number),
            };
            sleep(Duration::from_millis(due_ms as u64).saturating_sub(began.elapsed()));
            scope.spawn(move || ask(gateways[gateway % gateways.len()]))
        };
        for client in Vec::from_iter((0..requests).map(send)) {
            for (index, at) in client.join().unwrap().into_iter().enumerate() {
                let prompt_tokens = if index == 0 { 16 * pages } else { 0 };
                seconds[(at - began).as_secs() as usize] += prompt_tokens + 1;
            }
        }
    });
    seconds
}

#[test]
#[ignore = "it measures for four minutes"]
fn limits_are_kept_through_eight_gateways_as_replicas_die_and_the_usage_log_agrees() {
    let (keys, log) = (NamedTempFile::new().unwrap(), NamedTempFile::new().unwrap());
    let cases = || {
        SHAPES
            .into_iter()
            .flat_map(|shape| SPREADS.map(|it| (format!("{}-{it}", shape.0), shape, it)))
    };
    let lines = cases().map(|(name, ..)| format!("{name} {name} tokens-per-minute={LIMIT}\n"));
    fs::write(&keys, String::from_iter(lines)).unwrap();
    let files =
        format!("--api-keys {} --usage-log {}", keys.path().display(), log.path().display());
    let fleet = start(&format!("--gateways 8 --prefill 8 --decode 12 --pages 50000 {files}"));
    let gateways = &Vec::from_iter((0..8).map(|index| gateway(&fleet, index)));
    let used = thread::scope(|scope| {
        let tenants = Vec::from_iter(
            cases()
                .map(|(_, shape, spread)| scope.spawn(move || overspend(gateways, shape, spread))),
        );
        for replica in ["ids-0", "ids-1", "ids-2"] {
            sleep(Duration::from_secs(42));
            crash(&fleet, replica);
        }
        Vec::from_iter(tenants.into_iter().map(|it| it.join().unwrap()))
    });
    drop(fleet);

    let sum = Command::new(BATON).arg("usage").arg(log.path()).output().unwrap().stdout;
    let totals =
        serde_json::Deserializer::from_slice(&sum).into_iter::<Value>().map(Result::unwrap);
    let (totals, mut are_kept) = (Vec::from_iter(totals), true);
    for ((name, ..), seconds) in cases().zip(used) {
        let fullest =
            100 * seconds.windows(60).map(|it| it.iter().sum::<usize>()).max().unwrap() / LIMIT;
        let mean = 100 * seconds[..SECONDS].iter().sum::<usize>() * 60 / SECONDS / LIMIT;
        println!("{name}: the fullest minute has {fullest}%, and the mean is {mean}%");
        are_kept &= fullest <= 120 && mean >= 80;
        let total = totals.iter().find(|it| it["tenant"] == name).unwrap();
        let logged =
            ["prompt_tokens", "answer_tokens"].map(|it| total[it].as_u64().unwrap() as usize);
        assert_eq!(logged[0] + logged[1], seconds.iter().sum::<usize>(), "{name}");
    }
    assert!(are_kept);
}

fn instant_fleet_with_limit(limit: u32) -> (Fleet, NamedTempFile) {
    let keys = NamedTempFile::new().unwrap();
    fs::write(&keys, format!("ada sk-1 tokens-per-minute={limit}\n")).unwrap();
    let flags = "--gateways 2 --decode 1 --profile instant --api-keys";
    (start(&format!("{flags} {}", keys.path().display())), keys)
}

/// Its client takes the 200, leaves room for only so many bytes, and resets the stream.
fn cut_off(fleet: &Fleet, chat: &Chat, window_bytes: u32) {
    let mut connection = KeptConnection::open(gateway(fleet, 0), window_bytes);
    let reply = connection.send(chat).reply();
    assert_eq!(reply.status, 200);
    wait_until("the limit to be used up", || !has_room(gateway(fleet, 0)));
}

fn has_room(gateway: Gateway) -> bool {
    gateway.ask(&Chat::new(1, 1).key("sk-1")).ending != "busy"
}

#[test]
fn a_whole_answer_that_is_cut_off_counts_no_more_than_in_the_bill() {
    for (limit, tokens) in [(100_000, 105_000), (2000, 2100)] {
        let (fleet, _keys) = instant_fleet_with_limit(limit);
        let chat = Chat::new(1, tokens).key("sk-1").with("stream", false);
        cut_off(&fleet, &chat, 0);
        assert_room_comes_back(&fleet);
        gateway(&fleet, 0).assert_answers(&chat);
        assert!(!has_room(gateway(&fleet, 0)), "its retry was not counted");
    }
}

#[test]
fn what_a_stalled_client_was_never_sent_does_not_count() {
    for is_streamed in [true, false] {
        let (fleet, _keys) = instant_fleet_with_limit(100_000);
        cut_off(&fleet, &Chat::new(1, 105_000).key("sk-1").with("stream", is_streamed), 1000);
        assert_room_comes_back(&fleet);
    }
}

/// It would do so after a minute in any case.
fn assert_room_comes_back(fleet: &Fleet) {
    let began = Instant::now();
    wait_until("room", || {
        assert!(began.elapsed() < Duration::from_secs(20), "it has used up the limit");
        // The gateway that served it needs no report.
        let is_due = began.elapsed() > Duration::from_secs(1);
        let has_given_back = has_room(gateway(fleet, 0));
        assert!(has_given_back || !is_due, "it has used up the limit");
        has_given_back && has_room(gateway(fleet, 1))
    });
}

/// Its client has room for just so many bytes, and gets them.
pub(crate) fn read_and_hang_up(fleet: &Fleet, chat: &Chat, bytes: usize) {
    let mut socket = frames::connect_with_no_window(&gateway(fleet, 0).address.to_string());
    let head = [&head(POST, "/v1/chat/completions")[..], b"\0\x09x-api-key\x04sk-1"].concat();
    let request = [
        frames::window_of(bytes as u32),
        frame(HEADERS, END_HEADERS, 1, &head),
        frame(DATA, END_STREAM, 1, chat.body.to_string().as_bytes()),
    ];
    socket.write_all(&request.concat()).unwrap();
    frames::read_data(&mut socket, bytes);
    drop(socket);
    sleep(Duration::from_millis(200));
}

#[test]
fn a_whole_answer_that_is_cut_off_just_before_its_end_still_counts() {
    let (fleet, _keys) = instant_fleet_with_limit(2000);
    let chat = Chat::new(1, 2100).key("sk-1").with("stream", false);
    read_and_hang_up(&fleet, &chat, chat.expected().len());
    assert!(!has_room(gateway(&fleet, 0)));
}

#[test]
fn a_whole_answer_that_is_cut_off_after_one_byte_counts_no_more_than_in_the_bill() {
    let (fleet, _keys) = instant_fleet_with_limit(2000);
    cut_off(&fleet, &Chat::new(1, 2100).key("sk-1").with("stream", false), 1);
    assert_room_comes_back(&fleet);
}

/// Or a client that never took the last byte would have no limit.
#[test]
fn the_prompt_of_a_short_answer_counts_once_its_text_may_have_been_read() {
    for is_streamed in [true, false] {
        let (fleet, _keys) = instant_fleet_with_limit(2000);
        let chat = Chat::new(1, 1).key("sk-1").with("stream", is_streamed);
        let message = serde_json::json!([{"role": "user", "content": "a ".repeat(1997)}]);
        read_and_hang_up(&fleet, &chat.with("messages", message), 100);
        assert!(!has_room(gateway(&fleet, 0)), "streamed: {is_streamed}");
    }
}

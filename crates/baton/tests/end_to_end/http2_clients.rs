//! HTTP/2 clients that share no code with the gateway, with their default settings.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Duration;
use std::{slice, thread};

use baton_lab::fleet::{Signal, signal};
use serde_json::{Value, json};

use crate::support::{
    CHAT_HEAD, Chat, ENDLESS, Etcd, Gateway, Lone, PATIENCE, connect_and_send, gateway, script,
    skip_for_want_of, start, wait_until,
};

/// A program that keeps one connection, and opens another only when the gateway makes it.
///
/// It reads lines of `[where a balancer would send a new connection, [bodies to post]]`, and writes
/// `[body, response]` as each ends.
struct Client {
    process: Child,
    responses: Receiver<(String, String)>,
    unchecked: HashMap<String, String>,
}

impl Client {
    fn node() -> Option<Self> {
        if Command::new("node").arg("--version").output().is_err() {
            skip_for_want_of("node");
            return None;
        }
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/http2_client.mjs");
        Some(Self::start(Command::new("node").arg(script)))
    }

    fn httpx() -> Self {
        Self::start(&mut script("http2_client.py"))
    }

    fn both() -> impl Iterator<Item = Self> {
        Self::node().into_iter().chain([Self::httpx()])
    }

    fn start(command: &mut Command) -> Self {
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let (sender, responses) = sync_channel(1000);
        let mut parsed = lines.map_while(|line| serde_json::from_str(&line.ok()?).ok());
        thread::spawn(move || parsed.try_for_each(|it| sender.send(it)));
        Self { process, responses, unchecked: HashMap::new() }
    }

    fn send(&self, balanced_to: Gateway, chats: &[Chat]) {
        let bodies = Vec::from_iter(chats.iter().map(|chat| chat.body.to_string()));
        let line = json!([balanced_to.address, bodies]).to_string();
        writeln!(self.process.stdin.as_ref().unwrap(), "{line}").unwrap();
    }

    /// The text of a whole answer, or else all that came.
    fn answer(&mut self, chat: &Chat) -> Result<String, String> {
        let response = loop {
            if let Some(response) = self.unchecked.remove(&chat.body.to_string()) {
                break response;
            }
            self.unchecked.extend([self.responses.recv_timeout(PATIENCE).expect("an answer hung")]);
        };
        let text = |json: &str, field| {
            let json: Value = json.parse().ok()?;
            Some(json.get("choices")?[0][field]["content"].as_str().unwrap_or("").to_owned())
        };
        let text = match response.strip_suffix("data: [DONE]\n\n") {
            Some(events) => {
                let events = events.lines().filter_map(|line| line.strip_prefix("data: "));
                events.map(|event| text(event, "delta")).collect()
            }
            None => text(&response, "message"),
        };
        text.ok_or(response)
    }

    #[track_caller]
    fn assert_served(&mut self, balanced_to: Gateway, chats: &[Chat]) {
        self.send(balanced_to, chats);
        for chat in chats {
            assert_eq!(self.answer(chat), Ok(chat.expected()), "it was not served");
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

#[test]
fn answers_that_together_pass_their_connections_window_all_arrive() {
    let fleet = start("--decode 2 --profile instant");
    for mut client in Client::both() {
        for is_streamed in [false, true].repeat(5) {
            let chats = [(); 50].map(|()| Chat::new(1, 2000).with("stream", is_streamed));
            client.assert_served(gateway(&fleet, 0), &chats);
        }
    }
}

/// Runs `test` with a gateway that has these flags, and another to which its clients should move.
fn beside_another_gateway(flags: &str, test: impl FnOnce(&mut Lone, Gateway)) {
    let [etcd] = Etcd::cluster();
    let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let [mut leaving, other] =
        [flags, ""].map(|flags| Lone::start(&format!("gateway {flags} {}", etcd.flags())));
    leaving.ready_api();
    test(&mut leaving, other.ready_api());
}

/// Has each client begin an answer that takes four seconds.
fn begin_answers(clients: &[Client], gateway: &Lone, is_streamed: bool) -> Vec<Chat> {
    let open = || gateway.metrics().unwrap().get("baton_requests_open") as usize;
    let begin = |client: &Client| {
        let (chat, before) = (Chat::new(1, 200).with("stream", is_streamed), open());
        client.send(gateway.api(), slice::from_ref(&chat));
        wait_until("the answer to begin", || open() != before);
        chat
    };
    clients.iter().map(begin).collect()
}

fn drain_until_it_refuses(gateway: &Lone) {
    gateway.drain();
    wait_until("a refusal", || gateway.api().ask(&Chat::new(1, 1)).ending == "unavailable");
}

/// Its first two tries may be refused, as with OpenAI's clients.
fn assert_served_with_retries(client: &mut Client, balanced_to: Gateway) {
    for pause_ms in [500, 1000] {
        let chat = Chat::new(1, 1);
        client.send(balanced_to, slice::from_ref(&chat));
        if client.answer(&chat).is_err() {
            thread::sleep(Duration::from_millis(pause_ms));
        }
    }
    client.assert_served(balanced_to, &[Chat::new(1, 1)]);
}

#[test]
fn node_leaves_a_gateway_during_its_drain_delay_and_loses_no_request() {
    let Some(mut client) = Client::node() else { return };
    beside_another_gateway("--drain-delay 1h", |leaving, other| {
        client.assert_served(leaving.api(), &[Chat::new(1, 1)]);
        leaving.drain();
        let served = || leaving.metrics().unwrap().get("vllm:time_to_first_token_seconds_count");
        wait_until("the client to leave", || {
            let before = served();
            client.assert_served(other, &[Chat::new(1, 1)]);
            served() == before
        });
    });
}

/// Their balancer has not noticed yet.
#[test]
fn clients_that_stay_lose_no_request_during_a_drain_delay() {
    beside_another_gateway("--drain-delay 1h", |leaving, _| {
        leaving.drain();
        for mut client in Client::both() {
            for _ in 0..20 {
                client.assert_served(leaving.api(), &[(); 6].map(|()| Chat::new(1, 3)));
            }
        }
    });
}

#[test]
fn httpx_loses_no_request_for_the_memory_that_others_use() {
    beside_another_gateway("--memory-mib 128", |busy, _| {
        let _others = [(); 3].map(|()| {
            let head = format!("{CHAT_HEAD}Authorization: Bearer other\r\n");
            let head = head + "Content-Length: 3000000\r\n\r\n";
            connect_and_send(
                busy.address("http"),
                &[head.into_bytes(), vec![b' '; 2_900_000]].concat(),
            )
        });
        let charged =
            || busy.metrics().unwrap().get(r#"baton_http_charged_bytes{kind="requests"}"#);
        wait_until("memory to be in demand", || charged() > f64::from(8 << 20));
        let mut client = Client::httpx();
        let tokens = [[10; 4], [10; 4], [250; 4]].concat();
        let chats = tokens.into_iter().map(|it| Chat::new(1, it).with("stream", false));
        client.assert_served(busy.api(), &Vec::from_iter(chats));
        client.assert_served(busy.api(), &[(); 12].map(|()| Chat::new(1, 1)));
    });
}

#[test]
fn a_client_that_connects_to_a_draining_gateway_is_not_kept_there() {
    beside_another_gateway("--drain-timeout 1h", |leaving, other| {
        let _endless = leaving.api().open(&Chat::new(1, ENDLESS));
        drain_until_it_refuses(leaving);
        for mut client in Client::both() {
            let chat = Chat::new(1, 1);
            client.send(leaving.api(), slice::from_ref(&chat));
            let refusal = client.answer(&chat).unwrap_err();
            assert!(refusal.contains("unavailable"), "{refusal}");
            assert_served_with_retries(&mut client, other);
        }
    });
}

#[test]
fn answers_that_have_begun_outlast_a_drain() {
    beside_another_gateway("--drain-timeout 1h", |leaving, other| {
        let mut clients = Vec::from_iter(Client::both());
        let begun = [true, false].map(|is_streamed| begin_answers(&clients, leaving, is_streamed));
        leaving.drain();
        for chats in begun {
            for (client, chat) in clients.iter_mut().zip(chats) {
                assert_eq!(client.answer(&chat), Ok(chat.expected()));
            }
        }
        clients.iter_mut().for_each(|it| assert_served_with_retries(it, other));
        leaving.wait_for_exit();
    });
}

#[test]
fn httpxs_answers_that_end_together_outlast_a_drain() {
    beside_another_gateway("--drain-timeout 1h", |leaving, _| {
        let (mut client, chats) = (Client::httpx(), [(); 8].map(|()| Chat::new(1, 200)));
        client.send(leaving.api(), &chats);
        let begun = || leaving.metrics().unwrap().get("vllm:time_to_first_token_seconds_count");
        wait_until("the answers", || begun() == 8.0);
        leaving.drain();
        for chat in chats {
            assert_eq!(client.answer(&chat), Ok(chat.expected()));
        }
    });
}

#[test]
fn httpxs_answers_outlast_a_drain_though_it_reads_their_ends_after_its_connection_has_closed() {
    beside_another_gateway("--drain-timeout 1h", |leaving, _| {
        let chats = [(); 8].map(|()| Chat::new(1, 200).with("stream", false));
        let mut client = Client::httpx();
        client.send(leaving.api(), &chats);
        let begun = || leaving.metrics().unwrap().get("vllm:time_to_first_token_seconds_count");
        wait_until("the answers", || begun() == 8.0);
        signal(client.process.id(), Signal::STOP).unwrap();
        leaving.drain();
        leaving.wait_for_exit();
        signal(client.process.id(), Signal::CONT).unwrap();
        for chat in chats {
            assert_eq!(client.answer(&chat), Ok(chat.expected()));
        }
    });
}

fn assert_it_leaves_while_its_own_answer_runs(mut client: Client) {
    beside_another_gateway("--drain-timeout 1h", |leaving, other| {
        client.send(leaving.api(), &[Chat::new(1, ENDLESS)]);
        wait_until("the answer", || leaving.metrics().unwrap().get("baton_requests_open") > 0.0);
        drain_until_it_refuses(leaving);
        assert_served_with_retries(&mut client, other);
    });
}

#[test]
fn node_leaves_a_draining_gateway_while_its_own_answer_runs_there() {
    Client::node().into_iter().for_each(assert_it_leaves_while_its_own_answer_runs);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it was not served")]
    fn httpx_leaves_a_draining_gateway_while_its_own_answer_runs_there() {
        assert_it_leaves_while_its_own_answer_runs(Client::httpx());
    }
}

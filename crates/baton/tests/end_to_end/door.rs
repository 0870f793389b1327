//! Connections that do nothing, or have no key, cannot use up a node's files or its time.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::Command;
use std::time::{Duration, Instant};

use crate::support::{
    BATON, CHAT_HEAD, Chat, ENDLESS, Etcd, Lone, SECRET, Table, connect_and_send, gateway,
    read_until_closed, start,
};

const FILES_MAX: usize = 400;

fn gateway_with_few_files(etcd: &Etcd) -> Lone {
    let mut command = Command::new("sh");
    command.args(["-c", &format!(r#"ulimit -n {FILES_MAX}; exec "$0" "$@""#), BATON]);
    let flags = format!("gateway --listen 127.0.0.1:0 --http 127.0.0.1:0 {}", etcd.flags());
    command.args(flags.split_whitespace()).args(["--ids", &Table::of_this_test()]);
    Lone::run(command.env("BATON_SECRET", SECRET))
}

#[test]
fn idle_connections_are_closed_to_make_room_and_streams_are_not() {
    let [etcd] = Etcd::cluster();
    let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let gateway = gateway_with_few_files(&etcd);
    let models = "GET /v1/models HTTP/1.1\r\nHost: baton\r\n\r\n";

    for (port, request) in [("http", ""), ("http", models), ("admin", "")] {
        let streams = [gateway.ready_api(), gateway.api().over_http2()].map(|api| {
            let chat = Chat::new(1, ENDLESS);
            (api.open(&chat), chat)
        });
        let connect = |_| connect_and_send(gateway.address(port), request.as_bytes());
        let _idle = Vec::from_iter((0..FILES_MAX + 50).map(connect));
        gateway.status().unwrap();
        for (reply, chat) in streams {
            assert_eq!(gateway.api().cancel(&chat), 200);
            chat.assert_cut_short(&reply.answer(), "cancelled");
        }
    }
    assert!(!gateway.log().contains("cannot accept"), "{}", gateway.log());
}

#[test]
fn an_upload_is_not_closed_to_make_room() {
    let [etcd] = Etcd::cluster();
    let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let gateway = gateway_with_few_files(&etcd);
    let (address, body) =
        (gateway.ready_api().address.to_string(), Chat::new(1, 2).body.to_string());
    let headers = "Expect: 100-continue\r\nConnection: close";
    let head = format!("{CHAT_HEAD}{headers}\r\nContent-Length: {}\r\n\r\n", body.len());
    let mut upload = connect_and_send(&address, head.as_bytes());
    upload.peek(&mut [0]).unwrap();

    let connect = |_| connect_and_send(&address, b"GET /v1/models HTTP/1.1\r\n\r\n");
    let idle = Vec::from_iter((0..FILES_MAX + 50).map(connect));
    idle.iter().for_each(|it| _ = it.peek(&mut [0]));
    _ = upload.write_all(body.as_bytes());
    assert!(read_until_closed(upload).contains("[DONE]"), "it was closed");
}

#[test]
fn one_tenants_streams_cannot_take_every_file() {
    let [etcd] = Etcd::cluster();
    let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let gateway = gateway_with_few_files(&etcd);
    let (api, first) = (gateway.ready_api(), Chat::new(1, ENDLESS));
    let stream = api.open(&first);
    let mut held = Vec::new();
    for _ in 0..FILES_MAX / 20 {
        let batch = [(); 20].map(|()| api.send(&Chat::new(1, ENDLESS)));
        held.extend(batch.into_iter().map(|it| it.reply()).filter(|it| it.status == 200));
    }
    assert!((20..FILES_MAX / 2).contains(&held.len()), "{}", held.len());
    api.assert_answers(&Chat::new(1, 2).key("another"));
    assert_eq!(api.cancel(&first), 200);
    first.assert_cut_short(&stream.answer(), "cancelled");
}

#[test]
fn a_client_with_no_key_that_keeps_reconnecting_is_held_to_five_thousand_a_second() {
    let fleet = start("--decode 1 --profile instant");
    let (address, began) = (gateway(&fleet, 0).address.to_string(), Instant::now());
    let health = b"GET /health HTTP/1.1\r\nHost: baton\r\nConnection: close\r\n\r\n";
    for _ in 0..25 {
        for socket in [(); 100].map(|()| connect_and_send(&address, health)) {
            assert!(read_until_closed(socket).starts_with("HTTP/1.1 200"));
        }
    }
    // The first 250 are a burst.
    assert!(began.elapsed() >= Duration::from_millis(450));
}

#[test]
fn a_gateway_holds_as_many_streams_as_its_memory_allows_and_tells_the_rest_when_to_come_back() {
    let [etcd] = Etcd::cluster();
    let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let gateway = Lone::start(&format!("gateway --memory-mib 16 {}", etcd.flags()));
    let api = gateway.ready_api();
    let replies = Vec::from_iter((0..200).map(|_| api.send(&Chat::new(1, ENDLESS))));
    let replies = Vec::from_iter(replies.into_iter().map(|it| it.reply()));
    let (streams, busy): (Vec<_>, Vec<_>) = replies.iter().partition(|it| it.status == 200);
    assert!((100..=160).contains(&streams.len()), "{}", streams.len());
    assert!(streams.iter().all(|it| it.header("x-accel-buffering") == Some("no")));
    let waits = BTreeSet::from_iter(busy.iter().map(|it| it.header("retry-after-ms").unwrap()));
    assert!(waits.len() > 10 && waits.iter().all(|it| it.parse::<u32>().unwrap() < 1500));
}

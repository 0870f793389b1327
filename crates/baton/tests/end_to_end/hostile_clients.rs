//! What a client sends cannot cost a gateway much more than it cost the client, or outlast it.

use std::collections::VecDeque;
use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use baton_lab::fleet::Fleet;
use hyper::HeaderMap;

use crate::support::{
    CHAT_HEAD, Chat, ENDLESS, PATIENCE, connect_and_send, gateway, pages, read_until_closed, start,
    wait_until, wait_until_idle,
};

/// Just under the limit.
const BODY_BYTES: usize = (8 << 20) - 1000;

fn peak_memory_mib(fleet: &Fleet) -> usize {
    let pid = fleet.node("gateway-0").unwrap().pid;
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let kib = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
    kib.parse::<usize>().unwrap() >> 10
}

/// `template`, with `filler` repeated in place of its `*`.
fn filled(template: &str, filler: &str) -> String {
    template.replace('*', &filler.repeat(BODY_BYTES / filler.len()))
}

fn with_length(body: &str) -> String {
    format!("{CHAT_HEAD}Content-Length: {}\r\n\r\n{body}", body.len())
}

#[test]
fn no_json_takes_more_than_a_small_multiple_of_its_size() {
    let fleet = start("--decode 1 --profile instant");
    let objects = format!("{}0{},", r#"{"":"#.repeat(100), "}".repeat(100));
    let cases = [
        (r#"{"messages":[],"stop":[*0]}"#, objects.as_str()),
        (r#"{"messages":[],"modalities":[*0]}"#, &objects),
        (r#"{"messages":[],"tools":[*0]}"#, "0,"),
        (r#"{"messages":[],"unknown":*}"#, "["),
        (r#"{"messages":[],"model":"*"}"#, r"\nmodel"),
        (r#"{"messages":[*{"role":"user"}]}"#, r#"{"role":"user","content":""},"#),
        (r#"{"messages":[{"role":"user","content":[*0]}]}"#, r#"{"type":"text","text":""},"#),
        (r#"{"messages":[{"role":"user","content":"*"}]}"#, "a "),
        // The parser's error quotes this string, with six bytes for each of its own.
        (r#"{"messages":[],"stream":"*"}"#, "\x7f"),
    ];
    let before_mib = peak_memory_mib(&fleet);
    let others = [
        ("/v1/completions", r#"{"prompt":[*0]}"#, "0,"),
        ("/v1/completions", r#"{"prompt":[*0]}"#, r#""","#),
        ("/v1/completions", r#"{"prompt":[*0]}"#, &objects),
        ("/v1/completions", r#"{"prompt":["*",""]}"#, "\x7f"),
        ("/v1/responses", r#"{"input":[*0]}"#, r#"{"role":"user","content":""},"#),
    ];
    let cases = cases.map(|(template, filler)| ("/v1/chat/completions", template, filler));
    for (path, template, filler) in cases.into_iter().chain(others) {
        let body = filled(template, filler);
        let reply = gateway(&fleet, 0).request("POST", path, &HeaderMap::new(), body).reply();
        assert!(matches!(reply.status, 400 | 404), "{template}: {}", reply.status);
        let growth_mib = peak_memory_mib(&fleet) - before_mib;
        assert!(growth_mib < 128, "{template}: {growth_mib} MiB");
    }
}

#[test]
fn hanging_up_does_not_get_a_tenant_more_than_its_share_of_memory() {
    let fleet = start("--decode 1 --profile instant");
    let address = gateway(&fleet, 0).address.to_string();
    let request = with_length(&filled(r#"{"messages":[],"stop":[*0]}"#, "0,"));
    let before_mib = peak_memory_mib(&fleet);
    let mut sockets = VecDeque::new();
    for _ in 0..40 {
        // Each stays open while the next two are sent, so that its parse may begin.
        sockets.push_front(connect_and_send(&address, request.as_bytes()));
        sockets.truncate(2);
        // The share is 68 MiB.
        let growth_mib = peak_memory_mib(&fleet) - before_mib;
        assert!(growth_mib < 256, "{growth_mib} MiB");
    }
    gateway(&fleet, 0).assert_answers(&Chat::new(100, 8).key("bystander"));
}

#[test]
fn bodies_do_not_pile_up_behind_responses_that_have_no_window() {
    let [data, headers, settings, ping] = [0, 1, 4, 6];
    let frame = |kind: u8, flags: u8, stream: u32, payload: &[u8]| {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    };
    let exchange = |socket: &mut TcpStream, frames: &[u8]| {
        socket.write_all(&[frames, &frame(ping, 0, 0, &[0; 8])].concat()).unwrap();
        let mut header = [0; 9];
        while header[3] != ping {
            socket.read_exact(&mut header).unwrap();
            let length = u16::from_be_bytes([header[1], header[2]]);
            socket.read_exact(&mut vec![0; length.into()]).unwrap();
        }
    };
    // In HPACK: POST, http, and a path that gets a 404.
    let head = b"\x83\x86\x01\x01x\x04\x02/x";
    let post = |id| [frame(headers, 4, id, head), frame(data, 0, id, &[0; 16_000]).repeat(60)];
    let posts = Vec::from_iter((1..32).step_by(2).map(|id| post(id).concat())).concat();

    let fleet = start("--decode 1 --profile instant");
    let (address, before_mib) = (gateway(&fleet, 0).address.to_string(), peak_memory_mib(&fleet));
    let _held: [_; 8] = std::array::from_fn(|_| {
        let mut socket = connect_and_send(&address, b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
        let window_of_zero = frame(settings, 0, 0, &[0, 4, 0, 0, 0, 0]);
        exchange(&mut socket, &window_of_zero);
        exchange(&mut socket, &frame(settings, 1, 0, &[]));
        exchange(&mut socket, &posts);
        socket
    });
    // They sent 117 MiB.
    let growth_mib = peak_memory_mib(&fleet) - before_mib;
    assert!(growth_mib < 32, "{growth_mib} MiB");
}

#[test]
fn a_connection_that_ends_before_its_protocol_is_known_is_closed() {
    let fleet = start("--decode 1 --profile instant");
    for start in ["P", "PR", "PRI"] {
        let socket = connect_and_send(&gateway(&fleet, 0).address.to_string(), start.as_bytes());
        // Any silent connection is closed after a minute, which must not pass for this.
        socket.set_read_timeout(Some(PATIENCE / 2)).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        assert_eq!(read_until_closed(socket), "");
    }
}

#[test]
fn nothing_is_served_after_a_request_with_both_a_length_and_chunks() {
    let fleet = start("--decode 1");
    let body = Chat::new(1, 5).body.to_string();
    let hidden = "GET /v1/models HTTP/1.1\r\nHost: baton\r\nConnection: close\r\n\r\n";
    let rest = format!("{:x}\r\n{body}\r\n0\r\n\r\n{hidden}", body.len());
    let (length, chunks) =
        (format!("Content-Length: {}", rest.len()), "Transfer-Encoding: chunked");
    let responses = |headers: &str| {
        let request = format!("{CHAT_HEAD}{headers}\r\n\r\n{rest}");
        let socket = connect_and_send(&gateway(&fleet, 0).address.to_string(), request.as_bytes());
        read_until_closed(socket).matches("HTTP/1.1 ").count()
    };
    assert_eq!(responses(&format!("{length}\r\n{chunks}")), 1);
    assert_eq!(responses(&format!("{chunks}\r\n{length}")), 1);
    assert_eq!(responses(chunks), 2);
}

#[test]
fn closing_stops_the_work_whatever_follows_the_request() {
    let fleet = start("--decode 1");
    // More than a gateway reads ahead.
    let flood = "\r\n".repeat(16 << 10);
    for stream in [false, true] {
        for stray in ["\r\n", "GET /health HTTP/1.1\r\n\r\n", &flood] {
            let body = Chat::new(1, ENDLESS).with("stream", stream).body.to_string();
            let request = with_length(&body) + stray;
            let address = gateway(&fleet, 0).address.to_string();
            let socket = connect_and_send(&address, request.as_bytes());
            wait_until("the answer to begin", || pages(&fleet, "live") > 0);
            drop(socket);
            wait_until_idle(&fleet);
        }
    }
}

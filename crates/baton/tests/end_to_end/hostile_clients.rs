//! What a client sends cannot cost a gateway much more than it cost the client, or outlast it.

use std::collections::VecDeque;
use std::io::Write;
use std::net::{Shutdown, TcpStream};
use std::time::Duration;
use std::{fs, thread};

use baton_lab::fleet::{Fleet, Signal, signal};
use hyper::HeaderMap;

use crate::support::frames::{
    CONTINUATION, DATA, END_HEADERS, END_STREAM, GET, HEADERS, POST, PRIORITY, RST_STREAM,
    WINDOW_UPDATE, connect_with_no_window, exchange, first_answered, frame, head, is_closed_by,
    last_headers, window_of,
};
use crate::support::{
    CHAT_HEAD, Chat, ENDLESS, Etcd, Lone, PATIENCE, connect_and_send, gateway, pages,
    read_until_closed, start, wait_until, wait_until_idle,
};

/// Just under the limit.
const BODY_BYTES: usize = (8 << 20) - 1000;

/// In HPACK: POST, http, and a path that gets a 404.
const NO_ROUTE: &[u8] = b"\x83\x86\x01\x01x\x04\x02/x";

fn peak_memory_mib(fleet: &Fleet) -> usize {
    peak_mib_of(fleet.node("gateway-0").unwrap().pid)
}

fn peak_mib_of(pid: u32) -> usize {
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
    let post = |id| {
        [frame(HEADERS, END_HEADERS, id, NO_ROUTE), frame(DATA, 0, id, &[0; 16_000]).repeat(60)]
    };
    let posts = Vec::from_iter((1..32).step_by(2).map(|id| post(id).concat())).concat();

    let fleet = start("--decode 1 --profile instant");
    let (address, before_mib) = (gateway(&fleet, 0).address.to_string(), peak_memory_mib(&fleet));
    let _held: [_; 8] = std::array::from_fn(|_| {
        let mut socket = connect_with_no_window(&address);
        assert!(exchange(&mut socket, &posts));
        socket
    });
    // They sent 117 MiB.
    let growth_mib = peak_memory_mib(&fleet) - before_mib;
    assert!(growth_mib < 32, "{growth_mib} MiB");
}

#[test]
fn whatever_h2_is_made_to_hold_stays_within_a_gateways_memory_and_ends_no_other_stream() {
    let streams = |count: u32, frames: &dyn Fn(u32) -> Vec<u8>| {
        Vec::from_iter((0..count).flat_map(|it| frames(2 * it + 1)))
    };
    // h2's table keeps an indexed path as a slice of its whole block, here with 60,000 bytes of host.
    let pinned = [&b"\x82\x86\x01\x7f\xe1\xd3\x03"[..], &[b'a'; 60_000], b"\x44\x01/"].concat();
    // h2 resets a request that has only a method by itself, and remembers that.
    let floods = [
        (24, streams(107, &|id| last_headers(id, &pinned))),
        (300, streams(1000, &|id| frame(HEADERS, END_HEADERS, id, b"\x82"))),
    ];
    let [etcd] = Etcd::cluster();
    let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let gateway = Lone::start(&format!("gateway --memory-mib 64 --threads 1 {}", etcd.flags()));
    let (api, chat) = (gateway.ready_api().over_http2(), Chat::new(1, ENDLESS));
    let (stream, before_mib) = (api.open(&chat), peak_mib_of(gateway.pid));
    for (connections, flood) in floods {
        let _held = Vec::from_iter((0..connections).map(|_| {
            let mut socket = connect_with_no_window(gateway.address("http"));
            exchange(&mut socket, &flood);
            socket
        }));
        // Connections have 32 MiB, and the heap keeps some of what is freed.
        let growth_mib = peak_mib_of(gateway.pid) - before_mib;
        assert!(growth_mib < 80, "{connections} connections: {growth_mib} MiB");
    }
    assert_eq!(api.cancel(&chat), 200);
    chat.assert_cut_short(&stream.answer(), "cancelled");
}

#[test]
fn late_trailers_are_neither_kept_nor_a_reason_to_close_their_connection() {
    let fleet = start("--decode 1 --profile instant");
    let mut socket = connect_with_no_window(&gateway(&fleet, 0).address.to_string());
    let ids = || (1..2000).step_by(2);
    let head = b"\x83\x86\x01\x01x\x04\x05/v1/x";
    assert!(exchange(
        &mut socket,
        &Vec::from_iter(ids().flat_map(|id| frame(HEADERS, END_HEADERS, id, head)))
    ));
    // A body is awaited for a second after its response has gone, and these responses cannot go.
    thread::sleep(Duration::from_millis(1500));
    let names = (b'a'..b's').flat_map(|first| (b'a'..=b'z').map(move |second| [first, second]));
    let trailers = Vec::from_iter(names.flat_map(|[first, second]| [0, 2, first, second, 0]));
    let before_mib = peak_memory_mib(&fleet);
    assert!(exchange(
        &mut socket,
        &Vec::from_iter(ids().flat_map(|id| last_headers(id, &trailers)))
    ));
    let growth_mib = peak_memory_mib(&fleet) - before_mib;
    assert!(growth_mib < 16, "{growth_mib} MiB");
}

#[test]
fn a_connection_outlasts_the_refusal_of_thousands_of_requests_whose_bodies_are_on_their_way() {
    let fleet = start("--decode 1 --profile instant");
    let mut socket = connect_with_no_window(&gateway(&fleet, 0).address.to_string());
    let each = |kind, flags, payload| {
        Vec::from_iter((1..10_000).step_by(2).flat_map(|id| frame(kind, flags, id, payload)))
    };
    assert!(exchange(&mut socket, &each(HEADERS, END_HEADERS, NO_ROUTE)));
    assert!(exchange(&mut socket, &each(DATA, 0, b"x").repeat(10)));
    assert!(exchange(&mut socket, &each(DATA, END_STREAM, b"x")));
}

fn begin(id: u32) -> Vec<u8> {
    frame(HEADERS, END_HEADERS, id, &head(POST, "/v1/chat/completions"))
}

/// Eight connections with an answer each, and one that holds the rest of their tenant's memory.
fn connections_at_their_limit(gateway: &Lone) -> (Vec<TcpStream>, TcpStream) {
    gateway.ready_api();
    let body = Chat::new(1, ENDLESS).body.to_string();
    let sockets = Vec::from_iter((0..8).map(|_| {
        let mut socket = connect_with_no_window(gateway.address("http"));
        socket
            .write_all(&[begin(1), frame(DATA, END_STREAM, 1, body.as_bytes())].concat())
            .unwrap();
        first_answered(&mut socket);
        socket
    }));
    let mut filler = connect_with_no_window(gateway.address("http"));
    let models = (1..2000).step_by(2).flat_map(|id| last_headers(id, &head(GET, "/v1/models")));
    assert!(exchange(&mut filler, &Vec::from_iter(models)));
    (sockets, filler)
}

#[test]
fn bodies_on_their_way_close_no_connection_of_a_tenant_at_its_limit() {
    let [etcd] = Etcd::cluster();
    let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let gateway = Lone::start(&format!("gateway --memory-mib 16 --threads 1 {}", etcd.flags()));
    let (mut sockets, _filler) = connections_at_their_limit(&gateway);

    // So that it finds them all at once.
    signal(gateway.pid, Signal::STOP).unwrap();
    let post = [begin(3), frame(DATA, 0, 3, &[b' '; 16_000]).repeat(6)].concat();
    sockets.iter_mut().for_each(|socket| socket.write_all(&post).unwrap());
    signal(gateway.pid, Signal::CONT).unwrap();
    for socket in &mut sockets {
        // A GOAWAY would come after the answer to a ping that was read with the body.
        let is_open = exchange(socket, &[]) && exchange(socket, &[]);
        assert!(is_open, "an honest connection was told to go away");
    }
}

/// All are sent before a GOAWAY could be read, and each connection keeps within its 10,000 streams.
fn assert_no_connection_is_closed_by(request: fn(u32) -> Vec<u8>) {
    let [etcd] = Etcd::cluster();
    let _workers = start(&format!("--gateways 0 --decode 1 {}", etcd.flags()));
    let gateway = Lone::start(&format!("gateway --memory-mib 16 --threads 1 {}", etcd.flags()));
    let (mut sockets, _filler) = connections_at_their_limit(&gateway);

    let requests = Vec::from_iter((3..18_000).step_by(2).flat_map(request));
    sockets.iter_mut().for_each(|socket| _ = socket.write_all(&requests));
    // The second round finds any that the last of the first has pushed out.
    for _ in 0..2 {
        let is_closed = sockets.iter_mut().any(|socket| is_closed_by(socket, &[]));
        assert!(!is_closed, "an honest connection was closed");
    }
}

#[test]
fn requests_on_their_way_close_no_connection_of_a_tenant_at_its_limit() {
    assert_no_connection_is_closed_by(begin);
}

/// httpx widens the window of each request that it begins.
#[test]
fn no_frame_of_a_request_on_its_way_closes_a_connection() {
    assert_no_connection_is_closed_by(|id| {
        let widen = frame(WINDOW_UPDATE, 0, id, &(1_u32 << 24).to_be_bytes());
        if id % 50 != 1 {
            return [begin(id), widen].concat();
        }
        let frames = [
            frame(HEADERS, 0, id, &[]),
            frame(CONTINUATION, END_HEADERS, id, &head(POST, "/v1/chat/completions")),
            frame(PRIORITY, 0, id, &[0; 5]),
            widen,
            frame(DATA, 0, id, b"{"),
            frame(HEADERS, END_HEADERS | END_STREAM, id, &[]),
            frame(RST_STREAM, 0, id, &8_u32.to_be_bytes()),
        ];
        frames.concat()
    });
}

#[test]
fn a_connection_that_keeps_changing_its_settings_is_closed() {
    let fleet = start("--decode 1 --profile instant");
    let mut socket = connect_with_no_window(&gateway(&fleet, 0).address.to_string());
    let changes = [window_of(1), window_of(0)].concat();
    assert!(exchange(&mut socket, &changes.repeat(10)));
    assert!(is_closed_by(&mut socket, &changes.repeat(500)));
}

#[test]
fn a_body_that_is_announced_is_charged_before_it_comes() {
    let fleet = start("--decode 1 --profile instant");
    let head = format!("{CHAT_HEAD}Content-Length: 200000\r\n\r\n");
    let _held = connect_and_send(&gateway(&fleet, 0).address.to_string(), head.as_bytes());
    wait_until("the charge", || {
        fleet.node("gateway-0").unwrap().metrics().unwrap().0[r#"baton_http_charged_bytes{kind="requests"}"#]
            >= 200_000.0
    });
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

#[test]
fn closing_half_of_a_connection_stops_a_stream_whatever_follows_the_request() {
    let fleet = start("--decode 1");
    for stray in ["", "\r\n", "GET /health HTTP/1.1\r\n\r\n"] {
        let request = with_length(&Chat::new(1, 1000).body.to_string()) + stray;
        let socket = connect_and_send(&gateway(&fleet, 0).address.to_string(), request.as_bytes());
        socket.peek(&mut [0]).unwrap();
        socket.shutdown(std::net::Shutdown::Write).unwrap();
        assert!(!read_until_closed(socket).contains("[DONE]"), "it ran on after {stray:?}");
    }
}

//! Requests that are answered before their bodies have come.

use std::io::{Read, Write};
use std::thread::sleep;
use std::time::Duration;

use crate::support::frames::{
    DATA, END_HEADERS, HEADERS, POST, RST_STREAM, connect, first_answered, frame, head,
    kinds_in_answer_to,
};
use crate::support::{
    CHAT_HEAD, KeptConnection, connect_and_send, gateway, read_until_closed, start,
};

#[test]
fn a_client_that_reads_only_once_it_has_sent_its_body_sees_any_refusal() {
    let fleet = start("--decode 1");
    let address = gateway(&fleet, 0).address.to_string();
    let heads = [
        ("413", format!("{CHAT_HEAD}Content-Length: 10000000\r\n\r\n")),
        ("400", format!("{CHAT_HEAD}Content-Encoding: br\r\nContent-Length: 10000000\r\n\r\n")),
        ("404", "POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: 10000000\r\n\r\n".into()),
    ];
    let mut uploads = heads.map(|(it, head)| (it, connect_and_send(&address, head.as_bytes())));
    for _ in 0..20 {
        sleep(Duration::from_millis(100));
        for (_, socket) in &mut uploads {
            socket.write_all(&vec![b' '; 500_000]).expect("its connection was reset");
        }
    }
    for (expected, mut socket) in uploads {
        let mut status = [0; 12];
        socket.read_exact(&mut status).unwrap();
        assert_eq!(str::from_utf8(&status[9..]), Ok(expected));
    }
}

/// The head of a chat with one more header.
fn http2_head_with(name: &str, value: &str) -> Vec<u8> {
    let field = [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()];
    frame(HEADERS, END_HEADERS, 1, &[head(POST, "/v1/chat/completions"), field.concat()].concat())
}

/// httpx would wait for ever for a window to send the rest in.
#[test]
fn a_refused_http2_upload_is_not_reset_while_it_goes_on() {
    let fleet = start("--decode 1");
    let mut socket = connect(&gateway(&fleet, 0).address.to_string());
    socket.write_all(&http2_head_with("content-length", "10000000")).unwrap();
    for _ in 0..20 {
        sleep(Duration::from_millis(100));
        let kinds = kinds_in_answer_to(&mut socket, &frame(DATA, 0, 1, b" ")).unwrap();
        assert!(!kinds.contains(&RST_STREAM), "it was reset");
    }
}

/// curl 7.88 stops its upload at a refusal, and then misses the end of the stream.
#[test]
fn the_refusal_of_an_http2_upload_has_its_length() {
    let fleet = start("--decode 1");
    let request = hyper::Request::post("http://baton/v1/chat/completions");
    // It is more than the gateway's window, so it cannot all have come.
    let request = request.header("content-encoding", "br").body(" ".repeat(2 << 20)).unwrap();
    let mut connection = KeptConnection::open(gateway(&fleet, 0), 1 << 20);
    let mut reply = connection.request(request).reply();
    let length = reply.header("content-length").map(str::to_owned);
    assert_eq!(length, Some(reply.json().to_string().len().to_string()));
}

#[test]
fn an_http2_client_that_waits_to_be_asked_for_its_body_is_asked() {
    let fleet = start("--decode 1");
    let mut socket = connect(&gateway(&fleet, 0).address.to_string());
    socket.write_all(&http2_head_with("expect", "100-Continue")).unwrap();
    assert_eq!(first_answered(&mut socket), 1);
    assert!(!kinds_in_answer_to(&mut socket, &[]).unwrap().contains(&DATA), "it was refused");
}

/// Its client may or may not send the body, so nobody could tell where the next request began.
#[test]
fn a_request_that_is_refused_before_its_body_is_asked_for_is_its_connections_last() {
    let fleet = start("--decode 1");
    let headers = "Expect: 100-continue\r\nContent-Encoding: br\r\nContent-Length: 1";
    let head = format!("{CHAT_HEAD}{headers}\r\n\r\n");
    let mut socket = connect_and_send(&gateway(&fleet, 0).address.to_string(), head.as_bytes());
    socket.peek(&mut [0]).unwrap();
    socket.write_all(b" ").unwrap();
    let response = read_until_closed(socket);
    assert!(response.starts_with("HTTP/1.1 400"), "{response}");
    assert!(response.contains("connection: close"), "{response}");
}

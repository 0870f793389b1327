//! Cancels whose sender does not wait for the reply.

use std::io::Write;
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use baton_lab::fleet::{Role, Signal, signal};
use rustix::net::sockopt::set_socket_linger;

use crate::support::frames::{
    DATA, GOAWAY, POST, PREFACE, RST_STREAM, SETTINGS, frame, head, last_headers,
};
use crate::support::{
    Chat, ENDLESS, connect_and_send, gateway, read_until_closed, start, wait_until,
};

fn path_for(chat: &Chat) -> String {
    format!("/v1/requests/{}/cancel", chat.id())
}

/// It has no key.
pub fn cancel_over_http1(chat: &Chat) -> Vec<u8> {
    format!("POST {} HTTP/1.1\r\nHost: baton\r\nContent-Length: 0\r\n\r\n", path_for(chat)).into()
}

fn cancel_over_http2(stream: u32, chat: &Chat) -> Vec<u8> {
    last_headers(stream, &head(POST, &path_for(chat)))
}

/// Sends several cancels on one connection, and leaves it in each way. Their gateway is paused meanwhile, so
/// that it finds all of that at once.
fn assert_all_count(opening: &[u8], cancel: fn(u32, &Chat) -> Vec<u8>, parting: &[u8]) {
    let fleet = start("--decode 1");
    let (api, pid) = (gateway(&fleet, 0), fleet.nodes_of(Role::Gateway).unwrap()[0].pid);
    for way in ["close", "half-close", "reset"] {
        let chats = [(); 4].map(|()| Chat::new(1, ENDLESS).without("authorization"));
        let streams = chats.each_ref().map(|chat| api.open(chat));
        let cancels = (1..).step_by(2).zip(&chats).flat_map(|(stream, chat)| cancel(stream, chat));
        let bytes = [opening, &Vec::from_iter(cancels), parting].concat();

        signal(pid, Signal::STOP).unwrap();
        let mut socket = TcpStream::connect(api.address).unwrap();
        socket.write_all(&bytes).unwrap();
        set_socket_linger(&socket, (way == "reset").then_some(Duration::ZERO)).unwrap();
        let kept = (way == "half-close").then_some(socket);
        kept.iter().for_each(|it| it.shutdown(Shutdown::Write).unwrap());
        signal(pid, Signal::CONT).unwrap();

        let open = || fleet.metrics(Role::Gateway).unwrap().get("baton_requests_open");
        wait_until(&format!("the cancels before a {way}"), || open() == 0.0);
        for (chat, stream) in chats.iter().zip(streams) {
            chat.assert_cut_short(&stream.answer(), "cancelled");
        }
    }
}

fn http2_opening() -> Vec<u8> {
    [PREFACE, &frame(SETTINGS, 0, 0, &[])].concat()
}

#[test]
fn they_count_over_http1() {
    assert_all_count(&[], |_, chat| cancel_over_http1(chat), &[]);
}

#[test]
fn they_count_over_http2_though_it_ends_within_a_frame() {
    assert_all_count(&http2_opening(), cancel_over_http2, &frame(DATA, 0, 9, &[0; 8])[..12]);
}

#[test]
fn they_count_over_http2_though_a_reset_and_a_goaway_follow() {
    let cancel = |stream, chat: &Chat| {
        [cancel_over_http2(stream, chat), frame(RST_STREAM, 0, stream, &[0, 0, 0, 8])].concat()
    };
    assert_all_count(&http2_opening(), cancel, &frame(GOAWAY, 0, 0, &[0; 8]));
}

#[test]
fn a_sender_that_closes_only_its_half_gets_the_reply() {
    let fleet = start("--decode 1");
    let address = gateway(&fleet, 0).address.to_string();
    for _ in 0..20 {
        let socket = connect_and_send(&address, &cancel_over_http1(&Chat::new(1, 1)));
        socket.shutdown(Shutdown::Write).unwrap();
        assert!(read_until_closed(socket).starts_with("HTTP/1.1 "), "it got no reply");
    }
}

//! Raw bytes, for what no HTTP client would send.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use super::PATIENCE;

pub const CHAT_HEAD: &str = "POST /v1/chat/completions HTTP/1.1\r\nHost: baton\r\n";

/// A node may hang up before it has read all of `bytes`.
pub fn connect_and_send(address: &str, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(address.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_write_timeout(Some(PATIENCE)).unwrap();
    _ = socket.write_all(bytes);
    socket
}

#[track_caller]
pub fn read_until_closed(mut socket: TcpStream) -> String {
    let mut bytes = Vec::new();
    if let Err(error) = socket.read_to_end(&mut bytes) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset, "the node never hung up");
    }
    String::from_utf8_lossy(&bytes).into_owned()
}

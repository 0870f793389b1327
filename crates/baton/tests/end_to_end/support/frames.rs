//! HTTP/2 by hand, for what no HTTP client would send.

use std::io::{Read, Write};
use std::net::TcpStream;

use super::connect_and_send;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const PRIORITY: u8 = 2;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

const ACK: u8 = 1;
pub const END_STREAM: u8 = 1;
pub const END_HEADERS: u8 = 4;

/// In HPACK's static table.
pub const GET: u8 = 0x82;
pub const POST: u8 = 0x83;

const PAYLOAD_BYTES_MAX: usize = 16 << 10;

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// In HPACK: the method, http, an authority and a short path.
pub fn head(method: u8, path: &str) -> Vec<u8> {
    [&[method, 0x86, 1, 1, b'x', 4, path.len() as u8], path.as_bytes()].concat()
}

/// A block of HPACK of any length, which ends its stream.
pub fn last_headers(stream: u32, block: &[u8]) -> Vec<u8> {
    let last = block.len().div_ceil(PAYLOAD_BYTES_MAX) - 1;
    let frames = block.chunks(PAYLOAD_BYTES_MAX).enumerate().flat_map(|(index, piece)| {
        let (kind, flags) = if index == 0 { (HEADERS, END_STREAM) } else { (CONTINUATION, 0) };
        frame(kind, flags | if index == last { END_HEADERS } else { 0 }, stream, piece)
    });
    frames.collect()
}

/// Each stream's window begins at that size.
pub fn window_of(bytes: u32) -> Vec<u8> {
    frame(SETTINGS, 0, 0, &[&[0, 4][..], &bytes.to_be_bytes()].concat())
}

pub fn connect(address: &str) -> TcpStream {
    connect_with_window(address, 1 << 20)
}

/// A connection on which no response can send its body.
pub fn connect_with_no_window(address: &str) -> TcpStream {
    connect_with_window(address, 0)
}

fn connect_with_window(address: &str, bytes: u32) -> TcpStream {
    let mut socket = connect_and_send(address, PREFACE);
    assert!(
        exchange(&mut socket, &window_of(bytes))
            && exchange(&mut socket, &frame(SETTINGS, ACK, 0, &[]))
    );
    socket
}

/// Returns when the gateway has handled `frames`. False if it has hung up, or has said that it will.
pub fn exchange(socket: &mut TcpStream, frames: &[u8]) -> bool {
    kinds_in_answer_to(socket, frames).is_ok_and(|kinds| !kinds.contains(&GOAWAY))
}

/// Returns when the gateway has handled `frames`, or has hung up. A GOAWAY alone is neither.
pub fn is_closed_by(socket: &mut TcpStream, frames: &[u8]) -> bool {
    kinds_in_answer_to(socket, frames).is_err()
}

/// Sends `frames` and a ping. Returns the kinds of the frames that come before the ping's answer.
pub fn kinds_in_answer_to(socket: &mut TcpStream, frames: &[u8]) -> std::io::Result<Vec<u8>> {
    socket.write_all(&[frames, &frame(PING, 0, 0, &[0; 8])].concat())?;
    let mut kinds = Vec::new();
    loop {
        match next_frame(socket)? {
            (PING, ACK, _) => return Ok(kinds),
            (kind, ..) => kinds.push(kind),
        }
    }
}

/// The stream whose response begins next.
pub fn first_answered(socket: &mut TcpStream) -> u32 {
    loop {
        if let (HEADERS, _, stream) = next_frame(socket).unwrap() {
            return stream;
        }
    }
}

/// Reads so many bytes of responses' bodies, and gives no window back.
pub fn read_data(socket: &mut TcpStream, mut bytes: usize) {
    while bytes > 0 {
        let mut head = [0; 9];
        socket.read_exact(&mut head).unwrap();
        let mut payload = vec![0; u16::from_be_bytes([head[1], head[2]]).into()];
        socket.read_exact(&mut payload).unwrap();
        bytes -= if head[3] == DATA { payload.len() } else { 0 };
    }
}

/// Its kind, its flags and its stream.
fn next_frame(socket: &mut TcpStream) -> std::io::Result<(u8, u8, u32)> {
    let mut head = [0; 9];
    socket.read_exact(&mut head)?;
    socket.read_exact(&mut vec![0; u16::from_be_bytes([head[1], head[2]]).into()])?;
    Ok((head[3], head[4], u32::from_be_bytes([head[5], head[6], head[7], head[8]])))
}

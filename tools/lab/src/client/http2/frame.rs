//! HTTP/2's frames, as RFC 9113 lays them out.

use anyhow::{Context, Result, ensure};
use bytes::BufMut;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const END_STREAM: u8 = 0x1;
pub const ACK: u8 = 0x1;
pub const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;

pub const ENABLE_PUSH: u16 = 2;
pub const MAX_CONCURRENT_STREAMS: u16 = 3;
pub const INITIAL_WINDOW_SIZE: u16 = 4;

pub const CANCEL: u32 = 8;

pub const HEAD_BYTES: usize = 9;
pub const PAYLOAD_BYTES_MAX: usize = 16 << 10;
pub const DEFAULT_WINDOW_BYTES: u32 = 65_535;
pub const STREAM_ID_MAX: u32 = (1 << 31) - 1;

#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub kind: u8,
    pub flags: u8,
    pub stream: u32,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Takes the first frame off `bytes`, if all of it is there.
    pub fn take(bytes: &mut &'a [u8]) -> Result<Option<Self>> {
        let Some((&[a, b, c, kind, flags, stream @ ..], rest)) =
            bytes.split_first_chunk::<HEAD_BYTES>()
        else {
            return Ok(None);
        };
        let length = u32::from_be_bytes([0, a, b, c]) as usize;
        ensure!(length <= PAYLOAD_BYTES_MAX, "a frame of {length} bytes: is this HTTP/2?");
        let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *bytes = rest;
        Ok(Some(Self { kind, flags, stream: u32::from_be_bytes(stream) & STREAM_ID_MAX, payload }))
    }

    pub fn write(self, bytes: &mut Vec<u8>) {
        bytes.put_uint(self.payload.len() as u64, 3);
        bytes.put_slice(&[self.kind, self.flags]);
        bytes.put_u32(self.stream);
        bytes.put_slice(self.payload);
    }

    pub fn has(self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// The payload of DATA or HEADERS, without its padding and priority.
    pub fn content(self) -> Result<&'a [u8]> {
        let padding = self.payload.first().filter(|_| self.has(PADDED));
        let priority_bytes = if self.kind == HEADERS && self.has(PRIORITY) { 5 } else { 0 };
        let start = usize::from(padding.is_some()) + priority_bytes;
        let end = self.payload.len().saturating_sub(padding.map_or(0, |&bytes| bytes.into()));
        self.payload.get(start..end).context("a frame is shorter than its padding")
    }

    /// The 31 bits with which RST_STREAM, GOAWAY and WINDOW_UPDATE begin.
    pub fn number(self) -> Result<u32> {
        let bytes = self.payload.first_chunk().context("a frame is too short")?;
        Ok(u32::from_be_bytes(*bytes) & STREAM_ID_MAX)
    }

    pub fn settings(self) -> impl Iterator<Item = (u16, u32)> {
        let (settings, _) = self.payload.as_chunks::<6>();
        settings
            .iter()
            .map(|&[a, b, value @ ..]| (u16::from_be_bytes([a, b]), u32::from_be_bytes(value)))
    }
}

pub fn write_settings(settings: &[(u16, u32)], bytes: &mut Vec<u8>) {
    let mut payload = Vec::new();
    for &(name, value) in settings {
        payload.put_u16(name);
        payload.put_u32(value);
    }
    Frame { kind: SETTINGS, flags: 0, stream: 0, payload: &payload }.write(bytes);
}

/// RST_STREAM or WINDOW_UPDATE.
pub fn write_number(kind: u8, stream: u32, number: u32, bytes: &mut Vec<u8>) {
    Frame { kind, flags: 0, stream, payload: &number.to_be_bytes() }.write(bytes);
}

//! Rations the frames that make h2 visit every stream of a connection: SETTINGS and GOAWAY.
//!
//! h2 does not say when it has had one, so this follows the heads of the frames on their way to it.
//! A proxy passes on neither kind, so only a connection's own peer can use up its ration.

use std::io;
use std::time::{Duration, Instant};

const SWEEPING_KINDS: [u8; 2] = [4, 7];

const DATA: u8 = 0;
const LONG_DATA_BYTES_MIN: usize = 4 << 10;

/// HEADERS and CONTINUATION. No other frame may follow one that lacks the flag.
const HEADER_KINDS: [u8; 2] = [1, 9];
const END_HEADERS: u8 = 4;

/// A connection may send a burst of them, and then one in each interval. Clients send a handful in all.
const BURST: u32 = 64;
const INTERVAL: Duration = Duration::from_secs(1);

const PREFACE_BYTES: usize = 24;
pub(super) const HEAD_BYTES: usize = 9;

#[derive(Default)]
pub(super) struct Sweeps {
    /// What comes before the next head, or before the rest of it.
    skipped_bytes: usize,
    head: Vec<u8>,
    is_in_headers: bool,
    /// The frame whose head came last is a large piece of a body.
    is_long_data: bool,
    /// The highest that has been begun.
    pub(super) last_stream: u32,
    /// How many heads have come.
    pub(super) frames: u64,
    paid_until: Option<Instant>,
}

impl Sweeps {
    pub(super) fn new() -> Self {
        Self { skipped_bytes: PREFACE_BYTES, ..Self::default() }
    }

    /// Takes the connection's next bytes. An error if they go over its ration.
    pub(super) fn count(&mut self, mut bytes: &[u8], now: impl Fn() -> Instant) -> io::Result<()> {
        while let Some([byte, rest @ ..]) = bytes.get(self.skipped_bytes..) {
            (bytes, self.skipped_bytes) = (rest, 0);
            self.head.push(*byte);
            if let Some(&head @ [high, middle, low, kind, flags, ..]) =
                self.head.first_chunk::<HEAD_BYTES>()
            {
                self.skipped_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
                self.is_in_headers = HEADER_KINDS.contains(&kind) && flags & END_HEADERS == 0;
                self.is_long_data = kind == DATA && self.skipped_bytes >= LONG_DATA_BYTES_MIN;
                self.head.clear();
                self.frames += 1;
                if HEADER_KINDS.contains(&kind) {
                    self.last_stream = self.last_stream.max(stream_of(head));
                }
                if SWEEPING_KINDS.contains(&kind) {
                    self.pay(now())?;
                }
            }
        }
        self.skipped_bytes -= bytes.len();
        Ok(())
    }

    /// At least so many must come before another frame can be put in. Zero if one can be now.
    pub(super) fn bytes_before_gap(&self) -> usize {
        self.skipped_bytes.max(usize::from(self.is_in_headers || !self.head.is_empty()))
    }

    /// What is left of the frame whose head came last.
    pub(super) fn payload_bytes(&self) -> usize {
        self.skipped_bytes
    }

    /// The same, if that frame is a large piece of a body. Those bytes cost h2 only a copy.
    pub(super) fn body_bytes(&self) -> usize {
        if self.is_long_data { self.skipped_bytes } else { 0 }
    }

    fn pay(&mut self, now: Instant) -> io::Result<()> {
        let paid_until = self.paid_until.map_or(now, |it| it.max(now)) + INTERVAL;
        self.paid_until = Some(paid_until);
        if paid_until > now + BURST * INTERVAL {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        Ok(())
    }
}

pub(super) fn stream_of([.., a, b, c, d]: [u8; HEAD_BYTES]) -> u32 {
    u32::from_be_bytes([a & 0x7f, b, c, d])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sweeps_are_rationed_however_they_are_cut_and_a_quiet_day_earns_only_one_burst() {
        let settings = [0, 0, 6, 4, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0, 1];
        let data = [&[0, 0, 15, 0, 0, 0, 0, 0, 1][..], &settings].concat();
        let frames = [&data[..], &settings].concat();
        for piece_bytes in 1..=frames.len() {
            let (mut sweeps, began) = (Sweeps::new(), Instant::now());
            sweeps.count(&[4; PREFACE_BYTES], || began).unwrap();
            let mut sends = |seconds| {
                let now = || began + Duration::from_secs(seconds);
                frames.chunks(piece_bytes).all(|piece| sweeps.count(piece, now).is_ok())
            };
            assert!((0..200).all(&mut sends));
            assert_eq!((0..1000).take_while(|_| sends(86_400)).count(), BURST as usize);
        }
    }
}

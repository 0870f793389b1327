//! Messages as bytes: each is a little-endian `u32` length, and then CBOR with numbered fields.
//!
//! The numbers let nodes of different releases work together. A field that the reader does not know
//! is skipped, and so is a whole message with a variant that it does not know. A field that the
//! writer did not know is read as `None`.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use minicbor::{Decode, Encode};

use crate::Metrics;

/// Room for the longest prompt and its ticket.
pub const FRAME_BYTES_MAX: usize = 8 << 20;

/// Of all this process's links.
static BAD_FRAMES: AtomicU64 = AtomicU64::new(0);
static UNKNOWN_MESSAGES: AtomicU64 = AtomicU64::new(0);
static OVERSIZED_MESSAGES: AtomicU64 = AtomicU64::new(0);

/// What a frame can hold.
pub trait Frame: Encode<()> + for<'bytes> Decode<'bytes, ()> {}

impl<M: Encode<()> + for<'bytes> Decode<'bytes, ()>> Frame for M {}

/// A message was not sent, since its reader would have dropped the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a message of {0} bytes is over the limit of {FRAME_BYTES_MAX}")]
pub struct Oversized(pub usize);

/// Appends the message's frame. After an error, `bytes` is as it was.
pub fn encode_frame(message: &impl Frame, bytes: &mut Vec<u8>) -> Result<(), Oversized> {
    let start = bytes.len();
    bytes.extend_from_slice(&[0; 4]);
    minicbor::encode(message, &mut *bytes).expect("messages are plain data");
    let length = bytes.len() - start - 4;
    if length > FRAME_BYTES_MAX {
        bytes.truncate(start);
        bytes.shrink_to_fit();
        OVERSIZED_MESSAGES.fetch_add(1, Ordering::Relaxed);
        return Err(Oversized(length));
    }
    bytes[start..start + 4].copy_from_slice(&(length as u32).to_le_bytes());
    Ok(())
}

/// How many bytes a value takes in a frame.
pub fn encoded_bytes(value: &impl Encode<()>) -> usize {
    struct Counter(usize);

    impl minicbor::encode::Write for Counter {
        type Error = Infallible;

        fn write_all(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
            self.0 += bytes.len();
            Ok(())
        }
    }

    let mut counter = Counter(0);
    minicbor::encode(value, &mut counter).expect("messages are plain data");
    counter.0
}

/// The whole messages at the start of `bytes`, and how many bytes they took.
pub fn decode_frames<M: Frame>(bytes: &[u8]) -> io::Result<(Vec<M>, usize)> {
    let invalid = |reason: String| io::Error::new(io::ErrorKind::InvalidData, reason);
    let (mut messages, mut rest) = (Vec::new(), bytes);
    while let Some((length, body)) = rest.split_first_chunk() {
        let length = u32::from_le_bytes(*length) as usize;
        if length > FRAME_BYTES_MAX {
            return Err(invalid(format!("a frame of {length} bytes is over the limit")));
        }
        let Some((frame, after)) = body.split_at_checked(length) else { break };
        match minicbor::decode(frame) {
            Ok(message) => messages.push(message),
            Err(error) if error.is_unknown_variant() => {
                UNKNOWN_MESSAGES.fetch_add(1, Ordering::Relaxed);
            }
            Err(error) => return Err(invalid(format!("malformed frame: {error}"))),
        }
        rest = after;
    }
    Ok((messages, bytes.len() - rest.len()))
}

/// A connection was dropped for what it sent, by this process or by its NIC.
pub fn count_bad_frame() {
    BAD_FRAMES.fetch_add(1, Ordering::Relaxed);
}

pub(crate) fn metrics(metrics: &mut Metrics) {
    let help = "Links dropped because a frame was changed on its way here, or made no sense";
    metrics.counter("bad_frames", help, BAD_FRAMES.load(Ordering::Relaxed));
    let help = "Messages from a later release, which this one has skipped";
    metrics.counter("unknown_messages", help, UNKNOWN_MESSAGES.load(Ordering::Relaxed));
    let help = "Messages that were not sent, since they were too large for a frame";
    metrics.counter("oversized_messages", help, OVERSIZED_MESSAGES.load(Ordering::Relaxed));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Encode, Decode)]
    enum Old {
        #[n(0)]
        Ask(#[n(0)] u32),
    }

    #[derive(Debug, PartialEq, Encode, Decode)]
    enum New {
        #[n(0)]
        Ask(#[n(0)] u32, #[n(1)] Option<Vec<String>>),
        #[n(1)]
        Hint(#[n(0)] u64),
    }

    fn frames(messages: &[impl Frame]) -> Vec<u8> {
        let mut bytes = Vec::new();
        messages.iter().for_each(|message| encode_frame(message, &mut bytes).unwrap());
        bytes
    }

    #[test]
    fn an_old_reader_skips_new_fields_and_new_messages() {
        let bytes = frames(&[New::Ask(1, Some(vec!["x".into()])), New::Hint(9), New::Ask(2, None)]);
        assert_eq!(decode_frames(&bytes).unwrap(), (vec![Old::Ask(1), Old::Ask(2)], bytes.len()));
    }

    #[test]
    fn a_new_reader_takes_a_missing_field_for_none() {
        let (messages, _) = decode_frames::<New>(&frames(&[Old::Ask(1)])).unwrap();
        assert_eq!(messages, [New::Ask(1, None)]);
    }

    #[test]
    fn a_field_of_another_type_is_an_error() {
        let error = decode_frames::<Old>(&frames(&[(0, [String::from("text")])])).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
}

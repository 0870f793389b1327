//! Postcard sends no names and no types, so two builds whose messages differ would misread each
//! other in silence. Only the wire version keeps them apart.
//!
//! This decodes a fixed stream of bytes as calls and replies, and hashes what they mean. So it needs
//! no list of messages that could fall behind.

use std::io::Write;

use baton_protocol::{Call, Reply};
use baton_runtime::WIRE_VERSION;
use baton_transport::wire::HEADER_BYTES;

/// Each wire version, with the hash of its messages. Add a line, and never change one.
const VERSIONS: &[(u16, &str)] =
    &[(8, "8e19d2d0056a5969"), (9, "f6993fc3bb05f7cf"), (10, "2c68c113f0f490f2")];

/// Mostly 0 and 1, which suit any tag, flag or length, so that even the longest message is often whole.
fn small(byte: u8) -> u8 {
    match byte {
        ..32 => byte,
        32..96 => byte % 4,
        96.. => byte % 2,
    }
}

#[test]
fn the_messages_do_not_change_unless_the_wire_version_does() {
    let mut bytes = vec![0; 1 << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes.iter_mut().for_each(|byte| *byte = small(*byte));
    let mut meanings = blake3::Hasher::new();
    meanings.update(&HEADER_BYTES.to_le_bytes());
    for (rest, variant) in bytes.windows(256).zip((0..32).cycle()) {
        let frame = [&[variant], rest].concat();
        let call = postcard::take_from_bytes::<Call>(&frame).map(|(it, rest)| (it, rest.len()));
        let reply = postcard::take_from_bytes::<Reply>(&frame).map(|(it, rest)| (it, rest.len()));
        write!(meanings, "{:?}{:?}", call.ok(), reply.ok()).unwrap();
    }
    assert!(VERSIONS.is_sorted_by(|earlier, later| earlier.0 < later.0));
    assert_eq!(
        Some(&(WIRE_VERSION, &meanings.finalize().to_hex()[..16])),
        VERSIONS.last(),
        "raise WIRE_VERSION in crates/runtime/src/handshake.rs, and add a line for it here"
    );
}

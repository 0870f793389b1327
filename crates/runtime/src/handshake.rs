//! The Noise handshake, by which both ends of an internal connection prove that they know the
//! cluster secret, and agree on session keys. It does no I/O.
//!
//! ```text
//! listener → dialler   challenge      "baton", version, Noise's `e`
//! dialler → listener   answer         "baton", version, Noise's `e, ee, psk`
//! listener → dialler   confirmation   an empty message under the session's key
//! ```
//!
//! The listener is Noise's initiator, and the secret comes in last. So a stranger who dials gets
//! nothing to test guesses against, and a recorded handshake fools neither end.

use std::io;

use snow::{Builder, HandshakeState};

use crate::Secret;
use crate::cipher::{Cipher, Session, TAG_BYTES, Tag};

const PATTERN: &str = "Noise_NNpsk2_25519_AESGCM_SHA256";
const MAGIC: &[u8; 5] = b"baton";

/// Covers every message between nodes. Change it whenever one of them changes.
const WIRE_VERSION: u16 = 6;

/// The same in every release, so that any two can tell each other their versions.
pub(crate) type Greeting = [u8; MAGIC.len() + size_of::<u16>()];

/// An ephemeral public key, and a tag.
pub(crate) type KeyShare = [u8; 32 + TAG_BYTES];

/// What a stranger gets for a confirmation: enough to report a wrong secret.
pub(crate) const REJECTION: Tag = [0; TAG_BYTES];

/// What a connection is for. It is in Noise's prologue, so dialling the wrong port fails cleanly.
#[derive(Clone, Copy)]
pub enum Purpose {
    Calls,
    Writes,
}

/// A listener that waits for its answer.
pub(crate) struct Challenged(HandshakeState);

/// A dialler that waits for its confirmation.
pub(crate) struct Answered(Session);

/// The listener's first step, and what it sends.
pub(crate) fn challenge(secret: &Secret, purpose: Purpose) -> (Challenged, Vec<u8>) {
    let mut noise = start(secret, purpose, |builder| builder.build_initiator());
    let message = write_message(&mut noise);
    (Challenged(noise), message)
}

/// The dialler's first step, and what it sends.
pub(crate) fn answer(
    secret: &Secret,
    purpose: Purpose,
    challenge: &KeyShare,
) -> io::Result<(Answered, Vec<u8>)> {
    let mut noise = start(secret, purpose, |builder| builder.build_responder());
    noise.read_message(challenge, &mut []).map_err(|_| mismatch())?;
    let message = write_message(&mut noise);
    Ok((Answered(split(noise)), message))
}

impl Challenged {
    pub(crate) fn confirm(mut self, answer: &KeyShare) -> io::Result<(Session, Tag)> {
        self.0.read_message(answer, &mut []).map_err(|_| mismatch())?;
        let mut session = split(self.0);
        let confirmation = session.sending.encrypt(&mut []);
        Ok((session, confirmation))
    }
}

impl Answered {
    pub(crate) fn finish(mut self, confirmation: Tag) -> io::Result<Session> {
        self.0.receiving.decrypt(&mut [], confirmation).map_err(|_| mismatch())?;
        Ok(self.0)
    }
}

pub(crate) fn check_greeting([magic @ .., low, high]: Greeting) -> io::Result<()> {
    if magic != *MAGIC {
        return Err(refusal("the peer does not speak Baton's internal protocol"));
    }
    match u16::from_le_bytes([low, high]) {
        WIRE_VERSION => Ok(()),
        version => Err(refusal(&format!(
            "the peer speaks wire version {version} and this node {WIRE_VERSION}: run one release on both"
        ))),
    }
}

fn greeting() -> Vec<u8> {
    [MAGIC.as_slice(), &WIRE_VERSION.to_le_bytes()].concat()
}

fn start(
    secret: &Secret,
    purpose: Purpose,
    build: fn(Builder) -> Result<HandshakeState, snow::Error>,
) -> HandshakeState {
    let (key, prologue) = (secret.pre_shared_key(), [greeting(), vec![purpose as u8]].concat());
    let state = || build(Builder::new(PATTERN.parse()?).prologue(&prologue)?.psk(2, &key)?);
    state().expect("the pattern's algorithms are compiled in")
}

fn write_message(noise: &mut HandshakeState) -> Vec<u8> {
    let mut share: KeyShare = [0; _];
    noise.write_message(&[], &mut share).expect("it is our turn, and the message fits");
    [&greeting(), share.as_slice()].concat()
}

/// Takes the raw keys, because `snow`'s own transport cannot work in place.
fn split(mut noise: HandshakeState) -> Session {
    let (first, second) = noise.dangerously_get_raw_split();
    let (sending, receiving) = if noise.is_initiator() { (first, second) } else { (second, first) };
    Session { sending: Cipher::new(&sending), receiving: Cipher::new(&receiving) }
}

fn mismatch() -> io::Error {
    refusal("the peer has another cluster secret, or this is the wrong port, or bits were changed")
}

fn refusal(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

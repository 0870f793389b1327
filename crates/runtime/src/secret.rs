//! How both ends of an internal connection prove that they know the cluster secret.
//!
//! ```text
//! listener → dialler   "baton", version, nonce
//! dialler → listener   "baton", version, nonce, MAC of both nonces
//! listener → dialler   another MAC of both nonces
//! ```
//!
//! The secret never travels, and a recorded handshake cannot be replayed. What follows the
//! handshake is not encrypted.

use std::io;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAGIC: &[u8; 5] = b"baton";

/// Covers every message between nodes. Change it whenever one of them changes.
const WIRE_VERSION: u16 = 2;

type Nonce = [u8; 16];

#[derive(Clone, Serialize, Deserialize)]
pub struct Secret([u8; 32]);

/// What a connection is for. It is part of the MAC, so dialling the wrong port fails cleanly.
#[derive(Clone, Copy)]
pub enum Purpose {
    Calls,
    Writes,
}

#[derive(Clone, Copy)]
enum Side {
    Dialler,
    Listener,
}

impl Secret {
    pub fn new(text: &str) -> Self {
        Self(blake3::derive_key("baton cluster secret", text.as_bytes()))
    }

    /// Vouches for `bytes` towards other holders of the secret.
    pub fn sign(&self, bytes: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&blake3::derive_key("baton signature", &self.0), bytes)
    }

    /// The dialler's half of the handshake.
    pub(crate) async fn introduce(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        purpose: Purpose,
    ) -> io::Result<()> {
        let ours = rand::random();
        let nonces = [read_greeting(stream).await?, ours];
        let mac = self.mac(Side::Dialler, purpose, nonces);
        stream.write_all(&[&greeting(ours), mac.as_slice()].concat()).await?;
        expect_mac(stream, self.mac(Side::Listener, purpose, nonces)).await
    }

    /// The listener's half.
    pub(crate) async fn challenge(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        purpose: Purpose,
    ) -> io::Result<()> {
        let ours = rand::random();
        stream.write_all(&greeting(ours)).await?;
        let nonces = [ours, read_greeting(stream).await?];
        let verdict = expect_mac(stream, self.mac(Side::Dialler, purpose, nonces)).await;
        // A stranger gets zeros: enough to report a wrong secret, and nothing to guess against.
        let mac = self.mac(Side::Listener, purpose, nonces);
        stream.write_all(if verdict.is_ok() { mac.as_bytes() } else { &[0; 32] }).await?;
        verdict
    }

    fn mac(&self, side: Side, purpose: Purpose, nonces: [Nonce; 2]) -> blake3::Hash {
        blake3::keyed_hash(&self.0, &[&[side as u8, purpose as u8], nonces.as_flattened()].concat())
    }
}

fn greeting(nonce: Nonce) -> Vec<u8> {
    [MAGIC.as_slice(), &WIRE_VERSION.to_le_bytes(), &nonce].concat()
}

async fn read_greeting(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Nonce> {
    let (mut magic, mut nonce) = ([0; MAGIC.len()], Nonce::default());
    stream.read_exact(&mut magic).await?;
    if magic != *MAGIC {
        return Err(refusal("the peer does not speak Baton's internal protocol"));
    }
    let version = stream.read_u16_le().await?;
    if version != WIRE_VERSION {
        return Err(refusal(&format!(
            "the peer speaks wire version {version} and this node {WIRE_VERSION}: run one release on both"
        )));
    }
    stream.read_exact(&mut nonce).await?;
    Ok(nonce)
}

async fn expect_mac(stream: &mut (impl AsyncRead + Unpin), mac: blake3::Hash) -> io::Result<()> {
    let mut theirs = [0; 32];
    stream.read_exact(&mut theirs).await?;
    // `Hash` compares in constant time.
    if mac != theirs {
        return Err(refusal("the peer has another cluster secret, or this is the wrong port"));
    }
    Ok(())
}

fn refusal(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}
